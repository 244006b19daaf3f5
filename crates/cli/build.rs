//! Gives this build a number, so that two builds of one version can be told apart.
//!
//! It is a hash of the sources and of how they are compiled. A commit's id would miss edits, and an unpacked
//! archive has none.

use std::error::Error;
use std::path::Path;
use std::{env, fs};

use walkdir::WalkDir;

fn main() -> Result<(), Box<dyn Error>> {
    let top = Path::new("../..");
    let mut inputs = vec![top.join("Cargo.toml"), top.join("Cargo.lock")];
    for entry in WalkDir::new(top.join("crates")).min_depth(2).max_depth(2).sort_by_file_name() {
        let path = entry?.into_path();
        if path.ends_with("src") || path.ends_with("Cargo.toml") {
            inputs.push(path);
        }
    }

    let mut hasher = blake3::Hasher::new();
    for input in inputs {
        println!("cargo::rerun-if-changed={}", input.display());
        for entry in WalkDir::new(input).sort_by_file_name() {
            let entry = entry?;
            if entry.file_type().is_file() {
                hasher.update(blake3::hash(&fs::read(entry.path())?).as_bytes());
            }
        }
    }
    for name in ["TARGET", "OPT_LEVEL", "DEBUG", "CARGO_CFG_FEATURE"] {
        hasher.update(blake3::hash(env::var(name)?.as_bytes()).as_bytes());
    }
    println!("cargo::rustc-env=BLINDMESH_BUILD={}", &hasher.finalize().to_hex()[..8]);
    Ok(())
}
