//! `get`: one object, or every file under a prefix.

use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::vec;

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::{Browse, Contents, Demand, Doubt, Doubts, File, Node, ObjectId, Reader, Stat, Target};
use blindmesh_roster::Role;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};

use super::{Context, usage};
use crate::byte_range::ByteRange;
use crate::destination::Destination;
use crate::local::{Call, Caller, Client, Failure, Output, Receiver};
use crate::output::{self, BAD, count, paint, printable, say, say_json, size};
use crate::whole_file::WholeFile;

/// Under `-r`, this many files are fetched at once, as far as their first bytes.
const FILES_AHEAD: usize = 32;
const PAGE_FILES: usize = 1000;

#[derive(clap::Args)]
pub struct Args {
    /// An id, or a full name such as gauge-7/2027/01/04.csv; with -r, a prefix of names
    #[arg(value_name = "ID|NAME")]
    target: String,
    /// Write to this file; with -r, into this folder [default: standard output; with -r, here]
    #[arg(short, long, value_name = "PATH")]
    output: Option<PathBuf>,
    /// Get the latest version of every file under the prefix
    #[arg(short, long)]
    recursive: bool,
    /// Take what is at hand, with a warning, if it cannot be known to be whole. Gaps in a growing file are left out
    #[arg(long)]
    stale: bool,
    /// Only these bytes, counted from 0: FIRST-LAST, FIRST- or, for the end of the file, -COUNT
    #[arg(long, value_name = "BYTES", allow_hyphen_values = true, conflicts_with_all = ["recursive", "raw"])]
    range: Option<ByteRange>,
    /// This version of the name, and not the latest: see `ls --versions`
    #[arg(long = "version", id = "which", value_name = "ID", conflicts_with_all = ["recursive", "raw"])]
    version: Option<ObjectId>,
    /// Write the ciphertext that this node holds, whose BLAKE3 hash is the id
    #[arg(long, conflicts_with = "recursive")]
    raw: bool,
}

/// Replies with one [`Heading`] and a stream of bytes.
#[derive(Serialize, Deserialize)]
pub struct Read {
    target: String,
    raw: bool,
    stale: bool,
    range: Option<ByteRange>,
    version: Option<ObjectId>,
}

/// Replies with a [`Heading`] and a stream of bytes for each file. One stream can fail, and the rest go on.
#[derive(Serialize, Deserialize)]
pub struct ReadAll {
    prefix: String,
    stale: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    name: String,
    size: u64,
}

impl Args {
    pub fn run(self, context: &Context) -> Result<()> {
        let client = context.client()?;
        if !self.raw && context.folder.role()? == Role::Analyst {
            client.go_online()?;
        }
        match self.output.as_deref().filter(|path| path.as_os_str() != "-") {
            None if self.recursive && self.output.is_some() => Err(usage("-r writes into a folder")),
            folder if self.recursive => self.get_all(&client, folder.unwrap_or(Path::new(".")), context.json),
            path => self.get_one(&client, path),
        }
    }

    fn get_one(&self, client: &Client, path: Option<&Path>) -> Result<()> {
        let mut replies = client.call(&Read {
            target: self.target.clone(),
            raw: self.raw,
            stale: self.stale,
            range: self.range,
            version: self.version,
        })?;
        let heading = replies.next()?.context("the node sent nothing")?;
        let Some(path) = path else {
            return copy(&mut replies, &mut io::stdout().lock(), &ProgressBar::hidden());
        };
        let cannot_write = || format!("cannot write {}", path.display());
        let mut file = WholeFile::create(path).with_context(cannot_write)?;
        copy(&mut replies, &mut file, &output::byte_bar("Reading", Some(heading.size)))?;
        file.commit().with_context(cannot_write)
    }

    fn get_all(&self, client: &Client, folder: &Path, json: bool) -> Result<()> {
        let mut replies = client.call(&ReadAll { prefix: self.target.clone(), stale: self.stale })?;
        let bar = if json { ProgressBar::hidden() } else { output::byte_bar("Reading", None) };
        let (mut files, mut bytes, mut failed, mut is_lack) = (0, 0, 0, false);
        let mut destination = Destination::new(folder);
        while let Some(heading) = replies.next()? {
            if let Err(error) = receive_under(&mut destination, &heading.name, &mut replies, &bar) {
                (failed, is_lack) = (failed + 1, is_lack || crate::is_lack(&error));
                let said =
                    printable(&format!("{}: {}", heading.name, crate::describe(&error).replace('\n', " ")));
                bar.suspend(|| writeln!(anstream::stderr(), "{} {said}", paint(BAD, "failed:")))?;
                continue;
            }
            (files, bytes) = (files + 1, bytes + heading.size);
            if json {
                say_json(&heading)?;
            }
        }
        drop(bar);
        ensure!(files + failed > 0, "no name starts with {:?}: see `blindmesh ls`", self.target);
        if !json {
            say!("Wrote {} ({}) under {}", count(files, "file"), size(bytes), folder.display())?;
        }
        ensure!(
            failed == 0,
            Failure { message: format!("{} could not be read or written", count(failed, "file")), is_lack }
        );
        Ok(())
    }
}

/// Takes one stream off the socket, whether or not it can be written.
fn receive_under(
    to: &mut Destination<'_>,
    name: &str,
    replies: &mut Receiver<Heading>,
    bar: &ProgressBar,
) -> Result<()> {
    let mut is_taken = false;
    let written = to.write(name, |file| copy(replies, file, bar).map(|()| is_taken = true));
    if !is_taken && written.as_ref().is_err_and(|error| !error.is::<Failure>()) {
        let _ = copy(replies, &mut io::sink(), bar);
    }
    written
}

