//! One archive's folder, and what it shows of data that ought to be there.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use blindmesh_seal::{Account, BatchRef, MachineId, MeshId};
use blindmesh_store::{Disk, Run, scan};
use blindmesh_sync::{EARLIER_REPORTS_FILE, HAD_LOSSES_FILE, ROSTER_FILE};

use crate::Result;

/// An archive's folder, which a [`Salvage`](super::Salvage) only reads.
pub struct ArchiveFolder {
    /// Its store.
    pub disk: Arc<dyn Disk>,
    /// Where its index is, if it has one.
    pub index: PathBuf,
    /// Whose it is, if it still has its key.
    pub archive: Option<MachineId>,
}

/// What a folder says that it, and the mesh, should have.
pub(super) struct Expected {
    pub ever_held: scan::EverHeld,
    pub lost_segments: u64,
    pub rotten_keys: u64,
    pub lost_batches: Vec<BatchRef>,
    pub announced: Vec<(MachineId, Run)>,
    /// The losses in an earlier release's file of reports.
    pub earlier_losses: Vec<(MachineId, Account)>,
}

impl ArchiveFolder {
    /// This is to be read ahead of the data, since a running archive adds to both.
    pub(super) fn expected(&self, mesh: MeshId, scratch: &Path) -> Result<Expected> {
        let (disk, scratch) = (&*self.disk, tempfile::tempdir_in(scratch)?);
        let index = copy_of_index(&self.index, scratch.path());
        let reports = scan::file(disk, EARLIER_REPORTS_FILE).ok().flatten().unwrap_or_default();
        let ever_held = scan::EverHeld::load(disk);
        Ok(Expected {
            lost_segments: scan::lost_segments(disk, &index, &ever_held)?,
            rotten_keys: scan::rotten_keys(disk, &index)?,
            ever_held,
            lost_batches: scan::lost_batches(&index),
            announced: blindmesh_sync::quorum::announced_in(disk, mesh),
            earlier_losses: blindmesh_sync::earlier_accounts(mesh, &reports),
        })
    }
}

/// Without all of the roster, honest data passes for suspect and what was retracted is read. Without an earlier
/// release's reports, no loss of that time shows at the end of a log. The roster's copy in `identity/` has no checksum, so nothing says that it is all there.
pub(super) fn lost_small_files(disk: &dyn Disk, has_batches: bool) -> u64 {
    let lacks_roster = scan::file(disk, ROSTER_FILE).map_or(true, |it| it.is_none() && has_batches);
    let had_losses = || !matches!(scan::file(disk, HAD_LOSSES_FILE), Ok(None));
    let lacks_reports =
        scan::file(disk, EARLIER_REPORTS_FILE).map_or(true, |it| it.is_none() && had_losses());
    u64::from(lacks_roster) + u64::from(lacks_reports)
}

/// SQLite changes a database when it opens it. The folder is read all the same if its index cannot be.
fn copy_of_index(index: &Path, scratch: &Path) -> PathBuf {
    let copy = scratch.join("index.db");
    for extension in ["db", "db-wal"] {
        let write =
            |mut from| std::io::copy(&mut from, &mut fs::File::create(copy.with_extension(extension))?);
        if let Err(error) = fs::File::open(index.with_extension(extension)).and_then(write) {
            tracing::debug!(%error, extension, "part of the archive's index was not copied");
        }
    }
    copy
}
