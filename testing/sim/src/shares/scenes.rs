//! Placement and repair, one rule at a time. Each is judged by the archives' disks.

use blindmesh_store::MemDisk;

use super::mesh::*;
use super::*;
use crate::liar::{Liar, Lie};

#[test]
fn new_data_goes_to_its_keepers_across_the_sites_and_a_new_archive_moves_no_history() -> Outcome {
    let archives = (0..9).map(|n| (Some(format!("site-{}", n % 3)), offer(AMPLE_ROOM))).collect();
    let mut mesh = Mesh::on(Terms { copies: Some(6), archives }, 8)?;
    let (old, _newest) = (mesh.write()?, mesh.write()?);
    let before = mesh.holders();
    for (id, gateway) in old.iter().zip(mesh.gateways.clone()) {
        let keepers = mesh.keepers(gateway);
        assert_eq!(before[id], keepers);
        assert!((0..3).all(|site| keepers.iter().filter(|&n| n % 3 == site).count() == 2));
    }
    let new = mesh.admit(1, offer(10 * AMPLE_ROOM))?.start;
    let later = mesh.write()?;
    let after = mesh.holders();
    assert!(old.iter().all(|id| after[id] == before[id]) && later.iter().any(|id| after[id].contains(&new)));
    assert_eq!(mesh.alerts(ADMIN), [].into());
    Ok(())
}

#[test]
fn many_archives_together_repair_one_that_is_removed_wiped_or_dark_for_two_weeks() -> Outcome {
    let mut mesh = Mesh::of(4, 10, 16)?;
    mesh.write()?;
    mesh.write()?;
    let before = mesh.holders();
    mesh.remove(&[1])?;
    let after = mesh.holders();
    let repairers = BTreeSet::from_iter(after.iter().flat_map(|(id, on)| on - &before[id]));
    assert!(copies(&after) == [4].into() && repairers.len() >= 3, "{after:?}");

    mesh.world.stop(2, true)?;
    mesh.world.machines[2].disk = MemDisk::new();
    mesh.world.start(2);
    mesh.world.run_for(MINUTE)?;
    assert_eq!(mesh.holders(), after);

    mesh.stop(&[4])?;
    mesh.skip(13 * DAY)?;
    assert_eq!(copies(&mesh.holders()), [3, 4].into());
    mesh.skip(DAY)?;
    assert_eq!(copies(&mesh.holders()), [4].into());
    Ok(())
}

#[test]
fn fewer_than_three_live_copies_are_repaired_to_three_at_once_unless_sleepers_have_the_rest() -> Outcome {
    for sleeps in [false, true] {
        let archives = vec![(None, Offer { sleeps, ..offer(AMPLE_ROOM) }); 12];
        let mut mesh = Mesh::on(Terms { copies: Some(4), archives }, 1)?;
        let id = mesh.write()?[0];
        mesh.stop(&some(&mesh.holders()[&id], 2))?;
        if sleeps {
            assert_eq!(copies(&mesh.holders()), [2].into());
            assert_eq!(Vec::from_iter(mesh.alerts(ADMIN).into_keys()), ["below_three"]);
            mesh.skip(DAY)?;
        }
        assert_eq!(copies(&mesh.holders()), [3].into());
        assert_eq!(Vec::from_iter(mesh.alerts(ADMIN).into_keys()), ["holders_dark"]);
    }
    Ok(())
}

#[test]
fn a_dark_keeper_is_passed_over_after_a_day_and_catches_up_all_the_same() -> Outcome {
    let mut mesh = Mesh::of(5, 9, 1)?;
    let dark = some(&mesh.keepers(mesh.gateways.start), 1);
    mesh.stop(&dark)?;
    mesh.write()?;
    mesh.skip(DAY / 2)?;
    assert_eq!(copies(&mesh.holders()), [4].into());
    mesh.skip(DAY / 2)?;
    assert_eq!(copies(&mesh.holders()), [5].into());
    mesh.world.start(dark[0]);
    mesh.world.run_for(MINUTE)?;
    assert_eq!(copies(&mesh.holders()), [6].into());
    Ok(())
}

