//! `settle`: ending a warning that an admin has looked into, and hiding nothing.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use blindmesh_node::{Fold, Node, ObjectId, Want};
use serde::{Deserialize, Serialize};

use super::{Facts, Report, Syncing};
use crate::commands::{Context, usage};
use crate::local::{Call, Caller};
use crate::output::{GOOD, paint, printable, say};
use crate::selection::{Period, Selection, has_wildcards};

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Settle {
    /// The ids that the warnings name. Or a name or a glob, such as '*/latest.jpg', whose earlier files may stay out of listings
    #[arg(value_name = "ID|PATTERN", required = true)]
    targets: Vec<String>,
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
    /// Those that the patterns have found.
    names: Vec<String>,
}

impl Settle {
    pub fn run(self, context: &Context) -> Result<()> {
        if let Some(odd) = self.targets.iter().find(|it| !is_a_pattern(it) && it.parse::<ObjectId>().is_err())
        {
            return Err(usage(&format!(
                "{odd:?} is neither an id of 64 hex digits, nor a name such as gauge-7/latest.jpg"
            )));
        }
        self.syncing.client(context)?.ask(&self)?.print(context, |Changed { ids, settled, names }| {
            let done = paint(GOOD, if *settled { "Settled" } else { "Unsettled" });
            names.iter().try_for_each(|name| say!("{done} {}", printable(name)))?;
            ids.iter().skip(names.len()).try_for_each(|id| say!("{done} {id}"))
        })
    }
}

fn is_a_pattern(target: &str) -> bool {
    target.contains('/') || has_wildcards(target)
}

/// A name with no wildcards means that one name, or all in that folder, so that `level.csv` does not settle `level.csv.1`.
async fn folds_matching(pattern: &str, node: &Node) -> Result<Vec<Fold>> {
    let mut selection = Selection::new(pattern, Period::ALL_TIME)?;
    let (reader, doubts) =
        selection.check(&node.reader()?, |prefix| Want::Listing { prefix, since_ns: None }).await?;
    let mut folds = Vec::new();
    for prefix in selection.prefixes(&reader) {
        folds.extend(reader.folds(&prefix).await?);
    }
    let folder = format!("{}/", pattern.trim_end_matches('/'));
    let is_meant = |name: &str| has_wildcards(pattern) || name == pattern || name.starts_with(&folder);
    folds.retain(|it| selection.has_name(&it.name) && is_meant(&it.name));
    if folds.is_empty() {
        reader.demand().accept_absence(pattern, &doubts)?;
        bail!("no name that matches {pattern:?} has overwritten files to settle: see `blindmesh ls`");
    }
    Ok(folds)
}

impl Call for Settle {
    const NAME: &str = "settle";
    type Reply = Report<Changed>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let change = self.syncing.begin(node, Facts::Fresh).await;
        let mut folds = BTreeSet::new();
        for pattern in self.targets.iter().filter(|it| is_a_pattern(it)) {
            folds.extend(folds_matching(pattern, node).await?);
        }
        let (names, mut ids): (_, Vec<_>) = folds.into_iter().map(|it| (it.name, it.id)).unzip();
        ids.extend(self.targets.iter().filter_map(|it| it.parse::<ObjectId>().ok()));
        node.admin().settle(&ids, self.undo).await?;
        let changed = Changed { ids, settled: !self.undo, names };
        caller.output.message(&change.deliver(changed).await).await
    }
}
