//! A guest reads a long history as cheaply as an analyst does.

use crate::following::Running;
use crate::*;

fn new_guest(fleet: &mut Fleet) -> Result<Arc<Node>> {
    let guest = fleet.add(Role::Guest);
    fleet.admit_with(&fleet["analyst-0"], std::slice::from_ref(&guest), &["--stations", "gateway-0"])?;
    fleet["analyst-0"].sync()?;
    guest.start()?;
    Ok(guest)
}

#[test]
fn a_guest_lists_its_station_from_the_librarians_manifest() -> Result {
    let mut fleet = mesh_with_history(2, 3)?;
    let guest = new_guest(&mut fleet)?;
    run(&fleet["analyst-0"], &["librarian", "appoint", "analyst-0"])?;
    run(&fleet["analyst-0"], &["librarian", "update"])?;
    let (listing, bytes) = cost_of(&guest, &["ls"])?;
    assert_eq!(listing, run(&fleet["analyst-0"], &["ls", "gateway-0/"])?);
    assert!(listing.lines().count() == 4 && bytes < DAY_BYTES, "{bytes} bytes for {listing}");
    assert!(is_day(&run(&guest, &["get", "gateway-0/2026/01/02.csv"])?, 2));
    Ok(())
}

#[test]
fn a_guest_that_follows_misses_no_row_while_the_laptop_is_shut() -> Result {
    let (mut fleet, text) = (Fleet::running(BINARY, 2, 3, 1)?, "one\ntwo\nthree\n");
    save_parts(&fleet["gateway-0"], "a.csv", text, Some(0..4))?;
    let guest = new_guest(&mut fleet)?;
    let follower = Running::start(guest.command(["tail", "--follow", "*/*.csv"]))?;
    follower.expect_rows(&["one"])?;
    fleet["analyst-0"].stop();
    save_parts(&fleet["gateway-1"], "a.csv", "secret\n", Some(0..7))?;
    save_parts(&fleet["gateway-0"], "a.csv", text, Some(4..8))?;
    save_parts(&fleet["gateway-0"], "a.csv", text, Some(8..14))?;
    fleet["analyst-0"].start()?;
    follower.expect_rows(&["two", "three"])
}
