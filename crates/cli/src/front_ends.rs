//! Starting the dashboard and S3. A node saves and sends without them, so an address that is missing or taken stops nothing.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use blindmesh_frontends::monitor::Monitor;
use blindmesh_frontends::{dashboard, s3};
use blindmesh_node::{Fault, Node, Role};
use blindmesh_wait::Backoff;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::endpoint::Endpoint;
use crate::settings::Settings;

const RETRIES: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(5));
/// How long a start waits for the first try, so that a node which says that it is running is serving too.
const FIRST_TRY: Duration = Duration::from_secs(5);

pub async fn start(node: &Node, monitor: Option<Monitor>, settings: &Settings) -> Result<()> {
    if let Some(endpoint) = settings.http.clone() {
        let start = move |node: Node, address| {
            let monitor = monitor.clone();
            async move {
                let address = dashboard::start(&node, monitor, address).await?;
                tracing::info!(url = %format_args!("http://{address}/"), "serving the dashboard");
                Ok(())
            }
        };
        keep_trying(node, format!("http = {endpoint}"), endpoint, start).await;
    }
    if let Some(endpoint) = settings.s3.clone() {
        ensure!(node.role() != Role::Archive, s3::Error::Archive);
        let despite = settings.s3_despite.clone();
        let start = move |node: Node, address| {
            let despite = despite.clone();
            async move {
                let address = s3::start(&node, address, &despite).await?;
                tracing::info!(url = %format_args!("http://{address}"), bucket = s3::BUCKET, "serving S3");
                Ok(())
            }
        };
        keep_trying(node, format!("s3 = {endpoint}"), endpoint, start).await;
    }
    Ok(())
}

/// Returns after the first try. An alert names the `setting` until one has succeeded.
async fn keep_trying<F: Future<Output = Result<()>> + Send>(
    node: &Node,
    setting: String,
    endpoint: Endpoint,
    start: impl Fn(Node, SocketAddr) -> F + Send + Sync + 'static,
) {
    let (served, (untried, tried)) = (node.clone(), oneshot::channel::<()>());
    node.spawn(async move {
        let (mut backoff, mut untried) = (RETRIES, Some(untried));
        loop {
            let outcome = async { start(served.clone(), endpoint.resolve().await?).await }.await;
            if served.alerts().track_about(Fault::CannotAccept, &setting, outcome).is_some() {
                return;
            }
            untried.take();
            sleep(backoff.fail()).await;
        }
    });
    timeout(FIRST_TRY, tried).await.ok();
}
