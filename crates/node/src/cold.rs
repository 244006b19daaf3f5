//! An archive's bucket, if it has one: opening the disk with it, and hearing from it.

use std::sync::Arc;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_store::{Disk, FsDisk, files};
use blindmesh_sync::ROSTER_FILE;
use blindmesh_tier::{self as tier, Location, TieredDisk};
use tokio::time::timeout;

use crate::context::Context;
use crate::driver::Driver;
use crate::net::Meter;
use crate::{Alerts, Error, Fault, Folder, Options, Result};

/// How long a recovery waits for a bucket that is failing.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

/// How long a start waits to learn whether the bucket answers.
const FIRST_ANSWER_WAIT: Duration = Duration::from_secs(5);

/// How soon an outage is passed on to the other archives.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// Room for the folders, the settings and the stub that come before any file can be removed.
const FIRST_MOVE_BYTES: u64 = 64 << 10;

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
pub(crate) struct Bucket {
    tier: Option<Arc<TieredDisk>>,
    /// Why a recovery goes on without the bucket that the folder names.
    unopened: Option<String>,
    /// What paces its traffic, if anything does.
    meter: Option<Arc<Meter>>,
}

impl Bucket {
    /// Gives a disk with all the folder's data, wherever that is. A folder remembers its bucket, so that what has
    /// moved is never taken for lost. Without a cold store, nothing more moves.
    pub fn open(
        local: impl Disk + 'static,
        cx: &Context,
        options: &Options,
    ) -> Result<(Arc<dyn Disk>, Self)> {
        if let Some(cold) = &options.cold_store {
            if cx.role != Role::Archive {
                return Err(Error::ColdStoreOffArchive);
            }
            if options.moves_files && local.free_bytes().is_ok_and(|free| free < FIRST_MOVE_BYTES) {
                // The first file to move frees far more. If there is no reserve, the index may have to give way.
                files::give_up_reserve(&local, ROSTER_FILE).ok();
            }
            TieredDisk::attach(&local, &cold.location.join(&cx.signer.id().to_string()[..PREFIX_DIGITS]))?;
        }
        let local_bytes =
            options.cold_store.as_ref().filter(|_| options.moves_files).map(|cold| cold.local_bytes);
        let meter = options.cold_line.bytes_per_s.map(|rate| Arc::new(Meter::new(Some(rate))));
        let pace = meter.clone().map(|meter| meter as Arc<dyn tier::Pace>);
        let line = tier::Line { proxy: options.cold_line.proxy.clone(), pace };
        let (disk, mut bucket) =
            Self::over(Arc::new(local), tier::Options { local_bytes, line, ..Default::default() })?;
        bucket.meter = meter.filter(|_| bucket.is_some());
        if let Some(tier) = bucket.tier.as_ref().filter(|_| options.moves_files) {
            tier.check_keys()?;
            // A removal counts on the copies of an archive whose heartbeat names no outage, and that goes for its first.
            tier.probe(FIRST_ANSWER_WAIT);
            bucket.track_outage(&cx.alerts);
        }
        Ok((disk, bucket))
    }

    fn over(local: Arc<dyn Disk>, options: tier::Options) -> Result<(Arc<dyn Disk>, Self)> {
        let options = tier::Options { uses_host_role: tier::is_host_role_wanted(), ..options };
        let tier = TieredDisk::open(local.clone(), options)?.map(Arc::new);
        if tier.is_some() {
            // The bucket's blocks and parts are a megabyte or more.
            blindmesh_platform::process::give_back_large_blocks(512 << 10);
        }
        Ok((tier.clone().map_or(local, |tier| tier), Self { tier, unopened: None, meter: None }))
    }

    /// The meter that the node's connections must use too, so that they and the bucket keep one limit together.
    pub fn meter(&self) -> Option<Arc<Meter>> {
        self.meter.clone()
    }

    /// For work that cannot do without the bucket.
    pub fn check_keys(&self) -> Result<()> {
        Ok(self.tier.iter().try_for_each(|tier| tier.check_keys())?)
    }

    pub fn is_some(&self) -> bool {
        self.tier.is_some()
    }

    pub fn why_skipped(&self) -> Option<String> {
        self.unopened.clone().or_else(|| self.tier.as_ref()?.why_skipped())
    }

    pub fn is_fetching(&self) -> bool {
        self.tier.as_ref().is_some_and(|tier| tier.is_fetching())
    }

    /// Lets the engine go on with what was waiting for the bucket, as soon as that answers.
    pub async fn follow(self, driver: Arc<Driver>) {
        while let Some(tier) = &self.tier {
            if timeout(LOOK_EVERY, tier.fetched()).await.is_ok() {
                driver.with_engine(|engine, now| engine.warmed(now));
            }
            self.track_outage(&driver.cx().alerts);
        }
    }

    pub fn drop_cache(&self) {
        self.tier.iter().for_each(|tier| tier.drop_cache());
    }

    pub fn track_outage(&self, alerts: &Alerts) {
        if let Some(tier) = &self.tier {
            alerts.track(Fault::ColdStoreDown, tier.status().outage.map_or(Ok(()), Err));
        }
    }
}

impl Folder {
    /// The folder's data, for reading it without a node. Reads of what has moved to a bucket block, and what the bucket
    /// does not give reads as lost.
    pub(crate) fn data(&self) -> Result<(Arc<dyn Disk>, Bucket)> {
        self.check_version()?;
        let options = tier::Options { read_timeout: RECOVERY_TIMEOUT, ..Default::default() };
        let local: Arc<dyn Disk> = Arc::new(FsDisk::for_reading(self.data_dir()));
        let opened = Bucket::over(local.clone(), options);
        Ok(opened.and_then(|(disk, bucket)| bucket.check_keys().map(|()| (disk, bucket))).unwrap_or_else(
            |error| {
                let unopened =
                    Some(format!("the bucket that data/cold/location names cannot be opened: {error}"));
                (local, Bucket { tier: None, unopened, meter: None })
            },
        ))
    }
}
