//! What is confirmed is announced, and a read either has all that is announced or is refused.

use std::fs;
use std::process::Output;

use serde_json::{Value, json};

use crate::field::*;

const LEVEL: &str = "gateway-0/level";

fn archives(mesh: &Fleet, numbers: std::ops::Range<usize>) -> impl Iterator<Item = &Node> {
    numbers.map(|number| &mesh[&*format!("archive-{number}")])
}

fn said(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

fn assert_reads_in_silence(analyst: &Node, bytes: &[u8]) -> Result<()> {
    let read = attempt(analyst, &["get", LEVEL])?;
    assert!(read.status.success() && read.stdout == bytes && read.stderr.is_empty(), "{read:?}");
    Ok(())
}

fn wait_for_reads(node: &Node, expected: Value) -> Result<()> {
    wait_until(&format!("{} to say {expected}", node.name()), || {
        Ok(node.json::<Value>(&["status"])?["reads"] == expected)
    })
}

fn put_wait(mesh: &Fleet, text: &str) -> Result<Output> {
    let file = mesh.root().join("level");
    fs::write(&file, text)?;
    attempt(&mesh["gateway-0"], &["put", "--wait", "--json", file.to_str().unwrap()])
}

#[test]
fn four_dark_archives_of_nine_cost_no_answer_and_no_word_and_a_fifth_stops_every_read() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 9, 1)?;
    let analyst = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    mesh.converge()?;
    wait_for_reads(analyst, json!({"certain": true, "spare": 4}))?;

    archives(&mesh, 0..2).for_each(Node::kill);
    archives(&mesh, 2..4).for_each(Node::pause);
    assert_reads_in_silence(analyst, b"1.42")?;
    assert_eq!(exit_code(analyst, &["get", "gateway-0/nothing"])?, 1);
    wait_for_reads(analyst, json!({"certain": true, "spare": 0}))?;
    analyst.stop();
    assert_reads_in_silence(analyst, b"1.42")?;

    analyst.start()?;
    archives(&mesh, 2..5).for_each(Node::kill);
    let copy = mesh.root().join("copy");
    let reads: [&[&str]; 5] = [
        &["get", LEVEL],
        &["get", "gateway-0/nothing"],
        &["get", "-r", "gateway-0/", "-o", copy.to_str().unwrap()],
        &["ls"],
        &["pin", "gateway-0/"],
    ];
    for args in reads {
        let refused = attempt(analyst, args)?;
        assert!(
            refused.status.code() == Some(UNHEALTHY) && said(&refused).contains("archive-4"),
            "{refused:?}"
        );
    }
    assert_eq!(analyst.get_stale(LEVEL)?, b"1.42");
    wait_for_reads(analyst, json!({"certain": false, "spare": 0}))
}

#[test]
fn reads_are_certain_though_a_third_are_dead_and_the_rest_have_just_restarted() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 9, 1)?;
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    mesh.converge()?;
    archives(&mesh, 0..9).for_each(Node::kill);
    archives(&mesh, 3..9).try_for_each(Node::start)?;
    mesh["analyst-0"].stop();
    assert_reads_in_silence(&mesh["analyst-0"], b"1.42")
}

#[test]
fn a_write_on_the_small_side_of_a_split_is_safe_and_is_confirmed_only_once_it_is_announced() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 7, 1)?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    assert!(put_wait(&mesh, "old")?.status.success());
    mesh.converge()?;
    analyst.stop();
    let mut events = gateway.events()?;
    archives(&mesh, 3..7).for_each(|archive| _ = archive.stop());

    let put = put_wait(&mesh, "new")?;
    assert!(
        put.status.code() == Some(UNHEALTHY) && said(&put).contains("readers may not see it yet"),
        "{put:?}"
    );
    let id = serde_json::from_slice::<Value>(&put.stdout)?["id"].as_str().unwrap().to_owned();
    assert_eq!(exit_code(gateway, &["sync"])?, UNHEALTHY);
    assert_eq!(gateway.status()?.objects.unreplicated, 0);
    assert_eq!(analyst.get(&id)?, b"new");
    assert_eq!(analyst.get_doubted(LEVEL)?, b"new");

    archives(&mesh, 3..7).try_for_each(Node::start)?;
    wait_until("a sync to succeed", || Ok(exit_code(gateway, &["sync"])? == 0))?;
    let mut told = Vec::new();
    while told.last().is_none_or(|last| last != "announced") {
        let event = events.next().expect("the gateway runs")?;
        told.extend(event.ids.iter().any(|it| it.to_string() == id).then_some(event.event));
    }
    assert_eq!(told, ["replicated", "announced"]);
    assert_reads_in_silence(analyst, b"new")
}

