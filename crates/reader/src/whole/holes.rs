//! Holes in a producer's log, and what each means.
//!
//! A gateway sends its newest objects first, in a batch that names the one before it, which is yet to come.
//! After objects that rotted in its outbox there is no such batch to name. So the batch after a hole says
//! whether the hole is backlog or a loss. A thief can sign a batch anywhere, so what is suspect says nothing.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, EraId, MachineId, ONE_OUTBOX};
use blindmesh_store::{Run, files};
use blindmesh_sync::Vanished;

use super::{Absence, Absent, Doubt, producers_under};
use crate::{KeyStore, Logs, Result, Store};

/// The store's file of the losses that this machine's operator knows of.
const WRITTEN_OFF_FILE: &str = "holes-written-off";

/// Positions of one outbox that no run covers, though a later one does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hole {
    pub positions: Range<u64>,
    pub fate: Fate,
    /// Where the outbox that its producer has now begins, if that is a later one.
    next_outbox: Option<u64>,
}

/// What will become of a hole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// Its producer has yet to send it.
    Backlog,
    /// It is backlog that will never come: that of a machine that is out, or of a disk that has been wiped.
    Abandoned,
    /// Its producer went on without it.
    Lost,
    /// An archive says that it is lost, and has no signature of its producer to show for that.
    Rumoured,
}

/// Each loss, by its producer and its first position.
type WrittenOff = BTreeSet<(MachineId, u64)>;

/// The holes before and between runs that are in order of their starts.
fn holes_in(runs: &[Run]) -> impl Iterator<Item = Hole> {
    let mut reached: Option<u64> = None;
    runs.iter().filter_map(move |run| {
        let before = reached.replace(run.end.max(reached.unwrap_or(0)));
        let start = match before.filter(|before| run.start.saturating_sub(*before) < ONE_OUTBOX) {
            Some(before) => before,
            // Nothing says where an outbox began, so only the position before this run is known to be missing.
            None => run.base.and(run.start.checked_sub(1))?,
        };
        let fate = if run.base.is_some() { Fate::Backlog } else { Fate::Lost };
        (start < run.start).then_some(Hole { positions: start..run.start, fate, next_outbox: None })
    })
}

/// Where the runs of the outbox that has this position end, if that is before it.
fn end_short_of(runs: &[Run], position: u64) -> Option<u64> {
    let ends = runs.iter().map(|run| run.end).filter(|end| end.abs_diff(position) < ONE_OUTBOX);
    ends.max().filter(|&end| end < position)
}

/// The holes of a log. `last_era` gives the era of a run's last batch.
pub(crate) fn holes_of_log(
    runs: &[Run],
    is_out: bool,
    last_era: impl Fn(&Run) -> Option<EraId>,
) -> Vec<Hole> {
    let mut holes: Vec<_> = holes_in(runs).collect();
    if !holes.is_empty() {
        let present = present_outbox(runs, last_era);
        for hole in &mut holes {
            let later = present.as_ref().filter(|present| !present.contains(&hole.positions.end));
            hole.next_outbox = later.map(|outbox| outbox.start);
            if hole.fate == Fate::Backlog && (is_out || later.is_some()) {
                hole.fate = Fate::Abandoned;
            }
        }
    }
    holes
}

/// Where a record trusts more of a machine that is out than these runs reach.
pub(crate) fn holes_short_of_trust(roster: &Roster, producer: MachineId, runs: &[Run]) -> Vec<Hole> {
    let mut missing = BTreeMap::new();
    for tip in roster.trusted(producer).into_iter().flatten() {
        let ends = runs.iter().filter(|run| run.start < tip.end).map(|run| run.end);
        let reached = ends.max().unwrap_or(0).max(tip.start);
        if reached < tip.end {
            missing.entry(reached).and_modify(|end| *end = tip.end.max(*end)).or_insert(tip.end);
        }
    }
    // One that a later run follows has been found as a hole already.
    missing.retain(|_, end| {
        !runs.iter().any(|run| run.start.checked_sub(*end).is_some_and(|gap| gap < ONE_OUTBOX))
    });
    let hole = |(start, end)| Hole { positions: start..end, fate: Fate::Abandoned, next_outbox: None };
    missing.into_iter().map(hole).collect()
}

