//! What is kept of each resting cursor, and the way to find it. A large folder has it in files with no name, so that
//! memory grows by only a few bits for each file.
//!
//! All of it repeats what the cursors' own slots have. So what cannot be read here is read there, and all is kept in memory
//! once these files have failed.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use blindmesh_platform::files::FileExt;
use blindmesh_seal::saturating_usize;

use super::resting::{REST_BYTES, Rest};
use super::{Slot, read_slot};

const ENTRY_BYTES: u64 = 8;
const LEAST_PLACES: u64 = 16;

/// A set of slots.
#[derive(Default)]
pub struct Bits(Vec<u64>);

enum Store {
    Memory(Vec<u8>),
    File(File),
}

pub struct Shelf {
    /// The cursors' own.
    pub slots_file: Arc<File>,
    scratch: PathBuf,
    /// Slots beyond this many move it all to files.
    most_in_memory: u64,
    /// What its times count from.
    epoch: Instant,
    /// The slots whose records count.
    pub live: Bits,
    /// One for each slot.
    records: Store,
    /// A hash table that leads from keys and numbers to slots. No entry is ever taken out, so each is only a hint.
    index: Store,
    places: u64,
    entries: u64,
    /// Whether a read of its files has failed.
    has_failed: AtomicBool,
}

impl Bits {
    pub fn has(&self, slot: u32) -> bool {
        self.word(slot as usize / 64) >> (slot % 64) & 1 == 1
    }

    pub fn set(&mut self, slot: u32, is_in: bool) {
        let at = slot as usize / 64;
        self.0.resize(self.0.len().max(at + 1), 0);
        self.0[at] = self.0[at] & !(1 << (slot % 64)) | u64::from(is_in) << (slot % 64);
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn without(&self, others: &Self) -> Self {
        Self(self.0.iter().enumerate().map(|(at, word)| word & !others.word(at)).collect())
    }

    fn word(&self, at: usize) -> u64 {
        self.0.get(at).copied().unwrap_or(0)
    }
}

impl Store {
    /// What was never written is zeros.
    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        bytes.fill(0);
        match self {
            Self::Memory(all) => {
                let rest = all.get(saturating_usize(offset)..).unwrap_or_default();
                let len = rest.len().min(bytes.len());
                bytes[..len].copy_from_slice(&rest[..len]);
                Ok(())
            }
            Self::File(file) => file.read_exact_at(bytes, offset),
        }
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::Memory(all) => {
                let start = saturating_usize(offset);
                all.resize(all.len().max(start + bytes.len()), 0);
                all[start..][..bytes.len()].copy_from_slice(bytes);
                Ok(())
            }
            Self::File(file) => file.write_all_at(bytes, offset),
        }
    }
}

impl Shelf {
    pub fn new(slots_file: Arc<File>, scratch: PathBuf, most_in_memory: u64) -> Self {
        Self {
            slots_file,
            scratch,
            most_in_memory,
            epoch: Instant::now(),
            live: Bits::default(),
            records: Store::Memory(Vec::new()),
            index: Store::Memory(Vec::new()),
            places: LEAST_PLACES,
            entries: 0,
            has_failed: AtomicBool::new(false),
        }
    }

    /// The one that is wanted, which has this key or this number.
    pub fn find(&self, word: u64, is_wanted: impl Fn(&Rest) -> bool) -> Option<Rest> {
        let mut found = None;
        let probed = self.probe(word, |slot| {
            found = self.at(slot).filter(&is_wanted);
            found.is_some()
        });
        if probed.is_ok() { found } else { self.among(&self.live).find(is_wanted) }
    }

    /// Those in these slots.
    pub fn among<'a>(&'a self, slots: &'a Bits) -> impl Iterator<Item = Rest> + 'a {
        slots.0.iter().zip((0_u32..).step_by(64)).filter(|(word, _)| **word != 0).flat_map(
            move |(word, first)| {
                let count = 64 - word.leading_zeros();
                let mut bytes = vec![0; count as usize * REST_BYTES];
                let is_read = self.read(&self.records, offset_of(first), &mut bytes).is_ok();
                (first..first + count).filter(|&slot| slots.has(slot)).filter_map(move |slot| {
                    let record = &bytes.as_chunks().0[(slot - first) as usize];
                    if is_read { Some(Rest::decode(slot, record, self.epoch)) } else { self.at(slot) }
                })
            },
        )
    }

