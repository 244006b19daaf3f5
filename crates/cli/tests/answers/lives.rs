//! A read is silent only with proof that it gives the last write, and a warning ends with the next write.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use crate::field::*;
use crate::station::*;

/// Exports on one machine, and imports on the other.
fn carry(from: &Node, to: &Node) -> Result<()> {
    let folder = tempfile::tempdir()?;
    let file = folder.path().join("courier");
    from.output(from.command(["export", "--offline", &file.to_string_lossy()]))?;
    to.output(to.command(["import", &file.to_string_lossy()])).map(drop)
}

/// A courier's round, as the handbook has it.
fn courier_round(station: &Station) -> Result<()> {
    let (gateway, analyst) = (station.gateway(), station.analyst());
    analyst.sync()?;
    carry(analyst, gateway)?;
    carry(gateway, analyst)?;
    carry(analyst, gateway)
}

fn start_all<'a>(nodes: impl IntoIterator<Item = &'a Arc<Node>>) -> Result<()> {
    nodes.into_iter().try_for_each(|node| node.start())
}

#[test]
fn a_wiped_gateway_is_shown_its_frontier_however_long_its_archive_waited_for_a_quorum() -> Result<()> {
    let station = Station::new()?;
    let (gateway, archives) = (station.gateway(), Vec::from_iter(station.mesh.of(Role::Archive)));
    for disk in ["first", "second"] {
        gateway.sync()?;
        gateway.put_replicated("config", disk.as_bytes())?;
        gateway.wipe()?;
    }
    archives.iter().for_each(|archive| _ = archive.stop());
    // So that only the frontier can put the third disk's write above the others.
    archives.iter().for_each(|archive| set_clock(archive, "@1970-01-01 00:00:30"));
    archives[0].start()?;
    gateway.put("config", b"third")?;
    gateway.start()?;
    // This is the fault: it is longer than an archive waits for a frontier.
    sleep(Duration::from_secs(3));
    start_all(archives[1..].iter().copied())?;
    gateway.sync()?;
    assert_eq!(station.read("config")?, Read::against("third", &["second"]));
    Ok(())
}

#[test]
fn a_wiped_gateway_that_only_couriers_reach_writes_the_latest_version() -> Result<()> {
    let station = Station::new()?;
    // Each new outbox starts at a random position, so once could be luck.
    for disk in 0..7 {
        let (unaware, aware) = (format!("disk {disk}, before a round"), format!("disk {disk}, after it"));
        station.gateway().put("config", unaware.as_bytes())?;
        courier_round(&station)?;
        let read = station.read("config")?;
        assert_eq!((read.text, read.rivals.len()), (unaware, usize::from(disk > 0)));
        station.gateway().put("config", aware.as_bytes())?;
        courier_round(&station)?;
        assert_eq!(station.read("config")?, Read::plainly(&aware));
        station.gateway().wipe()?;
    }
    Ok(())
}

#[test]
fn rows_that_a_wiped_gateway_gathers_raise_no_conflict_for_what_it_saves_after() -> Result<()> {
    let station = Station::new()?;
    station.gateway().put_replicated("config", b"old")?;
    station.gateway().wipe()?;
    station.mesh.of(Role::Archive).for_each(|archive| archive.kill());
    station.watch(&[])?;
    (0..6).try_for_each(|row| station.log("level.csv", &format!("{row}\n")))?;
    start_all(station.mesh.of(Role::Archive))?;
    station.gateway().sync()?;
    station.gateway().put_replicated("config", b"new")?;
    assert_eq!(station.read("config")?, Read::plainly("new"));
    Ok(())
}

