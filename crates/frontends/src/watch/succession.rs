//! What a file that takes a name is to the one that had it. This is the only place that decides.
//!
//! A file is a *log* if the gateway has seen it grow or be rotated, if it has rows of several times, or 4 kB of any, or if it
//! followed a log. A log stays listed, unless the new file has its last records and is about as long, as a rolling window or
//! a corrected copy is. Any other
//! file was overwritten, and becomes an earlier version. But a file that was moved out, missing at a look or left empty was not
//! overwritten, and stays. Where the two files may share records, the gateway says that it does not know, and a reader
//! compares them.

use std::io;

use blindmesh_node::RowTime;
use blindmesh_seal::Displaces;

use super::cursors::{Cursor, LONG_BYTES, Origin};
use super::database::{count_of_commits, is_database};
use super::files::Stamp;
use super::landmarks::{Landmarks, Likeness, Rows};
use super::policy::Kind;
use super::source::Source;

/// The file that takes the name, and what was seen of the change.
pub struct Successor<'a> {
    pub file: &'a Source,
    pub stamp: Stamp,
    /// What the settings say of the name.
    pub declared: Option<Kind>,
    /// Whether it is a log already, from another name.
    pub is_log: bool,
    /// Whether the old file still exists, under some other name.
    pub has_moved_the_old: bool,
    /// Whether the last look saw the old file, and on the same card.
    pub is_in_sight: bool,
}

#[derive(Clone, Copy)]
pub struct Verdict {
    pub displaces: Displaces,
    pub likeness: Likeness,
}

impl Cursor {
    pub fn is_log(&self) -> bool {
        let has_many_rows = self.saved.len >= LONG_BYTES && self.rows().is_some_and(Rows::are_several);
        let has_several_times = self.rows().is_some_and(|it| it.is_a_series && it.time != RowTime::None);
        self.has_grown || self.is_rotated || self.follows_a_log || has_many_rows || has_several_times
    }

    /// Whether a file of this length lacks more of its rows than a rolling window drops at once.
    pub fn is_far_longer_than(&self, len: u64) -> bool {
        self.rows().is_some() && len < self.saved.len - self.saved.len / 4
    }
}

pub fn judge(old: &Cursor, new: &Successor) -> io::Result<Verdict> {
    let is_expected = new.is_in_sight || old.displaces() == Displaces::Version;
    let likeness =
        old.landmarks.map_or(Ok(Likeness::Nothing), |it| it.compare(new.file, new.stamp.len, is_expected))?;
    let displaces = match new.declared {
        Some(Kind::Overwritten) => return Ok(Verdict { displaces: Displaces::Version, likeness }),
        _ if old.is_overwritten && new.stamp.is_of_the_same_file(old.stamp) => {
            return Ok(Verdict { displaces: Displaces::Version, likeness });
        }
        _ if old.is_gone || old.origin == Origin::Repeat => Displaces::Unknown,
        _ => by_what_was_seen(old, new, likeness)?,
    };
    // An earlier build may have joined deleted files to this one. No logger can have meant to overwrite those.
    let must_stay = new.declared == Some(Kind::Log) || old.earlier.len > 0;
    let displaces = match displaces {
        Displaces::Version if must_stay => staying(likeness),
        // A crash hid how much of it was saved, so it may be just the start of the new one.
        Displaces::Log if old.offered.is_some() => Displaces::Unknown,
        Displaces::Log if may_be_an_old_copy(old, new) => Displaces::Unknown,
        displaces => displaces,
    };
    Ok(Verdict { displaces: after(old, displaces), likeness })
}

fn by_what_was_seen(old: &Cursor, new: &Successor, likeness: Likeness) -> io::Result<Displaces> {
    if !new.is_in_sight && old.fits_any_log() && old.is_start_of(new.file, true)? {
        return Ok(Displaces::Unknown);
    }
    let is_shorter = new.stamp.len < old.saved.len;
    if new.has_moved_the_old || new.stamp.len == 0 {
        return Ok(staying(likeness));
    }
    if likeness == Likeness::HasItsEnd {
        // The logs of one rotation may all end alike.
        let is_trimmed = old.is_log() && old.is_far_longer_than(new.stamp.len);
        return Ok(if new.is_log || is_trimmed { Displaces::Unknown } else { Displaces::Version });
    }
    if matches!(old.landmarks, Some(Landmarks::Database(_)) | None) && is_database(new.file)? {
        // A commit can change any page, so there are no last records to look for.
        let is_a_later_copy = match old.landmarks {
            Some(Landmarks::Database(commits)) => commits.is_some() && count_of_commits(new.file)? > commits,
            _ => true,
        };
        let is_itself = new.stamp.is_of_the_same_file(old.stamp) || new.stamp.was_born_with(old.stamp);
        let goes_on = is_itself || is_a_later_copy && !is_shorter;
        return Ok(if goes_on { Displaces::Version } else { Displaces::Unknown });
    }
    // A log of rows that has lost its last ones was cut back, even if it has grown again.
    let may_be_cut_back = old.rows().is_some() && (old.has_grown || !new.is_in_sight);
    let has_lost_records = match old.landmarks.and_then(Landmarks::opening) {
        // A window that has its newest row first drops its last ones.
        Some(opening) if old.rows().is_some() && !opening.is_in(new.file)? => {
            old.is_far_longer_than(new.stamp.len)
        }
        _ => is_shorter,
    };
    let may_be_another_day = old.rows().is_some_and(|it| it.time == RowTime::OfDay);
    if likeness == Likeness::HasSome && !(has_lost_records || may_be_cut_back || may_be_another_day) {
        return Ok(Displaces::Version);
    }
    // Another card has other pictures under the same names.
    let is_substantial = old.saved.len >= LONG_BYTES || old.rows().is_some_and(|it| it.is_a_series);
    let may_be_another_cards = !new.is_in_sight && is_substantial && old.displaces() != Displaces::Version;
    Ok(match old.landmarks {
        _ if !(old.is_log() || new.is_log || may_be_another_cards) => Displaces::Version,
        Some(_) => staying(likeness),
        None => Displaces::Unknown,
    })
}

/// A card that is put back may bring a file that was rotated away long ago, of which no cursor is left.
fn may_be_an_old_copy(old: &Cursor, new: &Successor) -> bool {
    let can_be_told = old.rows().is_some_and(|it| it.time == RowTime::Date);
    let is_another_cards = !new.is_in_sight && (can_be_told || !new.stamp.is_of_the_same_file(old.stamp));
    !new.is_log && (is_another_cards || new.stamp.written_ns() < old.stamp.written_ns())
}

fn staying(likeness: Likeness) -> Displaces {
    if likeness == Likeness::Nothing { Displaces::Log } else { Displaces::Unknown }
}

/// A label speaks of the last file that was saved under its name. If none of the old file's parts may have had that
/// name, the word must be true of the file before it too.
fn after(old: &Cursor, displaces: Displaces) -> Displaces {
    if !old.is_arriving || old.displaces() == displaces { displaces } else { Displaces::Unknown }
}
