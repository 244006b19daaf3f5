//! A bad release costs no visit and no data.

use std::fs;
use std::net::TcpListener;

use anyhow::{Context, Result};
use blindmesh_lab::harness::wait_until;
use blindmesh_node::upgrade::stamp;
use blindmesh_upgrade::Stamp;
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use super::scene::*;

/// A release whose node dials only a proxy that never answers.
fn cut_off(program: &str, proxy: &TcpListener) -> Result<String> {
    let address = proxy.local_addr()?;
    Ok(format!(
        "case \" $* \" in *' run '*) exec {program} \"$@\" --proxy socks5://{address};; esac\nexec {program} \"$@\""
    ))
}

#[test]
fn a_release_that_crashes_stays_with_the_first_and_old_code_comes_back_under_a_higher_serial() -> Result<()> {
    let scene = Scene::new(2, QUICK_PROOF)?;
    let loggers = [Logger::start(&scene.fleet[WEIR])?, Logger::start(&scene.fleet[FORD])?];
    let starts = scene.path("starts");
    let began = scene.upgrade(
        ADA,
        &[
            "*",
            &scene.release(1, &format!("case \" $* \" in *' run '*) echo >> {starts};; esac"))?,
            "--first",
            "1",
        ],
    )?;
    let (first, other) = if began["began"]["first"][0] == WEIR { (WEIR, FORD) } else { (FORD, WEIR) };
    scene.wait_for(first, "went_back +0 +1: crashed")?;
    scene.wait_for(other, "waiting +0 +1: others go first")?;
    let status = scene.fleet[ADA].plain_command(["upgrade", "--status"]).output()?;
    assert!(
        status.status.code() == Some(3) && String::from_utf8(status.stdout)?.contains("went back: crashed")
    );

    let (old, again) = (scene.release(0, &scene.sound())?, scene.path("again.release"));
    assert!(refusal(&scene.fleet[ADA], &["upgrade", "*", &old])?.contains("higher --serial"));
    let serial = (installed() + 2).to_string();
    scene.fleet[ADA].json::<Value>(&[
        "release",
        "sign",
        &old,
        "--serial",
        &serial,
        "--key",
        &scene.path("vault"),
        "-o",
        &again,
    ])?;
    scene.upgrade(ADA, &["*", &again, "--first", "1"])?;
    [WEIR, FORD].iter().try_for_each(|it| scene.wait_for(it, "running +2"))?;
    assert_eq!(fs::read(starts)?.len(), 1, "it was tried more than once");
    loggers.into_iter().try_for_each(|it| it.expect_every_row(&scene))
}

#[test]
fn a_release_that_hangs_or_is_no_program_goes_back() -> Result<()> {
    let scene = Scene::new(1, "500 1500 3600000 3600000")?;
    let logger = Logger::start(&scene.fleet[WEIR])?;
    scene.upgrade(ADA, &["*", &scene.release(1, "trap '' TERM\nexec sleep 1000")?])?;
    scene.wait_for(WEIR, "went_back +0 +1: hung")?;

    let (program, file) = (scene.path("foreign"), scene.path("foreign.release"));
    fs::write(
        &program,
        [&b"#!/nowhere\n"[..], &Stamp { serial: stamp().serial + 2, ..stamp().clone() }.to_line()].concat(),
    )?;
    scene.fleet[ADA].json::<Value>(&[
        "release",
        "sign",
        &program,
        "--key",
        &scene.path("vault"),
        "-o",
        &file,
    ])?;
    scene.upgrade(ADA, &["*", &file])?;
    scene.wait_for(WEIR, "went_back +0 +2: could not be started")?;
    logger.expect_every_row(&scene)
}

#[test]
fn a_release_that_cannot_reach_the_archives_is_tried_three_times() -> Result<()> {
    let (scene, proxy) = (Scene::new(1, "500 3600000 2000 3600000")?, TcpListener::bind("127.0.0.1:0")?);
    let logger = Logger::start(&scene.fleet[WEIR])?;
    scene.upgrade(ADA, &["*", &scene.release(1, &cut_off(&scene.path("talkative"), &proxy)?)?])?;
    scene.wait_for(WEIR, "went_back +0 +1: could not replicate")?;
    assert_eq!(scene.fleet[WEIR].log().matches("to try a new release").count(), 3);
    logger.expect_every_row(&scene)
}

