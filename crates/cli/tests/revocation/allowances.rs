//! No member can fill the archives.

use blindmesh_lab::harness::{Node, Result, Role, noise_bytes};
use blindmesh_lab::measure::disk_bytes;
use serde_json::Value;

use crate::field::{MIB, wait_for_no_alert};
use crate::mesh::*;

fn is_declined(mesh: &Mesh, producer: &Node) -> Result<bool> {
    producer.command(["sync", "--timeout=1s"]).output()?;
    mesh.of(Role::Archive).try_fold(false, |any, it| Ok(any || it.status()?.has_alert("over_allowance")))
}

fn stops_at_its_allowance(objects: usize, size: usize) -> Result<()> {
    let mesh = Mesh::running(2, 6, 1)?;
    let (greedy, admin) = (&mesh["gateway-0"], &mesh["analyst-0"]);
    admin.json::<Value>(&["allow", "1MiB", "gateway-0"])?;
    mesh.converge()?;
    for number in 0..objects {
        greedy.put(&number.to_string(), &noise_bytes(number as u64, size))?;
    }
    blindmesh_lab::harness::wait_until("an archive to decline", || is_declined(&mesh, greedy))?;
    publish(&mesh["gateway-1"], "another gateway goes on")?;
    for archive in mesh.of(Role::Archive) {
        archive.stop();
        archive.start()?;
    }
    blindmesh_lab::harness::wait_until("a restart to change nothing", || is_declined(&mesh, greedy))?;

    // Two sets of three archives may each take a whole allowance before they hear of the other's.
    for archive in mesh.of(Role::Archive) {
        let stored: u64 =
            ["segments", "large", "spool"].iter().map(|it| disk_bytes(&archive.data_dir().join(it))).sum();
        assert!(stored < 7 * MIB as u64, "{} has {stored} bytes", archive.name());
    }
    assert!(greedy.status()?.objects.unreplicated > 0);

    admin.json::<Value>(&["allow", "1GB", "gateway-0"])?;
    assert_eq!(greedy.sync()?.objects.unreplicated, 0);
    mesh.of(Role::Archive).try_for_each(|archive| wait_for_no_alert(archive, "over_allowance"))
}

#[test]
fn archives_decline_a_producer_beyond_its_allowance_which_keeps_its_objects_until_that_is_raised()
-> Result<()> {
    stops_at_its_allowance(80, MIB / 5)
}

#[test]
fn an_object_that_is_beyond_the_allowance_is_not_even_begun() -> Result<()> {
    stops_at_its_allowance(1, 16 * MIB)
}
