//! Nothing that a publisher publishes after it has seen a removal opens to the removed machine.

use blindmesh_lab::harness::{Result, Role, State, wait_until};
use blindmesh_links::Link;

use crate::attacker::{Attacker, batches_sent_before_removal, tap};
use crate::mesh::*;

const LARGE_BYTES: u64 = 4 << 20;

#[test]
fn a_backlog_and_a_half_sent_object_are_closed_to_an_analyst_removed_meanwhile() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    let (gateway, radio, archive) = (&mesh["gateway-0"], mesh.link("gateway-0"), &mesh["archive-0"]);
    tap(gateway);
    radio.set_link(Link { bits_per_s: Some(8_000_000), ..Link::default() });
    mesh.start_all()?;
    mesh.converge()?;
    let before = publish(gateway, "before")?;

    let start = radio.traffic().sent;
    let mut backlog = vec![write(gateway, "half-sent", LARGE_BYTES as usize)?];
    wait_until("part of it to leave", || Ok(radio.traffic().sent > start + LARGE_BYTES / 4))?;
    radio.disconnect();
    assert!(radio.traffic().sent < start + LARGE_BYTES, "the link was cut too late to test anything");
    for n in 0..3 {
        backlog.push(write(gateway, &format!("saved-offline-{n}"), 1000)?);
    }
    mesh["analyst-1"].stop();
    mesh["analyst-0"].remove("analyst-1", &[])?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    radio.set_link(Link::default());
    radio.connect();
    mesh.converge()?;
    assert!(radio.traffic().sent < start + LARGE_BYTES * 9 / 8, "bodies were sent again");

    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.overhear(gateway);
    assert!(thief.opens(&before, archive), "the attack must work on what was published earlier");
    assert_closed_since_the_removal(&mesh, &backlog);
    await_reads(&mesh["analyst-0"], &backlog)
}

/// The gateway cannot know at once that its link is dead, so it publishes into it, before there is any removal.
#[test]
fn an_object_whose_batch_was_lost_with_its_link_is_sealed_again_after_a_removal() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    let (gateway, radio, archive) = (&mesh["gateway-0"], mesh.link("gateway-0"), &mesh["archive-0"]);
    tap(gateway);
    mesh.start_all()?;
    mesh.converge()?;
    publish(gateway, "before")?;

    radio.disconnect();
    let lost = write(gateway, "lost-on-its-way", 1000)?;
    mesh["analyst-1"].stop();
    let mut listener = Attacker::stealing(&[&mesh["analyst-1"]]);
    wait_until("its batch to leave", || {
        listener.overhear(gateway);
        Ok(listener.has_seen(&lost))
    })?;
    mesh["analyst-0"].remove("analyst-1", &[])?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    let sent_before = batches_sent_before_removal(gateway);
    radio.connect();
    mesh.converge()?;

    assert_eq!(
        batches_sent_before_removal(gateway),
        sent_before,
        "it published before it asked for the roster"
    );
    assert!(listener.opens(&lost, archive), "the batch that was lost must be one that the thief could open");
    assert_closed_since_the_removal(&mesh, std::slice::from_ref(&lost));
    await_reads(&mesh["analyst-0"], [&lost])
}

/// `analyst-1` gets all that `gateway-0` has sent since it saw the removal, and all that any archive has stored.
fn assert_closed_since_the_removal(mesh: &Mesh, objects: &[Written]) {
    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.overhear_since_removal(&mesh["gateway-0"]);
    for object in objects {
        assert!(thief.has_seen(object), "{} was not published after the removal", object.saved.name);
    }
    mesh.of(Role::Archive).for_each(|archive| thief.read_disk(archive));
    for object in objects {
        assert!(!thief.opens(object, &mesh["archive-0"]), "the thief opened {}", object.saved.name);
    }
}

/// Shows that the test above can fail.
#[test]
fn the_attack_opens_the_backlog_of_a_gateway_that_skips_the_second_seal() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    let gateway = &mesh["gateway-0"];
    gateway.set_env("BLINDMESH_PLANT", "wiretap,skip-reseal");
    let backlog = write(gateway, "saved-offline", 1000)?;
    mesh["analyst-0"].remove("analyst-1", &[OFFLINE])?;
    ["archive-0", "archive-1", "archive-2", "analyst-0"].iter().try_for_each(|name| mesh[name].start())?;
    mesh.converge()?;
    assert_eq!(gateway.sync()?.roster.removed, 1);

    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.overhear_since_removal(gateway);
    assert!(thief.opens(&backlog, gateway));
    Ok(())
}

