//! Choosing how much of each file to save now, so that every read is a state that the file had, in whole records.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use blindmesh_platform::files::{Stat, wait_for_writes};
use blindmesh_seal::{Displaces, Marks, Warrant, merged_name};

use super::Tracker;
use crate::watch::cursors::{Cursor, Offered, Origin, Unended};
use crate::watch::files::Stamp;
use crate::watch::fingerprint::Fingerprint;
use crate::watch::found::{Found, ToSave};
use crate::watch::kept::Ending;
use crate::watch::matching::random;
use crate::watch::outline::{Outline, Stretch};
use crate::watch::piece::{Bytes, MAX_PART_BYTES, Piece};
use crate::watch::policy::Kind;
use crate::watch::records::{SAMPLE_BYTES, Shape, is_line_end, is_named_for_rows};
use crate::watch::source::Source;
use crate::watch::tables::Tables;

/// The most files that one scan saves parts of.
const MAX_PIECES: usize = 16_384;
/// Once a scan has taken this much, it leaves the files that have more than a little for the next, which comes at once.
const SCAN_BYTES: u64 = 2 * MAX_PART_BYTES;
const LITTLE_BYTES: u64 = 256 << 10;
/// A smaller piece is packed within any boot.
const HURRIED_BYTES: u64 = 4 << 20;

/// The time of day. It is read once, so it can jump only between two runs.
#[derive(Default)]
pub struct WallClock(Option<(Instant, Duration)>);

/// A file as it is about to be cut.
struct Uncut<'a> {
    name: &'a str,
    found: &'a Found,
    cursor: &'a Cursor,
    file: &'a Source,
    shape: Shape,
    /// How much of it is saved.
    start: u64,
    /// What became of the bytes that the last scan left.
    tail: Tail,
    declared: Option<Kind>,
    /// Whether those have waited for as long as it takes a file to be finished, over any number of runs.
    has_waited: bool,
    has_allowance: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum Tail {
    None,
    Unchanged,
    Grown,
    /// They were padding.
    Filled,
    Overwritten,
}

/// Where a piece is to end.
struct Cut {
    end: Option<u64>,
    is_rows: bool,
    ends_a_line: bool,
    /// Whether the bytes before that stay as they are while the logger writes.
    only_grows: bool,
}

impl WallClock {
    fn seconds(&mut self, now: Instant) -> u32 {
        let (then, since_1970) =
            *self.0.get_or_insert_with(|| (now, UNIX_EPOCH.elapsed().unwrap_or_default()));
        (since_1970 + (now - then)).as_secs().try_into().unwrap_or(u32::MAX)
    }
}

impl Tracker {
    #[cfg(test)]
    pub(in crate::watch) fn set_clock(&mut self, now: Instant, since_1970: Duration) {
        self.clock = WallClock(Some((now, since_1970)));
    }

