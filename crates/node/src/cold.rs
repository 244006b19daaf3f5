//! An archive's bucket, if it has one: opening the disk with it, and hearing from it.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::{Disk, FsDisk};
pub(crate) use blindmesh_tier::TieredDisk;
use blindmesh_tier::{self as tier, Location};

use crate::{Alert, Error, Fault, Folder, Node, Result};

/// How long a recovery waits for one read from the bucket.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(60);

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

/// A folder's data, wherever that is.
pub(crate) struct Data {
    pub disk: Arc<dyn Disk>,
    pub tier: Option<Arc<TieredDisk>>,
}

impl Data {
    /// A folder remembers its bucket, so that what has moved is never taken for lost. Without `cold`,
    /// nothing more moves.
    pub fn open(
        local: impl Disk + 'static,
        role: Role,
        machine: MachineId,
        cold: Option<&ColdStore>,
    ) -> Result<Self> {
        if let Some(cold) = cold {
            if role != Role::Archive {
                return Err(Error::ColdStoreOffArchive);
            }
            TieredDisk::attach(&local, &cold.location.join(&machine.to_string()[..PREFIX_DIGITS]))?;
        }
        Self::over(
            local,
            tier::Options { local_bytes: cold.map(|cold| cold.local_bytes), ..Default::default() },
        )
    }

    fn over(local: impl Disk + 'static, options: tier::Options) -> Result<Self> {
        let local: Arc<dyn Disk> = Arc::new(local);
        let tier = TieredDisk::open(local.clone(), options)?.map(Arc::new);
        Ok(Self { disk: tier.clone().map_or(local, |tier| tier), tier })
    }
}

impl Folder {
    /// The folder's data, for reading it without a node. Reads of what has moved to a bucket block.
    pub fn data(&self) -> Result<Arc<dyn Disk>> {
        self.check_version()?;
        let options = tier::Options { read_timeout: RECOVERY_PATIENCE, ..Default::default() };
        Ok(Data::over(FsDisk::for_reading(self.data_dir()), options)?.disk)
    }
}

impl Node {
    /// Lets the engine go on with what was waiting for the bucket, as soon as that answers.
    pub(crate) async fn follow_bucket(self) {
        while let Some(tier) = &self.0.tier {
            tier.fetched().await;
            self.with_engine(|engine, now| engine.warmed(now));
        }
    }

    pub(crate) fn bucket_alert(&self) -> Option<Alert> {
        let outage = self.0.tier.as_ref()?.status().outage?;
        Some(Alert::new(Fault::ColdStoreDown, format!("{}: {outage}", Fault::ColdStoreDown.cause())))
    }
}
