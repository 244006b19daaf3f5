//! A second copy of each unsent object that a delta rests on, so that damage to one record costs no other.
//!
//! `twin-POSITION` has the object's record and a CRC. A large body is in `large-POSITION-twin`. Neither has the capsule,
//! which its log has twice already, so no seal is left to erase.

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;

use super::cut::Cutting;
use super::entry::{self, Entry};
use super::scan::read_capsule;
use super::staged::{self, Temporary};
use super::{Cut, DIR, Outbox};
use crate::large::{LargeFile, LargeWriter};
use crate::log::{Log, Record};
use crate::{Error, Result};

const TWIN: &str = "twin-";
const STEP_BYTES: usize = 256 << 10;

pub fn positions_among(names: &[String]) -> BTreeSet<u64> {
    let position = |name: &String| match name.strip_prefix(TWIN) {
        Some(digits) => u64::from_str_radix(digits, 16).ok(),
        None => staged::large_position(name.strip_suffix(staged::OF_TWIN)?),
    };
    names.iter().filter_map(position).collect()
}

fn record_path(position: u64) -> String {
    format!("{DIR}/{TWIN}{position:016x}")
}

fn body_path(position: u64) -> String {
    staged::large_path(position) + staged::OF_TWIN
}

impl Outbox {
    /// Makes sure that an object is either replicated, or durably here twice. Only then may a delta rest on it. Blocks.
    pub fn keep_twice(&self, position: u64) -> Result<()> {
        if self.needs_twin(position) {
            self.write_twin(position)?;
            self.twins.lock().insert(position);
        }
        Ok(())
    }

    /// Whether that would write one.
    pub fn needs_twin(&self, position: u64) -> bool {
        position >= self.cursor().position && !self.twins.lock().contains(&position)
    }

    /// Reads both copies of each such object, makes a damaged one again if it can, and says how many were damaged. Blocks.
    pub fn scrub_twins(&self, positions: Range<u64>) -> u64 {
        let is_damaged = |&position: &u64| {
            if !self.has_intact_twin(position) {
                // If this fails, the next scrub counts it again.
                self.write_twin(position).ok();
                return true;
            }
            let Some(entry) = self.first_record(position).ok().and_then(|it| Entry::decode(it.payload))
            else {
                return true;
            };
            let is_rotten =
                entry.is_large() && !self.open_body(&entry).is_ok_and(|it| it.find_harm().is_none());
            if is_rotten && self.disk.link(&body_path(position), &staged::large_path(position)).is_ok() {
                self.write_twin(position).ok();
            }
            is_rotten
        };
        let damaged = self.twins_among(positions).into_iter().filter(is_damaged);
        damaged.filter(|&position| position >= self.cursor().position).count() as u64
    }

    /// The first object at these positions that has a second copy.
    pub(super) fn cut_from_twin(&self, positions: Range<u64>) -> Option<Cut> {
        self.twins_among(positions).into_iter().find_map(|position| {
            let entry = self.twin_entry(position).filter(|_| !self.view.lock().is_lost(position))?;
            let capsule =
                read_capsule(&self.log_with(position).ok()?.0, self.mesh, entry.capsule).ok()?.ok()?;
            if !entry.is_large() {
                return Some(Cutting::new(entry, &capsule).finish(capsule));
            }
            let body = self.open_body(&entry).or_else(|_| self.twin_body(&entry)).ok()?;
            Some(Cutting::new(entry, &capsule).with_body(capsule, body))
        })
    }

    pub(super) fn read_twin_of(
        &self,
        position: u64,
        file: &LargeFile,
        offset: u64,
        max: usize,
    ) -> Option<Bytes> {
        self.twins.lock().get(&position)?;
        LargeFile::open(&*self.disk, &body_path(position), file.id(), file.size())
            .ok()?
            .read(offset, max)
            .ok()
    }

    /// Deletes those of released objects, and any that is half made or that a backup has left. If that fails, the next start does.
    pub(super) fn drop_twins(&self, is_spent: impl Fn(u64) -> bool) {
        let spent = Vec::from_iter(self.twins.lock().extract_if(.., |&position| is_spent(position)));
        for path in spent.into_iter().flat_map(|position| [record_path(position), body_path(position)]) {
            self.disk.remove(&path).ok();
        }
    }

    pub(super) fn drop_unfit_twins(&self, names: &[String]) {
        let (unsent, records) =
            (self.cursor().position..self.held().start, names.iter().filter(|it| it.starts_with(TWIN)));
        let whole = positions_among(&Vec::from_iter(records.cloned()));
        self.drop_twins(|position| !unsent.contains(&position) || !whole.contains(&position));
    }

    fn twins_among(&self, positions: Range<u64>) -> Vec<u64> {
        if positions.is_empty() { Vec::new() } else { self.twins.lock().range(positions).copied().collect() }
    }

    fn write_twin(&self, position: u64) -> Result<()> {
        let record = self.first_record(position)?.payload;
        let entry = Entry::decode(record.clone()).ok_or(Error::Damaged)?;
        // To try would fill the card under other saves.
        if self.disk.free_bytes().is_ok_and(|free| free < entry.item.size) {
            return Err(Error::Full);
        }
        let (body_draft, draft) = (Temporary::new(self.disk.clone())?, Temporary::new(self.disk.clone())?);
        let file = self.disk.create(draft.path())?;
        file.write_at(0, &[&record, &crc32fast::hash(&record).to_le_bytes()])?;
        file.sync()?;
        if entry.is_large() {
            let body = self.open_body(&entry).or(Err(Error::Damaged))?;
            let mut copy = LargeWriter::create(&*self.disk, body_draft.path())?;
            (0..body.size())
                .step_by(STEP_BYTES)
                .try_for_each(|at| copy.append(&body.read(at, STEP_BYTES)?))?;
            copy.finish()?;
            self.disk.rename(body_draft.path(), &body_path(position))?;
            self.disk.sync_dir(DIR)?;
        }
        self.disk.rename(draft.path(), &record_path(position))?;
        Ok(self.disk.sync_dir(DIR)?)
    }

    fn log_with(&self, position: u64) -> Result<(Log, u64)> {
        let (name, len) = self.view.lock().log_for(position).ok_or(Error::Missing)?;
        Ok((Log::open(&*self.disk, DIR, name)?, len))
    }

    pub(super) fn first_record(&self, position: u64) -> Result<Record> {
        let (log, len) = self.log_with(position)?;
        let mut records = log.reader(0, len).map_while(Result::ok);
        records.find(|record| entry::position(record) == Some(position)).ok_or(Error::Damaged)
    }

    fn twin_entry(&self, position: u64) -> Option<Entry> {
        let file = self.disk.open(&record_path(position)).ok()?;
        let bytes = file
            .read_at(0, blindmesh_seal::saturating_usize(file.size().ok()?.min(super::tail::LOG_BYTES)))
            .ok()?;
        let (record, crc) = bytes.split_last_chunk()?;
        let is_intact = crc32fast::hash(record).to_le_bytes() == *crc;
        Entry::decode(bytes.slice(..record.len())).filter(|entry| is_intact && entry.position == position)
    }

    fn twin_body(&self, Entry { position, item, .. }: &Entry) -> Result<LargeFile> {
        LargeFile::open(&*self.disk, &body_path(*position), item.id, item.size)
    }

    pub(super) fn has_intact_twin(&self, position: u64) -> bool {
        let has_body = |entry: Entry| {
            !entry.is_large() || self.twin_body(&entry).is_ok_and(|it| it.find_harm().is_none())
        };
        self.twin_entry(position).is_some_and(has_body)
    }
}
