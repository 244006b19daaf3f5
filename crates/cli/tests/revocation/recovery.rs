//! The recovery phrase: it ends a thief's outage, and survives the loss of every laptop.

use std::fs;

use blindmesh_lab::harness::{Result, Role, State, files_under, wait_until};
use blindmesh_seal::OsEntropy;
use blindmesh_unseal::RecoveryKey;

use crate::attacker::{Attacker, contents_under};
use crate::field::attempt;
use crate::mesh::*;

#[test]
fn a_restatement_ends_a_thiefs_backdated_outage_and_nobody_visits_a_gateway() -> Result<()> {
    let mesh = Mesh::enrolled(2, 4, 3)?;
    mesh.of(Role::Gateway).for_each(|gateway| gateway.add_flags(["--sync-interval", "2s"]));
    mesh.start_all()?;
    mesh.converge()?;
    let (admin, stolen) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    let before = publish(&mesh["gateway-0"], "before")?;
    mesh.converge()?;

    // The thief signs on a past without its own removal, and an archive that is behind passes that on.
    let everyone = "analyst-0 analyst-2 archive-0 archive-1 archive-2 archive-3 gateway-0 gateway-1";
    mesh.partition(&["analyst-1 archive-3", &everyone.replace(" archive-3", "")]);
    admin.remove("analyst-1", &[])?;
    let victims: Vec<_> = everyone.split(' ').chain(["--force", OFFLINE]).collect();
    stolen.remove(victims[0], &victims[1..])?;
    mesh["archive-3"].wait_for("the thief's removals", |status| status.state == State::Removed)?;
    mesh.network.heal();
    for name in everyone.split(' ') {
        mesh[name].wait_for("the outage", |status| status.state == State::Removed)?;
    }
    let during = write(&mesh["gateway-1"], "saved-during", 300)?;

    recover(&mesh, admin, &["restate", "--without", "analyst-1", "--undo-removals", "--yes"])?;
    for name in everyone.split(' ') {
        mesh[name].wait_for("its return", |status| {
            status.state == State::Ready && status.objects.unreplicated == 0
        })?;
        assert_eq!(out(&mesh[name])?, names("analyst-1"), "on {name}");
    }
    mesh.converge()?;
    admin.wait_for("the archives to claim what they held before", |it| it.objects.below_three == 0)?;
    await_reads(&mesh["analyst-2"], [&before, &during])?;
    assert_eq!(admin.status()?.objects.suspect, 0);
    let mut thief = Attacker::stealing(&[stolen]);
    thief.read_disk(&mesh["archive-0"]);
    assert!(thief.opens(&before, &mesh["archive-0"]));
    assert!(thief.has_seen(&during) && !thief.opens(&during, &mesh["archive-0"]));
    Ok(())
}

#[test]
fn with_every_laptop_lost_the_phrase_makes_a_new_admin_that_reads_all_history() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    let first = publish(&mesh["gateway-0"], "first-generation")?;
    mesh["analyst-0"].remove("analyst-1", &[])?;
    let second = publish(&mesh["gateway-0"], "second-generation")?;
    mesh.converge()?;
    mesh.destroy("analyst-0")?;
    mesh.destroy("analyst-1")?;

    let fresh = mesh.add(Role::Analyst);
    let archive = mesh["archive-0"].dir().to_str().unwrap();
    recover(&mesh, &fresh, &["join", "--name", fresh.name(), "--from", archive])?;
    recover(&mesh, &fresh, &["restate", "--without", "analyst-0", "--yes"])?;
    fresh.start()?;
    wait_until("the gateway to hear", || Ok(out(&mesh["gateway-0"])? == names("analyst-0 analyst-1")))?;
    await_reads(&fresh, [&first, &second, &publish(&mesh["gateway-0"], "third-generation")?])
}

