//! Finding out whether archives that leave may take a write with them, of which no other knows.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::{Roster, Unheard};
use blindmesh_seal::MachineId;
use blindmesh_sync::quorum::{Certainty, Purpose, Scope};

use super::unread::OPTIONAL_WAIT;
use super::{Admin, AdminError, names_of};

impl Admin {
    /// A certain read shows only what is announced, and any three archives that are not heard may hold more.
    pub(super) fn check_unheard(
        &self,
        leaving: &[MachineId],
        unheard: &[MachineId],
    ) -> Result<(), AdminError> {
        let (roster, leaving) =
            (self.driver.roster(), Vec::from_iter(leaving.iter().copied().filter(|it| unheard.contains(it))));
        if roster.may_hide_a_write(&leaving, unheard) {
            return Err(AdminError::Unheard(names_of(&roster, unheard.iter().copied())));
        }
        Ok(())
    }

    /// The archives that do not answer in time.
    pub(super) async fn unheard_archives(&self, timeout: Duration) -> Vec<MachineId> {
        self.hear_from(&Vec::from_iter(self.driver.roster().archives().map(|it| it.id)), timeout).await.0
    }

    /// The note that must go with a forced removal of these archives, or with a restatement that leaves them out, if any must.
    pub(super) async fn note_for(&self, archives: &[MachineId], timeout: Duration) -> Option<Unheard> {
        if archives.is_empty() {
            return None;
        }
        let timeout = timeout.min(OPTIONAL_WAIT);
        let mut staying = self.unheard_archives(timeout).await;
        let roster = self.driver.roster();
        let (mut leaving, heard): (Vec<_>, Vec<_>) =
            archives.iter().partition(|&&it| staying.contains(&it) || roster.member(it).is_none());
        staying.retain(|it| !archives.contains(it));
        let may_hide =
            |leaving: &[MachineId]| roster.may_hide_a_write(leaving, &[leaving, &staying].concat());
        if may_hide(archives) && !self.is_all_elsewhere(&heard).await {
            leaving.extend(heard);
        }
        if !may_hide(&leaving) {
            return None;
        }
        let call =
            self.driver.call_roll(Purpose::Read, Scope::Producers(BTreeSet::new()), Some(OPTIONAL_WAIT));
        // So many could be a quorum by themselves, and take its announcements with them.
        let are_few = 2 * (leaving.len() + staying.len()) < roster.archives().len();
        let was_certain = are_few && call.await.certainty != Certainty::Uncertain;
        Some(Unheard { leaving, staying, was_certain })
    }
}

/// Whether a change of the roster may lose writes that no earlier one could have.
pub(super) fn may_lose_writes(before: &Roster, after: &Roster) -> bool {
    before.members().any(|it| after.possible_losses(it.id).count() > before.possible_losses(it.id).count())
}
