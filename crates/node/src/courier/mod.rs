//! Writing and reading a courier's file. `blindmesh_sync::courier` has the format and the rules.

mod deliver;
mod export;
mod import;
pub(crate) mod pouch;
mod report;

pub use export::Exported;
pub use import::Import;
pub use report::{Imported, Problem};
