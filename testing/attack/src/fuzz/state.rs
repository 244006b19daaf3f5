//! The small files in which an engine remembers things across a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{MachineId, RecordId, SeededEntropy};
use blindmesh_store::{Run, Scrub, Store};
use blindmesh_sync::wire::{ProducerRuns, RelayedReport};
use blindmesh_sync::{Config, Engine};

use super::index::SAMPLE;
use super::pick;
use super::samples::{FORGED, report};
use crate::{ARCHIVES, CAST};

/// Long enough for the scrub to take a step.
const LATER: Duration = Duration::from_secs(1_000_000);

/// Whether a file's contents decode.
type Decodes = fn(&[u8]) -> bool;

const FILES: [(&str, Decodes); 10] = [
    ("stranded", decodes::<BTreeMap<MachineId, Vec<ProducerRuns>>>),
    ("lost", decodes::<BTreeMap<MachineId, Vec<Run>>>),
    ("suspect", decodes::<BTreeMap<MachineId, u64>>),
    ("scrub", decodes::<Scrub>),
    ("home", |bytes| bytes.len() == 32),
    ("debts", decodes::<BTreeMap<MachineId, u64>>),
    ("unlisted", decodes::<BTreeMap<MachineId, [Vec<(u64, u64)>; 2]>>),
    ("gateway-reports", decodes::<Vec<RelayedReport>>),
    ("uplink", decodes::<u64>),
    ("awaited-removals", decodes::<BTreeMap<MachineId, Vec<RecordId>>>),
];

fn decodes<T: for<'a> minicbor::Decode<'a, ()>>(bytes: &[u8]) -> bool {
    minicbor::decode::<T>(bytes).is_ok()
}

/// A byte that picks a file, and what is in that file when an archive starts.
pub fn restart(input: &[u8]) -> bool {
    let Some((&file, contents)) = input.split_first() else { return false };
    let (name, decodes) = pick(&FILES, file);
    // A catalog's place among the arrivals is kept in the same way.
    let (is_decoded, cursor) = (decodes(contents), minicbor::decode(contents).ok());
    // Starting is slow, and goes the same way whenever a file does not decode.
    if is_decoded || cursor.is_some() || contents.len() % 32 == 0 {
        let mut store = SAMPLE.open(BTreeMap::new()).unwrap();
        _ = store.arrivals(cursor.unwrap_or_default(), 1);
        store.save_file(name, contents).unwrap();
        start(store);
    }
    is_decoded
}

fn start(store: Store) {
    let (config, signer) = (Config::for_role(Role::Archive), CAST.signers[ARCHIVES[0]].clone());
    let entropy = Box::new(SeededEntropy::new([0; 32]));
    let mut engine = Engine::new(config, signer, CAST.roster.clone(), store, None, entropy, Duration::ZERO);
    engine.tick(LATER);
    engine.status(LATER);
}

pub fn seeds() -> Vec<Vec<u8>> {
    let (batch, dark) = (FORGED.batch.reference(), CAST.signers[ARCHIVES[1]].id());
    let runs = vec![Run { start: 0, end: 9, base: None, tip: batch.id }];
    let stranded =
        BTreeMap::from([(dark, vec![ProducerRuns { producer: batch.producer, runs: runs.clone() }])]);
    let seeds = [
        minicbor::to_vec(stranded),
        minicbor::to_vec(BTreeMap::from([(batch.producer, runs)])),
        minicbor::to_vec(BTreeMap::from([(batch.producer, u64::MAX)])),
        minicbor::to_vec((1, [1, 2], ((1, 2), 3), [(batch, 1)])),
        minicbor::to_vec(BTreeMap::from([(u64::MAX, u64::MAX)])),
        Ok(dark.as_bytes().to_vec()),
        minicbor::to_vec(BTreeMap::from([(batch.producer, 9)])),
        minicbor::to_vec(BTreeMap::from([(batch.producer, [[(20, 30)], [(40, 50)]])])),
        minicbor::to_vec([report()]),
        minicbor::to_vec(100_000),
        minicbor::to_vec(BTreeMap::from([(CAST.roster.recovery_id(), [RecordId::from_bytes([9; 32])])])),
    ];
    (0..).zip(seeds).map(|(file, seed)| [vec![file], seed.unwrap()].concat()).collect()
}
