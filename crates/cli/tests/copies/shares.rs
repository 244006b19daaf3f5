//! Archives that keep a share, as an operator meets them.

use blindmesh_lab::harness::{Fleet, Id, Role, wait_until};
use serde_json::Value;

use crate::Result;
use crate::mesh::*;

const ADMIN: &str = "analyst-0";
const GIB: u64 = 1 << 30;

/// Nothing runs yet.
fn fleet_with(rooms: &[u64], gateways: usize) -> Result<Fleet> {
    let mut fleet = Fleet::found(env!("CARGO_BIN_EXE_blindmesh"))?;
    let archives = Vec::from_iter(rooms.iter().map(|_| fleet.add(Role::Archive)));
    archives.iter().zip(rooms).for_each(|(archive, &room)| archive.set_room(room));
    fleet.admit(&fleet[ADMIN], &archives, false)?;
    fleet.enrol(Role::Gateway, gateways)?;
    Ok(fleet)
}

/// The running archives that hold an object.
fn holders(fleet: &Fleet, id: Id) -> Vec<String> {
    let holding = fleet.of(Role::Archive).filter(|it| it.is_running() && it.get_raw(id).is_ok());
    holding.map(|it| it.name().to_owned()).collect()
}

#[test]
fn a_log_whose_keepers_are_drained_and_removed_keeps_its_copies_and_reads_whole() -> Result {
    let fleet = fleet_with(&[GIB; 8], 1)?;
    let (admin, gateway) = (&fleet[ADMIN], &fleet["gateway-0"]);
    for refused in [&["copies", "4"][..], &["copies", "2", "--yes"], &["copies", "many", "--yes"]] {
        assert_eq!(exit_code(admin, refused)?, Some(2));
    }
    fleet.start_all()?;
    assert_eq!(admin.json::<Value>(&["copies", "4", "--yes"])?["at_once"], true);
    fleet.converge()?;

    let mut ids = replicate(gateway, 0..20, KIB)?;
    fleet.converge()?;
    let first_holders = holders(&fleet, ids[0]);
    assert!((4..8).contains(&first_holders.len()), "{first_holders:?}");
    for (leaving, first) in first_holders.iter().zip([20, 40]) {
        assert_eq!(admin.json::<Value>(&["drain", leaving, "--wait"])?["left"], 0);
        assert!(holders(&fleet, ids[0]).iter().filter(|name| *name != leaving).count() >= 4);
        admin.remove(leaving, &["--not-stolen", "--sync-timeout", "1m"])?;
        fleet[leaving.as_str()].kill();
        ids.extend(replicate(gateway, first..first + 20, KIB)?);
    }
    fleet.converge()?;
    for number in [0, 20, 59] {
        assert!(holders(&fleet, ids[number]).len() >= 4);
        assert_eq!(admin.get(format!("gateway-0/{number}"))?, contents(number as u64, KIB));
    }
    for archive in fleet.of(Role::Archive).filter(|it| it.is_running()) {
        assert_eq!(archive.sync()?.objects.known, 60);
        assert_eq!(exit_code(archive, &["verify"])?, Some(0));
    }
    assert_eq!(exit_code(admin, &["drain", "gateway-0"])?, Some(1));

    assert_eq!(admin.json::<Value>(&["copies", "3", "--yes"])?["at_once"], false);
    let changing = wait_for(admin, "the change to wait", |it| alert(it, "shares_changing").is_some())?;
    assert_eq!(changing.shares.map(|it| (it.copies, it.copies_asked)), Some((Some(4), Some(3))));
    admin.json::<Value>(&["copies", "4", "--yes"])?;
    wait_for(admin, "the change to be undone", |it| alert(it, "shares_changing").is_none()).map(drop)
}

#[test]
fn an_archive_that_is_too_small_is_a_healthy_member() -> Result {
    let fleet = fleet_with(&[GIB, GIB, GIB, MIB as u64], 1)?;
    fleet.start_all()?;
    for first in (0..200).step_by(20) {
        replicate(&fleet["gateway-0"], first..first + 20, 16 * KIB)?;
    }
    fleet.converge()?;
    let small = &fleet["archive-3"];
    small.kill();
    small.start()?;
    let objects = small.sync()?.objects;
    assert!(objects.known == 200 && (1..100).contains(&objects.held), "{objects:?}");
    for node in [small, &fleet[ADMIN]] {
        wait_until("a check to pass", || {
            Ok(exit_code(node, &["status", "--check"]).is_ok_and(|it| it == Some(0)))
        })?;
    }
    let said = String::from_utf8(small.output(small.plain_command(["status"]))?)?;
    assert!(said.contains("1 full") && said.contains("room here"), "{said}");
    Ok(())
}
