//! Upgrades from the office, on real processes.
//!
//! No test builds anything. Most releases here are scripts with a stamp in a comment, which run the one real program or
//! misbehave. The real thing is a copy of that program with another stamp, which then has another protocol and folder.

mod couriers;
mod rights;
mod rollouts;
mod scene;
mod trials;
