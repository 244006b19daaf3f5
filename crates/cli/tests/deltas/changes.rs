//! Watched files that are replaced by others like them.

use blindmesh_lab::harness::{Error, copy_folder};

use super::*;

#[test]
fn a_long_run_of_changes_is_cheap_and_reads_in_every_way() -> Result {
    let site = Site::new()?;
    let (gateway, analyst) = (site.gateway(), site.analyst());
    let rows = String::from_iter((0..20_000).map(|row| format!("{row},{}\n", row * 7919 % 1009)));
    let mut file = [&noise_bytes(1, 100), rows.as_bytes(), &noise_bytes(0, 4_500_000)].concat();
    site.save("a.db", &file)?;
    let (mut cost, mut middle) = (0, None);
    for change in 0..40 {
        file = with_insertion(&file, if change % 2 == 0 { 50 } else { file.len() - 50 });
        if change == 20 {
            site.restart(true)?;
        }
        let id = site.save("a.db", &file)?;
        cost += site.cost_of(&id)?;
        middle = middle.or((change == 13).then(|| (id, file.clone())));
    }
    assert!(cost < 40 * CHANGE_BYTES, "{cost}");
    gateway.sync()?;

    assert!(analyst.get("gateway-0/a.db")? == file);
    assert!(
        site.ask(&["get", "gateway-0/a.db", "--range", "4190000-4199999"])? == file[4_190_000..4_200_000]
    );
    let (id, then) = middle.expect("it was kept");
    assert!(analyst.get(&id)? == then);
    assert!(site.ask(&["get", "gateway-0/a.db", "--version", &id])? == then);

    assert!(fs::read(site.rescue()?.join("gateway-0/a.db"))? == file);
    Ok(())
}

#[test]
fn a_copy_costs_little_and_its_pin_keeps_the_original() -> Result {
    let site = Site::new()?;
    let photo = noise_bytes(0, 400_000);
    let edited = with_insertion(&photo, 390_000);
    site.deliver("all/1.jpg", &photo)?;
    let copies = [site.deliver("all/2.jpg", &edited)?, site.deliver("latest.jpg", &edited)?];
    assert!(site.cost_of(&copies[0])? + site.cost_of(&copies[1])? < CHANGE_BYTES);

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
        assert!(site.cost_of(site.save(&format!("{number}.jpg"), &photo)?)? > photo.len());
    }
    Ok(())
}

impl Site {
    /// Saves a file and a change to it with no link. The file then leaves the folder, and its first version rots. Gives the second.
    fn make_an_unsent_orphan(&self, first: &[u8]) -> Result<String> {
        self.restart(false)?;
        self.save("a.db", first)?;
        let orphan = self.save("a.db", &with_insertion(first, 10))?;
        self.gateway().stop();
        fs::remove_file(self.folder.join("a.db"))?;
        assert!(self.rot_outbox()?);
        self.restart(true)?;
        let is_sent =
            |it: &blindmesh_lab::harness::Status| it.has_alert("saved_lost") && it.objects.unreplicated == 0;
        self.gateway().wait_for("the loss", is_sent)?;
        Ok(orphan)
    }
}

#[test]
fn a_delta_is_lost_with_its_base_and_the_next_version_goes_whole() -> Result {
    let site = Site::new()?;
    let (gateway, analyst, first) = (site.gateway(), site.analyst(), noise_bytes(0, 300_000));
    let orphan = site.make_an_unsent_orphan(&first)?;
    assert!(analyst.get("gateway-0/a.db").is_err());
    let Err(Error::Failed { stderr, .. }) = analyst.get(orphan) else { panic!("it read without its base") };
    assert!(stderr.contains("has a gap"), "{stderr}");
    gateway.output(gateway.command(["write-off"]))?;

    let third = with_insertion(&first, 20);
    assert!(site.cost_of(site.deliver("a.db", &third)?)? > third.len());
    Ok(())
}

#[test]
fn a_delta_whose_base_is_lost_is_no_rival_of_the_version_before() -> Result {
    let site = Site::new()?;
    site.deliver("a.db", &noise_bytes(1, 5_000))?;
    site.make_an_unsent_orphan(&noise_bytes(0, 300_000))?;
    let Err(Error::Failed { stderr, .. }) = site.analyst().get("gateway-0/a.db") else {
        panic!("it read in silence")
    };
    assert!(stderr.contains("has a later version") && !stderr.contains("conflicting"), "{stderr}");
    Ok(())
}

