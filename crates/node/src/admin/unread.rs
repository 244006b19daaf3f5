//! What an admin needs to know of logs that this laptop has not read.
//!
//! It lists only the stations that it reads, and a removal must not make the rest of a machine's history suspect. So it goes
//! by the archives' runs, and asks for single batches of them. Only a cut-off needs the whole log.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::ops::Range;
use std::time::Duration;

use blindmesh_roster::Tip;
use blindmesh_roster::limits::MAX_TIPS;
use blindmesh_seal::{LOSS_LOG, MachineId, Priority};
use blindmesh_store::Run;
use blindmesh_sync::limits::{COPIES, RUNS_PER_PRODUCER};
use blindmesh_sync::{Purpose, Scope, Unplaced};
use futures_util::future::{join, join_all};
use futures_util::{StreamExt, stream};
use rangemap::RangeSet;

use super::{Admin, AdminError};
use crate::Result;

/// A removal waits this long for what would only make its plan more telling.
pub(super) const OPTIONAL_WAIT: Duration = Duration::from_secs(10);

/// How many runs are looked for on other archives at once.
pub(super) const RUNS_AT_ONCE: usize = 32;

/// The announced runs of some producers, but for those that are written off.
#[derive(Default)]
pub(super) struct AnnouncedRuns(BTreeMap<MachineId, Vec<Run>>);

impl AnnouncedRuns {
    /// Adds runs that are as sure to exist.
    pub fn add(&mut self, producer: MachineId, runs: Vec<Run>) {
        self.0.entry(producer).or_default().extend(runs);
    }

    pub fn of(&self, producer: MachineId) -> impl Iterator<Item = Run> {
        self.0.get(&producer).into_iter().flatten().copied()
    }
}

impl Admin {
    /// Learns what is announced of these producers. Its holders may all be dark, and then no have-list shows it.
    pub(super) async fn hear_of(&self, producers: &[MachineId]) -> AnnouncedRuns {
        self.list_batches_of(producers).await;
        if producers.is_empty() || self.archives.in_reach().is_empty() {
            return AnnouncedRuns::default();
        }
        let scope = Scope::Producers(producers.iter().copied().collect());
        let (roll, roster) =
            (self.driver.call_roll(Purpose::Read, scope, Some(OPTIONAL_WAIT)).await, self.driver.roster());
        let runs = roll.announced.into_iter().map(|(producer, announced)| {
            let runs = announced.into_iter().map(|it| it.run);
            (
                producer,
                runs.filter(|run| run.is_of_losses() || !roster.is_retracted(&run.write_off_id(producer)))
                    .collect(),
            )
        });
        AnnouncedRuns(runs.collect())
    }

    /// Every run of a producer that this laptop lists, or that the archives have. With no link, that is as it last heard.
    pub(super) async fn known_tips(&self, producer: MachineId, announced: &AnnouncedRuns) -> Vec<Tip> {
        let mut tips = self.listed_tips(producer);
        let mut unlisted = self.unlisted_runs(producer).await;
        for run in announced.of(producer).filter(|run| self.last_unlisted(producer, run).is_some()) {
            if !unlisted.iter().any(|it| it.tip == run.tip && it.start <= run.start) {
                unlisted.insert(run);
            }
        }
        tips.extend(unlisted.into_iter().map(|run| Tip { start: run.start, end: run.end, id: run.tip }));
        tips
    }

    /// A run that rests on one archive's word counts once that has shown both its ends, signed by the producer.
    async fn unlisted_runs(&self, producer: MachineId) -> BTreeSet<Run> {
        if !self.driver.with_engine(|engine, _| engine.is_lazy()) {
            return BTreeSet::new();
        }
        let mut runs = BTreeSet::from_iter(self.driver.with_engine(|engine, _| engine.runs_of(producer)));
        runs.retain(|run| self.last_unlisted(producer, run).is_some());
        let mut shown = Vec::new();
        for archive in self.archives.in_reach() {
            let mut claimed = self.driver.with_engine(|engine, _| engine.claimed(archive, producer).to_vec());
            claimed.retain(|run| !runs.contains(run) && self.last_unlisted(producer, run).is_some());
            shown.extend(claimed.into_iter().take(MAX_TIPS).map(|run| self.if_shown(archive, producer, run)));
        }
        runs.extend(join_all(shown).await.into_iter().flatten());
        runs
    }

    async fn if_shown(&self, archive: MachineId, producer: MachineId, run: Run) -> Option<Run> {
        let at = |position| self.archives.shown_by(archive, producer, run, position..position + 1);
        let (first, last) = join(at(run.start), at(run.end - 1)).await;
        let (first, last) = (first.first()?, last.first()?);
        (first.first() == run.start && (last.end(), last.id()) == (run.end, run.tip)).then_some(run)
    }

