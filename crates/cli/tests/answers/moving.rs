//! Files that move while they are being read.

use std::fs;
use std::io::{self, Read};
use std::process::Stdio;

use crate::field::*;
use crate::station::Station;

#[test]
fn a_folder_has_the_log_that_was_rotated_after_it_was_listed() -> Result<()> {
    let station = Station::new()?;
    // The command asks for the log only after a page of other files, whose names are more than a pipe holds.
    for number in 0..4096 {
        fs::write(station.logger.join(format!("{number:0240}.csv")), format!("{number}\n"))?;
    }
    let (log, copies) = (station.logger.join("level.csv"), station.mesh.root().join("copies"));
    fs::write(&log, "old\n")?;
    station.watch(&[])?;
    station.analyst().start()?;
    station.wait_to_read("level.csv", "old\n")?;
    station.analyst().wait_for("every file", |status| status.objects.known > 4096)?;

    let mut get = station.analyst().plain_command(["get", "--json", "-r", "gateway-0/", "-o"]);
    let mut get = get.arg(&copies).stdout(Stdio::piped()).spawn()?;
    let mut said = get.stdout.take().unwrap();
    said.read_exact(&mut [0])?;
    fs::rename(&log, station.logger.join("level.1.csv"))?;
    fs::write(&log, "new\n")?;
    station.wait_to_read("level.1.csv", "old\n")?;
    station.wait_to_read("level.csv", "new\n")?;
    io::copy(&mut said, &mut io::sink())?;

    assert!(get.wait()?.success());
    let copy = |name| fs::read_to_string(copies.join("gateway-0").join(name)).unwrap_or_default();
    assert_eq!(["level.1.csv", "level.csv"].map(copy), ["old\n", "new\n"]);
    Ok(())
}
