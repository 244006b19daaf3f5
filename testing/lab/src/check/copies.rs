//! Checking the archives' disks against what was saved, and against what was called replicated.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};

use super::{Case, Promise, Witness, cores};
use crate::disks::{self, Audit};
use crate::harness::{Role, at_most};
use crate::record::{Claim, Custody, Fate};
use crate::workload::Name;

impl Case<'_> {
    /// Verifies every signature and hash on every archive, destroyed and removed ones too.
    pub(super) fn audit_archives(&self, stop: &(impl Fn() -> bool + Sync)) -> Result<()> {
        let archives: Vec<_> = self.of(Role::Archive).collect();
        let audit = |archive: &&Witness| {
            ensure!(!stop(), "interrupted");
            let Audit { holdings, batches, invalid } =
                disks::audit(archive.node.dir(), self.recovery.mesh_id())?;
            for what in invalid {
                self.findings.broken(Promise::Authentic, format!("{} stores {what}", archive.name));
            }
            // Unless the run made some bad bytes, there were none to refuse.
            if *self.record.damaged.lock() > 0 {
                self.findings.count(
                    Promise::Authentic,
                    "stored batches with a good signature and good bodies",
                    batches,
                );
            }
            self.record.custody(archive.name.number).looked(holdings, false);
            Ok(())
        };
        self.findings.count(
            Promise::Authentic,
            "objects damaged on their disks",
            *self.record.damaged.lock(),
        );
        at_most(cores(), &archives, audit).into_iter().collect()
    }

    /// The archives hold every object that had a copy left. Unless any has declared its room, all hold the same.
    pub(super) fn check_survivors(&self) {
        let survivors = self.record.survivors();
        let custodies: Vec<_> = self.record.custodies().collect();
        let last_look = |archive: &Witness| {
            Some((archive.name, &custodies[archive.name.number].looks().last()?.holdings))
        };
        let disks: Vec<_> = self.members(Role::Archive).filter_map(last_look).collect();
        let Some((fullest, most)) = disks.iter().max_by_key(|(_, holdings)| holdings.len()) else { return };

        for (name, holdings) in disks.iter().filter(|(_, holdings)| holdings != most && !self.has_rooms()) {
            let how = format!(
                "{name} holds {} objects, and not the same as the {} of {fullest}",
                holdings.len(),
                most.len()
            );
            self.findings.broken(Promise::Converges, how);
        }
        self.findings.count(Promise::Converges, "archives' disks compared", disks.len());

        let is_anywhere = |id| most.contains(id) || disks.iter().any(|(_, holdings)| holdings.contains(id));
        for (gateway, save) in survivors.iter().filter(|(_, save)| !is_anywhere(&save.id)) {
            let how = format!("{} saved {}, which no archive holds", Name::gateway(*gateway), save.id);
            self.findings.broken(Promise::Saved, how);
        }
        self.findings.count(
            Promise::Saved,
            "saved objects looked for on the archives' disks",
            survivors.len(),
        );

        for (gateway, save) in
            survivors.iter().filter(|(_, save)| save.fate == Fate::Waiting && disks.len() >= 3)
        {
            let how = format!("{} never reported {} replicated", Name::gateway(*gateway), save.id);
            self.findings.broken(Promise::Converges, how);
        }
    }

    /// Each `replicated` event named three archives, and their disks bear it out.
    pub(super) fn check_claims(&self) {
        let guards: Vec<_> = self.record.custodies().collect();
        let custodies: Vec<&Custody> = guards.iter().map(|custody| &**custody).collect();
        let gateways: Vec<_> = self.of(Role::Gateway).map(|gateway| gateway.name).collect();
        at_most(cores(), &gateways, |gateway| {
            for claim in self.record.book(gateway.number).claims() {
                match falsehood(claim, &custodies) {
                    Some(how) => self.findings.broken(Promise::Replicated, format!("{gateway} {how}")),
                    None => self.findings.count(
                        Promise::Replicated,
                        "objects found on the three disks that signed for them",
                        claim.ids.len(),
                    ),
                }
            }
        });
        let stops = custodies.iter().map(|custody| custody.looks().len().saturating_sub(1)).sum();
        self.findings.count(
            Promise::Replicated,
            "looks at an archive's disk in mid-run, as a fault left it",
            stops,
        );
    }
}

fn falsehood(claim: &Claim, custodies: &[&Custody]) -> Option<String> {
    let holders: BTreeSet<_> = claim.archives().filter(|number| *number < custodies.len()).collect();
    if holders.len() < 3 {
        return Some(format!("counted {:?} as three archives", claim.holders));
    }
    holders.into_iter().find_map(|holder| {
        let id = claim.ids.iter().find(|id| !custodies[holder].bears_out(id, claim.at))?;
        Some(format!("called {id} replicated, and the disk of archive-{holder} did not have it"))
    })
}
