//! What a stolen admin has signed ends with its removal, and the plan says so.

use blindmesh_lab::harness::{Node, Result, Role};

use crate::field::insisting;
use crate::mesh::*;

/// Removes `analyst-1`, and returns the plan.
fn remove_the_laptop(admin: &Node, flags: &[&str]) -> Result<String> {
    let done = admin.plain_command([&["remove", "analyst-1", "--yes"], flags].concat()).output()?;
    assert!(done.status.success(), "{done:?}");
    Ok(String::from_utf8_lossy(&done.stderr).into_owned())
}

#[test]
fn a_stolen_admins_retraction_ends_with_its_removal_unless_it_is_kept() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, thief) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    mesh["gateway-0"].put_replicated("level", b"old")?;
    let flood = mesh["gateway-0"].put_replicated("level", b"flood")?.id.to_string();
    thief.output(thief.command(["retract", &flood]))?;

    let plan = remove_the_laptop(admin, &[])?;
    assert!(
        plan.contains("retracted 1 object") && plan.contains(&format!("{flood}  gateway-0/level")),
        "{plan}"
    );
    assert_eq!(admin.get_doubted("gateway-0/level")?, b"flood");
    remove_the_laptop(admin, &["--keep-deeds"])?;
    assert_eq!(admin.get("gateway-0/level")?, b"old");
    Ok(())
}

#[test]
fn an_empty_object_is_retracted_by_its_own_id_which_earlier_builds_heed() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, other) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    let empty = mesh["gateway-0"].put_replicated("level", b"")?.id.to_string();
    other.output(other.command(["retract", &empty]))?;
    let plan = remove_the_laptop(admin, &[])?;
    assert!(plan.contains(&format!("{empty}  gateway-0/level")), "{plan}");
    Ok(())
}

#[test]
fn the_plan_says_that_a_retraction_with_no_name_may_be_a_settling() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, other) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    let version = mesh["gateway-0"].put_replicated("level", b"old")?.id.to_string();
    other.output(other.command(["settle", &version]))?;
    let plan = remove_the_laptop(admin, &[])?;
    assert!(plan.contains("`settle`"), "{plan}");
    Ok(())
}

#[test]
fn a_restatement_carries_a_retraction_forward_only_if_it_is_kept() -> Result<()> {
    for (flags, expected) in [(&[][..], "flood"), (&["--keep-deeds"], "old")] {
        let mesh = Mesh::running(1, 3, 2)?;
        let (admin, thief) = (&mesh["analyst-0"], &mesh["analyst-1"]);
        mesh["gateway-0"].put_replicated("level", b"old")?;
        let flood = mesh["gateway-0"].put_replicated("level", b"flood")?.id.to_string();
        thief.output(thief.command(["retract", &flood]))?;
        recover(&mesh, admin, &[&["restate", "--without", "analyst-1", "--yes"], flags].concat())?;
        assert_eq!(
            if flags.is_empty() {
                admin.get_doubted("gateway-0/level")
            } else {
                admin.get("gateway-0/level")
            }?,
            expected.as_bytes()
        );
    }
    Ok(())
}

#[test]
fn a_stolen_admins_vouching_for_a_stolen_gateway_ends_with_its_removal() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, thief) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    let honest = mesh["gateway-0"].put_replicated("level", b"honest")?.id.to_string();
    mesh["gateway-0"].put_replicated("level", b"forged")?;
    admin.remove("gateway-0", &["--trust-through", &honest])?;
    thief.sync()?;
    thief.output(thief.command(["vouch", "gateway-0"]))?;

    let plan = remove_the_laptop(admin, &[])?;
    assert!(plan.contains("They trusted 2 objects of gateway-0. Without their word, it is 1."), "{plan}");
    assert_eq!(admin.get_doubted("gateway-0/level")?, b"honest");
    Ok(())
}

