//! A storm that takes the nearest archives too, and the gateways' power.
//!
//! The gateways are cut off with a few archives, and go on uploading to those. Then those go dark, and two never return.
//! Once all has settled, each gateway's `sync` must succeed, though it loses connections meanwhile.

use std::ops::Range;
use std::time::Duration;

use blindmesh_sync::{Config, Engine};
use fastrand::Rng;

use crate::cast::{self, Cast};
use crate::line::Line;
use crate::world::World;
use crate::{Tally, Violation};

const NEAR: Range<usize> = 1..5;
const DESTROYED: Range<usize> = 1..3;
const GATEWAYS: Range<usize> = 13..21;
const MBIT: u64 = 125_000;
const SECOND: Duration = Duration::from_secs(1);

/// Plays one seed.
pub fn run_region(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut world = mesh(seed, verbose)?;
    for gateway in GATEWAYS {
        if world.dice.bool() {
            world.machines[gateway].use_priorities();
        }
        let sizes = Vec::from_iter((0..world.dice.u8(4..24)).map(|_| world.dice.usize(2_000..50_000)));
        save(&mut world, gateway, &sizes)?;
    }
    write_live(&mut world, 8)?;
    take_sides(&mut world, |n| u8::from(NEAR.contains(&n) || GATEWAYS.contains(&n)));
    write_live(&mut world, 8)?;
    take_sides(&mut world, |n| if NEAR.contains(&n) { 1 + n as u8 } else { u8::from(GATEWAYS.contains(&n)) });
    write_live(&mut world, 1)?;
    GATEWAYS.skip(2).try_for_each(|gateway| world.stop(gateway, true))?;
    write_live(&mut world, 9)?;
    GATEWAYS.for_each(|gateway| world.machines[gateway].side = 0);
    GATEWAYS.for_each(|gateway| world.start(gateway));
    DESTROYED.into_iter().try_for_each(|archive| world.stop(archive, true))?;
    let seconds = world.dice.u32(..40);
    write_live(&mut world, seconds)?;
    world.run_for(60 * SECOND)?;
    take_sides(&mut world, |_| 0);
    world.run_for(60 * SECOND)?;
    expect_syncs_to_succeed(&mut world)?;
    Ok(world.tally)
}

fn mesh(seed: u64, verbose: bool) -> Result<World, Violation> {
    let cast = Cast { analysts: 1, archives: GATEWAYS.start - 1, gateways: GATEWAYS.len() };
    let mut dice = Rng::with_seed(seed);
    let (recovery, machines) = cast::found(cast, &mut dice);
    let mut world = World::among(recovery, machines, dice, verbose);
    for n in 0..world.machines.len() {
        let machine = &mut world.machines[n];
        machine.config = Config::for_role(machine.role);
        machine.line = match n {
            _ if GATEWAYS.contains(&n) => Line::new(450, MBIT / 2, MBIT / 6),
            _ if NEAR.contains(&n) => Line::new(10, 100 * MBIT, 100 * MBIT),
            _ => Line::new(80, 100 * MBIT, 100 * MBIT),
        };
        // No time then goes on measuring lines.
        machine.config.uplink_bytes_per_s = Some(100 * MBIT);
        world.start(n);
    }
    world.run_for(15 * SECOND)?;
    Ok(world)
}

fn save(world: &mut World, gateway: usize, sizes: &[usize]) -> Result<(), Violation> {
    let Some(process) = world.process(gateway) else { return Ok(()) };
    let plaintexts = Vec::from_iter(sizes.iter().map(|&size| vec![0; size]));
    let saved = world.machines[gateway].save(&plaintexts, &mut world.dice).expect("the disk is sound");
    world.tally.objects += saved.len() as u64;
    saved.into_iter().zip(plaintexts).for_each(|(id, it)| world.ledger.save(id, gateway, &it, world.now));
    world.drive(process, Engine::saved)
}

fn write_live(world: &mut World, seconds: u32) -> Result<(), Violation> {
    for _ in 0..seconds {
        let gateway = world.dice.usize(GATEWAYS);
        save(world, gateway, &[1_000])?;
        world.run_for(SECOND)?;
    }
    Ok(())
}

fn take_sides(world: &mut World, side_of: impl Fn(usize) -> u8) {
    world.fault(0, format_args!("sides {:?}", Vec::from_iter((0..GATEWAYS.end).map(&side_of))));
    world.machines.iter_mut().enumerate().for_each(|(n, machine)| machine.side = side_of(n));
    world.cut(|here, there| side_of(here) != side_of(there));
}

fn expect_syncs_to_succeed(world: &mut World) -> Result<(), Violation> {
    world.cut(|here, _| GATEWAYS.contains(&here));
    for gateway in GATEWAYS {
        world.nudge(gateway)?;
        world
            .drive((gateway, world.machines[gateway].life), |engine, now| _ = engine.await_announced(now))?;
    }
    for _ in 0..20 {
        world.run_for(SECOND / 4)?;
        let unlucky = world.dice.usize(GATEWAYS);
        world.cut(|here, _| here == unlucky);
    }
    world.run_within(90 * SECOND, |world| {
        let outcome = |gateway| (world.has_synced(gateway), world.ledger.announced.get(&gateway));
        let Some(failed) = GATEWAYS.into_iter().find(|&it| outcome(it) != (true, Some(&true))) else {
            return Ok(());
        };
        let (name, outcome) = (&world.machines[failed].name, outcome(failed));
        Err(Violation::Converges(format!("the last sync of {name} ended, and was announced: {outcome:?}")))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_was_replicated_before_a_power_cut_is_not_sent_again_though_its_holders_are_dark()
    -> Result<(), Violation> {
        let mut world = mesh(0, false)?;
        let unreplicated = |world: &mut World| {
            let status = |gateway: usize| world.call((gateway, world.machines[gateway].life), Engine::status);
            Vec::from_iter(GATEWAYS.map(status).map(|status| status.objects.unreplicated))
        };
        GATEWAYS.into_iter().try_for_each(|gateway| save(&mut world, gateway, &[20_000; 30]))?;
        world.run_for(15 * SECOND)?;
        take_sides(&mut world, |n| u8::from(GATEWAYS.contains(&n)));
        world.run_for(5 * SECOND)?;
        let before = unreplicated(&mut world);
        assert!(before.iter().all(|left| (1..25).contains(left)), "{before:?}");

        world.has_cold_disks = true;
        for gateway in GATEWAYS {
            world.stop(gateway, true)?;
            world.start(gateway);
        }
        world.run_for(5 * SECOND)?;
        assert_eq!(unreplicated(&mut world), before);
        Ok(())
    }
}
