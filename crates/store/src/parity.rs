//! A file from which lost sectors of another can be made again.
//!
//! ```text
//! head    tag (32) | covered length (8) | count (4) | start and end of each stretch that is left out (16 each) | CRC (4)
//! stripe  the CRC of each of 64 sectors (4 each) | four sectors, each the XOR of every fourth of those | CRC (4)
//! ```
//!
//! So it mends any four sectors in a row in each 256 KiB, for a sixteenth of the room. What is left out counts as zeros.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::{saturating_u32, saturating_usize};
use bytes::{Buf, BufMut, Bytes};
use rangemap::RangeSet;

use crate::{Error, File, Result};

pub(crate) const SECTOR: usize = 4096;
const COLUMNS: usize = 4;
const SECTORS: usize = 64;
const STRIPE_BYTES: u64 = (SECTORS * SECTOR) as u64;
const RECORD: usize = 4 * SECTORS + COLUMNS * SECTOR + 4;
const FIXED_HEAD: usize = 32 + 8 + 4;

/// Which bytes of which file are covered.
pub(crate) struct Cover {
    pub tag: [u8; 32],
    pub len: u64,
    pub left_out: RangeSet<u64>,
}

/// Where a mending may write zeros.
#[derive(Clone, Copy)]
pub(crate) struct Spare<'a> {
    pub left_out: &'a dyn Fn(&Range<u64>) -> bool,
    /// Only if the file cannot grow meanwhile.
    pub beyond_the_end: bool,
}

pub(crate) struct Parity {
    pub cover: Cover,
    file: Arc<dyn File>,
    head_bytes: u64,
}

impl Parity {
    /// Fills an empty `file`.
    pub fn write(file: &dyn File, cover: &Cover, of: &dyn File) -> Result<()> {
        let mut head = cover.tag.to_vec();
        head.put_u64_le(cover.len);
        head.put_u32_le(saturating_u32(cover.left_out.len()));
        cover.left_out.iter().flat_map(|it| [it.start, it.end]).for_each(|offset| head.put_u64_le(offset));
        let mut end = put_checked(file, 0, &head)?;
        for stripe in 0..cover.len.div_ceil(STRIPE_BYTES) {
            let (mut record, mut columns) = (Vec::with_capacity(RECORD), vec![0; COLUMNS * SECTOR]);
            for index in 0..SECTORS {
                let sector = cover.sector(of, offset_of(stripe, index))?;
                record.put_u32_le(crc32fast::hash(&sector));
                xor(&mut columns[index % COLUMNS * SECTOR..], &sector);
            }
            record.extend(columns);
            end = put_checked(file, end, &record)?;
        }
        Ok(())
    }

    pub fn open(file: Arc<dyn File>) -> Option<Self> {
        let count = file.read_at(0, FIXED_HEAD).ok()?.get(FIXED_HEAD - 4..)?.try_get_u32_le().ok()?;
        let head_bytes = (FIXED_HEAD as u64 + 16 * u64::from(count) + 4).min(file.size().ok()?);
        let mut head =
            read_checked(&*file, 0, saturating_usize(head_bytes)).filter(|it| it.len() >= FIXED_HEAD)?;
        let tag = *head.split_to(32).first_chunk()?;
        let len = head.get_u64_le();
        let stretches =
            (0..head.get_u32_le()).map(|_| Some(head.try_get_u64_le().ok()?..head.try_get_u64_le().ok()?));
        let left_out = stretches.map(|it| it.filter(|it| !it.is_empty())).collect::<Option<_>>()?;
        Some(Self { cover: Cover { tag, len, left_out }, file, head_bytes })
    }

    pub fn is_intact(&self) -> bool {
        (0..self.cover.len.div_ceil(STRIPE_BYTES)).all(|stripe| self.record(stripe).is_some())
    }

