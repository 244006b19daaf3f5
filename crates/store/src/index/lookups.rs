//! Asking SQLite on another thread, so that a disk that hangs cannot hold the store's owner for long.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SendError, SyncSender};
use std::thread;
use std::time::Duration;

use super::sqlite::{Page, Table, TableError};

/// The wait is counted in steps, so that a pause of the whole process does not use it up. All of them together are
/// well within the time after which an archive is called dark.
const STEP: Duration = Duration::from_millis(100);
const MAX_STEPS: usize = 80;
/// How long the thread outlives its last lookup.
const LINGER: Duration = Duration::from_secs(1);

struct Lookup {
    table: Table,
    from: Vec<u8>,
    limit: usize,
    answer: SyncSender<Result<Page, TableError>>,
}

#[derive(Default)]
pub(super) struct Lookups {
    thread: Option<SyncSender<Lookup>>,
    has_hung: bool,
}

impl Lookups {
    /// [`Table::page`], within a time. Once one has hung, all fail at once.
    pub fn page(&mut self, table: &Table, from: &[u8], limit: usize) -> Result<Page, TableError> {
        if self.has_hung {
            return Err(TableError::Hung);
        }
        let (answer, answered) = mpsc::sync_channel(1);
        self.hand_over(Lookup { table: table.clone(), from: from.to_vec(), limit, answer });
        for _ in 0..MAX_STEPS {
            match answered.recv_timeout(STEP) {
                Ok(page) => return page,
                Err(RecvTimeoutError::Timeout) => {}
                // There was no thread to be had.
                Err(RecvTimeoutError::Disconnected) => return table.page(from, limit),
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
    for Lookup { table, from, limit, answer } in [first].into_iter().chain(later) {
        let page = table.page(&from, limit);
        // First, so that the connection closes when its index does.
        drop(table);
        // Its asker may have given up.
        answer.send(page).ok();
    }
}
