//! What becomes of a removed gateway, and of its objects.

use std::collections::{BTreeMap, BTreeSet};
use std::time::SystemTime;

use blindmesh_lab::harness::{Node, Result, Role, State, copy_folder, wait_until};
use blindmesh_store::{FsDisk, files};

use crate::field::{attempt, insisting};
use crate::mesh::*;

fn suspects(analyst: &Node) -> Result<BTreeSet<String>> {
    Ok(analyst.ls()?.into_iter().filter(|object| object.suspect).filter_map(|object| object.name).collect())
}

#[test]
fn a_removed_gateway_is_cut_off_and_its_late_objects_converge_as_suspect() -> Result<()> {
    let mesh = Mesh::running(1, 4, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let early = publish(gateway, "early")?;
    mesh.converge()?;
    admin.stop();
    mesh["archive-3"].stop();
    admin.remove("gateway-0", &[OFFLINE])?;
    let late = publish(gateway, "late")?;

    // Nobody nudges the gateway: it hears on the connection that it has open.
    admin.start()?;
    gateway.wait_for("its removal", |status| status.state == State::Removed)?;
    assert!(refusal(gateway.command(["sync", "--timeout", "2s"])).contains("removed"));
    mesh["archive-3"].start()?;
    mesh.converge()?;
    for archive in mesh.of(Role::Archive) {
        let objects = archive.status()?.objects;
        assert_eq!((objects.held, objects.suspect), (2, 1), "on {}", archive.name());
    }
    assert_eq!(suspects(admin)?, names("gateway-0/late"));
    assert_eq!(admin.get("gateway-0/early")?, early.plaintext);
    let read = admin.command(["get", "gateway-0/late"]).output()?;
    assert!(read.status.code() == Some(3) && String::from_utf8_lossy(&read.stderr).contains("suspect"));
    assert_eq!(admin.get(late.saved.id)?, late.plaintext);

    admin.output(admin.command(["vouch", "gateway-0"]))?;
    assert_eq!(admin.get("gateway-0/late")?, late.plaintext);
    mesh["archive-3"].wait_for("the vouching", |status| status.objects.suspect == 0).map(drop)
}

#[test]
fn a_suspect_version_that_cannot_be_opened_yet_is_warned_of() -> Result<()> {
    let mut mesh = Mesh::running(2, 3, 1)?;
    let [unaware, laptop] = [mesh.add(Role::Analyst), mesh.add(Role::Analyst)];
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    mesh.admit(admin, std::slice::from_ref(&unaware), true)?;
    let first = publish(gateway, "level")?;
    await_reads(&unaware, [&first])?;
    admin.remove("gateway-1", &[])?;
    gateway.sync()?;
    publish(gateway, "level")?;
    admin.stop();

    // With no link, the other admin removes the gateway and admits a laptop, which so lacks the last key.
    unaware.remove("gateway-0", &[OFFLINE])?;
    let ticket = mesh.root().join("late.ticket");
    let request = mesh.root().join("late.request");
    std::fs::write(
        &request,
        laptop.output(laptop.plain_command(["request", "--role", "analyst", "--name", laptop.name()]))?,
    )?;
    let [request, ticket] = [&request, &ticket].map(|path| path.to_str().unwrap());
    unaware.output(unaware.command(["admit", "--role", "analyst", OFFLINE, "--out", ticket, request]))?;
    laptop.output(laptop.command(["join", ticket]))?;
    attempt(&laptop, &["sync"])?;
    let warning = || -> Result<String> {
        let read = insisting(&laptop, &["get", "gateway-0/level"])?;
        assert!(read.status.success() && read.stdout == first.plaintext, "{read:?}");
        Ok(String::from_utf8_lossy(&read.stderr).into_owned())
    };
    // No read has warned of it yet, so this write-off is meant for something else.
    for silent in [&["get", &first.saved.id.to_string()][..], &["get", "g"], &["ls", "*r/other"]] {
        let read = attempt(&laptop, silent)?;
        assert!(!String::from_utf8_lossy(&read.stderr).contains("suspect"), "{read:?}");
    }
    attempt(&laptop, &["write-off"])?;
    assert!(warning()?.contains("is suspect, and cannot be opened"));
    let plan = attempt(&laptop, &["write-off", "--dry-run"])?;
    assert!(String::from_utf8_lossy(&[plan.stdout, plan.stderr].concat()).contains("suspect and unreadable"));
    laptop.output(laptop.command(["write-off"]))?;
    assert!(!warning()?.contains("suspect"));

    admin.start()?;
    wait_until("its key", || {
        attempt(&laptop, &["sync"])?;
        Ok(warning()?.contains("has a later version that is suspect"))
    })
}

#[test]
fn a_suspect_version_that_the_cap_keeps_from_a_laptop_is_warned_of() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, laptop, gateway) = (&mesh["analyst-0"], &mesh["analyst-1"], &mesh["gateway-0"]);
    let first = publish(gateway, "level")?;
    await_reads(laptop, [&first])?;
    mesh.converge()?;
    laptop.stop();
    admin.stop();
    publish(gateway, "level")?;
    admin.remove("gateway-0", &[OFFLINE])?;
    admin.start()?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    laptop.sync()?;
    // No cap keeps out what three archives claim.
    mesh["archive-2"].stop();
    // As if it had taken a gigabyte of that gateway's already.
    let taken = minicbor::to_vec(BTreeMap::from([(
        blindmesh_node::Folder::new(gateway.dir()).machine_key().unwrap().id(),
        1_u64 << 30,
    )]))
    .unwrap();
    files::save(&FsDisk::new(laptop.data_dir()), "suspect", &taken).unwrap();

    let warning = || -> Result<String> {
        let read = insisting(laptop, &["get", "gateway-0/level"])?;
        assert!(read.status.success() && read.stdout == first.plaintext, "{read:?}");
        Ok(String::from_utf8_lossy(&read.stderr).into_owned())
    };
    attempt(laptop, &["write-off"])?;
    assert!(warning()?.contains("is suspect, and beyond what this laptop takes"));
    laptop.output(laptop.command(["write-off"]))?;
    assert!(!warning()?.contains("suspect"));
    Ok(())
}