#[test]
fn a_new_protocols_release_that_fails_leaves_the_folder_and_what_it_saved_for_the_fix() -> Result<()> {
    let (scene, proxy) = (Scene::new(1, QUICK_PROOF)?, TcpListener::bind("127.0.0.1:0")?);
    let (weir, next) = (&scene.fleet[WEIR], scene.next_program()?.display().to_string());
    let stamp_of =
        |step| Stamp { serial: stamp().serial + step, protocol: stamp().protocol + 1, ..stamp().clone() };
    weir.stop();
    weir.add_flags(["--sync-interval", "1s"]);
    scene.install_in_the_office(next.as_ref())?;
    scene.upgrade(ADA, &["*", &scene.release_by("vault", stamp_of(1), &cut_off(&next, &proxy)?)?])?;
    weir.start()?;
    scene.wait_on(WEIR, WEIR, "on_trial +0 +1")?;
    weir.put("on-trial.txt", b"saved by the bad release")?;
    assert_eq!(folder_version(weir), stamp().folder);
    kill_process(scene.child_of(WEIR).context("the launcher has a child")?, Signal::KILL)?;
    scene.wait_for(WEIR, "went_back +0 +1: crashed")?;
    weir.put("gone-back.txt", b"saved by the old one")?;

    scene.upgrade(ADA, &["*", &scene.release_by("vault", stamp_of(2), &format!("exec {next} \"$@\""))?])?;
    scene.wait_for(WEIR, "running +2")?;
    assert_eq!(folder_version(weir), stamp().folder + 1);
    scene.wait_to_read("gateway-0/on-trial.txt", b"saved by the bad release")?;
    scene.wait_to_read("gateway-0/gone-back.txt", b"saved by the old one")
}

#[test]
fn a_trial_outlasts_stops_and_kills_takes_no_order_deletes_nothing_and_ends_when_any_admin_stops_it()
-> Result<()> {
    let scene = Scene::new(1, NO_PROOF)?;
    let (weir, watched) = (&scene.fleet[WEIR], scene.desk.path().join("camera"));
    fs::create_dir(&watched)?;
    weir.stop();
    weir.add_flags([
        "--watch",
        watched.to_str().unwrap(),
        "--watch-delete",
        "--watch-interval",
        "100ms",
        "--watch-finished-after",
        "1s",
    ]);
    weir.start()?;
    scene.upgrade(ADA, &["*", &scene.release(1, &scene.sound())?])?;
    scene.wait_for(WEIR, "on_trial +0 +1")?;
    assert!(refusal(weir, &["run"])?.contains("already in use"));
    fs::write(watched.join("flood.jpg"), b"a picture")?;
    scene.fleet[ADA].json::<Value>(&[&["set", WEIR, "monthly-budget=2GB"], &PATIENTLY[..]].concat())?;
    assert!(weir.stop().is_some_and(|it| it.success()));
    weir.start()?;
    let child = scene.child_of(WEIR).context("the launcher has a child")?;
    weir.kill();
    let is_gone = || {
        fs::read_to_string(format!("/proc/{}/stat", child.as_raw_nonzero()))
            .map_or(true, |it| it.contains(") Z "))
    };
    wait_until("the child to go with its launcher", || Ok(is_gone()))?;
    weir.start()?;
    scene.wait_to_read("gateway-0/flood.jpg", b"a picture")?;
    weir.sync()?;
    let budget = || weir.json::<Value>(&["status"]).map(|it| it["link"]["budget"].as_u64());
    assert_eq!((budget()?, watched.join("flood.jpg").exists()), (None, true));

    assert_eq!(scene.upgrade(BEN, &["--stop"])?["stopped"], 1);
    scene.wait_for(WEIR, "went_back +0 +1: was withdrawn")?;
    Ok(wait_until("the order and the deletion", || {
        Ok(budget()?.is_some() && !watched.join("flood.jpg").exists())
    })?)
}

#[test]
fn a_program_that_is_killed_has_crashed_even_if_the_service_is_stopped_for_that() -> Result<()> {
    let scene = Scene::new(1, NO_PROOF)?;
    let weir = &scene.fleet[WEIR];
    scene.upgrade(ADA, &["*", &scene.release(1, &scene.sound())?])?;
    scene.wait_for(WEIR, "on_trial +0 +1")?;
    let launcher = rustix::process::Pid::from_raw(weir.pid().unwrap().cast_signed()).unwrap();
    weir.pause();
    kill_process(scene.child_of(WEIR).context("the launcher has a child")?, Signal::KILL)?;
    kill_process(launcher, Signal::TERM)?;
    weir.resume();
    wait_until("the launcher to stop", || Ok(!weir.is_running()))?;
    weir.kill();
    weir.start()?;
    scene.wait_for(WEIR, "went_back +0 +1: crashed")
}
