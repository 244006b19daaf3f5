//! What kept one scan from saving everything.

use std::fmt::{self, Display};
use std::io;

use blindmesh_node::{Alerts, Fault};

use super::{files, pulse};

/// How many files an alert names.
const NAMED: usize = 3;

/// The faults of one round.
#[derive(Debug, Default, PartialEq)]
pub struct Trouble {
    /// Why the folder itself cannot be read.
    pub gone: Option<String>,
    /// The first few faults, and how many there were.
    faults: Vec<String>,
    count: usize,
}

impl Trouble {
    /// Notes why one file, or the cursors, could not be saved.
    pub fn note(&mut self, subject: &str, error: impl Display) {
        self.count += 1;
        if self.count <= NAMED {
            self.faults.push(format!("{subject}: {error}"));
        }
    }

    /// Notes why one file is left for the next scan. It is no fault if it has been renamed or deleted.
    pub fn attempt<T: Default>(&mut self, subject: &str, outcome: io::Result<T>) -> T {
        pulse::note_answer();
        outcome.or_else(files::unless_gone).map_err(|error| self.note(subject, error)).unwrap_or_default()
    }

    /// Whether no fault has been noted.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Raises the alerts that it calls for, and ends the others.
    pub fn report(&self, alerts: &Alerts) {
        alerts.track(Fault::WatchGone, self.gone.as_ref().map_or(Ok(()), Err));
        alerts.track(Fault::WatchUnsaved, if self.is_empty() { Ok(()) } else { Err(self) });
    }
}

impl Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.faults.join("; "))?;
        if self.count > NAMED { write!(f, "; and {} more", self.count - NAMED) } else { Ok(()) }
    }
}
