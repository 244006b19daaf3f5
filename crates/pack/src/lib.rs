//! Compression for what data loggers write: bytes in, bytes out.
//!
//! Ciphertext does not compress, so this happens before an object is encrypted. Its plaintext is cut
//! into blocks, and each is packed alone: as columns of numbers, as pictures, by zstd, or not at all, whichever is
//! smallest. The blocks and their [`Index`] are the object's *payload*. If no block shrinks, the
//! payload is the plaintext itself. `docs/PACKING.md` gives every byte.
//!
//! ```
//! use blindmesh_pack::{Effort, pack, unpack};
//!
//! let rows: String = (0..60).map(|minute| format!("12:{minute:02},{}.5\n", 200 + minute)).collect();
//! let payload = pack(rows.as_bytes(), Effort::Thorough).expect("these rows shrink");
//! assert!(payload.len() < rows.len() / 10);
//! assert_eq!(unpack(&payload, rows.len() as u64)?, rows.as_bytes());
//! # Ok::<(), blindmesh_pack::BadPacking>(())
//! ```

// A size need not fit in 32 bits.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

mod block;
mod columns;
pub mod delta;
mod payload;
mod zstd;

pub use block::{BLOCK_BYTES, Effort, Plan, Planner, unpack_block, wild_block};
pub use payload::{Block, Index, Layout, pack, unpack};

/// Bytes that no packer wrote, or that do not unpack to the size that they should.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the packed bytes are malformed")]
pub struct BadPacking;

type Result<T> = std::result::Result<T, BadPacking>;

fn require(condition: bool) -> Result<()> {
    if condition { Ok(()) } else { Err(BadPacking) }
}
