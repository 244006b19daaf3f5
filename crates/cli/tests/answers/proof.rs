//! What counts as proof of a loss, and how long a warning lasts.

use std::fs;

use crate::field::*;
use crate::station::Station;

/// Checks that a command succeeds, and returns what it warned of.
fn warning(node: &Node, args: &[&str]) -> Result<String> {
    let output = attempt(node, args)?;
    assert!(output.status.success(), "{args:?}: {output:?}");
    Ok(String::from_utf8_lossy(&output.stderr).into())
}

#[test]
fn a_suspect_batch_beyond_a_hole_stops_no_read_after_a_write_off() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let last_good = gateway.put_replicated("level", b"1.42")?.id.to_string();
    // The thief makes its hole by spoiling an object in the outbox.
    gateway.put("spoilt", &noise_bytes(0, 8000))?;
    let log = outbox_log(gateway);
    let end = log.metadata()?.len();
    gateway.put("forged", b"9.99")?;
    spoil(&log, end - 1500, 16)?;
    wait_until("the hole", || {
        exit_code(gateway, &["sync"])?;
        Ok(analyst.get("gateway-0/forged").is_ok())
    })?;
    assert_eq!(exit_code(analyst, &["get", "gateway-0/level"])?, UNHEALTHY);

    analyst.remove("gateway-0", &["--trust-through", &last_good])?;
    mesh["archive-0"].wait_for("the removal", |status| status.roster.removed == 1)?;
    let (phrase, out) = (mesh.root().join("phrase"), mesh.root().join("out"));
    fs::write(&phrase, mesh.recovery_phrase())?;
    let [phrase, out, archive] = [&phrase, &out, mesh["archive-0"].dir()].map(|path| path.to_str().unwrap());
    // Its report of the loss may be the thief's, and may be true. An admin decides.
    assert_eq!(exit_code(analyst, &["get", "gateway-0/level"])?, UNHEALTHY);
    assert_eq!(exit_code(analyst, &["write-off"])?, 0);
    for args in [
        &["get", "gateway-0/level"][..],
        &["ls", "gateway-0/level"],
        &["get", "-r", "gateway-0/level", "-o", out],
        &[
            "recover",
            "read",
            "--stale",
            "--from",
            archive,
            "--phrase-file",
            phrase,
            "-o",
            &format!("{out}-rescued"),
        ],
    ] {
        warning(analyst, args)?;
    }
    Ok(())
}

#[test]
fn writing_off_an_abandoned_backlog_ends_the_warning_of_listings() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst, out) = (&mesh["gateway-0"], &mesh["analyst-0"], mesh.root().join("out"));
    gateway.put_replicated("old", b"1.21")?;
    gateway.put_many(
        &[],
        (0..100).map(|number| (format!("photo-{number}"), noise_bytes(number, 100_000))),
        drop,
    )?;
    gateway.put("newest", b"1.42")?;
    gateway.set_flags(["--rate-limit", "20kB"]);
    gateway.start()?;
    wait_until("the newest", || Ok(analyst.get("gateway-0/newest").is_ok()))?;
    gateway.kill();
    gateway.wipe()?;
    // One process saves and hears, or this could be an old spare's backlog.
    gateway.start()?;
    gateway.put_replicated("later", b"1.57")?;
    assert!(warning(analyst, &["ls"])?.contains("write-off"));
    assert_eq!(warning(analyst, &["ls", "--exact", "gateway-0/later"])?, "");

    analyst.start()?;
    analyst.sync()?;
    warning(analyst, &["write-off"])?;
    assert_eq!(warning(analyst, &["ls"])?, "");
    assert_eq!(warning(analyst, &["get", "-r", "gateway-0/later", "-o", out.to_str().unwrap()])?, "");
    // The backlog may have had a later version of this one.
    assert!(warning(analyst, &["get", "gateway-0/old"])?.contains("written off"));
    Ok(())
}

#[test]
fn a_long_watched_file_of_which_only_the_first_part_has_arrived_says_so() -> Result<()> {
    let station = Station::new()?;
    let rows = "2027-01-04T18:30,1.42\n".repeat(MIB);
    fs::write(station.logger.join("level.csv"), &rows)?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", &rows)?;

    let parts = station.analyst().ls()?;
    assert_eq!(parts.len(), 2);
    let said = |part: usize| {
        warning(station.analyst(), &["get", "gateway-0/level.csv", "--version", &parts[part].id.to_string()])
    };
    assert!(said(0)?.contains("only the start"));
    assert_eq!(said(1)?, "");
    Ok(())
}

