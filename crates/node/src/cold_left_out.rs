//! Takes the place of `cold.rs` in the gateway build, which has no cold store.

use std::sync::Arc;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::{Disk, FsDisk};

use crate::{Alert, Error, Folder, Node, Result};

/// Where the full build remembers a folder's bucket.
const BUCKET_SETTINGS: &str = "cold";

/// None can be made in this build.
#[derive(Clone, Debug)]
pub enum ColdStore {}

pub(crate) enum TieredDisk {}

/// A folder's data, all of which is on its own disk.
pub(crate) struct Data {
    pub disk: Arc<dyn Disk>,
    pub tier: Option<Arc<TieredDisk>>,
}

impl Data {
    pub fn open(local: impl Disk + 'static, _: Role, _: MachineId, _: Option<&ColdStore>) -> Result<Self> {
        Ok(Self { disk: without_bucket(local)?, tier: None })
    }
}

/// Refuses a folder that has a bucket, so that what has moved is never taken for lost.
fn without_bucket(local: impl Disk + 'static) -> Result<Arc<dyn Disk>> {
    if !local.list(BUCKET_SETTINGS).map_err(blindmesh_store::Error::from)?.is_empty() {
        return Err(Error::ColdStoreLeftOut);
    }
    Ok(Arc::new(local))
}

impl Folder {
    /// The folder's data, for reading it without a node.
    pub fn data(&self) -> Result<Arc<dyn Disk>> {
        self.check_version()?;
        without_bucket(FsDisk::for_reading(self.data_dir()))
    }
}

impl Node {
    pub(crate) async fn follow_bucket(self) {}

    pub(crate) fn bucket_alert(&self) -> Option<Alert> {
        None
    }
}
