//! Dates go by when a file was last written, and not by when it was saved.

use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use serde_json::Value;

use crate::field::*;
use crate::station::*;

/// Noon on the first of June, 2020.
const JUNE: Duration = Duration::from_secs(1_591_012_800);
const DAY: Duration = Duration::from_secs(86_400);

/// Puts a file in place at once, with its time.
fn write_dated(path: &Path, text: &str, time: Duration) -> Result<()> {
    let draft = path.with_extension("tmp");
    fs::write(&draft, text)?;
    File::open(&draft)?.set_modified(SystemTime::UNIX_EPOCH + time)?;
    Ok(fs::rename(draft, path)?)
}

fn names(station: &Station, dates: &[&str]) -> Result<Vec<String>> {
    let mut names = Vec::new();
    let note = |line: Value| names.push(line["name"].as_str().expect("it has a name").to_owned());
    station.analyst().each_line(&[&["ls", "--names"], dates].concat(), note)?;
    Ok(names)
}

#[test]
fn an_old_file_keeps_its_own_date_whether_it_is_watched_or_put() -> Result<()> {
    let station = Station::new()?;
    let put = station.mesh.root().join("put.csv");
    write_dated(&put, "1,1.0\n", JUNE)?;
    assert_eq!(exit_code(station.gateway(), &["put", &put.to_string_lossy()])?, 0);
    write_dated(&station.logger.join("watched.csv"), "1,1.0\n", JUNE)?;
    station.watch(&[])?;
    station.wait_to_read("watched.csv", "1,1.0\n")?;

    assert_eq!(names(&station, &["--since=7d"])?, [""; 0]);
    assert_eq!(names(&station, &["--until=2020-06-01"])?, ["gateway-0/put.csv", "gateway-0/watched.csv"]);
    Ok(())
}

#[test]
fn gathered_rows_have_the_date_of_the_last_of_them() -> Result<()> {
    let station = Station::new()?;
    station.watch(&OFFLINE)?;
    for day in 1..=3 {
        write_dated(&station.logger.join("level.csv"), &"row\n".repeat(day as usize), JUNE + DAY * day)?;
        station.gateway().wait_for("the row", |status| status.objects.unreplicated == u64::from(day))?;
    }
    station.gateway().stop();
    station.gateway().sync()?;

    assert_eq!(names(&station, &["--since=2020-06-04", "--until=2020-06-04"])?, ["gateway-0/level.csv"]);
    assert_eq!(station.analyst().ls()?.len(), 1);
    Ok(())
}

#[test]
fn put_saves_nothing_if_two_files_would_get_one_name() -> Result<()> {
    let station = Station::new()?;
    let months = ["01", "02"].map(|month| station.logger.join(month).join("04.csv"));
    for path in &months {
        fs::create_dir(path.parent().expect("it is in a folder"))?;
        fs::write(path, "rows")?;
    }
    let [january, february] = months.each_ref().map(|path| path.to_str().expect("it is text"));
    let refused = attempt(station.gateway(), &["put", january, february])?;
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(!refused.status.success() && said.contains(january) && said.contains(february), "{said}");
    assert!(station.gateway().ls()?.is_empty());
    assert_eq!(exit_code(station.gateway(), &["put", january, january])?, 0);
    Ok(())
}

#[test]
fn a_version_whose_clock_went_back_is_counted_when_it_is_left_out() -> Result<()> {
    let mesh = mesh()?;
    let file = mesh.root().join("state");
    for (text, time) in [("old", JUNE + DAY * 30), ("new", JUNE)] {
        write_dated(&file, text, time)?;
        assert_eq!(exit_code(&mesh["gateway-0"], &["put", "--wait", &file.to_string_lossy()])?, 0);
    }
    let copies = mesh.root().join("copies");
    let get = ["get", "-r", "gateway-0/", "-o", &copies.to_string_lossy()].map(str::to_owned);
    for words in [
        &["ls", "--versions"][..],
        &["ls", "--names"],
        &["ls", "--json"],
        &get.each_ref().map(String::as_str),
    ] {
        let listing = attempt(&mesh["analyst-0"], &[words, &["--since=2020-06-15"]].concat())?;
        assert!(
            String::from_utf8_lossy(&listing.stderr).contains("Left out 1 file"),
            "{words:?}: {listing:?}"
        );
    }
    Ok(())
}

#[test]
fn a_log_whose_clock_went_back_is_counted_however_many_rows_have_followed() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    let mut rows = String::new();
    for day in [30, 31, 0, 1, 2] {
        rows += &format!("{day}\n");
        write_dated(&station.logger.join("level.csv"), &rows, JUNE + DAY * day)?;
        station.wait_to_read("level.csv", &rows)?;
    }
    let copies = station.mesh.root().join("copies");
    let get = ["get", "-r", "gateway-0/", "-o", &copies.to_string_lossy()].map(str::to_owned);
    for words in [&["ls", "--versions"][..], &["ls", "--names"], &get.each_ref().map(String::as_str)] {
        for (since, is_counted) in [("--since=2020-06-15", true), ("--since=2020-08-01", false)] {
            let listing = attempt(station.analyst(), &[words, &[since]].concat())?;
            let said = String::from_utf8_lossy(&listing.stderr);
            assert_eq!(said.contains("Left out 1 file"), is_counted, "{words:?} {since}: {said}");
        }
    }
    Ok(())
}

#[test]
fn a_log_whose_clock_went_back_is_counted_after_it_has_been_moved() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    let mut rows = String::new();
    for day in [30, 0, 1] {
        rows += &format!("{day}\n");
        write_dated(&station.logger.join("level.csv"), &rows, JUNE + DAY * day)?;
        station.wait_to_read("level.csv", &rows)?;
    }
    fs::rename(station.logger.join("level.csv"), station.logger.join("done.csv"))?;
    station.wait_to_read("done.csv", &rows)?;
    let listing = attempt(station.analyst(), &["ls", "--names", "--since=2020-06-15"])?;
    assert!(String::from_utf8_lossy(&listing.stderr).contains("Left out 1 file"), "{listing:?}");
    Ok(())
}

#[test]
fn a_file_that_is_put_again_with_more_rows_was_begun_when_it_was_first_put() -> Result<()> {
    let station = Station::new()?;
    for (name, text, days) in [
        ("grown.csv", "1\n", 0),
        ("other.csv", "1\n", 0),
        ("grown.csv", "1\n2\n", 9),
        ("other.csv", "2\n3\n", 9),
    ] {
        let path = station.mesh.root().join(name);
        write_dated(&path, text, JUNE + DAY * days)?;
        assert_eq!(exit_code(station.gateway(), &["put", &path.to_string_lossy()])?, 0);
    }
    station.gateway().sync()?;

    assert_eq!(names(&station, &["--until=2020-06-03"])?, ["gateway-0/grown.csv"]);
    assert_eq!(names(&station, &["--since=2020-06-02", "--until=2020-06-03"])?, ["gateway-0/grown.csv"]);
    assert_eq!(names(&station, &["--until=2020-05-01"])?, [""; 0]);
    Ok(())
}