    pub(super) fn last_unlisted(&self, producer: MachineId, run: &Run) -> Option<Range<u64>> {
        self.driver.with_engine(|engine, _| engine.last_unlisted(producer, run))
    }

    /// Lists a producer's whole log on a lazy laptop, as far as the archives in reach hand it over.
    pub(super) async fn list_log(&self, producer: MachineId) {
        let has_more = self.claims_of(producer).iter().any(|run| self.last_unlisted(producer, run).is_some());
        // A reader that cannot be opened must not hold up a removal.
        if has_more
            && self.driver.with_engine(|engine, _| engine.is_lazy())
            && !self.archives.in_reach().is_empty()
            && let Ok(reader) = self.reader.get()
        {
            reader.list_batches_of([producer].into()).await;
        }
    }

    /// Refuses a choice that could not look at all the history before it, since that would pass for suspect.
    /// What will never be listed is no ground, or a thief could prevent every cut-off.
    pub(super) fn check_is_listed_before(
        &self,
        producer: MachineId,
        tips: &[Tip],
        announced: &AnnouncedRuns,
    ) -> Result<()> {
        let listed = self.listed_tips(producer);
        let (is_lazy, is_capped) = self
            .driver
            .with_engine(|engine, _| (engine.is_lazy(), engine.capped_producers().contains(&producer)));
        if !is_lazy || is_capped || listed.len() >= RUNS_PER_PRODUCER {
            return Ok(());
        }
        let mut runs = self.driver.with_engine(|engine, _| engine.runs_of(producer));
        if !self.archives.in_reach().is_empty() {
            let claimed = self.claims_of(producer);
            runs.retain(|run| claimed.contains(run));
        }
        runs.extend(announced.of(producer));
        let listed = RangeSet::from_iter(listed.iter().map(|tip| tip.start..tip.end));
        // Positions do not say how much of one log came before a batch of another.
        let has_several_logs = runs.iter().any(|run| !Priority::at(run.start).is_normal());
        let chosen_end = if has_several_logs {
            LOSS_LOG
        } else {
            tips.iter().map(|tip| tip.end).max().unwrap_or(u64::MAX)
        };
        let mut earlier =
            runs.iter().map(|run| run.start..run.end.min(chosen_end)).filter(|it| !it.is_empty());
        if earlier.any(|positions| listed.gaps(&positions).next().is_some()) {
            return Err(AdminError::Unread(self.driver.roster().name_of(producer)).into());
        }
        Ok(())
    }

    /// Whether an archive in reach has a run's last batch. Its positions do not show that, since a fork's other side has them too.
    pub(super) async fn is_tip_held(&self, producer: MachineId, run: Run) -> bool {
        let (in_reach, last) = (self.archives.in_reach(), run.end - 1);
        let mut claims = self.driver.with_engine(|engine, _| {
            let of_one =
                |&archive: &MachineId| engine.claimed(archive, producer).iter().map(move |&it| (archive, it));
            Vec::from_iter(in_reach.iter().flat_map(of_one))
        });
        claims.retain(|(_, theirs)| theirs.positions().contains(&last));
        if claims.iter().any(|(_, theirs)| theirs.tip == run.tip) {
            return true;
        }
        let ask = |(archive, theirs)| self.archives.shown_by(archive, producer, theirs, last..run.end);
        let shown = stream::iter(claims).map(ask).buffer_unordered(COPIES + 1);
        shown.any(|batches| ready(batches.first().is_some_and(|batch| batch.id() == run.tip))).await
    }

    /// Asks the archives that stay whether they have the tips of these, where their runs end elsewhere.
    pub(super) async fn place_runs_of(&self, archives: &[MachineId]) {
        let place = |Unplaced { producer, run, candidates }| async move {
            let ask = |(archive, theirs)| async move {
                (
                    archive,
                    theirs,
                    self.archives.shown_by(archive, producer, theirs, run.end - 1..run.end).await,
                )
            };
            let mut shown = stream::iter(candidates).map(ask).buffer_unordered(COPIES + 1);
            let mut copies = 0;
            while copies < COPIES
                && let Some((archive, theirs, batches)) = shown.next().await
            {
                if batches.first().is_some_and(|batch| batch.id() == run.tip) {
                    self.driver.with_engine(|engine, _| engine.note_shown(archive, run.tip, &theirs));
                    copies += 1;
                }
            }
        };
        let find = || self.driver.with_engine(|engine, _| engine.unplaced(archives));
        let mut unplaced = find();
        while !unplaced.is_empty() {
            let ends =
                BTreeMap::from_iter(unplaced.iter().map(|it| ((it.producer, it.run.start), it.run.end)));
            stream::iter(unplaced).for_each_concurrent(RUNS_AT_ONCE, place).await;
            // Once a tip is placed, an earlier part of its run may be left.
            unplaced = find();
            unplaced.retain(|it| ends.get(&(it.producer, it.run.start)).is_some_and(|&end| it.run.end < end));
        }
    }
}
