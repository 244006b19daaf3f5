//! Rows that pile up while the link is down leave as few parts, and none is lost for it.

use std::fs;

use blindmesh_lab::sensor::Set;

use crate::field::*;
use crate::station::*;

/// Logs numbered rows while offline, and returns them all.
fn log_offline(station: &Station, name: &str, count: usize) -> Result<String> {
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
    station.watch(&[])?;
    let (level, rain) = (log_offline(&station, "level.csv", 9)?, log_offline(&station, "rain.csv", 9)?);
    fs::rename(station.logger.join("rain.csv"), station.logger.join("rain.csv.1"))?;
    station.mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    station.wait_to_read("level.csv", &level)?;
    station.wait_to_read("rain.csv.1", &rain)?;
    assert_eq!(objects(&station)?, 2);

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
    let texts = names.iter().map(|name| log_offline(&station, name, 3)).collect::<Result<Vec<_>>>()?;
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
    log_offline(&station, "a.csv", 5)?;
    gateway.put("a.csv", b"later than its rows")?;
    assert_eq!(waiting()?, 2);

    log_offline(&station, "b.csv", 5)?;
    gateway.output(gateway.command(["export", &file.to_string_lossy()]))?;
    assert_eq!(waiting()?, 3);

    let rows = log_offline(&station, "c.csv", 5)?;
    gateway.stop();
    station.watch(&[&OFFLINE[..], &["--watch-delete", "--watch-finished-after=0s"]].concat())?;
    wait_until("the files to be deleted", || Ok(files_under(&station.logger).is_empty()))?;
    gateway.kill();
    gateway.sync()?;
    assert_eq!((objects(&station)?, station.read("c.csv")?.text), (4, rows));
    assert_eq!(station.read("a.csv")?, Read::plainly("later than its rows"));
    Ok(())
}
