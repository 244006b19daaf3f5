//! After the rewrap and the grace period, a stolen laptop and an archive's disk open nothing together.

use blindmesh_lab::harness::{Node, Result, Role, files_under, wait_until};
use blindmesh_seal::Subject;
use blindmesh_store::{FsDisk, scan};

use crate::attacker::{Attacker, contents_under, roster_of};
use crate::mesh::*;

fn keys_on(node: &Node) -> scan::Keys {
    scan::keys(&FsDisk::new(node.data_dir()), roster_of(node).mesh()).unwrap()
}

/// How many envelopes of a generation are on a node's disk.
pub fn envelopes(node: &Node, generation: &str) -> usize {
    let notes = keys_on(node).notes.into_iter().filter(|note| note.generation().to_string() == generation);
    notes.filter(|note| matches!(note.subject(), Subject::Envelope { .. })).count()
}

fn rewraps(node: &Node) -> Vec<blindmesh_seal::Note> {
    keys_on(node).notes.into_iter().filter(|note| matches!(note.subject(), Subject::Rewrap { .. })).collect()
}

/// A mesh with no grace period, and a history under several capsules.
fn with_history(analysts: usize) -> Result<(Mesh, Vec<Written>)> {
    let mesh = Mesh::enrolled(2, 3, analysts)?;
    mesh.of(Role::Archive).for_each(|archive| archive.add_flags(["--retire-after", "0s"]));
    // Each offline `put` is a process, and so a capsule, of its own.
    let writers = ["gateway-0", "gateway-0", "gateway-1", "analyst-0"].into_iter().enumerate();
    let history =
        writers.map(|(n, writer)| write(&mesh[writer], &format!("old-{n}"), 500)).collect::<Result<_>>()?;
    mesh.start_all()?;
    mesh.converge()?;
    Ok((mesh, history))
}

/// Waits until nothing is left on any archive but rewraps under the current generation.
fn await_erasure(mesh: &Mesh, admin: &str) -> Result<()> {
    for archive in mesh.of(Role::Archive) {
        wait_until(&format!("{} to erase", archive.name()), || {
            let (roster, status) = (mesh[admin].status()?.roster, archive.status()?);
            let is_done = (status.access.to_rewrap, status.access.to_erase) == (0, 0);
            Ok(status.roster.digest == roster.digest && is_done)
        })?;
    }
    Ok(())
}

#[test]
fn a_stolen_laptop_that_listed_everything_and_led_a_rewrap_opens_nothing_after_the_next() -> Result<()> {
    let (mut mesh, history) = with_history(3)?;
    let (archive, stolen) = (&mesh["archive-0"], &mesh["analyst-1"]);
    let ciphertexts: Vec<_> =
        history.iter().map(|object| archive.get_raw(object.saved.id)).collect::<Result<_>>()?;
    let seals: Vec<_> =
        keys_on(archive).capsules.values().filter_map(|capsule| capsule.reader_seal()).collect();

    // With the other laptops shut, the one that will be stolen does the first rewrap.
    mesh["analyst-0"].stop();
    mesh["analyst-2"].stop();
    stolen.remove("analyst-2", &[])?;
    await_erasure(&mesh, "analyst-1")?;
    let first_rewraps = rewraps(archive);
    assert_eq!(stolen.ls()?.iter().filter(|object| object.name.is_some()).count(), history.len());
    stolen.kill();
    let mut thief = Attacker::stealing(&[stolen]);
    thief.read_disk(archive);
    assert!(
        history.iter().all(|object| thief.opens(object, archive)),
        "the attack must work before the rewrap"
    );

    mesh["analyst-0"].start()?;
    mesh["analyst-0"].sync()?;
    mesh["analyst-0"].remove("analyst-1", &[])?;
    await_erasure(&mesh, "analyst-0")?;
    let mut thief = Attacker::stealing(&[stolen]);
    thief.read_disk(archive);
    assert!(history.iter().all(|object| thief.has_seen(object) && !thief.opens(object, archive)));
    assert!(!seals.is_empty() && !first_rewraps.is_empty());
    let files = contents_under(archive.dir());
    for erased in seals.iter().map(|seal| &seal[..]).chain(first_rewraps.iter().map(|note| note.payload())) {
        assert!(
            files.iter().all(|file| memchr::memmem::find(file, erased).is_none()),
            "it is still in a file"
        );
    }

    // A new archive alone serves everything, to an old analyst and to a new one.
    let new_archive = mesh.admit_and_start("analyst-0", Role::Archive)?;
    let new_analyst = mesh.admit_and_start("analyst-0", Role::Analyst)?;
    mesh.converge()?;
    (0..3).for_each(|old| mesh[&*format!("archive-{old}")].kill());
    mesh["analyst-0"].stop();
    mesh["analyst-0"].start()?;
    await_reads(&mesh["analyst-0"], &history)?;
    await_reads(&new_analyst, &history)?;
    thief.read_disk(&new_archive);
    for (object, ciphertext) in history.iter().zip(ciphertexts) {
        assert_eq!(new_archive.get_raw(object.saved.id)?, ciphertext);
        assert!(!thief.opens(object, &new_archive));
    }
    Ok(())
}

