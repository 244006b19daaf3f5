//! Receiving a parcel's bodies and capsules. Nothing is believed yet.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{Capsule, MachineId, ObjectId};
use blindmesh_store::{Error, Store};
use bytes::Bytes;

use super::WRITES;
use super::duplicates::Proposed;
use super::parking::Parking;
use super::staging::{Place, Staged};
use super::{ResumePoint, Transfer};
use crate::cx::Cx;
use crate::limits::FINISHING_PER_CONN;
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{Contents, Keyed, Lane, Message, Sequels, UNNAMED_BATCH};
use crate::{ConnId, Keep, Now, Refusal};

/// A batch needs at most its capsule and a cover, and they come just before it.
const WAITING_CAPSULES: usize = 2;

/// For this long, an upload that there was no room for is taken to be still waiting.
const TURNED_AWAY_FOR: Duration = Duration::from_secs(3_600);

/// Capsules, each with its rewraps.
pub(crate) type Capsules = VecDeque<(Capsule, Vec<Bytes>)>;

/// The receiving side of a connection.
#[derive(Default)]
pub(super) struct Inbound {
    pub lanes: [Option<Staged>; Lane::ALL.len()],
    pub parking: Parking,
    /// The start of the key of the standby that a gateway is connected to.
    pub standby: Option<u32>,
    /// The parcels that a publisher had begun on earlier connections, and how much of each it knows that we have.
    pub cut: BTreeMap<Contents, u64>,
    /// Capsules are not signed, so none is stored until a signed batch names it.
    pub capsules: Capsules,
    /// Large objects that are being hashed.
    pub finishing: usize,
    pub proposed: BTreeMap<ObjectId, Proposed>,
    pub sequels: Sequels,
    received: u64,
    moved_at: Now,
    bulk_bytes: u64,
}

impl Inbound {
    pub fn count(&mut self, lane: Lane, bytes: usize, now: Now) {
        self.received += bytes as u64;
        self.moved_at = now;
        if lane == Lane::Bulk {
            self.bulk_bytes += bytes as u64;
        }
    }

    pub fn spooling(&mut self, wanted: ObjectId) -> Option<&mut Staged> {
        self.lanes.iter_mut().flatten().find(|staged| {
            matches!((staged.contents, &staged.place), (Contents::Large { id, .. }, Place::Spool(_)) if id == wanted)
        })
    }
}

/// Only an archive takes what it did not ask for, and only an archive speaks for another producer.
pub(super) fn check_sender(cx: &Cx, sender: Peer, lane: Lane, producer: MachineId) -> Handled {
    let is_wanted = cx.role == Role::Archive
        || (lane == Lane::Bulk && (cx.role, cx.config.keep) != (Role::Gateway, Keep::Own));
    if is_wanted && (sender.is_archive() || sender.id == producer) {
        Ok(())
    } else {
        Err(Refusal::Unexpected)
    }
}

impl Transfer {
    /// The parcels that are arriving on a connection.
    pub(super) fn arriving(&self, conn: ConnId) -> impl Iterator<Item = &Staged> {
        self.inbound.get(&conn).into_iter().flat_map(|inbound| inbound.lanes.iter().flatten())
    }

    pub(super) fn staged(&self, conn: ConnId, lane: Lane) -> Option<&Staged> {
        self.inbound.get(&conn)?.lanes[lane as usize].as_ref()
    }

    pub fn is_receiving(&self, conn: ConnId) -> bool {
        self.arriving(conn).next().is_some()
    }

    /// The most that has come of any one small parcel that is being fetched.
    pub fn furthest_fetch(&self) -> u64 {
        let fetched = self.inbound.keys().filter_map(|&conn| self.staged(conn, Lane::Bulk));
        fetched.filter(|it| matches!(it.place, Place::Memory(_))).map(|it| it.offset).max().unwrap_or(0)
    }

    pub fn is_receiving_large(&self, conn: ConnId, lane: Lane) -> bool {
        matches!(self.staged(conn, lane), Some(Staged { contents: Contents::Large { .. }, .. }))
    }

