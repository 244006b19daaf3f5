//! Deltas that three archives have, and that are not replicated until all that they rest on is.
//!
//! Such a delta may have gone ahead of its base, as the newest objects do. Or the archives may have lost that base since
//! they signed for it. So whoever follows the events is told of a delta only once the archives have shown its bases.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, Draft, MachineId, ObjectId, Priority};
use blindmesh_store::Shelf;
use rangemap::RangeSet;

use super::Publisher;
use super::outbox::ShiftedOutbox;
use super::owed::Owed;
use crate::cx::Cx;
use crate::{Event, Keep};

/// Beyond these, the oldest are never told of. A `sync` still waits for them.
const MAX_WAITING: usize = 4096;

#[derive(Default)]
pub(super) struct RestingDeltas {
    waiting: VecDeque<Waiting>,
    /// The positions of the logs that the last welcome called gone, while this machine may yet send them again.
    called_gone: Option<RangeSet<u64>>,
    /// Since when each visit offers our copies unasked, by the engine's counter.
    pub offers_since: Option<u64>,
}

struct Waiting {
    id: ObjectId,
    /// In its outbox.
    position: u64,
    batch: BatchRef,
    holders: Vec<MachineId>,
    /// Where its batch begins in the outbox, if something before that may be unsent, and is a base of its.
    follows_unsent: Option<u64>,
}

pub(super) fn is_followed(cx: &Cx) -> bool {
    cx.config.are_events_followed.load(SeqCst)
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
        for (position, id) in (first..).zip(draft.items.iter().map(|item| item.id)) {
            let Some((_, awaited)) = draft.awaits.iter().find(|it| it.0 == id) else {
                ids.push(id);
                continue;
            };
            let follows_unsent = awaited.first_unsent.filter(|&from| from < first).map(|_| first);
            self.waiting.push_back(Waiting { id, position, batch, holders: holders.clone(), follows_unsent });
        }
        self.waiting.drain(..self.waiting.len().saturating_sub(MAX_WAITING));
        if !draft.awaits.is_empty() {
            cx.wake_by(cx.now);
        }
        if !ids.is_empty() {
            cx.emit(Event::Replicated { batch, ids, holders });
        }
    }

    /// All of a log before `front` is replicated, set aside or lost. An orphan is never told of.
    pub fn tell(&mut self, cx: &mut Cx, outbox: &ShiftedOutbox, owed: &Owed, front: u64) {
        if self.waiting.is_empty() {
            return;
        }
        let unfounded = std::collections::BTreeSet::from_iter(owed.deltas());
        self.waiting.retain(|it| {
            if it.log() != outbox.priority() || it.is_ahead_of(outbox.to_outbox(front)) {
                return true;
            }
            if unfounded.contains(&it.position) {
                return is_followed(cx);
            }
            if !owed.is_orphan(it.position) {
                cx.emit(Event::Replicated { batch: it.batch, ids: vec![it.id], holders: it.holders.clone() });
            }
            false
        });
    }

    /// What the archives are fetching from this machine, since none has it.
    pub fn mending(&self) -> Vec<Range<u64>> {
        self.called_gone.iter().flat_map(RangeSet::iter).cloned().collect()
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
        self.follows_unsent.is_some_and(|first| first > front)
    }
}

impl Publisher {
    /// A welcome says that no archive has some of the objects in these stretches of our logs.
    /// What this machine is about to send again is not lost yet.
    pub(super) fn on_gone(&mut self, cx: &mut Cx, gone: Vec<Range<u64>>) {
        let is_of = |log, it: &Range<u64>| {
            !it.is_empty() && it.start < blindmesh_seal::LOSS_LOG && Priority::at(it.start) == log
        };
        let stretches = self.flights.logs().filter_map(|log| gone.iter().find(|it| is_of(log, it)));
        let stretches =
            stretches.map(|it| it.start..it.end.min(self.flights.outbox(Priority::at(it.start)).end()));
        let gone = RangeSet::from_iter(stretches.filter(|it| !it.is_empty()));
        let is_unoffered = (cx.role, cx.config.keep) != (Role::Gateway, Keep::Own)
            && self.flights.owed.gone().is_empty()
            && self.flights.resting.mending().is_empty();
        if is_unoffered
            && cx.store.runs(Shelf::Held, cx.me()).iter().any(|run| gone.overlaps(&run.positions()))
        {
            self.stay_to_mend(cx, true);
        }
        self.flights.resting.called_gone = Some(gone);
        if !self.is_mending() {
            self.give_up_mending(cx);
        }
    }

    /// Whether the archives have lost something that this machine may yet send again.
    pub fn has_losses_to_mend(&self) -> bool {
        !self.flights.resting.mending().is_empty()
    }

    /// Has each visit offer this machine's copies, as a gateway's does. Says since which point of the engine's counter.
    pub fn offer_copies(&mut self, cx: &mut Cx) -> u64 {
        *self.flights.resting.offers_since.get_or_insert_with(|| cx.next_number())
    }

    /// Whether a visit has been welcomed since this point of the engine's counter, and its archive wants no more of us.
    pub fn has_mended_since(&mut self, cx: &mut Cx, number: u64) -> bool {
        if self.welcomed <= number {
            self.visit_unless_since(cx, number);
        }
        self.session.is_none() || self.welcomed > number && !self.is_mending()
    }

    /// Takes what the last welcome called gone for lost. A mending that fails can end its session, and so a sync, with no further welcome.
    pub fn give_up_mending(&mut self, cx: &mut Cx) {
        let Some(all) = self.flights.resting.called_gone.take() else { return };
        for gone in all.iter() {
            let outbox = self.flights.outbox(Priority::at(gone.start));
            outbox.unshifted().note_gone(outbox.to_outbox(gone.start)..outbox.to_outbox(gone.end));
        }
        self.flights.owed.on_gone(&all);
        self.flights.keep_owed(cx);
    }
}
