//! What a removal must leave: an admin, three archives, a quorum to hand the list over, and three copies of each object.

use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;

use blindmesh_roster::{Member, Role, Roster};
use blindmesh_seal::MachineId;
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::quorum::{Certainty, Purpose, Roll, Scope};
use blindmesh_sync::{Engine, Now, Obstacle, Reach};
use futures_util::{StreamExt, stream};
use tokio::time::{Instant, sleep};

use super::unread::RUNS_AT_ONCE;
use super::{Admin, AdminError, LOOK, names_of};
use crate::Result;

/// Archives that are in reach have this long to answer a roll call, however short the command's timeout.
pub(super) const LEAST_WAIT: Duration = Duration::from_secs(10);
/// A removal that is forced waits this long for the copies of new objects, before it notes that they may be lost.
const ON_THEIR_WAY: Duration = Duration::from_secs(1);

impl Admin {
    /// Whether a quorum of the archives has this laptop's roster on their disks, so that every certain read will find it.
    pub async fn announce_roster(&self, timeout: Duration) -> bool {
        self.give_roster(timeout).await.certainty == Certainty::Certain
    }

    /// Tries to announce this laptop's roster. Each archive that has answered has it on its disk.
    pub(super) async fn give_roster(&self, timeout: Duration) -> Roll {
        let deadline = Instant::now() + timeout;
        loop {
            let patience = deadline.saturating_duration_since(Instant::now());
            let roll = self
                .driver
                .call_roll(Purpose::Announce, Scope::Producers(BTreeSet::new()), Some(patience))
                .await;
            // The old list may be too few by now, and the archives be about to finish handing it over.
            let may_change = self.driver.with_engine(|engine, now| engine.is_handing_over(now));
            if roll.certainty == Certainty::Certain || !may_change || Instant::now() >= deadline {
                return roll;
            }
            sleep(LOOK).await;
        }
    }

    /// The archives that cannot hear of a change, since they run a release with another protocol.
    pub fn archives_of_other_protocols(&self) -> Vec<String> {
        self.driver.with_engine(|engine, _| engine.archives_of_other_protocols())
    }

    /// Checks a removal against the roster and the copies as they are now.
    /// Returns the archives that leave and could be taking an upload, with any that did not answer first.
    pub(super) async fn check_removal(
        &self,
        leaving: &[MachineId],
        timeout: Duration,
    ) -> Result<Vec<MachineId>> {
        let roster = self.driver.roster();
        self.check_what_is_left(&roster, leaving)?;
        // One that is void holds what it held, and can still be readmitted.
        let is_archive = |&id: &MachineId| roster.machine(id).is_some_and(|it| it.role == Role::Archive);
        let (members, void): (Vec<_>, Vec<_>) =
            leaving.iter().copied().filter(is_archive).partition(|&id| roster.member(id).is_some());
        if members.is_empty() {
            return self.check_void(&void, timeout).await.map(|()| Vec::new());
        }
        let (unheard, mut archives) = (self.unheard_archives(timeout).await, members);
        archives.sort_by_key(|it| !unheard.contains(it));
        let roll = self.read_all(timeout).await;
        if roll.certainty == Certainty::Uncertain
            || self.check_copies(&archives, timeout).await? == Counted::No
        {
            return Err(AdminError::UncountedCopies.into());
        }
        self.check_last_copies(&roll, &[&archives[..], &void].concat(), timeout).await?;
        self.check_quorum(&archives[..archives.len().min(COPIES - 1)], timeout).await?;
        self.check_unheard(&archives, &unheard)?;
        // Those that only dial are heard through one that listens.
        let listening = self.driver.with_engine(|engine, _| {
            Vec::from_iter(roster.archives().map(|it| it.id).filter(|&it| engine.can_be_dialled(it)))
        });
        if listening.iter().all(|it| archives.contains(it) || unheard.contains(it)) {
            return Err(AdminError::LastAddress.into());
        }
        self.check_what_is_left(&self.driver.roster(), leaving)?;
        Ok(archives)
    }

    /// A void archive that was never on a live list is as good as gone, as a thief's is. One that was may be needed back.
    async fn check_void(&self, void: &[MachineId], timeout: Duration) -> Result<()> {
        if void.is_empty() {
            return Ok(());
        }
        let roll = self.read_all(timeout).await;
        if self.driver.with_engine(|engine, _| void.iter().any(|&archive| engine.is_on_a_live_list(archive)))
        {
            self.check_quorum(void, timeout).await?;
        }
        self.check_last_copies(&roll, void, timeout).await
    }

    pub(super) async fn read_all(&self, timeout: Duration) -> Roll {
        self.driver.call_roll(Purpose::Read, Scope::All, Some(timeout.max(LEAST_WAIT))).await
    }

