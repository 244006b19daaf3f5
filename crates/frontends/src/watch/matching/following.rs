//! Finding where a file has gone: under a new name, or into a copy.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io;

use blindmesh_node::RowTime;
use blindmesh_seal::{Displaces, ending_start};

use super::departures::COPYING;
use super::{Matcher, Scan, Stranger};
use crate::watch::cursors::{Cursor, LONG_BYTES, Merge, Origin, hash_name};
use crate::watch::database::has_a_commit;
use crate::watch::files::Stamp;
use crate::watch::found::{Found, ToSave};
use crate::watch::outline::{Outline, Rows};
use crate::watch::records::{SAMPLE_BYTES, unrotated};
use crate::watch::sides::Sides;
use crate::watch::source::Source;
use crate::watch::tables::Tables;

/// How many files one is compared with.
pub(super) const MAX_CANDIDATES: usize = 16;
/// A file that has a row, and this many bytes, is like no other by chance.
const DISTINCT_BYTES: u64 = 16;

/// A cursor whose file has been found under another name.
#[derive(Clone, Copy)]
pub struct Move {
    pub number: u64,
    /// Whether the file was rewritten as well. The cursor moves all the same, and the next scan displaces it.
    pub has_changed: bool,
}

impl Cursor {
    /// Whether a file that appears with its bytes, as it goes, may have been made of it by a rotation.
    pub(super) fn is_log(&self) -> bool {
        let has_many_rows = self.saved.len >= LONG_BYTES && self.rows().is_some_and(Rows::are_several);
        let has_several_times = self.rows().is_some_and(|it| it.is_a_series && it.time != RowTime::None);
        self.has_grown || self.is_rotated || self.follows_a_log || has_many_rows || has_several_times
    }

    /// Whether a file that begins with its bytes must be a copy of it.
    pub(super) fn is_distinct(&self) -> bool {
        let has_a_row = self.rows().is_some_and(|rows| rows.has_a_row);
        let len = self.known_len();
        len >= LONG_BYTES
            || has_a_row && len >= DISTINCT_BYTES
            || self.has_grown
            || self.is_rotated && len > 0
    }

    /// Whether its logger may write the same bytes again, as a rain gauge with no calendar does on two dry days.
    pub(super) fn may_recur(&self) -> bool {
        match self.outline {
            Some(Outline::Rows(rows)) => rows.time != RowTime::Date,
            Some(_) => !self.has_grown,
            None => true,
        }
    }

    /// Whether a file with a log's bytes was made from that, and is no later day of its logger's. If those bytes may recur, a
    /// look must just have seen it come.
    pub(super) fn was_made_from(&self, log: &Self, found: &Found) -> bool {
        let has_just_come = self.displaces() == Displaces::Log && found.still_for() < COPYING;
        found.stamp.is_no_older_than(log.stamp) && (has_just_come || !log.may_recur())
    }

    /// Two logs that grew side by side can have the same rows, as two gauges do on a dry day.
    fn may_be_a_copy_of(&self, original: &Self, file: &Source) -> io::Result<bool> {
        Ok(!self.has_grown || file.stat()?.born.is_some_and(|born| original.stamp.was_written_by(born)))
    }
}

impl Matcher {
    /// Claims the cursor of the file that this one was, if there is one.
    pub(super) fn find_move(&mut self, scan: &Scan, stranger: &Stranger) -> io::Result<Option<Move>> {
        let mut candidates = self.candidates(scan, stranger);
        if candidates.is_empty() {
            return Ok(None);
        }
        let file = scan.open(stranger.name, stranger.found)?;
        let (start, mut hashes) = (file.read(0, SAMPLE_BYTES)?, HashMap::new());
        // The same inode first, then those that begin alike and have more than a header, and then the latest to be lost.
        candidates.sort_by_cached_key(|&(number, cursor)| {
            let opening = cursor.outline.and_then(Outline::opening);
            let begins_alike = opening.is_none_or(|it| it.opens(&start, &mut hashes));
            let since = self.missing.get(&number).copied().unwrap_or(scan.now);
            Reverse((
                stranger.found.stamp.is_of_the_same_file(cursor.stamp),
                begins_alike,
                !cursor.fits_any_log(),
                since,
            ))
        });
        for (number, cursor) in candidates.into_iter().take(MAX_CANDIDATES) {
            let has_changed = !scan.is_in(number, cursor, &file)?;
            if !has_changed || scan.has_become(number, cursor, stranger.found) {
                if !has_changed && self.may_be_alike_by_chance(scan, number, cursor, stranger) {
                    if !cursor.rows().is_some_and(Rows::is_one_heading) {
                        self.twins.entry(stranger.name.to_owned()).or_insert(number);
                    }
                    continue;
                }
                self.unclaimed.remove(&number);
                return Ok(Some(Move { number, has_changed }));
            }
            // It may have been edited as it was put away. Both stay listed, and readers are told.
            let opening =
                cursor.outline.and_then(Outline::opening).filter(|_| cursor.saved.len >= LONG_BYTES);
            if (cursor.has_grown || opening.is_some_and(|it| it.opens(&start, &mut hashes)))
                && !cursor.may_recur()
                && !self.missing.contains_key(&number)
                && cursor.outline.map_or(Ok(false), |it| it.ends_in(&file, stranger.found.stamp.len))?
            {
                self.twins.entry(stranger.name.to_owned()).or_insert(number);
            }
        }
        Ok(None)
    }

