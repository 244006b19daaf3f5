//! `get -r`, the command's side: keeping a plain folder current. `serve` has the node's.
//!
//! The node lists a page of files, the command answers with those that it lacks, and the node sends them. A file
//! that has only grown is sent from where the folder's copy ends.
//!
//! Nothing is deleted. Each copy that loses its bytes is named, and so is each that stays though it is no longer what
//! its name reads as.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::mem;
use std::path::Path;

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::Demand;
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::copy;
use crate::commands::Context;
use crate::destination::{Change, Destination, Stamp};
use crate::local::{Client, Failure, Receiver, Sender};
use crate::output::{self, count, printable, remark, say, say_json, size};
use crate::selection::Period;

#[derive(Serialize, Deserialize)]
pub struct Mirror {
    pub pattern: String,
    pub period: Period,
    pub demand: Demand,
    pub follow: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// Names that match the pattern. The command answers with a list of [`Wanted`].
    Page(Vec<(String, Offer)>),
    /// A stream of bytes follows. One stream can fail, and the rest go on.
    File(Heading),
    /// A pass through all the files has ended.
    Passed,
}

/// What a current copy of a name is like.
#[derive(Serialize, Deserialize)]
pub enum Offer {
    Selected(Stamp),
    /// A read of it may be refused, so no copy is taken for current until it has been tried.
    Doubtful,
    /// Its time is outside the period, so it is not fetched.
    OtherDate(Stamp),
    /// All its versions are suspect or retracted.
    Hidden,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Heading {
    pub name: String,
    /// Where in the file the bytes go.
    pub at: u64,
    pub stamp: Stamp,
    /// Whether it comes from a watched folder, so that its reader expects it only to grow.
    pub is_watched: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Wanted {
    pub name: String,
    /// The copy that is there now.
    pub stamp: Option<Stamp>,
}

/// The command's side of one pass.
struct Pass<'a> {
    folder: &'a Path,
    destination: Destination<'a>,
    bar: ProgressBar,
    json: bool,
    written: u64,
    bytes: u64,
    unchanged: u64,
    failed: BTreeSet<String>,
    /// The copies that stay as they are, though they are not current.
    outdated: BTreeSet<String>,
    is_lack: bool,
}

impl Mirror {
    pub fn run(&self, client: &Client, folder: &Path, context: &Context) -> Result<()> {
        let (mut wants, mut replies) = client.converse(self)?;
        let (mut pass, mut last) = (Pass::new(folder, context), None::<Pass<'_>>);
        while let Some(reply) = replies.next()? {
            match reply {
                Reply::Page(offers) => pass.answer(offers, &mut wants, last.as_ref())?,
                Reply::File(heading) => pass.receive(&heading, &mut replies, last.as_ref())?,
                Reply::Passed => {
                    pass.summarise(last.is_none())?;
                    last = Some(mem::replace(&mut pass, Pass::new(folder, context)));
                }
            }
        }
        let Pass { written, unchanged, failed, is_lack, .. } = last.context("the node sent nothing")?;
        let message = format!("{} could not be read or written", count(failed.len() as u64, "file"));
        ensure!(failed.is_empty(), Failure { message, is_lack });
        ensure!(
            written + unchanged > 0 || !self.period.is_all_time(),
            "no name matches {:?}: see `blindmesh ls`",
            self.pattern
        );
        Ok(())
    }
}

impl<'a> Pass<'a> {
    fn new(folder: &'a Path, context: &Context) -> Self {
        let (destination, bar, json) =
            (Destination::mirror(folder, &context.folder), ProgressBar::hidden(), context.json);
        let (written, bytes, unchanged, failed, outdated, is_lack) = Default::default();
        Self { folder, destination, bar, json, written, bytes, unchanged, failed, outdated, is_lack }
    }

