//! `set`, `send`, `diagnose` and `orders`, and how they choose stations.

pub mod diagnose;
pub mod give;
pub mod list;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use blindmesh_node::orders::Errand;
use blindmesh_node::{Glob, MachineId, Node, Role};
use serde::{Deserialize, Serialize};

use super::Context;
use crate::local::Client;
use crate::settings;

/// How long a command may spend on the network.
#[derive(clap::Args, Clone, Copy, Serialize, Deserialize)]
pub struct Reaching {
    /// How long to wait for archives that do not answer. With 0s, do not touch the network
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = settings::duration)]
    sync_timeout: Duration,
}

impl Reaching {
    /// A gateway's link is metered, so it shows what it has.
    pub(super) fn client(self, context: &Context) -> Result<Client> {
        let client = context.client()?;
        if !self.sync_timeout.is_zero() && context.folder.role()? == Role::Analyst {
            client.go_online()?;
        }
        Ok(client)
    }

    /// Fetches the latest roster and mail, and says whether archives are in reach.
    pub(super) async fn catch_up(self, node: &Node) -> bool {
        let Some(office) = node.office().filter(|_| !self.sync_timeout.is_zero()) else { return false };
        let is_in_reach =
            matches!(tokio::time::timeout(self.sync_timeout, node.exchange()).await, Ok(Ok(())));
        // Even one archive may have news.
        office.settle(Errand::Mail, self.sync_timeout).await;
        is_in_reach
    }
}

/// The gateways that these names, ids and patterns stand for. A word that stands for none is an error, since it is likely mistyped.
pub(super) fn gateways(node: &Node, words: &[String]) -> Result<Vec<MachineId>> {
    gateways_among(node, words, false)
}

/// The same, and perhaps those that are out too, since they may come back.
fn gateways_among(node: &Node, words: &[String], takes_those_out: bool) -> Result<Vec<MachineId>> {
    let (roster, mut chosen) = (node.roster(), BTreeSet::new());
    let members = roster
        .machines()
        .filter(|it| it.role == Role::Gateway && (takes_those_out || roster.member(it.id).is_some()));
    let all = Vec::from_iter(members.map(|it| (it.id, roster.station_of(it.id).name)));
    for word in words {
        let glob = Glob::new(word.trim_end_matches('/'))?;
        let mut matches =
            Vec::from_iter(all.iter().filter(|(_, station)| glob.is_match(station.as_str())).map(|it| it.0));
        if matches.is_empty() {
            let Some(machine) = roster.find(word) else {
                bail!("no station matches {word:?}: see `blindmesh members`")
            };
            ensure!(machine.role == Role::Gateway, "{word} is not a gateway, and only gateways take orders");
            ensure!(roster.member(machine.id).is_some(), "{word} has been removed");
            matches.push(machine.id);
        }
        chosen.extend(matches);
    }
    Ok(chosen.into_iter().collect())
}
