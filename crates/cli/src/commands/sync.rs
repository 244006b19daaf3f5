//! `sync`: the link-up nudge, and the wait for all to be replicated.

use std::io;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use blindmesh_node::{Fault, Node, Role, State, Status};
use serde::{Deserialize, Serialize};

use super::{Context, status};
use crate::local::{Call, Caller, Client};
use crate::output::{self, count};
use crate::settings;

/// The node keeps the timeout itself. This much later, the command gives up on the node.
const GRACE: Duration = Duration::from_secs(5);

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Args {
    /// Give up waiting after this long. A running node goes on trying
    #[arg(long, value_name = "TIME", value_parser = settings::duration)]
    pub timeout: Option<Duration>,
    /// Set by `put --wait`.
    #[arg(skip)]
    #[serde(default)]
    pub follows_write: bool,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let mut client = context.client()?;
        if !context.json {
            let status = client.ask_within(&status::Report, self.reply_timeout())?;
            warn_of_endless_wait(&status)?;
            warn_of_the_dark(&status)?;
        }
        let spinner = output::spinner("Syncing");
        let began = Instant::now();
        let status = client.giving_way(&context.folder, |client| {
            let spent = Duration::from_secs(began.elapsed().as_secs());
            Self { timeout: self.timeout.map(|timeout| timeout.saturating_sub(spent)), ..self }.wait(client)
        })?;
        drop(spinner);
        status::print(&status, context.json)?;
        // A sync does not wait for what can no longer be sent.
        ensure!(
            !status.has_alert(Fault::SavedLost),
            "an object may have rotted on this disk before it was sent, and the rest are replicated: check the disk, \
             and then run `blindmesh write-off`"
        );
        Ok(())
    }

    /// Returns once the node has caught up, and all that it has saved so far is replicated.
    pub fn wait(&self, client: &Client) -> Result<Status> {
        client.go_online()?;
        client.ask_within(self, self.reply_timeout())
    }

    fn reply_timeout(&self) -> Option<Duration> {
        self.timeout.map(|timeout| timeout + GRACE)
    }
}

/// A newcomer's first mesh has no archives, and waiting for three receipts there looks like a hang.
pub fn warn_of_endless_wait(status: &Status) -> io::Result<()> {
    status::too_few_archives(status).map_or(Ok(()), output::remark)
}

/// Three archives could hold a replicated object between them, so an archive waits for one of those.
fn warn_of_the_dark(status: &Status) -> io::Result<()> {
    let is_dark = status.has_alert(Fault::HoldersDark) && status.holders.total >= status.holders.live + 3;
    if status.role != Role::Archive || !is_dark {
        return Ok(());
    }
    output::remark(
        "Three or more archives are dark. This waits until fewer are, or an admin has removed them.",
    )
}

/// A gateway's count of live archives dates from its last sync, and so says nothing of this one.
fn what_is_left(status: &Status) -> String {
    let objects = format!("{} not yet replicated", count(status.objects.unreplicated, "object"));
    if status.role == Role::Gateway {
        return objects;
    }
    format!("{} of {} live and {objects}", status.holders.live, count(status.holders.total as u64, "archive"))
}

impl Call for Args {
    const NAME: &str = "sync";
    type Reply = Status;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let timeout = self.timeout.unwrap_or(Duration::MAX);
        let sync = async {
            if self.follows_write {
                node.replicate().await.map(|()| node.status())
            } else {
                node.sync_and_report().await
            }
        };
        let status = tokio::select! {
            biased;
            synced = sync => synced?,
            () = tokio::time::sleep(timeout) => {
                let status = node.status();
                ensure!(status.state != State::Removed, blindmesh_node::Error::Removed);
                let timeout = humantime::format_duration(timeout);
                bail!("timed out after {timeout}, with {}: see `blindmesh status`", what_is_left(&status));
            }
        };
        caller.output.message(&status).await
    }
}
