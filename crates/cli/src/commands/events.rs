//! `events`: what happens to a running node, as it happens.

use std::io::{self, Write};
use std::time::SystemTime;

use anyhow::{Context as _, Result, bail};
use blindmesh_node::{Event, Node};
use serde::{Deserialize, Serialize};

use super::Context;
use crate::local::{Call, Caller, Client};
use crate::output::{BAD, BOLD, DIM, GOOD, WARN, count, paint, printable};

#[derive(Serialize, Deserialize)]
pub struct Follow;

#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Line {
    /// Always the first: nothing that happens from here on is missed.
    Following,
    #[serde(untagged)]
    Event(Event),
}

pub fn run(context: &Context) -> Result<()> {
    let client =
        Client::running(&context.folder)?.context("no node is running: start it with `blindmesh run`")?;
    client.call(&Follow)?.print(context.json, describe)
}

fn describe(line: Line, out: &mut dyn Write) -> io::Result<()> {
    let (style, what, detail) = match line {
        Line::Following => (DIM, "following", "until interrupted".to_owned()),
        Line::Event(event) => match event {
            Event::Replicated { ids, holders } => (
                GOOD,
                "replicated",
                format!("{} on {}", count(ids.len() as u64, "object"), holders.join(", ")),
            ),
            Event::Roster { members } => (BOLD, "roster", count(members as u64, "member")),
            Event::Connected { peer } => (BOLD, "connected", peer),
            Event::Disconnected { peer } => (BOLD, "disconnected", peer),
            Event::Refused { peer, reason } => (WARN, "refused", format!("{peer}: {reason}")),
            Event::Damaged { records } => (BAD, "damaged", count(records, "record")),
            Event::Missed { events } => {
                (WARN, "missed", format!("{}, by reading too slowly", count(events, "event")))
            }
        },
    };
    let time = humantime::format_rfc3339_seconds(SystemTime::now());
    writeln!(out, "{}  {:<12}  {}", paint(DIM, time), paint(style, what), printable(&detail))
}

impl Call for Follow {
    const NAME: &str = "events";
    type Reply = Line;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let mut events = node.events();
        caller.output.message(&Line::Following).await?;
        loop {
            caller.output.flush().await?;
            let mut next = events.next().await;
            if next.is_none() {
                bail!("the node has stopped");
            }
            while let Some(event) = next {
                caller.output.message(&event).await?;
                next = events.try_next();
            }
        }
    }
}
