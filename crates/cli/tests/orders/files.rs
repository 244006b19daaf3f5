//! `send`.

use std::fs;

use anyhow::Result;
use blindmesh_lab::harness::{Fleet, Role, files_under, wait_until};

use crate::office::*;
use crate::support::{BINARY, Radio, bytes, bytes_under, enrolled};

#[test]
fn a_file_resumes_through_cuts_kills_and_a_change_of_archive_and_then_leaves_every_disk() -> Result<()> {
    const SIZE: usize = 1_500_000;
    let fleet = enrolled(1, 4)?;
    let (ada, gateway, program) = (&fleet[ADA], &fleet[WEIR], bytes(1, SIZE));
    let radio = Radio::fit(gateway, Some(400_000));
    fleet.start_all()?;
    wait_for_key(ada, WEIR)?;
    gateway.stop();
    let order = give(ada, &["send", WEIR, &file(&fleet, "firmware.bin", &program)?])?;
    let before = radio.carried();
    let has_come = |part: usize| {
        let spooled = || bytes_under(&gateway.data_dir().join("attachments"));
        wait_until("more of the file", || {
            Ok(spooled() >= part * SIZE / 5 || inbox(gateway, "firmware.bin").is_some())
        })
    };
    gateway.start()?;
    has_come(1)?;
    gateway.kill();
    assert!(inbox(gateway, "firmware.bin").is_none_or(|it| it == program));
    gateway.start()?;
    has_come(2)?;
    // Whichever it was with has gone, and one stays away.
    fleet.of(Role::Archive).for_each(|archive| archive.kill());
    fleet.of(Role::Archive).skip(1).try_for_each(|archive| archive.start())?;
    has_come(4)?;
    radio.link.disconnect();
    radio.link.connect();
    gateway.sync()?;
    wait_for_state(ada, WEIR, &order, "applied")?;
    assert!(inbox(gateway, "firmware.bin") == Some(program));
    // To begin again even once would cost a fifth more.
    assert!(radio.carried() - before < SIZE + SIZE / 5, "{}", radio.carried() - before);

    fleet["archive-0"].start()?;
    let is_spooled = |node: &std::sync::Arc<blindmesh_lab::harness::Node>| {
        !files_under(&node.data_dir().join("attachments")).is_empty()
    };
    Ok(wait_until("the spools to go", || Ok(!fleet.nodes().iter().any(is_spooled)))?)
}

#[test]
fn a_file_waits_for_room_in_the_budget_and_holds_up_no_order_that_makes_some() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway) = (&fleet[ADA], &fleet[WEIR]);
    configure(gateway, "monthly-budget = '2MB'")?;
    fleet.start_all()?;
    let order = give(ada, &["send", WEIR, &file(&fleet, "large.bin", &bytes(1, 3_000_000))?])?;
    wait_for_state(ada, WEIR, &order, "waiting: the gateway's monthly budget")?;
    // The reserve for readings is left.
    gateway.put_replicated("level.csv", b"1.42")?;
    gateway.sync()?;
    give(ada, &["set", WEIR, "monthly-budget=100MB"])?;
    wait_for_state(ada, WEIR, &order, "applied")?;
    assert!(inbox(gateway, "large.bin") == Some(bytes(1, 3_000_000)));
    Ok(())
}

#[test]
fn a_file_that_has_rotted_on_every_archive_but_one_still_arrives() -> Result<()> {
    let fleet = Fleet::running(BINARY, 3, 3, 1)?;
    for gateway in fleet.of(Role::Gateway) {
        wait_for_key(&fleet[ADA], gateway.name())?;
        gateway.stop();
    }
    give(&fleet[ADA], &["send", "*", &file(&fleet, "table.bin", &bytes(1, 100_000))?])?;
    fleet[ADA].stop();
    for spool in
        fleet.of(Role::Archive).skip(1).flat_map(|it| files_under(&it.data_dir().join("attachments")))
    {
        let mut rotten = fs::read(&spool)?;
        rotten[50_000] ^= 1;
        fs::write(&spool, rotten)?;
    }
    for gateway in fleet.of(Role::Gateway) {
        gateway.start()?;
        wait_until("the file", || Ok(inbox(gateway, "table.bin").is_some()))?;
        assert!(inbox(gateway, "table.bin") == Some(bytes(1, 100_000)));
    }
    Ok(())
}

#[test]
fn no_file_lands_in_a_watched_folder_or_beside_the_gateways_own_settings() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    let (ada, gateway, logger) = (&fleet[ADA], &fleet[WEIR], fleet.root().join("logger"));
    fs::create_dir(&logger)?;
    std::os::unix::fs::symlink(&logger, fleet.root().join("link"))?;
    fleet.start_all()?;
    let sent = file(&fleet, "config.toml", b"on-receive = 'reboot'")?;
    for inbox in [".", "identity", "inbox/..", fleet.root().join("link/in").to_str().unwrap()] {
        gateway.stop();
        let settings = format!("watch = {logger:?}\ninbox = {inbox:?}");
        configure(gateway, &settings)?;
        gateway.start()?;
        wait_for_state(
            ada,
            WEIR,
            &give(ada, &["send", WEIR, &sent])?,
            "refused: the gateway's inbox overlaps",
        )?;
        assert_eq!(fs::read_to_string(gateway.dir().join("config.toml"))?, settings);
        assert_eq!(files_under(&logger).len(), 0);
    }
    gateway.put_replicated("level.csv", b"1.42")?;
    Ok(())
}

#[test]
fn only_the_gateways_own_settings_name_a_command_and_no_files_name_is_run() -> Result<()> {
    let fleet = enrolled(2, 3)?;
    let ada = &fleet[ADA];
    assert_eq!(refusal(&fleet[WEIR], &["run", "--on-receive", "true"])?.0, 2);
    note_arrivals(&fleet, WEIR)?;
    configure(&fleet[FORD], "on-receive = 'exit 7'")?;
    fleet.start_all()?;
    let name = "a b;$(exit 9)`exit 9`'\".cr1";
    let order = give(ada, &["send", "*", &file(&fleet, name, b"")?])?;
    wait_for_state(ada, WEIR, &order, "applied")?;
    assert_eq!(arrivals(&fleet, WEIR), [format!("{name}:")]);
    wait_for_state(ada, FORD, &order, "failed: the file is there, but its command exited with 7")
}
