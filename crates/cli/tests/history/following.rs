//! Following rows as they arrive, and finding what has arrived late.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use blindmesh_lab::harness::wait_until;

use crate::*;

const PATIENCE: Duration = Duration::from_secs(120);

/// A command that goes on until it is dropped.
pub struct Running(Child, Receiver<String>);

impl Running {
    pub fn start(mut command: Command) -> Result<Self> {
        let (mut child, (sender, lines)) = (command.stdout(Stdio::piped()).spawn()?, mpsc::channel());
        let output = BufReader::new(child.stdout.take().unwrap());
        thread::spawn(move || {
            output.lines().map_while(|line| line.ok()).try_for_each(|line| sender.send(line))
        });
        Ok(Self(child, lines))
    }

    pub fn next(&self) -> Result<Value> {
        Ok(serde_json::from_str(&self.1.recv_timeout(PATIENCE)?)?)
    }

    pub fn expect_rows(&self, rows: &[&str]) -> Result {
        for row in rows {
            assert_eq!(self.next()?["row"], *row);
        }
        Ok(())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

#[test]
fn a_follower_that_restarts_misses_no_row_and_keeps_none_on_the_disk() -> Result {
    let (fleet, text) = (Fleet::running(BINARY, 1, 3, 1)?, "one\ntwo\nthree\nfour\nfive\nsix\nseven\n");
    let (gateway, laptop, bookmarks) =
        (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("bookmarks"));
    let words = ["tail", "--follow", "-n", "1", "--bookmarks", bookmarks.to_str().unwrap(), "*/*.csv"];
    save_parts(gateway, "a.csv", text, [0..4, 4..8])?;
    let follower = Running::start(laptop.command(words))?;
    follower.expect_rows(&["two"])?;
    wait_until("its first bookmark", || Ok(bookmarks.exists()))?;
    assert!(failure(laptop, &words, 1)?.contains("another `tail --follow`"));

    let first = fs::read_to_string(&bookmarks)?;
    save_parts(gateway, "a.csv", text, Some(8..16))?;
    follower.expect_rows(&["three"])?;
    let unended = follower.next()?;
    assert!(unended["row"] == "fo" && unended["ended"] == false && unended["offset"] == 14, "{unended}");
    wait_until("its next bookmark", || Ok(fs::read_to_string(&bookmarks)? != first))?;
    drop(follower);
    laptop.kill();

    gateway.put_replicated("notes.txt", b"no match\n")?;
    let ids = save_parts(gateway, "renamed.csv", text, [16..19, 19..24, 24..28])?;
    laptop.start()?;
    run(laptop, &["retract", &ids[1].to_string()])?;
    let follower = Running::start(laptop.command(words))?;
    let ended = follower.next()?;
    assert!(ended["row"] == "four" && ended["offset"] == 14 && ended["file"] == unended["file"], "{ended}");
    follower.expect_rows(&["six"])?;
    save_parts(gateway, "renamed.csv", text, Some(28..34))?;
    follower.expect_rows(&["seven"])?;
    assert!(!["csv", "three"].iter().any(|word| fs::read_to_string(&bookmarks).unwrap().contains(word)));
    Ok(())
}

#[test]
fn the_example_gets_every_row_into_a_database_though_it_is_killed() -> Result {
    let fleet = mesh_with_history(2, 2)?;
    let (database, example) = (
        fleet.root().join("rivers.db"),
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/examples/rows_to_sqlite.py"),
    );
    let start = || {
        let mut command = Command::new("python3");
        command.arg(example).arg(&database).arg("gateway-*/**/*.csv");
        command.env("BLINDMESH", BINARY).env("BLINDMESH_DIR", fleet["analyst-0"].dir());
        Running::start(command)
    };
    let ask = |query: &str| {
        let script =
            "import sqlite3, sys; print(*sqlite3.connect(sys.argv[1]).execute(sys.argv[2]).fetchone())";
        let answer = database.exists().then(|| {
            Command::new("python3").args(["-c", script]).arg(&database).arg(query).output().unwrap()
        });
        answer.map(|it| String::from_utf8(it.stdout).unwrap().trim().to_owned()).unwrap_or_default()
    };
    let first = start()?;
    wait_until("some rows", || Ok(ask("SELECT count(*) > 0 FROM rows") == "1"))?;
    drop(first);

    fleet["gateway-1"].put_replicated("2026/01/03.csv", b"2026-01-03T00:00:00Z,99.5\n")?;
    let _second = start()?;
    wait_until("every row", || Ok(ask("SELECT count(*) FROM rows") == (4 * ROWS_A_DAY + 1).to_string()))?;
    assert_eq!(
        ask("SELECT station, max(fields ->> 0), fields ->> 1 FROM rows"),
        "gateway-1 2026-01-03T00:00:00Z 99.5"
    );
    Ok(())
}

#[test]
fn a_late_backlog_is_found_by_when_it_arrived_and_a_laptops_events_tell_of_it() -> Result {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let (gateway, laptop) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put_replicated("on-time.csv", b"1\n")?;
    fleet.converge()?;
    gateway.stop();
    gateway.put_many(&[], [("late-1.csv".to_owned(), b"2\n"), ("late-2.csv".to_owned(), b"3\n")], drop)?;

    // Archives round up to whole seconds.
    let moment = SystemTime::now() + Duration::from_secs(2);
    wait_until("that moment", || Ok(SystemTime::now() > moment))?;
    let (since, events) =
        (humantime::format_rfc3339(moment).to_string(), Running::start(laptop.command(["events"]))?);
    assert_eq!(events.next()?["event"], "following");
    gateway.sync()?;

    let names = |flag: &str| {
        anyhow::Ok(Vec::from_iter(
            run(laptop, &["ls", flag, &since])?.lines().skip(1).map(|it| it[33..].to_owned()),
        ))
    };
    assert_eq!(names("--arrived-since")?, ["gateway-0/late-1.csv", "gateway-0/late-2.csv"]);
    assert_eq!(names("--since")?, [""; 0]);
    let mut objects = 0;
    while objects < 2 {
        let event = events.next()?;
        if event["event"] == "arrived" {
            assert_eq!(event["station"], "gateway-0");
            objects += event["objects"].as_u64().unwrap();
        }
    }
    assert_eq!(objects, 2);
    Ok(())
}

#[test]
fn a_follower_gets_a_station_that_joins_while_it_is_off_and_a_file_that_is_moved_into_its_pattern() -> Result
{
    let (mut fleet, text) = (Fleet::running(BINARY, 0, 3, 1)?, "one\ntwo\nthree\n");
    let bookmarks = fleet.root().join("bookmarks");
    let words =
        ["tail", "--follow", "-n", "1", "--bookmarks", bookmarks.to_str().unwrap(), "gateway-*/done/*"];
    let follower = Running::start(fleet["analyst-0"].command(words))?;
    wait_until("its first bookmark", || Ok(bookmarks.exists()))?;
    drop(follower);

    let gateway = fleet.enrol(Role::Gateway, 1)?.remove(0);
    save_parts(&gateway, "incoming/a.csv", text, [0..4, 4..8, 8..14])?;
    save_parts(&gateway, "done/a.csv", text, Some(14..14))?;
    Running::start(fleet["analyst-0"].command(words))?.expect_rows(&["one", "two", "three"])
}

#[test]
fn an_object_that_no_archive_has_intact_holds_up_no_later_row_and_is_given_once_it_can_be_read() -> Result {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let (gateway, laptop, bookmarks) =
        (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("bookmarks"));
    gateway.put_replicated("a.csv", b"rotten\n")?;
    gateway.put_replicated("b.csv", b"later\n")?;
    gateway.stop();
    let mut bodies = Vec::new();
    for archive in fleet.of(Role::Archive) {
        archive.stop();
        let parcels = blindmesh_lab::disks::parcels(archive.dir(), mesh_of(&fleet)?)?;
        bodies.extend(parcels.into_iter().min_by_key(|it| it.batch.first()));
    }
    for body in &bodies[..2] {
        let mut bytes = fs::read(&body.file)?;
        bytes[body.offset as usize] ^= 1;
        fs::write(&body.file, bytes)?;
    }
    fleet.of(Role::Archive).take(2).try_for_each(|archive| archive.start())?;

    let words = ["tail", "--follow", "--all", "--bookmarks", bookmarks.to_str().unwrap(), "gateway-0/"];
    let follower = Running::start(laptop.command(words))?;
    follower.expect_rows(&["later"])?;
    wait_until("its bookmark", || Ok(bookmarks.exists()))?;
    drop(follower);
    fleet["archive-2"].start()?;
    wait_until("the intact copy", || Ok(laptop.get("gateway-0/a.csv").is_ok()))?;
    Running::start(laptop.command(words))?.expect_rows(&["rotten"])
}
