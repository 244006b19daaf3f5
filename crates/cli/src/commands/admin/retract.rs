//! `retract`: hiding a wrong object from reads by name.

use anyhow::Result;
use blindmesh_node::{Node, ObjectId};
use serde::{Deserialize, Serialize};

use super::{Facts, Report, Syncing};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{COMMAND, GOOD, count, paint, say};

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Retract {
    /// The objects. A name means its latest version, and the one before then takes its place. Of a watched
    /// file that grew, it means all of that file, even rows still to come. A name needs the archives in reach.
    /// The id of a suspect version means all its suspect rows
    #[arg(value_name = "ID|NAME", required_unless_present = "dismiss")]
    objects: Vec<String>,
    /// Bring retracted objects back, or accept those that a removed admin had retracted
    #[arg(long)]
    undo: bool,
    /// Hide their later versions too, and any file that went as a change to one. Without this, those are only listed
    #[arg(long, conflicts_with_all = ["undo", "dismiss"])]
    with_later: bool,
    /// Does nothing, since later versions stay unless they are named
    #[arg(long, hide = true, conflicts_with = "with_later")]
    keep_later: bool,
    /// Decide that all which this removed admin retracted, brought back or chose not to trust was a thief's doing, so that reads stop warning of it
    #[arg(long, value_name = "ADMIN", conflicts_with_all = ["objects", "undo"])]
    dismiss: Option<String>,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Serialize, Deserialize)]
pub struct Changed {
    ids: Vec<ObjectId>,
    retracted: bool,
}

impl Retract {
    pub fn run(self, context: &Context) -> Result<()> {
        self.syncing.client(context)?.ask(&self)?.print(context, |Changed { ids, retracted }| {
            if let Some(admin) = &self.dismiss {
                let objects = count(ids.len() as u64, "object");
                return say!(
                    "{} what {admin} said of {objects}. Reads no longer warn of it.",
                    paint(GOOD, "Dismissed")
                );
            }
            for id in ids {
                say!("{} {id}", paint(GOOD, if *retracted { "Retracted" } else { "Restored" }))?;
            }
            if *retracted {
                say!(
                    "The data is kept, and can still be read by its id. To undo this, run {}",
                    paint(COMMAND, "blindmesh retract --undo ID")
                )?;
            }
            Ok(())
        })
    }
}

impl Call for Retract {
    const NAME: &str = "retract";
    type Reply = Report<Changed>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        // To dismiss is to decide against all that the operator has been warned of.
        let facts = if self.dismiss.is_some() { Facts::AsShown } else { Facts::Fresh };
        let change = self.syncing.begin(node, facts).await;
        let (ids, retracted) = if let Some(admin) = &self.dismiss {
            (node.admin().dismiss(admin).await?, false)
        } else if self.undo {
            (node.admin().restore(&self.objects).await?, false)
        } else {
            let retraction = node.admin().plan_retraction(&self.objects, &mut caller.output).await?;
            for (name, objects) in retraction.later.iter().filter(|_| !self.with_later) {
                let Some(latest) = objects.last() else { continue };
                let warning = format!(
                    "{name} is still shown: it has {} that may repeat what is retracted, the latest being {}. \
                     To hide all such, run this again by id with --with-later.",
                    count(objects.len() as u64, "later save"),
                    latest.id
                );
                caller.output.warn(&warning).await?;
            }
            for name in &retraction.branches {
                let warning = format!(
                    "{name} is hidden too, since it is the same file, with rows that another card added. \
                     To keep those, undo this, and retract only the wrong rows by their ids."
                );
                caller.output.warn(&warning).await?;
            }
            (node.admin().retract(retraction, self.with_later).await?, true)
        };
        let report = change.deliver(Changed { ids, retracted }).await;
        caller.output.message(&report).await
    }
}
