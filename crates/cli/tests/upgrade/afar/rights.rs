//! Running new code takes both the release key and an admin, and never happens as root.

use std::fs;
use std::os::unix::fs::{PermissionsExt, chown};

use anyhow::Result;
use blindmesh_lab::harness::{Role, files_under, wait_until};
use blindmesh_node::upgrade::stamp;
use blindmesh_upgrade::Stamp;

use super::scene::*;

fn next() -> Stamp {
    Stamp { serial: stamp().serial + 1, ..stamp().clone() }
}

#[test]
fn the_office_refuses_what_is_signed_wrongly_or_damaged() -> Result<()> {
    let mut scene = Scene::unchartered(1, QUICK_PROOF)?;
    scene.make_key("thief")?;
    let forged = scene.release_by("thief", next(), "exit 1")?;
    assert!(refusal(&scene.fleet[ADA], &["upgrade", "*", &forged])?.contains("no release key"));
    scene.charter("vault")?;
    let (cara, good) = (scene.fleet.enrol_by(ADA, Role::Gateway, 1)?.remove(0), scene.release(1, "exit 1")?);
    let ada = &scene.fleet[ADA];
    assert!(refusal(ada, &["upgrade", "*", &forged])?.contains("a key that the charter does not name"));
    assert!(refusal(&cara, &["upgrade", "*", &good])?.contains("only an admin"));
    assert!(refusal(ada, &["upgrade", "nowhere", &good])?.contains("no station matches"));
    assert!(refusal(ada, &["upgrade", "*", &scene.path("vault")])?.contains("not a file which"));
    assert!(
        refusal(ada, &["release", "key", &scene.path("vault"), "--mesh", &"0".repeat(64)])?
            .contains("exists")
    );
    let key = scene.path("vault");
    assert!(refusal(ada, &["release", "sign", &good, "--key", &key, "-o", &key])?.contains("is no release"));
    let bytes = fs::read(&good)?;
    for (at, why) in [(70, "has been altered"), (bytes.len() - 40, "damaged")] {
        fs::write(&good, [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat())?;
        assert!(refusal(ada, &["upgrade", "*", &good])?.contains(why));
    }
    Ok(())
}

#[test]
fn a_thief_with_both_keys_is_stopped_by_a_new_charter_or_by_its_removal() -> Result<()> {
    let scene = Scene::new(2, QUICK_PROOF)?;
    let (fleet, harm) = (&scene.fleet, scene.path("harm"));
    let carry = |gateway: &str, key, file: &str| {
        scene.upgrade(BEN, &[gateway, &scene.release_by(key, next(), &format!("touch {harm}"))?])?;
        fleet[BEN].json::<serde_json::Value>(&["export", file])?;
        anyhow::Ok(fleet[gateway].json::<serde_json::Value>(&["import", file])?)
    };
    // Each gateway has the whole patch, and the thief's word, before it hears the rest.
    [WEIR, FORD].iter().for_each(|it| _ = fleet[*it].stop());
    carry(WEIR, "vault", &scene.path("first.courier"))?;
    scene.wait_on(WEIR, WEIR, "waiting +0 +1")?;
    scene.charter("new")?;
    fleet[WEIR].start()?;
    scene.wait_on(WEIR, WEIR, "running +0")?;
    carry(FORD, "new", &scene.path("second.courier"))?;
    scene.wait_on(FORD, FORD, "waiting +0 +1")?;
    fleet[ADA].remove(BEN, &PATIENTLY)?;
    fleet[FORD].start()?;
    scene.wait_on(FORD, FORD, "running +0")?;
    assert!(!fs::exists(harm)?);
    Ok(())
}

#[test]
fn a_gateway_refuses_a_release_that_it_could_not_come_back_from_and_says_why() -> Result<()> {
    let scene = Scene::new(1, QUICK_PROOF)?;
    let (folder, platform) = (stamp().folder + 1, "vax-unix".to_owned());
    for (stamp, why) in [
        (Stamp { oldest_folder: folder, folder, ..next() }, "it cannot write a folder of version"),
        (Stamp { platform, ..next() }, "it has no build for"),
    ] {
        scene.upgrade(ADA, &["*", &scene.release_by("vault", stamp, "exit 1")?])?;
        scene.wait_for(WEIR, &format!("refused +0 +1: {why}"))?;
    }
    Ok(())
}

#[test]
fn archives_whose_patches_are_wrong_only_delay_it() -> Result<()> {
    let scene = Scene::new(1, QUICK_PROOF)?;
    let archives = Vec::from_iter(scene.fleet.of(Role::Archive));
    scene.fleet[WEIR].stop();
    scene.upgrade(ADA, &["*", &scene.release(1, &scene.sound())?])?;
    for archive in &archives[1..] {
        let spools = || files_under(&archive.dir().join("programs/attachments"));
        wait_until("its patch", || Ok(!spools().is_empty()))?;
        let mut bytes = fs::read(&spools()[0])?;
        bytes[20] ^= 1;
        fs::write(&spools()[0], bytes)?;
    }
    scene.fleet[WEIR].start()?;
    scene.wait_for(WEIR, "running +1")
}

#[test]
fn root_becomes_the_folders_owner_before_it_runs_a_slot() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        blindmesh_links::skip_test("it must be root");
        return Ok(());
    }
    let scene = Scene::new(1, QUICK_PROOF)?;
    let weir = &scene.fleet[WEIR];
    scene.upgrade(
        ADA,
        &["*", &scene.release(1, &format!("case $* in *whoami) exec id -u;; esac\n{}", scene.sound()))?],
    )?;
    scene.wait_for(WEIR, "running +1")?;
    weir.stop();
    let (open, nobody) = (tempfile::tempdir()?, 65_534);
    let (folder, program) = (open.path().join("node"), open.path().join("blindmesh"));
    blindmesh_lab::harness::copy_folder(&weir.dir().join("programs"), &{
        fs::create_dir(&folder)?;
        folder.join("programs")
    })?;
    fs::copy(REAL, &program)?;
    let said = || {
        let output = std::process::Command::new(&program).arg("--dir").arg(&folder).arg("whoami").output()?;
        anyhow::Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
    };
    assert_eq!(said()?, "0\n");
    fs::set_permissions(open.path(), fs::Permissions::from_mode(0o777))?;
    assert!(said()?.contains("The upgraded program cannot be run"), "{}", said()?);
    chown(folder.join("programs"), Some(nobody), Some(nobody))?;
    fs::set_permissions(open.path(), fs::Permissions::from_mode(0o755))?;
    assert!(said()?.contains("The upgraded program cannot be run"), "{}", said()?);
    files_under(&folder).iter().chain([&folder]).try_for_each(|it| chown(it, Some(nobody), Some(nobody)))?;
    assert_eq!(said()?, "65534\n");
    Ok(())
}

#[test]
fn a_node_that_root_runs_in_another_users_folder_runs_no_slot_and_goes_on() -> Result<()> {
    if !rustix::process::geteuid().is_root() {
        blindmesh_links::skip_test("it must be root");
        return Ok(());
    }
    let scene = Scene::new(1, QUICK_PROOF)?;
    chown(scene.fleet[WEIR].dir(), Some(65_534), Some(65_534))?;
    scene.upgrade(ADA, &["*", &scene.release(1, &scene.sound())?])?;
    scene.wait_for(WEIR, "went_back +0 +1: could not be started")?;
    scene.fleet[WEIR].put_replicated("level.csv", b"1.42")?;
    Ok(())
}
