//! Sending parcels from the store. A queue holds only references: bytes are read as the socket takes them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, BatchRef, CapsuleId, LARGE_OBJECT_BYTES, MachineId};
use blindmesh_store::{Error, Shelf};

use super::Transfer;
use crate::cx::Cx;
use crate::keys::keyed;
use crate::limits::{
    ARCHIVE_RESUME_HINTS, DATA_FRAME_BYTES, LANE_BATCHES, REMEMBERED_CAPSULES, RESUME_HINTS, WANT_BATCHES,
    WANT_BYTES,
};
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{self, Contents, Lane, Message, Want};
use crate::{ConnId, Now, Refusal, lies};

const READ_AHEAD_BATCHES: usize = 8;

/// The sending side of a connection.
#[derive(Default)]
pub(super) struct Outbound {
    lanes: [Queue; 3],
    /// Capsules that the peer is taken to have. If it does not, it says `Lack`.
    capsules: BTreeSet<CapsuleId>,
    /// Where we are to resume, and since when.
    hints: BTreeMap<Contents, (ResumePoint, Now)>,
    /// The uploads that may each forward one frame to this peer, by their publisher's connection.
    pub turns: VecDeque<ConnId>,
}

/// How much the receiver has of a parcel, and under whose name.
#[derive(Default)]
pub(crate) struct ResumePoint {
    pub offset: u64,
    pub owner: Option<MachineId>,
}

#[derive(Default)]
struct Queue {
    items: VecDeque<Item>,
    /// The first item's batch, and how much of its bodies has gone.
    open: Option<(Batch, u64)>,
}

#[derive(Clone, Copy)]
enum Item {
    Parcel(BatchRef),
    /// The batch without its bodies.
    Listing(BatchRef),
    Served(u64),
}

impl Queue {
    /// Asks the store for the next few batches too, so that it fetches them together.
    fn read_ahead(&self, cx: &mut Cx) {
        for item in self.items.iter().skip(1).take(READ_AHEAD_BATCHES) {
            if let Item::Parcel(batch) | Item::Listing(batch) = item {
                // Whatever is wrong with it comes out when its turn comes.
                cx.store.batch(batch).ok();
            }
        }
    }
}

impl Transfer {
    pub fn on_resume(&mut self, cx: &Cx, peer: Peer, contents: Contents, point: ResumePoint) -> Handled {
        self.outbound.entry(peer.conn).or_default().hint(peer, contents, point, cx.now);
        Ok(())
    }

    /// The peer lacked a batch, perhaps for want of a capsule that we took it to have.
    pub fn forget_capsules(&mut self, conn: ConnId) {
        if let Some(outbound) = self.outbound.get_mut(&conn) {
            outbound.capsules.clear();
        }
    }

    pub fn is_sending(&self, conn: ConnId) -> bool {
        self.outbound.get(&conn).is_some_and(Outbound::is_sending)
    }

    /// Whether [`push`](Self::push) would take one more batch.
    pub fn can_push(&self, conn: ConnId) -> bool {
        let urgent = self.outbound.get(&conn).map_or(&[][..], |it| &it.lanes[..Lane::Bulk as usize]);
        urgent.iter().all(|queue| queue.items.len() < LANE_BATCHES)
    }

    /// Queues a batch for a partner, which will sign for it.
    pub fn push(&mut self, cx: &mut Cx, conn: ConnId, batch: BatchRef, size: u64) {
        let is_large = batch.count == 1 && size > LARGE_OBJECT_BYTES;
        let lane = if is_large { Lane::UrgentLarge } else { Lane::Urgent };
        if cx.conns.get(conn).is_some() && self.can_push(conn) {
            self.outbound.entry(conn).or_default().lanes[lane as usize].items.push_back(Item::Parcel(batch));
            cx.wake(conn);
        }
    }

    pub fn on_want(&mut self, cx: &mut Cx, conn: ConnId, want: Want) -> Handled {
        let Want { number, producer, run, positions, newest_first, bodies, max_bytes } = want;
        if cx.role != Role::Archive && producer != cx.me() || positions.is_empty() {
            return Err(Refusal::Unexpected);
        }
        let items = &mut self.outbound.entry(conn).or_default().lanes[Lane::Bulk as usize].items;
        if items.len() >= LANE_BATCHES {
            return Err(Refusal::TooMuch);
        }
        let found = cx.store.chain(Shelf::Held, producer, &run, positions, newest_first, WANT_BATCHES);
        let mut budget = if cx.frugal { 0 } else { max_bytes.min(WANT_BYTES) };
        for (batch, size) in found.unwrap_or_default() {
            if budget == 0 {
                break;
            }
            items.push_back(if bodies { Item::Parcel(batch) } else { Item::Listing(batch) });
            budget = budget.saturating_sub(if bodies { size } else { size.min(u64::from(batch.count) << 8) });
        }
        items.push_back(Item::Served(number));
        cx.wake(conn);
        Ok(())
    }

    /// Has every connection try again that has parcels waiting, for cold bytes or behind a relay.
    pub(super) fn retry(&self, cx: &mut Cx) {
        self.outbound
            .iter()
            .filter(|(_, it)| it.is_sending() || !it.turns.is_empty())
            .for_each(|(&conn, _)| cx.wake(conn));
    }

    /// Appends parcels until `out` reaches `limit`.
    pub fn transmit(&mut self, cx: &mut Cx, peer: Peer, out: &mut Vec<u8>, limit: usize) {
        let start = out.len();
        self.transmit_lane(cx, peer, Lane::Urgent, out, limit);
        self.precedence.note_transmit(cx, peer.conn, out.len() > start);
        self.transmit_lane(cx, peer, Lane::UrgentLarge, out, limit);
        self.transmit_forwards(cx, peer, out, limit);
        self.transmit_lane(cx, peer, Lane::Bulk, out, limit);
    }

