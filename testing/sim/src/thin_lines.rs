//! A crowd of archives, some of them on thin lines. Those must get slower, and nothing worse.

use std::ops::Range;
use std::time::Duration;

use blindmesh_sync::{Config, Engine};
use fastrand::Rng;

use crate::Violation;
use crate::cast::Cast;
use crate::line::Line;
use crate::world::World;

const ARCHIVES: Range<usize> = 1..21;
const GATEWAYS: Range<usize> = 21..41;
const OBJECTS_EACH: usize = 16;
const OBJECT_BYTES: usize = 25_000;
const OBJECTS: u64 = ((GATEWAYS.end - GATEWAYS.start) * OBJECTS_EACH) as u64;
const PAYLOAD_BYTES: u64 = OBJECTS * OBJECT_BYTES as u64;
const MBIT: u64 = 125_000;
const SECOND: Duration = Duration::from_secs(1);

fn rented() -> Line {
    Line::new(30, 1_000 * MBIT, 1_000 * MBIT)
}

/// A mesh whose archives have met. `line` is given each archive's number.
fn mesh(line: impl Fn(usize) -> Line) -> Result<World, Violation> {
    mesh_of_seed(1, line)
}

fn mesh_of_seed(seed: u64, line: impl Fn(usize) -> Line) -> Result<World, Violation> {
    let cast = Cast { analysts: 1, archives: ARCHIVES.len(), gateways: GATEWAYS.len() };
    let mut world = World::of(cast, Rng::with_seed(seed), false);
    for n in 0..world.machines.len() {
        let machine = &mut world.machines[n];
        machine.config = Config::for_role(machine.role);
        machine.line = match n {
            _ if ARCHIVES.contains(&n) => line(n - ARCHIVES.start),
            _ if GATEWAYS.contains(&n) => Line::new(300, MBIT, MBIT),
            _ => rented(),
        };
        world.stop(n, false)?;
        world.start(n);
    }
    world.run_for(15 * SECOND)?;
    Ok(world)
}

fn save_backlog(world: &mut World) -> Result<(), Violation> {
    for gateway in GATEWAYS {
        let plaintexts = vec![vec![0; OBJECT_BYTES]; OBJECTS_EACH];
        let saved = world.machines[gateway].save(&plaintexts, &mut world.dice).expect("the disk is sound");
        saved.into_iter().for_each(|id| world.ledger.save(id, gateway, &plaintexts[0], world.now));
        world.nudge(gateway)?;
    }
    Ok(())
}

/// What it took for every archive to hold everything.
#[derive(Debug)]
struct Spread {
    seconds: u64,
    /// Seconds in which some archive took another for dark.
    false_alarms: u64,
    /// What all archives were sent, over what they lacked.
    waste: f64,
}

fn spread(world: &mut World) -> Result<Spread, Violation> {
    let statuses = |world: &mut World| -> Vec<_> {
        ARCHIVES.map(|n| world.call((n, world.machines[n].life), Engine::status)).collect()
    };
    let received = |world: &World| ARCHIVES.map(|n| world.machines[n].line.down.carried_bytes).sum::<u64>();
    let lacking: u64 = statuses(world).iter().map(|status| OBJECTS - status.objects.held).sum();
    let (received_before, mut seconds, mut false_alarms) = (received(world), 0, 0);
    loop {
        world.run_for(SECOND)?;
        seconds += 1;
        let statuses = statuses(world);
        // Those that were cut off get a few seconds to meet again.
        false_alarms += u64::from(seconds > 10 && statuses.iter().any(|it| it.holders.live < ARCHIVES.len()));
        if seconds == 600 || statuses.iter().all(|status| status.objects.held == OBJECTS) {
            let waste = (received(world) - received_before) as f64 / (lacking * OBJECT_BYTES as u64) as f64;
            return Ok(Spread { seconds, false_alarms, waste });
        }
    }
}

/// `floor_s` is what the thin lines alone would need. Time is virtual, so this is no limit on speed.
#[track_caller]
fn assert_graceful(spread: Spread, floor_s: u64) {
    let is_in_time = spread.seconds <= 2 * floor_s + 10;
    assert!(is_in_time && spread.false_alarms == 0 && spread.waste < 1.3, "{spread:?}");
}

