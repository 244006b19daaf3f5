//! What a read asks of the archives when it does not list a station.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use blindmesh_roster::Standing;
use blindmesh_seal::{BatchRef, MachineId};
use blindmesh_store::Run;
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::{Query, Reply, Roll};
use futures_util::future::join_all;
use rangemap::RangeSet;

use super::{Checker, Demand, Doubt, Doubts, claims, is_offline};

/// A roll call that a read has made.
pub(crate) struct Heard {
    pub roll: Arc<Roll>,
    pub asked: BTreeSet<MachineId>,
    /// Those of them whose batches it has no need to list.
    pub excerpted: BTreeSet<MachineId>,
}

impl Checker {
    /// `None` if a check would call none, or this laptop turns out to have been removed.
    pub async fn call_roll(&self, producers: &BTreeSet<MachineId>, demand: Demand) -> Option<Arc<Roll>> {
        let calls = match demand {
            _ if self.store.roster().archives().len() == 0 => return None,
            Demand::Whole | Demand::NoLack => &self.roll_calls,
            Demand::AtHand if !is_offline(&*self.network) => &self.hasty_calls,
            Demand::AtHand | Demand::AtOnce => return None,
        };
        let roll = calls.call(producers.clone()).await;
        (self.store.roster().standing(self.indexer.own().id()) == Standing::Member).then_some(roll)
    }

    pub fn doubts_of(&self, roll: &Roll) -> Doubts {
        Doubts::from_iter(Doubt::of_roll(&self.store.roster(), roll, || self.network.list_trouble()))
    }

    /// The objects that this node has seen the archives lose, and of which no run may be left to tell.
    pub fn vanished(&self, producer: MachineId) -> Vec<Doubt> {
        self.losses.vanished(producer)
    }

    /// A producer's runs that are announced, that two archives claim, or that are listed here.
    pub fn runs_of(&self, roll: &Roll, producer: MachineId) -> Vec<Run> {
        let announced = roll.announced.get(&producer).into_iter().flatten().map(|it| it.run);
        announced.chain(self.seconded(producer)).chain(self.logs.trusted_runs(producer)).collect()
    }

    /// Those that two archives claim, and that are not listed here.
    pub fn seconded(&self, producer: MachineId) -> impl Iterator<Item = Run> + use<> {
        self.network
            .unlisted_claims(producer)
            .into_iter()
            .filter(|(_, claimers)| claimers.len() > 1)
            .map(|(run, _)| run)
    }

    /// What the archives hold of these producers, if that may never have been announced.
    pub async fn claims_that_count(
        &self,
        roll: &Roll,
        producers: &BTreeSet<MachineId>,
    ) -> BTreeMap<MachineId, BTreeSet<Run>> {
        let mut claimed = BTreeMap::<_, BTreeSet<_>>::new();
        let ask = |archive| self.fetcher.claims_of(archive, producers);
        let asking =
            Vec::from_iter(roll.witnesses(self.store.roster().archives().len()).into_iter().map(ask));
        for (producer, run) in join_all(asking).await.into_iter().flatten().flat_map(|it| it.runs) {
            claimed.entry(producer).or_default().insert(run);
        }
        for (producer, run) in self.fetcher.prove_lone(roll, producers).await {
            claimed.entry(producer).or_default().insert(run);
        }
        claimed
    }

    /// The runs that any archive claims, and that are not listed here.
    pub fn claimed_runs(&self, producer: MachineId) -> impl Iterator<Item = Run> + use<> {
        let runs = self.network.unlisted_claims(producer).into_iter().map(|(run, _)| run);
        runs.filter(|run| run.start < run.end)
    }

    /// Lists what the have-lists show of these producers, with no roll call.
    pub async fn list_shown(&self, producers: &BTreeSet<MachineId>) {
        self.fetcher.fetch_news(&Roll::default(), producers).await;
    }

    /// The positions that most archives had by some time, or had the announcement of. A few may have been cut off with a
    /// batch, which a certain read then lacked.
    pub async fn held_before(&self, roll: &Roll, producer: MachineId, time_ns: u64) -> RangeSet<u64> {
        let announced = roll.announced.get(&producer).map_or(&[][..], Vec::as_slice);
        let last =
            announced.last().map(|it| BatchRef { producer, first: it.run.end - 1, count: 1, id: it.run.tip });
        let best = self.network.sources(last.as_ref()).into_iter().take(COPIES);
        let (roster, mut asked) = (
            self.store.roster(),
            BTreeSet::from_iter(announced.iter().flat_map(|it| it.holders).chain(best)),
        );
        asked.extend(&roll.answered);
        let majority =
            |replies: &[_]| held_by((roster.archives().len() / 2 + 1).min(replies.len()).max(2), replies);
        let mut replies = self.each_held_before(&asked, producer, time_ns).await;
        // One may lie, or have been refilled since.
        if majority(&replies) != held_by(2, &replies) {
            let others = &BTreeSet::from_iter(self.fetcher.archives.in_reach()) - &asked;
            replies.extend(self.each_held_before(&others, producer, time_ns).await);
        }
        let mut earlier = majority(&replies);
        // Where two sides of a fork share a position, only those that hold a side know when it came.
        for side in announced {
            let rivals = announced.iter().filter(|it| it.run != side.run).map(|it| it.run.positions());
            let shared = &RangeSet::from_iter(rivals) & &RangeSet::from([side.run.positions()]);
            if !shared.is_empty() {
                let held = held_by(2, &self.each_held_before(&side.holders.into(), producer, time_ns).await);
                shared.iter().flat_map(|it| held.gaps(it)).for_each(|later| earlier.remove(later));
            }
        }
        earlier
    }

    async fn each_held_before(
        &self,
        archives: &BTreeSet<MachineId>,
        producer: MachineId,
        time_ns: u64,
    ) -> Vec<RangeSet<u64>> {
        let ask = |&archive: &MachineId| {
            self.fetcher.archives.hedger.ask_only(archive, async move {
                claims::once_connected(&*self.network, archive).await?;
                let reply =
                    self.network.ask(archive, Query::HeldBefore(producer, time_ns / 1_000_000_000)).await?;
                let Reply::Held(held) = reply else { return None };
                Some(held.into_iter().filter(|positions| !positions.is_empty()).collect())
            })
        };
        join_all(Vec::from_iter(archives.iter().map(ask))).await.into_iter().flatten().collect()
    }
}

/// The positions that are in at least so many of the replies.
fn held_by(count: usize, replies: &[RangeSet<u64>]) -> RangeSet<u64> {
    let mut by_more_than = vec![RangeSet::new(); count];
    for held in replies {
        for others in (1..count).rev() {
            by_more_than[others] = &by_more_than[others] | &(&by_more_than[others - 1] & held);
        }
        by_more_than[0] = &by_more_than[0] | held;
    }
    by_more_than.pop().unwrap_or_default()
}
