//! The steps of a round: deciding what to save, noting what was saved, and deleting what is done with.

mod deletion;
mod intake;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blindmesh_node::OutboxMarks;
use blindmesh_platform::files::wait_for_writes;
use blindmesh_seal::{Entropy, OsEntropy};

use super::cards::Cards;
use super::cursors::resting::{Key, key_of};
use super::cursors::{Cursor, Cursors, Fsync, NameHash};
use super::emptying::{self, Opening};
use super::files::{self, Listed, Stamp};
use super::found::Found;
use super::matching::{Matcher, Scan, random};
use super::piece::Piece;
use super::presence::Presence;
use super::trouble::Trouble;
use super::{Options, gathering, losses, taken, upgrade};

/// The most of a file of lines that one part takes.
const MAX_PART_BYTES: u64 = 16 << 20;
/// The most files that one scan saves parts of.
const MAX_PIECES: usize = 16_384;
const MANY_CURSORS: usize = 1024;
/// What an alert calls the cursors.
pub(super) const CURSORS: &str = "the record of what is saved";

/// What a tracker takes from the machine that it runs on, or from a model of one.
pub struct Surroundings {
    /// For files' numbers, and marks.
    pub entropy: Box<dyn Entropy>,
    /// For the cursors.
    pub sync: Fsync,
    /// The node's own keys and data, which must never be watched.
    pub own_folders: Vec<PathBuf>,
    /// No cursor rests while there are no more than this, and a scan takes up half as many more.
    pub many_cursors: usize,
}

impl Default for Surroundings {
    fn default() -> Self {
        Self {
            entropy: Box::new(OsEntropy),
            sync: Box::new(File::sync_data),
            own_folders: Vec::new(),
            many_cursors: MANY_CURSORS,
        }
    }
}

/// What is known of one watched folder.
pub struct Tracker {
    options: Options,
    state: PathBuf,
    cursors: Cursors,
    presence: Presence,
    cards: Cards,
    /// The files of silent cards, as they were last found.
    shelved: BTreeMap<String, Found>,
    matcher: Matcher,
    entropy: Box<dyn Entropy>,
    found: BTreeMap<String, Found>,
    /// The names under which the held rows were saved, as far as this process has seen them. Cursors have only hashes.
    held_names: HashMap<NameHash, String>,
    /// Until the first look: the files that the last process saw, and did not save all of.
    left_unsaved: HashSet<Key>,
    has_backlog: bool,
    /// Whether the last look left files for the next.
    has_deferred: bool,
    /// How many of the last scan's pieces have not been saved.
    unsaved_pieces: usize,
    /// Whether the last look found a file in the place of another.
    has_displaced: bool,
    rows_saved_at: Option<Instant>,
    is_noted_running: bool,
    trouble: Trouble,
}

impl Tracker {
    /// Takes up the cursors in `state`. Nothing may have been saved to this `outbox` since it was opened.
    pub fn open(
        state: &Path,
        options: Options,
        outbox: OutboxMarks,
        Surroundings { entropy, sync, own_folders, many_cursors }: Surroundings,
    ) -> io::Result<Self> {
        let mut cursors = Cursors::load(state, sync, many_cursors, &outbox.held())?;
        upgrade::take_over(state, &mut cursors)?;
        let unsaved = cursors.iter().filter(|(_, cursor)| cursor.has_unsaved());
        let left_unsaved = unsaved.filter_map(|(_, cursor)| cursor.name.map(key_of)).collect();
        losses::check_at_start(&mut cursors, outbox)?;
        let presence = Presence::new(state, own_folders);
        let (found, has_backlog, has_displaced, trouble) = Default::default();
        let matcher = Matcher::new(options.delete, emptying::was_stopped(state));
        Ok(Self {
            options,
            state: state.to_owned(),
            cursors,
            presence,
            cards: Cards::default(),
            shelved: BTreeMap::new(),
            matcher,
            entropy,
            found,
            held_names: HashMap::new(),
            left_unsaved,
            has_backlog,
            has_deferred: false,
            unsaved_pieces: 0,
            has_displaced,
            rows_saved_at: None,
            is_noted_running: false,
            trouble,
        })
    }

