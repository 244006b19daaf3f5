//! The roster's rules, through its public interface.

mod cast;
mod deeds;
mod first_release;
mod input;
mod model;
mod names;
mod order;
mod rules;
mod theft;
mod trust;
mod wrong_guesses;