#[test]
fn a_restatement_brings_back_no_removed_machine_unasked_and_names_all_that_would_return() -> Result<()> {
    let mut mesh = Mesh::enrolled(20, 3, 1)?;
    let gateways: Vec<_> = (0..20).map(|number| format!("gateway-{number}")).collect();
    let others: Vec<_> = gateways[1..].iter().map(String::as_str).chain([OFFLINE]).collect();
    mesh["analyst-0"].remove("gateway-0", &others)?;
    let (fresh, roster) = (mesh.add(Role::Analyst), mesh["analyst-0"].dir().join("identity/roster"));
    recover(&mesh, &fresh, &["join", "--name", fresh.name(), "--from", roster.to_str().unwrap(), OFFLINE])?;
    let restate = |more: &[&str]| {
        let args = [&["restate", "--without", "analyst-0", OFFLINE], more].concat();
        with_phrase(&mesh, &fresh, mesh.recovery_phrase(), &args)
    };
    let names_all =
        |said: &str| gateways.iter().all(|name| said.split([' ', ',', '.', '\n']).any(|it| it == name));

    let said = refusal(restate(&["--yes"]));
    assert!(names_all(&said) && said.contains("--undo-removals"), "{said}");
    let mut dry_run =
        fresh.plain_command(["recover", "restate", "--without", "analyst-0", "--undo-removals"]);
    dry_run.args(["--dry-run", OFFLINE, "--phrase-file"]).arg(mesh.root().join("phrase"));
    let shown = String::from_utf8(dry_run.output()?.stderr).unwrap();
    assert!(names_all(&shown), "{shown}");

    fresh.output(restate(&["--without", "gateway-7", "--undo-removals", "--yes"]))?;
    assert_eq!(out(&fresh)?, names("analyst-0 gateway-7"));
    Ok(())
}

#[test]
fn a_restatement_undoes_the_removals_of_an_admin_that_has_been_removed_already() -> Result<()> {
    let mesh = Mesh::running(2, 4, 2)?;
    mesh.converge()?;
    let admin = &mesh["analyst-0"];
    mesh["analyst-1"].remove("archive-3", &["gateway-1"])?;
    wait_until("the thief's removals", || Ok(out(admin)? == names("archive-3 gateway-1")))?;
    admin.remove("analyst-1", &[])?;
    admin.remove("gateway-1", &[])?;

    let restate = ["restate", "--without", "analyst-1", "--yes"];
    let said = refusal(with_phrase(&mesh, admin, mesh.recovery_phrase(), &restate));
    assert!(said.contains("archive-3") && !said.contains("gateway-1"), "{said}");
    recover(&mesh, admin, &[&restate[..], &["--undo-removals"]].concat())?;
    wait_until("the archive to return", || Ok(out(&mesh["archive-3"])? == names("analyst-1 gateway-1")))
}

#[test]
fn members_on_a_stopped_laptop_syncs_first_or_says_that_it_could_not() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    mesh.converge()?;
    let laptop = &mesh["analyst-0"];
    laptop.stop();
    mesh["analyst-1"].remove("gateway-0", &[])?;
    mesh["analyst-1"].sync()?;
    // Whether it shows the removal, and whether it warns.
    let members = |timeout: &str| -> Result<_> {
        let output = attempt(laptop, &["--json", "members", "--sync-timeout", timeout])?;
        assert!(output.status.success(), "{output:?}");
        let shows_removal = String::from_utf8_lossy(&output.stdout).contains(r#""removed":true"#);
        Ok((shows_removal, String::from_utf8_lossy(&output.stderr).contains("out of date")))
    };

    assert_eq!(members("0s")?, (false, true));
    assert_eq!(members("1m")?, (true, false));
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    assert_eq!(members("1s")?, (true, true));
    Ok(())
}

