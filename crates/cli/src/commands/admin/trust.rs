//! `vouch`, and the flags that say how much of a machine's log to trust.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context as _, Result};
use blindmesh_node::admin::{Cutoff, Tally};
use blindmesh_node::{Node, ObjectId};
use serde::{Deserialize, Serialize};

use super::{Patience, Report};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{GOOD, count, number, paint, say};

#[derive(clap::Args, Serialize, Deserialize)]
#[group(multiple = false)]
pub struct CutoffFlags {
    /// Trust only what it saved before this, by its own clock: 2027-01-04T09:30:00Z, or 3d for three days ago
    #[arg(long, value_name = "TIME", value_parser = moment_ns)]
    trust_before: Option<u64>,
    /// Trust only this object, and what it published up to it. No false clock gets past this
    #[arg(long, value_name = "ID")]
    trust_through: Option<ObjectId>,
    /// Trust nothing that it wrote
    #[arg(long)]
    trust_nothing: bool,
}

#[derive(clap::Args, Serialize, Deserialize)]
#[command(mut_arg("trust_nothing", |flag| flag.hide(true)))]
pub struct Vouch {
    /// The machine that is out
    #[arg(value_name = "NAME|ID")]
    machine: String,
    #[command(flatten)]
    cutoff: CutoffFlags,
    #[command(flatten)]
    patience: Patience,
}

impl CutoffFlags {
    pub fn cutoff(&self) -> Cutoff {
        let before = self.trust_before.map(|time_ns| Cutoff::Before { time_ns });
        let nothing = self.trust_nothing.then_some(Cutoff::Nothing);
        before.or(self.trust_through.map(Cutoff::Through)).or(nothing).unwrap_or_default()
    }
}

impl Vouch {
    pub fn run(self, context: &Context) -> Result<()> {
        self.patience.client(context)?.ask(&self)?.print(context, |Tally { name, trusted, suspect }| {
            let (trusted, suspect) = (count(*trusted, "object"), number(*suspect));
            say!("{} for {name}: {trusted} trusted, {suspect} still suspect.", paint(GOOD, "Vouched"))
        })
    }
}

impl Call for Vouch {
    const NAME: &str = "vouch";
    type Reply = Report<Tally>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        // No sync first: the operator vouches for what they could look at, not for what arrives now.
        let tally = node.vouch(&self.machine, self.cutoff.cutoff()).await?;
        caller.output.message(&self.patience.deliver(node, true, tally).await).await
    }
}

fn moment_ns(text: &str) -> Result<u64> {
    let ago = || SystemTime::now().checked_sub(humantime::parse_duration(text).ok()?);
    let moment = humantime::parse_rfc3339_weak(text).ok().or_else(ago);
    let since_1970 = moment.and_then(|moment| moment.duration_since(UNIX_EPOCH).ok());
    let time_ns = since_1970.and_then(|since| since.as_nanos().try_into().ok());
    time_ns.context("give a time in UTC, such as 2027-01-04T09:30:00Z, or an age, such as 3d")
}
