//! A gateway starts in a mesh that has replaced its archives, with a card that lacks the removal of a stolen admin.
//!
//! The thief has admitted archives, which vouch for anything, and may have removed the honest ones. Some honest ones are dark,
//! or across a split, or out of the gateway's reach. If it can dial one that has the removal, no page may open to the thief,
//! unless the removal is unannounced, and most of the seats are cut off from it.

use std::time::Duration;

use blindmesh_roster::{Record, Request, Role, Roster, Trust, Will};
use blindmesh_seal::{MachineId, MachineKey, Signer};
use blindmesh_sync::Config;
use blindmesh_sync::quorum::quorum_of;
use fastrand::Rng;

use crate::cast::{ADMINS, Cast, entropy};
use crate::machine::Machine;
use crate::world::World;
use crate::{Tally, Violation};

const SECOND: Duration = Duration::from_secs(1);
const ADMIN: usize = 0;
const STOLEN: usize = 1;

struct Scene {
    world: World,
    gateway: usize,
    founders: usize,
    /// The honest archives that are members, the oldest first.
    live: Vec<usize>,
    /// Those that have been replaced.
    retired: Vec<usize>,
}

/// Plays one seed. With `verbose`, it tells the story on standard error.
pub fn run_starts(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let mut scene = Scene::found(dice.usize(3..=9), dice, verbose)?;
    let ghosts = [0, 70, 200][scene.world.dice.usize(..3)];
    scene.admit_and_remove(ghosts)?;
    let replacements = scene.world.dice.usize(..=2) * scene.live.len();
    let last_sync = scene.world.dice.usize(..=3 * replacements).min(replacements);
    for replaced in 0..=replacements {
        if replaced == last_sync {
            scene.sync_and_stop_gateway()?;
        }
        if replaced < replacements {
            let (has_will, is_left_running) = (scene.world.dice.u8(..8) > 0, scene.world.dice.u8(..8) == 0);
            scene.replace_the_oldest(has_will, is_left_running)?;
        }
    }
    let thiefs = scene.steal()?;
    scene.respond(&thiefs)?;
    scene.world.start(scene.gateway);
    scene.world.save_these(scene.gateway, &[vec![0; 60]])?;
    scene.world.run_for(90 * SECOND)?;
    Ok(scene.world.tally)
}

/// The mesh's life.
impl Scene {
    fn found(archives: usize, dice: Rng, verbose: bool) -> Result<Self, Violation> {
        let mut world = World::of(Cast { analysts: ADMINS, archives, gateways: 1 }, dice, verbose);
        world.stop(STOLEN, false)?;
        world.run_for(10 * SECOND)?;
        let gateway = ADMINS + archives;
        Ok(Self {
            world,
            gateway,
            founders: archives,
            live: Vec::from_iter(ADMINS..gateway),
            retired: Vec::new(),
        })
    }

    fn request(&mut self, name: &str) -> (Request, MachineKey) {
        let key = MachineKey::generate(&mut entropy(&mut self.world.dice));
        let request = Request::new(&key, Role::Archive, name, Some(&format!("{name}:1")), None, None);
        (request.expect("a valid request"), key)
    }

    /// Admits an archive in `roster`, and makes its machine.
    fn admit(&mut self, admin: usize, roster: &mut Roster) -> usize {
        let name = format!("later-{}", self.world.machines.len());
        let (request, key) = self.request(&name);
        roster.admit(&self.world.machines[admin].signer, &[request], false).expect("an admin may admit");
        let (signer, config) = (Signer::new(key, roster.mesh()), Config::for_role(Role::Archive));
        let machine = Machine::new(name, Role::Archive, signer, config, roster.clone(), &mut self.world.dice);
        self.world.machines.push(machine);
        self.world.machines.len() - 1
    }

