//! The one answer to whether a write is confirmed.

use std::ops::Range;

use blindmesh_seal::{LOSS_LOG, Priority};
use serde::{Deserialize, Serialize};

/// Which of a machine's writes are *confirmed*: three archives have signed for each, a quorum has its announcement, and the
/// archives have shown all that it rests on. Only [`Engine::confirmed`](crate::Engine::confirmed) works that out.
///
/// Positions are those of the outboxes. After a restart it knows only where the latest objects rotted, so a maker of objects
/// that keeps positions for longer must watch the count of losses too.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmed {
    /// How far each outbox is released.
    released: Vec<u64>,
    lacks: Vec<(Range<u64>, Lack)>,
    /// What has rotted in the outboxes.
    #[serde(default)]
    rotted: Vec<Range<u64>>,
    #[serde(default)]
    has_untold_loss: bool,
    #[serde(default)]
    is_in_doubt: bool,
    #[serde(default)]
    unfound_without: Option<Vec<String>>,
}

/// Why a write is not confirmed. The worst comes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lack {
    /// Three archives have it, and it is not known to be announced.
    Unannounced,
    /// It, or something that it rests on, has fewer than three receipts.
    Unsent,
    /// Three archives had it, and the last that was asked knew of none in reach that does.
    Missing,
    /// Three archives have signed that none in reach has it, though one should. One that they have not heard still may.
    Unfound,
    /// It has rotted here, or every archive has said that it lacks it.
    Lost,
    /// It is a delta, and one of its bases has rotted here, or could not be read by an archive that signed for it.
    Orphaned,
}

impl Confirmed {
    pub(crate) fn new(released: Vec<u64>, lacks: Vec<(Range<u64>, Lack)>, rotted: Vec<Range<u64>>) -> Self {
        Self { released, lacks, rotted, ..Self::default() }
    }

    pub(crate) fn with_losses(
        self,
        has_untold_loss: bool,
        is_in_doubt: bool,
        unfound_without: Option<Vec<String>>,
    ) -> Self {
        Self { has_untold_loss, is_in_doubt, unfound_without, ..self }
    }

    /// Whether the archives have lost some writes. That lasts until they are back, or are written off.
    pub fn has_untold_loss(&self) -> bool {
        self.has_untold_loss
    }

    /// If some writes are [unfound](Lack::Unfound), and not written off: the names of the archives that may have them.
    pub fn unfound_without(&self) -> Option<&[String]> {
        self.unfound_without.as_deref()
    }

    /// Whether the archives could not tell, when they were last asked what they have lost.
    pub fn is_in_doubt(&self) -> bool {
        self.is_in_doubt
    }

    /// Whether every write at these positions of one log is confirmed.
    pub fn covers(&self, positions: Range<u64>) -> bool {
        self.lack_of(positions).is_none()
    }

    /// If not, the worst that any of them lacks.
    pub fn lack_of(&self, positions: Range<u64>) -> Option<Lack> {
        let has_rotted = self.rotted.iter().any(|it| overlap(it, &positions));
        self.lack_of_the_intact(positions).max(has_rotted.then_some(Lack::Lost))
    }

    /// The same, but for those that have rotted here.
    pub fn lack_of_the_intact(&self, positions: Range<u64>) -> Option<Lack> {
        let last = positions.clone().next_back()?;
        let is_released =
            self.released.iter().any(|&end| Priority::at(end) == Priority::at(last) && last < end);
        let lacks = self.lacks.iter().filter(|(it, _)| overlap(it, &positions));
        lacks.map(|&(_, lack)| lack).chain((!is_released).then_some(Lack::Unsent)).max()
    }

    /// Whether any of these is [missing](Lack::Missing), whatever else some of them lack.
    pub fn is_missing(&self, positions: Range<u64>) -> bool {
        self.lacks.iter().any(|(it, lack)| *lack == Lack::Missing && overlap(it, &positions))
    }

    /// Whether any write is missing, unfound or lost, and not written off.
    pub fn is_any_sought(&self) -> bool {
        self.has_untold_loss || self.unfound_without.is_some() || self.is_missing(0..u64::MAX)
    }

    /// What the archives have yet to show of the writes that they have signed for, and of the accounts of losses.
    pub fn owed(&self) -> Option<Lack> {
        let is_owed = |lack: &Lack| *lack == Lack::Unannounced;
        self.lacks.iter().map(|&(_, lack)| lack).filter(is_owed).max()
    }

    /// Whether one of those is missing too.
    pub fn owes_what_is_missing(&self) -> bool {
        self.lacks.iter().any(|(it, lack)| *lack == Lack::Unannounced && self.is_missing(it.clone()))
    }

    pub(crate) fn with(mut self, lacks: impl Iterator<Item = (Range<u64>, Lack)>) -> Self {
        self.lacks.extend(lacks);
        self
    }

    /// Leaves out what was saved after the outboxes had these ends.
    #[must_use]
    pub fn before(self, ends: &[u64]) -> Self {
        let end_for = |position: u64| match position {
            LOSS_LOG.. => Some(u64::MAX),
            _ => ends.iter().copied().find(|&end| Priority::at(end) == Priority::at(position)),
        };
        let released = self.released.into_iter().filter_map(|it| Some(it.min(end_for(it)?)));
        let lacks =
            self.lacks.into_iter().filter(|(it, _)| end_for(it.start).is_some_and(|end| it.start < end));
        Self { released: released.collect(), lacks: lacks.collect(), ..self }
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start.max(other.start) < one.end.min(other.end)
}
