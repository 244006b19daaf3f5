//! Reading the outbox's intact objects, in order, across its logs.

use blindmesh_seal::Capsule;

use super::entry::{self, CapsulePlace, Entry};
use super::{DIR, Outbox};
use crate::log::{HEADER_BYTES, Log, LogName, Reader};
use crate::{Error, Result};

/// A place in the outbox, and what has been read ahead of it.
pub struct Scan {
    /// No object before this is wanted.
    position: u64,
    log: Option<LogScan>,
    next: Option<(Entry, Capsule)>,
}

struct LogScan {
    log: Log,
    reader: Reader,
    /// The capsule that was last looked up, if it was intact.
    capsule: Option<(CapsulePlace, Option<Capsule>)>,
}

impl Scan {
    pub fn starting_at(position: u64) -> Self {
        Self { position, log: None, next: None }
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// Takes the next intact object, if there is one and `wanted` says so.
    pub fn next_if(
        &mut self,
        outbox: &Outbox,
        wanted: impl FnOnce(&Entry, &Capsule) -> bool,
    ) -> Result<Option<(Entry, Capsule)>> {
        if self.next.is_none() {
            self.next = self.read(outbox)?;
        }
        let next = self.next.take_if(|(entry, capsule)| wanted(entry, capsule));
        if let Some((entry, _)) = &next {
            self.position = entry.position + 1;
        }
        Ok(next)
    }

    fn read(&mut self, outbox: &Outbox) -> Result<Option<(Entry, Capsule)>> {
        loop {
            if let Some(log) = &mut self.log
                && let Some(found) = log.read(outbox, self.position)?
            {
                return Ok(Some(found));
            }
            if !self.find_more(outbox)? {
                return Ok(None);
            }
        }
    }

    /// Moves on to the bytes that follow those already read, if there are any.
    fn find_more(&mut self, outbox: &Outbox) -> Result<bool> {
        let mut next = match &self.log {
            Some(scan) => outbox.view.lock().log_beyond(scan.log.name(), scan.reader.offset()),
            None => outbox.view.lock().log_for(self.position),
        };
        while let Some((name, len)) = next {
            if let Some(scan) = self.log.as_mut().filter(|scan| scan.log.name() == name) {
                scan.reader = scan.log.reader(scan.reader.offset(), len);
                // A file that is shorter than it should be has no more to give.
                if scan.log.file().size()? >= len {
                    return Ok(true);
                }
            } else if let Some(scan) = LogScan::open(outbox, name, len)? {
                self.log = Some(scan);
                return Ok(true);
            }
            next = outbox.view.lock().log_beyond(name, u64::MAX);
        }
        Ok(false)
    }
}

impl LogScan {
    /// `None` if the log has been released meanwhile.
    fn open(outbox: &Outbox, name: LogName, len: u64) -> Result<Option<Self>> {
        match Log::open(&*outbox.disk, DIR, name) {
            Err(Error::Missing) => Ok(None),
            log => log.map(|log| Some(Self { reader: log.reader(0, len), log, capsule: None })),
        }
    }

    fn read(&mut self, outbox: &Outbox, from: u64) -> Result<Option<(Entry, Capsule)>> {
        while let Some(record) = self.reader.next().transpose()? {
            if entry::position(&record).is_some_and(|position| position >= from)
                && let Some(entry) = Entry::decode(record.payload)
                && let Some(capsule) = self.capsule(outbox, entry.capsule)?
            {
                return Ok(Some((entry, capsule)));
            }
        }
        Ok(None)
    }

    fn capsule(&mut self, outbox: &Outbox, place: CapsulePlace) -> Result<Option<Capsule>> {
        if let Some((_, capsule)) = self.capsule.as_ref().filter(|(last, _)| *last == place) {
            return Ok(capsule.clone());
        }
        let read = |offset| match self.log.read(offset, place.len as usize) {
            Err(Error::Damaged) => Ok(None),
            record => record.map(|record| Capsule::parse(outbox.mesh, record.payload).ok()),
        };
        let capsule = match read(place.offset)? {
            None => read(place.offset.saturating_add(HEADER_BYTES + u64::from(place.len)))?,
            intact => intact,
        };
        self.capsule = Some((place, capsule.clone()));
        Ok(capsule)
    }
}
