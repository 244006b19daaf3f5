//! Archives that come back with an empty disk, at the worst moment.

use std::time::Duration;

use blindmesh_store::MemDisk;
use blindmesh_sync::{Config, Engine, Now};
use fastrand::Rng;

use crate::Violation;
use crate::cast::Cast;
use crate::line::Line;
use crate::world::World;

const MOMENT: Duration = Duration::from_millis(10);
const SECOND: Duration = Duration::from_secs(1);
/// The analyst is machine 0, and the archives come between.
const GATEWAY: usize = 5;

/// Four archives on short links, which can all be dialled.
fn four_archives() -> World {
    let found = |seed| World::of(Cast { analysts: 1, archives: 4, gateways: 1 }, Rng::with_seed(seed), false);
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
        self.nudge(GATEWAY)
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
        let mut world = four_archives();
        let rest = [(first, third), (third, other), (first, GATEWAY)];
        world.link_only(&[&rest[..], &[(first, signer)]].concat());
        world.restart_all()?;

        // The third is sent the batch too, but is slow to read it. The signer's host then resets, and tells nobody.
        world.network.stalled.insert((first, third), world.now + 19 * SECOND / 10);
        world.save_one()?;
        while world.held_by(signer) == 0 {
            world.run_for(MOMENT)?;
        }
        world.run_for(3 * MOMENT)?;
        let to_third = [(signer, third)].into_iter().filter(|_| can_dial_third);
        world.link_only(&Vec::from_iter(rest.into_iter().chain(to_third).chain([(signer, other)])));
        world.wipe(signer)?;
        let until: Now = world.now + 10 * SECOND;
        while world.now < until && world.ledger.replicated.is_empty() {
            world.run_for(MOMENT)?;
        }
        let copies: u64 = (first..=other).map(|archive| world.held_by(archive)).sum();
        assert_eq!((world.ledger.replicated.len(), copies >= 3), (1, true), "direct: {can_dial_third}");
    }
    Ok(())
}
