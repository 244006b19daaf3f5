//! A gateway that is upgraded last. `scripts/test-first-release.sh` builds its program, and runs these.

use std::fs::{self, File};
use std::io::Write;

use blindmesh_lab::harness::{Node, Result, Role, copy_folder, wait_until};

use crate::attacker::{Attacker, assert_new_objects_are_closed_to};
use crate::mesh::{Mesh, await_reads, publish, write};

const ARCHIVES: &str = "archive-0 archive-1 archive-2";

/// A running mesh of the first release.
fn old_mesh() -> Result<Mesh> {
    assert!(std::env::var_os("BLINDMESH_OLD").is_some(), "run scripts/test-first-release.sh");
    let mesh = Mesh::enrolled_by(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade/either.sh"), 2, 3, 3)?;
    mesh.start_all()?;
    await_reads(&mesh["analyst-0"], [&publish(&mesh["gateway-0"], "before")?])?;
    Ok(mesh)
}

fn upgrade(node: &Node) -> Result<()> {
    let was_running = node.stop().is_some();
    node.set_env("PROGRAM", env!("CARGO_BIN_EXE_blindmesh"));
    if was_running { node.start() } else { Ok(()) }
}

fn upgrade_all_but_gateways(mesh: &Mesh) -> Result<()> {
    mesh.nodes().iter().filter(|node| node.role() != Role::Gateway).try_for_each(|node| upgrade(node))
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn its_backlog_is_closed_to_a_laptop_that_was_removed_meanwhile() -> Result<()> {
    let mesh = old_mesh()?;
    let (gateway, archive) = (&mesh["gateway-0"], &mesh["archive-0"]);
    let earlier = publish(gateway, "earlier")?;
    gateway.stop();
    let backlog = write(gateway, "saved offline", 1000)?;
    upgrade_all_but_gateways(&mesh)?;
    await_reads(&mesh["analyst-1"], [&earlier])?;
    mesh["analyst-1"].stop();
    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.read_disk(archive);
    assert!(thief.opens(&earlier, archive), "the attack must work on what was published earlier");

    mesh["analyst-0"].remove("analyst-1", &[])?;
    mesh.await_roster_of("analyst-0", ARCHIVES)?;
    assert!(!gateway.command(["sync", "--timeout=3s"]).output()?.status.success());
    mesh.of(Role::Gateway).try_for_each(|gateway| upgrade(gateway))?;
    gateway.start()?;
    assert_new_objects_are_closed_to(&mesh, &["analyst-1"])?;
    mesh.of(Role::Archive).for_each(|archive| thief.read_disk(archive));
    assert!(thief.has_seen(&backlog) && !thief.opens(&backlog, archive));
    await_reads(&mesh["analyst-0"], [&backlog])
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn rows_that_it_saved_twice_after_a_crash_are_no_conflict_once_it_is_upgraded() -> Result<()> {
    let mesh = old_mesh()?;
    let (gateway, analyst, logger) = (&mesh["gateway-0"], &mesh["analyst-0"], tempfile::tempdir()?);
    let (cursors, copy) = (gateway.data_dir().join("watch"), gateway.dir().with_extension("cursors"));
    let mut file = File::create(logger.path().join("level.csv"))?;
    gateway.stop();
    gateway.add_flags([format!("--watch={}", logger.path().display()), "--watch-interval=20ms".to_owned()]);
    let mut log = |row: &str| {
        file.write_all(row.as_bytes())?;
        gateway.start()?;
        wait_until("the row", || {
            gateway.sync()?;
            Ok(analyst.get("gateway-0/level.csv").is_ok_and(|rows| rows.ends_with(row.as_bytes())))
        })?;
        gateway.stop();
        Result::<()>::Ok(())
    };
    log("1\n")?;
    copy_folder(&cursors, &copy)?;
    log("2\n")?;
    fs::remove_dir_all(&cursors)?;
    fs::rename(copy, cursors)?;
    log("3\n")?;
    upgrade_all_but_gateways(&mesh)?;
    upgrade(gateway)?;
    log("4\n")?;

    let expect_plain = |name: &str| {
        let read = analyst.command(["get", name]).output()?;
        assert_eq!((&read.stdout[..], &*String::from_utf8_lossy(&read.stderr)), (&b"1\n2\n3\n4\n"[..], ""));
        Result::<()>::Ok(())
    };
    expect_plain("gateway-0/level.csv")?;

    fs::rename(logger.path().join("level.csv"), logger.path().join("old.csv"))?;
    gateway.start()?;
    wait_until("the new name", || {
        gateway.sync()?;
        Ok(analyst.get("gateway-0/old.csv").is_ok())
    })?;
    expect_plain("gateway-0/old.csv")?;
    Ok(())
}
