use std::fs;

use blindmesh_lab::harness::wait_until;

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
fn a_live_file_is_sent_whole_when_an_old_version_is_retracted_and_not_when_its_latest_is() -> Result {
    let site = Site::new()?;
    site.wait_to_read("a.nc", &site.record("a.nc", 300_000)?)?;
    let first = site.versions("a.nc")?.remove(0);
    let second = site.record("a.nc", 20)?;
    site.wait_to_read("a.nc", &second)?;
    site.gateway().stop();
    site.ask(&["retract", &first])?;
    assert!(site.analyst().get("gateway-0/a.nc").is_err());
    site.gateway().start()?;
    site.wait_to_read("a.nc", &second)?;
    assert_eq!(site.analyst().get_with_warnings("gateway-0/a.nc")?.1, "");

    site.wait_to_read("a.nc", &site.record("a.nc", 20)?)?;
    site.ask(&["retract", "gateway-0/a.nc"])?;
    site.gateway().sync()?;
    let count = site.analyst().ls()?.len();
    fs::write(site.folder.join("later.csv"), "1,2\n")?;
    site.wait_to_read("later.csv", b"1,2\n")?;
    assert_eq!(site.analyst().ls()?.len(), count + 1);
    Ok(())
}

#[test]
fn the_states_of_a_growing_database_are_gathered_but_never_across_a_deletion() -> Result {
    let site = Site::new()?;
    let path = site.folder.join("a.sdb");
    let db = rusqlite::Connection::open(&path)?;
    let run = |sql| Ok(db.execute_batch(sql).map(|()| fs::read(&path))??);
    site.wait_to_read("a.sdb", &run("CREATE TABLE r AS SELECT randomblob(100000) AS x")?)?;
    let before = site.versions("a.sdb")?.len();

    site.restart(false)?;
    for _ in 0..70 {
        saving(&site, || run("INSERT INTO r VALUES (zeroblob(3000))"))?;
    }
    site.restart(true)?;
    site.wait_to_read("a.sdb", &fs::read(&path)?)?;
    let versions = site.versions("a.sdb")?.len() - before;
    assert!(versions <= 20, "{versions}");

    site.restart(false)?;
    saving(&site, || run("INSERT INTO r VALUES (randomblob(5000))"))?;
    let fullest = saving(&site, || run("INSERT INTO r VALUES (randomblob(5000))"))?;
    saving(&site, || run("DELETE FROM r WHERE length(x) = 5000"))?;
    let last = saving(&site, || run("INSERT INTO r VALUES (randomblob(20000))"))?;
    site.restart(true)?;
    site.wait_to_read("a.sdb", &last)?;
    assert!(site.versions("a.sdb")?.iter().any(|id| site.analyst().get(id).is_ok_and(|it| it == fullest)));
    Ok(())
}

#[test]
fn a_recording_is_gathered_with_the_rows_beside_it() -> Result {
    let site = Site::new()?;
    site.wait_to_read("a.nc", &site.record("a.nc", 300_000)?)?;
    let (before, mut rows, mut recording) = (site.analyst().ls()?.len(), String::new(), Vec::new());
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
    assert_eq!(site.analyst().ls()?.len(), before + 2);
    assert!(site.cost_of(&site.versions("a.nc")?[0])? < CHANGE_BYTES);
    Ok(())
}
