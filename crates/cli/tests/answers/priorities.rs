//! Readings go before bulky files, in a log of their own, and no read can tell that there are two.

use std::fs;
use std::path::PathBuf;

use blindmesh_lab::harness::{files_under, noise_bytes};

use crate::field::*;
use crate::station::*;

/// Text that is bulky even once it is packed.
fn bulky(seed: u64) -> String {
    noise_bytes(seed, 80_000).chunks(20).map(|row| hex::encode(row) + "\n").collect()
}

fn run(node: &Node, args: &[&str]) -> Result<()> {
    node.output(node.command(args)).map(drop)
}

fn put_and_wait(station: &Station, name: &str, text: &str) -> Result<()> {
    let file = station.mesh.root().join("input");
    fs::write(&file, text)?;
    run(station.gateway(), &["put", "--wait", "--name", name, &file.to_string_lossy()])
}

fn large_body(gateway: &Node) -> PathBuf {
    let files = files_under(&gateway.data_dir().join("outbox"));
    files.into_iter().find(|path| path.to_string_lossy().contains("/large-")).expect("one waits")
}

/// Takes the gateway's objects to the laptop, and their receipts back.
fn carry(station: &Station) -> Result<()> {
    let file = station.mesh.root().join("courier").to_string_lossy().into_owned();
    for (from, to) in [(station.gateway(), station.analyst()), (station.analyst(), station.gateway())] {
        let export = from.command(["export", &file]).output()?;
        let said = String::from_utf8_lossy(&export.stderr);
        let is_a_stopped_gateway = from.name() == station.gateway().name() && !from.is_running();
        let has_only_not_looked = is_a_stopped_gateway
            && said.contains("since the node is not running")
            && said.lines().count() == 1;
        assert!(export.status.success() || export.status.code() == Some(3) && has_only_not_looked, "{said}");
        run(to, &["import", &file])?;
        fs::remove_file(&file)?;
    }
    Ok(())
}

#[test]
fn versions_that_are_small_and_bulky_in_turn_are_listed_in_the_order_of_their_saving() -> Result<()> {
    let station = Station::new()?;
    let (gateway, mut saved) = (station.gateway(), Vec::new());
    for round in 0..4 {
        // These share a process and an fsync, and the last has a process of its own.
        let group = [bulky(round), format!("{round}"), bulky(10 + round), format!("{round}!")];
        let versions = group.map(|text| ("latest".to_owned(), text));
        gateway.put_many(&["--new-versions"], versions, |it| saved.push(it.id.to_string()))?;
        let last = if round % 2 == 0 { bulky(20 + round) } else { "small".to_owned() };
        saved.push(gateway.put("latest", last.as_bytes())?.id.to_string());
        assert!(gateway.sync()?.alerts.is_empty());
        assert_eq!(station.read("latest")?, Read::plainly(&last));
    }
    assert_eq!(Vec::from_iter(station.versions("latest")?.into_iter().rev().map(|it| it.id)), saved);
    Ok(())
}

#[test]
fn a_log_whose_parts_are_small_and_bulky_in_turn_reads_whole() -> Result<()> {
    let (station, mut rows) = (Station::new()?, String::new());
    for round in 0..2 {
        station.watch(&[])?;
        for more in ["1\n".to_owned(), bulky(round), "2\n".to_owned(), bulky(10 + round)] {
            station.log("level.csv", &more)?;
            rows += &more;
        }
        assert_eq!(station.wait_to_read("level.csv", &rows)?, Read::plainly(&rows));
        station.sync_and_kill()?;
    }
    Ok(())
}

#[test]
fn a_card_that_is_put_back_at_every_boot_keeps_the_order_across_its_logs() -> Result<()> {
    for has_both_logs in [false, true] {
        let station = Station::new()?;
        let gateway = station.gateway();
        gateway.put_replicated("latest", if has_both_logs { bulky(0) } else { String::new() }.as_bytes())?;
        let image = Image::of(gateway)?;
        // From the ninth on, each shifts its positions.
        for boot in 1..=12 {
            image.restore(gateway)?;
            gateway.start()?;
            gateway.sync()?;
            let mut versions = [bulky(boot), boot.to_string()];
            versions.rotate_left(usize::from(boot % 2 == 0));
            versions.iter().try_for_each(|text| gateway.put("latest", text.as_bytes()).map(drop))?;
            assert!(!gateway.sync()?.has_alert("cloned"));
            assert_eq!(station.read("latest")?, Read::plainly(&versions[1]), "boot {boot}");
        }
    }
    Ok(())
}

#[test]
fn a_restored_card_that_saves_a_name_in_another_log_is_a_conflict() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put_replicated("latest", b"first")?;
    let image = Image::of(gateway)?;
    gateway.put_replicated("latest", bulky(0).as_bytes())?;
    image.restore(gateway)?;
    gateway.put_replicated("latest", b"unaware")?;
    assert_eq!(station.read("latest")?, Read::against("unaware", &[&bulky(0)]));
    gateway.put_replicated("latest", b"aware")?;
    assert_eq!(station.read("latest")?, Read::plainly("aware"));
    Ok(())
}

