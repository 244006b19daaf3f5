//! What a log lacks, by the same rules as for one that is listed, from the few batches that those rules look at.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{Batch, BatchId, Capsule, CapsuleId, EraId, MachineId};
use blindmesh_store::Run;
use futures_util::future::try_join_all;
use parking_lot::Mutex;

use super::outline::Outline;
use super::source::{NoShortcut, Source, Tried, batches_at, head_at};
use crate::catalog::Arrival;
use crate::catalog::indexer::describe;
use crate::whole::{Fate, Hole, Log, all_holes, doubts_about, lacks_any};
use crate::{Absence, Doubt};

/// The batches at some positions. It notes what else it is asked for.
#[derive(Default)]
struct Sampled {
    batches: BTreeMap<u64, Vec<Batch>>,
    missed: Mutex<BTreeSet<u64>>,
    has_missed_a_capsule: Mutex<bool>,
}

/// What a log lacks.
#[derive(Default)]
pub(super) struct Holes {
    /// Those about what will not come.
    pub doubts: Vec<Doubt>,
    /// Whether any of its files may have a gap.
    pub are_any: bool,
    pub may_fill: bool,
}

/// What the log lacks that has these runs, of objects and of losses.
pub(crate) async fn holes_among(source: &dyn Source, producer: MachineId, runs: &[Run]) -> Tried<Vec<Doubt>> {
    let (of_losses, of_objects): (Vec<_>, Vec<_>) = runs.iter().partition(|run| run.is_of_losses());
    let (log, _) = super::log::Log::outline(source, producer, &of_objects, None).await?;
    Ok(holes_of(source, &log, &of_losses).await?.doubts)
}

/// `of_losses` are its runs of losses, as the archives gave them.
pub(super) async fn holes_of(
    source: &dyn Source,
    whole: &super::log::Log,
    of_losses: &[Run],
) -> Tried<Holes> {
    let (roster, producer) = (source.roster(), whole.producer);
    // Accounts have no objects, so the sides of a fork would pass for twins.
    let outline = Outline::knowing(source, producer, Vec::new(), Vec::new()).keeping_twins();
    let of_losses = outline.with(of_losses).await?.runs();
    let is_trusted =
        |run: &Run| roster.trusted(producer).is_none_or(|tips| tips.iter().any(|tip| tip.id == run.tip));
    if !of_losses.iter().all(is_trusted) {
        return Err(NoShortcut::Unproved("an account of its losses is suspect"));
    }
    let (mut runs, mut log) =
        (split_at_forks(source, producer, [&whole.runs[..], &of_losses].concat()).await?, Sampled::default());
    runs.retain(|run| !whole.is_all_suspect(run));
    loop {
        let mut holes = all_holes(&log, (roster, producer), &runs, &[], &[]);
        let of_objects = Vec::from_iter(runs.iter().copied().filter(|run| !run.is_of_losses()));
        let (are_any, may_fill) =
            (!holes.is_empty() || lacks_any(&log, &of_objects), holes.iter().any(|it| it.fate.may_fill()));
        let (missed, has_missed_a_capsule) =
            (std::mem::take(log.missed.get_mut()), log.has_missed_a_capsule.get_mut());
        if std::mem::take(has_missed_a_capsule) && missed.is_empty() {
            return Err(NoShortcut::Unproved("a copy of its card may have left a backlog behind"));
        }
        if missed.is_empty() {
            holes.retain(|hole| hole.fate != Fate::Backlog);
            let why = |it: &Hole| {
                if it.is_written_off(roster, producer) { Absence::WrittenOff } else { it.fate.absence() }
            };
            // Positions tell what came first only where no runs lie side by side.
            let doubts =
                doubts_about(roster, producer, if whole.has_twins { &[] } else { &runs }, &holes, why);
            return Ok(Holes { doubts, are_any, may_fill });
        }
        let fetches =
            Vec::from_iter(missed.iter().map(|&position| all_at(source, producer, &runs, position)));
        log.batches.extend(missed.iter().copied().zip(try_join_all(fetches).await?));
    }
}

/// What the last account of each of these runs says of a disk that came back.
pub(super) async fn comebacks_in(
    source: &dyn Source,
    producer: MachineId,
    of_losses: &[Run],
) -> Tried<Vec<Arrival>> {
    let lasts = of_losses.iter().map(|&run| batches_at(source, producer, run, run.end - 1..run.end));
    let lasts = try_join_all(Vec::from_iter(lasts)).await?;
    let arrivals = lasts.iter().flatten().map(|batch| describe(source.roster(), batch, None));
    Ok(arrivals.filter(|it| it.comeback.is_some()).collect())
}

/// The runs as a store would have them.
async fn split_at_forks(source: &dyn Source, producer: MachineId, mut runs: Vec<Run>) -> Tried<Vec<Run>> {
    for (start, base) in Vec::from_iter(runs.iter().filter_map(|run| Some((run.start, run.base?)))) {
        for index in 0..runs.len() {
            let trunk = runs[index];
            if trunk.start < start
                && start < trunk.end
                && head_at(source, producer, trunk, start - 1).await?.id() == base
            {
                runs[index] = Run { end: start, tip: base, ..trunk };
                runs.push(Run { start, base: Some(base), ..trunk });
            }
        }
    }
    runs.sort_unstable();
    Ok(runs)
}

async fn all_at(source: &dyn Source, producer: MachineId, runs: &[Run], position: u64) -> Tried<Vec<Batch>> {
    let mut batches = Vec::new();
    for &run in runs.iter().filter(|run| run.positions().contains(&position)) {
        batches.extend(batches_at(source, producer, run, position..position + 1).await?);
    }
    Ok(batches)
}

impl Log for Sampled {
    fn has(&self, batch: BatchId, end: u64) -> bool {
        self.batches_at(end - 1).iter().any(|it| it.id() == batch)
    }

    fn batches_at(&self, position: u64) -> Vec<Batch> {
        self.batches.get(&position).cloned().unwrap_or_else(|| {
            self.missed.lock().insert(position);
            Vec::new()
        })
    }

    fn last_era(&self, run: &Run) -> Option<EraId> {
        Some(self.batches_at(run.end - 1).iter().find(|batch| batch.id() == run.tip)?.era()?.id)
    }

    fn capsule(&self, _: CapsuleId) -> Option<Capsule> {
        *self.has_missed_a_capsule.lock() = true;
        None
    }
}
