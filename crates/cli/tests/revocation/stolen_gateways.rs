//! A thief has a gateway and a laptop.

use std::time::Duration;

use blindmesh_lab::harness::{Result, Role, wait_until, wait_within};
use blindmesh_lab::measure::disk_bytes;

use crate::attacker::{Attacker, contents_under};
use crate::mesh::*;

#[test]
fn a_gateway_and_a_laptop_do_not_open_what_the_gateway_has_replicated() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let gateway = &mesh["gateway-0"];
    let history = [publish(gateway, "small")?, write(gateway, "large", 1 << 20)?];
    gateway.sync()?;
    gateway.stop();

    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.read_disk(gateway);
    assert!(history.iter().all(|object| thief.has_seen(object) && !thief.opens(object, gateway)));

    // An archive's disk has what is missing. No byte of that is anywhere on the gateway's.
    thief.read_disk(&mesh["archive-0"]);
    assert!(history.iter().all(|object| thief.opens(object, gateway)));
    let files = contents_under(gateway.dir());
    for seal in thief.reader_seals() {
        assert!(files.iter().all(|file| memchr::memmem::find(file, &seal[..32]).is_none()));
    }
    Ok(())
}

#[test]
fn a_running_gateway_lets_go_of_its_last_seal_when_it_hears_of_a_removal() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    publish(&mesh["gateway-0"], "level")?;
    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.read_disk(&mesh["archive-0"]);
    let seal = thief.reader_seals().pop().expect("an archive has it");
    mesh["analyst-0"].remove("analyst-1", &[])?;
    wait_until("the seal to leave the disk", || {
        Ok(contents_under(mesh["gateway-0"].dir())
            .iter()
            .all(|file| memchr::memmem::find(file, &seal[..32]).is_none()))
    })
}

#[test]
fn a_gateway_that_has_no_seal_left_sends_lost_objects_again_only_once_and_the_phrase_opens_them() -> Result<()>
{
    let mesh = Mesh::running(1, 3, 1)?;
    let gateway = &mesh["gateway-0"];
    let object = write(gateway, "level", 100_000)?;
    gateway.sync()?;
    gateway.stop();
    mesh.of(Role::Archive).try_for_each(|archive| archive.wipe())?;
    mesh.start_all()?;
    let has_it = || mesh.of(Role::Archive).find(|it| disk_bytes(&it.data_dir().join("segments")) > 100_000);
    wait_within(Duration::from_secs(30), "the object to come back", || Ok(has_it()))?;
    // Each archive that it visits may ask, since none can claim what it cannot open. But each asks once.
    for _visit in 0..2 {
        crate::sync_beside_a_loss(gateway)?;
        std::thread::sleep(Duration::from_secs(4));
    }
    assert!(gateway.status()?.link.sent < 350_000);

    let (holder, rescued) = (has_it().unwrap(), mesh.root().join("rescued"));
    holder.stop();
    let [from, to] = [holder.dir(), &rescued].map(|path| path.to_str().unwrap());
    recover(&mesh, holder, &["read", "--stale", "--from", from, "--output", to])?;
    assert_eq!(std::fs::read(rescued.join("gateway-0/level"))?, object.plaintext);
    Ok(())
}

#[test]
fn an_archive_that_watches_over_the_mesh_shows_an_unanswered_theft() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 1)?;
    let (archive, admin) = (&mesh["archive-0"], &mesh["analyst-0"]);
    archive.add_flags(["--notify=command:true"]);
    mesh.start_all()?;
    mesh["gateway-0"].put_replicated("level", b"1.42")?;
    admin.output(admin.command(["remove", "gateway-0", "--yes", "--sync-timeout=60s"]))?;
    archive.wait_for("the alert", |status| status.has_alert("theft_unanswered"))?;
    admin.remove("gateway-0", &["--not-stolen", "--unclosed"])?;
    archive.wait_for("its end", |status| !status.has_alert("theft_unanswered")).map(drop)
}
