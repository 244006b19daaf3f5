//! Forks of which no archive has room for both sides.

use super::mesh::*;
use super::*;

/// Three archives are full of each side of a fork. The restored card's side is the shorter, and so its holders cannot see the fork.
fn fork_on_full_archives() -> Outcome<(Mesh, [Vec<ObjectId>; 2])> {
    let mut mesh = Mesh::on(Terms { copies: Some(3), archives: vec![(None, offer(1_500_000)); 14] }, 1)?;
    let gateway = mesh.gateways.start;
    let first = mesh.write()?[0];
    let keepers = some(&mesh.holders()[&first], 3);
    mesh.world.take_image(gateway);
    let save_all = |mesh: &mut Mesh, sizes: &[usize]| -> Outcome<Vec<ObjectId>> {
        let ids = sizes.iter().map(|&bytes| mesh.save(gateway, bytes)).collect();
        mesh.world.run_for(MINUTE).and(ids)
    };
    // Each side is written while only its three holders run, so that no other archive has both.
    let others = Vec::from_iter(mesh.running_archives().into_iter().filter(|it| !keepers.contains(it)));
    mesh.stop(&others)?;
    let long = save_all(&mut mesh, &[450_000; 3])?;
    mesh.stop(&keepers)?;
    others.iter().for_each(|&archive| mesh.world.start(archive));
    mesh.world.replace_disk(gateway)?;
    mesh.inform_gateways()?;
    mesh.stop(&others[3..])?;
    let short = save_all(&mut mesh, &[675_000; 2])?;
    keepers.iter().for_each(|&archive| mesh.world.start(archive));
    mesh.world.run_for(MINUTE)?;
    others[3..].iter().for_each(|&archive| mesh.world.start(archive));
    mesh.world.run_for(3 * MINUTE)?;
    let holders = mesh.holders();
    assert!(holders[&long[0]].is_disjoint(&holders[&short[0]]), "{holders:?}");
    Ok((mesh, [short, long]))
}

#[test]
fn either_side_of_a_fork_is_repaired_though_each_is_on_archives_that_are_too_full_for_the_other() -> Outcome {
    for side in 0..2 {
        let (mut mesh, sides) = fork_on_full_archives()?;
        assert_eq!(mesh.world.status_of(ADMIN).objects.known, 6);
        mesh.stop(&some(&mesh.holders()[&sides[side][0]], 2))?;
        mesh.world.run_for(2 * MINUTE)?;
        assert_eq!(copies(&mesh.holders()).first(), Some(&3), "{:?}", mesh.holders());
        assert_eq!(mesh.world.status_of(ADMIN).objects.below_three, 0);
    }
    Ok(())
}

#[test]
fn the_drain_of_an_archive_that_has_one_side_of_a_fork_copies_that_side() -> Outcome {
    let (mut mesh, [short, _]) = fork_on_full_archives()?;
    let leaving = some(&mesh.holders()[&short[0]], 1)[0];
    mesh.drain(leaving)?;
    assert!(mesh.holders().values().all(|on| (on - &[leaving].into()).len() >= 3), "{:?}", mesh.holders());
    assert_eq!(mesh.share_of(leaving).short, 0);
    Ok(())
}

#[test]
fn a_holder_of_the_shorter_side_of_a_fork_does_not_count_the_longer_as_copies() -> Outcome {
    let (mut mesh, [short, _]) = fork_on_full_archives()?;
    let mut batches = *mesh.world.ledger.replicated.last_chunk::<2>().unwrap();
    batches.sort();
    let holders = mesh.holders();
    for (id, batch) in short.iter().zip(batches) {
        for &holder in &holders[id] {
            let process = mesh.world.process(holder).unwrap();
            let counted = mesh.world.call(process, |engine, now| engine.copies(now, &batch));
            assert_eq!(counted, holders[id].len(), "{id:?} on {holder}, of {holders:?}");
        }
    }
    Ok(())
}

#[test]
fn a_side_of_a_fork_that_only_dark_archives_have_is_below_three_though_live_ones_have_its_positions()
-> Outcome {
    let mut mesh = Mesh::of(3, 9, 1)?;
    let gateway = mesh.gateways.start;
    let first = mesh.write()?[0];
    let keepers = some(&mesh.holders()[&first], 3);
    mesh.world.take_image(gateway);
    (0..3).try_for_each(|_| mesh.write().map(drop))?;
    mesh.stop(&keepers)?;
    mesh.world.replace_disk(gateway)?;
    mesh.inform_gateways()?;
    let new = mesh.write()?[0];
    let stand_ins = some(&mesh.holders()[&new], 9);
    mesh.world.stop(gateway, false)?;
    mesh.stop(&stand_ins)?;
    keepers.iter().for_each(|&archive| mesh.world.start(archive));
    // An archive tells of its faults along with its room.
    mesh.world.drive(mesh.world.process(keepers[0]).unwrap(), |engine, now| engine.set_room(now, 1 << 40))?;
    mesh.world.run_for(MINUTE)?;
    assert!(mesh.alerts(keepers[0]).contains_key("below_three"));
    assert!(mesh.alerts(ADMIN).contains_key("archive_below_three"));

    stand_ins.iter().for_each(|&archive| mesh.world.start(archive));
    mesh.world.run_for(MINUTE)?;
    assert_eq!((mesh.alerts(keepers[0]), mesh.alerts(ADMIN)), Default::default());
    Ok(())
}
