//! What was written last on a machine wins, whatever its clock said, and two lives are never mixed.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};

use blindmesh_lab::harness::copy_folder;

use crate::field::*;
use crate::station::*;

const NO_CLOCK: &str = "@1970-01-01 00:00:30";

#[test]
fn a_wiped_gateway_that_boots_in_1970_writes_the_latest_version() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put_replicated("latest.json", b"0")?;
    set_clock(gateway, NO_CLOCK);
    // Each new outbox starts at a random position, so once could be luck.
    for life in ["1", "2", "3", "4", "5"] {
        gateway.wipe()?;
        gateway.sync()?;
        gateway.put_replicated("latest.json", life.as_bytes())?;
        assert_eq!(station.read("latest.json")?, Read::plainly(life));
    }
    let marks: Vec<_> =
        station.versions("latest.json")?.iter().map(|it| (it.latest, it.time_doubtful)).collect();
    assert_eq!((marks.len(), marks[0], marks[5]), (6, (true, true), (false, false)));
    Ok(())
}

#[test]
fn a_clock_that_was_once_years_ahead_hides_no_later_write() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    set_clock(gateway, "+3650d");
    gateway.put("latest.json", b"from the future")?;
    mend_clock(gateway);
    gateway.put_replicated("latest.json", b"old")?;
    assert_eq!(station.read("latest.json")?, Read::plainly("old"));

    // It saves before it has heard of its last life, as a card that had lain in a drawer would have.
    gateway.wipe()?;
    gateway.put_replicated("latest.json", b"new")?;
    assert_eq!(station.read("latest.json")?, Read::against("new", &["old"]));
    gateway.put_replicated("latest.json", b"newer")?;
    assert_eq!(station.read("latest.json")?, Read::plainly("newer"));
    Ok(())
}

#[test]
fn what_an_image_had_yet_to_send_does_not_come_back_as_the_latest() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put("config", b"first")?;
    let image = Image::of(gateway)?;
    gateway.put_replicated("config", b"second")?;
    image.restore(gateway)?;
    gateway.put_replicated("other", b"")?;
    assert_eq!(station.read("config")?, Read::plainly("second"));
    Ok(())
}

#[test]
fn a_version_that_only_a_later_card_sends_is_a_conflict_though_its_link_is_the_earlier() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    // A running copy that saved this last, under a link that its original had lost, would publish the same.
    gateway.put("config", b"first")?;
    let (image, log) = (Image::of(gateway)?, outbox_log(gateway));
    let length = fs::metadata(&log)?.len();
    gateway.put("config", b"second")?;
    spoil(&log, length - 80, 8)?;
    attempt(gateway, &["sync"])?;
    image.restore(gateway)?;
    gateway.sync()?;
    assert_eq!(station.read("config")?, Read::against("second", &["first"]));
    gateway.put_replicated("config", b"third")?;
    assert_eq!(station.read("config")?, Read::plainly("third"));
    Ok(())
}

#[test]
fn a_write_that_leaves_by_courier_from_a_restored_card_is_never_passed_over_in_silence() -> Result<()> {
    let station = Station::new()?;
    let (gateway, file) = (station.gateway(), station.mesh.root().join("courier"));
    gateway.put_replicated("config", b"first")?;
    let image = Image::of(gateway)?;
    gateway.put_replicated("other", b"")?;
    image.restore(gateway)?;
    gateway.sync()?;
    gateway.put_replicated("config", b"second")?;

    image.restore(gateway)?;
    (0..3).try_for_each(|_| gateway.put("config", b"third").map(drop))?;
    gateway.output(gateway.command(["export", "--offline", &file.to_string_lossy()]))?;
    station.analyst().output(station.analyst().command(["import", &file.to_string_lossy()]))?;
    assert_eq!(station.read("config")?, Read::against("second", &["third"]));
    Ok(())
}

