//! `close`: a gateway's last word, that it has sent all that it saved and will save no more.

use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::{Fault, Looked, Node, Role};
use serde::{Deserialize, Serialize};

use super::Context;
use super::sync::{self, Synced};
use crate::local::{Call, Caller, Client};
use crate::output::{count, say, say_json};
use crate::settings;

/// A logger may write between a sync and the closing.
const TRIES: usize = 5;
const UNFINISHED: &str = "a watched file is still being written, or its last row is unended. Stop its logger, and close again once \
                          `watch-finished-after` has passed";

#[derive(clap::Args)]
pub struct Args {
    /// Let it save again
    #[arg(long)]
    undo: bool,
    /// Do not sync. The next `export` takes the word to the office
    #[arg(long)]
    offline: bool,
    /// Give up each sync after this long
    #[arg(long, value_name = "TIME", value_parser = settings::duration)]
    timeout: Option<Duration>,
}

/// It has what came of a look at the watched folders, unless it is to make one. Replies with how many objects keep it from closing.
#[derive(Serialize, Deserialize)]
pub struct Close(Option<Looked>);

#[derive(Serialize, Deserialize)]
pub struct Reopen {
    offline: bool,
    timeout: Option<Duration>,
}

#[derive(Serialize)]
struct Printed {
    closed: bool,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        ensure!(context.folder.profile()?.role == Role::Gateway, "only a gateway can be closed");
        let client = context.client()?;
        if self.undo {
            if !self.offline {
                client.go_online()?;
            }
            client.ask(&Reopen { offline: self.offline, timeout: self.timeout })?;
        } else {
            self.close(&client)?;
        }
        let next =
            if self.offline { " Give a courier an `export`, so that the office hears of that." } else { "" };
        match self.undo {
            _ if context.json => say_json(&Printed { closed: !self.undo })?,
            true => say!("This gateway saves again.{next}")?,
            false => say!("This gateway has sent all that it saved, and saves no more.{next}")?,
        }
        Ok(())
    }

    fn close(&self, client: &Client) -> Result<()> {
        let sync = || -> Result<Option<Synced>> {
            let args = sync::Args { timeout: self.timeout, ..Default::default() };
            (!self.offline).then(|| args.wait(client)).transpose()
        };
        let mut waiting = 0;
        for _ in 0..TRIES {
            let synced = sync()?;
            sync::expect_nothing_left(synced.iter().flat_map(left_by))?;
            waiting = client.ask(&Close(synced.map(|it| it.looked)))?;
            if waiting == 0 {
                break;
            }
        }
        sync::expect_nothing_left((waiting > 0).then(|| {
            let objects = count(waiting, "unsent object");
            format!("not closed: this machine has {objects}. A courier can collect what is held back, with `blindmesh export`")
        }))?;
        sync::expect_nothing_left(sync()?.iter().flat_map(left_by))
    }
}

fn left_by(synced: &Synced) -> impl Iterator<Item = String> {
    let orphans = (synced.bereft > 0).then(|| sync::explain_orphans(synced.bereft));
    let unannounced = sync::explain_owed(&synced.confirmed);
    orphans.into_iter().chain(unannounced).chain(sync::losses_of(&synced.confirmed))
}

impl Call for Close {
    const NAME: &str = "close";
    type Reply = u64;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        if !node.status().has_alert(Fault::Closed) {
            let looked = match self.0 {
                Some(looked) => looked,
                None => node.saver()?.looks().ask().ended().await,
            };
            sync::expect_nothing_left(left_outside_the_outbox(node, &looked).await)?;
        }
        caller.output.message(&node.close_card().await?).await
    }
}

impl Call for Reopen {
    const NAME: &str = "reopen";
    type Reply = ();

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let reopened =
            tokio::time::timeout(self.timeout.unwrap_or(Duration::MAX), node.reopen_card(self.offline));
        reopened
            .await
            .context("timed out before an archive had heard of it, so this gateway stays closed")??;
        caller.output.message(&()).await
    }
}

/// What else would be lost with this card. It asks no archive, so it holds with `--offline` too.
async fn left_outside_the_outbox(node: &Node, looked: &Looked) -> Vec<String> {
    let is_unfinished =
        matches!(*looked, Looked::Saved { unended, changing, .. } if unended > 0 || changing > 0);
    let orphans = node.orphans(false).await.len() as u64;
    let left = [
        sync::unseen_by(looked, "close"),
        is_unfinished.then(|| UNFINISHED.to_owned()),
        node.status().has_alert(Fault::SavedLost).then(|| sync::ROTTED.to_owned()),
        (orphans > 0).then(|| sync::explain_orphans(orphans)),
    ];
    left.into_iter().flatten().chain(sync::losses_of(&node.confirmed())).collect()
}
