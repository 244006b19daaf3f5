//! The rollouts that a machine knows of, and the one rule for what may run.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::MachineId;

use crate::signed::{encode, short_hash};
use crate::{Build, PaperId, Program, Release, Rollout, Signed, Spool};

/// A gateway keeps them in memory. A thief's admins can fill this, until they are removed.
const MOST_BYTES: usize = 2 << 20;

/// Stands for the commands that ask for a release. A gateway that has gone back tries again only if it changes.
pub type Attempt = u64;

/// Each admin's latest rollout, with its release if that is signed.
#[derive(Clone, Default)]
pub struct Rollouts(BTreeMap<MachineId, (Signed<Rollout>, Option<Signed<Release>>)>);

/// The release that both the charter's key and an admin want a gateway to fetch.
#[derive(Clone, Debug)]
pub struct Target {
    release: Signed<Release>,
    attempt: Attempt,
    may_switch: bool,
}

/// A program that the charter's release key has signed, and that an admin has told this gateway to run.
/// Only [`Target::may_run`] makes one, and no slot is given a new program without one.
#[derive(Clone, Copy, Debug)]
pub struct MayRun {
    program: Program,
    attempt: Attempt,
}

impl Rollouts {
    /// Keeps a rollout if it is an admin's latest, and says whether it did.
    ///
    /// One whose release the charter does not allow is kept too, since it ends its author's last.
    pub fn take(&mut self, roster: &Roster, bytes: &[u8]) -> bool {
        let Some(new) = Signed::<Rollout>::verify(roster.mesh(), bytes) else { return false };
        let is_later = self.of(new.admin).is_none_or(|old| (old.number, old.id()) < (new.number, new.id()));
        let others = self.iter().filter(|it| it.admin != new.admin).map(|it| it.bytes().len());
        let all_bytes = others.sum::<usize>() + bytes.len();
        let is_taken = is_later && roster.is_admin(new.admin) && all_bytes <= MOST_BYTES;
        if is_taken {
            let release = new.release.as_ref().and_then(|it| Signed::verify(roster.mesh(), it));
            self.0.insert(new.admin, (new, release));
        }
        is_taken
    }

    /// Drops those of former admins, and says whether there were any.
    pub fn weed(&mut self, roster: &Roster) -> bool {
        self.0.extract_if(.., |&admin, _| !roster.is_admin(admin)).count() > 0
    }

    /// All of them, in force or not.
    pub fn iter(&self) -> impl Iterator<Item = &Signed<Rollout>> {
        self.0.values().map(|(rollout, _)| rollout)
    }

    /// An admin's latest.
    pub fn of(&self, admin: MachineId) -> Option<&Signed<Rollout>> {
        self.0.get(&admin).map(|(rollout, _)| rollout)
    }

    /// The ids of all of them.
    pub fn ids(&self) -> Vec<PaperId> {
        self.iter().map(Signed::id).collect()
    }

    /// Equal on machines that have the same, and zero if there are none.
    pub fn digest(&self) -> u64 {
        self.iter().fold(0, |digest, rollout| digest ^ rollout.id())
    }

    /// Whether an admin has stopped it.
    pub fn is_stopped(&self, roster: &Roster, rollout: &Rollout) -> bool {
        self.iter().any(|it| roster.is_admin(it.admin) && it.stops.contains(&(rollout.admin, rollout.begun)))
    }

    /// Those of present admins that nobody has stopped, and whose releases the charter allows.
    pub fn in_force(&self, roster: &Roster) -> Vec<(&Signed<Rollout>, &Signed<Release>)> {
        let charter = if self.0.is_empty() { Default::default() } else { roster.charter() };
        let all = self.0.values().filter_map(|(rollout, release)| Some((rollout, release.as_ref()?)));
        all.filter(|(_, it)| charter.release_key == Some(it.key) && it.serial >= charter.least_serial)
            .filter(|(rollout, _)| roster.is_admin(rollout.admin) && !self.is_stopped(roster, rollout))
            .collect()
    }

    /// The spools of those.
    pub fn spools(&self, roster: &Roster) -> BTreeSet<Spool> {
        self.in_force(roster).into_iter().flat_map(|(_, release)| release.spools()).collect()
    }

    /// The highest release that is in force for a gateway.
    pub fn target(&self, roster: &Roster, gateway: MachineId) -> Option<Target> {
        Self::target_among(&self.in_force(roster), roster, gateway)
    }

    /// The same for each gateway that has one.
    pub fn targets(&self, roster: &Roster) -> BTreeMap<MachineId, Target> {
        let in_force = self.in_force(roster);
        roster
            .members()
            .filter_map(|it| Some((it.id, Self::target_among(&in_force, roster, it.id)?)))
            .collect()
    }

    fn target_among(
        in_force: &[(&Signed<Rollout>, &Signed<Release>)],
        roster: &Roster,
        gateway: MachineId,
    ) -> Option<Target> {
        roster.member(gateway).filter(|it| it.role == Role::Gateway)?;
        let naming = || in_force.iter().filter(|(rollout, _)| rollout.names(gateway));
        let release = naming().map(|&(_, it)| it).max_by_key(|it| (it.serial, it.id()))?.clone();
        let asking = || naming().filter(|(_, it)| it.id() == release.id()).map(|(rollout, _)| rollout);
        Some(Target {
            attempt: short_hash(&encode(&Vec::from_iter(asking().map(|it| (it.admin, it.begun))))),
            may_switch: asking().any(|it| it.lets_switch(gateway)),
            release,
        })
    }
}

impl Target {
    /// The release.
    pub fn release(&self) -> &Signed<Release> {
        &self.release
    }

    /// What asks for it.
    pub fn attempt(&self) -> Attempt {
        self.attempt
    }

    /// `None` while other gateways go first, or if it has no build for the platform.
    pub fn may_run(&self, platform: &str) -> Option<MayRun> {
        let &Build { hash, .. } = self.release.build(platform).filter(|_| self.may_switch)?;
        Some(MayRun { program: Program { serial: self.release.serial, hash }, attempt: self.attempt })
    }
}

impl MayRun {
    /// The program.
    pub fn program(&self) -> Program {
        self.program
    }

    pub(crate) fn attempt(&self) -> Attempt {
        self.attempt
    }
}
