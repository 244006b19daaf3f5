//! When what waits on the card is given parity: soon after a gateway saves it, as that stops, and before its original is deleted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_seal::Priority;
use blindmesh_store::outbox::{Outbox, Outboxes};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::tasks::Tasks;

/// What a link takes within this time is spared its parity.
const WAIT: Duration = Duration::from_secs(10);
/// A log that grows has up to 270 kB of parity written anew each time, so no more often than this.
const LEAST_PAUSE: Duration = Duration::from_secs(50);

pub(crate) struct Protecting {
    outboxes: Arc<Outboxes>,
    /// Where the saves begin that this has not seen to. A log that is not here had none at the start.
    first_new: Mutex<BTreeMap<Priority, u64>>,
    has_news: Notify,
}

impl Protecting {
    pub fn new(outboxes: Arc<Outboxes>) -> Self {
        Self { first_new: ends_of(&outboxes).into(), outboxes, has_news: Notify::new() }
    }

    /// Rows that are held need no such word: they are about to be replaced, and their logger still has them.
    pub fn note_saved(&self) {
        self.has_news.notify_one();
    }

    /// It never returns.
    pub async fn follow_saves(&self, tasks: &Tasks) {
        loop {
            self.has_news.notified().await;
            let ends = ends_of(&self.outboxes);
            sleep(WAIT).await;
            let mut has_worked = false;
            for outbox in self.outboxes.iter() {
                let (first, end) = (self.first_new(outbox), unheld_end(outbox));
                let waited_to = ends.get(&outbox.priority()).copied().unwrap_or(0);
                if first.max(outbox.cursor().position) < waited_to {
                    protect_from(outbox, first, tasks).await;
                    self.first_new.lock().insert(outbox.priority(), end);
                    has_worked = true;
                }
            }
            if has_worked {
                sleep(LEAST_PAUSE).await;
            }
        }
    }

    /// For a node that is stopping. It blocks.
    pub fn finish(&self) {
        for outbox in self.outboxes.iter() {
            let (first, mut last) = (self.first_new(outbox), None);
            while let Some(file) = outbox.protect_next_from(first, last) {
                last = Some(file);
            }
        }
    }

    fn first_new(&self, outbox: &Outbox) -> u64 {
        self.first_new.lock().get(&outbox.priority()).copied().unwrap_or(0)
    }
}

/// Gives parity to the files that wait with this position or a later one, as far as there is room.
pub(crate) async fn protect_from(outbox: &Arc<Outbox>, position: u64, tasks: &Tasks) {
    let mut last = None;
    loop {
        let outbox = outbox.clone();
        last = tasks.long_job(move || outbox.protect_next_from(position, last)).await;
        if last.is_none() {
            return;
        }
    }
}

fn ends_of(outboxes: &Outboxes) -> BTreeMap<Priority, u64> {
    outboxes.iter().map(|it| (it.priority(), unheld_end(it))).collect()
}

/// Rows that are held are replaced in their positions.
fn unheld_end(outbox: &Outbox) -> u64 {
    Some(outbox.held()).filter(|it| !it.is_empty()).map_or(outbox.end(), |it| it.start)
}
