//! The store, through its public interface.

mod backlog;
mod crashes;
mod failing;
mod fixture;
mod forks;
mod index;
mod keys;
mod large;
mod log;
mod model;
mod positions;
mod restarts;
mod rot;
