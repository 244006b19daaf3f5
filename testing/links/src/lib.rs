//! Slow, lossy and broken links, and disks that lose power, for processes on one Linux machine.
//!
//! A [`Network`] gives each [`Node`] a link of its own, and carries traffic on its own threads, so
//! every call here is plain blocking code that may also be made from an async task. A [`Disk`] is a
//! file system whose power can be cut.
//!
//! Both kinds of link share one model. `port` is one node's link, `route` times bytes across two of
//! them, and `fabric` knows who can reach whom. `stream` and `packet` only move the bytes.

mod disk;
mod error;
mod fabric;
mod link;
mod network;
mod packet;
mod port;
mod privilege;
mod route;
mod stream;
mod threads;
mod tool;

pub use disk::{Disk, Stall};
pub use error::Error;
pub use link::{Link, Traffic};
pub use network::{Kind, Network, Node};
pub use packet::Hosts;
pub use privilege::skip_test;
