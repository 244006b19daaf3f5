//! Crashes, rot, and disks that fill or fail.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;

use blindmesh_lab::harness::{Error, Fleet, Id, Node, Result, Role, wait_until};
use blindmesh_links::Disk;

use crate::support::*;

/// Saves without end, kills the node once `count` objects are acknowledged, and returns all that were.
fn save_until_killed(node: &Node, life: u64, count: usize) -> BTreeMap<Id, String> {
    let size = |number| if number % 500 == 499 { 300 * KIB } else { 200 };
    let objects = (0..).map(|number| (format!("{life}/{number}"), bytes(number, size(number))));
    let mut acknowledged = BTreeMap::new();
    let outcome = node.put_many(&[], objects, |saved| {
        acknowledged.insert(saved.id, saved.name);
        if acknowledged.len() == count {
            node.kill();
        }
    });
    assert!(outcome.is_err() && acknowledged.len() >= count);
    acknowledged
}

#[test]
fn a_killed_gateway_restarts_with_all_that_it_acknowledged() -> Result<()> {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let gateway = &fleet["gateway-0"];
    let mut acknowledged = BTreeMap::new();
    for (life, count) in (0..).zip([1, 700, 20, 9000, 3000]) {
        acknowledged.append(&mut save_until_killed(gateway, life, count));
        let held = held(gateway)?;
        assert!(acknowledged.keys().all(|id| held.contains(id)));
        gateway.start()?;
    }
    fleet.converge()?;
    let names: BTreeMap<_, _> =
        fleet["analyst-0"].ls()?.into_iter().map(|line| (line.id, line.name)).collect();
    assert!(acknowledged.iter().all(|(id, name)| names.get(id) == Some(&Some(format!("gateway-0/{name}")))));
    assert_eq!(fleet["analyst-0"].get("gateway-0/3/499")?, bytes(499, 300 * KIB));
    Ok(())
}

#[test]
fn killed_archives_restart_with_all_that_they_signed_for() -> Result<()> {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let gateway = &fleet["gateway-0"];
    let (sender, replicated) = mpsc::channel();
    let events = gateway.events()?;
    thread::spawn(move || events.flatten().flat_map(|event| event.ids).try_for_each(|id| sender.send(id)));

    let mut signed = BTreeSet::new();
    for life in 0..3 {
        thread::scope(|scope| {
            let saving = scope.spawn(|| put_many(gateway, &life.to_string(), 20_000, 1000));
            signed.extend(replicated.iter().take(5000));
            fleet.of(Role::Archive).for_each(|archive| archive.kill());
            saving.join().unwrap()
        })?;
        signed.extend(replicated.try_iter());
        for archive in fleet.of(Role::Archive) {
            assert!(held(archive)?.is_superset(&signed), "on {}", archive.name());
        }
        fleet.start_all()?;
        gateway.sync()?;
        signed.extend(replicated.try_iter());
    }
    fleet.converge()?;
    assert_eq!(held(&fleet["archive-0"])?.len(), 60_000);
    Ok(())
}

#[test]
fn verify_finds_rot_in_what_is_not_yet_published() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    let rotten = gateway.put("photo", &bytes(0, MIB))?.id;
    let intact = gateway.put("level.csv", b"1.42")?.id;
    gateway.output(gateway.command(["verify"]))?;

    rot_largest_file(gateway)?;
    assert_eq!(gateway.command(["verify"]).output()?.status.code(), Some(3));
    assert!(gateway.get_raw(rotten).is_err());

    fleet.start_all()?;
    fleet.converge()?;
    assert_eq!(listed(&fleet["archive-0"])?, [intact].into());
    assert!(!gateway.status()?.alerts.is_empty());
    Ok(())
}

#[test]
fn a_put_that_waits_prints_no_line_for_an_object_that_rots_before_it_is_sent() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (gateway, photo) = (&fleet["gateway-0"], fleet.root().join("photo"));
    fs::write(&photo, bytes(0, MIB))?;
    gateway.start()?;
    let mut put = gateway.command(["put", "--wait", photo.to_str().unwrap()]);
    let put = put.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    gateway.wait_for("the save", |status| status.objects.unreplicated == 1)?;
    rot_largest_file(gateway)?;

    fleet.start_all()?;
    assert!(says_clearly(gateway.sync().unwrap_err(), "rotted"));
    let put = put.wait_with_output()?;
    assert_eq!((put.status.code(), &put.stdout[..]), (Some(1), &b""[..]));
    assert!(String::from_utf8_lossy(&put.stderr).contains("rotted"), "{put:?}");
    Ok(())
}

#[test]
fn a_sync_that_meets_rot_fails_and_the_alert_lasts_until_it_is_written_off() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    let has_alert = || Ok::<_, Error>(gateway.status()?.alerts.iter().any(|it| it.code == "saved_lost"));
    start_all_but_gateways(&fleet)?;
    for round in 0..2 {
        gateway.put("photo", &bytes(round, MIB))?;
        rot_largest_file(gateway)?;
        let intact = gateway.put("level.csv", b"1.42")?.id;
        assert!(says_clearly(gateway.sync().unwrap_err(), "rotted"));
        assert!(held(&fleet["archive-0"])?.contains(&intact));
        assert!(says_clearly(gateway.sync().unwrap_err(), "rotted"));
        assert!(has_alert()?);

        assert_eq!(gateway.json::<serde_json::Value>(&["write-off"])?["objects"], 1);
        assert!(!has_alert()?);
    }
    gateway.start()?;
    gateway.sync()?;
    gateway.output(gateway.command(["status", "--check"])).map(drop)
}

