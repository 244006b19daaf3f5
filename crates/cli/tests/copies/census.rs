//! Every archive and analyst knows how many live copies there are.

use std::thread;
use std::time::{Duration, Instant};

use blindmesh_lab::harness::{Role, wait_until};

use crate::Result;
use crate::mesh::*;

/// Longer than a heartbeat lasts, and than an object may take to reach three copies unreported.
const LONGER_THAN_ANY_GRACE: Duration = Duration::from_secs(35);

/// Checks that something stays true.
fn throughout(spell: Duration, mut check: impl FnMut() -> Result) -> Result {
    let start = Instant::now();
    while start.elapsed() < spell {
        check()?;
        thread::sleep(Duration::from_millis(200));
    }
    Ok(())
}

#[test]
fn a_healthy_mesh_in_mid_storm_raises_no_alert() -> Result {
    let mesh = Mesh::enrolled(3, 5)?;
    let radios = ["gateway-1", "gateway-2", "gateway-3"];
    for radio in radios {
        mesh.throttle(radio, Some(128 * KIB));
        save(&mesh[radio], 0..400, 26 * KIB)?;
    }
    mesh.start_but(&radios)?;
    mesh.start_all()?;
    mesh.under_load(|| {
        throughout(LONGER_THAN_ANY_GRACE, || {
            for node in mesh.nodes() {
                let alerts = status(node)?.alerts;
                assert!(alerts.is_empty(), "{}: {alerts:?}", node.name());
            }
            Ok(())
        })
    })?;
    assert_eq!(exit_code(&mesh["archive-0"], &["status", "--check"])?, Some(0));
    Ok(())
}

#[test]
fn objects_that_fall_below_three_are_reported_with_their_producers_and_the_dark_archives() -> Result {
    let mesh = Mesh::running(2, 4)?;
    replicate(&mesh["gateway-1"], 0..700, 300)?;
    let ids = replicate(&mesh["gateway-2"], 0..30, 300)?;
    mesh.converge()?;
    mesh.under_load(|| {
        mesh["archive-2"].kill();
        mesh.link("archive-3").disconnect();
        let witnesses = ["archive-0", "archive-1", "analyst-0"].map(|name| &mesh[name]);
        for witness in witnesses {
            let status = wait_for(witness, "two dark archives", |status| status.holders.live == 2)?;
            assert_eq!((below_three(&status, "gateway-1"), below_three(&status, "gateway-2")), (700, 30));
            assert!(alert(&status, "below_three").unwrap().contains("gateway-1 (700), gateway-2 (30)"));
            let dark = alert(&status, "holders_dark").unwrap();
            assert!(dark.contains("archive-2 (for ") && dark.contains("archive-3 (for "), "{dark}");
            assert_eq!(copies_of(witness, &ids)?, [Some(2)].into());
            assert_eq!(exit_code(witness, &["status", "--check"])?, Some(3));
        }
        mesh["archive-2"].start()?;
        mesh.link("archive-3").connect();
        for witness in witnesses {
            wait_for(witness, "the alerts to clear", |status| status.alerts.is_empty())?;
        }
        Ok(())
    })
}

#[test]
fn objects_whose_holders_are_all_dark_are_reported_even_by_nodes_that_never_heard_those() -> Result {
    let mesh = Mesh::enrolled(1, 5)?;
    let holders = ["archive-0", "archive-1", "archive-2"];
    mesh.start_but(&["archive-3", "archive-4", "analyst-0"])?;
    let ids = replicate(&mesh["gateway-1"], 0..2000, 8 * KIB)?;
    mesh["gateway-1"].kill();
    mesh.throttle("archive-3", Some(100 * KIB));
    mesh["archive-3"].start()?;
    wait_for(&mesh["archive-3"], "the claims", |status| status.objects.known == 2000)?;

    mesh.under_load(|| {
        holders.iter().for_each(|holder| mesh[holder].kill());
        wait_for(&mesh["archive-3"], "the alarm", |status| alert(status, "below_three").is_some())?;
        mesh["archive-3"].stop();
        mesh.throttle("archive-3", None);
        let witnesses = ["archive-3", "archive-4", "analyst-0"].map(|name| &mesh[name]);
        witnesses.iter().try_for_each(|witness| witness.start())?;
        let rescued = mesh.on_disk("archive-3")?;
        let at_none = ids.iter().filter(|id| !rescued.contains(id)).count() as u64;
        assert!(at_none > 0);
        for witness in witnesses {
            wait_for(witness, "the count", |status| {
                below_three(status, "gateway-1") == 2000
                    && status.copies[0] >= at_none
                    && alert(status, "below_three").is_some()
            })?;
        }
        holders.iter().try_for_each(|holder| mesh[holder].start())?;
        mesh.wait_until_on_disk("archive-4", &ids)
    })
}