    /// Whether nothing but bytes that may recur says that a deleted file has moved to this one.
    fn may_be_alike_by_chance(
        &self,
        scan: &Scan,
        number: u64,
        cursor: &Cursor,
        Stranger { name, found, former }: &Stranger,
    ) -> bool {
        // The next day of a log that grows would not have come whole between two looks.
        let has_other_signs = scan.may_be_at(number, cursor, found)
            || self.replaced.contains(&number)
                && !cursor.is_gone
                && (cursor.has_grown || former.is_none() || scan.is_named_after(name, number, cursor))
            || found.stamp.has_the_time_of(cursor.stamp) && !cursor.has_a_stuck_time
            || cursor.has_grown && !cursor.is_gone && scan.presence.is_in_sight(scan.folder, name);
        // Two gauges' tables can have the same dated rows, and nothing is copied from a file that has gone.
        let was_seen_gone = cursor.is_gone && cursor.name.is_some() && !cursor.has_grown;
        // Nor is a copy older than the last row of its log.
        let is_older = !found.stamp.is_no_older_than(cursor.stamp) && !scan.may_be_at(number, cursor, found);
        cursor.was_put_aside
            || is_older && !cursor.fits_any_log() && !self.replaced.contains(&number)
            || (cursor.may_recur() || was_seen_gone) && !cursor.fits_any_log() && !has_other_signs
    }

    /// The move to make now. If that is of the file's forerunner, the next look finds the file's own.
    pub(super) fn with_its_forerunner_first(
        &mut self,
        scan: &mut Scan,
        moved: Move,
        name: &str,
        stamp: Stamp,
    ) -> Move {
        let forerunner = scan.cursors.get(moved.number).and_then(|it| it.forerunner);
        let Some(forerunner) = forerunner else { return moved };
        scan.cursors.update(moved.number, |cursor| cursor.forerunner = None);
        let durable = scan.queue.durable(forerunner.number);
        scan.cursors
            .insert(forerunner.number, Cursor { durable, ..forerunner.cursor(hash_name(name), stamp) });
        scan.handles.rename(moved.number, name);
        self.unclaimed.insert(moved.number);
        Move { number: forerunner.number, has_changed: true }
    }

    /// The cursor that is to have this one's name. A crash may have taken back all of a file that has moved since, and
    /// its forerunner must then move first after all.
    pub(super) fn owner_after_a_crash(
        &mut self,
        scan: &mut Scan,
        number: u64,
        name: &str,
        found: &mut Found,
    ) -> u64 {
        let Some(cursor) = scan.cursors.get(number).filter(|it| it.has_left_its_forerunner()) else {
            return number;
        };
        let displaces =
            if cursor.displaces() == Displaces::Version { Displaces::Log } else { cursor.displaces() };
        scan.cursors.update(number, |cursor| cursor.name = None);
        let moved =
            self.with_its_forerunner_first(scan, Move { number, has_changed: false }, name, found.stamp);
        scan.rename(moved, name, found, displaces)
    }

