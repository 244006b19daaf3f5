//! Sharing this machine's line among all its connections.
//!
//! TCP knows only its own connection. Forty of them at once on a home server's line lose a third of their
//! packets, and heartbeats with them. So a `gauge` counts what crosses the line each way, and no more is
//! begun than that carries in a moment: by the [`Uplink`] for what an archive sends, and by the
//! [`Downlink`] for what is fetched. Nothing here looks at how late bytes are, so a busy processor, ours
//! or a peer's, is not taken for a thin line. The exception is a [`Lead`], which has nothing else to go by.

mod downlink;
mod gauge;
mod lead;
mod readers;
#[cfg(test)]
mod tests;
mod uplink;

pub(crate) use downlink::Downlink;
pub use gauge::Gauge;
pub(crate) use lead::{Lead, Leads};
pub(crate) use uplink::{Priority, Uplink};

/// What a line is taken to carry at first. A budget multiplies with each round trip in which it is all used, so a
/// low guess costs little. A high one puts seconds of bytes ahead of a thin line's heartbeats.
const FIRST_BYTES_PER_S: u64 = 200_000;
/// A line is never taken to carry less than this.
const LEAST_BYTES_PER_S: u64 = 4_000;
