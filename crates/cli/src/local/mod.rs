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
mod server;
mod socket;

use blindmesh_node::Node;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use client::{Client, Failure, Receiver, Sender};
pub use frame::CHUNK_BYTES;
pub use host::{Close, GoOnline, Hold};
pub use lease::{close_stand_in, see_off_others};
pub use server::{Beside, Caller, Input, Output, accept, answer};
pub use socket::{Claim, Socket};

/// Makes a call's name one that no earlier build knows.
pub const GROWN: &str = " (2)";

/// The half of a command that runs beside the node. List each one in [`crate::commands::dispatch`].
pub trait Call: Serialize + DeserializeOwned + Send {
    /// What it is known by on the socket.
    const NAME: &str;

    /// Whether an earlier build knows the name, but not all of the arguments. It would ignore those, and answer another
    /// question, so the name is sent with [`GROWN`] after it.
    const HAS_GROWN: bool = false;

    /// What it sends with [`Output::message`], any number of times.
    type Reply: Serialize + DeserializeOwned;

    /// Does the work. An error is shown to the user, and is never logged: it may hold an object's name.
    fn serve(self, node: &Node, caller: &mut Caller) -> impl Future<Output = anyhow::Result<()>> + Send;
}