#[test]
fn a_cut_off_trusts_what_was_saved_before_its_object_in_every_log_and_nothing_after() -> Result<()> {
    for is_last_bulky in [false, true] {
        let station = Station::new()?;
        let (gateway, mut honest) = (station.gateway(), [("photo", bulky(0)), ("level", "1.42".to_owned())]);
        honest.rotate_left(is_last_bulky.into());
        gateway.put_replicated(honest[0].0, honest[0].1.as_bytes())?;
        let last = gateway.put_replicated(honest[1].0, honest[1].1.as_bytes())?.id.to_string();
        gateway.put_replicated("forged photo", bulky(1).as_bytes())?;
        gateway.put_replicated("forged level", b"9.99")?;
        run(station.analyst(), &["remove", "gateway-0", "--yes", "--trust-through", &last])?;
        for (name, text) in honest {
            assert_eq!(station.read(name)?, Read::plainly(&text));
        }
        assert_eq!(station.analyst().sync()?.objects.suspect, 2);
    }
    Ok(())
}

#[test]
fn a_lost_photograph_casts_doubt_on_the_small_files_before_it_and_on_none_after() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    let files = [("before", vec![1]), ("photo", noise_bytes(0, 400_000)), ("after", b"2".to_vec())];
    gateway.put_many(&[], files.into_iter().map(|(name, bytes)| (name.to_owned(), bytes)), drop)?;
    spoil(&large_body(gateway), 100_000, 8)?;
    assert_eq!(exit_code(gateway, &["sync"])?, 1);
    assert_eq!(exit_code(station.analyst(), &["get", "gateway-0/before"])?, 3);
    assert_eq!(station.read("after")?, Read::plainly("2"));
    Ok(())
}

#[test]
fn a_watched_photograph_that_rots_after_later_rows_have_gone_is_saved_again() -> Result<()> {
    let station = Station::new()?;
    let (gateway, photo) = (station.gateway(), noise_bytes(0, 900_000));
    station.watch(&["--monthly-budget", "300kB"])?;
    fs::write(station.mesh.root().join("1.jpg"), &photo)?;
    fs::rename(station.mesh.root().join("1.jpg"), station.logger.join("1.jpg"))?;
    gateway.wait_for("bulky files to stop", |status| status.has_alert("budget_kept"))?;
    put_and_wait(&station, "later", "1")?;
    gateway.stop();
    spoil(&large_body(gateway), 800_000, 8)?;
    station.watch(&[])?;
    wait_until("the photograph", || {
        Ok(insisting(station.analyst(), &["get", "gateway-0/1.jpg"])?.stdout == photo)
    })
}

#[test]
fn photographs_leave_readings_their_budget_and_a_courier_takes_the_rest() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.set_flags(["--monthly-budget", "1MB"]);
    gateway.start()?;
    (0..7).try_for_each(|n| gateway.put(&format!("{n}.jpg"), &noise_bytes(n, 200_000)).map(drop))?;
    gateway.wait_for("bulky files to stop", |status| status.has_alert("budget_kept"))?;
    put_and_wait(&station, "level", "1.42")?;
    assert_eq!(station.read("level")?, Read::plainly("1.42"));
    assert!(!gateway.status()?.has_alert("budget_spent"));
    let synced = attempt(gateway, &["sync"])?;
    assert!(!synced.status.success() && String::from_utf8_lossy(&synced.stderr).contains("bulky files wait"));

    carry(&station)?;
    assert_eq!(gateway.sync()?.objects.unreplicated, 0);
    for n in 0..7 {
        assert_eq!(station.analyst().get(format!("gateway-0/{n}.jpg"))?, noise_bytes(n, 200_000));
    }
    Ok(())
}

#[test]
fn what_is_held_back_leaves_only_with_a_courier_or_once_the_setting_has_gone() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.set_flags(["--hold-back", "camera", "--priority-high", "alarm"]);
    gateway.start()?;
    let names = ["camera/a", "level", "camera/b", "alarm"];
    gateway.put_many(
        &["--new-versions"],
        (0..200).map(|n| (names[n % 4].to_owned(), n.to_string())),
        drop,
    )?;
    let status = gateway.sync_all_but_held_back()?;
    assert_eq!((status.objects.unreplicated, status.alerts.len()), (100, 0));
    assert_eq!(
        [station.read("level")?, station.read("alarm")?],
        [Read::plainly("197"), Read::plainly("199")]
    );
    assert!(put_and_wait(&station, "camera/a", "last").unwrap_err().to_string().contains("hold-back"));
    gateway.stop();
    // A command that stands in for `run` has none of its flags.
    assert_eq!(gateway.sync_all_but_held_back()?.objects.unreplicated, 101);

    carry(&station)?;
    assert_eq!(gateway.status()?.objects.unreplicated, 0);
    assert_eq!(station.read("camera/a")?, Read::plainly("last"));

    gateway.start()?;
    gateway.put("camera/a", b"held")?;
    gateway.stop();
    gateway.put("camera/a", b"later")?;
    gateway.set_flags([""; 0]);
    gateway.start()?;
    assert_eq!(gateway.sync()?.objects.unreplicated, 0);
    assert_eq!(station.read("camera/a")?, Read::plainly("later"));
    Ok(())
}