#[test]
fn a_suspect_version_from_a_restored_card_is_warned_of_though_it_ranks_lower() -> Result<()> {
    let station = Station::new()?;
    let (gateway, analyst) = (station.gateway(), station.analyst());
    let file = station.mesh.root().join("courier");
    gateway.put_replicated("config", b"zero")?;
    let image = Image::of(gateway)?;
    gateway.put_replicated("config", b"one")?;
    gateway.put_replicated("config", b"two")?;
    assert_eq!(station.read("config")?, Read::plainly("two"));

    image.restore(gateway)?;
    let latest = gateway.put("config", b"latest")?.id.to_string();
    gateway.output(gateway.command(["export", "--offline", &file.to_string_lossy()]))?;
    analyst.remove("gateway-0", &[])?;
    analyst.output(analyst.command(["import", &file.to_string_lossy()]))?;
    let got = doubted(analyst, &["get", "gateway-0/config"])?;
    assert!(got.stdout == b"two" && String::from_utf8_lossy(&got.stderr).contains("is suspect"), "{got:?}");

    analyst.output(analyst.command(["retract", &latest]))?;
    assert_eq!(station.read("config")?, Read::plainly("two"));
    Ok(())
}

#[test]
fn files_of_two_restored_lives_with_no_clock_are_not_taken_for_each_other() -> Result<()> {
    let station = Station::new()?;
    let days = [("2027-01-05.csv", "2027-01-05,1.42\n"), ("2027-02-20.csv", "2027-02-20,9.99\n")];
    station.watch(&[])?;
    station.log("bench-test.csv", "in the office, with a right clock\n")?;
    station.sync_and_kill()?;
    let image = Image::of(station.gateway())?;
    set_clock(station.gateway(), NO_CLOCK);
    for (name, row) in days {
        station.watch(&[])?;
        station.log(name, row)?;
        station.sync_and_kill()?;
        image.restore(station.gateway())?;
        fs::remove_file(station.logger.join(name))?;
    }
    for (name, row) in days {
        assert_eq!(station.read(name)?, Read::plainly(row));
    }
    Ok(())
}

#[test]
fn a_restored_gateway_whose_clock_resumes_from_the_image_is_read_alone_from_its_first_row() -> Result<()> {
    assert_eq!(versions_after_a_restore(|gateway| _ = gateway.stop())?, [NEW_LIFE, OLD_LIFE]);
    Ok(())
}

/// A kill between a row's save and its cursor has that row saved again.
#[test]
fn so_is_one_that_is_killed_after_each_row() -> Result<()> {
    assert_eq!(versions_after_a_restore(Node::kill)?, [NEW_LIFE, OLD_LIFE]);
    Ok(())
}

const OLD_LIFE: &str = "life,row\nold,1\nold,2\nold,3\n";
const NEW_LIFE: &str = "life,row\nnew,1\nnew,2\nnew,3\nnew,4\n";

/// Checks each read on the way, and returns the text of every version.
fn versions_after_a_restore(end: fn(&Node)) -> Result<Vec<String>> {
    let station = Station::new()?;
    let log_at = |minute: u32, row: &str| {
        set_clock(station.gateway(), &format!("@2027-01-05 10:{minute:02}:00"));
        station.watch(&[])?;
        station.log("level.csv", row)?;
        station.gateway().sync()?;
        end(station.gateway());
        Result::<()>::Ok(())
    };
    log_at(0, "life,row\n")?;
    let image = Image::of(station.gateway())?;
    (1..4).try_for_each(|row| log_at(10 * row + 2, &format!("old,{row}\n")))?;
    let mut new = "life,row\n".to_owned();
    image.restore(station.gateway())?;
    fs::write(station.logger.join("level.csv"), &new)?;
    for row in 1..5 {
        log_at(10 * row, &format!("new,{row}\n"))?;
        new += &format!("new,{row}\n");
        station.watch(&[])?;
        assert_eq!(station.wait_to_read("level.csv", &new)?, Read::plainly(&new));
        assert_eq!(station.wait_to_list(&[("level.csv", &new), ("level.csv~", OLD_LIFE)])?, 0);
        end(station.gateway());
    }
    let read = |version: Version| {
        let got = attempt(station.analyst(), &["get", "gateway-0/level.csv", "--version", &version.id])?;
        Ok(String::from_utf8_lossy(&got.stdout).into_owned())
    };
    station.versions("level.csv")?.into_iter().map(read).collect()
}

