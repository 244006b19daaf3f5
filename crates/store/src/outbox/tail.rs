//! The writing end of the outbox.

use blindmesh_seal::{Capsule, CapsuleId, MAX_POSITION};

use super::entry::{self, CAPSULE, COMMIT, CapsulePlace, Commit, LEAST_OBJECT_BYTES, OBJECT};
use super::notes::Reach;
use super::{DIR, Saved, SavedBody};
use crate::log::{Log, LogName};
use crate::{Disk, Error, Result};

/// A log takes no new group beyond this. It bounds what a restart reads, and what a search does.
const LOG_BYTES: u64 = 4 << 20;
/// A drained log is worth keeping up to this length. Beyond it, a new log costs little in proportion.
const KEPT_LOG_BYTES: u64 = 256 << 10;
const WRITE_BYTES: usize = 128 << 10;

#[derive(Default)]
pub struct Tail {
    open: Option<OpenLog>,
}

struct OpenLog {
    log: Log,
    len: u64,
    /// The capsule that was last written to it.
    capsule: Option<(CapsuleId, CapsulePlace)>,
}

/// The log that a group went to, and its length now.
pub struct Written {
    pub log: LogName,
    pub len: u64,
}

/// What a start found at the end of the newest log.
pub struct Recovered {
    /// The position after the last that can be read.
    pub intact_end: u64,
    /// The position after the last that may have been given out.
    pub end: u64,
    pub time_ns: u64,
}

impl Tail {
    /// Cuts off whatever a crash tore, makes the rest durable, and says how far that goes.
    ///
    /// Only a log that stops in the middle of a record, beyond what was `noted` as saved, was torn. Any other
    /// fault at its end may be rot in confirmed objects. Then it is left as it is, every position that it
    /// could hold stays taken, and the next save begins a new log.
    pub fn recover(disk: &dyn Disk, newest: Option<LogName>, noted: Reach) -> Result<(Self, Recovered)> {
        let Some(name) = newest else {
            return Ok((Self::default(), Recovered { intact_end: 0, end: noted.end, time_ns: 0 }));
        };
        let log = Log::open(disk, DIR, name)?;
        let size = log.file().size()?;
        let (mut len, mut reached) = (0, Commit { end: name.number, time_ns: 0 });
        let mut intact_end = name.number;
        for record in log.reader(0, size) {
            let record = record?;
            len = record.end();
            match entry::position(&record) {
                Some(position) => (reached.end, intact_end) = (position + 1, position + 1),
                None => reached = Commit::decode(&record).unwrap_or(reached),
            }
        }
        let is_spoilt = !log.is_cut_short(len, size)?;
        let is_damaged = is_spoilt || noted.end > reached.end;
        if is_damaged {
            let is_note_later = noted.end > name.number && noted.end >= reached.end;
            let known = if is_note_later { noted } else { Reach { end: reached.end, len } };
            let unknown_bytes = if is_spoilt { size.saturating_sub(known.len) } else { 0 };
            reached.end = (known.end + unknown_bytes / LEAST_OBJECT_BYTES).min(MAX_POSITION);
        } else if len < size {
            log.file().truncate(len)?;
        }
        log.file().sync()?;
        let open = (!is_damaged).then_some(OpenLog { log, len, capsule: None });
        Ok((Self { open }, Recovered { intact_end, end: reached.end, time_ns: reached.time_ns }))
    }

    /// Whether the open log is short, and has no capsule but this one.
    pub fn is_worth_keeping_for(&self, capsule: CapsuleId) -> bool {
        let is_only = |(id, place): (CapsuleId, CapsulePlace)| id == capsule && place.offset == 0;
        self.open.as_ref().is_some_and(|open| open.len < KEPT_LOG_BYTES && open.capsule.is_some_and(is_only))
    }

    /// Lets go of a log that is about to be removed. One that a refused save began after it stays open,
    /// for otherwise the next save would begin a second log at the same position.
    pub fn close(&mut self, log: LogName) {
        self.open.take_if(|open| open.log.name() == log);
    }

    /// Writes a group of objects at the positions from `first` on, durably.
    pub fn write(
        &mut self,
        disk: &dyn Disk,
        capsule: &Capsule,
        first: u64,
        objects: &[Saved],
        time_ns: u64,
    ) -> Result<Written> {
        let mut has_new_names = false;
        let open = match self.open.take().filter(|open| open.len < LOG_BYTES && open.log.is_in_place()) {
            Some(open) => self.open.insert(open),
            None => {
                has_new_names = true;
                self.open.insert(OpenLog { log: Log::create(disk, DIR, first)?, len: 0, capsule: None })
            }
        };
        let large = || {
            (first..).zip(objects).filter_map(|(position, object)| match &object.body {
                SavedBody::Large(file) => Some((position, file)),
                SavedBody::Small(_) => None,
            })
        };
        // Names first: a record that survives a crash must find its body.
        if has_new_names || large().next().is_some() {
            let linked = large().try_for_each(|(position, file)| file.link_at(position));
            disk.sync_dir(DIR).map_err(|_| Error::Failed)?;
            linked?;
        }
        open.append(capsule, first, objects, time_ns)
    }
}

impl OpenLog {
    fn append(&mut self, capsule: &Capsule, first: u64, objects: &[Saved], time_ns: u64) -> Result<Written> {
        let written = self.write(capsule, first, objects, time_ns);
        let synced =
            written.and_then(|written| self.log.sync_in_place().map(|()| written).or(Err(Error::Failed)));
        // What was not acknowledged may be in the page cache, where a restart would take it for durable.
        let (len, place) = synced.inspect_err(|_| drop(self.log.file().truncate(self.len)))?;
        (self.len, self.capsule) = (len, Some((capsule.id(), place)));
        Ok(Written { log: self.log.name(), len })
    }

    /// Returns where the group ends, and where its capsule is.
    fn write(
        &self,
        capsule: &Capsule,
        first: u64,
        objects: &[Saved],
        time_ns: u64,
    ) -> Result<(u64, CapsulePlace)> {
        let mut records = Records { log: &self.log, end: self.len, waiting: Vec::new(), waiting_bytes: 0 };
        let place = match self.capsule {
            Some((id, place)) if id == capsule.id() => place,
            _ => {
                let bytes = capsule.to_bytes();
                records.push(CAPSULE, bytes.to_vec())?;
                records.push(CAPSULE, bytes.to_vec())?;
                CapsulePlace { offset: self.len, len: bytes.len() as u32 }
            }
        };
        for (position, object) in (first..).zip(objects) {
            records.push(OBJECT, entry::encode(position, place, object))?;
        }
        records.push(COMMIT, Commit { end: first + objects.len() as u64, time_ns }.encode())?;
        Ok((records.flush()?, place))
    }
}

/// Writes records a lot at a time, so that a group is never in memory twice.
struct Records<'a> {
    log: &'a Log,
    end: u64,
    waiting: Vec<(u8, Vec<u8>)>,
    waiting_bytes: usize,
}

impl Records<'_> {
    fn push(&mut self, kind: u8, payload: Vec<u8>) -> Result<()> {
        if self.waiting_bytes >= WRITE_BYTES {
            self.flush()?;
        }
        self.waiting_bytes += payload.len();
        self.waiting.push((kind, payload));
        Ok(())
    }

    fn flush(&mut self) -> Result<u64> {
        let records: Vec<_> = self.waiting.iter().map(|(kind, payload)| (*kind, &payload[..])).collect();
        self.end = self.log.append(self.end, &records)?;
        (self.waiting, self.waiting_bytes) = Default::default();
        Ok(self.end)
    }
}
