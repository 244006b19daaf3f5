//! An analyst's catalog, reads and keys, against meshes of real processes.

mod catalog;
mod failover;
mod files;
mod flaws;
mod folders;
mod keys;
mod long_files;
mod offline;
mod packing;

use blindmesh_lab::harness::{Error, Fleet, Node, copy_folder, noise_bytes};

type Result<T = ()> = anyhow::Result<T>;

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");

fn mesh(gateways: usize, archives: usize, analysts: usize) -> Result<Fleet> {
    Ok(Fleet::running(BINARY, gateways, archives, analysts)?)
}

/// Every name that the node lists, with `?` for one that it cannot open.
fn names(node: &Node) -> Result<Vec<String>> {
    Ok(node.ls()?.into_iter().map(|object| object.name.unwrap_or_else(|| "?".to_owned())).collect())
}

/// What `get` says when it fails, as it must.
fn complaint(node: &Node, target: &str) -> String {
    match node.get(target) {
        Err(Error::Failed { stderr, .. }) => stderr,
        other => panic!("`get {target}` gave {other:?}"),
    }
}
