//! A delta is no less safe than the whole file would have been.

use std::path::Path;

use super::*;

fn rot(path: &Path) -> Result {
    blindmesh_lab::harness::lose_parity(path);
    Ok(fs::File::options().write(true).open(path)?.write_all_at(b"rotten", 100_000)?)
}

fn rot_on_every_archive(site: &Site) -> Result {
    site.fleet.converge()?;
    let mut copies = site.fleet.of(Role::Archive).flat_map(|it| files_under(&it.data_dir().join("large")));
    copies.try_for_each(|path| rot(&path))
}

#[test]
fn a_change_to_a_base_that_has_rotted_unnoticed_on_every_archive_reads_once_a_sync_succeeds() -> Result {
    let site = Site::new()?;
    let (gateway, file) = (site.gateway(), noise_bytes(0, 300_000));
    site.deliver("a.db", &file)?;
    rot_on_every_archive(&site)?;
    site.restart(false)?;
    let changed = with_insertion(&file, 10);
    assert!(site.cost_of(site.save("a.db", &changed)?)? < CHANGE_BYTES);
    site.restart(true)?;
    wait_until("a sync to succeed", || Ok(gateway.sync().is_ok()))?;
    gateway.stop();
    assert!(site.analyst().get_stale("gateway-0/a.db")? == changed);
    Ok(())
}

#[test]
fn a_file_goes_whole_if_the_gateway_has_no_copy_of_its_base() -> Result {
    let site = Site::new()?;
    let (gateway, file) = (site.gateway(), noise_bytes(0, 300_000));
    site.deliver("a.db", &file)?;
    gateway.stop();
    gateway.add_flags(["--disk-budget=1kB"]);
    gateway.start()?;
    wait_until("the copy to be dropped", || {
        gateway.put_replicated("level", b"1")?;
        Ok(files_under(&gateway.data_dir().join("large")).is_empty())
    })?;
    let id = site.deliver("a.db", &with_insertion(&file, 10))?;
    site.fleet.converge()?;
    assert!(site.fleet["archive-0"].get_raw(id)?.len() > file.len());
    Ok(())
}

#[test]
fn rot_in_one_unsent_file_costs_none_of_those_that_are_like_it() -> Result {
    let site = Site::new()?;
    site.restart(false)?;
    let files = Vec::from_iter(
        (0..5).map(|day| (format!("day-{day}"), with_insertion(&noise_bytes(0, 300_000), 290_000 + day))),
    );
    for (day, (name, bytes)) in files.iter().enumerate() {
        assert_eq!(site.cost_of(site.save(name, bytes)?)? < CHANGE_BYTES, day > 0);
    }
    site.gateway().stop();
    files.iter().try_for_each(|(name, _)| fs::remove_file(site.folder.join(name)))?;
    let bodies = files_under(&site.gateway().data_dir().join("outbox")).into_iter();
    rot(&bodies
        .filter(|path| path.to_string_lossy().contains("/large-"))
        .min()
        .expect("the first is large"))?;
    site.restart(true)?;
    files.iter().try_for_each(|(name, bytes)| site.wait_to_read(name, bytes))
}

#[test]
fn every_sync_fails_for_an_orphan_whose_file_has_left_the_folder() -> Result {
    let site = Site::new()?;
    let (gateway, monday) = (site.gateway(), site.record("monday.bin", 300_000)?);
    site.wait_to_read("monday.bin", &monday)?;
    site.lose_large_objects()?;
    site.restart(false)?;
    site.drop_in("tuesday.bin", &with_insertion(&monday, 290_000))?;
    gateway.wait_for("a save", |status| status.objects.unreplicated > 0)?;
    fs::remove_file(site.folder.join("tuesday.bin"))?;
    site.restart(true)?;
    gateway.wait_for("receipts", |status| status.objects.unreplicated == 0)?;
    gateway.kill();
    gateway.start()?;
    let said = gateway.sync().expect_err("it cannot be read").to_string();
    assert!(said.contains("1 file went as a change"), "{said}");
    site.fails_until_written_off()?;
    site.sync_after_rot()
}

