//! The fuzz targets, on their seeds and on every input that once failed.

use std::fs;

use blindmesh_attack::fuzz::TARGETS;

#[test]
fn seeds_and_inputs_that_once_failed_cause_no_panic() {
    for target in TARGETS {
        let folder = format!("{}/../../fuzz/corpus/{}", env!("CARGO_MANIFEST_DIR"), target.name);
        let kept =
            fs::read_dir(folder).into_iter().flatten().map(|file| fs::read(file.unwrap().path()).unwrap());
        for input in (target.seeds)().into_iter().chain(kept) {
            (target.run)(&input);
            (target.run)(&input[..input.len() / 2]);
        }
    }
}
