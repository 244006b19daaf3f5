//! `get -r` never loses rows, or keeps a thief's, without naming the file.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

use crate::field::*;
use crate::station::Station;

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
fn a_copy_that_goes_back_to_before_a_theft_is_named_and_so_is_each_that_stays_forged() -> Result<()> {
    let mesh = mesh()?;
    let (gateway, analyst) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let (plain, recent) = (mesh.root().join("plain"), mesh.root().join("recent"));
    let last_good = gateway.put_replicated("level", b"honest")?.id.to_string();
    let theft = humantime::format_rfc3339_nanos(SystemTime::now()).to_string();
    gateway.put_replicated("level", b"forged")?;
    gateway.put_replicated("extra", b"forged")?;
    assert_eq!(mirror(analyst, &plain, &[])?.1, "");
    assert_eq!(mirror(analyst, &recent, &["--since", &theft])?.1, "");
    analyst.remove("gateway-0", &["--trust-through", &last_good])?;

    let refused = attempt(analyst, &["get", "-r", "gateway-0/", "-o", plain.to_str().unwrap()])?;
    let said = String::from_utf8_lossy(&refused.stderr);
    assert!(
        refused.status.code() == Some(UNHEALTHY) && has_line(&said, "gateway-0/level", "suspect"),
        "{said}"
    );
    assert!(has_line(&said, "plain/gateway-0/extra", "left as it is"), "{said}");

    let (printed, warned) = mirror(analyst, &plain, &["--stale"])?;
    assert_eq!(fs::read(plain.join("gateway-0/level"))?, b"honest");
    assert!(has_line(&printed, "gateway-0/level", "Replaced"), "{printed}");
    assert!(has_line(&warned, "gateway-0/level", "suspect"), "{warned}");
    assert!(has_line(&warned, "plain/gateway-0/extra", "left as it is"), "{warned}");

    let (_, warned) = mirror(analyst, &recent, &["--since", &theft, "--stale"])?;
    for copy in ["recent/gateway-0/level", "recent/gateway-0/extra"] {
        assert!(has_line(&warned, copy, "left as it is"), "{warned}");
    }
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
fn a_watched_file_that_begins_afresh_is_named_and_one_that_grows_is_not() -> Result<()> {
    let station = Station::new()?;
    let folder = station.mesh.root().join("copy");
    station.watch(&[])?;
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
    strace.args(["-o", "/dev/null", "-e", "inject=fsync,fdatasync:error=EIO", "-P"]).arg(&copy).arg(BINARY);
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