#[test]
fn archives_refuse_a_removed_gateway_that_pretends_not_to_know() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    gateway.set_env("BLINDMESH_PLANT", "ignore-records");
    mesh.start_all()?;
    publish(gateway, "early")?;
    admin.remove("gateway-0", &[])?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;

    write(gateway, "forged", 300)?;
    refusal(gateway.command(["sync", "--timeout", "2s"]));
    assert_eq!(gateway.status()?.roster.removed, 0, "the thief was meant to carry on");
    for archive in mesh.of(Role::Archive) {
        assert_eq!(archive.status()?.objects.known, 1, "on {}", archive.name());
    }
    Ok(())
}

#[test]
fn trust_can_be_pulled_back_to_before_the_theft() -> Result<()> {
    let mesh = Mesh::running(1, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let first = publish(gateway, "first")?;
    let honest = publish(gateway, "level")?;
    let theft = humantime::format_rfc3339_nanos(SystemTime::now()).to_string();
    gateway.put_replicated("level", b"forged")?;
    mesh.converge()?;
    assert_eq!(admin.get("gateway-0/level")?, b"forged");

    admin.remove("gateway-0", &["--trust-before", &theft])?;
    assert_eq!(admin.get_doubted("gateway-0/level")?, honest.plaintext);
    admin.remove("gateway-0", &["--trust-through", &first.saved.id.to_string()])?;
    assert_eq!(admin.status()?.objects.suspect, 2);
    assert_eq!(admin.get("gateway-0/first")?, first.plaintext);
    admin.output(admin.command(["vouch", "gateway-0", "--trust-through", &honest.saved.id.to_string()]))?;
    assert_eq!(admin.get_doubted("gateway-0/level")?, honest.plaintext);
    Ok(())
}

#[test]
fn a_void_gateway_comes_back_with_one_command_and_no_visit() -> Result<()> {
    let mut mesh = Mesh::running(0, 3, 2)?;
    mesh["analyst-0"].stop();
    let gateway = mesh.admit_and_start("analyst-1", Role::Gateway)?;
    let early = publish(&gateway, "early")?;
    let admin = &mesh["analyst-0"];
    admin.remove("analyst-1", &[OFFLINE])?;
    admin.start()?;
    gateway.wait_for("its admission to be void", |status| status.state == State::Removed)?;
    admin.wait_for("the void gateway's object", |status| status.objects.suspect == 1)?;

    admin.output(admin.command(["readmit", "--all"]))?;
    assert_eq!(admin.get("gateway-0/early")?, early.plaintext);
    await_reads(admin, [&publish(&gateway, "late")?])
}

#[test]
fn a_retraction_hides_an_object_from_every_reader_by_name_until_it_is_undone() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, reader) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    let wrong = mesh["gateway-0"].put_replicated("level", b"142")?;
    mesh.converge()?;

    admin.output(admin.command(["retract", "gateway-0/level"]))?;
    mesh.await_roster_of("analyst-0", "analyst-1")?;
    assert_eq!(reader.get("gateway-0/level")?, b"1.42");
    assert_eq!(reader.get(wrong.id)?, b"142");
    admin.output(admin.command(["retract", "--undo", "gateway-0/level"]))?;
    mesh.await_roster_of("analyst-0", "analyst-1")?;
    assert_eq!(reader.get("gateway-0/level")?, b"142");
    Ok(())
}

