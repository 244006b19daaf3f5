//! Which of two disks saw the logger's folder last, where neither had heard of the other. A log's bytes show that.

use blindmesh_seal::ObjectId;

use super::{Compared, Side};
use crate::Result;
use crate::catalog::{Object, Written};
use crate::content::evidence::Evidence;
use crate::resolve::naming::{Files, Tie};
use crate::resolve::{Choice, Which, resolve};

/// So many of the files that a disk began last are asked.
const MAX_LAST_FILES: usize = 64;

impl Compared {
    /// Whether the disk that saved this version of a name has found this file again, or has found a log rotated, or grown,
    /// that this file's disk left as it was.
    pub async fn was_outlived(
        &self,
        name: String,
        version: ObjectId,
        evidence: &impl Evidence,
    ) -> Option<bool> {
        for other in self.others(evidence).await.ok()? {
            if !matches!(other.it.tie, Tie::Next | Tie::Unordered)
                && self.side.goes_on_as(&other.side, other.it.tie, evidence).await
            {
                return Some(true);
            }
        }
        let theirs = self.end.clone();
        let pairs = evidence.query(move |snapshot, visibility| {
            let ours =
                resolve(&name, Which::Version(version), snapshot, visibility)?.found().map(Choice::into_last);
            ours.map_or(Ok(Vec::new()), |ours| later_states(Files { snapshot, visibility }, &theirs, &ours))
        });
        for (log, later) in pairs.await.ok()? {
            if log.is_start_of(&later, evidence).await? && log.has_dated_rows(evidence).await? {
                return Some(true);
            }
        }
        Some(false)
    }
}

/// The last logs of one object's disk, each with a file of the other's that would be a later state of it.
fn later_states(files: Files, theirs: &Object, ours: &Object) -> Result<Vec<(Side, Side)>> {
    let (station, rank) = (theirs.key.name.split('/').next().unwrap_or_default(), theirs.key.rank);
    let mut pairs = Vec::new();
    for file in
        files.snapshot.files_begun(station, rank.of_span(), Written::Before(u64::MAX), MAX_LAST_FILES)?
    {
        let ends = files.ends_beside(file, theirs)?.into_iter().filter(|it| it.key.rank == rank);
        let Some(end) = ends.max_by_key(Object::ordinal) else { continue };
        let is_last = end.details.size > 0 && files.after(&end, |it| it.key.rank == rank)?.is_none();
        if !is_last || !(files.is_on_disk_of(theirs, &end)? || files.is_on_disk_of(&end, theirs)?) {
            continue;
        }
        for later in
            files.neighbours(&end, true)?.into_iter().filter(|it| it.tie != Tie::Unordered).map(|it| it.end)
        {
            let has_moved = later.key.name != end.key.name && files.had_grown(&end)?;
            let is_ours = files.is_on_disk_of(ours, &later)? || files.is_on_disk_of(&later, ours)?;
            if is_ours && (has_moved || later.part_end() > end.part_end()) {
                pairs.push((Side::ending_with(&end, files)?, Side::ending_with(&later, files)?));
            }
        }
    }
    Ok(pairs)
}