#[test]
fn the_phrase_and_one_archives_folder_give_back_the_dataset() -> Result<()> {
    let mut mesh = Mesh::running(2, 3, 1)?;
    mesh["gateway-0"].put("2027/level.csv", b"an older version")?;
    let objects = [("2027/level.csv", 300), ("empty", 0), ("camera.jpg", 700_000)];
    let objects: Vec<_> =
        objects.iter().map(|(name, size)| write(&mesh["gateway-0"], name, *size)).collect::<Result<_>>()?;
    mesh["gateway-1"].put_replicated("forged", b"by a thief")?;
    mesh["gateway-0"].sync()?;
    mesh["analyst-0"].remove("gateway-1", &["--trust-nothing"])?;
    mesh.converge()?;
    mesh.nodes().iter().for_each(|node| node.kill());
    mesh.destroy("analyst-0")?;

    let (stranger, out) = (mesh.add(Role::Analyst), mesh.root().join("dataset"));
    let (archive, untouched) = (mesh["archive-1"].dir(), contents_under(mesh["archive-1"].dir()));
    recover(
        &mesh,
        &stranger,
        &["read", "--stale", "--from", archive.to_str().unwrap(), "-o", out.to_str().unwrap()],
    )?;
    for object in &objects {
        let name = object.saved.name.trim_start_matches("gateway-0/");
        assert!(fs::read(out.join("gateway-0").join(name))? == object.plaintext, "{name}");
    }
    assert_eq!(contents_under(&out).len(), objects.len(), "the suspect object, or a stray file, was written");
    assert!(contents_under(archive) == untouched, "the archive's folder was changed");
    Ok(())
}

#[test]
fn a_wrong_phrase_says_so_and_changes_nothing() -> Result<()> {
    let mesh = Mesh::enrolled(0, 3, 2)?;
    let (admin, before) = (&mesh["analyst-0"], mesh["analyst-0"].status()?.roster.digest);
    let restate = ["restate", "--without", "analyst-1", "--yes", OFFLINE];
    let other = RecoveryKey::generate(&mut OsEntropy).phrase();
    assert!(refusal(with_phrase(&mesh, admin, &other, &restate)).contains("another mesh"));
    assert!(refusal(with_phrase(&mesh, admin, "open sesame", &restate)).contains("24 words"));
    assert_eq!(admin.status()?.roster.digest, before);
    Ok(())
}

#[test]
fn a_frozen_archive_with_rot_gives_up_all_that_is_intact_and_says_what_is_not() -> Result<()> {
    let vectors = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../testing/vectors/frozen");
    let expected: serde_json::Value = serde_json::from_slice(&fs::read(vectors.join("archive.json"))?)?;
    let mesh = Mesh::enrolled(0, 0, 1)?;
    let (archive, out) = (vectors.join("archive"), mesh.root().join("dataset"));
    let read = ["read", "--stale", "--from", archive.to_str().unwrap(), "-o", out.to_str().unwrap()];
    let output =
        with_phrase(&mesh, &mesh["analyst-0"], expected["phrase"].as_str().unwrap(), &read).output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(3), "{said}");

    let files = expected["files"].as_object().unwrap();
    for (name, file) in files {
        let hash = fs::read(out.join(name)).ok().map(|bytes| blake3::hash(&bytes).to_string());
        assert_eq!(hash.as_deref(), file["blake3"].as_str(), "{name}");
        let has_later_suspect = name == "gauge-7/notes.txt";
        assert_eq!(said.contains(name), file.is_null() || has_later_suspect, "{said}");
        assert_eq!(said.contains(&format!("failed: {name}")), file.is_null(), "{said}");
    }
    assert_eq!(contents_under(&out).len(), files.values().filter(|file| !file.is_null()).count());
    Ok(())
}