    fn answer(
        &mut self,
        offers: Vec<(String, Offer)>,
        wants: &mut Sender,
        last: Option<&Self>,
    ) -> Result<()> {
        let mut wanted = Vec::new();
        for (name, offer) in offers {
            match (offer, self.destination.stamp_of(&name)) {
                (Offer::Selected(current), stamp) => {
                    if stamp.is_some_and(|copy| copy.matches(current)) && self.destination.keep(&name) {
                        self.unchanged += 1;
                    } else {
                        stamp.into_iter().for_each(|copy| self.destination.expect(&name, copy));
                        wanted.push(Wanted { name, stamp });
                    }
                }
                (Offer::Doubtful, stamp) => {
                    stamp.into_iter().for_each(|copy| self.destination.expect(&name, copy));
                    wanted.push(Wanted { name, stamp });
                }
                (Offer::OtherDate(current), Some(stamp)) if !stamp.matches(current) => {
                    let why = "the mesh now has other contents under this name, with a date that you did not ask for. \
                        Run this without --since and --until to bring it up to date";
                    self.note_outdated(name, why, last)?;
                }
                (Offer::Hidden, Some(_)) => {
                    let why = "all its versions are now suspect or retracted. Delete it, unless you trust it";
                    self.note_outdated(name, why, last)?;
                }
                (Offer::OtherDate(_) | Offer::Hidden, _) => {}
            }
        }
        if !wanted.is_empty() && !self.json && self.bar.is_hidden() {
            self.bar = output::byte_bar("Reading", None);
        }
        Ok(wants.message(&wanted).and_then(|()| wants.flush())?)
    }

    /// It is told once, and not at each pass.
    fn note_outdated(&mut self, name: String, why: &str, last: Option<&Self>) -> io::Result<()> {
        if last.is_none_or(|last| !last.outdated.contains(&name)) {
            let said =
                printable(&format!("{} was left as it is, but {why}.", self.folder.join(&name).display()));
            self.bar.suspend(|| remark(said))?;
        }
        self.outdated.insert(name);
        Ok(())
    }

    /// Takes one stream off the socket, whether or not it can be written. A failure is told once, and not at each pass.
    fn receive(
        &mut self,
        heading: &Heading,
        replies: &mut Receiver<Reply>,
        last: Option<&Self>,
    ) -> Result<()> {
        let (Heading { name, at, stamp, .. }, mut is_taken) = (heading, false);
        let fill = |file: &mut dyn Write| {
            copy(replies, file, &self.bar)?;
            is_taken = true;
            Ok(())
        };
        let error = match self.destination.update(name, *at, *stamp, fill) {
            Ok(change) => return self.note_written(heading, change),
            Err(error) => error,
        };
        if !is_taken && !error.is::<Failure>() {
            // This file has failed already, and a socket that has failed fails the next read too.
            let _ = copy(replies, &mut io::sink(), &self.bar);
        }
        self.is_lack |= crate::is_lack(&error);
        if !self.failed.contains(name) && last.is_none_or(|last| !last.failed.contains(name)) {
            self.bar.suspend(|| output::failed(name, &error))?;
        }
        self.failed.insert(name.clone());
        Ok(())
    }

    fn note_written(
        &mut self,
        Heading { name, at, stamp, is_watched }: &Heading,
        change: Change,
    ) -> Result<()> {
        let (fetched, replaced) = (stamp.size - at, change == Change::Replaced);
        self.written += 1;
        self.bytes += fetched;
        if self.json {
            say_json(&json!({"name": name, "size": stamp.size, "fetched": fetched, "replaced": replaced}))?;
        }
        if let Some(said) = self.destination.remark_on(name) {
            self.bar.suspend(|| remark(printable(&said)))?;
        }
        let name = printable(name);
        if replaced && *is_watched {
            let said = format!(
                "{name} was replaced by a version that does not begin with what its copy held. \
                 `ls --versions {name}` lists the earlier ones."
            );
            self.bar.suspend(|| remark(said))?;
        } else if replaced && !self.json {
            self.bar.suspend(|| say!("Replaced {name} with another version"))?;
        }
        Ok(())
    }

    fn summarise(&self, is_first: bool) -> io::Result<()> {
        self.bar.finish_and_clear();
        let (files, folder) = (count(self.written, "file"), self.folder.display());
        let wrote = format!("Wrote {files} ({}) under {folder}", size(self.bytes));
        match (self.written, self.unchanged) {
            _ if self.json => Ok(()),
            (0, unchanged) if unchanged == 0 || !is_first => Ok(()),
            (_, 0) => say!("{wrote}"),
            (_, unchanged) => say!("{wrote}, and left {} unchanged", output::number(unchanged)),
        }
    }
}
