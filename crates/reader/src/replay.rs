//! Checking a database's write-ahead log before SQLite replays it.
//!
//! SQLite takes the first bad frame for the log's end, as after a power cut. But if the frame has rotted, the frames after
//! it may have been copied into the database already. The start of the log would then lay old pages over some of the new,
//! and each page would be intact. The format is at <https://sqlite.org/fileformat2.html#the_write_ahead_log>.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;

use crate::database::{CHECKSUM_BYTES, FRAME_HEADER_BYTES, is_page};
use crate::{Error, Result};

const LOG_HEADER_BYTES: usize = 32;

/// Fails if the database has a page that SQLite would drop from its log. Nothing may be writing to either.
pub(crate) fn check(database: &Path) -> Result<()> {
    // If they cannot be read, opening them says why.
    if is_ahead_of_log(database).unwrap_or(false) { Err(Error::CatalogDamaged) } else { Ok(()) }
}

fn is_ahead_of_log(database: &Path) -> io::Result<bool> {
    let (mut log, mut header) = (File::open(database.with_extension("sqlite-wal"))?, [0; LOG_HEADER_BYTES]);
    log.read_exact(&mut header)?;
    let page_bytes = word(&header[8..]) as usize;
    if !is_page(page_bytes) || page_bytes > 1 << 16 {
        return Ok(false);
    }
    let mut frame = vec![0; FRAME_HEADER_BYTES + page_bytes];
    let end = end_of_last_commit(&mut log, &header, &mut frame)?;
    log.seek(SeekFrom::Start(end))?;
    let mut page = vec![0; page_bytes - usize::from(CHECKSUM_BYTES)];
    while log.read_exact(&mut frame).is_ok() {
        // A frame with other salts is left from before the log was last begun again.
        if frame[8..16] == header[16..24] {
            let mut file = File::open(database)?;
            file.seek(SeekFrom::Start(u64::from(word(&frame).saturating_sub(1)) * page_bytes as u64))?;
            if file.read_exact(&mut page).is_ok() && frame[FRAME_HEADER_BYTES..].starts_with(&page) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// How far SQLite will replay the log.
fn end_of_last_commit(log: &mut File, header: &[u8], frame: &mut [u8]) -> io::Result<u64> {
    let (mut end, mut sum) =
        (LOG_HEADER_BYTES as u64, Sum { is_big_endian: header[3] & 1 == 1, state: [0; 2] });
    sum.add(&header[..24]);
    let is_header_intact = sum.is(&header[24..]);
    while is_header_intact && log.read_exact(frame).is_ok() {
        let ours = frame.len() - usize::from(CHECKSUM_BYTES);
        frame[ours..].fill(0);
        sum.add(&frame[..8]);
        sum.add(&frame[FRAME_HEADER_BYTES..]);
        if frame[8..16] != header[16..24] || !sum.is(&frame[16..]) {
            break;
        }
        let is_commit = word(&frame[4..]) != 0;
        if is_commit {
            end = log.stream_position()?;
        }
    }
    Ok(end)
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
