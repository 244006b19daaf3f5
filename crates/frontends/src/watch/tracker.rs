//! Matching the folder's files to their cursors, and deciding what to save and what to delete.
//!
//! A file is known by its bytes. Inodes only give a hint: they are reused, a FAT card invents new ones
//! at every mount, and rotation by copying and truncating moves the bytes to another.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use blindmesh_node::OutboxMarks;

use super::cursors::{Cursor, Cursors, NameHash, hash_name};
use super::files::{self, Listing, Stamp};
use super::gaps::GapCheck;
use super::piece::{Piece, Sent};
use super::{Error, Options};

/// A file up to this long is read again whole whenever it changes. Of a longer one that has grown,
/// only the end is checked, until it comes to rest.
const RECHECK_BYTES: u64 = 4 << 20;
/// A shorter file is not followed to a new name: it is cheap to save again, and may be just a header
/// that other files share.
const FOLLOW_BYTES: u64 = 4096;
/// How many lost cursors a file without one is compared with.
const MAX_CANDIDATES: usize = 16;
/// The most of a file of lines that one part takes.
const MAX_PART_BYTES: u64 = 16 << 20;
/// The most files that one scan saves parts of. Each such scan rewrites most cursors twice.
const MAX_PIECES: usize = 16_384;
/// How long a cursor outlives its file, which may only be on a card that was taken out.
const LOST_CURSOR_LIFE: Duration = Duration::from_secs(7 * 86_400);

/// A listed file.
struct Found {
    stamp: Stamp,
    /// Since when it has had that stamp. A gateway's clock can jump by years, so only uptime counts.
    since: Instant,
    /// Its cursor's number.
    number: Option<u64>,
}

pub struct Tracker {
    options: Options,
    cursors: Cursors,
    gap_check: GapCheck,
    found: BTreeMap<String, Found>,
    /// The cursors that match no file, and since when.
    lost: BTreeMap<u64, Instant>,
    scanned_at: Instant,
    has_backlog: bool,
    trouble: Option<Error>,
}

impl Tracker {
    pub fn open(state: &Path, options: Options) -> io::Result<Self> {
        Ok(Self {
            options,
            cursors: Cursors::load(state)?,
            gap_check: GapCheck::load(state),
            found: BTreeMap::new(),
            lost: BTreeMap::new(),
            scanned_at: Instant::now(),
            has_backlog: false,
            trouble: None,
        })
    }

    /// Finds what is new, and promises it durably.
    pub fn scan(&mut self, now: Instant, outbox: OutboxMarks) -> Vec<Piece> {
        self.scanned_at = now;
        self.list();
        if let Err(error) = self.gap_check.run(outbox, &mut self.cursors) {
            self.trouble = Some(Error::Cursors(error));
        }
        self.match_cursors();
        let pieces = self.promise_pieces();
        if self.commit() { pieces } else { Vec::new() }
    }

