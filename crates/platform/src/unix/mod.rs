//! Linux and macOS.

pub mod files;
pub mod fork;
pub mod launch;
pub mod local;
pub mod process;

/// Whether the path's last step leads to something that has another name, such as `a` for `A`. Only Windows says.
pub fn is_spelt_otherwise(_: &std::path::Path) -> bool {
    false
}
