//! `get -r`, the command's side: keeping a plain folder current. `serve` has the node's.
//!
//! The node lists the files. The command asks where the files have gone of which it has copies that are not current, and
//! renames those copies. It then asks for what it lacks. A file that has only grown is sent from where its copy ends.
//!
//! A copy is deleted last, and only if other copies have all its rows. Each copy that loses its bytes is named, and so is each
//! that stays though it is no longer what its name reads as. One with data that has become suspect is moved aside.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;
use std::sync::Arc;
use std::{mem, thread};

use anyhow::{Context as _, Result, ensure};
use blindmesh_node::{Demand, Shortcuts, Whereabouts};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::committing::Committer;
use super::copy;
use super::repeating::Repeating;
use crate::commands::Context;
use crate::destination::{Change, Destination, Stamp, Written};
use crate::local::{Client, Failure, Receiver, Sender};
use crate::output::{self, count, printable, remark, say, say_json, size};
use crate::selection::Period;

pub const PAGE_FILES: usize = 4096;
/// No station has this name.
const SUSPECT_FOLDER: &str = ".suspect";

#[derive(Serialize, Deserialize)]
pub struct Mirror {
    pub pattern: String,
    pub period: Period,
    pub demand: Demand,
    pub shortcuts: Shortcuts,
    pub follow: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// Names that match the pattern.
    Page(Vec<(String, Offer)>),
    /// That was all, under these prefixes. The command answers with some copies that are not current, as [`Wanted`].
    Listed(Vec<String>),
    /// The command answers with more, until it has none.
    Traced(Traced),
    /// The command answers with some files that it lacks. It is asked again after those, until it has none.
    Ready,
    /// A stream of bytes follows. One stream can fail, and the rest go on.
    File(Heading),
    /// A pass through all the files has ended.
    Passed,
}

/// What has become of the files of some copies.
#[derive(Default, Serialize, Deserialize)]
pub struct Traced {
    /// Those that have left their names.
    pub moved: Vec<(String, Whereabouts)>,
    /// The copies whose versions are not known, each with where the last file of its name has gone.
    pub strays: Vec<(String, String)>,
    /// Those that were rotated out of the pattern, and have grown since.
    pub behind: Vec<String>,
    /// Those with data that has become suspect.
    pub suspect: Vec<String>,
}

/// What a current copy of a name is like.
#[derive(Serialize, Deserialize)]
pub enum Offer {
    Selected(Stamp),
    /// A read of it may be refused, or it was not listed, so no copy is taken for current until it has been tried.
    Doubtful,
    /// Its time is outside the period, so it is not fetched.
    OtherDate(Stamp),
    /// All its versions are suspect or retracted.
    Hidden,
    /// It would spoil the database beside it, so a copy is given another name.
    Harmful(Stamp),
}

#[derive(Default, Serialize, Deserialize)]
pub struct Heading {
    pub name: String,
    /// Where in the file the bytes go.
    pub at: u64,
    pub stamp: Stamp,
    /// Whether it comes from a watched folder, so that its reader expects it only to grow.
    pub is_watched: bool,
    /// Whether the name was listed, and has no file now. The next pass may find that under another.
    pub is_gone: bool,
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
    destination: Arc<Destination<'a>>,
    bar: ProgressBar,
    json: bool,
    written: u64,
    bytes: u64,
    unchanged: u64,
    failed: BTreeSet<String>,
    /// Those failures that are told only if no other pass comes, or that has them too.
    untold: BTreeMap<String, anyhow::Error>,
    /// The copies that stay as they are, though they are not current.
    outdated: BTreeSet<String>,
    is_lack: bool,
    /// The listed names whose copies were current, and the others, until they are dealt with.
    current: BTreeSet<String>,
    offers: BTreeMap<String, Offer>,
    /// The copies that the node has yet to be asked about, and those that it has said have moved.
    untraced: Vec<Wanted>,
    moved: BTreeMap<String, Whereabouts>,
    spares: Vec<Spare>,
    /// It begins with the first copy that is written from its start.
    repeating: Option<Repeating>,
}

/// A copy whose rows the mesh says are in other files.
struct Spare {
    name: String,
    /// It makes way if another file has its name.
    kept_as: String,
    others: Vec<String>,
}

