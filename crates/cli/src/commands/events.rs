//! `events`: what happens to a running node, as it happens.

use std::io::{self, Write};
use std::time::{Duration, SystemTime};

use anyhow::{Context as _, Result};
use blindmesh_node::{Arrivals, Event, Node, ObjectId};
use blindmesh_wait::Backoff;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, OptionFuture};
use serde::{Deserialize, Serialize};

use tokio::time::{Instant, sleep_until};

use super::Context;
use crate::local::{Call, Caller, Client};
use crate::output::{BAD, BOLD, DIM, GOOD, WARN, count, paint, printable};

/// So many replicated objects are remembered until they are announced. That takes 2 MB.
const MAX_UNANNOUNCED: usize = 1 << 16;
/// The pauses before the archives are asked again, once they have said that no quorum is in reach.
const RETRIES: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(60));
/// How often a laptop looks at the archives' have-lists for arrivals.
const LOOKS_APART: Duration = Duration::from_secs(1);

#[derive(clap::Args, Serialize, Deserialize)]
pub struct Follow {
    // Spares a gateway some 350 bytes of radio for each question, of which there is one after each burst of writes. Off,
    // since a follower could not then tell when readers see an object. Give it to leave `events` going on a metered
    // link. See journal/certain-reads.md.
    /// Do not ask the archives whether what is replicated is announced, which costs a few hundred bytes each time
    #[arg(long)]
    no_announced: bool,
}

/// The objects that have been told of as replicated, and not yet as announced.
struct Unannounced<'a> {
    node: &'a Node,
    ids: Vec<ObjectId>,
    /// The question that is under way. It gives how many of `ids` it was about.
    asking: Option<BoxFuture<'a, Result<usize>>>,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Line {
    /// Always the first: nothing that happens from here on is missed.
    Following,
    /// A quorum of the archives knows of these objects, so every certain read has them.
    Announced { ids: Vec<ObjectId> },
    /// On a laptop: the archives have so many more of a station's objects.
    Arrived { station: String, objects: u64 },
    #[serde(untagged)]
    Event(Event),
}

pub fn run(follow: &Follow, context: &Context) -> Result<()> {
    let client =
        Client::running(&context.folder)?.context("no node is running: start it with `blindmesh run`")?;
    client.call(follow)?.print(context.json, describe)
}

fn describe(line: Line, out: &mut dyn Write) -> io::Result<()> {
    let (style, what, detail) = match line {
        Line::Following => (DIM, "following", "until interrupted".to_owned()),
        Line::Announced { ids } => (GOOD, "announced", count(ids.len() as u64, "object")),
        Line::Arrived { station, objects } => {
            (GOOD, "arrived", format!("{} from {station}", count(objects, "object")))
        }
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
    const EIGHTHS: Option<usize> = Some(1);
    type Reply = Line;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let (mut events, mut unannounced) =
            (node.events(), Unannounced { node, ids: Vec::new(), asking: None });
        let (mut arrivals, mut next_look) = (node.arrivals(), Instant::now() + LOOKS_APART);
        caller.output.message(&Line::Following).await?;
        loop {
            caller.output.flush().await?;
            let mut next = tokio::select! {
                event = events.next() => Some(event.context("the node has stopped")?),
                () = sleep_until(next_look), if arrivals.is_some() => {
                    for (station, objects) in arrivals.as_mut().map(Arrivals::take).unwrap_or_default() {
                        caller.output.message(&Line::Arrived { station: station.to_string(), objects }).await?;
                    }
                    next_look = Instant::now() + LOOKS_APART;
                    None
                }
                Some(ids) = unannounced.next() => {
                    caller.output.message(&Line::Announced { ids: ids? }).await?;
                    None
                }
            };
            while let Some(event) = next {
                next = events.try_next();
                caller.output.message(&event).await?;
                if let Event::Replicated { ids, .. } = &event
                    && !self.no_announced
                    && !unannounced.add(ids)
                {
                    caller.output.message(&Event::Missed { events: 1 }).await?;
                }
            }
        }
    }
}

impl Unannounced<'_> {
    /// False if there is no room for them, so that they will never be told of as announced.
    fn add(&mut self, ids: &[ObjectId]) -> bool {
        let has_room = self.ids.len() + ids.len() <= MAX_UNANNOUNCED;
        if has_room {
            self.ids.extend(ids);
        }
        has_room
    }

    /// The next that are announced, or `None` at once if none is awaited. Cancelling it loses nothing.
    async fn next(&mut self) -> Option<Result<Vec<ObjectId>>> {
        let (node, count) = (self.node, self.ids.len());
        if self.asking.is_none() && count > 0 {
            self.asking = Some(async move { until_announced(node).await.map(|()| count) }.boxed());
        }
        let announced = OptionFuture::from(self.asking.as_mut()).await?;
        self.asking = None;
        Some(announced.map(|count| self.ids.drain(..count).collect()))
    }
}

async fn until_announced(node: &Node) -> Result<()> {
    let mut backoff = RETRIES;
    while node.confirm().await?.owed().is_some() {
        tokio::time::sleep(backoff.fail()).await;
    }
    Ok(())
}
