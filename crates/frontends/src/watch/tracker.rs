//! The steps of a round: deciding what to save, noting what was saved, and deleting what is done with.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blindmesh_node::OutboxMarks;
use blindmesh_seal::Entropy;

use super::cursors::{Cursor, Cursors};
use super::files::{self, Lister, Stamp};
use super::found::Found;
use super::gathering::Held;
use super::matching::{Matcher, Scan, random};
use super::piece::Piece;
use super::trouble::Trouble;
use super::{Options, gathering, losses, upgrade};

/// The most of a file of lines that one part takes.
const MAX_PART_BYTES: u64 = 16 << 20;
/// The most files that one scan saves parts of.
const MAX_PIECES: usize = 16_384;
/// After a round that saved this much, the cursors are worth an fsync: a power cut would have it sent twice.
const WORTH_SYNCING_BYTES: u64 = 64 << 10;
/// What an alert calls the cursors.
const CURSORS: &str = "the record of what is saved";

/// What is known of one watched folder.
pub struct Tracker {
    options: Options,
    cursors: Cursors,
    lister: Lister,
    matcher: Matcher,
    entropy: Box<dyn Entropy>,
    found: BTreeMap<String, Found>,
    has_backlog: bool,
    /// Whether the last look found a file in the place of another.
    has_displaced: bool,
    trouble: Trouble,
}

impl Tracker {
    /// Takes up the cursors in `state`. Nothing may have been saved to this `outbox` since it was opened.
    pub fn open(
        state: &Path,
        options: Options,
        outbox: OutboxMarks,
        entropy: Box<dyn Entropy>,
    ) -> io::Result<Self> {
        let mut cursors = Cursors::load(state)?;
        upgrade::take_over(state, &mut cursors)?;
        losses::check_at_start(&mut cursors, outbox)?;
        let (lister, found, has_backlog, has_displaced, trouble) = Default::default();
        let matcher = Matcher::new(!options.delete);
        Ok(Self { options, cursors, lister, matcher, entropy, found, has_backlog, has_displaced, trouble })
    }

    /// Finds what is new.
    pub(super) fn scan(&mut self, now: Instant, outbox: OutboxMarks) -> Vec<Piece> {
        let checked = losses::check(&mut self.cursors, outbox);
        self.trouble.attempt(CURSORS, checked);
        self.look(now);
        let pieces = self.new_pieces();
        if self.commit() { pieces } else { Vec::new() }
    }

    /// Whether these pieces are rows that could later be gathered, with those that are `held` already.
    pub(super) fn may_hold(&self, pieces: &[Piece], held: Range<u64>) -> bool {
        let with_cursors = pieces.iter().filter_map(|piece| Some((piece, self.cursors.get(piece.number)?)));
        // A file that is rewritten at every scan would have a hold begun and given up each time.
        !pieces.is_empty()
            && !self.has_displaced
            && pieces.iter().all(|piece| files::has_lines(&piece.name))
            && gathering::are_all_of(self.listed().map(|(_, _, cursor)| cursor), &held)
            && gathering::has_room(with_cursors, self.cursors.iter().map(|(_, cursor)| cursor), &held)
    }

    /// Records the pieces that were saved, each with its position.
    pub(super) fn settle(&mut self, saved: &[(Piece, u64)], held: Range<u64>) {
        for (piece, position) in saved {
            self.cursors.update(piece.number, |cursor| cursor.note_saved(piece, *position, &held));
        }
        if saved.iter().map(|(piece, _)| piece.size()).sum::<u64>() >= WORTH_SYNCING_BYTES {
            self.cursors.sync_soon();
        }
        self.has_backlog &= !saved.is_empty();
        self.commit();
    }

