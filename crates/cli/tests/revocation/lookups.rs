//! A thief admits archives under names whose lookups never end. Their addresses are dialled even once they are out.

#![cfg(all(target_os = "linux", target_env = "gnu"))]

use std::process::{Command, Stdio};

use blindmesh_lab::harness::{PATIENCE, Result, Role, wait_within};
use blindmesh_roster::{Deed, Request};
use blindmesh_seal::{MachineKey, OsEntropy};

use crate::forger::Forger;
use crate::mesh::{Mesh, await_reads, publish};

/// More than any node has threads.
const THIEFS_ARCHIVES: usize = 40;

fn admit_archives_by_name(mesh: &Mesh, stolen: &str) -> Result<Vec<String>> {
    let names: Vec<_> = (0..THIEFS_ARCHIVES).map(|number| format!("tarpit-{number}")).collect();
    let profile = |name: &String| {
        let (key, address) = (MachineKey::generate(&mut OsEntropy), format!("{name}:7400"));
        Request::new(&key, Role::Archive, name, Some(&address), None, None).unwrap().profile()
    };
    let mut machines: Vec<_> = names.iter().map(profile).collect();
    machines.sort_by_key(|profile| profile.id);
    let mut forger = Forger::stealing(&mesh[stolen]);
    let past = forger.roster.heads().clone();
    forger.sign(&past, Deed::Admit { admin: false, machines });
    forger.plant();
    mesh[stolen].start()?;
    mesh.await_roster_of(stolen, "analyst-0 archive-0 archive-1 archive-2 gateway-0")?;
    Ok(names)
}

#[test]
fn names_that_never_resolve_stop_no_save_no_receipt_and_no_read() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let names = admit_archives_by_name(&mesh, "analyst-1")?;
    let (operator, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let removed = names.iter().map(String::as_str).chain(["analyst-1"]);
    operator.output(operator.command(["remove", "--yes", "--force"].into_iter().chain(removed)))?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2 gateway-0")?;

    // glibc opens this file before it sends a query for a name with no dot, and nobody ever writes to it.
    let pipe = operator.dir().join("aliases");
    assert!(Command::new("mkfifo").arg(&pipe).status()?.success());
    for node in ["archive-0", "archive-1", "archive-2", "analyst-0", "gateway-0"].map(|name| &mesh[name]) {
        node.stop();
        // A proxy would look the names up itself.
        std::fs::remove_file(node.dir().join("config.toml"))?;
        node.set_env("HOSTALIASES", pipe.to_str().unwrap());
        node.start()?;
    }
    let mut sync = gateway.command(["sync"]).stdout(Stdio::null()).spawn()?;
    assert!(wait_within(PATIENCE, "the gateway's sync", || Ok(sync.try_wait()?))?.success());
    await_reads(operator, [&publish(gateway, "after")?])
}
