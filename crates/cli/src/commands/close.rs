//! `close`: a gateway's last word, that it has sent all that it saved and will save no more.

use std::time::Duration;

use anyhow::{Result, ensure};
use blindmesh_node::{Fault, Looked, Node, Role};
use serde::{Deserialize, Serialize};

use super::{Context, sync};
use crate::local::{Call, Caller};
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

/// Replies with how many objects keep it from closing.
#[derive(Serialize, Deserialize)]
pub struct SetClosed(bool);

#[derive(Serialize)]
struct Printed {
    closed: bool,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        ensure!(context.folder.profile()?.role == Role::Gateway, "only a gateway can be closed");
        let client = context.client()?;
        let sync = || -> Result<()> {
            if self.offline {
                return Ok(());
            }
            let synced = sync::Args { timeout: self.timeout, ..Default::default() }.wait(&client)?;
            let orphans = (synced.bereft > 0).then(|| sync::explain_orphans(synced.bereft));
            let unannounced = synced.confirmed.owed().map(|_| sync::UNANNOUNCED.to_owned());
            let left = [orphans, unannounced].into_iter().flatten().chain(sync::losses_of(&synced.confirmed));
            sync::expect_nothing_left(left.filter(|_| !self.undo))
        };
        let mut waiting = 0;
        for _ in 0..TRIES {
            if !self.undo {
                sync()?;
            }
            waiting = client.ask(&SetClosed(!self.undo))?;
            if waiting == 0 {
                break;
            }
        }
        sync::expect_nothing_left((waiting > 0).then(|| {
            let objects = count(waiting, "unsent object");
            format!("not closed: this machine has {objects}. A courier can collect what is held back, with `blindmesh export`")
        }))?;
        sync()?;
        let next =
            if self.offline { " Give a courier an `export`, so that the office hears of that." } else { "" };
        match self.undo {
            _ if context.json => say_json(&Printed { closed: !self.undo })?,
            true => say!("This gateway saves again.{next}")?,
            false => say!("This gateway has sent all that it saved, and saves no more.{next}")?,
        }
        Ok(())
    }
}

impl Call for SetClosed {
    const NAME: &str = "set-closed";
    type Reply = u64;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        if self.0 && !node.status().has_alert(Fault::Closed) {
            sync::expect_nothing_left(left_outside_the_outbox(node).await)?;
        }
        caller.output.message(&node.set_closed(self.0).await?).await
    }
}

/// What else would be lost with this card. It asks no archive, so it holds with `--offline` too.
async fn left_outside_the_outbox(node: &Node) -> Vec<String> {
    let looked = match node.saver() {
        Ok(saver) => saver.looks().ask().ended().await,
        Err(_) => Looked::NoFolder,
    };
    let is_unfinished = matches!(looked, Looked::Saved { unended, changing, .. } if unended > 0 || changing > 0);
    let orphans = node.orphans(false).await.len() as u64;
    let left = [
        sync::unseen_by(&looked, "close"),
        is_unfinished.then(|| UNFINISHED.to_owned()),
        node.status().has_alert(Fault::SavedLost).then(|| sync::ROTTED.to_owned()),
        (orphans > 0).then(|| sync::explain_orphans(orphans)),
    ];
    left.into_iter().flatten().chain(sync::losses_of(&node.confirmed())).collect()
}
