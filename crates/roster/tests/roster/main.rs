//! The roster's rules, through its public interface.

mod cast;
mod input;
mod model;
mod order;
mod rules;
mod trust;
mod wrong_guesses;
