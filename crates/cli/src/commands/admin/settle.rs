//! `settle`: ending a warning that an admin has looked into, and hiding nothing.

use anyhow::Result;
use blindmesh_node::{Node, ObjectId};
use serde::{Deserialize, Serialize};

use super::{Facts, Report, Syncing};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{GOOD, paint, say};

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Settle {
    /// The versions that the warnings name. They stay listed and readable
    #[arg(value_name = "ID", required = true)]
    versions: Vec<ObjectId>,
    /// Have reads warn of them again
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Serialize, Deserialize)]
pub struct Changed {
    ids: Vec<ObjectId>,
    settled: bool,
}

impl Settle {
    pub fn run(self, context: &Context) -> Result<()> {
        self.syncing.client(context)?.ask(&self)?.print(context, |Changed { ids, settled }| {
            let done = if *settled { "Settled" } else { "Unsettled" };
            ids.iter().try_for_each(|id| say!("{} {id}", paint(GOOD, done)))
        })
    }
}

impl Call for Settle {
    const NAME: &str = "settle";
    type Reply = Report<Changed>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let change = self.syncing.begin(node, Facts::Fresh).await;
        node.admin().settle(&self.versions, self.undo).await?;
        let changed = Changed { ids: self.versions, settled: !self.undo };
        caller.output.message(&change.deliver(changed).await).await
    }
}
