//! Runs the target that `TARGET` names, after writing its seeds into `CORPUS`. With no `TARGET`, lists them.

#![no_main]

use std::alloc::System;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{env, fs, process};

use blindmesh_attack::fuzz::{TARGETS, Target, numbers};
use cap::Cap;

const REPORT_EVERY: u64 = 10_000;

/// libFuzzer's own limit on allocations needs a sanitizer, which stable Rust lacks. Passing this one aborts.
#[global_allocator]
static MEMORY: Cap<System> = Cap::new(System, 128 << 20);

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let Ok(name) = env::var("TARGET") else {
        TARGETS.iter().for_each(|target| println!("{}", target.name));
        process::exit(0)
    };
    TARGETS.iter().find(|target| target.name == name).expect("TARGET names a target")
});

fn write_seeds() {
    let seeds = (TARGET.seeds)();
    let Ok(folder) = env::var("CORPUS") else { return };
    for (n, seed) in seeds.into_iter().enumerate() {
        fs::write(format!("{folder}/seed-{n}"), seed).expect("CORPUS can be written");
    }
}

fn run(input: &[u8]) {
    static INPUTS: AtomicU64 = AtomicU64::new(1);
    static ACCEPTED: AtomicU64 = AtomicU64::new(0);
    ACCEPTED.fetch_add((TARGET.run)(input).into(), Relaxed);
    if INPUTS.fetch_add(1, Relaxed).is_multiple_of(REPORT_EVERY) {
        eprintln!("accepted {} of {REPORT_EVERY}", ACCEPTED.swap(0, Relaxed));
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| run(input));

libfuzzer_sys::fuzz_mutator!(|data: &mut [u8], size: usize, max_size: usize, seed: u32| {
    let exaggerated = seed.is_multiple_of(4).then(|| numbers::exaggerate(&data[..size], seed)).flatten();
    let Some(new) = exaggerated.filter(|new| new.len() <= max_size) else {
        return libfuzzer_sys::fuzzer_mutate(data, size, max_size);
    };
    data[..new.len()].copy_from_slice(&new);
    new.len()
});
