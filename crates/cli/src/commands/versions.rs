//! `ls --versions`: what each name has been, with a file that grew as one version.

use std::io::{self, Write};
use std::mem;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use blindmesh_node::{Node, ObjectId, Stat, Version, is_time_doubtful};
use serde::{Deserialize, Serialize};

use crate::local::{Call, Caller, Client};
use crate::output::{BAD, DIM, paint, printable, size};

#[derive(Serialize, Deserialize)]
pub struct Versions {
    pub prefix: String,
    pub stale: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Line {
    name: String,
    /// What `get --version` takes.
    id: ObjectId,
    size: u64,
    time_ns: u64,
    /// Whether the clock that gave the time cannot have been right.
    time_doubtful: bool,
    /// Whether this is what the name reads as.
    latest: bool,
    suspect: bool,
    retracted: bool,
}

impl Versions {
    pub fn print(&self, client: &Client, json: bool) -> Result<()> {
        let mut is_first = true;
        client.call(self)?.print(json, |line, out| {
            if mem::take(&mut is_first) {
                let heading = format!("{:<64}  {:>10}  {:<20}  NAME", "VERSION", "SIZE", "SAVED");
                writeln!(out, "{}", paint(DIM, heading))?;
            }
            line.describe(out)
        })
    }
}

impl Line {
    /// A line for each of one name's versions, which are in order from the latest.
    fn all(versions: Vec<Version>) -> Vec<Self> {
        let latest = versions.iter().position(|version| !version.suspect && !version.retracted);
        let times: Vec<_> = versions.iter().map(|version| version.stat.time_ns).collect();
        let line = |(index, Version { stat, suspect, retracted }): (usize, Version)| {
            let Stat { name, id, size, time_ns, .. } = stat;
            let went_back = |&earlier_ns: &u64| time_ns < earlier_ns && !is_time_doubtful(earlier_ns);
            let time_doubtful = is_time_doubtful(time_ns) || times.get(index + 1).is_some_and(went_back);
            Self { name, id, size, time_ns, time_doubtful, latest: Some(index) == latest, suspect, retracted }
        };
        versions.into_iter().enumerate().map(line).collect()
    }

    fn describe(&self, out: &mut dyn Write) -> io::Result<()> {
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_nanos(self.time_ns));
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

impl Call for Versions {
    const NAME: &str = "versions";
    type Reply = Line;

    async fn serve(self, node: &Node, Caller { output, .. }: &mut Caller) -> Result<()> {
        let reader = node.reader()?.at_hand_if(self.stale);
        let verdict = reader.accept(reader.check(&self.prefix).await?);
        if let Ok(doubts) = &verdict {
            output.warn(&doubts.to_string()).await?;
        }
        let mut last = None;
        while let Some(name) = reader.next_name(&self.prefix, last.as_deref()).await? {
            for line in Line::all(reader.versions(&name).await?) {
                output.message(&line).await?;
            }
            last = Some(name);
        }
        Ok(verdict.map(drop)?)
    }
}