#[test]
fn another_analyst_finishes_a_rewrap_whose_leader_was_killed() -> Result<()> {
    let (mesh, history) = with_history(3)?;
    mesh.of(Role::Analyst).for_each(|laptop| laptop.kill());
    let leader = &mesh["analyst-0"];
    leader.set_env("BLINDMESH_PLANT", "stall-rewrap");
    leader.remove("analyst-2", &[OFFLINE])?;
    leader.start()?;
    wait_until("the rewrap to begin", || Ok(!rewraps(&mesh["archive-0"]).is_empty()))?;
    leader.kill();
    assert!(
        mesh["archive-0"].status()?.access.to_rewrap > 0,
        "the leader was killed too late to test anything"
    );

    mesh["analyst-1"].start()?;
    await_erasure(&mesh, "analyst-1")?;
    await_reads(&mesh["analyst-1"], &history)
}

#[test]
fn a_garbage_rewrap_is_replaced_within_the_grace_period() -> Result<()> {
    let mesh = Mesh::running(1, 3, 3)?;
    let object = publish(&mesh["gateway-0"], "old")?;
    spoil_rewrap(&mesh)?;
    mesh["analyst-1"].start()?;
    let garbage = rewraps(&mesh["archive-0"]);
    wait_until("a second rewrap", || {
        Ok(rewraps(&mesh["archive-0"]).iter().any(|note| !garbage.contains(note)))
    })?;
    await_reads(&mesh["analyst-1"], [&object])
}

#[test]
fn the_recovery_phrase_undoes_a_garbage_rewrap_even_after_the_old_seals_are_erased() -> Result<()> {
    let (mesh, history) = with_history(3)?;
    spoil_rewrap(&mesh)?;
    await_erasure(&mesh, "analyst-0")?;
    lose_reseals(&mesh)?;
    let honest = &mesh["analyst-1"];
    honest.start()?;
    honest.sync()?;
    refusal(honest.command(["get", &history[0].saved.id.to_string()]));
    recover(&mesh, honest, &["keys"])?;
    await_reads(honest, &history)
}

#[test]
fn an_analyst_that_has_lost_its_copy_of_a_capsule_still_replaces_a_garbage_rewrap() -> Result<()> {
    let mesh = Mesh::running(1, 3, 3)?;
    publish(&mesh["gateway-0"], "old")?;
    let honest = &mesh["analyst-1"];
    lose_capsules(honest)?;
    spoil_rewrap(&mesh)?;
    let garbage = rewraps(&mesh["archive-0"]);
    honest.start()?;
    wait_until("a second rewrap", || {
        Ok(rewraps(&mesh["archive-0"]).iter().any(|note| !garbage.contains(note)))
    })
}

#[test]
fn the_recovery_phrase_rewraps_capsules_of_which_the_laptop_has_lost_its_copies() -> Result<()> {
    let (mesh, history) = with_history(3)?;
    let honest = &mesh["analyst-1"];
    lose_capsules(honest)?;
    spoil_rewrap(&mesh)?;
    await_erasure(&mesh, "analyst-0")?;
    lose_reseals(&mesh)?;
    honest.start()?;
    recover(&mesh, honest, &["keys"])?;
    await_reads(honest, &history)
}

#[test]
fn the_recovery_phrase_rewraps_what_a_laptop_that_keeps_only_its_own_has_never_listed() -> Result<()> {
    let (mesh, history) = with_history(3)?;
    let honest = &mesh["analyst-1"];
    honest.stop();
    honest.add_flags(["--keep", "own"]);
    honest.wipe()?;
    spoil_rewrap(&mesh)?;
    await_erasure(&mesh, "analyst-0")?;
    lose_reseals(&mesh)?;
    honest.start()?;
    recover(&mesh, honest, &["keys"])?;
    await_reads(honest, &history)
}

#[test]
fn the_recovery_of_keys_warns_while_three_archives_are_dark() -> Result<()> {
    let mesh = Mesh::running(1, 6, 1)?;
    let admin = &mesh["analyst-0"];
    admin.sync()?;
    mesh.of(Role::Archive).take(3).for_each(|archive| archive.kill());
    let run = with_phrase(&mesh, admin, mesh.recovery_phrase(), &["keys", "--sync-timeout=60s"]).output()?;
    assert!(String::from_utf8_lossy(&run.stderr).contains("may have been passed over"), "{run:?}");
    Ok(())
}

