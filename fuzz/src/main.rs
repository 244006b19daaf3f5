//! Runs the target that `TARGET` names, after writing its seeds into `CORPUS`.

#![no_main]

use std::sync::LazyLock;
use std::{env, fs};

use blindmesh_attack::fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = env::var("TARGET").expect("TARGET is set");
    TARGETS.iter().find(|target| target.name == name).expect("TARGET names a target")
});

fn write_seeds() {
    let Ok(folder) = env::var("CORPUS") else { return };
    for (n, seed) in (TARGET.seeds)().into_iter().enumerate() {
        fs::write(format!("{folder}/seed-{n}"), seed).expect("CORPUS can be written");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| (TARGET.run)(input));
