//! One file of a [`NonBlocking`] disk, with the writes that it is waiting for.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use blindmesh_seal::saturating_usize;
use bytes::Bytes;
use parking_lot::Mutex;

use super::{Change, NonBlocking, again};
use crate::{Disk, File};

pub(super) struct Handle {
    pub path: String,
    /// Never held while the disk is being waited for. It is taken after the disk's own lock, if both are.
    facts: Mutex<Facts>,
}

#[derive(Default)]
struct Facts {
    file: Option<Arc<dyn File>>,
    /// Why it could not be opened, or written. All further use of this handle fails so.
    error: Option<Arc<io::Error>>,
    /// Its length when it was opened, if that is known yet, and where the writes since then end.
    first_size: Option<u64>,
    written_to: u64,
    /// Offsets and bytes, oldest first. Each stays here until the file has it.
    writes: VecDeque<(u64, Bytes)>,
    /// Whether a [`Change::Write`] that has yet to begin is in the queue.
    is_queued: bool,
}

impl Handle {
    pub fn unopened(path: &str) -> Arc<Self> {
        Self::new(path, Facts::default())
    }

    /// For a file that is yet to be created.
    pub fn empty(path: &str) -> Arc<Self> {
        Self::new(path, Facts { first_size: Some(0), ..Facts::default() })
    }

    fn new(path: &str, facts: Facts) -> Arc<Self> {
        Arc::new(Self { path: path.to_owned(), facts: Mutex::new(facts) })
    }

    pub fn is_open(&self) -> bool {
        self.facts.lock().file.is_some()
    }

    /// Gives up on the writes that wait, and returns their length.
    pub fn fail(&self, error: io::Error) -> u64 {
        let mut facts = self.facts.lock();
        facts.error.get_or_insert(Arc::new(error));
        facts.writes.drain(..).map(|(_, bytes)| bytes.len() as u64).sum()
    }
}

/// These block.
impl Handle {
    pub fn create(&self, disk: &dyn Disk) -> io::Result<()> {
        let file = disk.create(&self.path)?;
        self.facts.lock().file = Some(file);
        Ok(())
    }

    /// Opens the file, unless that has been done.
    pub fn file(&self, disk: &dyn Disk) -> io::Result<Arc<dyn File>> {
        if let Some(file) = self.facts.lock().usable()? {
            return Ok(file.clone());
        }
        let opened = disk.open(&self.path).and_then(|file| Ok((file.size()?, file)));
        let mut facts = self.facts.lock();
        let (size, file) = opened.map_err(|error| again(facts.error.insert(Arc::new(error))))?;
        facts.first_size = Some(size);
        Ok(facts.file.insert(file).clone())
    }

    /// Makes the writes so far, those that follow one another in one call, and tells `made` of each call's length.
    pub fn write_out(&self, disk: &dyn Disk, mut made: impl FnMut(u64)) -> io::Result<()> {
        let writes: Vec<_> = {
            let mut facts = self.facts.lock();
            facts.is_queued = false;
            facts.writes.iter().cloned().collect()
        };
        let file = self.file(disk)?;
        for run in writes.chunk_by(|(offset, bytes), (next, _)| offset + bytes.len() as u64 == *next) {
            let parts: Vec<_> = run.iter().map(|(_, bytes)| &bytes[..]).collect();
            file.write_at(run[0].0, &parts)?;
            self.facts.lock().writes.drain(..run.len());
            made(parts.iter().map(|part| part.len() as u64).sum());
        }
        Ok(())
    }

    pub fn read(&self, disk: &dyn Disk, offset: u64, len: usize) -> io::Result<Bytes> {
        let stored = self.file(disk)?.read_at(offset, len)?;
        Ok(self.facts.lock().overlay(stored, offset, len))
    }
}

impl Facts {
    fn usable(&self) -> io::Result<Option<&Arc<dyn File>>> {
        self.error.as_ref().map_or(Ok(self.file.as_ref()), |error| Err(again(error)))
    }

