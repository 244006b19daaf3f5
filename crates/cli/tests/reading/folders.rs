//! Choosing files by name and by time, and keeping a plain folder current.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};

use blindmesh_lab::harness::{Fleet, Node, files_under, wait_until};
use serde_json::Value;

use crate::{Result, mesh};

fn lines(node: &Node, args: &[&str]) -> Result<Vec<Value>> {
    let mut lines = Vec::new();
    node.each_line(args, |line| lines.push(line))?;
    Ok(lines)
}

fn names(node: &Node, args: &[&str]) -> Result<Vec<String>> {
    let lines = lines(node, &[&["ls", "--names"], args].concat())?;
    Ok(lines.iter().map(|line| line["name"].as_str().unwrap().to_owned()).collect())
}

/// Each file that `get -r` wrote, and how many of its bytes it fetched.
fn mirror(node: &Node, out: &Path) -> Result<Vec<String>> {
    let lines = lines(node, &["get", "-r", "", "-o", out.to_str().unwrap()])?;
    Ok(lines.iter().map(|line| format!("{} {}", line["name"].as_str().unwrap(), line["fetched"])).collect())
}

/// Has `gateway-0` watch a file, and returns a way to add rows to it and wait until they are replicated.
fn logger(fleet: &Fleet) -> Result<impl FnMut(&str) -> Result> {
    let (gateway, folder) = (&fleet["gateway-0"], fleet.root().join("logger"));
    fs::create_dir(&folder)?;
    gateway.stop();
    gateway.add_flags([
        "--watch",
        folder.to_str().unwrap(),
        "--watch-interval",
        "5ms",
        "--watch-gather-for",
        "0s",
    ]);
    gateway.start()?;
    let (mut file, mut all) = (fs::File::create(folder.join("level.csv"))?, String::new());
    Ok(move |rows: &str| {
        file.write_all(rows.as_bytes())?;
        all += rows;
        let analyst = &fleet["analyst-0"];
        Ok(wait_until("the rows", || {
            Ok(analyst.get("gateway-0/level.csv").is_ok_and(|read| read == all.as_bytes()))
        })?)
    })
}

#[test]
fn names_are_chosen_by_prefix_glob_and_time() -> Result {
    let fleet = mesh(2, 3, 1)?;
    let analyst = &fleet["analyst-0"];
    for name in ["2026/12.csv", "2027/01.csv", "2027/01.csv", "2027/01.jpg"] {
        fleet["gateway-0"].put_replicated(name, name.as_bytes())?;
    }
    fleet["gateway-1"].put_replicated("2027/01.csv", b"1.42")?;
    assert_eq!(names(analyst, &["gateway-0/2027"])?, ["gateway-0/2027/01.csv", "gateway-0/2027/01.jpg"]);
    assert_eq!(names(analyst, &["*/2027/*.csv"])?, ["gateway-0/2027/01.csv", "gateway-1/2027/01.csv"]);
    assert_eq!(lines(analyst, &["ls", "**/01.csv"])?.len(), 3);
    assert_eq!(lines(analyst, &["ls", "--versions", "gateway-[0]/*/01.csv"])?.len(), 2);

    let last_ns = lines(analyst, &["ls", "--names", "gateway-1/"])?[0]["time_ns"].as_u64().unwrap();
    let last =
        humantime::format_rfc3339_nanos(SystemTime::UNIX_EPOCH + Duration::from_nanos(last_ns)).to_string();
    assert_eq!(names(analyst, &["--since", &last])?, ["gateway-1/2027/01.csv"]);
    assert_eq!(names(analyst, &["--since", "1h", "--until", &last])?.len(), 3);
    assert_eq!(names(analyst, &["--until", "1h"])?, [""; 0]);

    let out = fleet.root().join("out");
    lines(analyst, &["get", "-r", "*/2027/*.csv", "--until", &last, "-o", out.to_str().unwrap()])?;
    assert_eq!(files_under(&out), [out.join("gateway-0/2027/01.csv")]);
    Ok(())
}

