//! A generation travels with its envelopes, whichever write has failed, and the phrase mends one that did not.

use std::fs;

use blindmesh_lab::harness::{Result, Role, copy_folder, wait_until};

use crate::field::{MIB, fill_to_the_last_block, own_disk, wait_for_alert, wait_for_no_alert};
use crate::mesh::*;

#[test]
fn a_generation_that_the_store_had_no_room_for_opens_to_every_laptop() -> Result<()> {
    let mesh = Mesh::running(2, 3, 4)?;
    let (admin, aside) = (&mesh["analyst-0"], mesh.root().join("aside"));
    admin.stop();
    // Only the store is full, as it takes itself to be for a moment after room has been made.
    fs::rename(admin.data_dir(), &aside)?;
    let Some(_disk) = own_disk(&admin.data_dir(), 64 * MIB) else { return Ok(()) };
    copy_folder(&aside, &admin.data_dir())?;
    // A save of the roster frees its reserve for a moment, and on the same disk the envelopes could slip into that room.
    fs::remove_dir_all(admin.data_dir().join("files"))?;
    std::os::unix::fs::symlink(aside.join("files"), admin.data_dir().join("files"))?;
    admin.start()?;
    admin.sync()?;
    let filler = admin.data_dir().join("filler");
    fill_to_the_last_block(&filler)?;
    wait_for_alert(admin, "disk_full")?;
    // These take up what is left of its files' last blocks, and then wait in its queue.
    (0..20).try_for_each(|number| publish(&mesh["gateway-0"], &format!("during-{number}")).map(drop))?;

    let removal = admin.remove("gateway-1", &[OFFLINE]);
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    mesh["gateway-0"].sync()?;
    let after = publish(&mesh["gateway-0"], "after")?;
    await_reads(&mesh["analyst-1"], [&after])?;
    removal?;
    wait_for_alert(admin, "keys_stuck")?;

    fs::remove_file(filler)?;
    wait_for_no_alert(admin, "keys_stuck")?;
    await_reads(admin, [&after])?;
    admin.stop();
    Ok(())
}

#[test]
fn a_laptop_whose_store_lost_a_generations_envelopes_still_sends_those_of_the_others() -> Result<()> {
    let mesh = Mesh::running(2, 3, 2)?;
    let admin = &mesh["analyst-0"];
    admin.stop();
    mesh.partition(&["analyst-0", "archive-0 archive-1 archive-2"]);
    admin.remove("gateway-1", &[OFFLINE])?;
    admin.wipe()?;
    import(&mesh["archive-0"], &export(&mesh, "analyst-0")?)?;
    mesh.destroy("analyst-0")?;
    mesh.await_roster_of("archive-0", "archive-1 archive-2")?;
    mesh["gateway-0"].sync()?;
    await_reads(&mesh["analyst-1"], [&publish(&mesh["gateway-0"], "after")?])
}

/// `archive-0` alone has a new generation and its envelopes, and the laptop that made those is gone.
fn with_a_generation_on_one_archive() -> Result<Mesh> {
    let mesh = Mesh::running(3, 5, 2)?;
    publish(&mesh["gateway-0"], "before")?;
    mesh.converge()?;
    mesh.of(Role::Gateway).chain(mesh.of(Role::Analyst)).for_each(|it| _ = it.stop());
    mesh.partition(&[
        "archive-0",
        "analyst-0",
        "gateway-0",
        "gateway-1",
        "archive-1 archive-2 archive-3 archive-4",
    ]);
    mesh["analyst-0"].remove("gateway-2", &[OFFLINE])?;
    import(&mesh["archive-0"], &export(&mesh, "analyst-0")?)?;
    assert_eq!(out(&mesh["archive-0"])?, names("gateway-2"));
    mesh.destroy("analyst-0").map(|()| mesh)
}

/// The other laptop reads what a gateway writes once the archives have heard of the removal. It is off until then.
fn assert_writes_open(mesh: &Mesh) -> Result<()> {
    mesh.network.heal();
    wait_until("the removal", || Ok(mesh["gateway-0"].sync().is_ok_and(|it| it.roster.removed == 1)))?;
    await_reads(&mesh["analyst-1"], [&publish(&mesh["gateway-0"], "after")?])
}

