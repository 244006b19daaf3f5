//! A listed file, and when its bytes are next to be compared with what was saved.
//!
//! A file's stamp usually shows that it has changed, but not always. Times can be coarse, as FAT's two seconds
//! are, and a store through a memory map may not move them at all. So bytes are compared again once the file
//! has been still for a moment, again when it is finished, and then less and less often.

use std::num::NonZero;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::database::Snapshot;
use super::files::Stamp;
use super::fingerprint::Fingerprint;
use super::piece::{Bytes, Piece};
use super::source::Source;

/// A file up to this long is read again whole whenever it changes. Of a longer one that has grown,
/// only the end is checked, until its turn comes.
const SHORT_BYTES: u64 = 4 << 20;
/// Longer than the tick of any file system's clock.
pub const SETTLING: Duration = Duration::from_secs(3);
/// Each check of a finished file comes this many times later than the last.
const BACKOFF: u32 = 4;
/// An overdue file that this many scans have failed to save is an alert.
const ATTEMPTS: u32 = 3;
const MAX_LONG_PARTS: usize = 8;

pub struct Found {
    pub stamp: Stamp,
    /// Whether what is saved of it is rows.
    pub has_rows: bool,
    pub is_database: bool,
    /// Whether it is a database of which this scan could take no snapshot.
    pub is_refused: bool,
    /// Whether a snapshot of it as it now is has been thrown away, since that may have been torn.
    pub was_doubted: bool,
    /// Its cursor's number.
    pub number: Option<u64>,
    /// What this scan may save of it, if it has a cursor.
    pub to_save: ToSave,
    /// The file, if it has left the folder.
    pub departed: Option<Source>,
    /// Whether the last scan found it in another's place, and put off saying what it is to that one.
    pub was_put_off: bool,
    /// Whether a `sync` waits for it to be compared whole.
    pub is_in_doubt: bool,
    /// Since when it has had that stamp. A gateway's clock can jump by years, so only uptime counts.
    since: Instant,
    /// For how long that is, as of this scan.
    still_for: Duration,
    /// What that was when it was last compared whole.
    compared_at: Option<Duration>,
    /// When that last was, whatever its stamp.
    pub last_compared: Option<Instant>,
    finished_after: Duration,
    /// Whether this scan can afford to compare it whole, though it is a long log.
    pub has_its_turn: bool,
    /// Whether it is long, and on a disk where a store through a memory map never moves a stamp.
    pub is_in_memory: bool,
    /// Whether this run has seen it change.
    pub has_changed: bool,
    /// When this scan was.
    now: Instant,
    /// Since when it has had something to save, while nothing of it was.
    unsaved_since: Option<Instant>,
    /// How many scans have found that to be too long.
    overdue_scans: u32,
    /// Whether this scan found that it has nothing to save but a line that has not ended.
    pub awaits_ending: bool,
    /// What this scan found after its last whole row, if holding still for a moment would not have that saved.
    pub unended_row: Option<Range<u64>>,
    /// If the last part under its name had no bytes: that part's file, and when it was saved.
    announced: Option<(u64, Instant)>,
    /// The last part that had any, after a few that were longer than all which followed them. Another file may lie in one.
    pub long_parts: Vec<LongPart>,
}

#[derive(Clone)]
pub struct LongPart {
    pub bytes: Range<u64>,
    /// When a look first found any of them. `None` if only their cursor has remembered them.
    pub seen_at: Option<Instant>,
}

#[derive(Clone)]
pub enum ToSave {
    /// Whatever is new in it.
    Bytes,
    /// It is a database.
    Snapshot(Snapshot),
    /// Its cursor is that of what it was before it changed. That must have its present name first.
    OnlyItsName,
    /// Its file has gone, and these are the bytes that it had after what is saved.
    Remnant {
        bytes: Bytes,
        to: Fingerprint,
        is_torn: bool,
    },
    /// No bytes: it is a database's side file, which an earlier build saved.
    Emptiness,
    Nothing,
}

/// What is kept of a file while its cursor rests.
#[derive(Clone, Copy)]
pub struct Stillness {
    stamp_digest: u64,
    pub since: Instant,
    /// As in [`Found`], in nanoseconds.
    compared_at: Option<NonZero<u64>>,
    is_unchecked: bool,
    has_rows: bool,
    /// Whether something is to be done with it once it is finished.
    awaits_finish: bool,
    pub has_unended_row: bool,
}

impl Stillness {
    /// Its time is kept as a count from `epoch`. They are never all zero.
    pub fn to_words(self, epoch: Instant) -> [u64; 4] {
        let is_before = self.since < epoch;
        let apart = self.since.max(epoch) - self.since.min(epoch);
        let flags =
            [true, is_before, self.is_unchecked, self.has_rows, self.awaits_finish, self.has_unended_row];
        [
            flags.into_iter().rfold(0, |bits, flag| bits << 1 | u64::from(flag)),
            self.stamp_digest,
            apart.as_nanos().try_into().unwrap_or(u64::MAX),
            self.compared_at.map_or(0, NonZero::get),
        ]
    }

