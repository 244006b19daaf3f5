//! Runs that are scripted, for rules that chance would not show to be missing.

use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_sync::Engine;

use crate::Violation;
use crate::world::World;

const ANALYST: usize = 0;

/// A mesh on short links with an archive that can only dial out, and which machine that is.
fn with_home_server() -> (World, usize) {
    let find = |mut world: World| {
        world.machines.iter_mut().for_each(|machine| machine.delay = Duration::from_millis(1));
        let roster = &world.machines[ANALYST].roster;
        let id = roster.archives().find(|archive| archive.address.is_none())?.id;
        let machine = world.machines.iter().position(|machine| machine.id() == id)?;
        Some((world, machine))
    };
    (0..).find_map(|seed| find(World::found(seed, false))).expect("some seed has one")
}

#[test]
fn an_analysts_sync_does_not_wait_out_an_archive_that_it_cannot_dial() -> Result<(), Violation> {
    for is_up in [true, false] {
        let (mut world, home_server) = with_home_server();
        if !is_up {
            world.stop(home_server, false)?;
        }
        world.run_for(Duration::from_secs(5))?;
        world.stop(ANALYST, false)?;
        world.start(ANALYST);
        world.nudge(ANALYST)?;
        // Stragglers get three times this long, in virtual time.
        world.run_for(Duration::from_millis(500))?;
        assert!(world.ledger.synced.contains_key(&ANALYST), "up: {is_up}");
        let holders = world.call(world.process(ANALYST).unwrap(), Engine::status).holders;
        let archives = world.machines.iter().filter(|machine| machine.role == Role::Archive).count();
        assert_eq!(holders.live, archives - usize::from(!is_up));
    }
    Ok(())
}
