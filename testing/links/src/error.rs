//! What can go wrong, told apart by what the caller should do about it.

use std::io;

/// A failure to set up or change a link or a disk.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// This machine or this user cannot have the feature. Carry on without it, and say so.
    #[error("cannot apply {what}: {why}")]
    CannotApply {
        /// The feature, such as "packet links".
        what: &'static str,
        /// What is missing.
        why: String,
    },
    /// The feature should work here, and did not.
    #[error("could not {action}: {source}")]
    Io {
        /// What was being done.
        action: &'static str,
        /// The system's answer.
        source: io::Error,
    },
}

/// Names the action in which a system call failed.
pub(crate) fn during<E: Into<io::Error>>(action: &'static str) -> impl FnOnce(E) -> Error {
    move |source| Error::Io { action, source: source.into() }
}
