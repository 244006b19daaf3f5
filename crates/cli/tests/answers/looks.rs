//! A `sync` sends all that the logger wrote before it began, or says that it has not.

use std::fs;
use std::io::Write;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use crate::field::*;
use crate::station::*;
use crate::watching::HELD_LOOK;

/// After its first, this gateway looks only when a `sync` asks.
fn watch_when_asked(station: &Station, flags: &[&str]) -> Result<()> {
    let gateway = station.gateway();
    gateway.set_flags([format!("--watch={}", station.logger.display()), "--watch-interval=1h".to_owned()]);
    gateway.add_flags(flags.iter().copied());
    gateway.start()
}

fn begin_sync(station: &Station) -> Result<Child> {
    Ok(station.gateway().command(["sync"]).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?)
}

/// Gives what it said on standard error.
fn expect_end(mut sync: Child, is_hindered: bool) -> Result<String> {
    wait_until("the sync to end", || Ok(sync.try_wait()?.is_some()))?;
    let Output { status, stdout, stderr } = sync.wait_with_output()?;
    let said = String::from_utf8_lossy(&stderr).into_owned();
    let is_short = is_hindered || said.contains("was not looked at");
    assert_eq!(status.code(), Some(if is_short { UNHEALTHY } else { 0 }), "{said}");
    let printed: serde_json::Value = serde_json::from_slice(&stdout).expect("it prints JSON");
    assert_eq!(printed["not_saved"].is_string(), is_hindered, "{said}");
    Ok(said)
}

fn sync(station: &Station) -> Result<String> {
    expect_end(begin_sync(station)?, false)
}

fn hindered_sync(station: &Station) -> Result<String> {
    expect_end(begin_sync(station)?, true)
}

#[test]
fn one_sync_sends_each_kind_of_file_that_must_be_seen_to_hold_still() -> Result<()> {
    let station = Station::new()?;
    watch_when_asked(&station, &[])?;
    sync(&station)?;
    for (name, text) in [
        ("latest.jpg", "\0\x01one picture"),
        ("latest.jpg", "\0\x02another"),
        ("state.json", "{\"volts\": 12.4}"),
        ("state.json", "{\"volts\": 11}"),
        ("site.json", "{\n  \"river\": \"Wye\"\n}"),
        ("level.csv", "2027-01-08 12:00,1\n2027-01-08 12:01,2\n"),
        ("level.csv", "2027-02-01 00:00,3\n"),
        ("empty.csv", ""),
    ] {
        fs::write(station.logger.join(name), text)?;
        assert_eq!(sync(&station)?, "");
        assert_eq!(station.analyst().get(format!("gateway-0/{name}"))?, text.as_bytes(), "{name}");
    }
    Ok(())
}

#[test]
fn one_sync_sends_more_pictures_than_one_round_takes_up() -> Result<()> {
    const PICTURES: usize = 1500;
    let station = Station::new()?;
    watch_when_asked(&station, &[])?;
    sync(&station)?;
    for number in 0..PICTURES {
        fs::write(station.logger.join(format!("{number}.jpg")), format!("\0\x01{number}"))?;
    }
    assert_eq!(sync(&station)?, "");
    assert_eq!(station.analyst().ls()?.len(), PICTURES);
    Ok(())
}

#[test]
fn one_sync_sends_more_databases_than_a_few_rounds_take_snapshots_of() -> Result<()> {
    const DATABASES: &str = "import sqlite3
for number in range(200):
    sqlite3.connect(f'{number}.db').executescript(f'pragma synchronous=off; create table t{number}(level)')";
    let station = Station::new()?;
    watch_when_asked(&station, &[])?;
    sync(&station)?;
    assert!(Command::new("python3").args(["-c", DATABASES]).current_dir(&station.logger).status()?.success());
    assert_eq!(sync(&station)?, "");
    assert_eq!(station.analyst().ls()?.len(), 200);
    Ok(())
}

