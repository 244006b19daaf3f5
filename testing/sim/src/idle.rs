//! What a day costs a gateway that has nothing to send. Each dial is a handshake of about 2 kB.

use std::time::Duration;

use blindmesh_sync::Config;
use fastrand::Rng;

use crate::Violation;
use crate::cast::Cast;
use crate::line::Line;
use crate::world::World;

const GATEWAY: usize = 17;
const SECOND: Duration = Duration::from_secs(1);

#[test]
fn a_gateway_dials_no_witness_merely_because_that_is_far_from_its_archive() -> Result<(), Violation> {
    let mut world = World::of(Cast { analysts: 1, archives: 16, gateways: 1 }, Rng::with_seed(1), false);
    for n in 0..world.machines.len() {
        let machine = &mut world.machines[n];
        machine.config = Config::for_role(machine.role);
        machine.line = Line::new(if n % 4 == 0 { 2_000 } else { 30 }, 1_000_000, 1_000_000);
        world.stop(n, false)?;
    }
    (0..GATEWAY).for_each(|n| world.start(n));
    world.run_for(30 * SECOND)?;
    world.start(GATEWAY);
    for _ in 0..24 {
        world.run_for(10 * SECOND)?;
        world.nudge(GATEWAY)?;
    }
    assert_eq!(world.network.dials_answered[&GATEWAY], 1);
    Ok(())
}