/// Rots every reseal, so that nothing is left of the old seals, as after an earlier version's erasure.
fn lose_reseals(mesh: &Mesh) -> Result<()> {
    for archive in mesh.of(Role::Archive) {
        archive.stop();
        let reseals = Vec::from_iter(rewraps(archive).into_iter().filter(|note| note.is_reseal()));
        for path in files_under(&archive.data_dir().join("keys")) {
            let mut bytes = std::fs::read(&path)?;
            for reseal in &reseals {
                if let Some(at) = memchr::memmem::find(&bytes, reseal.payload()) {
                    bytes[at..][..reseal.payload().len()].fill(0);
                }
            }
            std::fs::write(path, bytes)?;
        }
    }
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())
}

/// Leaves an analyst with its batches and without their capsules, as a crash between the two writes does.
fn lose_capsules(analyst: &Node) -> Result<()> {
    analyst.sync()?;
    analyst.stop();
    std::fs::remove_dir_all(analyst.data_dir().join("keys"))?;
    for index in ["index.db", "index.db-shm", "index.db-wal"].map(|name| analyst.data_dir().join(name)) {
        if index.exists() {
            std::fs::remove_file(index)?;
        }
    }
    analyst.start()?;
    analyst.sync()?;
    assert!(keys_on(analyst).capsules.is_empty(), "it has fetched them again, so this tests nothing");
    Ok(())
}

/// With the other laptops shut, `analyst-0` removes `analyst-2`, signs garbage for a rewrap, and leaves.
fn spoil_rewrap(mesh: &Mesh) -> Result<()> {
    mesh.converge()?;
    mesh.of(Role::Analyst).for_each(|laptop| laptop.kill());
    let vandal = &mesh["analyst-0"];
    vandal.set_env("BLINDMESH_PLANT", "garbage-rewrap");
    vandal.remove("analyst-2", &[OFFLINE])?;
    vandal.start()?;
    for archive in mesh.of(Role::Archive) {
        archive
            .wait_for("the garbage", |status| status.roster.removed == 1 && status.access.to_rewrap == 0)?;
    }
    vandal.kill();
    Ok(())
}

/// Of two analysts who are no admins, the first runs, and has done the rewrap. The second is given, and is shut.
fn after_a_lone_rewrap() -> Result<(Mesh, Vec<Written>, std::sync::Arc<Node>)> {
    let (mut mesh, history) = with_history(2)?;
    let readers = [mesh.add(Role::Analyst), mesh.add(Role::Analyst)];
    mesh.fleet.admit(&mesh["analyst-0"], &readers, false)?;
    mesh.of(Role::Analyst).for_each(|laptop| laptop.kill());
    mesh["analyst-0"].remove("analyst-1", &[OFFLINE])?;
    import(&mesh["archive-0"], &export(&mesh, "analyst-0")?)?;
    readers[0].start()?;
    for archive in mesh.of(Role::Archive) {
        archive
            .wait_for("the rewrap", |status| status.roster.removed == 1 && status.access.to_rewrap == 0)?;
    }
    Ok((mesh, history, readers[1].clone()))
}

#[test]
fn one_analyst_who_is_no_admin_closes_the_old_seals_to_the_removed_laptop() -> Result<()> {
    let (mesh, history, second) = after_a_lone_rewrap()?;
    await_erasure(&mesh, "analyst-2")?;
    let (mut thief, archive) = (Attacker::stealing(&[&mesh["analyst-1"]]), &mesh["archive-0"]);
    thief.read_disk(archive);
    assert!(history.iter().all(|object| thief.has_seen(object) && !thief.opens(object, archive)));
    second.start()?;
    await_reads(&second, &history)
}

#[test]
fn an_admins_garbage_rewrap_costs_no_key_through_erasure_a_second_removal_and_new_archives() -> Result<()> {
    let (mut mesh, history) = with_history(3)?;
    spoil_rewrap(&mesh)?;
    await_erasure(&mesh, "analyst-0")?;
    mesh["analyst-1"].start()?;
    await_reads(&mesh["analyst-1"], &history)?;

    // An archive that fills now is given the garbage, and must be given the reseals with it.
    let new_archive = mesh.add(Role::Archive);
    new_archive.add_flags(["--retire-after", "0s"]);
    mesh.fleet.admit(&mesh["analyst-1"], std::slice::from_ref(&new_archive), false)?;
    new_archive.start()?;
    new_archive.sync()?;
    (0..3).for_each(|old| mesh[&*format!("archive-{old}")].kill());
    mesh["analyst-1"].stop();
    mesh["analyst-1"].start()?;
    await_reads(&mesh["analyst-1"], &history)?;

    (0..3).try_for_each(|old| mesh[&*format!("archive-{old}")].start())?;
    mesh["analyst-1"].remove("analyst-0", &[])?;
    await_erasure(&mesh, "analyst-1")?;
    for archive in [&mesh["archive-0"], &new_archive] {
        let mut thief = Attacker::stealing(&[&mesh["analyst-0"]]);
        thief.read_disk(archive);
        assert!(history.iter().all(|object| thief.has_seen(object) && !thief.opens(object, archive)));
    }
    await_reads(&mesh["analyst-1"], &history)
}