#[test]
fn every_sync_fails_for_an_orphan_whose_file_went_while_the_node_was_stopped() -> Result {
    let site = Site::new()?;
    let (gateway, monday) = (site.gateway(), site.record("monday.bin", 300_000)?);
    site.wait_to_read("monday.bin", &monday)?;
    site.lose_large_objects()?;
    site.restart(false)?;
    site.drop_in("tuesday.bin", &with_insertion(&monday, 290_000))?;
    gateway.wait_for("a save", |status| status.objects.unreplicated > 0)?;
    gateway.stop();
    fs::remove_file(site.folder.join("tuesday.bin"))?;
    site.restart(true)?;
    wait_until("a sync to tell of it", || {
        Ok(gateway.sync().is_err_and(|it| it.to_string().contains("as a change")))
    })?;
    site.fails_until_written_off()?;
    site.sync_after_rot()
}

#[test]
fn an_orphan_is_sent_again_once_its_file_is_moved_back() -> Result {
    let site = Site::new()?;
    let (monday, away) = (site.record("monday.bin", 300_000)?, site.fleet.root().join("away"));
    let (tuesday, path) = (with_insertion(&monday, 290_000), site.folder.join("tuesday.bin"));
    site.wait_to_read("monday.bin", &monday)?;
    site.lose_large_objects()?;
    site.restart(false)?;
    site.save("tuesday.bin", &tuesday)?;
    fs::rename(&path, &away)?;
    site.restart(true)?;
    for _ in 0..2 {
        wait_until("a sync to tell of it", || {
            Ok(site.gateway().sync().is_err_and(|it| it.to_string().contains("as a change")))
        })?;
    }
    fs::rename(&away, &path)?;
    site.wait_to_read_despite_a_loss("tuesday.bin", &tuesday)
}

#[test]
fn rows_that_were_held_as_a_delta_of_a_lost_file_are_sent_again_whole() -> Result {
    let site = Site::new()?;
    let noise = noise_bytes(0, 400_000);
    let row = |(row, it): (usize, &[u8])| {
        format!("{row},{}\n", String::from_iter(it.iter().map(|it| format!("{it:02x}"))))
    };
    let monday = String::from_iter(noise.chunks(20).enumerate().map(row));
    let right = monday.replace("\n19900,", "\n19900,1");
    site.deliver("monday.csv", monday.as_bytes())?;
    site.lose_large_objects()?;
    site.restart(false)?;
    site.drop_in("corrected.csv", right.as_bytes())?;
    site.gateway().wait_for("a save", |status| status.objects.unreplicated > 0)?;
    site.restart(true)?;
    site.wait_to_read_despite_a_loss("corrected.csv", right.as_bytes())
}

#[test]
fn an_orphan_is_sent_again_though_it_was_rotated_and_another_file_took_its_name() -> Result {
    let site = Site::new()?;
    let (gateway, monday) = (site.gateway(), site.record("monday.bin", 300_000)?);
    let (draft, table) = (site.fleet.root().join("next"), site.folder.join("table.bin"));
    let deliver = |bytes: &[u8]| fs::write(&draft, bytes).and_then(|()| fs::rename(&draft, &table));
    site.wait_to_read("monday.bin", &monday)?;
    site.lose_large_objects()?;
    site.restart(false)?;
    let tuesday = with_insertion(&monday, 290_000);
    deliver(&tuesday)?;
    gateway.wait_for("a save", |status| status.objects.unreplicated > 0)?;
    fs::rename(&table, site.folder.join("tuesday.bin"))?;
    deliver(&noise_bytes(1, 300_000))?;
    gateway.wait_for("the rotation", |status| status.objects.unreplicated >= 3)?;
    site.restart(true)?;
    site.wait_to_read_despite_a_loss("tuesday.bin", &tuesday)
}