impl Mirror {
    pub fn run(&self, client: &Client, folder: &Path, context: &Context) -> Result<()> {
        let (mut wants, mut replies) = client.converse(self)?;
        let (mut pass, mut last) = (Pass::new(folder, context), None::<Pass<'_>>);
        let mut after_files = None;
        while let Some(reply) = after_files.take().map_or_else(|| replies.next(), |it| Ok(Some(it)))? {
            match reply {
                Reply::Page(offers) => pass.note_offers(offers),
                Reply::Listed(prefixes) => {
                    pass.find_untraced(&prefixes);
                    pass.ask_whereabouts(&mut wants, last.as_ref())?;
                }
                Reply::Traced(Traced { moved, strays, behind, suspect }) => {
                    suspect.into_iter().try_for_each(|name| pass.set_aside(name, last.as_ref()))?;
                    pass.offers.extend(behind.into_iter().map(|name| (name, Offer::Doubtful)));
                    for (name, now) in strays {
                        let why = format!(
                            "the logger has moved that name's rows to {now}. Delete it, if it is a copy"
                        );
                        pass.note_outdated(name, &why, last.as_ref())?;
                    }
                    pass.moved.extend(moved);
                    pass.ask_whereabouts(&mut wants, last.as_ref())?;
                }
                Reply::Ready => pass.ask_for_files(&mut wants, last.as_ref())?,
                Reply::File(heading) => {
                    after_files = pass.receive_all(heading, (&mut wants, &mut replies), last.as_ref())?;
                    ensure!(after_files.is_some(), "the node's answer ended too soon");
                }
                Reply::Passed => {
                    pass.delete_spares(last.as_ref())?;
                    pass.summarise(last.is_none())?;
                    pass.tell_of_repeats()?;
                    last = Some(mem::replace(&mut pass, Pass::new(folder, context)));
                }
            }
        }
        let Pass { written, unchanged, failed, untold, is_lack, .. } =
            last.context("the node sent nothing")?;
        untold.iter().try_for_each(|(name, error)| output::failed(name, error))?;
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
            (Destination::mirror(folder, &context.folder).into(), ProgressBar::hidden(), context.json);
        let (written, bytes, unchanged, failed, outdated, is_lack) = Default::default();
        let (current, offers, untraced, moved) = Default::default();
        Self {
            folder,
            destination,
            bar,
            json,
            written,
            bytes,
            unchanged,
            failed,
            untold: BTreeMap::new(),
            outdated,
            is_lack,
            current,
            offers,
            untraced,
            moved,
            spares: Vec::new(),
            repeating: None,
        }
    }

    fn note_offers(&mut self, offers: Vec<(String, Offer)>) {
        for (name, offer) in offers {
            let is_current =
                |current| self.destination.stamp_of(&name).is_some_and(|copy| copy.matches(current));
            match offer {
                Offer::Selected(current) if is_current(current) && self.destination.keep(&name) => {
                    self.unchanged += 1;
                    self.current.insert(name);
                }
                offer => _ = self.offers.insert(name, offer),
            }
        }
    }

    /// Finds the copies that are not current, whether or not their names are still listed.
    fn find_untraced(&mut self, prefixes: &[String]) {
        let found = prefixes
            .iter()
            .flat_map(|prefix| self.destination.names_under(&prefix[..blindmesh_seal::ending_start(prefix)]));
        let names: BTreeSet<_> =
            found.filter(|name| !self.current.contains(name)).chain(self.offers.keys().cloned()).collect();
        let copy = |name: String| {
            let stamp = self
                .destination
                .stamp_of(&name)
                .filter(|it| it.fingerprint.is_some() || !self.offers.contains_key(&name))?;
            Some(Wanted { name, stamp: Some(stamp) })
        };
        self.untraced = names.into_iter().filter_map(copy).collect();
    }

    fn ask_whereabouts(&mut self, wants: &mut Sender, last: Option<&Self>) -> Result<()> {
        let some = self.untraced.split_off(self.untraced.len().saturating_sub(PAGE_FILES));
        if some.is_empty() {
            self.move_copies(last)?;
        }
        Ok(wants.message(&some).and_then(|()| wants.flush())?)
    }

    /// A rotation moves each file to the name of the next, so a copy waits until the one in its way has moved.
    fn move_copies(&mut self, last: Option<&Self>) -> Result<()> {
        while let Some((name, found)) = self.moved.pop_first() {
            let mut chain = vec![(name, found)];
            while let Some((_, Whereabouts::Listed(next))) = chain.last()
                && let Some(in_the_way) = self.moved.remove_entry(next)
            {
                chain.push(in_the_way);
            }
            // If the chain is a ring, one copy is replaced, and its file fetched again.
            let names = BTreeSet::from_iter(chain.iter().map(|(name, _)| name.clone()));
            for (place, (name, found)) in chain.into_iter().enumerate().rev() {
                let is_in_ring = matches!(&found, Whereabouts::Listed(to) if names.contains(to) && self.destination.stamp_of(to).is_some());
                if !is_in_ring && let Err(error) = self.move_copy(&name, &found, place > 0) {
                    self.note_outdated(
                        name,
                        &format!("its file has moved, and the copy cannot: {error:#}"),
                        last,
                    )?;
                }
            }
        }
        Ok(())
    }

    /// `is_awaited` says that another copy is to have its name.
    fn move_copy(&mut self, name: &str, found: &Whereabouts, is_awaited: bool) -> Result<()> {
        let is_in_the_way = is_awaited || self.offers.contains_key(name);
        if let Whereabouts::Listed(to) = found
            && self.destination.stamp_of(to).is_none()
        {
            // It is found again from here if its file comes back among the names that are wanted.
            ensure!(self.offers.contains_key(to) || is_in_the_way, "you did not ask for {to}");
            self.destination.rename(name, to)?;
            if !self.offers.contains_key(to) {
                // The copy lacks whatever its file gained before it moved.
                self.offers.insert(to.clone(), Offer::Doubtful);
            }
            return self.tell_of_a_copy(&format!("Renamed {name} to {to}"));
        }
        let mut kept_as = name.to_owned();
        if let Some(copy) = self.destination.stamp_of(name).filter(|_| is_in_the_way) {
            kept_as = blindmesh_seal::aside_name(name, copy.time_ns);
            self.destination.rename(name, &kept_as)?;
        }
        self.spares.push(Spare { name: name.to_owned(), kept_as, others: found.names().to_vec() });
        Ok(())
    }

    /// Takes a copy out of reach of every pattern, since it may have a thief's data.
    fn set_aside(&mut self, name: String, last: Option<&Self>) -> io::Result<()> {
        let time_ns = self.destination.stamp_of(&name).map_or(0, |it| it.time_ns);
        let to = format!("{SUSPECT_FOLDER}/{name}.{time_ns}");
        if let Err(error) = self.destination.rename(&name, &to) {
            let why = format!("it has data that is now suspect, and cannot be moved: {error:#}. Delete it");
            return self.note_outdated(name, &why, last);
        }
        let said = format!("{name} had data that is now suspect, so its copy was moved to {to}.");
        self.bar.suspend(|| remark(printable(&said)))
    }

    fn delete_spares(&mut self, last: Option<&Self>) -> Result<()> {
        for Spare { name, kept_as, others } in mem::take(&mut self.spares) {
            match self.destination.remove_spare(&kept_as, &others) {
                Ok(()) => {
                    let said = format!("Deleted {name}, since another file has all its rows");
                    if self.json { remark(printable(&said))? } else { self.tell_of_a_copy(&said)? }
                }
                Err(error) => {
                    self.note_outdated(kept_as, &format!("it is no longer listed, and {error:#}"), last)?
                }
            }
        }
        Ok(())
    }

    fn tell_of_a_copy(&self, said: &str) -> Result<()> {
        if self.json {
            // Scripts take each line of JSON for a file that was written.
            return Ok(());
        }
        Ok(self.bar.suspend(|| say!("{}", printable(said)))?)
    }

    /// Asks for the next few files that it lacks, or for none if it lacks no more.
    fn ask_for_files(&mut self, wants: &mut Sender, last: Option<&Self>) -> Result<()> {
        let mut wanted = Vec::new();
        while wanted.len() < PAGE_FILES
            && let Some((name, offer)) = self.offers.pop_first()
        {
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
                // Any other file of that name is of the analyst's own connection.
                (Offer::Harmful(current), Some(copy))
                    if copy.fingerprint.is_some() || copy.matches(current) =>
                {
                    let to = blindmesh_seal::aside_name(&name, copy.time_ns);
                    self.destination.rename(&name, &to)?;
                    self.tell_of_a_copy(&format!("Renamed {name} to {to}"))?;
                }
                (Offer::OtherDate(_) | Offer::Hidden | Offer::Harmful(_), _) => {}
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

    /// Takes files until the node has some other reply than a file or a request for more, and gives that.
    fn receive_all(
        &mut self,
        first: Heading,
        (wants, replies): (&mut Sender, &mut Receiver<Reply>),
        last: Option<&Self>,
    ) -> Result<Option<Reply>> {
        let destination = self.destination.clone();
        thread::scope(|scope| {
            let (mut committer, mut reply) =
                (Committer::start(scope, &destination), Ok(Some(Reply::File(first))));
            loop {
                match reply {
                    Ok(Some(Reply::File(heading))) => self.receive(heading, replies, &mut committer, last)?,
                    Ok(Some(Reply::Ready)) => self.ask_for_files(wants, last)?,
                    other => return self.note_outcomes(&mut committer, true, last).and(other),
                }
                reply = replies.next();
            }
        })
    }

    /// Takes one stream off the socket, whether or not it can be written.
    fn receive(
        &mut self,
        heading: Heading,
        replies: &mut Receiver<Reply>,
        committer: &mut Committer,
        last: Option<&Self>,
    ) -> Result<()> {
        let (Heading { name, at, stamp, .. }, mut is_taken) = (&heading, false);
        let waits = committer.is_in_the_way_of(name);
        self.note_outcomes(committer, waits, last)?;
        let fill = |file: &mut dyn Write| {
            copy(replies, file, &self.bar)?;
            is_taken = true;
            Ok(())
        };
        match self.destination.stage(name, *at, *stamp, fill) {
            Ok(staged) => committer.add(heading, staged),
            Err(error) => {
                if !is_taken && !error.is::<Failure>() {
                    // This file has failed already, and a socket that has failed fails the next read too.
                    let _ = copy(replies, &mut io::sink(), &self.bar);
                }
                self.note_failed(&heading, error, last)?;
            }
        }
        Ok(())
    }

    fn note_outcomes(&mut self, committer: &mut Committer, waits: bool, last: Option<&Self>) -> Result<()> {
        while let Some((heading, outcome)) = committer.next(waits) {
            match outcome {
                Ok(written) => self.note_written(&heading, written)?,
                Err(error) => self.note_failed(&heading, error, last)?,
            }
        }
        Ok(())
    }

    /// A failure is told once, and not at each pass.
    fn note_failed(&mut self, heading: &Heading, error: anyhow::Error, last: Option<&Self>) -> Result<()> {
        let name = &heading.name;
        self.is_lack |= crate::is_lack(&error);
        let (has_failed, is_untold) =
            last.map_or((false, false), |last| (last.failed.contains(name), last.untold.contains_key(name)));
        if self.failed.insert(name.clone()) {
            if heading.is_gone && !has_failed {
                self.untold.insert(name.clone(), error);
            } else if is_untold || !has_failed {
                self.bar.suspend(|| output::failed(name, &error))?;
            }
        }
        Ok(())
    }

    fn note_written(
        &mut self,
        Heading { name, at, stamp, is_watched, .. }: &Heading,
        Written { change, remark: said }: Written,
    ) -> Result<()> {
        let (fetched, replaced) = (stamp.size - at, change == Change::Replaced);
        self.written += 1;
        self.bytes += fetched;
        if *at == 0 {
            self.repeating.get_or_insert_with(|| Repeating::start(self.folder)).add(name);
        }
        if self.json {
            say_json(&json!({"name": name, "size": stamp.size, "fetched": fetched, "replaced": replaced}))?;
        }
        if let Some(said) = said {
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

    /// The logger wrote those rows twice, so the copies are right, and this is no warning.
    fn tell_of_repeats(&mut self) -> io::Result<()> {
        let Some(copies @ 1..) = self.repeating.take().map(Repeating::count) else { return Ok(()) };
        let said = format!(
            "Dated rows of other files are repeated in {}. `blindmesh rows` gives each row once.",
            count(copies, "file")
        );
        if self.json { remark(said) } else { say!("{said}") }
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