    /// A piece for each file with held rows, if every such file is still here and that makes fewer objects.
    pub(super) fn gathered(&self, held: &Range<u64>) -> Option<Vec<Piece>> {
        let pieces = self.listed().filter_map(|(name, number, cursor)| {
            let Held { from, before, written_ns, .. } = cursor.held_among(held)?;
            Some(Piece {
                path: self.path_of(name),
                name: name.to_owned(),
                number,
                origin: cursor.origin,
                from,
                to: cursor.saved,
                before,
                after: cursor.mark,
                written_ns,
                more_follows: false,
            })
        });
        let is_whole = gathering::are_all_of(self.listed().map(|(_, _, cursor)| cursor), held);
        Some(Vec::from_iter(pieces))
            .filter(|pieces| is_whole && (1..held.end - held.start).contains(&(pieces.len() as u64)))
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

    /// How long to wait before the next scan.
    pub fn pause(&self) -> Duration {
        if self.has_backlog { Duration::ZERO } else { self.options.interval }
    }

    /// What has gone wrong, until it is taken. It has held up no other file.
    pub fn trouble(&mut self) -> &mut Trouble {
        &mut self.trouble
    }

    /// Lists the folder, and gives each file its cursor.
    pub(super) fn look(&mut self, now: Instant) {
        let (folder, before) = (&self.options.folder, std::mem::take(&mut self.found));
        for (name, stamp) in self.lister.list(folder, &mut self.trouble) {
            let found = Found::new(&name, stamp, before.get(&name), now, self.options.finished_after);
            self.found.insert(name, found);
        }
        if self.trouble.gone.is_none() {
            let mut scan = Scan {
                folder,
                cursors: &mut self.cursors,
                trouble: &mut self.trouble,
                entropy: &mut *self.entropy,
                now,
                has_displaced: false,
            };
            self.matcher.assign(&mut scan, &mut self.found);
            self.has_displaced = scan.has_displaced;
        }
    }

    fn new_pieces(&mut self) -> Vec<Piece> {
        let mut pieces = Vec::new();
        self.has_backlog = false;
        for (name, found) in &self.found {
            let piece = self.new_piece(name, found);
            let Some(mut piece) = self.trouble.attempt(name, piece) else { continue };
            if self.cursors.get(piece.number).is_none_or(|cursor| cursor.saved != piece.to) {
                piece.after = random(&mut *self.entropy);
            }
            self.has_backlog |= found.stamp.len.saturating_sub(piece.from.len) > MAX_PART_BYTES;
            pieces.push(piece);
            if pieces.len() == MAX_PIECES {
                self.has_backlog = true;
                break;
            }
        }
        pieces
    }

    /// Its `after` is the cursor's mark, which is right only if it ends with the same bytes as that.
    fn new_piece(&self, name: &str, found: &Found) -> io::Result<Option<Piece>> {
        let Some((number, cursor)) = self.cursor_of(found).filter(|_| !self.is_saved(found)) else {
            return Ok(None);
        };
        let (path, (from, before)) = (self.path_of(name), cursor.next_from());
        let file = files::open(&path)?;
        let name_alone = (!cursor.is_announced && from.len > 0).then_some(from.len);
        let Some(end) = end_of_piece(found, &file, from.len)?.or(name_alone) else { return Ok(None) };
        let (name, origin) = (name.to_owned(), cursor.origin);
        let more_follows = end < found.stamp.len && found.stamp.len - from.len > MAX_PART_BYTES;
        let (after, written_ns) = (cursor.mark, found.stamp.written_ns());
        Ok(from.extend(&file, end)?.map(|to| Piece {
            path,
            name,
            number,
            origin,
            from,
            to,
            before,
            after,
            written_ns,
            more_follows,
        }))
    }

    pub(super) fn is_deletion_due(&self) -> bool {
        self.options.delete && self.done_with().next().is_some()
    }

    fn done_with(&self) -> impl Iterator<Item = (&String, &Found)> {
        self.found.iter().filter(|(_, found)| found.is_finished() && self.is_saved(found))
    }

    pub(super) fn delete_finished(&mut self) {
        let done: Vec<_> =
            self.done_with().filter_map(|(name, found)| Some((name.clone(), found.number?))).collect();
        let held_open = files::held_open(&self.options.folder);
        for (name, number) in done {
            if !held_open.contains(&self.path_of(&name)) {
                let deleted = self.delete(&name, number);
                self.trouble.attempt(&name, deleted);
            }
        }
        self.commit();
    }

    /// Deletes a file if every byte of it has been saved. If not, the next scan starts it afresh.
    fn delete(&mut self, name: &str, number: u64) -> io::Result<()> {
        let (Some(cursor), path) = (self.cursors.get(number), self.path_of(name)) else { return Ok(()) };
        let is_intact = cursor.saved.matches_all(&files::open(&path)?)?;
        if Stamp::of(&path.symlink_metadata()?) != cursor.stamp {
            return Ok(());
        }
        if is_intact {
            fs::remove_file(path)?;
        }
        self.cursors.remove(number);
        self.cursors.sync_soon();
        Ok(())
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
        self.cursor_of(found)
            .is_some_and(|(_, cursor)| cursor.is_announced && cursor.saved.len >= found.stamp.len)
    }

    fn path_of(&self, name: &str) -> PathBuf {
        files::path_of(&self.options.folder, name)
    }

    fn commit(&mut self) -> bool {
        self.cursors.commit().map_err(|error| self.trouble.note(CURSORS, error)).is_ok()
    }
}

/// Lines are taken as soon as they are whole; anything else, once a scan finds it unchanged.
fn end_of_piece(found: &Found, file: &File, start: u64) -> io::Result<Option<u64>> {
    if !found.has_lines {
        return Ok(found.holds_still().then_some(found.stamp.len));
    }
    let end = found.stamp.len.min(start + MAX_PART_BYTES);
    if found.is_finished() && end == found.stamp.len {
        return Ok(Some(end));
    }
    Ok(files::end_of_lines(file, start, end)?.or((end < found.stamp.len).then_some(end)))
}