#[test]
fn an_archive_that_does_not_take_its_turn_in_danger_is_soon_passed_over() -> Outcome {
    let mut mesh = Mesh::of(3, 8, 1)?;
    let id = mesh.write()?[0];
    let (holders, producer) = (mesh.holders()[&id].clone(), mesh.world.machines[mesh.gateways.start].id());
    let shares = mesh.world.call(mesh.world.process(1).unwrap(), |it, _| it.shares().clone());
    let others = mesh.running_archives().into_iter().filter(|n| !holders.contains(n));
    let next = others.min_by_key(|&n| shares.rank(producer, mesh.world.machines[n].id())).unwrap();
    mesh.world.network.severed = holders.iter().map(|&it| (it.min(next), it.max(next))).collect();
    mesh.world.cut(|here, there| here == next && holders.contains(&there));
    mesh.stop(&some(&holders, 1))?;
    mesh.world.run_for(MINUTE)?;
    assert_eq!((&mesh.holders()[&id] - &[next].into()).len(), 3);
    Ok(())
}

#[test]
fn a_draining_archive_is_replaced_and_takes_nothing_new() -> Outcome {
    let mut mesh = Mesh::of(4, 7, 6)?;
    let old = mesh.write()?;
    let leaving = some(&mesh.holders()[&old[0]], 1)[0];
    mesh.drain(leaving)?;
    mesh.inform_gateways()?;
    let new = mesh.write()?;
    let holders = mesh.holders();
    assert!(holders.values().all(|on| on.iter().filter(|&&n| n != leaving).count() == 4));
    assert!(holders[&old[0]].contains(&leaving) && new.iter().all(|id| !holders[id].contains(&leaving)));
    assert_eq!(mesh.world.status_of(ADMIN).shares.unwrap().short, 0);
    Ok(())
}

#[test]
fn an_archive_that_is_too_small_keeps_to_its_room_and_is_healthy_even_after_a_restart() -> Outcome {
    const ROOM: u64 = 300_000;
    for object_bytes in [30_000, 400_000] {
        let mut archives = vec![(None, Offer::default()); 4];
        archives[3].1 = offer(ROOM);
        let (mut mesh, small) = (Mesh::on(Terms { copies: None, archives }, 1)?, 4);
        for _ in 0..900_000 / object_bytes {
            mesh.save(mesh.gateways.start, object_bytes)?;
            mesh.world.run_for(MINUTE / 6)?;
        }
        for _life in 0..2 {
            mesh.world.run_for(12 * MINUTE)?;
            assert!(mesh.holders().values().all(|on| on.is_superset(&[1, 2, 3].into())));
            let (status, others) = (mesh.world.status_of(small), mesh.world.status_of(1));
            assert!(status.objects.held * object_bytes as u64 <= ROOM);
            assert_eq!(
                (status.state, &status.unsure, &status.objects.digest),
                (State::Ready, &None, &others.objects.digest)
            );
            assert_eq!((mesh.alerts(small), mesh.alerts(ADMIN)), Default::default());
            mesh.world.stop(small, false)?;
            mesh.world.start(small);
        }
    }
    Ok(())
}

#[test]
fn a_mesh_that_fills_up_says_so_in_time_and_every_object_still_gets_three_copies() -> Outcome {
    let mut mesh = Mesh::on(Terms { copies: Some(3), archives: vec![(None, offer(1_000_000)); 6] }, 1)?;
    let mut was_low_at = None;
    for saved in 1..=50 {
        mesh.save(mesh.gateways.start, 30_000)?;
        mesh.world.run_for(MINUTE / 6)?;
        was_low_at = was_low_at.or(mesh.alerts(ADMIN).contains_key("room_low").then_some(saved));
    }
    mesh.world.run_for(MINUTE)?;
    let holders = mesh.holders();
    assert!(holders.len() == 50 && copies(&holders).first() == Some(&3), "{holders:?}");
    assert!(was_low_at.is_some_and(|saved| (38..48).contains(&saved)), "{was_low_at:?}");
    assert_eq!(mesh.world.status_of(ADMIN).shares.unwrap().full_in_days, Some(0));
    Ok(())
}

