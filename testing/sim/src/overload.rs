//! Archives that are short of processors. Whatever makes them look dark to each other must end when its cause does.

use std::num::NonZeroU64;
use std::ops::{ControlFlow, Range};
use std::time::Duration;

use blindmesh_roster::Offer;
use blindmesh_sync::{Config, Engine, Status};
use fastrand::Rng;

use crate::Violation;
use crate::cast::{self, Cast};
use crate::line::Line;
use crate::processors::{Processor, stopwatch};
use crate::shares::Terms;
use crate::world::World;

const ARCHIVES: Range<usize> = 1..13;
const PRODUCERS: usize = 1_000;
const SECOND: Duration = Duration::from_secs(1);

/// Slow archives that keep four copies of one object of each producer. No gateway or laptop runs.
fn mesh_with_history() -> Result<World, Violation> {
    let offer = Offer { room: NonZeroU64::new(1 << 40), ..Offer::default() };
    let terms = Terms { copies: Some(4), archives: vec![(None, offer); ARCHIVES.len()] };
    let (cast, mut dice) =
        (Cast { analysts: 1, archives: ARCHIVES.len(), gateways: PRODUCERS }, Rng::with_seed(0));
    let (recovery, mut machines) = cast::found_on(&terms, cast, &mut dice);
    for machine in &mut machines {
        machine.config =
            Config { stopwatch, uplink_bytes_per_s: Some(1 << 24), ..Config::for_role(machine.role) };
        machine.line = Line::new(5, 1 << 24, 1 << 24);
    }
    let mut world = World::among(recovery, machines, dice, false);
    world.most_happenings *= 10;
    ARCHIVES.for_each(|archive| world.start(archive));
    world.run_for(15 * SECOND)?;
    for gateways in Vec::from_iter(ARCHIVES.end..world.machines.len()).chunks(100) {
        for &gateway in gateways {
            world.start(gateway);
            let rows = [vec![0; 50]];
            let saved = world.machines[gateway].save(&rows, &mut world.dice).expect("its card is sound");
            world.ledger.save(saved[0], gateway, &rows[0], world.now);
            world.nudge(gateway)?;
        }
        world.run_for(4 * SECOND)?;
        gateways.iter().try_for_each(|&gateway| world.stop(gateway, false))?;
    }
    world.run_for(60 * SECOND)?;
    ARCHIVES.for_each(|archive| world.processors.slow_down(archive));
    world.run_for(60 * SECOND)?;
    assert_well(&mut world);
    Ok(world)
}

fn status(world: &mut World, archive: usize) -> Status {
    world.call(world.process(archive).expect("it runs"), Engine::status)
}

fn assert_well(world: &mut World) {
    for archive in ARCHIVES {
        let Status { name, holders, objects, alerts, .. } = status(world, archive);
        let found = (holders.live, objects.known, objects.below_three, alerts);
        assert_eq!(found, (ARCHIVES.len(), PRODUCERS as u64, 0, Vec::new()), "{name}");
    }
}

#[test]
fn slow_archives_hear_each_other_again_after_half_of_them_were_frozen() -> Result<(), Violation> {
    let mut world = mesh_with_history()?;
    ARCHIVES.for_each(|archive| world.processors.slow_down(archive));
    ARCHIVES.step_by(2).for_each(|frozen| world.machines[frozen].paused_until = world.now + 40 * SECOND);
    world.run_for(40 * SECOND)?;
    world.run_for(60 * SECOND)?;
    for Processor { worked, longest, .. } in world.processors.iter() {
        assert!(
            worked < 40 * SECOND && longest < SECOND,
            "it worked for {worked:?}, and {longest:?} at once"
        );
    }
    assert_well(&mut world);

    // Real darkness is still reported in its time, and nobody else is blamed.
    let (dark, lit) = (ARCHIVES.start..ARCHIVES.start + 4, ARCHIVES.start + 4..ARCHIVES.end);
    dark.clone().try_for_each(|archive| world.stop(archive, true))?;
    world.run_for(30 * SECOND)?;
    for archive in lit {
        let status = status_in_slices(&mut world, archive)?;
        assert_eq!(status.holders.live, ARCHIVES.len() - dark.len());
        for code in ["holders_dark", "below_three"] {
            assert!(status.alerts.iter().any(|it| it.code == code), "{code}: {status:?}");
        }
    }
    Ok(())
}

/// As a running node asks for it.
fn status_in_slices(world: &mut World, archive: usize) -> Result<Status, Violation> {
    let (process, mut asked_at) = (world.process(archive).expect("it runs"), None);
    loop {
        let began = stopwatch();
        let step = world.call(process, |engine, now| engine.status_for(now, *asked_at.get_or_insert(now)));
        assert!(stopwatch() - began < SECOND, "`status` held the engine for {:?}", stopwatch() - began);
        match step {
            ControlFlow::Break(status) => return Ok(status),
            ControlFlow::Continue(at) => world.run_for(world.machines[archive].when(at) - world.now)?,
        }
    }
}
