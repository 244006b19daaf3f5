//! Holes in a producer's log, and what each means.
//!
//! A gateway sends its newest objects first, in a batch that names the one before it, which is yet to come.
//! After objects that rotted in its outbox there is no such batch to name. So the batch after a hole says
//! whether the hole is backlog or a loss. A thief can sign a batch anywhere, so what is suspect says nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use blindmesh_roster::Roster;
use blindmesh_seal::{EraId, MachineId, ONE_OUTBOX};
use blindmesh_store::{Run, files};
use blindmesh_sync::{Fault, Vanished};

use super::{Absence, Absent, Doubt, producers_under};
use crate::{Host, Reader, Result};

/// The store's file of the losses that this machine's operator knows of.
const WRITTEN_OFF_FILE: &str = "holes-written-off";

/// Positions of one outbox that no run covers, though a later one does.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Hole {
    pub positions: Range<u64>,
    /// Whether its producer went on without them, and so will never send them.
    pub is_loss: bool,
    /// Whether it is backlog that will never come.
    is_abandoned: bool,
    /// Where the outbox that its producer has now begins, if that is a later one.
    next_outbox: Option<u64>,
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
        (start < run.start).then(|| Hole {
            positions: start..run.start,
            is_loss: run.base.is_none(),
            is_abandoned: false,
            next_outbox: None,
        })
    })
}

/// The holes in a producer's log, as this node lists it. It has reported that it has nothing left to send before `done_before`.
fn holes_of(host: &dyn Host, producer: MachineId, done_before: Option<u64>) -> Vec<Hole> {
    let has_reported = host.has_reported(producer, Fault::SavedLost);
    let runs = host.trusted_runs(producer);
    let is_out = host.roster().member(producer).is_none();
    let mut holes = holes_of_log(&runs, is_out, |run| {
        let batch = host.batch_at(producer, run.end - 1)?;
        // If that batch has rotted, its outbox only counts as an earlier one.
        Some(host.batch(&batch).ok()?.era()?.id)
    });
    // If the end of a backlog rots after newer objects have overtaken it, no batch is left to show that.
    for hole in &mut holes {
        let distance = done_before.and_then(|done| done.checked_sub(hole.positions.end));
        hole.is_loss |= !is_out && distance.is_some_and(|distance| distance < ONE_OUTBOX);
    }
    // Until it sends something later, only its report tells of a loss at the end of its log. Its alert ends with a
    // `write-off` there, but it goes on saying how far it is done. The report of a machine that is out may be a
    // thief's, so it only warns.
    let mut lost_from = done_before.and_then(|done| end_short_of(&runs, done));
    if has_reported && lost_from.is_none() && !holes.iter().any(|hole| hole.is_loss) {
        lost_from = Some(runs.iter().map(|run| run.end).max().unwrap_or(0));
    }
    if let Some(end) = lost_from.filter(|_| has_reported || !is_out) {
        holes.push(Hole {
            positions: end..end + 1,
            is_loss: !is_out,
            is_abandoned: is_out,
            next_outbox: None,
        });
    }
    holes
}

/// Where the runs of the outbox that has this position end, if that is before it.
fn end_short_of(runs: &[Run], position: u64) -> Option<u64> {
    let ends = runs.iter().map(|run| run.end).filter(|end| end.abs_diff(position) < ONE_OUTBOX);
    ends.max().filter(|&end| end < position)
}

/// The holes of a log, and which are backlog that will never come: that of a machine that is out, or of a disk that
/// has been wiped. `last_era` gives the era of a run's last batch.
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
            hole.is_abandoned = is_out || hole.next_outbox.is_some();
        }
    }
    holes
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

impl Reader {
    /// How far each producer has said that it is done. Take this before the archives are asked: a later report may
    /// count objects that came after their answers, which would then pass for lost.
    pub(super) fn done_before(&self, prefix: &str) -> BTreeMap<MachineId, u64> {
        let producers = producers_under(&self.0.host.roster(), prefix).into_iter();
        producers.filter_map(|producer| Some((producer, self.0.host.done_before(producer)?))).collect()
    }

