//! Decryption keys, and opening what `blindmesh-seal` sealed.
//!
//! The way down: an analyst's [`OpeningKey`] opens an envelope to get a generation's; that, or the
//! [`RecoveryKey`], opens a capsule to get its [`Seed`]; seeds turn a batch's access records into
//! object keys; and an object's key opens its label and, through a [`Decryptor`], its body.
//!
//! The last step, which also shows that an object cannot be passed off as another producer's:
//!
//! ```
//! use blindmesh_seal::{Encryptor, Label, MachineKey, MeshId, OsEntropy};
//! use blindmesh_unseal::decrypt;
//!
//! let mesh = MeshId::from_bytes([7; 32]);
//! let [gateway, other] = [(); 2].map(|()| MachineKey::generate(&mut OsEntropy).id());
//! let mut ciphertext = Vec::new();
//! let mut encryptor = Encryptor::new(mesh, gateway, &mut OsEntropy);
//! encryptor.update(b"12:00,1.42", &mut ciphertext);
//! let sealed = encryptor.finish(&Label::new("level.csv", 0), &mut ciphertext)?;
//!
//! assert_eq!(decrypt(mesh, gateway, &sealed.key, &ciphertext)?, b"12:00,1.42");
//! assert!(decrypt(mesh, other, &sealed.key, &ciphertext).is_err());
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

// A size need not fit in 32 bits: see `saturating_usize`.
#![cfg_attr(not(test), deny(clippy::cast_possible_truncation))]

mod error;
mod handouts;
mod notes;
mod object;
mod opening_key;
mod order_secret;
mod recovery;
mod seed;

pub use error::Error;
pub use object::{Decryptor, RangeDecryptor, decrypt, open_label, open_plaintext};
pub use opening_key::OpeningKey;
pub use order_secret::OrderSecret;
pub use recovery::RecoveryKey;
pub use seed::{Seed, object_key, object_keys};
