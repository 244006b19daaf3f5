//! `get -r` never loses rows, or keeps a thief's, without naming the file.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::SystemTime;

use crate::field::*;
use crate::pins::{succeed, with_no_link};
use crate::station::Station;
use crate::whole::rescue;

/// Brings a folder up to date, and returns what it printed and what it warned of.
fn mirror(analyst: &Node, folder: &Path, flags: &[&str]) -> Result<(String, String)> {
    let output = analyst.plain_command(["get", "-r", "gateway-0/", "-o"]).arg(folder).args(flags).output()?;
    assert!(output.status.success(), "{output:?}");
    Ok((String::from_utf8_lossy(&output.stdout).into(), String::from_utf8_lossy(&output.stderr).into()))
}

fn has_line(said: &str, name: &str, what: &str) -> bool {
    said.lines().any(|line| line.contains(name) && line.contains(what))
}

#[test]
fn each_copy_with_a_thiefs_data_is_named_and_moved_aside_and_no_other_is() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let (plain, recent) = (mesh.root().join("plain"), mesh.root().join("recent"));
    gateway.put_replicated("rain", b"honest")?;
    let last_good = gateway.put_replicated("level", b"honest")?.id.to_string();
    let theft = humantime::format_rfc3339_nanos(SystemTime::now()).to_string();
    gateway.put_replicated("level", b"forged")?;
    gateway.put_replicated("extra", b"forged")?;
    assert_eq!(mirror(analyst, &plain, &[])?.1, "");
    assert_eq!(mirror(analyst, &recent, &["--since", &theft])?.1, "");
    gateway.put_replicated("rain", b"forged")?;
    analyst.remove("gateway-0", &["--trust-through", &last_good])?;

    let refused = attempt(analyst, &["get", "-r", "gateway-0/", "-o", plain.to_str().unwrap()])?;
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(
        refused.status.code() == Some(UNHEALTHY) && has_line(&said, "gateway-0/level", "suspect"),
        "{said}"
    );
    let assert_moved_aside = |folder: &Path, said: &str| -> Result<()> {
        for name in ["gateway-0/level", "gateway-0/extra"] {
            assert!(has_line(said, name, "was moved to .suspect/") && !folder.join(name).exists(), "{said}");
        }
        let kept = files_under(&folder.join(".suspect")).into_iter().map(fs::read);
        assert_eq!(kept.collect::<Result<Vec<_>, _>>()?, [b"forged"; 2]);
        Ok(())
    };
    assert_moved_aside(&plain, &said)?;
    assert_eq!(fs::read(plain.join("gateway-0/rain"))?, b"honest");

    let (_, warned) = mirror(analyst, &plain, &["--stale"])?;
    assert_eq!(fs::read(plain.join("gateway-0/level"))?, b"honest");
    assert!(has_line(&warned, "gateway-0/level", "suspect"), "{warned}");
    assert!(!plain.join("gateway-0/extra").exists());

    assert_moved_aside(&recent, &mirror(analyst, &recent, &["--since", &theft, "--stale"])?.1)?;
    Ok(())
}

#[test]
fn a_copy_that_is_current_is_no_success_once_its_file_has_a_conflict() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst, folder) = (&mesh["gateway-0"], &mesh["analyst-0"], mesh.root().join("copy"));
    gateway.put_replicated("level", b"first card")?;
    gateway.wipe()?;
    gateway.put_replicated("level", b"second card")?;
    gateway.put_replicated("rain", b"0.2")?;
    let get = ["get", "-r", "gateway-0/", "-o", folder.to_str().unwrap()];
    assert_eq!(exit_code(analyst, &get)?, UNHEALTHY);
    assert_eq!(files_under(&folder), [folder.join("gateway-0/rain")]);

    mirror(analyst, &folder, &["--stale"])?;
    assert_eq!(fs::read(folder.join("gateway-0/level"))?, b"second card");
    for refused in [&get[..], &["ls", "gateway-0/"], &["ls", "--exact", "gateway-0/level"]] {
        assert_eq!(exit_code(analyst, refused)?, UNHEALTHY, "{refused:?}");
    }
    for answered in [["ls", "--versions", "gateway-0/"], ["ls", "--names", "gateway-0/rain"]] {
        assert_eq!(exit_code(analyst, &answered)?, 0, "{answered:?}");
    }
    Ok(())
}