    /// Finds what is new.
    pub(super) fn scan(&mut self, now: Instant, outbox: OutboxMarks) -> Vec<Piece> {
        let checked = losses::check(&mut self.cursors, outbox);
        self.trouble.attempt(CURSORS, checked);
        let heeded = taken::heed(&self.state, &mut self.cursors);
        self.trouble.attempt(CURSORS, heeded);
        self.let_rest(&outbox.held());
        self.look(now);
        let pieces = self.new_pieces(outbox.released);
        self.unsaved_pieces = pieces.len();
        if !self.commit() {
            return Vec::new();
        }
        if !self.is_noted_running {
            self.is_noted_running = emptying::note_running(&self.state).is_ok();
        }
        pieces
    }

    /// Records that the watcher was stopped, and did not lose its power.
    pub(super) fn stop(&self) {
        if !self.matcher.may_have_missed_a_cut() {
            // Without this, a clean stop is only taken for a power cut.
            let _ = emptying::note_stopped(&self.state);
        }
    }

    /// Whether these pieces are rows that could later be gathered, with those that are `held` already.
    pub(super) fn may_hold(&self, pieces: &[Piece], held: Range<u64>) -> bool {
        let with_cursors = pieces.iter().filter_map(|piece| Some((piece, self.cursors.get(piece.number)?)));
        // A file that is rewritten at every scan would have a hold begun and given up each time.
        !self.has_displaced
            && !self.has_deferred
            && !self.listed().any(|(_, _, cursor)| cursor.is_renamed_while(&held))
            && pieces.iter().all(|piece| files::has_lines(&piece.name))
            // A write that adds no row would be gathered into the rows before it, and pass for a copy of those.
            && !with_cursors.clone().any(|(piece, it)| piece.size() == 0 && it.held_among(&held).is_some())
            && gathering::are_all_of(self.listed().map(|(_, _, cursor)| cursor), &held)
            && gathering::has_room(with_cursors, self.cursors.iter().map(|(_, cursor)| cursor), &held)
    }

    /// Records the pieces that were saved, each with its position.
    pub(super) fn settle(&mut self, saved: &[(Piece, u64)], held: Range<u64>) {
        for (piece, position) in saved {
            self.cursors.update(piece.number, |cursor| cursor.note_saved(piece, *position, &held));
            if let Some(found) = self.found.get_mut(&piece.name) {
                found.note_saved(piece);
            }
        }
        if self.trouble.is_empty() && !self.has_backlog {
            for (name, _) in self.found.iter().filter(|(_, found)| found.is_elusive()) {
                self.trouble.note(name, "it is rewritten each time before it can be read");
            }
        }
        // A power cut that took back both a cursor and its file, on a share, would leave no sign that rows had gone.
        if saved.iter().any(|(piece, _)| piece.size() > 0) {
            self.cursors.sync_soon();
        }
        self.has_backlog &= !saved.is_empty();
        self.unsaved_pieces = self.unsaved_pieces.saturating_sub(saved.len());
        self.note_held_names();
        self.commit();
    }

    /// The pieces to put in place of the held rows, if there are any and it is safe to.
    ///
    /// The cursors are made durable first. A power cut could otherwise take one back to a row inside its gathered
    /// part, and the next part would begin where none ends.
    pub(super) fn prepare_to_gather(&mut self, held: &Range<u64>) -> Option<Vec<Piece>> {
        let pieces = self.gathered(held)?;
        self.cursors.sync_soon();
        self.commit().then_some(pieces)
    }

    /// A piece for each file with held rows, if every such file is still here and that makes fewer objects.
    fn gathered(&self, held: &Range<u64>) -> Option<Vec<Piece>> {
        if !gathering::are_all_of(self.listed().map(|(_, _, cursor)| cursor), held) {
            return None;
        }
        let mut pieces = Vec::new();
        for (name, number, cursor) in self.listed() {
            let Some(rows) = cursor.held_among(held) else { continue };
            pieces.push(Piece {
                path: self.path_of(name),
                name: self.held_names.get(&rows.name)?.clone(),
                number,
                origin: cursor.origin,
                earlier: cursor.earlier,
                from: rows.from,
                to: cursor.saved,
                before: rows.before,
                after: cursor.mark,
                written_ns: rows.written_ns,
                more_follows: false,
                ends_a_row: false,
                opening: cursor.opening,
                takeover: rows.takeover,
            });
        }
        (1..held.end - held.start).contains(&(pieces.len() as u64)).then_some(pieces)
    }

    /// Learns the names of held rows while their files still have them, and forgets those of rows that have gone.
    fn note_held_names(&mut self) {
        let mut names = HashMap::new();
        for (name, _, cursor) in self.listed() {
            let Some(rows) = cursor.held else { continue };
            let is_unrenamed = cursor.name == Some(rows.name);
            let known =
                if is_unrenamed { Some(name) } else { self.held_names.get(&rows.name).map(String::as_str) };
            names.extend(known.map(|name| (rows.name, name.to_owned())));
        }
        self.held_names = names;
    }

