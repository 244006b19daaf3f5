//! All that is listed under a station has each of its logger's rows once, whatever became of their files.

use std::fs::{self, File};
use std::io::Write;
use std::time::{Duration, UNIX_EPOCH};

use blindmesh_lab::harness::files_under;

use crate::field::*;
use crate::station::*;
use crate::watching::with_s3;

const DELETING: [&str; 3] = ["--watch-delete", "--watch-finished-after", "1s"];
const OLD_ROWS: &str = "1,1\n1,2\n";

impl Station {
    /// One whose gateway has seen `level.csv` grow to [`OLD_ROWS`].
    fn with_a_log() -> Result<Self> {
        let station = Self::new()?;
        station.watch(&[])?;
        OLD_ROWS.split_inclusive('\n').try_for_each(|row| station.log("level.csv", row))?;
        Ok(station)
    }

    /// One whose watcher has saved these rows one by one, and then deleted their file.
    fn having_deleted(name: &str, rows: &[&str]) -> Result<Self> {
        let station = Self::new()?;
        station.watch(&[])?;
        rows.iter().try_for_each(|row| station.log(name, row))?;
        station.gateway().stop();
        station.watch(&DELETING)?;
        wait_until("the file to be deleted", || Ok(!station.logger.join(name).exists()))?;
        station.wait_to_read(name, &rows.concat())?;
        Ok(station)
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        Ok(fs::write(self.logger.join(name), text)?)
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        Ok(fs::rename(self.logger.join(from), self.logger.join(to))?)
    }

    /// A new file, which is not deleted until this is dropped.
    fn held_open(&self, name: &str, text: &str) -> Result<File> {
        let mut file = File::create(self.logger.join(name))?;
        file.write_all(text.as_bytes())?;
        Ok(file)
    }

    #[track_caller]
    fn assert_lists(&self, files: &[(&str, &str)]) {
        assert_eq!(self.wait_to_list(files).unwrap(), 0, "a file is warned of");
    }

    /// The gateway then has another card, which has heard of the last.
    fn change_its_card(&self, change: impl FnOnce(&Node) -> Result<()>) -> Result<()> {
        self.sync_and_kill()?;
        change(self.gateway())?;
        self.gateway().set_flags([""; 0]);
        self.gateway().sync()?;
        self.gateway().stop();
        Ok(())
    }

    /// The text of `level.csv` as S3 gives it, or the code with which it refuses.
    fn served(&self) -> Result<String> {
        const GET: &str = "try: print(s3.get_object(**file)['Body'].read().decode())
except s3.exceptions.ClientError as refusal: print(refusal.response['Error']['Code'])";
        self.analyst().add_flags(["--s3=0"]);
        self.analyst().start()?;
        Ok(with_s3(self.analyst(), GET)?.trim_end().to_owned())
    }
}

#[test]
fn a_log_that_lost_rows_while_the_gateway_was_off_stays_and_warns_wherever_the_next_goes() -> Result<()> {
    let station = Station::with_a_log()?;
    station.sync_and_kill()?;
    station.write("level.csv", "1,1\n")?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", "1,1\n")?;
    station.log("level.csv", "1,3\n")?;
    assert_eq!(station.wait_to_list(&[("level.csv~", OLD_ROWS), ("level.csv", "1,1\n1,3\n")])?, 1);
    station.rename("level.csv", "old.csv")?;
    let files = [("level.csv~", OLD_ROWS), ("old.csv", "1,1\n1,3\n")];
    assert_eq!(station.wait_to_list(&files)?, 1);

    let older = station.versions("level.csv")?.pop().expect("there are two").id;
    assert_eq!(exit_code(station.analyst(), &["settle", &older])?, 0);
    station.assert_lists(&files);
    Ok(())
}

#[test]
fn that_warning_follows_a_file_that_is_rotated_onto_the_name_of_a_deleted_one() -> Result<()> {
    let station = Station::with_a_log()?;
    station.sync_and_kill()?;
    station.write("level.csv.1", "0,0\n")?;
    let _open = station.held_open("level.csv", "1,1\n1,3\n")?;
    station.watch(&DELETING)?;
    wait_until("the rotated file to be deleted", || Ok(!station.logger.join("level.csv.1").exists()))?;
    station.rename("level.csv", "level.csv.1")?;
    let files = [("level.csv~", OLD_ROWS), ("level.csv.1~", "0,0\n"), ("level.csv.1", "1,1\n1,3\n")];
    assert_eq!(station.wait_to_list(&files)?, 1);
    Ok(())
}

