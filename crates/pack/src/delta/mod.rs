//! Deltas: saying what a file is by what it shares with an earlier one, its *base*.
//!
//! A delta is its *own* bytes, which the base lacks, and then a [`Recipe`]. The writer cannot read the base again, so it
//! keeps a [`Sketch`] of it, in which a [`Matcher`] finds each block wherever it has moved. `docs/FORMAT.md` gives every
//! byte, and `journal/deltas.md` the reasons.

mod chain;
mod hash;
mod map;
mod matcher;
mod recipe;
mod sketch;
#[cfg(test)]
mod tests;

pub use chain::{MAX_BASES, versions_to_rest_on};
pub use hash::{Roller, weak_hash};
pub use map::{Map, Stretch};
pub use matcher::Matcher;
pub use recipe::{Checker, MAX_RECIPE_BYTES, MAX_SPAN_BYTES, Recipe, rebuild, span_bytes};
pub use sketch::{Sketch, Sketcher};