    /// The whole size of the large objects that a sender has open on any connection, which a new offer does not replace.
    pub fn other_uploads_bytes(&self, cx: &Cx, sender: Peer, lane: Lane, object: ObjectId) -> u64 {
        let mut bytes = 0_u64;
        for (conn, _) in cx.conns.of_peer(sender.id) {
            let Some(inbound) = self.inbound.get(&conn) else { continue };
            for (other_lane, staged) in Lane::ALL.into_iter().zip(&inbound.lanes) {
                if let Some(Staged { contents: Contents::Large { id, size }, .. }) = *staged
                    && id != object
                    && (conn, other_lane) != (sender.conn, lane)
                {
                    bytes = bytes.saturating_add(size);
                }
            }
        }
        bytes
    }

    /// All the bytes of bodies and batches that a connection has brought.
    pub fn received_bytes(&self, conn: ConnId) -> u64 {
        self.inbound.get(&conn).map_or(0, |inbound| inbound.received)
    }

    /// All that publishers have ever uploaded.
    pub fn uploaded_bytes(&self) -> u64 {
        self.uploaded_bytes
    }

    /// The whole size of the parcels that are arriving on a connection, but of none more than `most`.
    pub fn arriving_bytes(&self, conn: ConnId, most: u64) -> u64 {
        self.arriving(conn).map(|staged| staged.contents.size().min(most)).sum()
    }

    /// When any of a connection's lanes last moved.
    pub fn moved_at(&self, conn: ConnId) -> Now {
        self.inbound.get(&conn).map_or(Now::ZERO, |inbound| inbound.moved_at)
    }

    /// How much the bulk lane has ever brought.
    pub fn bulk_bytes(&self, conn: ConnId) -> u64 {
        self.inbound.get(&conn).map_or(0, |inbound| inbound.bulk_bytes)
    }

    /// Whether there is still no room for an upload that was lately turned away.
    pub fn lacks_room(&self, store: &Store, now: Now) -> bool {
        self.turned_away.is_some_and(|(size, at)| {
            now < at + TURNED_AWAY_FOR && store.is_within_quota(size) && !store.has_room_for(size)
        })
    }

    pub fn wants_input(&self, conn: ConnId) -> bool {
        self.inbound.get(&conn).is_none_or(|inbound| inbound.finishing < FINISHING_PER_CONN)
    }

    pub fn on_offer(
        &mut self,
        cx: &mut Cx,
        sender: Peer,
        lane: Lane,
        contents: Contents,
        ResumePoint { offset, owner }: ResumePoint,
    ) -> Handled {
        check_sender(cx, sender, lane, owner.unwrap_or(sender.id))?;
        if cx.role != Role::Archive && cx.config.keep != Keep::All {
            // We never ask for bodies, so these could only be meant to fill our disk.
            return Err(Refusal::Unexpected);
        }
        if offset > contents.size() || !contents.is_well_formed() {
            return Err(Refusal::Malformed);
        }
        if self.swap_with_parked(sender, lane, contents, offset) {
            return Ok(());
        }
        // What a cut leaves is kept by name, so made-up names must not each get a place.
        let mut producer = owner.filter(|&owner| cx.roster.machine(owner).is_some()).unwrap_or(sender.id);
        let place = match contents {
            Contents::Small { .. } if offset == 0 => self.staging.new_buffer(contents).map(Place::Memory),
            Contents::Small { .. } => match self.staging.resume_buffer(producer, contents, offset) {
                Some(buffer) => Some(Place::Memory(buffer)),
                // Any archive can replace what was forwarded, so this must not cost a producer its connection.
                None => cx.is_writer(producer).then_some(Place::Nowhere),
            },
            Contents::Large { id, size } => {
                // If someone else is writing the producer's spool, the sender gets one under its own name.
                // That one may never finish. An offer that resumes names the owner that our `Resume` did.
                if offset == 0
                    && !(self.may_begin_afresh(cx, sender, producer, id)
                        && self.claim_spool(cx, sender, producer, id))
                {
                    producer = sender.id;
                }
                self.place_large(cx, sender, lane, producer, (id, size), offset)
            }
        };
        let Some(place) = place else {
            // We are out of memory, or have lost what it would resume from. Hanging up wastes the fewest bytes.
            cx.close(sender.conn, true);
            return Ok(());
        };
        let is_inherited = offset > 0 || matches!(&place, Place::Spool(spool) if !spool.is_empty());
        let offered_at = cx.now;
        self.inbound.entry(sender.conn).or_default().lanes[lane as usize] = Some(Staged {
            sender: sender.id,
            producer,
            lane,
            contents,
            offered_at,
            offset,
            place,
            is_inherited,
        });
        Ok(())
    }