    /// The bytes, if the writes that wait and the operating system's cache have them between them.
    fn read_from_memory(&self, offset: u64, len: usize) -> Option<Bytes> {
        // Writes that wait mostly follow one another, up to the end of the file.
        let mut from = offset.saturating_add(len as u64);
        for (at, bytes) in self.writes.iter().rev() {
            if (*at + 1..=at + bytes.len() as u64).contains(&from) {
                from = *at;
            }
        }
        let stored = match from.saturating_sub(offset) {
            0 => Bytes::new(),
            missing => self.file.as_ref()?.read_if_cached(offset, saturating_usize(missing))?,
        };
        Some(self.overlay(stored, offset, len))
    }

    /// What a read of the file gave, as it will be once the writes that wait are made.
    fn overlay(&self, stored: Bytes, offset: u64, len: usize) -> Bytes {
        let end = offset.saturating_add(len as u64);
        let overlaps = |(at, bytes): &&(u64, Bytes)| *at < end && offset < at + bytes.len() as u64;
        let mut writes = self.writes.iter().filter(overlaps).peekable();
        if writes.peek().is_none() {
            return stored;
        }
        let mut read = Vec::from(stored);
        for (at, bytes) in writes {
            let (from, to) = (offset.max(*at), end.min(at + bytes.len() as u64));
            read.resize(read.len().max(saturating_usize(to - offset)), 0);
            read[saturating_usize(from - offset)..saturating_usize(to - offset)]
                .copy_from_slice(&bytes[saturating_usize(from - at)..saturating_usize(to - at)]);
        }
        read.into()
    }
}

pub(super) struct QueuedFile {
    pub disk: NonBlocking,
    pub handle: Arc<Handle>,
}

impl QueuedFile {
    fn ask(&self, range: Option<(u64, usize)>) -> io::Error {
        self.disk.state().answers.ask(&self.handle, range);
        ErrorKind::WouldBlock.into()
    }
}

impl File for QueuedFile {
    fn size(&self) -> io::Result<u64> {
        let size = {
            let facts = self.handle.facts.lock();
            facts.usable()?;
            facts.first_size.map(|size| size.max(facts.written_to))
        };
        size.ok_or_else(|| self.ask(None))
    }

    fn read_at(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let facts = self.handle.facts.lock();
        facts.usable()?;
        if let Some(bytes) = facts.read_from_memory(offset, len) {
            return Ok(bytes);
        }
        drop(facts);
        let answer = self.disk.state().answers.read(&self.handle, offset, len);
        answer.unwrap_or_else(|| Err(self.ask(Some((offset, len)))))
    }

    /// The next job does it.
    fn forget_cached(&self) {
        let to_forget = &mut self.disk.state().to_forget;
        if !to_forget.iter().any(|it| Arc::ptr_eq(it, &self.handle)) {
            to_forget.push(self.handle.clone());
        }
    }

    fn write_at(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let bytes = Bytes::from(parts.concat());
        let (mut state, len) = (self.disk.state(), bytes.len() as u64);
        let mut facts = self.handle.facts.lock();
        facts.usable()?;
        if len > state.free_bytes() {
            return Err(ErrorKind::StorageFull.into());
        }
        state.queued_bytes += len;
        facts.written_to = facts.written_to.max(offset + len);
        facts.writes.push_back((offset, bytes));
        if !facts.is_queued {
            facts.is_queued = true;
            state.changes.push_back(Change::Write(self.handle.clone()));
            state.answers.keep_file(&self.handle);
        }
        Ok(())
    }

    /// Nothing may be written after a cut that takes anything away.
    fn truncate(&self, len: u64) -> io::Result<()> {
        if len < self.size()? {
            self.disk.queue(Change::Truncate(self.handle.clone(), len));
        }
        Ok(())
    }

    /// Blocks, and covers only what has been written out.
    fn sync(&self) -> io::Result<()> {
        self.handle.file(&*self.disk.0.disk)?.sync()
    }

    /// A file that is open keeps its path in the operating system's memory, so this waits for no disk.
    fn check_in_place(&self) -> io::Result<()> {
        let file = self.handle.facts.lock().usable()?.cloned();
        file.map_or(Ok(()), |file| file.check_in_place())
    }
}
