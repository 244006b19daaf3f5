//! What a stolen admin, `analyst-1`, leaves behind, and what one command does about it.

use blindmesh_lab::harness::{Result, Role, wait_until};
use serde_json::{Value, json};

use crate::attacker::assert_new_objects_are_closed_to;
use crate::field::{wait_for_alert, wait_for_no_alert};
use crate::mesh::*;

fn await_out(mesh: &Mesh, node: &str, expected: &str) -> Result<()> {
    wait_until(&format!("{node} to hold {expected} to be out"), || Ok(out(&mesh[node])? == names(expected)))
}

#[test]
fn a_thief_that_removes_the_stolen_laptop_itself_does_not_save_its_second_key() -> Result<()> {
    let mut mesh = Mesh::running(1, 3, 2)?;
    mesh.admit_and_start("analyst-1", Role::Analyst)?;
    let said =
        mesh["analyst-1"].plain_command(["remove", "analyst-1", "--keep", "analyst-2", "--yes"]).output()?;
    let said = String::from_utf8_lossy(&said.stderr);
    assert!(said.contains("out of the mesh now") && !said.contains("blindmesh sync"), "{said}");
    mesh["analyst-2"].json::<Value>(&["keep", "analyst-2", "--yes"])?;
    assert!(wait_for_alert(&mesh["analyst-0"], "unaccounted_members")?.contains("analyst-2 (by analyst-1)"));

    let done: Value = mesh["analyst-0"].json(&["remove", "analyst-1", "--yes"])?;
    assert_eq!(done["removed"], json!(["analyst-1", "analyst-2"]));
    assert!(!mesh["analyst-0"].status()?.has_alert("unaccounted_members"));
    assert!(refusal(mesh["analyst-0"].command(["remove", "analyst-1", "--yes"])).contains("already removed"));
    await_out(&mesh, "gateway-0", "analyst-1 analyst-2")?;
    assert_new_objects_are_closed_to(&mesh, &["analyst-1", "analyst-2"])
}

#[test]
fn what_a_removed_admin_admitted_raises_an_alert_until_one_command_keeps_or_removes_it() -> Result<()> {
    let mut mesh = Mesh::enrolled(0, 3, 2)?;
    for (role, count) in [(Role::Gateway, 3), (Role::Archive, 1)] {
        let machines: Vec<_> = (0..count).map(|_| mesh.add(role)).collect();
        mesh.fleet.admit(&mesh["analyst-1"], &machines, false)?;
    }
    let admin = &mesh["analyst-0"];
    import(admin, &export(&mesh, "analyst-1")?)?;
    let plan = admin.plain_command(["remove", "analyst-1", "--yes", OFFLINE]).output()?;
    let id = admin.members()?.into_iter().find(|member| member.name == "archive-3").unwrap().id;
    let shown = format!("1 archive, admitted by analyst-1: archive-3 ({}", &id[..8]);
    assert!(String::from_utf8_lossy(&plan.stderr).contains(&shown), "{plan:?}");
    assert!(admin.status()?.has_alert("unaccounted_members"));

    admin.json::<Value>(&["keep", "gateway-0", "--yes", OFFLINE])?;
    let plan: Value =
        admin.json(&["remove", "--admitted-by", "analyst-1", "--dry-run", "--force", OFFLINE])?;
    assert_eq!(plan["targets"].as_array().unwrap().len(), 3);
    assert!(refusal(admin.command(["remove", "archive-3", "--yes", OFFLINE])).contains("cannot be counted"));
    admin.remove("archive-3", &[OFFLINE, "--force"])?;
    let kept: Value = admin.json(&["keep", "--admitted-by", "analyst-1", "--yes", OFFLINE])?;
    assert_eq!(kept["kept"], json!(["gateway-1", "gateway-2"]));
    assert!(!admin.status()?.has_alert("unaccounted_members"));
    Ok(())
}

#[test]
fn a_restatement_does_not_let_back_an_analyst_whose_removal_it_had_not_seen() -> Result<()> {
    let mesh = Mesh::running(1, 3, 3)?;
    let (admin, lost) = (&mesh["analyst-0"], &mesh["analyst-1"]);
    lost.stop();
    mesh["gateway-0"].stop();
    lost.remove("analyst-2", &[OFFLINE])?;
    import(&mesh["gateway-0"], &export(&mesh, "analyst-1")?)?;
    recover(&mesh, admin, &["restate", "--without", "analyst-1", "--yes"])?;

    mesh["gateway-0"].start()?;
    assert!(wait_for_alert(admin, "doubted_removal")?.contains("analyst-2"));
    assert_new_objects_are_closed_to(&mesh, &["analyst-1", "analyst-2"])?;
    assert_eq!(admin.json::<Value>(&["readmit", "--all"])?["admitted"], json!([]));

    // Had it been a thief's removal, the operator would say so.
    admin.json::<Value>(&["keep", "analyst-2", "--yes"])?;
    wait_for_no_alert(admin, "doubted_removal")?;
    await_out(&mesh, "gateway-0", "analyst-1")?;
    await_reads(&mesh["analyst-2"], [&publish(&mesh["gateway-0"], "after all")?])
}

#[test]
fn a_removal_counts_as_seen_by_its_author() -> Result<()> {
    let mesh = Mesh::running(1, 3, 3)?;
    mesh["analyst-0"].stop();
    mesh["analyst-0"].remove("analyst-2", &[OFFLINE])?;
    import(&mesh["analyst-1"], &export(&mesh, "analyst-0")?)?;
    wait_until("everyone to have seen it", || {
        Ok(mesh["analyst-1"].json::<Value>(&["status"])?["unaware_of_removal"] == json!([]))
    })
}
