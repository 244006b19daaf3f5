//! A snapshot of a live SQLite database: its own pages, as they were at one commit.
//!
//! SQLite itself would take locks, which can make the logger's write fail, and would make files beside the database.
//! So the pages are copied with no lock, and the copy is thrown away unless the logger is then seen to have left
//! them alone. The formats are those of <https://sqlite.org/fileformat2.html>.

use std::collections::BTreeMap;
use std::io;

use blindmesh_node::Room;
use blindmesh_platform::files::{is_locked, is_locked_to_write};
use blindmesh_seal::{leaving_no_plaintext, saturating_usize};

use super::cards::Folder;
use super::files::{Stamp, unless_gone};
use super::sides::Sides;
use super::source::{Copy, Source};

const MAGIC: &[u8] = b"SQLite format 3\0";
/// A rollback journal begins with this from before the first page is overwritten until the commit is over.
const JOURNAL_MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
/// With its last bit set. The log's index begins with its version, in the machine's order of bytes.
const WAL_MAGIC: u32 = 0x377f_0683;
const INDEX_VERSION: u32 = 3_007_000;
const JOURNAL_HEADER_BYTES: u64 = 28;
const HEADER_BYTES: u64 = 100;
const WAL_HEADER_BYTES: u64 = 32;
const FRAME_HEADER_BYTES: u64 = 24;
/// A writer locks the first of these for its whole transaction, and the second while it overwrites pages.
const RESERVED_BYTE: u64 = 0x4000_0001;
const SHARED_BYTE: u64 = 0x4000_0002;
/// A multiple of every size of page.
const BLOCK_BYTES: u64 = 64 << 10;
const ATTEMPTS: usize = 3;

pub const WAL: &str = "-wal";
pub const JOURNAL: &str = "-journal";
/// SQLite keeps files beside a database, whose names are its own with these added. None is saved.
pub const SIDE_FILES: [&str; 3] = [WAL, JOURNAL, "-shm"];

#[derive(Clone)]
pub struct Snapshot {
    pub source: Source,
    pub len: u64,
    /// Whether it may have pages of a transaction that has not ended, since no journal or lock could show one.
    pub may_be_torn: bool,
}

pub struct Database<'a> {
    pub file: &'a Source,
    pub sides: Sides,
    /// The count of commits in its last snapshot.
    pub saved_commits: Option<u32>,
    /// Whether it has not changed for so long that a lock on it is no sign of a commit.
    pub is_long_still: bool,
    /// Whether it may be copied though its writer has the lock, as some have between their commits too.
    pub may_pass_the_lock: bool,
}

/// The write-ahead log, up to some frame.
struct Wal {
    file: Source,
    header: Vec<u8>,
    page_bytes: u64,
    /// Where the next frame begins, and the checksum so far.
    next: u64,
    checksum: [u32; 2],
}

struct Frame {
    page: u32,
    /// Where the page's bytes are.
    offset: u64,
    /// How many pages the database has, if this frame ends a commit.
    pages_after: u32,
}

/// What the log has that is committed.
#[derive(Default)]
struct Committed {
    offsets: BTreeMap<u32, u64>,
    pages: Option<u32>,
}

pub fn is_database(file: &Source) -> io::Result<bool> {
    Ok(file.read(0, MAGIC.len() as u64)? == MAGIC)
}

/// `None` if it has a write-ahead log, and so keeps no count.
pub fn count_of_commits(file: &Source) -> io::Result<Option<u32>> {
    let header = file.read(0, HEADER_BYTES)?;
    Ok((header.len() as u64 == HEADER_BYTES && !uses_a_wal(&header)).then(|| word(&header, 24)))
}