#[test]
fn rotations_in_a_stop_and_a_card_that_goes_back_to_before_one_hide_no_row() -> Result<()> {
    let station = Station::new()?;
    for day in 0..3 {
        station.gateway().stop();
        if day > 0 {
            station.rename("level.csv", "level.csv.1")?;
        }
        station.watch(&[])?;
        ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", &format!("{day},{row}")))?;
    }
    let days = ["0,1\n0,2\n", OLD_ROWS, "2,1\n2,2\n"];
    station.assert_lists(&[("level.csv.1~", days[0]), ("level.csv.1", days[1]), ("level.csv", days[2])]);

    station.sync_and_kill()?;
    station.rename("level.csv.1", "level.csv")?;
    station.watch(&[])?;
    // No file has its name any more, and yet the first day's stays under the one that readers have had.
    station.assert_lists(&[("level.csv.1~", days[0]), ("level.csv", days[1]), ("level.csv~", days[2])]);
    Ok(())
}

#[test]
fn a_card_from_before_a_rotation_hides_no_row_though_they_came_in_one_go_or_the_clock_went_back() -> Result<()>
{
    for is_clock_back in [false, true] {
        let station = Station::with_a_log()?;
        station.gateway().stop();
        station.rename("level.csv", "level.csv.1")?;
        let next = station.held_open("level.csv", "2,1\n")?;
        if is_clock_back {
            next.set_modified(UNIX_EPOCH + Duration::from_secs(1_000_000_000))?;
        }
        station.watch(&[])?;
        station.assert_lists(&[("level.csv.1", OLD_ROWS), ("level.csv", "2,1\n")]);

        station.sync_and_kill()?;
        station.rename("level.csv.1", "level.csv")?;
        station.watch(&[])?;
        station.assert_lists(&[("level.csv", OLD_ROWS), ("level.csv~", "2,1\n")]);
    }
    Ok(())
}

#[test]
fn a_gateways_own_card_from_before_a_rotation_hides_no_row_whether_or_not_it_has_the_folder() -> Result<()> {
    for is_on_it in [true, false] {
        let station = Station::with_a_log()?;
        station.sync_and_kill()?;
        let image = Image::of(station.gateway())?;
        station.rename("level.csv", "level.csv.1")?;
        station.write("level.csv", "2,1\n")?;
        station.watch(&[])?;
        station.assert_lists(&[("level.csv.1", OLD_ROWS), ("level.csv", "2,1\n")]);

        station.change_its_card(|gateway| image.restore(gateway))?;
        if is_on_it {
            station.rename("level.csv.1", "level.csv")?;
        }
        station.write("level.csv", if is_on_it { "1,1\n1,2\n3,1\n" } else { "2,1\n3,1\n" })?;
        station.watch(&[])?;
        if is_on_it {
            station.assert_lists(&[("level.csv", "1,1\n1,2\n3,1\n"), ("level.csv~", "2,1\n")]);
        } else {
            station.assert_lists(&[("level.csv.1", OLD_ROWS), ("level.csv", "2,1\n3,1\n")]);
        }
    }
    Ok(())
}

