//! The names that a watcher has files under. Nothing else may save under one, or each would keep undoing the other.

use std::collections::HashSet;
use std::io;
use std::path::Path;

use blindmesh_node::{Node, blocking, replace_file};

use super::cursors::resting::{Key, key_of};
use super::cursors::{self, hash_name};
use super::{files, state_dir};

/// Beside the cursors, once the node has been run with no folder to watch.
const RELEASED_FILE: &str = "unwatched";

/// The names of the files that a node's watcher last found, whether or not it is running now.
pub struct WatchedNames(HashSet<Key>);

/// Why a name cannot be saved under.
#[derive(Debug, thiserror::Error)]
#[error(
    "the watched folder has a file of that name. Change that file, or choose another name. If the folder is no \
     longer to be watched, run the node once without `watch`"
)]
pub struct NameIsWatched;

impl WatchedNames {
    /// There are none if it has never watched, or was last run without a folder.
    pub async fn of(node: &Node) -> Self {
        let state = state_dir(node);
        blocking(move || Self(if is_released(&state) { HashSet::new() } else { cursors::names_in(&state) }))
            .await
    }

    /// Call it before other bytes are saved under a name.
    pub fn check_free(&self, name: &str) -> Result<(), NameIsWatched> {
        if !self.0.is_empty() && self.0.contains(&key_of(hash_name(name))) {
            Err(NameIsWatched)
        } else {
            Ok(())
        }
    }
}

pub(super) fn is_released(state: &Path) -> bool {
    state.join(RELEASED_FILE).exists()
}

pub(super) fn claim(state: &Path) -> io::Result<()> {
    std::fs::remove_file(state.join(RELEASED_FILE)).or_else(files::unless_gone)
}

pub(super) fn release(state: &Path) -> io::Result<()> {
    let path = state.join(RELEASED_FILE);
    if path.exists() { Ok(()) } else { replace_file(&path, &[]) }
}