#[test]
fn gateways_publish_with_no_analyst_left_and_a_new_admin_reads_it() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    mesh["analyst-0"].remove("analyst-0", &["--force", OFFLINE])?;
    mesh["gateway-0"].wait_for("the last analyst to leave", |status| status.roster.removed == 1)?;
    let orphan = publish(&mesh["gateway-0"], "orphan")?;
    mesh.converge()?;

    let fresh = mesh.add(Role::Analyst);
    let roster = mesh["gateway-0"].dir().join("identity/roster");
    recover(&mesh, &fresh, &["join", "--name", fresh.name(), "--from", roster.to_str().unwrap()])?;
    await_reads(&fresh, [&orphan])
}

#[test]
fn joining_from_a_roster_that_is_older_than_a_restatement_fails_and_says_how_to_go_on() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 1)?;
    let object = publish(&mesh["gateway-0"], "level")?;
    let old = mesh.root().join("old-roster");
    fs::copy(mesh["archive-0"].dir().join("identity/roster"), &old)?;
    recover(&mesh, &mesh["analyst-0"], &["restate", "--yes"])?;
    mesh.converge()?;

    let [void, fresh] = [mesh.add(Role::Analyst), mesh.add(Role::Analyst)];
    let join = ["join", "--name", void.name(), "--from", old.to_str().unwrap()];
    assert!(refusal(with_phrase(&mesh, &void, mesh.recovery_phrase(), &join)).contains("--from"));
    recover(&mesh, &fresh, &["join", "--name", fresh.name(), "--from", void.dir().to_str().unwrap()])?;
    await_reads(&fresh, [&object])
}

#[test]
fn the_phrase_opens_what_a_gateway_mended_after_every_archive_had_lost_it() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    admin.stop();
    let object = publish(gateway, "level")?;
    gateway.stop();
    mesh.of(Role::Archive).try_for_each(|archive| archive.wipe())?;
    mesh.start_all()?;
    gateway.sync()?;

    admin
        .wait_for("an alert", |status| status.alerts.iter().any(|alert| alert.code == "archive_keys_lost"))?;
    recover(&mesh, admin, &["keys"])?;
    for archive in mesh.of(Role::Archive) {
        archive.wait_for("its copy", |status| status.objects.held == 1)?;
    }
    await_reads(admin, [&object])?;
    admin
        .wait_for("the alert to end", |status| {
            status.alerts.iter().all(|alert| alert.code != "archive_keys_lost")
        })
        .map(drop)
}

#[test]
fn no_alert_asks_for_the_phrase_where_the_whole_capsule_is_missing() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (gateway, archives) = (&mesh["gateway-0"], Vec::from_iter(mesh.of(Role::Archive)));
    publish(gateway, "level")?;
    gateway.stop();
    archives.iter().for_each(|archive| _ = archive.stop());
    archives[1..].iter().try_for_each(|archive| archive.wipe())?;
    files_under(&archives[0].data_dir().join("keys")).iter().try_for_each(|log| fs::write(log, b""))?;
    archives.iter().try_for_each(|archive| archive.start())?;

    let status = archives[0].wait_for("it to miss its copy", |status| {
        status.state == State::Ready && status.objects.held == 0 && status.has_alert("below_three")
    })?;
    assert!(!status.has_alert("keys_lost"), "{status:?}");
    Ok(())
}

#[test]
fn a_sync_mends_what_every_archive_lost_and_no_read_passes_over_it_while_it_is_sealed() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    admin.stop();
    let object = publish(gateway, "level")?;
    gateway.stop();
    mesh.of(Role::Archive).try_for_each(|archive| archive.wipe())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    let elsewhere = publish(&mesh["gateway-1"], "level")?;
    gateway.sync()?;

    // One archive has it, and every announcement has gone with the disks.
    wait_until("a read to tell of it", || {
        let read = admin.command(["get", "gateway-0/level"]).output()?;
        Ok(read.status.code() == Some(3) && String::from_utf8_lossy(&read.stderr).contains("recover keys"))
    })?;
    assert_eq!(admin.get("gateway-1/level")?, elsewhere.plaintext);
    recover(&mesh, admin, &["keys"])?;
    await_reads(admin, [&object])
}
