//! The checker: it judges the record and the disks, not the nodes' opinion of themselves.

mod answers;
mod blind;
mod copies;
mod findings;
mod needles;
mod opening;
mod revoked;
mod shares;

use std::num::NonZero;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use blindmesh_unseal::RecoveryKey;

pub use findings::{Evidence, Findings, Promise, Verdict};

use crate::dataset::Dataset;
use crate::harness::{Node, Role};
use crate::record::Record;
use crate::workload::Name;

/// A machine that took part.
pub struct Witness<'a> {
    /// Its name.
    pub name: Name,
    /// Its folder and its commands.
    pub node: &'a Node,
    /// Whether it was neither removed nor destroyed.
    pub is_member: bool,
    /// Whether it was removed. One that was only destroyed is still in the roster.
    pub is_removed: bool,
}

/// All that the checker is given. First [`question`](Self::question), then, with every node
/// stopped, [`search`](Self::search).
pub struct Case<'a> {
    /// What was written.
    pub dataset: &'a Dataset,
    /// How many copies the archives were asked to keep, if not all.
    pub copies: Option<usize>,
    /// What happened.
    pub record: &'a Record,
    /// Where the evidence goes.
    pub findings: &'a Findings,
    /// The machines.
    pub witnesses: Vec<Witness<'a>>,
    /// Copies of gateways' disks as a kill left them.
    pub seized: Vec<PathBuf>,
    /// With it the checker learns every secret, in order to look for them.
    pub recovery: &'a RecoveryKey,
    /// Gateways that were seen to have every removal, and when.
    pub informed: &'a [(usize, Instant)],
}

impl<'a> Case<'a> {
    /// Searches every disk. `stop` ends it early, with an error.
    pub fn search(&self, stop: impl Fn() -> bool + Sync) -> Result<()> {
        for crash in self.record.crashes.lock().iter() {
            self.findings.broken(Promise::Converges, crash);
        }
        self.audit_archives(&stop)?;
        self.check_survivors();
        self.check_shares();
        self.check_claims();
        let opened = self.open_everything()?;
        self.check_blindness(&opened.secrets, &stop)?;
        self.attack_with_removed_disks(&opened)
    }

    fn of(&self, role: Role) -> impl Iterator<Item = &Witness<'a>> {
        self.witnesses.iter().filter(move |witness| witness.name.role == role)
    }

    fn members(&self, role: Role) -> impl Iterator<Item = &Witness<'a>> {
        self.of(role).filter(|witness| witness.is_member)
    }

    fn witness(&self, name: Name) -> Option<&Witness<'a>> {
        self.witnesses.iter().find(|witness| witness.name == name)
    }
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}
