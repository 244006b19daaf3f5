//! Runs that are scripted, for rules that chance would not show to be missing.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{Chain, SeededEntropy};
use blindmesh_store::{MemDisk, Options, Store};
use blindmesh_sync::{Engine, Fault};

use crate::Violation;
use crate::erasure::admit_and_remove_a_laptop;
use crate::line::Line;
use crate::world::World;

const ANALYST: usize = 0;
const SIZE: usize = 16 << 20;

/// A mesh on short links with an archive that can only dial out, and which machine that is.
fn with_home_server() -> (World, usize) {
    let find = |mut world: World| {
        world.machines.iter_mut().for_each(|machine| machine.line = Line::new(2, 50_000_000, 50_000_000));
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

#[test]
fn a_capsule_that_only_a_home_server_has_is_rewrapped_and_its_old_seal_erased() -> Result<(), Violation> {
    let (mut world, home_server) = with_home_server();
    world.shorten_grace()?;
    let gateway = world.pick(|machine| machine.role == Role::Gateway).unwrap();
    let (id, roster) = (world.machines[gateway].id(), world.machines[gateway].roster.clone());
    let chain =
        Chain::start(roster.mesh(), id, &roster.audience_for_saving(id), &mut SeededEntropy::new([1; 32]));
    world.erasure.witness(chain.capsule());
    // As a power cut leaves it, if it takes the batch that the capsule came with.
    world.stop(home_server, false)?;
    let (disk, options) = (world.machines[home_server].disk.clone(), Options::default());
    let mut store = Store::open(Arc::new(disk), roster.mesh(), options).unwrap();
    store.put_capsule(chain.capsule()).and_then(|()| store.commit()).unwrap();
    world.start(home_server);

    world.mint_after(world.process(ANALYST).unwrap(), |engine, roster| {
        admit_and_remove_a_laptop(engine.signer(), roster)
    })?;
    world.run_for(Duration::from_secs(5))?;
    assert_eq!(world.call(world.process(home_server).unwrap(), Engine::status).access.to_rewrap, 1);
    world.finish_erasing()
}

#[test]
fn a_gateway_whose_archive_has_restarted_dials_to_say_that_its_fault_is_cured() -> Result<(), Violation> {
    let (mut world, _) = with_home_server();
    let gateway = world.pick(|machine| machine.role == Role::Gateway).unwrap();
    let alerts = world.machines[gateway].config.alerts.clone();
    world.machines[gateway].config.sync_interval = Duration::from_secs(3_600);
    alerts.raise(Fault::WatchGone, "");
    let archives: Vec<_> =
        (0..world.machines.len()).filter(|&n| world.machines[n].role == Role::Archive).collect();
    for machines in [vec![gateway], archives] {
        for machine in machines {
            world.stop(machine, false)?;
            world.start(machine);
        }
        world.run_for(Duration::from_secs(30))?;
    }
    let codes = |world: &mut World| -> Vec<_> {
        let alerts = world.call(world.process(ANALYST).unwrap(), Engine::status).alerts;
        alerts.into_iter().map(|alert| alert.code).collect()
    };
    assert_eq!(codes(&mut world), ["gateway_watch_gone"]);
    alerts.clear(Fault::WatchGone);
    world.run_for(Duration::from_secs(10))?;
    assert_eq!(codes(&mut world), [""; 0]);
    Ok(())
}

/// A large object whose only copies are on the archives, and have each rotted at `place`, and their disks.
fn with_rot_everywhere(place: fn(usize) -> usize) -> Result<(World, Vec<MemDisk>), Violation> {
    let (mut world, _) = with_home_server();
    let gateway = world.pick(|machine| machine.role == Role::Gateway).unwrap();
    world.machines[gateway].save(&[vec![0; SIZE]], &mut world.dice).unwrap();
    world.nudge(gateway)?;
    world.run_for(Duration::from_secs(10))?;
    world.stop(gateway, false)?;
    let archives = world.machines.iter().filter(|machine| machine.role == Role::Archive);
    let disks: Vec<_> = archives.map(|archive| archive.disk.clone()).collect();
    for (n, disk) in disks.iter().enumerate() {
        let (path, _) = disk.files().into_iter().max_by_key(|(_, len)| *len).unwrap();
        assert!(disk.flip_two_bits(&path, 8 * place(n) as u64));
    }
    Ok((world, disks))
}

#[test]
fn a_large_object_is_salvaged_from_copies_that_have_rotted_in_different_places() -> Result<(), Violation> {
    let (mut world, _) = with_rot_everywhere(|n| SIZE - (n << 20))?;
    // Each finds its rot alone. Otherwise one would be mended by resuming from those that still claim it.
    world.machines.iter_mut().enumerate().for_each(|(n, machine)| machine.side = n as u8);
    world.cut(|_, _| true);
    world.run_for(Duration::from_secs(40))?;
    world.machines.iter_mut().for_each(|machine| machine.side = 0);
    world.run_for(Duration::from_secs(120))?;
    let archives = (0..world.machines.len()).filter(|&n| world.machines[n].role == Role::Archive);
    let archives: Vec<_> = archives.filter_map(|n| world.process(n)).collect();
    let statuses: Vec<_> = archives.into_iter().map(|archive| world.call(archive, Engine::status)).collect();
    assert!(statuses.iter().any(|status| status.counters.salvaged > 0));
    assert!(statuses.iter().all(|status| status.objects.held == 1 && status.alerts.is_empty()));
    Ok(())
}

/// Salvage copies what is intact while it holds the engine, so it must take small steps, and seldom start over.
#[test]
fn a_large_object_that_cannot_be_salvaged_does_not_keep_archives_copying() -> Result<(), Violation> {
    let (mut world, disks) = with_rot_everywhere(|_| SIZE)?;
    let (mut copied, mut before) = (0, 0);
    for _ in 0..600 {
        world.run_for(Duration::from_millis(100))?;
        let spools = disks[0].files().into_iter().filter(|(path, _)| path.starts_with("spool/"));
        let after = spools.map(|(_, len)| len as usize).sum();
        let step = if after < before { after } else { after - before };
        assert!(step < SIZE / 2, "{step} bytes at once");
        (copied, before) = (copied + step, after);
    }
    assert!((SIZE / 2..2 * SIZE).contains(&copied), "{copied}");
    Ok(())
}
