//! Archives that come back with an empty disk, at the worst moment.

use std::time::Duration;

use blindmesh_roster::Trust;
use blindmesh_store::MemDisk;
use blindmesh_sync::{Config, Engine};
use fastrand::Rng;

use crate::Violation;
use crate::cast::Cast;
use crate::erasure::admit_and_remove_a_laptop;
use crate::line::Line;
use crate::world::World;

const MOMENT: Duration = Duration::from_millis(10);
const SECOND: Duration = Duration::from_secs(1);
/// The analysts come first, and then the archives.
const GATEWAY: usize = 5;

/// A mesh on short links, whose archives can all be dialled.
fn mesh_of(archives: usize) -> World {
    let analysts = GATEWAY - archives;
    let found = |seed| World::of(Cast { analysts, archives, gateways: 3 }, Rng::with_seed(seed), false);
    let has_addresses = |world: &World| world.machines[0].roster.archives().all(|it| it.address.is_some());
    let mut world = (0..).map(found).find(has_addresses).expect("some seed has them");
    for machine in &mut world.machines {
        (machine.config, machine.line) = (Config::for_role(machine.role), Line::new(1, 1 << 24, 1 << 24));
    }
    world
}

impl World {
    /// Of the archives and the gateway, only these pairs can connect from now on. No connection ends.
    fn link_only(&mut self, pairs: &[(usize, usize)]) {
        let all = (1..GATEWAY).flat_map(|low| (low + 1..=GATEWAY).map(move |high| (low, high)));
        self.network.severed = all.filter(|pair| !pairs.contains(pair)).collect();
    }

    fn restart_all(&mut self) -> Result<(), Violation> {
        (0..=GATEWAY).try_for_each(|machine| self.stop(machine, false))?;
        (0..=GATEWAY).for_each(|machine| self.start(machine));
        self.run_for(30 * SECOND)
    }

    fn save_one(&mut self) -> Result<(), Violation> {
        let plaintexts = [vec![0; 100]];
        let saved = self.machines[GATEWAY].save(&plaintexts, &mut self.dice).expect("the disk is sound");
        self.ledger.save(saved[0], GATEWAY, &plaintexts[0], self.now);
        self.drive(self.process(GATEWAY).expect("it runs"), Engine::saved)
    }

    fn held_by(&mut self, machine: usize) -> u64 {
        self.call((machine, self.machines[machine].life), Engine::status).objects.held
    }

    fn wipe(&mut self, archive: usize) -> Result<(), Violation> {
        self.stop(archive, true)?;
        self.machines[archive].disk = MemDisk::new();
        self.ledger.harmed.insert(archive);
        self.start(archive);
        Ok(())
    }
}

#[test]
fn a_receipt_does_not_count_once_its_signer_has_refilled_however_soon() -> Result<(), Violation> {
    let (first, signer, third, other) = (1, 2, 3, 4);
    for can_dial_third in [true, false] {
        let mut world = mesh_of(4);
        let rest = [(first, third), (third, other), (first, GATEWAY)];
        world.link_only(&[&rest[..], &[(first, signer)]].concat());
        world.restart_all()?;
        world.save_one()?;
        while world.held_by(other) == 0 || world.ledger.replicated.pop().is_none() {
            world.run_for(MOMENT)?;
        }

        // The third is sent the batch too, but is slow to read it. The signer's host then resets, and tells nobody.
        world.network.stalled.insert((first, third), world.now + 19 * SECOND / 10);
        world.save_one()?;
        while world.held_by(signer) == 1 {
            world.run_for(MOMENT)?;
        }
        world.run_for(3 * MOMENT)?;
        let to_third = [(signer, third)].into_iter().filter(|_| can_dial_third);
        world.link_only(&Vec::from_iter(rest.into_iter().chain(to_third).chain([(signer, other)])));
        assert!(world.ledger.replicated.is_empty());
        world.wipe(signer)?;
        let until = world.now + 10 * SECOND;
        while world.now < until && world.ledger.replicated.is_empty() {
            world.run_for(MOMENT)?;
        }
        let copies: u64 = (first..=other).map(|archive| world.held_by(archive).saturating_sub(1)).sum();
        assert!(world.ledger.replicated.is_empty() || copies >= 3, "direct: {can_dial_third}");
        world.network.severed.clear();
        world.run_until(World::check_drained)?;
    }
    Ok(())
}

#[test]
fn an_archive_that_has_only_stale_rewraps_of_a_backlog_is_brought_its_seal_and_signs() -> Result<(), Violation>
{
    let (admin, others, late) = (0, [2, 3], 4);
    let remove = |world: &mut World, machine: usize| {
        let (id, admin) = (world.machines[machine].id(), world.process(admin).expect("it runs"));
        world.ledger.removed.insert(id);
        world.mint_after(admin, |engine, roster| {
            admit_and_remove_a_laptop(engine.signer(), roster);
            roster.remove(engine.signer(), vec![Trust { machine: id, tips: [].into() }]).unwrap();
        })?;
        world.run_for(5 * SECOND)
    };
    for reached in [&others[..], &[late]] {
        let mut world = mesh_of(3);
        world.machines.iter_mut().for_each(|machine| machine.config.retire_after = Duration::ZERO);
        world.restart_all()?;
        world.stop(late, false)?;
        world.save_one()?;
        world.run_for(5 * SECOND)?;
        world.machines[GATEWAY].side = 1;
        world.cut(|here, _| here == GATEWAY);

        // The two that have the backlog erase its seal. Their rewraps are stale too by the time that the third has them.
        remove(&mut world, GATEWAY + 1)?;
        for _ in 0..10 {
            world.rewrap_where_due()?;
            world.run_for(SECOND)?;
        }
        remove(&mut world, GATEWAY + 2)?;
        world.start(late);
        world.run_for(30 * SECOND)?;
        assert_eq!((world.held_by(late), world.ledger.replicated.len()), (1, 0));

        let unreached = (others[0]..=late).filter(|archive| !reached.contains(archive));
        world.network.severed = unreached.map(|archive| (archive, GATEWAY)).collect();
        world.machines[GATEWAY].side = 0;
        world.nudge(GATEWAY)?;
        world.run_until(World::check_drained)?;
    }
    Ok(())
}

#[test]
fn empty_lists_from_different_times_are_no_proof_of_being_whole() -> Result<(), Violation> {
    let (slow, first, second) = (2, 3, 4);
    let mut world = mesh_of(3);
    world.restart_all()?;
    world.save_one()?;
    world.run_until(World::check_drained)?;
    world.stop(GATEWAY, false)?;

    // At no time have all three lost the object. But the slow one hears each of the others only while that is empty.
    let mut meet = |pair: (usize, usize), wiped: &[usize]| {
        world.link_only(&[pair]);
        world.cut(|_, _| true);
        wiped.iter().try_for_each(|&archive| world.wipe(archive))?;
        world.run_for(30 * SECOND)
    };
    meet((slow, first), &[slow, first])?;
    meet((first, second), &[])?;
    meet((slow, second), &[second])?;
    let is_sure =
        |world: &mut World| world.call(world.process(slow).expect("it runs"), |engine, _| engine.is_sure());
    assert_eq!((world.held_by(first), is_sure(&mut world)), (1, false));

    world.network.severed.clear();
    world.run_for(30 * SECOND)?;
    assert_eq!((world.held_by(slow), is_sure(&mut world)), (1, true));
    Ok(())
}
