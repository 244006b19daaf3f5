//! `ls`: names, their versions, or objects, streamed a page at a time.

mod names;
mod objects;
mod versions;

use std::io::{self, Write};
use std::mem;

use anyhow::Result;
use blindmesh_node::{Absence, Demand, Doubt, Doubts, Node, ObjectId, Shortcuts, Target, Want, Warn};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::names::{Line, tell_if_absent};
use super::{Context, usage};
use crate::local::{Call, Caller, Receiver};
use crate::output::{DIM, count, paint, remark};
use crate::selection::{Period, Selection};
use crate::stale::StaleFlags;

const FLAWS_SPELLED_OUT: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    /// The start of the names, or a glob such as 'gauge-*/2027/01/*.csv'. A machine that reads no names matches it against PRODUCER/
    #[arg(default_value = "", hide_default_value = true)]
    pattern: String,
    #[command(flatten)]
    period: Period,
    /// List each name once, as it reads [default on an analyst, without --json]
    #[arg(long, group = "view")]
    names: bool,
    /// List one folder: its names, and each folder in it once. The pattern is taken as it is, with no wildcards
    #[arg(long, group = "view", conflicts_with_all = ["since", "until", "arrived_since"])]
    shallow: bool,
    /// List the one file that has this very name, if there is one, with the warnings that `get` would give
    #[arg(long, group = "view", conflicts_with_all = ["since", "until", "arrived_since"])]
    exact: bool,
    /// With --exact: the file as `get --version` reads it
    #[arg(long, value_name = "ID", requires = "exact")]
    version: Option<ObjectId>,
    /// List each name's versions, the latest first, with a file that grew as one
    #[arg(long, group = "view")]
    versions: bool,
    /// List every object, with its id and its copies [default otherwise]
    #[arg(long, group = "view")]
    objects: bool,
    #[command(flatten)]
    stale: StaleFlags,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum View {
    Names,
    Shallow,
    Exact,
    Versions,
    Objects,
}

/// Replies with the lines of its view.
#[derive(Serialize, Deserialize)]
pub struct List {
    pattern: String,
    period: Period,
    view: View,
    version: Option<ObjectId>,
    demand: Demand,
    shortcuts: Shortcuts,
    asker: Asker,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Asker {
    /// Only a person is told of a name that may have been mistyped.
    Person,
    Script,
    /// It is likely to read the files next.
    Query,
}

/// The doubts about single names. A removal can leave thousands, so only the first few are spelled out.
#[derive(Default)]
pub struct Flaws {
    first: Vec<String>,
    more: u64,
    /// The first that spoils a listing of names.
    pub spoilers: Doubts,
}

impl Args {
    /// What it asks the node. `prefers_names` says which view it takes if none is given.
    pub fn into_call(self, asker: Asker, prefers_names: bool) -> Result<List> {
        let Self { pattern, period, stale, version, .. } = self;
        let view = if self.shallow {
            View::Shallow
        } else if self.exact {
            View::Exact
        } else if self.versions {
            View::Versions
        } else if self.names || prefers_names && !self.objects {
            View::Names
        } else {
            View::Objects
        };
        let list = List {
            pattern,
            period,
            view,
            version,
            demand: stale.demand(),
            shortcuts: stale.shortcuts(),
            asker,
        };
        list.selection().map_err(|error| usage(&error.to_string()))?;
        Ok(list)
    }

    pub fn run(self, context: &Context) -> Result<()> {
        let is_laptop = context.folder.role()?.reads();
        let asker = if context.json { Asker::Script } else { Asker::Person };
        let list = self.into_call(asker, is_laptop && !context.json)?;
        let client = context.client()?;
        if is_laptop {
            client.go_online()?;
        }
        let replies = client.call(&list)?;
        match list.view {
            View::Names | View::Exact => print(replies, context, names::HEADING, names::Line::describe),
            View::Shallow => print(replies, context, names::HEADING, names::Entry::describe),
            View::Versions => print(replies, context, versions::HEADING, versions::Line::describe),
            View::Objects => {
                if !(client.is_running() || context.json && is_laptop) {
                    let as_of =
                        if is_laptop { ", so" } else { ", so this is as of the last `blindmesh sync`, and" };
                    remark(format!("The node is not running{as_of} copies are not counted."))?;
                }
                print(replies, context, objects::HEADING, |line: &objects::Line, out| {
                    line.describe(client.is_running(), out)
                })
            }
        }
    }
}

fn print<L: DeserializeOwned>(
    replies: Receiver<serde_json::Value>,
    context: &Context,
    heading: &str,
    describe: impl Fn(&L, &mut dyn Write) -> io::Result<()>,
) -> Result<()> {
    let mut is_first = true;
    replies.of::<L>().print(context.json, |line, out| {
        if mem::take(&mut is_first) {
            writeln!(out, "{}", paint(DIM, heading))?;
        }
        describe(&line, out)
    })
}

impl List {
    fn selection(&self) -> Result<Selection> {
        match self.view {
            View::Shallow | View::Exact => Ok(Selection::of_prefix(&self.pattern)),
            _ => Selection::new(&self.pattern, self.period),
        }
    }

