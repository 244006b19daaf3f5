//! Names that `put` or S3 took while their watched files were away.
//!
//! A file that comes back is then the later write. But if no scan saw it go, it looks as if it had only been given
//! other permissions, which must not make it the latest. So each of those leaves a note, named by the hash that the cursor has.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{fs, io};

use blindmesh_node::{Node, blocking};
use blindmesh_platform::files::{open_private, sync_dir};

use super::cursors::resting::{Key, key_of};
use super::cursors::{self, Cursors, NameHash, hash_name};
use super::files::{self, Stamp};
use super::{last_folder, state_dir};

const NOTES: &str = "taken";

/// The names that a node's watcher has cursors for.
#[derive(Default)]
pub struct WatchedNames {
    folder: PathBuf,
    state: PathBuf,
    names: HashSet<Key>,
}

impl WatchedNames {
    /// There are none if it has never watched.
    pub async fn of(node: &Node) -> Self {
        let node = node.clone();
        blocking(move || {
            let (Some(folder), state) = (last_folder(&node), state_dir(&node)) else {
                return Self::default();
            };
            Self { folder, names: cursors::names_in(&state), state }
        })
        .await
    }

    /// Call it just before other bytes are saved under a name.
    pub async fn note_taken(&self, name: &str) -> io::Result<()> {
        if self.names.is_empty() || !self.names.contains(&key_of(hash_name(name))) {
            return Ok(());
        }
        let (path, state, note) =
            (files::path_of(&self.folder, name), self.state.clone(), note_of(hash_name(name)));
        blocking(move || {
            if Stamp::at(&path).is_ok() {
                return Ok(());
            }
            let notes = state.join(NOTES);
            fs::create_dir_all(&notes)?;
            open_private(&notes.join(note))?;
            sync_dir(&notes).and_then(|()| sync_dir(&state))
        })
        .await
    }
}

/// Has each file whose name was taken claim it again, once a scan finds it there.
pub(super) fn heed(state: &Path, cursors: &mut Cursors) -> io::Result<()> {
    for note in fs::read_dir(state.join(NOTES))? {
        let note = note?;
        let hash = blake3::Hash::from_hex(note.file_name().as_encoded_bytes()).ok();
        let name = hash.map(|hash| NameHash::from(*hash.as_bytes()));
        name.and_then(|name| cursors.wake(key_of(name)));
        cursors.update_where(
            |cursor| name.is_some() && cursor.name == name,
            |cursor| cursor.is_announced = false,
        );
        cursors.sync_soon();
        cursors.commit()?;
        fs::remove_file(note.path())?;
    }
    Ok(())
}

fn note_of(name: NameHash) -> String {
    blake3::Hash::from_bytes(*name).to_string()
}
