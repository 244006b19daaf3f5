//! Receiving a parcel's bodies and capsules. Nothing is believed yet.

use std::collections::VecDeque;

use blindmesh_roster::Role;
use blindmesh_seal::{Capsule, LARGE_OBJECT_BYTES, MachineId, ObjectId};
use bytes::Bytes;

use super::staging::{Place, Staged};
use crate::refusal::Handled;
use crate::wire::{Contents, Keyed, Lane};
use crate::{ConnId, Engine, Keep, Now, Refusal};

/// A batch needs at most its capsule and a cover, and they come just before it.
const WAITING_CAPSULES: usize = 2;

/// Capsules, each with its rewraps.
pub(super) type Capsules = VecDeque<(Capsule, Vec<Bytes>)>;

/// The receiving side of a connection.
#[derive(Default)]
pub(crate) struct Inbound {
    pub(super) lanes: [Option<Staged>; 3],
    /// Capsules are not signed, so none is stored until a signed batch names it.
    pub(super) capsules: Capsules,
    /// Bytes of bodies and batches, ever.
    pub received: u64,
    /// When the bulk lane last moved.
    pub bulk_at: Now,
    /// Whose batch we chose not to take from the answer that is arriving. That is not its sender's fault.
    pub declined: Option<MachineId>,
    /// Large objects that are being hashed.
    pub finishing: usize,
}

impl Inbound {
    pub fn is_open(&self) -> bool {
        self.lanes.iter().any(Option::is_some)
    }

    pub fn is_relaying_large(&self) -> bool {
        self.lanes[Lane::UrgentLarge as usize].is_some()
    }

    pub fn is_fetching_large(&self) -> bool {
        matches!(self.lanes[Lane::Bulk as usize], Some(Staged { contents: Contents::Large { .. }, .. }))
    }

    pub(super) fn count(&mut self, lane: Lane, bytes: usize, now: Now) {
        self.received += bytes as u64;
        if lane == Lane::Bulk {
            self.bulk_at = now;
        }
    }

    /// The large objects that are arriving, and how much there is of each.
    pub(super) fn spooled(&self) -> impl Iterator<Item = (Contents, u64)> {
        self.lanes.iter().flatten().filter_map(|staged| match &staged.place {
            Place::Spool(spool) => Some((staged.contents, spool.len())),
            _ => None,
        })
    }

    fn spooling(&mut self, wanted: ObjectId) -> Option<&mut Staged> {
        self.lanes.iter_mut().flatten().find(|staged| {
            matches!((staged.contents, &staged.place), (Contents::Large { id, .. }, Place::Spool(_)) if id == wanted)
        })
    }
}

impl Engine {
    /// Only an archive takes what it did not ask for, and only an archive speaks for another producer.
    pub(super) fn check_sender(&self, conn: ConnId, lane: Lane, producer: MachineId) -> Handled {
        let open = &self.conns[conn];
        let is_wanted = self.role == Role::Archive || (lane == Lane::Bulk && self.config.keep != Keep::Own);
        if is_wanted && (open.is_archive() || open.peer == producer) {
            Ok(())
        } else {
            Err(Refusal::Unexpected)
        }
    }

    pub(crate) fn on_offer(
        &mut self,
        conn: ConnId,
        lane: Lane,
        contents: Contents,
        offset: u64,
        producer: Option<MachineId>,
    ) -> Handled {
        let mut producer = producer.unwrap_or(self.conns[conn].peer);
        self.check_sender(conn, lane, producer)?;
        if self.role != Role::Archive && self.config.keep != Keep::All {
            // We never ask for bodies, so these could only be meant to fill our disk.
            return Err(Refusal::Unexpected);
        }
        if self.roster.machine(producer).is_none() {
            // What a cut leaves is kept by name, so made-up names must not each get a place.
            producer = self.conns[conn].peer;
        }
        if offset > contents.size()
            || matches!(contents, Contents::Large { .. }) != (contents.size() > LARGE_OBJECT_BYTES)
        {
            return Err(Refusal::Malformed);
        }
        self.on_abort(conn, lane)?;
        if let Contents::Large { id, .. } = contents {
            producer = self.spool_owner(conn, producer, id, offset);
        }
        let place = match contents {
            Contents::Small { .. } => self.staging.buffer(producer, contents, offset).map(Place::Memory),
            Contents::Large { id, size } => self.place_large(conn, producer, id, size, offset),
        };
        match place {
            Some(place) => {
                let is_inherited = matches!(&place, Place::Spool(spool) if !spool.is_empty());
                self.conns[conn].inbound.lanes[lane as usize] =
                    Some(Staged { producer, contents, offset, place, is_inherited })
            }
            // We are out of memory, or have lost what it would resume from. Hanging up wastes the fewest bytes.
            None => self.close(conn, true),
        }
        Ok(())
    }