    /// The cursors with no file that may be this one's.
    fn candidates<'a>(&self, scan: &'a Scan, stranger: &Stranger) -> Vec<(u64, &'a Cursor)> {
        let (stamp, former) = (stranger.found.stamp, stranger.former.as_ref().map(|(number, _)| *number));
        // Its own bytes are those of its last checkpoint, which another database may have had too.
        let has_a_wal = scan.sides.wals.contains(stranger.name);
        let has_stayed_with_its_wal = has_a_wal
            && stranger.former.as_ref().is_some_and(|(own, it)| scan.is_surely_at(*own, it, stranger.found));
        // One who only reads it leaves an empty log.
        let has_commits = || {
            let wal = Sides::beside(scan.folder.place(stranger.name)).wal();
            wal.and_then(|it| it.map_or(Ok(false), has_a_commit)).unwrap_or(true)
        };
        let is_candidate = |number: u64, cursor: &Cursor| {
            if scan.may_be_at(number, cursor, stranger.found) {
                return true;
            }
            let is_put_away = former.is_none() && cursor.tables.as_ref().is_some_and(Tables::have_rows);
            if has_stayed_with_its_wal
                || has_a_wal && self.replaced.contains(&number) && !is_put_away && has_commits()
            {
                return false;
            }
            // Like bytes are no reason to move a file to where it will be overwritten.
            if scan.options.policy.is_overwritten(stranger.name) {
                return false;
            }
            if cursor.fits_any_log()
                && stamp.len > cursor.stamp.len
                && !scan.presence.is_in_sight(scan.folder, stranger.name)
            {
                return false;
            }
            // A file that the watcher deleted, or that went long ago, can only have a namesake by now.
            let has_just_gone = !cursor.is_gone || self.missing.contains_key(&number);
            let is_rotation = former.is_none() && (cursor.is_log() || self.replaced.contains(&number));
            let has_its_time = stamp.has_the_time_of(cursor.stamp);
            let has_room_for_it = (1..=stamp.len).contains(&cursor.known_len());
            has_just_gone && has_room_for_it && (cursor.is_distinct() || is_rotation || has_its_time)
        };
        let lost = self.unclaimed.iter().filter_map(|&number| Some((number, scan.cursors.get(number)?)));
        let others = lost.filter(|&(number, cursor)| Some(number) != former && cursor.can_go_on());
        others.filter(|&(number, cursor)| is_candidate(number, cursor)).collect()
    }

    /// A look may come between the copying of a file and its truncation or deletion, so that the copy has a cursor of its own.
    /// If nothing of the copy is saved, the original's cursor takes its place. It is just so if a file is renamed onto one that
    /// had only its header. Otherwise a file that was truncated, or grew, is merged into its copy. Any other stays listed.
    pub(super) fn follow_into_copies(&mut self, scan: &mut Scan, kept: &mut [(&str, &mut Found)]) {
        let just_lost = self.unclaimed.iter().copied().filter(|number| !self.missing.contains_key(number));
        for number in Vec::from_iter(just_lost.filter(|_| !scan.may_lack_files)) {
            let Some(cursor) = scan.cursors.get(number).filter(|it| !it.is_gone && it.can_go_on()) else {
                continue;
            };
            let Some(at) = scan.copy_of(number, cursor, kept) else {
                self.follow_into_lost_copy(scan, number);
                self.follow_into_resting_copy(scan, number);
                continue;
            };
            let (name, found) = &mut kept[at];
            let Some((own, copy)) = found.number.and_then(|own| Some((own, scan.cursors.get(own)?))) else {
                continue;
            };
            if copy.known_len() > 0 && !scan.may_be_at(number, cursor, found) {
                if cursor.origin == Origin::Repeat && copy.repeats.is_none() {
                    let repeats = cursor.repeats;
                    scan.cursors.update(own, |copy| (copy.repeats, copy.is_announced) = (repeats, false));
                    continue;
                }
                // An older file, or one that stands for an earlier log already, may be another day with the same bytes.
                let is_made_of_it = !copy.is_rotated && found.stamp.is_no_older_than(cursor.stamp);
                let len = scan
                    .handles
                    .get(number)
                    .and_then(|it| it.stat().ok())
                    .map_or(cursor.stamp.len, |it| it.len);
                // Another gauge's table may have the same rows, but not the log's name or time.
                let is_put_away = cursor.has_grown
                    && (scan.is_named_after(name, number, cursor)
                        || found.stamp.has_the_time_of(cursor.stamp))
                    && is_made_of_it
                    && copy.was_made_from(cursor, found)
                    && found.stamp.len == len
                    && !(copy.has_grown && cursor.may_recur());
                let is_rotation = self.replaced.contains(&number) || is_put_away;
                if is_rotation && cursor.may_recur() && !is_made_of_it {
                    continue;
                }
                let merge =
                    if is_rotation { Merge::at_start_of(own, cursor.known_len()) } else { Merge::twin(own) };
                scan.cursors.update(own, |copy| copy.is_rotated |= is_rotation);
                scan.cursors.update(number, |original| _ = original.merge.get_or_insert(merge));
                continue;
            }
            let is_unsaved = copy.is_arriving && copy.known_len() == 0;
            // Each grew by itself, so neither is a copy of the other.
            let is_another_day = copy.has_grown
                && copy.is_rotated
                && cursor.has_grown
                && cursor.may_recur()
                && !copy.is_arriving;
            let (displaces, lineage) = match copy.displaces() {
                own if is_unsaved => (own, copy.lineage),
                _ if is_another_day => (Displaces::Log, None),
                _ => (Displaces::Unknown, copy.lineage),
            };
            if is_another_day {
                scan.cursors.update(own, |it| (it.name, it.stamp) = (None, it.stamp.of_no_file()));
                self.unclaimed.insert(own);
            } else {
                scan.cursors.remove(own);
            }
            scan.handles.close(own);
            scan.has_displaced = true;
            scan.rename(Move { number, has_changed: false }, name, found, displaces);
            scan.cursors.update(number, |cursor| (cursor.is_rotated, cursor.lineage) = (true, lineage));
            self.claim(Some(number), found);
            let checked = scan.still_fits(number, name, found);
            scan.trouble.attempt(name, checked);
        }
    }

    /// In a crowded folder, the copy's cursor may rest by the time that its log is truncated.
    fn follow_into_resting_copy(&self, scan: &mut Scan, number: u64) {
        let is_carried = |it: &&Cursor| it.has_grown && it.merge.is_none() && it.has_parts_of_its_own();
        let Some(len) = scan.cursors.get(number).filter(is_carried).map(Cursor::known_len) else { return };
        let is_made_of_it = |log: &Cursor, it: &Cursor| {
            !it.has_grown && !it.is_rotated && it.stamp.is_no_older_than(log.stamp)
        };
        let Some(copy) = scan.cursors.wake_equal(number, is_made_of_it) else { return };
        let is_emptied = self.replaced.contains(&number);
        let merge = if is_emptied { Merge::at_start_of(copy, len) } else { Merge::twin(copy) };
        scan.cursors.update(number, |log| log.merge = Some(merge));
        scan.cursors.update(copy, |copy| copy.is_rotated = is_emptied);
    }

    /// A rotation that compresses at once may have deleted the copy too, before or during the look that finds the log truncated.
    /// The copy is then still open, and may have later rows. So the log is merged into that.
    fn follow_into_lost_copy(&self, scan: &mut Scan, number: u64) {
        // Every file of its logger begins with a bare header.
        let has_rows =
            |it: &Cursor| it.known_len() >= LONG_BYTES || it.rows().is_some_and(|rows| rows.has_a_row);
        let is_log =
            |it: &&Cursor| it.is_log() && it.is_distinct() && has_rows(it) && it.has_parts_of_its_own();
        let Some(log) = scan.cursors.get(number).filter(is_log).filter(|_| self.replaced.contains(&number))
        else {
            return;
        };
        let is_its_copy = |own: u64, file: &Source| -> io::Result<bool> {
            let Some(copy) = scan.cursors.get(own).filter(|it| own != number && it.merge.is_none()) else {
                return Ok(false);
            };
            let is_deleted = file.stat()?.links == 0 && copy.name.is_some() && !self.replaced.contains(&own);
            Ok(is_deleted && copy.may_be_a_copy_of(log, file)? && scan.is_in(number, log, file)?)
        };
        let copy = scan.handles.iter().find(|(own, it)| is_its_copy(*own, &it.file).unwrap_or(false));
        if let Some((into, len)) = copy.map(|(own, _)| (own, log.known_len())) {
            scan.cursors.update(number, |log| log.merge = Some(Merge::at_start_of(into, len)));
            scan.cursors.update(into, |copy| copy.is_rotated = true);
        }
    }
}

