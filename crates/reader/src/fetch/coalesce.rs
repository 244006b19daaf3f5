//! Putting many small questions to an archive at once.
//!
//! Each part of a read asks for what it needs, and knows nothing of the others. A question that comes alone is sent at
//! once. Those that come while others are being sent wait for a moment, and go together.

use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

/// The usual pause between two lots.
pub(crate) const PAUSE: Duration = Duration::from_millis(1);
/// So many lots can be under way before any question has to wait for others. A database asks one in each of its threads.
const LOTS_AT_ONCE: usize = 16;

/// The pause after a lot, given how many are under way.
pub(crate) fn pause_if_busy(under_way: usize) -> Duration {
    if under_way < LOTS_AT_ONCE { Duration::ZERO } else { PAUSE }
}

/// A question, and where its answer goes. To drop that is to say that there is none.
pub(crate) type Asked<Q, A> = (Q, oneshot::Sender<A>);

/// Its queue is as long as those who ask let it be: each read has a window.
pub(crate) struct Coalescer<Q, A> {
    sender: mpsc::UnboundedSender<Asked<Q, A>>,
    receiver: Mutex<Option<mpsc::UnboundedReceiver<Asked<Q, A>>>>,
}

impl<Q, A> Default for Coalescer<Q, A> {
    fn default() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        Self { sender, receiver: Mutex::new(Some(receiver)) }
    }
}

impl<Q, A> Coalescer<Q, A> {
    /// `None` if there is no answer, or the work has stopped.
    pub async fn ask(&self, question: Q) -> Option<A> {
        let (sender, answer) = oneshot::channel();
        self.sender.send((question, sender)).ok()?;
        answer.await.ok()
    }

    /// Gives one answer to each group of a lot's questions, until this is dropped. A question goes with the first group that it `fits`.
    pub async fn serve_together<F>(
        &self,
        pause: impl Fn(usize) -> Duration,
        fits: impl Fn(&[Q], &Q) -> bool,
        answer: impl Fn(Vec<Q>) -> F,
    ) where
        F: Future<Output = A> + Send + 'static,
        A: Clone + Send + 'static,
    {
        let answer_all = |(questions, mut askers): (Vec<Q>, Vec<oneshot::Sender<A>>)| {
            let answer = answer(questions);
            async move {
                let all_gone = join_all(askers.iter_mut().map(oneshot::Sender::closed));
                let answer = tokio::select! {
                    answer = answer => answer,
                    _ = all_gone => return,
                };
                for asker in askers {
                    // A read that has ended wants none.
                    let _ = asker.send(answer.clone());
                }
            }
        };
        let plan = |lot: Vec<Asked<Q, A>>| {
            let mut groups = Vec::<(Vec<Q>, Vec<_>)>::new();
            for asked in lot {
                match groups.iter_mut().find(|(questions, _)| fits(questions, &asked.0)) {
                    Some(group) => group.extend([asked]),
                    None => groups.push((vec![asked.0], vec![asked.1])),
                }
            }
            groups.into_iter().map(&answer_all).collect()
        };
        self.serve(pause, plan).await;
    }

    /// Hands `plan` each lot of questions, and runs the work that it returns, until this is dropped.
    pub async fn serve<F: Future<Output = ()> + Send + 'static>(
        &self,
        pause: impl Fn(usize) -> Duration,
        plan: impl Fn(Vec<Asked<Q, A>>) -> Vec<F>,
    ) {
        let Some(mut receiver) = self.receiver.lock().take() else { return };
        let (mut work, mut lot) = (JoinSet::new(), Vec::new());
        while receiver.recv_many(&mut lot, usize::MAX).await > 0 {
            while work.try_join_next().is_some() {}
            for part in plan(std::mem::take(&mut lot)) {
                work.spawn(part);
            }
            let pause = pause(work.len());
            if pause >= PAUSE {
                sleep(pause).await;
            }
        }
    }
}
