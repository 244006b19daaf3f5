//! What a file that takes a name is to the one that had it. This is the only place that decides.
//!
//! A file is a *log* if the gateway has seen it grow or be rotated, if it has rows of several times, or 4 kB of any, or if it
//! followed a log. A log stays listed, unless it was written whole, and the new file has its last records and is about as long,
//! as a rolling window is. Any other file is taken for overwritten, and becomes an earlier version. But a file that was moved
//! out, missing at a look or left empty was not overwritten, and stays. Where the two files may share records, the gateway says
//! that it does not know, and a reader compares them.
//!
//! These are guesses, so a listing warns of each name under which one has hidden a file. Do not add to them.

use std::cmp::Ordering;
use std::io;

use blindmesh_node::RowTime;
use blindmesh_seal::{Displaces, Lineage};

use super::closings::has_grown_within;
use super::cursors::{Cursor, LONG_BYTES, Origin};
use super::database::{count_of_commits, is_database};
use super::files::Stamp;
use super::landmarks::{Landmarks, Likeness, Rows, any_line, hash_words};
use super::policy::Kind;
use super::source::Source;
use super::tables::{Fate, Tables};

/// The file that takes the name, and what was seen of the change.
pub struct Successor<'a> {
    pub file: &'a Source,
    /// What it reads as, if it is a database.
    pub snapshot: &'a Source,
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
    /// Whether the new file is the same database, with no commit taken back, or the same document.
    pub is_sure: bool,
    /// Whether it is the same document, and that has grown.
    pub has_grown: bool,
}

impl Verdict {
    /// That of the new file, if it overwrites the one with this number.
    pub fn lineage(self, number: u64, old: &Cursor) -> Option<Lineage> {
        let so_far = old.lineage.filter(|_| old.displaces() == Displaces::Version);
        let Lineage { first, is_sure } = so_far.unwrap_or(Lineage { first: number, is_sure: true });
        (self.displaces == Displaces::Version).then_some(Lineage { first, is_sure: is_sure && self.is_sure })
    }
}

impl Cursor {
    pub fn is_log(&self) -> bool {
        let has_many_rows = self.saved.len >= LONG_BYTES && self.rows().is_some_and(Rows::are_several);
        let has_several_times = self.rows().is_some_and(|it| it.is_a_series && it.time != RowTime::None);
        self.has_grown || self.is_rotated || self.follows_a_log || has_many_rows || has_several_times
    }

    /// Whether a file of this length lacks more of its rows than a rolling window drops at once.
    fn is_far_longer_than(&self, len: u64) -> bool {
        self.rows().is_some() && len < self.saved.len - self.saved.len / 4
    }
}

