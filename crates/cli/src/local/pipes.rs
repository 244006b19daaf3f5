//! Lending a command's own node while it waits for a pipe, since the other end may be a command that needs that node.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use blindmesh_node::Node;
use blindmesh_platform::process;
use parking_lot::Mutex;
use tokio::sync::RwLock;
use tokio::time::{sleep, timeout};

use super::client::TIMEOUT;
use super::host::Network;
use super::{Claim, Socket};

/// A command that has waited this long for its pipe lends its node.
const STALL: Duration = Duration::from_secs(2);
/// A command makes its next call within this long of its last.
const BETWEEN_CALLS: Duration = Duration::from_millis(500);

/// Since when this process has been waiting for a pipe.
static WAITING_SINCE: Mutex<Option<Instant>> = Mutex::new(None);

/// Input or output that may be a pipe.
pub struct Piped<T>(pub T);

/// The commands that a node is lent to.
#[derive(Clone, Default)]
pub struct Guests {
    claim: Arc<Mutex<Option<Claim>>>,
    /// Each of their calls has this for reading.
    calls: Arc<RwLock<()>>,
    last_seen: Arc<Mutex<Option<Instant>>>,
}

impl<T: Read> Read for Piped<T> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        waiting(|| self.0.read(buffer))
    }
}

impl<T: Write> Write for Piped<T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        waiting(|| self.0.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        waiting(|| self.0.flush())
    }
}

fn waiting<T>(work: impl FnOnce() -> T) -> T {
    *WAITING_SINCE.lock() = Some(Instant::now());
    let outcome = work();
    *WAITING_SINCE.lock() = None;
    outcome
}

impl Guests {
    /// Answers other commands, as `run` would, from when this one has waited long for a pipe.
    pub async fn serve(self, node: Node, network: Arc<Network>) {
        while WAITING_SINCE.lock().is_none_or(|since| since.elapsed() < STALL) {
            sleep(STALL / 2).await;
        }
        // If it cannot be lent, the others wait for it as they otherwise would.
        let Ok(Some(claim)) = Socket::of(node.folder().path()).claim() else { return };
        let Ok(mut listener) = claim.listen() else { return };
        *self.claim.lock() = Some(claim);
        while let Ok(socket) = listener.accept().await {
            let (call, last_seen) = (self.calls.clone().read_owned().await, self.last_seen.clone());
            *last_seen.lock() = Some(Instant::now());
            // They take it for a running node, which is online. If it cannot be, their calls say what that costs.
            let _ = network.start(&node).await;
            let answering = super::answer(socket, node.clone(), None);
            tokio::spawn(async move {
                answering.await;
                *last_seen.lock() = Some(Instant::now());
                drop(call);
            });
        }
    }

    /// Waits until they have done, but no longer than they would have waited for the folder.
    pub async fn see_off(&self) {
        if self.last_seen.lock().is_none() {
            return;
        }
        // One of them may be waiting for the end of this command's output.
        let _ = process::close_stdout();
        let all_done = async {
            while self.calls.try_write().is_err()
                || self.last_seen.lock().is_some_and(|at| at.elapsed() < BETWEEN_CALLS)
            {
                sleep(BETWEEN_CALLS / 10).await;
            }
        };
        let _ = timeout(TIMEOUT, all_done).await;
    }
}
