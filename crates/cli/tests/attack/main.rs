//! Floods and lies against real processes, on loopback. Memory must stay bounded, and honest traffic go on.
//!
//! Lies that need no socket are in `testing/attack`.

mod admins;
mod archives;
mod guests;
mod intruder;
mod local;
mod network;
#[allow(dead_code, reason = "an attacker needs only the client's half")]
#[path = "../../../node/src/net/tls.rs"]
mod tls;

use blindmesh_lab::harness::{Fleet, Node, Role, wait_until};
use blindmesh_lab::measure::Usage;
use blindmesh_roster::Request;
use blindmesh_seal::{MachineKey, OsEntropy};
use blindmesh_sync::wire::Message;
use intruder::*;

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");

/// An object makes the whole trip, and no process has crashed or outgrown its role.
fn assert_unharmed(fleet: &Fleet) {
    assert_trip(fleet, |laptop| drop(laptop.sync().unwrap()));
}

/// The same, where three archives have restarted beside a seized fourth, and so cannot make a read certain.
fn assert_unharmed_though_unsure(fleet: &Fleet) {
    assert_trip(fleet, |laptop| laptop.sync_with_those_in_reach().unwrap());
}

fn assert_trip(fleet: &Fleet, sync: fn(&Node)) {
    let saved = fleet["gateway-0"].put_replicated("level.csv", b"1.42").unwrap();
    sync(&fleet["analyst-0"]);
    assert_eq!(fleet["analyst-0"].get(saved.id).unwrap(), b"1.42");
    assert_within_bounds(fleet);
}

fn assert_within_bounds(fleet: &Fleet) {
    for node in fleet.nodes() {
        assert!(!node.has_crashed(), "{}", node.log());
        let Some(usage) = node.pid().and_then(Usage::of) else { continue };
        let limit_mib = match node.role() {
            Role::Gateway => 32,
            Role::Archive => 256,
            Role::Analyst | Role::Guest => 512,
        };
        println!("{}: {} KiB", node.name(), usage.peak_rss_kib);
        assert!(usage.peak_rss_kib <= limit_mib << 10, "{} took {} KiB", node.name(), usage.peak_rss_kib);
    }
}

fn keys(count: usize) -> Vec<MachineKey> {
    (0..count).map(|_| MachineKey::generate(&mut OsEntropy)).collect()
}

/// For machines that no process will ever run.
fn requests(role: blindmesh_roster::Role, keys: &[MachineKey]) -> Vec<Request> {
    let name = |key: &MachineKey| format!("absent-{}", &key.id().to_string()[..16]);
    keys.iter().map(|key| Request::new(key, role, &name(key), None, None, None).unwrap()).collect()
}
