//! What the archives have called gone, while this machine may yet send it again.

use std::ops::Range;

use blindmesh_roster::Role;
use blindmesh_seal::Priority;
use blindmesh_store::Shelf;
use rangemap::RangeSet;

use super::Publisher;
use crate::Keep;
use crate::cx::Cx;

#[derive(Default)]
pub(super) struct RestingDeltas {
    /// The positions of the logs that the last welcome called gone, while this machine may yet send them again.
    called_gone: Option<RangeSet<u64>>,
    /// Since when each visit offers our copies unasked, by the engine's counter.
    pub offers_since: Option<u64>,
}

impl RestingDeltas {
    /// What the archives are fetching from this machine, since none has it.
    pub fn mending(&self) -> Vec<Range<u64>> {
        self.called_gone.iter().flat_map(RangeSet::iter).cloned().collect()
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
