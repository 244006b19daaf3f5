//! A command acts on fresh facts, and one that has ended has ended.

use std::io::{Read, Write};
use std::process::Stdio;

use blindmesh_lab::harness::{Result, Role, wait_until};
use serde_json::{Value, json};

use crate::mesh::*;

#[test]
fn a_retraction_that_was_interrupted_hides_no_later_write() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    gateway.put_replicated("level", b"miscalibrated")?;
    admin.sync()?;
    let before = admin.status()?.roster.digest;

    // With the archives frozen, the command cannot have got to its end.
    mesh.of(Role::Archive).for_each(|archive| archive.pause());
    let mut retract = admin.command(["retract", "gateway-0/level", "--sync-timeout=10m"]).spawn()?;
    let sockets = format!("/proc/{}/fd", retract.id());
    let is_socket = |it: std::fs::DirEntry| {
        it.path().read_link().is_ok_and(|it| it.to_string_lossy().starts_with("socket:"))
    };
    wait_until("its call", || Ok(std::fs::read_dir(&sockets)?.flatten().any(is_socket)))?;
    admin.status()?;
    retract.kill()?;
    retract.wait()?;
    mesh.of(Role::Archive).for_each(|archive| archive.resume());

    gateway.put_replicated("level", b"corrected")?;
    admin.sync()?;
    assert_eq!(admin.get("gateway-0/level")?, b"corrected");
    assert_eq!(admin.sync()?.roster.digest, before);
    Ok(())
}

#[test]
fn a_stopped_laptop_undoes_a_retraction_that_it_had_not_heard_of() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (ada, ben, gateway) = (&mesh["analyst-0"], &mesh["analyst-1"], &mesh["gateway-0"]);
    gateway.put_replicated("level", b"old")?;
    let new = gateway.put_replicated("level", b"new")?.id.to_string();
    let patiently = "--sync-timeout=10m";
    ben.json::<Value>(&["retract", &new, patiently])?;
    ben.stop();
    ada.json::<Value>(&["retract", &new, patiently])?;

    ben.json::<Value>(&["retract", "--undo", &new, patiently])?;
    ada.sync()?;
    assert_eq!(ada.get("gateway-0/level")?, b"new");
    Ok(())
}

#[test]
fn an_archive_that_is_cut_off_says_that_its_lists_may_be_old() -> Result<()> {
    let mesh = Mesh::running(1, 5, 1)?;
    mesh["archive-0"].sync()?;
    mesh.of(Role::Archive).skip(1).for_each(|archive| archive.pause());
    for command in ["members", "ls"] {
        let listed = mesh["archive-0"].command([command]).stderr(Stdio::piped()).output()?;
        assert!(String::from_utf8_lossy(&listed.stderr).contains("may be out of date"), "{listed:?}");
    }
    Ok(())
}

#[test]
fn a_removal_that_says_nothing_of_a_theft_is_an_alert_until_any_admin_answers() -> Result<()> {
    let mesh = Mesh::running(4, 3, 2)?;
    let (ada, ben) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    for name in ["gateway-0", "gateway-1", "gateway-2"] {
        mesh[name].put_replicated("level", b"1.42")?;
    }
    let remove = |words: &str| {
        ada.json::<Value>(&Vec::from_iter(["remove", "--yes"].into_iter().chain(words.split(' '))))
    };
    // The last has written nothing, so there is nothing to ask.
    let removed = remove("gateway-0 gateway-1 gateway-3")?;
    assert_eq!(removed["theft_unanswered"], json!(["gateway-0", "gateway-1"]));
    assert_eq!(remove("gateway-2 --not-stolen --unclosed")?["theft_unanswered"], json!([]));
    let generation = ben
        .wait_for("the alert", |it| it.roster.removed == 4 && it.has_alert("theft_unanswered"))?
        .roster
        .generation;

    ben.remove("gateway-0", &["--not-stolen", "--unclosed"])?;
    let status = ben.sync()?;
    assert!(status.has_alert("theft_unanswered") && status.roster.generation == generation, "{status:?}");
    ben.remove("gateway-1", &["--trust-nothing"])?;
    ada.wait_for("the alert's end", |it| !it.has_alert("theft_unanswered"))?;
    assert_eq!(ada.get("gateway-0/level")?, b"1.42");
    Ok(())
}

#[test]
fn on_a_terminal_the_question_of_theft_comes_once_the_machine_is_out() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let ada = &mesh["analyst-0"];
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    let remove =
        format!("'{}' --dir '{}' remove gateway-0", env!("CARGO_BIN_EXE_blindmesh"), ada.dir().display());
    let mut script = std::process::Command::new("script");
    let script = script.args(["-qec", &remove, "/dev/null"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut terminal = script.spawn()?;
    let (mut keys, mut screen) = (terminal.stdin.take().unwrap(), terminal.stdout.take().unwrap());
    let mut await_words = |words: &str| {
        let (mut shown, mut byte) = (Vec::new(), [0]);
        while !shown.ends_with(words.as_bytes()) {
            assert_eq!(screen.read(&mut byte).unwrap(), 1, "{}", String::from_utf8_lossy(&shown));
            shown.extend(byte);
        }
    };
    await_words("Go ahead?");
    writeln!(keys, "y")?;
    await_words("Was gateway-0 stolen?");
    mesh["archive-0"].wait_for("the removal", |it| it.roster.removed == 1)?;
    writeln!(keys, "on Tuesday")?;
    await_words("give a time");
    writeln!(keys, "no")?;
    await_words("no theft");
    assert!(terminal.wait()?.success() && !ada.status()?.has_alert("theft_unanswered"));
    Ok(())
}

#[test]
fn a_gateway_that_is_admitted_after_a_removal_has_seen_it() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    let new = mesh.add(Role::Gateway);
    mesh.fleet.admit(&mesh["analyst-0"], std::slice::from_ref(&new), false)?;
    let status: Value = mesh["analyst-0"].json(&["status"])?;
    assert!(!status["unaware_of_removal"].as_array().unwrap().contains(&json!(new.name())), "{status}");
    Ok(())
}

#[test]
fn a_laptop_is_never_advised_to_replace_another() -> Result<()> {
    let mesh = Mesh::running(0, 3, 2)?;
    let (ada, root) = (&mesh["analyst-0"], mesh.root());
    ada.remove("analyst-1", &[])?;
    let mut request = mesh.launcher().command();
    request.arg("--dir").arg(root.join("new")).args(["request", "--role", "analyst", "--name", "analyst-1"]);
    std::fs::write(root.join("request"), request.stdout(Stdio::piped()).output()?.stdout)?;
    for (flags, advice) in
        [(&[][..], "only a gateway"), (&["--replaces", "analyst-1"], "Both must be gateways")]
    {
        let mut admit = ada.command(["admit", "--role", "analyst"]);
        admit.arg("--out");
        let refused = admit
            .arg(root.join("ticket"))
            .args(flags)
            .arg(root.join("request"))
            .stderr(Stdio::piped())
            .output()?;
        assert!(String::from_utf8_lossy(&refused.stderr).contains(advice), "{refused:?}");
    }
    Ok(())
}
