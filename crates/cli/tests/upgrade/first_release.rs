//! This program beside the first release's. `scripts/test-first-release.sh` builds that, and runs these.

use std::fs;

use blindmesh_lab::harness::{Fleet, Node, Result, Role, noise_bytes};

use crate::{BINARY, assert_refuses_its_folder};

const EITHER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/upgrade/either.sh");

/// A mesh of the first release, with its four archives running and one object replicated.
fn old_mesh() -> Result<Fleet> {
    assert!(std::env::var_os("BLINDMESH_OLD").is_some(), "run scripts/test-first-release.sh");
    let mut fleet = Fleet::found(EITHER)?;
    let archives = fleet.enrol(Role::Archive, 4)?;
    fleet.enrol(Role::Gateway, 1)?;
    archives.iter().try_for_each(|archive| archive.start())?;
    fleet["gateway-0"].put_replicated("before", b"before")?;
    Ok(fleet)
}

fn upgrade(node: &Node) -> Result<()> {
    let was_running = node.stop().is_some();
    node.set_env("PROGRAM", BINARY);
    if was_running { node.start() } else { Ok(()) }
}

fn upgrade_all_but_gateways(fleet: &Fleet) -> Result<()> {
    fleet.nodes().iter().filter(|node| node.role() != Role::Gateway).try_for_each(|node| upgrade(node))
}

fn archives_with_alert(fleet: &Fleet) -> Result<usize> {
    let has_alert = |archive: &Node| Ok(usize::from(archive.status()?.has_alert("other_version")));
    fleet.of(Role::Archive).map(|archive| has_alert(archive)).sum()
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn a_read_gives_the_last_version_though_the_first_releases_clock_went_back() -> Result<()> {
    let fleet = old_mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    upgrade_all_but_gateways(&fleet)?;
    gateway.set_env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    gateway.set_env("FAKETIME", "-1h");
    gateway.set_env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    gateway.put_replicated("before", b"later")?;
    let read = analyst.plain_command(["get", "gateway-0/before"]).output()?;
    assert_eq!((&*read.stdout, &*read.stderr), (&b"later"[..], &b""[..]));
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn a_gateway_that_is_not_upgraded_goes_on_publishing() -> Result<()> {
    let fleet = old_mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    upgrade_all_but_gateways(&fleet)?;
    gateway.start()?;
    let large = noise_bytes(0, 3 << 20);
    gateway.put_replicated("small", b"small")?;
    gateway.put_replicated("large", &large)?;
    gateway.wipe()?;
    gateway.start()?;
    gateway.put_replicated("after a wipe", b"wiped")?;

    assert_eq!(analyst.get("gateway-0/small")?, b"small");
    assert_eq!(analyst.get("gateway-0/large")?, large);
    assert_eq!(analyst.get("gateway-0/after a wipe")?, b"wiped");
    assert_eq!(archives_with_alert(&fleet)?, 0);
    assert!(!gateway.log().contains("refused"), "{}", gateway.log());
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn a_gateway_that_is_upgraded_too_soon_says_so_and_going_back_loses_nothing() -> Result<()> {
    let fleet = old_mesh()?;
    let gateway = &fleet["gateway-0"];
    upgrade(gateway)?;
    gateway.start()?;
    gateway.put("confirmed", b"confirmed as saved")?;
    gateway.wait_for("its alert", |status| status.has_alert("other_version"))?;
    gateway.stop();
    fs::remove_dir_all(gateway.dir().join("run"))?;

    gateway.unset_env("PROGRAM");
    assert_refuses_its_folder(gateway, "profile.json")?;

    fleet.nodes().iter().try_for_each(|node| upgrade(node))?;
    gateway.start()?;
    assert!(!gateway.sync()?.has_alert("other_version"));
    assert_eq!(fleet["analyst-0"].get("gateway-0/confirmed")?, b"confirmed as saved");
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn going_back_with_the_old_profile_loses_nothing() -> Result<()> {
    let fleet = old_mesh()?;
    let gateway = &fleet["gateway-0"];
    let profile = gateway.dir().join("identity/profile.json");
    let backup = fs::read(&profile)?;
    upgrade(gateway)?;
    gateway.put("confirmed", b"confirmed as saved")?;

    gateway.unset_env("PROGRAM");
    fs::write(&profile, backup)?;
    assert!(!gateway.plain_command(["sync", "--timeout", "30s"]).output()?.status.success());

    fleet.nodes().iter().try_for_each(|node| upgrade(node))?;
    gateway.start()?;
    gateway.sync()?;
    assert_eq!(fleet["analyst-0"].get("gateway-0/confirmed")?, b"confirmed as saved");
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn a_node_that_was_not_restarted_does_not_answer_a_read_that_it_would_misunderstand() -> Result<()> {
    let fleet = old_mesh()?;
    let analyst = &fleet["analyst-0"];
    analyst.start()?;
    analyst.sync()?;
    assert_eq!(analyst.get("gateway-0/before")?, b"before");
    analyst.set_env("PROGRAM", BINARY);
    let read = analyst.plain_command(["get", "gateway-0/before", "--range", "2-4"]).output()?;
    assert!(read.status.code() == Some(1) && read.stdout.is_empty(), "{read:?}");
    assert!(String::from_utf8_lossy(&read.stderr).contains("restart it"), "{read:?}");
    Ok(())
}
