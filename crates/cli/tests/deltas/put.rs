use std::fs;

use blindmesh_lab::harness::{Error, copy_folder, noise_bytes};

use crate::{CHANGE_BYTES, Result, Site, with_insertion};

#[test]
fn a_long_run_of_changes_is_cheap_and_reads_in_every_way() -> Result {
    let site = Site::new()?;
    let (gateway, analyst) = (site.gateway(), site.analyst());
    let rows = String::from_iter((0..20_000).map(|row| format!("{row},{}\n", row * 7919 % 1009)));
    let mut file = [rows.as_bytes(), &noise_bytes(0, 4_500_000)].concat();
    gateway.put("a.db", &file)?;
    let (mut cost, mut middle) = (0, None);
    for change in 0..40 {
        file = with_insertion(&file, if change % 2 == 0 { 100 } else { file.len() });
        // The rest are made with no node running.
        if change == 20 {
            gateway.stop();
        }
        let id = gateway.put("a.db", &file)?.id;
        cost += site.cost_of(id)?;
        middle = middle.or((change == 13).then(|| (id, file.clone())));
    }
    assert!(cost < 40 * CHANGE_BYTES, "{cost}");
    gateway.sync()?;

    assert!(analyst.get("gateway-0/a.db")? == file);
    assert!(
        site.ask(&["get", "gateway-0/a.db", "--range", "4190000-4199999"])? == file[4_190_000..4_200_000]
    );
    let (id, then) = middle.expect("it was kept");
    assert!(analyst.get(id)? == then);
    assert!(site.ask(&["get", "gateway-0/a.db", "--version", &id.to_string()])? == then);

    assert!(fs::read(site.rescue()?.join("gateway-0/a.db"))? == file);
    Ok(())
}

#[test]
fn a_copy_costs_little_and_its_pin_keeps_the_original() -> Result {
    let site = Site::new()?;
    let photo = noise_bytes(0, 400_000);
    let edited = with_insertion(&photo, 390_000);
    let files = [("all/1.jpg", &photo), ("all/2.jpg", &edited), ("latest.jpg", &edited)];
    let mut saved = Vec::new();
    site.gateway().put_many(&[], files.into_iter().map(|(name, bytes)| (name.to_owned(), bytes)), |it| {
        saved.push(it)
    })?;
    assert!(site.cost_of(saved[1].id)? + site.cost_of(saved[2].id)? < CHANGE_BYTES);
    site.gateway().sync()?;

    site.ask(&["pin", "gateway-0/latest.jpg"])?;
    (0..3).for_each(|index| site.fleet[format!("archive-{index}").as_str()].kill());
    assert!(site.analyst().get_stale("gateway-0/latest.jpg")? == edited);
    Ok(())
}

#[test]
fn files_that_share_only_a_header_do_not_rest_on_each_other() -> Result {
    let site = Site::new()?;
    for number in 1..3 {
        let photo = [noise_bytes(0, 70_000), noise_bytes(number, 300_000)].concat();
        assert!(site.cost_of(site.gateway().put(&format!("{number}.jpg"), &photo)?.id)? > photo.len());
    }
    Ok(())
}

#[test]
fn the_memo_of_a_file_that_is_no_longer_put_goes() -> Result {
    let site = Site::new()?;
    site.gateway().put_replicated("a.db", &noise_bytes(0, 300_000))?;
    for (days, kept) in [(7, 1), (9, 0)] {
        site.gateway().stop();
        let then = std::time::SystemTime::now() - std::time::Duration::from_secs(days * 86_400);
        fs::File::open(&site.memos()[0])?.set_modified(then)?;
        site.gateway().start()?;
        assert_eq!(site.memos().len(), kept);
    }
    Ok(())
}

#[test]
fn a_delta_is_lost_with_its_base_and_the_next_version_goes_whole() -> Result {
    let site = Site::new()?;
    let (gateway, analyst, first) = (site.gateway(), site.analyst(), noise_bytes(0, 300_000));
    gateway.stop();
    gateway.put("a.db", &first)?;
    let orphan = gateway.put("a.db", &with_insertion(&first, 10))?.id;
    assert!(site.rot_outbox()?);
    gateway.start()?;
    gateway
        .wait_for("the loss", |status| status.has_alert("saved_lost") && status.objects.unreplicated == 0)?;
    assert!(analyst.get("gateway-0/a.db").is_err());
    let Err(Error::Failed { stderr, .. }) = analyst.get(orphan) else { panic!("it read without its base") };
    assert!(stderr.contains("has a gap"), "{stderr}");
    gateway.output(gateway.command(["write-off"]))?;

    let third = with_insertion(&first, 20);
    assert!(site.cost_of(gateway.put_replicated("a.db", &third)?.id)? > third.len());
    assert!(analyst.get("gateway-0/a.db")? == third);
    Ok(())
}

#[test]
fn a_card_that_learns_that_it_is_an_old_one_sends_the_file_whole() -> Result {
    let site = Site::new()?;
    let (gateway, image, first) = (site.gateway(), site.fleet.root().join("image"), noise_bytes(0, 300_000));
    gateway.put_replicated("a.db", &first)?;
    gateway.stop();
    copy_folder(&gateway.data_dir(), &image)?;
    gateway.put_replicated("a.db", &with_insertion(&first, 10))?;
    fs::remove_dir_all(gateway.data_dir())?;
    copy_folder(&image, &gateway.data_dir())?;
    gateway.sync()?;

    let third = with_insertion(&first, 20);
    assert!(site.cost_of(gateway.put_replicated("a.db", &third)?.id)? > third.len());
    assert!(site.analyst().get("gateway-0/a.db")? == third);
    Ok(())
}

