//! One round of watching: deciding what to save, noting what was saved, and deleting what is done with.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use blindmesh_node::OutboxMarks;
use blindmesh_seal::Entropy;

use super::cursors::{Cursor, Cursors};
use super::files::{self, Lister, Stamp};
use super::found::Found;
use super::matching::{Matcher, Scan};
use super::piece::Piece;
use super::trouble::Trouble;
use super::{Options, losses, upgrade};

/// The most of a file of lines that one part takes.
const MAX_PART_BYTES: u64 = 16 << 20;
/// The most files that one scan saves parts of.
const MAX_PIECES: usize = 16_384;
/// After a round that saved this much, the cursors are worth an fsync: a power cut would have it sent twice.
const WORTH_SYNCING_BYTES: u64 = 64 << 10;
/// What an alert calls the cursors.
const CURSORS: &str = "the record of what is saved";

pub struct Tracker {
    options: Options,
    cursors: Cursors,
    lister: Lister,
    matcher: Matcher,
    found: BTreeMap<String, Found>,
    has_backlog: bool,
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
        let cursors = Self::take_up_cursors(state, outbox)?;
        let (lister, found, has_backlog, trouble) = Default::default();
        let matcher = Matcher::new(!options.delete, entropy);
        Ok(Self { options, cursors, lister, matcher, found, has_backlog, trouble })
    }

    pub fn take_up_cursors(state: &Path, outbox: OutboxMarks) -> io::Result<Cursors> {
        let mut cursors = Cursors::load(state)?;
        upgrade::take_over(state, &mut cursors)?;
        losses::check_at_start(&mut cursors, outbox)?;
        Ok(cursors)
    }

    /// Finds what is new.
    pub fn scan(&mut self, now: Instant, outbox: OutboxMarks) -> Vec<Piece> {
        let checked = losses::check(&mut self.cursors, outbox);
        self.trouble.attempt(CURSORS, checked);
        self.look(now);
        let pieces = self.new_pieces();
        if self.commit() { pieces } else { Vec::new() }
    }

    /// Records the pieces that were saved, each with its position, and deletes the files that are done with.
    pub fn settle(&mut self, saved: &[(Piece, u64)]) {
        for (piece, position) in saved {
            self.cursors.update(piece.number, |cursor| {
                (cursor.saved, cursor.is_announced, cursor.unsent_until) =
                    (piece.to, true, Some(position + 1));
            });
        }
        if saved.iter().map(|(piece, _)| piece.len()).sum::<u64>() >= WORTH_SYNCING_BYTES {
            self.cursors.sync_soon();
        }
        self.has_backlog &= !saved.is_empty();
        if self.options.delete {
            self.delete_finished();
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
    fn look(&mut self, now: Instant) {
        let (folder, before) = (&self.options.folder, std::mem::take(&mut self.found));
        for (name, stamp) in self.lister.list(folder, &mut self.trouble) {
            let found = Found::new(&name, stamp, before.get(&name), now, self.options.finished_after);
            self.found.insert(name, found);
        }
        if self.trouble.gone.is_none() {
            let mut scan = Scan { folder, cursors: &mut self.cursors, trouble: &mut self.trouble, now };
            self.matcher.assign(&mut scan, &mut self.found);
        }
    }

    fn new_pieces(&mut self) -> Vec<Piece> {
        let mut pieces = Vec::new();
        self.has_backlog = false;
        for (name, found) in &self.found {
            let piece = self.new_piece(name, found);
            let Some(piece) = self.trouble.attempt(name, piece) else { continue };
            self.has_backlog |= found.stamp.len.saturating_sub(piece.from.len) > MAX_PART_BYTES;
            pieces.push(piece);
            if pieces.len() == MAX_PIECES {
                self.has_backlog = true;
                break;
            }
        }
        pieces
    }

    fn new_piece(&self, name: &str, found: &Found) -> io::Result<Option<Piece>> {
        let Some((number, cursor)) = self.cursor_of(found).filter(|_| !self.is_saved(found)) else {
            return Ok(None);
        };
        let (path, from) = (self.path_of(name), cursor.saved);
        let file = files::open(&path)?;
        let name_alone = (!cursor.is_announced && from.len > 0).then_some(from.len);
        let Some(end) = end_of_piece(found, &file, from.len)?.or(name_alone) else { return Ok(None) };
        let (name, origin) = (name.to_owned(), cursor.origin);
        Ok(from.extend(&file, end)?.map(|to| Piece { path, name, number, origin, from, to }))
    }

    fn delete_finished(&mut self) {
        let done = self.found.iter().filter(|(_, found)| found.is_finished() && self.is_saved(found));
        let done: Vec<_> = done.filter_map(|(name, found)| Some((name.clone(), found.number?))).collect();
        let held_open = if done.is_empty() { HashSet::new() } else { files::held_open(&self.options.folder) };
        for (name, number) in done {
            if !held_open.contains(&self.path_of(&name)) {
                let deleted = self.delete(&name, number);
                self.trouble.attempt(&name, deleted);
            }
        }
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