    /// Refuses if one of these archives has signed for a run that no live archive has. Its disk may have the last copy.
    async fn check_last_copies(&self, roll: &Roll, archives: &[MachineId], timeout: Duration) -> Result<()> {
        let runs =
            roll.announced.iter().flat_map(|(&producer, runs)| runs.iter().map(move |it| (producer, it)));
        let mut theirs = Vec::from_iter(runs.filter_map(|(producer, announced)| {
            Some((
                *announced.holders.iter().find(|holder| archives.contains(holder))?,
                producer,
                announced.run,
            ))
        }));
        // An announcement can come ahead of the have-lists.
        let deadline = Instant::now() + timeout;
        loop {
            let unless_held = |it @ (_, producer, run)| async move {
                let is_gone = self.driver.with_engine(|engine, _| engine.is_held_nowhere(producer, &run));
                (is_gone || !self.is_tip_held(producer, run).await).then_some(it)
            };
            let looks = stream::iter(theirs).map(unless_held).buffered(RUNS_AT_ONCE);
            theirs = looks.filter_map(ready).collect().await;
            let Some(&(holder, ..)) = theirs.first() else { return Ok(()) };
            if Instant::now() >= deadline {
                return Err(AdminError::LastToHold(self.driver.roster().name_of(holder)).into());
            }
            sleep(10 * LOOK).await;
        }
    }

    /// Refuses if the others could not hand the list over. The hand-over of an earlier change may have to end first.
    async fn check_quorum(&self, archives: &[MachineId], timeout: Duration) -> Result<(), AdminError> {
        let obstacle = || self.driver.with_engine(|engine, now| engine.obstacle_to_removing(now, archives));
        self.driver.wait_until(timeout, || obstacle().is_none()).await;
        match obstacle() {
            None => Ok(()),
            Some(Obstacle::Dark(dark)) => Err(AdminError::NoQuorum(names_of(&self.driver.roster(), dark))),
            Some(Obstacle::HalfWouldGo) => Err(AdminError::HalfWouldGo),
        }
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

    /// Asks archives what they hold now. Returns those that did not answer in time, and those that did.
    pub(super) async fn hear_from(
        &self,
        archives: &[MachineId],
        timeout: Duration,
    ) -> (Vec<MachineId>, Vec<MachineId>) {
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
        self.driver
            .wait_until(timeout, || !self.driver.is_started() || !self.driver.with_engine(is_awaited))
            .await;
        self.driver
            .with_engine(|engine, _| archives.iter().partition(|&&id| !engine.is_heard_since(id, asked_at)))
    }

    /// For how many objects' sake an archive's removal would be refused now.
    pub async fn objects_resting_on(&self, archive: MachineId) -> Option<u64> {
        match self.check_copies(&[archive], Duration::ZERO).await {
            Ok(Counted::Yes) => Some(0),
            Err(crate::Error::Admin(AdminError::TooFewCopies(objects))) => Some(objects),
            Ok(Counted::No) | Err(_) => None,
        }
    }

    /// Whether the others have three copies of all that these archives hold.
    pub(super) async fn is_all_elsewhere(&self, archives: &[MachineId]) -> bool {
        archives.is_empty() || matches!(self.check_copies(archives, ON_THEIR_WAY).await, Ok(Counted::Yes))
    }

    /// Refuses to take an object below three copies. New objects always have few for a moment, so only those
    /// count that were at risk when it began, and still are after `timeout`.
    async fn check_copies(&self, archives: &[MachineId], timeout: Duration) -> Result<Counted> {
        let count = || self.driver.with_engine(|engine, now| engine.resting_on(now, archives));
        self.place_runs_of(archives).await;
        let Some(mut at_risk) = count() else { return Ok(Counted::No) };
        let deadline = Instant::now() + timeout;
        let mut asked_at = None;
        while !at_risk.is_empty() && Instant::now() < deadline {
            // A list may be a heartbeat old, which is longer than we wait.
            self.driver.with_engine(|engine, now| {
                if asked_at.is_none_or(|at| now >= at + ON_THEIR_WAY) {
                    asked_at = Some(engine.ask_for_lists(now));
                }
            });
            sleep(10 * LOOK).await;
            self.place_runs_of(archives).await;
            let Some(now) = count() else { break };
            for (producer, positions) in &mut at_risk {
                // A run is placed from its tip backwards, so the risk can move to earlier positions.
                let end = positions.last().map_or(0, |it| it.end);
                let still = now.get(producer).into_iter().flat_map(|it| it.iter());
                *positions = still.map(|it| it.start..it.end.min(end)).filter(|it| !it.is_empty()).collect();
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
