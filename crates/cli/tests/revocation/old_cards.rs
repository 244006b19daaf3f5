//! A card that is put back from before a removal writes a courier's file.

use std::fs;

use blindmesh_lab::harness::{Result, Role, copy_folder};

use crate::attacker::Attacker;
use crate::mesh::*;

#[test]
fn a_card_that_is_put_back_hears_of_a_removal_before_it_exports() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (gateway, image) = (&mesh["gateway-0"], mesh.root().join("image"));
    publish(gateway, "before")?;
    gateway.stop();
    copy_folder(gateway.dir(), &image)?;
    mesh["analyst-0"].remove("analyst-1", &[])?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    gateway.sync()?;
    fs::remove_dir_all(gateway.dir())?;
    fs::rename(&image, gateway.dir())?;

    let after = write(gateway, "after", 300)?;
    assert_eq!(out(gateway)?, names(""));
    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.waylay(&export(&mesh, "gateway-0")?);
    assert!(thief.has_seen(&after) && !thief.opens(&after, gateway));
    for archive in mesh.of(Role::Archive) {
        assert_eq!(archive.status()?.objects.held, 1, "the check has sent the backlog");
    }
    Ok(())
}
