//! Rows that pile up, while the link is down or just after others have left, leave as few parts, and none is lost for it.

use std::io::Write;
use std::time::{Duration, Instant};
use std::{fs, thread};

use blindmesh_lab::sensor::Set;

use crate::field::*;
use crate::station::*;

/// Logs numbered rows that stay in the outbox, and returns them all.
fn log_rows(station: &Station, name: &str, count: usize) -> Result<String> {
    let rows: Vec<_> = (0..count).map(|row| format!("{name},{row}\n")).collect();
    rows.iter().try_for_each(|row| station.log(name, row))?;
    Ok(rows.concat())
}

fn objects(station: &Station) -> Result<usize> {
    Ok(station.analyst().ls()?.len())
}

#[test]
fn a_day_of_rows_costs_the_link_little_more_than_the_days_file_saved_once() -> Result<()> {
    let mut station = Station::new()?;
    let other = station.mesh.enrol(Role::Gateway, 1)?.remove(0);
    let excerpt = String::from_utf8_lossy(&Set::Toa5.excerpt(0, 40_000)).into_owned();
    let day: Vec<_> = excerpt.split_inclusive('\n').take(96).collect();
    let link_bytes = |gateway: &Node| gateway.sync().map(|status| status.link.sent + status.link.received);
    [station.gateway(), &other].iter().try_for_each(|gateway| gateway.sync().map(drop))?;

    station.watch(&OFFLINE)?;
    day.iter().try_for_each(|row| station.log("level.dat", row))?;
    station.gateway().stop();
    let watched = link_bytes(station.gateway())?;
    other.put("level.dat", day.concat().as_bytes())?;
    let once = link_bytes(&other)?;

    eprintln!("{} bytes of rows: {watched} on the link, against {once}", day.concat().len());
    assert_eq!(station.read("level.dat")?, Read::plainly(&day.concat()));
    assert!(watched * 10 <= once * 13);
    Ok(())
}

#[test]
fn rows_are_gathered_when_the_link_returns_and_then_leave_one_by_one() -> Result<()> {
    let station = Station::new()?;
    station.mesh.of(Role::Archive).for_each(|archive| archive.kill());
    station.watch(&["--watch-gather-for=0s"])?;
    let (level, rain) = (log_rows(&station, "level.csv", 9)?, log_rows(&station, "rain.csv", 9)?);
    fs::rename(station.logger.join("rain.csv"), station.logger.join("rain.csv.1"))?;
    station.mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    station.wait_to_read("level.csv", &level)?;
    station.wait_to_read("rain.csv.1", &rain)?;
    assert_eq!(station.wait_to_list(&[("level.csv", &level), ("rain.csv.1", &rain)])?, 0);
    assert_eq!(objects(&station)?, 3, "one for each file's rows, and one for the new name");

    station.log("level.csv", "live\n")?;
    station.gateway().wait_for("the row to leave unasked", |status| status.objects.unreplicated == 0)?;
    assert_eq!(station.read("level.csv")?, Read::plainly(&(level + "live\n")));
    Ok(())
}

#[test]
fn rows_whose_file_is_truncated_or_deleted_while_the_gateway_is_off_leave_as_they_are() -> Result<()> {
    let station = Station::new()?;
    station.watch(&OFFLINE)?;
    let names = ["truncated.csv", "deleted.csv", "kept.csv"];
    let texts = names.iter().map(|name| log_rows(&station, name, 3)).collect::<Result<Vec<_>>>()?;
    station.gateway().kill();
    fs::write(station.logger.join(names[0]), "")?;
    fs::remove_file(station.logger.join(names[1]))?;

    station.gateway().sync()?;
    for (name, text) in names.iter().zip(texts) {
        assert_eq!(station.read(name)?, Read::plainly(&text));
    }
    Ok(())
}

#[test]
fn a_put_an_export_and_a_deletion_each_have_the_rows_gathered_first() -> Result<()> {
    let station = Station::new()?;
    let (gateway, file) = (station.gateway(), station.mesh.root().join("courier"));
    let waiting = || Ok::<_, blindmesh_lab::harness::Error>(gateway.status()?.objects.unreplicated);
    station.watch(&OFFLINE)?;
    log_rows(&station, "a.csv", 5)?;
    gateway.put("notes.txt", b"later than the rows")?;
    assert_eq!(waiting()?, 2);

    log_rows(&station, "b.csv", 5)?;
    gateway.output(gateway.command(["export", &file.to_string_lossy()]))?;
    assert_eq!(waiting()?, 3);

    let rows = log_rows(&station, "c.csv", 5)?;
    gateway.stop();
    station.watch(&[&OFFLINE[..], &["--watch-delete-unsent", "--watch-finished-after=0s"]].concat())?;
    wait_until("the files to be deleted", || Ok(files_under(&station.logger).is_empty()))?;
    gateway.kill();
    gateway.sync()?;
    assert_eq!((objects(&station)?, station.read("c.csv")?.text), (4, rows));
    assert_eq!(station.read("notes.txt")?, Read::plainly("later than the rows"));
    Ok(())
}

fn wait_until_replicated(station: &Station) -> Result<()> {
    station
        .gateway()
        .wait_for("the rows to leave unasked", |status| status.objects.unreplicated == 0)
        .map(drop)
}

