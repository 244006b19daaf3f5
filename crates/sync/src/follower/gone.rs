//! What the archives once had of a producer, and none has now. A gateway is told, so that it rests no delta on that.

use std::ops::Range;

use blindmesh_seal::{LOSS_LOG, MachineId, Priority};
use blindmesh_store::{Run, Shelf};
use rangemap::RangeSet;

use super::Follower;
use crate::cx::Cx;

impl Follower {
    /// For each log that has lost any object, the stretch from the first such to the last. A dark archive's claim
    /// still counts, since an outage is no loss.
    pub fn gone_of(&self, cx: &Cx, producer: MachineId, announced: RangeSet<u64>) -> Vec<Range<u64>> {
        let mut gone = announced;
        gone.extend(cx.store.runs(Shelf::Listed, producer).iter().map(Run::positions));
        // Claims do not outlast our restart, so the last copy may be on any archive that we have not heard since.
        if self.claims.iter().any(|(id, it)| id != cx.me() && it.heard_at.is_none()) {
            gone.clear();
        }
        gone.extend(cx.store.no_longer_held_of(producer).bands().map(|band| band.positions()));
        gone.remove(LOSS_LOG..u64::MAX);
        let mut kept = cx.store.runs(Shelf::Held, producer).iter().chain(self.claims.believed_runs(producer));
        while !gone.is_empty()
            && let Some(run) = kept.next()
        {
            gone.remove(run.positions());
        }
        let has_heard_all = || self.claims.iter().all(|(_, it)| it.is_live || it.is_dark(cx.now));
        if gone.is_empty() || cx.store.is_indexing() || !has_heard_all() {
            return Vec::new();
        }
        one_for_each_log(gone)
    }
}

/// For each log that has any of these positions, the stretch from the first to the last.
pub(crate) fn one_for_each_log(positions: RangeSet<u64>) -> Vec<Range<u64>> {
    let all = Vec::from_iter(positions);
    let logs = all.chunk_by(|one, next| Priority::at(one.start) == Priority::at(next.start));
    logs.map(|log| log[0].start..log[log.len() - 1].end).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, id};

    #[test]
    fn what_is_announced_is_gone_only_once_the_last_archive_has_been_heard_to_lack_it() {
        let (mut kit, mut follower) = (Kit::new(ARCHIVES[0]), Follower::default());
        let cx = kit.cx();
        follower.claims.set_archives(cx.roster, cx.me(), cx.now);
        for (index, archive) in ARCHIVES.into_iter().enumerate().skip(1) {
            follower.claims.make_heard(id(archive), kit.now);
            kit.advance(Duration::from_secs(3600));
            let gone = follower.gone_of(&kit.cx(), id(GATEWAYS[0]), RangeSet::from_iter(Some(0..5)));
            assert_eq!(gone, Vec::from_iter((index == ARCHIVES.len() - 1).then_some(0..5)), "{archive}");
        }
    }

    #[test]
    fn what_is_announced_is_not_gone_while_its_signers_may_be_among_the_unheard() {
        let (mut kit, mut follower) = (Kit::new(ARCHIVES[0]), Follower::default());
        let cx = kit.cx();
        follower.claims.set_archives(cx.roster, cx.me(), cx.now);
        kit.advance(Duration::from_secs(3600));
        let cx = kit.cx();
        assert!(follower.claims.iter().all(|(_, it)| it.is_live || it.is_dark(cx.now)));
        assert_eq!(follower.gone_of(&cx, id(GATEWAYS[0]), RangeSet::from_iter(Some(0..5))), []);
    }
}
