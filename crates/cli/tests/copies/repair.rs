//! Lost copies are made again, by the archives alone.

use blindmesh_lab::harness::wait_until;
use blindmesh_links::Disk;

use crate::Result;
use crate::mesh::*;

#[test]
fn repair_needs_no_analyst_fetches_each_byte_once_and_spares_the_radio() -> Result {
    let mesh = Mesh::enrolled(1, 5)?;
    mesh.start_but(&["archive-3", "archive-4", "analyst-0"])?;
    let mut ids = replicate(&mesh["gateway-1"], 0..1000, 16 * KIB)?;
    ids.extend(replicate(&mesh["gateway-1"], 1000..1004, 4 * MIB)?);
    let payload = (1000 * 16 * KIB + 16 * MIB) as u64;
    let on_radio = mesh.link("gateway-1").traffic().total();
    mesh["archive-0"].wipe()?;

    let spares = ["archive-3", "archive-4"];
    // A link also counts what was sent to it while nothing listened.
    let before = spares.map(|spare| mesh.link(spare).traffic().received);
    mesh.under_load(|| {
        spares.iter().try_for_each(|spare| mesh[spare].start())?;
        mesh["gateway-1"].sync()?;
        for (spare, before) in spares.into_iter().zip(before) {
            mesh.wait_until_on_disk(spare, &ids)?;
            let (received, held) =
                (mesh.link(spare).traffic().received - before, status(&mesh[spare])?.objects.held);
            let load = held.saturating_sub(1004) * KIB as u64;
            assert!(received < payload + payload / 20 + load, "{spare} received {received} for {payload}");
        }
        wait_for_copies(&mesh["archive-1"], &ids, 4)
    })?;
    assert!(mesh.link("gateway-1").traffic().total() - on_radio < 64 * KIB as u64);
    Ok(())
}

#[test]
fn what_has_the_fewest_copies_is_fetched_first() -> Result {
    let mesh = Mesh::enrolled(1, 6)?;
    mesh.start_but(&["archive-3", "archive-4", "archive-5"])?;
    let safe = save(&mesh["gateway-1"], 0..1500, 16 * KIB)?;
    mesh["gateway-1"].sync_without_quorum()?;
    // The later objects go to one of the same archives, and to two that are then lost.
    mesh.separate(&["archive-1", "archive-2"], &["archive-0", "archive-3", "archive-4", "gateway-1"]);
    ["archive-3", "archive-4"].iter().try_for_each(|name| mesh[name].start())?;
    let scarce = save(&mesh["gateway-1"], 1500..1600, 16 * KIB)?;
    mesh["gateway-1"].sync_without_quorum()?;
    ["archive-3", "archive-4", "gateway-1"].iter().for_each(|name| mesh[name].kill());

    mesh.under_load(|| {
        mesh.throttle("archive-5", Some(2 * MIB));
        mesh["archive-5"].start()?;
        mesh.wait_until_on_disk("archive-5", &scarce)?;
        let disk = mesh.on_disk("archive-5")?;
        let fetched = safe.iter().filter(|id| disk.contains(id)).count();
        assert!(fetched < safe.len() / 2, "{fetched} objects with three copies went first");
        mesh.throttle("archive-5", None);
        mesh.heal();
        // Four of six, of which one has just started, are no quorum for the load's last `sync`.
        Ok(mesh["archive-3"].start()?)
    })
}

#[test]
fn a_gateway_sends_again_only_what_no_live_archive_has() -> Result {
    let mesh = Mesh::running(1, 4)?;
    let gateway = &mesh["gateway-1"];
    let mut ids = replicate(gateway, 0..500, 16 * KIB)?;
    mesh.converge()?;
    mesh["archive-3"].kill();
    ids.extend(replicate(gateway, 500..564, 16 * KIB)?);
    let sent = mesh.link("gateway-1").traffic().sent;
    ["archive-0", "archive-1", "archive-2"].iter().try_for_each(|name| mesh[name].wipe())?;

    mesh.under_load(|| {
        mesh.start_all()?;
        // As its hourly visit would.
        gateway.sync()?;
        mesh.wait_until_on_disk("archive-0", &ids)?;
        wait_for_copies(&mesh["analyst-0"], &ids, 4)
    })?;
    let resent = (mesh.link("gateway-1").traffic().sent - sent) as usize;
    assert!((MIB..MIB + MIB / 4).contains(&resent), "{resent} bytes were sent again");
    assert_eq!(mesh["analyst-0"].get("gateway-1/563")?, contents(563, 16 * KIB));
    Ok(())
}

#[test]
fn an_archive_whose_disk_is_full_says_so_signs_nothing_and_is_drained_around() -> Result {
    let mesh = Mesh::enrolled(1, 4)?;
    let (full, gateway) = (&mesh["archive-0"], &mesh["gateway-1"]);
    let _disk = match Disk::create(&full.data_dir(), 48 * MIB as u64) {
        Ok(disk) => disk,
        Err(error) => {
            blindmesh_links::skip_test(error);
            return Ok(());
        }
    };
    mesh.start_but(&[])?;
    let outcome = mesh.under_load(|| {
        let mut ids = replicate(gateway, 0..2000, 26 * KIB)?;
        wait_for(full, "the alert", |status| alert(status, "disk_full").is_some())?;
        assert_eq!(exit_code(full, &["status", "--check"])?, Some(3));
        // The alert comes at once, while receipts for what it took before still wait for their fsync.
        mesh[BUSY].sync()?;

        // Not even when it is the only archive that the gateway can reach.
        let events = gateway.events()?;
        mesh.separate(&["gateway-1"], &["archive-1", "archive-2", "archive-3"]);
        let (signed, traffic) = (status(full)?.counters.receipts_signed, mesh.link("gateway-1").traffic());
        let later = save(gateway, 2000..2200, 26 * KIB)?;
        wait_until("the gateway to try", || {
            gateway.command(["sync", "--timeout", "2s"]).output()?;
            Ok(mesh.link("gateway-1").traffic().received > traffic.received)
        })?;
        mesh.heal();
        gateway.sync()?;
        let mut unreported = later.len();
        for event in events {
            let event = event?;
            assert!(!event.holders.contains(&"archive-0".to_owned()));
            unreported -= event.ids.iter().filter(|id| later.contains(id)).count();
            if unreported == 0 {
                break;
            }
        }
        assert_eq!((status(full)?.counters.receipts_signed, unreported), (signed, 0));

        // What it does claim, it has.
        ids.extend(later);
        let held =
            wait_for(full, "its last commit", |it| it.archives[0].held == it.objects.held)?.objects.held;
        full.kill();
        assert_eq!(mesh.on_disk("archive-0")?.len() as u64, held);
        mesh.wait_until_on_disk("archive-1", &ids)
    });
    full.kill();
    outcome
}
