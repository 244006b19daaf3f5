//! `rows` gives each dated row once, whatever its logger did with its files. crates/table tests the table itself.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use crate::field::*;
use crate::pins::succeed;
use crate::retractions::rows;
use crate::station::Station;

const HEADER: &str = "time,number,level\n";

/// A command that is killed when its test ends.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

fn number_in(line: &str) -> u32 {
    line.split(',').nth(3).unwrap().parse().unwrap()
}

/// The exit code of `rows`, the number of each row, and what it said.
fn numbers(laptop: &Node, args: &[&str]) -> Result<(i32, Vec<u32>, String)> {
    let got = attempt(laptop, &[&["rows"], args].concat())?;
    let numbers = String::from_utf8_lossy(&got.stdout).lines().skip(1).map(number_in).collect();
    Ok((got.status.code().unwrap(), numbers, String::from_utf8_lossy(&got.stderr).into_owned()))
}

fn plainly(numbers: std::ops::Range<u32>) -> (i32, Vec<u32>, String) {
    (0, numbers.collect(), String::new())
}

impl Station {
    fn replace(&self, name: &str, numbers: std::ops::Range<u32>) -> Result<()> {
        let text = HEADER.to_owned() + &rows(numbers);
        fs::write(self.logger.join(".new"), &text)?;
        fs::rename(self.logger.join(".new"), self.logger.join(name))?;
        wait_until("the new file", || {
            self.gateway().sync()?;
            Ok(attempt(self.analyst(), &["get", "--stale", &format!("gateway-0/{name}")])?.stdout
                == text.as_bytes())
        })
    }
}

#[test]
fn overwritten_trimmed_copied_and_renamed_logs_give_each_row_once_to_a_query_and_to_a_follower() -> Result<()>
{
    let station = Station::new()?;
    station.watch(&[])?;
    station.replace("level.csv", 0..10)?;
    let mut follow = station.analyst().plain_command(["rows", "*/level*", "--follow"]);
    let mut follower = Running(follow.stdout(Stdio::piped()).spawn()?);
    let mut followed =
        BufReader::new(follower.0.stdout.take().unwrap()).lines().skip(1).map(|it| number_in(&it.unwrap()));
    assert!(followed.by_ref().take(10).eq(0..10));
    station.replace("level.csv", 10..20)?;
    station.log("level.csv", &rows(20..30))?;
    station.replace("level.csv", 25..40)?;
    station.replace("level-copy.csv", 5..35)?;
    fs::rename(station.logger.join("level.csv"), station.logger.join("old.csv"))?;
    station.log("old.csv", &rows(40..45))?;
    station.replace("level.csv", 45..50)?;

    assert_eq!(numbers(station.analyst(), &["*/level*"])?, plainly(0..50));
    let period = ["*/level*", "--since", "2027-01-04T00:12", "--until", "2027-01-04 00:47"];
    assert_eq!(numbers(station.analyst(), &period)?, plainly(12..47));
    assert_eq!(
        numbers(station.analyst(), &["*/level*", "--last", "2", "--columns", "number"])?,
        plainly(48..50)
    );
    let mut later = Vec::from_iter(followed.take(40));
    later.sort_unstable();
    assert!(later.into_iter().eq(10..50));
    Ok(())
}

#[test]
fn retracted_rows_are_left_out_of_a_copy_under_any_name_until_that_is_settled() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    station.replace("level.csv", 0..10)?;
    let wrong = station.versions("level.csv")?.remove(0).id;
    station.log("level.csv", &rows(10..20))?;
    station.replace("copy.csv", 5..25)?;
    succeed(station.analyst(), &["retract", &wrong, "--sync-timeout=10m"])?;

    // The header was in the retracted part.
    assert_eq!(numbers(station.analyst(), &["*/level*", "--columns", "number"])?.1, Vec::from_iter(10..20));
    let (code, numbers_left, said) = numbers(station.analyst(), &["*/copy*"])?;
    assert!(
        code == UNHEALTHY && numbers_left.into_iter().eq(10..25) && said.contains("equals a retracted one"),
        "{said}"
    );
    succeed(station.analyst(), &["settle", &wrong])?;
    assert_eq!(numbers(station.analyst(), &["*/copy*"])?, plainly(5..25));
    Ok(())
}

