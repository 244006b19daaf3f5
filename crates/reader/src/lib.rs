//! What only an analyst does: it keeps a catalog of names, reads objects, and looks after the keys.
//!
//! A [`Reader`] writes names to disk, and never a seed or an object's key: a laptop that kept those
//! would make the rewrap pointless once it is stolen. It asks an archive for them each time, but for what
//! its user has pinned.
//!
//! Every read gives an [`Answer`], whose value comes out only by telling someone of its doubts. A node makes the reader.
//!
//! ```
//! use blindmesh_reader::{Doubts, Reader, Result, Target, Warn};
//!
//! struct Terminal;
//!
//! impl Warn for Terminal {
//!     fn warn_of(&mut self, doubts: &Doubts) {
//!         doubts.iter().for_each(|doubt| eprintln!("{doubt}"));
//!     }
//! }
//!
//! async fn size_of(reader: &Reader, name: &str) -> Result<u64> {
//!     let file = reader.open(&Target::from(name)).await?.tell(&mut Terminal);
//!     Ok(file.stat().size)
//! }
//! ```

// A size need not fit in 32 bits: see `saturating_usize`.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

mod answer;
mod catalog;
mod content;
mod error;
mod excerpt;
mod feed;
mod fetch;
mod file;
mod flaw;
mod host;
mod keys;
mod library;
mod list;
#[doc(hidden)]
pub mod model;
mod pins;
mod reader;
mod resolve;
mod review;
mod rounds;
mod salvage;
mod tasks;
mod whole;

pub use answer::{Answer, Warn};
#[cfg(feature = "testing")]
#[doc(hidden)]
pub use catalog::fuzz;
pub use catalog::labels::Attributes;
pub use catalog::mirrored::KeptUp;
use catalog::mirrored::Mirrored;
pub use catalog::secrecy::{Names, encrypt_names};
pub use content::row_time::RowTime;
pub use content::table_rows::TableRow;
pub use error::{Error, Hint, Result};
pub use excerpt::{Shortcuts, Want};
pub use feed::{
    Arrived, Bookmark, Chosen, Feed, Given, Holding, Joint, MissingPart, Origin, RowTimes, Skimmer,
};
pub use fetch::archives::Archives;
pub use fetch::pipeline::Step;
pub use fetch::prefetch::AsOf;
pub use file::{Contents, File, Stat, Target};
pub use flaw::{Flaw, Likeness};
pub use host::{Host, KeyStore, Logs, Member, Network, Store};
pub use keys::guest::Uninvited;
pub use keys::{Rewrapped, envelope_for};
pub use library::{Checked, Desk, Round, SheetLock};
pub use list::as_written::{RetractedFile, Written};
pub use list::every_file::FormerFile;
pub use list::trace::Whereabouts;
pub use list::unchanged::{Earlier, Safety};
pub use list::version_pages::VersionPages;
pub use list::{Browse, Entry, Listed, Listing, Page, Version};
pub use pins::Pinned;
pub use reader::Reader;
pub use resolve::conflict::Conflict;
pub use resolve::layout::Fingerprint;
pub use resolve::versions::{Cause, is_time_doubtful};
pub use review::later::Later;
pub use review::meant::{Meant, Placed};
pub use review::survey::{Labels, LeftOut, SuspectFile, SuspectFiles};
pub use salvage::{ArchiveFolder, Including, Salvage, Salvaged, SalvagedFile};
pub use whole::{Absence, Absent, Demand, Doubt, Doubts, Fold, Loss, Untold, Weight};
