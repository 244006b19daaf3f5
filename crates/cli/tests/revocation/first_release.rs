//! A gateway that is never upgraded. `scripts/test-first-release.sh` builds its program, and runs these.

use std::fs::{self, File};
use std::io::Write;

use blindmesh_lab::harness::{Alert, Result, Role, State, copy_folder, wait_until};
use serde_json::Value;

use crate::attacker::{Attacker, assert_new_objects_are_closed_to};
use crate::mesh::{Mesh, OFFLINE, await_reads, export, import, out, publish, recover, write};
use crate::names::enrol_as;

const ARCHIVES: &str = "archive-0 archive-1 archive-2";

/// A running mesh that the first release founded, in which only the gateways still have that program.
fn mesh_with_old_gateways() -> Result<Mesh> {
    mesh_of(3)
}

fn mesh_of(archives: usize) -> Result<Mesh> {
    assert!(std::env::var_os("BLINDMESH_OLD").is_some(), "run scripts/test-first-release.sh");
    let mesh =
        Mesh::enrolled_by(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade/either.sh"), 2, archives, 3)?;
    for node in mesh.nodes().iter().filter(|node| node.role() != Role::Gateway) {
        node.set_env("PROGRAM", env!("CARGO_BIN_EXE_blindmesh"));
    }
    mesh.start_all()?;
    await_reads(&mesh["analyst-0"], [&publish(&mesh["gateway-0"], "before")?])?;
    Ok(mesh)
}

fn archives_that_name(mesh: &Mesh, gateway: &str) -> Result<usize> {
    let names_it = |alert: &Alert| alert.code == "other_version" && alert.message.contains(gateway);
    mesh.of(Role::Archive).map(|archive| Ok(usize::from(archive.status()?.alerts.iter().any(names_it)))).sum()
}

fn assert_publishes_after(mesh: &Mesh, change: &str) -> Result<()> {
    mesh.await_roster_of("analyst-0", ARCHIVES)?;
    await_reads(&mesh["analyst-0"], [&publish(&mesh["gateway-0"], change)?])?;
    mesh.await_roster_of("analyst-0", "gateway-0")?;
    assert_eq!(archives_that_name(mesh, "gateway")?, 0, "after {change}");
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn it_goes_on_publishing_through_every_ordinary_change() -> Result<()> {
    let mut mesh = mesh_with_old_gateways()?;
    mesh["analyst-0"].json::<Value>(&["allow", "200GB"])?;
    assert_publishes_after(&mesh, "an allowance")?;

    let wrong = publish(&mesh["gateway-1"], "wrong")?;
    await_reads(&mesh["analyst-0"], [&wrong])?;
    mesh["analyst-0"].json::<Value>(&["retract", &wrong.saved.id.to_string()])?;
    assert_publishes_after(&mesh, "a retraction")?;

    mesh["analyst-0"].remove("gateway-1", &[])?;
    assert_publishes_after(&mesh, "a removal")?;
    mesh["analyst-0"].json::<Value>(&["vouch", "gateway-1"])?;

    // The spare on the shelf has the first release too.
    let spare = enrol_as(&mut mesh, "analyst-0", "spare", &["--replaces", "gateway-1"])?;
    assert_publishes_after(&mesh, "a replacement")?;
    let from_spare = publish(&spare, "from the spare")?;
    assert_eq!(mesh["analyst-0"].get("gateway-1/from the spare")?, from_spare.plaintext);
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn its_backlog_is_closed_to_a_laptop_that_was_removed_meanwhile() -> Result<()> {
    let mesh = mesh_with_old_gateways()?;
    let (gateway, archive) = (&mesh["gateway-0"], &mesh["archive-0"]);
    let earlier = publish(gateway, "earlier")?;
    gateway.stop();
    let backlog = write(gateway, "saved offline", 1000)?;
    await_reads(&mesh["analyst-1"], [&earlier])?;
    mesh["analyst-1"].stop();
    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.read_disk(archive);
    assert!(thief.opens(&earlier, archive), "the attack must work on what was published earlier");

    mesh["analyst-0"].remove("analyst-1", &[])?;
    mesh.await_roster_of("analyst-0", ARCHIVES)?;
    gateway.start()?;
    assert_new_objects_are_closed_to(&mesh, &["analyst-1"])?;
    mesh.of(Role::Archive).for_each(|archive| thief.read_disk(archive));
    assert!(thief.has_seen(&backlog) && !thief.opens(&backlog, archive));
    await_reads(&mesh["analyst-0"], [&backlog])
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn it_goes_on_after_a_restatement_has_undone_a_thiefs_removals() -> Result<()> {
    let mesh = mesh_with_old_gateways()?;
    mesh["analyst-1"].remove("analyst-0", &["gateway-0"])?;
    mesh["analyst-0"].wait_for("the thief's removal", |status| status.state == State::Removed)?;
    recover(&mesh, &mesh["analyst-0"], &["restate", "--without", "analyst-1", "--undo-removals", "--yes"])?;
    assert_publishes_after(&mesh, "a restatement")?;
    assert_new_objects_are_closed_to(&mesh, &["analyst-1"])
}

/// Its program would take the suspended analyst for a member, and seal to a generation that that one has.
#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn it_is_turned_away_and_named_while_an_analyst_is_suspended_and_loses_nothing() -> Result<()> {
    let mesh = mesh_with_old_gateways()?;
    let (gateway, admin, lost) = (&mesh["gateway-0"], &mesh["analyst-0"], &mesh["analyst-1"]);
    lost.stop();
    lost.remove("analyst-2", &[OFFLINE])?;
    let unseen_removal = export(&mesh, "analyst-1")?;
    mesh["archive-2"].stop();
    import(&mesh["archive-2"], &unseen_removal)?;
    recover(&mesh, admin, &["restate", "--without", "analyst-1", "--yes"])?;
    // It now has a connection open, and must not go on using that.
    mesh.await_roster_of("analyst-0", "archive-0 archive-1")?;
    let _without_a_third_archive = gateway.command(["sync", "--timeout=1s"]).output()?;
    mesh["archive-2"].start()?;
    admin.wait_for("the suspension", |status| status.has_alert("doubted_removal"))?;
    mesh.await_roster_of("analyst-0", ARCHIVES)?;

    let upgraded = &mesh["gateway-1"];
    let waiting = [write(gateway, "waiting", 300)?, write(upgraded, "waiting too", 300)?];
    for refused in [gateway, upgraded] {
        wait_until("every archive to name it", || {
            assert!(!refused.command(["sync", "--timeout=3s"]).output()?.status.success());
            Ok(archives_that_name(&mesh, refused.name())? == 3)
        })?;
    }

    upgraded.stop();
    upgraded.set_env("PROGRAM", env!("CARGO_BIN_EXE_blindmesh"));
    upgraded.start()?;
    upgraded.sync()?;
    await_reads(admin, [&waiting[1]])?;
    wait_until("its alert to end everywhere", || Ok(archives_that_name(&mesh, "gateway-1")? == 0))?;

    admin.json::<Value>(&["keep", "analyst-2", "--yes"])?;
    gateway.sync()?;
    await_reads(admin, [&waiting[0]])?;
    wait_until("the alert to end everywhere", || Ok(archives_that_name(&mesh, "gateway")? == 0))
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn rows_that_it_saved_twice_after_a_crash_are_no_conflict_once_it_is_upgraded() -> Result<()> {
    let mesh = mesh_with_old_gateways()?;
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
    gateway.set_env("PROGRAM", env!("CARGO_BIN_EXE_blindmesh"));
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

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn it_gets_a_removal_from_the_only_archive_that_has_it_but_not_the_generation() -> Result<()> {
    for is_lost in [true, false] {
        let mesh = mesh_of(4)?;
        let (gateway, admin, first) = (&mesh["gateway-0"], &mesh["analyst-0"], &mesh["archive-0"]);
        let others = ["archive-1", "archive-2", "archive-3"].map(|name| &mesh[name]);
        others.into_iter().chain([&mesh["analyst-1"], &mesh["analyst-2"]]).for_each(|node| _ = node.stop());
        admin.remove("gateway-1", &[OFFLINE])?;
        mesh.await_roster_of("analyst-0", "archive-0")?;
        wait_until("the removal", || {
            gateway.command(["sync", "--timeout=1s"]).output()?;
            Ok(out(gateway)?.contains("gateway-1"))
        })?;
        if is_lost {
            ["analyst-0", first.name()].into_iter().try_for_each(|name| mesh.destroy(name))?;
        }
        others.into_iter().try_for_each(|archive| archive.start())?;
        await_reads(&mesh["analyst-1"], [&publish(gateway, "after")?])?;
        if !is_lost {
            mesh.await_roster_of("analyst-0", "gateway-0")?;
        }
    }
    Ok(())
}
