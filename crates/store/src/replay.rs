//! Checking a database's write-ahead log before SQLite replays it.
//!
//! SQLite lays whatever log it finds over whatever database, and each page of the mixture would be intact. That goes wrong in two ways.
//!
//! - It takes the first bad frame for the log's end, as after a power cut. But if the frame has rotted, the frames after it
//!   may have been copied into the database already.
//! - A backup that is copied over a folder replaces the database, and leaves the log of a later crash. So each transaction
//!   leaves a *stamp* in the first page: 16 random bits, behind those of the transaction before.
//!
//! The format is at <https://sqlite.org/fileformat2.html#the_write_ahead_log>.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::ops::Deref;
use std::path::Path;

use rusqlite::{Connection, Transaction};

/// What goes before the first frame.
pub const LOG_HEADER_BYTES: usize = 32;
/// What goes before each page in the log.
pub const FRAME_HEADER_BYTES: usize = 24;
/// The place of the `application_id` in a database's first page.
const STAMP_AT: usize = 68;

/// A transaction that leaves a stamp if it changes any row.
pub struct Stamped<'a> {
    transaction: Transaction<'a>,
    changes_before: u64,
}

impl<'a> Stamped<'a> {
    /// Begins one. It is rolled back unless it is committed.
    pub fn begin(db: &'a mut Connection) -> rusqlite::Result<Self> {
        Ok(Self { changes_before: db.total_changes(), transaction: db.transaction()? })
    }

    /// Writes nothing if nothing has changed, so that a full disk can still be read.
    pub fn commit(self) -> rusqlite::Result<()> {
        if self.total_changes() != self.changes_before {
            let last: i32 = self.pragma_query_value(None, "application_id", |row| row.get(0))?;
            let next = getrandom::u32().map_or(last.wrapping_add(1), u32::cast_signed) & 0xffff;
            self.pragma_update(None, "application_id", last << 16 | next)?;
        }
        self.transaction.commit()
    }
}

impl<'a> Deref for Stamped<'a> {
    type Target = Transaction<'a>;

    fn deref(&self) -> &Transaction<'a> {
        &self.transaction
    }
}

/// Gives a stamp to a database that has none, and empties its log. All backups of an earlier build's database lack one alike, so
/// a log that began from none would go with any of them.
pub fn stamp_if_bare(db: &Connection) {
    if db.pragma_query_value(None, "application_id", |row| row.get(0)) == Ok(0) {
        let stamp = getrandom::u32().unwrap_or_default() % 0xffff + 1;
        // A full disk must still be read.
        db.execute_batch(&format!("PRAGMA application_id = {stamp}; PRAGMA wal_checkpoint(TRUNCATE)")).ok();
    }
}

/// Nothing else that SQLite reads or writes has such a length.
pub fn is_page(len: usize) -> bool {
    len >= 512 && len.is_power_of_two()
}

/// Whether replaying its log would mix old pages with new. Nothing may be writing to either.
///
/// `load` turns a page or a frame, as it is stored at an offset, into what SQLite wrote.
pub fn would_mix(database: &Path, load: impl Fn(&mut [u8], u64)) -> bool {
    // If they cannot be read, opening them says why.
    compare(database, &|file, bytes| {
        let offset = file.stream_position()?;
        file.read_exact(bytes).map(|()| load(bytes, offset))
    })
    .unwrap_or(false)
}

type ReadNext<'a> = &'a dyn Fn(&mut File, &mut [u8]) -> io::Result<()>;

