//! A thief's archives surround a gateway, and tell it nothing.

use std::sync::Arc;

use blindmesh_lab::harness::{Node, Result, Role, wait_until};
use blindmesh_seal::{MachineId, MachineKey};
use blindmesh_sync::affinity;
use blindmesh_sync::limits::TURNS;

use crate::attacker::Attacker;
use crate::mesh::{Mesh, names, out, publish};

const HONEST: &str = "analyst-0 archive-0 archive-1 archive-2";
const THIEFS: &str = "analyst-1 archive-3 archive-4 archive-5";

/// Gives a machine that has yet to ask for admission the key, of a thousand, that `gateway` likes best.
fn grind_key(archive: &Node, gateway: MachineId) -> Result<()> {
    archive.output(archive.command(["request", "--role", "archive", "--name", archive.name()]))?;
    let seeds = (0..1_000).map(|n| *blake3::hash(format!("{} {n}", archive.name()).as_bytes()).as_bytes());
    let best = seeds.min_by_key(|&seed| affinity(gateway, MachineKey::from_seed(seed).id())).unwrap();
    Ok(std::fs::write(archive.dir().join("identity/machine.key"), best)?)
}

/// The thief's archives are removed, with its laptop. The gateway can reach every archive, and has not heard.
fn surrounded_gateway() -> Result<Mesh> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    let archives: Vec<Arc<Node>> = (0..3).map(|_| mesh.add(Role::Archive)).collect();
    let seed = std::fs::read(mesh["gateway-0"].dir().join("identity/machine.key"))?;
    let gateway = MachineKey::from_seed(seed.try_into().unwrap()).id();
    archives.iter().try_for_each(|archive| grind_key(archive, gateway))?;
    mesh.admit(&mesh["analyst-1"], &archives, false)?;
    mesh.start_all()?;
    mesh.converge()?;
    mesh["gateway-0"].stop();

    mesh.partition(&[HONEST, THIEFS]);
    let remover = &mesh["analyst-0"];
    remover.output(remover.command(["remove", "--yes"].into_iter().chain(THIEFS.split(' '))))?;
    mesh.await_roster_of("analyst-0", HONEST)?;
    Ok(mesh)
}

fn assert_thief_opens_nothing_new(mesh: &Mesh) -> Result<()> {
    assert_eq!(out(&mesh["gateway-0"])?, names(THIEFS));
    let after = publish(&mesh["gateway-0"], "after")?;
    mesh["archive-0"].wait_for("the new object", |status| status.objects.held == 1)?;
    let thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    assert!(!thief.opens(&after, &mesh["archive-0"]));
    Ok(())
}

#[test]
fn a_gateway_that_only_runs_to_sync_learns_of_the_removal_within_a_few_syncs() -> Result<()> {
    let mesh = surrounded_gateway()?;
    (0..TURNS).try_for_each(|_| mesh["gateway-0"].sync().map(drop))?;
    assert_thief_opens_nothing_new(&mesh)
}

#[test]
fn a_gateway_that_stays_connected_learns_of_it_unasked() -> Result<()> {
    let mesh = surrounded_gateway()?;
    mesh["gateway-0"].add_flags(["--sync-interval", "1s"]);
    mesh["gateway-0"].start()?;
    wait_until("the gateway to hear of the removal", || Ok(!out(&mesh["gateway-0"])?.is_empty()))?;
    assert_thief_opens_nothing_new(&mesh)
}
