//! An analyst's catalog, reads and keys, against meshes of real processes.

mod catalog;
mod failover;
mod files;
mod keys;

use std::path::Path;
use std::process::Command;

use blindmesh_lab::harness::{Error, Fleet, Node};

type Result<T = ()> = anyhow::Result<T>;

const BINARY: &str = env!("CARGO_BIN_EXE_blindmesh");

fn mesh(gateways: usize, archives: usize, analysts: usize) -> Result<Fleet> {
    Ok(Fleet::running(BINARY, gateways, archives, analysts)?)
}

/// Bytes that differ at every offset, and for every seed.
fn noise(seed: &str, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(seed.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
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

fn copy(from: &Path, to: &Path) -> Result {
    anyhow::ensure!(Command::new("cp").arg("-a").arg(from).arg(to).status()?.success());
    Ok(())
}
