//! Sending parcels from the store. A queue holds only references: bytes are read as the socket takes them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, BatchRef, CapsuleId, LARGE_OBJECT_BYTES, MachineId};
use blindmesh_store::{Error, Shelf};

use super::forward::Turns;
use crate::limits::{
    ARCHIVE_RESUME_HINTS, DATA_FRAME_BYTES, LANE_BATCHES, REMEMBERED_CAPSULES, RESUME_HINTS, WANT_BATCHES,
    WANT_BYTES,
};
use crate::refusal::Handled;
use crate::wire::{self, Contents, Lane, Message, Want};
use crate::{ConnId, Engine, Now, Refusal, lies};

/// The sending side of a connection.
#[derive(Default)]
pub(crate) struct Outbound {
    lanes: [Queue; 3],
    /// Capsules that the peer is taken to have. If it does not, it says `Lack`.
    capsules: BTreeSet<CapsuleId>,
    /// Where we are to resume, and since when.
    hints: BTreeMap<Contents, (ResumePoint, Now)>,
    pub(super) turns: Turns,
}

/// How much the peer has of a parcel, and under whose name.
#[derive(Default)]
pub(crate) struct ResumePoint {
    pub offset: u64,
    pub owner: Option<MachineId>,
}

#[derive(Default)]
struct Queue {
    errands: VecDeque<Errand>,
    /// The first errand's batch, and how much of its bodies has gone.
    open: Option<(Batch, u64)>,
}

#[derive(Clone, Copy)]
enum Errand {
    Parcel(BatchRef),
    /// The batch without its bodies.
    Listing(BatchRef),
    Served(u64),
}

impl Outbound {
    /// Whether a capsule still has to be sent. From now on it is taken as sent.
    pub fn needs_capsule(&mut self, id: CapsuleId) -> bool {
        if self.capsules.len() >= REMEMBERED_CAPSULES {
            self.capsules.clear();
        }
        self.capsules.insert(id)
    }

    pub fn forget_capsules(&mut self) {
        self.capsules.clear();
    }

    /// Where to start a parcel. A hint is good for one try.
    pub fn resume_at(&mut self, contents: Contents) -> ResumePoint {
        self.hints
            .remove(&contents.resume_key())
            .map(|(hint, _)| hint)
            .filter(|hint| hint.offset <= contents.size())
            .unwrap_or_default()
    }

    /// How much of a parcel the peer has under this name, as far as we know.
    pub(super) fn hinted(&self, contents: Contents, owner: MachineId) -> u64 {
        let hint = self.hints.get(&contents.resume_key()).filter(|(hint, _)| hint.owner == Some(owner));
        hint.map_or(0, |(hint, _)| hint.offset)
    }

    pub fn has_errands(&self) -> bool {
        self.lanes.iter().any(|queue| !queue.errands.is_empty())
    }
}

impl Engine {
    pub(crate) fn on_resume(&mut self, conn: ConnId, contents: Contents, point: ResumePoint) -> Handled {
        self.note_resume_point(conn, contents, point);
        Ok(())
    }

    pub(super) fn note_resume_point(&mut self, conn: ConnId, contents: Contents, point: ResumePoint) {
        let open = &mut self.conns[conn];
        let most = if open.is_archive() { ARCHIVE_RESUME_HINTS } else { RESUME_HINTS };
        let hints = &mut open.outbound.hints;
        hints.insert(contents.resume_key(), (point, self.now));
        if hints.len() > most
            && let Some((&oldest, _)) = hints.iter().min_by_key(|(_, (_, since))| *since)
        {
            hints.remove(&oldest);
        }
    }

    /// Queues a batch for a partner, which will sign for it. False if its queue is full.
    pub(crate) fn push(&mut self, conn: ConnId, batch: BatchRef, size: u64) -> bool {
        let lane =
            if batch.count == 1 && size > LARGE_OBJECT_BYTES { Lane::UrgentLarge } else { Lane::Urgent };
        let errands = &mut self.conns[conn].outbound.lanes[lane as usize].errands;
        let has_room = errands.len() < LANE_BATCHES;
        if has_room {
            errands.push_back(Errand::Parcel(batch));
            self.wake(conn);
        }
        has_room
    }

    pub(crate) fn on_want(&mut self, conn: ConnId, want: Want) -> Handled {
        if self.role != Role::Archive && want.producer != self.me() || want.positions.is_empty() {
            return Err(Refusal::Unexpected);
        }
        let found = self.store.chain(
            Shelf::Held,
            want.producer,
            &want.run,
            want.positions,
            want.newest_first,
            WANT_BATCHES,
        );
        let errands = &mut self.conns[conn].outbound.lanes[Lane::Bulk as usize].errands;
        if errands.len() >= LANE_BATCHES {
            return Err(Refusal::TooMuch);
        }
        let mut budget = if self.frugal { 0 } else { want.max_bytes.min(WANT_BYTES) };
        for (batch, size) in found.unwrap_or_default() {
            if budget == 0 {
                break;
            }
            errands.push_back(if want.bodies { Errand::Parcel(batch) } else { Errand::Listing(batch) });
            budget =
                budget.saturating_sub(if want.bodies { size } else { size.min(u64::from(batch.count) << 8) });
        }
        errands.push_back(Errand::Served(want.number));
        self.wake(conn);
        Ok(())
    }

