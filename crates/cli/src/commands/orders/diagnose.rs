//! `diagnose`: a gateway's status and the end of its log, from the office.

use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context as _, Result, bail};
use blindmesh_node::orders::{Diagnosis, Errand};
use blindmesh_node::{Node, Role};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Reaching, gateways};
use crate::commands::{Context, status};
use crate::local::{Call, Caller, Failure};
use crate::output::{self, BOLD, paint, printable, say, say_json};
use crate::settings;

const ASK_AGAIN: Duration = Duration::from_millis(500);
/// The end of the year 9999.
const LAST_TIME_S: u64 = 253_402_300_799;

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Diagnose {
    /// The station
    station: String,
    /// How long to wait for the answer. If that is later, run this again within a week
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = settings::duration)]
    timeout: Duration,
    #[command(flatten)]
    reaching: Reaching,
}

impl Diagnose {
    pub fn run(self, context: &Context) -> Result<()> {
        let client = self.reaching.client(context)?;
        let spinner = output::spinner("Waiting for the gateway");
        let answer = client.ask_within(&self, None)?;
        drop(spinner);
        let Some(mut diagnosis) = answer else {
            let message = format!(
                "{} has not answered yet. It does when it is next in touch, or by courier: run this again then",
                self.station
            );
            bail!(Failure { message, is_lack: true })
        };
        if context.json {
            return Ok(say_json(&diagnosis)?);
        }
        let at = UNIX_EPOCH + Duration::from_secs(diagnosis.at.min(LAST_TIME_S));
        say!("As of {}, by the gateway's clock:\n", humantime::format_rfc3339_seconds(at))?;
        make_printable(&mut diagnosis.status);
        match serde_json::from_value(diagnosis.status.clone()) {
            Ok(status) => status::print(&status, false)?,
            // It may be of another release.
            Err(_) => say_json(&diagnosis.status)?,
        }
        say!("\n{}", paint(BOLD, "The end of its log"))?;
        Ok(diagnosis.log.iter().try_for_each(|line| say!("{}", printable(line)))?)
    }
}

fn make_printable(value: &mut Value) {
    match value {
        Value::String(text) => *text = printable(text),
        Value::Array(all) => all.iter_mut().for_each(make_printable),
        Value::Object(all) => {
            all.values_mut().for_each(make_printable);
            all.retain(|key, _| !key.contains(char::is_control));
        }
        _ => {}
    }
}

impl Call for Diagnose {
    const NAME: &str = "diagnose";
    type Reply = Option<Diagnosis>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let office = node.office().context("run this on an admin's laptop, or `blindmesh status` here")?;
        let is_in_reach = node.role() == Role::Analyst && self.reaching.catch_up(node).await;
        office.expect_admin()?;
        let [gateway] = gateways(node, std::slice::from_ref(&self.station))?[..] else {
            bail!("{} stands for several gateways: name one", self.station)
        };
        let (began, mut asked) = (Instant::now(), None);
        loop {
            let answer = office.diagnose(gateway, &mut asked).await?;
            if is_in_reach {
                office.settle(Errand::Uploads, self.reaching.sync_timeout).await;
            }
            if answer.is_some() || !is_in_reach || began.elapsed() >= self.timeout {
                return caller.output.message(&answer).await;
            }
            tokio::time::sleep(ASK_AGAIN).await;
        }
    }
}
