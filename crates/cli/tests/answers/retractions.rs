//! `retract` hides what the admin named, or refuses. Suspect data is never left out in silence.

use std::fs;

use crate::field::*;
use crate::station::*;

pub fn rows(numbers: std::ops::Range<u32>) -> String {
    numbers
        .map(|it| format!("2027-01-04 {:02}:{:02}:00,{it},{}\n", it / 60, it % 60, it * 7919 % 1000))
        .collect()
}

impl Station {
    /// Runs a command on the admin's laptop, and gives its exit code, its output and its warnings.
    pub fn run(&self, args: &[&str]) -> Result<(i32, String, String)> {
        let (run, text) =
            (attempt(self.analyst(), args)?, |it: &[u8]| String::from_utf8_lossy(it).into_owned());
        Ok((run.status.code().expect("it exits"), text(&run.stdout), text(&run.stderr)))
    }

    /// The same for one that must succeed.
    pub fn must(&self, args: &[&str]) -> Result<String> {
        let (code, out, said) = self.run(args)?;
        assert_eq!(code, 0, "{args:?}: {said}");
        Ok(out)
    }

    /// Removes the gateway with these flags, and has another watch the logger's folder in its place.
    pub fn replace_gateway(&mut self, flags: &[&str]) -> Result<std::sync::Arc<Node>> {
        self.analyst().remove("gateway-0", &[flags, &["--sync-timeout=10m"]].concat())?;
        let heir = self.mesh.add(Role::Gateway);
        self.mesh.admit_with(self.analyst(), std::slice::from_ref(&heir), &["--replaces", "gateway-0"])?;
        self.analyst().sync()?;
        heir.sync()?;
        watch(&heir, &self.logger, &[]).map(|()| heir)
    }
}

#[test]
fn a_name_is_neither_retracted_nor_restored_without_the_archives() -> Result<()> {
    let station = Station::new()?;
    station.gateway().put_replicated("cal", b"good")?;
    station.must(&["get", "gateway-0/cal"])?;
    station.gateway().put_replicated("cal", b"wrong")?;
    let offline =
        |flags: &[&str]| station.run(&[&["retract", "--sync-timeout=0s", "gateway-0/cal"], flags].concat());
    assert_eq!(offline(&[])?.0, UNHEALTHY);
    station.must(&["retract", "gateway-0/cal"])?;
    assert_eq!(offline(&["--undo"])?.0, UNHEALTHY);
    assert_eq!(station.read("cal")?, Read::plainly("good"));
    Ok(())
}

#[test]
fn undoing_by_name_restores_versions_that_the_laptop_had_never_listed() -> Result<()> {
    let mut station = Station::new()?;
    let other = station.mesh.add(Role::Analyst);
    station.mesh.admit(station.analyst(), std::slice::from_ref(&other), true)?;
    station.gateway().put_replicated("cal", b"one")?;
    station.must(&["get", "gateway-0/cal"])?;
    station.gateway().put_replicated("cal", b"two")?;
    for _ in 0..2 {
        other.output(other.command(["retract", "gateway-0/cal", "--sync-timeout=10m"]))?;
    }
    station.must(&["retract", "--undo", "gateway-0/cal", "--sync-timeout=10m"])?;
    assert_eq!(station.read("cal")?, Read::plainly("two"));
    Ok(())
}

#[test]
fn the_id_of_a_renamed_picture_hides_it_and_that_of_a_renamed_log_is_refused() -> Result<()> {
    let station = Station::new()?;
    fs::write(station.logger.join("new.jpg"), "\0picture")?;
    station.watch(&[])?;
    station.wait_to_read("new.jpg", "\0picture")?;
    [0..2, 2..4].into_iter().try_for_each(|some| station.log("level.csv", &rows(some)))?;
    fs::rename(station.logger.join("new.jpg"), station.logger.join("1.jpg"))?;
    fs::rename(station.logger.join("level.csv"), station.logger.join("may.csv"))?;
    station.wait_to_read("1.jpg", "\0picture")?;
    station.wait_to_read("may.csv", &rows(0..4))?;

    let picture = station.versions("1.jpg")?.remove(0).id;
    station.must(&["retract", &picture])?;
    assert!(station.run(&["get", "gateway-0/1.jpg"])?.2.contains("suspect or retracted"));
    station.must(&["retract", "--undo", &picture])?;
    assert_eq!(station.read("1.jpg")?, Read::plainly("\0picture"));
    let (code, _, said) = station.run(&["retract", &station.versions("may.csv")?[0].id])?;
    assert!(code == 1 && said.contains("would hide no row"), "{said}");
    Ok(())
}

#[test]
fn a_log_that_is_retracted_by_name_takes_the_replaced_gateways_copy_with_it() -> Result<()> {
    let mut station = Station::new()?;
    station.watch(&[])?;
    [0..2, 2..4].into_iter().try_for_each(|some| station.log("level.csv", &rows(some)))?;
    station.sync_and_kill()?;
    fs::write(station.logger.join("level.csv"), rows(0..5))?;
    let heir = station.replace_gateway(&["--not-stolen", "--unclosed"])?;
    station.wait_to_read_from(&heir, "level.csv", &rows(0..5))?;
    station.must(&["retract", "gateway-0/level.csv"])?;
    assert_eq!(station.run(&["get", "gateway-0/level.csv"])?.1, "");
    station.must(&["retract", "--undo", "gateway-0/level.csv"])?;
    assert_eq!(station.read("level.csv")?, Read::plainly(&rows(0..5)));
    Ok(())
}

#[test]
fn a_suspect_log_stops_listings_beside_its_replacements_until_its_one_version_is_retracted() -> Result<()> {
    let mut station = Station::new()?;
    station.watch(&[])?;
    [0..2, 2..4, 4..6].into_iter().try_for_each(|some| station.log("level.csv", &rows(some)))?;
    station.sync_and_kill()?;
    fs::write(station.logger.join("level.csv"), rows(100..103))?;
    let heir = station.replace_gateway(&["--trust-nothing"])?;
    station.wait_to_read_from(&heir, "level.csv", &rows(100..103))?;
    let (code, _, said) = station.run(&["ls", "--names", "gateway-0/"])?;
    assert!(code == UNHEALTHY && said.contains("gateway-0/level~"), "{code}: {said}");

    station.must(&["retract", &station.versions("level~")?[0].id])?;
    let (code, _, said) = station.run(&["ls", "--names", "gateway-0/"])?;
    assert_eq!((code, said.as_str()), (0, ""));
    Ok(())
}

#[test]
fn a_logs_suspect_end_is_warned_of_though_the_replacement_has_saved_its_trusted_start() -> Result<()> {
    let mut station = Station::new()?;
    station.watch(&[])?;
    station.log("level.csv", &rows(0..2))?;
    station.wait_to_read("level.csv", &rows(0..2))?;
    let honest = station.versions("level.csv")?.remove(0).id;
    station.log("level.csv", &rows(50..52))?;
    station.sync_and_kill()?;
    fs::write(station.logger.join("level.csv"), rows(0..3))?;
    let heir = station.replace_gateway(&[&format!("--trust-through={honest}")])?;
    station.wait_to_read_from(&heir, "level.csv", &rows(0..3))?;
    let said = station.run(&["ls", "--names", "gateway-0/"])?.2;
    assert!(said.contains("is suspect"), "{said}");

    station.must(&["retract", &station.versions("level~")?[0].id])?;
    assert_eq!(station.run(&["ls", "--names", "gateway-0/"])?.2, "");
    Ok(())
}
