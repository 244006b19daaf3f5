//! Releases, rollouts, patches and slots, with no mesh running.

mod cast;
mod frozen;
#[cfg(feature = "diff")]
mod patches;
mod power_cuts;
mod rights;
mod trials;