/// Whether this is one of SQLite's side files. If its database has gone, it is known by how it begins.
pub fn is_side_file(folder: &Folder, name: &str) -> bool {
    // A commit to several databases at once has a further journal, with a random name.
    let of_several =
        name.rsplit_once("-mj").filter(|(_, id)| id.len() == 9 && u64::from_str_radix(id, 16).is_ok());
    let owner = SIDE_FILES.iter().find_map(|ending| name.strip_suffix(ending));
    let Some(owner) = owner.or(of_several.map(|(owner, _)| owner)) else { return false };
    let is_one = || match Source::open(&folder.place(owner)).map(Some).or_else(unless_gone)? {
        Some(file) if file.stat()?.len > 0 => Ok(is_database(&file)? || is_being_made(folder, owner, &file)?),
        empty => {
            let start = Source::open(&folder.place(name))?.read(0, JOURNAL_HEADER_BYTES)?;
            let is_blank = start.is_empty() || start.starts_with(&[0; JOURNAL_MAGIC.len()]);
            io::Result::Ok(is_blank && empty.is_some() || begins_a_side_file(&start))
        }
    };
    is_one().unwrap_or(false)
}

fn begins_a_side_file(start: &[u8]) -> bool {
    start.len() as u64 == JOURNAL_HEADER_BYTES
        && (word(start, 0) | 1 == WAL_MAGIC
            || start.starts_with(&INDEX_VERSION.to_ne_bytes())
            || start.starts_with(&JOURNAL_MAGIC))
}

/// Whether a writer has died in the midst of a commit, so that the database is whole only with its journal.
pub fn is_torn(file: &Source, sides: &Sides) -> io::Result<bool> {
    let is_hot = || {
        let start = sides.journal()?.map(|it| it.read(0, JOURNAL_MAGIC.len() as u64)).transpose()?;
        io::Result::Ok(start.is_some_and(|it| it == JOURNAL_MAGIC))
    };
    // A commit may end between the first two questions.
    Ok(is_hot()? && !file.with(|file| Ok(is_locked_to_write(file, RESERVED_BYTE)))? && is_hot()?)
}

/// What a journal that is still to be rolled back shows of its database, which it does not name.
pub struct HotJournal {
    database_len: u64,
    stamp: Stamp,
    /// The page that its writer had last begun to change: where it is, how long, and its hash as it was before.
    last_page: Option<(u64, u64, blake3::Hash)>,
}

impl HotJournal {
    pub fn of(journal: &Source) -> io::Result<Option<Self>> {
        let (header, stamp) = (journal.read(0, JOURNAL_HEADER_BYTES)?, Stamp::of(journal)?);
        if header.len() as u64 != JOURNAL_HEADER_BYTES || !header.starts_with(&JOURNAL_MAGIC) {
            return Ok(None);
        }
        // Each record has a page between its number and a checksum.
        let page_bytes = u64::from(word(&header, 24)).min(BLOCK_BYTES);
        let record = journal.read(stamp.len.saturating_sub(page_bytes + 8), page_bytes + 4)?;
        let pages = u64::from(word(&header, 16));
        let last_page = record.split_first_chunk().and_then(|(&number, page)| {
            // The first is changed only by a commit, which writes every page.
            let number = Some(u64::from(u32::from_be_bytes(number))).filter(|it| (2..=pages).contains(it))?;
            Some(((number - 1) * page_bytes, page_bytes, leaving_no_plaintext(|| blake3::hash(page))))
        });
        Ok(Some(Self { database_len: pages * page_bytes, stamp, last_page }))
    }

    /// A database that was made later can only be a copy of its own. That would still have the last page as it was, since
    /// a writer keeps a page in memory while it changes it.
    pub fn may_be_that_of(&self, database: &Source) -> io::Result<bool> {
        // A header goes on giving the old length until a commit ends.
        if claimed_len(&database.read(0, HEADER_BYTES)?) != self.database_len {
            return Ok(false);
        }
        let stat = database.stat()?;
        let is_later = stat.born.is_some_and(|born| self.stamp.was_written_by(born));
        let Some((offset, len, hash)) = self.last_page.filter(|_| is_later && stat.len == self.database_len)
        else {
            return Ok(true);
        };
        let page = database.read(offset, len)?;
        Ok(leaving_no_plaintext(|| blake3::hash(&page)) == hash)
    }
}

