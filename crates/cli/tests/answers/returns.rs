//! Retracted rows never come back in silence, however they are saved again.

use std::fs;

use crate::field::*;
use crate::retractions::rows;
use crate::station::*;

const HEADER: &str = "time,number,level\n";

/// A station whose `level.csv` has 300 rows, of which the middle hundred are retracted. Also gives the id of those.
fn with_retracted_rows() -> Result<(Station, String)> {
    let station = Station::new()?;
    station.watch(&[])?;
    station.log("level.csv", &(HEADER.to_owned() + &rows(0..100)))?;
    station.gateway().stop();
    let so_far = HEADER.to_owned() + &rows(0..200);
    fs::write(station.logger.join("level.csv"), &so_far)?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", &so_far)?;
    let wrong = station.versions("level.csv")?.remove(0).id;
    station.log("level.csv", &rows(200..300))?;
    station.wait_to_read("level.csv", &(so_far + &rows(200..300)))?;
    station.must(&["retract", &wrong, "--sync-timeout=10m"])?;
    Ok((station, wrong))
}

impl Station {
    fn rewrite(&self, text: &str) -> Result<Read> {
        fs::write(self.logger.join(".new"), text)?;
        fs::rename(self.logger.join(".new"), self.logger.join("level.csv"))?;
        self.wait_to_read("level.csv", text)
    }
}

#[test]
fn a_log_that_is_edited_again_and_again_is_in_conflict_while_it_has_a_retracted_row() -> Result<()> {
    let (station, wrong) = with_retracted_rows()?;
    for (header, first) in [("a", 0), ("b", 20), ("c", 150), ("d", 199)] {
        let read = station.rewrite(&format!("{header}{HEADER}{}", rows(first..300)))?;
        assert_eq!(read.rivals.len(), 1, "from row {first}");
    }
    assert!(station.run(&["ls", "--exact", "--stale", "gateway-0/level.csv"])?.2.contains(&wrong));
    assert!(station.rewrite(&format!("e{HEADER}{}", rows(200..300)))?.rivals.is_empty());
    Ok(())
}

#[test]
fn a_file_into_which_retracted_rows_are_merged_is_in_conflict_until_that_is_settled() -> Result<()> {
    let (station, wrong) = with_retracted_rows()?;
    let year = HEADER.to_owned() + &rows(1000..1100);
    station.log("year.csv", &year)?;
    station.wait_to_read("year.csv", &year)?;
    station.gateway().stop();
    let year = year + &rows(0..300);
    fs::write(station.logger.join("year.csv"), &year)?;
    fs::remove_file(station.logger.join("level.csv"))?;
    station.watch(&[])?;
    wait_until("the conflict", || Ok(station.wait_to_read("year.csv", &year)?.rivals.len() == 1))?;
    station.must(&["settle", &wrong])?;
    assert_eq!(station.read("year.csv")?, Read::plainly(&year));
    Ok(())
}

#[test]
fn a_rotation_does_not_end_the_conflict_of_a_replacements_log() -> Result<()> {
    let (mut station, _) = with_retracted_rows()?;
    station.sync_and_kill()?;
    let (heir, all) =
        (station.replace_gateway(&["--not-stolen", "--unclosed"])?, HEADER.to_owned() + &rows(0..300));
    assert_eq!(station.wait_to_read_from(&heir, "level.csv", &all)?.rivals.len(), 1);
    fs::rename(station.logger.join("level.csv"), station.logger.join("may.csv"))?;
    assert_eq!(station.wait_to_read_from(&heir, "may.csv", &all)?.rivals.len(), 1);
    Ok(())
}
