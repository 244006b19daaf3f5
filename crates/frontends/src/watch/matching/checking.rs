//! Whether a file is still the one that its cursor has saved some of.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

use blindmesh_node::RowTime;
use blindmesh_platform::files::{Stat, is_in_memory};

use super::Scan;
use crate::watch::cursors::{Cursor, LONG_BYTES, Origin};
use crate::watch::database::{
    Database, Snapshot, count_of_commits, has_a_commit, is_being_made, is_database,
};
use crate::watch::files::Stamp;
use crate::watch::found::{Found, ToSave};
use crate::watch::missed::Missed;
use crate::watch::outline::Outline;
use crate::watch::policy::Kind;
use crate::watch::records::{Shape, is_named_for_rows, is_padding};
use crate::watch::source::Source;
use crate::watch::tables::Tables;

/// The most snapshots that one scan takes, since each is an open file until it is saved.
const MAX_SNAPSHOTS: usize = 32;
const SECTOR_BYTES: u64 = 512;

impl Scan<'_> {
    /// Says true, and leaves `found` nothing to save, if it is too soon to tell.
    pub(super) fn still_fits(&mut self, number: u64, name: &str, found: &mut Found) -> io::Result<bool> {
        let (Some(mut cursor), stamp) = (self.cursors.get(number).cloned(), found.stamp) else {
            return Ok(false);
        };
        let is_as_gzipped =
            cursor.origin == Origin::Gzipped && cursor.is_announced && stamp.len == cursor.saved.len;
        // A file that is made again may have the same bytes, and yet be another.
        let may_recur =
            cursor.saved.len < LONG_BYTES || cursor.may_recur() && stamp.was_written_since(cursor.stamp);
        let is_made_again = cursor.is_gone
            && !stamp.is_surely_of_the_same_file(cursor.stamp)
            && (may_recur || cursor.may_have_a_stuck_time(&self.open(name, found)?, stamp)?);
        let may_be_another_log = cursor.fits_any_log()
            && stamp.len > cursor.stamp.len
            && !stamp.is_of_the_same_file(cursor.stamp)
            && !self.presence.is_in_sight(self.folder, name);
        // A logger that adds to its file in place does not bring the same undated rows back in another.
        let is_begun_again = cursor.may_recur()
            && (stamp.len > cursor.stamp.len || stamp.was_written_since(cursor.stamp))
            && self.handles.has_grown_apart_from(number, stamp)
            && self.presence.is_in_sight(self.folder, name);
        let is_a_database = cursor.snapshot_len.is_some();
        if (is_made_again || is_begun_again && !cursor.is_arriving) && !is_a_database
            || may_be_another_log
            || !cursor.can_go_on() && !is_as_gzipped
        {
            return Ok(false);
        }
        (found.has_rows, found.is_database) = (cursor.rows().is_some(), cursor.snapshot_len.is_some());
        if self.options.policy.kind_of(name) == Some(Kind::Log) && cursor.is_written_again(stamp) {
            // A listing may see a write's time before its bytes.
            found.to_save = ToSave::Nothing;
            return Ok(!found.holds_still()
                && !found.is_overdue()
                && cursor.is_start_of(&self.open(name, found)?, true)?);
        }
        let is_as_before_its_wal = cursor.written_before_its_wal.is_some()
            && cursor.written_before_its_wal == stamp.written_ns()
            && stamp.len == cursor.stamp.len
            && cursor.is_announced
            && !cursor.has_unsaved();
        // Without its write-ahead log, a database is older than its last snapshot.
        if found.is_database
            && (self.sides.has_strays() || is_as_before_its_wal)
            && !self.sides.wals.contains(name)
            && (stamp.is_of_the_same_file(cursor.stamp) || stamp.file.was_born_with(cursor.stamp.file))
            && stamp.written_ns() < cursor.stamp.written_ns()
        {
            return Ok(true);
        }
        if cursor.outline == Some(Outline::Database(None))
            && !self.sides.wals.contains(name)
            && self.database(name, &self.open(name, found)?, found, &cursor)?.has_its_log_elsewhere()?
        {
            cursor.stamp = cursor.stamp.in_doubt();
            self.cursors.update(number, |it| it.stamp = cursor.stamp);
        }
        let needs_a_snapshot =
            cursor.snapshot_len.is_some() && (cursor.has_unsaved() || !cursor.is_announced);
        // A new cursor has the stamp of a file that nothing has looked into.
        let is_new = cursor.is_arriving && cursor.outline.is_none() && cursor.unended.is_none();
        let since_s = cursor
            .still_since_s
            .filter(|&it| cursor.stamp == stamp && !cursor.is_gone && it <= self.uptime_s.end);
        // Both ends of that were rounded down.
        since_s.inspect(|it| {
            found.note_still_before(Duration::from_secs(
                self.uptime_s.start.saturating_sub(*it).saturating_sub(1).into(),
            ))
        });
        let awaits_finish = self.options.delete || cursor.saved.len < stamp.len;
        let still_since_s = since_s.or(awaits_finish.then_some(self.uptime_s.end));
        let is_as_it_was = cursor.stamp == stamp && !is_new && !cursor.is_gone && !cursor.is_overwritten;
        if is_as_it_was && !needs_a_snapshot && !found.is_due(cursor.is_unchecked) {
            // One that was read from its slot does not know its card.
            self.cursors.update(number, |it| (it.stamp, it.still_since_s) = (stamp, still_since_s));
            found.to_save = if cursor.snapshot_len.is_some() { ToSave::Nothing } else { ToSave::Bytes };
            return Ok(true);
        }
        let mut file = self.open(name, found)?;
        if is_being_made(self.folder, name, &file)? && !found.is_finished() {
            found.to_save = ToSave::Nothing;
            return Ok(true);
        }
        let (mut to_save, mut snapshot_len, mut written_before_its_wal) = (ToSave::Bytes, None, None);
        if is_database(&file)? {
            // One who only reads it leaves an empty log, which no checkpoint follows.
            let wal = self.database(name, &file, found, &cursor)?.sides.wal()?;
            if wal.map_or(Ok(false), has_a_commit)? {
                written_before_its_wal =
                    Stamp::of(&file)?.written_ns().filter(|&own| Some(own) < stamp.written_ns());
            }
            found.is_database = true;
            let Some(snapshot) = self.snapshot(number, name, &file, found, &cursor)? else { return Ok(true) };
            (file, snapshot_len) = (snapshot.source.clone(), Some(snapshot.len));
            found.to_save = ToSave::Snapshot(snapshot);
            to_save = found.to_save.clone();
        } else if self.leaves_rows_behind(number, &cursor, &file)?
            || self.has_replaced_its_remnant(number, &cursor, name, &file)?
        {
            return Ok(false);
        } else if !found.has_rows && found.holds_still() {
            // A store through a memory map moves the file's stamp only if its page was clean. If this fails,
            // a later comparison still finds the change.
            let _ = file.with(File::sync_data);
        }
        if is_made_again {
            return Ok(false);
        }
        let has_grown = stamp.is_of_the_same_file(cursor.stamp) && stamp.len > cursor.stamp.len;
        let is_whole = !has_grown || cursor.is_gone || snapshot_len.is_some() || found.is_worth_comparing();
        // Many a format rewrites its header as it grows.
        let opening = cursor.outline.and_then(Outline::opening).filter(|it| !is_whole && it.end > 0);
        if !(opening.map_or(Ok(true), |it| it.is_in(&file))? && cursor.is_start_of(&file, is_whole)?) {
            // What was saved has moved here, and must say so before anything takes its place.
            let has_moved_here = cursor.is_arriving && cursor.is_rotated && cursor.origin != Origin::Lost;
            let is_on_its_way = has_moved_here && !cursor.is_gone && stamp.is_of_the_same_file(cursor.stamp);
            if is_on_its_way {
                found.to_save = ToSave::OnlyItsName;
            }
            return Ok(is_on_its_way);
        }
        if is_whole {
            found.note_compared();
            found.is_in_memory =
                !found.is_short() && self.folder.place(name).run(is_in_memory).unwrap_or(false);
        }
        let outline = match cursor.outline {
            None if cursor.saved.len > 0 => Some(outline_of(&cursor, name, &file, snapshot_len.is_some())?),
            outline => outline,
        };
        let tables = match &cursor.tables {
            None if snapshot_len == Some(cursor.saved.len) => {
                Tables::listing(&file, self.room.folder(), None)?
            }
            tables => tables.clone(),
        };
        // A write that adds nothing must still be the latest under its name, which another disk may have used.
        let is_rewritten = !has_grown
            && snapshot_len.is_none()
            && (stamp.was_written_since(cursor.stamp) || self.has_been_away(name, found, &cursor));
        let has_shrunk = stamp.len < cursor.stamp.len && snapshot_len.is_none();
        let is_checked = is_whole && found.is_settled() && !self.may_be_filled_unseen(name, &file, found)?;
        self.cursors.update(number, |cursor| {
            (cursor.tables, cursor.still_since_s) = (tables, still_since_s);
            (cursor.is_repeated, cursor.written_before_its_wal) = (false, written_before_its_wal);
            if stamp.len != cursor.stamp.len || stamp.was_written_since(cursor.stamp) {
                cursor.seen_at = Some(self.now);
            }
            cursor.is_announced &= !(is_rewritten || has_shrunk || cursor.is_gone);
            (cursor.is_gone, cursor.outline, cursor.snapshot_len) = (false, outline, snapshot_len);
            (cursor.stamp, cursor.is_unchecked) = (stamp, !is_checked);
        });
        found.to_save = to_save;
        Ok(true)
    }

    /// A small logger sets a file aside, and then writes its sectors directly while the card is away. That moves no stamp, so
    /// such a file is compared whenever its card has come back.
    fn may_be_filled_unseen(&self, name: &str, file: &Source, found: &Found) -> io::Result<bool> {
        let len = found.stamp.len;
        Ok(len >= SECTOR_BYTES
            && !found.is_database
            && self.folder.may_be_unmounted(name)
            && (len.is_multiple_of(SECTOR_BYTES)
                || file.read(len - SECTOR_BYTES, SECTOR_BYTES)?.iter().all(is_padding)))
    }

    /// Whether the last change to its folder, while no look saw that, was to give it back its name. A new time of change
    /// is no sign by itself: a `chown` must not make the files of a card that was put back the latest.
    fn has_been_away(&self, name: &str, found: &Found, cursor: &Cursor) -> bool {
        let parent = name.rfind('/').map_or("", |slash| &name[..=slash]);
        found.departed.is_none()
            && found.stamp.is_of_the_same_file(cursor.stamp)
            && found.stamp.changed() != cursor.stamp.changed()
            && !self.presence.is_in_sight(self.folder, name)
            && self.folder.place(parent).run(Stat::at).is_ok_and(|it| found.stamp.has_changed_at(it.written))
    }

    fn database<'a>(
        &self,
        name: &str,
        file: &'a Source,
        found: &Found,
        cursor: &Cursor,
    ) -> io::Result<Database<'a>> {
        let mut sides = self.sides.of(self.folder, found.departed.is_none().then_some(name), file)?;
        sides.may_lack_its_journal = cursor.torn_at.is_some()
            && cursor.torn_at == Stamp::of(file)?.written_ns()
            || self.sides.has_a_stray_journal_for(file)?
                && cursor
                    .saved_commits()
                    .is_none_or(|it| count_of_commits(file).is_ok_and(|now| now == Some(it)));
        Ok(Database {
            file,
            sides,
            saved_commits: cursor.saved_commits(),
            is_long_still: found.is_finished(),
            may_pass_the_lock: found.holds_still() && (!found.was_doubted || found.is_overdue()),
        })
    }

    /// `None` if there is to be none at this scan.
    fn snapshot(
        &mut self,
        number: u64,
        name: &str,
        file: &Source,
        found: &mut Found,
        cursor: &Cursor,
    ) -> io::Result<Option<Snapshot>> {
        if let ToSave::Snapshot(taken) = &found.to_save {
            return Ok(Some(taken.clone()));
        }
        let is_at_rest = found.holds_still() && !self.sides.wals.contains(name);
        if self.snapshots == MAX_SNAPSHOTS
            || self.queue.has_enough_of(name, found)
            || !(is_at_rest || self.allowances.allows_a_snapshot(name) || found.is_overdue())
        {
            return Ok(None);
        }
        self.snapshots += 1;
        let database = self.database(name, file, found, cursor)?;
        let mut snapshot = match database.snapshot(self.room) {
            Err(error) if error.kind() == io::ErrorKind::StorageFull && file.keeps_its_loggers_room() => {
                self.missed.note(name, Missed::ROOM, self.now);
                self.handles.close(number);
                found.departed = None;
                return Ok(None);
            }
            taken => taken?,
        };
        if let Some(doubtful) = snapshot.as_ref().filter(|it| it.may_be_torn)
            && !cursor.has_all_its_rows_in(&doubtful.source, self.room.folder())?
        {
            if database.sides.is_deleted() {
                self.missed.note(name, Missed::COMMITS, self.now);
                self.handles.close(number);
                found.departed = None;
                return Ok(None);
            }
            // Some of its rows change at each commit, it seems, and a late snapshot is better than none.
            found.was_doubted = true;
            snapshot.take_if(|_| !found.is_overdue());
        }
        found.is_refused = snapshot.is_none();
        // Its journal may be gone by the next start.
        if found.is_refused && found.holds_still() && database.is_left_torn()? {
            self.cursors.update(number, |cursor| cursor.torn_at = found.stamp.written_ns());
        }
        if found.is_refused && found.has_waited() && database.has_its_log_elsewhere()? {
            return Err(io::Error::other(
                "the database is open under another path, and its last commits are in the `-wal` file there. Watch or \
                 mount the folder that has both",
            ));
        }
        if found.is_refused && found.has_paused() && found.departed.is_some() {
            return Err(io::Error::other(
                "the database left the folder in the midst of a commit, so its last commits are not saved. Open it once \
                 with SQLite, beside its journal, and `put` it",
            ));
        }
        if found.is_refused
            && found.is_overdue()
            && database.sides.may_lack_its_journal
            && database.sides.journal()?.is_none()
        {
            return Err(io::Error::other(
                "the database may have been parted from its `-journal` file in the midst of a commit. If you know that \
                 file to be this database's, put it beside it, under its name with `-journal` added, and open it once \
                 with SQLite. Another's would spoil it. To save it as it is, delete that file and `touch` this one",
            ));
        }
        if found.is_refused && found.is_overdue() {
            return Err(io::Error::other(
                "the database has been locked, or in the midst of a commit, at each look. If its logger has stopped, open it \
                 once with SQLite. If that never pauses, or keeps its lock, have it use `journal_mode=wal`",
            ));
        }
        Ok(snapshot)
    }

    /// Whether the cursor's own file is another than this one, and has gained bytes that this one lacks. Both may begin
    /// with all that was saved, if that was only a header.
    pub(super) fn leaves_rows_behind(&self, number: u64, cursor: &Cursor, file: &Source) -> io::Result<bool> {
        let Some((own, Ok(stat))) = self.handles.get(number).map(|own| (own, own.stat())) else {
            return Ok(false);
        };
        let is_overwritten = stat.links == 0 && !cursor.is_log() && cursor.rows().is_none();
        if is_overwritten || stat.len <= cursor.saved.len || stat.id == file.stat()?.id {
            return Ok(false);
        }
        if !Stamp::from_stat(stat).is_of_the_same_file(cursor.stamp)
            || !cursor.is_start_of(own, false).unwrap_or(false)
        {
            return Ok(false);
        }
        let all = cursor.saved.extend(own, stat.len).unwrap_or_default();
        Ok(all.is_some() && all != cursor.saved.extend(file, stat.len)?)
    }
}

