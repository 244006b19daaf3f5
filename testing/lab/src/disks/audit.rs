//! What an archive's folder really holds.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::Result;
use blindmesh_seal::{Batch, CapsuleId, MeshId, Subject};
use blindmesh_store::scan::{self, Found, FoundBodies};
use blindmesh_store::{FsDisk, LargeFile};

use super::{Holdings, data_dir};
use crate::harness::Id;

const PIECE_BYTES: usize = 4 << 20;

/// The result of verifying a folder.
#[derive(Debug, Default)]
pub struct Audit {
    /// The objects that are there with all that a reader needs: body, batch and capsules.
    pub holdings: Holdings,
    /// How many batches passed.
    pub batches: usize,
    /// What was stored as valid, and is not. Rot does not count: its checksum gives it away.
    pub invalid: Vec<String>,
}

/// Verifies every signature and every hash.
pub fn audit(folder: &Path, mesh: MeshId) -> Result<Audit> {
    let mut audit = Audit::default();
    let holdings = holdings_where(folder, mesh, |Found { batch, bodies, .. }| {
        let signed = Batch::verify(mesh, batch.bytes().clone()).map(drop);
        let verdict = match bodies {
            FoundBodies::Small(bytes) => signed.and_then(|()| batch.check_bodies(bytes.clone()).map(drop)),
            _ => signed,
        };
        match &verdict {
            Ok(()) => audit.batches += 1,
            Err(error) => audit.invalid.push(format!("{batch:?}: {error}")),
        }
        verdict.is_ok()
    })?;
    Ok(Audit { holdings, ..audit })
}

/// Trusts the checksums, and so is cheap enough to use while the run is being timed.
pub fn holdings(folder: &Path, mesh: MeshId) -> Result<Holdings> {
    holdings_where(folder, mesh, |_| true)
}

fn holdings_where(folder: &Path, mesh: MeshId, mut is_valid: impl FnMut(&Found) -> bool) -> Result<Holdings> {
    let disk = FsDisk::new(data_dir(folder));
    let mut by_capsules: HashMap<Vec<CapsuleId>, Vec<Id>> = HashMap::new();
    scan::batches(&disk, mesh, |found| {
        if is_valid(&found) && has_bodies(&found) {
            let ids = found.batch.items().map(|item| Id::from(item.id));
            by_capsules.entry(found.batch.capsules().collect()).or_default().extend(ids);
        }
        anyhow::Ok(())
    })?;
    // Capsules are written before their batches, so on a live disk they are read after them.
    let readable = readable_capsules(scan::keys(&disk, mesh)?);
    by_capsules.retain(|capsules, _| capsules.iter().all(|capsule| readable.contains(capsule)));
    Ok(by_capsules.into_values().flatten().collect())
}

pub(super) fn has_bodies(found: &Found) -> bool {
    match &found.bodies {
        FoundBodies::Small(_) => true,
        FoundBodies::Large(file) => is_intact(file),
        FoundBodies::Absent | FoundBodies::Rotten(_) => false,
    }
}

fn is_intact(file: &LargeFile) -> bool {
    (0..file.size()).step_by(PIECE_BYTES).all(|offset| file.read(offset, PIECE_BYTES).is_ok())
}

/// Those that have their reader seal, or a rewrap.
fn readable_capsules(keys: scan::Keys) -> HashSet<CapsuleId> {
    let subjects: HashSet<_> = keys.notes.iter().map(|note| note.subject()).collect();
    let is_rewrapped = |capsule| subjects.contains(&Subject::Rewrap { capsule });
    keys.capsules
        .iter()
        .filter(|(id, it)| it.has_reader_seal() || is_rewrapped(**id))
        .map(|(id, _)| *id)
        .collect()
}
