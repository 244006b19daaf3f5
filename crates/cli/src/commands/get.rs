//! `get`: one object, or every file under a prefix.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::{Browse, Doubt, Node, Reader, Stat, Target};
use blindmesh_roster::Role;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};

use super::{Context, usage};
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
    /// Write the ciphertext that this node holds, whose BLAKE3 hash is the id
    #[arg(long, conflicts_with = "recursive")]
    raw: bool,
}

/// Replies with one [`Heading`] and a stream of bytes.
#[derive(Serialize, Deserialize)]
pub struct Read {
    target: String,
    raw: bool,
}

/// Replies with a [`Heading`] and a stream of bytes for each file. One stream can fail, and the rest go on.
#[derive(Serialize, Deserialize)]
pub struct ReadAll {
    prefix: String,
}

#[derive(Serialize, Deserialize)]
pub struct Heading {
    name: String,
    size: u64,
}

/// Reasons to doubt that the answer is whole come before the first heading.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub enum Reply {
    Heading(Heading),
    Doubt(String),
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
        let mut replies = client.call(&Read { target: self.target.clone(), raw: self.raw })?;
        let heading = next_heading(&mut replies)?.context("the node sent nothing")?;
        let Some(path) = path else {
            return copy(&mut replies, &mut io::stdout().lock(), &ProgressBar::hidden());
        };
        let cannot_write = || format!("cannot write {}", path.display());
        let mut file = WholeFile::create(path).with_context(cannot_write)?;
        copy(&mut replies, &mut file, &output::byte_bar("Reading", Some(heading.size)))?;
        file.commit().with_context(cannot_write)
    }

    fn get_all(&self, client: &Client, folder: &Path, json: bool) -> Result<()> {
        let mut replies = client.call(&ReadAll { prefix: self.target.clone() })?;
        let bar = if json { ProgressBar::hidden() } else { output::byte_bar("Reading", None) };
        let (mut files, mut bytes, mut failed) = (0, 0, 0);
        let mut destination = Destination::new(folder);
        while let Some(heading) = next_heading(&mut replies)? {
            if let Err(error) = receive_under(&mut destination, &heading.name, &mut replies, &bar) {
                failed += 1;
                let said = printable(&format!("{}: {}", heading.name, crate::describe(&error)));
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
        ensure!(failed == 0, "{} could not be read or written", count(failed, "file"));
        Ok(())
    }
}

fn next_heading(replies: &mut Receiver<Reply>) -> Result<Option<Heading>> {
    while let Some(reply) = replies.next()? {
        match reply {
            Reply::Heading(heading) => return Ok(Some(heading)),
            Reply::Doubt(doubt) => output::remark(doubt)?,
        }
    }
    Ok(None)
}

/// Takes one stream off the socket, whether or not it can be written.
fn receive_under(
    to: &mut Destination<'_>,
    name: &str,
    replies: &mut Receiver<Reply>,
    bar: &ProgressBar,
) -> Result<()> {
    let mut is_taken = false;
    let written = to.write(name, |file| copy(replies, file, bar).map(|()| is_taken = true));
    if !is_taken && written.as_ref().is_err_and(|error| !error.is::<Failure>()) {
        let _ = copy(replies, &mut io::sink(), bar);
    }
    written
}

fn copy(replies: &mut Receiver<Reply>, to: &mut impl Write, bar: &ProgressBar) -> Result<()> {
    while let Some(bytes) = replies.data()? {
        to.write_all(bytes)?;
        bar.inc(bytes.len() as u64);
    }
    Ok(to.flush()?)
}

impl Call for Read {
    const NAME: &str = "get";
    type Reply = Reply;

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
        let (reader, target) = (node.reader()?, Target::from(self.target.as_str()));
        let file = reader.open(&target).await?;
        for doubt in file.doubts() {
            output.message(&warning(*doubt)).await?;
        }
        output.message(&Heading { name: self.target, size: file.stat().size }).await?;
        Begun::start(&file).await?.send(output).await
    }
}

impl Call for ReadAll {
    const NAME: &str = "get-all";
    type Reply = Reply;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let reader = node.reader()?;
        let browse =
            |after| Browse { prefix: self.prefix.clone(), delimiter: None, after, limit: PAGE_FILES };
        let mut page = reader.browse(browse(None)).await?;
        for doubt in reader.doubts_under(&self.prefix).await? {
            output.message(&warning(doubt)).await?;
        }
        loop {
            let mut files = stream::iter(page.files).map(|stat| begin(&reader, stat)).buffered(FILES_AHEAD);
            while let Some((heading, begun)) = output.flush_unless_ready(files.next()).await? {
                output.message(&heading).await?;
                let sent = async { begun?.send(output).await }.await;
                output.end(sent).await?;
            }
            let Some(last) = page.next else { return Ok(()) };
            page = reader.browse(browse(Some(last))).await?;
        }
    }
}

fn warning(doubt: Doubt) -> &'static str {
    match doubt {
        Doubt::Behind => {
            "This node is behind, so there may be newer files than it knows: see `blindmesh status`."
        }
        Doubt::Sealed => {
            "Some objects cannot be opened yet, and are left out: `blindmesh ls` shows them as sealed."
        }
        Doubt::Unsent => "What was saved here may be left out until it is replicated: run `blindmesh sync`.",
    }
}

/// A read whose first bytes have come.
struct Begun {
    first: Option<Bytes>,
    rest: blindmesh_node::Contents,
}

async fn begin(reader: &Reader, listed: Stat) -> (Heading, Result<Begun>) {
    let file = reader.open_listed(&listed).await;
    // It may have grown since it was listed.
    let size = file.as_ref().map_or(listed.size, |file| file.stat().size);
    (Heading { name: listed.name, size }, async { Begun::start(&file?).await }.await)
}

impl Begun {
    async fn start(file: &blindmesh_node::File) -> Result<Self> {
        let mut rest = file.read_all()?;
        Ok(Self { first: rest.next().await?, rest })
    }

    async fn send(mut self, output: &mut Output) -> Result<()> {
        let mut next = self.first;
        while let Some(bytes) = next {
            output.data(&bytes).await?;
            next = self.rest.next().await?;
        }
        Ok(())
    }
}
