//! Files that move while they are being read.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use crate::field::*;
use crate::station::Station;

/// Rotates a log after the command has listed it, and gives what that printed but for its first byte.
fn rotate_during(station: &Station, command: &[&str], is_wiped: bool) -> Result<String> {
    // The command asks for the log only after a page of other files, whose names are more than a pipe holds.
    let others = (0..4096).map(|number| (format!("{number:0240}.csv"), format!("{number}\n")));
    station.gateway().put_many(&["--wait"], others, drop)?;
    let log = station.logger.join("level.csv");
    fs::write(&log, old_rows(is_wiped))?;
    station.watch(&[])?;
    station.analyst().start()?;
    station.wait_to_read("level.csv", &old_rows(is_wiped))?;
    station.analyst().wait_for("every file", |status| status.objects.known > 4096)?;

    let mut reading = station.analyst().plain_command(command).stdout(Stdio::piped()).spawn()?;
    let mut said = reading.stdout.take().unwrap();
    said.read_exact(&mut [0])?;
    if is_wiped {
        station.gateway().wipe()?;
    }
    fs::rename(&log, station.logger.join("level.1.csv"))?;
    fs::write(&log, "new\n")?;
    if is_wiped {
        station.gateway().start()?;
    }
    station.wait_to_read("level.1.csv", &old_rows(is_wiped))?;
    station.wait_to_read("level.csv", "new\n")?;
    // This brings the catalog up to date, which a read by name need not.
    station.analyst().sync()?;
    station.analyst().ls()?;
    let said = std::io::read_to_string(said)?;
    assert!(reading.wait()?.success());
    Ok(said)
}

/// A gateway that sees the rotation must follow even one row.
fn old_rows(is_wiped: bool) -> String {
    let first = if is_wiped { 0 } else { 149 };
    (first..150).map(|number| format!("{number},old,{}\n", number * 7919)).collect()
}

#[test]
fn a_folder_has_the_log_that_was_rotated_after_it_was_listed() -> Result<()> {
    for is_wiped in [false, true] {
        let station = Station::new()?;
        let copies = station.mesh.root().join("copies");
        rotate_during(
            &station,
            &["get", "--json", "-r", "gateway-0/", "-o", &copies.to_string_lossy()],
            is_wiped,
        )?;
        let copy = |name| fs::read_to_string(copies.join("gateway-0").join(name)).unwrap_or_default();
        assert_eq!(["level.1.csv", "level.csv"].map(copy), [&old_rows(is_wiped), "new\n"], "{is_wiped}");
    }
    Ok(())
}

#[test]
fn so_do_the_last_rows_of_a_pattern() -> Result<()> {
    for is_wiped in [false, true] {
        let said = rotate_during(&Station::new()?, &["tail", "--json", "gateway-0/*.csv"], is_wiped)?;
        assert_eq!(["149,old", "new"].map(|row| said.matches(row).count()), [1, 1], "{is_wiped}");
    }
    Ok(())
}