#[test]
fn a_large_object_that_rotted_behind_newer_ones_can_be_written_off_and_a_live_backlog_cannot() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("old", b"1.21")?;
    gateway.put("photo", &noise_bytes(0, 2 * MIB))?;
    gateway.put("newest", b"1.42")?;
    let largest = files_under(&gateway.data_dir().join("outbox"))
        .into_iter()
        .max_by_key(|path| path.metadata().expect("it exists").len());
    analyst.start()?;
    gateway.set_flags(["--rate-limit", "20kB"]);
    gateway.start()?;
    wait_until("the newest", || Ok(analyst.get("gateway-0/newest").is_ok()))?;
    let written_off = || -> Result<serde_json::Value> {
        analyst.sync()?;
        Ok(analyst.json::<serde_json::Value>(&["write-off"])?["objects"].take())
    };
    assert_eq!(written_off()?, 0);

    gateway.stop();
    spoil(&largest.expect("the photo is there"), 2 * MIB as u64 - 5000, 16)?;
    gateway.set_flags([""; 0]);
    gateway.start()?;
    wait_for_alert(analyst, "gateway_saved_lost")?;
    warning(gateway, &["write-off"])?;
    gateway.sync()?;
    wait_for_no_alert(analyst, "gateway_saved_lost")?;
    assert_eq!(written_off()?, 1);
    assert_eq!(warning(analyst, &["ls"])?, "");
    assert!(warning(analyst, &["get", "gateway-0/old"])?.contains("written off"));
    Ok(())
}

#[test]
fn a_loss_on_each_of_two_disks_casts_no_doubt_on_what_was_saved_after_both() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    for disk in ["first", "second"] {
        gateway.wipe()?;
        gateway.put_replicated(&format!("{disk}/before"), b"1.21")?;
        gateway.put("spoilt", &noise_bytes(0, 8000))?;
        let log = outbox_log(gateway);
        let end = log.metadata()?.len();
        gateway.put(&format!("{disk}/after"), b"1.42")?;
        spoil(&log, end - 1500, 16)?;
        wait_until("the hole", || {
            exit_code(gateway, &["sync"])?;
            Ok(exit_code(analyst, &["get", "--stale", &format!("gateway-0/{disk}/after")])? == 0)
        })?;
    }
    assert_eq!(warning(analyst, &["get", "gateway-0/second/after"])?, "");
    for name in ["gateway-0/second/before", "gateway-0/first/after"] {
        assert_eq!(exit_code(analyst, &["get", name])?, UNHEALTHY, "{name}");
    }
    Ok(())
}

/// Saves `before` and `after`, and between them an object that rots unsent.
fn lose_one_between(mesh: &Fleet, before: &str, after: &str) -> Result<()> {
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated(before, b"1.21")?;
    gateway.put("spoilt", &noise_bytes(0, 8000))?;
    let log = outbox_log(gateway);
    let end = log.metadata()?.len();
    gateway.put(after, b"1.42")?;
    spoil(&log, end - 1500, 16)?;
    wait_until("the hole", || {
        exit_code(gateway, &["sync"])?;
        Ok(exit_code(analyst, &["get", "--stale", &format!("gateway-0/{after}")])? == 0)
    })?;
    warning(gateway, &["write-off"])?;
    gateway.sync()?;
    analyst.sync()?;
    warning(analyst, &["write-off"]).map(drop)
}

#[test]
fn a_loss_in_a_forked_log_casts_doubt_only_on_what_is_not_proved_to_be_later() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("first", b"1.00")?;
    let image = Image::of(gateway)?;
    gateway.put_replicated("other side", b"1.10")?;
    image.restore(gateway)?;
    lose_one_between(&mesh, "before", "after")?;
    assert_eq!(warning(analyst, &["get", "gateway-0/after"])?, "");
    for name in ["gateway-0/before", "gateway-0/other side"] {
        assert!(warning(analyst, &["get", name])?.contains("written off"), "{name}");
    }
    Ok(())
}

#[test]
fn a_kept_folder_is_told_of_a_written_off_loss_until_its_files_are_saved_again() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let copy = mesh.root().join("copy").to_string_lossy().into_owned();
    let update = || warning(analyst, &["get", "-r", "gateway-0/", "-o", &copy]);
    lose_one_between(&mesh, "before", "after")?;
    for _ in 0..2 {
        assert!(update()?.contains("written off"));
    }
    gateway.put_replicated("before", b"1.50")?;
    assert!(!update()?.contains("written off"));
    Ok(())
}

#[test]
fn a_second_loss_at_the_end_of_a_log_stops_reads_as_the_first_would() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    lose_one_between(&mesh, "before", "level")?;
    assert_eq!(warning(analyst, &["get", "gateway-0/level"])?, "");

    gateway.put("level", &noise_bytes(1, 8000))?;
    let log = outbox_log(gateway);
    spoil(&log, log.metadata()?.len() - 1500, 16)?;
    analyst.start()?;
    gateway.start()?;
    wait_for_alert(analyst, "gateway_saved_lost")?;
    assert_eq!(exit_code(analyst, &["get", "gateway-0/level"])?, UNHEALTHY);
    warning(analyst, &["write-off"])?;
    assert!(warning(analyst, &["get", "gateway-0/level"])?.contains("written off"));
    Ok(())
}
