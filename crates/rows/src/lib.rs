//! Reads loggers' text as rows, and says when two rows are the same. It uses no mesh, no disk and no clock.
//!
//! A [`Parser`] takes a file's bytes in pieces of any size, and tells what each line is. It reads TOA5, HOBO, USGS RDB,
//! other separated text and JSON lines, gzipped or not. [`Row::id`] is a row's identity, and [`shared`] says whether two
//! texts have a row in common.
//!
//! ```
//! use blindmesh_rows::{RowSet, Shared, shared};
//!
//! let whole = RowSet::of(b"time,level\n2027-01-04 10:00,1.50\n2027-01-04 10:15,1.52\n");
//! let saved_again = RowSet::of(b"level;time\r\n1,5;2027-01-04T10:00:00\r\n");
//! assert_eq!(shared(&whole, &saved_again), Shared::Dated);
//! ```

mod body;
mod cells;
mod clock;
mod head;
mod heading;
mod joining;
mod json;
mod layout;
mod line;
mod lines;
mod parser;
mod preamble;
mod reach;
mod remark;
mod row;
mod sharing;
mod time;
mod timing;
mod value;
mod zone;

pub use encoding_rs::Encoding;
pub use heading::Heading;
pub use layout::{Column, Layout};
pub use line::{Kind, Line, Why};
pub use lines::Unreadable;
pub use parser::{Options, Parser};
pub use reach::{Surveyor, is_no_text};
pub use remark::Remark;
pub use row::{Row, RowId};
pub use sharing::{Gatherer, RowSet, Shared, shared};
pub use time::{DateOrder, Stamp, Time, Unordered};
pub use timing::TimeColumn;
pub use value::Value;

/// Whatever is kept of this crate's answers is marked with this. Raise it when any text would be read differently.
pub const VERSION: u32 = 4;
