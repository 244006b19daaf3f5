//! An upgrade, or going back from one, loses nothing.

#[cfg(target_os = "linux")]
mod afar;
#[allow(dead_code, unused_imports, reason = "each helper is for whichever tests need it")]
#[path = "../answers/field.rs"]
mod field;
mod first_release;
mod folders;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use blindmesh_lab::harness::{Node, Result, files_under};

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");

/// Every file under a folder, with its bytes.
fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    files_under(folder).into_iter().map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// The commands that could change a folder all fail for this reason, and change nothing.
#[track_caller]
fn assert_refuses_its_folder(node: &Node, because: &str) -> Result<()> {
    let before = contents(node.dir());
    let request = ["request", "--role", node.role().as_str(), "--name", node.name()];
    let put = ["put", "--name", "late", "-"];
    for args in [&["status"][..], &put, &["sync", "--timeout", "1s"], &request, &["run"]] {
        let output = node.plain_command(args).output()?;
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && said.contains(because), "{args:?}: {output:?}");
    }
    assert!(contents(node.dir()) == before, "the folder was changed");
    Ok(())
}