#[test]
fn an_announced_version_that_every_archive_has_lost_stops_reads_of_its_station_until_it_is_written_off()
-> Result<()> {
    let mesh = Fleet::running(BINARY, 2, 3, 1)?;
    let analyst = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("level", b"old")?;
    mesh["gateway-1"].put_replicated("level", b"other")?;
    mesh.converge()?;
    analyst.stop();
    // What comes after a start goes into a segment of its own.
    let segments =
        || Vec::from_iter(mesh.of(Role::Archive).flat_map(|it| files_under(&it.data_dir().join("segments"))));
    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    let before = segments();
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh["gateway-0"].put_replicated("level", b"new")?;
    mesh["gateway-0"].wipe()?;
    mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    segments().iter().filter(|segment| !before.contains(segment)).try_for_each(fs::remove_file)?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;

    wait_until("every archive to have answered", || {
        let read = attempt(analyst, &["get", LEVEL])?;
        assert_eq!(read.status.code(), Some(UNHEALTHY), "{read:?}");
        Ok(said(&read).contains("three archives had them"))
    })?;
    assert_eq!(analyst.get("gateway-1/level")?, b"other");
    assert_eq!(exit_code(analyst, &["write-off"])?, 0);
    let read = attempt(analyst, &["get", LEVEL])?;
    assert!(
        read.status.success() && read.stdout == b"old" && said(&read).contains("written off"),
        "{read:?}"
    );
    Ok(())
}

#[test]
fn a_follower_that_asks_for_no_announcements_is_told_of_none() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 3, 1)?;
    let gateway = &mesh["gateway-0"];
    let (mut asking, mut sparing) = (gateway.events()?, gateway.events_with(&["--no-announced"])?);
    for text in ["old", "new"] {
        assert!(put_wait(&mesh, text)?.status.success());
        while asking.next().expect("the gateway runs")?.event != "announced" {}
    }
    let mut replicated = 0;
    while replicated < 2 {
        let event = sparing.next().expect("the gateway runs")?.event;
        assert_ne!(event, "announced");
        replicated += usize::from(event == "replicated");
    }
    Ok(())
}

#[test]
fn a_laptop_that_restarts_while_all_of_an_objects_holders_are_dark_does_not_call_it_lost() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 5, 1)?;
    let analyst = &mesh["analyst-0"];
    mesh.converge()?;
    archives(&mesh, 3..5).for_each(|archive| _ = archive.stop());
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    mesh["gateway-0"].stop();
    analyst
        .wait_for("it to count three copies", |it| (it.objects.known, it.objects.below_three) == (1, 0))?;
    analyst.stop();
    archives(&mesh, 0..3).for_each(|archive| _ = archive.stop());
    archives(&mesh, 3..5).try_for_each(Node::start)?;
    analyst.start()?;
    analyst.wait_for("it to hear the other two", |it| it.holders.live == 2)?;

    let read = attempt(analyst, &["get", LEVEL])?;
    assert_eq!(read.status.code(), Some(UNHEALTHY), "{read:?}");
    assert!(said(&read).contains("three have signed for them"), "{read:?}");
    assert!(!said(&read).contains("write-off"), "{read:?}");
    assert_eq!(exit_code(analyst, &["write-off"])?, 1);
    assert!(said(&attempt(analyst, &["get", LEVEL])?).contains("three have signed for them"));

    archives(&mesh, 0..3).try_for_each(Node::start)?;
    mesh.converge()?;
    assert_eq!(analyst.get(LEVEL)?, b"1.42");
    Ok(())
}

#[test]
fn a_version_that_has_come_back_without_its_keys_keeps_a_read_from_giving_the_one_before() -> Result<()> {
    let mesh = Fleet::running(BINARY, 1, 3, 1)?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    gateway.put_replicated("level", b"old")?;
    analyst.stop();
    let backup = |archive: &Node| mesh.root().join(format!("{}.backup", archive.name()));
    for archive in archives(&mesh, 0..3) {
        archive.stop();
        blindmesh_lab::harness::copy_folder(&archive.data_dir(), &backup(archive))?;
        archive.start()?;
    }
    // So that it has a capsule which the backups lack.
    gateway.stop();
    gateway.put("level", b"new")?;
    wait_until("a sync to succeed", || Ok(exit_code(gateway, &["sync"])? == 0))?;
    gateway.stop();
    for archive in archives(&mesh, 0..3) {
        archive.stop();
        fs::remove_dir_all(archive.data_dir())?;
        fs::rename(backup(archive), archive.data_dir())?;
    }
    archives(&mesh, 0..3).chain([gateway]).try_for_each(Node::start)?;
    wait_until("every archive to know", || {
        attempt(gateway, &["sync", "--timeout", "10s"])?;
        let knows = |archive| {
            attempt(archive, &["status", "--json"])
                .is_ok_and(|it| String::from_utf8_lossy(&it.stdout).contains("keys_lost"))
        };
        Ok(archives(&mesh, 0..3).all(knows))
    })?;
    let read = attempt(analyst, &["get", LEVEL])?;
    assert_eq!(read.status.code(), Some(UNHEALTHY), "{read:?}");
    Ok(())
}
