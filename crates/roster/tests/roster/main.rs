//! The roster's rules, through its public interface.

mod cast;
mod rules;