#[test]
fn a_later_write_that_fills_a_hole_in_another_disks_log_is_a_conflict() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put_replicated("other", b"")?;
    let image = Image::of(gateway)?;
    gateway.put("photo.raw", &noise_bytes(1, 400_000))?;
    gateway.put("config", b"older")?;
    let is_large = |path: &PathBuf| path.to_string_lossy().contains("/large-");
    files_under(&gateway.data_dir().join("outbox"))
        .into_iter()
        .filter(is_large)
        .try_for_each(fs::remove_file)?;
    // It sends what it can, and says that the photograph is lost.
    attempt(gateway, &["sync"])?;

    image.restore(gateway)?;
    gateway.put("config", b"newer")?;
    carry(gateway, station.analyst())?;
    station.analyst().sync()?;
    station.analyst().output(station.analyst().command(["write-off"]))?;
    let got = doubted(station.analyst(), &["get", "gateway-0/config"])?;
    let said = String::from_utf8_lossy(&got.stderr);
    assert!(got.stdout == b"older" && said.contains("conflicting"), "{said}");
    Ok(())
}

#[test]
fn a_disk_that_publishes_where_its_predecessors_are_unknown_wins_and_its_next_write_is_certain() -> Result<()>
{
    let mut mesh = Fleet::found(BINARY)?;
    let archives = mesh.enrol(Role::Archive, 6)?;
    mesh.enrol(Role::Gateway, 1)?;
    let (station, (west, east)) =
        (Station { logger: mesh.root().join("logger"), mesh }, archives.split_at(3));
    let gateway = station.gateway();
    start_all(&archives)?;
    station.analyst().sync()?;
    archives.iter().try_for_each(|archive| archive.sync().map(drop))?;

    // No read is certain among half of the archives, so a gateway that kept to its check would send them nothing.
    gateway.set_env("BLINDMESH_PLANT", "skip-clearance");
    east.iter().for_each(|archive| archive.kill());
    for disk in ["first", "second"] {
        gateway.put_unannounced("config", disk.as_bytes())?;
        gateway.wipe()?;
    }
    west.iter().for_each(|archive| archive.kill());
    // An era is dated to the second, and a card is not replaced as quickly as here.
    east.iter().for_each(|archive| set_clock(archive, "+1h"));
    start_all(east)?;
    gateway.put_unannounced("config", b"third")?;

    start_all(west)?;
    station.mesh.converge()?;
    wait_until("all three to be announced", || {
        Ok(station.versions("config").is_ok_and(|all| all.len() == 3))
    })?;
    assert_eq!(station.read("config")?, Read::against("third", &["second", "first"]));
    wait_until("the gateway to hear of both other disks", || {
        gateway.sync()?;
        gateway.put_replicated("config", b"fourth")?;
        Ok(station.read("config")? == Read::plainly("fourth"))
    })
}

#[test]
fn what_a_card_that_boots_from_an_image_sends_at_two_positions_does_not_come_back_as_the_latest() -> Result<()>
{
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put_replicated("other", b"")?;
    let image = Image::of(gateway)?;
    for _ in 0..10 {
        gateway.put_replicated("other", b"")?;
        image.restore(gateway)?;
    }
    // From now on each boot shifts its positions, and this image has a write that it has yet to send.
    gateway.put("config", b"first")?;
    let image = Image::of(gateway)?;
    gateway.sync()?;
    gateway.put_replicated("config", b"second")?;
    image.restore(gateway)?;
    gateway.sync()?;
    assert_eq!(station.read("config")?, Read::plainly("second"));
    station.mesh.converge()?;
    for machine in [station.analyst(), &station.mesh["archive-0"]] {
        assert_eq!((machine.sync()?.objects.known, machine.ls()?.len()), (13, 13), "{}", machine.name());
    }
    Ok(())
}

#[test]
fn a_gateway_that_could_neither_read_nor_replace_its_file_of_eras_raises_no_conflict() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put_replicated("other", b"")?;
    gateway.put("config", b"first")?;
    let (file, kept) = (gateway.data_dir().join("files/eras"), gateway.dir().with_extension("eras"));
    std::fs::rename(&file, &kept)?;
    gateway.sync()?;
    std::fs::rename(&kept, &file)?;
    gateway.put_replicated("config", b"second")?;
    assert_eq!(station.read("config")?, Read::plainly("second"));
    Ok(())
}

