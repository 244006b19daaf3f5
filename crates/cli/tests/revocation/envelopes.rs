//! A generation travels with its envelopes, whichever write has failed, and the phrase mends one that did not.

use std::fs;

use blindmesh_lab::harness::{Result, copy_folder};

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

#[test]
fn the_phrase_opens_what_is_sealed_to_a_generation_of_nobodys_and_ends_its_use() -> Result<()> {
    let mesh = Mesh::enrolled(2, 3, 2)?;
    let (admin, other, gateway) = (&mesh["analyst-0"], &mesh["analyst-1"], &mesh["gateway-0"]);
    let kept = admin.dir().join("identity/envelopes");
    let before = fs::read(&kept)?;
    admin.remove("gateway-1", &[OFFLINE])?;
    admin.wipe()?;
    fs::write(&kept, before)?;
    ["archive-0", "archive-1", "archive-2"].into_iter().try_for_each(|name| mesh[name].start())?;
    admin.sync()?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    mesh.destroy("analyst-0")?;
    gateway.sync()?;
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
