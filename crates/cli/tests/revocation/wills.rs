//! An archive that is retired leaves its seat to an heir.

use std::fs;

use blindmesh_lab::harness::{Result, Role};
use serde_json::{Value, json};

use crate::mesh::*;

#[test]
fn a_seat_passes_to_the_heir_that_a_stopped_archive_names_and_bad_wills_remove_nobody() -> Result<()> {
    let mut mesh = Mesh::running(1, 6, 1)?;
    let heir = mesh.admit_and_start("analyst-0", Role::Archive)?;
    mesh.await_roster_of(
        "analyst-0",
        "archive-0 archive-1 archive-2 archive-3 archive-4 archive-5 archive-6",
    )?;
    let (admin, old) = (&mesh["analyst-0"], &mesh["archive-0"]);
    let plan = |name| admin.json::<Value>(&["remove", name, "--not-stolen", "--force", "--dry-run"]);
    assert_eq!(plan("archive-0")?["without_heirs"], json!(["archive-0"]));
    assert_eq!(plan("archive-6")?["without_heirs"], json!([]));

    for (name, complaint) in
        [("archive-0", "cannot be"), ("gateway-0", "cannot be"), ("archive-1", "has a seat")]
    {
        assert!(refusal(old.command(["retire", "--heir", name])).contains(complaint), "{name}");
    }
    assert!(refusal(admin.command(["retire", "--heir", heir.name()])).contains("this machine is none"));
    let will = old.output(old.plain_command(["retire", "--heir", heir.name()]))?;
    old.stop();
    assert_eq!(old.output(old.plain_command(["retire", "--heir", heir.name()]))?, will);

    let file = mesh.root().join("will");
    let remove =
        |name| admin.command(["remove", name, "--not-stolen", "--yes", "--will", file.to_str().unwrap()]);
    fs::write(&file, &will[..will.len() - 5])?;
    assert!(refusal(remove("archive-0")).contains("no will"));
    fs::write(&file, &will)?;
    assert!(refusal(remove("archive-1")).contains("which you are not removing"));
    assert_eq!(out(admin)?, names(""));
    old.start()?;
    mesh.converge()?;
    admin.output(remove("archive-0"))?;
    assert_eq!(plan("archive-6")?["without_heirs"], json!(["archive-6"]));
    Ok(())
}