    pub(in crate::watch) fn new_pieces(&mut self, now: Instant) -> Vec<Piece> {
        let (mut pieces, now_s) = (Vec::new(), self.clock.seconds(now));
        let mut all = std::mem::take(&mut self.found);
        let (mut files, mut taken_bytes) = (Vec::from_iter(&mut all), 0);
        // A log may soon be begun again, so of those that have much, the last to be changed come first.
        files.sort_by_cached_key(|(_, it)| {
            (self.unsaved_bytes(it) > LITTLE_BYTES).then(|| Reverse(it.stamp.changed()))
        });
        for (name, found) in files {
            let Some((number, cursor)) = self.cursor_of(found).filter(|_| !self.is_saved(found)) else {
                continue;
            };
            if cursor.origin == Origin::Repeat {
                self.cursors
                    .update(number, |it| if it.has_unsaved() { it.start_over() } else { it.note_repeat() });
                continue;
            }
            let (cursor, unsaved_bytes) = (cursor.clone(), self.unsaved_bytes(found));
            let has_taken_enough = unsaved_bytes > LITTLE_BYTES && taken_bytes >= SCAN_BYTES;
            let must_wait = has_taken_enough || unsaved_bytes > 0 && self.queue.has_enough_of(name, found);
            // A move is a part of its own, so that retracting a row does not take it back.
            let has_moved = cursor.is_arriving && cursor.saved.len > 0 && cursor.origin != Origin::Lost;
            let needs_a_name = !cursor.is_announced && cursor.origin != Origin::Lost;
            let name_alone = self.piece(name, number, &cursor, found, cursor.saved);
            let more = match found.to_save.clone() {
                ToSave::Nothing => continue,
                ToSave::OnlyItsName | ToSave::Emptiness => {
                    pieces.push(name_alone);
                    continue;
                }
                ToSave::Remnant { bytes, to, is_torn } => {
                    let piece =
                        Piece { bytes, is_of_a_log: true, ..self.piece(name, number, &cursor, found, to) };
                    let piece = self.offer(piece, cursor.outline);
                    let after = if is_torn { Marks::of_half_a_row(piece.after) } else { piece.after };
                    Ok(Some(Piece { after, ..piece }))
                }
                ToSave::Bytes if must_wait => {
                    self.has_backlog |= has_taken_enough;
                    pieces.extend(has_moved.then_some(name_alone));
                    continue;
                }
                ToSave::Bytes => self.cut(name, number, &cursor, found, now_s),
                ToSave::Snapshot(it) => self.whole_snapshot(name, number, &cursor, found, it.source, it.len),
            };
            found.awaits_ending = found.has_rows && matches!(more, Ok(None));
            let more = self.trouble.attempt(name, more);
            let is_rewritten = needs_a_name && cursor.saved.len > 0 && more.is_none() && found.may_announce();
            // A crash may have hidden that these rows were saved, and a move that ended before them would hide them.
            let is_saved_again = more.is_some() && cursor.known_len() > cursor.saved.len;
            if has_moved && !is_saved_again || is_rewritten && self.is_unchanged(name, number, found) {
                pieces.push(name_alone);
            }
            taken_bytes += more.as_ref().map_or(0, Piece::size);
            pieces.extend(more);
            if pieces.len() >= MAX_PIECES {
                self.has_backlog = true;
                break;
            }
        }
        self.found = all;
        pieces
    }

    fn unsaved_bytes(&self, found: &Found) -> u64 {
        self.cursor_of(found).map_or(0, |(_, it)| found.stamp.len.saturating_sub(it.next_from().0.len))
    }

    /// The listing may have seen a write's time and not yet its bytes. That is no write that added nothing.
    fn is_unchanged(&self, name: &str, number: u64, found: &Found) -> bool {
        let stamp = self.bytes_of(name, number).open().and_then(|file| {
            file.with(|file| {
                wait_for_writes(file);
                Stat::of(file).map(Stamp::from_stat)
            })
        });
        stamp.is_ok_and(|stamp| stamp.len == found.stamp.len)
    }

    fn whole_snapshot(
        &mut self,
        name: &str,
        number: u64,
        cursor: &Cursor,
        found: &Found,
        snapshot: Source,
        len: u64,
    ) -> io::Result<Option<Piece>> {
        let from = cursor.next_from().0;
        let Some(to) = from.extend(&snapshot, len)?.filter(|to| to.len > from.len) else { return Ok(None) };
        let is_on_allowance = !found.holds_still() || self.sides.wals.contains(name);
        if is_on_allowance {
            self.allowances.spend(name, len);
        }
        let outline = Outline::of_database(&snapshot)?;
        let tables = Tables::listing(&snapshot, &self.state, cursor.tables.as_ref())?;
        self.cursors.update(number, |cursor| cursor.tables = tables);
        let piece = Piece {
            bytes: Bytes::In(snapshot),
            is_on_allowance,
            ..self.piece(name, number, cursor, found, to)
        };
        Ok(Some(self.offer(piece, Some(outline))))
    }

