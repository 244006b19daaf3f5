//! What this machine's line can carry, and keeping within it.
//!
//! All connections share one line, and TCP knows only its own. Forty of them at once on a home server's
//! line lose a third of their packets, and heartbeats with them. So bulky bytes have one budget each way,
//! over all connections. [`Capacity`] learns that budget, the fetcher spends it on what it asks for, and
//! the [`Uplink`] on what an archive sends.

mod capacity;
#[cfg(test)]
mod tests;
mod uplink;

pub(crate) use capacity::{Capacity, Piece};
pub(crate) use uplink::{Priority, Uplink};
