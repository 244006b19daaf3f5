//! What happens between a command's plan and the operator's yes.

use std::time::Duration;

use blindmesh_lab::harness::{PATIENCE, Result, Role};
use blindmesh_node::admin::{Keeping, Removal};
use blindmesh_node::{Folder, NetOptions, Node, Options};
use blindmesh_seal::{Note, Subject};
use blindmesh_store::{FsDisk, scan};
use tokio::runtime::Runtime;

use crate::mesh::*;

/// Runs `analyst-0` in this process, so that a test can act between a plan and its signing.
fn open_admin(mesh: &Mesh, runtime: &Runtime) -> Node {
    mesh["analyst-0"].stop();
    runtime.block_on(async {
        let node = Node::open(&Folder::new(mesh["analyst-0"].dir()), Options::default()).await.unwrap();
        let proxy = mesh.link("analyst-0").proxy().map(|proxy| proxy.to_string());
        node.start(NetOptions { proxy, ..NetOptions::default() }).await.unwrap();
        node.sync().await.unwrap();
        node
    })
}

fn removal(targets: &str, timeout: Duration) -> Removal {
    Removal { targets: names(targets).into_iter().collect(), timeout, ..Removal::default() }
}

#[test]
fn keeping_a_laptop_that_was_removed_meanwhile_grants_it_nothing() -> Result<()> {
    let (mesh, runtime) = (Mesh::running(0, 3, 3)?, Runtime::new()?);
    let node = open_admin(&mesh, &runtime);
    let keeping = Keeping { machines: vec!["analyst-2".into()], ..Keeping::default() };
    let plan = node.admin().plan_keeping(&keeping).unwrap();
    mesh["analyst-1"].remove("analyst-2", &[])?;
    mesh.await_roster_of("analyst-1", "archive-0 archive-1 archive-2")?;
    let kept = runtime.block_on(async {
        node.sync().await.unwrap();
        let kept = node.admin().keep(plan).await;
        node.shutdown().await;
        kept
    });

    let roster = node.roster();
    let stolen = Subject::Envelope { recipient: roster.identify("analyst-2").unwrap() };
    let leaks = |note: &Note| note.subject() == stolen && roster.is_usable_generation(note.generation());
    let stored = scan::keys(&FsDisk::new(mesh["analyst-0"].data_dir()), roster.mesh()).unwrap();
    assert!(!stored.notes.iter().any(leaks), "the new generation was sealed to the removed laptop");
    assert!(kept.unwrap_err().to_string().contains("analyst-2"));
    Ok(())
}

#[test]
fn archives_that_took_the_only_copies_meanwhile_are_not_removed() -> Result<()> {
    let (mut mesh, runtime) = (Mesh::running(1, 3, 1)?, Runtime::new()?);
    let new: Vec<_> = (0..3).map(|_| mesh.add(Role::Archive)).collect();
    mesh.admit(&mesh["analyst-0"], &new, false)?;
    mesh.start_all()?;
    mesh.converge()?;
    let node = open_admin(&mesh, &runtime);
    let asked = removal("archive-0 archive-1", Duration::from_secs(5));
    let plan = runtime.block_on(node.admin().plan_removal(&asked)).unwrap();
    new[1..].iter().for_each(|archive| _ = archive.stop());
    publish(&mesh["gateway-0"], "meanwhile")?;
    runtime.block_on(node.sync()).unwrap();

    let refused = runtime.block_on(node.admin().remove(plan)).unwrap_err().to_string();
    assert!(refused.contains("fewer than three live copies"), "{refused}");
    assert_eq!(node.roster().archives().len(), 6);
    Ok(())
}

#[test]
fn a_removal_is_refused_if_another_has_meanwhile_left_too_few_archives() -> Result<()> {
    let (mesh, runtime) = (Mesh::running(0, 4, 2)?, Runtime::new()?);
    let node = open_admin(&mesh, &runtime);
    let plan = runtime.block_on(node.admin().plan_removal(&removal("archive-0", PATIENCE))).unwrap();
    mesh["analyst-1"].remove("archive-1", &[])?;
    mesh.await_roster_of("analyst-1", "archive-0 archive-2 archive-3")?;
    runtime.block_on(node.sync()).unwrap();

    let refused = runtime.block_on(node.admin().remove(plan)).unwrap_err().to_string();
    assert!(refused.contains("only 2 of the three archives"), "{refused}");
    Ok(())
}