/// The positions of a producer's latest outbox, if it has had several.
fn present_outbox(runs: &[Run], last_era: impl Fn(&Run) -> Option<EraId>) -> Option<Range<u64>> {
    let outboxes: Vec<_> = runs.chunk_by(|a, b| b.start.saturating_sub(a.end) < ONE_OUTBOX).collect();
    let eras = outboxes
        .iter()
        .filter(|_| outboxes.len() > 1)
        .filter_map(|runs| Some((last_era(runs.last()?)?, runs[0].start, runs.last()?.end)));
    eras.max().map(|(_, start, end)| start..end)
}

/// Finds what this node's own list shows to be missing from each producer's log.
pub(super) struct Losses {
    store: Arc<dyn Store>,
    logs: Arc<dyn Logs>,
    keys: Arc<dyn KeyStore>,
}

impl Losses {
    pub fn new(host: &Arc<impl Store + Logs + KeyStore>) -> Self {
        Self { store: host.clone(), logs: host.clone(), keys: host.clone() }
    }

    /// How far each producer has said that it is done. Take this before the archives are asked: a later report may
    /// count objects that came after their answers, which would then pass for lost.
    pub fn done_before(&self, prefix: &str) -> BTreeMap<MachineId, u64> {
        let producers = producers_under(&self.logs.roster(), prefix).into_iter();
        producers.filter_map(|producer| Some((producer, self.logs.done_before(producer)?))).collect()
    }

    pub fn holes(
        &self,
        producers: &BTreeSet<MachineId>,
        done_before: &BTreeMap<MachineId, u64>,
    ) -> Vec<Doubt> {
        let (written_off, mut doubts) = (LazyCell::new(|| self.written_off()), Vec::new());
        for &producer in producers {
            let (runs, holes) = self.log_of(producer, done_before.get(&producer).copied());
            let why = |hole: &Hole| match hole.fate {
                _ if written_off.contains(&(producer, hole.positions.start)) => Absence::WrittenOff,
                Fate::Backlog => Absence::OnTheirWay,
                Fate::Abandoned => Absence::Abandoned,
                Fate::Rumoured => Absence::Rumoured,
                Fate::Lost if runs.iter().all(|run| run.end <= hole.positions.start) => Absence::Reported,
                Fate::Lost => Absence::Lost,
            };
            if !holes.is_empty() {
                doubts.extend(doubts_about(&self.logs.roster(), producer, &runs, &holes, why));
            }
        }
        doubts
    }

    /// A producer's runs, and their holes. It has reported that it has nothing left to send before `done_before`.
    fn log_of(&self, producer: MachineId, done_before: Option<u64>) -> (Vec<Run>, Vec<Hole>) {
        let has_reported = self.logs.has_reported_loss(producer);
        let reported = if self.logs.has_signed_report(producer) { Fate::Lost } else { Fate::Rumoured };
        let runs = self.logs.trusted_runs(producer);
        let is_out = self.logs.roster().member(producer).is_none();
        let mut holes = holes_of_log(&runs, is_out, |run| self.last_era(producer, run));
        for start in runs.iter().filter(|run| self.is_left_behind(producer, run, &runs)).map(|run| run.start)
        {
            // The other disk is filling the same positions, so only the last is sure to be this one's.
            holes.retain(|hole| hole.positions.end != start);
            holes.push(Hole { positions: start - 1..start, fate: Fate::Abandoned, next_outbox: Some(start) });
        }
        // If the end of a backlog rots after newer objects have overtaken it, no batch is left to show that.
        for hole in &mut holes {
            let distance = done_before.and_then(|done| done.checked_sub(hole.positions.end));
            if !is_out && hole.fate != Fate::Lost && distance.is_some_and(|distance| distance < ONE_OUTBOX) {
                hole.fate = reported;
            }
        }
        // Until it sends something later, only its report tells of a loss at the end of its log. Its alert ends with a
        // `write-off` there, but it goes on saying how far it is done. The report of a machine that is out may be a
        // thief's, so it only warns.
        let mut lost_from = done_before.and_then(|done| end_short_of(&runs, done));
        if has_reported
            && lost_from.is_none()
            && holes.iter().all(|hole| ![Fate::Lost, reported].contains(&hole.fate))
        {
            lost_from = Some(runs.iter().map(|run| run.end).max().unwrap_or(0));
        }
        if let Some(end) = lost_from
            && (has_reported || !is_out)
        {
            let fate = if is_out { Fate::Abandoned } else { reported };
            holes.push(Hole { positions: end..end + 1, fate, next_outbox: None });
        }
        holes.extend(holes_short_of_trust(&self.logs.roster(), producer, &runs));
        (runs, holes)
    }

