//! Windows 10 and later.

#![allow(unsafe_code, reason = "the standard library has no way to ask for these")]

pub mod files;
pub mod fork;
pub mod launch;
pub mod local;
pub mod process;
mod security;
mod spelling;

use std::io;

pub use spelling::is_spelt_otherwise;

/// The outcome of a call that returns zero when it fails.
fn check(returned: i32) -> io::Result<()> {
    if returned == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// The size of a structure, as a call takes it.
fn size_for_windows<T>(structure: &T) -> u32 {
    u32::try_from(size_of_val(structure)).unwrap_or(u32::MAX)
}
