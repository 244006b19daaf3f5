//! How much may be saved of a file that never rests, and is changed in place. Without a limit, a busy database would be
//! copied and sent at every look.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::cursors::{NameHash, hash_name};

/// A file's allowance is this at first, and at most.
const MOST_BYTES: f64 = (16 << 20) as f64;
/// It gains this much in the time that it takes a file to be finished.
const REFILL_BYTES: f64 = (4 << 20) as f64;

/// A delta counts for at least this much, and for this fraction of its file, since the card has to read or copy all of that.
const LEAST_CHARGE: u64 = 64 << 10;
const CHARGED_FRACTION: u64 = 16;

/// Each name has its own, so that no file keeps another from being saved.
#[derive(Default)]
pub struct Allowances {
    /// Only of those that are not full.
    accounts: HashMap<NameHash, Account>,
    refilled_at: Option<Instant>,
}

#[derive(Default)]
struct Account {
    spent_bytes: f64,
    /// Whether a `sync` has come since its file was last saved.
    is_asked_for: bool,
}

impl Allowances {
    pub fn refill(&mut self, now: Instant, finished_after: Duration) {
        let passed = self.refilled_at.replace(now).map_or(Duration::ZERO, |then| now - then);
        // None is kept either if no time has passed and none is needed.
        self.accounts.retain(|_, it| {
            it.spent_bytes -= REFILL_BYTES * passed.div_duration_f64(finished_after);
            it.spent_bytes > 0.0
        });
    }

    pub fn is_left(&self, name: &str) -> bool {
        self.accounts.get(&hash_name(name)).is_none_or(|it| it.spent_bytes < MOST_BYTES)
    }

    /// A `sync` wants all that was committed before it, so each gives a database one snapshot beyond its allowance.
    pub fn allows_a_snapshot(&self, name: &str) -> bool {
        self.is_left(name) || self.accounts.get(&hash_name(name)).is_some_and(|it| it.is_asked_for)
    }

    pub fn note_asked(&mut self) {
        self.accounts.values_mut().for_each(|it| it.is_asked_for = true);
    }

    /// Gives back what a piece of this size turned out not to need.
    pub fn refund(&mut self, name: &str, size: u64, copied_bytes: u64) {
        let least = LEAST_CHARGE.max(size / CHARGED_FRACTION);
        if let Some(account) = self.accounts.get_mut(&hash_name(name)) {
            let bytes = copied_bytes.min(size.saturating_sub(least));
            account.spent_bytes = (account.spent_bytes - bytes as f64).max(0.0);
        }
    }

    pub fn spend(&mut self, name: &str, bytes: u64) {
        let account = self.accounts.entry(hash_name(name)).or_default();
        (account.spent_bytes, account.is_asked_for) = (account.spent_bytes + bytes as f64, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_file_spends_nothing_of_anothers() {
        let mut allowances = Allowances::default();
        allowances.spend("history.db", 20 << 20);
        assert!(!allowances.is_left("history.db") && allowances.is_left("batch.db"));
    }
}
