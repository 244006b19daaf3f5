//! Makes one table of many loggers' files, with each dated row once. It knows of the mesh only through [`Mesh`].
//!
//! - `index` remembers the span of times in each stretch of a file, and `plan` picks the stretches that a query needs.
//! - `gather` fetches those, and has threads `scan` each file into `record`s and `trouble`s.
//! - `sorter` puts the records in order of station and time, in bounded memory. `once` drops those that repeat.
//! - `orders` and `headers` say what one file may take from another: the order of its dates, and the names of its columns.
//! - `table` is the result, which `write` spells out. A `session` makes it, for `last`, `follow`, `gaps`, `repeats` and `dataset`.
//! - `relay` spreads the sorter's unpacking, and the spelling, over threads.

mod columns;
#[cfg(feature = "arrow")]
mod dataset;
mod follow;
mod gaps;
mod gather;
mod given;
mod headers;
mod index;
mod input;
mod last;
mod once;
mod orders;
mod plan;
mod query;
mod record;
mod relay;
mod repeats;
mod scan;
mod session;
mod sorter;
mod table;
mod trouble;
mod write;

pub use blindmesh_rows::{DateOrder, Encoding};
#[cfg(feature = "arrow")]
pub use dataset::Dataset;
pub use follow::Follower;
pub use input::{Gap, Listing, LoggerFile, Mesh, NeedsEveryFile, Piece, Version};
pub use query::{Bound, Query, Zone};
pub use repeats::{Followed, Kinship, Repeats};
pub use session::Session;
pub use trouble::Notes;
pub use write::{Format, Output};
