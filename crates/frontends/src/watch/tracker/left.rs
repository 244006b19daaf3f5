//! What a round has left unsaved.

use std::time::{Duration, Instant};

use super::Tracker;

#[derive(Default)]
pub struct Left {
    /// How many files lack only a last row that has not ended.
    pub unended: u64,
    /// How many lack anything else.
    pub changing: u64,
    /// Whether one of those may be saved if it holds still for a moment more.
    pub may_settle: bool,
    /// The longest that any file had been still of which the round saved something, or checked a snapshot.
    pub stillest_saved: Option<Duration>,
    /// Since when the first piece has waited to be packed.
    pub unpacked_since: Option<Instant>,
}

impl Tracker {
    /// Call it straight after a round.
    pub(in crate::watch) fn left(&self) -> Left {
        let mut left = Left {
            unpacked_since: self.queue.waiting_since(|name| self.found.get(name)),
            unended: self.cursors.resting.unended(),
            stillest_saved: self.stillest_saved,
            ..Left::default()
        };
        // The unended line of a file that has just gone waits a moment for a copy of that.
        left.may_settle = self.remnants.iter().any(|(number, _)| self.matcher.is_missing(number));
        for found in self.found.values().filter(|found| !self.is_saved(found)) {
            match (self.cursor_of(found).map(|(_, cursor)| cursor), &found.unended_row) {
                (Some(cursor), Some(row)) if cursor.next_from().0.len == row.start => {
                    left.unended += u64::from(!row.is_empty());
                }
                // It was written again with the same bytes, and a part has said so lately.
                (Some(it), _) if it.stamp == found.stamp && !it.has_unsaved() && !found.may_announce() => {}
                // It is a second link to a file that is saved.
                (None, _) if !found.is_waiting() => {}
                _ => {
                    left.changing += 1;
                    left.may_settle |= !found.has_paused();
                }
            }
        }
        left
    }

    /// Says so if a card has been silent for too long to be only slow.
    pub(in crate::watch) fn hung_card(&self) -> Option<String> {
        self.folder.complaint()
    }
}
