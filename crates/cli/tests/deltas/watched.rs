use std::fs;

use blindmesh_lab::harness::{noise_bytes, wait_until};

use crate::{CHANGE_BYTES, Result, Site};

/// Waits until the offline gateway has saved something more.
fn saving<T>(site: &Site, write: impl FnOnce() -> Result<T>) -> Result<T> {
    let before = site.gateway().status()?.objects.unreplicated;
    site.gateway().pause();
    let written = write()?;
    site.gateway().resume();
    site.gateway().wait_for("a save", |status| status.objects.unreplicated != before)?;
    Ok(written)
}

#[test]
fn a_reading_costs_little_and_the_memo_goes_with_the_file() -> Result {
    let site = Site::new()?;
    site.wait_to_read("a.nc", &site.record("a.nc", 300_000)?)?;
    site.gateway().kill();
    site.restart(true)?;
    site.wait_to_read("a.nc", &site.record("a.nc", 20)?)?;
    assert!(site.cost_of(&site.versions("a.nc")?[0])? < CHANGE_BYTES);

    assert!(!site.memos().is_empty());
    fs::remove_file(site.folder.join("a.nc"))?;
    Ok(wait_until("the memo to go", || Ok(site.memos().is_empty()))?)
}

#[test]
fn a_copy_is_sent_whole_when_its_original_is_lost_though_photographs_have_crowded_out_its_memo() -> Result {
    let site = Site::new()?;
    let original = noise_bytes(0, 300_000);
    for name in ["a.bin", "b.bin"] {
        fs::write(site.folder.join("new.tmp"), &original)?;
        fs::rename(site.folder.join("new.tmp"), site.folder.join(name))?;
        site.wait_to_read(name, &original)?;
    }
    assert!(site.cost_of(&site.versions("b.bin")?[0])? < CHANGE_BYTES);
    (1..=18).try_for_each(|n| site.save(&format!("{n}.jpg"), &noise_bytes(n, 100_000)).map(drop))?;
    site.lose_large_objects()?;
    site.restart(true)?;
    site.wait_to_read_despite_a_loss("b.bin", &original)
}

#[test]
fn every_state_that_a_database_had_while_offline_arrives_as_a_small_delta() -> Result {
    let site = Site::new()?;
    let path = site.folder.join("a.sdb");
    let db = rusqlite::Connection::open(&path)?;
    let run = |sql| Ok(db.execute_batch(sql).map(|()| fs::read(&path))??);
    site.wait_to_read("a.sdb", &run("BEGIN; CREATE TABLE r AS SELECT randomblob(100000) AS x; CREATE TABLE now AS SELECT 0 AS n; COMMIT")?)?;

    site.restart(false)?;
    let change = "BEGIN; INSERT INTO r VALUES (zeroblob(3000)); UPDATE now SET n = n + 1; COMMIT";
    let states = (0..10).map(|_| saving(&site, || run(change))).collect::<Result<Vec<_>>>()?;
    site.restart(true)?;
    site.wait_to_read("a.sdb", &fs::read(&path)?)?;
    let versions = site.versions("a.sdb")?;
    let read = Vec::from_iter(versions.iter().map(|id| site.analyst().get(id).unwrap()));
    for state in states {
        let place = read.iter().position(|it| *it == state).expect("each state arrives");
        assert!(site.cost_of(&versions[place])? < CHANGE_BYTES);
    }
    Ok(())
}

#[test]
fn a_recording_and_the_rows_beside_it_arrive_after_an_outage() -> Result {
    let site = Site::new()?;
    site.wait_to_read("a.nc", &site.record("a.nc", 300_000)?)?;
    let (mut rows, mut recording) = (String::new(), Vec::new());
    site.restart(false)?;
    let mut log = fs::File::create(site.folder.join("a.csv"))?;
    for number in 0..20 {
        let row = format!("{number},1.5\n");
        saving(&site, || Ok(std::io::Write::write_all(&mut log, row.as_bytes())?))?;
        rows += &row;
        recording = saving(&site, || site.record("a.nc", 20))?;
    }
    site.restart(true)?;
    site.wait_to_read("a.nc", &recording)?;
    site.wait_to_read("a.csv", rows.as_bytes())?;
    assert!(site.cost_of(&site.versions("a.nc")?[0])? < CHANGE_BYTES);
    Ok(())
}

#[test]
fn a_file_is_saved_again_before_it_is_deleted_if_its_base_has_rotted_and_its_memo_has_gone() -> Result {
    let site = Site::new()?;
    let (gateway, path, base) = (site.gateway(), site.folder.join("b.bin"), noise_bytes(0, 3_000_000));
    let file = [b"another", &base[7..]].concat();
    site.restart(false)?;
    gateway.stop();
    gateway.add_flags(["--watch-delete-unsent", "--watch-finished-after=1s"]);
    gateway.start()?;
    // A file is not deleted while it is open.
    let keep = |path: std::path::PathBuf, bytes: &[u8]| {
        saving(&site, || Ok(fs::write(&path, bytes).and_then(|()| fs::File::open(&path))?))
    };
    let original = site.folder.join("a.bin");
    let (open_original, open) = (keep(original.clone(), &base)?, keep(path.clone(), &file)?);
    drop(open_original);
    wait_until("the original to go", || Ok(!original.exists()))?;
    let mut photos = Vec::new();
    for photo in 1..=18 {
        photos.push(keep(site.folder.join(format!("{photo}.jpg")), &noise_bytes(photo, 100_000))?);
    }
    assert!(site.rot_outbox()?);
    drop(open);
    wait_until("the file to go", || Ok(!path.exists()))?;
    site.restart(true)?;
    gateway.wait_for("all to be sent", |status| status.objects.unreplicated == 0)?;
    site.analyst().sync()?;
    assert!(site.ask(&["get", "--stale", "gateway-0/b.bin"])? == file);
    Ok(())
}

#[test]
fn a_file_whose_base_every_archive_has_lost_is_sent_whole_though_it_never_changes_again() -> Result {
    let site = Site::new()?;
    site.wait_to_read("a.nc", &site.record("a.nc", 300_000)?)?;
    let file = site.record("a.nc", 20)?;
    site.wait_to_read("a.nc", &file)?;
    let orphan = site.versions("a.nc")?.remove(0);
    site.lose_large_objects()?;
    site.gateway().start()?;
    wait_until("it to be saved again", || Ok(site.versions("a.nc").is_ok_and(|ids| ids[0] != orphan)))?;
    site.analyst().stop();
    let said = site.gateway().sync().expect_err("the loss is not written off").to_string();
    assert!(said.contains("every archive has lost"), "{said}");
    site.gateway().output(site.gateway().plain_command(["write-off"]))?;
    site.wait_to_read_after_rot("a.nc", &file)
}
