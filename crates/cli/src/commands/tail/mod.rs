//! `tail`: the last rows of every file that matches, and each new row as it arrives.
//!
//! This is the command's side, and `bookmarks` is its memory. On the node's, `last` gives the last rows and `follow` the
//! new ones. `rows` cuts bytes into rows, and `packed` unpacks them. `sift` and `compare` find those that have been given before.

mod bookmarks;
mod compare;
mod follow;
mod last;
mod packed;
mod rows;
mod sift;

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use blindmesh_node::{Demand, Node, ObjectId, Shortcuts};
use serde::{Deserialize, Serialize};
use serde_json::json;

use self::bookmarks::Bookmarks;
use super::{Context, usage};
use crate::local::{Call, Caller, Client};
use crate::output::{self, DIM, paint, printable};
use crate::selection::{Period, Selection};
use crate::stale::StaleFlags;

#[derive(clap::Args)]
pub struct Args {
    /// A full name, the start of some, or a glob such as '*/2027/01/04.csv'
    pattern: String,
    /// How many of each file's last rows
    #[arg(short = 'n', long, value_name = "COUNT", default_value_t = 10, value_parser = clap::value_parser!(u64).range(..=100_000))]
    lines: u64,
    /// Go on with each new row, until interrupted. If this pattern has been followed before, begin where that ended
    #[arg(short, long, conflicts_with_all = ["until", "arrived_since", "stale"])]
    follow: bool,
    /// With --follow: forget where the last follower ended, and begin with the last rows
    #[arg(long, requires = "follow")]
    afresh: bool,
    /// With --follow: begin with every row that has ever arrived, and not just the last few
    #[arg(long, requires = "follow", conflicts_with_all = ["lines", "since"])]
    all: bool,
    /// With --follow: remember the place in this file. With `-`, read it from standard input, and print it among the rows
    #[arg(long, value_name = "FILE", requires = "follow")]
    bookmarks: Option<PathBuf>,
    #[command(flatten)]
    period: Period,
    #[command(flatten)]
    stale: StaleFlags,
}

/// A follower's command then sends each station's bookmark, and `None` after the last.
#[derive(Serialize, Deserialize)]
pub struct Tail {
    pattern: String,
    period: Period,
    lines: u64,
    follow: bool,
    all: bool,
    demand: Demand,
    shortcuts: Shortcuts,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Row(Row),
    /// All of this station's rows up to here have been sent.
    Bookmark(Place),
    /// There is no more for now.
    Passed,
}

#[derive(Serialize, Deserialize)]
pub struct Row {
    name: String,
    /// It stays the same when the file is renamed.
    file: ObjectId,
    offset: u64,
    /// Without its line ending.
    row: String,
    /// False if it has no line ending yet. If more of it comes, it is given again.
    ended: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Place {
    station: String,
    bookmark: String,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let Self { pattern, lines, follow, afresh, all, bookmarks, period, stale } = self;
        Selection::new(&pattern, period).map_err(|error| usage(&error.to_string()))?;
        if bookmarks.as_ref().is_some_and(|path| path.as_os_str() == "-") && !context.json {
            return Err(usage("`--bookmarks -` prints them among the rows, so it needs --json"));
        }
        let client = context.client()?;
        let mut bookmarks =
            follow.then(|| Bookmarks::open(bookmarks, &context.folder, &pattern, afresh)).transpose()?;
        let tail = Tail {
            pattern,
            period,
            lines,
            follow,
            all,
            demand: stale.demand(),
            shortcuts: stale.shortcuts(),
        };
        let mut run = |client: &Client| tail.print(client, bookmarks.as_mut(), context.json);
        if follow { client.following(&context.folder, |_| false, run) } else { run(&client) }
    }
}

impl Tail {
    fn print(&self, client: &Client, mut bookmarks: Option<&mut Bookmarks>, json: bool) -> Result<()> {
        client.go_online()?;
        let ((mut places, mut replies), mut out) = (client.converse(self)?, output::lines(json));
        if let Some(bookmarks) = &bookmarks {
            bookmarks.places().map(Some).chain([None]).try_for_each(|place| places.message(&place))?;
        }
        places.flush()?;
        while let Some(reply) = replies.next()? {
            match (reply, &mut bookmarks) {
                (Reply::Row(row), _) => row.print(&mut out, json)?,
                (Reply::Bookmark(place), Some(bookmarks)) => bookmarks.note(place),
                (Reply::Passed, Some(bookmarks)) => bookmarks.save_after(&mut out)?,
                (_, None) => {}
            }
        }
        Ok(out.flush()?)
    }
}

impl Row {
    fn print(&self, out: &mut impl Write, json: bool) -> io::Result<()> {
        if json {
            return writeln!(out, "{}", json!(self));
        }
        let fields = Vec::from_iter(self.row.split('\t').map(printable));
        writeln!(out, "{}  {}", paint(DIM, printable(&self.name)), fields.join("\t"))
    }
}

impl Call for Tail {
    const NAME: &str = "tail";
    type Reply = Reply;

    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let reader = node.reader()?.demanding(self.demand).taking(self.shortcuts);
        if self.follow {
            return follow::follow(&self, &reader, node.folder().path(), caller).await;
        }
        last::send_last_rows(&self, &reader, &mut caller.output).await?.verdict
    }
}
