//! What a removal must leave: an admin, three archives, and three copies of each object.

use std::time::Duration;

use blindmesh_roster::{Member, Role, Roster};
use blindmesh_seal::MachineId;
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::{Engine, Now, Reach};
use tokio::time::{Instant, sleep};

use super::{Admin, AdminError, LOOK};
use crate::Result;

impl Admin {
    /// Checks a removal against the roster and the copies as they are now. `gone` archives have only just been removed.
    /// Returns the archives that leave and could be taking an upload, with any that did not answer first.
    pub(super) async fn check_removal(
        &self,
        leaving: &[MachineId],
        mut gone: usize,
        timeout: Duration,
    ) -> Result<Vec<MachineId>> {
        let is_archive = |roster: &Roster, id| roster.member(id).is_some_and(|it| it.role == Role::Archive);
        let roster = self.driver.roster();
        self.check_what_is_left(&roster, leaving)?;
        let archives: Vec<_> = leaving.iter().copied().filter(|&id| is_archive(&roster, id)).collect();
        if archives.is_empty() {
            return Ok(archives);
        }
        if self.driver.with_engine(|engine, now| {
            engine.keeps_only_its_own() && engine.reach(now).iter().any(|(_, reach)| reach.can_be_asked())
        }) {
            return Err(AdminError::CountsNoCopies.into());
        }
        let (mut unheard, heard) = self.hear_whole_lists(&archives, timeout).await;
        // Nobody has told us of an object whose holders are all unheard, whether they leave or stay.
        let staying: Vec<_> = roster.archives().map(|it| it.id).filter(|id| !leaving.contains(id)).collect();
        let dark =
            if unheard.is_empty() { Vec::new() } else { self.hear_whole_lists(&staying, timeout).await.0 };
        if self.check_copies(&archives, timeout).await? == Counted::Yes {
            // A thief can admit any number that never answer, and they must not hold up its removal.
            let unaccounted = roster.unaccounted(self.id());
            let goes_with_its_admin =
                |id| roster.admitted_by(id).is_some_and(|admin| leaving.contains(&admin));
            unheard.retain(|&id| !unaccounted.contains(&id) && !goes_with_its_admin(id));
            gone += dark.iter().filter(|id| !unaccounted.contains(id)).count();
        } else {
            // With nobody to ask, nothing shows that the archives which went earlier had handed their copies on,
            // nor that an object's last holder is still there.
            gone = roster.lost_archives().count() + 1;
        }
        if !unheard.is_empty() && unheard.len() + gone >= COPIES {
            return Err(AdminError::UncountedCopies.into());
        }
        self.check_what_is_left(&self.driver.roster(), leaving)?;
        Ok([unheard, heard].concat())
    }

    fn check_what_is_left(&self, roster: &Roster, leaving: &[MachineId]) -> Result<(), AdminError> {
        let stays_admin = |analyst: &Member| analyst.admin && !leaving.contains(&analyst.id);
        // A thief that has removed this laptop since its plan was made must not stop its own removal by that.
        if leaving.contains(&self.id()) && !roster.analysts().any(stays_admin) {
            return Err(AdminError::LastAdmin);
        }
        let left = roster.archives().filter(|archive| !leaving.contains(&archive.id)).count();
        if left < roster.archives().len() && left < COPIES {
            return Err(AdminError::TooFewArchives(left));
        }
        Ok(())
    }

    /// As [`hear_from`](Self::hear_from), but one that may have come back with an old or an empty disk counts as unheard.
    /// It has until the timeout to make sure of its disk, as each must after a start.
    async fn hear_whole_lists(
        &self,
        archives: &[MachineId],
        timeout: Duration,
    ) -> (Vec<MachineId>, Vec<MachineId>) {
        let deadline = Instant::now() + timeout;
        let (unheard, heard) = self.hear_from(archives, timeout).await;
        loop {
            let (unsure, sure): (Vec<_>, _) = self
                .driver
                .with_engine(|engine, _| heard.iter().partition(|&&id| engine.may_lack_its_own(id)));
            if unsure.is_empty() || !self.driver.is_started() || Instant::now() >= deadline {
                return ([unheard, unsure].concat(), sure);
            }
            sleep(10 * LOOK).await;
            self.hear_from(&unsure, deadline.saturating_duration_since(Instant::now())).await;
        }
    }

    /// Asks archives what they hold now. Returns those that did not answer in time, and those that did.
    pub(super) async fn hear_from(
        &self,
        archives: &[MachineId],
        timeout: Duration,
    ) -> (Vec<MachineId>, Vec<MachineId>) {
        let deadline = Instant::now() + timeout;
        let asked_at = self.driver.with_engine(|engine, now| {
            engine.ask_for_heartbeats(now);
            now
        });
        let is_awaited = |engine: &mut Engine, now: Now| {
            engine.reach(now).into_iter().any(|(archive, reach)| {
                let is_dark = matches!(reach, Reach::Silent | Reach::Gone);
                archives.contains(&archive) && !is_dark && !engine.is_heard_since(archive, asked_at)
            })
        };
        while self.driver.is_started() && Instant::now() < deadline && self.driver.with_engine(is_awaited) {
            sleep(LOOK).await;
        }
        self.driver
            .with_engine(|engine, _| archives.iter().partition(|&&id| !engine.is_heard_since(id, asked_at)))
    }

    /// Refuses to take an object below three copies. New objects always have few for a moment, so only those
    /// count that were at risk when it began, and still are after `timeout`.
    async fn check_copies(&self, archives: &[MachineId], timeout: Duration) -> Result<Counted> {
        let count = || self.driver.with_engine(|engine, now| engine.resting_on(now, archives));
        let Some(mut at_risk) = count() else { return Ok(Counted::No) };
        let deadline = Instant::now() + timeout;
        while !at_risk.is_empty() && Instant::now() < deadline {
            sleep(10 * LOOK).await;
            let Some(now) = count() else { break };
            for (producer, positions) in &mut at_risk {
                *positions = now
                    .get(producer)
                    .map(|still| positions.intersection(still).collect())
                    .unwrap_or_default();
            }
            at_risk.retain(|_, positions| !positions.is_empty());
        }
        let lengths = at_risk.values().flat_map(|positions| positions.iter()).map(|it| it.end - it.start);
        match lengths.fold(0, u64::saturating_add) {
            0 => Ok(Counted::Yes),
            objects => Err(AdminError::TooFewCopies(objects).into()),
        }
    }
}

/// Whether any archive was live, so that copies could be counted.
#[derive(PartialEq)]
enum Counted {
    Yes,
    No,
}
