//! `stations`, `expect` and `test-notify`: whose data has stopped, and who is told.

use std::time::Duration;

use anyhow::{Result, ensure};
use blindmesh_frontends::monitor::{self, Expectation, Flow, Monitor, StationView, unix_now};
use blindmesh_frontends::words::{ago_s, in_order, span_s};
use blindmesh_node::{Node, Role};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::sync::Mutex;

use super::Context;
use crate::local::{Call, Caller};
use crate::output::{self, BAD, DIM, GOOD, WARN, paint, printable, remark, say, say_json};
use crate::settings;

#[derive(clap::Args)]
#[command(after_help = "This applies only on this machine. Repeat it on each one that sends you messages.")]
pub struct Expect {
    /// The stations, as `stations` lists them
    #[arg(required = true, value_name = "STATION")]
    stations: Vec<String>,
    #[command(flatten)]
    what: What,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct What {
    /// They are overdue after this long with no data
    #[arg(long, value_name = "TIME", value_parser = limit_s)]
    within: Option<u64>,
    /// They rest, as for the winter, until a date such as 2027-04-01, or for a time such as 90d
    #[arg(long, value_name = "DATE", value_parser = future_time)]
    nothing_until: Option<u64>,
    /// Undo both: they are overdue after twice their usual silence
    #[arg(long)]
    as_usual: bool,
}

/// Lists the stations; or changes what is expected of some, and lists those.
#[derive(Serialize, Deserialize)]
pub struct Stations(Option<(Vec<String>, Expectation)>);

#[derive(Serialize, Deserialize)]
pub struct Listing {
    stations: Vec<StationView>,
    is_watching: bool,
}

#[derive(Serialize, Deserialize)]
pub struct TestNotify;

pub fn stations(context: &Context) -> Result<()> {
    print(context.client()?.ask(&Stations(None))?, context.json)
}

impl Expect {
    pub fn run(self, context: &Context) -> Result<()> {
        let expectation = match self.what {
            What { within: Some(limit_s), .. } => Expectation::Within(limit_s),
            What { nothing_until: Some(time), .. } => Expectation::NothingUntil(time),
            _ => Expectation::AsUsual,
        };
        print(context.client()?.ask(&Stations(Some((self.stations, expectation))))?, context.json)
    }
}

pub fn test_notify(context: &Context) -> Result<()> {
    let client = context.client()?;
    ensure!(client.is_running(), "only a running node sends messages: start it with `blindmesh run`");
    client.ask(&TestNotify)?;
    if context.json {
        return Ok(say_json(&json!({"delivered": true}))?);
    }
    Ok(say!("The test message was delivered. Check that it has reached a person.")?)
}

fn print(Listing { mut stations, is_watching }: Listing, json: bool) -> Result<()> {
    if !is_watching {
        remark(
            "This machine is not watching the stations, so it may show \"none seen\" for one that has sent data. \
             Ask a laptop on which `blindmesh run` is going, or an archive with `notify` or `http` in its config.toml. \
             `blindmesh ls` shows what data there is.",
        )?;
    }
    stations.sort_by(|a, b| a.state.cmp(&b.state).then_with(|| in_order(&a.station, &b.station)));
    if json {
        return Ok(stations.iter().try_for_each(say_json)?);
    }
    let rows: Vec<_> = stations.iter().map(row).collect();
    Ok(output::table(["STATION", "STATE", "LAST DATA", "OVERDUE AFTER", "LAST CHECK-IN"], &rows)?)
}

fn row(view: &StationView) -> [String; 5] {
    let style = match view.state {
        Flow::Overdue => BAD,
        Flow::NoDataYet => WARN,
        Flow::NotKnown | Flow::Resting => DIM,
        Flow::Sending => GOOD,
    };
    let set = if view.limit_is_set { " (set)" } else { "" };
    [
        printable(&view.station),
        paint(style, view.state_in_words()).to_string(),
        view.last_data(),
        format!("{}{set}", span_s(view.limit_s)),
        ago_s(view.contact_ago_s),
    ]
}

fn limit_s(text: &str) -> Result<u64> {
    let limit_s = settings::duration(text)?.as_secs();
    ensure!(limit_s > 0, "no station can keep a limit of less than a second");
    Ok(limit_s)
}

fn future_time(text: &str) -> Result<u64> {
    const END_OF_9999_S: u64 = 253_402_300_799;
    let time = crate::selection::moment_ahead_s(text, Duration::ZERO, END_OF_9999_S)?;
    ensure!(time > unix_now(), "that has passed already; to end a rest, use --as-usual");
    Ok(time)
}

impl Call for Stations {
    const NAME: &str = "stations";
    type Reply = Listing;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        ensure!(
            node.role() != Role::Gateway,
            "a gateway knows nothing of stations: ask an archive or an analyst"
        );
        // Where none is running, each call has a monitor of its own, and would save over another's change.
        static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());
        let turn = ONE_AT_A_TIME.lock().await;
        let monitor = match &caller.monitor() {
            Some(running) => running.clone(),
            None => Monitor::open(node).await,
        };
        if let Some((names, expectation)) = &self.0 {
            monitor.expect(names, *expectation).await?;
        }
        drop(turn);
        let mut stations = monitor.stations();
        if let Some((names, _)) = &self.0 {
            stations.retain(|view| names.contains(&view.station));
        }
        caller.output.message(&Listing { stations, is_watching: caller.monitor().is_some() }).await
    }
}

impl Call for TestNotify {
    const NAME: &str = "test-notify";
    type Reply = ();

    async fn serve(self, _: &Node, caller: &mut Caller) -> Result<()> {
        caller.monitor().as_ref().ok_or(monitor::Error::NoTarget)?.send_test().await?;
        caller.output.message(&()).await
    }
}
