//! Which of a producer's runs are of one outbox.
//!
//! A batch says where its outbox began. For batches that are older than that, positions that are close are taken to be of one.
//! A disk has an outbox for each priority, and those share one count of ordinals.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::{EraId, Head, ONE_OUTBOX, Priority};
use blindmesh_store::Run;

use super::holes::Log;

/// A producer's outboxes, in order of position.
pub(super) struct Outboxes {
    all: Vec<Outbox>,
    /// Which of them signed last, if there are several.
    present: Option<usize>,
    /// Each stretch of an outbox that no run covers, and the run that follows it.
    gaps: Vec<(Range<u64>, Run)>,
}

struct Outbox {
    /// From its start, if that is known, to the end of its last run.
    positions: Range<u64>,
    last: Run,
    /// The last batch of that run, if its disk has had several logs.
    tip: Option<Head>,
}

impl Outbox {
    fn ordinal(&self) -> Option<u64> {
        self.tip.as_ref().map(Head::ordinal)
    }

    fn shares_disk_with(&self, other: &Self) -> bool {
        let is_near = self
            .ordinal()
            .zip(other.ordinal())
            .is_some_and(|(ours, theirs)| ours.abs_diff(theirs) < ONE_OUTBOX);
        is_near && Priority::at(self.last.start) != Priority::at(other.last.start)
    }
}

impl Outboxes {
    /// `runs` are in order of their starts.
    pub fn of(log: &impl Log, runs: &[Run]) -> Self {
        let tips: BTreeMap<_, _> =
            runs.iter().filter_map(|run| Some((run.tip, log.tip_of(run)?.head()))).collect();
        let mut outboxes = Self::by(runs, |run| tips.get(&run.tip)?.outbox_start(), |run| log.last_era(run));
        if tips.values().any(|tip| tip.ordinal() != tip.first()) {
            outboxes.all.iter_mut().for_each(|it| it.tip = tips.get(&it.last.tip).cloned());
        }
        outboxes
    }

    /// `start_of` gives where the outbox of a run's last batch began, and `last_era` its era.
    fn by(
        runs: &[Run],
        start_of: impl Fn(&Run) -> Option<u64>,
        last_era: impl Fn(&Run) -> Option<EraId>,
    ) -> Self {
        let (mut all, mut gaps) = (Vec::<Outbox>::new(), Vec::new());
        let mut is_last_named = false;
        for &run in runs {
            let start = start_of(&run);
            let goes_on = |outbox: &&mut Outbox| match start {
                Some(start) if is_last_named => start.min(run.start) <= outbox.positions.end,
                Some(start) if start <= outbox.positions.end => true,
                _ => run.start.saturating_sub(outbox.positions.end) < ONE_OUTBOX,
            };
            let reached = if let Some(outbox) = all.last_mut().filter(goes_on) {
                let reached = outbox.positions.end;
                (outbox.positions.end, outbox.last) = (reached.max(run.end), run);
                reached
            } else {
                // A run that names a batch before it has at least that one behind it.
                let before = run.start.saturating_sub(run.base.is_some().into());
                let start = start.map_or(before, |start| start.min(before));
                all.push(Outbox { positions: start..run.end, last: run, tip: None });
                start
            };
            if reached < run.start {
                gaps.push((reached..run.start, run));
            }
            is_last_named = start.is_some();
        }
        let eras = all.iter().enumerate().filter(|_| all.len() > 1);
        let present = eras.filter_map(|(index, it)| Some((last_era(&it.last)?, index))).max();
        Self { present: present.map(|(_, index)| index), all, gaps }
    }

    pub fn gaps(&self) -> impl Iterator<Item = (Range<u64>, Run)> {
        self.gaps.iter().cloned()
    }

    /// Whether two positions are of one outbox that has a run.
    pub fn are_one(&self, one: u64, other: u64) -> bool {
        self.index_of(one).is_some_and(|index| self.index_of(other) == Some(index))
    }

    /// About where the ordinals begin of the disk that signed last, if this position is of another that has a run.
    pub fn present_after(&self, position: u64) -> Option<u64> {
        let (index, present) = (self.index_of(position)?, self.present?);
        let is_present = index == present || self.all[index].shares_disk_with(&self.all[present]);
        let (positions, ordinal) = (&self.all[present].positions, self.all[present].ordinal());
        (!is_present).then(|| ordinal.map_or(positions.start, |last| last.saturating_sub(ONE_OUTBOX / 2)))
    }

    /// A loss at the end of a log begins where its last run ends.
    fn index_of(&self, position: u64) -> Option<usize> {
        self.all.iter().rposition(|it| (it.positions.start..=it.positions.end).contains(&position))
    }
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::BatchId;

    use super::*;

    const SOME: Option<BatchId> = Some(BatchId::from_bytes([1; 32]));

    /// Each run has its positions, its base, and where it says that its outbox began.
    fn outboxes(runs: &[(Range<u64>, Option<BatchId>, Option<u64>)]) -> Outboxes {
        let tip = BatchId::from_bytes([2; 32]);
        let listed = Vec::from_iter(runs.iter().map(|(at, base, _)| Run {
            start: at.start,
            end: at.end,
            base: *base,
            tip,
        }));
        let start_of = |run: &Run| runs.iter().find(|(at, ..)| *at == run.positions())?.2;
        Outboxes::by(&listed, start_of, |run| Some(EraId { number: (run.start > 0).into(), tag: 0 }))
    }

    fn gaps(runs: &[(Range<u64>, Option<BatchId>, Option<u64>)]) -> Vec<(u64, u64)> {
        outboxes(runs).gaps().map(|(gap, _)| (gap.start, gap.end)).collect()
    }

    #[test]
    fn runs_that_name_no_outbox_are_of_one_if_they_are_close() {
        assert_eq!(gaps(&[(0..5, None, None), (8..9, SOME, None), (11..12, None, None)]), [(5, 8), (9, 11)]);
        assert_eq!(gaps(&[(0..5, None, None), (1 << 50..1 << 51, None, None)]), []);
        assert_eq!(gaps(&[(7..9, SOME, None)]), [(6, 7)]);
    }

    #[test]
    fn two_outboxes_that_began_close_together_leave_no_hole() {
        assert_eq!(gaps(&[(0..5, None, Some(0)), (8..9, None, Some(8))]), []);
    }

    #[test]
    fn a_hole_is_found_however_long_it_is_and_at_the_start_of_a_log() {
        let far = 2 * ONE_OUTBOX;
        assert_eq!(gaps(&[(3..5, None, Some(0)), (far..far + 1, SOME, Some(0))]), [(0, 3), (5, far)]);
    }

    #[test]
    fn a_hole_from_before_an_upgrade_is_found() {
        assert_eq!(gaps(&[(0..5, None, None), (8..9, None, Some(8))]), [(5, 8)]);
    }

    #[test]
    fn backlog_of_an_outbox_that_has_saved_very_much_is_not_taken_for_an_earlier_outboxs() {
        let (start, far) = (1 << 40, (1 << 40) + 2 * ONE_OUTBOX);
        let outboxes =
            outboxes(&[(0..5, None, None), (start..far, None, None), (far + 5..far + 6, SOME, None)]);
        assert_eq!((outboxes.present_after(far + 5), outboxes.present_after(5)), (None, Some(start)));
    }

    #[test]
    fn a_fork_and_a_forgotten_link_leave_no_hole() {
        for start in [None, Some(0)] {
            let runs = [(0..5, None), (5..20, SOME), (5..7, SOME), (9..10, None), (20..21, None)];
            assert_eq!(gaps(&runs.map(|(at, base)| (at, base, start))), []);
        }
    }
}