#[test]
fn a_rotation_while_a_gateway_is_wiped_causes_no_conflict() -> Result<()> {
    let station = Station::new()?;
    let [oldest, first, second, newest] = [1, 2, 3, 4].map(|day| format!("2027-01-0{day},1.5\n"));
    station.watch(&[])?;
    station.log("level.1.csv", &oldest)?;
    [&first, &second].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.sync_and_kill()?;
    station.gateway().wipe()?;
    let rotated = first + &second + "2027-01-03,1.6\n";
    std::fs::write(station.logger.join("level.1.csv"), &rotated)?;
    std::fs::remove_file(station.logger.join("level.csv"))?;
    station.watch(&OFFLINE)?;
    station.log("level.csv", &newest)?;
    station.gateway().stop();
    station.watch(&[])?;
    assert_eq!(station.wait_to_read("level.1.csv", &rotated)?, Read::plainly(&rotated));
    Ok(())
}

#[test]
fn a_wiped_gateway_that_saves_the_same_files_again_causes_no_conflict() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.sync_and_kill()?;
    station.gateway().wipe()?;
    station.watch(&OFFLINE)?;
    station.gateway().wait_for("the file", |status| status.objects.unreplicated == 1)?;
    station.watch(&[])?;
    station.gateway().sync()?;
    assert_eq!(station.read("level.csv")?, Read::plainly("1\n2\n"));
    Ok(())
}

#[test]
fn nor_does_one_whose_log_has_grown_and_been_rotated_before_it_hears_of_any_archive() -> Result<()> {
    let station = Station::new()?;
    let path = |name| station.logger.join(name);
    station.watch(&[])?;
    station.log("level.1.csv", "1\n")?;
    station.log("level.csv", "2\n")?;
    station.log("rain.csv", "5\n")?;
    station.sync_and_kill()?;
    station.gateway().wipe()?;
    fs::rename(path("level.1.csv"), path("level.2.csv"))?;
    fs::rename(path("level.csv"), path("level.1.csv"))?;
    fs::write(path("level.csv"), "3\n")?;
    fs::write(path("rain.csv"), "5\n6\n")?;
    station.watch(&OFFLINE)?;
    station.gateway().wait_for("the files", |status| status.objects.unreplicated == 4)?;
    station.watch(&[])?;
    let files =
        [("level.2.csv", "1\n"), ("level.1.csv", "2\n"), ("level.csv", "3\n"), ("rain.csv", "5\n6\n")];
    // No gateway saw them move, so the old files stay listed, and each warns of its copy. Neither is a conflict.
    let earlier = [("level.1.csv~", "1\n"), ("level.csv~", "2\n")];
    assert_eq!(station.wait_to_list(&[&files[..], &earlier].concat())?, 2);
    Ok(())
}

#[test]
fn a_file_stays_listed_though_a_wiped_card_saves_again_another_that_has_the_same_bytes() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    for row in ["1,0.0\n", "2,0.0\n"] {
        ["north.csv", "south.csv"].iter().try_for_each(|name| station.log(name, row))?;
    }
    station.sync_and_kill()?;
    station.gateway().wipe()?;
    fs::remove_file(station.logger.join("north.csv"))?;
    station.watch(&[])?;
    station.log("south.csv", "3,0.2\n")?;
    let files = [("north.csv", "1,0.0\n2,0.0\n"), ("south.csv", "1,0.0\n2,0.0\n3,0.2\n")];
    assert_eq!(station.wait_to_list(&files)?, 0);
    Ok(())
}

