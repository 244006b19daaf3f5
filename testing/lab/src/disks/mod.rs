//! Nodes' folders, read from outside. Only this module knows how they are laid out.

mod audit;
pub mod backfill;
mod holdings;
mod keys;
mod parcel;
mod raw;
mod rot;

use std::path::{Path, PathBuf};

pub use audit::{Audit, audit, holdings};
pub use backfill::Backfill;
pub use holdings::Holdings;
pub use keys::{Keys, keys, opening_key, roster};
pub use parcel::{Parcel, parcels};
pub use raw::{files, read_overlapping};
pub use rot::corrupt;

use crate::harness::Id;

impl From<blindmesh_seal::ObjectId> for Id {
    fn from(id: blindmesh_seal::ObjectId) -> Self {
        Self(*id.as_bytes())
    }
}

fn data_dir(folder: &Path) -> PathBuf {
    folder.join("data")
}
