//! What a removal must leave: an admin, three archives, and three copies of each object.

use std::time::Duration;

use blindmesh_roster::{Member, Role, Roster};
use blindmesh_seal::MachineId;
use blindmesh_sync::limits::{COPIES, UNKEYED_RUNS};
use blindmesh_sync::{Engine, Now, Query, Reach, Reply};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep};

use super::{Admin, AdminError, LOOK};
use crate::Result;

/// An archive that is in reach has this long to say what it lacks, however short the command's timeout.
const LEAST_WAIT: Duration = Duration::from_secs(10);

impl Admin {
    /// Checks a removal against the roster and the copies as they are now. `gone` archives have only just been removed.
    /// Returns the archives that leave and could be taking an upload, with any that did not answer first.
    pub(super) async fn check_removal(
        &self,
        leaving: &[MachineId],
        gone: usize,
        timeout: Duration,
    ) -> Result<Vec<MachineId>> {
        let is_archive = |roster: &Roster, id| roster.member(id).is_some_and(|it| it.role == Role::Archive);
        let roster = self.driver.roster();
        self.check_what_is_left(&roster, leaving)?;
        if let Some(&archive) = roster.ousted_archives(COPIES).iter().find(|id| leaving.contains(id)) {
            return Err(AdminError::Ousted(roster.name_of(archive)).into());
        }
        let archives: Vec<_> = leaving.iter().copied().filter(|&id| is_archive(&roster, id)).collect();
        if archives.is_empty() {
            return Ok(archives);
        }
        let began = self.driver.with_engine(|_, now| now);
        let (unheard, heard) = self.hear_whole_lists(&archives, timeout).await;
        // Nobody has told us of an object whose holders are all unheard, whether they leave or stay.
        let staying: Vec<_> = roster.archives().map(|it| it.id).filter(|id| !leaving.contains(id)).collect();
        let dark =
            if unheard.is_empty() { Vec::new() } else { self.hear_whole_lists(&staying, timeout).await.0 };
        // No exception is made for what may be a thief's: the honest archives of an admin that has left look the same.
        if self.check_copies(&archives, timeout).await? == Counted::No
            || !unheard.is_empty() && unheard.len() + dark.len() + gone >= COPIES
        {
            return Err(AdminError::UncountedCopies.into());
        }
        // What one that stays knows of may be on one that is unheard.
        let mut witnesses = if unheard.is_empty() { archives } else { [archives, staying].concat() };
        self.driver.with_engine(|engine, _| witnesses.retain(|&id| engine.is_heard_since(id, began)));
        self.check_lacks(&witnesses, &unheard, timeout).await?;
        self.check_what_is_left(&self.driver.roster(), leaving)?;
        Ok([unheard, heard].concat())
    }

    /// Refuses if one of these archives knows of objects that no live archive has. A disk that fails its reads may have
    /// their last copy, and that archive's word is all that warns readers. For the `unheard`, that is what they last told these.
    async fn check_lacks(
        &self,
        archives: &[MachineId],
        unheard: &[MachineId],
        timeout: Duration,
    ) -> Result<(), AdminError> {
        let ask = |archive| async move {
            let reply = self.driver.ask(archive, Query::Runs(Vec::new(), None));
            (archive, tokio::time::timeout(timeout.max(LEAST_WAIT), reply).await)
        };
        for (archive, reply) in join_all(archives.iter().copied().map(ask)).await {
            let Ok(Some(Reply::Runs { lacking, others_lack, .. })) = reply else { continue };
            let own = lacking.into_iter().flatten().take(UNKEYED_RUNS).map(|lack| (archive, lack));
            let passed_on = others_lack.into_iter().flatten().take(UNKEYED_RUNS);
            for (knower, (producer, band)) in own.chain(passed_on.filter(|(id, _)| unheard.contains(id))) {
                if !self.driver.with_engine(|engine, _| engine.has_live_copies(producer, band)) {
                    return Err(AdminError::LastToKnow(self.driver.roster().name_of(knower).to_string()));
                }
            }
        }
        Ok(())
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

    /// As [`hear_from`](Self::hear_from), but one that is not whole counts as unheard, as it does for a reader.
    /// It has until the timeout to become so, as each must after a start or a removal.
    async fn hear_whole_lists(
        &self,
        archives: &[MachineId],
        timeout: Duration,
    ) -> (Vec<MachineId>, Vec<MachineId>) {
        let deadline = Instant::now() + timeout;
        let (unheard, heard) = self.hear_from(archives, timeout).await;
        loop {
            let (unsure, sure): (Vec<_>, _) =
                self.driver.with_engine(|engine, _| heard.iter().partition(|&&id| engine.is_not_whole(id)));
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
        self.place_runs_of(archives).await;
        let Some(mut at_risk) = count() else { return Ok(Counted::No) };
        let deadline = Instant::now() + timeout;
        while !at_risk.is_empty() && Instant::now() < deadline {
            sleep(10 * LOOK).await;
            self.place_runs_of(archives).await;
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
