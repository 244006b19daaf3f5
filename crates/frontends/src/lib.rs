//! The ways in and out for people who never learn the protocol. Each is a thin client of a `Node`.

mod accept;
pub mod dashboard;
pub mod monitor;
pub mod s3;
pub mod watch;
pub mod words;