#[test]
fn rot_in_the_note_of_what_was_saved_raises_no_conflict() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put_replicated("config", b"first")?;
    // A start deletes the log that has been sent, and then only the note is left.
    gateway.sync()?;
    spoil(&gateway.data_dir().join("outbox/cursor"), 512, 512)?;
    gateway.put_replicated("config", b"second")?;
    assert_eq!(station.read("config")?, Read::plainly("second"));
    Ok(())
}

#[test]
fn a_restored_gateway_whose_logger_went_on_raises_no_conflict_for_rows_that_it_has_too() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    station.log("level.csv", "1\n")?;
    station.sync_and_kill()?;
    let image = Image::of(station.gateway())?;
    station.watch(&[])?;
    station.log("level.csv", "2\n")?;
    station.sync_and_kill()?;

    // The restored disk saves these two rows as one part, inside which the other disk's last part ends.
    let mut file = fs::File::options().append(true).open(station.logger.join("level.csv"))?;
    file.write_all(b"3\n")?;
    image.restore(station.gateway())?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", "1\n2\n3\n")?;
    station.log("level.csv", "4\n")?;
    assert_eq!(station.wait_to_read("level.csv", "1\n2\n3\n4\n")?, Read::plainly("1\n2\n3\n4\n"));
    Ok(())
}

#[test]
fn a_write_that_only_an_image_ever_sends_is_a_conflict_with_what_another_disk_wrote_since() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put("config", b"in the image")?;
    let image = Image::of(gateway)?;
    gateway.wipe()?;
    gateway.put_replicated("config", b"since")?;
    image.restore(gateway)?;
    gateway.sync()?;
    assert_eq!(station.read("config")?, Read::against("in the image", &["since"]));
    Ok(())
}

#[test]
fn a_gateway_that_starts_more_often_than_a_capsule_has_dots_while_it_holds_rows_raises_no_conflict()
-> Result<()> {
    let station = Station::new()?;
    station.gateway().put_replicated("config", b"first")?;
    station.mesh.of(Role::Archive).for_each(|archive| _ = archive.stop());
    station.gateway().put("config", b"second")?;
    let mut rows = String::new();
    for start in 0..blindmesh_seal::MAX_DOTS + 6 {
        let row = format!("row {start}\n");
        station.watch(&[])?;
        station.log("level.csv", &row)?;
        station.gateway().stop();
        rows += &row;
    }
    start_all(station.mesh.of(Role::Archive))?;
    station.watch(&[])?;
    assert_eq!(station.wait_to_read("level.csv", &rows)?, Read::plainly(&rows));
    station.gateway().put_replicated("config", b"third")?;
    assert_eq!(station.read("config")?, Read::plainly("third"));
    Ok(())
}

#[test]
fn a_restored_laptop_warns_that_what_it_has_yet_to_send_is_older_than_what_it_went_on_to_save() -> Result<()>
{
    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    analyst.sync()?;
    analyst.put("notes", &blindmesh_lab::harness::noise_bytes(0, 16 << 20))?;
    let image = Image::of(analyst)?;
    analyst.wipe()?;
    let later = analyst.put_replicated("notes", b"the last write")?.id.to_string();

    image.restore(analyst)?;
    analyst.set_flags(["--rate-limit", "200kB"]);
    analyst.start()?;
    let read = doubted(analyst, &["get", "analyst-0/notes"])?;
    let said = String::from_utf8_lossy(&read.stderr);
    assert!(read.status.success() && said.contains(&later), "{said}");
    Ok(())
}

