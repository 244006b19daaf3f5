//! A disk that never makes its caller wait, for a store whose owner has other things to do.
//!
//! A change joins a queue, and reads see it there. A read that the operating system cannot answer from
//! memory fails with [`WouldBlock`](ErrorKind::WouldBlock), and is noted. [`QueuedIo::run`], on another
//! thread, makes the changes and the reads, and the answers are kept for a while for those who ask again.
//!
//! Only a commit syncs, on a thread that may wait, and after it has written the queue out.

mod answers;
mod handle;

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Disk, File};
use crate::error::is_want_of_descriptors;
use answers::{Answers, Question};
use handle::{Handle, QueuedFile};

/// Less than this is left for the next commit to write, which saves waking a thread.
const WRITE_AT_BYTES: u64 = 256 << 10;
/// With this much queued the disk has stalled, and it counts as full.
const MAX_QUEUED_BYTES: u64 = 32 << 20;

/// What any change counts for on top of its bytes, so that a flood of empty files is bounded too.
const CHANGE_BYTES: u64 = 8 << 10;

/// Clones are the same disk.
#[derive(Clone)]
pub(crate) struct NonBlocking(Arc<Shared>);

struct Shared {
    disk: Arc<dyn Disk>,
    /// Never held while the disk is being waited for.
    state: Mutex<State>,
    /// Held by whoever is writing the queue out, so that changes are made in order.
    writing: Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The first stays here until it has been made.
    changes: VecDeque<Change>,
    /// How many have left the queue.
    made: u64,
    queued_bytes: u64,
    /// There was no room, or no file descriptor, for the first change, which will be tried again.
    is_stuck: bool,
    /// The names that could not be given to files.
    failed_links: Vec<String>,
    /// What the disk last said, if it could say.
    free_bytes: Option<u64>,
    is_due: bool,
    /// The files whose cached pages are to be dropped, which can wait for the disk too.
    to_forget: Vec<Arc<Handle>>,
    answers: Answers,
}

#[derive(Clone)]
enum Change {
    Create(Arc<Handle>),
    /// Makes the writes that wait in the handle.
    Write(Arc<Handle>),
    Truncate(Arc<Handle>, u64),
    CreateDir(String),
    Link(String, String),
    Remove(String),
}

impl Change {
    fn handle(&self) -> Option<&Arc<Handle>> {
        match self {
            Self::Create(handle) | Self::Write(handle) | Self::Truncate(handle, _) => Some(handle),
            Self::CreateDir(_) | Self::Link(..) | Self::Remove(_) => None,
        }
    }

    fn paths(&self) -> impl Iterator<Item = &str> {
        let (first, second) = match self {
            Self::Create(handle) | Self::Write(handle) | Self::Truncate(handle, _) => (&handle.path, None),
            Self::CreateDir(path) | Self::Remove(path) => (path, None),
            Self::Link(from, to) => (from, Some(to)),
        };
        std::iter::once(first).chain(second).map(String::as_str)
    }

    fn touches(&self, path: &str) -> bool {
        self.paths().any(|touched| touched == path)
    }
}

/// The disk work that a store has put off. It may run on any thread.
#[derive(Clone)]
pub struct QueuedIo(pub(crate) NonBlocking);

impl QueuedIo {
    /// Blocks until it is done, and says whether reads that were cold are now worth trying again.
    pub fn run(&self) -> bool {
        // Taken first, so that each is answered after all the changes that came before it.
        let questions = self.0.state().answers.take_questions();
        let to_forget = std::mem::take(&mut self.0.state().to_forget);
        let is_stuck = self.0.write_out().is_err();
        // While changes are stuck, a file that is not open may be yet to be made.
        let to_forget = to_forget.iter().filter(|handle| !is_stuck || handle.is_open());
        to_forget.flat_map(|handle| handle.file(&*self.0.0.disk)).for_each(|file| file.forget_cached());
        self.0.answer(questions, is_stuck)
    }