#[test]
fn a_file_that_is_begun_again_on_a_wiped_card_is_a_new_version_and_the_old_one_stays_listed() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    station.log("level.csv", "morning\n")?;
    station.sync_and_kill()?;
    station.gateway().wipe()?;
    fs::remove_file(station.logger.join("level.csv"))?;
    station.watch(&OFFLINE)?;
    station.log("level.csv", "noon\n")?;
    station.gateway().stop();
    station.gateway().set_flags([""; 0]);
    assert_eq!(station.wait_to_read("level.csv", "noon\n")?, Read::against("noon\n", &["morning\n"]));

    // It has heard of the old card, so its watcher vouches for its file. The conflict ends with no further row.
    station.watch(&[])?;
    station.gateway().sync()?;
    wait_until("the conflict to end", || Ok(station.read("level.csv")? == Read::plainly("noon\n")))?;
    assert_eq!(station.wait_to_list(&[("level.csv", "noon\n"), ("level.csv~", "morning\n")])?, 0);

    station.log("level.csv", "evening\n")?;
    assert_eq!(station.wait_to_read("level.csv", "noon\nevening\n")?, Read::plainly("noon\nevening\n"));
    assert_eq!(station.wait_to_list(&[("level.csv", "noon\nevening\n"), ("level.csv~", "morning\n")])?, 0);
    let [_, old] = &station.versions("level.csv")?[..] else { panic!("there are not two versions") };
    let read = attempt(station.analyst(), &["get", "gateway-0/level.csv", "--version", &old.id])?;
    assert_eq!(read.stdout, b"morning\n");
    Ok(())
}

#[test]
fn a_file_whose_cursor_rots_goes_on_being_read_though_the_clock_says_1970() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    station.log("level.csv", "row,1\n")?;
    station.sync_and_kill()?;
    spoil(&station.gateway().data_dir().join("watch/cursors"), 520, 1)?;
    set_clock(station.gateway(), NO_CLOCK);
    station.watch(&[])?;
    station.log("level.csv", "row,2\n")?;
    station.sync_and_kill()?;
    mend_clock(station.gateway());
    station.watch(&[])?;
    station.log("level.csv", "row,3\n")?;
    assert_eq!(station.wait_to_read("level.csv", "row,1\nrow,2\nrow,3\n")?.rivals, [""; 0]);
    Ok(())
}

#[test]
fn clones_are_never_spliced_and_raise_an_alert_once_they_take_turns() -> Result<()> {
    let mut station = Station::new()?;
    let (twin, other) = (station.mesh.add(Role::Gateway), station.mesh.root().join("other"));
    station.watch(&[])?;
    station.log("level.csv", "site,row\n")?;
    station.sync_and_kill()?;
    Image::of(station.gateway())?.restore(&twin)?;
    copy_folder(&station.logger, &other)?;
    let lives = [(station.gateway(), &station.logger, "AAAA"), (&*twin, &other, "BBBB")];
    let file = |folder: &Path| fs::read_to_string(folder.join("level.csv"));

    for (turn, (gateway, folder, site)) in lives.iter().cycle().take(6).enumerate() {
        watch(gateway, folder, &OFFLINE)?;
        (0..3)
            .try_for_each(|row| log(gateway, &folder.join("level.csv"), &format!("{site},{turn}{row}\n")))?;
        watch(gateway, folder, &[])?;
        let read = station.wait_to_read_from(gateway, "level.csv", &file(folder)?)?;
        let rival = (turn > 0).then(|| file(lives[(turn + 1) % 2].1)).transpose()?;
        assert_eq!(read.rivals.first(), rival.as_ref());
        assert_eq!(gateway.status()?.has_alert("cloned"), turn >= 3);
        if turn < 5 {
            gateway.kill();
        }
    }
    station.analyst().start()?;
    wait_for_alert(station.analyst(), "gateway_cloned")?;
    twin.output(twin.command(["write-off"]))?;
    wait_for_no_alert(station.analyst(), "gateway_cloned")
}

