//! The rosters that take longest to check. Each is as full as a thief can make it.
//!
//! These hold no speed limit. Where the rules take time that grows with the cube of the records, they run for hours.
//! `--nocapture` shows what each took.

use std::time::{Duration, Instant};

use blindmesh_roster::limits::{MAX_RETRACTED, MAX_TIPS};
use blindmesh_roster::{Deed, Record, Roster, Tip, Trust};
use blindmesh_seal::{BatchId, ObjectId};

use crate::cast::*;
use crate::forgery::*;

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (work(), start.elapsed())
}

/// Merges a forgery, loads the result, and ends the theft. Says whether the forgery had filled the roster.
fn survives(roster: &Roster, forge: impl FnOnce(&mut Forgery)) -> bool {
    let mut forgery = Forgery::on(&founded());
    forge(&mut forgery);
    let (merged, merging) = timed(|| roster.then(|roster| roster.merge(&bytes(&forgery.records), true)));
    let (loaded, loading) = timed(|| Roster::from_bytes(mesh(), &merged.to_bytes()).unwrap());
    assert_eq!(loaded.digest(), merged.digest());
    let (_, adding) = timed(|| loaded.mints(ROOT));
    let (restated, restating) = timed(|| loaded.restates_on("a", "b"));
    assert!(restated.member(id("b")).is_none() && loaded.retracted().count() <= 1);
    let count = loaded.record_count();
    println!(
        "{count} records: {merging:.1?} to merge, {loading:.1?} to load, {adding:.1?} for one more, {restating:.1?} to restate"
    );
    merged.is_full()
}

#[test]
fn thousands_of_backdated_admissions_and_removals_of_one_laptop_stop_nobody() {
    let is_full = survives(&founded().restates("a c d"), |thief| {
        thief.repeat(1_500, "b", &appointment("c"));
        thief.repeat(4_000, "b", &removal(&["c"]));
    });
    assert!(is_full);
}

#[test]
fn nor_do_thousands_of_heirs_to_a_gateway_whose_admissions_are_void() {
    let is_full = survives(&founded(), |thief| {
        thief.repeat(1_000, "c", &admission(vec![gateway("old", "old", None)]));
        thief.repeat(1_000, "b", &removal(&["c"]));
        thief.backdate(thief.start.clone(), "b", removal(&["c"]));
        thief.sign("b", removal(&["old"]));
        for lot in 0..700 {
            let names = (0..10).map(|number| format!("heir-{lot}-{number}"));
            thief.sign("b", admission(names.map(|name| gateway(&name, &name, Some(id("old")))).collect()));
        }
    });
    assert!(is_full);
}

#[test]
fn nor_does_a_long_line_of_admins_that_are_all_removed_again_and_again() {
    let is_full = survives(&founded(), |thief| {
        let line = Vec::from_iter((0..200).map(|number| format!("admin-{number}")));
        thief.sign("b", appointment(&line[0]));
        line.windows(2).for_each(|pair| thief.sign(&pair[0], appointment(&pair[1])));
        thief.repeat(60, "b", &removal(&line));
        thief.repeat(5_000, "b", &nothing());
    });
    assert!(is_full);
}

#[test]
fn nor_does_a_longer_line_in_which_each_removes_the_one_before_twice() {
    let is_full = survives(&founded(), |thief| {
        let line = Vec::from_iter((0..950).map(|number| format!("admin-{number}")));
        thief.sign("b", appointment(&line[0]));
        for pair in line.windows(2) {
            let before = thief.past.clone();
            thief.sign(&pair[0], appointment(&pair[1]));
            thief.sign(&pair[1], removal(&pair[..1]));
            thief.records.push(Record::sign(&signer("b"), before, removal(&pair[..1])).unwrap());
        }
    });
    assert!(is_full);
}