    /// Records the pieces that were saved, and deletes the files that are done with.
    pub fn settle(&mut self, saved: &[Sent], outbox_end: u64) {
        for sent in saved {
            let Some(cursor) = self.cursors.get(sent.number) else { continue };
            let offset = cursor.offset + sent.len;
            let moved =
                Cursor { saved: cursor.promised, offset, is_announced: true, outbox_end, ..cursor.clone() };
            self.cursors.set(sent.number, moved);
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

    /// One thing that went wrong since this was last asked. It has held up no other file.
    pub fn take_trouble(&mut self) -> Option<Error> {
        self.trouble.take()
    }

    fn list(&mut self) {
        let Listing { files, trouble } = Listing::of(&self.options.folder);
        self.trouble = trouble.map(Error::File);
        let before = std::mem::take(&mut self.found);
        for (name, stamp) in files {
            let unchanged = before.get(&name).filter(|found| found.stamp == stamp);
            let since = unchanged.map_or(self.scanned_at, |found| found.since);
            self.found.insert(name, Found { stamp, since, number: None });
        }
    }

    /// Gives each file the cursor of its name if that still fits, or else a lost one that does, or a new one.
    fn match_cursors(&mut self) {
        // Readers show the highest number under each name, so no lower one may take that name again.
        let numbers =
            self.cursors.iter().flat_map(|(n, cursor)| cursor.names.iter().map(move |name| (*name, n)));
        let highest: HashMap<NameHash, u64> = numbers.collect();
        let mut found = std::mem::take(&mut self.found);
        let (mut claimed, mut unmatched) = (HashSet::new(), Vec::new());
        for (name, file) in &mut found {
            let number = highest.get(&hash_name(name)).copied();
            match number.map_or(Ok(false), |number| self.still_fits(number, name, file)) {
                Ok(true) => file.number = number,
                Ok(false) => {
                    unmatched.push((name, file, number));
                    continue;
                }
                Err(error) => self.attempt(Err(error)),
            }
            claimed.extend(number);
        }
        self.age_lost_cursors(&claimed);
        for (name, file, highest) in unmatched {
            let number = self.follow_or_begin(name, file.stamp, highest);
            file.number = self.attempt(number.map(Some));
        }
        self.found = found;
    }

    fn still_fits(&mut self, number: u64, name: &str, found: &Found) -> io::Result<bool> {
        let Some(cursor) =
            self.cursors.get(number).filter(|it| it.is_named(&hash_name(name)) && !it.may_have_gap)
        else {
            return Ok(false);
        };
        // Many a format that is not lines rewrites its header as it grows, so that is never saved unchecked.
        let is_at_rest =
            if files::has_lines(name) { self.is_finished(found) } else { self.holds_still(found) };
        let stamp = found.stamp;
        if cursor.stamp == stamp && !(cursor.is_unchecked && is_at_rest) {
            return Ok(true);
        }
        let file = self.open_file(name)?;
        let has_grown = stamp.inode == cursor.stamp.inode && stamp.len > cursor.stamp.len;
        let is_unchecked = has_grown && stamp.len > RECHECK_BYTES && !is_at_rest;
        let fits = match is_unchecked {
            true => cursor.promised.matches_end(&file)?,
            false => cursor.promised.matches_all(&file)?,
        };
        if fits {
            self.cursors.set(number, Cursor { stamp, is_unchecked, ..cursor.clone() });
        }
        Ok(fits)
    }

    fn age_lost_cursors(&mut self, claimed: &HashSet<u64>) {
        let before = std::mem::take(&mut self.lost);
        let unclaimed: Vec<u64> =
            self.cursors.iter().map(|(n, _)| n).filter(|n| !claimed.contains(n)).collect();
        for number in unclaimed {
            match before.get(&number).copied().unwrap_or(self.scanned_at) {
                since if self.scanned_at - since > LOST_CURSOR_LIFE => self.cursors.remove(number),
                since => _ = self.lost.insert(number, since),
            }
        }
    }

    /// The cursor for a file that was renamed, rewritten or just made. Its number is above `highest`.
    fn follow_or_begin(&mut self, name: &str, stamp: Stamp, highest: Option<u64>) -> io::Result<u64> {
        let file = self.open_file(name)?;
        for (number, cursor) in self.candidates(stamp, highest) {
            if cursor.promised.matches_all(&file)? {
                let mut cursor = Cursor { stamp, is_unchecked: false, ..cursor.clone() };
                cursor.rename(hash_name(name));
                self.cursors.set(number, cursor);
                self.lost.remove(&number);
                return Ok(number);
            }
        }
        let is_compressed = self.options.compress && files::has_lines(name);
        let number = self.cursors.next_number();
        self.cursors.set(number, Cursor::new(hash_name(name), stamp, is_compressed));
        Ok(number)
    }

    /// The lost cursors that are likeliest to be this file's: the same inode first, then the newest.
    fn candidates(&self, stamp: Stamp, highest: Option<u64>) -> Vec<(u64, &Cursor)> {
        let lost = self.lost.range(highest.map_or(0, |number| number + 1)..).rev();
        let lost = lost.filter_map(|(&number, _)| Some((number, self.cursors.get(number)?)));
        let possible =
            lost.filter(|(_, it)| !it.may_have_gap && (FOLLOW_BYTES..=stamp.len).contains(&it.promised.len));
        let same_inode = possible.clone().filter(|(_, cursor)| cursor.stamp.inode == stamp.inode);
        same_inode.chain(possible).take(MAX_CANDIDATES).collect()
    }

    fn promise_pieces(&mut self) -> Vec<Piece> {
        let found = std::mem::take(&mut self.found);
        let mut pieces = Vec::new();
        self.has_backlog = false;
        for (name, file) in &found {
            if pieces.len() == MAX_PIECES {
                self.has_backlog = true;
                break;
            }
            let piece = self.promise_piece(name, file);
            pieces.extend(self.attempt(piece));
        }
        self.found = found;
        pieces
    }

    fn promise_piece(&mut self, name: &str, found: &Found) -> io::Result<Option<Piece>> {
        let Some((number, cursor)) = self.cursor_of(found).filter(|_| !self.is_saved(found)) else {
            return Ok(None);
        };
        let mut cursor = cursor.clone();
        // A promise that a crash left open is kept exactly, so that a repeat is the same part.
        if cursor.promised == cursor.saved {
            let file = self.open_file(name)?;
            let end = self.end_of_piece(name, found, &file, cursor.saved.len)?;
            let is_renamed = !cursor.is_announced && cursor.saved.len > 0;
            let Some(end) = end.or(is_renamed.then_some(cursor.saved.len)) else { return Ok(None) };
            // Were a power cut to take back lines that are saved, the whole file would look rewritten.
            if end >= FOLLOW_BYTES {
                let _ = file.sync_data();
            }
            let Some(promised) = cursor.saved.extend(&file, end)? else { return Ok(None) };
            cursor.promised = promised;
            self.cursors.set(number, cursor.clone());
        }
        self.has_backlog |= found.stamp.len.saturating_sub(cursor.saved.len) > MAX_PART_BYTES;
        Ok(Some(Piece { path: self.options.folder.join(name), name: name.to_owned(), number, cursor }))
    }

    /// Lines are taken as soon as they are whole; anything else, once a scan finds it unchanged.
    fn end_of_piece(&self, name: &str, found: &Found, file: &File, start: u64) -> io::Result<Option<u64>> {
        if !files::has_lines(name) {
            return Ok(self.holds_still(found).then_some(found.stamp.len));
        }
        let end = found.stamp.len.min(start + MAX_PART_BYTES);
        if self.is_finished(found) && end == found.stamp.len {
            return Ok(Some(end));
        }
        Ok(files::end_of_lines(file, start, end)?.or((end < found.stamp.len).then_some(end)))
    }

    fn delete_finished(&mut self) {
        let done = self.found.iter().filter(|(_, found)| self.is_finished(found) && self.is_saved(found));
        let done: Vec<_> = done.filter_map(|(name, found)| Some((name.clone(), found.number?))).collect();
        let held_open = if done.is_empty() { HashSet::new() } else { files::held_open(&self.options.folder) };
        for (name, number) in done {
            if !held_open.contains(&self.options.folder.join(&name)) {
                let deleted = self.delete(&name, number);
                self.attempt(deleted);
            }
        }
    }

    /// Deletes a file if every byte of it has been saved. If not, the next scan starts it afresh.
    fn delete(&mut self, name: &str, number: u64) -> io::Result<()> {
        let Some(cursor) = self.cursors.get(number) else { return Ok(()) };
        let (path, file) = (self.options.folder.join(name), self.open_file(name)?);
        let is_intact = cursor.saved.matches_all(&file)?;
        if Stamp::of(&path.symlink_metadata()?) != cursor.stamp {
            return Ok(());
        }
        if is_intact {
            fs::remove_file(path)?;
        }
        // Hashes would let a thief test guesses at what the file held. Earlier versions' cursors go too,
        // or the next file of this name could carry on one that readers no longer show.
        self.cursors.remove_named(&hash_name(name));
        Ok(())
    }

    fn cursor_of(&self, found: &Found) -> Option<(u64, &Cursor)> {
        found.number.and_then(|number| Some((number, self.cursors.get(number)?)))
    }

    fn is_saved(&self, found: &Found) -> bool {
        self.cursor_of(found).is_some_and(|(_, cursor)| {
            cursor.is_announced && cursor.saved == cursor.promised && cursor.saved.len >= found.stamp.len
        })
    }

    /// Whether this scan found it as the one before did.
    fn holds_still(&self, found: &Found) -> bool {
        found.since < self.scanned_at
    }

    fn is_finished(&self, found: &Found) -> bool {
        self.holds_still(found) && self.scanned_at - found.since >= self.options.finished_after
    }

    fn open_file(&self, name: &str) -> io::Result<File> {
        files::open(&self.options.folder.join(name))
    }

    fn commit(&mut self) -> bool {
        self.cursors.commit().map_err(|error| self.trouble = Some(Error::Cursors(error))).is_ok()
    }

    /// Notes why one file is left for the next scan.
    fn attempt<T: Default>(&mut self, outcome: io::Result<T>) -> T {
        let outcome = outcome.or_else(files::unless_gone);
        outcome.map_err(|error| self.trouble = Some(Error::File(error))).unwrap_or_default()
    }
}
