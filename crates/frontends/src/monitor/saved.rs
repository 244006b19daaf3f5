//! The monitor's files: JSON, each replaced whole.

use std::path::PathBuf;
use std::{fs, io};

use blindmesh_node::{Fault, Node, blocking, replace_file};
use serde::Serialize;
use serde::de::DeserializeOwned;

fn folder(node: &Node) -> PathBuf {
    node.folder().path().join("monitor")
}

/// Starting afresh is the safe way to be wrong: it ends every rest, and tells every alert again.
pub async fn load<T: DeserializeOwned + Default>(node: &Node, name: &'static str) -> T {
    let path = folder(node).join(name);
    match blocking(move || fs::read(path)).await.and_then(|json| Ok(serde_json::from_slice(&json)?)) {
        Ok(state) => state,
        Err(error) => {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read monitor/{name}, so what it held is forgotten");
            }
            T::default()
        }
    }
}

pub async fn save(node: &Node, name: &'static str, state: &impl Serialize) -> io::Result<()> {
    let (folder, json) = (folder(node), serde_json::to_vec(state)?);
    blocking(move || match fs::create_dir(&folder) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => replace_file(&folder.join(name), &json),
    })
    .await
}

/// Says whether it was saved. The caller goes on either way, for a bad disk is when people most need telling.
pub async fn save_or_alert(node: &Node, name: &'static str, state: &impl Serialize) -> bool {
    let outcome = save(node, name, state).await;
    node.alerts().track_about(Fault::DiskErrors, &format!("saving monitor/{name}"), outcome).is_some()
}
