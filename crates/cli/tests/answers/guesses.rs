//! No file leaves a listing in silence on a guess.

use std::fs;

use crate::field::*;
use crate::station::*;

impl Station {
    fn overwrite(&self, name: &str, texts: &[&str]) -> Result<()> {
        for text in texts {
            fs::write(self.logger.join("new.tmp"), text)?;
            fs::rename(self.logger.join("new.tmp"), self.logger.join(name))?;
            self.wait_to_read(name, text)?;
        }
        Ok(())
    }

    fn warnings_of(&self, args: &[&str]) -> Result<String> {
        let run = attempt(self.analyst(), args)?;
        assert!(run.status.success(), "{run:?}");
        Ok(String::from_utf8_lossy(&run.stderr).into_owned())
    }
}

#[test]
fn a_listing_warns_once_of_its_guesses_until_each_name_is_settled_or_declared() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    station.overwrite("rain.csv", &["2027-01-01,1.5\n", "2027-01-02,0.5\n"])?;
    station.overwrite("state.json", &["{\"a\":1}\n", "{\"a\":2}\n"])?;
    let mirror = station.mesh.root().join("mirror").to_string_lossy().into_owned();
    for command in [&["ls", "--names"][..], &["du"], &["get", "-r", "-o", &mirror]] {
        let said = station.warnings_of(&[command, &["gateway-0/"]].concat())?;
        assert!(
            said.lines().count() == 1 && said.contains("gateway-0/rain.csv, gateway-0/state.json"),
            "{said}"
        );
    }

    let said = station.warnings_of(&["ls", "--names", "gateway-0/*.csv"])?;
    assert!(!said.contains("state.json"), "{said}");
    let (_, id) = said.split_once("blindmesh settle ").expect("it gives the cure");
    station.warnings_of(&["settle", &id[..64]])?;
    station.overwrite("rain.csv", &["2027-01-03,2.5\n"])?;
    station.watch(&["--watch-overwritten", "state.json"])?;
    station.overwrite("state.json", &["{\"a\":3}\n"])?;
    assert_eq!(station.warnings_of(&["ls", "--names", "gateway-0/"])?, "");
    Ok(())
}

#[test]
fn a_put_and_a_watched_file_hide_each_other_only_if_one_is_the_start_of_the_other() -> Result<()> {
    let station = Station::new()?;
    let put = |name: &str, text: &str| -> Result<()> {
        let path = station.mesh.root().join(name);
        fs::write(&path, text)?;
        wait_until("the put", || {
            Ok(exit_code(station.gateway(), &["put", "--name", name, &path.to_string_lossy()])? == 0)
        })
    };
    station.watch(&[])?;
    put("a.csv", "1,1\n")?;
    put("b.csv", "2,1\n")?;
    station.log("a.csv", "1,2\n")?;
    station.log("b.csv", "2,1\n2,2\n")?;
    let (first, other) = (("a.csv~", "1,1\n"), ("b.csv", "2,1\n2,2\n"));
    assert_eq!(station.wait_to_list(&[first, ("a.csv", "1,2\n"), other])?, 0);

    fs::remove_file(station.logger.join("a.csv"))?;
    put("a.csv", "1,3\n")?;
    put("a.csv", "1,4\n")?;
    assert_eq!(station.wait_to_list(&[first, ("a.csv~", "1,2\n"), ("a.csv", "1,4\n"), other])?, 0);
    Ok(())
}
