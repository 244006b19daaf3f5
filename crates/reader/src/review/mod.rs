//! What an admin is shown before it retracts something, or chooses which of a machine's batches to trust.

pub(crate) mod later;
pub(crate) mod meant;
pub(crate) mod survey;