    /// Whether a run overtook a backlog that has not come, and a copy of its disk has since gone on from before that.
    fn is_left_behind(&self, producer: MachineId, run: &Run, runs: &[Run]) -> bool {
        let Some((base, before)) = run.base.zip(run.start.checked_sub(1)) else { return false };
        if self.logs.batches_at(producer, before).iter().any(|batch| batch.id == base) {
            return false;
        }
        let era = self.last_era(producer, run);
        let mut earlier =
            runs.iter().filter(|it| it.start < run.start && run.start.saturating_sub(it.end) < ONE_OUTBOX);
        era.is_some()
            && earlier.any(|other| self.last_era(producer, other) > era)
            && !self.batches_at(producer, run.start).filter(|first| first.prev() == Some(base)).any(|first| {
                self.batches_at(producer, before).any(|earlier| self.may_follow(&first, &earlier))
            })
    }

    /// Whether a batch's disk may have saved an earlier one's objects. A copy sends those too, in batches of its own.
    fn may_follow(&self, batch: &Batch, earlier: &Batch) -> bool {
        let (life, era) = (earlier.dot().life, |batch: &Batch| batch.era().map(|era| era.id));
        let capsule = || self.keys.capsule(&batch.capsule()).ok().flatten();
        era(earlier) <= era(batch)
            || life == batch.dot().life
            || capsule().is_some_and(|capsule| capsule.after().iter().any(|dot| dot.life == life))
    }

    /// If a run's last batch has rotted, it only counts as an earlier one.
    fn last_era(&self, producer: MachineId, run: &Run) -> Option<EraId> {
        Some(self.batches_at(producer, run.end - 1).find(|batch| batch.id() == run.tip)?.era()?.id)
    }

    fn batches_at(&self, producer: MachineId, position: u64) -> impl Iterator<Item = Batch> {
        self.logs.batches_at(producer, position).into_iter().filter_map(|batch| self.store.batch(&batch).ok())
    }

    /// The objects that the archives lost before this node had listed them.
    pub fn vanished(&self, producer: MachineId) -> Vec<Doubt> {
        let Vanished { counted, written_off } = self.logs.vanished(producer);
        if counted.is_empty() && written_off.is_empty() {
            return Vec::new();
        }
        let (roster, runs) = (self.logs.roster(), self.logs.trusted_runs(producer));
        // Of a machine that is out, only what an admin has vouched for can be missed.
        let tips = roster.trusted(producer);
        let is_trusted = |lost: &Range<u64>| {
            tips.as_ref()
                .is_none_or(|tips| tips.iter().any(|tip| tip.start < lost.end && lost.start < tip.end))
        };
        let losses = [(Absence::Vanished, counted), (Absence::WrittenOff, written_off)].into_iter();
        losses
            .filter_map(|(why, lost)| {
                Absent::doubt(&roster, producer, why, lost.into_iter().filter(is_trusted), &runs)
            })
            .collect()
    }