    /// Only the producer may throw away what it has sent itself.
    fn may_begin_afresh(&self, cx: &Cx, sender: Peer, producer: MachineId, id: ObjectId) -> bool {
        let has_sent_some = || cx.store.spool_summaries().any(|it| (it.sender, it.id) == (producer, id));
        sender.id == producer || cx.is_writer(producer) && !self.spooler.is_spoiled(id) && !has_sent_some()
    }

    fn place_large(
        &mut self,
        cx: &mut Cx,
        sender: Peer,
        lane: Lane,
        producer: MachineId,
        (id, size): (ObjectId, u64),
        offset: u64,
    ) -> Option<Place> {
        let is_hashing = self.staging.finishing.values().any(|&(_, hashing)| hashing == id);
        let is_barred = sender.id != producer && self.spooler.is_spoiled(id);
        if is_hashing || is_barred || !self.claim_spool(cx, sender, producer, id) {
            self.call_off(cx, sender.conn, lane, id);
            return Some(Place::Nowhere);
        }
        self.staging.take_spool(id);
        // Any archive may have forwarded what is there, and could spoil every new attempt in the same way.
        let cleared =
            if offset == 0 { cx.store.writable(WRITES).discard_spool(producer, id) } else { Ok(()) };
        let freed_bytes = if sender.is_archive() || offset > 0 { 0 } else { self.make_way(cx, size) };
        let is_crowded_out = !sender.is_archive()
            && offset == 0
            && !cx.store.is_within_quota(size.saturating_add(self.promised_bytes(cx, id)));
        let spool = cleared.and_then(|()| {
            if is_crowded_out {
                return Err(Error::Full);
            }
            self.spooler.open(cx.store.writable(WRITES), sender.id, producer, (id, size), freed_bytes)
        });
        self.staging.forget_discarded(&cx.store);
        match spool {
            Ok(spool) if offset <= spool.len() => Some(Place::Spool(spool.for_the_rest())),
            // What it had forwarded has made way since. Its connection carries other uploads too, so that must last.
            Ok(_) if sender.is_archive() => {
                let contents = Contents::Large { id, size };
                cx.send(sender.conn, &Message::Resume { contents, offset: 0, owner: Some(producer) });
                Some(Place::WithoutStart)
            }
            Ok(_) => {
                // It was told of more than there is, as when an archive has forwarded that id with another size.
                self.spooler.note_spoiled(id);
                None
            }
            Err(Error::Full) if !sender.is_archive() => {
                self.turned_away = Some((size, cx.now));
                // Its batch has yet to be named, but a publisher leaves at any `Decline`, and counts that as a setback.
                cx.send(sender.conn, &Message::Decline { batch: UNNAMED_BATCH, takes_others: false });
                Some(Place::Nowhere)
            }
            Err(error) => {
                tracing::warn!(%error, "a large object could not be spooled");
                sender.is_archive().then_some(Place::Nowhere)
            }
        }
    }

    /// The whole size of the other large objects that publishers are uploading. An archive's offer could be made up.
    fn promised_bytes(&self, cx: &Cx, but: ObjectId) -> u64 {
        let arriving = self.inbound.keys().flat_map(|&conn| self.arriving(conn));
        let sizes = arriving.filter_map(|it| match (&it.place, it.contents) {
            (Place::Spool(_), Contents::Large { id, size }) if id != but && cx.is_writer(it.sender) => {
                Some(size)
            }
            _ => None,
        });
        sizes.fold(0, u64::saturating_add)
    }

