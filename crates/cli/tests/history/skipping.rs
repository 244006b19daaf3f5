//! With no librarian, a read by name fetches only the end of its station's log.

use crate::*;

#[test]
fn a_new_laptops_first_read_costs_one_days_batches_and_leaves_no_scraps_in_its_catalog() -> Result {
    let mut fleet = mesh_with_history(1, 6)?;
    let laptop = new_laptop(&mut fleet)?;
    let (rows, bytes) = cost_of(&laptop, &["get", "gateway-0/2026/01/06.csv"])?;
    // It takes 0.6 MB of the 2.8 that the six days have. On a busy host, each of the three archives may be asked for that.
    assert!(is_day(&rows, 6) && bytes < 4 * DAY_BYTES, "{bytes}");

    fleet.of(Role::Archive).for_each(|archive| _ = archive.stop());
    assert_eq!(run(&laptop, &["ls", "--stale"])?, "");
    fleet.of(Role::Archive).try_for_each(|archive| archive.start())?;
    laptop.sync()?;
    assert!(is_day(&run(&laptop, &["get", "gateway-0/2026/01/01.csv"])?, 1));
    assert!(failure(&laptop, &["get", "gateway-0/2026/01/07.csv"], 1)?.contains("was not found"));
    Ok(())
}

#[test]
fn a_first_read_whose_requests_are_each_answered_once_costs_under_two_days_batches() -> Result {
    let mut fleet = mesh_with_history(1, 6)?;
    let laptop = new_laptop(&mut fleet)?;
    leave_one_archive(&fleet, &laptop)?;
    let (rows, bytes) = cost_of(&laptop, &["get", "gateway-0/2026/01/06.csv"])?;
    assert!(is_day(&rows, 6) && bytes < 2 * DAY_BYTES, "{bytes}");
    Ok(())
}

#[test]
fn the_history_of_an_earlier_card_or_gateway_is_skipped_too() -> Result {
    let mut fleet = mesh_with_history(1, 2)?;
    fleet["gateway-0"].sync()?;
    fleet["gateway-0"].put_replicated("notes.txt", b"by a new card")?;
    let (text, bytes) = cost_of(&*new_laptop(&mut fleet)?, &["get", "gateway-0/notes.txt"])?;
    assert!(text == "by a new card" && bytes < DAY_BYTES / 4, "{bytes}");

    fleet["analyst-0"].remove("gateway-0", &["--not-stolen", "--unclosed"])?;
    let spare = fleet.add(Role::Gateway);
    fleet.admit_with(&fleet["analyst-0"], std::slice::from_ref(&spare), &["--replaces", "gateway-0"])?;
    spare.put_replicated("notes.txt", b"by a new gateway")?;
    let (text, bytes) = cost_of(&*new_laptop(&mut fleet)?, &["get", "gateway-0/notes.txt"])?;
    assert!(text == "by a new gateway" && bytes < DAY_BYTES / 4, "{bytes}");
    Ok(())
}

#[test]
fn a_version_that_a_new_card_never_heard_of_is_a_conflict_however_far_back_it_is() -> Result {
    let mut fleet = mesh_with_history(1, 2)?;
    fleet["gateway-0"].put("2026/01/01.csv", b"saved before any link")?;
    fleet["gateway-0"].sync()?;
    let said = failure(&*new_laptop(&mut fleet)?, &["get", "gateway-0/2026/01/01.csv"], 3)?;
    assert!(said.contains("conflicting version"), "{said}");
    Ok(())
}

#[test]
fn tail_gives_the_last_rows_of_every_station_for_little_more_than_those_rows() -> Result {
    let mut fleet = mesh_with_history(3, 1)?;
    let laptop = new_laptop(&mut fleet)?;
    let (printed, bytes) = cost_of(&laptop, &["tail", "-n", "2", "*/2026/01/01.csv"])?;
    assert!(bytes < DAY_BYTES / 4, "{bytes}");

    let mut expected = String::new();
    for name in (0..3).map(|station| format!("gateway-{station}/2026/01/01.csv")) {
        expected.extend(
            run(&laptop, &["get", &name])?.lines().skip(ROWS_A_DAY - 2).map(|row| format!("{name}  {row}\n")),
        );
    }
    assert_eq!(printed, expected);
    for pattern in ["gateway-", "*/2026/01", "**/*.csv"] {
        assert_eq!(run(&laptop, &["tail", "-n", "2", pattern])?, expected, "{pattern}");
    }
    assert!(failure(&laptop, &["tail", "*/2027"], 1)?.contains("no name matches"));
    Ok(())
}

#[test]
fn tail_gives_long_rows_whole_and_names_a_file_that_has_none() -> Result {
    let fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let long = "9".repeat(5_000);
    fleet["gateway-0"].put("a.csv", format!("first\r\n{long}\r\nlast").as_bytes())?;
    fleet["gateway-0"].put_replicated("b.jpg", b"\xff\xd8\0\n\0")?;
    let said = failure(&fleet["analyst-0"], &["tail", "-n", "2", "gateway-0/"], 0)?;
    assert!(said.starts_with(&format!("gateway-0/a.csv  {long}\ngateway-0/a.csv  last\n")), "{said:.200}");
    assert!(said.contains("gateway-0/b.jpg was left out"));
    Ok(())
}

#[test]
fn versions_in_two_logs_and_deltas_read_the_same_by_every_way() -> Result {
    let mut fleet = Fleet::running(BINARY, 1, 3, 1)?;
    let (gateway, admin) =
        (fleet.of(Role::Gateway).next().unwrap().clone(), fleet.of(Role::Analyst).next().unwrap().clone());
    let others = |tag: &'static str| {
        gateway.put_many(&[], (0..150).map(move |it| (format!("{tag}/{it}"), b"x")), drop)
    };
    let table =
        String::from_iter((0..8_000_u32).map(|row| format!("{}\n", blake3::hash(&row.to_le_bytes()))));
    let longer = format!("one more\n{table}one more\n");
    let (logger, draft) = (fleet.root().join("logger"), fleet.root().join("draft"));
    std::fs::create_dir(&logger)?;
    gateway.stop();
    gateway.add_flags([format!("--watch={}", logger.display()), "--watch-overwritten=grows".into()]);
    gateway.start()?;
    let grow = |text: &str| -> Result {
        std::fs::write(&draft, text).and_then(|()| std::fs::rename(&draft, logger.join("grows")))?;
        Ok(gateway.sync().map(drop)?)
    };
    grow("brief\n")?;
    gateway.put_replicated("shrinks", table.to_uppercase().as_bytes())?;
    others("a")?;
    grow(&table)?;
    gateway.put_replicated("shrinks", b"short\n")?;
    others("b")?;
    grow(&longer)?;
    others("c")?;
    gateway.sync()?;
    run(&admin, &["librarian", "appoint", admin.name()])?;
    for is_manifested in [false, true] {
        if is_manifested {
            run(&admin, &["librarian", "update"])?;
        }
        let laptop = new_laptop(&mut fleet)?;
        assert_eq!(run(&laptop, &["tail", "-n", "1", "gateway-0/grows"])?, "gateway-0/grows  one more\n");
        assert_eq!(run(&laptop, &["get", "gateway-0/shrinks"])?, "short\n");
        assert!(run(&laptop, &["get", "gateway-0/grows"])? == longer);
    }
    Ok(())
}
