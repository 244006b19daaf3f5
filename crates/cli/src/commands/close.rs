//! `close`: a gateway's last word, that it has sent all that it saved and will save no more.

use std::time::Duration;

use anyhow::{Result, ensure};
use blindmesh_node::{Node, Role};
use serde::{Deserialize, Serialize};

use super::{Context, sync};
use crate::local::{Call, Caller};
use crate::output::{count, say, say_json};
use crate::settings;

/// A logger may write between a sync and the closing.
const TRIES: usize = 5;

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
            sync::expect_nothing_left(
                synced.confirmed.owed().map(|_| sync::UNANNOUNCED.to_owned()).filter(|_| !self.undo),
            )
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
        caller.output.message(&node.set_closed(self.0).await?).await
    }
}
