//! What an operator should act on. docs/OPERATIONS.md says what to do about each.

use blindmesh_roster::Standing;
use blindmesh_seal::{BatchRef, planted};
use blindmesh_store::Shelf;

use super::{ArchiveStatus, State, Status};
use crate::{Alert, Engine, Fault, Keep};

/// How many names an alert spells out.
const NAMED: usize = 12;

impl Engine {
    /// The worst first.
    pub(super) fn alerts(&mut self, status: &Status, is_alarming: bool) -> Vec<Alert> {
        let when = |is_so: bool, message: &str| is_so.then(|| message.to_owned());
        let alerts = [
            (Fault::Removed, when(status.state == State::Removed, Fault::Removed.cause())),
            (Fault::DiskFailed, when(self.store.is_failed(), Fault::DiskFailed.cause())),
            (Fault::BelowThree, below_three(status).filter(|_| is_alarming)),
            (Fault::SavedLost, self.saved_lost()),
            (Fault::HoldersDark, self.holders_dark(&status.archives)),
            (Fault::AuditFailed, audit_failed(&status.archives)),
            (
                Fault::DiskFull,
                when(self.store.is_full(), "the disk is full; this node takes and signs nothing more"),
            ),
            (Fault::Damaged, self.damaged()),
            (Fault::SuspectCap, self.suspect_cap()),
            (Fault::VoidMembers, self.void_members()),
        ];
        alerts.into_iter().filter_map(|(fault, message)| Some(Alert::new(fault, message?))).collect()
    }

    fn saved_lost(&self) -> Option<String> {
        let lost = self.publisher.lost();
        (lost > 0).then(|| format!("{lost} saved objects rotted on this disk before they were sent"))
    }

    fn holders_dark(&self, archives: &[ArchiveStatus]) -> Option<String> {
        let is_dark = |id| self.claims.get(id).is_some_and(|holder| holder.is_dark(self.now));
        let dark = archives.iter().filter(|archive| is_dark(archive.id) && !planted::active("never-dark"));
        let names = list(dark.map(|archive| match archive.heard_ago_s {
            Some(seconds) => format!("{} (for {seconds} s)", archive.name),
            None => format!("{} (since this node started)", archive.name),
        }))?;
        Some(format!("dark archives: {names}"))
    }

    fn damaged(&mut self) -> Option<String> {
        if self.config.keep != Keep::All {
            return None;
        }
        // Nothing is missing if twins in other batches have all its objects.
        let lacks_objects = |id| self.store.objects(Shelf::Held, id) < self.store.objects(Shelf::Listed, id);
        let is_missed = |batch: &BatchRef| lacks_objects(batch.producer) && !self.is_written_off(batch);
        let damaged = self.store.damaged().into_iter().filter(is_missed).count();
        (damaged > 0).then(|| format!("{damaged} batches on this disk are damaged, and await a good copy"))
    }

    fn suspect_cap(&self) -> Option<String> {
        let names = list(self.capped_producers().map(|id| self.name_of(id)))?;
        Some(format!("no more suspect objects are taken from: {names}"))
    }

    fn void_members(&self) -> Option<String> {
        let names = list(self.roster.with_standing(Standing::Void).map(|machine| machine.name.clone()))?;
        let is_ours_to_mend = self.roster.is_admin(self.me());
        is_ours_to_mend.then(|| format!("admitted by an admin who was being removed, and so out: {names}"))
    }
}

fn below_three(status: &Status) -> Option<String> {
    let whose =
        list(status.below_three_by_producer.iter().map(|(name, objects)| format!("{name} ({objects})")))?;
    let at_none = match status.copies.first() {
        None | Some(0) => String::new(),
        Some(objects) => format!(", and {objects} of them have none"),
    };
    Some(format!(
        "{} objects have fewer than three live copies{at_none}: {whose}",
        status.objects.below_three
    ))
}

fn audit_failed(archives: &[ArchiveStatus]) -> Option<String> {
    let names =
        list(archives.iter().filter(|archive| archive.discounted).map(|archive| archive.name.clone()))?;
    Some(format!("these archives claim what they cannot produce, and do not count: {names}"))
}

/// Names for a message, or `None` if there are none.
fn list(names: impl Iterator<Item = String>) -> Option<String> {
    let names: Vec<_> = names.collect();
    let named = names.chunks(NAMED).next()?.join(", ");
    Some(if names.len() > NAMED { format!("{named} and {} more", names.len() - NAMED) } else { named })
}
