//! Group commit: one round of fsyncs at a time, for all that the parts have written.

use std::time::Duration;

use blindmesh_store::Committed;

use crate::cx::Cx;
use crate::job::Work;
use crate::news::News;
use crate::{Event, Now};

#[derive(Default)]
pub(crate) struct Commits {
    /// When the commit that is running began.
    running: Option<Now>,
}

impl Commits {
    /// For how long the disk has been at the present commit.
    pub fn running_for(&self, now: Now) -> Duration {
        self.running.map_or(Duration::ZERO, |since| now - since)
    }

    pub fn start_if_due(&mut self, cx: &mut Cx) {
        if self.running.is_none()
            && cx.out.take_due_commit(cx.now)
            && let Some(commit) = cx.store.begin_commit()
        {
            self.running = Some(cx.now);
            cx.run(Work::Commit(commit));
        }
    }

    pub fn on_committed(&mut self, cx: &mut Cx, committed: Committed) {
        self.running = None;
        match cx.store.end_commit(committed) {
            Ok(durable) => {
                cx.tell(News::Committed(durable.held));
                cx.emit(Event::Stored);
            }
            Err(error) => {
                tracing::error!(%error, "a commit failed, and nothing that it covered will be acknowledged");
                cx.tell(News::CommitFailed);
            }
        }
    }
}