    /// Under whose name a large object is spooled: its sender's, if someone else is writing its producer's
    /// spool. That one may never finish, and the bytes are coming anyway.
    fn spool_owner(&mut self, conn: ConnId, producer: MachineId, id: ObjectId, offset: u64) -> MachineId {
        // An offer that resumes names the owner that our `Resume` did.
        if offset > 0 || self.is_writer(producer) && self.claim_spool(conn, producer, id) {
            producer
        } else {
            self.conns[conn].peer
        }
    }

    fn place_large(
        &mut self,
        conn: ConnId,
        producer: MachineId,
        id: ObjectId,
        size: u64,
        offset: u64,
    ) -> Option<Place> {
        let is_hashing = self.staging.finishing.values().any(|&(_, hashing)| hashing == id);
        if is_hashing || !self.claim_spool(conn, producer, id) {
            return Some(Place::Nowhere);
        }
        self.staging.take_spool(id);
        // Any archive may have forwarded what is there, and could spoil every new attempt in the same way.
        let cleared = if offset == 0 { self.store.discard_spool(producer, id) } else { Ok(()) };
        match cleared.and_then(|()| self.store.spool(producer, id, size)) {
            Ok(spool) => (offset <= spool.len()).then_some(Place::Spool(spool)),
            Err(error) => {
                tracing::warn!(%error, "a large object could not be spooled");
                self.conns[conn].is_archive().then_some(Place::Nowhere)
            }
        }
    }

    /// A spool has one writer. Its producer can take it from anyone; an archive, from one that has stalled.
    fn claim_spool(&mut self, conn: ConnId, producer: MachineId, id: ObjectId) -> bool {
        let (now, is_producer) = (self.now, self.conns[conn].peer == producer);
        let mut rivals = self.conns.archive_ids();
        rivals.extend(self.conns.of_peer(producer).map(|(id, _)| id));
        for rival in rivals {
            let open = &mut self.conns[rival];
            let has_stalled = now < open.shunned_until || now > open.heard_at + open.patience();
            match open.inbound.spooling(id).filter(|staged| staged.producer == producer) {
                Some(staged) if is_producer || has_stalled => staged.place = Place::Nowhere,
                Some(_) => return false,
                None => {}
            }
        }
        true
    }

    pub(crate) fn on_data(&mut self, conn: ConnId, lane: Lane, bytes: &[u8]) -> Handled {
        let open = &mut self.conns[conn];
        let from_archive = open.is_archive();
        open.inbound.count(lane, bytes.len(), self.now);
        let staged = open.inbound.lanes[lane as usize].as_mut().ok_or(Refusal::Unexpected)?;
        if bytes.len() as u64 > staged.contents.size() - staged.offset {
            return Err(Refusal::TooMuch);
        }
        let written = match &mut staged.place {
            Place::Memory(buffer) => {
                buffer.bytes.extend_from_slice(bytes);
                Ok(())
            }
            Place::Spool(spool) => {
                let already = spool.len().saturating_sub(staged.offset).min(bytes.len() as u64);
                spool.append(&bytes[already as usize..])
            }
            Place::Nowhere => Ok(()),
        };
        let before = staged.offset;
        staged.offset += bytes.len() as u64;
        if let Err(error) = written {
            tracing::warn!(%error, "a large object could not be spooled");
            staged.place = Place::Nowhere;
            if !from_archive {
                self.close(conn, true);
            }
        } else if lane == Lane::UrgentLarge && !from_archive {
            self.forward_soon(conn, before, before + bytes.len() as u64);
        }
        Ok(())
    }

    pub(crate) fn on_abort(&mut self, conn: ConnId, lane: Lane) -> Handled {
        if let Some(staged) = self.conns[conn].inbound.lanes[lane as usize].take() {
            self.staging.keep(staged);
        }
        Ok(())
    }

    pub(crate) fn on_capsule(&mut self, conn: ConnId, keyed: Keyed) -> Handled {
        let capsule = Capsule::parse(self.roster.mesh(), keyed.capsule).or(Err(Refusal::BadCapsule))?;
        let waiting = &mut self.conns[conn].inbound.capsules;
        if waiting.len() == WAITING_CAPSULES {
            waiting.pop_front();
        }
        waiting.push_back((capsule, keyed.rewraps));
        Ok(())
    }
}
