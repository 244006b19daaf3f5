//! What the office is told of a card that was copied.

use anyhow::Result;
use blindmesh_lab::harness::Role;

use crate::field::{Image, wait_for_alert, wait_for_no_alert};
use crate::office::*;
use crate::support::{enrolled, start_all_but_gateways};

#[test]
fn a_gateway_with_nothing_to_write_off_blames_no_archive() -> Result<()> {
    let fleet = enrolled(1, 3)?;
    start_all_but_gateways(&fleet)?;
    let (code, said) = refusal(&fleet[WEIR], &["write-off"])?;
    assert_eq!(code, 0, "{said}");
    Ok(())
}

#[test]
fn one_copys_alert_about_a_clone_stands_on_the_other_until_it_is_written_off() -> Result<()> {
    let mut fleet = enrolled(1, 3)?;
    start_all_but_gateways(&fleet)?;
    let twin = fleet.add(Role::Gateway);
    let (archive, mut copies) = (&fleet["archive-0"], [&fleet[WEIR], &*twin]);
    copies[0].put_replicated("level.csv", b"0")?;
    Image::of(copies[0])?.restore(&twin)?;
    copies.iter().try_for_each(|copy| copy.start())?;
    for _ in 0..40 {
        copies[0].put("level.csv", b"1")?;
        if copies[0].sync()?.has_alert("cloned") {
            break;
        }
        copies.reverse();
    }
    let [aware, other] = copies;
    fleet.of(Role::Archive).try_for_each(|it| wait_for_alert(it, "gateway_cloned").map(drop))?;
    aware.stop();
    assert!(other.sync()?.has_alert("cloned"));
    other.stop();
    other.start()?;
    assert!(other.sync()?.has_alert("cloned") && archive.status()?.has_alert("gateway_cloned"));
    other.output(other.command(["write-off"]))?;
    assert!(!other.sync()?.has_alert("cloned"));
    Ok(wait_for_no_alert(archive, "gateway_cloned")?)
}