    /// Records that these pieces have replaced the held objects, from position `first` on.
    pub(super) fn note_gathered(&mut self, pieces: &[Piece], first: u64) {
        // The outbox has shrunk. Cursors that did not know would take it for an older one, and save all again.
        self.cursors.sync_soon();
        for (piece, position) in pieces.iter().zip(first..) {
            self.cursors.update(piece.number, |cursor| cursor.note_saved(piece, position, &(0..0)));
        }
        self.commit();
    }

    pub(super) fn options(&self) -> &Options {
        &self.options
    }

    /// Whether the last scan left files for the next.
    pub fn has_deferred(&self) -> bool {
        self.has_deferred
    }

    /// How long to wait before the next scan.
    pub fn pause(&self) -> Duration {
        if self.has_backlog || self.has_deferred && self.room() > 0 {
            Duration::ZERO
        } else {
            self.options.interval
        }
    }

    /// How long to hold further rows once some have left. One of them may have waited for a scan already.
    pub(super) fn hold(&self) -> Duration {
        self.options.gather_for.saturating_sub(self.options.interval)
    }

    pub(super) fn note_rows(&mut self, now: Instant) {
        self.rows_saved_at = Some(now);
    }

    /// Whether no row has come for as long as rows are held.
    pub(super) fn has_been_quiet(&self, now: Instant) -> bool {
        self.rows_saved_at.is_some_and(|at| now - at >= self.hold())
    }

    /// What has gone wrong, until it is taken. It has held up no other file.
    pub fn trouble(&mut self) -> &mut Trouble {
        &mut self.trouble
    }

    /// Lists the folder, and gives each file its cursor.
    pub(super) fn look(&mut self, now: Instant) {
        let (folder, before) = (&self.options.folder.clone(), std::mem::take(&mut self.found));
        let presence = self.presence.check(folder, &mut self.trouble);
        self.trouble.gone = presence.err().map(|error| format!("{}: {error}", folder.display()));
        if self.trouble.gone.is_some() {
            self.matcher.lose_sight();
            self.has_deferred = false;
            return;
        }
        self.cards.try_all(folder);
        let silent = self.cards.silent();
        let glance = self.presence.glance(folder, &silent);
        let Listed { mounts, has_failed } = self.take_in(before, &silent, now);
        let cards = self.presence.check_below(folder, &mounts, &mut self.trouble);
        self.trouble.gone = cards.err().map(|error| format!("{}: {error}", folder.display()));
        self.trouble.gone = self.trouble.gone.take().or_else(|| self.cards.complaint());
        let is_out_of_sight = self.trouble.gone.is_some() || !silent.is_empty();
        if self.presence.has_new_card(folder, &mounts, &silent) || is_out_of_sight {
            self.matcher.lose_sight();
        }
        let mut scan = Scan {
            folder,
            glance: &glance,
            cursors: &mut self.cursors,
            trouble: &mut self.trouble,
            entropy: &mut *self.entropy,
            now,
            is_partial: self.has_deferred,
            may_lack_files: has_failed || !silent.is_empty(),
            has_displaced: false,
        };
        self.matcher.assign(&mut scan, &mut self.found);
        self.has_displaced = scan.has_displaced;
        if is_out_of_sight || glance.is_outdated() {
            self.matcher.lose_sight();
        }
        self.note_held_names();
        for found in self.found.values_mut().filter(|found| is_saved(&self.cursors, found)) {
            found.note_progress();
        }
    }

    pub(super) fn new_pieces(&mut self, released: u64) -> Vec<Piece> {
        let mut pieces = Vec::new();
        self.has_backlog = false;
        let mut all = std::mem::take(&mut self.found);
        for (name, found) in &mut all {
            let piece = self.new_piece(name, found, released);
            found.awaits_ending = found.has_lines && matches!(piece, Ok(None));
            let Some(mut piece) = self.trouble.attempt(name, piece) else { continue };
            if let Some(cursor) = self.cursors.get(piece.number).filter(|cursor| cursor.saved != piece.to) {
                piece.after = cursor.new_mark(random(&mut *self.entropy), piece.adds_a_row());
            }
            self.has_backlog |= found.stamp.len.saturating_sub(piece.from.len) > MAX_PART_BYTES;
            pieces.push(piece);
            if pieces.len() == MAX_PIECES {
                self.has_backlog = true;
                break;
            }
        }
        self.found = all;
        pieces
    }

