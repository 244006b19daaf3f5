//! The catalog follows the store, whatever happens to either.

use std::fs;

use blindmesh_lab::harness::Fleet;

use crate::{BINARY, Result, complaint, copy_folder, mesh, names, noise_bytes};

#[test]
fn a_name_can_be_read_as_soon_as_it_is_replicated() -> Result {
    let fleet = mesh(1, 3, 1)?;
    for number in 0..20 {
        let name = format!("{number}.csv");
        fleet["gateway-0"].put_replicated(&name, name.as_bytes())?;
        assert_eq!(fleet["analyst-0"].get(format!("gateway-0/{name}"))?, name.as_bytes());
    }
    Ok(())
}

#[test]
fn a_name_reads_as_its_latest_version_and_an_id_as_itself() -> Result {
    let fleet = mesh(1, 3, 2)?;
    let first = fleet["gateway-0"].put("level.csv", b"first")?;
    fleet["gateway-0"].put_replicated("level.csv", b"second")?;
    for analyst in [&fleet["analyst-0"], &fleet["analyst-1"]] {
        analyst.sync()?;
        assert_eq!(analyst.get("gateway-0/level.csv")?, b"second");
        assert_eq!(analyst.get(first.id)?, b"first");
        assert_eq!(names(analyst)?, ["gateway-0/level.csv"; 2]);
    }
    Ok(())
}

#[test]
fn only_a_node_that_has_caught_up_says_not_found() -> Result {
    let fleet = mesh(1, 3, 1)?;
    assert!(complaint(&fleet["analyst-0"], "gateway-0/never.csv").contains("not found"));

    fleet["analyst-0"].stop();
    let saved = fleet["gateway-0"].put_replicated("new.csv", b"1.42")?;
    ["archive-0", "archive-1", "archive-2"].iter().for_each(|archive| fleet[archive].kill());
    fleet["analyst-0"].start()?;
    for target in ["gateway-0/new.csv", &saved.id.to_string()] {
        let said = complaint(&fleet["analyst-0"], target);
        assert!(said.contains("behind") && !said.contains("not found"), "{said}");
    }
    Ok(())
}

#[test]
fn an_analyst_that_hears_none_of_an_objects_holders_does_not_say_not_found() -> Result {
    let fleet = mesh(1, 6, 1)?;
    let (holders, others) =
        (["archive-0", "archive-1", "archive-2"], ["archive-3", "archive-4", "archive-5"]);
    fleet.converge()?;
    others.iter().chain(&["analyst-0"]).for_each(|name| fleet[name].kill());
    let saved = fleet["gateway-0"].put_unannounced("new.csv", b"1.42")?;
    holders.iter().chain(&["gateway-0"]).for_each(|name| fleet[name].kill());
    others.iter().chain(&["analyst-0"]).try_for_each(|name| fleet[name].start())?;

    let synced = fleet["analyst-0"].plain_command(["sync"]).output()?;
    assert_eq!(synced.status.code(), Some(3), "{synced:?}");
    for target in ["gateway-0/new.csv", &saved.id.to_string()] {
        let said = complaint(&fleet["analyst-0"], target);
        assert!(said.contains("behind") && !said.contains("not found"), "{said}");
    }
    Ok(())
}

#[test]
fn a_read_on_an_analyst_that_cannot_catch_up_works_and_says_that_it_may_be_out_of_date() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (analyst, out) = (&fleet["analyst-0"], fleet.root().join("out"));
    fleet["gateway-0"].put_replicated("level.csv", b"1.42")?;
    analyst.sync()?;
    let warnings = || -> Result<_> {
        let one = analyst.command(["get", "gateway-0/level.csv"]).output()?;
        let all = analyst.command(["get", "-r", "gateway-0/", "-o", out.to_str().unwrap()]).output()?;
        assert!(one.status.success() && all.status.success(), "{one:?} {all:?}");
        Ok([one, all].map(|output| String::from_utf8_lossy(&output.stderr).contains("behind")))
    };
    assert_eq!(warnings()?, [false; 2]);

    ["archive-1", "archive-2", "analyst-0"].iter().for_each(|name| fleet[name].kill());
    assert_eq!(warnings()?, [true; 2]);
    Ok(())
}

#[test]
fn a_catalog_that_is_lost_or_damaged_is_rebuilt() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let analyst = &fleet["analyst-0"];
    fleet["gateway-0"].put_replicated("level.csv", b"1.42")?;
    let file = analyst.data_dir().join("catalog/catalog.sqlite");
    let flip_name = |bytes: Vec<u8>| {
        let name = b"level.csv";
        let mut flipped = bytes.clone();
        (0..bytes.len()).filter(|&at| bytes[at..].starts_with(name)).for_each(|at| flipped[at] ^= 1);
        assert_ne!(flipped, bytes);
        flipped
    };
    let mishaps: [&dyn Fn(Vec<u8>) -> Vec<u8>; 3] =
        [&|_| Vec::new(), &|bytes| vec![7; bytes.len()], &flip_name];
    for mishap in mishaps {
        analyst.sync()?;
        analyst.stop();
        fs::write(&file, mishap(fs::read(&file)?))?;
        analyst.start()?;
        analyst.sync()?;
        assert_eq!(analyst.get("gateway-0/level.csv")?, b"1.42");
        assert_eq!(names(analyst)?, ["gateway-0/level.csv"]);
    }
    Ok(())
}

#[test]
fn a_catalog_ahead_of_a_store_that_was_rolled_back_lists_only_what_the_store_has() -> Result {
    let fleet = mesh(1, 3, 1)?;
    let (analyst, image) = (&fleet["analyst-0"], fleet.root().join("image"));
    fleet["gateway-0"].put_replicated("old.csv", b"old")?;
    analyst.ls()?;
    analyst.stop();
    copy_folder(&analyst.data_dir(), &image)?;

    analyst.start()?;
    fleet["gateway-0"].put_replicated("new.csv", b"new")?;
    analyst.ls()?;
    analyst.stop();
    fs::remove_dir_all(image.join("catalog"))?;
    copy_folder(&analyst.data_dir().join("catalog"), &image)?;
    fs::remove_dir_all(analyst.data_dir())?;
    fs::rename(&image, analyst.data_dir())?;

    // Offline there are no seeds, so what is left is listed by id alone.
    let settings = analyst.dir().join("config.toml");
    fs::write(&settings, "stale = true\nproxy = 'socks5://127.0.0.1:1'")?;
    assert_eq!(names(analyst)?, ["?"]);
    fs::remove_file(settings)?;
    analyst.start()?;
    analyst.sync()?;
    assert_eq!(names(analyst)?, ["gateway-0/new.csv", "gateway-0/old.csv"]);
    Ok(())
}

#[test]
fn an_analyst_with_no_archive_reads_what_it_saved_itself() -> Result {
    let fleet = Fleet::found(BINARY)?;
    let (analyst, large) = (&fleet["analyst-0"], noise_bytes(1, 1 << 20));
    let first = analyst.put("notes", b"dry")?;
    analyst.put_many(
        &[],
        [("large".into(), &large[..]), ("empty".into(), b""), ("notes".into(), b"wet")],
        drop,
    )?;

    assert_eq!(analyst.get("analyst-0/notes")?, b"wet");
    assert_eq!(analyst.get(first.id)?, b"dry");
    assert_eq!(analyst.get("analyst-0/large")?, large);
    assert_eq!(analyst.get("analyst-0/empty")?, b"");
    let mut names = names(analyst)?;
    names.sort();
    assert_eq!(names, ["empty", "large", "notes", "notes"].map(|name| format!("analyst-0/{name}")));
    Ok(())
}
