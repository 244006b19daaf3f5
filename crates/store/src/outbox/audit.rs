//! Reading a log once more, to see which of its objects lack proof. Nothing here changes the disk.

use std::ops::Range;

use blindmesh_seal::{Capsule, ObjectId};

use super::entry::{self, Entry, LEAST_OBJECT_BYTES};
use super::scan::read_capsule;
use super::{Outbox, staged};
use crate::Result;
use crate::error::Harm;
use crate::large::LargeFile;
use crate::log::{Log, LogName};

/// A place between two records of a log.
#[derive(Clone, Copy)]
pub struct Mark {
    pub offset: u64,
    /// The position that the next object should have.
    position: u64,
}

/// What a stretch of a log was found to hold.
pub struct Audit {
    pub reached: Mark,
    pub proved: Vec<ObjectId>,
    /// Those of the proved that have a body of their own.
    pub proved_large: Vec<Entry>,
    pub unproved: Vec<Entry>,
    /// Positions for which no record was found.
    pub gaps: Vec<(Range<u64>, Harm)>,
}

impl Mark {
    pub fn start_of(log: LogName) -> Self {
        Self { offset: 0, position: log.number }
    }
}

impl Outbox {
    /// Reads from `from` to the first object at or after the position `before`, or else to the log's end.
    pub(super) fn audit(&self, log: &Log, from: Mark, before: u64) -> Result<Audit> {
        let len = self.view.lock().len_of(log.name());
        let len = len.map_or_else(|| log.file().size(), Ok)?;
        let (proved, proved_large, unproved, gaps) = Default::default();
        let mut audit = Audit { reached: from, proved, proved_large, unproved, gaps };
        let (mut reader, mut has_met_read_error) = (log.reader(from.offset, len), false);
        let mut spent = Vec::new();
        while let Some(record) = reader.next().transpose()? {
            has_met_read_error |= reader.take_read_error();
            spent.extend((record.kind == entry::SPENT).then_some(record.offset));
            let Some(position) = entry::position(&record).or(entry::group_end(&record)) else { continue };
            audit.skip_to(position.min(before), std::mem::take(&mut has_met_read_error));
            if position >= before {
                return Ok(audit);
            }
            audit.reached.offset = record.end();
            if record.kind == entry::OBJECT
                && let Some(entry) = Entry::decode(record.payload)
            {
                // A capsule is blanked only once nothing under it is left to send.
                let is_proved =
                    self.gate.lock().proofs.has(log.name(), &entry) || spent.contains(&entry.capsule.offset);
                audit.add(entry, is_proved);
            }
        }
        // No record says how many objects the rest held, so its length does.
        let (next, room) = (audit.reached.position, len.saturating_sub(audit.reached.offset));
        let most = (next + room / LEAST_OBJECT_BYTES).min(self.end_of(log.name()).max(next + 1));
        audit.skip_to(most.min(before), has_met_read_error || reader.take_read_error());
        Ok(audit)
    }

    /// What opens an object, and its body if that is large. Only the body's length is checked.
    pub(super) fn parts_of(&self, log: &Log, entry: &Entry) -> Result<(Capsule, Option<LargeFile>), Harm> {
        let capsule = read_capsule(log, self.mesh, entry.capsule).unwrap_or(Err(Harm::Unread))?;
        Ok((capsule, entry.is_large().then(|| self.open_body(entry)).transpose()?))
    }

    pub(super) fn open_body(&self, Entry { position, item, .. }: &Entry) -> Result<LargeFile, Harm> {
        let path = staged::large_path(*position);
        let file = self.disk.open(&path).map_err(|error| Harm::of_opening(&error.into()))?;
        let size = file.size().map_err(|error| Harm::of_opening(&error.into()))?;
        LargeFile::of(file, size, &path, item.id, item.size).ok_or(Harm::Rotten)
    }
}

impl Audit {
    fn skip_to(&mut self, position: u64, has_met_read_error: bool) {
        if self.reached.position < position {
            self.gaps.push((self.reached.position..position, Harm::of_gap(has_met_read_error)));
            self.reached.position = position;
        }
    }

    fn add(&mut self, entry: Entry, is_proved: bool) {
        self.reached.position = entry.position + 1;
        if !is_proved {
            return self.unproved.push(entry);
        }
        self.proved.push(entry.item.id);
        if entry.is_large() {
            // Its empty body would keep all that was read with it in memory.
            self.proved_large.push(Entry { body: Default::default(), ..entry });
        }
    }
}
