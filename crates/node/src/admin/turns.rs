//! Removals of archives take turns, since each counts on the archives that another may remove.

use std::collections::BTreeSet;
use std::time::Duration;

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::quorum::Roll;

use super::copies::LEAST_WAIT;
use super::{Admin, AdminError, names_of};
use crate::{Error, Result};

/// A removal that waits for its turn.
pub(super) struct Turn {
    pub archives: Vec<MachineId>,
    pub timeout: Duration,
    /// If it is forced, the roster by which its plan told the risks. It then goes ahead however few archives answer.
    pub forced_on: Option<Roster>,
}

impl Admin {
    /// Runs a removal of archives, from its last checks to its signing, while no other admin's runs.
    pub(super) async fn in_turn<T>(&self, turn: Turn, removal: impl Future<Output = Result<T>>) -> Result<T> {
        let _alone_on_this_laptop = self.removing.lock().await;
        self.finish_earlier_changes().await;
        let attempt = async {
            self.take(&turn).await?;
            removal.await
        };
        let outcome = attempt.await;
        if outcome.is_err()
            && let Err(error) = self.give_notice(&[]).await
        {
            tracing::debug!(%error, "the notice of a removal could not be ended");
        }
        outcome
    }

    async fn take(&self, Turn { archives, timeout, forced_on }: &Turn) -> Result<()> {
        let is_heard = self.is_enough(&self.give_notice(archives).await?, archives);
        let has_read = is_heard && self.is_enough(&self.read_all(*timeout).await, archives);
        if !has_read && forced_on.is_none() {
            return Err(if is_heard { AdminError::UncountedCopies } else { AdminError::NoticeUnheard }.into());
        }
        self.wait_for_rivals(archives, *timeout).await?;
        let Some(shown) = forced_on else { return self.check_beside_doubts(archives, *timeout).await };
        let roster = self.driver.roster();
        match shown.archives().find(|it| roster.member(it.id).is_none() && !archives.contains(&it.id)) {
            Some(gone) => Err(AdminError::WentMeanwhile(gone.name.to_string()).into()),
            None => Ok(()),
        }
    }

    async fn give_notice(&self, archives: &[MachineId]) -> Result<Roll> {
        self.sign(self.authority.roster()?, |roster, signer| roster.give_notice(signer, archives.to_vec()))
            .await?;
        Ok(self.give_roster(LEAST_WAIT).await)
    }

    /// Whether those who answered include one that would have answered any other admin who takes a turn.
    fn is_enough(&self, roll: &Roll, archives: &[MachineId]) -> bool {
        self.driver.with_engine(|engine, _| engine.can_order_removals(&roll.answered, archives))
    }

    /// Refuses unless these archives can also go together with those whose removal is in doubt.
    async fn check_beside_doubts(&self, leaving: &[MachineId], timeout: Duration) -> Result<()> {
        let roster = self.driver.roster();
        let mut doubts = roster.removals_in_doubt();
        doubts.retain(|(admin, archive)| *admin != self.id() && !leaving.contains(archive));
        let Some(&(admin, _)) = doubts.first() else { return Ok(()) };
        let all = BTreeSet::from_iter(doubts.iter().map(|it| it.1).chain(leaving.iter().copied()));
        match self.check_removal(&Vec::from_iter(all), timeout).await {
            Ok(archives) if archives.len() < COPIES => Ok(()),
            Ok(_) | Err(Error::Admin(_)) => {
                let archives = names_of(&roster, doubts.iter().map(|it| it.1)).join(" ");
                Err(AdminError::RemovalInDoubt { admin: roster.name_of(admin), archives }.into())
            }
            Err(error) => Err(error),
        }
    }

    /// Of two admins who find each other's notice, the one with the greater id gives way.
    async fn wait_for_rivals(&self, archives: &[MachineId], timeout: Duration) -> Result<(), AdminError> {
        let is_rival = |(admin, archive): &_| *admin != self.id() && !archives.contains(archive);
        let rival = || self.driver.roster().removals_under_way().into_iter().find(is_rival);
        self.driver.wait_until(timeout, || rival().is_none_or(|(admin, _)| admin < self.id())).await;
        let (Some((admin, archive)), roster) = (rival(), self.driver.roster()) else { return Ok(()) };
        Err(AdminError::OtherRemoval { admin: roster.name_of(admin), archive: roster.name_of(archive) })
    }
}