#[test]
fn envelopes_go_with_their_generation_in_couriers_files_from_an_archive_and_between_gateways() -> Result<()> {
    let mesh = with_a_generation_on_one_archive()?;
    import(&mesh["gateway-1"], &export(&mesh, "archive-0")?)?;
    mesh.destroy("archive-0")?;
    import(&mesh["gateway-0"], &export(&mesh, "gateway-1")?)?;
    assert_writes_open(&mesh)
}

#[test]
fn they_go_in_a_gateways_file_to_an_archive_too() -> Result<()> {
    let mesh = with_a_generation_on_one_archive()?;
    import(&mesh["gateway-1"], &export(&mesh, "archive-0")?)?;
    mesh.destroy("archive-0")?;
    import(&mesh["archive-1"], &export(&mesh, "gateway-1")?)?;
    assert_writes_open(&mesh)
}

#[test]
fn an_archive_that_is_wiped_forgets_a_generation_with_its_envelopes() -> Result<()> {
    let mesh = with_a_generation_on_one_archive()?;
    mesh["archive-0"].stop();
    mesh["archive-0"].wipe()?;
    mesh["archive-0"].start()?;
    assert_writes_open(&mesh)
}

/// Every archive has a generation, and nobody has its envelopes, as when an earlier release carried the record alone.
fn with_a_generation_of_nobodys() -> Result<Mesh> {
    let mesh = Mesh::enrolled(2, 3, 2)?;
    mesh["analyst-0"].remove("gateway-1", &[OFFLINE])?;
    let roster_of = |name: &str| mesh[name].dir().join("identity/roster");
    fs::copy(roster_of("analyst-0"), roster_of("gateway-0"))?;
    mesh.destroy("analyst-0")?;
    ["archive-0", "archive-1", "archive-2"].into_iter().try_for_each(|name| mesh[name].start())?;
    mesh["gateway-0"].sync()?;
    mesh.await_roster_of("gateway-0", "archive-0 archive-1 archive-2").map(|()| mesh)
}

#[test]
fn a_generation_of_nobodys_is_an_alert_until_an_admins_sync_has_superseded_it() -> Result<()> {
    let mesh = with_a_generation_of_nobodys()?;
    let (admin, gateway) = (&mesh["analyst-1"], &mesh["gateway-0"]);
    let lost = gateway.status()?.roster.generation;
    wait_for_alert(&mesh["archive-0"], "no_key")?;
    if admin.sync()?.roster.generation == lost {
        // One generation in some thousands has an id too low to be displaced.
        assert!(format!("{lost:?}").contains("\"00"), "{lost:?}");
        return Ok(());
    }
    wait_for_no_alert(&mesh["archive-0"], "no_key")?;
    mesh.await_roster_of("analyst-1", "archive-0 archive-1 archive-2")?;
    gateway.sync()?;
    await_reads(admin, [&publish(gateway, "later")?])
}

#[test]
fn the_phrase_opens_what_is_sealed_to_a_generation_of_nobodys_and_ends_its_use() -> Result<()> {
    let mesh = with_a_generation_of_nobodys()?;
    let (other, gateway) = (&mesh["analyst-1"], &mesh["gateway-0"]);
    let sealed = publish(gateway, "sealed")?;
    assert!(other.get(sealed.saved.id).is_err());

    let run = with_phrase(&mesh, other, mesh.recovery_phrase(), &["keys", "--sync-timeout=60s"]).output()?;
    await_reads(other, [&sealed])?;
    if !run.status.success() {
        // One generation in some thousands has an id too low to be displaced.
        assert!(String::from_utf8_lossy(&run.stderr).contains("remove analyst-0"), "{run:?}");
        return Ok(());
    }
    mesh.await_roster_of("analyst-1", "archive-0 archive-1 archive-2")?;
    gateway.sync()?;
    await_reads(other, [&publish(gateway, "later")?])
}
