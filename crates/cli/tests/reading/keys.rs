//! Envelopes and rewraps reach whoever needs them, and what was erased stays erased.

use std::fs;

use blindmesh_lab::disks;
use blindmesh_lab::harness::{Fleet, Node, Role, wait_until};
use blindmesh_node::Folder;
use blindmesh_seal::Subject;
use blindmesh_sync::limits::QUERY_DUE_CAPSULES;

use crate::{BINARY, Result, copy_folder, names};

/// How many reader seals and how many rewraps are in an archive's files.
fn openers(archive: &Node) -> Result<(usize, usize)> {
    let mesh = Folder::new(archive.dir()).profile()?.mesh.expect("it has joined");
    let keys = disks::keys(archive.dir(), mesh)?;
    let seals = keys.capsules.values().filter(|capsule| capsule.has_reader_seal());
    let rewraps = keys.notes.values().filter(|note| matches!(note.subject(), Subject::Rewrap { .. }));
    Ok((seals.count(), rewraps.filter(|note| !note.is_reseal()).count()))
}

fn wait_for_openers(archive: &Node, expected: (usize, usize)) -> Result {
    let what = format!("{} to have {expected:?} seals and rewraps", archive.name());
    wait_until(&what, || Ok(openers(archive).is_ok_and(|found| found == expected)))?;
    Ok(())
}

/// Starts a rewrap, by removing a laptop that has never run.
fn remove_a_laptop(fleet: &mut Fleet) -> Result {
    let laptop = fleet.enrol(Role::Analyst, 1)?.remove(0);
    fleet["analyst-0"].remove(laptop.name(), &[])?;
    Ok(())
}

/// Four archives and one analyst, with three capsules of history.
fn mesh_with_history(retire_after: &str) -> Result<Fleet> {
    let mut fleet = Fleet::found(BINARY)?;
    for archive in fleet.enrol(Role::Archive, 4)? {
        archive.add_flags(["--retire-after", retire_after]);
    }
    fleet.enrol(Role::Gateway, 1)?;
    for name in ["a", "b", "c"] {
        // Each process starts a chain of its own.
        fleet["gateway-0"].put(name, name.as_bytes())?;
    }
    fleet.start_all()?;
    fleet["gateway-0"].sync()?;
    fleet.converge()?;
    Ok(fleet)
}

#[test]
fn an_archive_that_was_away_gets_more_than_a_page_of_rewraps_from_its_peers() -> Result {
    const CAPSULES: usize = 3 + QUERY_DUE_CAPSULES;
    let mut fleet = mesh_with_history("1h")?;
    fleet["gateway-0"].stop();
    for number in 3..CAPSULES {
        fleet["gateway-0"].put(&number.to_string(), b"")?;
    }
    fleet["gateway-0"].start()?;
    fleet.converge()?;
    fleet["archive-3"].stop();
    remove_a_laptop(&mut fleet)?;
    wait_for_openers(&fleet["archive-0"], (CAPSULES, CAPSULES))?;
    fleet["analyst-0"].kill();

    fleet["archive-3"].start()?;
    fleet["archive-3"].wait_for("the rewraps", |status| status.access.to_erase == CAPSULES as u64)?;
    assert_eq!(fleet["archive-3"].status()?.access.to_rewrap, 0);
    Ok(())
}

#[test]
fn an_archive_restored_from_an_old_image_brings_back_nothing_that_was_erased() -> Result {
    let mut fleet = mesh_with_history("0s")?;
    let (restored, image) = (&fleet.nodes()[4].clone(), fleet.root().join("image"));
    restored.stop();
    copy_folder(&restored.data_dir(), &image)?;
    restored.start()?;
    for _ in 0..2 {
        remove_a_laptop(&mut fleet)?;
        fleet.converge()?;
        for archive in fleet.of(Role::Archive) {
            archive
                .wait_for("the erasure", |status| status.access.to_rewrap + status.access.to_erase == 0)?;
        }
    }
    fleet["analyst-0"].kill();
    restored.stop();
    fs::remove_dir_all(restored.data_dir())?;
    fs::rename(&image, restored.data_dir())?;
    assert_eq!(openers(restored)?, (3, 0));
    restored.start()?;
    fleet["archive-2"].wipe()?;
    fleet["archive-2"].start()?;
    fleet.converge()?;
    fleet.of(Role::Archive).try_for_each(|archive| wait_for_openers(archive, (0, 3)))?;

    fleet["analyst-0"].wipe()?;
    fleet["analyst-0"].start()?;
    assert_eq!(fleet["analyst-0"].get("gateway-0/b")?, b"b");
    Ok(())
}

