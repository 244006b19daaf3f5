//! The small files in which an engine remembers things across a restart.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::SeededEntropy;
use blindmesh_store::{Bodies, MemDisk, Options, Run, Scrub, Store};
use blindmesh_sync::wire::ProducerRuns;
use blindmesh_sync::{Config, Engine};

use super::samples::FORGED;
use crate::{ARCHIVES, CAST};

const FILES: [&str; 6] = ["grace", "home", "lost", "scrub", "stranded", "suspect"];

/// An archive with one batch starts with the input in every file.
pub fn restart(input: &[u8]) {
    let mut store = Store::open(Arc::new(MemDisk::new()), CAST.roster.mesh(), Options::default()).unwrap();
    store.put_capsule(&FORGED.capsule).unwrap();
    let bodies = FORGED.batch.check_bodies(FORGED.body.clone().into()).unwrap();
    store.put(&FORGED.batch, Bodies::Small(bodies)).unwrap();
    FILES.iter().for_each(|name| store.save_file(name, input).unwrap());

    let (config, signer) = (Config::for_role(Role::Archive), CAST.signers[ARCHIVES[0]].clone());
    let entropy = Box::new(SeededEntropy::new([0; 32]));
    let mut engine = Engine::new(config, signer, CAST.roster.clone(), store, None, entropy, Duration::ZERO);
    engine.flush();
    for now in [1, 100_000, 1_000_000].map(Duration::from_secs) {
        engine.tick(now);
        engine.status(now);
    }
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
        minicbor::to_vec(Scrub::default()),
        minicbor::to_vec((1, [1, 2], ((1, 2), 3), [(batch, 1)])),
        minicbor::to_vec(dark),
    ];
    seeds.map(Result::unwrap).into()
}
