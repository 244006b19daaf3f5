//! The ways in and out for people who never learn the protocol. Each is a thin client of a `Node`.
//!
//! Each is started on a node, and ends with it:
//!
//! ```
//! use blindmesh_frontends::s3;
//! use blindmesh_node::{Folder, Node, Options, Role, admin};
//!
//! # let disk = tempfile::tempdir()?;
//! let folder = Folder::new(disk.path().join("laptop"));
//! admin::init(&folder, "ada")?;
//! blindmesh_node::runtime(Role::Analyst)?.block_on(async {
//!     let node = Node::open(&folder, Options::default()).await?;
//!     let address = s3::start(&node, "127.0.0.1:0".parse()?, &[]).await?;
//!     println!("The bucket is at http://{address}/{}", s3::BUCKET);
//!     node.shutdown().await;
//!     Ok::<(), Box<dyn std::error::Error>>(())
//! })?;
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

// A read's future is nested deeply.
#![recursion_limit = "256"]
// A size need not fit in 32 bits: see `saturating_usize`.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

#[cfg(feature = "full")]
mod accept;
#[cfg(feature = "full")]
pub mod dashboard;
#[cfg(feature = "full")]
pub mod monitor;
#[cfg(feature = "full")]
pub mod s3;
pub mod watch;
#[cfg_attr(not(feature = "full"), allow(dead_code, reason = "some words are only for pages and messages"))]
pub mod words;