fn compare(database: &Path, read: ReadNext) -> io::Result<bool> {
    let mut name = database.as_os_str().to_owned();
    name.push("-wal");
    let (mut log, mut header) = (File::open(name)?, [0; LOG_HEADER_BYTES]);
    log.read_exact(&mut header)?;
    let page_bytes = word(&header[8..]) as usize;
    if !is_page(page_bytes) || page_bytes > 1 << 16 {
        return Ok(false);
    }
    let mut frame = vec![0; FRAME_HEADER_BYTES + page_bytes];
    let (end, stamps) = replay(&mut log, &header, &mut frame, read)?;
    let (mut database, mut page) = (File::open(database)?, vec![0; page_bytes]);
    read(&mut database, &mut page)?;
    // It is as the log found it, or has been given some of the log since.
    let stamp = word(&page[STAMP_AT..]);
    if stamps.first().is_some_and(|first| first >> 16 != stamp & 0xffff) && !stamps.contains(&stamp) {
        return Ok(true);
    }
    log.seek(SeekFrom::Start(end))?;
    while read(&mut log, &mut frame).is_ok() {
        // A frame with other salts is left from before the log was last begun again.
        if frame[8..16] == header[16..24] {
            database.seek(SeekFrom::Start(u64::from(word(&frame).saturating_sub(1)) * page_bytes as u64))?;
            if read(&mut database, &mut page).is_ok() && frame[FRAME_HEADER_BYTES..].starts_with(&page) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// How far SQLite will replay the log, and the stamps up to there.
fn replay(log: &mut File, header: &[u8], frame: &mut [u8], read: ReadNext) -> io::Result<(u64, Vec<u32>)> {
    let (mut end, mut sum) =
        (LOG_HEADER_BYTES as u64, Sum { is_big_endian: header[3] & 1 == 1, state: [0; 2] });
    let (mut stamps, mut uncommitted) = (Vec::new(), None);
    sum.add(&header[..24]);
    let is_header_intact = sum.is(&header[24..]);
    while is_header_intact && read(log, frame).is_ok() {
        sum.add(&frame[..8]);
        sum.add(&frame[FRAME_HEADER_BYTES..]);
        if frame[8..16] != header[16..24] || !sum.is(&frame[16..]) {
            break;
        }
        let (is_first_page, is_commit) = (word(frame) == 1, word(&frame[4..]) != 0);
        if is_first_page {
            uncommitted = Some(word(&frame[FRAME_HEADER_BYTES + STAMP_AT..]));
        }
        if is_commit {
            end = log.stream_position()?;
            stamps.extend(uncommitted.take());
        }
    }
    Ok((end, stamps))
}

/// SQLite's running checksum of its log.
struct Sum {
    is_big_endian: bool,
    state: [u32; 2],
}

impl Sum {
    fn add(&mut self, bytes: &[u8]) {
        for (index, bytes) in bytes.chunks_exact(4).enumerate() {
            let value = if self.is_big_endian { word(bytes) } else { word(bytes).swap_bytes() };
            self.state[index % 2] = self.state[0].wrapping_add(self.state[1]).wrapping_add(value);
        }
    }

    fn is(&self, stored: &[u8]) -> bool {
        self.state == [word(stored), word(&stored[4..])]
    }
}

fn word(bytes: &[u8]) -> u32 {
    u32::from_be_bytes([bytes[0], bytes[1], bytes[2], bytes[3]])
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_log_goes_only_with_the_database_that_it_began_from_or_has_been_copied_into() {
        let folder = tempfile::tempdir().unwrap();
        let [live, live_log, copy, copy_log] = ["a", "a-wal", "b", "b-wal"].map(|it| folder.path().join(it));
        let mut db = Connection::open(&live).unwrap();
        db.execute_batch("PRAGMA journal_mode = WAL; CREATE TABLE rows (value); PRAGMA wal_checkpoint")
            .unwrap();
        let mut moments = Vec::new();
        // The log is begun again after each checkpoint.
        for _ in 0..4 {
            for _ in 0..3 {
                let transaction = Stamped::begin(&mut db).unwrap();
                transaction.execute("INSERT INTO rows VALUES (1)", []).unwrap();
                transaction.commit().unwrap();
            }
            moments.push((fs::read(&live).unwrap(), fs::read(&live_log).unwrap()));
            db.execute_batch("PRAGMA wal_checkpoint").unwrap();
        }
        let mixes = |database: usize, log: usize| {
            fs::write(&copy, &moments[database].0).and(fs::write(&copy_log, &moments[log].1)).unwrap();
            would_mix(&copy, |_, _| {})
        };
        assert!(!mixes(0, 0) && !mixes(1, 1) && !mixes(2, 1) && !mixes(3, 3));
        assert!(mixes(3, 1), "the log is older");
        // Each of these passes by chance once in 65,536 times.
        assert!(mixes(1, 2) || mixes(2, 3), "the database is older");
    }
}
