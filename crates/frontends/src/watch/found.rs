//! A listed file, and when its bytes are next to be compared with what was saved.
//!
//! A file's stamp usually shows that it has changed, but not always. Times can be coarse, as FAT's two seconds
//! are, and a store through a memory map may not move them at all. So bytes are compared again once the file
//! has been still for a moment, again when it is finished, and then less and less often.

use std::time::{Duration, Instant};

use super::files::{self, Stamp};

/// A file up to this long is read again whole whenever it changes. Of a longer one that has grown,
/// only the end is checked, until it comes to rest.
const SHORT_BYTES: u64 = 4 << 20;
/// Longer than the tick of any file system's clock.
const SETTLING: Duration = Duration::from_secs(3);
/// Each check of a finished file comes this many times later than the last.
const BACKOFF: u32 = 4;

pub struct Found {
    pub stamp: Stamp,
    pub has_lines: bool,
    /// Its cursor's number.
    pub number: Option<u64>,
    /// Since when it has had that stamp. A gateway's clock can jump by years, so only uptime counts.
    since: Instant,
    /// For how long that is, as of this scan.
    still_for: Duration,
    /// What that was when it was last compared whole.
    compared_at: Option<Duration>,
    finished_after: Duration,
}

impl Found {
    /// A file as this scan finds it, given how the last one did.
    pub fn new(
        name: &str,
        stamp: Stamp,
        before: Option<&Self>,
        now: Instant,
        finished_after: Duration,
    ) -> Self {
        let unchanged = before.filter(|before| before.stamp == stamp);
        let (since, compared_at) = unchanged.map_or((now, None), |before| (before.since, before.compared_at));
        let (has_lines, still_for) = (files::has_lines(name), now - since);
        Self { stamp, has_lines, number: None, since, still_for, compared_at, finished_after }
    }

    /// Whether this scan found it as the one before did.
    pub fn holds_still(&self) -> bool {
        !self.still_for.is_zero()
    }

    pub fn is_finished(&self) -> bool {
        self.holds_still() && self.still_for >= self.finished_after
    }

    /// Whether it has been still for so long that comparing it now settles the matter.
    pub fn is_settled(&self) -> bool {
        self.is_finished() && self.still_for >= SETTLING
    }

    /// Whether it is worth reading whole, now that it may have changed.
    ///
    /// Many a format that is not lines rewrites its header as it grows, so that is never saved unchecked.
    pub fn is_worth_comparing(&self) -> bool {
        self.is_short() || if self.has_lines { self.is_finished() } else { self.holds_still() }
    }

    /// Whether it is to be compared, though its stamp is its cursor's.
    pub fn is_due(&self, is_unchecked: bool) -> bool {
        let Some(last) = self.compared_at else { return is_unchecked && self.is_worth_comparing() };
        let has_passed = |wait: Duration| last < wait && wait <= self.still_for;
        let is_watched_on = self.is_short() && last >= self.finished_after.max(SETTLING);
        let is_due = has_passed(SETTLING)
            || has_passed(self.finished_after)
            || is_watched_on && has_passed(last * BACKOFF);
        is_due && self.is_worth_comparing()
    }

    pub fn note_compared(&mut self) {
        self.compared_at = Some(self.still_for);
    }

    fn is_short(&self) -> bool {
        self.stamp.len <= SHORT_BYTES
    }
}