#[test]
fn a_sync_neither_waits_for_nor_cuts_what_is_still_being_written_and_says_so() -> Result<()> {
    /// Writes another picture, of another length, before each listing.
    const CAMERA: &str = r#"#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
void *opendir(const char *path) {
    static int count;
    char name[4096];
    snprintf(name, sizeof name, "%s/live.jpg", path);
    FILE *file = strstr(path, "/logger") ? fopen(name, "w") : 0;
    if (file) { count++; fprintf(file, "%c\1%*d", 0, 1000 - count, count); fclose(file); }
    return ((void *(*)(const char *))dlsym((void *)-1, "opendir"))(path);
}"#;
    let station = Station::new()?;
    preload(station.gateway(), CAMERA)?;
    watch_when_asked(&station, &[])?;
    fs::write(station.logger.join("level.csv"), "12:00,1.25\n12:01,1.")?;
    let said = sync(&station)?;
    assert!(said.contains("last row of 1 watched file") && said.contains("1 watched file still"), "{said}");
    assert_eq!(station.read("level.csv")?, Read::plainly("12:00,1.25\n"));
    assert_eq!(station.analyst().ls()?.len(), 1);
    Ok(())
}

/// Gives a station with a backlog, whose next look hangs on a new row until the file that is returned is deleted.
fn about_to_hang(has_two_folders: bool) -> Result<(Station, PathBuf)> {
    let station = Station::new()?;
    let cues = station.mesh.root().to_owned();
    fs::create_dir(cues.join("camera"))?;
    let second = format!("--watch={}", cues.join("camera").display());
    preload(station.gateway(), &HELD_LOOK.replace("CUES", &cues.to_string_lossy()))?;
    watch_when_asked(&station, has_two_folders.then_some(&*second).as_slice())?;
    sync(&station)?;
    station.gateway().put("backlog", b"1")?;
    fs::write(cues.join("a.csv.cue"), "")?;
    fs::write(station.logger.join("a.csv"), "1\n")?;
    Ok((station, cues.join("a.csv.held")))
}

fn is_hindered_until_the_folder_answers(has_two_folders: bool) -> Result<()> {
    let (station, hold) = about_to_hang(has_two_folders)?;
    let said = hindered_sync(&station)?;
    assert!(said.contains("logger: it does not answer"), "{said}");
    assert_eq!(station.read("backlog")?, Read::plainly("1"));
    fs::remove_file(hold)?;
    sync(&station)?;
    assert_eq!(station.read("a.csv")?, Read::plainly("1\n"));
    Ok(())
}

#[test]
fn a_sync_says_so_while_the_folder_hangs_and_still_sends_the_backlog() -> Result<()> {
    is_hindered_until_the_folder_answers(false)
}

#[test]
fn a_sync_says_so_while_one_of_two_folders_hangs() -> Result<()> {
    is_hindered_until_the_folder_answers(true)
}

#[test]
fn a_sync_whose_time_runs_out_in_mid_look_fails_and_says_why() -> Result<()> {
    let (station, _) = about_to_hang(false)?;
    let sync = attempt(station.gateway(), &["sync", "--timeout=4s"])?;
    let said = String::from_utf8_lossy(&sync.stderr);
    assert!(sync.status.code() == Some(1) && said.contains("watched folder not ended"), "{sync:?}");
    Ok(())
}

#[test]
fn a_sync_says_so_while_the_watcher_cannot_begin_and_has_it_begin_once_it_can() -> Result<()> {
    let station = Station::new()?;
    let obstacle = station.gateway().data_dir().join("watch/cursors");
    fs::create_dir_all(&obstacle)?;
    fs::write(station.logger.join("level.csv"), "1\n")?;
    watch_when_asked(&station, &[])?;
    assert!(hindered_sync(&station)?.contains("the record of what is saved"));
    fs::remove_dir(obstacle)?;
    sync(&station)?;
    assert_eq!(station.read("level.csv")?, Read::plainly("1\n"));
    Ok(())
}

#[test]
fn a_sync_names_a_file_that_cannot_be_saved_and_remarks_on_a_folder_that_is_not_there() -> Result<()> {
    let station = Station::new()?;
    let deep = station.logger.join(vec!["telltale".repeat(30); 5].join("/"));
    fs::create_dir_all(&deep)?;
    [&deep, &station.logger].iter().try_for_each(|folder| fs::write(folder.join("level.csv"), "1\n"))?;
    watch_when_asked(&station, &[])?;
    assert!(hindered_sync(&station)?.contains("telltale"));
    assert_eq!(station.read("level.csv")?, Read::plainly("1\n"));
    fs::remove_dir_all(&station.logger)?;
    assert!(sync(&station)?.contains("a watched folder was not looked at"));
    fs::write(&station.logger, "")?;
    assert!(hindered_sync(&station)?.contains("Not a directory"));
    Ok(())
}