pub fn judge(old: &Cursor, new: &Successor) -> io::Result<Verdict> {
    let is_expected = new.is_in_sight || old.displaces() == Displaces::Version;
    let likeness =
        old.landmarks.map_or(Ok(Likeness::Nothing), |it| it.compare(new.file, new.stamp.len, is_expected))?;
    let is_in_its_place =
        !old.is_gone && !new.has_moved_the_old && old.offered.is_none() && old.has_parts_of_its_own();
    if is_in_its_place && has_grown_within(old.saved, new.file, new.stamp.len)? {
        return Ok(Verdict {
            displaces: after(old, Displaces::Version),
            likeness,
            is_sure: true,
            has_grown: true,
        });
    }
    if is_in_its_place && likeness == Likeness::HasItsEnd && is_saved_again(old, new)? {
        let (displaces, has_grown) = (after(old, Displaces::Version), old.has_grown);
        return Ok(Verdict { displaces, likeness, is_sure: true, has_grown });
    }
    let of_databases = of_databases(old, new)?;
    let is_sure = of_databases == Some(Database::Same);
    let verdict = |displaces| Ok(Verdict { displaces, likeness, is_sure, has_grown: false });
    let displaces = match new.declared {
        Some(Kind::Overwritten) => return verdict(Displaces::Version),
        _ if old.is_overwritten && new.stamp.is_of_the_same_file(old.stamp) => {
            return verdict(if old.has_grown { Displaces::Unknown } else { Displaces::Version });
        }
        _ if old.is_gone || old.origin == Origin::Repeat => Displaces::Unknown,
        _ if of_databases == Some(Database::Another) => Displaces::Unknown,
        _ if of_databases.is_some() => Displaces::Version,
        _ => by_what_was_seen(old, new, likeness)?,
    };
    let was_added_to = old.has_grown && !old.inherits_growth && !is_sure;
    // An earlier build may have joined deleted files to this one. No logger can have meant to overwrite those.
    let must_stay = new.declared == Some(Kind::Log) || was_added_to || old.earlier.len > 0;
    let displaces = match displaces {
        Displaces::Version if must_stay => staying(likeness),
        // A crash hid how much of it was saved, so it may be just the start of the new one.
        Displaces::Log if old.offered.is_some() => Displaces::Unknown,
        Displaces::Log if may_be_written_again(old, new) => Displaces::Unknown,
        Displaces::Log if may_be_an_old_copy(old, new) => Displaces::Unknown,
        displaces => displaces,
    };
    verdict(after(old, displaces))
}

/// Whether the new file begins with every row of the old, with other separators, quotes or endings. So it is with
/// a recording that was given its header and put away.
fn is_saved_again(old: &Cursor, new: &Successor) -> io::Result<bool> {
    let rows = old.contents.filter(|it| {
        if it.are_rows {
            it.end >= old.stamp.len.max(old.saved.len)
        } else {
            old.has_grown && old.is_rotated && !new.is_log
        }
    });
    let Some(rows) = rows.filter(|_| new.declared != Some(Kind::Log)) else { return Ok(false) };
    // A file with the very same bytes is here only if something shows it to be another.
    Ok(rows.begin(new.file)? && !old.saved.matches_all(new.file)?)
}

/// What a database is to the one that had its name.
#[derive(Clone, Copy, PartialEq)]
enum Database {
    Same,
    LikelyTheSame,
    Another,
}