impl Cursor {
    /// Whether it never grew, and has been written again at the same length, as a table of dry days is.
    fn is_written_again(&self, stamp: Stamp) -> bool {
        let is_one_table =
            !self.has_grown && !self.is_rotated && self.snapshot_len.is_none() && !self.fits_any_log();
        let is_saved = self.is_announced && self.origin == Origin::Marked && !self.has_unsaved();
        is_one_table && is_saved && stamp.len == self.saved.len && stamp.was_written_since(self.stamp)
    }

    /// Whether a file that was made again with its time may be another day's, of a logger that has no calendar and gives
    /// each file the same time. No such time has a fraction of a second.
    pub(super) fn may_have_a_stuck_time(&self, file: &Source, stamp: Stamp) -> io::Result<bool> {
        let is_round = stamp.written_ns().is_some_and(|it| it % 1_000_000_000 == 0);
        if !is_round || stamp.file.was_born_with(self.stamp.file) || stamp.changed() == self.stamp.changed() {
            return Ok(false);
        }
        let shape = Shape::of(file, stamp.len)?;
        Ok(shape.is_text()
            && Outline::of_rows(file, shape.used)?.rows().is_some_and(|it| it.time != RowTime::Date))
    }

    /// Whether a snapshot is sound, and has every row of its last one, if it has had any.
    pub(super) fn has_all_its_rows_in(&self, snapshot: &Source, state: &Path) -> io::Result<bool> {
        match &self.tables {
            Some(tables) => tables.are_in(snapshot, state),
            None => Ok(Tables::of(snapshot)?.is_some()),
        }
    }

    /// The count of commits in its database, if that keeps one and is saved.
    pub(super) fn saved_commits(&self) -> Option<u32> {
        match self.outline? {
            Outline::Database(count) => count.filter(|_| self.is_announced && !self.has_unsaved()),
            _ => None,
        }
    }
}

/// Those of what an earlier build saved, or of a file that has come back.
fn outline_of(cursor: &Cursor, name: &str, file: &Source, is_database: bool) -> io::Result<Outline> {
    let shape = Shape::of(file, cursor.saved.len)?;
    match shape.is_text() && (cursor.has_grown || is_named_for_rows(name) || shape.looks_like_rows()) {
        _ if is_database => Outline::of_database(file),
        true => Outline::of_rows(file, shape.used),
        false => Outline::of_bytes(file, shape.used),
    }
}
