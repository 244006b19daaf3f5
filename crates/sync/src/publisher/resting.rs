//! Deltas that three archives have, and that are not replicated until all that they rest on is.
//!
//! Such a delta may have gone ahead of its base, as the newest objects do. Or the archives may have lost that base since
//! they signed for it, which only a welcome can say. So whoever follows the events is told of a delta after the next one.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use blindmesh_seal::{Awaited, BatchRef, Draft, MachineId, ObjectId, Priority};
use rangemap::RangeSet;

use super::Publisher;
use super::lineage::Lineage;
use super::outbox::ShiftedOutbox;
use crate::Event;
use crate::cx::Cx;

/// Beyond these, the oldest are never told of. A `sync` still waits for them.
const MAX_WAITING: usize = 4096;

#[derive(Default)]
pub(super) struct RestingDeltas {
    waiting: VecDeque<Waiting>,
    /// When the last visit was made that has been welcomed, by the engine's counter.
    welcomed: u64,
    /// The positions of the outboxes that it called gone, while this machine may yet send them again.
    unmended: Vec<Range<u64>>,
    /// The same, as positions of the logs.
    called_gone: Option<RangeSet<u64>>,
}

struct Waiting {
    id: ObjectId,
    batch: BatchRef,
    holders: Vec<MachineId>,
    bases: Vec<u64>,
    /// Those of its bases that may be unsent are among these positions of its outbox.
    unsent: Option<Range<u64>>,
    /// It waits for the welcome to a visit that was made after this.
    visit_after: Option<u64>,
}

impl RestingDeltas {
    /// Tells of those of a batch's objects that wait for nothing, and keeps the rest.
    pub fn on_receipts(
        &mut self,
        cx: &mut Cx,
        outbox: &ShiftedOutbox,
        (draft, batch): (&Draft, BatchRef),
        holders: Vec<MachineId>,
    ) {
        let (first, mut ids) = (outbox.to_outbox(draft.first), Vec::new());
        let is_worth_a_visit = !draft.awaits.is_empty() && cx.config.are_events_followed.load(SeqCst);
        let visit_after = is_worth_a_visit.then(|| cx.next_number());
        for id in draft.items.iter().map(|item| item.id) {
            let Some((_, Awaited { bases, first_unsent })) =
                draft.awaits.iter().find(|it| it.0 == id).cloned()
            else {
                ids.push(id);
                continue;
            };
            let unsent = first_unsent.filter(|&from| from < first).map(|from| from..first);
            self.waiting.push_back(Waiting {
                id,
                batch,
                holders: holders.clone(),
                bases,
                unsent,
                visit_after,
            });
        }
        self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING));
        if self.waiting.back().is_some_and(|it| it.visit_after > Some(self.welcomed)) {
            cx.wake_by(cx.now);
        }
        if !ids.is_empty() {
            cx.emit(Event::Replicated { batch, ids, holders });
        }
    }

    /// All of a log before `front` is replicated, set aside or lost. A delta whose base may be lost is never told of.
    pub fn tell(&mut self, cx: &mut Cx, lineage: &Lineage, front: u64) {
        let (log, Self { waiting, welcomed, unmended, .. }) = (Priority::at(front), self);
        let outbox = lineage.outbox(log);
        let is_due = |it: &Waiting| {
            it.log() == log
                && !it.is_ahead_of(outbox.to_outbox(front))
                && it.visit_after.is_none_or(|number| number < *welcomed)
                && !it.rests_on_any(unmended)
        };
        if !waiting.iter().any(is_due) {
            return;
        }
        let may_send_later = outbox.strays() > 0 || outbox.unshifted().unread() > 0;
        let (due, rest): (VecDeque<_>, _) =
            waiting.drain(..).partition(|it| is_due(it) && !(may_send_later && it.unsent.is_some()));
        *waiting = rest;
        let rotted = outbox.unshifted().rotted_positions();
        let gone = Vec::from_iter(lineage.outboxes().iter().filter_map(|outbox| outbox.gone()));
        let is_orphan = |it: &Waiting| {
            it.rests_on_any(&gone) || it.unsent.as_ref().is_some_and(|unsent| rotted.overlaps(unsent))
        };
        for Waiting { id, batch, holders, .. } in due.into_iter().filter(|it| !is_orphan(it)) {
            cx.emit(Event::Replicated { batch, ids: vec![id], holders });
        }
    }

    /// How many of a log's wait for its front to move.
    pub fn count(&self, outbox: &ShiftedOutbox, front: u64) -> u64 {
        let of_log = self.waiting.iter().filter(|it| it.log() == outbox.priority());
        of_log.filter(|it| it.is_ahead_of(outbox.to_outbox(front))).count() as u64
    }
}

impl Waiting {
    fn log(&self) -> Priority {
        Priority::at(self.batch.first)
    }

    fn is_ahead_of(&self, front: u64) -> bool {
        self.unsent.as_ref().is_some_and(|unsent| unsent.end > front)
    }

    fn rests_on_any(&self, stretches: &[Range<u64>]) -> bool {
        stretches.iter().any(|stretch| self.bases.iter().any(|base| stretch.contains(base)))
    }
}

impl Publisher {
    /// Visits, if a delta waits for that and for nothing else.
    pub(super) fn ask_about_bases(&mut self, cx: &mut Cx) {
        let (flights, resting) = (&self.flights, &self.flights.resting);
        let front_of = |log| flights.outbox(log).to_outbox(flights.ranges().front(log).position);
        let unasked = resting.waiting.iter().filter(|it| it.visit_after > Some(resting.welcomed));
        let mut ready = unasked.filter(|it| !it.is_ahead_of(front_of(it.log())));
        if let Some(number) = ready.find_map(|it| it.visit_after) {
            self.visit_unless_since(cx, number);
        }
    }

    /// A welcome says that no archive has some of the objects in these stretches of our logs.
    /// What this machine is about to send again is not lost yet.
    pub fn on_gone(&mut self, cx: &mut Cx, gone: Vec<Range<u64>>) {
        let in_outbox = |log| {
            let (gone, outbox) =
                (gone.iter().find(|it| Priority::at(it.start) == log)?, self.flights.outbox(log));
            Some(outbox.to_outbox(gone.start).max(outbox.unshifted().start())..outbox.to_outbox(gone.end))
        };
        self.flights.resting.unmended = self.flights.logs().filter_map(in_outbox).collect();
        let is_of_objects = |it: &Range<u64>| it.start < it.end && it.end <= blindmesh_seal::LOSS_LOG;
        self.flights.resting.called_gone = Some(gone.into_iter().filter(is_of_objects).collect());
        self.flights.resting.welcomed = self.welcomed;
        if self.is_mending() {
            self.flights.tell_of_deltas(cx);
        } else {
            self.give_up_mending(cx);
        }
        self.ask_about_bases(cx);
    }

    /// Takes what the last welcome called gone for lost. A mending that fails can end its session, and so a sync, with no further welcome.
    pub fn give_up_mending(&mut self, cx: &mut Cx) {
        for gone in std::mem::take(&mut self.flights.resting.unmended) {
            self.flights.outboxes().at(gone.start).inspect(|outbox| outbox.note_gone(gone));
        }
        if let Some(gone) = self.flights.resting.called_gone.take() {
            self.flights.owed.on_gone(&gone);
            self.flights.keep_owed(cx);
        }
        self.flights.tell_of_deltas(cx);
    }
}
