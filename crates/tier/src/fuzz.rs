//! The fuzzer's way in to this crate's decoders. The program never calls it.

use blindmesh_store::Disk;

use crate::{Location, stubs};

/// The size that the stub of a file gives, and the bucket that the folder names.
pub fn read(disk: &dyn Disk, path: &str) -> (Option<u64>, Option<Location>) {
    (stubs::read(disk, path).ok(), stubs::location(disk).ok().flatten())
}
