//! Slow, lossy and broken links, and disks that lose power, for processes on one Linux machine.
//!
//! A [`Network`] gives each [`Node`] a link of its own, and carries traffic on its own threads, so
//! every call here is plain blocking code that may also be made from an async task. A [`Disk`] is a
//! file system whose power can be cut.

mod disk;
mod error;
mod link;
mod network;

pub use disk::Disk;
pub use error::Error;
pub use link::{Link, Traffic};
pub use network::{Kind, Network, Node};
