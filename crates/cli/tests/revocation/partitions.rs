//! Changes made on different sides of a partition all take effect, with nobody to put them in order.

use blindmesh_lab::harness::{Node, Result, Role, State, wait_until};

use crate::attacker::{Attacker, tap};
use crate::mesh::*;

#[test]
fn a_removal_and_two_admissions_in_three_partitions_outlive_the_admins_laptops() -> Result<()> {
    let mut mesh = Mesh::running(2, 3, 4)?;
    let early = publish(&mesh["gateway-1"], "early")?;
    mesh.partition(&[
        "analyst-0 archive-0 gateway-1",
        "analyst-1 archive-1 gateway-0",
        "analyst-2 archive-2 analyst-3",
    ]);
    mesh["analyst-0"].remove("gateway-0", &[OFFLINE])?;
    let gateway = mesh.admit_and_start("analyst-1", Role::Gateway)?;
    let analyst = mesh.admit_and_start("analyst-2", Role::Analyst)?;
    for side in 0..3 {
        mesh.await_roster_of(&format!("analyst-{side}"), &format!("archive-{side}"))?;
    }
    // The removal's generation must outlive its author too.
    let generation = mesh["analyst-0"].status()?.roster.generation.unwrap();
    wait_until("the envelopes to arrive", || {
        Ok(crate::rewrap::envelopes(&mesh["archive-0"], &generation) > 4)
    })?;
    (0..3).try_for_each(|side| mesh.destroy(&format!("analyst-{side}")))?;

    mesh.network.heal();
    mesh.converge()?;
    for node in mesh.nodes().iter().filter(|node| node.is_running() && node.name() != "gateway-0") {
        assert_eq!(out(node)?, names("gateway-0"), "on {}", node.name());
        assert_eq!(node.status()?.roster.members, 10, "on {}", node.name());
    }
    mesh["gateway-0"].wait_for("its removal", |status| status.state == State::Removed)?;
    await_reads(&analyst, [&early, &publish(&gateway, "late")?])
}

#[test]
fn gateways_publish_past_two_concurrently_removed_analysts_while_every_laptop_is_shut() -> Result<()> {
    let mesh = Mesh::enrolled(1, 4, 4)?;
    let gateway = &mesh["gateway-0"];
    tap(gateway);
    mesh.start_all()?;
    mesh.converge()?;
    let before = publish(gateway, "before")?;

    // Each thief's laptop is on the other side, where it is still a member, and is given that side's generation.
    mesh.partition(&["analyst-0 analyst-3 archive-0 archive-1", "analyst-1 analyst-2 archive-2 archive-3"]);
    mesh.link("gateway-0").disconnect();
    mesh["analyst-0"].remove("analyst-2", &[OFFLINE])?;
    mesh["analyst-1"].remove("analyst-3", &[OFFLINE])?;
    for (admin, thief) in [("analyst-0", "analyst-3"), ("analyst-1", "analyst-2")] {
        let generation = mesh[admin].status()?.roster.generation.unwrap();
        wait_until("the thief's envelope", || Ok(crate::rewrap::envelopes(&mesh[thief], &generation) > 3))?;
    }
    mesh.of(Role::Analyst).for_each(|laptop| laptop.kill());
    mesh.network.heal();
    for archive in mesh.of(Role::Archive) {
        archive.wait_for("both removals", |status| status.roster.removed == 2)?;
    }
    mesh.link("gateway-0").connect();
    assert_eq!(gateway.sync()?.roster.generation, None, "each generation is known to one thief");
    let after = publish(gateway, "after")?;

    let mut thieves = Attacker::stealing(&[&mesh["analyst-2"], &mesh["analyst-3"]]);
    thieves.overhear(gateway);
    mesh.converge()?;
    thieves.read_disk(&mesh["archive-0"]);
    assert!(thieves.opens(&before, &mesh["archive-0"]));
    assert!(thieves.has_seen(&after) && !thieves.opens(&after, &mesh["archive-0"]));

    mesh["analyst-0"].start()?;
    mesh["analyst-0"].wait_for("a generation, unasked", |status| {
        status.roster.removed == 2 && status.roster.generation.is_some()
    })?;
    await_reads(&mesh["analyst-0"], [&before, &after])
}

