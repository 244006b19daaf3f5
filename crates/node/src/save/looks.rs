//! Having the watcher look at its folders now, so that a `sync` sends what the logger has written until then.

use std::sync::OnceLock;
use std::time::Duration;

use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

/// After this long the backlog is sent without it, so that a logger's hung card holds up nothing else.
const LOOK_TIMEOUT: Duration = Duration::from_secs(10);
/// Further requests wait for room.
const MAX_REQUESTS: usize = 16;

type Look = oneshot::Sender<()>;

/// The way from a `sync` to the watcher.
#[derive(Default)]
pub struct Looks(OnceLock<mpsc::Sender<Look>>);

impl Looks {
    /// For the node's one watcher. It drops each request once what that look found is saved.
    pub fn requests(&self) -> mpsc::Receiver<Look> {
        let (sender, requests) = mpsc::channel(MAX_REQUESTS);
        self.0.get_or_init(|| sender);
        requests
    }

    /// Returns once a look that began after this call has ended, or at once if no folder is watched.
    pub async fn look(&self) {
        let Some(watcher) = self.0.get() else { return };
        let (look, ended) = oneshot::channel();
        let looking = async {
            watcher.send(look).await.ok();
            ended.await.ok();
        };
        timeout(LOOK_TIMEOUT, looking).await.ok();
    }
}
