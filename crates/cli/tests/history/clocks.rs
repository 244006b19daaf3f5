//! `ls --since` says the same by a manifest as by every batch.

use std::fs;
use std::time::{Duration, UNIX_EPOCH};

use crate::librarians::new_librarian;
use crate::*;

fn put_dated(fleet: &Fleet, name: &str, size: usize, day: u64) -> Result {
    let (path, mut bytes) = (fleet.root().join(name), vec![0; size]);
    blake3::Hasher::new().update(format!("{name} {day}").as_bytes()).finalize_xof().fill(&mut bytes);
    fs::write(&path, bytes)?;
    fs::File::open(&path)?.set_modified(UNIX_EPOCH + Duration::from_secs(START_S + day * 86_400))?;
    run(&fleet["gateway-0"], &["put", "--wait", path.to_str().unwrap()]).map(drop)
}

#[test]
fn a_clock_that_went_back_is_seen_across_two_logs_two_rounds_and_the_end_of_a_manifest() -> Result {
    const BULKY: usize = 100_000;
    let mut fleet = mesh_with_history(1, 1)?;
    let librarian = new_librarian(&mut fleet)?;
    fleet["gateway-0"].start()?;
    for name in ["in-one-round", "in-two-rounds", "beyond-the-manifest"] {
        put_dated(&fleet, name, BULKY, 20)?;
    }
    for name in ["in-one-round", "in-two-rounds"] {
        put_dated(&fleet, name, 10, 10)?;
        run(&librarian, &["librarian", "update"])?;
    }
    let laptop = new_laptop(&mut fleet)?;
    laptop.sync()?;
    let expect = |count: &str| {
        let words = ["ls", "gateway-0/", "--since", "2026-03-01"];
        let (bytes, said) = (cost_of(&laptop, &words)?.1, failure(&laptop, &words, 0)?);
        assert!(
            said.contains(&format!("Left out {count} saved under a wrong clock")) && bytes < DAY_BYTES / 2,
            "{bytes}: {said}"
        );
        assert_eq!(said, failure(&fleet["analyst-0"], &[&words[..], &["--from-batches"]].concat(), 0)?);
        anyhow::Ok(())
    };
    expect("2 files")?;
    put_dated(&fleet, "beyond-the-manifest", 10, 10)?;
    expect("3 files")?;
    run(&laptop, &["librarian", "check"]).map(drop)
}