    /// The piece that has its next bytes, if any can be saved yet.
    fn cut(
        &mut self,
        name: &str,
        number: u64,
        cursor: &Cursor,
        found: &mut Found,
        now_s: u32,
    ) -> io::Result<Option<Piece>> {
        let (from, len) = (cursor.next_from().0, found.stamp.len);
        if from.len >= len && from.len > 0 {
            return Ok(None);
        }
        let file = self.bytes_of(name, number).open()?;
        let waited_s = cursor.unended.map_or(0, |it| now_s.saturating_sub(it.since_s));
        let shape = Shape::of(&file, len)?;
        let uncut = Uncut {
            name,
            found,
            cursor,
            file: &file,
            start: from.len,
            tail: Tail::of(cursor, &file, if shape.is_text() { shape.used } else { len })?,
            shape,
            declared: self.options.policy.kind_of(name),
            // Both ends of that were rounded down.
            has_waited: Duration::from_secs(waited_s.saturating_sub(1).into())
                >= self.options.finished_after.max(Duration::from_secs(1)),
            has_allowance: self.allowances.is_left(name),
        };
        let (Cut { end, is_rows, ends_a_line, only_grows }, Uncut { shape, tail, .. }) =
            (uncut.cut()?, &uncut);
        let (is_new_in_a_log, is_declared_a_log) =
            (uncut.is_new_in_a_log(), uncut.declared == Some(Kind::Log));
        let is_all_one_line = !shape.has_any_line();
        let since_s = match cursor.unended {
            // Padding stays as it is while rows are filled in before it.
            Some(it)
                if *tail == Tail::Unchanged && end.is_none() || *tail == Tail::Grown && is_all_one_line =>
            {
                it.since_s.min(now_s)
            }
            _ => now_s,
        };
        let left = len - end.unwrap_or(from.len);
        let zeros = Some(len - shape.used).filter(|&zeros| shape.is_text() && zeros < left).unwrap_or(0);
        let unended = (left > 0)
            .then(|| Stretch::of(&file, len - zeros, (left - zeros).min(SAMPLE_BYTES)))
            .transpose()?;
        let (used, ends_open) = (shape.used, is_rows && *tail == Tail::Overwritten);
        let is_torn = is_rows
            && !ends_a_line
            && end == Some(len)
            && !uncut.is_written_whole()
            && shape.ends_in_half_a_row(&file)?;
        let is_unended = is_rows && left > 0 && uncut.must_be_finished_from(len - left)?;
        let is_no_reading = left > 0 && !uncut.may_have_a_reading_from(len - left, is_rows)?;
        self.cursors.update(number, |cursor| {
            cursor.unended = unended.map(|tail| Unended { tail, since_s, is_no_reading });
            cursor.ends_open |= ends_open;
        });
        found.has_rows = is_rows;
        found.unended_row = is_unended.then_some(len - left..used);
        let row = len - left..used;
        if is_rows && !row.is_empty() && used - from.len <= MAX_PART_BYTES {
            // On a full card the other rows are still worth saving. An alert tells of this one if it goes.
            let _ = self.keep_last_row((number, name), cursor, &file, row);
        }
        let Some(end) = end else { return Ok(None) };
        // Few loggers do this, and a power cut would otherwise take rows from the file that readers have had. The rows
        // are worth saving even if it fails.
        let _ = file.with(File::sync_data);
        let to = from.extend(&file, end)?;
        let outline =
            if is_rows { Outline::of_rows(&file, end.min(used)) } else { Outline::of_bytes(&file, used) }?;
        let outline = if cursor.must_stay() { outline } else { outline.sampled(&file, end.min(used))? };
        let now = Stamp::of(&file)?;
        let has_only_grown = only_grows && now.is_of_the_same_file(found.stamp) && now.len >= len;
        let Some(to) = to.filter(|_| now == found.stamp || has_only_grown) else { return Ok(None) };
        let is_on_allowance = !only_grows && !found.holds_still() && !is_new_in_a_log;
        if is_on_allowance {
            self.allowances.spend(name, end - from.len);
        }
        // A last line that only had to wait is no sign that the logger adds to the file.
        let is_added = ends_a_line || !is_rows || *tail == Tail::Grown;
        let has_grown = is_added
            && (cursor.saved.len > 0 && end > cursor.saved.len || cursor.has_outgrown_its_offer(end));
        // Padding is saved only once its file is finished, and until then nobody is to wait for it.
        let more_follows = end < len && (used > from.len + MAX_PART_BYTES || end > used);
        self.has_backlog |= more_follows;
        // Any other file that never rests is promised to leave within the time that it takes to be finished.
        let may_wait = is_named_for_rows(name) || self.options.gather_for <= self.options.finished_after;
        let is_of_a_stream = (is_rows || from.len > 0) && may_wait;
        // One in each run is enough for all to be saved in the end, and the others shrink as ever.
        let is_hurried = end - from.len >= HURRIED_BYTES
            && found.is_finished()
            && cursor.offered.is_some_and(|it| it.len >= end)
            && !std::mem::replace(&mut self.has_hurried, true);
        let piece = Piece {
            more_follows,
            is_of_a_stream,
            is_of_a_log: is_of_a_stream || is_declared_a_log,
            is_hurried,
            is_on_allowance,
            ..self.piece(name, number, cursor, found, to)
        };
        let mut piece = self.offer(piece, Some(outline));
        if piece.to != cursor.saved {
            piece.after = Marks::ending(piece.after, is_rows && !ends_a_line);
            if is_torn {
                piece.after = Marks::of_half_a_row(piece.after);
            }
        }
        self.cursors.update(number, |cursor| {
            cursor.has_grown |= has_grown;
            cursor.inherits_growth &= !has_grown;
            cursor.ends_open |= is_rows && !ends_a_line && end > 0;
        });
        Ok(Some(piece))
    }

