//! The usual faults, in meshes whose archives keep shares. Some archives are small, and fill up as the run goes on.
//!
//! No archive has everything then, so the verdict goes by all their disks together. `scenes` has what takes days.

#[cfg(test)]
mod announcing;
#[cfg(test)]
mod forks;
#[cfg(test)]
mod mesh;
#[cfg(test)]
mod scenes;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU64;

use blindmesh_roster::{Offer, Role};
use blindmesh_seal::ObjectId;
use blindmesh_sync::limits::COPIES;
use blindmesh_sync::{Alert, Engine, Keep, State, Status};
use fastrand::Rng;

use crate::cast::{self, Cast};
use crate::world::World;
use crate::{Tally, Violation};

const AMPLE_ROOM: u64 = 1 << 30;

/// What each archive declares, and how many copies the founder asks for.
#[derive(Default)]
pub struct Terms {
    pub copies: Option<u8>,
    pub archives: Vec<(Option<String>, Offer)>,
}

impl Terms {
    /// Up to five have ample room, since two may be removed or lie.
    pub fn draw(archives: usize, dice: &mut Rng) -> Self {
        let sites = dice.usize(..4);
        let declare = |n: usize| {
            let is_small = n >= 5 && dice.bool();
            let room = if is_small { dice.u64(20_000..600_000) } else { AMPLE_ROOM * dice.u64(1..4) };
            let offer =
                Offer { room: NonZeroU64::new(room), is_fast: n != 2 && dice.u8(..4) == 0, sleeps: false };
            ((sites > 1).then(|| format!("site-{}", n % sites)), offer)
        };
        Self {
            archives: (0..archives).map(declare).collect(),
            copies: Some(dice.u8(2..=5)).filter(|&it| it >= 3),
        }
    }
}

/// Plays one seed.
pub fn run_shares(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let cast = Cast { archives: dice.usize(5..=8), analysts: dice.usize(1..=2), ..Cast::draw(&mut dice) };
    let terms = Terms::draw(cast.archives, &mut dice);
    crate::play(World::on_terms(cast, &terms, dice, verbose), false)
}

/// Plays one seed of the real reader, against archives that keep shares.
pub fn run_reads_of_shares(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    crate::quorums::play_on(Terms::draw, seed, verbose, true, |_| ())
}

impl World {
    pub fn on_terms(cast: Cast, terms: &Terms, mut dice: Rng, verbose: bool) -> Self {
        let (recovery, machines) = cast::found_on(terms, cast, &mut dice);
        let mut world = Self::among(recovery, machines, dice, verbose);
        for machine in 0..world.machines.len() {
            // A gateway hears one archive at a time, and so could keep only that one's share.
            if world.machines[machine].role == Role::Gateway {
                world.machines[machine].config.keep = Keep::Own;
            }
            world.start(machine);
        }
        world
    }

    pub fn keeps_shares(&self) -> bool {
        self.machines[0].roster.machines().any(|it| it.offer.room.is_some())
    }

    fn status_of(&mut self, machine: usize) -> Status {
        let mut status = self.call((machine, self.machines[machine].life), Engine::status);
        // That is true, since admins here make no envelopes.
        status.alerts.retain(|alert| alert.code != "no_key");
        status
    }

    /// Which of these archives hold each object, by a scan of their disks.
    fn holders_among(
        &self,
        archives: impl IntoIterator<Item = usize>,
    ) -> BTreeMap<ObjectId, BTreeSet<usize>> {
        let mut holders = BTreeMap::<_, BTreeSet<_>>::new();
        for archive in archives {
            self.objects_on(archive, true)
                .into_iter()
                .for_each(|id| _ = holders.entry(id).or_default().insert(archive));
        }
        holders
    }

    /// Every object has its copies, nothing is lost, and every member says the same of the whole.
    pub fn check_shares(&mut self) -> Result<(), Violation> {
        let members = self.members();
        let archives =
            Vec::from_iter(members.iter().copied().filter(|&n| self.machines[n].role == Role::Archive));
        let roster = self.machines[archives[0]].roster.clone();
        // A removal can be lost with its laptop's disk, and that archive's copies then count as before.
        let is_archive = |&n: &usize| roster.archives().any(|it| it.id == self.machines[n].id());
        let holders = self.holders_among((0..self.machines.len()).filter(is_archive));
        let held = BTreeSet::from_iter(holders.keys().copied());

        let room = |n: usize| roster.machine(self.machines[n].id()).and_then(|it| it.offer.room);
        let ample =
            Vec::from_iter(archives.iter().filter(|&&n| room(n).is_none_or(|it| it.get() >= AMPLE_ROOM)));
        let is_short = |on: &BTreeSet<usize>| match roster.copies() {
            Some(copies) => on.len() < copies.min(ample.len()),
            None => on.len() < COPIES || !ample.iter().all(|archive| on.contains(archive)),
        };
        if let Some((id, on)) = holders.iter().find(|(_, on)| is_short(on)) {
            return Err(Violation::Converges(format!(
                "{id:?} is only on {on:?}, of {:?} copies",
                roster.copies()
            )));
        }

        let expected = self.status_of(archives[0]);
        for machine in members {
            let status = self.status_of(machine);
            if let Some(complaint) = self.complain_of(machine, &status, &expected, &held) {
                return Err(Violation::Converges(format!("{complaint}\n{status:?}\nagainst\n{expected:?}")));
            }
        }
        self.check_nothing_lost(&held)
    }

    fn complain_of(
        &self,
        machine: usize,
        status: &Status,
        expected: &Status,
        held: &BTreeSet<ObjectId>,
    ) -> Option<&str> {
        let keep = self.machines[machine].config.keep;
        // An object that was never replicated can lose every copy. Whoever listed it must say so, for good.
        let takes_census = status.role != Role::Gateway;
        let lost_to = |machine| self.objects_on(machine, false).difference(held).count();
        let lost = if takes_census { lost_to(machine) } else { 0 };
        let is_grounded = |alert: &Alert| match alert.code.as_str() {
            "below_three" => lost > 0,
            "archive_below_three" => self.members().into_iter().any(|other| lost_to(other) > 0),
            "damaged" | "keys_lost" => lost > 0 && self.ledger.rotted.contains(&machine),
            "room_low" => status.archives.iter().any(|it| it.share.as_ref().is_some_and(|it| it.full)),
            "slow_archive" | "gateway_slow_archive" => !self.ledger.liars.is_empty(),
            _ => self.is_true_of_clones(status, alert),
        };
        let keeps_others = status.role == Role::Analyst && keep != Keep::Own;
        let complaints = [
            (status.state != State::Ready, "not ready"),
            (status.role != Role::Archive && !self.has_synced(machine), "a sync never returned"),
            (status.roster.digest != expected.roster.digest, "rosters differ"),
            (
                keeps_others && !self.objects_on(machine, keep == Keep::All).is_superset(held),
                "objects are missing",
            ),
            (status.objects.known != held.len() as u64, "the count is wrong"),
            (status.objects.digest != expected.objects.digest, "the digest is wrong"),
            (status.objects.below_three != lost as u64, "the count below three is wrong"),
            (lost > 0 && status.alerts.iter().all(|it| it.code != "below_three"), "a loss goes unnoticed"),
            (!status.alerts.iter().all(is_grounded), "an alert stands"),
        ];
        complaints.into_iter().find_map(|(is_so, complaint)| is_so.then_some(complaint))
    }
}
