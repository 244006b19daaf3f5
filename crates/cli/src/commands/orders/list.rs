//! `orders`: what has come of each order, at each station.

use std::collections::BTreeMap;

use anyhow::Result;
use blindmesh_frontends::words::{in_order, some_of};
use blindmesh_node::orders::{OrderLine, OrderState};
use blindmesh_node::{Node, Role, blocking};
use serde::{Deserialize, Serialize};

use super::give::{Give, What};
use super::{Reaching, gateways};
use crate::commands::Context;
use crate::local::{Call, Caller};
use crate::output::{self, BAD, DIM, GOOD, WARN, paint, printable, say, say_json, size};

const NAMES_SHOWN: usize = 3;
const LINES_PER_REPLY: usize = 500;

#[derive(clap::Args)]
pub struct Args {
    /// Only these stations, or patterns such as 'river-*' [default: all]
    #[arg(value_name = "STATION")]
    stations: Vec<String>,
    /// Take back this order of yours. Its settings end, and its file is delivered to no further gateway
    #[arg(long, value_name = "ORDER")]
    cancel: Option<String>,
    #[command(flatten)]
    reaching: Reaching,
}

#[derive(Serialize, Deserialize)]
pub struct List {
    stations: Vec<String>,
    reaching: Reaching,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { stations, cancel, reaching } = self;
        if let Some(order) = cancel {
            let stations = if stations.is_empty() { vec!["*".to_owned()] } else { stations };
            return Give { stations, what: What::Cancel(order), reaching }.run(context, Vec::new());
        }
        anyhow::ensure!(
            context.folder.role()? != Role::Guest,
            "a guest is not told of orders: ask an analyst"
        );
        let client = reaching.client(context)?;
        let (mut replies, mut lines) = (client.call(&List { stations, reaching })?, Vec::new());
        while let Some(some) = replies.next()? {
            lines.extend(some);
        }
        if context.json {
            return Ok(lines.iter().try_for_each(say_json)?);
        }
        if lines.is_empty() {
            return Ok(say!("There are no orders. `blindmesh set` and `blindmesh send` give them.")?);
        }
        let rows = Vec::from_iter(lines.chunk_by(|a, b| a.order == b.order).flat_map(rows));
        Ok(output::table(["ORDER", "GIVEN (UTC)", "BY", "WHAT", "STATIONS", "STATE", "WHY"], &rows)?)
    }
}

/// One order has a row for each way in which it stands.
fn rows(lines: &[OrderLine]) -> Vec<[String; 7]> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for line in lines {
        groups.entry((line.state, &line.why)).or_default().push(line.station.clone());
    }
    let first = &lines[0];
    let mut heading =
        [first.order.clone(), first.given_at.map(time).unwrap_or_default(), first.by.clone(), what(first)];
    let row = |((state, why), stations): ((OrderState, &Option<String>), Vec<String>)| {
        let style = match state {
            OrderState::Refused | OrderState::Failed | OrderState::Unknown => BAD,
            OrderState::Waiting => WARN,
            OrderState::Applied => GOOD,
            _ => DIM,
        };
        let [order, given, by, what] = std::mem::take(&mut heading).map(|it| printable(&it));
        let state = paint(style, state.word()).to_string();
        [order, given, by, what, some_of(&stations, NAMES_SHOWN), state, why.clone().unwrap_or_default()]
    };
    groups.into_iter().map(row).collect()
}

fn what(line: &OrderLine) -> String {
    if let Some((name, bytes)) = line.file.as_ref().zip(line.size) {
        return format!("send {name} ({})", size(bytes));
    }
    if line.set.is_empty() {
        return "(cannot be read here)".to_owned();
    }
    let settings = Vec::from_iter(line.set.iter().map(|(name, value)| format!("{name}={value}")));
    settings.join(" ") + &line.until.map(|until| format!(" until {}", time(until))).unwrap_or_default()
}

fn time(unix_s: u64) -> String {
    output::time(unix_s.saturating_mul(1_000_000_000))
}

impl Call for List {
    const NAME: &str = "orders";
    type Reply = Vec<OrderLine>;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        if !self.reaching.catch_up(node).await && node.role() != Role::Gateway {
            caller.output.warn("This machine has not synced, so this list may be out of date.").await?;
        }
        let chosen = match &self.stations[..] {
            [] => node.roster().members().filter(|it| it.role == Role::Gateway).map(|it| it.id).collect(),
            stations => gateways(node, stations)?,
        };
        let node = node.clone();
        let list = move || {
            let fleet = node.fleet();
            let mut lines = Vec::from_iter(chosen.into_iter().flat_map(|gateway| fleet.orders_to(gateway)));
            lines.sort_by(|a, b| {
                (a.serial, &a.order).cmp(&(b.serial, &b.order)).then_with(|| in_order(&a.station, &b.station))
            });
            lines
        };
        for some in blocking(list).await.chunks(LINES_PER_REPLY) {
            caller.output.message(&some).await?;
        }
        Ok(())
    }
}
