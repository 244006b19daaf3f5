//! Which archives' lists we have fetched since some moment, and what each list was worth.

use std::collections::BTreeMap;

use blindmesh_seal::{Heads, MachineId};
use blindmesh_store::Run;

use crate::Now;
use crate::cx::Cx;
use crate::follower::need::Ours;
use crate::follower::{Follower, HaveList};
use crate::wire::Footing;

#[derive(Default)]
pub(super) struct Sources(BTreeMap<MachineId, Source>);

#[derive(Default)]
struct Source {
    /// The best footing on which it has claimed a list that we have since fetched.
    fetched: Option<Footing>,
    target: Option<Target>,
    /// The heads that it had declared when we last asked it for a heartbeat out of turn.
    asked_under: Option<Heads>,
    /// When we last learnt that it may have lost something.
    suspected_at: Now,
}

/// What is left of the list that an archive claimed at one heartbeat.
struct Target {
    footing: Footing,
    heads: Heads,
    runs: Vec<(MachineId, Vec<Run>)>,
}

impl Sources {
    pub fn has_fetched_from(&self, archive: MachineId, footing: Footing) -> bool {
        self.0.get(&archive).is_some_and(|source| source.fetched >= Some(footing))
    }

    /// How many of the other archives have given us no list on this footing, or a better one.
    pub fn short_of(&self, cx: &Cx, footing: Footing) -> usize {
        let others = cx.roster.archives().filter(|archive| archive.id != cx.me());
        others.filter(|archive| !self.has_fetched_from(archive.id, footing)).count()
    }

    /// Whether we have yet to fetch what some archive claimed when we first heard it.
    pub fn is_any_unfetched(&self) -> bool {
        self.0.values().any(|source| source.fetched.is_none() && source.target.is_some())
    }

    /// Says whether an archive has other heads than when this was last asked.
    pub fn note_heads(&mut self, archive: MachineId, heads: &Heads) -> bool {
        let asked_under = &mut self.0.entry(archive).or_default().asked_under;
        asked_under.as_ref() != Some(heads) && {
            *asked_under = Some(heads.clone());
            true
        }
    }

    /// An archive may just have lost its disk, and another that was empty may have refilled from it first. So the partial
    /// lists of the others no longer count. Says whose those were.
    pub fn suspect(&mut self, archive: MachineId, now: Now) -> Vec<MachineId> {
        self.0.entry(archive).or_default().suspected_at = now;
        let others = self.0.iter_mut().filter(|(id, _)| **id != archive);
        let dropped = others.filter_map(|(&id, source)| {
            let was_fetched = source.fetched.take_if(|footing| *footing == Footing::Partial).is_some();
            let was_target = source.target.take_if(|target| target.footing == Footing::Partial).is_some();
            (was_fetched || was_target).then_some(id)
        });
        dropped.collect()
    }

    /// Whether a partial list was asked for before some other archive was [suspected](Self::suspect).
    pub fn is_too_early(&self, archive: MachineId, asked_at: Now) -> bool {
        self.0.iter().any(|(&id, source)| id != archive && asked_at < source.suspected_at)
    }

    /// An archive's heartbeat has come, behind its list.
    pub fn aim_at(&mut self, cx: &Cx, archive: MachineId, list: &HaveList, footing: Footing, heads: &Heads) {
        let source = self.0.entry(archive).or_default();
        match &mut source.target {
            // A target stays put, or live writes would keep it out of reach. What is no longer claimed leaves it.
            Some(target) if target.footing <= footing && !target.is_outdated(cx) => target
                .runs
                .retain(|(producer, runs)| !Ours::of(cx, *producer).is_withdrawn(runs, list.runs(*producer))),
            _ if source.fetched >= Some(footing) => source.target = None,
            _ => {
                let runs = list.iter().map(|(producer, runs)| (producer, runs.to_vec())).collect();
                source.target = Some(Target { footing, heads: heads.clone(), runs });
            }
        }
    }

    /// Notes the lists that we now have.
    pub fn check(&mut self, cx: &Cx, follower: &Follower) {
        self.0.retain(|&archive, _| cx.roster.member(archive).is_some());
        for (&archive, source) in &mut self.0 {
            if follower.audits.is_disproved(archive) {
                // It is one of the two that may have lost their disks.
                (source.fetched, source.target) = (Some(Footing::Partial), None);
            } else if let Some(target) = source.target.take_if(|target| target.is_met(cx, follower))
                && !target.is_outdated(cx)
            {
                source.fetched = source.fetched.max(Some(target.footing));
            }
        }
    }
}

impl Target {
    /// One that had yet to hear of an archive's removal answered for less, and could still sign beside that archive.
    fn is_outdated(&self, cx: &Cx) -> bool {
        cx.roster.has_lost_archives_since(&self.heads)
    }

    fn is_met(&mut self, cx: &Cx, follower: &Follower) -> bool {
        // Until we have its roster, we know neither all of its producers nor all of its partners.
        if !cx.roster.has_caught_up_with(&self.heads) {
            return false;
        }
        let is_unmet = |(producer, runs): &(_, Vec<_>)| !follower.has_all_we_would_take(cx, *producer, runs);
        let unmet = self.runs.iter().rposition(is_unmet);
        self.runs.truncate(unmet.map_or(0, |last| last + 1));
        self.runs.is_empty()
    }
}
