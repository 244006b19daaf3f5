//! What kept one scan from saving everything.

use std::fmt::{self, Display};
use std::io;

use blindmesh_node::{Alerts, Fault};

use super::{cards, files, pulse};

/// How many files an alert names.
const NAMED: usize = 3;

/// The faults of one round.
#[derive(Debug, Default, PartialEq)]
pub struct Trouble {
    /// Why the folder itself cannot be read.
    pub gone: Option<String>,
    /// Whether that is an error of a folder which is there, and so may have files.
    pub(super) is_unreadable: bool,
    /// Whether a call to a card was given up.
    pub(super) has_met_silence: bool,
    /// Whether there was a fault by the time that all should have been saved. One in deleting a file loses nothing.
    pub(super) has_hindered_saving: bool,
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

    /// Notes why one file is left for the next scan. It is no fault if it has been renamed or deleted. A card that
    /// does not answer has an alert of its own.
    pub fn attempt<T: Default>(&mut self, subject: &str, outcome: io::Result<T>) -> T {
        pulse::note_answer();
        match outcome.or_else(files::unless_gone) {
            Ok(value) => return value,
            Err(error) if cards::is_silence(&error) => self.has_met_silence = true,
            Err(error) => self.note(subject, explained(&error)),
        }
        T::default()
    }

    /// Whether no fault has been noted.
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Why something that is in the folder may be unsaved, if that is through a fault.
    pub(super) fn failure(&self) -> Option<String> {
        let unreadable = self.gone.clone().filter(|_| self.is_unreadable);
        unreadable.or_else(|| self.has_hindered_saving.then(|| self.to_string()))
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

/// The error, with what to do about it if the node is not allowed to read.
pub fn explained(error: &io::Error) -> String {
    if error.kind() != io::ErrorKind::PermissionDenied {
        return error.to_string();
    }
    format!(
        "{error}. The node's user must be able to read it, and to enter each folder above it. The Debian service runs \
         as the user `blindmesh`, and sees nothing under /home or /root unless `systemctl edit blindmesh` gives it \
         `ProtectHome=read-only`"
    )
}
