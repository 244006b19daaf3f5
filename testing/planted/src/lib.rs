//! Gives tests the programs that have bugs planted in them. See this crate's README.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Once;

/// The variable that names the bugs to switch on, separated by commas.
pub const PLANT: &str = "BLINDMESH_PLANT";

/// The twin of a program that has the planted bugs. Under `cargo test`, it is first brought up to date.
pub fn planted(program: impl AsRef<Path>) -> PathBuf {
    static BUILD: Once = Once::new();
    let program = program.as_ref();
    if env::var_os("CARGO").is_some() && env::var_os("BLINDMESH_PLANTED_IS_BUILT").is_none() {
        BUILD.call_once(|| build_beside(program));
    }
    let mut twin = program.as_os_str().to_owned();
    twin.push("-planted");
    twin.into()
}

fn build_beside(program: &Path) {
    let mut script = Command::new("python3");
    script.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/build-planted.py")).args(program.parent());
    let built = script.output().expect("python3 is installed");
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
}
