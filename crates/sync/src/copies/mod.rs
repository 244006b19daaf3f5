//! After the third receipt: getting every batch to every archive, and knowing how many copies live.
//!
//! - `announce` tells followers what we hold, and `claims` keeps what the archives tell us.
//! - `fetch` asks for what `need` finds missing. Repair is nothing more than that.
//! - `load` holds that back while first copies are pouring in.
//! - `census` counts live copies, and `alarm` decides when too few is news.
//! - `darkness` remembers what only dark archives had, and `summary` digests the whole set.
//! - `lost` keeps out of the counts what an operator has written off.
//! - `audit` checks the claims of others, `scrub` our own disk, and `salvage` mends what rotted everywhere.
//! - `forks` bounds what one producer can make us keep track of.
//! - `goal` decides when this node has caught up.

mod alarm;
mod announce;
mod audit;
mod census;
mod claims;
mod darkness;
mod fetch;
mod forks;
mod goal;
mod have;
mod load;
mod lost;
mod need;
mod salvage;
mod scrub;
mod summary;
mod suspect;
mod twins;
mod window;

pub(crate) use alarm::Alarm;
pub(crate) use announce::Announcer;
pub(crate) use audit::Audits;
pub(crate) use claims::Claims;
pub(crate) use fetch::Fetcher;
pub(crate) use forks::Overgrown;
pub(crate) use goal::Goals;
pub(crate) use have::HaveList;
pub(crate) use load::Load;
pub(crate) use lost::Lost;
pub(crate) use salvage::Salvager;
pub(crate) use scrub::Scrubber;
pub(crate) use suspect::SuspectBytes;
