//! Sound releases reach a fleet, whatever befalls it meanwhile.

use std::collections::BTreeSet;
use std::fs;
use std::io::{Read, Write};

use anyhow::Result;
use blindmesh_lab::harness::{Role, copy_folder, files_under, noise_bytes, wait_until};
use blindmesh_node::upgrade::stamp;
use serde_json::Value;

use super::scene::*;

#[test]
fn a_fleet_under_load_moves_to_another_protocol_and_folder_and_loses_nothing() -> Result<()> {
    let scene = Scene::new(2, QUICK_PROOF)?;
    let (fleet, next, file) = (&scene.fleet, scene.next_program()?, scene.path("next.release"));
    // While the archives have another protocol, nothing beckons a gateway, and it calls at each of these.
    fleet.of(Role::Gateway).for_each(|it| it.add_flags(["--sync-interval", "2s"]));
    let loggers = [Logger::start(&fleet[WEIR])?, Logger::start(&fleet[FORD])?];
    let sign = [
        "release",
        "sign",
        next.to_str().unwrap(),
        "--from",
        REAL,
        "--patches-only",
        "--key",
        &scene.path("vault"),
        "-o",
        &file,
    ];
    fleet[ADA].json::<Value>(&sign)?;

    let began = scene.upgrade(ADA, &["*", &file, "--first", "1"])?;
    let (first, other) = if began["began"]["first"][0] == WEIR { (WEIR, FORD) } else { (FORD, WEIR) };
    scene.wait_for(first, "waiting +0 +1: until three archives show it a quorum with protocol")?;
    scene.wait_for(other, "waiting +0 +1: others go first")?;
    scene.install_in_the_office(&next)?;

    for gateway in [first, other] {
        scene.wait_for(gateway, "running +1")?;
        assert_eq!(folder_version(&fleet[gateway]), stamp().folder + 1);
        let version = fleet[gateway].output(fleet[gateway].plain_command(["--version"]))?;
        assert!(String::from_utf8(version)?.contains(&format!("release {}", installed() + 1)));
        fleet[gateway].put_replicated("after.txt", b"commands go through the launcher")?;
    }
    loggers.into_iter().try_for_each(|it| it.expect_every_row(&scene))
}

#[test]
fn a_gateway_that_slept_through_a_change_of_protocol_hears_of_a_removal_and_is_then_upgraded() -> Result<()> {
    let scene = Scene::unchartered(1, QUICK_PROOF)?;
    let (fleet, next) = (&scene.fleet, scene.next_program()?);
    fleet[WEIR].stop();
    fleet[WEIR].put("waiting.txt", b"saved before the removal")?;
    scene.install_in_the_office(&next)?;
    fleet[ADA].remove(BEN, &PATIENTLY)?;
    fleet[WEIR].start()?;
    fleet[WEIR].wait_for("the removal", |it| it.roster.removed == 1 && it.has_alert("other_version"))?;

    scene.charter("vault")?;
    let next_stamp = blindmesh_upgrade::Stamp {
        serial: stamp().serial + 1,
        protocol: stamp().protocol + 1,
        ..stamp().clone()
    };
    scene.upgrade(
        ADA,
        &["*", &scene.release_by("vault", next_stamp, &format!("exec {} \"$@\"", next.display()))?],
    )?;
    // It would call again within the hour.
    fleet[WEIR].stop();
    fleet[WEIR].start()?;
    scene.wait_for(WEIR, "running +1")?;
    scene.wait_to_read("gateway-0/waiting.txt", b"saved before the removal")
}