#[test]
fn objects_that_are_lost_for_good_raise_the_alarm_until_they_are_written_off_or_return() -> Result {
    let mesh = Mesh::running(1, 3)?;
    let (analyst, archives) = (&mesh["analyst-0"], ["archive-0", "archive-1", "archive-2"]);
    replicate(&mesh["gateway-1"], 0..100, 300)?;
    archives.iter().try_for_each(|name| mesh.take_image(name))?;
    mesh.start_all()?;
    let lost = replicate(&mesh["gateway-1"], 100..130, 300)?;
    wait_for(analyst, "three copies", |status| status.copies[3] == 130)?;
    mesh["gateway-1"].kill();
    archives.iter().try_for_each(|name| mesh.restore_image(name))?;
    wait_for(analyst, "the archives to go dark", |status| status.holders.live == 0)?;
    assert_eq!(exit_code(analyst, &["write-off"])?, Some(1));

    archives.iter().try_for_each(|name| mesh[name].start())?;
    wait_for(analyst, "the loss", |status| status.copies == [30, 0, 0, 100] && !status.alerts.is_empty())?;
    assert_eq!(analyst.json::<serde_json::Value>(&["write-off"])?["objects"], 30);
    analyst.kill();
    analyst.start()?;
    mesh.converge()?;
    let status = wait_for(analyst, "the alerts to clear", |status| status.alerts.is_empty())?;
    assert_eq!((status.objects.known, status.objects.lost, status.objects.below_three), (100, 30, 0));

    mesh["gateway-1"].start()?;
    wait_for_copies(analyst, &lost, 3)?;
    wait_for(analyst, "their return", |status| (status.objects.known, status.objects.lost) == (130, 0))?;
    Ok(mesh.converge()?)
}

#[test]
fn a_gateway_leaves_any_archive_that_cannot_reach_enough_others() -> Result {
    let archives = ["archive-0", "archive-1", "archive-2", "archive-3"];
    let mesh = Mesh::enrolled(0, 4)?;
    for alone in archives {
        mesh.separate(&[alone], &archives.into_iter().filter(|&name| name != alone).collect::<Vec<_>>());
        mesh.start_all()?;
        replicate(&mesh[BUSY], 0..10, 300)?;
        mesh.nodes().iter().for_each(|node| node.kill());
    }
    Ok(())
}

#[test]
fn archives_that_cannot_reach_each_other_count_each_other_until_one_dies() -> Result {
    let mesh = Mesh::enrolled(1, 3)?;
    mesh.separate(&["archive-0", "analyst-0"], &["archive-1"]);
    mesh.start_but(&[])?;
    let ids = replicate(&mesh["gateway-1"], 0..100, 300)?;
    let witnesses = ["archive-0", "analyst-0"].map(|name| &mesh[name]);
    mesh.under_load(|| {
        for name in ["archive-0", "archive-1", "analyst-0"] {
            wait_for_copies(&mesh[name], &ids, 3)?;
        }
        throughout(LONGER_THAN_ANY_GRACE, || {
            for node in mesh.nodes().iter().filter(|node| node.role() != Role::Gateway) {
                let status = status(node)?;
                assert!(status.holders.live == 3 && status.alerts.is_empty(), "{status:?}");
            }
            Ok(())
        })?;
        mesh["archive-1"].kill();
        witnesses.iter().try_for_each(|witness| wait_for_copies(witness, &ids, 2))?;
        Ok(mesh["archive-1"].start()?)
    })
}

#[test]
fn a_pin_only_warns_of_an_object_whose_one_copy_is_gone() -> Result {
    let mesh = Mesh::running(0, 3)?;
    let (gateway, analyst, others) = (&mesh["gateway-0"], &mesh["analyst-0"], ["archive-1", "archive-2"]);
    // A lone archive gets a batch only while the last check of the roster, made there, still holds.
    mesh.separate(&["gateway-0"], &others);
    gateway.put_replicated("level", b"replicated")?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    // They are cut off, and not stopped. After a start they could not vouch for their disks while the third is dead.
    mesh.separate(&["gateway-0", "archive-0"], &others);
    gateway.put("rain", b"on one archive")?;
    wait_until("it to be listed", || Ok(analyst.ls()?.len() == 2))?;
    gateway.kill();
    mesh["archive-0"].kill();
    analyst.wait_for("the other two", |status| status.holders.live == 2)?;

    let pinned = analyst.plain_command(["pin", "gateway-0/"]).output()?;
    let said = String::from_utf8(pinned.stderr)?;
    assert!(pinned.status.success() && said.contains("1 object of gateway-0 is not kept yet"), "{said}");
    analyst.stop();
    mesh.of(Role::Archive).for_each(|archive| archive.kill());
    analyst.start()?;
    assert_eq!(analyst.output(analyst.plain_command(["get", "--stale", "gateway-0/level"]))?, b"replicated");
    Ok(())
}

#[test]
fn a_live_archive_of_five_is_not_removed_while_another_is_dead() -> Result {
    let mesh = Mesh::running(0, 5)?;
    let admin = &mesh["analyst-0"];
    // Otherwise four could be live because one has yet to be heard from.
    wait_for(admin, "all five to be heard from", |it| it.holders.live == 5)?;
    mesh["archive-4"].kill();
    wait_for(admin, "the death to be noticed", |it| it.holders.live == 4)?;
    let refusal = admin.remove("archive-0", &["--not-stolen", "--sync-timeout", "2s"]).unwrap_err();
    assert!(refusal.to_string().contains("archive-4"), "{refusal}");
    for archive in ["archive-4", "archive-0"] {
        admin.remove(archive, &["--not-stolen", "--sync-timeout", "1m"])?;
    }
    Ok(())
}
