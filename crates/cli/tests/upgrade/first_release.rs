//! This program after the first release's, which it does not talk to. `scripts/test-first-release.sh` builds that, and runs these.

use std::fs;
use std::io::Write;
use std::process::Output;

use blindmesh_lab::harness::{Fleet, Node, Result, Role, copy_folder, noise_bytes, wait_until};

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

/// How the backlog of a gateway that has another version reaches the archives.
fn carry(gateway: &Node, analyst: &Node) -> Result<()> {
    let sticks = tempfile::tempdir()?;
    let stick = sticks.path().join("stick");
    succeed(gateway, &["export", &stick.to_string_lossy()])?;
    succeed(analyst, &["import", &stick.to_string_lossy()]).map(drop)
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
    gateway.put("before", b"later")?;
    carry(gateway, analyst)?;
    let read = analyst.plain_command(["get", "gateway-0/before"]).output()?;
    assert_eq!((&*read.stdout, &*read.stderr), (&b"later"[..], &b""[..]));
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn the_later_version_of_a_spare_card_is_still_warned_of_once_that_is_upgraded_too() -> Result<()> {
    let fleet = old_mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    let profile = gateway.dir().join("identity/profile.json");
    let spare = fs::read(&profile)?;
    fleet.nodes().iter().try_for_each(|node| upgrade(node))?;
    gateway.put_replicated("level", b"older")?;

    gateway.wipe()?;
    fs::write(&profile, spare)?;
    gateway.unset_env("PROGRAM");
    gateway.put("level", b"later")?;
    carry(gateway, analyst)?;
    upgrade(gateway)?;
    gateway.put_replicated("rain", b"0")?;
    let read = analyst.plain_command(["get", "gateway-0/level"]).output()?;
    assert!(String::from_utf8_lossy(&read.stderr).contains("An older blindmesh saved it too"), "{read:?}");
    Ok(())
}

/// Upgrades a gateway, which saves `level`. A spare card with the first release then saves that again, with no link.
fn save_again_on_a_spare_card(gateway: &Node) -> Result<()> {
    let profile = gateway.dir().join("identity/profile.json");
    let spare = fs::read(&profile)?;
    upgrade(gateway)?;
    gateway.put_replicated("level", b"older")?;
    gateway.wipe()?;
    fs::write(&profile, spare)?;
    gateway.unset_env("PROGRAM");
    gateway.put("level", b"later").map(drop)
}

fn succeed(node: &Node, args: &[&str]) -> Result<Output> {
    let output = node.plain_command(args).output()?;
    assert!(output.status.success(), "{args:?}: {output:?}");
    Ok(output)
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn the_later_version_of_a_spare_card_is_warned_of_if_that_is_upgraded_before_it_exports() -> Result<()> {
    let mut fleet = old_mesh()?;
    // A random tag decides which version ranks higher, so several gateways try.
    fleet.enrol(Role::Gateway, 5)?;
    upgrade_all_but_gateways(&fleet)?;
    let (analyst, sticks) = (&fleet["analyst-0"], tempfile::tempdir()?);
    for number in 0..6 {
        let name = format!("gateway-{number}");
        let (gateway, stick) = (&fleet[name.as_str()], sticks.path().join(&name));
        save_again_on_a_spare_card(gateway)?;
        upgrade(gateway)?;
        succeed(gateway, &["export", &stick.to_string_lossy()])?;
        succeed(analyst, &["import", &stick.to_string_lossy()])?;
        let read = analyst.plain_command(["get", &format!("{name}/level")]).output()?;
        let is_refused = read.status.code() == Some(3)
            && String::from_utf8_lossy(&read.stderr).contains("has a conflicting version");
        assert!(read.status.success() && read.stdout == b"later" || is_refused, "{read:?}");
    }
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn the_later_version_of_a_spare_card_is_warned_of_though_it_is_suspect() -> Result<()> {
    let fleet = old_mesh()?;
    upgrade_all_but_gateways(&fleet)?;
    let (gateway, analyst, sticks) = (&fleet["gateway-0"], &fleet["analyst-0"], tempfile::tempdir()?);
    let stick = sticks.path().join("stick");
    save_again_on_a_spare_card(gateway)?;
    succeed(gateway, &["export", &stick.to_string_lossy()])?;
    succeed(analyst, &["remove", "gateway-0", "--yes"])?;
    succeed(analyst, &["import", &stick.to_string_lossy()])?;
    assert_eq!(analyst.plain_command(["get", "gateway-0/level"]).output()?.status.code(), Some(3));
    let read = succeed(analyst, &["get", "--stale", "gateway-0/level"])?;
    assert!(read.stdout == b"older" && String::from_utf8_lossy(&read.stderr).contains("suspect"), "{read:?}");
    Ok(())
}

#[test]
#[ignore = "needs the first release: scripts/test-first-release.sh"]
fn a_gateway_that_is_not_upgraded_is_named_goes_on_saving_and_sends_it_all_once_it_is() -> Result<()> {
    let fleet = old_mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    upgrade_all_but_gateways(&fleet)?;
    gateway.start()?;
    let large = noise_bytes(0, 3 << 20);
    gateway.put("small", b"small")?;
    gateway.put("large", &large)?;
    wait_until("every archive to name it", || {
        assert!(!gateway.plain_command(["sync", "--timeout=3s"]).output()?.status.success());
        Ok(archives_with_alert(&fleet)? == 4)
    })?;
    let alerts = fleet["archive-0"].status()?.alerts;
    assert!(alerts.iter().any(|alert| alert.message.contains("gateway-0 has 1")), "{alerts:?}");
    assert!(analyst.get("gateway-0/small").is_err());

    upgrade(gateway)?;
    gateway.sync()?;
    assert_eq!(analyst.get("gateway-0/small")?, b"small");
    assert_eq!(analyst.get("gateway-0/large")?, large);
    wait_until("the alert to end everywhere", || Ok(archives_with_alert(&fleet)? == 0))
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
fn the_rows_of_a_card_that_is_put_back_are_warned_of_though_a_spare_began_its_log_again() -> Result<()> {
    let fleet = old_mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    let [logger, card, spare] = ["logger", "card", "spare"].map(|name| fleet.root().join(name));
    fs::create_dir(&logger)?;
    fs::create_dir(&spare)?;
    copy_folder(&gateway.dir().join("identity"), &spare.join("identity"))?;
    gateway.add_flags(["--watch", logger.to_str().unwrap(), "--watch-interval", "100ms"]);
    let log = logger.join("log.csv");
    let watch = |row: &str, is_done: fn(&Output, &[u8]) -> bool| -> Result<()> {
        fs::File::options().create(true).append(true).open(&log)?.write_all(row.as_bytes())?;
        gateway.start()?;
        wait_until(row, || {
            gateway.sync()?;
            Ok(is_done(&analyst.plain_command(["get", "gateway-0/log.csv"]).output()?, &fs::read(&log)?))
        })?;
        gateway.stop();
        Ok(())
    };

    watch("row 1\n", |read, rows| read.stdout == rows)?;
    fs::rename(gateway.dir(), &card)?;
    fs::rename(&spare, gateway.dir())?;
    watch("row 2\n", |read, rows| read.stdout == rows)?;
    fleet.nodes().iter().try_for_each(|node| upgrade(node))?;
    watch("row 3\n", |read, rows| read.stdout == rows && read.stderr.is_empty())?;
    fs::rename(gateway.dir(), &spare)?;
    fs::rename(&card, gateway.dir())?;
    gateway.unset_env("PROGRAM");
    fs::File::options().append(true).open(&log)?.write_all(b"row 4\n")?;
    gateway.start()?;
    gateway.wait_for("the row", |status| status.objects.unreplicated > 0)?;
    carry(gateway, analyst)?;
    let read = analyst.plain_command(["get", "gateway-0/log.csv"]).output()?;
    assert!(String::from_utf8_lossy(&read.stderr).contains("An older blindmesh saved it too"), "{read:?}");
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
