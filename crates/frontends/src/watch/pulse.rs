//! Noticing that the folder has stopped answering, as a share or a card reader can. The watcher cannot, for it is stuck too.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

// A process has one watcher.
static STEPS_UNDER_WAY: AtomicU64 = AtomicU64::new(0);
static ANSWERS: AtomicU64 = AtomicU64::new(0);

/// Does work that uses the folder. It may take any time, so long as it keeps on [getting answers](note_answer).
pub fn step<R>(work: impl FnOnce() -> R) -> R {
    note_answer();
    STEPS_UNDER_WAY.fetch_add(1, Relaxed);
    let outcome = work();
    STEPS_UNDER_WAY.fetch_sub(1, Relaxed);
    outcome
}

pub fn note_answer() {
    ANSWERS.fetch_add(1, Relaxed);
}

#[derive(Default)]
pub struct Pulse {
    answers: u64,
}

impl Pulse {
    pub fn from_now() -> Self {
        Self { answers: ANSWERS.load(Relaxed) }
    }

    /// Whether the watcher has been waiting for one answer ever since this was last asked.
    pub fn has_stopped(&mut self) -> bool {
        let before = std::mem::replace(&mut self.answers, ANSWERS.load(Relaxed));
        before == self.answers && STEPS_UNDER_WAY.load(Relaxed) > 0
    }
}