#[test]
fn a_stolen_admins_archives_are_named_and_leave_three_copies_to_the_seasoned() -> Outcome {
    let mut mesh = Mesh::of(5, 6, 4)?;
    mesh.write()?;
    mesh.skip(31 * DAY)?;
    let thiefs = mesh.admit(5, Offer { is_fast: true, ..offer(AMPLE_ROOM << 20) })?;
    mesh.sign(|signer, roster| _ = roster.set_copies(signer, Some(3)).unwrap())?;
    mesh.skip(29 * DAY)?;
    // The wait outlasts a restart.
    (1..=6).try_for_each(|archive| mesh.world.stop(archive, false).map(|()| mesh.world.start(archive)))?;
    mesh.world.run_for(MINUTE)?;
    mesh.write()?;
    assert!(mesh.holders().values().all(|on| on.iter().filter(|n| !thiefs.contains(n)).count() >= 3));
    let alert = &mesh.alerts(ADMIN)["shares_changing"];
    assert!(
        alert.contains("3 copies") && thiefs.clone().all(|n| alert.contains(&format!("new-{n}"))),
        "{alert}"
    );
    mesh.skip(2 * DAY)?;
    assert_eq!((mesh.alerts(ADMIN), mesh.world.status_of(1).shares.unwrap().copies), ([].into(), Some(3)));
    Ok(())
}

#[test]
fn a_number_that_is_set_in_a_mesh_with_data_waits_for_thirty_days_and_deletes_nothing() -> Outcome {
    let mut mesh = Mesh::on(Terms { copies: None, archives: vec![(None, offer(AMPLE_ROOM)); 7] }, 1)?;
    mesh.write()?;
    mesh.sign(|signer, roster| _ = roster.set_copies(signer, Some(3)).unwrap())?;
    mesh.skip(29 * DAY)?;
    mesh.write()?;
    assert!(copies(&mesh.holders()) == [7].into() && mesh.alerts(ADMIN).contains_key("shares_changing"));
    mesh.skip(DAY)?;
    mesh.inform_gateways()?;
    let id = mesh.write()?[0];
    let mut holders = mesh.holders();
    assert_eq!((holders.remove(&id).unwrap().len(), copies(&holders)), (3, [7].into()));
    Ok(())
}

#[test]
fn after_a_mass_loss_repairs_stop_at_four_copies_for_thirty_days() -> Outcome {
    let mut mesh = Mesh::of(6, 12, 1)?;
    let (old, _newest) = (mesh.write()?[0], mesh.write()?);
    mesh.remove(&some(&mesh.holders()[&old], 3))?;
    assert!(mesh.holders()[&old].len() == 4 && mesh.alerts(ADMIN).contains_key("shares_changing"));
    mesh.skip(30 * DAY)?;
    assert!(mesh.holders()[&old].len() == 6 && mesh.alerts(ADMIN).is_empty());
    Ok(())
}

#[test]
fn a_liar_that_claims_the_future_is_named_and_keeps_nothing_from_the_keepers() -> Outcome {
    let mut mesh = Mesh::on(Terms { copies: Some(5), archives: vec![(None, offer(5_000_000)); 8] }, 1)?;
    let liar = *mesh.keepers(mesh.gateways.start).last().unwrap();
    mesh.world.ledger.liars.insert(mesh.world.machines[liar].id());
    mesh.world.liar = Some(Liar::telling(liar, Lie::InflatesClaims));
    mesh.write()?;
    assert!(mesh.alerts(ADMIN)["overclaim"].ends_with(&mesh.world.machines[liar].name));
    let new = mesh.admit(1, offer(AMPLE_ROOM))?.start;
    let id = mesh.write()?[0];
    let holders = mesh.holders();
    assert!(holders[&id].contains(&new) && holders[&id].iter().filter(|&&n| n != liar).count() >= 5);
    Ok(())
}

