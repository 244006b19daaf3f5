//! Ids, signatures, and everything that a producer seals: bytes in, bytes out.
//!
//! Nothing here can open a seal. That is left to `blindmesh-unseal`, which an archive's code never
//! imports. `docs/FORMAT.md` gives every byte.

mod audience;
mod batch_ref;
mod domain;
mod entropy;
mod error;
mod heads;
mod ids;
pub mod planted;
mod sealing_key;
mod signing;

pub use audience::{Audience, Readers};
pub use batch_ref::BatchRef;
pub use domain::{Domain, SUITE, VERSION};
pub use entropy::{Entropy, OsEntropy, SeededEntropy};
pub use error::Error;
pub use heads::{Heads, MAX_HEADS};
pub use ids::{BatchId, CapsuleId, GenerationId, MachineId, MeshId, NoteId, ObjectId, RecordId};
pub use sealing_key::{SEALED_SECRET_BYTES, SealingKey};
pub use signing::{MachineKey, Signature, Signer};