#[test]
fn a_watched_file_that_is_overwritten_is_named_and_one_that_grows_is_not() -> Result<()> {
    let station = Station::new()?;
    let folder = station.mesh.root().join("copy");
    station.watch(&["--watch-overwritten", "level.csv"])?;
    for (rows, all) in [("1,old\n", "1,old\n"), ("2,old\n", "1,old\n2,old\n")] {
        station.log("level.csv", rows)?;
        station.wait_to_read("level.csv", all)?;
        assert_eq!(mirror(station.analyst(), &folder, &[])?.1, "");
    }
    // It is longer than the copy, so its size does not show that rows are gone.
    let afresh = "3,from the new logger\n";
    fs::remove_file(station.logger.join("level.csv"))?;
    station.log("level.csv", afresh)?;
    station.wait_to_read("level.csv", afresh)?;
    let (_, warned) = mirror(station.analyst(), &folder, &[])?;
    assert!(has_line(&warned, "gateway-0/level.csv", "replaced"), "{warned}");
    assert_eq!(mirror(station.analyst(), &folder, &[])?.1, "");
    Ok(())
}

/// Each copy's path and inode, by its text.
type Copies = BTreeMap<String, (PathBuf, u64)>;

/// Brings a folder up to date with no warning. Gives how many bytes that fetched, and the copies.
fn update(station: &Station, folder: &Path) -> Result<(u64, Copies)> {
    let (printed, warned) = mirror(station.analyst(), folder, &["--json"])?;
    assert_eq!(warned, "");
    let lines = printed.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let mut copies = BTreeMap::new();
    for path in files_under(folder) {
        let name = path.strip_prefix(folder.join("gateway-0")).unwrap().to_owned();
        assert!(copies.insert(fs::read_to_string(&path)?, (name, fs::metadata(&path)?.ino())).is_none());
    }
    Ok((lines.map(|line| line["fetched"].as_u64().unwrap()).sum(), copies))
}

#[test]
fn a_copy_follows_its_file_through_rotations_and_aside_and_is_never_fetched_again() -> Result<()> {
    let station = Station::new()?;
    let (folder, mut inodes) = (station.mesh.root().join("copy"), BTreeMap::new());
    station.watch(&[])?;
    for day in 0..5 {
        for (old, new) in [("level.1.csv", "level.2.csv"), ("level.csv", "level.1.csv")] {
            if station.logger.join(old).exists() {
                fs::rename(station.logger.join(old), station.logger.join(new))?;
            }
        }
        ["1\n", "2\n"].iter().try_for_each(|row| station.log("level.csv", &format!("{day},{row}")))?;
        let rows = format!("{day},1\n{day},2\n");
        station.wait_to_read("level.csv", &rows)?;
        let (fetched, copies) = update(&station, &folder)?;
        inodes.insert(rows.clone(), copies[&rows].1);
        assert_eq!(fetched, rows.len() as u64);
        assert_eq!(BTreeMap::from_iter(copies.into_iter().map(|(text, (_, inode))| (text, inode))), inodes);
    }
    Ok(())
}

#[test]
fn a_copy_that_was_moved_goes_on_growing_and_its_old_name_says_where_it_is() -> Result<()> {
    let station = Station::new()?;
    let folder = station.mesh.root().join("copy");
    ["incoming", "done"].iter().try_for_each(|name| fs::create_dir(station.logger.join(name)))?;
    station.watch(&[])?;
    station.log("incoming/4.csv", "1,1.42\n")?;
    station.wait_to_read("incoming/4.csv", "1,1.42\n")?;
    let inode = update(&station, &folder)?.1["1,1.42\n"].1;
    let users_own = folder.join("gateway-0/incoming/notes.txt");
    fs::write(&users_own, "mine")?;

    fs::rename(station.logger.join("incoming/4.csv"), station.logger.join("done/4.csv"))?;
    station.wait_to_read("done/4.csv", "1,1.42\n")?;
    assert_eq!(update(&station, &folder)?.0, 0);
    station.log("done/4.csv", "2,1.43\n")?;
    station.wait_to_read("done/4.csv", "1,1.42\n2,1.43\n")?;
    let (fetched, copies) = update(&station, &folder)?;
    assert_eq!((fetched, copies.len(), users_own.exists()), (7, 2, true));
    assert_eq!(copies["1,1.42\n2,1.43\n"], ("done/4.csv".into(), inode));

    let old = attempt(station.analyst(), &["get", "gateway-0/incoming/4.csv"])?;
    let said = String::from_utf8_lossy(&old.stderr);
    assert!(
        !old.status.success() && has_line(&said, "not found", "moved it to gateway-0/done/4.csv"),
        "{said}"
    );
    Ok(())
}