    /// Blocks until the changes so far are made. A large file that was put may be touched only after this.
    pub fn write_out(&self) -> crate::Result<()> {
        Ok(self.0.write_out()?)
    }
}

impl NonBlocking {
    /// Blocks, to learn how much room there is.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        let state = Mutex::new(State { free_bytes: disk.free_bytes().ok(), ..State::default() });
        Self(Arc::new(Shared { disk, state, writing: Mutex::default() }))
    }

    /// The work that is waiting, if it is worth a thread.
    pub fn queued_io(&self) -> Option<QueuedIo> {
        let mut state = self.state();
        let is_piling_up = state.queued_bytes >= WRITE_AT_BYTES && !state.is_stuck;
        let is_due = std::mem::take(&mut state.is_due) || is_piling_up || state.answers.has_questions();
        is_due.then(|| QueuedIo(self.clone()))
    }

    /// What has been written and is only in memory, unless it is waiting for room.
    pub fn queued_bytes(&self) -> u64 {
        let state = self.state();
        if state.is_stuck { 0 } else { state.weight() }
    }

    /// The room that the disk last said it had, whatever is waiting for it.
    pub fn measured_free_bytes(&self) -> Option<u64> {
        self.state().free_bytes
    }

    /// The changes that wait, numbered in the order in which they came.
    pub fn queued_changes(&self) -> Range<u64> {
        let state = self.state();
        state.made..state.made + state.changes.len() as u64
    }

    /// Forgets the older answers, and has the next job look at the disk afresh.
    pub fn age(&self) {
        let mut state = self.state();
        state.answers.age();
        state.is_due = true;
    }

    /// Forgets which file a path led to.
    pub fn forget(&self, path: &str) {
        self.state().answers.forget_file(path);
    }

    /// Blocks until the changes so far are made. Fails only if there is no room, or no file descriptor, for them just now.
    pub fn write_out(&self) -> io::Result<()> {
        let _writing = self.0.writing.lock();
        let count = self.state().changes.len();
        let written = (0..count).try_for_each(|_| self.make_first_change());
        if written.is_err() {
            self.make_room();
        }
        let free_bytes = self.0.disk.free_bytes().ok();
        let mut state = self.state();
        (state.is_stuck, state.free_bytes) = (written.is_err(), free_bytes);
        written
    }

    /// The names that queued links have failed to make, since this was last asked.
    pub fn take_failed_links(&self) -> Vec<String> {
        std::mem::take(&mut self.state().failed_links)
    }

    fn make_first_change(&self) -> io::Result<()> {
        let Some(change) = self.state().changes.front().cloned() else { return Ok(()) };
        let disk = &*self.0.disk;
        let made = match &change {
            Change::Create(handle) => handle.create(disk),
            Change::Write(handle) => handle.write_out(disk, |bytes| self.state().queued_bytes -= bytes),
            Change::Truncate(handle, len) => handle.file(disk).and_then(|file| file.truncate(*len)),
            Change::CreateDir(dir) => disk.create_dir(dir),
            Change::Link(from, to) => disk.link(from, to),
            Change::Remove(path) => disk.remove(path),
        };
        let mut state = self.state();
        match (made, change) {
            (Err(error), _) if is_full(&error) || is_want_of_descriptors(&error) => return Err(error),
            (Err(_), Change::Link(_, to)) => state.failed_links.push(to),
            (Err(error), Change::CreateDir(path) | Change::Remove(path)) => {
                tracing::warn!(%error, path, "a name could not be made, or removed")
            }
            (Err(error), Change::Create(handle) | Change::Write(handle) | Change::Truncate(handle, _)) => {
                state.queued_bytes -= handle.fail(error);
            }
            (Ok(()), _) => {}
        }
        state.changes.pop_front();
        state.made += 1;
        Ok(())
    }

    /// Makes, out of turn, the removals that no other waiting change has to do with.
    fn make_room(&self) {
        let mut state = self.state();
        let all = std::mem::take(&mut state.changes);
        let mut uses = BTreeMap::<_, usize>::new();
        all.iter().flat_map(Change::paths).for_each(|path| *uses.entry(path).or_default() += 1);
        let mut removals = Vec::new();
        for change in &all {
            match change {
                Change::Remove(path) if uses[path.as_str()] == 1 => removals.push(path),
                change => state.changes.push_back(change.clone()),
            }
        }
        state.made += removals.len() as u64;
        drop(state);
        for path in removals {
            if let Err(error) = self.0.disk.remove(path) {
                tracing::warn!(%error, path, "a file could not be removed");
            }
        }
    }

    fn answer(&self, questions: Vec<Question>, is_stuck: bool) -> bool {
        let (disk, mut is_news) = (&*self.0.disk, false);
        // No write can then leave the queue between the read of the file and the look at the queue.
        let _writing = self.0.writing.lock();
        for Question { handle, range } in questions {
            if is_stuck && !handle.is_open() && self.state().changes.iter().any(|it| it.touches(&handle.path))
            {
                continue;
            }
            let Some((offset, len)) = range else {
                // The handle keeps the error for whoever asked.
                handle.file(disk).ok();
                is_news = true;
                continue;
            };
            let read = handle.read(disk, offset, len);
            // A disk that is cold itself has its own way to say when to ask again.
            if !read.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                self.state().answers.learn(&handle, offset, len, read);
                is_news = true;
            }
        }
        is_news
    }

    fn state(&self) -> parking_lot::MutexGuard<'_, State> {
        self.0.state.lock()
    }

    fn file(&self, handle: Arc<Handle>) -> Arc<dyn File> {
        Arc::new(QueuedFile { disk: self.clone(), handle })
    }

    fn queue(&self, change: Change) {
        let mut state = self.state();
        state.changes.push_back(change);
        state.is_due = true;
    }

    /// Queues a change after which a path leads to another file, or to none.
    fn replace(&self, path: &str, change: Change) {
        self.forget(path);
        self.queue(change);
    }
}

