//! The ways in which a peer can be wrong. A fault of our own is never one of these.

use serde::{Deserialize, Serialize};

/// Why something that a peer sent was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant's message documents it")]
pub enum Refusal {
    #[error("a frame above the size limit")]
    Oversized,
    #[error("a frame that does not decode")]
    Malformed,
    #[error("a machine that speaks another version of the protocol: upgrade the older one")]
    Version,
    #[error("a machine of another mesh")]
    OtherMesh,
    #[error("a machine that is not a member")]
    Outsider,
    #[error("a message that is out of turn, or not for its role to send")]
    Unexpected,
    #[error("more than the protocol allows at once")]
    TooMuch,
    #[error("a roster record that is not valid")]
    BadRecord,
    #[error("a batch with a bad signature, layout or producer")]
    BadBatch,
    #[error("a capsule that is not valid")]
    BadCapsule,
    #[error("a note that is not valid")]
    BadNote,
    #[error("bytes that do not match their hash")]
    BadHash,
    #[error("a receipt or an answer with a bad signature")]
    BadStatement,
    #[error("an archive that withholds roster records")]
    Withholding,
}

/// The outcome of handling one message. An error ends the connection.
pub(crate) type Handled = Result<(), Refusal>;
