//! Checking a parcel against its batch, and storing it.

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, CapsuleId, MachineId, VerifiedBodies, planted};
use blindmesh_store::{Bodies, VerifiedFile};
use bytes::Bytes;

use super::receive::Capsules;
use super::staging::{Place, Staged};
use crate::job::Work;
use crate::refusal::Handled;
use crate::wire::{Contents, Lane, Message};
use crate::{ConnId, Engine, Keep, Refusal};

/// A batch with a good signature, and where it came from.
pub(crate) struct Arrival {
    batch: Batch,
    conn: ConnId,
    sender: MachineId,
    lane: Lane,
    /// Whether the bodies are all as this sender sent them, so that it is to blame if they are wrong.
    is_all_its_own: bool,
}

/// A batch with a good signature and, if its bodies were in memory, the verdict on those.
type Checked = Result<(Batch, Option<Result<VerifiedBodies, Refusal>>), Refusal>;

impl Engine {
    pub(crate) fn on_batch(&mut self, conn: ConnId, lane: Lane, bytes: Bytes) -> Handled {
        let open = &mut self.conns[conn];
        open.inbound.count(lane, bytes.len(), self.now);
        let bodies = open.inbound.lanes[lane as usize].as_mut().and_then(Staged::take_small_bodies);
        let mesh = self.roster.mesh();
        let check = move || {
            let batch = Batch::verify(mesh, bytes).or(Err(Refusal::BadBatch))?;
            let bodies = bodies.map(|bodies| batch.check_bodies(bodies).or(Err(Refusal::BadHash)));
            Ok((batch, bodies))
        };
        self.check_aside(conn, check, move |engine, checked| engine.on_checked_batch(conn, lane, checked))
    }

    fn on_checked_batch(&mut self, conn: ConnId, lane: Lane, checked: Checked) -> Handled {
        let open = &mut self.conns[conn];
        let (staged, sender) = (open.inbound.lanes[lane as usize].take(), open.peer);
        let capsules = std::mem::take(&mut open.inbound.capsules);
        let (batch, small) = checked?;
        // Any member may bring what a courier gave it. Until now the bytes were staged under its own name.
        self.check_sender(conn, lane, if lane == Lane::Bulk { batch.producer() } else { sender })?;
        let is_whole =
            |staged: &Staged| staged.contents == Contents::of(&batch) && staged.offset == batch.body_bytes();
        if !staged.as_ref().map_or(self.config.keep == Keep::Catalog, is_whole) {
            return Err(Refusal::Unexpected);
        }
        let is_all_its_own = staged.as_ref().is_none_or(|staged| !staged.is_inherited);
        let (arrival, small) = (Arrival { batch, conn, sender, lane, is_all_its_own }, small.transpose()?);
        if !self.will_take(&arrival.batch) {
            if let Some(spooled @ Staged { place: Place::Spool(_), .. }) = staged {
                self.staging.keep(spooled);
            }
            self.decline_arrival(&arrival);
        } else if self.store_capsules(&arrival, capsules)? {
            self.take_bodies(arrival, staged, small);
        } else {
            self.ask_for_capsules(&arrival, staged.map(|staged| staged.with_small_bodies(small)));
        }
        Ok(())
    }

    pub(crate) fn will_take(&mut self, batch: &Batch) -> bool {
        self.is_writer(batch.producer())
            && self.has_room()
            && !self.forks_endlessly(batch)
            && self.is_within_suspect_cap(batch)
    }

    pub(crate) fn has_room(&self) -> bool {
        !self.store.is_full() && !self.store.is_failed()
    }

    /// Stores the capsules that came with a batch, and says whether we now have all that it needs.
    fn store_capsules(&mut self, arrival: &Arrival, capsules: Capsules) -> Result<bool, Refusal> {
        let batch = &arrival.batch;
        for (capsule, rewraps) in capsules {
            if capsule.producer() != batch.producer() || !batch.capsules().any(|id| id == capsule.id()) {
                return Err(Refusal::BadCapsule);
            }
            if self.roster.knows(capsule.heads()) {
                self.take_capsule(&capsule, rewraps)?;
            }
        }
        Ok(batch.capsules().all(|id| self.has_capsule(id)))
    }

    /// Only an archive needs what opens a capsule.
    fn has_capsule(&mut self, id: CapsuleId) -> bool {
        self.store.has_capsule(&id)
            || self.role != Role::Archive && matches!(self.store.capsule(&id), Ok(Some(_)))
    }

