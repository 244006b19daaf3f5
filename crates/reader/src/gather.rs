//! Putting many small questions to an archive at once.
//!
//! Each part of a read asks for what it needs, and knows nothing of the others. A question that comes alone is sent at
//! once. Those that come while others are being sent wait for a moment, and go together.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

const GATHER: Duration = Duration::from_millis(1);

/// A question, and where its answer goes. To drop that is to say that there is none.
pub(crate) type Asked<Q, A> = (Q, oneshot::Sender<A>);

/// Its queue is as long as those who ask let it be: each read has a window.
pub(crate) struct Gatherer<Q, A> {
    sender: mpsc::UnboundedSender<Asked<Q, A>>,
    receiver: Mutex<Option<mpsc::UnboundedReceiver<Asked<Q, A>>>>,
}

impl<Q, A> Default for Gatherer<Q, A> {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { sender, receiver: Mutex::new(Some(receiver)) }
    }
}

impl<Q, A> Gatherer<Q, A> {
    /// `None` if there is no answer, or the work has stopped.
    pub async fn ask(&self, question: Q) -> Option<A> {
        let (sender, answer) = oneshot::channel();
        self.sender.send((question, sender)).ok()?;
        answer.await.ok()
    }

    /// Hands `plan` each lot of questions, and runs the work that it returns, until this is dropped.
    pub async fn serve<F: Future<Output = ()> + Send + 'static>(
        &self,
        plan: impl Fn(Vec<Asked<Q, A>>) -> Vec<F>,
    ) {
        let Some(mut receiver) = self.receiver.lock().take() else { return };
        let (mut work, mut lot) = (JoinSet::new(), Vec::new());
        while receiver.recv_many(&mut lot, usize::MAX).await > 0 {
            while work.try_join_next().is_some() {}
            plan(std::mem::take(&mut lot)).into_iter().for_each(|part| drop(work.spawn(part)));
            sleep(GATHER).await;
        }
    }
}