#[test]
fn a_copy_whose_file_was_moved_while_the_gateway_was_wiped_stays_and_is_named_beside_that() -> Result<()> {
    for first in crate::superseded::rows_that_cannot_recur(1).into_iter().chain(["1,1.42\n".to_owned()]) {
        let (station, folder) = rotated_across_a_wipe(&first, "2,1.43\n")?;
        let (_, warned) = mirror(station.analyst(), &folder, &[])?;
        assert!(warned.lines().count() == 1 && has_line(&warned, "level.csv", "january.csv"), "{warned}");
        assert_eq!(fs::read_to_string(folder.join("gateway-0/level.csv"))?, first);
        assert_eq!(fs::read_to_string(folder.join("gateway-0/january.csv"))?, first + "2,1.43\n");
    }
    Ok(())
}

/// A station, and a folder with a copy of its log from before that gained its `last` rows and was renamed.
fn rotated_across_a_wipe(first: &str, last: &str) -> Result<(Station, std::path::PathBuf)> {
    let (station, all) = (Station::new()?, [first, last].concat());
    let folder = station.mesh.root().join("copy");
    station.watch(&[])?;
    station.log("level.csv", first)?;
    station.wait_to_read("level.csv", first)?;
    update(&station, &folder)?;
    station.sync_and_kill()?;
    station.gateway().wipe()?;
    fs::write(station.logger.join("level.csv"), &all)?;
    fs::rename(station.logger.join("level.csv"), station.logger.join("january.csv"))?;
    station.watch(&[])?;
    station.wait_to_read("january.csv", &all)?;
    Ok((station, folder))
}