#[test]
fn a_gateway_that_a_former_admin_put_in_anothers_place_hides_no_version_without_a_warning() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    let honest = mesh["gateway-0"].put_replicated("level", b"honest")?.id.to_string();
    mesh["analyst-1"].remove("gateway-0", &[])?;
    let spare = crate::names::enrol_as(&mut mesh, "analyst-1", "spare", &["--replaces", "gateway-0"])?;
    spare.put_replicated("level", b"forged")?;
    let admin = &mesh["analyst-0"];
    let names_the_honest_version = || -> Result<bool> {
        let read = insisting(admin, &["get", "gateway-0/level"])?;
        assert_eq!(read.stdout, b"forged");
        Ok(String::from_utf8_lossy(&read.stderr).contains(&honest))
    };
    assert!(!names_the_honest_version()?);
    remove_the_laptop(admin, &[])?;
    assert!(names_the_honest_version()?);
    remove_the_laptop(admin, &["--keep-deeds"])?;
    assert!(!names_the_honest_version()?);
    Ok(())
}

#[test]
fn a_gateway_whose_removal_a_restatement_had_not_seen_stays_out_until_it_is_kept() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (admin, lost, gateway) = (&mesh["analyst-0"], &mesh["analyst-1"], &mesh["gateway-0"]);
    gateway.put_replicated("level", b"old")?;
    mesh.converge()?;
    admin.stop();
    lost.remove("gateway-0", &[])?;
    for archive in mesh.of(Role::Archive) {
        archive.wait_for("the removal", |status| status.roster.removed == 1)?;
    }
    lost.kill();
    gateway.stop();
    recover(&mesh, admin, &["restate", "--without", "analyst-1", "--yes", OFFLINE])?;
    admin.start()?;
    admin.wait_for("the doubt", |status| status.has_alert("doubted_removal"))?;
    assert!(out(admin)?.contains("gateway-0"));
    assert_eq!(admin.get("gateway-0/level")?, b"old");

    admin.output(admin.command(["keep", "--doubted", "--yes"]))?;
    gateway.start()?;
    gateway.put_replicated("level", b"new")?;
    assert_eq!(admin.get("gateway-0/level")?, b"new");
    Ok(())
}

#[test]
fn the_plan_names_the_deeds_that_a_thief_ended_by_removing_an_honest_admin() -> Result<()> {
    let mesh = Mesh::running(1, 3, 3)?;
    let (admin, thief, honest) = (&mesh["analyst-0"], &mesh["analyst-1"], &mesh["analyst-2"]);
    let wrong = mesh["gateway-0"].put_replicated("level", b"wrong")?.id.to_string();
    honest.output(honest.command(["retract", &wrong]))?;
    thief.remove("analyst-2", &[])?;
    let plan = remove_the_laptop(admin, &[])?;
    assert!(plan.contains("ended these") && plan.contains(&format!("{wrong}  gateway-0/level")), "{plan}");
    Ok(())
}

/// What a read of the gateway's `level` gives, and what it warns of.
fn read_level(analyst: &Node) -> Result<(String, String)> {
    let read = insisting(analyst, &["get", "gateway-0/level"])?;
    Ok((String::from_utf8_lossy(&read.stdout).into(), String::from_utf8_lossy(&read.stderr).into()))
}

#[test]
fn a_replacement_that_has_become_void_is_still_a_later_version_at_its_station() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    mesh["gateway-0"].put_replicated("level", b"older")?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    mesh["analyst-1"].sync()?;
    mesh["analyst-0"].stop();
    crate::names::enrol_as(&mut mesh, "analyst-1", "spare", &["--replaces", "gateway-0"])?
        .put_replicated("level", b"later")?;
    let admin = &mesh["analyst-0"];
    admin.remove("analyst-1", &["--sync-timeout", "0s"])?;
    admin.sync()?;
    let (bytes, warning) = read_level(admin)?;
    assert!(bytes == "older" && warning.contains("later version that is suspect"), "{bytes}: {warning}");

    // It may be a thief's, so removing it trusts nothing unasked.
    admin.remove("spare", &[])?;
    assert_eq!(read_level(admin)?.0, "older");
    admin.output(admin.command(["vouch", "spare"]))?;
    assert_eq!(read_level(admin)?.0, "later");
    Ok(())
}