    pub(super) fn holes(
        &self,
        producers: &BTreeSet<MachineId>,
        done_before: &BTreeMap<MachineId, u64>,
    ) -> Vec<Doubt> {
        let host = &*self.0.host;
        let holes = |producer| holes_of(host, producer, done_before.get(&producer).copied());
        let mut holed: Vec<_> = producers.iter().map(|&producer| (producer, holes(producer))).collect();
        holed.retain(|(_, holes)| !holes.is_empty());
        let written_off = if holed.is_empty() { WrittenOff::new() } else { written_off(host) };
        let (roster, mut doubts) = (self.0.host.roster(), Vec::new());
        for (producer, holes) in holed {
            let runs = self.runs_of(producer);
            let why = |hole: &Hole| match hole.is_loss {
                _ if written_off.contains(&(producer, hole.positions.start)) => Absence::WrittenOff,
                false if hole.is_abandoned => Absence::Abandoned,
                false => Absence::OnTheirWay,
                true if runs.iter().all(|run| run.end <= hole.positions.start) => Absence::Reported,
                true => Absence::Lost,
            };
            doubts.extend(doubts_about(&roster, producer, &runs, &holes, why));
        }
        doubts
    }

    /// The objects that the archives lost before this node had listed them.
    pub(super) fn vanished(&self, producer: MachineId) -> impl Iterator<Item = Doubt> {
        let Vanished { counted, written_off } = self.0.host.vanished(producer);
        // Of a machine that is out, only what an admin has vouched for can be missed.
        let tips = self.0.host.roster().trusted(producer);
        let is_trusted = move |lost: &Range<u64>| {
            tips.as_ref()
                .is_none_or(|tips| tips.iter().any(|tip| tip.start < lost.end && lost.start < tip.end))
        };
        let losses = [(Absence::Vanished, counted), (Absence::WrittenOff, written_off)];
        losses.into_iter().filter(|(_, positions)| !positions.is_empty()).filter_map(
            move |(why, positions)| {
                let mut absent = Absent::new(&self.0.host.roster(), producer, why);
                for range in positions.into_iter().filter(&is_trusted) {
                    absent.add(range);
                }
                absent.located_in(&self.runs_of(producer)).into_doubt()
            },
        )
    }

    /// Accepts the losses so far: they stop no read, and no listing warns of them. Returns how many objects they are.
    pub fn write_off(&self) -> Result<u64> {
        self.0.intake.rotten.lock().clear();
        let producers = producers_under(&self.0.host.roster(), "");
        let host = &*self.0.host;
        let (mut known, mut objects) = (written_off(host), 0);
        for producer in producers {
            let holes = holes_of(host, producer, host.done_before(producer));
            let losses = holes.into_iter().filter(|hole| hole.is_loss || hole.is_abandoned);
            let fresh = losses.filter(|hole| known.insert((producer, hole.positions.start)));
            objects += fresh.map(|hole| hole.positions.end - hole.positions.start).sum::<u64>();
        }
        if objects > 0 {
            let known = minicbor::to_vec(known).expect("a Vec takes any write");
            files::save(&*host.disk(), WRITTEN_OFF_FILE, &known)?;
        }
        Ok(objects)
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

/// A file that cannot be read only makes the losses stop reads again.
fn written_off(host: &dyn Host) -> WrittenOff {
    let saved = files::load(&*host.disk(), WRITTEN_OFF_FILE).ok().flatten();
    saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default()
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
        holes_in(&runs).map(|hole| (hole.positions, hole.is_loss)).collect()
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
        let backlog =
            Hole { positions: far..far + 5, is_loss: false, is_abandoned: false, next_outbox: None };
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