/// Whether a write-ahead log has any commit.
pub fn has_a_commit(wal: Source) -> io::Result<bool> {
    let Some(mut wal) = Wal::open(wal)? else { return Ok(false) };
    while let Some(frame) = wal.next_frame()? {
        if frame.pages_after > 0 {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a database's own file has every commit of this log.
pub fn has_taken_in(file: &Source, wal: Source) -> io::Result<bool> {
    let Some(mut wal) = Wal::open(wal)? else { return Ok(true) };
    for (page, offset) in wal.committed()?.offsets {
        if file.read(u64::from(page - 1) * wal.page_bytes, wal.page_bytes)?
            != wal.file.read(offset, wal.page_bytes)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether it is in its first transaction. SQLite writes a database's header only as it commits.
pub fn is_being_made(folder: &Folder, name: &str, file: &Source) -> io::Result<bool> {
    let is_blank = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
    if !is_blank(&file.read(0, MAGIC.len() as u64)?) {
        return Ok(false);
    }
    let journal = Source::open(&folder.place(&format!("{name}{JOURNAL}")));
    let start = journal.and_then(|it| it.read(0, JOURNAL_MAGIC.len() as u64));
    Ok(start.is_ok_and(|start| start == JOURNAL_MAGIC || is_blank(&start)))
}

impl Database<'_> {
    /// `None` if the logger was in the way each time. The copy is kept in that room.
    pub fn snapshot(&self, room: &Room) -> io::Result<Option<Snapshot>> {
        (0..ATTEMPTS).find_map(|_| self.try_snapshot(room).transpose()).transpose()
    }

    fn try_snapshot(&self, room: &Room) -> io::Result<Option<Snapshot>> {
        let (stamp, header) = (Stamp::of(self.file)?, self.file.read(0, HEADER_BYTES)?);
        let snapshot = match self.wal(&header)? {
            Some(wal) => self.with_wal(wal, room),
            None => self.alone(stamp, &header, room),
        }?;
        if snapshot.is_none() || !self.sides.are_beside(stamp)? {
            return Ok(None);
        }
        self.sides.flush_with(self.file);
        Ok(snapshot)
    }

    /// Whether it is whole only with a journal, which no writer is there to use.
    pub fn is_left_torn(&self) -> io::Result<bool> {
        Ok(self.file.has_a_writer() != Some(true)
            && (self.sides.lacks_its_journal || is_torn(self.file, &self.sides)?))
    }

    /// Whether a program has it open under another path, beside which its write-ahead log then is.
    pub fn has_its_log_elsewhere(&self) -> io::Result<bool> {
        // Each connection to such a database keeps this lock.
        Ok(uses_a_wal(&self.file.read(0, HEADER_BYTES)?)
            && self.file.with(|file| Ok(is_locked(file, SHARED_BYTE)))?
            && self.sides.wal()?.is_none())
    }

    /// A writer changes the header only as it commits, and may have written other pages long before.
    fn shows_a_new_commit(&self, header: &[u8]) -> io::Result<bool> {
        let is_counted = count_of_commits(self.file)? != self.saved_commits;
        Ok(is_counted && [0, Stamp::of(self.file)?.len].contains(&claimed_len(header)))
    }

    /// A commit overwrites pages in place, so none may overlap the copying.
    fn alone(&self, stamp: Stamp, header: &[u8], room: &Room) -> io::Result<Option<Snapshot>> {
        if self.is_in_mid_commit(header)? || stamp.len < claimed_len(header) && !self.is_long_still {
            return Ok(None);
        }
        let (mut copy, mut hashes) = (Copy::begin(room, stamp.len)?, [[0; 32]; 2]);
        // A file's times can be too coarse to show a commit, so it is read twice.
        for (pass, hash) in hashes.iter_mut().enumerate() {
            for offset in (0..stamp.len).step_by(saturating_usize(BLOCK_BYTES)) {
                let block = self.file.read(offset, BLOCK_BYTES)?;
                *hash = leaving_no_plaintext(|| *blake3::keyed_hash(hash, &block).as_bytes());
                if pass == 0 {
                    copy.add(block)?;
                }
            }
        }
        let is_untouched = hashes[0] == hashes[1]
            && !self.is_in_mid_commit(header)?
            && self.wal(header)?.is_none()
            && self.file.read(0, HEADER_BYTES)? == header
            && Stamp::of(self.file)? == stamp;
        let may_be_torn = !uses_a_wal(header)
            && (self.sides.is_deleted()
                || !self.is_long_still && self.sides.journal()?.is_none() && self.is_locked(SHARED_BYTE)?);
        Ok(is_untouched.then(|| Snapshot { source: copy.finish(), len: stamp.len, may_be_torn }))
    }

    fn is_in_mid_commit(&self, header: &[u8]) -> io::Result<bool> {
        if uses_a_wal(header) {
            return self.has_its_log_elsewhere();
        }
        let is_parted = self.sides.lacks_its_journal || self.sides.may_lack_its_journal;
        if is_parted || self.sides.is_deleted() && !self.shows_a_new_commit(header)? {
            return Ok(true);
        }
        let journal = self.sides.journal()?.map(|it| it.read(0, JOURNAL_MAGIC.len() as u64)).transpose()?;
        let is_overwriting = self.is_locked(SHARED_BYTE)?;
        Ok(match journal {
            // A writer that has only reserved the file has not touched it. One that has died may have.
            Some(start) if start == JOURNAL_MAGIC => is_overwriting || !self.is_locked(RESERVED_BYTE)?,
            Some(_) => false,
            // It keeps no journal on the disk. With `locking_mode=exclusive` it keeps the lock between commits too.
            None => {
                let may_pass = self.may_pass_the_lock && claimed_len(header) == Stamp::of(self.file)?.len;
                is_overwriting && !self.is_long_still && !may_pass
            }
        })
    }

    fn is_locked(&self, byte: u64) -> io::Result<bool> {
        self.file.with(move |file| Ok(is_locked_to_write(file, byte)))
    }

    /// Commits only add to the log. So the copy is spoilt only if a checkpoint brings a later one into the file, or if
    /// the log is begun again.
    fn with_wal(&self, mut wal: Wal, room: &Room) -> io::Result<Option<Snapshot>> {
        let file_len = Stamp::of(self.file)?.len;
        let Committed { offsets, pages } = wal.committed()?;
        let page_bytes = wal.page_bytes;
        let len = pages.map_or(file_len, |pages| u64::from(pages) * page_bytes);
        // A log is the logger's to write, and could claim any number of pages.
        if len > Stamp::of(self.file)?.len + wal.next + BLOCK_BYTES {
            return Ok(None);
        }
        let mut copy = Copy::begin(room, len)?;
        for start in (0..len).step_by(saturating_usize(BLOCK_BYTES)) {
            let size = BLOCK_BYTES.min(len - start);
            let mut block = self.file.read(start, size)?;
            block.resize(saturating_usize(size), 0);
            let pages = block.chunks_mut(saturating_usize(page_bytes));
            for (page, number) in pages.zip(start / page_bytes + 1..) {
                let Some(&offset) = u32::try_from(number).ok().and_then(|it| offsets.get(&it)) else {
                    continue;
                };
                let newer = wal.file.read(offset, page_bytes)?;
                if newer.len() != page.len() {
                    return Ok(None);
                }
                page.copy_from_slice(&newer);
            }
            copy.add(block)?;
        }
        while let Some(later) = wal.next_frame()? {
            let start = u64::from(later.page - 1) * page_bytes;
            let was_read_from_the_file = start < len && !offsets.contains_key(&later.page);
            if was_read_from_the_file
                && self.file.read(start, page_bytes)? == wal.file.read(later.offset, page_bytes)?
            {
                return Ok(None);
            }
        }
        let is_shrunk = Stamp::of(self.file)?.len < file_len.min(len);
        let header = self.sides.wal()?.map(|it| it.read(0, WAL_HEADER_BYTES)).transpose()?;
        let is_sound = !is_shrunk && header == Some(wal.header);
        Ok(is_sound.then(|| Snapshot { source: copy.finish(), len, may_be_torn: false }))
    }

    fn wal(&self, header: &[u8]) -> io::Result<Option<Wal>> {
        if !uses_a_wal(header) {
            return Ok(None);
        }
        self.sides.wal()?.map_or(Ok(None), Wal::open)
    }
}

/// How long a header says that its file is. One that is shorter is still being copied. Old writers left this out.
fn claimed_len(header: &[u8]) -> u64 {
    if header.len() as u64 != HEADER_BYTES {
        return HEADER_BYTES;
    }
    let page_bytes = match word(header, 16) >> 16 {
        1 => BLOCK_BYTES,
        bytes => bytes.into(),
    };
    if word(header, 24) == word(header, 92) { u64::from(word(header, 28)) * page_bytes } else { 0 }
}

fn uses_a_wal(header: &[u8]) -> bool {
    header.get(19) == Some(&2)
}

impl Wal {
    /// `None` unless it has a sound header. SQLite then ignores it too.
    fn open(file: Source) -> io::Result<Option<Self>> {
        let header = file.read(0, WAL_HEADER_BYTES)?;
        if header.len() as u64 != WAL_HEADER_BYTES {
            return Ok(None);
        }
        let page_bytes = u64::from(word(&header, 8));
        let checksum = sum(&header, [0, 0], &header[..24]);
        let is_sound = word(&header, 0) | 1 == WAL_MAGIC
            && page_bytes.is_power_of_two()
            && (512..=BLOCK_BYTES).contains(&page_bytes)
            && checksum == [word(&header, 24), word(&header, 28)];
        Ok(is_sound.then_some(Self { file, header, page_bytes, next: WAL_HEADER_BYTES, checksum }))
    }

    /// Reads on to the last commit, and stops just after that.
    fn committed(&mut self) -> io::Result<Committed> {
        let (mut committed, mut frames) = (Committed::default(), BTreeMap::new());
        let mut at_commit = (self.next, self.checksum);
        while let Some(frame) = self.next_frame()? {
            frames.insert(frame.page, frame.offset);
            if frame.pages_after > 0 {
                committed.offsets.extend(std::mem::take(&mut frames));
                (committed.pages, at_commit) = (Some(frame.pages_after), (self.next, self.checksum));
            }
        }
        (self.next, self.checksum) = at_commit;
        Ok(committed)
    }

    fn next_frame(&mut self) -> io::Result<Option<Frame>> {
        let size = FRAME_HEADER_BYTES + self.page_bytes;
        let bytes = self.file.read(self.next, size)?;
        if bytes.len() as u64 != size || bytes[8..16] != self.header[16..24] || word(&bytes, 0) == 0 {
            return Ok(None);
        }
        let checksum = sum(&self.header, sum(&self.header, self.checksum, &bytes[..8]), &bytes[24..]);
        if checksum != [word(&bytes, 16), word(&bytes, 20)] {
            return Ok(None);
        }
        let offset = self.next + FRAME_HEADER_BYTES;
        (self.next, self.checksum) = (self.next + size, checksum);
        Ok(Some(Frame { page: word(&bytes, 0), offset, pages_after: word(&bytes, 4) }))
    }
}

fn word(bytes: &[u8], at: usize) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|index| bytes[at + index]))
}

/// SQLite's checksum. The last bit of the log's first word gives the order of bytes.
fn sum(header: &[u8], [mut first, mut second]: [u32; 2], bytes: &[u8]) -> [u32; 2] {
    let read = if header[3] & 1 == 1 { u32::from_be_bytes } else { u32::from_le_bytes };
    for [one, other] in bytes.as_chunks::<4>().0.as_chunks::<2>().0 {
        first = first.wrapping_add(read(*one)).wrapping_add(second);
        second = second.wrapping_add(read(*other)).wrapping_add(first);
    }
    [first, second]
}
