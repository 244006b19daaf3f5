//! What can go wrong when driving a node.

use std::io;

/// The harness's result.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// A failure to drive a node.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file or a process could not be used.
    #[error(transparent)]
    Io(#[from] io::Error),

    /// A command ran, and said no.
    #[error("`{command}` on {node} failed with {}: {stderr}", code.map_or("a signal".into(), |c| format!("code {c}")))]
    Failed {
        /// The node's name.
        node: String,
        /// The command's arguments.
        command: String,
        /// Its exit code, unless a signal ended it.
        code: Option<i32>,
        /// What it said.
        stderr: String,
    },

    /// A command printed something that docs/INTERFACE.md does not describe.
    #[error("unexpected output: {0}")]
    Output(#[from] serde_json::Error),

    /// A node ended by itself.
    #[error("{node} is not running; its log ends:\n{log}")]
    Exited {
        /// The node's name.
        node: String,
        /// The end of its log.
        log: String,
    },

    /// A condition did not come true in time.
    #[error("gave up waiting for {0}")]
    TimedOut(String),
}
