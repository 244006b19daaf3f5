//! Choosing which batches of a machine to trust, and vouching for those of one that is out.

use std::collections::BTreeSet;

use blindmesh_roster::{Tip, Trust};
use blindmesh_seal::{Batch, BatchRef, MachineId, ObjectId};
use blindmesh_store::{Run, Shelf};
use serde::{Deserialize, Serialize};

use super::{AdminError, find_all};
use crate::threads::blocking;
use crate::{Node, Result};

/// Batches looked up in one turn of the engine's lock.
const BATCHES_A_STEP: usize = 256;

/// How much of a machine's log to trust, of what this laptop has listed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cutoff {
    /// All of it.
    #[default]
    Everything,
    /// None of it.
    Nothing,
    /// Each run, up to its first batch with an object saved at or after this time. The times are the
    /// machine's own word, so a thief can pass off what it added before any honest later batch.
    Before {
        /// Since 1970.
        time_ns: u64,
    },
    /// The batch that holds this object, and the chain behind it. No thief can add to that.
    Through(ObjectId),
}

/// How many of a machine's objects a choice trusts, and how many it leaves suspect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The machine's name.
    pub name: String,
    /// Objects in the trusted runs.
    pub trusted: u64,
    /// Its other objects that this laptop has listed.
    pub suspect: u64,
}

impl Node {
    /// Trusts batches of a machine that is out, so that their objects can be read by name again.
    pub async fn vouch(&self, name: &str, cutoff: Cutoff) -> Result<Tally> {
        let mut roster = self.roster_as_admin()?;
        let machine = find_all(&roster, &[name.to_owned()])?[0];
        let already = roster.trusted(machine).ok_or_else(|| AdminError::StillMember(name.to_owned()))?;
        let mut tips = self.tips(machine, cutoff).await?;
        tips.retain(|tip| !already.contains(tip));
        let node = self.clone();
        blocking(move || {
            roster.vouch(&node.0.signer, vec![Trust { machine, tips }])?;
            node.enact(&roster)?;
            node.tally(machine, &roster.trusted(machine).unwrap_or_default())
        })
        .await
    }

    /// The runs of `producer` that the cutoff trusts. The roster names them by hash, never by time.
    pub(super) async fn tips(&self, producer: MachineId, cutoff: Cutoff) -> Result<Vec<Tip>> {
        let (node, runs) = (self.clone(), self.listed_runs(producer));
        match cutoff {
            Cutoff::Everything => {
                Ok(runs.iter().map(|run| Tip { start: run.start, end: run.end, id: run.tip }).collect())
            }
            Cutoff::Nothing => Ok(Vec::new()),
            Cutoff::Through(object) => blocking(move || node.tips_through(producer, &runs, object)).await,
            Cutoff::Before { time_ns } => {
                let late = self.saved_since(producer, time_ns).await?;
                blocking(move || node.tips_before(producer, &runs, &late)).await
            }
        }
    }

    /// Counts what these tips trust, of what is listed.
    pub(super) fn tally(&self, producer: MachineId, tips: &[Tip]) -> Result<Tally> {
        let runs = self.listed_runs(producer);
        let mut covered = vec![Vec::new(); runs.len()];
        for tip in tips {
            let claim = Run { start: tip.start, end: tip.end, base: None, tip: tip.id };
            let parts = self.with_holdings(|store| store.cover(Shelf::Listed, producer, &claim));
            for (run, positions) in parts.into_iter().flatten() {
                if let Some(parts) = covered.get_mut(run) {
                    parts.push(positions);
                }
            }
        }
        let trusted = covered.into_iter().map(union_len).sum();
        let listed: u64 = runs.iter().map(|run| run.end - run.start).sum();
        Ok(Tally {
            name: self.name_of(producer).to_string(),
            trusted,
            suspect: listed.saturating_sub(trusted),
        })
    }

    fn listed_runs(&self, producer: MachineId) -> Vec<Run> {
        self.with_holdings(|store| store.runs(Shelf::Listed, producer).to_vec())
    }

    /// The producer's objects that are not known to be older than this.
    async fn saved_since(&self, producer: MachineId, time_ns: u64) -> Result<BTreeSet<ObjectId>> {
        let mut listing = self.reader()?.objects(&self.station_of(producer).prefix());
        let mut late = BTreeSet::new();
        while let Some(page) = listing.next_page().await? {
            let is_late =
                |object: &&crate::Listed| object.saved_ns.is_none_or(|saved_ns| saved_ns >= time_ns);
            late.extend(page.iter().filter(is_late).map(|object| object.id));
        }
        Ok(late)
    }

    fn tips_through(&self, producer: MachineId, runs: &[Run], object: ObjectId) -> Result<Vec<Tip>> {
        for run in runs {
            if let (_, Some(batch)) = self.search(producer, run, |id| id == object)? {
                return Ok(vec![Tip { start: 0, end: batch.end(), id: batch.id }]);
            }
        }
        Err(AdminError::NotItsObject {
            object,
            name: self.name_of(producer),
            station: self.station_of(producer),
        }
        .into())
    }

    fn tips_before(&self, producer: MachineId, runs: &[Run], late: &BTreeSet<ObjectId>) -> Result<Vec<Tip>> {
        let (mut tips, mut cut_short) = (Vec::new(), BTreeSet::new());
        // Runs are in order of position, so each comes after the one that it forks from.
        for run in runs {
            let follows_a_cut = run.base.is_some_and(|base| cut_short.contains(&base));
            let last_good =
                if follows_a_cut { None } else { self.search(producer, run, |id| late.contains(&id))?.0 };
            tips.extend(last_good.map(|batch| Tip { start: run.start, end: batch.end(), id: batch.id }));
            if last_good.is_none_or(|batch| batch.id != run.tip) {
                cut_short.insert(run.tip);
            }
        }
        Ok(tips)
    }

    /// Walks a run from its start to the first batch with a wanted object. Returns the batch before
    /// that one, and that one.
    fn search(
        &self,
        producer: MachineId,
        run: &Run,
        wanted: impl Fn(ObjectId) -> bool,
    ) -> Result<(Option<BatchRef>, Option<BatchRef>)> {
        let mut previous: Option<BatchRef> = None;
        loop {
            let rest = previous.map_or(run.start, |batch| batch.end())..run.end;
            let step = self.with_holdings(|store| {
                store.chain(Shelf::Listed, producer, run, rest, false, BATCHES_A_STEP)
            })?;
            if step.is_empty() {
                return Ok((previous, None));
            }
            for (reference, _) in step {
                let batch: Batch = self.read_store_here(|store| store.batch(&reference))?;
                if batch.items().any(|item| wanted(item.id)) {
                    return Ok((previous, Some(reference)));
                }
                previous = Some(reference);
            }
        }
    }
}

/// How many positions the ranges cover between them.
fn union_len(mut ranges: Vec<std::ops::Range<u64>>) -> u64 {
    ranges.sort_unstable_by_key(|range| range.start);
    let mut reached = 0;
    let new_positions = |range: std::ops::Range<u64>| {
        let new = range.end.saturating_sub(range.start.max(reached));
        reached = reached.max(range.end);
        new
    };
    ranges.into_iter().map(new_positions).sum()
}
