//! Serving a bounded number of connections on a local port.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_node::Node;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, watch};

/// A process that is out of descriptors gets some back as connections end.
const RETRY: Duration = Duration::from_millis(100);

/// Tells a connection when another is waiting for its place.
pub(crate) struct Queue(watch::Receiver<bool>);

impl Queue {
    /// Returns once a client is waiting, or none ever will.
    pub async fn forms(&mut self) {
        // The error says that none ever will.
        let _ = self.0.wait_for(|is_waiting| *is_waiting).await;
    }
}

/// Serves connections, `at_once` at most, until the node shuts down.
pub(crate) fn spawn<F: Future + Send + 'static>(
    node: &Node,
    listener: TcpListener,
    at_once: usize,
    serve: impl Fn(TcpStream, Queue) -> F + Send + 'static,
) {
    let (spawner, slots) = (node.clone(), Arc::new(Semaphore::new(at_once)));
    node.spawn(async move {
        let is_waiting = watch::Sender::new(false);
        loop {
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(RETRY).await;
                continue;
            };
            is_waiting.send_if_modified(|it| {
                *it = slots.available_permits() == 0;
                *it
            });
            let Ok(slot) = slots.clone().acquire_owned().await else { return };
            is_waiting.send_if_modified(std::mem::take);
            let serving = serve(socket, Queue(is_waiting.subscribe()));
            spawner.spawn(async move {
                // A client that hangs up knows that it did.
                drop(serving.await);
                drop(slot);
            });
        }
    });
}
