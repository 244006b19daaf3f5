//! What may run: it takes both the release key and an admin.

use blindmesh_roster::{Roster, Trust};
use blindmesh_seal::{MeshId, Signer};
use blindmesh_upgrade::{Rollout, Rollouts};

use crate::cast::*;

fn shelf(roster: &Roster, all: &[&[u8]]) -> Rollouts {
    let mut rollouts = Rollouts::default();
    all.iter().for_each(|it| _ = rollouts.take(roster, it));
    rollouts
}

fn serial_for(gateway: &str, rollouts: &Rollouts, roster: &Roster) -> Option<u64> {
    Some(rollouts.target(roster, id(gateway))?.may_run(PLATFORM)?.program().serial)
}

fn by(admin: &str, number: u64, serial: u64) -> Vec<u8> {
    signed(admin, &rollout(admin, number, &release(&signer("vault"), serial)))
}

fn without(mut roster: Roster, machine: &str) -> Roster {
    roster.remove(&signer("recovery"), vec![Trust { machine: id(machine), tips: [].into() }]).unwrap();
    roster
}

#[test]
fn neither_key_runs_anything_alone() {
    let roster = roster();
    let runs = |bytes: Vec<u8>| serial_for("weir", &shelf(&roster, &[&bytes]), &roster);
    assert_eq!(runs(by("ada", 1, 8)), Some(8));
    for not_an_admin in ["vault", "cara", "weir", "stranger"] {
        assert_eq!(runs(by(not_an_admin, 1, 8)), None, "{not_an_admin}");
    }
    let of_another_mesh = Signer::new(key("vault"), MeshId::from_bytes([9; 32]));
    for wrong in [signer("ada"), signer("recovery"), of_another_mesh] {
        assert_eq!(runs(signed("ada", &rollout("ada", 1, &release(&wrong, 8)))), None);
    }
}

#[test]
fn no_byte_of_a_rollout_or_of_its_release_can_be_changed() {
    let (roster, release) = (roster(), release(&signer("vault"), 8));
    let flipped = |bytes: &[u8], at: usize| [&bytes[..at], &[bytes[at] ^ 1], &bytes[at + 1..]].concat();
    let whole = by("ada", 1, 8);
    let by_an_archive = (0..whole.len()).map(|at| flipped(&whole, at));
    let by_an_admin = (0..release.bytes().len()).map(|at| {
        signed(
            "ada",
            &Rollout { release: Some(flipped(release.bytes(), at).into()), ..rollout("ada", 1, &release) },
        )
    });
    for forged in by_an_archive.chain(by_an_admin) {
        assert_eq!(serial_for("weir", &shelf(&roster, &[&forged]), &roster), None);
    }
}

#[test]
fn a_rollout_ends_with_its_charter_its_admin_or_its_gateway() {
    let rollouts = shelf(&roster(), &[&by("ada", 1, 8)]);
    assert_eq!(serial_for("weir", &rollouts, &chartered(roster(), "vault", 8)), Some(8));
    let (new_key, higher) = (chartered(roster(), "new", 0), chartered(roster(), "vault", 9));
    for roster in [unchartered(), new_key, higher, without(roster(), "ada"), without(roster(), "weir")] {
        assert_eq!(serial_for("weir", &rollouts, &roster), None);
    }
    assert_eq!(serial_for("cara", &rollouts, &roster()), None, "a laptop is never upgraded so");
}

#[test]
fn the_highest_serial_of_concurrent_admins_wins_and_an_old_rollout_cannot_be_played_again() {
    let (roster, old, new, others) = (roster(), by("ada", 1, 12), by("ada", 2, 8), by("ben", 1, 9));
    for order in [[&old, &new, &others], [&others, &new, &old]] {
        assert_eq!(serial_for("weir", &shelf(&roster, &order.map(Vec::as_slice)), &roster), Some(9));
    }
}

#[test]
fn the_rest_fetch_while_the_first_switch_and_widening_is_the_same_attempt() {
    let (roster, all) = (roster(), rollout("ada", 1, &release(&signer("vault"), 8)));
    let staged = shelf(
        &roster,
        &[&signed("ada", &Rollout { first: Some([id("weir")].into_iter().collect()), ..all.clone() })],
    );
    assert_eq!([serial_for("weir", &staged, &roster), serial_for("ford", &staged, &roster)], [Some(8), None]);
    let attempt = |rollouts: &Rollouts| rollouts.target(&roster, id("ford")).map(|it| it.attempt());
    assert_eq!(
        attempt(&staged),
        attempt(&shelf(&roster, &[&signed("ada", &Rollout { number: 2, ..all.clone() })]))
    );
    assert_ne!(attempt(&staged), attempt(&shelf(&roster, &[&by("ada", 2, 8)])));
    let narrow = Rollout { gateways: Some([id("weir")].into_iter().collect()), ..all };
    assert_eq!(attempt(&shelf(&roster, &[&signed("ada", &narrow)])), None);
}

#[test]
fn any_admin_stops_a_rollout_even_as_it_is_widened_but_not_the_next() {
    let (roster, begun) = (roster(), rollout("ada", 1, &release(&signer("vault"), 8)));
    let stop = signed(
        "ben",
        &Rollout { admin: id("ben"), release: None, stops: vec![(id("ada"), 1)], ..begun.clone() },
    );
    let widened = signed("ada", &Rollout { number: 2, ..begun });
    assert_eq!(serial_for("weir", &shelf(&roster, &[&stop, &widened]), &roster), None);
    assert_eq!(serial_for("weir", &shelf(&roster, &[&stop, &by("ada", 3, 8)]), &roster), Some(8));
}