/// The first three archives take the whole storm, and only then do the rest come within reach.
fn with_sole_holders(line: impl Fn() -> Line) -> Result<Spread, Violation> {
    let mut world = mesh(|n| if n < 3 { line() } else { rented() })?;
    let is_apart = |n: usize| (ARCHIVES.start + 3..ARCHIVES.end).contains(&n);
    (0..world.machines.len()).for_each(|n| world.machines[n].side = is_apart(n).into());
    world.cut(|here, there| is_apart(here) != is_apart(there));
    save_backlog(&mut world)?;
    world.run_until(World::check_drained)?;
    world.machines.iter_mut().for_each(|machine| machine.side = 0);
    spread(&mut world)
}

#[test]
fn thin_archives_that_alone_have_the_data_are_not_drowned_by_those_that_want_it() -> Result<(), Violation> {
    assert_graceful(with_sole_holders(|| Line::new(60, 20 * MBIT, MBIT))?, PAYLOAD_BYTES / (3 * MBIT));
    Ok(())
}

#[test]
fn nor_are_they_behind_a_queue_of_seconds() -> Result<(), Violation> {
    let line = || Line::new(60, 20 * MBIT, MBIT).with_queue(4 * SECOND);
    assert_graceful(with_sole_holders(line)?, PAYLOAD_BYTES / (3 * MBIT));
    Ok(())
}

fn storm(line: impl Fn(usize) -> Line) -> Result<Spread, Violation> {
    let mut world = mesh(line)?;
    save_backlog(&mut world)?;
    spread(&mut world)
}

#[test]
fn a_storm_reaches_home_servers_at_the_rate_of_their_lines() -> Result<(), Violation> {
    let spread = storm(|n| if n < 5 { rented() } else { Line::new(60, 2 * MBIT, MBIT / 2) })?;
    assert_graceful(spread, PAYLOAD_BYTES / (2 * MBIT));
    Ok(())
}

/// With this seed a connection stalls one way, and the first ping on the next is slow too.
#[test]
fn an_archive_that_is_being_dialled_again_in_a_storm_is_not_called_dark() -> Result<(), Violation> {
    let mut world = mesh_of_seed(7, |n| if n < 5 { rented() } else { Line::new(60, 2 * MBIT, MBIT / 2) })?;
    save_backlog(&mut world)?;
    for _ in 0..60 {
        world.run_for(SECOND)?;
        for n in ARCHIVES {
            let alerts = world.call((n, world.machines[n].life), Engine::status).alerts;
            assert!(alerts.iter().all(|alert| alert.code != "holders_dark"), "{alerts:?}");
        }
    }
    Ok(())
}

#[test]
fn a_mesh_of_nothing_but_thin_lines_converges_at_their_rate() -> Result<(), Violation> {
    assert_graceful(storm(|_| Line::new(60, 2 * MBIT, 2 * MBIT))?, PAYLOAD_BYTES / (2 * MBIT));
    Ok(())
}

/// The floor runs from their return, since no line can bring them anything sooner.
#[test]
fn a_third_that_was_dark_in_a_storm_has_all_its_copies_within_twice_what_its_lines_need()
-> Result<(), Violation> {
    let mut world = mesh(|_| Line::new(30, 10 * MBIT, 10 * MBIT))?;
    let is_dark = |n: usize| ARCHIVES.contains(&n) && n.is_multiple_of(3);
    save_backlog(&mut world)?;
    world.run_for(2 * SECOND)?;
    (0..world.machines.len()).filter(|&n| is_dark(n)).for_each(|n| world.machines[n].side = n as u8);
    world.cut(|here, there| is_dark(here) || is_dark(there));
    world.run_for(30 * SECOND)?;
    world.machines.iter_mut().for_each(|machine| machine.side = 0);
    let spread = spread(&mut world)?;
    assert!(spread.seconds * 10 * MBIT <= 2 * PAYLOAD_BYTES && spread.waste < 1.3, "{spread:?}");
    Ok(())
}