#[test]
fn a_row_that_a_clone_saves_again_after_a_kill_ends_no_conflict() -> Result<()> {
    let mut station = Station::new()?;
    let (twin, other) = (station.mesh.add(Role::Gateway), station.mesh.root().join("other"));
    station.watch(&[])?;
    station.log("level.csv", "site,row\n")?;
    station.sync_and_kill()?;
    Image::of(station.gateway())?.restore(&twin)?;
    copy_folder(&station.logger, &other)?;
    watch(&twin, &other, &OFFLINE)?;
    log(&twin, &other.join("level.csv"), "BBBB,0\n")?;
    twin.stop();
    station.watch(&[])?;
    station.log("level.csv", "AAAA,1\n")?;
    station.sync_and_kill()?;

    // The watcher's notes are put back, as if it had been killed between saving the row and noting that.
    let (notes, before) = (twin.dir().join("data/watch"), station.mesh.root().join("notes"));
    copy_folder(&notes, &before)?;
    watch(&twin, &other, &OFFLINE)?;
    log(&twin, &other.join("level.csv"), "BBBB,1\n")?;
    twin.kill();
    fs::remove_dir_all(&notes)?;
    copy_folder(&before, &notes)?;
    twin.set_flags([""; 0]);
    twin.start()?;
    let conflict = Read::against("site,row\nBBBB,0\nBBBB,1\n", &["site,row\nAAAA,1\n"]);
    wait_until("the conflict", || {
        attempt(&twin, &["sync"])?;
        Ok(station.read("level.csv")? == conflict)
    })?;
    let objects = || {
        insisting(station.analyst(), &["ls", "--json"])
            .map(|it| it.stdout.split(|&byte| byte == b'\n').count())
    };
    let saved = objects()?;

    watch(&twin, &other, &[])?;
    wait_until("the row to be saved again", || {
        twin.sync()?;
        Ok(objects()? > saved)
    })?;
    assert_eq!(station.read("level.csv")?, conflict);
    Ok(())
}

#[test]
fn running_clones_that_save_in_step_on_steady_links_raise_an_alert() -> Result<()> {
    let mut mesh = mesh()?;
    let twin = mesh.add(Role::Gateway);
    let copies = [&mesh["gateway-0"], &*twin];
    copies[0].put_replicated("level.csv", b"0")?;
    Image::of(copies[0])?.restore(&twin)?;
    copies.iter().try_for_each(|copy| copy.start())?;
    wait_until("the alert", || {
        for copy in copies {
            copy.put_replicated("level.csv", b"1")?;
            copy.sync()?;
        }
        Ok(copies[0].status()?.has_alert("cloned") || copies[1].status()?.has_alert("cloned"))
    })
}

#[test]
fn the_frozen_lives_of_a_gateway_read_as_they_always_have() -> Result<()> {
    let (vectors, out) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/vectors/frozen"), tempfile::tempdir()?);
    let frozen: serde_json::Value =
        serde_json::from_slice(&fs::read(vectors.join("lives.json"))?).expect("JSON");
    let mut read = Command::new(BINARY);
    read.args(["recover", "read", "--stale", "--from"]).arg(vectors.join("lives")).arg("-o").arg(out.path());
    let mut read = read.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    writeln!(read.stdin.take().expect("it is piped"), "{}", frozen["phrase"].as_str().expect("text"))?;
    let said = String::from_utf8_lossy(&read.wait_with_output()?.stderr).into_owned();

    let files = frozen["files"].as_object().expect("a map");
    assert_eq!(files_under(out.path()).len(), files.len(), "{said}");
    for (name, text) in files {
        assert_eq!(fs::read_to_string(out.path().join(name))?, *text);
        let has_conflict = frozen["conflicts"].as_array().expect("a list").contains(&name.as_str().into());
        assert_eq!(said.contains(&format!("{name} has a conflicting")), has_conflict, "{name}: {said}");
    }
    Ok(())
}

#[test]
fn retracting_a_watched_file_hides_all_of_it_until_that_is_undone() -> Result<()> {
    let station = Station::new()?;
    let retract =
        |flags: &[&str]| exit_code(station.analyst(), &[&["retract", "gateway-0/level.csv"], flags].concat());
    station.watch(&[])?;
    ["wrong,1\n", "wrong,2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.wait_to_read("level.csv", "wrong,1\nwrong,2\n")?;

    assert_eq!(retract(&[])?, 0);
    station.log("level.csv", "wrong,3\n")?;
    station.gateway().sync()?;
    assert!(station.analyst().get("gateway-0/level.csv").unwrap_err().to_string().contains("retracted"));
    let [version] = &station.versions("level.csv")?[..] else { panic!("it has one version") };
    let hidden = attempt(station.analyst(), &["get", "gateway-0/level.csv", "--version", &version.id])?;
    assert_eq!((version.latest, &hidden.stdout[..]), (false, &b"wrong,1\nwrong,2\nwrong,3\n"[..]));

    assert_eq!(retract(&["--undo"])?, 0);
    assert_eq!(station.read("level.csv")?, Read::plainly("wrong,1\nwrong,2\nwrong,3\n"));
    Ok(())
}
