//! The promise on removals holds for a courier's file, and a thief cannot use one to get back in.

use std::path::PathBuf;

use blindmesh_lab::harness::Result;
use serde_json::Value;

use crate::attacker::Attacker;
use crate::mesh::*;

/// A gateway that never had a link saves, is brought the removal of `analyst-1`, and exports.
fn backlog_exported_after_a_removal(mesh: &Mesh) -> Result<(Vec<Written>, PathBuf, Attacker)> {
    let gateway = &mesh["gateway-0"];
    let backlog = vec![write(gateway, "small", 1000)?, write(gateway, "large", 1 << 20)?];
    mesh["analyst-0"].remove("analyst-1", &[OFFLINE])?;
    import(gateway, &export(mesh, "analyst-0")?)?;
    assert_eq!(out(gateway)?, names("analyst-1"));
    let (file, mut thief) = (export(mesh, "gateway-0")?, Attacker::stealing(&[&mesh["analyst-1"]]));
    thief.waylay(&file);
    Ok((backlog, file, thief))
}

#[test]
fn a_file_exported_after_a_removal_is_closed_to_the_removed_analyst() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    let (gateway, admin) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    let (backlog, file, mut thief) = backlog_exported_after_a_removal(&mesh)?;
    ["archive-0", "archive-1", "archive-2", "analyst-0"].iter().try_for_each(|name| mesh[name].start())?;
    assert_eq!(import(admin, &file)?["delivered"], 2);
    assert_eq!(import(gateway, &export(&mesh, "analyst-0")?)?["replicated"], 2);

    thief.read_disk(&mesh["archive-0"]);
    for object in &backlog {
        assert!(thief.has_seen(object) && !thief.opens(object, gateway), "{}", object.saved.name);
    }
    await_reads(admin, &backlog)
}

/// Shows that the test above can fail.
#[test]
fn the_attack_opens_the_file_of_a_gateway_that_skips_the_second_seal() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    mesh["gateway-0"].set_env("BLINDMESH_PLANT", "skip-reseal");
    let (backlog, _, thief) = backlog_exported_after_a_removal(&mesh)?;
    assert!(backlog.iter().all(|object| thief.opens(object, &mesh["gateway-0"])));
    Ok(())
}

#[test]
fn a_removed_admin_cannot_bring_its_records_in_by_a_file() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    let gateway = &mesh["gateway-0"];
    mesh["analyst-0"].remove("analyst-1", &[OFFLINE])?;
    import(gateway, &export(&mesh, "analyst-0")?)?;

    mesh["analyst-1"].remove("analyst-0", &[OFFLINE, "--force"])?;
    let refused = gateway.command(["import", export(&mesh, "analyst-1")?.to_str().unwrap()]).output()?;
    assert_eq!(refused.status.code(), Some(3));
    assert_eq!(serde_json::from_slice::<Value>(&refused.stdout)?["problems"][0]["code"], "no_roster");
    assert_eq!(out(gateway)?, names("analyst-1"));
    Ok(())
}

#[test]
fn a_removed_gateways_data_is_rescued_without_the_records_that_no_member_would_take() -> Result<()> {
    let mut mesh = Mesh::enrolled(1, 3, 2)?;
    let unheard_of = mesh.add(blindmesh_lab::harness::Role::Gateway);
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    mesh.admit_with(&mesh["analyst-1"], std::slice::from_ref(&unheard_of), &[OFFLINE])?;
    import(gateway, &export(&mesh, "analyst-1")?)?;
    let saved = write(gateway, "field", 100)?;
    ["archive-0", "archive-1", "archive-2"].iter().try_for_each(|name| mesh[name].start())?;
    admin.remove("analyst-1", &["gateway-0", "--trust-nothing"])?;

    import(gateway, &export(&mesh, "analyst-0")?)?;
    let file = mesh.root().join("rescue");
    gateway.output(gateway.command(["export", "--offline", file.to_str().unwrap()]))?;
    let rescue = admin.command(["import", file.to_str().unwrap()]).output()?;
    assert_eq!(serde_json::from_slice::<Value>(&rescue.stdout)?["delivered"], 1, "{rescue:?}");
    assert!(admin.members()?.iter().all(|it| it.name != unheard_of.name()));
    admin.output(admin.command(["vouch", "gateway-0"]))?;
    await_reads(admin, [&saved])
}

#[test]
fn each_of_two_files_in_one_stream_is_taken_and_checked() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    let (gateway, stream) = (&mesh["gateway-0"], mesh["gateway-0"].dir().with_file_name("stream"));
    let earlier = std::fs::read(export(&mesh, "analyst-0")?)?;
    mesh["analyst-0"].remove("analyst-1", &[OFFLINE])?;
    let mut both = [earlier, std::fs::read(export(&mesh, "analyst-0")?)?].concat();
    std::fs::write(&stream, &both)?;
    import(gateway, &stream)?;
    assert_eq!(out(gateway)?, names("analyst-1"));

    both.truncate(both.len() - blindmesh_sync::courier::Entry::End { objects: 0 }.to_bytes().len());
    std::fs::write(&stream, &both)?;
    let cut = gateway.command(["import", stream.to_str().unwrap()]).output()?;
    assert_eq!(cut.status.code(), Some(3), "{cut:?}");
    assert!(String::from_utf8_lossy(&cut.stdout).contains("cut_short"), "{cut:?}");
    Ok(())
}
