//! `set`, `send`, and `orders --cancel`.

use std::fs::File;
use std::io::Read;
use std::path::{MAIN_SEPARATOR, PathBuf};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use blindmesh_frontends::words::some_of;
use blindmesh_node::orders::{Errand, Given, MAX_FILE_BYTES, OrderError, Setting, check_file_name};
use blindmesh_node::{Node, is_key_file};
use serde::{Deserialize, Serialize};

use super::{Reaching, gateways};
use crate::commands::{Context, usage};
use crate::local::{CHUNK_BYTES, Call, Caller};
use crate::output::{self, COMMAND, GOOD, count, paint, say, say_json};
use crate::settings;

const NAMES_SHOWN: usize = 5;
const KEYS: &str = "\
The settings that an order can change, as `blindmesh run --help` describes them:
  monthly-budget=SIZE|none
  sync-interval=TIME         from 1s to 1h
  watch-gather-for=TIME      up to 24h
  watch-interval=TIME        from 100ms; it never lengthens the gateway's own
  watch-logs=PATTERN|none    added to the gateway's own
  priority-high=PATTERN|none, and so priority-normal, priority-low and hold-back; give the key once for each pattern
KEY=default goes back to the gateway's own setting.

For example: blindmesh set 'river-*' watch-gather-for=0s monthly-budget=2GB --for 3d";

#[derive(clap::Args)]
#[command(override_usage = "blindmesh set [OPTIONS] <STATION>... <KEY=VALUE>...", after_help = KEYS)]
pub struct Set {
    /// Stations, or patterns such as 'river-*', and then the settings
    #[arg(value_name = "STATION|KEY=VALUE", required = true)]
    words: Vec<String>,
    /// Only for this long from now, such as 3d. What held before then holds again
    #[arg(long = "for", value_name = "TIME", value_parser = settings::duration)]
    lasting: Option<Duration>,
    #[command(flatten)]
    reaching: Reaching,
}

#[derive(clap::Args)]
pub struct Send {
    /// Stations, or patterns such as 'river-*'
    #[arg(value_name = "STATION", required = true)]
    stations: Vec<String>,
    /// The file, of up to 64 MiB. It arrives in each gateway's inbox, under the last part of its name
    file: PathBuf,
    #[command(flatten)]
    reaching: Reaching,
}

/// The input of one that sends a file is that file's bytes.
#[derive(Serialize, Deserialize)]
pub struct Give {
    pub(super) stations: Vec<String>,
    pub(super) what: What,
    pub(super) reaching: Reaching,
}

#[derive(Serialize, Deserialize)]
pub(super) enum What {
    Set(Vec<Setting>, Option<Duration>),
    Send(String),
    Cancel(String),
}

#[derive(Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    given: Given,
    /// Whether three archives have it.
    synced: bool,
}

impl Set {
    pub fn run(self, context: &Context) -> Result<()> {
        let (settings, stations): (Vec<_>, Vec<_>) =
            self.words.into_iter().partition(|word| word.contains('='));
        if settings.is_empty() || stations.is_empty() {
            return Err(usage(
                "give at least one station and one KEY=VALUE, such as: blindmesh set '*' monthly-budget=2GB",
            ));
        }
        if self.lasting.is_some_and(|it| it.as_secs() == 0) {
            return Err(usage("--for takes at least 1s"));
        }
        let settings =
            Setting::parse_all(settings.iter().map(String::as_str)).map_err(|problem| usage(&problem))?;
        Give { stations, what: What::Set(settings, self.lasting), reaching: self.reaching }
            .run(context, Vec::new())
    }
}

impl Send {
    pub fn run(self, context: &Context) -> Result<()> {
        let name = self.file.file_name().and_then(|it| it.to_str()).unwrap_or_default().to_owned();
        check_file_name(&name).map_err(|problem| usage(&format!("{}: {problem}", self.file.display())))?;
        let read = || {
            // The node looks for its own keys in the bytes, but cannot know another machine's, or a locked one.
            let whole_name =
                std::fs::canonicalize(&self.file)?.to_string_lossy().replace(MAIN_SEPARATOR, "/");
            ensure!(
                !is_key_file(&whole_name),
                "it is a machine's secret key, and every analyst can read what is sent"
            );
            let (file, mut contents) = (File::open(&self.file)?, Vec::new());
            ensure!(
                !file.metadata()?.is_dir(),
                "it is a folder: send its files one by one, or a tar file of them"
            );
            file.take(MAX_FILE_BYTES + 1).read_to_end(&mut contents)?;
            ensure!(contents.len() as u64 <= MAX_FILE_BYTES, OrderError::TooLarge);
            Ok(contents)
        };
        let contents = read().with_context(|| format!("cannot send {}", self.file.display()))?;
        Give { stations: self.stations, what: What::Send(name), reaching: self.reaching }
            .run(context, contents)
    }
}

impl Give {
    pub(super) fn run(self, context: &Context, contents: Vec<u8>) -> Result<()> {
        let client = self.reaching.client(context)?;
        let (sender, replies) = client.converse(&self)?;
        let spinner = output::spinner("Sending");
        let feeding = sender.feed(move |sender| {
            contents.chunks(CHUNK_BYTES).try_for_each(|chunk| sender.data(chunk))?;
            Ok(sender.end()?)
        });
        let report = feeding.explain(replies.only())?;
        drop(spinner);
        if context.json {
            return Ok(say_json(&report)?);
        }
        let Report { given: Given { order, stations, awaiting_key }, synced } = report;
        let done = paint(GOOD, if matches!(self.what, What::Cancel(_)) { "Cancelled" } else { "Gave" });
        say!(
            "{done} order {order}, to {}: {}.",
            count(stations.len() as u64, "station"),
            some_of(&stations, NAMES_SHOWN)
        )?;
        say!(
            "  Each gateway gets it when it is next in touch. Follow it with: {}",
            paint(COMMAND, "blindmesh orders")
        )?;
        if !awaiting_key.is_empty() {
            output::remark(format!(
                "No key for orders has come yet from {}. Once such a gateway has checked in, this laptop has to sync for the order to go.",
                some_of(&awaiting_key, NAMES_SHOWN)
            ))?;
        }
        if !synced {
            output::remark(
                "Three archives are not known to have this yet. It is stored on this laptop, and is sent at the next `blindmesh sync`.",
            )?;
        }
        Ok(())
    }
}

impl Call for Give {
    const NAME: &str = "give-order";
    type Reply = Report;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let mut contents = Vec::new();
        while let Some(bytes) = caller.input.data().await? {
            ensure!((contents.len() + bytes.len()) as u64 <= MAX_FILE_BYTES, OrderError::TooLarge);
            // A gateway has not the memory for it, and is about to say no.
            contents.extend_from_slice(if node.office().is_some() { bytes } else { &[] });
        }
        let office = node.office().context("a gateway gives no orders: run this on an admin's laptop")?;
        let is_in_reach = node.role() == blindmesh_node::Role::Analyst && self.reaching.catch_up(node).await;
        office.expect_admin()?;
        let gateways = match self.what {
            What::Cancel(_) => super::gateways_among(node, &self.stations, true)?,
            _ => gateways(node, &self.stations)?,
        };
        let given = match self.what {
            What::Set(settings, lasting) => office.set(gateways, settings, lasting).await?,
            What::Send(name) => office.send(gateways, name, contents).await?,
            What::Cancel(label) => office.cancel(gateways, &label).await?,
        };
        let synced = is_in_reach && office.settle(Errand::Uploads, self.reaching.sync_timeout).await;
        caller.output.message(&Report { given, synced }).await
    }
}
