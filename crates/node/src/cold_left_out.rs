//! Takes the place of `cold.rs` in the gateway build, which has no cold store.

use std::sync::Arc;

use blindmesh_store::{Disk, FsDisk};

use crate::context::Context;
use crate::driver::Driver;
use crate::{Alerts, Error, Folder, Options, Result};

/// Where the full build remembers a folder's bucket.
const BUCKET_SETTINGS: &str = "cold";

/// None can be made in this build.
#[derive(Clone, Debug)]
pub enum ColdStore {}

#[derive(Clone)]
pub(crate) struct Bucket;

impl Bucket {
    pub fn open(local: impl Disk + 'static, _: &Context, _: &Options) -> Result<(Arc<dyn Disk>, Self)> {
        Ok((without_bucket(local)?, Self))
    }

    pub fn meter(&self) -> Option<Arc<crate::net::Meter>> {
        None
    }

    pub fn check_keys(&self) -> Result<()> {
        Ok(())
    }

    pub fn is_some(&self) -> bool {
        false
    }

    pub fn why_skipped(&self) -> Option<String> {
        None
    }

    pub fn is_fetching(&self) -> bool {
        false
    }

    pub async fn follow(self, _: Arc<Driver>) {}

    pub fn drop_cache(&self) {}

    pub fn track_outage(&self, _: &Alerts) {}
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
    pub(crate) fn data(&self) -> Result<(Arc<dyn Disk>, Bucket)> {
        self.check_version()?;
        Ok((without_bucket(FsDisk::for_reading(self.data_dir()))?, Bucket))
    }
}