    /// Keeps the row that a scan leaves, which follows all that it takes of the file.
    fn keep_last_row(
        &mut self,
        whose: (u64, &str),
        cursor: &Cursor,
        file: &Source,
        row: Range<u64>,
    ) -> io::Result<()> {
        let Some(from) = cursor.next_from().0.extend(file, row.start)? else { return Ok(()) };
        self.remnants.keep(whose, file, (from, row.end), || {
            let next = cursor.unended.map_or(Ok(Vec::new()), |it| file.read(it.tail.end, 1))?;
            Ending::of_last_row(file, row.clone(), next.iter().any(is_line_end))
        })
    }

    /// Its `after` is the cursor's mark, which is right only if it ends with the same bytes as that.
    pub(super) fn piece(
        &self,
        name: &str,
        number: u64,
        cursor: &Cursor,
        found: &Found,
        to: Fingerprint,
    ) -> Piece {
        let (from, before) = cursor.next_from();
        Piece {
            name: name.to_owned(),
            bytes: self.bytes_of(name, number),
            number,
            origin: cursor.origin,
            earlier: cursor.earlier,
            from,
            to,
            before,
            after: cursor.mark,
            written_ns: found.stamp.written_ns().filter(|_| !cursor.has_a_stuck_time),
            more_follows: false,
            is_of_a_stream: false,
            is_of_a_log: false,
            is_hurried: false,
            is_on_allowance: false,
            waiting_since: found.waiting_since(),
            copied_bytes: 0,
            unfit_bytes: None,
            displaces: cursor.displaces(),
            anchor: cursor.anchor_for(from.len),
            warrant: self.warrant(name, number, cursor),
            // A new name that came before the bytes would list a file that cannot be read.
            log: cursor.slow_log().filter(|_| to.len == from.len),
        }
    }

    /// That of a part which is saved under its cursor's name.
    pub(super) fn warrant(&self, name: &str, number: u64, cursor: &Cursor) -> Option<Warrant> {
        match cursor.merge {
            Some(merge) if name == merged_name(number) => Some(merge.warrant()),
            _ if self.options.policy.is_overwritten(name) => Some(Warrant::Declared),
            _ if cursor.displaces() == Displaces::Version => cursor.lineage.map(Warrant::Over),
            _ => cursor.repeats.map(Warrant::Twin),
        }
    }

