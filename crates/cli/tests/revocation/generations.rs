//! Whoever seals to a generation, every analyst comes to have its secret.

use std::time::Duration;

use blindmesh_lab::harness::{Result, Role, wait_until};
use blindmesh_links::Link;

use crate::mesh::*;

/// `analyst-0` removes a gateway with no network, and never has one again.
fn after_a_removal_in_the_field() -> Result<Mesh> {
    let mesh = Mesh::running(2, 3, 2)?;
    mesh["gateway-1"].stop();
    mesh["analyst-0"].stop();
    mesh.partition(&["analyst-0", "archive-0 archive-1 archive-2"]);
    mesh["analyst-0"].remove("gateway-1", &[OFFLINE])?;
    Ok(mesh)
}

#[test]
fn a_ticket_spreads_no_generation_that_only_one_laptop_has() -> Result<()> {
    let mut mesh = after_a_removal_in_the_field()?;
    let new = mesh.add(Role::Gateway);
    mesh["analyst-0"].output(mesh["analyst-0"].command(["allow", "1GB", OFFLINE]))?;
    mesh.fleet.admit(&mesh["analyst-0"], std::slice::from_ref(&new), false)?;
    mesh.destroy("analyst-0")?;
    let first = publish(&new, "first")?;
    mesh["gateway-0"].sync()?;
    assert_eq!(out(&mesh["gateway-0"])?, names("gateway-1"));
    await_reads(&mesh["analyst-1"], [&first, &publish(&mesh["gateway-0"], "far away")?])
}

#[test]
fn nor_does_a_couriers_file() -> Result<()> {
    let mesh = after_a_removal_in_the_field()?;
    import(&mesh["gateway-0"], &export(&mesh, "analyst-0")?)?;
    mesh.destroy("analyst-0")?;
    assert_eq!(out(&mesh["gateway-0"])?, names("gateway-1"));
    await_reads(&mesh["analyst-1"], [&publish(&mesh["gateway-0"], "after")?])
}

#[test]
fn a_laptop_that_is_not_running_hands_out_a_generation_that_it_has_seen_the_archives_take() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    [gateway, &mesh["gateway-1"]].into_iter().for_each(|node| _ = node.stop());
    admin.remove("gateway-1", &[])?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    admin.stop();
    admin.sync()?;
    import(gateway, &export(&mesh, "analyst-0")?)?;
    assert_eq!(gateway.status()?.roster.generation, admin.status()?.roster.generation);
    Ok(())
}

#[test]
fn what_a_laptop_saved_under_such_a_generation_travels_with_its_envelopes() -> Result<()> {
    let mesh = after_a_removal_in_the_field()?;
    let notes = write(&mesh["analyst-0"], "notes", 300)?;
    let file = export(&mesh, "analyst-0")?;
    mesh.destroy("analyst-0")?;
    assert_eq!(import(&mesh["archive-0"], &file)?["delivered"], 1);
    await_reads(&mesh["analyst-1"], [&notes])
}

#[test]
fn a_gateway_brings_the_envelopes_from_the_only_archive_that_heard_of_a_generation() -> Result<()> {
    let mesh = Mesh::running(2, 4, 2)?;
    let (gateway, first) = (&mesh["gateway-0"], &mesh["archive-0"]);
    [gateway, &mesh["gateway-1"], &mesh["analyst-1"]].into_iter().for_each(|node| _ = node.stop());
    // Had the three restarted while the fourth is gone, no read would be certain, and the gateway would have to wait.
    mesh.partition(&["archive-0 analyst-0 gateway-0", "archive-1 archive-2 archive-3"]);
    mesh["analyst-0"].remove("gateway-1", &[OFFLINE])?;
    mesh.await_roster_of("analyst-0", "archive-0")?;
    gateway.start()?;
    mesh.await_roster_of("analyst-0", "gateway-0")?;
    wait_until("the envelopes", || Ok(gateway.dir().join("data/files/envelopes").exists()))?;
    gateway.stop();
    ["analyst-0", first.name()].into_iter().try_for_each(|name| mesh.destroy(name))?;

    for name in ["archive-1", "archive-2", "archive-3"] {
        assert_eq!(out(&mesh[name])?, names(""));
    }
    mesh.network.heal();
    gateway.start()?;
    await_reads(&mesh["analyst-1"], [&publish(gateway, "after")?])
}

#[test]
fn a_sync_grants_what_another_analyst_lacks() -> Result<()> {
    let mut mesh = Mesh::enrolled(2, 3, 2)?;
    let new = mesh.add(Role::Analyst);
    mesh.fleet.admit(&mesh["analyst-1"], std::slice::from_ref(&new), false)?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh["analyst-0"].remove("gateway-1", &["--sync-timeout=60s"])?;
    mesh["gateway-0"].sync()?;
    let after = publish(&mesh["gateway-0"], "after")?;

    for laptop in [&new, &mesh["analyst-0"], &new] {
        laptop.sync()?;
    }
    assert_eq!(new.get("gateway-0/after")?, after.plaintext);
    Ok(())
}

#[test]
fn a_ticket_has_the_generations_that_were_minted_while_its_admin_was_away() -> Result<()> {
    let mut mesh = Mesh::enrolled(2, 3, 2)?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.start())?;
    mesh["analyst-0"].remove("gateway-1", &["--sync-timeout=60s"])?;
    mesh["gateway-0"].sync()?;
    let after = publish(&mesh["gateway-0"], "after")?;

    let new = mesh.add(Role::Analyst);
    mesh.link("analyst-1").set_link(Link::new(Duration::from_millis(300), None));
    let (request, ticket) = (mesh.root().join("request"), mesh.root().join("ticket"));
    std::fs::write(
        &request,
        new.output(new.plain_command(["request", "--role=analyst", "--name", new.name()]))?,
    )?;
    let mut admit = mesh["analyst-1"].command(["admit", "--role=analyst", "--sync-timeout=60s"]);
    admit.arg("--out").arg(&ticket).arg(&request);
    mesh["analyst-1"].output(admit)?;
    new.output(new.command(["join".as_ref(), ticket.as_os_str()]))?;
    new.sync()?;
    assert_eq!(new.get("gateway-0/after")?, after.plaintext);
    Ok(())
}

#[test]
fn a_retired_gateway_ends_no_generation_until_it_is_removed_again_as_one_that_may_be_stolen() -> Result<()> {
    let mesh = Mesh::running(2, 3, 1)?;
    let (admin, gateway) = (&mesh["analyst-0"], &mesh["gateway-0"]);
    let generation = || Ok::<_, blindmesh_lab::harness::Error>(admin.status()?.roster.generation);
    let first = generation()?;
    mesh["gateway-1"].stop();
    admin.remove("gateway-1", &["--not-stolen", "--unclosed"])?;
    wait_until("the retirement", || Ok(out(gateway)? == names("gateway-1")))?;
    assert_eq!((generation()?, gateway.status()?.roster.generation), (first.clone(), first.clone()));
    await_reads(admin, [&publish(gateway, "after the retirement")?])?;
    assert!(
        refusal(admin.command(["remove", "gateway-1", "--yes", "--not-stolen"])).contains("already removed")
    );

    admin.remove("gateway-1", &[])?;
    let second = generation()?;
    assert!(second.is_some() && second != first);
    wait_until("the new generation", || Ok(gateway.status()?.roster.generation == second))?;
    await_reads(admin, [&publish(gateway, "after the theft")?])
}