    /// The doubts that leave this listing short. A list of objects has a line for each that cannot be opened, if it
    /// takes in their whole folder, and one that a gateway says that it has lost was never among them.
    fn lacks(&self, selection: &Selection, doubts: Doubts) -> Doubts {
        let has_whole_folders = !selection.needs_names() && !self.pattern.trim_end_matches('/').contains('/');
        match self.view {
            View::Objects if has_whole_folders => doubts.shown_by_batches().without(&Absence::SEALED),
            View::Objects => doubts.shown_by_batches(),
            _ => doubts,
        }
    }
}

impl Call for List {
    const NAME: &str = "ls";
    type Reply = serde_json::Value;

    /// What is at hand is listed even if it is not whole. The failure follows it.
    async fn serve(self, node: &Node, caller: &mut Caller) -> Result<()> {
        let mut selection = self.selection()?;
        if !node.role().reads() && self.view == View::Objects && self.period.is_all_time() {
            caller.warn_if_behind(node).await?;
            return objects::list_blind(node, &selection, &mut caller.output).await;
        }
        let output = &mut caller.output;
        let reader = node.reader()?.demanding(self.demand).taking(self.shortcuts);
        if self.view == View::Exact {
            let target = match self.version {
                Some(id) => Target::Version(self.pattern, id),
                None => Target::Name(self.pattern),
            };
            return names::list_one(&reader, &target, output).await;
        }
        let since_ns = selection.since();
        let want = |prefix| match self.view {
            View::Objects => Want::Objects { prefix, since_ns },
            // It tells of every name's doubts, whatever the dates.
            View::Versions => Want::Listing { prefix, since_ns: None },
            View::Names | View::Exact | View::Shallow => Want::Listing { prefix, since_ns },
        };
        let (reader, doubts) = match self.view {
            View::Shallow => selection.check_folders(&reader).await?,
            _ => selection.check(&reader, want).await?,
        };
        let (losses, doubts) = (doubts.written_off(), doubts.for_listing());
        let verdict = reader.demand().accept(self.lacks(&selection, doubts.clone()));
        let mut flaws = Flaws::default();
        match self.view {
            View::Names | View::Exact | View::Shallow => {
                let delimiter = (self.view == View::Shallow).then_some("/");
                names::list(&reader, &mut selection, delimiter, self.asker, &losses, &mut flaws, output)
                    .await?
            }
            View::Versions => versions::list(&reader, &mut selection, &mut flaws, output).await?,
            View::Objects => objects::list_named(node, &reader, &mut selection, output).await?,
        }
        // `--versions` is how a user looks into such a name, and it shows them all.
        let spoilers =
            if self.view == View::Versions { Doubts::default() } else { mem::take(&mut flaws.spoilers) };
        output.warn(&flaws.into_text()).await?;
        output.warn(&selection.take_warning()).await?;
        verdict?;
        output.warn_of(&doubts);
        reader.demand().accept(spoilers)?;
        if self.asker == Asker::Person && !selection.has_station(&reader) {
            let station = self.pattern.split('/').next().unwrap_or_default();
            let among = if node.role().writes() { "" } else { " among this guest's" };
            output
                .warn(&format!("No station is known as {station}{among}: `blindmesh members` lists them."))
                .await?;
        }
        Ok(())
    }
}

impl Warn for Flaws {
    fn warn_of(&mut self, doubts: &Doubts) {
        if self.spoilers.is_empty() {
            self.spoilers = doubts.only(Doubt::spoils_listing);
        }
        for doubt in doubts.for_listing() {
            if self.first.len() < FLAWS_SPELLED_OUT {
                self.first.push(doubt.words(doubts.may_hide_replicated()));
            } else {
                self.more += 1;
            }
        }
    }
}

impl Flaws {
    pub fn into_text(mut self) -> String {
        if self.more > 0 {
            self.first.push(format!(
                "There are also {}. List fewer names to see those.",
                count(self.more, "more warning")
            ));
        }
        self.first.join("\n")
    }
}
