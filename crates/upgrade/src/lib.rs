//! Upgrading gateways from afar. docs/UPGRADES.md has the terms, and the node does the dialling and the waiting.
//!
//! - Every program has a [`Stamp`], from which the release key signs a [`Release`].
//! - An admin signs a [`Rollout`] of that. Only the two together make a [`MayRun`].
//! - [`lifeline`] has the messages that carry rollouts, [`patch`]es, and each gateway's [`Report`].
//! - [`Slots`] takes nothing but a `MayRun`, and keeps the old program until the new one has passed its [`Trial`].
//!
//! Programs that are years apart meet in all of this, so every byte here is frozen. `tests/rules/frozen.rs` pins them.

// A size need not fit in 32 bits: see `saturating_usize`.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

mod card;
#[cfg(feature = "diff")]
mod diff;
pub mod lifeline;
pub mod patch;
mod release;
mod report;
mod rollout;
mod rollouts;
mod signed;
mod slots;
mod stamp;
mod starts;
mod trial;

pub use card::{Card, Dir, Slot};
pub use release::{Build, Hash, Patch, Program, Release, Spool};
pub use report::{Report, Stage, Standing};
pub use rollout::{Begun, Gateways, Rollout};
pub use rollouts::{Attempt, MayRun, Rollouts, Target};
pub use signed::{Paper, PaperId, Signed};
pub use slots::{Failure, Slots, Start};
pub use stamp::Stamp;
pub use trial::{Ending, Setback, Times, Trial, Word};