#[test]
fn holders_take_both_sides_of_a_fork_though_each_side_went_to_other_archives() -> Outcome {
    let mut mesh = Mesh::of(3, 5, 1)?;
    let gateway = mesh.gateways.start;
    mesh.write()?;
    let keepers = mesh.keepers(gateway);
    let others = Vec::from_iter((1..=5).filter(|n| !keepers.contains(n)));
    mesh.world.take_image(gateway);
    mesh.stop(&others)?;
    let short_side = mesh.write()?[0];

    mesh.stop(&some(&keepers, 3))?;
    others.iter().for_each(|&archive| mesh.world.start(archive));
    mesh.world.network.blind_vouching = Some(BTreeMap::new());
    mesh.world.replace_disk(gateway)?;
    // It takes three archives to sign, so one keeper returns, with an empty disk.
    let wiped = some(&keepers, 1)[0];
    mesh.world.machines[wiped].disk = MemDisk::new();
    mesh.world.start(wiped);
    let long_side = [mesh.write()?[0], mesh.write()?[0], mesh.write()?[0]];
    assert!(mesh.holders()[&long_side[0]].len() >= 3);

    keepers.iter().for_each(|&archive| mesh.world.start(archive));
    mesh.world.run_for(5 * MINUTE)?;
    let holders = mesh.holders();
    assert_eq!(holders[&short_side], holders[&long_side[0]]);
    assert!((0..=5).all(|machine| mesh.world.status_of(machine).objects.known == 5));
    Ok(())
}

/// Two archives have one side of a fork, and three have the other. Gives the mesh, once the first of
/// those counts two copies.
fn scarce_side(can_sides_connect: bool) -> Outcome<Mesh> {
    let mut mesh = Mesh::on(Terms { copies: None, archives: vec![Default::default(); 5] }, 1)?;
    let gateway = mesh.gateways.start;
    mesh.write()?;
    mesh.world.take_image(gateway);
    mesh.stop(&[ADMIN, 4, 5])?;
    let id = mesh.write()?[0];
    let scarce = *mesh.world.ledger.replicated.last().unwrap();

    mesh.stop(&[1, 2, 3])?;
    mesh.world.machines[3].disk = MemDisk::new();
    (3..=5).for_each(|archive| mesh.world.start(archive));
    mesh.world.network.blind_vouching = Some(BTreeMap::new());
    mesh.world.replace_disk(gateway)?;
    mesh.write()?;
    let other = *mesh.world.ledger.replicated.last().unwrap();
    assert!(other != scarce && other.positions() == scarce.positions());

    if !can_sides_connect {
        mesh.world.network.severed = (3..=5).flat_map(|other| [(1, other), (2, other)]).collect();
    }
    // No disk has room for the other side.
    for archive in 1..=5 {
        mesh.world.stop(archive, false)?;
        let disk = &mesh.world.machines[archive].disk;
        disk.set_capacity(Some(disk.files().iter().map(|(_, len)| len).sum::<u64>() + 30_000));
        mesh.world.start(archive);
        mesh.world.drive(mesh.world.process(archive).unwrap(), |engine, now| engine.set_room(now, 0))?;
    }
    mesh.world.start(ADMIN);
    mesh.world.run_for(MINUTE)?;
    if !can_sides_connect {
        // They hear each other's lists through this one, which has no room for either side.
        mesh.admit(1, offer(1))?;
    }
    let counted = mesh.world.call(mesh.world.process(1).unwrap(), |engine, now| engine.copies(now, &scarce));
    assert_eq!((mesh.holders()[&id].len(), counted), (2, 2));
    Ok(mesh)
}