#[test]
fn a_restored_card_hears_of_every_log_at_its_first_visit() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    gateway.put_replicated("level", b"first")?;
    let image = Image::of(gateway)?;
    gateway.start()?;
    gateway.put_replicated("photo", bulky(0).as_bytes())?;
    gateway.put_replicated("level", b"original")?;
    image.restore(gateway)?;
    gateway.start()?;
    // A sync would visit again.
    gateway.put("note", b"one visit")?;
    gateway.wait_for("its receipts", |status| status.objects.unreplicated == 0)?;
    gateway.put_replicated("level", b"aware")?;
    assert_eq!(station.read("level")?, Read::plainly("aware"));
    Ok(())
}

#[test]
fn a_log_that_is_wholly_suspect_is_not_called_unsent() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    let last = gateway.put_replicated("level", b"1.42")?.id.to_string();
    gateway.put_replicated("forged photo", bulky(1).as_bytes())?;
    gateway.put_replicated("forged level", b"9.99")?;
    gateway.put_replicated("forged flow", b"9.99")?;
    run(station.analyst(), &["remove", "gateway-0", "--yes", "--trust-through", &last])?;
    assert_eq!(station.read("level")?, Read::plainly("1.42"));
    Ok(())
}

#[test]
fn a_logs_start_can_be_read_while_a_bulky_part_in_its_middle_waits() -> Result<()> {
    let (station, name) = (Station::new()?, "gateway-0/level.csv");
    let analyst = station.analyst();
    let read = |flags: &[&str]| analyst.output(analyst.plain_command([&["get", name], flags].concat()));
    let mut all = String::new();
    for (rows, held_back) in
        [("1\n", "-"), ("2\n", "*"), ("3\n", "-"), ("4\n", "*"), ("5\n", "*"), ("6\n", "-")]
    {
        station.watch(&[&format!("--hold-back={held_back}")])?;
        station.log("level.csv", rows)?;
        station.gateway().sync_all_but_held_back()?;
        station.gateway().kill();
        all += rows;
    }
    assert!(read(&[]).unwrap_err().to_string().contains("has a gap: bytes 2 to 4"));
    assert_eq!(read(&["--stale"])?, b"1\n3\n6\n");
    assert_eq!(read(&["--range", "0-1"])?, b"1\n");
    carry(&station)?;
    assert_eq!(station.read("level.csv")?, Read::plainly(&all));
    Ok(())
}

#[test]
fn a_file_that_is_held_back_and_then_moved_out_of_its_pattern_is_listed_only_once_it_has_come() -> Result<()>
{
    let station = Station::new()?;
    let (gateway, copy) = (station.gateway(), station.mesh.root().join("copy"));
    station.watch(&["--hold-back=*.new"])?;
    station.log("level.csv", "1\n")?;
    station.log("photo.new", &bulky(0))?;
    let before = gateway.sync_all_but_held_back()?.objects.held;
    fs::rename(station.logger.join("photo.new"), station.logger.join("photo.old"))?;
    gateway.wait_for("the move", |status| status.objects.held > before)?;
    gateway.sync_all_but_held_back()?;
    run(station.analyst(), &["get", "-r", "gateway-0/", "-o", &copy.to_string_lossy()])?;
    carry(&station)?;
    station.wait_to_list(&[("level.csv", "1\n"), ("photo.old", &bulky(0))]).map(drop)
}

#[test]
fn photographs_that_were_confirmed_are_not_called_unsent_however_often_the_card_is_wiped() -> Result<()> {
    let station = Station::new()?;
    let empty = Image::of(station.gateway())?;
    // From the ninth on, a card may shift its positions.
    for card in 1..=12 {
        empty.restore(station.gateway())?;
        put_and_wait(&station, &format!("{card}.jpg"), &bulky(card))?;
        put_and_wait(&station, &format!("{card}.csv"), "1\n")?;
    }
    for card in 1..=12 {
        assert_eq!(station.read(&format!("{card}.csv"))?, Read::plainly("1\n"), "card {card}");
    }
    let listing = station.analyst().command(["ls", "--names", "gateway-0/"]).output()?;
    assert_eq!((listing.status.success(), &*String::from_utf8_lossy(&listing.stderr)), (true, ""));
    Ok(())
}

#[test]
fn a_picture_that_is_small_only_once_it_is_packed_still_waits_behind_rows() -> Result<()> {
    let station = Station::new()?;
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/workloads/sensor/pictures");
    let picture = fs::read(format!("{folder}/colour.jpg"))?.repeat(5);
    let saved = station.gateway().put("weir.jpg", &picture)?;
    assert!(station.gateway().get_raw(saved.id)?.len() < 64 << 10);
    assert!(station.gateway().data_dir().join("outbox/cursor-low").exists());
    Ok(())
}