    /// Notes a piece before it is saved. After a crash, a file that lacks it is then known to be another.
    fn offer(&mut self, mut piece: Piece, outline: Option<Outline>) -> Piece {
        let mut is_first_of_its_kind = false;
        self.offered.push((piece.number, self.cursors.get(piece.number).and_then(|it| it.offered)));
        self.cursors.update(piece.number, |cursor| {
            if piece.to != cursor.saved {
                let new = random(&mut *self.entropy);
                piece.after =
                    cursor.offered.filter(|it| it.is(piece.to)).and_then(|it| it.mark).unwrap_or(new);
            }
            // Once a log has a row of its own, a power cut that takes this note back changes no verdict.
            is_first_of_its_kind = !cursor.has_grown
                || cursor.rows().is_some_and(|rows| !rows.has_a_row && cursor.saved.len < SAMPLE_BYTES);
            let mut offered = Offered::of(piece.to);
            offered.mark = Some(piece.after);
            (cursor.offered, cursor.outline) = (Some(offered), outline);
        });
        if is_first_of_its_kind {
            self.cursors.sync_soon();
        }
        piece
    }
}

impl Cursor {
    /// Whether a crash took back its first piece, and the logger has added to that since.
    fn has_outgrown_its_offer(&self, len: u64) -> bool {
        self.saved.len == 0
            && self.offered.is_some_and(|it| (1..len).contains(&it.len))
            && self.unended.is_none()
    }
}

impl Tail {
    fn of(cursor: &Cursor, file: &Source, len: u64) -> io::Result<Self> {
        Ok(match cursor.unended {
            None => Self::None,
            Some(it) if !it.tail.is_in(file)? => {
                if it.tail.is_padding() {
                    Self::Filled
                } else {
                    Self::Overwritten
                }
            }
            Some(it) if it.tail.end < len => Self::Grown,
            Some(_) => Self::Unchanged,
        })
    }
}