#[test]
fn a_lazy_laptop_counts_a_scarce_side_that_no_archive_has_beside_the_other() -> Outcome {
    let mut mesh = scarce_side(true)?;
    assert!(mesh.alerts(ADMIN).contains_key("below_three"));
    assert_eq!(mesh.world.status_of(ADMIN).objects.below_three, 1);
    Ok(())
}

#[test]
fn its_holders_tell_the_laptop_of_it_if_they_cannot_compare_their_runs_with_the_others() -> Outcome {
    let mut mesh = scarce_side(false)?;
    let alerts = [ADMIN, 1].map(|machine| mesh.alerts(machine));
    assert!(alerts[0].get("archive_below_three").is_some_and(|it| it.contains("archive-0")), "{alerts:#?}");
    Ok(())
}

#[test]
fn a_laptop_knows_a_whole_log_though_its_keepers_have_left_one_by_one() -> Outcome {
    let mut mesh = Mesh::of(3, 9, 1)?;
    let gateway = mesh.gateways.start;
    for _ in 0..6 {
        mesh.write()?;
        let held = |mesh: &Mesh, archive| mesh.world.objects_on(archive, true).len();
        let oldest = mesh.keepers(gateway).into_iter().max_by_key(|&it| held(&mesh, it)).unwrap();
        let disk = &mesh.world.machines[oldest].disk;
        disk.set_capacity(Some(disk.files().iter().map(|(_, len)| len).sum::<u64>() + 50_000));
        mesh.world.run_for(MINUTE)?;
    }
    mesh.write()?;
    let producer = mesh.world.machines[gateway].id();
    let runs = mesh.world.call(mesh.world.process(ADMIN).unwrap(), |engine, _| engine.runs_of(producer));
    assert_eq!(BTreeSet::from_iter(runs.iter().flat_map(|run| run.positions())).len(), 7);
    Ok(())
}

#[test]
fn a_drain_is_not_over_while_the_other_holders_sleep() -> Outcome {
    let archives = vec![(None, Offer { sleeps: true, ..offer(AMPLE_ROOM) }); 8];
    let mut mesh = Mesh::on(Terms { copies: Some(3), archives }, 1)?;
    let id = mesh.write()?[0];
    let holders = some(&mesh.holders()[&id], 3);
    mesh.stop(&holders[1..])?;
    mesh.drain(holders[0])?;
    assert_eq!(mesh.share_of(holders[0]).short, 1);
    holders[1..].iter().for_each(|&sleeper| mesh.world.start(sleeper));
    mesh.world.run_for(MINUTE)?;
    assert_eq!(mesh.share_of(holders[0]).short, 0);
    Ok(())
}

#[test]
fn an_object_that_is_larger_than_an_archive_passes_it_by_and_leaves_it_open() -> Outcome {
    const LARGE: usize = 6_000_000;
    let mut archives = vec![(None, Offer { is_fast: true, ..offer(4_000_000) })];
    archives.extend(vec![(None, offer(AMPLE_ROOM)); 6]);
    let (mut mesh, small) = (Mesh::on(Terms { copies: Some(5), archives }, 1)?, 1);
    mesh.write()?;
    mesh.stop(&[small])?;
    let large = mesh.save(mesh.gateways.start, LARGE)?;
    mesh.world.run_for(MINUTE)?;
    mesh.world.start(small);
    mesh.world.run_for(MINUTE)?;
    let later = mesh.write()?[0];
    let holders = mesh.holders();
    assert!(holders[&large].len() == 5 && holders[&later].contains(&small), "{holders:?}");
    assert!(!mesh.share_of(small).full);

    // After a start it finds that out afresh, without the object's bytes.
    let received_bytes = mesh.world.machines[small].line.down.carried_bytes;
    mesh.world.stop(small, false)?;
    mesh.world.start(small);
    mesh.world.run_for(MINUTE)?;
    assert!(mesh.world.machines[small].line.down.carried_bytes - received_bytes < LARGE as u64 / 2);
    assert_eq!(mesh.alerts(small), [].into());
    Ok(())
}