    pub fn at(&self, slot: u32) -> Option<Rest> {
        let mut record = [0; REST_BYTES];
        if !self.live.has(slot) {
            None
        } else if self.read(&self.records, offset_of(slot), &mut record).is_ok() {
            Some(Rest::decode(slot, &record, self.epoch))
        } else if let Slot::Cursor(number, cursor) = read_slot(&self.slots_file, slot.into()).ok()?? {
            Rest::of(number, slot, &cursor, None)
        } else {
            None
        }
    }

    pub fn put(&mut self, rest: &Rest) {
        let must_move =
            matches!(self.records, Store::Memory(_)) && u64::from(rest.slot) > self.most_in_memory;
        if must_move || self.entries * 2 >= self.places {
            self.renew(must_move || matches!(self.records, Store::File(_)));
        }
        while self.write(rest).is_err() {
            self.move_to_memory();
        }
    }

    /// Leaves files that could not be read.
    pub fn mend(&mut self) {
        if *self.has_failed.get_mut() {
            self.move_to_memory();
        }
    }

    fn move_to_memory(&mut self) {
        self.most_in_memory = u64::MAX;
        self.renew(false);
    }

    fn read(&self, store: &Store, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        // A card may take long over each failure.
        if self.has_failed.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::Other.into());
        }
        store.read(offset, bytes).inspect_err(|_| self.has_failed.store(true, Ordering::Relaxed))
    }

    /// Makes it all again with no stale entry, and with room for as many more.
    fn renew(&mut self, is_in_files: bool) {
        match self.renewed(is_in_files) {
            Ok(new) => *self = new,
            Err(_) => self.move_to_memory(),
        }
    }

    /// It never fails in memory.
    fn renewed(&self, is_in_files: bool) -> io::Result<Self> {
        let mut new = Self::new(self.slots_file.clone(), self.scratch.clone(), self.most_in_memory);
        (new.epoch, new.places) = (self.epoch, LEAST_PLACES + self.live.count() as u64 * 8);
        if is_in_files {
            let index = tempfile::tempfile_in(&self.scratch)?;
            index.set_len(new.places * ENTRY_BYTES)?;
            (new.records, new.index) =
                (Store::File(tempfile::tempfile_in(&self.scratch)?), Store::File(index));
        }
        self.among(&self.live).try_for_each(|rest| new.write(&rest))?;
        Ok(new)
    }

    fn write(&mut self, rest: &Rest) -> io::Result<()> {
        self.records.write(offset_of(rest.slot), &rest.encode(self.epoch))?;
        for word in [rest.key, rest.number] {
            if let Some(free) = self.probe(word, |slot| slot == rest.slot)? {
                let entry = word >> 32 << 32 | u64::from(rest.slot);
                self.index.write(free * ENTRY_BYTES, &entry.to_le_bytes())?;
                self.entries += 1;
            }
        }
        self.live.set(rest.slot, true);
        Ok(())
    }

    /// Shows the slots that may go with a word until one is it. Otherwise it gives the next free place. No cursor has slot 0.
    fn probe(&self, word: u64, mut is_it: impl FnMut(u32) -> bool) -> io::Result<Option<u64>> {
        let start = word % self.places;
        for place in (start..self.places).chain(0..start) {
            let mut bytes = [0; 8];
            self.read(&self.index, place * ENTRY_BYTES, &mut bytes)?;
            let [a, b, c, d, ..] = bytes;
            match u64::from_le_bytes(bytes) {
                0 => return Ok(Some(place)),
                entry if entry >> 32 == word >> 32 && is_it(u32::from_le_bytes([a, b, c, d])) => {
                    return Ok(None);
                }
                _ => {}
            }
        }
        Err(io::ErrorKind::InvalidData.into())
    }
}

fn offset_of(slot: u32) -> u64 {
    u64::from(slot) * REST_BYTES as u64
}

#[cfg(test)]
impl Shelf {
    pub fn bytes_in_memory(&self) -> usize {
        let of = |store: &Store| if let Store::Memory(bytes) = store { bytes.len() } else { 0 };
        of(&self.records) + of(&self.index)
    }

    /// From now on its files can be neither read nor written.
    pub fn fail(&mut self) {
        let bad = || Store::File(File::open(&self.scratch).unwrap());
        (self.records, self.index) = (bad(), bad());
    }
}
