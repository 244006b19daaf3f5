//! What a machine keeps on its disk.

pub mod disk;
mod error;
#[allow(dead_code)]
pub mod large;
pub mod log;
pub mod outbox;
#[allow(dead_code)]
mod run;

pub use disk::{Disk, File, FsDisk, MemDisk};
pub use error::{Error, Result};
pub use large::{LargeFile, LargeWriter, VerifiedFile};
pub use outbox::{Cut, CutBodies, Outbox, OutboxCursor, Saved, SavedBody};
pub use run::{Run, Shelf};
