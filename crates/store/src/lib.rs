//! What a machine keeps on its disk.
//!
//! ```text
//! segments/  batches and small bodies, in append-only logs
//! large/     a file for each large object, named by its batch
//! uncommitted/  those whose batches are not yet durable
//! keys/      capsules, their reader seals and notes, in logs whose records can be erased
//! spool/     large objects on their way in
//! files/     small files that are replaced whole, such as the roster
//! outbox/    what this machine saved, until it is replicated
//! ```
//!
//! The logs are the truth. The index only says where things are in them, and is rebuilt whenever it
//! is in doubt. A [`Store`] has one owner, and hands out its fsyncs as a [`Commit`]. After
//! [`Store::set_blocking`], it hands out its reads and writes too, as a [`QueuedIo`].
//!
//! What has been committed outlives a power cut, here on a disk in memory:
//!
//! ```
//! use std::sync::Arc;
//!
//! use blindmesh_seal::MeshId;
//! use blindmesh_store::{MemDisk, Options, Store};
//!
//! let (disk, mesh) = (Arc::new(MemDisk::new()), MeshId::from_bytes([7; 32]));
//! let mut store = Store::open(disk.clone(), mesh, Options::default())?;
//! store.save_file("greeting", b"hello")?;
//! store.commit()?;
//!
//! disk.crash(0);
//! let store = Store::open(disk, mesh, Options::default())?;
//! assert_eq!(store.load_file("greeting")?.as_deref(), Some(&b"hello"[..]));
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

// A size need not fit in 32 bits: see `saturating_usize`.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

pub mod disk;
mod error;
mod held;
mod index;
mod key_record;
pub mod large;
mod layers;
mod ledger;
mod lives;
pub mod log;
mod log_set;
pub mod outbox;
mod parity;
pub mod replay;
mod run;
pub mod scan;
mod segment;
mod store;

pub use disk::{Disk, File, FsDisk, MemDisk, QueuedIo, Snapshot, WaryDisk};
pub use error::{Error, Result};
pub use index::{IndexLocation, LendThread};
pub use large::{LargeFile, LargeWriter, VerifiedFile};
pub use layers::{Band, Layers};
pub use outbox::{Cut, CutBodies, Outbox, OutboxCursor, Outboxes, Saved, SavedBody, SetAside};
pub use run::{Run, Shelf};
pub use store::files;
#[cfg(feature = "testing")]
#[doc(hidden)]
pub use store::fuzz;
pub use store::{
    Bodies, CapsuleSummary, Commit, Committed, Cursor, Durable, HandoutSlot, Holdings, LargeRead, Needs,
    Options, SPOOL, Scrub, ScrubStep, Spool, SpoolSummary, Store, WriteNumber,
};
