//! Removals of archives take turns, since each counts on the archives that another may remove.

use std::time::Duration;

use blindmesh_seal::MachineId;
use blindmesh_sync::quorum::Roll;
use tokio::time::{Instant, sleep};

use super::copies::LEAST_WAIT;
use super::{Admin, AdminError, LOOK};
use crate::Result;

impl Admin {
    /// Runs a removal of these archives, from its last checks to its signing, while no other admin's runs.
    pub(super) async fn in_turn<T>(
        &self,
        archives: Vec<MachineId>,
        timeout: Duration,
        removal: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let _alone_on_this_laptop = self.removing.lock().await;
        self.finish_earlier_changes().await;
        let attempt = async {
            self.give_notice(&archives).await?;
            self.wait_for_turn(&archives, timeout).await?;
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

    async fn give_notice(&self, archives: &[MachineId]) -> Result<()> {
        self.sign(self.authority.roster()?, |roster, signer| roster.give_notice(signer, archives.to_vec()))
            .await?;
        let is_heard = self.is_enough(&self.give_roster(LEAST_WAIT).await, archives);
        if is_heard { Ok(()) } else { Err(AdminError::NoticeUnheard.into()) }
    }

    /// Whether those who answered include one that would have answered any other admin who takes a turn.
    fn is_enough(&self, roll: &Roll, archives: &[MachineId]) -> bool {
        self.driver.with_engine(|engine, _| engine.can_order_removals(&roll.answered, archives))
    }

    /// Of two admins who find each other's notice, the one with the greater id gives way.
    async fn wait_for_turn(&self, archives: &[MachineId], timeout: Duration) -> Result<(), AdminError> {
        if !self.is_enough(&self.read_all(timeout).await, archives) {
            return Err(AdminError::UncountedCopies);
        }
        let deadline = Instant::now() + timeout;
        loop {
            let roster = self.driver.roster();
            let is_rival = |(admin, archive): &_| *admin != self.id() && !archives.contains(archive);
            let Some((admin, archive)) = roster.removals_under_way().into_iter().find(is_rival) else {
                return Ok(());
            };
            if admin < self.id() || Instant::now() >= deadline {
                return Err(AdminError::OtherRemoval {
                    admin: roster.name_of(admin),
                    archive: roster.name_of(archive),
                });
            }
            sleep(LOOK).await;
        }
    }
}
