//! A mesh of rented machines and home servers, in which nobody has said which is which.

use std::ops::Range;
use std::time::Duration;

use blindmesh_sync::{Config, Engine, UplinkStatus};
use fastrand::Rng;

use crate::Violation;
use crate::cast::Cast;
use crate::liar::{Liar, Lie};
use crate::line::Line;
use crate::world::World;

/// The third archive of a cast may have no address, so the fast ones come after it.
const THIN: Range<usize> = 1..9;
const FAST: Range<usize> = 9..13;
const GATEWAYS: Range<usize> = 13..61;
const MBIT: u64 = 125_000;
const SECOND: Duration = Duration::from_secs(1);

/// Every archive has had its trial, and no gateway has yet run. `boaster` declares a line that it has not.
fn mesh(boaster: Option<usize>) -> Result<World, Violation> {
    let mut world = stopped_mesh(boaster)?;
    start_archives(&mut world)?;
    Ok(world)
}

fn start_archives(world: &mut World) -> Result<(), Violation> {
    (0..GATEWAYS.start).for_each(|n| world.start(n));
    world.run_for(20 * SECOND)
}

fn stopped_mesh(boaster: Option<usize>) -> Result<World, Violation> {
    let cast = Cast { analysts: 1, archives: FAST.len() + THIN.len(), gateways: GATEWAYS.len() };
    let mut world = World::of(cast, Rng::with_seed(1), false);
    for n in 0..world.machines.len() {
        let machine = &mut world.machines[n];
        machine.config = Config::for_role(machine.role);
        machine.config.uplink_bytes_per_s = (boaster == Some(n)).then_some(u64::MAX);
        machine.line = match n {
            _ if THIN.contains(&n) => Line::new(60, 20 * MBIT, 4 * MBIT),
            _ if GATEWAYS.contains(&n) => Line::new(300, MBIT, MBIT),
            _ => Line::new(60, 500 * MBIT, 500 * MBIT),
        };
        world.stop(n, false)?;
    }
    Ok(world)
}

fn uplink(world: &mut World, archive: usize) -> Option<UplinkStatus> {
    world.call((archive, world.machines[archive].life), Engine::status).uplink
}

/// Every gateway starts, and publishes one small object. Gives the archive that each ends with.
fn sync(world: &mut World) -> Result<Vec<usize>, Violation> {
    publish(world, &[vec![0; 1_000]])
}

fn publish(world: &mut World, plaintexts: &[Vec<u8>]) -> Result<Vec<usize>, Violation> {
    for gateway in GATEWAYS {
        world.stop(gateway, false)?;
        world.start(gateway);
        let saved = world.machines[gateway].save(plaintexts, &mut world.dice).expect("the disk is sound");
        saved.into_iter().for_each(|id| world.ledger.save(id, gateway, &plaintexts[0], world.now));
        world.nudge(gateway)?;
    }
    world.run_until(World::check_drained)?;
    // Witnesses are hung up on.
    world.run_for(15 * SECOND)?;
    let ends = world.network.ends.iter().filter(|(((machine, _), _), _)| GATEWAYS.contains(machine));
    Ok(ends.map(|(_, end)| end.peer.0.0).collect())
}

fn count(homes: &[usize], archives: Range<usize>) -> usize {
    homes.iter().filter(|home| archives.contains(home)).count()
}

#[test]
fn archives_learn_their_lines_with_no_data_to_carry_and_remember_them() -> Result<(), Violation> {
    let mut world = mesh(None)?;
    for archive in FAST.chain(THIN) {
        let found = uplink(&mut world, archive).unwrap();
        assert_eq!(found.thin, THIN.contains(&archive), "{archive}: {found:?}");
        assert!(!found.thin || (3 * MBIT..5 * MBIT).contains(&found.bytes_per_s), "{found:?}");

        world.stop(archive, false)?;
        world.start(archive);
        assert_eq!(uplink(&mut world, archive).unwrap().bytes_per_s, found.bytes_per_s);
    }
    Ok(())
}

#[test]
fn a_trial_takes_three_seconds_of_a_thin_line_or_six_megabytes_of_a_fast_one() -> Result<(), Violation> {
    let world = mesh(None)?;
    for archive in FAST.chain(THIN) {
        let padding_bytes = if THIN.contains(&archive) { 3 * 4 * MBIT } else { 6_000_000 };
        // Headers, handshakes and the last round of housekeeping come on top.
        let sent_bytes = world.machines[archive].line.up.carried_bytes;
        assert!(sent_bytes < padding_bytes * 11 / 10 + 300_000, "{archive}: {sent_bytes}");
    }
    Ok(())
}

#[test]
fn a_near_peer_that_takes_next_to_nothing_cannot_make_a_line_look_thin() -> Result<(), Violation> {
    let mut world = stopped_mesh(None)?;
    world.machines[THIN.start].line = Line::new(2, MBIT / 2, 4 * MBIT);
    start_archives(&mut world)?;
    for archive in FAST {
        let found = uplink(&mut world, archive).unwrap();
        assert!(!found.thin && found.bytes_per_s > 20 * MBIT, "{archive}: {found:?}");
    }
    Ok(())
}

#[test]
fn gateways_that_have_synced_once_spread_evenly_over_the_fast_archives() -> Result<(), Violation> {
    let mut world = mesh(None)?;
    assert!(count(&sync(&mut world)?, THIN) > GATEWAYS.len() / 2);
    let homes = sync(&mut world)?;
    assert_eq!((count(&homes, FAST), count(&homes, THIN)), (GATEWAYS.len(), 0));
    let share = GATEWAYS.len() / FAST.len();
    assert!(FAST.into_iter().all(|n| (share / 2..2 * share).contains(&count(&homes, n..n + 1))), "{homes:?}");
    Ok(())
}

#[test]
fn thin_archives_are_used_when_no_other_is_in_reach() -> Result<(), Violation> {
    let mut world = mesh(None)?;
    sync(&mut world)?;
    world.network.severed.extend(FAST.flat_map(|archive| GATEWAYS.map(move |gateway| (archive, gateway))));
    assert_eq!(count(&sync(&mut world)?, THIN), GATEWAYS.len());
    Ok(())
}

#[test]
fn an_archive_that_boasts_gets_one_share_of_the_gateways_and_loses_those_referred_once_it_fails_them()
-> Result<(), Violation> {
    let boaster = THIN.start;
    let mut world = mesh(Some(boaster))?;
    let by_affinity = count(&sync(&mut world)?, boaster..boaster + 1);
    let lured = count(&sync(&mut world)?, boaster..boaster + 1);
    assert!(by_affinity < lured && lured < 2 * GATEWAYS.len() / (FAST.len() + 1), "{by_affinity} {lured}");

    world.liar = Some(Liar::telling(boaster, Lie::SwallowsReceipts));
    sync(&mut world)?;
    world.liar = None;
    assert!(count(&sync(&mut world)?, boaster..boaster + 1) <= by_affinity);
    Ok(())
}

#[test]
fn an_archive_that_boasts_and_then_does_its_best_loses_those_referred_in_its_first_storm()
-> Result<(), Violation> {
    let boaster = THIN.start;
    let mut world = mesh(Some(boaster))?;
    let by_affinity = count(&sync(&mut world)?, boaster..boaster + 1);
    assert!(count(&sync(&mut world)?, boaster..boaster + 1) > by_affinity);

    publish(&mut world, &vec![vec![0; 25_000]; 24])?;
    assert!(count(&sync(&mut world)?, boaster..boaster + 1) <= by_affinity);
    Ok(())
}
