//! Getting objects to the archives over a bad link, past bad archives, and through forks.

use std::collections::BTreeSet;
use std::fs;

use blindmesh_lab::harness::{Fleet, PATIENCE, Result, Role, wait_within};

use crate::support::*;

#[test]
fn each_byte_crosses_a_gateways_link_once() -> Result<()> {
    let fleet = enrolled(1, 5)?;
    let gateway = &fleet["gateway-0"];
    let radio = Radio::fit(gateway, None);
    put_many(gateway, "level", 200, 29_000)?;
    gateway.put("photo", &bytes(0, 4_200_000))?;
    fleet.start_all()?;
    fleet.converge()?;
    assert!((10_000_000..10_300_000).contains(&radio.carried()), "{}", radio.carried());
    Ok(())
}

#[test]
fn a_cut_upload_resumes_inside_its_object_even_after_a_restart() -> Result<()> {
    const SIZE: usize = 12 * MIB;
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    let radio = Radio::fit(gateway, Some(2 * MIB));
    let id = gateway.put("photo", &bytes(0, SIZE))?.id;
    start_all_but_gateways(&fleet)?;
    gateway.start()?;

    radio.wait_until_carried(SIZE / 3)?;
    radio.link.disconnect();
    radio.link.connect();
    gateway.command(["sync", "--timeout", "0s"]).output()?;
    radio.wait_until_carried(2 * SIZE / 3)?;
    gateway.kill();
    gateway.start()?;
    gateway.sync()?;

    assert!(radio.carried() < SIZE + SIZE / 10, "{}", radio.carried());
    fleet.of(Role::Archive).try_for_each(|archive| assert_holds(archive, id))
}

#[test]
fn a_restarted_gateway_resumes_with_the_archive_that_it_had_turned_to() -> Result<()> {
    const SIZE: usize = 8 * MIB;
    let fleet = enrolled(1, 4)?;
    let gateway = &fleet["gateway-0"];
    let radio = Radio::fit(gateway, Some(2 * MIB));
    gateway.put("photo", &bytes(0, SIZE))?;
    start_all_but_gateways(&fleet)?;
    gateway.start()?;
    let receiving = |at_least| {
        wait_within(PATIENCE, "an archive to receive the object", || {
            Ok(fleet.of(Role::Archive).find(|node| bytes_under(&node.data_dir().join("spool")) >= at_least))
        })
    };

    let first_choice = receiving(1)?;
    first_choice.wipe()?;
    receiving(SIZE / 2)?;
    gateway.kill();
    first_choice.start()?;
    first_choice.sync()?;

    let before = radio.carried();
    gateway.start()?;
    gateway.wait_for("the upload", |status| status.is_settled())?;
    assert!(radio.carried() - before < 3 * SIZE / 4, "{}", radio.carried() - before);
    Ok(())
}

#[test]
fn a_reconnect_costs_what_differs_and_not_what_is_held() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let gateway = &fleet["gateway-0"];
    let radio = Radio::fit(gateway, None);
    put_many(gateway, "history", 20_000, 100)?;
    fleet.start_all()?;
    fleet.converge()?;

    gateway.stop();
    let before = radio.carried();
    gateway.start()?;
    gateway.sync()?;
    assert!(radio.carried() - before <= 2500, "{}", radio.carried() - before);
    Ok(())
}

#[test]
fn an_archive_that_only_dials_signs_holds_and_serves() -> Result<()> {
    let mut fleet = Fleet::found(BINARY)?;
    fleet.enrol(Role::Archive, 2)?;
    let at_home = fleet.add_at(Role::Archive, None);
    fleet.admit(&fleet["analyst-0"], std::slice::from_ref(&at_home), false)?;
    fleet.enrol(Role::Gateway, 1)?;
    fleet.start_all()?;

    // There is no third receipt without it.
    let id = fleet["gateway-0"].put_replicated("level.csv", b"1.42")?.id;
    assert_holds(&at_home, id)?;

    fleet["gateway-0"].kill();
    let others = [&fleet["archive-0"], &fleet["archive-1"]];
    others.iter().try_for_each(|archive| archive.wipe())?;
    others.iter().try_for_each(|archive| archive.start())?;
    for archive in others {
        archive.wait_for("its refill", |status| status.objects.held == 1)?;
    }
    assert_eq!(fleet["analyst-0"].get(id)?, b"1.42");
    Ok(())
}

#[test]
fn a_stalled_archive_is_routed_around_whichever_it_is() -> Result<()> {
    let fleet = Fleet::running(BINARY, 1, 4, 1)?;
    for archive in fleet.of(Role::Archive) {
        archive.pause();
        fleet["gateway-0"].put_replicated(archive.name(), &bytes(0, MIB))?;
        archive.resume();
    }
    fleet.converge()?;
    assert_eq!(held(&fleet["archive-3"])?.len(), 4);
    Ok(())
}

#[test]
fn a_gateway_restored_from_an_image_forks_its_log_and_loses_nothing() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (gateway, image) = (&fleet["gateway-0"], fleet.root().join("image"));
    let mut ids = BTreeSet::from_iter(put_many(gateway, "before", 50, 100)?);
    copy_folder(&gateway.data_dir(), &image)?;
    ids.extend(put_many(gateway, "first-life", 30, 100)?);
    fleet.start_all()?;
    gateway.sync()?;

    gateway.wipe()?;
    fs::rename(image, gateway.data_dir())?;
    ids.extend(put_many(gateway, "second-life", 40, 100)?);
    gateway.start()?;
    ids.insert(gateway.put_replicated("after", b"1.42")?.id);
    fleet.converge()?;

    for node in fleet.nodes().iter().filter(|node| node.role() != Role::Gateway) {
        assert_eq!(listed(node)?, ids, "on {}", node.name());
        assert_eq!(node.status()?.objects.known, 121);
    }
    for life in ["first-life", "second-life"] {
        assert_eq!(fleet["analyst-0"].get(format!("gateway-0/{life}/7"))?, bytes(7, 100));
    }
    Ok(())
}

#[test]
fn a_wiped_gateway_saves_offline_and_publishes_later() -> Result<()> {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let gateway = &fleet["gateway-0"];
    let first = gateway.put_replicated("level.csv", b"1.42")?.id;
    gateway.wipe()?;
    let second = gateway.put("level.csv", b"1.57")?.id;
    gateway.start()?;
    fleet.converge()?;
    assert_eq!(held(&fleet["archive-1"])?, [first, second].into());
    assert_eq!(fleet["analyst-0"].get_doubted("gateway-0/level.csv")?, b"1.57");
    Ok(())
}