/// A gateway is removed with all its history trusted, and then only the admin's laptop lists its last batches.
fn with_last_batches_lost(count: usize) -> Result<(Mesh, Written)> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let replicated = publish(gateway, "replicated")?;
    mesh["analyst-1"].stop();
    mesh["archive-2"].stop();
    let image = mesh.root().join("image");
    copy_folder(&mesh["archive-2"].data_dir(), &image)?;
    mesh["archive-2"].start()?;
    for number in 0..count {
        publish(gateway, &format!("last-{number}"))?;
    }
    admin.remove("gateway-0", &["--sync-timeout=60s"])?;
    admin.stop();
    for archive in mesh.of(Role::Archive) {
        archive.stop();
        std::fs::remove_dir_all(archive.data_dir())?;
    }
    copy_folder(&image, &mesh["archive-2"].data_dir())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    Ok((mesh, replicated))
}

#[test]
fn a_removed_gateways_history_stays_trusted_when_its_last_batch_is_lost() -> Result<()> {
    let (mesh, replicated) = with_last_batches_lost(1)?;
    mesh["analyst-0"].sync()?;
    mesh["analyst-1"].sync()?;
    assert_eq!(mesh["analyst-1"].get("gateway-0/replicated")?, replicated.plaintext);

    mesh["archive-2"].stop();
    let (folder, into) = (mesh["archive-2"].dir().to_str().unwrap(), mesh.root().join("rescued"));
    let args = ["read", "--stale", "--from", folder, "-o", into.to_str().unwrap()];
    let rescue = with_phrase(&mesh, &mesh["analyst-1"], mesh.recovery_phrase(), &args).output()?;
    assert_eq!(rescue.status.code(), Some(3), "{rescue:?}");
    assert_eq!(std::fs::read(into.join("gateway-0/replicated"))?, replicated.plaintext);
    Ok(())
}

#[test]
fn vouching_names_the_history_that_the_archives_still_have() -> Result<()> {
    let (mesh, replicated) = with_last_batches_lost(21)?;
    mesh["analyst-0"].start()?;
    mesh["analyst-0"].sync()?;
    mesh["analyst-0"].output(mesh["analyst-0"].command(["vouch", "gateway-0", "--sync-timeout=60s"]))?;
    mesh["analyst-1"].sync()?;
    assert_eq!(mesh["analyst-1"].get("gateway-0/replicated")?, replicated.plaintext);
    Ok(())
}