#[test]
fn a_restored_laptop_warns_of_what_it_went_on_to_save_though_its_clock_had_gone_back() -> Result<()> {
    let mesh = mesh()?;
    let analyst = &mesh["analyst-0"];
    analyst.sync()?;
    analyst.put("notes", &noise_bytes(0, 16 << 20))?;
    let image = Image::of(analyst)?;
    analyst.wipe()?;
    set_clock(analyst, "-30d");
    let later = analyst.put_replicated("notes", b"the last write")?.id.to_string();

    image.restore(analyst)?;
    analyst.set_flags(["--rate-limit", "200kB"]);
    analyst.start()?;
    let read = doubted(analyst, &["get", "analyst-0/notes"])?;
    let said = String::from_utf8_lossy(&read.stderr);
    assert!(read.status.success() && said.contains(&later), "{said}");
    Ok(())
}

#[test]
fn an_image_that_is_put_back_after_another_card_is_no_clone() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put_replicated("config", b"first card")?;
    let image = Image::of(gateway)?;
    gateway.wipe()?;
    gateway.put_replicated("config", b"second card")?;
    image.restore(gateway)?;
    gateway.start()?;
    assert!(!gateway.sync()?.has_alert("cloned"));
    Ok(())
}

#[test]
fn an_image_does_not_bring_back_the_alert_about_a_clone_that_has_gone() -> Result<()> {
    let mut station = Station::new()?;
    let clone = station.mesh.add(Role::Gateway);
    let gateway = station.gateway();
    gateway.put_replicated("config", b"")?;
    Image::of(gateway)?.restore(&clone)?;
    gateway.start()?;
    for _ in 0..3 {
        clone.put_replicated("config", b"the clone's")?;
        gateway.sync()?;
        gateway.put_replicated("config", b"the original's")?;
    }
    assert!(gateway.status()?.has_alert("cloned"));
    gateway.stop();
    gateway.start()?;
    assert!(gateway.sync()?.has_alert("cloned"), "a restart has ended it");
    let image = Image::of(gateway)?;
    gateway.output(gateway.command(["write-off"]))?;
    image.restore(gateway)?;
    gateway.start()?;
    assert!(!gateway.sync()?.has_alert("cloned"));
    Ok(())
}

#[test]
fn the_cure_that_the_alert_about_a_clone_gives_ends_it_for_good() -> Result<()> {
    let mut station = Station::new()?;
    let clone = station.mesh.add(Role::Gateway);
    let gateway = station.gateway();
    gateway.put_replicated("config", b"")?;
    Image::of(gateway)?.restore(&clone)?;
    gateway.start()?;
    for _ in 0..3 {
        clone.put_replicated("config", b"the clone's")?;
        gateway.sync()?;
        gateway.put_replicated("config", b"the original's")?;
    }
    assert!(gateway.status()?.has_alert("cloned"));
    clone.sync()?;
    clone.put_replicated("config", b"the clone's last")?;
    // The cure's last sentence says what to run here, once the copy has gone.
    let here = blindmesh_node::Fault::Cloned.cure().rsplit(". ").next().unwrap();
    for command in here.split('`').filter_map(|it| it.strip_prefix("blindmesh ")) {
        gateway.output(gateway.command([command]))?;
    }
    gateway.put_replicated("config", b"after the cure")?;
    assert!(!gateway.sync()?.has_alert("cloned"));
    Ok(())
}

/// Gives two processes one memory, as a snapshot would: the same random bytes and clocks, for as long as a file is there.
/// The clocks run on from that moment, and the time is put right once another file is there.
const SNAPSHOT: &str = r#"
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *at) {
    static long then;
    if (clock != CLOCK_REALTIME && clock != CLOCK_BOOTTIME) return syscall(SYS_clock_gettime, clock, at);
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, at);
    long now = at->tv_sec * 1000000000 + at->tv_nsec;
    if (!then || !access(getenv("SAME_WHILE"), F_OK)) then = now;
    long since = now > then ? now - then : 0;
    *at = (struct timespec){since / 1000000000, since % 1000000000};
    if (clock == CLOCK_REALTIME) at->tv_sec += atol(getenv("SAME_TIME")) + (access(getenv("SET_WHILE"), F_OK) ? 0 : 600);
    return 0;
}
ssize_t getrandom(void *bytes, size_t len, unsigned flags) {
    if (access(getenv("SAME_WHILE"), F_OK)) return syscall(SYS_getrandom, bytes, len, flags);
    memset(bytes, 7, len);
    return len;
}
"#;

