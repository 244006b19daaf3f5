//! `upgrade`: rolling a release out, following that, and stopping it.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use blindmesh_frontends::words::some_of;
use blindmesh_node::Node;
use blindmesh_node::upgrade::{GatewayRelease, Overview, Progress, ReleaseFile, RolledOut, UpgradeError};
use serde::{Deserialize, Serialize};

use super::orders::{Reaching, gateways};
use super::{Context, Unhealthy};
use crate::local::{CHUNK_BYTES, Call, Caller};
use crate::output::{self, COMMAND, GOOD, count, number, paint, printable, say, say_json};

const NAMES_SHOWN: usize = 8;

#[derive(clap::Args)]
#[command(
    override_usage = "blindmesh upgrade [OPTIONS] <STATION>... <FILE>\n       blindmesh upgrade --status\n       blindmesh upgrade --stop"
)]
pub struct Args {
    /// Stations, or patterns such as 'river-*', and then the file that `release sign` wrote. '*' takes in gateways that are admitted later
    #[arg(value_name = "STATION|FILE", num_args = 2.., required_unless_present_any = ["status", "stop"])]
    words: Vec<PathBuf>,
    /// How many gateways go first. The rest follow once this laptop has read what each of those saved under the new release. With 0, all go at once
    #[arg(long, value_name = "COUNT", default_value_t = 5, conflicts_with_all = ["status", "stop"])]
    first: usize,
    /// Show who runs what, who went back, and why
    #[arg(long, conflicts_with_all = ["words", "stop"])]
    status: bool,
    /// Stop every admin's rollout. Gateways that are on trial go back, and those that have passed stay
    #[arg(long, conflicts_with = "words")]
    stop: bool,
    #[command(flatten)]
    reaching: Reaching,
}

/// The input of one that rolls a release out is that release's file.
#[derive(Serialize, Deserialize)]
pub struct Upgrade {
    what: What,
    reaching: Reaching,
}

#[derive(Serialize, Deserialize)]
enum What {
    RollOut { stations: Vec<String>, first: usize },
    Stop,
    Show,
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    began: Option<RolledOut>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    stopped: Option<usize>,
    #[serde(flatten)]
    overview: Overview,
    /// Whether three archives have what this laptop has, and it has what they have.
    synced: bool,
    /// Whether a stop was given without the archives' rollouts, so that it may have missed some.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    stop_may_miss: bool,
}

impl Args {
    pub fn run(mut self, context: &Context) -> Result<()> {
        let mut contents = Vec::new();
        let what = match self.words.pop() {
            Some(path) => {
                let read = |file: File| file.take(ReleaseFile::MOST_BYTES).read_to_end(&mut contents);
                File::open(&path)
                    .and_then(read)
                    .with_context(|| format!("cannot read {}", path.display()))?;
                let stations = self.words.iter().map(|it| it.to_string_lossy().into_owned()).collect();
                What::RollOut { stations, first: self.first }
            }
            None if self.stop => What::Stop,
            None => What::Show,
        };
        let client = self.reaching.client(context)?;
        let (sender, replies) = client.converse(&Upgrade { what, reaching: self.reaching })?;
        let spinner = output::spinner("Calling the archives");
        let feeding = sender.feed(move |sender| {
            contents.chunks(CHUNK_BYTES).try_for_each(|chunk| sender.data(chunk))?;
            Ok(sender.end()?)
        });
        let report = feeding.explain(replies.only())?;
        drop(spinner);
        if context.json { say_json(&report) } else { describe(&report, context.folder.role()?.reads()) }?;
        let has_trouble = report.overview.gateways.iter().any(|it| it.state.is_trouble());
        if self.status && has_trouble || report.stop_may_miss { Err(Unhealthy.into()) } else { Ok(()) }
    }
}