#[test]
fn a_row_after_a_quiet_spell_leaves_at_once_and_the_next_wait_for_a_sync_or_a_put() -> Result<()> {
    let station = Station::new()?;
    let gateway = station.gateway();
    station.watch(&["--watch-gather-for=1h"])?;
    gateway.sync()?;
    station.log("level.csv", "first\n")?;
    wait_until_replicated(&station)?;

    let before_sync = log_rows(&station, "level.csv", 5)?;
    assert_eq!(gateway.status()?.objects.unreplicated, 5);
    assert_eq!(gateway.sync()?.objects.unreplicated, 0);

    let before_put = log_rows(&station, "level.csv", 5)?;
    let note = station.mesh.root().join("note");
    fs::write(&note, "waited for")?;
    gateway.output(gateway.command(["put", "--wait", &note.to_string_lossy()]))?;
    assert_eq!(station.read("level.csv")?, Read::plainly(&format!("first\n{before_sync}{before_put}")));
    assert_eq!(objects(&station)?, 4);
    Ok(())
}

/// Each sync begins a new hold. The last row, and so the silence, is older than that.
#[test]
fn a_row_after_a_silence_leaves_at_once_though_the_last_rows_left_lately() -> Result<()> {
    let station = Station::new()?;
    station.watch(&["--watch-gather-for=20s"])?;
    station.gateway().sync()?;
    log_rows(&station, "level.csv", 3)?;
    let silent_since = Instant::now();
    thread::sleep(Duration::from_secs(15));
    station.gateway().sync()?;
    let before = objects(&station)?;

    thread::sleep(Duration::from_secs(21).saturating_sub(silent_since.elapsed()));
    log_rows(&station, "level.csv", 2)?;
    station.gateway().sync()?;
    assert_eq!(objects(&station)? - before, 2, "the first of these was held, and gathered with the second");
    Ok(())
}

#[test]
fn live_rows_that_wait_survive_a_kill_and_their_files_deletion() -> Result<()> {
    let station = Station::new()?;
    station.watch(&["--watch-gather-for=1h"])?;
    station.gateway().sync()?;
    let rows = log_rows(&station, "level.csv", 5)?;
    station.gateway().kill();
    fs::remove_file(station.logger.join("level.csv"))?;

    station.gateway().start()?;
    wait_until_replicated(&station)?;
    assert_eq!(station.read("level.csv")?, Read::plainly(&rows));
    Ok(())
}

/// A row a second for four minutes, with every time cut to a twentieth.
#[test]
fn live_rows_leave_unasked_and_cost_the_link_less_than_their_bytes() -> Result<()> {
    let station = Station::new()?;
    let (gateway, level) = (station.gateway(), station.logger.join("level.csv"));
    let link_bytes = || gateway.status().map(|status| status.link.sent + status.link.received);
    station.watch(&["--watch-gather-for=3s"])?;
    gateway.put("first", b"pays for the capsule")?;
    gateway.sync()?;

    let (before, began, mut file) = (link_bytes()?, Instant::now(), fs::File::create(&level)?);
    for row in 0..240 {
        let (minute, second, depth) = (row / 60, row % 60, 400 + row * 7 % 31);
        writeln!(file, "2027-01-05T04:{minute:02}:{second:02}Z,1.{depth},8.{},12.6{},OK", row % 4, row % 3)?;
        // By the clock, so that a busy machine does not spread the rows over more gatherings.
        thread::sleep((began + row * Duration::from_millis(50)).saturating_duration_since(Instant::now()));
    }
    let rows = fs::read(&level)?;
    let read = || attempt(station.analyst(), &["get", "gateway-0/level.csv"]);
    wait_until("the last row to leave unasked", || Ok(read()?.stdout == rows))?;
    let spent = link_bytes()? - before;
    assert!(spent <= rows.len() as u64, "{} bytes of rows cost {spent}", rows.len());
    Ok(())
}

#[test]
fn rows_that_were_held_when_a_card_was_copied_are_no_later_than_what_the_other_card_saved_next() -> Result<()>
{
    let station = Station::new()?;
    station.watch(&OFFLINE)?;
    let rows = log_rows(&station, "level.csv", 3)?;
    station.gateway().stop();
    let image = Image::of(station.gateway())?;
    let written = fs::metadata(station.logger.join("level.csv"))?.modified()?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", &rows)?;
    fs::write(station.logger.join("level.csv"), "begun again\n")?;
    station.wait_to_read("level.csv", "begun again\n")?;

    image.restore(station.gateway())?;
    fs::write(station.logger.join("level.csv"), &rows)?;
    fs::File::open(station.logger.join("level.csv"))?.set_modified(written)?;
    station.gateway().set_flags([""; 0]);
    station.gateway().sync()?;
    // Their order is in no doubt. But the card that is in now has those rows under the name.
    assert_eq!(station.read("level.csv")?, Read::against("begun again\n", &[&rows]));
    let refused = station.analyst().plain_command(["get", "gateway-0/level.csv"]).output()?;
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(said.contains("card was put back") && !said.contains("Another disk"), "{said}");
    Ok(())
}

#[test]
fn a_sync_sends_the_rows_that_were_written_since_the_last_look() -> Result<()> {
    let (station, mut rows) = (Station::new()?, String::new());
    station.gateway().kill();
    station
        .gateway()
        .set_flags([format!("--watch={}", station.logger.display()), "--watch-interval=1h".to_owned()]);
    station.gateway().start()?;
    for row in ["2027-01-08 12:00,1\n", "2027-01-08 12:01,2\n", "2027-01-08 12:02,3\n"] {
        let file = fs::File::options().create(true).append(true).open(station.logger.join("level.csv"));
        file?.write_all(row.as_bytes())?;
        rows += row;
        station.gateway().sync()?;
        assert_eq!(station.read("level.csv")?, Read::plainly(&rows));
    }
    Ok(())
}
