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
mod as_written;
mod bases;
mod by_id;
mod cache;
mod catalog;
mod coalesce;
mod comparing;
mod conflict;
mod database;
mod error;
mod every_file;
mod evidence;
mod excerpt;
mod feed;
mod file;
mod flaw;
mod folds;
mod guest;
mod hedge;
mod host;
mod indexer;
mod keys;
mod labels;
mod later;
mod layout;
mod library;
mod list;
mod meant;
mod mirrored;
#[doc(hidden)]
pub mod model;
mod naming;
mod object;
mod open;
mod opener;
mod own;
mod period;
mod pins;
mod pipeline;
mod prefetch;
mod ranges;
mod reader;
mod rebuild;
mod repeats;
mod resolve;
mod rounds;
mod row_time;
mod salvage;
mod secrecy;
mod seeds;
mod side_files;
mod slices;
mod survey;
mod table_rows;
mod tasks;
mod throttle;
mod trace;
mod unchanged;
mod version_pages;
mod versions;
mod visibility;
mod whole;
mod window;

pub use answer::{Answer, Warn};
pub use as_written::Written;
#[cfg(feature = "testing")]
#[doc(hidden)]
pub use catalog::fuzz;
pub use conflict::Conflict;
pub use error::{Error, Hint, Result};
pub use excerpt::{Shortcuts, Want};
pub use feed::{
    Arrived, Bookmark, Chosen, Feed, Given, Holding, Joint, MissingPart, Origin, RowTimes, Skimmer,
};
pub use file::{Contents, File, Stat, Target};
pub use flaw::{Flaw, Likeness};
pub use guest::Uninvited;
pub use host::{Host, KeyStore, Logs, Member, Network, Store};
pub use keys::{Rewrapped, envelope_for};
pub use labels::Attributes;
pub use later::Later;
pub use layout::Fingerprint;
pub use library::{Checked, Desk, Round, SheetLock};
pub use list::{Browse, Entry, Listed, Listing, Page, Version};
pub use meant::{Meant, Placed};
pub use mirrored::KeptUp;
use mirrored::Mirrored;
pub use pins::Pinned;
pub use pipeline::Step;
pub use prefetch::AsOf;
pub use reader::Reader;
pub use row_time::RowTime;
pub use salvage::{ArchiveFolder, Including, Salvage, Salvaged, SalvagedFile};
pub use secrecy::{Names, encrypt_names};
pub use survey::{Labels, LeftOut, SuspectFile, SuspectFiles};
pub use table_rows::TableRow;
pub use trace::Whereabouts;
pub use unchanged::{Earlier, Safety};
pub use version_pages::VersionPages;
pub use versions::{Cause, is_time_doubtful};
pub use whole::{Absence, Absent, Demand, Doubt, Doubts, Fold, Loss, Untold, Weight};