    pub(crate) fn on_follower_lack(&mut self, conn: ConnId) -> Handled {
        self.conns[conn].outbound.forget_capsules();
        Ok(())
    }

    pub(crate) fn retry_errands(&mut self) {
        self.conns.select(|conn| conn.outbound.has_errands()).into_iter().for_each(|conn| self.wake(conn));
    }

    /// Bytes that were cold have been fetched, so what waited for them need not wait for housekeeping.
    pub fn warmed(&mut self, now: Now) {
        self.now = now;
        self.retry_errands();
        self.commit_soon();
    }

    /// Appends parcels until `out` reaches `limit`.
    pub(crate) fn transmit_parcels(&mut self, conn: ConnId, out: &mut Vec<u8>, limit: usize) {
        if self.conns.get(conn).is_none() {
            return;
        }
        let start = out.len();
        self.run_errands(conn, Lane::Urgent, out, limit);
        self.note_urgent_lot(conn, out.len() > start);
        self.run_errands(conn, Lane::UrgentLarge, out, limit);
        self.transmit_forwards(conn, out, limit);
        if !self.queue(conn, Lane::Bulk).errands.is_empty() && self.may_send_bulk(conn) {
            self.run_errands(conn, Lane::Bulk, out, limit);
        }
    }

    fn run_errands(&mut self, conn: ConnId, lane: Lane, out: &mut Vec<u8>, limit: usize) {
        while out.len() < limit && self.run_errand(conn, lane, out) {}
    }

    /// Takes one step in a lane. False if it has none to take.
    fn run_errand(&mut self, conn: ConnId, lane: Lane, out: &mut Vec<u8>) -> bool {
        let Some(&errand) = self.queue(conn, lane).errands.front() else { return false };
        let is_done = match errand {
            Errand::Parcel(batch) => self.continue_parcel(conn, lane, batch, out),
            Errand::Listing(batch) => {
                self.store.batch(&batch).and_then(|batch| self.end_parcel(conn, lane, &batch, out))
            }
            Errand::Served(number) => {
                wire::put_message(out, &Message::Served(number));
                Ok(true)
            }
        };
        let queue = self.queue(conn, lane);
        match is_done {
            Ok(false) => return true,
            Ok(true) => queue.open = None,
            // It is on its way from object storage. Housekeeping wakes the connection again.
            Err(Error::Cold | Error::Index) => return false,
            Err(_) if queue.open.take().is_some() => wire::put_message(out, &Message::Abort(lane)),
            Err(_) => {}
        }
        queue.errands.pop_front();
        true
    }

    fn continue_parcel(
        &mut self,
        conn: ConnId,
        lane: Lane,
        batch: BatchRef,
        out: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        let (signed, offset) = match self.queue(conn, lane).open.clone() {
            Some(open) => open,
            None => self.offer(conn, lane, batch, out)?,
        };
        let mut sent = offset;
        if sent < signed.body_bytes() {
            let bytes = lies::about_bodies(self.store.bodies(&batch, sent, LARGE_OBJECT_BYTES as usize)?);
            bytes.chunks(DATA_FRAME_BYTES).for_each(|chunk| wire::put_data(out, lane, chunk));
            sent += bytes.len() as u64;
            self.queue(conn, lane).open = Some((signed.clone(), sent));
        }
        if sent < signed.body_bytes() { Ok(false) } else { self.end_parcel(conn, lane, &signed, out) }
    }

    fn offer(
        &mut self,
        conn: ConnId,
        lane: Lane,
        batch: BatchRef,
        out: &mut Vec<u8>,
    ) -> Result<(Batch, u64), Error> {
        let signed = self.store.batch(&batch)?;
        let contents = Contents::of(&signed);
        let ResumePoint { offset, owner } = self.conns[conn].outbound.resume_at(contents);
        // Only an archive may write under another's name.
        let producer = owner.filter(|_| self.role == Role::Archive).or(Some(batch.producer));
        wire::put_message(out, &Message::Offer { lane, contents, offset, producer });
        self.queue(conn, lane).open = Some((signed.clone(), offset));
        Ok((signed, offset))
    }

    fn end_parcel(
        &mut self,
        conn: ConnId,
        lane: Lane,
        batch: &Batch,
        out: &mut Vec<u8>,
    ) -> Result<bool, Error> {
        let with_keys = self.conns[conn].is_archive();
        let unsent: Vec<_> =
            batch.capsules().filter(|id| !self.conns[conn].outbound.capsules.contains(id)).collect();
        let keyed = unsent.iter().map(|&id| self.keyed(id, with_keys)?.ok_or(Error::Missing));
        for (keyed, id) in keyed.collect::<Result<Vec<_>, _>>()?.into_iter().zip(unsent) {
            self.conns[conn].outbound.needs_capsule(id);
            wire::put_message(out, &Message::Capsule(self.lie_about_capsule(keyed)));
        }
        wire::put_batch(out, lane, batch.bytes());
        Ok(true)
    }

    fn queue(&mut self, conn: ConnId, lane: Lane) -> &mut Queue {
        &mut self.conns[conn].outbound.lanes[lane as usize]
    }
}
