//! What a new file is to the last one of its name.
//!
//! A name reads as its latest file, so the rows of the one before drop out of it. That is right if the logger
//! replaced the file. If the watcher deleted it, the logger may have meant to append, so the new file *continues*
//! it, and is kept until the logger shows what it does. [The join](super::joins) may be in doubt until then. And if
//! nobody saw what happened, it may have been a power cut or another card. The new file is then *unvouched*, and
//! a reader that finds rows missing from it says so. A file that takes a name from rows that the watcher deleted
//! says [more than that](super::takeover).

use std::fs::File;
use std::io;
use std::time::Duration;

use blindmesh_seal::Mark;
use minicbor::{Decode, Encode};

use super::cursors::{Cursor, Origin};
use super::ending::Ending;
use super::files::{self, Stamp};
use super::fingerprint::Fingerprint;
use super::joins::Join;

/// A thief could check guesses at fewer bytes than this, so no hash of so few outlives their file.
pub const UNGUESSABLE_BYTES: u64 = 4096;

/// A finished file is kept for no longer than this to see what its logger does next.
const LONGEST_STAY: Duration = Duration::from_secs(14 * 86_400);

/// The deleted files that a file continues. A reader finds their bytes before its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Earlier {
    #[n(0)]
    pub len: u64,
    #[n(1)]
    pub mark: Mark,
    /// Whether they end in a part of the first format.
    #[n(2)]
    is_unmarked: bool,
    /// Whether some of them may still be only in the outbox.
    #[n(3)]
    pub may_be_unsent: bool,
    #[cbor(n(4), default)]
    pub join: Join,
    /// Whether the file was last started over only for what could not be read just then.
    #[cbor(n(5), default)]
    is_only_held_up: bool,
    /// The position after their last part, if that was not known to be replicated.
    #[n(6)]
    unsent_until: Option<u64>,
    /// How their rows ended, until the file has a row to compare with that.
    #[n(7)]
    pub ending: Option<Ending>,
    /// A hash of their start, if the file was too short at first to compare with that, and until it is not.
    #[n(8)]
    pub head: Option<u64>,
}

/// What the logger has been seen to do under a name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Habit {
    #[default]
    #[n(0)]
    Unknown,
    /// It has added whole rows to this file, or to one that this goes on from or may have been cut from.
    #[n(1)]
    Appends,
    /// It put this file in the place of one to which it had added nothing, as it does with a file of its state.
    #[n(2)]
    Rewrites,
}

/// What the logger does under a name once its file is finished. After a deletion, appending and replacing look alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub enum Pauses {
    #[default]
    #[n(0)]
    Unknown,
    /// It made this file so many milliseconds after it had written the last, and so may be back after as long again.
    #[n(1)]
    Returns(#[n(0)] u64),
    /// It has added to a finished file.
    #[n(2)]
    Resumes,
}

impl Earlier {
    pub fn is_possible(&self) -> bool {
        self.len < 1 << 61
    }

    /// Whether parts of the first format end at this offset of a file that follows these.
    pub fn is_unmarked_up_to(&self, offset: u64, origin: Origin) -> bool {
        if offset == 0 { self.is_unmarked } else { origin == Origin::Unmarked(offset) }
    }
}

impl Cursor {
    /// Whether the deleted files that it continues may have rotted. Going on would leave a gap for ever.
    pub fn has_lost_its_start(&self) -> bool {
        self.origin == Origin::Lost && self.earlier.may_be_unsent && !self.earlier.is_only_held_up
    }

    /// Whether its name reads as rows that the watcher deleted. No logger can have meant to replace those.
    pub fn has_deleted_rows(&self) -> bool {
        self.is_deleted || self.earlier.len > 0
    }

    /// Whether the next file of its name may have been meant to go on from it.
    pub fn is_log(&self, name: &str) -> bool {
        (files::has_lines(name) || self.habit == Habit::Appends) && self.origin != Origin::Gzipped
    }

    /// Whether the outbox may have the only copy of some rows of its name.
    pub fn has_unsent_deleted_rows(&self) -> bool {
        self.is_deleted || self.earlier.may_be_unsent
    }

    /// Has the whole file saved again. What was saved still serves to recognise it.
    pub fn start_over(&mut self) {
        (self.origin, self.is_announced, self.unsent_until, self.held) = (Origin::Lost, false, None, None);
        self.earlier.is_only_held_up = false;
        self.tell_takeover_again();
    }

    /// The same, for parts that may yet be read. The rows of deleted files stay in the name, and under suspicion.
    pub fn start_over_for_now(&mut self) {
        if !self.has_unsent_deleted_rows() {
            self.start_over();
        } else if !self.is_deleted && !self.has_lost_its_start() {
            (self.origin, self.is_announced, self.held) = (Origin::Lost, false, None);
            self.earlier.is_only_held_up = true;
            self.tell_takeover_again();
        }
    }

    /// The same, for an outbox that lacks its last part. The rows of deleted files stay if it `has` the position after them.
    pub fn start_over_after(&mut self, has: impl Fn(u64) -> bool) {
        let may_stay = self.earlier.may_be_unsent && !self.is_deleted && !self.has_lost_its_start();
        let kept_until = self.earlier.unsent_until.filter(|&end| may_stay && has(end));
        self.start_over();
        (self.unsent_until, self.earlier.is_only_held_up) = (kept_until, kept_until.is_some());
    }

    pub fn firm_ending(&self) -> Option<Ending> {
        self.ending.filter(Ending::is_firm)
    }