#[test]
fn a_log_that_is_aside_is_pinned_rescued_and_retracted_by_its_own_name() -> Result<()> {
    let station = Station::new()?;
    let analyst = station.analyst();
    station.watch(&[])?;
    ["1,old\n", "2,old\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    fs::write(station.logger.join("level.csv"), "3,new\n")?;
    station.wait_to_list(&[("level.csv", "3,new\n"), ("level.csv~", "1,old\n2,old\n")])?;
    let mut names = Vec::new();
    analyst.each_line(&["ls", "--names", "gateway-0/*.csv"], |line: serde_json::Value| {
        names.push(line["name"].as_str().unwrap().to_owned());
    })?;
    let [_, aside] = &names[..] else { panic!("a pattern finds {names:?}") };
    let own_name = aside.trim_start_matches("gateway-0/");
    let [version] = &station.versions(own_name)?[..] else { panic!("it has one version") };
    assert_eq!(attempt(analyst, &["get", aside, "--version", &version.id])?.stdout, b"1,old\n2,old\n");

    let (code, files, said) = rescue(&station.mesh, &[])?;
    assert_eq!((code, files.len(), files[own_name].as_str()), (0, 2, "1,old\n2,old\n"), "{said}");

    succeed(analyst, &["retract", aside])?;
    assert_eq!(rescue_names(&station)?, ["level.csv"]);
    succeed(analyst, &["retract", "--undo", aside])?;
    succeed(analyst, &["pin", aside])?;
    assert_eq!(with_no_link(&station.mesh, analyst, aside).as_deref(), Some(&b"1,old\n2,old\n"[..]));
    Ok(())
}

fn rescue_names(station: &Station) -> Result<Vec<String>> {
    station.mesh["archive-0"].sync()?;
    Ok(rescue(&station.mesh, &[])?.1.into_keys().collect())
}

#[test]
fn a_copy_grows_on_a_share_that_has_no_fsync() -> Result<()> {
    let station = Station::new()?;
    let folder = station.mesh.root().join("copy");
    station.watch(&[])?;
    station.log("level.csv", "1,1.42\n")?;
    station.wait_to_read("level.csv", "1,1.42\n")?;
    mirror(station.analyst(), &folder, &[])?;
    station.log("level.csv", "2,1.43\n")?;
    station.wait_to_read("level.csv", "1,1.42\n2,1.43\n")?;

    let (copy, mut strace) = (folder.join("gateway-0/level.csv"), Command::new("strace"));
    strace
        .args(["-o", "/dev/null", "-e", "inject=fsync,fdatasync:error=EINVAL", "-P"])
        .arg(&copy)
        .arg(BINARY);
    strace.arg("--dir").arg(station.analyst().dir()).args(["get", "-r", "gateway-0/", "-o"]).arg(&folder);
    let run = strace.output()?;
    if run.stderr.starts_with(b"strace:") {
        blindmesh_links::skip_test("strace cannot trace here");
        return Ok(());
    }
    assert!(run.status.success() && fs::read(&copy)? == b"1,1.42\n2,1.43\n", "{run:?}");
    Ok(())
}

#[test]
fn rows_that_have_not_reached_the_disk_do_not_make_a_copy_current() -> Result<()> {
    let station = Station::new()?;
    let folder = station.mesh.root().join("copy");
    station.watch(&[])?;
    station.log("level.csv", "1,1.42\n")?;
    station.wait_to_read("level.csv", "1,1.42\n")?;
    mirror(station.analyst(), &folder, &[])?;
    station.log("level.csv", "2,1.43\n")?;
    station.wait_to_read("level.csv", "1,1.42\n2,1.43\n")?;

    let (copy, mut strace) = (folder.join("gateway-0/level.csv"), Command::new("strace"));
    strace.args(["-fo", "/dev/null", "-e", "inject=fsync,fdatasync:error=EIO", "-P"]).arg(&copy).arg(BINARY);
    strace.arg("--dir").arg(station.analyst().dir()).args(["get", "-r", "gateway-0/", "-o"]).arg(&folder);
    let refused = strace.output()?;
    if refused.stderr.starts_with(b"strace:") {
        blindmesh_links::skip_test("strace cannot trace here");
        return Ok(());
    }
    assert!(!refused.status.success() && fs::read(&copy)? == b"1,1.42\n", "{refused:?}");
    mirror(station.analyst(), &folder, &[])?;
    assert_eq!(fs::read(&copy)?, b"1,1.42\n2,1.43\n");
    Ok(())
}

#[test]
fn a_copy_follows_its_file_out_of_a_pattern_and_back_and_into_a_folder_of_its_own_name() -> Result<()> {
    let station = Station::new()?;
    let folder = station.mesh.root().join("copy");
    let move_and_mirror = |from: &str, to: &str| {
        let (hidden, path) = (station.logger.join(".moving"), station.logger.join(to));
        station.gateway().stop();
        fs::rename(station.logger.join(from), &hidden)?;
        fs::create_dir_all(path.parent().unwrap())?;
        fs::rename(hidden, path)?;
        station.watch(&[])?;
        station.wait_to_read(to, "1,1.42\n")?;
        attempt(station.analyst(), &["get", "-r", "gateway-0/*.csv", "-o", folder.to_str().unwrap()])?;
        Result::<_>::Ok(files_under(&folder))
    };
    station.watch(&[])?;
    station.log("new", "1,1.42\n")?;
    for (from, to, copy) in [
        ("new", "a.csv", "a.csv"),
        ("a.csv", "a.busy", "a.csv"),
        ("a.busy", "b.csv", "b.csv"),
        ("b.csv", "b.csv/1", "b.csv/1"),
    ] {
        assert_eq!(move_and_mirror(from, to)?, [folder.join("gateway-0").join(copy)]);
    }
    Ok(())
}

#[test]
fn a_log_stays_listed_though_a_wiped_gateway_takes_its_copy_for_a_file_that_is_overwritten() -> Result<()> {
    let station = Station::new()?;
    station.watch(&[])?;
    ["1,old\n", "2,old\n"].iter().try_for_each(|row| station.log("level.csv", row))?;
    station.sync_and_kill()?;
    station.gateway().wipe()?;
    station.gateway().sync()?;
    station.watch(&[])?;
    wait_until("the file to be saved again", || {
        Ok(station.gateway().sync().and(station.versions("level.csv"))?.len() > 1)
    })?;
    fs::write(station.logger.join(".next"), "3,new\n")?;
    fs::rename(station.logger.join(".next"), station.logger.join("level.csv"))?;
    // The one warning is of the guess that hid the copy.
    station.wait_to_list_with_a_guess(
        &[("level.csv", "3,new\n"), ("level.csv~", "1,old\n2,old\n")],
        "level.csv",
    )?;
    let said =
        String::from_utf8_lossy(&attempt(station.analyst(), &["ls", "gateway-0/"])?.stderr).into_owned();
    assert!(said.contains("gateway-0/level.csv") && said.contains("watch-overwritten"), "{said}");
    let id = said.split("settle ").nth(1).and_then(|rest| rest.get(..64)).expect("it says what to settle");
    assert!(attempt(station.analyst(), &["settle", id])?.status.success());
    assert_eq!(station.wait_to_list(&[("level.csv", "3,new\n"), ("level.csv~", "1,old\n2,old\n")])?, 0);
    Ok(())
}
