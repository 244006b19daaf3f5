//! Revocation on real processes: removals in partitions, thieves, the rewrap, and recovery.

mod allowances;
mod attacker;
mod commands;
mod couriers;
mod cutoffs;
mod deeds;
mod eclipse;
mod envelopes;
#[allow(dead_code, unused_imports, reason = "it is shared with other tests")]
#[path = "../answers/field.rs"]
mod field;
mod first_release;
mod floods;
mod forger;
mod fresh_facts;
mod full_disks;
mod generations;
mod guesses;
mod guests;
mod key_logs;
mod last_copies;
mod lookups;
mod meanings;
mod memory;
mod mesh;
mod names;
mod old_cards;
mod partitions;
mod prompts;
mod publishing;
mod recovery;
mod retiring;
mod rewrap;
mod second_keys;
mod stolen_gateways;
mod suspects;
mod wills;

/// What a gateway sends again with no keys is still lost, and its `sync` must say so.
fn sync_beside_a_loss(gateway: &blindmesh_lab::harness::Node) -> blindmesh_lab::harness::Result<()> {
    let sync = gateway.command(["sync", "--timeout", "120s"]).output()?;
    let said = String::from_utf8_lossy(&sync.stderr);
    assert!(sync.status.code() == Some(3) && said.contains("every archive has lost"), "{said}");
    Ok(())
}
