//! `relay`: answers one read after another, so that the Python package starts no process for each.
//!
//! A request is a line of standard input: the words of a command, as a JSON array. Its answer is the node's own
//! [frames](crate::local), up to the one that ends the call. An empty line ends the relay.

use std::io::{self, BufWriter, Write};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use blindmesh_node::{AsOf, Demand, File, Node, ObjectId, Shortcuts, Target, Want};
use clap::{CommandFactory, FromArgMatches};
use futures_util::TryStreamExt;
use serde::{Deserialize, Serialize};

use super::{Context, get, ls};
use crate::local::{Call, Caller, Client, LOOK_FOR_RUN, Socket, relay_failure};
use crate::stale::StaleFlags;

/// With no node running, it holds a stand-in for this long after each request. It then ends, and its caller starts another.
const HOLD: Duration = Duration::from_secs(2);
/// `open` gives a file's bytes too, if it has no more than this.
const SMALL_BYTES: u64 = 1 << 20;

#[derive(clap::Parser)]
#[command(name = "blindmesh", no_binary_name = true)]
enum Request {
    Ls(ls::Args),
    Get(get::Args),
    Open {
        name: String,
        #[command(flatten)]
        stale: StaleFlags,
    },
    Trace {
        name: String,
        version: ObjectId,
        #[command(flatten)]
        stale: StaleFlags,
    },
}

/// Replies with each name that is listed with the rows of what a name once read as.
#[derive(Serialize, Deserialize)]
pub struct Trace {
    name: String,
    version: ObjectId,
    demand: Demand,
    shortcuts: Shortcuts,
}

/// Replies as `ls --exact` does, and then with all of a small file's bytes if they can be read. That saves asking the archives twice.
#[derive(Serialize, Deserialize)]
pub struct Open {
    name: String,
    demand: Demand,
    shortcuts: Shortcuts,
}

struct Relay {
    parser: clap::Command,
    answers: BufWriter<io::Stdout>,
}

pub fn run(context: &Context) -> Result<()> {
    let mut relay =
        Relay { parser: Request::command(), answers: BufWriter::with_capacity(64 << 10, io::stdout()) };
    // A process that has several threads cannot fork a stand-in, so this starts none until it has that.
    while let Some(request) = next_request() {
        match reach(context) {
            Ok(client) if client.is_running() => relay.answer(&request, &client)?,
            Ok(stand_in) => return relay.hold(request, &stand_in, context),
            Err(error) => relay_failure(&error, &mut relay.answers)?,
        }
    }
    Ok(())
}

fn next_request() -> Option<String> {
    io::stdin().lines().next()?.ok().filter(|line| !line.is_empty())
}

fn reach(context: &Context) -> Result<Client> {
    let client = context.client()?;
    if !client.is_running() && context.folder.role()?.reads() {
        client.go_online()?;
    }
    Ok(client)
}

impl Relay {
    /// Answers until the requests pause, or a `run` wants the folder.
    fn hold(mut self, first: String, stand_in: &Client, context: &Context) -> Result<()> {
        let (sender, requests) = mpsc::channel();
        thread::spawn(move || std::iter::from_fn(next_request).try_for_each(|it| sender.send(it)));
        self.answer(&first, stand_in)?;
        let mut answered_at = Instant::now();
        while answered_at.elapsed() < HOLD {
            let request = requests.recv_timeout(LOOK_FOR_RUN);
            let has_closed = || !Socket::of_stand_in(context.folder.path()).is_claimed();
            match request {
                _ if Socket::of(context.folder.path()).is_claimed() || has_closed() => break,
                Ok(request) => {
                    self.answer(&request, stand_in)?;
                    answered_at = Instant::now();
                }
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => break,
            }
        }
        Ok(())
    }

    /// It fails only if nobody reads the answers.
    fn answer(&mut self, request: &str, client: &Client) -> Result<()> {
        self.pass_on(request, client).or_else(|error| relay_failure(&error, &mut self.answers))
    }

    fn pass_on(&mut self, request: &str, client: &Client) -> Result<()> {
        let words: Vec<String> = serde_json::from_str(request)?;
        match Request::from_arg_matches(&self.parser.try_get_matches_from_mut(words)?)? {
            Request::Ls(args) => {
                client.call(&args.into_call(ls::Asker::Query, false)?)?.relay(&mut self.answers)?
            }
            Request::Get(args) => client.call(&args.read())?.relay(&mut self.answers)?,
            Request::Trace { name, version, stale } => client
                .call(&Trace { name, version, demand: stale.demand(), shortcuts: stale.shortcuts() })?
                .relay(&mut self.answers)?,
            Request::Open { name, stale } => client
                .call(&Open { name, demand: stale.demand(), shortcuts: stale.shortcuts() })?
                .relay(&mut self.answers)?,
        }
        Ok(self.answers.flush()?)
    }
}

impl Call for Open {
    const NAME: &str = "open";
    type Reply = ls::Line;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let reader = node.reader()?.demanding(self.demand).taking(self.shortcuts);
        let all_if_small = |file: &File| {
            Some(0..file.stat().size).filter(|all| all.end <= SMALL_BYTES && file.gaps().next().is_none())
        };
        let (file, contents) =
            match reader.read_listed(&Target::Name(self.name), AsOf::Now, all_if_small).await {
                Ok(answer) => answer.tell(output),
                Err(error) => return ls::tell_if_absent(error, output).await,
            };
        output.message(&ls::Line::of(file.stat().clone())).await?;
        // If they cannot be read now, the read that needs them says why.
        if let Some(contents) = contents
            && let Ok(bytes) = contents.into_stream().try_collect::<Vec<_>>().await
        {
            output.data(&bytes.concat()).await?;
        }
        Ok(())
    }
}

impl Call for Trace {
    const NAME: &str = "trace";
    type Reply = String;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let reader = node.reader()?.demanding(self.demand).taking(self.shortcuts);
        // The read of the name has told of its doubts.
        let listed = reader.open(&Target::Version(self.name.clone(), self.version)).await?.despite_doubts();
        let (copy, file) = ((listed.stat().size, listed.stat().time_ns), listed.stat().file);
        let want = Want::Listing { prefix: self.name.clone(), since_ns: None };
        let (reader, _) = reader.check_for(&self.name, &[want]).await?;
        for name in reader.whereabouts(&self.name, copy, move |it| it.file == file).await?.names() {
            output.message(name).await?;
        }
        Ok(())
    }
}
