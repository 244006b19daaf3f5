//! Linux and macOS.

pub mod files;
pub mod local;
pub mod process;
