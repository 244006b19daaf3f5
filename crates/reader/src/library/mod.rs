//! What a librarian keeps, so that nobody else has to go through a long history.
//!
//! A *librarian* is an admin's laptop that the roster names for the job. For each producer it keeps a *manifest*: a tree of
//! *sheets*, in the order of the log. A *repack* has many successive parts of a file as one object. The *directory* points to
//! every manifest. These are all ordinary objects in the librarian's own log, which archives hold and cannot read.
//!
//! - `leaf`, `summary`, `sheets` and `repack` are what is stored, `lock` keeps it from a thief, and `directory` finds it.
//! - `manifest` writes one producer's, and `rounds` those of all. `clocks` finds where its times are out of order, and `times` those of its rows.
//! - `texts` fetches the small objects that those and the repacks are made from.
//! - `check` compares a manifest with its batches, and `trust` remembers who has failed that.
//! - `guests` hands a guest the manifests of its own stations.

mod check;
mod clocks;
mod directory;
mod guests;
mod leaf;
mod lock;
mod manifest;
mod repack;
mod rounds;
mod sheets;
mod summary;
mod texts;
mod times;
mod trust;

pub(crate) use check::Check;
pub(crate) use clocks::Uncompared;
pub(crate) use directory::Library;
pub(crate) use guests::GuestManifests;
pub(crate) use leaf::{Folded, Leaf};
pub use lock::SheetLock;
pub(crate) use manifest::{Manifest, Press, Sizes};
pub(crate) use repack::{Repack, rows_of_checkpoint};
pub use rounds::{Desk, Round};
pub(crate) use sheets::{Address, Pointer, Root};
pub(crate) use summary::{Line, Summary};
pub(crate) use times::{Reach, Times, meet};
pub use trust::Checked;
pub(crate) use trust::Librarians;