#[test]
fn a_memo_of_an_object_that_the_outbox_never_had_is_not_used() -> Result {
    let site = Site::new()?;
    let (gateway, image, file) = (site.gateway(), site.fleet.root().join("image"), noise_bytes(0, 300_000));
    gateway.stop();
    gateway.put("other", &noise_bytes(1, 300_000))?;
    copy_folder(&gateway.data_dir(), &image)?;
    gateway.put("a.db", &file)?;
    fs::remove_dir_all(image.join("memos"))?;
    copy_folder(&gateway.data_dir().join("memos"), &image.join("memos"))?;
    fs::remove_dir_all(gateway.data_dir())?;
    copy_folder(&image, &gateway.data_dir())?;

    gateway.put("takes-its-position", &noise_bytes(2, 300_000))?;
    gateway.put_replicated("a.db", &file)?;
    assert!(site.analyst().get("gateway-0/a.db")? == file);
    Ok(())
}

#[test]
fn a_laptop_keeps_no_memo() -> Result {
    let site = Site::new()?;
    site.analyst().put_replicated("a.db", &noise_bytes(0, 300_000))?;
    site.analyst().stop();
    assert!(!site.analyst().data_dir().join("memos").exists());
    Ok(())
}

#[test]
fn a_delta_whose_base_is_lost_is_no_rival_of_the_version_before() -> Result {
    let site = Site::new()?;
    let (gateway, first) = (site.gateway(), noise_bytes(0, 300_000));
    gateway.put_replicated("a.db", b"older")?;
    gateway.stop();
    gateway.put("a.db", &first)?;
    gateway.put("a.db", &with_insertion(&first, 10))?;
    assert!(site.rot_outbox()?);
    gateway.start()?;
    gateway
        .wait_for("the loss", |status| status.has_alert("saved_lost") && status.objects.unreplicated == 0)?;
    let Err(Error::Failed { stderr, .. }) = site.analyst().get("gateway-0/a.db") else {
        panic!("it read in silence")
    };
    assert!(stderr.contains("has a later version") && !stderr.contains("conflicting"), "{stderr}");
    Ok(())
}

#[test]
fn a_delta_whose_base_every_archive_has_lost_is_not_confirmed_and_the_next_version_goes_whole() -> Result {
    let site = Site::new()?;
    let (gateway, one, other) = (site.gateway(), noise_bytes(0, 300_000), noise_bytes(1, 300_000));
    gateway.put_replicated("a.db", &one)?;
    site.lose_large_objects()?;
    let changed = with_insertion(&one, 10);
    let Err(Error::Failed { stderr, .. }) =
        gateway.put_many(&["--wait"], [("a.db".to_owned(), &changed)], drop)
    else {
        let cost = site.cost_of(&site.versions("a.db")?[0])?;
        panic!(
            "{cost} bytes were confirmed, and read as {:?}",
            site.analyst().get("gateway-0/a.db").map(|it| it.len())
        )
    };
    assert!(stderr.contains("every archive may have lost"), "{stderr}");
    gateway.put("a.db", &changed)?;
    gateway.put("b.db", &other)?;
    site.wait_to_read_after_rot("a.db", &changed)?;
    assert!(site.cost_of(gateway.put("b.db", &with_insertion(&other, 10))?.id)? < CHANGE_BYTES);
    site.sync_after_rot()?;
    Ok(())
}

#[test]
fn every_sync_fails_if_it_has_sent_a_delta_whose_base_every_archive_has_lost() -> Result {
    let site = Site::new()?;
    let (gateway, file) = (site.gateway(), noise_bytes(0, 300_000));
    gateway.put_replicated("a.db", &file)?;
    site.lose_large_objects()?;
    gateway.put("a.db", &with_insertion(&file, 10))?;
    let Err(Error::Failed { stderr, .. }) = gateway.sync() else {
        panic!("it was confirmed, and cannot be read")
    };
    assert!(stderr.contains("every archive may have lost"), "{stderr}");
    site.fails_until_written_off()?;
    site.sync_after_rot()
}

#[test]
fn events_tell_of_no_delta_whose_base_every_archive_has_lost_and_of_every_other() -> Result {
    let site = Site::new()?;
    let (gateway, lost, kept) = (site.gateway(), noise_bytes(0, 300_000), noise_bytes(1, 50_000));
    gateway.put_replicated("lost.db", &lost)?;
    gateway.put_replicated("kept.db", &kept)?;
    site.lose_large_objects()?;
    let archives = || site.fleet.of(blindmesh_lab::harness::Role::Archive);
    archives().for_each(|archive| archive.pause());
    site.restart(true)?;
    let events = gateway.events_with(&["--no-announced"])?;
    let orphan = gateway.put("lost.db", &with_insertion(&lost, 10))?.id;
    let sound = gateway.put("kept.db", &with_insertion(&kept, 10))?.id;
    archives().for_each(|archive| archive.resume());
    for event in events {
        let ids = event?.ids;
        assert!(!ids.contains(&orphan));
        if ids.contains(&sound) {
            assert!(site.cost_of(sound)? < CHANGE_BYTES);
            return Ok(());
        }
    }
    panic!("the gateway has stopped")
}