    fn transmit_lane(&mut self, cx: &mut Cx, peer: Peer, lane: Lane, out: &mut Vec<u8>, limit: usize) {
        if let Some(outbound) = self.outbound.get_mut(&peer.conn)
            && !outbound.lanes[lane as usize].items.is_empty()
            && (lane != Lane::Bulk || self.precedence.may_send_bulk(cx, peer.conn))
        {
            while out.len() < limit && outbound.step(cx, peer, lane, out) {}
        }
    }
}

impl Outbound {
    fn is_sending(&self) -> bool {
        self.lanes.iter().any(|queue| !queue.items.is_empty())
    }

    fn needs_capsule(&mut self, id: CapsuleId) -> bool {
        if self.capsules.len() >= REMEMBERED_CAPSULES {
            self.capsules.clear();
        }
        self.capsules.insert(id)
    }

    pub fn hint(&mut self, peer: Peer, contents: Contents, point: ResumePoint, now: Now) {
        let most = if peer.is_archive() { ARCHIVE_RESUME_HINTS } else { RESUME_HINTS };
        self.hints.insert(contents.resume_key(), (point, now));
        if self.hints.len() > most
            && let Some((&oldest, _)) = self.hints.iter().min_by_key(|(_, (_, since))| *since)
        {
            self.hints.remove(&oldest);
        }
    }

    /// How much of a parcel the peer has under this name, as far as we know.
    pub fn hinted(&self, contents: Contents, owner: MachineId) -> u64 {
        let hint = self.hints.get(&contents.resume_key()).filter(|(hint, _)| hint.owner == Some(owner));
        hint.map_or(0, |(hint, _)| hint.offset)
    }

    fn resume_at(&mut self, contents: Contents) -> ResumePoint {
        let hint = self.hints.remove(&contents.resume_key()).map(|(hint, _)| hint);
        hint.filter(|hint| hint.offset <= contents.size()).unwrap_or_default()
    }

    /// Takes one step in a lane. False if it has none to take.
    fn step(&mut self, cx: &mut Cx, peer: Peer, lane: Lane, out: &mut Vec<u8>) -> bool {
        let Some(&item) = self.lanes[lane as usize].items.front() else { return false };
        let is_done = match item {
            Item::Parcel(batch) => self.continue_parcel(cx, peer, lane, batch, out),
            Item::Listing(batch) => {
                cx.store.batch(&batch).and_then(|batch| self.end_parcel(cx, peer, lane, &batch, out))
            }
            Item::Served(number) => {
                wire::put_message(out, &Message::Served(number));
                Ok(true)
            }
        };
        let queue = &mut self.lanes[lane as usize];
        match is_done {
            Ok(false) => return true,
            Ok(true) => queue.open = None,
            // The bytes are on their way, and `retry` follows.
            Err(Error::Cold) => {
                queue.read_ahead(cx);
                return false;
            }
            Err(Error::Index) => return false,
            Err(_) if queue.open.take().is_some() => wire::put_message(out, &Message::Abort(lane)),
            Err(_) => {}
        }
        queue.items.pop_front();
        true
    }

    /// Sends the next of a parcel's bodies, and says whether that was all.
    fn continue_parcel(
        &mut self,
        cx: &mut Cx,
        peer: Peer,
        lane: Lane,
        batch: BatchRef,
        out: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        let (signed, mut sent) = match self.lanes[lane as usize].open.clone() {
            Some(open) => open,
            None => self.offer(cx, lane, batch, out)?,
        };
        if sent < signed.body_bytes() {
            let bytes = lies::about_bodies(cx.store.bodies(&batch, sent, LARGE_OBJECT_BYTES as usize)?);
            bytes.chunks(DATA_FRAME_BYTES).for_each(|chunk| wire::put_data(out, lane, chunk));
            sent += bytes.len() as u64;
            self.lanes[lane as usize].open = Some((signed.clone(), sent));
        }
        if sent < signed.body_bytes() { Ok(false) } else { self.end_parcel(cx, peer, lane, &signed, out) }
    }

    fn offer(
        &mut self,
        cx: &mut Cx,
        lane: Lane,
        batch: BatchRef,
        out: &mut Vec<u8>,
    ) -> Result<(Batch, u64), Error> {
        let signed = cx.store.batch(&batch)?;
        let contents = Contents::of(&signed);
        let ResumePoint { offset, owner } = self.resume_at(contents);
        // Only an archive may write under another's name.
        let producer = owner.filter(|_| cx.role == Role::Archive).or(Some(batch.producer));
        wire::put_message(out, &Message::Offer { lane, contents, offset, producer });
        self.lanes[lane as usize].open = Some((signed.clone(), offset));
        Ok((signed, offset))
    }

    fn end_parcel(
        &mut self,
        cx: &mut Cx,
        peer: Peer,
        lane: Lane,
        batch: &Batch,
        out: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        let unsent: Vec<_> = batch.capsules().filter(|id| !self.capsules.contains(id)).collect();
        let found = unsent.iter().map(|&id| keyed(cx, id, peer.is_archive())?.ok_or(Error::Missing));
        for (keyed, id) in found.collect::<Result<Vec<_>, _>>()?.into_iter().zip(unsent) {
            self.needs_capsule(id);
            wire::put_message(out, &Message::Capsule(lies::about_capsule(cx.roster.mesh(), keyed)));
        }
        wire::put_batch(out, lane, batch.bytes());
        Ok(true)
    }
}