#[test]
fn a_snapshot_whose_clock_is_put_right_saves_nothing_that_passes_for_earlier_than_its_originals() -> Result<()>
{
    let fleet = mesh()?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    let [source, library, same, set] = ["same.c", "same.so", "same", "set"].map(|it| fleet.root().join(it));
    fs::write(&source, SNAPSHOT)?;
    let mut cc = std::process::Command::new("cc");
    assert!(cc.args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status()?.success());
    gateway.put_replicated("first", b"")?;
    let image = Image::of(gateway)?;
    let time = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 600;
    gateway.set_env("SAME_TIME", &time.to_string());
    gateway.set_env("SAME_WHILE", &same.to_string_lossy());
    gateway.set_env("SET_WHILE", &set.to_string_lossy());
    let come_to_the_snapshot = || -> Result<()> {
        gateway.set_env("LD_PRELOAD", &library.to_string_lossy());
        gateway.set_flags(OFFLINE);
        gateway.start()?;
        fs::write(&same, [])?;
        gateway.put("before", b"before the snapshot")?;
        Ok(fs::remove_file(&same)?)
    };

    // The original loses what it saves next, so no link has two objects.
    come_to_the_snapshot()?;
    gateway.put("photo", &noise_bytes(0, 50_000))?;
    gateway.put("rating.txt", b"older")?;
    gateway.stop();
    spoil(&outbox_log(gateway), 30_000, 16)?;
    gateway.unset_env("LD_PRELOAD");
    gateway.set_flags([""; 0]);
    assert_eq!([exit_code(gateway, &["sync"])?, exit_code(gateway, &["write-off"])?], [1, 0]);
    gateway.sync()?;

    image.restore(gateway)?;
    come_to_the_snapshot()?;
    fs::write(&set, [])?;
    gateway.put("rating.txt", b"later")?;
    carry(gateway, analyst)?;
    let read = attempt(analyst, &["get", "gateway-0/rating.txt"])?;
    assert!(
        read.stdout == b"later" || String::from_utf8_lossy(&read.stderr).contains("conflict"),
        "{read:?}"
    );
    Ok(())
}

#[test]
fn a_version_that_has_gone_past_an_unsent_one_is_the_latest_on_its_own_laptop_too() -> Result<()> {
    for is_of_one_life in [true, false] {
        let mesh = mesh()?;
        let (analyst, mut cards) = (&mesh["analyst-0"], Vec::new());
        analyst.stop();
        // No archive has room for the first version.
        for archive in mesh.of(Role::Archive) {
            archive.stop();
            let Some(card) = move_to_card(archive, 40 * MIB, 4096)? else { return Ok(()) };
            cards.push(card);
            archive.start()?;
        }
        if is_of_one_life {
            analyst.start()?;
        }
        analyst.put("notes", &noise_bytes(1, 30 * MIB))?;
        analyst.put("notes", b"second")?;
        if !is_of_one_life {
            analyst.start()?;
        }
        analyst.wait_for("the second to be replicated", |status| status.objects.known == 1)?;
        let read = attempt(analyst, &["get", "analyst-0/notes"])?;
        let said = String::from_utf8_lossy(&read.stderr);
        assert!(read.stdout == b"second" && !said.contains("conflict"), "{said}");

        // As if the link had gone before that batch was opened.
        analyst.stop();
        mesh.of(Role::Archive).for_each(|archive| archive.kill());
        fs::remove_dir_all(analyst.data_dir().join("catalog"))?;
        let read = attempt(analyst, &["get", "--stale", "analyst-0/notes"])?;
        assert!(String::from_utf8_lossy(&read.stderr).contains("sealed"));
    }
    Ok(())
}