#[test]
fn a_rotation_while_a_gateway_is_put_back_to_before_its_log_began_repeats_no_row_in_silence() -> Result<()> {
    let station = Station::with_a_log()?;
    station.sync_and_kill()?;
    let image = Image::of(station.gateway())?;
    station.watch(&[])?;
    station.rename("level.csv", "monday.csv")?;
    station.wait_to_read("monday.csv", OLD_ROWS)?;
    ["2,1\n", "2,2\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.change_its_card(|gateway| image.restore(gateway))?;
    station.rename("level.csv", "tuesday.csv")?;
    station.write("level.csv", "3,1\n")?;
    station.watch(&[])?;
    let tuesday = ["tuesday.csv", "level.csv~"].map(|name| (name, "2,1\n2,2\n"));
    let files = [[("monday.csv", OLD_ROWS), ("level.csv", "3,1\n")], tuesday].concat();
    assert_eq!(station.wait_to_list(&files)?, 1);
    Ok(())
}

#[test]
fn the_rows_that_a_card_which_was_put_back_lacks_stay_listed_behind_any_rotations() -> Result<()> {
    for (is_rotated, adds_a_row) in [(true, true), (true, false), (false, true), (false, false)] {
        let station = Station::with_a_log()?;
        station.sync_and_kill()?;
        let (image, log) = (Image::of(station.gateway())?, station.logger.join("level.csv"));
        let written = fs::metadata(&log)?.modified()?;
        station.watch(&[])?;
        if is_rotated {
            station.rename("level.csv", "level.csv.1")?;
        }
        station.log("level.csv", "2,1\n")?;
        station.change_its_card(|gateway| image.restore(gateway))?;
        files_under(&station.logger).iter().try_for_each(fs::remove_file)?;
        station.held_open("level.csv", OLD_ROWS)?.set_modified(written)?;
        station.watch(&[])?;
        station.log("seen.csv", "seen\n")?;
        if adds_a_row {
            station.log("level.csv", "3,1\n")?;
        }
        for (to, row) in [("level.csv.8", "4,1\n"), ("level.csv.9", "5,1\n")] {
            station.rename("level.csv", to)?;
            station.log("level.csv", row)?;
        }
        let first = [OLD_ROWS, if adds_a_row { "3,1\n" } else { "" }].concat();
        let lost = [if is_rotated { "" } else { OLD_ROWS }, "2,1\n"].concat();
        let files = [
            ("level.csv~", &*lost),
            ("level.csv.8", &first),
            ("level.csv.9", "4,1\n"),
            ("level.csv", "5,1\n"),
        ];
        let warnings = station.wait_to_list(&[&files[..], &[("seen.csv", "seen\n")]].concat())?;
        assert_eq!(warnings, usize::from(!is_rotated), "{is_rotated} {adds_a_row}");
    }
    Ok(())
}

#[test]
fn deleted_rows_stay_listed_whatever_the_logger_does() -> Result<()> {
    let station = Station::having_deleted("level.csv", &["1\n", "2\n"])?;
    let _open = station.held_open("level.csv", "3\n")?;
    station.assert_lists(&[("level.csv~", "1\n2\n"), ("level.csv", "3\n")]);
    station.log("level.csv", "33\n")?;
    station.write("level.csv", "4\n")?;
    station.wait_to_read("level.csv", "4\n")?;
    station.rename("level.csv", ".away")?;
    station.log("other.csv", "the gateway has looked\n")?;
    File::options().append(true).open(station.logger.join(".away"))?.write_all(b"5\n")?;
    station.rename(".away", "level.csv")?;
    let other = ("other.csv", "the gateway has looked\n");
    station.assert_lists(&[
        ("level.csv~", "1\n2\n"),
        ("level.csv~", "3\n33\n"),
        ("level.csv", "4\n5\n"),
        other,
    ]);
    assert_eq!(station.served()?, "4\n5");
    Ok(())
}

#[test]
fn a_gateway_that_has_lost_its_cursors_hides_no_deleted_rows_and_repeats_none_that_it_still_has() -> Result<()>
{
    for (level, rain) in rows_that_cannot_recur(2).into_iter().zip(rows_that_cannot_recur(7)) {
        let station = Station::having_deleted("level.csv.1", &["1\n"])?;
        let _open = [station.held_open("level.csv", &level)?, station.held_open("rain.csv", &rain)?];
        station.assert_lists(&[("level.csv.1", "1\n"), ("level.csv", &level), ("rain.csv", &rain)]);
        station.gateway().stop();
        fs::remove_dir_all(station.gateway().data_dir().join("watch"))?;
        let (level, rain) = (level + "3\n", rain + "8\n");
        station.write("level.csv", &level)?;
        station.write("rain.csv", &rain)?;
        station.watch(&DELETING)?;
        station.wait_to_read("level.csv", &level)?;
        station.rename("level.csv", "level.csv.1")?;
        station.assert_lists(&[("level.csv.1~", "1\n"), ("level.csv.1", &level), ("rain.csv", &rain)]);
    }
    Ok(())
}

/// Some with a date, and some with only their readings to show that.
pub fn rows_that_cannot_recur(day: u32) -> [String; 2] {
    [format!("2027-01-0{day}\n"), (0..50).map(|row| format!("{row},{}\n", row * row * day + day)).collect()]
}

#[test]
fn a_log_that_is_rotated_onto_deleted_rows_hides_none_whether_or_not_the_gateway_runs() -> Result<()> {
    for is_stopped in [true, false] {
        let station = Station::having_deleted("level.csv.1", &["1\n"])?;
        let mut open = station.held_open("level.csv", "2\n")?;
        station.wait_to_read("level.csv", "2\n")?;
        if is_stopped {
            station.gateway().stop();
        }
        open.write_all(b"3\n")?;
        station.rename("level.csv", "level.csv.1")?;
        drop(open);
        let _next = station.held_open("level.csv", "4\n")?;
        if is_stopped {
            station.watch(&DELETING)?;
        }
        wait_until("it to be deleted", || Ok(!station.logger.join("level.csv.1").exists()))?;
        station.assert_lists(&[("level.csv.1~", "1\n"), ("level.csv.1", "2\n3\n"), ("level.csv", "4\n")]);
    }
    Ok(())
}

#[test]
fn a_wiped_gateway_hides_no_file_that_it_cannot_know_of_unless_its_name_is_declared_overwritten() -> Result<()>
{
    let station = Station::new()?;
    let flags = ["--watch-overwritten=latest.*"];
    station.watch(&flags)?;
    for (name, bytes) in [("gps.nmea", "a;"), ("gps.nmea", "b;"), ("0001.jpg", "old"), ("latest.jpg", "old")]
    {
        station.log(name, bytes)?;
    }
    station.change_its_card(|gateway| gateway.wipe())?;
    ["gps.nmea", "0001.jpg", "latest.jpg"].iter().try_for_each(|name| station.write(name, "new"))?;
    station.watch(&flags)?;
    let new = ["gps.nmea", "0001.jpg", "latest.jpg"].map(|name| (name, "new"));
    station.assert_lists(&[&new[..], &[("gps.nmea~", "a;b;"), ("0001.jpg~", "old")]].concat());
    Ok(())
}

#[test]
fn a_file_that_was_deleted_in_each_of_its_loggers_pauses_is_as_many_files_and_none_is_refused() -> Result<()>
{
    let station = Station::new()?;
    station.watch(&["--watch-delete", "--watch-finished-after=100ms"])?;
    for row in ["1\n", "22\n", "333\n"] {
        station.write("level.csv", row)?;
        wait_until("the file to be deleted", || Ok(fs::read_dir(&station.logger)?.count() == 0))?;
    }
    station.assert_lists(&[("level.csv~", "1\n"), ("level.csv~", "22\n"), ("level.csv", "333\n")]);
    assert_eq!(station.served()?, "333");
    Ok(())
}

#[test]
fn a_longer_copy_of_a_short_deleted_file_repeats_no_row_in_silence_though_it_comes_over_several_looks()
-> Result<()> {
    for first in rows_that_cannot_recur(1) {
        let station = Station::having_deleted("level.csv", &[&first, "b,1\n"])?;
        let _open = station.held_open("level.csv", "")?;
        [&first, "b,1\n", "c,1\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
        let (old, new) = (format!("{first}b,1\n"), format!("{first}b,1\nc,1\n"));
        assert_eq!(station.wait_to_list(&[("level.csv~", &old), ("level.csv", &new)])?, 1);
    }
    Ok(())
}

#[test]
fn retracting_a_files_last_row_leaves_its_others_listed_once_another_has_its_name() -> Result<()> {
    let station = Station::with_a_log()?;
    station.gateway().sync()?;
    station.log("level.csv", "-9\n")?;
    station.change_its_card(|gateway| gateway.wipe())?;
    assert_eq!(exit_code(station.analyst(), &["retract", &station.versions("level.csv")?[0].id])?, 0);
    station.write("level.csv", "4\n")?;
    station.watch(&[])?;
    assert_eq!(station.wait_to_read("level.csv", "4\n")?, Read::plainly("4\n"));
    let listed =
        String::from_utf8_lossy(&attempt(station.analyst(), &["ls", "gateway-0/"])?.stdout).into_owned();
    let aside = listed.split_whitespace().find(|word| word.contains("level~")).expect("it is listed");
    assert_eq!(attempt(station.analyst(), &["get", aside])?.stdout, OLD_ROWS.as_bytes());
    Ok(())
}

#[test]
fn a_log_that_its_logger_empties_while_the_gateway_is_down_stays_and_nothing_warns() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    ["time,level\n1,1\n", "2,1\n"].iter().try_for_each(|rows| station.log("level.csv", rows))?;
    station.gateway().stop();
    station.write("level.csv", "time,level\n")?;
    station.watch(&[])?;
    station.wait_to_read("level.csv", "time,level\n")?;
    station.log("level.csv", "3,1\n")?;
    let first = ("level.csv~", "time,level\n1,1\n2,1\n");
    station.assert_lists(&[first, ("level.csv", "time,level\n3,1\n")]);
    station.gateway().kill();
    fs::remove_file(station.logger.join("level.csv"))?;
    station.write("level.csv", "time,level\n4,1\n")?;
    station.watch(&[])?;
    station.assert_lists(&[first, ("level.csv~", "time,level\n3,1\n"), ("level.csv", "time,level\n4,1\n")]);
    assert_eq!(station.served()?, "time,level\n4,1");
    Ok(())
}

#[test]
fn the_file_of_settings_takes_lists_of_patterns() -> Result<()> {
    let station = Station::new()?;
    let settings = "watch_logs = ['daily.txt', 'weekly.txt']\nwatch_overwritten = '*.txt'\n";
    fs::write(station.gateway().dir().join("config.toml"), settings)?;
    station.watch(&[])?;
    for text in ["1\n", "2\n"] {
        for name in ["daily.txt", "weekly.txt", "state.txt"] {
            station.write(name, text)?;
            station.wait_to_read(name, text)?;
        }
    }
    let new = ["daily.txt", "weekly.txt", "state.txt"].map(|name| (name, "2\n"));
    station.assert_lists(&[&new[..], &[("daily.txt~", "1\n"), ("weekly.txt~", "1\n")]].concat());
    Ok(())
}
