//! Following a station whose card is wiped, put back or rotten, or whose archives lose what it sent.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use blindmesh_lab::harness::{copy_folder, wait_until};

use crate::following::Running;
use crate::*;

/// A gateway that watches a folder, and a laptop that can follow it.
struct Station {
    fleet: Fleet,
    logger: PathBuf,
}

impl Station {
    fn new() -> Result<Self> {
        let fleet = Fleet::running(BINARY, 1, 3, 1)?;
        let (logger, gateway) = (fleet.root().join("logger"), &fleet["gateway-0"]);
        fs::create_dir(&logger)?;
        gateway.stop();
        gateway.set_flags([
            &*format!("--watch={}", logger.display()),
            "--watch-interval=20ms",
            "--watch-gather-for=0s",
        ]);
        gateway.start()?;
        Ok(Self { fleet, logger })
    }

    /// It goes on from where the last one ended.
    fn follow(&self, bookmarks: &str) -> Result<Running> {
        let mut command = self.fleet["analyst-0"].command(["tail", "--follow", "--all", "gateway-0/"]);
        command
            .arg("--bookmarks")
            .arg(self.fleet.root().join(bookmarks))
            .stderr(fs::File::create(self.fleet.root().join("warnings"))?);
        Running::start(command)
    }

    fn log(&self, name: &str, minutes: Range<u32>) -> Result {
        let text = String::from_iter(minutes.map(|minute| row(minute) + "\n"));
        Ok(fs::File::options()
            .create(true)
            .append(true)
            .open(self.logger.join(name))?
            .write_all(text.as_bytes())?)
    }

    fn wait_to_read(&self, name: &str) -> Result {
        let (logged, full_name) = (fs::read(self.logger.join(name))?, format!("gateway-0/{name}"));
        wait_until(name, || Ok(self.fleet["analyst-0"].get(&full_name).is_ok_and(|it| it == logged)))?;
        Ok(self.fleet["gateway-0"].sync().map(drop)?)
    }

    fn wait_for_warning(&self, words: &str) -> Result {
        Ok(wait_until(words, || Ok(fs::read_to_string(self.fleet.root().join("warnings"))?.contains(words)))?)
    }
}

fn row(minute: u32) -> String {
    format!("2026-01-01T00:{minute:02}:00Z,1.{minute}")
}

fn expect(follower: &Running, minutes: Range<u32>) -> Result {
    minutes.into_iter().try_for_each(|minute| follower.expect_rows(&[&row(minute)]))
}

fn backup(archive: &Node) -> PathBuf {
    archive.dir().with_extension("backup")
}

fn back_up_archives(fleet: &Fleet) -> Result {
    for archive in fleet.of(Role::Archive) {
        archive.stop();
        copy_folder(archive.dir(), &backup(archive))?;
        archive.start()?;
    }
    Ok(())
}

fn put_back(image: &Path, node: &Node) -> Result {
    node.stop();
    fs::remove_dir_all(node.dir())?;
    Ok(copy_folder(image, node.dir())?)
}

#[test]
fn the_rows_that_a_wiped_card_saves_again_are_given_once_even_from_a_file_that_was_moved_meanwhile() -> Result
{
    let station = Station::new()?;
    let (gateway, follower) = (&station.fleet["gateway-0"], station.follow("bookmarks")?);
    for (name, minutes) in [("level.csv", 0..2), ("level.csv", 2..4), ("rain.csv", 4..7)] {
        station.log(name, minutes.clone())?;
        expect(&follower, minutes)?;
    }
    gateway.sync()?;
    gateway.wipe()?;
    fs::rename(station.logger.join("rain.csv"), station.logger.join("old-rain.csv"))?;
    station.log("level.csv", 7..9)?;
    gateway.start()?;
    expect(&follower, 7..9)?;
    wait_until("the moved file", || Ok(station.fleet["analyst-0"].get("gateway-0/old-rain.csv").is_ok()))?;
    station.log("level.csv", 9..10)?;
    expect(&follower, 9..10)?;
    expect(&station.follow("of-a-latecomer")?, 0..10)
}

#[test]
fn the_rows_that_a_card_saves_again_after_it_is_put_back_are_given_once() -> Result {
    let station = Station::new()?;
    let (gateway, follower) = (&station.fleet["gateway-0"], station.follow("bookmarks")?);
    station.log("level.csv", 0..2)?;
    expect(&follower, 0..2)?;
    gateway.sync()?;
    gateway.stop();
    copy_folder(gateway.dir(), &station.fleet.root().join("image"))?;
    gateway.start()?;
    for minutes in [2..3, 3..5] {
        station.log("level.csv", minutes.clone())?;
        expect(&follower, minutes)?;
    }
    gateway.sync()?;
    put_back(&station.fleet.root().join("image"), gateway)?;
    station.log("level.csv", 5..6)?;
    gateway.start()?;
    expect(&follower, 5..6)?;
    station.log("level.csv", 6..7)?;
    expect(&follower, 6..7)?;
    expect(&station.follow("of-a-latecomer")?, 0..7)
}