/// `None` unless a database has overwritten one. A copy over a database keeps its inode, so their rows must tell.
fn of_databases(old: &Cursor, new: &Successor) -> io::Result<Option<Database>> {
    let commits = match old.landmarks {
        Some(Landmarks::Database(commits)) => commits,
        None => None,
        Some(_) => return Ok(None),
    };
    if new.has_moved_the_old || !is_database(new.file)? {
        return Ok(None);
    }
    let is_itself = new.stamp.is_of_the_same_file(old.stamp) || new.stamp.was_born_with(old.stamp);
    let count = count_of_commits(new.snapshot)?.zip(commits).map(|(now, before)| now.cmp(&before));
    let (has_more_commits, is_open) =
        (count == Some(Ordering::Greater), new.file.has_a_writer() == Some(true));
    let is_live = is_itself && (has_more_commits || is_open);
    let fate = match &old.tables {
        Some(tables) => Tables::of(new.snapshot, Some(tables))?.map(|(_, fate)| fate),
        None => None,
    };
    let is_a_later_copy =
        has_more_commits && (new.is_in_sight || fate == Some(Fate::GoOn)) || old.landmarks.is_none();
    Ok(Some(match fate {
        Some(Fate::Kept) => Database::Same,
        _ if count == Some(Ordering::Less) => Database::Another,
        // Its journal went with it, so a writer that died may have left any of its pages half changed.
        _ if count.is_some() && new.file.stat()?.links == 0 => Database::Another,
        Some(Fate::Gone { was_a_log }) if was_a_log || !is_live => Database::Another,
        _ if !is_itself && is_a_later_copy && new.stamp.len >= old.saved.len => Database::LikelyTheSame,
        _ if !is_itself => Database::Another,
        // A logger that keeps its lock counts only its first commit.
        Some(Fate::GoOn) if count == Some(Ordering::Equal) && !is_open => Database::LikelyTheSame,
        Some(_) if count == Some(Ordering::Equal) && !is_open => Database::Another,
        Some(Fate::GoOn) => Database::Same,
        Some(Fate::Edited) if is_live => Database::Same,
        Some(_) => Database::LikelyTheSame,
        // An earlier build kept nothing of its rows.
        None if count.is_some() || new.stamp.len >= old.stamp.len - old.stamp.len / 4 => Database::Same,
        None => Database::Another,
    }))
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
        let is_trimmed = old.is_log() && (old.is_far_longer_than(new.stamp.len) || lacks_much_of(old, new)?);
        return Ok(if new.is_log || is_trimmed { Displaces::Unknown } else { Displaces::Version });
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
    // What the two begin with may be only a header.
    let of_its_rows = || old.rows().map_or(Ok(likeness), |it| it.find_last_in(new.file, new.stamp.len));
    if likeness == Likeness::HasSome
        && !(has_lost_records || may_be_cut_back || may_be_another_day)
        && of_its_rows()? != Likeness::Nothing
    {
        return Ok(Displaces::Version);
    }
    // Another card has other pictures under the same names.
    let is_substantial = old.saved.len >= LONG_BYTES || old.rows().is_some_and(|it| it.is_a_series);
    let may_be_another_cards = !new.is_in_sight && is_substantial && old.displaces() != Displaces::Version;
    let is_numbered = old.rows().map_or(Ok(false), |it| it.are_numbered_unlike(new.file, new.stamp.len))?;
    Ok(match old.landmarks {
        // An earlier build kept nothing by which to tell a log.
        None if old.saved.len > 0 && !old.is_overwritten => Displaces::Unknown,
        _ if !(old.is_log() || new.is_log || is_numbered || may_be_another_cards) => Displaces::Version,
        Some(_) => staying(likeness),
        None => Displaces::Unknown,
    })
}

/// Whether the new file has the old one's last row so early that it lacks most of the others, or a large share of a long table.
fn lacks_much_of(old: &Cursor, new: &Successor) -> io::Result<bool> {
    let Some(rows) = old.rows().filter(|it| it.time == RowTime::Date) else { return Ok(false) };
    let (mut kept, len) = (0, old.saved.len);
    any_line(new.file, 0..new.stamp.len, |line, end| {
        kept = end;
        hash_words(line, rows.words) == rows.last_row()
    })?;
    Ok(kept < len / 4 || old.is_far_longer_than(kept) && len - kept >= LONG_BYTES)
}

/// A card that is put back may bring a file that was rotated away long ago, of which no cursor is left.
fn may_be_an_old_copy(old: &Cursor, new: &Successor) -> bool {
    let can_be_told = old.rows().is_some_and(|it| it.time == RowTime::Date);
    let is_another_cards = !new.is_in_sight && (can_be_told || !new.stamp.is_of_the_same_file(old.stamp));
    !new.is_log && (is_another_cards || new.stamp.written_ns() < old.stamp.written_ns())
}

/// Whether the new file has been begun in the old one's inode, and may yet get the same rows.
fn may_be_written_again(old: &Cursor, new: &Successor) -> bool {
    new.stamp.is_of_the_same_file(old.stamp) && new.file.has_a_writer() != Some(false)
}

fn staying(likeness: Likeness) -> Displaces {
    if likeness == Likeness::Nothing { Displaces::Log } else { Displaces::Unknown }
}

/// A label speaks of the last file that was saved under its name. If none of the old file's parts may have had that
/// name, the word must be true of the file before it too.
fn after(old: &Cursor, displaces: Displaces) -> Displaces {
    if !old.is_arriving || old.displaces() == displaces { displaces } else { Displaces::Unknown }
}
