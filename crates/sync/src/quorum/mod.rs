//! Quorums that overlap: what makes a write announced, and a read certain.

mod rule;

pub use rule::{Heard, Lists, Tally, quorum_of};