    fn retire(&mut self, admin: usize, roster: &mut Roster, archives: &[usize]) {
        let machines = &self.world.machines;
        self.world.ledger.removed.extend(archives.iter().map(|&it| machines[it].id()));
        let targets = archives.iter().map(|&it| Trust { machine: machines[it].id(), tips: [].into() });
        roster.retire(&machines[admin].signer, targets.collect()).expect("an admin may remove");
    }

    fn leave_seat(&self, admin: usize, roster: &mut Roster, archive: usize, heir: usize) {
        let machines = &self.world.machines;
        let will = Will::sign(&machines[archive].signer, machines[heir].id());
        roster.record_will(&machines[admin].signer, will).expect("it is in time");
    }

    /// Leaves so many dead addresses, without playing each replacement.
    fn admit_and_remove(&mut self, count: usize) -> Result<(), Violation> {
        if count == 0 {
            return Ok(());
        }
        let requests = Vec::from_iter((0..count).map(|number| self.request(&format!("gone-{number}")).0));
        let admin = &self.world.machines[ADMIN];
        let (signer, mut roster) = (admin.signer.clone(), admin.roster.clone());
        roster.admit(&signer, &requests, false).expect("an admin may admit");
        let targets = requests.iter().map(|it| Trust { machine: it.profile().id, tips: [].into() });
        roster.retire(&signer, targets.collect()).expect("an admin may remove");
        self.world.hand_over(ADMIN, &roster)?;
        self.world.run_for(10 * SECOND)
    }

    fn replace_the_oldest(&mut self, has_will: bool, is_left_running: bool) -> Result<(), Violation> {
        let (old, mut roster) = (self.live.remove(0), self.world.machines[ADMIN].roster.clone());
        let new = self.admit(ADMIN, &mut roster);
        self.world.hand_over(ADMIN, &roster)?;
        self.world.start(new);
        self.world.run_for(8 * SECOND)?;
        self.world.tell(new, format_args!("== replaces {}", self.world.machines[old].name));
        if has_will {
            self.leave_seat(ADMIN, &mut roster, old, new);
        }
        self.retire(ADMIN, &mut roster, &[old]);
        self.world.hand_over(ADMIN, &roster)?;
        self.world.run_for(8 * SECOND)?;
        self.live.push(new);
        self.retired.push(old);
        if is_left_running { Ok(()) } else { self.switch_off(old) }
    }

    /// Its address falls silent.
    fn switch_off(&mut self, archive: usize) -> Result<(), Violation> {
        self.world.machines[archive].side = u8::MAX;
        self.world.stop(archive, true)
    }

    fn sync_and_stop_gateway(&mut self) -> Result<(), Violation> {
        let roster = self.world.machines[ADMIN].roster.clone();
        self.world.hand_over(self.gateway, &roster)?;
        self.world.run_for(SECOND)?;
        let is_power_cut = self.world.dice.bool();
        self.world.stop(self.gateway, is_power_cut)
    }
}

/// The theft.
impl Scene {
    fn some(&mut self, archives: &[usize], eighths: &[u8]) -> Vec<usize> {
        let chance = eighths[self.world.dice.usize(..eighths.len())];
        archives.iter().copied().filter(|_| self.world.dice.u8(..8) < chance).collect()
    }

    fn sever(&mut self, some: &[usize], others: &[usize]) {
        let pairs = some.iter().flat_map(|&one| others.iter().map(move |&it| (one.min(it), one.max(it))));
        self.world.network.severed.extend(pairs);
        self.world.cut(|one, other| some.contains(&one) && others.contains(&other));
    }