impl Uncut<'_> {
    fn cut(&self) -> io::Result<Cut> {
        let (found, len) = (self.found, self.found.stamp.len);
        let is_growing = self.start > 0 || self.tail == Tail::Grown;
        let has_lines = self.shape.has_any_line() && (is_growing || self.declared == Some(Kind::Log));
        let is_rows = self.shape.is_text()
            && (is_named_for_rows(self.name)
                || has_lines
                || self.shape.looks_like_rows()
                || self.is_in_mid_line());
        let end = if len == 0 {
            // It may be in the midst of being written again.
            let is_empty = found.has_paused()
                || found.is_finished()
                || found.is_overdue()
                || !is_rows && found.holds_still();
            is_empty.then_some(0)
        } else if is_rows {
            self.end_of_rows()?
        } else {
            let grows_by_rewriting = self.cursor.has_grown && self.has_allowance;
            (found.holds_still()
                || is_growing
                || grows_by_rewriting
                || self.is_new_in_a_log()
                || found.is_overdue())
            .then_some(len)
        };
        let ends_a_line = is_rows
            && end.is_some_and(|end| {
                self.shape.end_of_lines(self.file, end.saturating_sub(1), end).is_ok_and(|it| it == Some(end))
            });
        Ok(Cut { end, is_rows, ends_a_line, only_grows: ends_a_line || is_growing })
    }

    /// Whether it is a file of a declared log, which the next may replace before any scan finds it still. One that is only an
    /// edit of the last can wait, or a recording that is filled in would be listed anew at every scan.
    fn is_new_in_a_log(&self) -> bool {
        self.declared == Some(Kind::Log)
            && self.cursor.forerunner.is_none()
            && self.file.has_a_writer() != Some(true)
    }

    /// Whether the bytes that this scan leaves, from `start` on, may be a reading of a log's.
    fn may_have_a_reading_from(&self, start: u64, is_rows: bool) -> io::Result<bool> {
        let shows_rows =
            is_named_for_rows(self.name) || self.shape.has_any_line() || self.shape.begins_a_row();
        let is_a_log = self.declared == Some(Kind::Log) || is_rows && shows_rows;
        Ok((self.cursor.has_grown || is_a_log && Stamp::of(self.file)? == self.found.stamp)
            && !self.shape.is_closed_from(self.file, start)?)
    }

    /// Whether it is new text that ends within a line, which looks like a row or which its writer has open. A document is closed once it is whole.
    fn is_in_mid_line(&self) -> bool {
        let may_be_rows = if self.shape.has_a_line() {
            self.tail != Tail::Grown
        } else {
            (1..SAMPLE_BYTES).contains(&self.shape.used)
                && !self.shape.is_one_closed_line()
                && !self.shape.is_one_word()
        };
        let (used, last) = (self.shape.used, self.shape.used.saturating_sub(1));
        let is_unended = || self.shape.end_of_lines(self.file, last, used).is_ok_and(|end| end.is_none());
        let is_new = self.start == 0
            && !matches!(self.tail, Tail::Overwritten | Tail::Filled)
            && self.cursor.displaces() != Displaces::Version;
        is_new
            && may_be_rows
            && is_unended()
            && (self.shape.begins_a_row() || self.file.has_a_writer() == Some(true))
    }

    fn end_of_rows(&self) -> io::Result<Option<u64>> {
        let (len, most) = (self.found.stamp.len, self.start + MAX_PART_BYTES);
        let whole =
            self.shape.end_of_lines(self.file, self.start, len.min(most))?.filter(|&end| end > self.start);
        Ok(match whole {
            Some(end) if end == len || len > most => Some(end),
            _ if self.has_no_more_to_come(whole.unwrap_or(self.start))? => Some(len.min(most)),
            // No line is so long.
            None if self.shape.used > most => Some(most),
            whole => whole,
        })
    }

    /// Whether its logger writes it whole each time, so that its last line needs no ending.
    fn is_written_whole(&self) -> bool {
        let cursor = self.cursor;
        let is_overwritten = cursor.ends_open || self.tail == Tail::Overwritten;
        self.declared == Some(Kind::Overwritten)
            || is_overwritten
                && !cursor.has_grown
                && !cursor.follows_a_log
                && !cursor.has_outgrown_its_offer(self.found.stamp.len)
    }

    /// Whether the end of a file of rows, which this scan leaves from `start` on, would be left by the next too.
    fn must_be_finished_from(&self, start: u64) -> io::Result<bool> {
        let stays_rows = start > 0 && self.shape.has_any_line();
        Ok(self.found.holds_still()
            || stays_rows && !self.is_written_whole() && !self.shape.is_closed_from(self.file, start)?)
    }

    /// Whether what follows the last line that has ended, at `start`, is whole as it is.
    fn has_no_more_to_come(&self, start: u64) -> io::Result<bool> {
        let found = self.found;
        // A declared log that has gained whole rows is growing, and its closing line will move again.
        let has_gained_rows = self.declared == Some(Kind::Log) && (1..start).contains(&self.start);
        if self.is_written_whole() && !has_gained_rows {
            return Ok(found.holds_still() || found.is_overdue());
        }
        if found.holds_still() && self.shape.is_closed_from(self.file, start)? {
            return Ok(true);
        }
        // Records that end in some other way would otherwise never be saved.
        if self.has_waited && self.tail == Tail::Grown && !self.shape.has_any_line() {
            return Ok(true);
        }
        // A slow logger may take hours to fill the buffer that has the rest of the line.
        let is_finished =
            found.is_finished() || self.has_waited && self.tail == Tail::Unchanged && start == self.start;
        Ok(match found.departed {
            _ if is_finished => self.file.has_a_writer() != Some(true),
            Some(_) if found.holds_still() => self.file.has_a_writer() == Some(false),
            _ => false,
        })
    }
}