#[test]
fn a_cutoff_holds_against_a_plain_removal_that_had_not_seen_it() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let (hasty, careful) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    let honest = mesh["gateway-0"].put_replicated("level", b"honest")?.id.to_string();
    mesh["gateway-0"].put_replicated("level", b"forged")?;
    hasty.sync()?;
    hasty.stop();
    hasty.remove("gateway-0", &["--sync-timeout", "0s"])?;
    careful.remove("gateway-0", &["--trust-through", &honest])?;
    hasty.sync()?;
    assert_eq!(read_level(hasty)?.0, "honest");
    Ok(())
}

#[test]
fn what_a_former_admins_cutoff_left_out_is_read_with_a_warning_until_an_admin_decides() -> Result<()> {
    for decision in [&["vouch", "gateway-0"][..], &["retract", "--dismiss", "analyst-1"]] {
        let mesh = Mesh::running(1, 3, 2)?;
        let admin = &mesh["analyst-0"];
        let honest = mesh["gateway-0"].put_replicated("level", b"honest")?.id.to_string();
        mesh["gateway-0"].put_replicated("level", b"forged")?;
        admin.remove("gateway-0", &[])?;
        mesh["analyst-1"].remove("gateway-0", &["--trust-through", &honest])?;
        remove_the_laptop(admin, &[])?;
        let (bytes, warning) = read_level(admin)?;
        assert!(bytes == "forged" && warning.contains("chose not to trust"), "{bytes}: {warning}");
        admin.output(admin.command(decision))?;
        assert_eq!(read_level(admin)?, ("forged".to_owned(), String::new()));
    }
    Ok(())
}

#[test]
fn a_removal_that_chooses_nothing_does_not_end_the_warning_of_a_former_admins_cutoff() -> Result<()> {
    for is_adopted in [false, true] {
        let mesh = Mesh::running(1, 3, 3)?;
        let admin = &mesh["analyst-0"];
        let honest = mesh["gateway-0"].put_replicated("level", b"honest")?.id.to_string();
        mesh["gateway-0"].put_replicated("level", b"forged")?;
        if is_adopted {
            mesh["analyst-2"].remove("gateway-0", &[])?;
        }
        mesh["analyst-1"].remove("gateway-0", &["--trust-through", &honest])?;
        remove_the_laptop(admin, &[])?;
        let words: &[_] = if is_adopted { &["analyst-2", "--keep-deeds"] } else { &["gateway-0"] };
        let plan = admin.plain_command([&["remove", "--dry-run"], words].concat()).output()?;
        let plan = String::from_utf8_lossy(&plan.stderr);
        assert!(plan.contains("analyst-1 chose to trust only 1 object of gateway-0"), "{plan}");
        if is_adopted {
            admin.remove("analyst-2", &["--keep-deeds"])?;
        } else {
            admin.remove("gateway-0", &[])?;
        }
        let (bytes, warning) = read_level(admin)?;
        assert!(bytes == "forged" && warning.contains("chose not to trust"), "{bytes}: {warning}");
        admin.output(admin.command(["vouch", "gateway-0"]))?;
        assert_eq!(read_level(admin)?, ("forged".to_owned(), String::new()));
    }
    Ok(())
}

#[test]
fn an_admin_that_keeps_only_its_own_objects_can_trust_through_one() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    mesh["analyst-0"].set_flags(["--keep", "own"]);
    mesh.start_all()?;
    let honest = mesh["gateway-0"].put_replicated("level", b"honest")?.id.to_string();
    mesh["gateway-0"].put_replicated("level", b"forged")?;
    mesh["analyst-0"].remove("gateway-0", &["--trust-through", &honest])?;
    mesh["analyst-1"].sync()?;
    assert_eq!(read_level(&mesh["analyst-1"])?.0, "honest");
    Ok(())
}

#[test]
fn an_admin_that_keeps_only_its_own_objects_trusts_all_that_has_arrived() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 2)?;
    mesh["analyst-0"].set_flags(["--keep", "own"]);
    mesh.start_all()?;
    mesh["gateway-0"].put_replicated("level", b"honest")?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    mesh["analyst-1"].sync()?;
    assert_eq!(read_level(&mesh["analyst-1"])?, ("honest".to_owned(), String::new()));
    Ok(())
}

