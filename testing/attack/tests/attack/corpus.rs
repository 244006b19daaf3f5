//! The fuzz targets, on their seeds and on every input that once failed.

use std::fs;

use blindmesh_attack::fuzz::TARGETS;
use blindmesh_attack::fuzz::numbers::{EXTREMES, with_cbor_number};

#[test]
fn every_target_gets_a_seed_past_its_decoders() {
    for target in TARGETS {
        assert!((target.seeds)().iter().any(|seed| (target.run)(seed)), "{}", target.name);
    }
}

#[test]
fn seeds_and_inputs_that_once_failed_cause_no_panic() {
    for target in TARGETS {
        let folder = format!("{}/../../testing/fuzz/corpus/{}", env!("CARGO_MANIFEST_DIR"), target.name);
        let kept =
            fs::read_dir(folder).into_iter().flatten().map(|file| fs::read(file.unwrap().path()).unwrap());
        for input in (target.seeds)().into_iter().chain(kept) {
            (target.run)(&input);
            (target.run)(&input[..input.len() / 2]);
        }
    }
}

/// The fuzzer takes millions of inputs to come upon each of these by chance.
#[test]
fn no_extreme_number_in_a_row_or_a_saved_file_causes_a_panic() {
    for target in TARGETS.iter().filter(|target| ["index", "state", "watch"].contains(&target.name)) {
        for seed in (target.seeds)() {
            let places = (0..seed.len()).flat_map(|at| EXTREMES.map(|number| (at, number)));
            let inputs = places.filter_map(|(at, number)| with_cbor_number(&seed, at, number));
            inputs.for_each(|input| _ = (target.run)(&input));
        }
    }
}