    /// Its `after` is the cursor's mark, which is right only if it ends with the same bytes as that.
    fn new_piece(&self, name: &str, found: &Found, released: u64) -> io::Result<Option<Piece>> {
        let Some((number, cursor)) = self.cursor_of(found).filter(|_| !self.is_saved(found)) else {
            return Ok(None);
        };
        let (path, (from, before)) = (self.path_of(name), cursor.next_from());
        let file = files::open(&path)?;
        // What is saved of a file that has grown since is a version only if it is whole lines.
        let is_saved_part_whole = found.stamp.len == from.len || found.has_lines;
        let name_alone = (!cursor.is_announced && from.len > 0 && is_saved_part_whole).then_some(from.len);
        let Some(end) = end_of_piece(name, found, &file, from.len)?.or(name_alone) else { return Ok(None) };
        if end == from.len && !found.may_announce() {
            return Ok(None);
        }
        // Few loggers do this, and a power cut would otherwise take rows from the file that readers have had. The rows
        // are worth saving even if it fails.
        let opening = if end > from.len {
            file.sync_data().ok().filter(|()| found.has_lines).and_then(|()| Opening::of(&file, end))
        } else {
            cursor.opening
        };
        let ends_a_row =
            end > from.len && (!found.has_lines || files::end_of_lines(&file, end - 1, end)?.is_some());
        let (name, origin, earlier) = (name.to_owned(), cursor.origin, cursor.earlier);
        let more_follows = end < found.stamp.len && found.stamp.len - from.len > MAX_PART_BYTES;
        let (after, written_ns) = (cursor.mark, found.stamp.written_ns());
        let to = from.extend(&file, end)?;
        // The listing may have seen a write's time and not yet its bytes. That is no write that added nothing.
        if end == from.len {
            wait_for_writes(&file);
        }
        if !found.is_still(Stamp::of(&file)?, ends_a_row) {
            return Ok(None);
        }
        Ok(to.map(|to| Piece {
            path,
            name,
            number,
            origin,
            earlier,
            from,
            to,
            before,
            after,
            written_ns,
            more_follows,
            ends_a_row,
            opening,
            takeover: cursor.takeover_due(released),
        }))
    }

    /// The name, number and cursor of each file that was listed.
    fn listed(&self) -> impl Iterator<Item = (&str, u64, &Cursor)> {
        let with_cursors = self.found.iter().filter_map(|(name, found)| Some((name, self.cursor_of(found)?)));
        with_cursors.map(|(name, (number, cursor))| (name.as_str(), number, cursor))
    }

    fn cursor_of(&self, found: &Found) -> Option<(u64, &Cursor)> {
        found.number.and_then(|number| Some((number, self.cursors.get(number)?)))
    }

    fn is_saved(&self, found: &Found) -> bool {
        is_saved(&self.cursors, found)
    }

    fn path_of(&self, name: &str) -> PathBuf {
        files::path_of(&self.options.folder, name)
    }

    fn commit(&mut self) -> bool {
        self.cursors.commit().map_err(|error| self.trouble.note(CURSORS, error)).is_ok()
    }
}

fn is_saved(cursors: &Cursors, found: &Found) -> bool {
    let cursor = found.number.and_then(|number| cursors.get(number));
    cursor.is_some_and(|cursor| cursor.is_announced && cursor.saved.len >= found.stamp.len)
}

/// Lines are taken as soon as they are whole; anything else, once a scan finds it unchanged, or it is overdue.
fn end_of_piece(name: &str, found: &Found, file: &File, start: u64) -> io::Result<Option<u64>> {
    if !found.has_lines {
        return Ok((found.holds_still() || found.is_overdue()).then_some(found.stamp.len));
    }
    let end = found.stamp.len.min(start + MAX_PART_BYTES);
    if found.is_finished() && end == found.stamp.len || found.is_left_empty() {
        return Ok(Some(end));
    }
    // One that is still growing is taken as it comes, in case it is rows after all.
    if (start == 0 || found.holds_still()) && files::is_binary(name, file, found.stamp.len)? {
        return Ok((found.holds_still() || found.is_overdue()).then_some(end));
    }
    Ok(files::end_of_lines(file, start, end)?
        .or((end < found.stamp.len || found.is_overdue()).then_some(end)))
}
