//! Missing what every archive has lost without a trace, as when all are put back from backups.
//!
//! A visit names what has had its receipts, unless every visit offers that. If the welcome calls any of it forgotten, the
//! publisher sends its copy again. With none, it raises an alert, and signs an account, so that readers warn. A liar gains no
//! more than that alert, since readers pass over the account of an object that they can have.

use std::ops::Range;

use blindmesh_seal::Priority;
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::Publisher;
use super::flight::Flight;
use super::owed::Owed;
use super::session::always_offers;
use crate::cx::Cx;
use crate::follower::one_for_each_log;

impl Publisher {
    /// What a visit is to ask about. One in the midst of an upload asks nothing, since the archives have yet to tell each other.
    pub(super) fn landed_and_unoffered(&self, cx: &Cx) -> Vec<Range<u64>> {
        if self.flights.iter().any(Flight::has_signed_objects) {
            return Vec::new();
        }
        let mut landed = self.landed();
        held(cx).into_iter().filter(|_| always_offers(cx)).for_each(|it| landed.remove(it));
        Owed::last_of(landed)
    }

    /// Takes what a welcome says that the archives have lost. What they have forgotten, and we have, is mended as if it were gone.
    pub fn on_losses(&mut self, cx: &mut Cx, mut gone: Vec<Range<u64>>, forgotten: Option<Vec<Range<u64>>>) {
        let Some(forgotten) = forgotten else { return self.on_gone(cx, gone) };
        let mut forgotten =
            &RangeSet::from_iter(forgotten.into_iter().filter(|it| !it.is_empty())) & &self.landed();
        let copies = if always_offers(cx) { RangeSet::new() } else { &forgotten & &held(cx) };
        if !copies.is_empty() {
            gone = one_for_each_log(&copies | &gone.into_iter().filter(|it| !it.is_empty()).collect());
        }
        self.on_gone(cx, gone);
        copies.into_iter().filter(|_| self.is_mending()).for_each(|it| forgotten.remove(it));
        self.flights.owed.on_forgotten(one_for_each_log(forgotten));
        self.flights.keep_owed(cx);
        cx.wake_by(cx.now);
    }

    pub fn forgotten_alert(&self) -> Option<String> {
        let objects: u64 = self.flights.owed.forgotten().iter().map(|it| it.end - it.start).sum();
        (objects > 0).then(|| {
            format!(
                "the archives once signed for up to {objects} objects of this machine's, and none has them now, or knows of them"
            )
        })
    }

    /// What has had its receipts, as far as that is remembered. A run that a start has worked out may span a hole.
    pub fn landed(&self) -> RangeSet<u64> {
        let (mut landed, mut ours) = (self.flights.owed.landed(), RangeSet::new());
        for shifted in self.flights.logs().map(|log: Priority| self.flights.outbox(log)) {
            let outbox = shifted.unshifted();
            ours.extend(Some(shifted.in_log(outbox.start()..outbox.end())).filter(|it| !it.is_empty()));
            let holes =
                outbox.rotted_positions().into_iter().chain(outbox.spans_set_aside()).chain(outbox.unused());
            holes.map(|it| shifted.in_log(it)).filter(|it| !it.is_empty()).for_each(|it| landed.remove(it));
        }
        &landed & &ours
    }
}

fn held(cx: &Cx) -> RangeSet<u64> {
    cx.store.runs(Shelf::Held, cx.me()).iter().map(Run::positions).collect()
}