#[test]
fn nor_does_a_long_line_of_gateways_whose_names_are_all_asked_for_again() {
    let is_full = survives(&founded(), |thief| {
        let line = Vec::from_iter((0..850).map(|number| format!("gauge-{number}")));
        let mut last = None;
        for name in &line {
            thief.sign("b", admission(vec![gateway(name, name, last.replace(id(name)))]));
            thief.sign("b", removal(&[name]));
        }
        let past = thief.past.clone();
        for lot in 0..6 {
            let heirs = line.iter().map(|name| gateway(&format!("{name}-{lot}"), name, last));
            thief.backdate(past.clone(), "b", admission(heirs.collect()));
        }
    });
    assert!(is_full);
}

#[test]
fn nor_does_one_gateway_that_is_admitted_thousands_of_times_or_one_name() {
    let again = admission(vec![gateway("old", "old", None)]);
    assert!(survives(&founded(), |thief| thief.repeat(4_000, "b", &again)));
    assert!(survives(&founded(), |thief| {
        for name in (0..4_000).map(|number| format!("gauge-{number}")) {
            thief.sign("c", admission(vec![gateway(&name, "gauge", None)]));
            thief.past = thief.start.clone();
        }
    }));
}

#[test]
fn nor_does_one_object_that_is_retracted_and_restored_many_thousands_of_times() {
    let objects = || vec![ObjectId::of(b"junk"); MAX_RETRACTED].into();
    assert!(survives(&founded(), |thief| {
        thief.repeat(8, "b", &Deed::Retract { objects: objects(), places: None });
        thief.past = thief.start.clone();
        thief.repeat(8, "b", &Deed::Restore { objects: objects() });
    }));
}

/// The release before stopped honest admins at this many replacements, when its weights had come to 7 MiB.
#[test]
fn as_many_replacements_as_the_release_before_allowed_do_not_fill_a_roster() {
    for machines in [420, 1_000] {
        let is_full = survives(&founded(), |admin| {
            let name = |number: usize| format!("gauge-{}", number % machines);
            let key = |number: usize| format!("key-{number}");
            let mut weight = machines * 600;
            admin.sign("a", admission((0..machines).map(|it| gateway(&key(it), &name(it), None)).collect()));
            let (mut counted, mut old) = (0, 0);
            while weight < 7 << 20 {
                admin.sign("a", removal(&[key(old)]));
                admin.sign("a", Deed::Generation { key: sealing_key(ROOT) });
                admin.sign(
                    "a",
                    admission(vec![gateway(&key(old + machines), &name(old), Some(id(&key(old))))]),
                );
                for (index, record) in admin.records.iter().enumerate().skip(counted) {
                    weight += 2 * record.bytes().len() + index / 8 + 256;
                }
                (counted, old, weight) = (admin.records.len(), old + 1, weight + 600);
            }
            println!("{old} replacements among {machines} machines");
        });
        assert!(!is_full);
    }
}

#[test]
fn an_honest_roster_that_has_replaced_every_gateway_twice_has_room_to_spare() {
    let is_full = survives(&founded(), |admin| {
        for name in (0..420).map(|number| format!("gauge-{number}")) {
            let keys = [0, 1, 2].map(|life| format!("{name}-{life}"));
            admin.sign("a", admission(vec![gateway(&keys[0], &name, None)]));
            for pair in keys.windows(2) {
                admin.sign("a", removal(&pair[..1]));
                admin.sign("a", Deed::Generation { key: sealing_key(ROOT) });
                admin.sign("a", admission(vec![gateway(&pair[1], &name, Some(id(&pair[0])))]));
            }
        }
    });
    assert!(!is_full);
}

/// A full roster takes no removal, so it must not fill any sooner than it did for the release before.
#[test]
fn as_many_trusted_runs_as_the_release_before_allowed_do_not_fill_a_roster() {
    let tips = (1..=MAX_TIPS as u64).map(|end| Tip { start: 0, end, id: BatchId::from_bytes([0; 32]) });
    let vouch = Deed::Vouch { trusted: vec![Trust { machine: id("gauge"), tips: tips.collect() }] };
    let is_full = survives(&founded(), |admin| {
        admin.sign("a", admission(vec![gateway("gauge", "gauge", None)]));
        admin.sign("a", vouch.clone());
        let weight = 2 * admin.records[1].bytes().len() + 256;
        admin.repeat((7 << 20) / weight, "a", &vouch);
    });
    assert!(!is_full);
}
