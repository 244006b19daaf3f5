//! `ls --versions`: what each name has been, with a file that grew as one version.

use std::io::{self, Write};

use anyhow::Result;
use blindmesh_node::{ObjectId, Reader, Stat, Version, is_time_doubtful};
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
        while let Some(name) = reader.next_name(&prefix, last.as_deref()).await? {
            let versions = if selection.has_name(&name) {
                reader.versions(&name).await?.tell(flaws)
            } else {
                Vec::new()
            };
            for line in Line::all(versions).into_iter().filter(|line| selection.has(&name, line.time_ns)) {
                output.message(&line).await?;
            }
            last = Some(name);
        }
    }
    Ok(())
}

impl Line {
    /// A line for each of one name's versions, which are in order from the latest.
    fn all(versions: Vec<Version>) -> Vec<Self> {
        let times: Vec<_> = versions.iter().map(|version| version.stat.time_ns).collect();
        let line = |(index, Version { stat, latest, suspect, retracted }): (usize, Version)| {
            let Stat { name, id, size, time_ns, fingerprint, .. } = stat;
            let went_back = |&earlier_ns: &u64| time_ns < earlier_ns && !is_time_doubtful(earlier_ns);
            let time_doubtful = is_time_doubtful(time_ns) || times.get(index + 1).is_some_and(went_back);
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
        };
        versions.into_iter().enumerate().map(line).collect()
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