#[test]
fn the_last_rows_of_both_sides_of_a_fork_are_given() -> Result {
    let station = Station::new()?;
    let (gateway, image) = (&station.fleet["gateway-0"], station.fleet.root().join("image"));
    station.log("level.csv", 0..3)?;
    station.wait_to_read("level.csv")?;
    gateway.stop();
    copy_folder(gateway.dir(), &image)?;
    let shared = fs::read(station.logger.join("level.csv"))?;
    for minutes in [3..6, 20..25] {
        fs::write(station.logger.join("level.csv"), &shared)?;
        gateway.start()?;
        // Only what it saves after it has heard the archives is proved to be the later.
        gateway.put_replicated("empty", b"")?;
        station.log("level.csv", minutes)?;
        station.wait_to_read("level.csv")?;
        put_back(&image, gateway)?;
    }
    let printed = run(&station.fleet["analyst-0"], &["tail", "-n", "1", "gateway-0/level*.csv"])?;
    assert!([5, 24].iter().all(|&minute| printed.contains(&row(minute))), "{printed}");
    Ok(())
}

#[test]
fn a_follower_warns_of_rows_that_a_card_lost_before_it_sent_them() -> Result {
    let station = Station::new()?;
    let (gateway, follower) = (&station.fleet["gateway-0"], station.follow("bookmarks")?);
    gateway.put_replicated("a.csv", b"first\n")?;
    follower.expect_rows(&["first"])?;
    gateway.stop();
    gateway.put("b.csv", b"lost\n")?;
    for file in fs::read_dir(gateway.data_dir().join("outbox"))? {
        let file = file?;
        if file.file_name().as_encoded_bytes().starts_with(b"0") {
            fs::remove_file(file.path())?;
        }
    }
    gateway.start()?;
    gateway.put("c.csv", b"last\n")?;
    follower.expect_rows(&["last"])?;
    station.wait_for_warning("its disk damaged them before they were sent")
}

#[test]
fn a_follower_warns_of_rows_that_every_archive_lost_while_it_was_off_and_goes_on() -> Result {
    let station = Station::new()?;
    let (fleet, gateway) = (&station.fleet, &station.fleet["gateway-0"]);
    gateway.put_replicated("a.csv", b"first\n")?;
    let follower = station.follow("bookmarks")?;
    follower.expect_rows(&["first"])?;
    wait_until("its bookmark", || Ok(fleet.root().join("bookmarks").exists()))?;
    drop(follower);
    fleet["analyst-0"].stop();

    back_up_archives(fleet)?;
    gateway.put_replicated("b.csv", b"lost\n")?;
    gateway.wipe()?;
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    // They still know that it was announced, as those do that keep other shares.
    for archive in fleet.of(Role::Archive) {
        fs::remove_dir_all(backup(archive).join("data/announced"))?;
        fs::rename(archive.data_dir().join("announced"), backup(archive).join("data/announced"))?;
        put_back(&backup(archive), archive)?;
    }
    fleet.start_all()?;
    gateway.put("c.csv", b"last\n")?;
    let follower = station.follow("bookmarks")?;
    follower.expect_rows(&["last"])?;
    station.wait_for_warning("At least 1 object of gateway-0 is")
}

#[test]
fn a_read_that_could_skip_knows_of_a_loss_that_only_its_laptop_has_seen() -> Result {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let (gateway, laptop) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put_many(&[], (0..100).map(|number| (format!("photo-{number}"), b"photo")), drop)?;
    gateway.put_replicated("state", b"older\n")?;
    back_up_archives(&fleet)?;
    gateway.put_replicated("state", b"lost\n")?;
    gateway.wipe()?;
    assert_eq!(laptop.sync()?.objects.known, 102);
    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    fleet.of(Role::Archive).try_for_each(|archive| put_back(&backup(archive), archive))?;
    fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
    laptop.wait_for("it to miss the object", |status| {
        (status.objects.known, status.objects.below_three, status.holders.live) == (101, 1, 3)
    })?;
    assert!(failure(laptop, &["tail", "gateway-0/state"], 3)?.contains("three archives had them"));
    Ok(())
}