    /// Returns how many objects were not written off before.
    pub fn write_off(&self) -> Result<u64> {
        let (mut known, mut objects) = (self.written_off(), 0);
        for producer in producers_under(&self.logs.roster(), "") {
            let (_, holes) = self.log_of(producer, self.logs.done_before(producer));
            for Hole { positions, .. } in holes.into_iter().filter(|hole| hole.fate != Fate::Backlog) {
                let is_new = known.insert((producer, positions.start));
                if is_new {
                    objects += positions.end - positions.start;
                }
            }
        }
        if objects > 0 {
            let known = minicbor::to_vec(known).expect("a Vec takes any write");
            files::save(&*self.store.disk(), WRITTEN_OFF_FILE, &known)?;
        }
        Ok(objects)
    }

    /// A file that cannot be read only makes the losses stop reads again.
    fn written_off(&self) -> WrittenOff {
        let saved = files::load(&*self.store.disk(), WRITTEN_OFF_FILE).ok().flatten();
        saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
    }
}

/// One doubt for each reason that `why` gives for a producer's holes.
pub(crate) fn doubts_about(
    roster: &Roster,
    producer: MachineId,
    runs: &[Run],
    holes: &[Hole],
    why: impl Fn(&Hole) -> Absence,
) -> Vec<Doubt> {
    let mut absent = BTreeMap::new();
    for hole in holes {
        let entry = absent.entry(why(hole)).or_insert_with(|| Absent::new(roster, producer, why(hole)));
        entry.add_hole(hole.positions.clone(), hole.next_outbox);
    }
    absent.into_values().filter_map(|absent| absent.located_in(runs).into_doubt()).collect()
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::BatchId;

    use super::*;

    const SOME: Option<BatchId> = Some(BatchId::from_bytes([1; 32]));

    fn holes(runs: &[(Range<u64>, Option<BatchId>)]) -> Vec<(Range<u64>, bool)> {
        let tip = BatchId::from_bytes([2; 32]);
        let runs: Vec<_> =
            runs.iter().map(|(at, base)| Run { start: at.start, end: at.end, base: *base, tip }).collect();
        holes_in(&runs).map(|hole| (hole.positions, hole.fate == Fate::Lost)).collect()
    }

    #[test]
    fn the_batch_after_a_hole_says_whether_it_is_backlog_or_a_loss() {
        assert_eq!(holes(&[(0..5, None), (8..9, SOME), (11..12, None)]), [(5..8, false), (9..11, true)]);
    }

    #[test]
    fn backlog_of_an_outbox_that_has_saved_very_much_is_not_taken_for_an_earlier_outboxs() {
        let (start, tip) = (1 << 40, BatchId::from_bytes([2; 32]));
        let far = start + 2 * ONE_OUTBOX;
        let runs = [(0..5, None), (start..far, None), (far + 5..far + 6, SOME)];
        let runs = runs.map(|(at, base)| Run { start: at.start, end: at.end, base, tip });
        let holes = holes_of_log(&runs, false, |run| Some(EraId { number: (run.start > 0).into(), tag: 0 }));
        let backlog = Hole { positions: far..far + 5, fate: Fate::Backlog, next_outbox: None };
        assert_eq!(holes, [backlog]);
    }

    #[test]
    fn a_first_run_that_names_a_batch_before_it_has_backlog_behind_it() {
        assert_eq!(holes(&[(7..9, SOME)]), [(6..7, false)]);
    }

    #[test]
    fn a_new_outbox_a_fork_and_a_forgotten_link_leave_no_hole() {
        assert_eq!(holes(&[(0..5, None), (1 << 50..1 << 51, None)]), []);
        assert_eq!(holes(&[(0..5, None), (5..20, SOME), (5..7, SOME), (9..10, None), (20..21, None)]), []);
    }
}