/// Just after a save, the file also has the name that it was staged under. That one is about to go, and a write to it
/// would then make a new file.
fn rot_largest_file(node: &Node) -> Result<()> {
    let is_saved = |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with("large-");
    let saved = files_under(&node.data_dir().join("outbox")).into_iter().filter(is_saved);
    let path = saved.max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    blindmesh_lab::harness::lose_parity(&path);
    let mut contents = fs::read(&path)?;
    contents[MIB / 2] ^= 3;
    Ok(fs::write(path, contents)?)
}

#[test]
fn a_gateway_whose_spare_roster_has_rotted_goes_on_saving_and_mends_it() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    gateway.put("first", b"1.42")?;
    let spare = gateway.dir().join("identity/roster");
    let intact = fs::read(&spare)?;
    fs::write(&spare, vec![0; intact.len()])?;

    gateway.put("second", b"1.57")?;
    assert!(fs::read(&spare)? == intact);
    Ok(())
}

#[test]
fn a_full_disk_refuses_a_save_clearly_and_loses_nothing() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    let _disk = match Disk::create(&gateway.data_dir(), 32 * MIB as u64) {
        Ok(disk) => disk,
        Err(error) => {
            blindmesh_links::skip_test(error);
            return Ok(());
        }
    };
    let is_full = |error| says_clearly(error, "the disk is full");
    gateway.start()?;
    assert!(is_full(gateway.put("radar", &bytes(0, 40 * MIB)).unwrap_err()));
    let mut ids = BTreeSet::new();
    let objects = (0..2000).map(|number| (number.to_string(), bytes(number, 29_000)));
    assert!(is_full(gateway.put_many(&[], objects, |saved| _ = ids.insert(saved.id)).unwrap_err()));
    assert!(ids.len() > 500);

    gateway.kill();
    fleet.start_all()?;
    fleet.converge()?;
    assert!(held(&fleet["archive-0"])?.is_superset(&ids));
    wait_until("room to return", || Ok(gateway.put("later", &bytes(0, MIB)).is_ok()))?;
    gateway.sync()?;
    gateway.kill();
    Ok(())
}

#[test]
fn a_save_whose_fsync_fails_is_not_acknowledged_and_loses_nothing() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    gateway.start()?;
    let first = gateway.put("first", b"1.42")?.id;

    let mut strace = Command::new("strace");
    strace.args(["-f", "-o", "/dev/null", "-e", "inject=fdatasync:error=EIO", "-p"]);
    let mut strace = strace.arg(gateway.pid().unwrap().to_string()).stderr(Stdio::piped()).spawn()?;
    let mut greeting = String::new();
    let mut says = BufReader::new(strace.stderr.take().unwrap());
    says.read_line(&mut greeting)?;
    let outcome = greeting.contains("attached").then(|| gateway.put("doomed", b"1.57"));
    gateway.kill();
    strace.wait()?;
    let Some(outcome) = outcome else {
        blindmesh_links::skip_test(greeting);
        return Ok(());
    };
    assert!(says_clearly(outcome.unwrap_err(), "failed to make a write durable"));

    let second = gateway.put("second", b"1.61")?.id;
    assert_eq!(held(gateway)?, [first, second].into());
    Ok(())
}

fn says_clearly(error: Error, words: &str) -> bool {
    matches!(error, Error::Failed { code: Some(1), stderr, .. } if stderr.contains(words))
}

#[test]
fn an_archive_whose_disk_stalls_still_has_heartbeats_roster_news_and_status() -> Result<()> {
    let fleet = enrolled(2, 4)?;
    let (archive, analyst, gateway) = (&fleet["archive-0"], &fleet["analyst-0"], &fleet["gateway-0"]);
    let disk = match Disk::create(&archive.data_dir(), 256 * MIB as u64) {
        Ok(disk) => disk,
        Err(error) => {
            blindmesh_links::skip_test(error);
            return Ok(());
        }
    };
    fleet.start_all()?;
    let mut ids = put_many(gateway, "before", 100, KIB)?;
    fleet.converge()?;

    let stall = disk.stall().expect("a mounted disk can be frozen");
    ids.extend(put_many(gateway, "during", 2_000, 10 * KIB)?);
    ids.push(gateway.put_replicated("radar", &bytes(0, 3 * MIB))?.id);
    let received =
        || Ok::<_, Error>(archive.json::<blindmesh_node::Status>(&["status"])?.counters.objects_received);
    wait_until("it to take batches", || Ok(received()? > 100))?;
    assert_eq!(archive.status()?.objects.held, 100, "it says that it holds what its disk has not got");
    analyst.remove("gateway-1", &[])?;
    let roster = analyst.status()?.roster.digest;
    archive.wait_for("it to hear of the removal", |status| status.roster.digest == roster)?;
    // A process that has just started counts an archive as live only for a new heartbeat.
    analyst.kill();
    analyst.start()?;
    analyst.wait_for("every archive's heartbeat", |status| status.holders.live == 4)?;
    assert_holds(archive, ids[0])?;

    drop(stall);
    archive.wait_for("it to catch up", |status| status.objects.held == ids.len() as u64)?;
    assert!(held(archive)?.is_superset(&ids.into_iter().collect()));
    archive.kill();
    Ok(())
}
