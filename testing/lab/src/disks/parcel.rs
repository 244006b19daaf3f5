//! Batches, with the places of their bodies.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use blindmesh_seal::{Batch, MeshId};
use blindmesh_store::{FsDisk, scan};
use bytes::Bytes;

use super::audit::has_bodies;
use super::data_dir;

/// A batch whose bodies are on a disk.
#[derive(Debug)]
pub struct Parcel {
    /// The batch.
    pub batch: Batch,
    /// The file that holds its bodies, joined.
    pub file: PathBuf,
    /// Where they begin.
    pub offset: u64,
}

impl Parcel {
    /// Reads each object's ciphertext.
    pub fn bodies(&self) -> io::Result<Vec<Bytes>> {
        let mut joined = vec![0; self.batch.body_bytes() as usize];
        File::open(&self.file)?.read_exact_at(&mut joined, self.offset)?;
        let mut joined = Bytes::from(joined);
        Ok(self.batch.items().map(|item| joined.split_to(item.size as usize)).collect())
    }
}

/// Every batch that a folder has with intact bodies, once.
pub fn parcels(folder: &Path, mesh: MeshId) -> Result<Vec<Parcel>> {
    let (data, mut parcels) = (data_dir(folder), BTreeMap::new());
    scan::batches(&FsDisk::new(&data), mesh, |found| {
        if has_bodies(&found) {
            // A copy, or the batch would keep alive the whole stretch of the file that it was read with.
            let batch = Batch::parse_trusted(mesh, Bytes::copy_from_slice(found.batch.bytes()))?;
            parcels.insert(
                batch.reference(),
                Parcel { batch, file: data.join(found.path), offset: found.offset },
            );
        }
        anyhow::Ok(())
    })?;
    Ok(parcels.into_values().collect())
}
