//! The merge agrees with `experiments/model/roster_model.py`, on the model's own random histories.

use std::collections::{BTreeMap, BTreeSet};
use std::process::Command;

use blindmesh_roster::{Deed, Record, Role, Roster, Seat, Standing};
use blindmesh_seal::{Heads, ObjectId};
use serde::Deserialize;

use crate::cast::*;

#[derive(Deserialize)]
struct ModelHistory {
    records: Vec<ModelRecord>,
    views: Vec<ModelView>,
}

#[derive(Deserialize)]
struct ModelRecord {
    serial: u64,
    kind: String,
    author: String,
    parents: Vec<u64>,
    names: Vec<String>,
}

#[derive(Deserialize)]
struct ModelView {
    records: Vec<u64>,
    members: BTreeSet<String>,
    void: BTreeSet<String>,
    usable: BTreeSet<u64>,
}

fn histories() -> Vec<ModelHistory> {
    let count = std::env::var("ROSTER_HISTORIES").unwrap_or_else(|_| "150".into());
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/roster/export_histories.py");
    let output = Command::new("python3").args([script, &count]).output().expect("python3 runs the model");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let histories: Vec<_> =
        serde_json::Deserializer::from_slice(&output.stdout).into_iter().flatten().collect();
    assert_eq!(histories.len().to_string(), count);
    histories
}

/// `None` for a grant, which is a note here and not a record.
fn deed(record: &ModelRecord) -> Option<Deed> {
    let mut names: Vec<&str> = record.names.iter().map(String::as_str).collect();
    names.sort_by_key(|name| id(name));
    let names = names.into_iter();
    Some(match record.kind.as_str() {
        "admit" => Deed::Admit {
            admin: true,
            machines: names.map(|n| request(n, Role::Analyst).profile()).collect(),
        },
        "remove" => Deed::Remove { targets: names.flat_map(|name| trust(name, &[])).collect() },
        "restate" => Deed::Restate {
            seats: names.map(|name| Seat { id: id(name), role: Role::Analyst, admin: true }).collect(),
            trusted: Vec::new(),
        },
        "generation" => Deed::Generation { key: sealing_key("a generation") },
        _ => return None,
    })
}

/// The model tells identical records apart by serial number, so each is signed behind a harmless
/// record that carries the number.
fn translate(founding: &Record, history: &ModelHistory) -> BTreeMap<u64, Vec<Record>> {
    let mut signed: BTreeMap<u64, Vec<Record>> = BTreeMap::new();
    for record in &history.records {
        let author = signer(&record.author);
        let parents = record.parents.iter().map(|serial| signed[serial].last().unwrap().id());
        let numbered = Deed::Restore { objects: [ObjectId::of(&record.serial.to_le_bytes())].into() };
        let marker = Record::sign(&author, Heads::new(parents.chain([founding.id()])), numbered).unwrap();
        let real = deed(record).map(|deed| Record::sign(&author, Heads::new([marker.id()]), deed).unwrap());
        signed.insert(record.serial, [marker].into_iter().chain(real).collect());
    }
    signed
}

#[test]
fn members_void_machines_and_usable_generations_match_the_model() {
    let founding = founded().records().next().unwrap().clone();
    for (seed, history) in histories().iter().enumerate() {
        let signed = translate(&founding, history);
        for view in &history.views {
            let records =
                [&founding].into_iter().chain(view.records.iter().flat_map(|serial| &signed[serial]));
            let roster = Roster::from_records(mesh(), records.map(|record| &record.bytes()[..])).unwrap();
            let named =
                |standing| roster.with_standing(standing).map(|machine| machine.name.to_string()).collect();
            let is_usable = |serial: &u64| roster.is_usable_generation(signed[serial].last().unwrap().id());
            assert_eq!(view.members, named(Standing::Member), "members, seed {seed}");
            assert_eq!(view.void, named(Standing::Void), "void machines, seed {seed}");
            assert_eq!(view.usable, view.records.iter().copied().filter(is_usable).collect(), "seed {seed}");
        }
    }
}
