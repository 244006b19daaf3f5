//! The small files in which an engine remembers things across a restart.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::SeededEntropy;
use blindmesh_store::Run;
use blindmesh_sync::wire::ProducerRuns;
use blindmesh_sync::{Config, Engine};

use super::index::SAMPLE;
use super::pick;
use super::samples::FORGED;
use crate::{ARCHIVES, CAST};

/// Long enough for the scrub to take a step.
const LATER: Duration = Duration::from_secs(1_000_000);
const FILES: [&str; 6] = ["stranded", "lost", "suspect", "scrub", "grace", "home"];

/// A byte that picks a file, and what is in that file when an archive starts.
pub fn restart(input: &[u8]) -> bool {
    let Some((&file, contents)) = input.split_first() else { return false };
    let mut store = SAMPLE.open(BTreeMap::new()).unwrap();
    store.save_file(pick::<&str>(&FILES, file), contents).unwrap();
    // A catalog's place among the arrivals is kept in the same way.
    if let Ok(cursor) = minicbor::decode(contents) {
        _ = store.arrivals(cursor, 1);
    }

    let (config, signer) = (Config::for_role(Role::Archive), CAST.signers[ARCHIVES[0]].clone());
    let entropy = Box::new(SeededEntropy::new([0; 32]));
    let mut engine = Engine::new(config, signer, CAST.roster.clone(), store, None, entropy, Duration::ZERO);
    engine.tick(LATER);
    engine.status(LATER);
    minicbor::Decoder::new(contents).skip().is_ok()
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
    ];
    (0..).zip(seeds).map(|(file, seed)| [vec![file], seed.unwrap()].concat()).collect()
}
