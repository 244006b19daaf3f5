//! All that differs between Linux, macOS and Windows. No other crate asks which of them it is on.
//!
//! `unix/` and `windows/` offer the same items. What each is for is said in `unix/`.

// A size need not fit in 32 bits.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

#[cfg(target_os = "linux")]
mod fast_open;
pub mod files;
pub mod names;
pub mod script;
pub mod stand_in;
pub mod tcp;
mod whole_file;

#[cfg_attr(unix, path = "unix/mod.rs")]
#[cfg_attr(windows, path = "windows/mod.rs")]
mod system;

#[cfg_attr(not(target_os = "linux"), path = "elsewhere.rs")]
mod linux;

pub use linux::{boot_id, uptime};
pub use system::{fork, launch, local, process};
pub use whole_file::WholeFile;