    /// Writes again those of the sectors at these offsets that are damaged, if it can. Says whether it wrote any.
    /// It changes no byte that can be read and lies outside them.
    pub fn mend(&self, file: &dyn File, offsets: Range<u64>, spare: Spare) -> bool {
        let mut has_mended = false;
        for stripe in offsets.start / STRIPE_BYTES..offsets.end.min(self.cover.len).div_ceil(STRIPE_BYTES) {
            let Some(record) = self.record(stripe) else { continue };
            for (at, sector) in (0..COLUMNS).filter_map(|column| self.remake(file, stripe, &record, column)) {
                let is_meant = |offset| offsets.contains(&offset);
                let is_safe = self.cover.sector(file, at).ok().is_none_or(|now| {
                    (at..)
                        .zip(now.iter().zip(&sector))
                        .all(|(offset, (old, new))| old == new || is_meant(offset))
                });
                let covered = at..self.cover.len.min(at + SECTOR as u64);
                if file.read_at(at, 1).is_err() && self.replace(file, at, &sector, spare) {
                    has_mended = true;
                    continue;
                }
                for piece in self.cover.left_out.gaps(&covered).filter(|_| is_safe) {
                    let bytes = &sector[saturating_usize(piece.start - at)..saturating_usize(piece.end - at)];
                    has_mended |= file.write_at(piece.start, &[bytes]).is_ok();
                }
            }
        }
        has_mended
    }

    /// A disk takes only a whole sector in place of one that it cannot read. But the error may pass, so zeros must not cost anything.
    fn replace(&self, file: &dyn File, at: u64, sector: &[u8], spare: Spare) -> bool {
        let is_last = self.cover.len < at + SECTOR as u64;
        if is_last && !(spare.beyond_the_end && file.size().ok() == Some(self.cover.len))
            || !self.cover.left_out.overlapping(at..at + SECTOR as u64).all(spare.left_out)
        {
            return false;
        }
        let is_written = file.write_at(at, &[sector]).is_ok();
        (!is_last || file.truncate(self.cover.len).and_then(|()| file.sync()).is_ok()) && is_written
    }

    /// The one damaged sector of a column, and its offset.
    fn remake(&self, file: &dyn File, stripe: u64, record: &[u8], column: usize) -> Option<(u64, Vec<u8>)> {
        let is_right =
            |index: usize, sector: &[u8]| (&record[4 * index..]).get_u32_le() == crc32fast::hash(sector);
        let (mut made, mut damaged) = (record[4 * SECTORS + column * SECTOR..][..SECTOR].to_vec(), None);
        for index in (column..SECTORS).step_by(COLUMNS) {
            match self.cover.sector(file, offset_of(stripe, index)) {
                Ok(sector) if is_right(index, &sector) => xor(&mut made, &sector),
                _ if damaged.replace(index).is_some() => return None,
                _ => {}
            }
        }
        damaged.filter(|&index| is_right(index, &made)).map(|index| (offset_of(stripe, index), made))
    }

    fn record(&self, stripe: u64) -> Option<Bytes> {
        read_checked(&*self.file, self.head_bytes + stripe * RECORD as u64, RECORD)
    }
}

impl Cover {
    fn sector(&self, file: &dyn File, at: u64) -> Result<Vec<u8>> {
        let len = saturating_usize(self.len.saturating_sub(at)).min(SECTOR);
        let mut sector = if len == 0 { Vec::new() } else { Vec::from(file.read_at(at, len)?) };
        if sector.len() < len {
            return Err(Error::Damaged);
        }
        sector.resize(SECTOR, 0);
        for stretch in self.left_out.overlapping(at..at + SECTOR as u64) {
            let [start, end] =
                [stretch.start, stretch.end].map(|it| saturating_usize(it.saturating_sub(at)).min(SECTOR));
            sector[start..end].fill(0);
        }
        Ok(sector)
    }
}

fn offset_of(stripe: u64, sector: usize) -> u64 {
    stripe * STRIPE_BYTES + (sector * SECTOR) as u64
}

fn xor(sum: &mut [u8], sector: &[u8]) {
    sum.iter_mut().zip(sector).for_each(|(sum, byte)| *sum ^= byte);
}

/// Returns where it ends.
fn put_checked(file: &dyn File, offset: u64, bytes: &[u8]) -> Result<u64> {
    file.write_at(offset, &[bytes, &crc32fast::hash(bytes).to_le_bytes()])?;
    Ok(offset + bytes.len() as u64 + 4)
}

fn read_checked(file: &dyn File, offset: u64, len: usize) -> Option<Bytes> {
    file.read_at(offset, len).ok().filter(|it| it.len() == len).and_then(crate::files::checked)
}
