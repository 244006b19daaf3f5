//! Decryption keys, and opening what `blindmesh-seal` sealed.
//!
//! The way down: an analyst's [`OpeningKey`] opens an envelope to get a generation's; that, or the
//! [`RecoveryKey`], opens a capsule to get its [`Seed`]; seeds turn a batch's access records into
//! object keys; and an object's key opens its label and, through a [`Decryptor`], its body.

mod error;
mod notes;
mod object;
mod opening_key;
mod recovery;
mod seed;

pub use error::Error;
pub use object::{Decryptor, RangeDecryptor, decrypt, open_label, open_plaintext};
pub use opening_key::OpeningKey;
pub use recovery::RecoveryKey;
pub use seed::{Seed, object_key, object_keys};
