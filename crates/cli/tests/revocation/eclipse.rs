//! A thief's archives surround a gateway, and tell it nothing.

use std::sync::Arc;

use blindmesh_lab::harness::{Node, Result, Role, wait_until};
use blindmesh_roster::{Deed, Profile, Request, Roster, Trust};
use blindmesh_seal::{Heads, MachineId, MachineKey, OsEntropy, SealingKey, Signer};
use blindmesh_sync::affinity;
use blindmesh_sync::limits::{TURNS, TURNS_AFTER_DIAL};

use crate::attacker::{Attacker, roster_of};
use crate::forger::Forger;
use crate::mesh::{Mesh, await_reads, names, out, publish, recover, write};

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
    remover.output(remover.command(["remove", "--yes", "--force"].into_iter().chain(THIEFS.split(' '))))?;
    mesh.await_roster_of("analyst-0", HONEST)?;
    Ok(mesh)
}

fn assert_thief_opens_nothing_new(mesh: &Mesh) -> Result<()> {
    assert_eq!(out(&mesh["gateway-0"])?, names(THIEFS));
    // Half of the list has gone, so nothing is announced until a restatement.
    let after = write(&mesh["gateway-0"], "after", 300)?;
    mesh["gateway-0"].sync_without_quorum()?;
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

/// What the thief signs with the founder's key, on the past of the mesh's first day: it hands over to a second
/// key and removes the founder, which voids every honest admission. The second key then admits the gateway and
/// the thief's archives again, and the honest archives' keys as gateways, which needs no consent.
fn recast_honest_archives(mesh: &Mesh) -> Roster {
    let mut forger = Forger::stealing(&mesh["analyst-0"]);
    let first_day = Heads::new(forger.roster.ids().nth(1));
    let second_key = MachineKey::generate(&mut OsEntropy);
    let sealing_key = Some(SealingKey::from_seed(&[7; 32]));
    let second = Request::new(&second_key, Role::Analyst, "second", None, None, sealing_key).unwrap();
    let past = forger.sign(&first_day, Deed::Admit { admin: true, machines: vec![second.profile()] });
    let founder = Trust { machine: forger.signer.id(), tips: [].into() };
    let past = forger.sign(&past, Deed::Remove { targets: vec![founder] });

    let mut machines = Vec::new();
    for record in forger.roster.records() {
        let Deed::Admit { admin: false, machines: admitted } = record.deed() else { continue };
        for profile in admitted.iter().cloned() {
            let as_gateway = Profile { role: Role::Gateway, address: None, consent: None, ..profile.clone() };
            machines.push(if HONEST.contains(profile.name.as_str()) { as_gateway } else { profile });
        }
    }
    machines.sort_by_key(|profile| profile.id);
    forger.signer = Signer::new(second_key, forger.roster.mesh());
    forger.sign(&past, Deed::Admit { admin: false, machines });
    forger.plant();
    roster_of(&mesh["analyst-0"])
}

#[test]
fn archives_that_a_stolen_founder_recasts_as_gateways_are_still_asked_and_return_as_archives() -> Result<()> {
    let mesh = Mesh::running(1, 6, 2)?;
    let forged = recast_honest_archives(&mesh);
    let (gateway, operator) = (&mesh["gateway-0"], &mesh["analyst-1"]);
    mesh.partition(&["analyst-1 archive-0 archive-1 archive-2", "archive-3 archive-4 archive-5"]);
    for node in mesh.of(Role::Archive).map(Arc::as_ref).chain([gateway, operator]) {
        node.stop();
        std::fs::write(node.dir().join("identity/roster"), forged.to_bytes())?;
    }
    mesh.of(Role::Archive).map(Arc::as_ref).chain([operator]).try_for_each(|node| node.start())?;
    gateway.sync()?;
    assert_eq!(out(gateway)?, names("analyst-0 analyst-1"));

    let without = "analyst-0 archive-3 archive-4 archive-5".split(' ').flat_map(|name| ["--without", name]);
    recover(
        &mesh,
        operator,
        &Vec::from_iter(["restate", "--undo-removals", "--yes"].into_iter().chain(without)),
    )?;
    mesh.await_roster_of("analyst-1", "archive-0 archive-1 archive-2")?;
    (0..TURNS_AFTER_DIAL).try_for_each(|_| gateway.sync().map(drop))?;
    assert_eq!(out(gateway)?, names("analyst-0 second archive-3 archive-4 archive-5"));
    await_reads(operator, [&publish(gateway, "after")?])
}
