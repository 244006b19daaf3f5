//! Real `blindmesh` processes, driven through the command line and nothing else.
//!
//! The lab is built on this, and so is any test that wants a mesh:
//!
//! ```no_run
//! use blindmesh_lab::harness::{Fleet, Role};
//!
//! # fn main() -> Result<(), blindmesh_lab::harness::Error> {
//! let mut fleet = Fleet::found("target/debug/blindmesh")?;
//! fleet.enrol(Role::Archive, 3)?;
//! fleet.enrol(Role::Gateway, 1)?;
//! fleet.start_all()?;
//!
//! let saved = fleet["gateway-0"].put_replicated("level.csv", b"1.42")?;
//! fleet["archive-0"].kill();
//! fleet["analyst-0"].wait_for("the object", |status| status.objects.known == 1)?;
//! assert_eq!(fleet["analyst-0"].get(saved.id)?, b"1.42");
//! # Ok(()) }
//! ```
//!
//! No process outlives its fleet, even if the test itself is killed.

mod commands;
mod error;
mod events;
mod files;
mod fleet;
mod launcher;
mod node;
mod parallel;
mod replies;
mod wait;

pub use blindmesh_roster::Role;
pub use error::{Error, Result};
pub use events::{Event, Events};
pub use files::{copy_folder, files_under, lose_parity, noise, noise_bytes};
pub use fleet::Fleet;
pub use launcher::Launcher;
pub use node::Node;
pub use parallel::{at_most, side_by_side};
pub use replies::{Alert, Id, Listed, Member, Saved, State, Status};
pub use wait::{PATIENCE, wait_until, wait_within};