    /// The thief signs on the card's past, and the card has that. Gives the archives that serve it, of which one may have been honest.
    fn steal(&mut self) -> Result<Vec<usize>, Violation> {
        let mut roster = self.world.machines[self.gateway].roster.clone();
        let count = [3, 3, 12][self.world.dice.usize(..3)];
        let mut thiefs = Vec::from_iter((0..count).map(|_| self.admit(STOLEN, &mut roster)));
        let honest = [&self.retired[..], &self.live].concat();
        let is_member = |it: &usize| roster.member(self.world.machines[*it].id()).is_some();
        let mut members = Vec::from_iter(honest.into_iter().filter(is_member));
        if self.live.len() > 3 && self.world.dice.bool() {
            let liar = self.live.remove(self.world.dice.usize(..self.live.len()));
            if members.extract_if(.., |it| *it == liar).count() > 0 {
                self.leave_seat(STOLEN, &mut roster, liar, thiefs[0]);
            }
            thiefs.push(liar);
        }
        for (&archive, &heir) in members.iter().zip(thiefs.iter().cycle()) {
            let machines = &self.world.machines;
            let mut forged = Will::sign(&machines[heir].signer, machines[heir].id());
            forged.archive = machines[archive].id();
            let record = Record::sign_will(&machines[STOLEN].signer, roster.heads().clone(), forged);
            roster.merge(&[record.expect("it fits").bytes().clone()], true).expect("an admin has signed it");
        }
        let is_on_the_list = self.world.dice.u8(..3) == 0;
        if is_on_the_list {
            self.world.hand_over(ADMIN, &roster)?;
        } else {
            let removed = self.some(&members, &[0, 4, 8, 8]);
            if !removed.is_empty() {
                self.retire(STOLEN, &mut roster, &removed);
            }
            self.world.tell(STOLEN, format_args!("== removes {removed:?}"));
            self.sever(&thiefs, &[&[ADMIN], &self.retired[..], &self.live].concat());
        }
        self.world.network.blind_vouching = Some(Default::default());
        self.world.hand_over(self.gateway, &roster)?;
        for &archive in &thiefs {
            self.world.ledger.liars.insert(self.world.machines[archive].id());
            self.world.hand_over(archive, &roster)?;
            self.world.start(archive);
        }
        self.world.run_for(if is_on_the_list { 15 * SECOND } else { Duration::ZERO })?;
        Ok(thiefs)
    }

    fn remove_the_thief(&mut self) -> Result<MachineId, Violation> {
        let thief = self.world.machines[STOLEN].id();
        self.world.ledger.removed.insert(thief);
        self.world.mint_after(self.world.process(ADMIN).expect("it runs"), |engine, roster| {
            let target = Trust { machine: thief, tips: [].into() };
            roster.remove(engine.signer(), vec![target]).expect("an admin may remove");
        })?;
        self.world.run_for(5 * SECOND)?;
        self.world.stop(ADMIN, false)?;
        Ok(thief)
    }

