//! What a machine keeps on its disk.

pub mod disk;
mod error;
pub mod log;

pub use disk::{Disk, File, FsDisk, MemDisk};
pub use error::{Error, Result};