#[test]
fn two_sides_that_removed_each_others_archives_agree_after_the_heal() -> Result<()> {
    let mut mesh = Mesh::running(1, 4, 2)?;
    let early = publish(&mesh["gateway-0"], "early")?;
    mesh.converge()?;
    mesh.partition(&["analyst-0 archive-0 archive-1 gateway-0", "analyst-1 archive-2 archive-3"]);
    // Each side replaces the archives that it has lost, so that they have no member archive in common.
    for (admin, lost) in
        [("analyst-0", ["archive-2", "archive-3"]), ("analyst-1", ["archive-0", "archive-1"])]
    {
        mesh[admin].remove(lost[0], &[lost[1], "--force", OFFLINE])?;
        let replacement = mesh.admit_and_start(admin, Role::Archive)?;
        replacement.wait_for("its fill", |status| status.objects.held == 1)?;
    }
    mesh.network.heal();
    let all_old = names("archive-0 archive-1 archive-2 archive-3");
    for name in ["analyst-0", "analyst-1", "archive-4", "archive-5", "gateway-0"] {
        wait_until(&format!("{name} to have both removals"), || {
            // Archives that are out are dialled seldom, but at once when asked.
            mesh[name].command(["sync", "--timeout", "1s"]).output()?;
            Ok(out(&mesh[name])? == all_old)
        })?;
    }
    mesh.await_roster_of("analyst-0", "analyst-1 archive-4 archive-5")?;
    assert_eq!(mesh["analyst-0"].status()?.roster.members, 5);
    await_reads(&mesh["analyst-1"], [&early])
}

#[test]
fn an_admin_rebuilds_a_mesh_that_has_one_archive_left() -> Result<()> {
    let mut mesh = Mesh::running(1, 4, 1)?;
    let early = publish(&mesh["gateway-0"], "early")?;
    mesh.converge()?;
    ["archive-1", "archive-2", "archive-3"].iter().try_for_each(|name| mesh.destroy(name))?;
    // Restarted, so that none of them has caught up, and none can until the roster shrinks.
    ["archive-0", "analyst-0", "gateway-0"].iter().for_each(|name| mesh[name].kill());
    let backlog = write(&mesh["gateway-0"], "backlog", 300)?;
    ["archive-0", "analyst-0", "gateway-0"].iter().try_for_each(|name| mesh[name].start())?;

    mesh["analyst-0"].remove("archive-1", &["archive-2", "archive-3", "--force", OFFLINE])?;
    let replacements = [(); 2].map(|()| mesh.admit_and_start("analyst-0", Role::Archive));
    mesh.converge()?;
    for archive in replacements {
        assert_eq!(archive?.status()?.objects.held, 2);
    }
    await_reads(&mesh["analyst-0"], [&early, &backlog])
}

/// Such a laptop's `sync` lists every station.
fn keep_the_catalog(laptop: &blindmesh_lab::harness::Node) -> Result<()> {
    let path = laptop.dir().join("config.toml");
    Ok(std::fs::write(&path, format!("keep = 'catalog'\n{}", std::fs::read_to_string(&path)?))?)
}

#[test]
fn a_laptops_sync_lists_what_only_archives_that_it_cannot_dial_hold() -> Result<()> {
    let mesh = Mesh::running(1, 5, 1)?;
    let (laptop, near) = (&mesh["analyst-0"], [&mesh["archive-0"], &mesh["archive-1"]]);
    near.iter().chain([&laptop]).for_each(|node| _ = node.stop());
    keep_the_catalog(laptop)?;
    mesh.partition(&["analyst-0", "archive-2 archive-3 archive-4"]);
    write(&mesh["gateway-0"], "photo", 8 << 20)?;
    mesh["gateway-0"].sync()?;
    for archive in near {
        archive.add_flags(["--rate-limit", "10kB"]);
        archive.start()?;
    }
    laptop.start()?;
    // Its dials have to fail first.
    wait_until("a sync to list it", || {
        laptop.sync()?;
        let listed = laptop.plain_command(["ls", "--names", "--stale", "--no-wait"]).output()?.stdout;
        Ok(String::from_utf8_lossy(&listed).contains("photo"))
    })?;
    assert_eq!(near[0].status()?.objects.held + near[1].status()?.objects.held, 0);
    Ok(())
}