    pub fn from_words(
        [flags, stamp_digest, apart_ns, compared_at]: [u64; 4],
        epoch: Instant,
    ) -> Option<Self> {
        let [is_some, is_before, is_unchecked, has_rows, awaits_finish, has_unended_row] =
            std::array::from_fn(|bit| flags >> bit & 1 == 1);
        let (apart, compared_at) = (Duration::from_nanos(apart_ns), NonZero::new(compared_at));
        let since = if is_before { epoch.checked_sub(apart) } else { epoch.checked_add(apart) }?;
        is_some.then_some(Self {
            stamp_digest,
            since,
            compared_at,
            is_unchecked,
            has_rows,
            awaits_finish,
            has_unended_row,
        })
    }

    /// The file as the last scan would have left it, if it has not changed.
    pub fn recall(&self, stamp: Stamp, now: Instant, finished_after: Duration) -> Option<Found> {
        let compared_at = self.compared_at.map(|ns| Duration::from_nanos(ns.get()));
        (self.stamp_digest == stamp.digest()).then(|| Found {
            since: self.since,
            still_for: now - self.since,
            compared_at,
            last_compared: compared_at.map(|after| self.since + after),
            unsaved_since: self.awaits_finish.then_some(self.since),
            has_rows: self.has_rows,
            ..Found::new(stamp, None, now, finished_after)
        })
    }

    /// Whether there is still nothing to do for a file that has been recalled.
    pub fn lasts(&self, found: &Found) -> bool {
        !(found.is_due(self.is_unchecked) || self.awaits_finish && found.is_finished())
    }
}

impl Found {
    /// `None` unless there is nothing to do for it until it changes, is finished, or is to be compared.
    pub fn stillness(&self, is_unchecked: bool, awaits_finish: bool) -> Option<Stillness> {
        let compared_at = self.compared_at.map(|at| at.as_nanos().max(1));
        let compared_at = compared_at.and_then(|ns| NonZero::new(ns.try_into().ok()?));
        let (stamp_digest, since) = (self.stamp.digest(), self.since);
        let stillness = Stillness {
            stamp_digest,
            since,
            compared_at,
            is_unchecked,
            has_rows: self.has_rows,
            awaits_finish,
            has_unended_row: self.unended_row.as_ref().is_some_and(|row| !row.is_empty()),
        };
        // One that keeps changing with nothing saved must come to be overdue.
        let has_waited_longer = self.unsaved_since.is_some_and(|unsaved| unsaved < since);
        (self.holds_still() && !has_waited_longer && stillness.lasts(self)).then_some(stillness)
    }

    /// A file as this scan finds it, given how the last one did.
    pub fn new(stamp: Stamp, before: Option<&Self>, now: Instant, finished_after: Duration) -> Self {
        let unchanged = before.filter(|before| before.stamp == stamp);
        let (since, compared_at) = unchanged.map_or((now, None), |before| (before.since, before.compared_at));
        let still_for = now - since;
        let unsaved_since = before.and_then(|before| before.unsaved_since);
        let mut overdue_scans = before.map_or(0, |before| before.overdue_scans);
        if overdue_scans > 0 || unsaved_since.is_some_and(|since| now - since >= finished_after) {
            overdue_scans = overdue_scans.saturating_add(1);
        }
        Self {
            stamp,
            has_rows: before.is_some_and(|before| before.has_rows),
            is_database: false,
            is_refused: false,
            was_doubted: unchanged.is_some_and(|before| before.was_doubted),
            number: None,
            to_save: ToSave::Nothing,
            departed: None,
            was_put_off: before.is_some_and(|before| before.was_put_off),
            is_in_doubt: before.is_some_and(|before| before.is_in_doubt),
            since,
            still_for,
            compared_at,
            last_compared: before.and_then(|before| before.last_compared),
            finished_after,
            has_its_turn: false,
            is_in_memory: before.is_some_and(|before| before.is_in_memory),
            has_changed: before.is_some_and(|before| before.has_changed || before.stamp != stamp),
            now,
            unsaved_since: unsaved_since.or(Some(now)),
            overdue_scans,
            awaits_ending: false,
            unended_row: None,
            announced: before.and_then(|before| before.announced),
            long_parts: before.map(|before| before.long_parts.clone()).unwrap_or_default(),
        }
    }

    /// Whether it may have something to save, and this scan has saved none of that.
    pub fn is_waiting(&self) -> bool {
        self.unsaved_since.is_some()
    }

    /// Whether that has lasted for more than a moment.
    pub fn has_waited(&self) -> bool {
        self.unsaved_since.is_some_and(|since| self.now - since >= SETTLING)
    }