#[test]
fn a_rescue_says_that_a_station_is_contested() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    mesh["gateway-0"].put_replicated("level", b"older")?;
    mesh["analyst-0"].remove("gateway-0", &[])?;
    let admins = ["analyst-0", "analyst-1"];
    admins.iter().try_for_each(|admin| mesh[*admin].sync().map(|_| _ = mesh[*admin].stop()))?;
    for (admin, name) in admins.into_iter().zip(["new", "spare"]) {
        crate::names::enrol_as(&mut mesh, admin, name, &["--replaces", "gateway-0", OFFLINE])?;
    }
    admins.iter().try_for_each(|admin| mesh[*admin].sync().map(drop))?;
    mesh.await_roster_of("analyst-1", "archive-0")?;
    let (archive, out) = (&mesh["archive-0"], mesh.root().join("rescued").display().to_string());
    archive.stop();
    let from = archive.dir().display().to_string();
    let args = ["read", "gateway-0/", "--from", &from, "--output", &out];
    let rescue = with_phrase(&mesh, archive, mesh.recovery_phrase(), &args).output()?;
    let said = String::from_utf8_lossy(&rescue.stderr);
    assert!(said.contains("is contested") && !rescue.status.success(), "{said}");
    Ok(())
}

/// Of six archives, only the first three have the gateway's latest version, and they are stopped, as the admin is.
fn with_a_version_that_the_admin_has_not_heard_of() -> Result<Mesh> {
    let mesh = Mesh::running(1, 6, 1)?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    mesh["analyst-0"].stop();
    mesh.of(Role::Archive).skip(3).for_each(|archive| _ = archive.stop());
    mesh["gateway-0"].put("level", b"latest")?;
    mesh["gateway-0"].sync_without_quorum()?;
    mesh["gateway-0"].stop();
    mesh.of(Role::Archive).take(3).for_each(|archive| _ = archive.stop());
    mesh.of(Role::Archive).skip(3).try_for_each(|archive| archive.start())?;
    Ok(mesh)
}

#[test]
fn the_plan_of_a_removal_says_that_three_dark_archives_could_have_later_data() -> Result<()> {
    let mesh = with_a_version_that_the_admin_has_not_heard_of()?;
    let done =
        mesh["analyst-0"].plain_command(["remove", "gateway-0", "--yes", "--sync-timeout=20s"]).output()?;
    assert!(String::from_utf8_lossy(&done.stderr).contains("could not sync"), "{done:?}");
    mesh["archive-3"].wait_for("the removal", |status| status.roster.removed == 1).map(drop)
}

#[test]
fn so_does_the_plan_of_an_admin_that_keeps_only_its_own_objects() -> Result<()> {
    let mesh = with_a_version_that_the_admin_has_not_heard_of()?;
    let admin = &mesh["analyst-0"];
    admin.set_flags(["--keep", "own"]);
    admin.start()?;
    let plan =
        || admin.json::<serde_json::Value>(&["remove", "gateway-0", "--dry-run", "--sync-timeout=20s"]);
    assert_eq!(plan()?["synced"], false);
    mesh.of(Role::Archive).take(3).try_for_each(|archive| archive.start())?;
    mesh.of(Role::Archive).try_for_each(|archive| archive.sync().map(drop))?;
    blindmesh_lab::harness::wait_until("a plan with no caveat", || Ok(plan()?["synced"] == true))
}

#[test]
fn an_admin_whose_budget_is_spent_fails_a_sync_and_still_trusts_all_that_has_arrived() -> Result<()> {
    let mesh = Mesh::running(1, 3, 2)?;
    let admin = &mesh["analyst-0"];
    admin.stop();
    admin.set_flags(["--monthly-budget", "1kB"]);
    admin.start()?;
    admin.wait_for("the budget to be spent", |status| status.has_alert("budget_spent"))?;
    admin.stop();
    mesh["gateway-0"].put_replicated("level", b"honest")?;
    admin.start()?;
    admin.remove("gateway-0", &["--sync-timeout=60s"])?;
    mesh["analyst-1"].sync()?;
    assert_eq!(read_level(&mesh["analyst-1"])?, ("honest".to_owned(), String::new()));
    assert!(refusal(admin.command(["sync"])).contains("budget"));
    Ok(())
}
