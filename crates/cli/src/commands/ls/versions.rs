//! `ls --versions`: what each name has been, with a file that grew as one version.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Write};

use anyhow::Result;
use blindmesh_node::{ObjectId, Reader, Stat, Version, VersionPages, is_time_doubtful};
use serde::{Deserialize, Serialize};

use super::Flaws;
use crate::local::Output;
use crate::output::{BAD, DIM, paint, printable, size, time};
use crate::selection::Selection;

pub const HEADING: &str =
    "VERSION                                                                 SIZE  WRITTEN (UTC)        NAME";

#[derive(Serialize, Deserialize)]
pub struct Line {
    name: String,
    /// What `get --version` takes.
    id: ObjectId,
    /// What `get --fingerprint` takes.
    fingerprint: String,
    size: u64,
    time_ns: u64,
    /// Whether the clock that gave the time cannot have been right.
    time_doubtful: bool,
    /// Whether this is what the name reads as.
    latest: bool,
    suspect: bool,
    retracted: bool,
}

pub async fn list(
    reader: &Reader,
    selection: &mut Selection,
    flaws: &mut Flaws,
    output: &mut Output,
) -> Result<()> {
    for prefix in selection.prefixes(reader) {
        let mut last = None;
        loop {
            let mut names = reader.names_after(&prefix, last.as_deref()).await?;
            for name in &names {
                if selection.has_name(name) {
                    let pages = reader.versions(name).await?.tell(flaws);
                    let once_recent = selection.once_recent(reader, name).await?;
                    list_pages(reader, pages, &once_recent, selection, output).await?;
                }
            }
            last = names.pop();
            if last.is_none() {
                break;
            }
        }
    }
    Ok(())
}

/// Each line waits for the version before it, whose time may show that the clock went back.
async fn list_pages(
    reader: &Reader,
    mut pages: VersionPages,
    once_recent: &BTreeSet<Option<ObjectId>>,
    selection: &mut Selection,
    output: &mut Output,
) -> Result<()> {
    let mut versions = VecDeque::new();
    loop {
        while versions.len() < 2
            && let Some(page) = pages.next_page().await?
        {
            versions.extend(page);
        }
        let Some(version) = versions.pop_front() else { return Ok(()) };
        let Version { stat, latest, .. } = &version;
        let was_recent =
            *latest && !once_recent.is_empty() || stat.file.is_some() && once_recent.contains(&stat.file);
        let went_back = was_recent && selection.is_too_old(stat.time_ns);
        let has_arrived = selection.has_arrived(&stat.name, stat.file.unwrap_or(stat.id));
        let grew_past = selection.grew_past_its_end(reader, stat).await?;
        let line = Line::of(version, versions.front());
        if has_arrived
            && (grew_past || selection.has_dated(&line.name, line.time_ns, line.time_doubtful || went_back))
        {
            output.message(&line).await?;
        }
    }
}

impl Line {
    fn of(Version { stat, latest, suspect, retracted }: Version, earlier: Option<&Version>) -> Self {
        let (is_doubtful, Stat { name, id, size, time_ns, fingerprint, .. }) =
            (stat.is_time_doubtful(), stat);
        let went_back = |it: &Version| time_ns < it.stat.time_ns && !is_time_doubtful(it.stat.time_ns);
        let time_doubtful = is_doubtful || earlier.is_some_and(went_back);
        Self {
            name,
            id,
            fingerprint: hex::encode(fingerprint),
            size,
            time_ns,
            time_doubtful,
            latest,
            suspect,
            retracted,
        }
    }

    pub fn describe(&self, out: &mut dyn Write) -> io::Result<()> {
        let time = time(self.time_ns);
        write!(out, "{}  {:>10}  {time}  {}", paint(DIM, self.id), size(self.size), printable(&self.name))?;
        if self.latest {
            write!(out, "  {}", paint(DIM, "latest"))?;
        }
        let marks =
            [(self.time_doubtful, "wrong clock"), (self.suspect, "suspect"), (self.retracted, "retracted")];
        for (_, mark) in marks.iter().filter(|(is, _)| *is) {
            write!(out, "  {}", paint(BAD, mark))?;
        }
        writeln!(out)
    }
}
