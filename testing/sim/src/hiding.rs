//! One or two archives keep away from a removal, and cut a running publisher off from all the others.
//!
//! The publisher goes on saving, and may be suspended. No page may open to the removed laptop once [`BOUND`] has passed.
//! When the cut ends, all that it saved must be replicated.

use std::time::Duration;

use blindmesh_roster::Role;
use fastrand::Rng;

use crate::cast::{ADMINS, Cast};
use crate::line::Line;
use crate::world::World;
use crate::{Tally, Violation};

/// What `docs/THREAT_MODEL.md` promises. It is written out, so that a change of the limits cannot loosen it.
const BOUND: Duration = Duration::from_secs(90);
const SECOND: Duration = Duration::from_secs(1);
/// The first laptop that is no admin is stolen, and the next publishes in some runs.
const STOLEN: usize = ADMINS;

/// Plays one seed. With `verbose`, it tells the story on standard error.
pub fn run_hiding(seed: u64, verbose: bool) -> Result<Tally, Violation> {
    let mut dice = Rng::with_seed(seed);
    let cast = Cast { analysts: ADMINS + 2, archives: dice.usize(3..=7), gateways: 1 };
    let (archives, mut world) = (cast.archives, World::of(cast, dice, verbose));
    let victim = if world.dice.u8(..4) == 0 { STOLEN + 1 } else { world.machines.len() - 1 };
    world.machines[victim].config.sync_interval = [15, 3_600][world.dice.usize(..2)] * SECOND;
    world.machines[victim].line = Line::new(world.dice.u64(5..500), 8_000, 8_000);
    world.stop(victim, false)?;
    world.start(victim);
    let period = [2, 20, 60, 200][world.dice.usize(..4)] * SECOND;
    (0..3).try_for_each(|_| write(&mut world, victim, period))?;
    world.run_until(World::check_drained)?;

    // The victim's own archive, and in a mesh that wants three rosters perhaps one more.
    let peers = world.network.ends.iter().filter(|((process, _), _)| process.0 == victim);
    let mut hiders = Vec::from_iter(peers.map(|(_, end)| end.peer.0.0).take(1));
    if archives > 3 && world.dice.bool() {
        hiders.extend(world.pick(|machine| machine.role == Role::Archive));
    }
    hiders.into_iter().chain([victim]).for_each(|machine| world.machines[machine].side = 1);
    let sides = Vec::from_iter(world.machines.iter().map(|machine| machine.side));
    world.cut(|one, other| sides[one] != sides[other]);
    world.remove(STOLEN)?;

    let removed_at = world.now;
    let mut ends_at = world.machines[victim].clock(world.now) + BOUND;
    while world.now < removed_at + 5 * BOUND {
        if world.dice.u8(..8) == 0 {
            let time = world.dice.u32(1..120) * SECOND;
            world.suspend(victim, time)?;
            ends_at = ends_at.saturating_sub(time);
        }
        // Its clock may be slow, as any may.
        let left = ends_at.saturating_sub(world.machines[victim].clock(world.now));
        if left.is_zero() {
            world.ledger.expelled.insert(world.machines[STOLEN].id());
        }
        write(&mut world, victim, if left.is_zero() { period } else { period.min(left) })?;
    }
    world.heal()?;
    world.run_until(World::check_drained)?;
    Ok(world.tally)
}

fn write(world: &mut World, victim: usize, pause: Duration) -> Result<(), Violation> {
    let size = if world.dice.u8(..16) == 0 { 100_000 } else { 60 };
    world.save_these(victim, &[vec![0; size]])?;
    world.run_for(pause)
}
