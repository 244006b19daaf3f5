//! An object that takes minutes to copy. It reaches each archive once, and nobody is accused for being slow.

use std::time::Duration;

use blindmesh_sync::{Config, Engine, Status};
use fastrand::Rng;

use crate::Violation;
use crate::cast::Cast;
use crate::line::Line;
use crate::world::World;

const OBJECT_BYTES: usize = 16 << 20;
const FAST: u64 = 10_000_000;
const SLOW: u64 = 80_000;
const SECOND: Duration = Duration::from_secs(1);

/// What it took for every archive to hold the object.
#[derive(Debug)]
struct Copying {
    /// The most that an archive was sent, over the object's size.
    waste: f64,
    /// For how long three archives had it before its gateway knew.
    unreported_s: u64,
    /// Seconds in which some archive did not count another's copies.
    accused_s: u64,
}

/// The analyst is machine 0, the archives follow, and the gateway is the last. `line` is given each archive's number.
fn copy(archives: usize, line: impl Fn(usize) -> Line) -> Result<Copying, Violation> {
    let mut world = World::of(Cast { analysts: 1, archives, gateways: 1 }, Rng::with_seed(1), false);
    let (archives, gateway) = (1..=archives, archives + 1);
    for n in 0..world.machines.len() {
        let machine = &mut world.machines[n];
        machine.config = Config::for_role(machine.role);
        machine.line = if archives.contains(&n) { line(n - 1) } else { Line::new(30, FAST, FAST) };
        world.stop(n, false)?;
        world.start(n);
    }
    world.run_for(30 * SECOND)?;
    let received = |world: &World, n: usize| world.machines[n].line.down.carried_bytes;
    let before: Vec<_> = archives.clone().map(|n| (n, received(&world, n))).collect();
    let plaintexts = [vec![0; OBJECT_BYTES]];
    let saved = world.machines[gateway].save(&plaintexts, &mut world.dice).expect("the disk is sound");
    world.ledger.save(saved[0], gateway, &plaintexts[0], world.now);
    world.nudge(gateway)?;

    let (mut unreported_s, mut accused_s) = (0, 0);
    for _ in 0..3_000 {
        world.run_for(SECOND)?;
        let status = |n: usize| world.call((n, world.machines[n].life), Engine::status);
        let statuses: Vec<Status> = archives.clone().map(status).collect();
        let copies = statuses.iter().filter(|status| status.objects.held == 1).count();
        let is_replicated = world.check_drained().is_ok();
        unreported_s += u64::from(copies >= 3 && !is_replicated);
        accused_s += u64::from(statuses.iter().flat_map(|it| &it.archives).any(|it| it.discounted));
        if is_replicated && copies == statuses.len() {
            let most = before.iter().map(|&(n, bytes)| received(&world, n) - bytes).max().unwrap_or(0);
            return Ok(Copying { waste: most as f64 / OBJECT_BYTES as f64, unreported_s, accused_s });
        }
    }
    panic!("the object never reached every archive");
}

/// Each archive in turn has the odd line, so that it is the first archive, the standby, and neither.
fn assert_copied_once(archives: usize, odd: fn() -> Line, rest: fn() -> Line) -> Result<(), Violation> {
    let play = |which| copy(archives, |n| if n == which { odd() } else { rest() });
    let runs = (0..archives).map(play).collect::<Result<Vec<_>, _>>()?;
    // Packets' headers are 5%.
    assert!(runs.iter().all(|it| it.waste < 1.2 && it.unreported_s <= 5 && it.accused_s == 0), "{runs:?}");
    Ok(())
}

fn fast() -> Line {
    Line::new(30, FAST, FAST)
}

#[test]
fn an_archive_that_is_slow_to_receive_is_sent_a_large_object_once() -> Result<(), Violation> {
    assert_copied_once(3, || Line::new(60, SLOW, SLOW), fast)
}

#[test]
fn an_archive_that_is_slow_to_send_sends_a_large_object_to_each_once() -> Result<(), Violation> {
    assert_copied_once(3, || Line::new(60, FAST, SLOW), fast)
}

#[test]
fn archives_that_are_all_slow_to_send_each_get_a_large_object_once() -> Result<(), Violation> {
    assert_copied_once(5, || Line::new(60, FAST, 2 * SLOW), || Line::new(60, FAST, SLOW))
}

#[test]
fn an_archive_leaves_a_source_that_has_become_slow_and_resumes_at_a_fast_one() -> Result<(), Violation> {
    let (late, slow, gateway) = (1, 2, 6);
    let mut world = World::of(Cast { analysts: 1, archives: 5, gateways: 1 }, Rng::with_seed(1), false);
    for n in 0..world.machines.len() {
        let machine = &mut world.machines[n];
        (machine.config, machine.line) = (Config::for_role(machine.role), fast());
        world.stop(n, false)?;
        world.start(n);
    }
    world.run_for(30 * SECOND)?;
    world.stop(late, false)?;
    let plaintexts = [vec![0; OBJECT_BYTES]];
    let saved = world.machines[gateway].save(&plaintexts, &mut world.dice).expect("the disk is sound");
    world.ledger.save(saved[0], gateway, &plaintexts[0], world.now);
    world.nudge(gateway)?;
    world.run_for(90 * SECOND)?;

    world.machines[slow].line = Line::new(30, FAST, 16_000);
    world.network.severed.extend((slow + 1..gateway).map(|other| (late, other)));
    world.machines[late].line = fast();
    world.start(late);
    world.run_for(40 * SECOND)?;
    let begun_bytes = world.machines[late].line.down.carried_bytes;
    assert!(begun_bytes > 200_000, "the fetch has not begun");
    world.network.severed.clear();
    world.run_for(40 * SECOND)?;
    assert_eq!(world.call((late, world.machines[late].life), Engine::status).objects.held, 1);
    Ok(())
}