#[test]
fn a_guest_has_the_rows_of_its_stations_and_a_pinned_laptop_has_them_with_no_link() -> Result<()> {
    let mut mesh = mesh()?;
    for numbers in [0..10, 5..15] {
        mesh["gateway-0"].put_replicated("level.csv", (HEADER.to_owned() + &rows(numbers)).as_bytes())?;
    }
    mesh["analyst-0"].put_replicated("level.csv", (HEADER.to_owned() + &rows(0..1)).as_bytes())?;
    let guest = mesh.add(Role::Guest);
    mesh.admit_with(&mesh["analyst-0"], std::slice::from_ref(&guest), &["--stations", "gateway-0"])?;
    mesh["analyst-0"].sync()?;
    assert_eq!(numbers(&guest, &["*/level*"])?, plainly(0..15));
    let code_of_get =
        exit_code(&guest, &["get", "-r", "analyst-0/", "-o", &mesh.root().join("copy").to_string_lossy()])?;
    assert!(code_of_get != 0 && numbers(&guest, &["analyst-0/"])?.0 == code_of_get);

    let laptop = &mesh["analyst-0"];
    succeed(laptop, &["pin", "gateway-0/"])?;
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    assert_eq!(numbers(laptop, &["gateway-0/"])?.0, UNHEALTHY);
    let (code, at_hand, said) = numbers(laptop, &["gateway-0/", "--stale", "--no-wait"])?;
    assert!(code == 0 && at_hand.into_iter().eq(0..15) && !said.is_empty(), "{said}");
    Ok(())
}

#[test]
fn what_is_left_out_is_named_and_a_failure_leaves_the_last_output_as_it_was() -> Result<()> {
    let mesh = mesh()?;
    let (laptop, gateway, output) = (&mesh["analyst-0"], &mesh["gateway-0"], mesh.root().join("table.csv"));
    gateway.put_replicated(
        "level.csv",
        format!("{HEADER}{}watchdog\n{}", rows(0..2), rows(2..4).trim_end()).as_bytes(),
    )?;
    gateway.put_replicated("level.jpg", b"\xff\xd8\xff")?;
    gateway.put_replicated("vague.csv", b"time,number\n03/04/2027,1\n")?;
    let (code, kept, said) = numbers(laptop, &["gateway-0/level"])?;
    assert_eq!((code, kept), (UNHEALTHY, vec![0, 1, 2]));
    assert!(
        ["Line 4 of gateway-0/level.csv", "watchdog", "--unended", "level.jpg"]
            .iter()
            .all(|it| said.contains(it)),
        "{said}"
    );
    let (code, kept, _) = numbers(laptop, &["gateway-0/level", "--stale", "--unended"])?;
    assert_eq!((code, kept), (0, vec![0, 1, 2, 3]));
    assert_eq!(numbers(laptop, &["gateway-0/level", "--skipped"])?.1, [1, 4, 6]);

    fs::write(&output, "the last")?;
    let to_file = ["gateway-0/vague", "-o", output.to_str().unwrap()];
    let (code, _, said) = numbers(laptop, &[&to_file[..], &["--columns=Level"]].concat())?;
    assert!(code == 1 && said.contains("no column") && fs::read(&output)? == b"the last", "{said}");
    let (code, kept, said) = numbers(laptop, &["gateway-0/vague"])?;
    assert!(code == UNHEALTHY && kept.is_empty() && said.contains("--dates"), "{said}");
    assert_eq!(numbers(laptop, &[&to_file[..], &["--dates", "dmy"]].concat())?, plainly(0..0));
    assert_eq!(fs::read_to_string(&output)?, "station,time,file,number\ngateway-0,2027-04-03,vague.csv,1\n");
    for (args, code) in
        [(&["nobody/"][..], 1), (&["*/level*", "--columns=Level"], 1), (&["*/", "-o", "a.xlsx"], 2)]
    {
        assert_eq!(numbers(laptop, args)?.0, code, "{args:?}");
    }
    Ok(())
}