impl State {
    fn weight(&self) -> u64 {
        self.queued_bytes + self.changes.len() as u64 * CHANGE_BYTES
    }

    fn free_bytes(&self) -> u64 {
        let is_full = self.is_stuck || self.weight() >= MAX_QUEUED_BYTES;
        if is_full { 0 } else { self.free_bytes.unwrap_or(u64::MAX).saturating_sub(self.queued_bytes) }
    }
}

impl Disk for NonBlocking {
    /// Always succeeds. Whether the file is there comes out when it is measured or read.
    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let mut state = self.state();
        let last_change = state.changes.iter().rev().find(|change| change.touches(path));
        let busy = last_change.and_then(Change::handle).cloned();
        let handle = busy.unwrap_or_else(|| state.answers.file(path));
        Ok(self.file(handle))
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        let handle = Handle::empty(path);
        self.replace(path, Change::Create(handle.clone()));
        Ok(self.file(handle))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.replace(to, Change::Link(from.to_owned(), to.to_owned()));
        Ok(())
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.replace(path, Change::Remove(path.to_owned()));
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.state().free_bytes())
    }

    fn nonce(&self) -> io::Result<u64> {
        self.0.disk.nonce()
    }

    fn create_dir(&self, dir: &str) -> io::Result<()> {
        self.queue(Change::CreateDir(dir.to_owned()));
        Ok(())
    }

    // Only a start and a commit need the rest, and they use the disk beneath.

    fn check_in_place(&self) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn list(&self, _dir: &str) -> io::Result<Vec<String>> {
        Err(ErrorKind::Unsupported.into())
    }

    fn rename(&self, _from: &str, _to: &str) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn sync_dir(&self, _dir: &str) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }
}

fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// The same error for another caller.
fn again(error: &Arc<io::Error>) -> io::Error {
    io::Error::new(error.kind(), error.clone())
}
