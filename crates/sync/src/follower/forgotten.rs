//! Telling a gateway whether the archives have lost, without a trace, something for which it has had receipts.
//!
//! Nothing here says who signed, so that takes a list from every archive, each asked for after the gateway spoke.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::{Follower, one_for_each_log};
use crate::Now;
use crate::cx::Cx;

/// How long a welcome waits for those lists. If they take longer, they serve the gateway's next visit.
const WELCOME_WAITS: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Forgotten {
    These(Vec<Range<u64>>),
    Asking,
    CannotTell,
}

#[derive(Default)]
pub(super) struct Landings {
    /// What each gateway has named, until its welcome, and when the lists were asked for.
    named: BTreeMap<MachineId, (Vec<Range<u64>>, Option<Now>)>,
    /// What of that nobody is known to have had, and since when.
    missed: BTreeMap<MachineId, (RangeSet<u64>, Now)>,
    /// The same, of what a publisher could not have announced.
    unannounced: BTreeMap<MachineId, (RangeSet<u64>, Now)>,
}

impl Follower {
    pub fn on_landed(&mut self, cx: &Cx, gateway: MachineId, mut positions: Vec<Range<u64>>) {
        positions.retain(|it| !it.is_empty());
        if cx.is_writer(gateway) {
            self.landings.named.insert(gateway, (positions, None));
        }
    }

    pub fn forgotten_of(
        &mut self,
        cx: &mut Cx,
        gateway: MachineId,
        announced: impl FnOnce() -> RangeSet<u64>,
    ) -> Forgotten {
        let Some((named, asked_at)) = self.landings.named.remove(&gateway) else {
            return Forgotten::CannotTell;
        };
        let missed = self.untraced(cx, gateway, &named, announced);
        let earlier = self.landings.missed.remove(&gateway);
        if missed.is_empty() {
            return Forgotten::These(Vec::new());
        }
        let still_missed =
            earlier.map(|(then, since)| (&then & &missed, since)).filter(|(it, _)| !it.is_empty());
        let (missed, since) = still_missed.unwrap_or((missed, cx.now));
        let others = || self.claims.iter().filter(|&(id, _)| id != cx.me());
        let can_all_tell = !cx.store.is_indexing() && others().all(|(_, it)| it.counts() && !it.is_unsure);
        let unheard = self.unheard_since(cx, since);
        if can_all_tell && unheard.is_empty() {
            return Forgotten::These(one_for_each_log(missed));
        }
        self.landings.missed.insert(gateway, (missed, since));
        if !can_all_tell {
            return Forgotten::CannotTell;
        }
        match asked_at {
            None => unheard.into_iter().for_each(|archive| self.ask_afresh(cx, archive)),
            Some(at) if cx.now >= at + WELCOME_WAITS => return Forgotten::CannotTell,
            Some(_) => {}
        }
        self.landings.named.insert(gateway, (named, asked_at.or(Some(cx.now))));
        cx.wake_by(cx.now + LOOK_EVERY);
        Forgotten::Asking
    }

    /// Those of a publisher's unannounced positions of which no archive has a trace. `None` while the welcome waits for the lists.
    pub fn vanished_of(
        &mut self,
        cx: &mut Cx,
        publisher: MachineId,
        had_receipts: &[Range<u64>],
        announced: impl FnOnce() -> RangeSet<u64>,
    ) -> Option<RangeSet<u64>> {
        let earlier = self.landings.unannounced.remove(&publisher);
        if had_receipts.is_empty() {
            return Some(RangeSet::new());
        }
        let missed = self.untraced(cx, publisher, had_receipts, announced);
        if missed.is_empty() || !self.claims.iter().all(|(_, it)| it.is_live) {
            return Some(RangeSet::new());
        }
        let asked_at = earlier.filter(|(then, _)| (then & &missed) == missed).map(|(_, since)| since);
        let since = asked_at.unwrap_or(cx.now);
        self.landings.unannounced.insert(publisher, (missed.clone(), since));
        let unheard = self.unheard_since(cx, since);
        if unheard.is_empty() {
            return Some(missed);
        }
        let is_late = cx.now >= since + WELCOME_WAITS;
        if asked_at.is_none() || is_late {
            unheard.into_iter().for_each(|archive| self.ask_afresh(cx, archive));
        }
        cx.wake_by(cx.now + LOOK_EVERY);
        is_late.then(RangeSet::new)
    }

    /// Those of these positions that nobody is known to have had.
    fn untraced(
        &self,
        cx: &Cx,
        producer: MachineId,
        named: &[Range<u64>],
        announced: impl FnOnce() -> RangeSet<u64>,
    ) -> RangeSet<u64> {
        let mut missed = RangeSet::from_iter(named.iter().cloned());
        let known = cx.store.runs(Shelf::Listed, producer).iter().chain(self.claims.believed_runs(producer));
        known.map(Run::positions).for_each(|it| missed.remove(it));
        if !missed.is_empty() {
            announced().into_iter().for_each(|it| missed.remove(it));
            cx.store.no_longer_held_of(producer).bands().for_each(|band| missed.remove(band.positions()));
        }
        missed
    }

    fn unheard_since(&self, cx: &Cx, since: Now) -> Vec<MachineId> {
        let archives = self.claims.iter().map(|(id, _)| id);
        archives.filter(|&id| id != cx.me() && !self.claims.is_fresh(id, since)).collect()
    }
}