#[test]
fn a_bad_pattern_date_or_version_is_explained_and_writes_nothing() -> Result {
    let fleet = mesh(1, 3, 1)?;
    fleet["gateway-0"].put_replicated("level", b"1.42")?;
    let (out, unknown) = (fleet.root().join("out"), "0".repeat(64));
    let mistakes: [(&[&str], _, _); 6] = [
        (&["-r", "gateway-[0/"], 2, "not a valid pattern"),
        (&["-r", "", "--since", "2027-02-30"], 2, "expected a day"),
        (&["-r", "", "--since", "1d", "--until", "2d"], 2, "before --until"),
        (&["-r", "*/rain"], 1, "no name matches"),
        (&["gateway-0/level", "--version", "abc"], 2, "--version"),
        (&["gateway-0/level", "--version", &unknown], 1, "not found"),
    ];
    for (args, code, words) in mistakes {
        let output = fleet["analyst-0"].plain_command(["get", "-o"]).arg(&out).args(args).output()?;
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(words) && !out.exists(), "{output:?}");
    }
    Ok(())
}

#[test]
fn a_folder_is_sent_only_what_has_changed_and_keeps_the_times() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (gateway, analyst, out) = (&fleet["gateway-0"], &fleet["analyst-0"], fleet.root().join("out"));
    let (mut log, read) = (logger(&fleet)?, |name| fs::read_to_string(out.join("gateway-0").join(name)));
    log("a,1\n")?;
    gateway.put_replicated("notes", b"dry")?;
    assert_eq!(mirror(analyst, &out)?, ["gateway-0/level.csv 4", "gateway-0/notes 3"]);
    assert_eq!(mirror(analyst, &out)?, [""; 0]);
    let saved_ns = lines(analyst, &["ls", "gateway-0/notes"])?[0]["time_ns"].as_u64().unwrap();
    let modified =
        out.join("gateway-0/notes").metadata()?.modified()?.duration_since(SystemTime::UNIX_EPOCH)?;
    assert_eq!(modified.as_millis(), u128::from(saved_ns / 1_000_000));

    log("b,22\n")?;
    gateway.put_replicated("notes", b"wet")?;
    assert_eq!(mirror(analyst, &out)?, ["gateway-0/level.csv 5", "gateway-0/notes 3"]);
    assert_eq!((read("level.csv")?, read("notes")?), ("a,1\nb,22\n".into(), "wet".into()));

    // A copy that was edited is no start to add rows to, even at its old length.
    fs::write(out.join("gateway-0/level.csv"), "A,1\nB,22\n")?;
    log("c,3\n")?;
    assert_eq!(mirror(analyst, &out)?, ["gateway-0/level.csv 13"]);
    assert_eq!(read("level.csv")?, "a,1\nb,22\nc,3\n");
    Ok(())
}

#[test]
fn a_folder_that_follows_gets_new_rows_and_new_files_across_an_outage() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (mut log, out) = (logger(&fleet)?, fleet.root().join("out"));
    let mut command = fleet["analyst-0"].plain_command(["get", "-r", "gateway-0/", "--follow", "-o"]);
    let mut follower = command.arg(&out).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let has = |name: &str, text: &str| {
        wait_until(name, || {
            Ok(fs::read_to_string(out.join("gateway-0").join(name)).is_ok_and(|it| it == text))
        })
    };
    log("a,1\n")?;
    has("level.csv", "a,1\n")?;
    let archives = ["archive-0", "archive-1", "archive-2"].map(|name| &fleet[name]);
    archives.iter().for_each(|archive| archive.kill());
    fleet["analyst-0"].wait_for("the outage", |status| status.holders.live == 0)?;
    archives.iter().try_for_each(|archive| archive.start())?;
    log("b,2\n")?;
    fleet["gateway-0"].put("notes", b"wet")?;
    has("level.csv", "a,1\nb,2\n").and(has("notes", "wet"))?;
    follower.kill()?;
    Ok(follower.wait().map(drop)?)
}

