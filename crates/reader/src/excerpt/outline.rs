//! Which stretches of a producer's runs lie beyond those that are known, found with hardly any of their batches.
//!
//! That goes by hash and never by position alone, so the other side of a fork is beyond what is known, wherever it lies.

use std::cmp::Reverse;
use std::collections::HashSet;

use blindmesh_seal::{Batch, BatchId, EraId, Head, MachineId, ObjectId};
use blindmesh_store::Run;
use futures_util::future::join_all;

use super::source::{NoShortcut, Source, Tried, batches_at, head_at, walk_back};

/// Two chains that lie side by side are compared over no more positions than this. Beyond it, they are taken to be apart.
const MOST_COMPARED: u64 = 1 << 20;
const LONGEST_STEP: u64 = 4096;
const RUNS_AT_ONCE: usize = 32;

/// Chained batches that are not known.
#[derive(Clone)]
pub(crate) struct Stretch {
    pub run: Run,
    pub first: Head,
}

#[derive(Clone)]
pub(crate) struct Outline<'a> {
    source: &'a dyn Source,
    producer: MachineId,
    /// What was known, and then the run of each stretch.
    known: Vec<Run>,
    pub stretches: Vec<Stretch>,
    /// The tips of the runs that only have known objects again, in other batches. A failover leaves such a run.
    pub twins: Vec<BatchId>,
    keeps_twins: bool,
}

/// The batches of a chain that are not on the known runs beside it.
struct Branch {
    /// The earliest of them, if there are any.
    first: Option<Head>,
    /// The known run that the chain comes from.
    trunk: Option<Run>,
    has_new_objects: bool,
}

impl<'a> Outline<'a> {
    pub fn knowing(
        source: &'a dyn Source,
        producer: MachineId,
        known: Vec<Run>,
        twins: Vec<BatchId>,
    ) -> Self {
        Self { source, producer, known, stretches: Vec::new(), twins, keeps_twins: false }
    }

    /// The same, but a run that is only a twin is a stretch like any other.
    pub fn keeping_twins(self) -> Self {
        Self { keeps_twins: true, ..self }
    }

    /// Adds what these runs have that is not known. They may overlap, and need name no base.
    pub async fn with(mut self, runs: &[Run]) -> Tried<Self> {
        let mut runs = Vec::from_iter(runs.iter().copied().filter(|run| !self.twins.contains(&run.tip)));
        runs.sort_by_key(|run| (Reverse(run.end), run.tip, run.start));
        runs.dedup_by_key(|run| run.tip);
        let mut inner = Vec::new();
        for run in runs {
            if self.covers(run.end - 1) { inner.push(run) } else { self.follow(run).await? }
        }
        for some in inner.chunks(RUNS_AT_ONCE) {
            // The source remembers what it fetches, so a trial of several at once saves each its round trips.
            let trial = |&run: &Run| self.clone().after_following(run);
            join_all(some.iter().skip(1).map(trial)).await;
            for &run in some {
                self.follow(run).await?;
            }
        }
        Ok(self)
    }

    /// What was known and what was found, as few runs in order of their starts.
    pub fn runs(&self) -> Vec<Run> {
        joined(self.known.clone())
    }

    fn covers(&self, position: u64) -> bool {
        self.known.iter().any(|run| run.positions().contains(&position))
    }

    async fn after_following(mut self, run: Run) -> Tried<()> {
        self.follow(run).await
    }

    async fn follow(&mut self, run: Run) -> Tried<()> {
        let mut rest = run;
        while rest.start < rest.end {
            let passed = match self.known.iter().find(|known| known.tip == rest.tip) {
                Some(&known) => known,
                None if self.covers(rest.end - 1) => self.add_branch(rest, rest.tip == run.tip).await?,
                None => self.add_alone(rest).await?,
            };
            if passed.start <= rest.start {
                break;
            }
            // A run that is known only from an announcement names no base.
            let base = match passed.base {
                None => head_at(self.source, self.producer, passed, passed.start).await?.prev(),
                base => base,
            };
            let tip = base.filter(|_| passed.start < rest.end);
            rest =
                Run { end: passed.start, tip: tip.ok_or(NoShortcut::Unproved("a run breaks off"))?, ..rest };
        }
        Ok(())
    }