fn describe(
    Report { began, stopped, overview, synced, stop_may_miss }: &Report,
    is_laptop: bool,
) -> io::Result<()> {
    match (began, stopped) {
        (Some(RolledOut { serial, gateways, first, dropped }), _) => {
            say!(
                "{} release {serial} to {}.",
                paint(GOOD, "Rolling out"),
                count(*gateways as u64, "gateway")
            )?;
            if !first.is_empty() {
                say!("  First: {}.", some_of(first, NAMES_SHOWN))?;
                say!(
                    "  The rest follow once this laptop has decrypted a new write from each of those. Keep its node running, or sync now and then."
                )?;
            }
            say!("  Follow it with: {}", paint(COMMAND, "blindmesh upgrade --status"))?;
            if *dropped > 0 {
                let dropped = count(*dropped as u64, "other gateway");
                output::remark(format!(
                    "This replaces your last rollout, which had yet to upgrade {dropped}."
                ))?;
            }
        }
        (_, Some(stopped)) if *stop_may_miss => {
            return output::remark(format!(
                "Too few archives have answered. The next `blindmesh sync` stops the {} that this laptop knows of, but any other goes on. Run this again once you have a link.",
                count(*stopped as u64, "rollout")
            ));
        }
        (_, Some(stopped)) => say!(
            "{} {}. Gateways that are on trial go back.",
            paint(GOOD, "Stopped"),
            count(*stopped as u64, "rollout")
        )?,
        _ => show(overview)?,
    }
    match (synced, began.is_some() || stopped.is_some()) {
        (false, true) => output::remark(
            "Three archives are not known to have this yet. It is stored on this laptop, and is sent at the next `blindmesh sync`.",
        ),
        (false, false) if is_laptop => {
            output::remark("Too few archives have answered, so this may be out of date.")
        }
        _ => Ok(()),
    }
}

fn show(overview: &Overview) -> io::Result<()> {
    if overview.release_key.is_none() {
        return say!(
            "Gateways take no upgrade, since the charter names no release key. See {}",
            paint(COMMAND, "blindmesh charter")
        );
    }
    for rollout in &overview.rollouts {
        say!(
            "{} is rolling release {} out to {}.",
            rollout.admin,
            rollout.serial,
            count(rollout.gateways as u64, "gateway")
        )?;
        if !rollout.first.is_empty() {
            say!(
                "  The rest wait until {}'s laptop has read a new write from {}.",
                rollout.admin,
                some_of(&rollout.first, NAMES_SHOWN)
            )?;
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for GatewayRelease { station, release, state, next_release, why, .. } in &overview.gateways {
        groups.entry((*state, *release, *next_release, why)).or_default().push(station.clone());
    }
    let serial = |it: Option<u64>| it.map_or_else(|| "-".to_owned(), |it| it.to_string());
    let row = |((state, release, next, why), stations): ((Progress, _, _, &Option<String>), Vec<String>)| {
        let state = why
            .as_ref()
            .map_or_else(|| state.words().to_owned(), |why| format!("{}: {}", state.words(), printable(why)));
        [number(stations.len() as u64), serial(release), serial(next), state, some_of(&stations, NAMES_SHOWN)]
    };
    output::table(
        ["GATEWAYS", "RELEASE", "NEXT", "STATE", "STATIONS"],
        &Vec::from_iter(groups.into_iter().map(row)),
    )
}

impl Call for Upgrade {
    const NAME: &str = "upgrade";
    type Reply = Report;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let (relay, mut contents) = (node.relay().filter(|_| node.role().reads()), Vec::new());
        while let Some(bytes) = caller.input.data().await? {
            ensure!(
                (contents.len() + bytes.len()) as u64 <= ReleaseFile::MOST_BYTES,
                UpgradeError::NotARelease
            );
            // A gateway has not the memory for it, and is about to say no.
            contents.extend_from_slice(if relay.is_some() { bytes } else { &[] });
        }
        let is_in_reach = relay.is_some() && self.reaching.catch_up(node).await;
        let mut synced = match relay {
            Some(relay) if is_in_reach => relay.catch_up().await,
            _ => false,
        };
        let office = || relay.context("only an admin can do that: run this on an admin's laptop");
        let (began, stopped) = match self.what {
            What::Show => (None, None),
            What::Stop => (None, Some(office()?.stop().await?)),
            What::RollOut { stations, first } => {
                let (office, file) = (office()?, ReleaseFile::parse(node.mesh(), &contents.into())?);
                let named = Some(gateways(node, &stations)?).filter(|_| stations.iter().all(|it| it != "*"));
                (Some(office.roll_out(file, named, first).await?), None)
            }
        };
        let stop_may_miss = stopped.is_some() && !synced;
        if began.is_some() || stopped.is_some() {
            synced = is_in_reach && office()?.settle().await;
        }
        caller
            .output
            .message(&Report {
                began,
                stopped,
                overview: node.review_releases().await,
                synced,
                stop_may_miss,
            })
            .await
    }
}