#[test]
fn so_does_its_first_while_those_dials_still_hang() -> Result<()> {
    let mesh = Mesh::running(1, 5, 1)?;
    let (laptop, near) = (&mesh["analyst-0"], [&mesh["archive-0"], &mesh["archive-1"]]);
    near.iter().chain([&laptop]).for_each(|node| _ = node.stop());
    keep_the_catalog(laptop)?;
    mesh.partition(&["analyst-0", "archive-2 archive-3 archive-4"]);
    write(&mesh["gateway-0"], "photo", 8 << 20)?;
    mesh["gateway-0"].sync()?;
    for archive in near {
        archive.add_flags(["--rate-limit", "10kB"]);
        archive.start()?;
    }
    wait_until("them to reach the others", || {
        near.iter().try_fold(true, |all, archive| Ok(all && archive.status()?.holders.live == 5))
    })?;
    laptop.sync()?;
    let listed = laptop.plain_command(["ls", "--names", "--stale", "--no-wait"]).output()?.stdout;
    assert!(String::from_utf8_lossy(&listed).contains("photo"));
    Ok(())
}

/// The latest version is only on three archives that `analyst-0` has not heard of. Every machine is off.
fn with_three_archives_of_another_admins() -> Result<Mesh> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    mesh["gateway-0"].put_replicated("level", b"first")?;
    mesh["analyst-0"].stop();
    let added: Vec<_> =
        (0..3).map(|_| mesh.admit_and_start("analyst-1", Role::Archive)).collect::<Result<_>>()?;
    let gateway = &mesh["gateway-0"];
    mesh.await_roster_of("analyst-1", "archive-0 archive-1 archive-2 archive-3 archive-4 archive-5")?;
    added.iter().try_for_each(|archive| archive.sync().map(drop))?;
    gateway.sync()?;
    let older = ["archive-0", "archive-1", "archive-2"].map(|name| &mesh[name]);
    older.iter().for_each(|archive| _ = archive.stop());
    gateway.put("level", b"second")?;
    gateway.sync_without_quorum()?;
    added.iter().map(|it| &**it).chain([gateway, &mesh["analyst-1"]]).for_each(|node| _ = node.stop());
    Ok(mesh)
}

/// Waits until the admin's reads are refused, for a cause that only a restatement or a readmission ends.
fn await_refusal(admin: &Node) -> Result<()> {
    admin.wait_for("the alert", |status| status.has_alert("list_unsettled"))?;
    let read = admin.command(["get", "gateway-0/level"]).output()?;
    assert_eq!(read.status.code(), Some(3), "{read:?}");
    Ok(())
}

#[test]
fn reads_are_refused_until_a_restatement_has_seen_the_half_of_the_archives_that_it_leaves_out() -> Result<()>
{
    let mesh = with_three_archives_of_another_admins()?;
    let admin = &mesh["analyst-0"];
    for _ in 0..2 {
        recover(&mesh, admin, &["restate", "--without", "analyst-1", "--yes", OFFLINE])?;
    }
    ["archive-0", "archive-1", "archive-2", "analyst-0"].iter().try_for_each(|&name| mesh[name].start())?;
    await_refusal(admin)?;
    recover(&mesh, admin, &["restate", "--without", "analyst-1", "--yes"])?;
    admin.wait_for("the list to settle", |status| !status.has_alert("list_unsettled"))?;
    assert!(admin.get("gateway-0/level").unwrap_err().to_string().contains("may be lost"));
    admin.output(admin.command(["write-off", "--yes"]))?;
    wait_until("a certain read", || Ok(admin.get("gateway-0/level").is_ok_and(|it| it == b"first")))
}

#[test]
fn reads_are_refused_while_three_archives_that_became_void_could_have_the_only_copies() -> Result<()> {
    let mesh = with_three_archives_of_another_admins()?;
    let admin = &mesh["analyst-0"];
    let older = ["archive-0", "archive-1", "archive-2"].map(|name| &mesh[name]);
    let added = ["archive-3", "archive-4", "archive-5"].map(|name| &mesh[name]);
    admin.remove("analyst-1", &[OFFLINE])?;
    older.into_iter().chain([admin]).try_for_each(|node| node.start())?;
    wait_until("the void archives", || Ok(admin.status()?.has_alert("void_members")))?;
    await_refusal(admin)?;
    assert!(admin.remove("archive-3", &[]).is_err());

    admin.json::<serde_json::Value>(&["readmit", "--all"])?;
    added.iter().try_for_each(|archive| archive.start())?;
    wait_until("the latest version", || Ok(admin.get("gateway-0/level").is_ok_and(|it| it == b"second")))
}