    /// Adds the end of a run, as far back as nothing that is known lies beside it. Returns that stretch.
    async fn add_alone(&mut self, run: Run) -> Tried<Run> {
        let ends = self.known.iter().map(|known| known.end).filter(|&end| end < run.end);
        let first = head_at(self.source, self.producer, run, ends.fold(run.start, u64::max)).await?;
        Ok(self.add(run, first))
    }

    /// Adds the end of a run that lies beside known ones. Returns the earliest run that this has passed through.
    async fn add_branch(&mut self, run: Run, is_last: bool) -> Tried<Run> {
        let Branch { first, trunk, has_new_objects } = self.branch(run).await?;
        let added = match first {
            Some(_) if is_last && trunk.is_some() && !has_new_objects && !self.keeps_twins => {
                self.twins.push(run.tip);
                None
            }
            first => first.map(|first| self.add(run, first)),
        };
        trunk.or(added).ok_or(NoShortcut::Unfetched)
    }

    fn add(&mut self, upto: Run, first: Head) -> Run {
        let run = Run { start: first.first(), base: first.prev(), ..upto };
        self.known.push(run);
        self.stretches.push(Stretch { run, first });
        run
    }

    /// Walks back beside the known runs, in steps that double, until the chain meets one or leaves them behind.
    async fn branch(&self, run: Run) -> Tried<Branch> {
        let (mut branch, mut rest) = (Branch { first: None, trunk: None, has_new_objects: false }, run);
        loop {
            let from = rest.end.saturating_sub((run.end - rest.end).clamp(1, LONGEST_STEP));
            let ours = walk_back(self.source, self.producer, rest, from).await?;
            let positions = ours.last().ok_or(NoShortcut::Unfetched)?.first()..rest.end;
            let (mut their_batches, mut their_objects) = (Vec::new(), HashSet::new());
            for &known in self.known.iter().filter(|it| it.start < positions.end && positions.start < it.end)
            {
                let theirs = batches_at(self.source, self.producer, known, positions.clone()).await?;
                their_objects.extend(theirs.iter().flat_map(objects_of));
                their_batches.push((known, theirs.iter().map(Batch::id).collect::<HashSet<_>>()));
            }
            for batch in &ours {
                branch.trunk = their_batches.iter().find(|(_, ids)| ids.contains(&batch.id())).map(|it| it.0);
                if branch.trunk.is_some() {
                    return Ok(branch);
                }
                branch.has_new_objects |= objects_of(batch).any(|it| !their_objects.contains(&it));
                branch.first = Some(batch.head());
            }
            let goes_on_beside = run.start < positions.start && self.covers(positions.start - 1);
            match branch.first.as_ref().and_then(Head::prev) {
                Some(tip) if goes_on_beside && run.end - positions.start < MOST_COMPARED => {
                    rest = Run { end: positions.start, tip, ..rest };
                }
                _ => return Ok(branch),
            }
        }
    }
}

/// An object that another era has signed again ranks otherwise, so it is not the same here.
fn objects_of(batch: &Batch) -> impl Iterator<Item = (u64, ObjectId, Option<EraId>)> {
    (batch.first()..)
        .zip(batch.items())
        .map(|(position, item)| (position, item.id, batch.era().map(|it| it.id)))
}

/// Whether one run begins with the batch after another's tip.
pub(crate) fn goes_on_from(later: &Run, earlier: &Run) -> bool {
    (later.start, later.base) == (earlier.end, Some(earlier.tip))
}

/// Joins each run to the one that it goes on from. At a fork, only the first is joined.
pub(crate) fn joined(mut pieces: Vec<Run>) -> Vec<Run> {
    pieces.sort_unstable();
    let mut runs = Vec::<Run>::new();
    for piece in pieces {
        match runs.iter_mut().rfind(|run| goes_on_from(&piece, run)) {
            Some(run) => (run.end, run.tip) = (piece.end, piece.tip),
            None => runs.push(piece),
        }
    }
    runs
}
