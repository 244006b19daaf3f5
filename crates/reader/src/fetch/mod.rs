//! From a name or an id to its plaintext: asking the archives, checking what they send, and opening it.

pub(crate) mod archives;
pub(crate) mod bases;
pub(crate) mod by_id;
pub(crate) mod cache;
pub(crate) mod coalesce;
pub(crate) mod hedge;
pub(crate) mod object;
pub(crate) mod open;
pub(crate) mod opener;
pub(crate) mod own;
pub(crate) mod pipeline;
pub(crate) mod prefetch;
pub(crate) mod ranges;
pub(crate) mod rebuild;
pub(crate) mod slices;
pub(crate) mod throttle;
pub(crate) mod window;
