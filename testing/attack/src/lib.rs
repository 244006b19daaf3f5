//! The attacker's side: what the fuzzer runs, and what the tests of `docs/THREAT_MODEL.md` stand on.
//!
//! A [`Ring`] is a mesh of real engines on perfect links, so whatever goes wrong in it is the doing of a
//! [`Thief`]. A panic anywhere is a finding, since in a node it would end the process.

mod cast;
pub mod fuzz;
mod ring;
mod thief;

pub use cast::*;
pub use ring::{Line, Ring, frame, frames, message};
pub use thief::{Forged, Thief};