#[test]
fn a_gateway_that_is_killed_at_each_step_that_shows_on_its_card_is_upgraded_and_loses_nothing() -> Result<()>
{
    let scene = Scene::new(1, QUICK_PROOF)?;
    let (weir, programs) = (&scene.fleet[WEIR], scene.fleet[WEIR].dir().join("programs"));
    let logger = Logger::start(weir)?;
    let ballast = hex::encode(noise_bytes(1, 1 << 20));
    scene.upgrade(ADA, &["*", &scene.release(1, &format!("{}\n# {ballast}", scene.sound()))?])?;
    let mut seen = BTreeSet::new();
    let is_done = || ["a", "b"].iter().all(|it| programs.join(format!("blindmesh-{it}.label")).exists());
    let began = std::time::Instant::now();
    while !is_done() {
        assert!(began.elapsed() < 3 * blindmesh_lab::harness::PATIENCE, "{}", weir.log());
        // A label's length tells a trial from a proof, and a patch is cut off about four times.
        let step = |path: std::path::PathBuf| {
            let length = path.metadata().map_or(0, |it| it.len());
            (if path.extension().is_some_and(|it| it == "label") { length / 8 } else { length >> 18 }, path)
        };
        let steps =
            files_under(&programs).into_iter().filter(|it| !it.starts_with(programs.join("files"))).map(step);
        if steps.filter(|it| seen.insert(it.clone())).count() > 0 {
            weir.kill();
            weir.start()?;
        }
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    assert!(seen.len() >= 4, "{seen:?}");
    scene.wait_for(WEIR, "running +1")?;
    logger.expect_every_row(&scene)
}

#[test]
fn a_rotten_slot_is_mended_a_restored_card_upgrades_again_and_the_highest_serial_wins() -> Result<()> {
    let scene = Scene::new(1, QUICK_PROOF)?;
    let (weir, backup) = (&scene.fleet[WEIR], scene.desk.path().join("backup"));
    weir.stop();
    copy_folder(weir.dir(), &backup)?;
    scene.upgrade(BEN, &["*", &scene.release(2, &scene.sound())?])?;
    scene.upgrade(ADA, &["*", &scene.release(1, "exit 1")?])?;
    weir.start()?;
    scene.wait_for(WEIR, "running +2")?;

    let [a, b] = ["a", "b"].map(|it| weir.dir().join(format!("programs/blindmesh-{it}")));
    wait_until("both slots", || Ok(b.with_extension("label").exists()))?;
    weir.stop();
    fs::write(&a, "#!/bin/sh\nexit 1\n")?;
    weir.start()?;
    wait_until("the slot to be mended", || Ok(fs::read(&a).ok() == fs::read(&b).ok()))?;

    weir.kill();
    fs::remove_dir_all(weir.dir())?;
    copy_folder(&backup, weir.dir())?;
    weir.start()?;
    scene.wait_on(WEIR, WEIR, "running +2")?;
    scene.wait_for(WEIR, "running +2")
}

#[test]
fn a_patch_keeps_to_the_budget_and_goes_on_from_where_it_stopped() -> Result<()> {
    let scene = Scene::new(1, QUICK_PROOF)?;
    let weir = &scene.fleet[WEIR];
    let spent = || weir.json::<Value>(&["status"]).map(|it| it["link"]["spent"].as_u64().unwrap());
    let (before, ballast) = (spent()?, hex::encode(noise_bytes(1, 4_000_000)));
    let limit = |bytes: u64| {
        weir.stop();
        weir.set_flags(["--monthly-budget", &bytes.to_string()]);
        weir.start()
    };
    // On the first of a month the reserve is 46 times what the gateway has spent, and must still leave some room.
    limit(before + 3_900_000)?;
    scene.upgrade(ADA, &["*", &scene.release(1, &format!("{}\n# {ballast}", scene.sound()))?])?;
    scene.wait_for(WEIR, "fetching +0 +1: its budget has no room")?;
    weir.put_replicated("level.csv", b"the reserve is left for readings")?;
    let at_hand = || {
        files_under(&weir.dir().join("programs/attachments"))
            .iter()
            .map(|it| it.metadata().unwrap().len())
            .sum::<u64>()
    };
    let (stopped_at, fetched) = (spent()?, at_hand());
    assert!(
        fetched > 0 && (before + fetched..before + 3_900_000).contains(&stopped_at),
        "{fetched} for {stopped_at}"
    );

    // All of it again would not fit.
    scene.set_times(NO_PROOF)?;
    limit(1 << 30)?;
    scene.wait_for(WEIR, "on_trial +0 +1")?;
    let size = at_hand();
    assert!(spent()? - stopped_at < size - fetched / 2, "{} of {size}", spent()? - stopped_at);
    Ok(())
}

#[test]
fn a_gateway_that_hears_too_few_archives_waits() -> Result<()> {
    let scene = Scene::new(1, QUICK_PROOF)?;
    let dark = scene.fleet.of(Role::Archive).next().unwrap();
    scene.fleet[WEIR].stop();
    scene.upgrade(ADA, &["*", &scene.release(1, &scene.sound())?])?;
    dark.kill();
    scene.fleet[WEIR].start()?;
    scene.wait_for(WEIR, "waiting +0 +1: until three archives")?;
    assert!(!scene.fleet[WEIR].dir().join("programs/blindmesh-a").exists());
    dark.start()?;
    scene.wait_for(WEIR, "running +1")
}

#[test]
fn an_archives_dashboard_and_metrics_say_who_went_back_and_why() -> Result<()> {
    let scene = Scene::new(1, QUICK_PROOF)?;
    let archive = &scene.fleet["archive-0"];
    let address = std::net::SocketAddr::new(archive.address().unwrap().ip(), 7480);
    archive.stop();
    archive.add_flags(["--http", &address.to_string()]);
    archive.start()?;
    // If that was its archive, an idle gateway would not be in touch again for an hour.
    scene.fleet[WEIR].stop();
    scene.upgrade(ADA, &["*", &scene.release(1, "exit 1")?])?;
    scene.fleet[WEIR].start()?;
    let get = |path: &str| {
        let (mut socket, mut answer) = (std::net::TcpStream::connect(address)?, String::new());
        write!(socket, "GET {path} HTTP/1.0\r\n\r\n")?;
        socket.read_to_string(&mut answer).map(|_| answer)
    };
    let went_back = r#"blindmesh_station_upgrade{station="gateway-0",state="went_back"} 1"#;
    wait_until("the metric", || Ok(get("/metrics")?.contains(went_back)))?;
    assert!(
        get("/metrics")?
            .contains(&format!(r#"blindmesh_station_release{{station="gateway-0"}} {}"#, installed()))
    );
    let page = get("/")?;
    assert!(page.contains("went back") && page.contains("<td>crashed</td>"), "{page}");
    Ok(())
}

#[test]
fn a_patch_is_cut_into_pieces_as_it_was() {
    let (spool, pieces) = blindmesh_node::upgrade::ReleaseFile::spool(&[7; 5000]);
    let last = [&[7; 936][..], &[0; 32]].concat();
    let first = [&[7; 4064][..], blake3::hash(&last).as_bytes()].concat();
    assert_eq!((*spool.hash, spool.size), (blake3::hash(&first).into(), 5064));
    assert_eq!(pieces, [first, last].concat());
}

#[test]
fn a_couriers_entries_for_upgrades_are_written_as_they_were() {
    use blindmesh_sync::courier::Entry;
    let upgrades =
        Entry::Upgrades { protocol: 6, rollouts: vec![vec![1].into()], reports: vec![vec![2].into()] };
    let file = blindmesh_sync::orders::Attachment { hash: [3; 32], size: 4 };
    let patch = Entry::Patch { file, offset: 0, pieces: vec![5].into() };
    let payloads = [upgrades, patch].map(|it| hex::encode(&it.to_bytes()[20..]));
    assert_eq!(
        payloads,
        ["82078306814101814102".to_owned(), format!("820883825820{}04004105", "03".repeat(32))]
    );
}

#[test]
fn one_of_the_three_archives_that_listen_may_be_dark() -> Result<()> {
    let mut scene = Scene::new(1, QUICK_PROOF)?;
    let diallers = [(); 2].map(|()| scene.fleet.add_at(Role::Archive, None));
    scene.fleet.admit(&scene.fleet[ADA], &diallers, false)?;
    scene.fleet.start_all()?;
    scene.fleet.converge()?;
    scene.fleet[WEIR].stop();
    scene.upgrade(ADA, &["*", &scene.release(1, &scene.sound())?])?;
    scene.fleet["archive-0"].kill();
    scene.fleet[WEIR].start()?;
    scene.wait_for(WEIR, "running +1")
}
