//! More archives than one machine can run as processes.

use std::time::Duration;

use blindmesh_sync::{Config, Engine};
use fastrand::Rng;

use crate::Violation;
use crate::cast::Cast;
use crate::line::Line;
use crate::world::World;

const SECOND: Duration = Duration::from_secs(1);
const LINE_BYTES_PER_S: u64 = 12_500_000;
const GATEWAYS: usize = 3;
/// Each pair of archives takes some dozens to meet, and a few for each heartbeat.
const HAPPENINGS_PER_PAIR: u64 = 1_000;

/// Starts so many archives at once, writes, and cuts one's power. Gives the virtual time that it took for every archive to
/// hear all the others, to count every copy, and to miss that one.
pub fn run_multitude(archives: usize) -> Result<[Duration; 3], Violation> {
    let mut world = World::of(Cast { analysts: 1, archives, gateways: GATEWAYS }, Rng::with_seed(1), false);
    world.most_happenings += HAPPENINGS_PER_PAIR * (archives * archives) as u64;
    for n in 0..world.machines.len() {
        let machine = &mut world.machines[n];
        machine.config =
            Config { uplink_bytes_per_s: Some(LINE_BYTES_PER_S), ..Config::for_role(machine.role) };
        machine.line = Line::new(30, LINE_BYTES_PER_S, LINE_BYTES_PER_S);
        world.stop(n, false)?;
        world.start(n);
    }
    let met = time_until(&mut world, archives, |status| status.holders.live == archives)?;
    for gateway in (archives + 1..).take(GATEWAYS) {
        let rows = [vec![0; 1_000]];
        let saved = world.machines[gateway].save(&rows, &mut world.dice).expect("the disk is sound");
        saved.into_iter().for_each(|id| world.ledger.save(id, gateway, &rows[0], world.now));
        world.nudge(gateway)?;
    }
    let counted = time_until(&mut world, archives, |status| status.copies[archives] == GATEWAYS as u64)?;
    world.stop(archives, true)?;
    let missed = time_until(&mut world, archives - 1, |status| status.holders.live == archives - 1)?;
    Ok([met, counted, missed])
}

/// How long it takes until something is so on each of the first so many archives.
fn time_until(
    world: &mut World,
    archives: usize,
    is_so: impl Fn(&blindmesh_sync::Status) -> bool,
) -> Result<Duration, Violation> {
    let began = world.now;
    while !(1..=archives).all(|n| is_so(&world.call((n, world.machines[n].life), Engine::status))) {
        if world.now > began + 120 * SECOND {
            return Err(Violation::Livelock);
        }
        world.run_for(SECOND)?;
    }
    Ok(world.now - began)
}