    /// Whether a file of this length has the time of this short, deleted one's last row in the same place. It is then a
    /// copy, or was begun again, and to continue this one would repeat rows. A reader tells which by the bytes.
    pub fn is_retold_by(&self, file: &File, len: u64) -> bool {
        let is_all_and_unhashed = self.earlier.len == 0 && self.saved.len < UNGUESSABLE_BYTES;
        // A file of state may number its few rows, and is as long each time.
        let ending = if len > self.saved.len { self.ending } else { self.firm_ending() };
        self.is_deleted
            && is_all_and_unhashed
            && ending.is_some()
            && ending == Ending::of(file, self.saved.len)
    }

    /// The cursor of the next file of its name, if that is to continue this one.
    pub fn continued_by(&self, next: &Self, name: &str, file: &File) -> io::Result<Option<Self>> {
        // With no hash of a short file, only its time hints that this is a copy of it.
        let may_be_copy = next.stamp.len == self.stamp.len && !next.stamp.was_written_since(self.stamp);
        let would_have_stayed = self.is_deleted && !self.is_taken_away;
        if !would_have_stayed || self.origin == Origin::Lost || self.habit == Habit::Rewrites || may_be_copy {
            return Ok(None);
        }
        if files::has_binary_end(name, file, next.stamp.len)? {
            return Ok(None);
        }
        let earlier = Earlier {
            len: self.earlier.len.saturating_add(self.saved.len),
            mark: self.mark,
            is_unmarked: self.earlier.is_unmarked_up_to(self.saved.len, self.origin),
            may_be_unsent: self.unsent_until.is_some(),
            join: self.join_with(name, file, next.stamp.len)?,
            is_only_held_up: false,
            unsent_until: self.unsent_until,
            head: self.head.or(self.earlier.head).filter(|_| next.stamp.len < UNGUESSABLE_BYTES),
            // No logger begins one day's file again, so a count that falls in it is only a restart's.
            ending: if self.is_a_days_log_of(name, file)? {
                None
            } else {
                self.firm_ending().or(self.earlier.ending)
            },
        };
        let &Self {
            mark, unsent_from, unsent_until, has_overwritten, takeover, takeover_at, has_grown, ..
        } = self;
        let pauses = if self.pauses == Pauses::Resumes { Pauses::Resumes } else { next.pauses };
        let habit = Habit::Appends;
        let mut continued = Self {
            earlier,
            mark,
            unsent_from,
            unsent_until,
            habit,
            pauses,
            has_overwritten,
            takeover,
            takeover_at,
            has_grown,
            ..next.clone()
        };
        continued.judge_first_row(file, next.pauses)?;
        Ok(Some(continued))
    }

    /// Those of a file that is made in its place.
    pub fn pauses_of_next(&self, stamp: Stamp) -> Pauses {
        Pauses::Returns(stamp.written_after(self.stamp).as_millis().try_into().unwrap_or(u64::MAX))
    }

    /// For how long after its last write the file is kept, though it is finished.
    pub fn stay(&self) -> Duration {
        match self.pauses {
            Pauses::Returns(pause_ms) => Duration::from_millis(pause_ms.saturating_mul(2)).min(LONGEST_STAY),
            Pauses::Unknown | Pauses::Resumes => Duration::ZERO,
        }
    }

    /// Whether the file that has taken its name may be an accident's work, and not the logger's.
    pub fn may_be_cut_to(&self, file: &File, stamp: Stamp, was_seen_to_go: bool) -> io::Result<bool> {
        let is_shorter = stamp.len < self.saved.len;
        Ok(match self.habit {
            _ if self.is_deleted || self.has_lost_its_start() => true,
            Habit::Rewrites => false,
            // A logger that has a power cut of its own, or whose old card is put back, does so in plain view.
            _ if was_seen_to_go => {
                let is_older = self.habit == Habit::Appends && stamp.written_ns() < self.stamp.written_ns();
                is_shorter && (is_older || self.head.is_some() && self.head == head_of(file)?)
            }
            Habit::Appends => true,
            Habit::Unknown => is_shorter || self.saved.len >= UNGUESSABLE_BYTES,
        })
    }

    /// Whether its logger has emptied it, though no scan may have seen that.
    pub fn is_emptied_to(&self, file: &File, stamp: Stamp) -> io::Result<bool> {
        let Some(opening) = self.opening.filter(|_| !self.is_deleted) else { return Ok(false) };
        // A logger may have a supply of its own, and a power cut of its own.
        Ok(opening.is_emptied_in(file, stamp, self.stamp)?
            && (self.has_overwritten || opening.is_replaced_in(file)?))
    }

    /// That of the file which replaces it.
    pub fn next_habit(&self, may_be_cut: bool) -> Habit {
        match self.habit {
            Habit::Appends if may_be_cut => Habit::Appends,
            Habit::Appends => Habit::Unknown,
            Habit::Unknown | Habit::Rewrites => Habit::Rewrites,
        }
    }

    /// Drops what would let a thief check guesses at a short file that is gone.
    pub fn forget_short_contents(&mut self) {
        (self.held, self.opening) = (None, None);
        if self.saved.len < UNGUESSABLE_BYTES {
            self.saved = self.saved.blanked();
        }
    }
}

/// A hash of a file's start, unless it is too short.
pub fn head_of(file: &File) -> io::Result<Option<u64>> {
    Ok(Fingerprint::EMPTY.extend(file, UNGUESSABLE_BYTES)?.map(|head| head.digest(&[0; 32])))
}