    /// A spool has one writer. Its producer can take it from anyone; an archive, from one that has stalled.
    pub(super) fn claim_spool(
        &mut self,
        cx: &mut Cx,
        sender: Peer,
        producer: MachineId,
        id: ObjectId,
    ) -> bool {
        for (rival, open) in cx.conns.archives().chain(cx.conns.of_peer(producer)) {
            let has_stalled =
                cx.conns.is_unreliable(open, cx.now) || cx.now > open.heard_at + open.silence_timeout();
            let staged = self.inbound.get_mut(&rival).and_then(|inbound| inbound.spooling(id));
            match staged.filter(|staged| staged.producer == producer) {
                Some(_) if sender.id == producer || has_stalled => self.stop_copy(cx, rival, id),
                Some(_) => return false,
                None => {}
            }
        }
        true
    }

    pub fn on_data(&mut self, cx: &mut Cx, sender: Peer, lane: Lane, bytes: &[u8]) -> Handled {
        let inbound = self.inbound.entry(sender.conn).or_default();
        inbound.count(lane, bytes.len(), cx.now);
        let staged = inbound.lanes[lane as usize].as_mut().ok_or(Refusal::Unexpected)?;
        if bytes.len() as u64 > staged.contents.size() - staged.offset {
            return Err(Refusal::TooMuch);
        }
        if let Err(error) = staged.append(bytes) {
            tracing::warn!(%error, "a large object could not be spooled");
            staged.place = Place::Nowhere;
            if !sender.is_archive() {
                cx.close(sender.conn, true);
            }
        } else if lane != Lane::Bulk && !sender.is_archive() {
            self.uploaded_bytes += bytes.len() as u64;
            self.forward_soon(cx, sender, lane, bytes.len() as u64);
        }
        Ok(())
    }

    /// The `Offer` that is implied by bodies that have come in one frame with their batch.
    pub fn offer_of_next(&self, conn: ConnId, lane: Lane, bodies: &[u8]) -> Result<Message, Refusal> {
        self.inbound.get(&conn).ok_or(Refusal::Unexpected)?.sequels.offer(lane, bodies)
    }

    pub fn on_abort(&mut self, conn: ConnId, lane: Lane) -> Handled {
        if let Some(staged) = self.inbound.get_mut(&conn).and_then(|it| it.lanes[lane as usize].take()) {
            self.staging.keep(staged);
        }
        Ok(())
    }

    pub fn on_capsule(&mut self, cx: &Cx, conn: ConnId, keyed: Keyed) -> Handled {
        let capsule = Capsule::parse(cx.roster.mesh(), keyed.capsule.clone()).or(Err(Refusal::BadCapsule))?;
        let waiting = &mut self.inbound.entry(conn).or_default().capsules;
        if waiting.len() == WAITING_CAPSULES {
            waiting.pop_front();
        }
        waiting.push_back((capsule, keyed.notes().collect()));
        Ok(())
    }
}

impl crate::follower::Arrivals for Transfer {
    fn moved_at(&self, conn: ConnId) -> Now {
        self.moved_at(conn)
    }

    fn bulk_bytes(&self, conn: ConnId) -> u64 {
        self.bulk_bytes(conn)
    }

    fn is_receiving(&self, conn: ConnId, lane: Lane) -> bool {
        self.staged(conn, lane).is_some()
    }

    fn is_receiving_large(&self, conn: ConnId, lane: Lane) -> bool {
        self.is_receiving_large(conn, lane)
    }

    fn awaited_bytes(&self, conn: ConnId, producer: MachineId) -> u64 {
        match self.staged(conn, Lane::Bulk).filter(|it| it.producer == producer) {
            Some(&Staged { contents: Contents::Large { size, .. }, offset, .. }) => {
                size.saturating_sub(offset)
            }
            _ => 0,
        }
    }

    fn is_finishing_for(&self, producer: MachineId) -> bool {
        self.is_finishing_for(producer)
    }

    fn hint_resumption(&self, cx: &mut Cx, conn: ConnId, producer: MachineId) {
        self.hint_spools(cx, conn, Some(producer));
    }
}