#[test]
fn a_folder_taken_for_a_file_an_unknown_station_and_a_pin_with_wildcards_are_explained() -> Result {
    let fleet = mesh(1, 3, 1)?;
    fleet["gateway-0"].put_replicated("2027/level[1]", b"1.42")?;
    let cases: [(&[&str], _, _); 8] = [
        (&["get", "gateway-0/2027"], 1, "get -r"),
        (&["get", "gateway-0/"], 1, "get -r"),
        (&["get", "gateway-9/level"], 1, "no station"),
        (&["ls", "gateway-9/"], 0, "No station is known as gateway-9"),
        (&["ls", "gauge-*/2027/"], 0, "No station"),
        (&["pin", "gateway*/2027/"], 1, "no wildcards"),
        (&["pin", "gateway-0/2072/"], 0, "nothing is kept so far"),
        (&["pin", "gateway-0/2027/level["], 0, "thief"),
    ];
    for (args, code, words) in cases {
        let output = fleet["analyst-0"].plain_command(args).output()?;
        assert_eq!(output.status.code(), Some(code), "{output:?}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(words), "{output:?}");
    }
    assert_eq!(fleet["analyst-0"].plain_command(["ls", "gateway-0/2072/"]).output()?.stderr, b"");
    Ok(())
}

#[test]
fn a_listing_tells_of_each_hidden_name_and_hides_no_folder_behind_one() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (gateway, analyst) = (&fleet["gateway-0"], &fleet["analyst-0"]);
    gateway.put_many(
        &["--wait"],
        ["a/1", "a/2", "b/1", "b/2", "c", "d"].map(|name| (name.to_owned(), name)),
        drop,
    )?;
    analyst.output(analyst.command([
        "retract",
        "gateway-0/a/1",
        "gateway-0/b/1",
        "gateway-0/b/2",
        "gateway-0/c",
    ]))?;
    let output = analyst.plain_command(["ls", "--shallow", "gateway-0/"]).output()?;
    let names = |text: &[u8]| -> Vec<String> {
        let text = String::from_utf8_lossy(text);
        text.split_whitespace()
            .filter_map(|word| word.strip_prefix("gateway-0/"))
            .map(str::to_owned)
            .collect()
    };
    assert_eq!(names(&output.stdout), ["a/", "d"]);
    assert_eq!(names(&output.stderr), ["b/1", "c"]);
    Ok(())
}

#[test]
fn a_name_that_is_also_a_folder_or_is_too_long_for_a_disk_is_copied_under_another_spelling() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (analyst, out) = (&fleet["analyst-0"], fleet.root().join("out"));
    let names = ["data".to_owned(), "data/01.csv".to_owned(), "水".repeat(86) + ".csv"];
    fleet["gateway-0"].put_many(&["--wait"], names.map(|name| (name, "1.42")), drop)?;
    let first = analyst.plain_command(["get", "-r", "gateway-0/", "-o"]).arg(&out).output()?;
    let remarks = String::from_utf8_lossy(&first.stderr).matches("was written as").count();
    assert!(first.status.success() && remarks == 2 && files_under(&out).len() == 3, "{first:?}");
    assert_eq!(mirror(analyst, &out)?, [""; 0]);
    Ok(())
}

#[test]
fn a_copy_on_a_disk_with_no_attributes_is_not_known_by_its_size_and_time_alone() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (analyst, out) = (&fleet["analyst-0"], fleet.root().join("out"));
    fleet["gateway-0"].put_replicated("level", b"1.42")?;
    fs::create_dir(&out)?;
    if !Command::new("mount").args(["-t", "ramfs", "ramfs"]).arg(&out).status()?.success() {
        blindmesh_links::skip_test("a ramfs cannot be mounted");
        return Ok(());
    }
    let runs = || -> Result<_> {
        let (copy, before) = (out.join("gateway-0/level"), [mirror(analyst, &out)?, mirror(analyst, &out)?]);
        let other = out.join("other");
        fs::write(&other, "9.99")?;
        fs::File::open(&other)?.set_modified(copy.metadata()?.modified()?)?;
        fs::rename(other, copy)?;
        Ok((before.map(|files| files.len()), mirror(analyst, &out)?.len()))
    };
    let written = runs();
    Command::new("umount").arg(&out).status()?;
    assert_eq!(written?, ([1, 0], 1));
    Ok(())
}
