//! `du`.

use crate::*;

fn du(node: &Node, args: &[&str]) -> Result<String> {
    let mut lines = Vec::new();
    node.each_line(&[&["du"], args].concat(), |it: Value| {
        lines.push(format!("{} {} {}", it["folder"].as_str().unwrap(), it["files"], it["size"]))
    })?;
    Ok(lines.join(", "))
}

#[test]
fn sizes_add_up_the_latest_versions_by_station_and_folder_and_are_never_silently_short() -> Result {
    let fleet = Fleet::running(BINARY, 2, 3, 1)?;
    let laptop = &fleet["analyst-0"];
    assert_eq!(du(laptop, &[])?, " 0 0");
    for (name, size) in [("a/x/1", 7), ("a/x/1", 1), ("a/2", 20), ("a.csv", 300), ("ab/3", 4000), ("z", 0)] {
        fleet["gateway-0"].put_replicated(name, &vec![0; size])?;
    }
    save_parts(&fleet["gateway-1"], "a/log", "one\ntwo\n", [0..4, 4..8])?;

    let stations = "gateway-0/ 5 4321, gateway-1/ 1 8,  6 4329";
    assert_eq!(du(laptop, &["--depth", "0"])?, stations);
    let folders = "gateway-0/a/ 2 21, gateway-0/ab/ 1 4000, gateway-0/ 5 4321, gateway-1/a/ 1 8, gateway-1/ 1 8,  6 4329";
    assert_eq!(du(laptop, &[])?, folders);
    assert_eq!(
        du(laptop, &["gateway-0/a/"])?,
        "gateway-0/a/x/ 1 1, gateway-0/a/ 2 21, gateway-0/ 2 21,  2 21"
    );
    assert_eq!(du(laptop, &["*/*.csv"])?, "gateway-0/ 1 300,  1 300");

    assert!(failure(&fleet["archive-0"], &["du"], 1)?.contains("cannot read"));
    fleet.of(Role::Archive).for_each(|archive| archive.kill());
    assert!(!failure(laptop, &["du"], 3)?.contains("in all"));
    assert_eq!(du(laptop, &["--stale", "-d0"])?, stations);
    Ok(())
}

#[test]
fn sizes_come_from_the_manifests_and_are_those_of_the_batches() -> Result {
    let mut fleet = mesh_with_history(2, 3)?;
    run(&fleet["analyst-0"], &["librarian", "appoint", "analyst-0"])?;
    run(&fleet["analyst-0"], &["librarian", "update"])?;
    let laptop = new_laptop(&mut fleet)?;
    let (sizes, bytes) = cost_of(&laptop, &["du"])?;
    let (from_batches, all_bytes) = cost_of(&laptop, &["du", "--from-batches"])?;
    println!("{bytes} bytes, and {all_bytes} from the batches, for\n{sizes}");
    assert!(sizes == from_batches && sizes.contains(" 3  gateway-1/2026/") && bytes < DAY_BYTES);
    Ok(())
}
