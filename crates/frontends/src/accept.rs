//! Serving a bounded number of connections on a local port.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_node::Node;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;

/// A process that is out of descriptors gets some back as connections end.
const RETRY: Duration = Duration::from_millis(100);

/// Serves connections, `at_once` at most, until the node shuts down.
pub(crate) fn spawn<F: Future + Send + 'static>(
    node: &Node,
    listener: TcpListener,
    at_once: usize,
    serve: impl Fn(TcpStream) -> F + Send + 'static,
) {
    let (spawner, slots) = (node.clone(), Arc::new(Semaphore::new(at_once)));
    node.spawn(async move {
        while let Ok(slot) = slots.clone().acquire_owned().await {
            let Ok((socket, _)) = listener.accept().await else {
                tokio::time::sleep(RETRY).await;
                continue;
            };
            let serving = serve(socket);
            spawner.spawn(async move {
                // A client that hangs up knows that it did.
                drop(serving.await);
                drop(slot);
            });
        }
    });
}