#[test]
fn a_card_that_learns_that_it_is_an_old_one_sends_the_file_whole() -> Result {
    let site = Site::new()?;
    let (gateway, image, first) = (site.gateway(), site.fleet.root().join("image"), noise_bytes(0, 300_000));
    site.deliver("a.db", &first)?;
    gateway.stop();
    copy_folder(&gateway.data_dir(), &image)?;
    gateway.put_replicated("other", b"1")?;
    fs::remove_dir_all(gateway.data_dir())?;
    copy_folder(&image, &gateway.data_dir())?;
    gateway.start()?;
    gateway.sync()?;

    let third = with_insertion(&first, 20);
    assert!(site.cost_of(site.deliver("a.db", &third)?)? > third.len());
    Ok(())
}

#[test]
fn a_memo_of_an_object_that_the_outbox_never_had_is_not_used() -> Result {
    let site = Site::new()?;
    let (gateway, image, file) = (site.gateway(), site.fleet.root().join("image"), noise_bytes(0, 300_000));
    site.restart(false)?;
    site.save("other", &noise_bytes(1, 300_000))?;
    gateway.stop();
    copy_folder(&gateway.data_dir(), &image)?;
    gateway.start()?;
    site.save("a.db", &file)?;
    gateway.stop();
    fs::remove_dir_all(image.join("memos"))?;
    copy_folder(&gateway.data_dir().join("memos"), &image.join("memos"))?;
    fs::remove_dir_all(gateway.data_dir())?;
    copy_folder(&image, &gateway.data_dir())?;

    gateway.put("takes-its-position", &noise_bytes(2, 300_000))?;
    site.restart(true)?;
    site.wait_to_read("a.db", &file)
}

#[test]
fn a_delta_whose_base_every_archive_has_lost_is_not_confirmed_and_its_file_goes_whole() -> Result {
    let site = Site::new()?;
    let (gateway, one, other) = (site.gateway(), noise_bytes(0, 300_000), noise_bytes(1, 300_000));
    site.deliver("a.db", &one)?;
    site.lose_large_objects()?;
    site.restart(false)?;
    let changed = with_insertion(&one, 10);
    assert!(site.cost_of(site.save("a.db", &changed)?)? < CHANGE_BYTES);
    site.restart(true)?;
    let said = gateway.sync().expect_err("a version cannot be read").to_string();
    assert!(said.contains("1 file went as a change"), "{said}");
    site.wait_to_read_despite_a_loss("a.db", &changed)?;
    site.save("b.db", &other)?;
    site.wait_to_read_despite_a_loss("b.db", &other)?;
    assert!(site.cost_of(site.save("b.db", &with_insertion(&other, 10))?)? < CHANGE_BYTES);
    Ok(())
}

#[test]
fn events_tell_of_no_delta_whose_base_every_archive_has_lost_and_of_every_other() -> Result {
    let site = Site::new()?;
    let (gateway, lost, kept) = (site.gateway(), noise_bytes(0, 300_000), noise_bytes(1, 50_000));
    site.deliver("lost.db", &lost)?;
    site.deliver("kept.db", &kept)?;
    site.lose_large_objects()?;
    let archives = || site.fleet.of(Role::Archive);
    archives().for_each(|archive| archive.pause());
    site.restart(true)?;
    let events = gateway.events_with(&["--no-announced"])?;
    let orphan = site.save("lost.db", &with_insertion(&lost, 10))?;
    let sound = site.save("kept.db", &with_insertion(&kept, 10))?;
    assert!(site.cost_of(&orphan)? + site.cost_of(&sound)? < CHANGE_BYTES);
    archives().for_each(|archive| archive.resume());
    for event in events {
        let ids = Vec::from_iter(event?.ids.iter().map(ToString::to_string));
        assert!(!ids.contains(&orphan));
        if ids.contains(&sound) {
            return Ok(());
        }
    }
    panic!("the gateway has stopped")
}
