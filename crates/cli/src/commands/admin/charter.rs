//! `charter`: what only the recovery phrase can allow.

use std::io;
use std::path::PathBuf;

use anyhow::Result;
use blindmesh_node::admin::RecoveryKey;
use blindmesh_node::{MachineId, MeshId, Node};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::recover::read_phrase;
use super::{Facts, Report, Syncing};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{COMMAND, GOOD, paint, say};

#[derive(clap::Args)]
#[command(
    after_help = "With neither --release-key nor --least-serial, it shows the charter, and needs no phrase."
)]
pub struct Args {
    /// The key that may sign releases for gateways, as `release key` prints it, or `none`
    #[arg(long, value_name = "KEY", value_parser = key)]
    release_key: Option<Key>,
    /// Upgrade no gateway to a release with a lower serial
    #[arg(long, value_name = "SERIAL")]
    least_serial: Option<u64>,
    /// A file that holds the 24 words [default: ask, or read standard input]
    #[arg(long, value_name = "FILE")]
    phrase_file: Option<PathBuf>,
    #[command(flatten)]
    syncing: Syncing,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Key {
    id: Option<MachineId>,
}

/// With no phrase, it changes nothing.
#[derive(Serialize, Deserialize)]
pub struct Amend {
    phrase: Option<Zeroizing<String>>,
    release_key: Option<Key>,
    least_serial: Option<u64>,
    syncing: Syncing,
}

#[derive(Serialize, Deserialize)]
pub struct Charter {
    mesh: MeshId,
    release_key: Option<MachineId>,
    least_serial: u64,
}

fn key(text: &str) -> Result<Key, &'static str> {
    let id = (text != "none").then(|| text.parse()).transpose();
    id.map(|id| Key { id }).or(Err("give all 64 hexadecimal digits, or `none`"))
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { release_key, least_serial, syncing, .. } = self;
        let is_change = release_key.is_some() || least_serial.is_some();
        let phrase = is_change.then(|| read_phrase(self.phrase_file.as_deref())).transpose()?;
        let report = syncing.client(context)?.ask(&Amend { phrase, release_key, least_serial, syncing })?;
        if !is_change && !context.json {
            return Ok(describe(&report.what)?);
        }
        report.print(context, |charter| {
            say!("{} the charter.", paint(GOOD, "Signed")).and_then(|()| describe(charter))
        })
    }
}

fn describe(Charter { mesh, release_key, least_serial }: &Charter) -> io::Result<()> {
    match release_key {
        Some(key) if *least_serial > 0 => {
            say!("Gateways take releases from {least_serial} on, if this key has signed them: {key}")
        }
        Some(key) => say!("Gateways take releases that this key has signed: {key}"),
        None => {
            say!("Gateways take no upgrade, since the charter names no release key.")?;
            let command = format!("blindmesh release key release.key --mesh {mesh}");
            say!("Make one on a machine that is no admin's: {}", paint(COMMAND, command))
        }
    }
}

impl Call for Amend {
    const NAME: &str = "charter";
    type Reply = Report<Charter>;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let recovery = self.phrase.as_ref().map(|it| RecoveryKey::from_phrase(it)).transpose()?;
        let change = self.syncing.begin(node, Facts::Fresh).await;
        if let Some(recovery) = &recovery {
            let mut charter = node.roster().charter();
            charter.release_key = self.release_key.map_or(charter.release_key, |key| key.id);
            charter.least_serial = self.least_serial.unwrap_or(charter.least_serial);
            node.admin().sign_charter(recovery, charter).await?;
        }
        let blindmesh_roster::Charter { release_key, least_serial } = node.roster().charter();
        output.message(&change.deliver(Charter { mesh: node.mesh(), release_key, least_serial }).await).await
    }
}