impl Scan<'_> {
    /// Whether a file has all that the cursor's own had.
    pub(super) fn is_in(&self, number: u64, cursor: &Cursor, file: &Source) -> io::Result<bool> {
        let opening = cursor.outline.and_then(Outline::opening).filter(|it| it.end > 0);
        Ok(opening.map_or(Ok(true), |it| it.is_in(file))?
            && cursor.is_start_of(file, true)?
            && !(cursor.fits_any_log() && self.lacks_its_remnant(number, cursor, file)?)
            && !self.leaves_rows_behind(number, cursor, file)?)
    }

    /// Whether this name is the cursor's own in a further folder, or with more added to it.
    fn is_named_after(&self, name: &str, number: u64, cursor: &Cursor) -> bool {
        let own_name = name.rsplit('/').next().unwrap_or(name);
        let is_extended = self.handles.iter().any(|(own, it)| {
            let stem = &it.name[..ending_start(&it.name)];
            let has_more = name.strip_prefix(stem).is_some_and(|rest| rest.starts_with(['-', '_', '.']));
            own == number && (has_more || it.name.rsplit('/').next() == Some(own_name))
        });
        is_extended || [own_name, unrotated(name)].into_iter().any(|it| cursor.name == Some(hash_name(it)))
    }

    /// Whether a file has the cursor's inode. An empty one has no bytes to confirm that by.
    fn may_be_at(&self, number: u64, cursor: &Cursor, found: &Found) -> bool {
        let can_be_confirmed = cursor.known_len() > 0 && found.stamp.is_of_the_same_file(cursor.stamp);
        let are_links = found
            .number
            .and_then(|it| self.cursors.get(it))
            .is_some_and(|it| it.is_a_link || cursor.is_a_link);
        !are_links && (can_be_confirmed || self.is_surely_at(number, cursor, found))
    }

    /// An inode cannot be given to another file while it is open.
    fn is_surely_at(&self, number: u64, cursor: &Cursor, found: &Found) -> bool {
        let is_open =
            self.handles.has_file(number, found.stamp) && found.stamp.is_of_the_same_file(cursor.stamp);
        is_open || found.stamp.is_surely_of_the_same_file(cursor.stamp)
    }

    /// Whether this is the cursor's own file, changed in place before it was moved, as when a recording is closed.
    fn has_become(&self, number: u64, cursor: &Cursor, found: &Found) -> bool {
        // One that has been displaced has had its label. Two such could otherwise take turns under a name for ever.
        let is_displaced = cursor.name.is_none() && found.departed.is_none();
        !is_displaced && cursor.origin != Origin::Lost && self.is_surely_at(number, cursor, found)
    }

    /// Which of these files has all of one that has just gone.
    fn copy_of(&self, number: u64, cursor: &Cursor, kept: &[(&str, &mut Found)]) -> Option<usize> {
        let opening = |cursor: &Cursor| cursor.outline.and_then(Outline::opening);
        let may_be_copy = |found: &Found| {
            let Some(copy) = found.number.and_then(|own| self.cursors.get(own)) else { return false };
            let is_begun = copy.saved.len < cursor.known_len().min(LONG_BYTES * 2);
            // Lines count as rows once they have grown, which a copy has not.
            let is_of_another_kind = cursor.rows().is_some() && copy.rows().is_none();
            let is_alike =
                cursor.is_distinct() && (is_begun || is_of_another_kind || opening(copy) == opening(cursor));
            let has_room_for_it = found.stamp.len >= cursor.known_len() && copy.earlier.len == 0;
            has_room_for_it && (is_alike || self.may_be_at(number, cursor, found))
        };
        let mut copies = Vec::from_iter((0..kept.len()).filter(|&at| may_be_copy(kept[at].1)));
        // A forerunner's move must be saved first.
        copies.retain(|&at| !matches!(kept[at].1.to_save, ToSave::OnlyItsName));
        copies.retain(|&at| {
            !self.options.policy.is_overwritten(kept[at].0) || self.may_be_at(number, cursor, kept[at].1)
        });
        let begins_alike =
            |it: &Found| it.number.and_then(|own| opening(self.cursors.get(own)?)) == opening(cursor);
        // The file itself comes before any copy of it.
        copies.sort_by_key(|&at| {
            let it = &*kept[at].1;
            Reverse((self.may_be_at(number, cursor, it), begins_alike(it), it.stamp.changed()))
        });
        copies.into_iter().take(MAX_CANDIDATES).find(|&at| {
            let (name, found) = (kept[at].0, &*kept[at].1);
            let is_its_copy = |file: Source| {
                let Some(copy) = found.number.and_then(|own| self.cursors.get(own)) else { return Ok(false) };
                let may_be_copy = copy.may_be_a_copy_of(cursor, &file)?
                    || cursor.has_grown && self.is_surely_at(number, cursor, found)
                    || self.may_be_at(number, cursor, found);
                Ok(may_be_copy && self.is_in(number, cursor, &file)?)
            };
            self.open(name, found).and_then(is_its_copy).unwrap_or(false)
        })
    }
}
