//! The engine's routes for a parcel: from `transfer`, past the parts that have a say, to the holder.

use blindmesh_roster::Role;
use blindmesh_seal::Batch;
use blindmesh_store::Run;

use crate::cx::cx;
use crate::limits::RUNS_PER_PRODUCER;
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::transfer::{ResumePoint, Stored, VerifiedParcel};
use crate::wire::Challenge;
use crate::wire::{Contents, Lane, NoteMessage};
use crate::{ConnId, Engine, Now};

/// Borrows what the holder reads of the other parts.
macro_rules! holder_view {
    ($engine:ident) => {
        $crate::holder::View {
            claims: $engine.follower.claims(),
            transfer: &$engine.transfer,
            uplink: &$engine.uplink,
            load: $engine.follower.load(),
            committing_for: $engine.disk_jobs.committing_for($engine.now),
        }
    };
}
pub(crate) use holder_view;

impl Engine {
    /// Whether what is saved now would be sent now.
    pub fn is_publishing(&mut self) -> bool {
        self.publisher.is_publishing(cx!(self))
    }

    /// Ends the alert that this machine has a clone, until the next sign of one.
    pub fn write_off_clone(&mut self) -> bool {
        self.publisher.write_off_clone(cx!(self))
    }

    /// The memory that a connection's unfinished parcels take.
    pub fn staged_bytes(&self, conn: ConnId) -> usize {
        self.transfer.staged_bytes(conn)
    }

    /// Bytes that were cold have been fetched, so what waited for them need not wait for housekeeping.
    pub fn warmed(&mut self, now: Now) {
        self.now = now;
        self.on_warmed();
    }

    /// A large object is written to the disk as it comes, so its publisher's allowance is asked first.
    pub(crate) fn on_offer(
        &mut self,
        sender: Peer,
        lane: Lane,
        contents: Contents,
        from: ResumePoint,
    ) -> Handled {
        if let Contents::Large { id, size } = contents
            && lane != Lane::Bulk
            && !sender.is_archive()
            && !self.follower.has_room_for_upload(cx!(self), sender.id, id, size)
        {
            self.close(sender.conn, true);
            return Ok(());
        }
        self.transfer.on_offer(cx!(self), sender, lane, contents, from)
    }

    /// Whether an analyst's notes are within its allowance. Any others are dropped, and asked for again later.
    pub(crate) fn admits_notes(&mut self, sender: Peer, message: &NoteMessage) -> bool {
        let (NoteMessage::Push(notes) | NoteMessage::Give { notes, .. }) = message else { return true };
        let bytes = notes.iter().map(|note| note.len() as u64).sum();
        sender.is_archive() || self.follower.admits_bytes(cx!(self), sender.id, bytes)
    }

    pub(crate) fn on_verified_parcel(&mut self, verified: VerifiedParcel) -> Handled {
        let mut parcel = self.transfer.on_verified(cx!(self), verified)?;
        if !self.will_take(parcel.batch()) {
            self.transfer.decline(cx!(self), parcel);
            return Ok(());
        }
        for (capsule, rewraps) in parcel.take_capsules() {
            if self.role == Role::Archive && self.is_caught_up() && !self.store.has_capsule(&capsule.id()) {
                self.follower.charge(capsule.producer(), capsule.to_bytes().len() as u64);
            }
            self.keys.take_capsule(cx!(self), &capsule, rewraps)?;
        }
        self.transfer.accept(cx!(self), parcel);
        Ok(())
    }

    pub(crate) fn will_take(&mut self, batch: &Batch) -> bool {
        self.is_writer(batch.producer()) && self.has_room() && self.follower.admits(cx!(self), batch)
    }

    pub(crate) fn on_stored(&mut self, stored: Stored) {
        if stored.lane == Lane::Bulk {
            self.follower.on_fetched(cx!(self));
        } else {
            self.follower.on_first_copy(cx!(self), stored.size);
            self.holder.on_stored(cx!(self), holder_view!(self), stored);
        }
    }

    pub(crate) fn on_visit(
        &mut self,
        visitor: Peer,
        challenge: Option<Challenge>,
        mut runs: Vec<Run>,
        tip: Option<blindmesh_seal::Point>,
        progress_ms: u16,
    ) -> Handled {
        runs.retain(|run| run.start < run.end);
        runs.truncate(RUNS_PER_PRODUCER);
        let Some(open) = self.conns.get(visitor.conn) else { return Ok(()) };
        let heads = open.their_heads.clone().unwrap_or_default();
        self.sightings.sight(cx!(self), visitor.id, heads);
        self.holder.on_visit(cx!(self), visitor.conn, challenge, (tip, &runs), progress_ms);
        self.follower.on_offer(cx!(self), visitor.conn, runs);
        self.welcome_visitors();
        Ok(())
    }

    pub(crate) fn welcome_visitors(&mut self) {
        if self.holder.greet(cx!(self), holder_view!(self)) {
            let summary = self.snapshot().summary();
            let over_allowance = self.follower.over_allowance(cx!(self));
            self.holder.welcome(cx!(self), summary, &over_allowance);
        }
    }
}
