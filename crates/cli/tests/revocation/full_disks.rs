//! A gateway whose card is full hears of a removal, from a courier.

use std::fs;
use std::path::PathBuf;

use blindmesh_lab::harness::{Node, Result, Role, copy_folder};
use blindmesh_links::Disk;

use crate::attacker::Attacker;
use crate::field::{MIB, fill, own_disk, wait_for_alert, wait_for_no_alert};
use crate::mesh::*;

/// `gateway-0` has a backlog on a card of its own, and a courier's file has the removal of `analyst-1`.
struct Scene {
    mesh: Mesh,
    backlog: Written,
    news: PathBuf,
    _card: Disk,
}

impl Scene {
    fn new() -> Result<Option<Self>> {
        let mesh = Mesh::enrolled(1, 3, 2)?;
        let (gateway, aside) = (&mesh["gateway-0"], mesh.root().join("aside"));
        fs::rename(gateway.dir(), &aside)?;
        let Some(card) = own_disk(gateway.dir(), 64 * MIB) else { return Ok(None) };
        copy_folder(&aside, gateway.dir())?;
        let backlog = write(gateway, "level.csv", 1000)?;
        mesh["analyst-0"].remove("analyst-1", &[OFFLINE])?;
        let news = export(&mesh, "analyst-0")?;
        Ok(Some(Self { mesh, backlog, news, _card: card }))
    }

    fn gateway(&self) -> &Node {
        &self.mesh["gateway-0"]
    }

    fn loggers_file(&self) -> PathBuf {
        self.gateway().dir().join("logger.dat")
    }

    /// As on a file system that never writes in place, where nothing can be set aside.
    fn fill_with_no_reserve(&self) -> Result<()> {
        fs::write(self.gateway().data_dir().join("files/roster.reserve"), [])?;
        fill(&self.loggers_file())
    }

    fn refusal(&self, command: &str, file: &str) -> String {
        refusal(self.gateway().command([command, self.mesh.root().join(file).to_str().unwrap()]))
    }

    fn assert_export_is_closed_to_the_thief(&self) -> Result<()> {
        let mut thief = Attacker::stealing(&[&self.mesh["analyst-1"]]);
        thief.waylay(&export(&self.mesh, "gateway-0")?);
        assert!(thief.has_seen(&self.backlog) && !thief.opens(&self.backlog, self.gateway()));
        Ok(())
    }
}

#[test]
fn a_full_card_still_takes_a_removal() -> Result<()> {
    let Some(scene) = Scene::new()? else { return Ok(()) };
    fill(&scene.loggers_file())?;
    import(scene.gateway(), &scene.news)?;
    assert_eq!(out(scene.gateway())?, names("analyst-1"));
    scene.assert_export_is_closed_to_the_thief()
}

#[test]
fn a_removal_that_the_card_refused_stops_exports_until_it_is_brought_again() -> Result<()> {
    let Some(scene) = Scene::new()? else { return Ok(()) };
    scene.fill_with_no_reserve()?;
    assert!(scene.refusal("import", "from-analyst-0").contains("could not be written to the disk"));
    fs::remove_file(scene.loggers_file())?;
    assert!(scene.refusal("export", "backlog").contains("import a fresh roster"));
    assert!(scene.gateway().status()?.has_alert("removal_unstored"));
    import(scene.gateway(), &scene.news)?;
    scene.assert_export_is_closed_to_the_thief()
}

#[test]
fn a_running_gateway_publishes_nothing_until_its_card_has_taken_the_removal() -> Result<()> {
    let Some(scene) = Scene::new()? else { return Ok(()) };
    let (mesh, gateway) = (&scene.mesh, scene.gateway());
    gateway.start()?;
    scene.fill_with_no_reserve()?;
    scene.refusal("import", "from-analyst-0");
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh["analyst-0"].sync()?;
    wait_for_alert(gateway, "removal_unstored")?;
    assert!(!gateway.command(["sync", "--timeout=3s"]).output()?.status.success());
    assert_eq!(mesh["archive-0"].status()?.objects.known, 0);
    assert!(scene.refusal("export", "backlog").contains("could not be written to the disk"));

    fs::remove_file(scene.loggers_file())?;
    wait_for_no_alert(gateway, "removal_unstored")?;
    gateway.sync()?;
    gateway.kill();
    assert_eq!(out(gateway)?, names("analyst-1"));
    Ok(())
}

#[test]
fn the_rosters_spare_copy_catches_up_once_it_can_be_written_again() -> Result<()> {
    let Some(scene) = Scene::new()? else { return Ok(()) };
    let gateway = scene.gateway();
    let spare = gateway.dir().join("identity/roster");
    let before = fs::read(&spare)?;
    gateway.start()?;
    // A full card would not do: the node now and then frees a block, which is room enough.
    fs::remove_file(&spare)?;
    fs::create_dir(&spare)?;
    import(gateway, &scene.news)?;
    wait_for_alert(gateway, "disk_errors")?;

    fs::remove_dir(&spare)?;
    wait_for_no_alert(gateway, "disk_errors")?;
    assert!(fs::read(&spare)?.len() > before.len());
    Ok(())
}
