//! Archives know their lines, from a flag or by measuring them.

use blindmesh_lab::harness::{PATIENCE, wait_within};
use serde_json::{Value, json};

use crate::Result;
use crate::mesh::*;

#[test]
fn an_archive_that_is_declared_slow_finds_that_it_is_thin_once_the_others_have_measured_their_lines() -> Result
{
    let mesh = Mesh::enrolled(1, 4)?;
    let slow = &mesh["archive-0"];
    slow.add_flags(["--uplink", "8kbit"]);
    mesh.start_but(&[])?;
    let uplink = wait_within(PATIENCE, "archive-0 to find that it is thin", || {
        let uplink = slow.json::<Value>(&["status"])?["uplink"].take();
        Ok((uplink["thin"] == true).then_some(uplink))
    })?;
    assert_eq!(uplink, json!({ "bytes_per_s": 1_000, "thin": true }));
    replicate(&mesh["gateway-0"], 0..3, KIB)?;
    Ok(())
}