fn copy(replies: &mut Receiver<Heading>, to: &mut impl Write, bar: &ProgressBar) -> Result<()> {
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
            let id =
                self.target.parse().ok().context("--raw takes an id of 64 hex digits: see `blindmesh ls`")?;
            let mut raw = node.raw(id).await?;
            output.message(&Heading { name: self.target, size: raw.size() }).await?;
            while let Some(bytes) = raw.next().await? {
                output.data(&bytes).await?;
            }
            return Ok(());
        }
        let reader = node.reader()?.at_hand_if(self.stale);
        let target = match self.version {
            Some(id) => Target::Version(self.target.clone(), id),
            None => Target::from(self.target.as_str()),
        };
        let wanted =
            |file: &File| self.range.map_or(0..file.stat().size, |range| range.within(file.stat().size));
        let choose = |file: &File| stretches(&reader, file, wanted(file)).into_iter().next();
        let (file, first) = reader.read(&target, choose).await?;
        output.warn(&file.doubts().to_string()).await?;
        let stretches = stretches(&reader, &file, wanted(&file));
        output.message(&Heading { name: self.target, size: length(&stretches) }).await?;
        Begun::start(file, stretches, first).await?.send(output).await
    }
}

impl Call for ReadAll {
    const NAME: &str = "get-all";
    type Reply = Heading;

    /// Every file that is whole is sent, even if the folder is not.
    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let reader = node.reader()?.at_hand_if(self.stale);
        let doubts = reader.check(&self.prefix).await?;
        let verdict = reader.accept(doubts.clone());
        match &verdict {
            Ok(doubts) => output.warn(&doubts.to_string()).await?,
            Err(_) if doubts.is_cut_off() => return Ok(verdict.map(drop)?),
            Err(_) => {}
        }
        let mut request = Browse { prefix: self.prefix, delimiter: None, after: None, limit: PAGE_FILES };
        loop {
            let page = reader.browse(request.clone()).await?;
            let mut files =
                stream::iter(page.files).map(|stat| begin(&reader, stat, &doubts)).buffered(FILES_AHEAD);
            while let Some((heading, begun)) = output.flush_unless_ready(files.next()).await? {
                let gaps: Vec<_> = begun.iter().flat_map(|begun| begun.file.gaps()).collect();
                let doubts = begun.iter().flat_map(|begun| begun.file.doubts().iter());
                let conflicts =
                    Doubts::from_iter(doubts.filter(|it| matches!(it, Doubt::Conflict(_))).cloned());
                output.warn(&conflicts.to_string()).await?;
                for gap in gaps {
                    output.warn(&format!("{}: {}", heading.name, Doubt::Gap(gap))).await?;
                }
                output.message(&heading).await?;
                let sent = async { begun?.send(output).await }.await;
                output.end(sent).await?;
            }
            request.after = page.next;
            if request.after.is_none() {
                return Ok(verdict.map(drop)?);
            }
        }
    }
}

/// The range, less the file's gaps for a user who will take what is at hand.
fn stretches(reader: &Reader, file: &File, wanted: Range<u64>) -> Vec<Range<u64>> {
    let (mut stretches, mut from) = (Vec::new(), wanted.start);
    for gap in file.gaps().filter(|gap| reader.demand() == Demand::AtHand && gap.start < wanted.end) {
        stretches.extend((from < gap.start).then_some(from..gap.start));
        from = from.max(gap.end);
    }
    stretches.extend((from < wanted.end).then_some(from..wanted.end));
    stretches
}

fn length(stretches: &[Range<u64>]) -> u64 {
    stretches.iter().map(|stretch| stretch.end - stretch.start).sum()
}

/// A read whose first bytes have come.
struct Begun {
    file: File,
    first: Option<Bytes>,
    contents: Option<Contents>,
    later: vec::IntoIter<Range<u64>>,
}

async fn begin(reader: &Reader, listed: Stat, doubts: &Doubts) -> (Heading, Result<Begun>) {
    match reader.open_checked(&listed.name, doubts).await {
        Ok(file) => {
            // It may have grown since it was listed.
            let stretches = stretches(reader, &file, 0..file.stat().size);
            (
                Heading { name: listed.name, size: length(&stretches) },
                Begun::start(file, stretches, None).await,
            )
        }
        Err(error) => (Heading { name: listed.name, size: listed.size }, Err(error.into())),
    }
}

impl Begun {
    /// `contents` is the first stretch, if that has been asked for already.
    async fn start(file: File, stretches: Vec<Range<u64>>, contents: Option<Contents>) -> Result<Self> {
        let mut begun = Self { file, first: None, contents, later: stretches.into_iter() };
        if begun.contents.is_some() {
            begun.later.next();
        }
        begun.first = begun.next().await?;
        Ok(begun)
    }

    async fn next(&mut self) -> Result<Option<Bytes>> {
        loop {
            if let Some(contents) = &mut self.contents
                && let Some(bytes) = contents.next().await?
            {
                return Ok(Some(bytes));
            }
            let Some(stretch) = self.later.next() else { return Ok(None) };
            self.contents = Some(self.file.read(stretch)?);
        }
    }

    async fn send(mut self, output: &mut Output) -> Result<()> {
        let mut next = self.first.take();
        while let Some(bytes) = next {
            output.data(&bytes).await?;
            next = self.next().await?;
        }
        Ok(())
    }
}
