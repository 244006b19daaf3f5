//! The writing end of the outbox.

use blindmesh_seal::{Capsule, CapsuleId};

use super::entry::{self, CAPSULE, COMMIT, CapsulePlace, Commit, OBJECT};
use super::{DIR, Saved, SavedBody};
use crate::log::{Log, LogName};
use crate::{Disk, Error, Result};

/// A log takes no new group beyond this. It bounds what a restart reads, and what a search does.
const LOG_BYTES: u64 = 4 << 20;

#[derive(Default)]
pub struct Tail {
    open: Option<OpenLog>,
    /// After a failed fsync, a later one can succeed without the bytes being there.
    has_failed: bool,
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

impl Tail {
    /// Cuts off whatever a crash tore, makes the rest durable, and says how far that goes.
    pub fn recover(disk: &dyn Disk, newest: Option<LogName>) -> Result<(Self, Commit)> {
        let Some(name) = newest else { return Ok(Default::default()) };
        let log = Log::open(disk, DIR, name)?;
        let size = log.file().size()?;
        let (mut len, mut reached) = (0, Commit { end: name.number, time_ns: 0 });
        for record in log.reader(0, size) {
            let record = record?;
            len = record.end();
            match entry::position(&record) {
                Some(position) => reached.end = position + 1,
                None => reached = Commit::decode(&record).unwrap_or(reached),
            }
        }
        if len < size {
            log.file().truncate(len)?;
        }
        log.file().sync()?;
        Ok((Self { open: Some(OpenLog { log, len, capsule: None }), has_failed: false }, reached))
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
        if self.has_failed {
            return Err(Error::Failed);
        }
        let written = self.try_write(disk, capsule, first, objects, time_ns);
        self.has_failed = matches!(written, Err(Error::Failed));
        written
    }

    /// Lets go of the newest log, which is about to be removed.
    pub fn close(&mut self) {
        self.open = None;
    }

    fn try_write(
        &mut self,
        disk: &dyn Disk,
        capsule: &Capsule,
        first: u64,
        objects: &[Saved],
        time_ns: u64,
    ) -> Result<Written> {
        let mut has_new_names = false;
        let open = match self.open.take().filter(|open| open.len < LOG_BYTES) {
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
        let capsule_bytes = capsule.to_bytes();
        let (place, copies) = match self.capsule {
            Some((id, place)) if id == capsule.id() => (place, 0),
            _ => (CapsulePlace { offset: self.len, len: capsule_bytes.len() as u32 }, 2),
        };
        let entries: Vec<_> =
            (first..).zip(objects).map(|(at, object)| entry::encode(at, place, object)).collect();
        let commit = Commit { end: first + objects.len() as u64, time_ns }.encode();

        let mut records = vec![(CAPSULE, &capsule_bytes[..]); copies];
        records.extend(entries.iter().map(|entry| (OBJECT, &entry[..])));
        records.push((COMMIT, &commit));
        let len = self.log.append(self.len, &records)?;
        if self.log.file().sync().is_err() {
            // They may still be in the page cache, where a restart would take them for durable.
            self.log.file().truncate(self.len).ok();
            return Err(Error::Failed);
        }
        (self.len, self.capsule) = (len, Some((capsule.id(), place)));
        Ok(Written { log: self.log.name(), len })
    }
}
