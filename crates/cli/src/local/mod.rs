//! How a command reaches its node.
//!
//! A command has two halves. The one in the user's process reads files, asks questions and prints. The
//! other, a [`Call`], runs beside the [`Node`]. If `blindmesh run` has the folder, they talk through its
//! socket. If not, the command opens a node that stands in for it, and that other commands share. They talk
//! to that in the same way, so that there is one path to get right.

mod client;
mod frame;
mod host;
mod lease;
mod places;
mod server;
mod socket;

use blindmesh_node::Node;
use serde::Serialize;
use serde::de::DeserializeOwned;

#[cfg(feature = "full")]
pub use client::cut;
pub use client::{Client, Failure, LOOK_FOR_RUN, Receiver, Sender, relay_failure};
pub use frame::CHUNK_BYTES;
pub(crate) use host::StandIn;
pub use host::{Close, GoOnline, Hold};
pub use lease::{close_stand_in, see_off_others};
pub use places::Busy;
pub use server::{Beside, Caller, Input, Output, accept, answer};
pub use socket::{Claim, Socket};

/// Follows a call's name. A node of another release could ignore an argument, and so answer another question, so it
/// must not know the name. Change this in any release in which a call changes its meaning.
const RELEASE: &str = " (5)";

/// The half of a command that runs beside the node. List each one in [`crate::commands::dispatch`].
pub trait Call: Serialize + DeserializeOwned + Send {
    /// What it is known by on the socket.
    const NAME: &str;

    /// Whether every release means the same by it. A logger's `put` must not fail between an upgrade and a restart.
    const IS_TIMELESS: bool = false;

    /// Whether it goes on once its command has gone. Any other call is dropped, wherever it is waiting.
    const OUTLIVES_CALLER: bool = false;

    /// For a call that can last for ever, how many eighths of the node's places it may take. Together they must leave one.
    const EIGHTHS: Option<usize> = None;

    /// What it sends with [`Output::message`], any number of times.
    type Reply: Serialize + DeserializeOwned;

    /// Does the work. An error is shown to the user, and is never logged: it may hold an object's name.
    fn serve(self, node: &Node, caller: &mut Caller) -> impl Future<Output = anyhow::Result<()>> + Send;
}

/// The name that crosses the socket.
pub fn name_of<C: Call>() -> String {
    [C::NAME, if C::IS_TIMELESS { "" } else { RELEASE }].concat()
}
