//! Missing what every archive has lost without a trace, as when all are put back from backups.
//!
//! A gateway's visit names what has had its receipts, unless the gateway could send that again. If the welcome calls any of it
//! forgotten, the gateway raises an alert, and signs an account, so that readers warn. A liar gains no more than that alert,
//! since readers pass over the account of an object that they can have.

use std::ops::Range;

use blindmesh_roster::Role;
use blindmesh_seal::Priority;
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::Publisher;
use super::flight::Flight;
use super::owed::Owed;
use crate::cx::Cx;

impl Publisher {
    /// What a visit is to ask about. One in the midst of an upload asks nothing, since the archives have yet to tell each other.
    pub(super) fn landed_and_dropped(&self, cx: &Cx) -> Vec<Range<u64>> {
        if cx.role != Role::Gateway || self.flights.iter().any(Flight::has_signed_objects) {
            return Vec::new();
        }
        let mut landed = self.landed();
        cx.store.runs(Shelf::Held, cx.me()).iter().map(Run::positions).for_each(|it| landed.remove(it));
        Owed::last_of(landed)
    }

    pub fn on_forgotten(&mut self, cx: &mut Cx, forgotten: Vec<Range<u64>>) {
        let told = RangeSet::from_iter(forgotten.into_iter().filter(|it| !it.is_empty()));
        self.flights.owed.on_forgotten(crate::follower::one_for_each_log(&told & &self.landed()));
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

    /// A run that a start has worked out may span a hole.
    fn landed(&self) -> RangeSet<u64> {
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