#[test]
fn an_archive_that_hides_a_removal_gets_nothing_published_and_is_routed_around() -> Result<()> {
    let mesh = Mesh::enrolled(1, 4, 2)?;
    let gateway = &mesh["gateway-0"];
    tap(gateway);
    mesh.start_all()?;
    mesh.converge()?;
    let before = publish(gateway, "before")?;
    gateway.stop();
    let backlog = write(gateway, "backlog", 1000)?;
    mesh["archive-0"].stop();
    mesh["archive-0"].set_env("BLINDMESH_PLANT", "hide-records");
    mesh["archive-0"].start()?;
    mesh["analyst-1"].stop();
    mesh["analyst-0"].remove("analyst-1", &[])?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2 archive-3")?;

    // The gateway reaches only the liar, which reaches everyone.
    mesh.partition(&["gateway-0", "archive-1 archive-2 archive-3"]);
    gateway.start()?;
    wait_until("the liar to be found out", || {
        Ok(gateway.json::<serde_json::Value>(&["status"])?["counters"]["refused"]["withholding"].is_u64())
    })?;
    let status = gateway.status()?;
    assert_eq!((status.roster.removed, status.objects.unreplicated), (0, 1));

    mesh.network.heal();
    assert_eq!(gateway.sync()?.roster.removed, 1);
    mesh["archive-1"].wait_for("the backlog", |status| status.objects.held == 2)?;
    let mut thief = Attacker::stealing(&[&mesh["analyst-1"]]);
    thief.overhear(gateway);
    assert!(thief.opens(&before, &mesh["archive-1"]));
    assert!(thief.has_seen(&backlog) && !thief.opens(&backlog, &mesh["archive-1"]));
    Ok(())
}

#[test]
fn the_second_keys_of_a_stolen_admin_read_nothing_new() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    let before = publish(&mesh["gateway-0"], "before")?;
    let seen = mesh.admit_and_start("analyst-1", Role::Analyst)?;
    let in_depth = mesh.admit_and_start(seen.name(), Role::Analyst)?;
    await_reads(&in_depth, [&before])?;
    mesh.await_roster_of(in_depth.name(), "analyst-0 analyst-1")?;

    // One more, behind the back of the admin who is about to remove it.
    mesh["analyst-0"].stop();
    let unseen = mesh.admit_and_start("analyst-1", Role::Analyst)?;
    await_reads(&unseen, [&before])?;
    mesh["analyst-0"].remove("analyst-1", &[OFFLINE])?;
    mesh["analyst-0"].start()?;
    for laptop in [&mesh["analyst-1"], &seen, &in_depth, &unseen] {
        laptop.wait_for("its removal", |status| status.state == State::Removed)?;
    }
    mesh.converge()?;
    let after = publish(&mesh["gateway-0"], "after")?;
    await_reads(&mesh["analyst-0"], [&after])?;
    assert!(mesh["analyst-0"].status()?.has_alert("void_members"), "admins are told of void members");

    let mut thief = Attacker::stealing(&[&mesh["analyst-1"], &seen, &in_depth, &unseen]);
    thief.read_disk(&mesh["archive-0"]);
    assert!(thief.opens(&before, &mesh["archive-0"]));
    assert!(thief.has_seen(&after) && !thief.opens(&after, &mesh["archive-0"]));
    Ok(())
}

#[test]
fn a_removal_costs_a_gateway_under_20_kb() -> Result<()> {
    let mesh = Mesh::running(2, 3, 2)?;
    let (gateway, radio) = (&mesh["gateway-0"], mesh.link("gateway-0"));
    publish(&mesh["gateway-1"], "history")?;
    publish(gateway, "before")?;
    let start = radio.traffic().total();
    mesh["analyst-0"].remove("analyst-1", &[])?;
    gateway.wait_for("the removal, unasked", |status| status.roster.removed == 1)?;
    publish(gateway, "after")?;
    mesh.converge()?;
    let bytes = radio.traffic().total() - start;
    println!("a removal, a new capsule and one object: {bytes} bytes");
    assert!(bytes < 20_000, "{bytes} bytes");
    Ok(())
}

#[test]
fn admins_are_told_of_a_gateway_whose_admitter_was_removed_before_either_had_synced() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    mesh["analyst-1"].stop();
    mesh.link("analyst-1").disconnect();
    let (gateway, admin) = (mesh.add(Role::Gateway), &mesh["analyst-0"]);
    let newcomers = std::slice::from_ref(&gateway);
    mesh.admit(&mesh["analyst-1"], newcomers, false)?;
    let saved = write(&gateway, "for-nobody", 1000)?;
    admin.remove("analyst-1", &[])?;
    mesh.await_roster_of("analyst-0", "archive-0 archive-1 archive-2")?;
    gateway.start()?;
    admin.wait_for("the alert", |status| {
        status.alerts.iter().any(|it| it.code == "unknown_members" && it.message.contains(gateway.name()))
    })?;

    gateway.stop();
    mesh.admit(admin, newcomers, false)?;
    admin.wait_for("its end", |status| !status.has_alert("unknown_members"))?;
    gateway.sync()?;
    await_reads(admin, [&saved])
}
