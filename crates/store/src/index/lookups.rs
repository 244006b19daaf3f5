//! Asking SQLite on another thread, so that a disk that hangs cannot hold the store's owner for long.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SendError, SyncSender};
use std::thread;
use std::time::Duration;

use super::sqlite::{Page, Table, TableError};

/// The wait is counted in steps, so that a pause of the whole process does not use it up. All of them together are
/// well within the time after which an archive is called dark.
const STEP: Duration = Duration::from_millis(100);
const FIRST_STEPS: usize = 80;
/// How long the thread outlives its last lookup.
const LINGER: Duration = Duration::from_secs(1);
/// How long a thread that was lent may take to begin. It may be waiting for the lock that the asker holds.
const STEPS_TO_BEGIN: usize = 10;
/// The wait grows no further than to about half an hour.
const MOST_DOUBLINGS: u32 = 8;

/// Runs some work on one of the caller's threads if any is free, and otherwise drops it.
pub type LendThread = fn(Box<dyn FnOnce() + Send>);

struct Lookup {
    table: Table,
    from: Vec<u8>,
    limit: usize,
    answer: SyncSender<Result<Page, TableError>>,
    /// By the thread, or else by the asker.
    is_taken: Arc<AtomicBool>,
}

pub(crate) struct Lookups {
    /// For a store that may not start a thread.
    lend: Option<LendThread>,
    thread: Option<SyncSender<Lookup>>,
    max_steps: usize,
    has_hung: bool,
}

impl Lookups {
    /// Each earlier index that was given up doubles the wait, so that a disk that is merely slow is soon left to answer.
    pub fn new(lend: Option<LendThread>, earlier_hangs: u32) -> Self {
        Self {
            lend,
            thread: None,
            max_steps: FIRST_STEPS << earlier_hangs.min(MOST_DOUBLINGS),
            has_hung: false,
        }
    }

    pub(super) fn has_hung(&self) -> bool {
        self.has_hung
    }

    /// [`Table::page`], within a time. Once one has hung, all fail at once.
    pub(super) fn page(&mut self, table: &Table, from: &[u8], limit: usize) -> Result<Page, TableError> {
        if self.has_hung {
            return Err(TableError::Hung);
        }
        let ((answer, answered), is_taken) = (mpsc::sync_channel(1), Arc::<AtomicBool>::default());
        let lookup =
            Lookup { table: table.clone(), from: from.to_vec(), limit, answer, is_taken: is_taken.clone() };
        match self.lend {
            Some(lend) => lend(Box::new(|| lookup.run())),
            None => self.hand_over(lookup),
        }
        for step in 0..self.max_steps {
            match answered.recv_timeout(STEP) {
                Ok(page) => return page,
                Err(RecvTimeoutError::Timeout) if step < STEPS_TO_BEGIN || is_taken.swap(true, SeqCst) => {}
                // There was no thread to be had.
                Err(_) => return table.page(from, limit),
            }
        }
        self.has_hung = true;
        Err(TableError::Hung)
    }

    fn hand_over(&mut self, lookup: Lookup) {
        let sent = match &self.thread {
            Some(thread) => thread.send(lookup),
            None => Err(SendError(lookup)),
        };
        if let Err(SendError(lookup)) = sent {
            // With no buffer, no lookup is left behind by a thread that is ending.
            let (sender, lookups) = mpsc::sync_channel(0);
            let thread = thread::Builder::new().name("index".into()).spawn(move || serve(lookup, &lookups));
            self.thread = thread.ok().map(|_| sender);
        }
    }
}

fn serve(first: Lookup, lookups: &Receiver<Lookup>) {
    let later = std::iter::from_fn(|| lookups.recv_timeout(LINGER).ok());
    [first].into_iter().chain(later).for_each(Lookup::run);
}

impl Lookup {
    fn run(self) {
        let Self { table, from, limit, answer, is_taken } = self;
        if !is_taken.swap(true, SeqCst) {
            let page = table.page(&from, limit);
            // First, so that the connection closes when its index does.
            drop(table);
            // Its asker may have given up.
            answer.send(page).ok();
        }
    }
}