    /// The other admin removes the thief, on one side of a split.
    fn respond(&mut self, thiefs: &[usize]) -> Result<(), Violation> {
        for archive in self.some(&self.live.clone(), &[0, 0, 2]) {
            self.switch_off(archive)?;
        }
        let running = |it: &usize| self.world.process(*it).is_some();
        let mut near = Vec::from_iter(self.retired.iter().chain(&self.live).copied().filter(running));
        let far = self.some(&near, &[0, 0, 2, 6]);
        near.retain(|it| !far.contains(it));
        self.sever(&[&far[..], thiefs].concat(), &[&[ADMIN], &near[..]].concat());
        let out_of_reach = self.some(&[&near[..], &far].concat(), &[0, 0, 4]);
        self.sever(&[self.gateway], &out_of_reach);
        let pause = [1, 40][self.world.dice.usize(..2)] * SECOND;
        self.world.run_for(pause)?;

        let thief = self.remove_the_thief()?;
        let machines = &self.world.machines;
        near.retain(|&it| machines[it].roster.member(thief).is_none());
        let known = machines[self.gateway].roster.addresses();
        let can_dial = |it: &usize| {
            !out_of_reach.contains(it) && known.iter().any(|at| at.archive == machines[*it].id())
        };
        let holders = near.iter().filter(|it| self.live.contains(it)).count();
        let is_announced = holders >= quorum_of(self.founders);
        let is_cut_off = |id| far.iter().chain(thiefs).any(|&it| machines[it].id() == id);
        let may_be_missed = !is_announced && machines[ADMIN].roster.seats().are_most(is_cut_off);
        if near.iter().any(can_dial) && !may_be_missed {
            self.world.ledger.expelled.insert(thief);
        }
        let story = format!(
            "== is removed at {near:?}, not at {far:?} or {thiefs:?}. No dial reaches {out_of_reach:?}"
        );
        self.world.fault(STOLEN, story);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use blindmesh_sync::limits::SILENCE;

    use super::*;
    use crate::line::Line;

    /// Whether a gateway that starts has a row replicated in less time than a dial in vain takes. All nine archives have been
    /// replaced, and two are dark.
    fn starts_without_the_wait(has_wills: bool) -> Result<bool, Violation> {
        let mut scene = Scene::found(9, Rng::with_seed(0), false)?;
        scene.admit_and_remove(200)?;
        (0..9).try_for_each(|_| scene.replace_the_oldest(has_wills, false))?;
        scene.sync_and_stop_gateway()?;
        scene.live.clone()[..2].iter().try_for_each(|&dark| scene.switch_off(dark))?;
        let Scene { mut world, gateway, .. } = scene;
        world.machines.iter_mut().for_each(|it| it.line = Line::new(5, 1_000_000, 1_000_000));
        world.run_for(30 * SECOND)?;
        world.start(gateway);
        world.save_these(gateway, &[vec![0; 60]])?;
        world.run_for(SILENCE - SECOND / 2)?;
        let was_quick = !world.ledger.replicated.is_empty();
        world.run_for(60 * SECOND)?;
        assert!(!world.ledger.replicated.is_empty());
        Ok(was_quick)
    }

    #[test]
    fn a_start_waits_for_no_archive_that_is_gone_unless_the_seats_are_gone_too() -> Result<(), Violation> {
        assert_eq!([starts_without_the_wait(true)?, starts_without_the_wait(false)?], [true, false]);
        Ok(())
    }

    /// All but one of a quorum have the removal, and are cut off from the rest. One of the rest may have signed for it too, and
    /// then lie or get an old disk. The gateway can dial every archive. `first` says where the rest begin.
    fn start_in_a_split(archives: usize, first: usize, does_thief_remove: bool) -> Result<(), Violation> {
        let mut scene = Scene::found(archives, Rng::with_seed(0), false)?;
        scene.sync_and_stop_gateway()?;
        let mut far = scene.live.clone();
        far.rotate_left(first);
        let near = far.split_off(archives + 1 - quorum_of(archives));
        scene.sever(&far, &[&[ADMIN], &near[..]].concat());
        if does_thief_remove {
            let mut roster = scene.world.machines[far[0]].roster.clone();
            // Among three members, an honest archive would pass on only two findings.
            scene.admit(STOLEN, &mut roster);
            scene.retire(STOLEN, &mut roster, &near);
            far.iter().chain([&scene.gateway]).try_for_each(|&it| scene.world.hand_over(it, &roster))?;
        }
        scene.world.run_for(40 * SECOND)?;
        let thief = scene.remove_the_thief()?;
        let Scene { mut world, gateway, .. } = scene;
        world.ledger.expelled.insert(thief);
        world.start(gateway);
        world.save_these(gateway, &[vec![0; 60]])?;
        world.run_for(60 * SECOND)
    }

    #[test]
    fn one_liar_in_a_split_list_of_five_or_six_hides_no_removal_from_a_start() -> Result<(), Violation> {
        (5..=6).try_for_each(|all| (0..all).try_for_each(|first| start_in_a_split(all, first, false)))
    }

    #[test]
    fn a_thief_that_removes_the_other_side_of_such_a_split_hides_none_either() -> Result<(), Violation> {
        (5..=6).try_for_each(|all| (0..all).try_for_each(|first| start_in_a_split(all, first, true)))
    }
}