#[test]
fn only_what_has_been_rewrapped_is_erased() -> Result {
    let mut fleet = mesh_with_history("0s")?;
    fleet["analyst-0"].stop();
    fleet["analyst-0"].set_env("BLINDMESH_PLANT", "stall-rewrap");
    fleet["analyst-0"].start()?;
    remove_a_laptop(&mut fleet)?;
    fleet["analyst-0"].wait_for("the archives' counts", |status| status.access.to_rewrap == 2)?;
    fleet["gateway-0"].put_replicated("d", b"d")?;
    fleet.converge()?;
    for archive in fleet.of(Role::Archive) {
        wait_for_openers(archive, (3, 1))?;
        assert_eq!(archive.status()?.access.to_rewrap, 2);
    }
    Ok(())
}

#[test]
fn an_archive_that_keeps_restarting_still_reaches_the_end_of_a_grace_period() -> Result {
    let mut fleet = mesh_with_history("8s")?;
    remove_a_laptop(&mut fleet)?;
    let archive = &fleet["archive-0"];
    wait_for_openers(archive, (3, 3))?;
    wait_until("the erasure", || {
        archive.kill();
        archive.start()?;
        // No one life is as long as the period.
        std::thread::sleep(std::time::Duration::from_secs(3));
        Ok(openers(archive).is_ok_and(|found| found == (0, 3)))
    })?;
    Ok(())
}

#[test]
fn an_analyst_admitted_without_a_generation_lists_by_id_until_another_grants_it() -> Result {
    let mut fleet = Fleet::running(BINARY, 2, 3, 2)?;
    fleet["gateway-0"].put_replicated("early.csv", b"1.21")?;
    fleet["analyst-1"].stop();
    fleet["analyst-0"].remove("gateway-1", &[])?;
    fleet.converge()?;
    fleet["gateway-0"].put_replicated("level.csv", b"1.42")?;
    fleet["analyst-0"].stop();
    std::fs::write(fleet["analyst-1"].dir().join("config.toml"), "proxy = 'socks5://127.0.0.1:1'")?;
    let newcomer = fleet.enrol_by("analyst-1", Role::Analyst, 1)?.remove(0);
    // Its admitter has no link, so it has not heard of the new generation, and must not be the one to grant it.
    newcomer.start()?;
    newcomer.sync()?;
    assert_eq!(names(&newcomer)?, ["?", "gateway-0/early.csv"]);
    let out = fleet.root().join("out");
    let get = newcomer.command(["get", "-r", "", "-o", out.to_str().unwrap()]).output()?;
    assert!(String::from_utf8_lossy(&get.stderr).contains("cannot be opened yet"), "{get:?}");
    let get = newcomer.command(["get", "gateway-0/early.csv"]).output()?;
    assert!(String::from_utf8_lossy(&get.stderr).contains("cannot be opened yet"), "{get:?}");

    fleet["analyst-0"].start()?;
    let both = ["gateway-0/early.csv", "gateway-0/level.csv"];
    wait_until("the grant", || Ok(names(&newcomer).is_ok_and(|names| names == both)))?;
    assert_eq!(newcomer.get("gateway-0/level.csv")?, b"1.42");
    Ok(())
}

#[test]
fn removing_a_gateway_or_an_archive_makes_a_generation_and_no_rewrap() -> Result {
    let mut fleet = mesh_with_history("0s")?;
    for machine in ["gateway-0", "archive-3"] {
        let before = fleet["analyst-0"].status()?.roster.generation;
        fleet["analyst-0"].remove(machine, &[])?;
        let status = fleet["analyst-0"].sync()?;
        assert!(status.roster.generation.is_some() && status.roster.generation != before);
        assert_eq!((status.access.to_rewrap, openers(&fleet["archive-0"])?), (0, (3, 0)));
    }
    let newcomer = fleet.enrol(Role::Analyst, 1)?.remove(0);
    assert_eq!(newcomer.get("gateway-0/b")?, b"b");
    fleet["analyst-0"].remove(newcomer.name(), &[])?;
    wait_for_openers(&fleet["archive-0"], (0, 3))
}
