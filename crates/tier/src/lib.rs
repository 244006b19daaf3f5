//! A disk whose finished files move to an S3 bucket, for an archive that has outgrown its own.
//!
//! [`TieredDisk`] stands between the store and the real disk. A finished segment or large file is
//! uploaded, a *stub* is written durably, and only then is the local file removed. The index, the
//! capsules and the notes never leave, so the archive knows what it has without the bucket.
//!
//! The store's owner never waits for the network: a read of moved bytes fails as *cold*, and works once
//! they have been fetched. An outage looks the same, for longer. It is never taken for rot.
//!
//! A disk remembers its bucket, and one that was never given any stays a plain disk:
//!
//! ```
//! use std::sync::Arc;
//! use std::time::Duration;
//!
//! use blindmesh_store::MemDisk;
//! use blindmesh_tier::{Options, TieredDisk};
//!
//! let options = || Options { read_timeout: Duration::from_secs(30), ..Options::default() };
//! let disk = Arc::new(MemDisk::new());
//! assert!(TieredDisk::open(disk.clone(), options())?.is_none());
//!
//! // From now on `open` gives a disk to use in its place.
//! TieredDisk::attach(&*disk, &"s3://rivers/north".parse()?)?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

// A size need not fit in 32 bits: see `saturating_usize`.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

mod bucket;
mod cache;
mod credentials;
mod disk;
#[cfg(feature = "testing")]
#[doc(hidden)]
pub mod fuzz;
mod line;
mod mover;
mod pauses;
mod stubs;

pub use bucket::Location;
pub use credentials::is_host_role_wanted;
pub use disk::{Options, Status, TieredDisk};
pub use line::{Line, Pace, Turn};

/// Why a disk could not be tiered.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The location is not one.
    #[error("a bucket is written as s3://BUCKET or s3://BUCKET/PREFIX")]
    BadLocation,
    /// It has no keys, and was not told to ask for any.
    #[error(
        "there are no keys for the bucket: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or set {}=true to use this host's role",
        credentials::HOST_ROLE_VARIABLE
    )]
    NoKeys,
    /// The settings make no S3 client.
    #[error("cannot use the bucket: {0}")]
    Client(#[from] object_store::Error),
    /// The local disk failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}