#[test]
fn a_sync_that_a_stand_in_serves_as_the_node_starts_waits_for_that_nodes_look() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    watch_when_asked(&station, &[])?;
    gateway.stop();
    gateway.put("backlog", b"1")?;
    // The node's own first look cannot save this.
    fs::write(station.logger.join("0001.jpg"), "\0\x01")?;
    // This holds the stand-in open, and so keeps the node starting, until its input ends.
    let mut put = gateway.command(["put", "--name", "slow", "-"]);
    let mut put = put.stdin(Stdio::piped()).stdout(Stdio::null()).spawn()?;
    // That is more than a pipe holds, so it has begun to read.
    put.stdin.as_mut().expect("it is piped").write_all(&noise_bytes(1, MIB))?;
    wait_until(
        "the stand-in",
        || Ok(UnixStream::connect(gateway.dir().join("run/stand-in/socket")).is_ok()),
    )?;
    let waits = || gateway.log().matches("waiting for the commands").count();
    let (earlier_waits, mut syncing) = (waits(), None);
    gateway.start_with(|run| {
        let run = run.spawn()?;
        let mut meanwhile = || {
            wait_until("the node to wait", || Ok(waits() > earlier_waits))?;
            syncing = Some(begin_sync(&station)?);
            wait_until("the stand-in's sync", || Ok(station.analyst().get("gateway-0/backlog").is_ok()))
        };
        meanwhile().expect("the backlog leaves without the node");
        put.wait().map(|_| run)
    })?;
    assert!(!expect_end(syncing.expect("it was begun"), false)?.contains("not looked at"));
    assert_eq!(station.read("0001.jpg")?, Read::plainly("\0\x01"));
    Ok(())
}

#[test]
fn a_sync_with_the_node_stopped_says_that_it_has_not_looked_and_saves_no_ignored_file() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    watch_when_asked(&station, &["--watch-ignore=private.csv"])?;
    gateway.stop();
    fs::write(station.logger.join("private.csv"), "1\n")?;
    assert!(sync(&station)?.contains("was not looked at"));
    assert_eq!(
        serde_json::from_slice::<serde_json::Value>(&attempt(gateway, &["sync", "--json"])?.stdout)?["not_looked"],
        true
    );
    assert_eq!(station.analyst().ls()?.len(), 0);

    gateway.set_flags([""; 0]);
    gateway.start()?;
    gateway.stop();
    assert_eq!(sync(&station)?, "");
    Ok(())
}

#[test]
fn a_sync_tells_of_an_unended_row_in_a_folder_so_large_that_its_cursor_rests() -> Result<()> {
    let station = Station::new()?;
    watch_when_asked(&station, &[])?;
    fs::write(station.logger.join("level.csv"), "12:00,1.25\n12:01,1.")?;
    sync(&station)?;
    for round in 0..4 {
        for number in 0..600 {
            fs::write(
                station.logger.join(format!("{round}-{number}.jpg")),
                format!("\0\x01{round}-{number}"),
            )?;
        }
        assert!(sync(&station)?.contains("last row of 1 watched file"), "{round}");
    }
    Ok(())
}

#[test]
fn a_sync_ends_though_more_files_come_after_it_than_any_round_takes_up() -> Result<()> {
    /// A round opens the folder twice. After the round that finds the first picture, this adds 300 more each time.
    const CAMERA: &str = r#"#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
void *opendir(const char *path) {
    static int listings, count;
    char name[4096];
    snprintf(name, sizeof name, "%s/first.jpg", path);
    if (strstr(path, "/logger") && !access(name, F_OK) && listings++ > 1)
        for (int left = 300; left--; count++) {
            snprintf(name, sizeof name, "%s/%d.jpg", path, count);
            FILE *file = fopen(name, "w");
            if (file) { fprintf(file, "%c\1%d", 0, count); fclose(file); }
        }
    return ((void *(*)(const char *))dlsym((void *)-1, "opendir"))(path);
}"#;
    let station = Station::new()?;
    preload(station.gateway(), CAMERA)?;
    watch_when_asked(&station, &[])?;
    sync(&station)?;
    fs::write(station.logger.join("first.jpg"), "\0\x01first")?;
    sync(&station)?;
    station.gateway().kill();
    assert_eq!(station.analyst().get("gateway-0/first.jpg")?, b"\0\x01first");
    Ok(())
}
