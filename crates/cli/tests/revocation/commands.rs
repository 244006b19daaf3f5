//! What an admin sees and is refused, with no other machine running.

use blindmesh_lab::harness::{Result, Role, wait_until};
use serde_json::{Value, json};

use crate::mesh::*;

#[test]
fn a_refused_removal_says_why_and_changes_nothing() -> Result<()> {
    let mut mesh = Mesh::enrolled(1, 3, 1)?;
    let reader = mesh.add(Role::Analyst);
    mesh.fleet.admit(&mesh["analyst-0"], &[reader], false)?;
    for (actor, target, reason) in [
        ("analyst-0", "gauge-17", "no machine called gauge-17"),
        ("analyst-1", "gateway-0", "not an admin"),
        ("gateway-0", "archive-0", "not an admin"),
        ("analyst-0", "analyst-0", "no admin"),
        ("analyst-0", "archive-0", "--force"),
    ] {
        let before = mesh[actor].status()?.roster.digest;
        let said = refusal(mesh[actor].command(["remove", target, "--yes", OFFLINE]));
        assert!(said.contains(reason), "{actor} removing {target}: {said}");
        assert_eq!(mesh[actor].status()?.roster.digest, before);
    }
    mesh["analyst-0"].remove("archive-0", &["--force", OFFLINE])?;
    assert_eq!(out(&mesh["analyst-0"])?, names("archive-0"));
    Ok(())
}

#[test]
fn with_no_terminal_to_ask_on_nothing_is_done_without_yes() -> Result<()> {
    let mesh = Mesh::enrolled(1, 3, 1)?;
    let admin = &mesh["analyst-0"];
    let before = admin.status()?.roster.digest;
    for command in ["remove", "keep"] {
        let refused = admin.command([command, "gateway-0", OFFLINE]).output()?;
        assert_eq!(refused.status.code(), Some(2), "{refused:?}");
        assert!(String::from_utf8_lossy(&refused.stderr).contains("--yes"), "{refused:?}");
    }
    assert_eq!(admin.status()?.roster.digest, before);
    Ok(())
}

#[test]
fn removing_an_admin_shows_and_takes_the_analysts_that_it_admitted_but_those_kept() -> Result<()> {
    let mesh = Mesh::enrolled(0, 3, 4)?;
    let admin = &mesh["analyst-3"];
    let plan = admin.plain_command(["remove", "analyst-0", "--dry-run", OFFLINE]).output()?;
    let plan = String::from_utf8_lossy(&plan.stderr);
    assert!(["analyst-1", "analyst-2", "3 archives"].iter().all(|part| plan.contains(part)), "{plan}");
    assert_eq!(out(admin)?, names(""));

    let done: Value = admin.json(&["remove", "analyst-0", "--keep", "analyst-1", "--yes", OFFLINE])?;
    assert_eq!(done["removed"], json!(["analyst-0", "analyst-2"]));
    assert_eq!(done["generation"], json!(admin.status()?.roster.generation.unwrap()));
    assert_eq!(out(admin)?, names("analyst-0 analyst-2"));
    Ok(())
}

#[test]
fn machines_admitted_under_one_name_list_their_backlogs_under_the_names_that_the_roster_gives() -> Result<()>
{
    let mut mesh = Mesh::enrolled(0, 3, 2)?;
    let twins = [mesh.add(Role::Gateway), mesh.add(Role::Gateway)];
    let path = |name: &str| mesh.root().join(format!("{name}.carried")).display().to_string();
    let (request, ticket) = (path("request"), path("ticket"));
    for (admin, twin) in mesh.of(Role::Analyst).zip(&twins) {
        let ask = twin.plain_command(["request", "--role", "gateway", "--name", "weir"]);
        std::fs::write(&request, twin.output(ask)?)?;
        admin.output(admin.command(["admit", "--role", "gateway", "--out", &ticket, &request]))?;
        admin.output(admin.command(["export", &path(admin.name())]))?;
        twin.output(twin.command(["join", &ticket]))?;
        twin.put("level.csv", b"1.42")?;
    }
    for twin in &twins {
        twin.output(twin.command(["import", &path("analyst-0"), &path("analyst-1")]))?;
    }
    assert_ne!(twins[0].ls()?[0].producer, twins[1].ls()?[0].producer);
    Ok(())
}

#[test]
fn status_names_who_has_not_seen_a_removal() -> Result<()> {
    let mesh = Mesh::running(3, 3, 1)?;
    let admin = &mesh["analyst-0"];
    let await_unaware = |names: Value| {
        wait_until(&format!("status to name {names}"), || {
            Ok(admin.json::<Value>(&["status"])?["unaware_of_removal"] == names)
        })
    };
    mesh["gateway-1"].stop();
    admin.remove("gateway-0", &[])?;
    await_unaware(json!(["gateway-1"]))?;
    assert!(String::from_utf8_lossy(&admin.output(admin.plain_command(["status"]))?).contains("gateway-1"));
    mesh["gateway-1"].sync()?;
    await_unaware(json!([]))
}
