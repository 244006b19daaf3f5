//! `get`: one file. `folder` and `serve` have `get -r`.

mod committing;
mod folder;
mod repeating;
mod serve;

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use blindmesh_node::{Demand, File, Node, ObjectId, ReadError, Reader, Shortcuts, Target};
use blindmesh_platform::WholeFile;
use indicatif::ProgressBar;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::folder::Mirror;
#[cfg(feature = "full")]
pub use self::serve::wait_for_news;
use super::{Context, usage};
use crate::byte_range::ByteRange;
use crate::local::{Call, Caller, Client, Receiver};
use crate::output;
use crate::selection::{Period, Selection};
use crate::stale::StaleFlags;

#[derive(clap::Args)]
pub struct Args {
    /// An id, or a full name such as gauge-7/2027/01/04.csv; with -r, the start of the names, or a glob
    #[arg(value_name = "ID|NAME")]
    target: String,
    /// Write to this file; with -r, into this folder [default: standard output; with -r, here]
    #[arg(short, long, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Bring a folder up to date with every file that matches, and fetch only what has changed
    #[arg(short, long)]
    recursive: bool,
    #[command(flatten)]
    period: Period,
    /// With -r: go on as new files and rows arrive, until interrupted
    #[arg(short, long, requires = "recursive")]
    follow: bool,
    #[command(flatten)]
    stale: StaleFlags,
    /// Only these bytes, counted from 0: FIRST-LAST, FIRST- or, for the end of the file, -COUNT
    #[arg(long, value_name = "BYTES", allow_hyphen_values = true, conflicts_with_all = ["recursive", "raw"])]
    range: Option<ByteRange>,
    /// This version of the name, and not the latest: see `ls --versions`
    #[arg(long = "version", id = "which", value_name = "ID", conflicts_with_all = ["recursive", "raw"])]
    version: Option<ObjectId>,
    /// Fail unless the file is still as `ls --json` described it with this fingerprint. Python reads its blocks so
    #[arg(long, hide = true, requires = "which")]
    fingerprint: Option<String>,
    /// Write the ciphertext that this node holds, whose BLAKE3 hash is the id
    #[arg(long, conflicts_with = "recursive")]
    raw: bool,
}

/// Replies with one [`Heading`] and a stream of bytes.
#[derive(Serialize, Deserialize)]
pub struct Read {
    target: String,
    raw: bool,
    demand: Demand,
    shortcuts: Shortcuts,
    range: Option<ByteRange>,
    version: Option<ObjectId>,
    fingerprint: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    name: String,
    size: u64,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let output = self.output.as_deref().filter(|path| path.as_os_str() != "-");
        if self.recursive {
            if output.is_none() && self.output.is_some() {
                return Err(usage("-r writes into a folder"));
            }
            Selection::new(&self.target, self.period).map_err(|error| usage(&error.to_string()))?;
        } else if !self.period.is_all_time() {
            return Err(usage("--since and --until choose files, so they need -r"));
        }
        let mut client = context.client()?;
        let is_online = !self.raw && context.folder.role()?.reads();
        let go_online = |client: &Client| if is_online { client.go_online() } else { Ok(()) };
        if !self.recursive {
            go_online(&client)?;
            return self.get_one(&client, output);
        }
        let mirror = Mirror {
            pattern: self.target.clone(),
            period: self.period,
            demand: self.stale.demand(),
            shortcuts: self.stale.shortcuts(),
            follow: self.follow,
        };
        let run = |client: &Client| {
            go_online(client)?;
            mirror.run(client, output.unwrap_or(Path::new(".")), context)
        };
        if self.follow { client.giving_way(&context.folder, run) } else { run(&client) }
    }

    /// What it asks the node, for one file.
    pub fn read(&self) -> Read {
        Read {
            target: self.target.clone(),
            raw: self.raw,
            demand: self.stale.demand(),
            shortcuts: self.stale.shortcuts(),
            range: self.range,
            version: self.version,
            fingerprint: self.fingerprint.clone(),
        }
    }

    fn get_one(&self, client: &Client, path: Option<&Path>) -> Result<()> {
        let mut replies = client.call(&self.read())?;
        let heading = replies.expect()?;
        let Some(path) = path else {
            return copy(&mut replies, &mut io::stdout().lock(), &ProgressBar::hidden());
        };
        let cannot_write = || format!("cannot write {}", path.display());
        let mut file = WholeFile::create(path).with_context(cannot_write)?;
        copy(&mut replies, &mut file, &output::byte_bar("Reading", Some(heading.size)))?;
        file.commit().with_context(cannot_write)
    }
}

fn copy<R: DeserializeOwned>(replies: &mut Receiver<R>, to: &mut dyn Write, bar: &ProgressBar) -> Result<()> {
    while let Some(bytes) = replies.data()? {
        to.write_all(bytes)?;
        bar.inc(bytes.len() as u64);
    }
    Ok(to.flush()?)
}

impl Call for Read {
    const NAME: &str = "get";
    type Reply = Heading;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        if self.raw {
            let id = self
                .target
                .parse()
                .ok()
                .context("--raw takes an id of 64 hex digits: see `blindmesh ls --objects`")?;
            let mut raw = node.raw(id).await?;
            output.message(&Heading { name: self.target, size: raw.size() }).await?;
            while let Some(bytes) = raw.next().await? {
                output.data(&bytes).await?;
            }
            return Ok(());
        }
        let reader = node.reader()?.demanding(self.demand).taking(self.shortcuts);
        let target = match self.version {
            Some(id) => Target::Version(self.target.clone(), id),
            None => Target::from(self.target.as_str()),
        };
        let wanted =
            |file: &File| self.range.map_or(0..file.stat().size, |range| range.within(file.stat().size));
        let choose = |file: &File| ranges_to_read(&reader, file, wanted(file)).into_iter().next();
        let mut answer = reader.read(&target, choose).await?;
        if self.version.is_some() && self.fingerprint.is_none() {
            answer = self.demand.accept_as_cited(answer)?;
        }
        let (file, first) = answer.tell(output);
        if self.fingerprint.is_some_and(|expected| expected != hex::encode(file.stat().fingerprint)) {
            return Err(ReadError::Changed(self.target).into());
        }
        let ranges = ranges_to_read(&reader, &file, wanted(&file));
        output.message(&Heading { name: self.target, size: length(&ranges) }).await?;
        let later = ranges.into_iter().skip(1).map(|range| file.read(range));
        for contents in first.map(Ok).into_iter().chain(later) {
            let mut contents = contents?;
            while let Some(bytes) = contents.next().await? {
                output.data(&bytes).await?;
            }
        }
        Ok(())
    }
}

/// The range, less the file's gaps for a user who will take what is at hand.
fn ranges_to_read(reader: &Reader, file: &File, wanted: Range<u64>) -> Vec<Range<u64>> {
    let (mut ranges, mut from) = (Vec::new(), wanted.start);
    for gap in file.gaps().filter(|gap| reader.demand().takes_what_is_at_hand() && gap.start < wanted.end) {
        ranges.push(from..gap.start);
        from = from.max(gap.end);
    }
    ranges.push(from..wanted.end);
    ranges.retain(|range| !range.is_empty());
    ranges
}

fn length(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}