#[test]
fn a_reseal_to_a_generation_that_a_laptop_removed_meanwhile_has_is_closed_to_it_in_turn() -> Result<()> {
    let (mesh, history) = with_history(4)?;
    let [near, far, first, second] = [0, 1, 2, 3].map(|n| &mesh[&*format!("analyst-{n}")]);
    let archive = &mesh["archive-0"];
    far.stop();
    far.remove(second.name(), &[OFFLINE])?;
    near.remove(first.name(), &[])?;
    await_erasure(&mesh, near.name())?;
    second.sync()?;
    second.kill();
    let opened = || {
        let mut thief = Attacker::stealing(&[first, second]);
        thief.read_disk(archive);
        history.iter().filter(|object| thief.opens(object, archive)).count()
    };
    assert_eq!(opened(), history.len(), "the attack must work before the removals meet");

    far.start()?;
    near.wait_for("both removals", |status| status.roster.removed == 2)?;
    archive.wait_for("the erasure", |it| {
        (it.roster.removed, it.access.to_rewrap, it.access.to_erase) == (2, 0, 0)
    })?;
    assert_eq!(opened(), 0);
    await_reads(far, &history)
}

#[test]
fn a_laptop_with_no_archive_in_reach_does_not_say_that_a_rewrap_is_done_until_it_has_heard_so() -> Result<()>
{
    let mesh = Mesh::running(1, 3, 2)?;
    let admin = &mesh["analyst-0"];
    publish(&mesh["gateway-0"], "before")?;
    [admin, &mesh["analyst-1"]].into_iter().for_each(|laptop| _ = laptop.stop());
    admin.remove("analyst-1", &[OFFLINE])?;
    assert!(admin.status()?.access.to_rewrap > 0);

    admin.start()?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    admin.wait_for("the rewrap", |status| status.access.to_rewrap == 0 && status.access.to_erase > 0)?;
    for name in ["archive-0", "archive-1", "archive-2"] {
        mesh[name].wait_for("the rewrap", |status| status.access.to_rewrap == 0)?;
    }
    admin.wait_for("the last report", |status| status.access.to_rewrap == 0)?;
    admin.stop();
    assert_eq!(admin.status()?.access.to_rewrap, 0);
    Ok(())
}

#[test]
fn a_librarian_that_is_stolen_with_sheets_in_its_outbox_opens_nothing_after_the_erasure() -> Result<()> {
    let (mesh, history) = with_history(2)?;
    let (admin, librarian) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    librarian.output(librarian.command(["librarian", "appoint", "analyst-1"]))?;
    librarian.output(librarian.command(["librarian", "update"]))?;
    mesh.converge()?;
    librarian.stop();

    // Had its link gone just before the directory's receipts, its outbox would still have the directory's capsule.
    let mut last = None::<blindmesh_seal::Batch>;
    let (roster, disk) = (roster_of(admin), FsDisk::new(mesh["archive-0"].data_dir()));
    let note_last = |found: scan::Found| {
        let is_its = found.batch.producer() == roster.find("analyst-1").unwrap().id;
        if is_its && last.as_ref().is_none_or(|it| it.first() < found.batch.first()) {
            last = Some(found.batch);
        }
        Ok::<_, blindmesh_store::Error>(())
    };
    scan::batches(&disk, roster.mesh(), note_last).unwrap();
    let capsule = &keys_on(&mesh["archive-0"]).capsules[&last.unwrap().capsule()];
    std::fs::write(librarian.dir().join("as-in-its-outbox"), [&capsule.to_bytes()[..], &[0]].concat())?;
    let mut thief = Attacker::stealing(&[librarian]);

    admin.remove("analyst-1", &["--trust-nothing"])?;
    await_erasure(&mesh, "analyst-0")?;
    thief.read_disk(&mesh["archive-0"]);
    assert!(thief.take_seals_lying_about() > 0 && thief.ransack_library(librarian, &mesh["archive-0"]).0 > 0);
    assert!(history.iter().all(|it| thief.has_seen(it) && !thief.opens(it, &mesh["archive-0"])));
    Ok(())
}
