//! The test vectors of `docs/FORMAT.md`: how they were made, and how the product judges them.
//!
//! The files in `testing/vectors/frozen/` are frozen. If a test of them fails, data that is already saved would
//! no longer open: fix the code. Run this crate only to add cases.

pub mod cases;
mod judge;
mod reason;

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use judge::{Judge, KINDS};

/// The ciphertext from which the objects of several chunks are cut.
pub const THREE_CHUNKS: &str = "three-chunks.bin";

/// Some bytes, and what every reader must make of them.
#[derive(Debug, Serialize, Deserialize)]
pub struct Case {
    /// What is special about it.
    pub name: String,
    /// What a reader must do.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// The inputs. Bytes are in hexadecimal.
    pub given: Value,
}

/// What a reader makes of a case.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// It is accepted, and holds these values.
    Gives(Value),
    /// It is refused, for this reason.
    Refused(String),
}

/// Where the vectors are kept.
pub fn folder() -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "frozen"].iter().collect()
}
