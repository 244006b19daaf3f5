//! The key material in a folder.

use std::collections::HashMap;
use std::fs;
use std::path::Path;

use anyhow::Result;
use blindmesh_roster::Roster;
use blindmesh_seal::{Capsule, CapsuleId, MeshId, Note, NoteId};
use blindmesh_store::{FsDisk, scan};
use blindmesh_unseal::OpeningKey;

use super::data_dir;

/// Capsules and notes, from one folder or many.
#[derive(Default)]
pub struct Keys {
    /// Each with its reader seal, if any folder had that.
    pub capsules: HashMap<CapsuleId, Capsule>,
    /// Envelopes and rewraps.
    pub notes: HashMap<NoteId, Note>,
}

impl Keys {
    fn add(&mut self, capsules: impl IntoIterator<Item = Capsule>, notes: impl IntoIterator<Item = Note>) {
        for capsule in capsules {
            if capsule.has_reader_seal() || !self.capsules.contains_key(&capsule.id()) {
                self.capsules.insert(capsule.id(), capsule);
            }
        }
        self.notes.extend(notes.into_iter().map(|note| (note.id(), note)));
    }
}

impl FromIterator<Keys> for Keys {
    fn from_iter<I: IntoIterator<Item = Keys>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.into_iter().for_each(|part| all.add(part.capsules.into_values(), part.notes.into_values()));
        all
    }
}

/// Every capsule and note in a folder, its outbox included.
pub fn keys(folder: &Path, mesh: MeshId) -> Result<Keys> {
    let disk = FsDisk::new(data_dir(folder));
    let (stored, unsent, mut keys) = (scan::keys(&disk, mesh)?, scan::unsent(&disk, mesh)?, Keys::default());
    keys.add(stored.capsules.into_values().chain(unsent.capsules), stored.notes);
    Ok(keys)
}

/// A machine's roster.
pub fn roster(folder: &Path, mesh: MeshId) -> Result<Roster> {
    Ok(Roster::from_bytes(mesh, &fs::read(folder.join("identity/roster"))?)?)
}

/// An analyst's own decryption key.
pub fn opening_key(folder: &Path) -> Result<OpeningKey> {
    Ok(OpeningKey::from_seed(fs::read(folder.join("identity/opening.key"))?[..].try_into()?))
}
