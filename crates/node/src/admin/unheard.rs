//! Finding out whether archives that leave may take a write with them, of which no other knows.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::{Roster, Unheard};
use blindmesh_seal::MachineId;
use blindmesh_sync::quorum::{Certainty, Purpose, Scope};
use blindmesh_sync::wire::{Query, Reply};
use futures_util::future::join_all;
use tokio::time;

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

    /// The archives that do not answer in time. One that we cannot dial sends us no heartbeat, so it is asked through another.
    pub(super) async fn unheard_archives(&self, timeout: Duration) -> Vec<MachineId> {
        let roster = self.driver.roster();
        let those = |listen: bool| {
            Vec::from_iter(roster.archives().filter(|it| it.address.is_some() == listen).map(|it| it.id))
        };
        let (silent, _) = self.hear_from(&those(true), timeout).await;
        let in_reach = &self.archives.in_reach();
        let unless_it_answers = |archive: MachineId| async move {
            let ask = || self.driver.ask(archive, Query::Runs(vec![self.id()], None));
            let answers = in_reach.contains(&archive)
                && matches!(time::timeout(timeout, ask()).await, Ok(Some(Reply::Runs { .. })));
            (!answers).then_some(archive)
        };
        join_all(silent.into_iter().chain(those(false)).map(unless_it_answers))
            .await
            .into_iter()
            .flatten()
            .collect()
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
    before.machines().any(|it| after.possible_losses(it.id).count() > before.possible_losses(it.id).count())
}
