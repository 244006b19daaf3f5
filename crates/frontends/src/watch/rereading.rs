//! How much of the long logs is read again, in search of an edit far back. No stamp tells one from an added row.

use std::time::Instant;

use super::found::Found;

/// So much a second may be read of all of them together.
const BYTES_PER_S: f64 = (512 << 10) as f64;
/// So much may be saved up.
const MOST_BYTES: f64 = (32 << 20) as f64;

#[derive(Default)]
pub struct Rereading {
    spent_bytes: f64,
    refilled_at: Option<Instant>,
}

impl Rereading {
    /// Has this look compare as many of these files as it can afford, those first that have waited longest.
    pub fn give_turns<'a>(&mut self, files: impl Iterator<Item = &'a mut Found>, now: Instant) {
        let passed_s = self.refilled_at.replace(now).map_or(0.0, |then| (now - then).as_secs_f64());
        self.spent_bytes = (self.spent_bytes - passed_s * BYTES_PER_S).max(0.0);
        let mut logs = Vec::from_iter(files.filter(|it| it.wants_a_turn()));
        logs.sort_by_key(|it| it.last_compared);
        for log in logs {
            if self.spent_bytes < MOST_BYTES {
                (log.has_its_turn, self.spent_bytes) = (true, self.spent_bytes + log.stamp.len as f64);
            }
        }
    }
}
