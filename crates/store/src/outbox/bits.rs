//! Undoing one flipped bit by the CRC that was saved with it. Unlike parity, that is there from the moment of the save.
//!
//! Other damage can look like a flipped bit to a CRC, so a mended object must also have its id again.

use std::ops::Range;

use blindmesh_seal::{ObjectId, saturating_usize};
use bytes::Bytes;

use super::Outbox;
use super::entry::{self, Entry};
use super::scan::Scan;
use crate::large::{LargeFile, file_bytes};
use crate::log::{HEADER_BYTES, Log, Record};
use crate::{File, Result};

const POLYNOMIAL: u32 = 0xedb8_8320;
const STEP_BYTES: u64 = 256 << 10;
/// No object's record is longer.
const MOST_RECORD_BYTES: u64 = 2 * blindmesh_seal::LARGE_OBJECT_BYTES;

/// One bit of a file.
#[derive(Clone, Copy)]
struct Bit(u64);

impl Bit {
    /// The one whose flip changes the CRC of these bytes by `difference`, if there is one.
    fn behind(difference: u32, offsets: Range<u64>) -> Option<Self> {
        let mut change = 1_u32;
        let is_it = |_: &u64| {
            change = (change >> 1) ^ (POLYNOMIAL * (change & 1));
            change == difference
        };
        (8 * offsets.start..8 * offsets.end).rev().find(is_it).map(Self)
    }

    fn flipped_in(self, bytes: &[u8], start: u64) -> Bytes {
        let mut bytes = bytes.to_vec();
        bytes[saturating_usize(self.0 / 8 - start)] ^= 1 << (self.0 % 8);
        bytes.into()
    }

    fn flip(self, file: &dyn File) -> Result<()> {
        let (offset, byte) = (self.0 / 8, file.read_at(self.0 / 8, 1)?);
        Ok(file.write_at(offset, &[&self.flipped_in(byte.get(..1).ok_or(crate::Error::Damaged)?, offset)])?)
    }
}

/// Adds some of a file's bytes to a CRC.
pub fn crc_with(mut crc: crc32fast::Hasher, file: &dyn File, offsets: Range<u64>) -> Result<u32> {
    for offset in offsets.clone().step_by(saturating_usize(STEP_BYTES)) {
        crc.update(&file.read_at(offset, saturating_usize(STEP_BYTES.min(offsets.end - offset)))?);
    }
    Ok(crc.finalize())
}

impl Outbox {
    /// Mends each object in a gap of a log that has only a flipped bit, up to the first that has more.
    pub(super) fn unflip_records(&self, log: &Log, gap: Range<u64>) {
        let (mut offset, _alone) = (gap.start, self.unflipping.lock());
        while let Some((bit, record)) = flipped_record(log, offset..gap.end)
            && bit.flip(&**log.file()).is_ok()
        {
            self.note_mended();
            offset = record.end();
        }
    }

    /// The same for a large body, of which it reads all. Says whether that has mended it.
    pub(super) fn unflip_body(&self, position: u64, body: &LargeFile) -> bool {
        let _alone = self.unflipping.lock();
        let mend = || {
            let is_it = |it: &Entry, _: &_| (it.position, it.item.id) == (position, body.id());
            let saved = Scan::starting_at(position).next_if(self, is_it).ok()??.0.file_crc?;
            let (file, offsets) = (self.disk.open(body.path()).ok()?, 0..file_bytes(body.size()));
            let difference = crc_with(crc32fast::Hasher::new(), &*file, offsets.clone()).ok()? ^ saved;
            if difference == 0 {
                // Another read has just mended it.
                return Some(());
            }
            let bit = Bit::behind(difference, offsets)?;
            bit.flip(&*file).ok()?;
            if body.find_harm().is_some() {
                return bit.flip(&*file).ok().and(None);
            }
            self.note_mended();
            Some(())
        };
        mend().is_some()
    }
}

/// The object that would begin these offsets, but for one bit.
fn flipped_record(log: &Log, offsets: Range<u64>) -> Option<(Bit, Record)> {
    let (start, most) = (offsets.start, MOST_RECORD_BYTES.min(offsets.end.checked_sub(offsets.start)?));
    let bytes = log.file().read_at(start, saturating_usize(most)).ok()?;
    let header = bytes.get(..saturating_usize(HEADER_BYTES))?;
    let in_header = (8 * start..8 * (start + HEADER_BYTES))
        .map(Bit)
        .find_map(|bit| Some((Some(bit), log.payload_of(start, &bit.flipped_in(header, start))?)));
    let (bit, (len, crc)) = in_header.or_else(|| Some((None, log.payload_of(start, header)?)))?;
    let bytes = bytes.get(..header.len() + len)?;
    let payload = start + HEADER_BYTES..start + bytes.len() as u64;
    let bit = bit.or_else(|| Bit::behind(crc32fast::hash(&bytes[header.len()..]) ^ crc, payload))?;
    let record =
        log.check(start, &bit.flipped_in(bytes, start)).ok().filter(|it| it.kind == entry::OBJECT)?;
    let entry = Entry::decode(record.payload.clone())?;
    (entry.is_large() || ObjectId::of(&entry.body) == entry.item.id).then_some((bit, record))
}