    /// The bodies are kept, so that only the capsules and the batch are sent again.
    fn ask_for_capsules(&mut self, arrival: &Arrival, staged: Option<Staged>) {
        if let Some(staged) = staged.filter(|staged| !matches!(staged.place, Place::Nowhere)) {
            if arrival.lane != Lane::Bulk && arrival.sender == staged.producer {
                self.send(
                    arrival.conn,
                    &Message::Resume {
                        contents: staged.contents,
                        offset: staged.offset,
                        owner: Some(staged.producer),
                    },
                );
            }
            self.staging.keep(staged);
        }
        self.send(arrival.conn, &Message::Lack(arrival.batch.id()));
    }

    fn take_bodies(&mut self, arrival: Arrival, staged: Option<Staged>, small: Option<VerifiedBodies>) {
        if let Some(small) = small {
            return self.store_arrival(&arrival, Bodies::Small(small));
        }
        match staged.map(|staged| (staged.place, staged.contents)) {
            None => self.store_arrival(&arrival, Bodies::Absent),
            Some((Place::Spool(spool), Contents::Large { id, .. })) => {
                self.staging.finishing.insert(arrival.batch.id(), (arrival.batch.producer(), id));
                self.conns[arrival.conn].inbound.finishing += 1;
                self.run(Work::Hash(Box::new(arrival), spool));
            }
            Some(_) => self.decline_arrival(&arrival),
        }
    }

    pub(crate) fn on_hashed(&mut self, arrival: Arrival, file: blindmesh_store::Result<VerifiedFile>) {
        self.staging.finishing.remove(&arrival.batch.id());
        if let Some(open) = self.conns.get_mut(arrival.conn) {
            open.inbound.finishing -= 1;
            self.wake(arrival.conn);
        }
        match file {
            Ok(file) => self.store_arrival(&arrival, Bodies::Large(file)),
            Err(blindmesh_store::Error::Damaged) => {
                // An earlier sender may have written the bad part, so this one gets to start again.
                if arrival.is_all_its_own {
                    self.count_refusal(arrival.sender, Refusal::BadHash);
                } else {
                    tracing::warn!("a large object that was resumed came out wrong, and will be sent again");
                }
                if arrival.lane != Lane::Bulk {
                    self.send(arrival.conn, &Message::Lack(arrival.batch.id()));
                }
            }
            Err(_) => self.decline_unstored(&arrival),
        }
        self.advance_relay(arrival.batch.id());
        self.fetch_soon();
    }

    fn store_arrival(&mut self, arrival: &Arrival, bodies: Bodies) {
        let batch = arrival.batch.reference();
        if arrival.lane != Lane::Bulk {
            // If we have it already, and it has rotted, this takes it off the shelf so that the put mends it.
            self.holds_intact(&batch);
        }
        let bodies = if planted::active("drop-bodies") { Bodies::Absent } else { bodies };
        if let Err(error) = self.store.put(&arrival.batch, bodies) {
            tracing::warn!(%error, "a batch could not be stored");
            return self.decline_unstored(arrival);
        }
        self.counters.batches_received += 1;
        self.counters.objects_received += u64::from(batch.count);
        self.commit_soon();
        let size = arrival.batch.body_bytes() + arrival.batch.bytes().len() as u64;
        let is_from_archive = self.roster.machine(arrival.sender).is_some_and(|m| m.role == Role::Archive);
        match arrival.lane {
            Lane::Bulk => self.note_fetching(),
            _ if !is_from_archive => self.start_relay(Some(arrival.conn), batch, size),
            _ => self.sign_when_durable(batch, Some(arrival.conn)),
        }
        if arrival.lane != Lane::Bulk {
            self.note_first_copy(size);
        }
    }

    /// The disk has let us down. If a large object is still in its spool, it need not be sent again.
    fn decline_unstored(&mut self, arrival: &Arrival) {
        if let Contents::Large { id, size } = Contents::of(&arrival.batch) {
            self.keep_whole_spool(id, size);
        }
        self.decline_arrival(arrival);
    }

    /// Whoever sent an urgent parcel is waiting to hear. For the rest, the fetcher notices by itself.
    fn decline_arrival(&mut self, arrival: &Arrival) {
        if arrival.lane != Lane::Bulk {
            self.send(
                arrival.conn,
                &Message::Decline { batch: arrival.batch.id(), takes_others: self.has_room() },
            );
        } else if let Some(open) = self.conns.get_mut(arrival.conn) {
            open.inbound.declined = Some(arrival.batch.producer());
        }
    }
}
