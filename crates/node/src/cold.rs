//! An archive's bucket, if it has one: opening the disk with it, and hearing from it.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_store::{Disk, FsDisk};
use blindmesh_tier::{self as tier, Location, TieredDisk};

use crate::context::Context;
use crate::driver::Driver;
use crate::{Alert, Error, Fault, Folder, Result};

/// How long a recovery waits for one read from the bucket.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// How much of an archive's id names its prefix. Some servers fail on keys that are much longer.
const PREFIX_DIGITS: usize = 16;

/// Where an archive moves its finished segments and large files. The `AWS_*` variables say how to
/// reach it.
#[derive(Clone, Debug)]
pub struct ColdStore {
    /// The archive uses a prefix of its own within this.
    pub location: Location,
    /// How much of the newest to keep on its own disk.
    pub local_bytes: u64,
}

/// The node's bucket, or the lack of one.
#[derive(Clone)]
pub(crate) struct Bucket(Option<Arc<TieredDisk>>);

impl Bucket {
    /// Gives a disk with all the folder's data, wherever that is. A folder remembers its bucket, so that what has
    /// moved is never taken for lost. Without `cold`, nothing more moves.
    pub fn open(
        local: impl Disk + 'static,
        cx: &Context,
        cold: Option<&ColdStore>,
    ) -> Result<(Arc<dyn Disk>, Self)> {
        if let Some(cold) = cold {
            if cx.role != Role::Archive {
                return Err(Error::ColdStoreOffArchive);
            }
            TieredDisk::attach(&local, &cold.location.join(&cx.signer.id().to_string()[..PREFIX_DIGITS]))?;
        }
        let local_bytes = cold.map(|cold| cold.local_bytes);
        Self::over(Arc::new(local), tier::Options { local_bytes, ..Default::default() })
    }

    fn over(local: Arc<dyn Disk>, options: tier::Options) -> Result<(Arc<dyn Disk>, Self)> {
        let tier = TieredDisk::open(local.clone(), options)?.map(Arc::new);
        Ok((tier.clone().map_or(local, |tier| tier), Self(tier)))
    }

    pub fn is_some(&self) -> bool {
        self.0.is_some()
    }

    /// Lets the engine go on with what was waiting for the bucket, as soon as that answers.
    pub async fn follow(self, driver: Arc<Driver>) {
        while let Some(tier) = &self.0 {
            tier.fetched().await;
            driver.with_engine(|engine, now| engine.warmed(now));
        }
    }

    pub fn alert(&self) -> Option<Alert> {
        let outage = self.0.as_ref()?.status().outage?;
        Some(Alert::new(Fault::ColdStoreDown, format!("{}: {outage}", Fault::ColdStoreDown.cause())))
    }
}

impl Folder {
    /// The folder's data, for reading it without a node. Reads of what has moved to a bucket block.
    pub fn data(&self) -> Result<Arc<dyn Disk>> {
        self.check_version()?;
        let options = tier::Options { read_timeout: RECOVERY_TIMEOUT, ..Default::default() };
        Ok(Bucket::over(Arc::new(FsDisk::for_reading(self.data_dir())), options)?.0)
    }
}
