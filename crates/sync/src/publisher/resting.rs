//! Deltas that three archives have, and that are not replicated until all that they rest on is.
//!
//! Such a delta is in its base's log, but may have gone ahead of it, as the newest objects do.

use std::collections::VecDeque;
use std::ops::Range;

use blindmesh_seal::{BatchRef, Draft, MachineId, ObjectId, Priority};

use super::Publisher;
use super::outbox::ShiftedOutbox;
use crate::Event;
use crate::cx::Cx;

/// Beyond these, the oldest are never told of. A `sync` still waits for them.
const MAX_WAITING: usize = 4096;

#[derive(Default)]
pub(super) struct RestingDeltas(VecDeque<Waiting>);

struct Waiting {
    id: ObjectId,
    batch: BatchRef,
    holders: Vec<MachineId>,
    /// What it rests on is somewhere among these positions of its outbox.
    awaits: Range<u64>,
}

impl RestingDeltas {
    /// Tells of those of a batch's objects that wait for no earlier batch, and keeps the rest.
    pub fn on_receipts(
        &mut self,
        cx: &mut Cx,
        outbox: &ShiftedOutbox,
        (draft, batch): (&Draft, BatchRef),
        holders: Vec<MachineId>,
    ) {
        let (first, mut ids) = (outbox.to_outbox(draft.first), Vec::new());
        for id in draft.items.iter().map(|item| item.id) {
            match draft.awaits.iter().find(|&&(delta, from)| delta == id && from < first) {
                Some(&(_, from)) => {
                    self.0.push_back(Waiting { id, batch, holders: holders.clone(), awaits: from..first })
                }
                None => ids.push(id),
            }
        }
        self.0.drain(..self.0.len().saturating_sub(MAX_WAITING));
        if !ids.is_empty() {
            cx.emit(Event::Replicated { batch, ids, holders });
        }
    }

    /// All of a log before `front` is replicated, set aside or lost. A delta whose base may be lost is never told of.
    pub fn on_front(&mut self, cx: &mut Cx, outbox: &ShiftedOutbox, front: u64) {
        let front = outbox.to_outbox(front);
        let is_due =
            |it: &Waiting| Priority::at(it.awaits.end) == outbox.priority() && it.awaits.end <= front;
        if !self.0.iter().any(is_due) || outbox.strays() > 0 || outbox.unshifted().unread() > 0 {
            return;
        }
        let rotted = outbox.unshifted().rotted_positions();
        let (due, waiting): (VecDeque<_>, _) = self.0.drain(..).partition(is_due);
        self.0 = waiting;
        for Waiting { id, batch, holders, .. } in due.into_iter().filter(|it| !rotted.overlaps(&it.awaits)) {
            cx.emit(Event::Replicated { batch, ids: vec![id], holders });
        }
    }

    /// How many of a log's wait for its front to move.
    pub fn count(&self, outbox: &ShiftedOutbox, front: u64) -> u64 {
        let ends =
            self.0.iter().map(|it| it.awaits.end).filter(|&end| Priority::at(end) == outbox.priority());
        ends.filter(|&end| end > outbox.to_outbox(front)).count() as u64
    }
}

impl Publisher {
    /// A welcome says that no archive has some of the objects in these stretches of our logs.
    /// What this machine is about to send again is not lost yet.
    pub fn on_gone(&mut self, gone: Vec<Range<u64>>) {
        self.unmended = gone.into_iter().take(Priority::ALL.len()).collect();
        if !self.is_mending() {
            self.give_up_mending();
        }
    }

    /// Takes what the last welcome called gone for lost. A mending that fails can end its session, and so a sync, with no further welcome.
    pub fn give_up_mending(&mut self) {
        let gone = std::mem::take(&mut self.unmended);
        for log in self.flights.logs() {
            let outbox = self.flights.outbox(log);
            if let Some(gone) = gone.iter().find(|it| Priority::at(it.start) == log) {
                outbox.unshifted().note_gone(outbox.to_outbox(gone.start)..outbox.to_outbox(gone.end));
            }
        }
    }
}