    /// Whether it has been waited for long enough, and is to be saved as it is.
    pub fn is_overdue(&self) -> bool {
        self.overdue_scans > 0
    }

    /// Whether it changes so fast that even that fails.
    pub fn is_elusive(&self) -> bool {
        self.overdue_scans >= ATTEMPTS && !self.holds_still()
    }

    /// Counts the time for which it had its stamp before this run first found it.
    pub fn note_still_before(&mut self, earlier: Duration) {
        if let Some(since) =
            self.now.checked_sub(earlier).filter(|_| !self.holds_still() && self.compared_at.is_none())
        {
            (self.since, self.still_for) = (since, earlier);
        }
    }

    /// Notes that its bytes have changed, though its stamp has not.
    pub fn note_unstamped_change(&mut self) {
        (self.since, self.still_for, self.compared_at) = (self.now, Duration::ZERO, None);
    }

    /// Whether it is a long log that has changed since it was last compared whole.
    pub fn wants_a_turn(&self) -> bool {
        self.has_rows && !self.is_short() && self.has_changed && self.compared_at.is_none()
    }

    pub fn make_overdue(&mut self) {
        self.overdue_scans = 1;
    }

    /// Notes that it has nothing to save, or that some of it has just been saved.
    pub fn note_progress(&mut self) {
        (self.unsaved_since, self.overdue_scans) = (None, 0);
    }

    pub fn note_saved(&mut self, piece: &Piece) {
        self.note_progress();
        self.announced = (piece.size() == 0).then_some((piece.number, self.now));
        if piece.size() > 0 {
            self.long_parts.retain(|LongPart { bytes: it, .. }| {
                it.start > 0 && it.end <= piece.from.len && it.end.saturating_sub(it.start) > piece.size()
            });
            self.long_parts.drain(..self.long_parts.len().saturating_sub(MAX_LONG_PARTS));
            let seen_at = piece.waiting_since.or(Some(self.now));
            self.long_parts.push(LongPart { bytes: piece.from.len..piece.to.len, seen_at });
        }
    }

    /// Whether a part with no bytes may be saved now. A file that is rewritten with the same bytes at every scan
    /// must not cost the radio a part each time.
    pub fn may_announce(&self) -> bool {
        self.announced
            .is_none_or(|(number, at)| Some(number) != self.number || self.now - at >= self.finished_after)
    }

    /// Whether this scan found it as the one before did.
    pub fn holds_still(&self) -> bool {
        !self.still_for.is_zero()
    }

    pub fn still_for(&self) -> Duration {
        self.still_for
    }

    pub fn is_finished(&self) -> bool {
        self.holds_still() && self.still_for >= self.finished_after
    }

    /// Whether it has been still for too long to be in the midst of being written again.
    pub fn has_paused(&self) -> bool {
        self.still_for >= SETTLING
    }

    /// Whether it has been still for so long that comparing it now settles the matter.
    pub fn is_settled(&self) -> bool {
        self.is_finished() && self.still_for >= SETTLING
    }

    /// Whether it is worth reading whole, now that it may have changed.
    pub fn is_worth_comparing(&self) -> bool {
        let is_stale = self.last_compared.is_none_or(|at| self.now - at >= self.finished_after);
        self.is_short()
            || self.is_in_doubt
            || if self.has_rows {
                self.is_finished() || is_stale || self.has_its_turn
            } else {
                self.holds_still() || self.is_overdue()
            }
    }

    /// Whether it is to be compared, though its stamp is its cursor's.
    pub fn is_due(&self, is_unchecked: bool) -> bool {
        if self.is_in_doubt && !self.is_database {
            return true;
        }
        let Some(last) = self.compared_at else { return is_unchecked && self.is_worth_comparing() };
        let has_passed = |wait: Duration| last < wait && wait <= self.still_for;
        let is_watched_on =
            (self.is_short() || self.is_in_memory) && last >= self.finished_after.max(SETTLING);
        let is_due = has_passed(SETTLING)
            || has_passed(self.finished_after)
            || is_watched_on && has_passed(last * BACKOFF);
        is_due && self.is_worth_comparing()
    }

    pub fn note_compared(&mut self) {
        (self.compared_at, self.last_compared) = (Some(self.still_for), Some(self.now));
        self.is_in_doubt = false;
    }

    pub fn was_compared_since(&self, time: Instant) -> bool {
        self.last_compared >= Some(time)
    }

    /// Whether it was compared so long after it got its stamp that any later write has changed that.
    pub fn was_compared_at_rest(&self) -> bool {
        self.compared_at >= Some(SETTLING)
    }

    /// See [`Self::is_waiting`].
    pub fn waiting_since(&self) -> Option<Instant> {
        self.unsaved_since
    }

    pub fn is_short(&self) -> bool {
        self.stamp.len <= SHORT_BYTES
    }
}
