//! A type for each kind of 32-byte name, so that one cannot be passed for another.

use std::{cmp::Ordering, fmt, str::FromStr};

use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};

use crate::{Error, SealingKey};

/// Sorts as the bytes do, without a call to `memcmp`. Ids are the keys of nearly every map.
#[inline]
fn words(bytes: &[u8; 32]) -> (u128, u128) {
    let (halves, _) = bytes.as_chunks();
    (u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
}

macro_rules! id {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, Hash)]
        pub struct $name([u8; 32]);

        impl $name {
            /// The id with these bytes.
            pub const fn from_bytes(bytes: [u8; 32]) -> Self {
                Self(bytes)
            }

            /// The id's bytes.
            pub const fn as_bytes(&self) -> &[u8; 32] {
                &self.0
            }
        }

        impl Ord for $name {
            #[inline]
            fn cmp(&self, other: &Self) -> Ordering {
                words(&self.0).cmp(&words(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
                Some(self.cmp(other))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.pad(&to_hex(&self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({self:.8})", stringify!($name))
            }
        }

        impl FromStr for $name {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                let mut bytes = [0; 32];
                hex::decode_to_slice(text, &mut bytes).map_err(|_| Error::BadId)?;
                Ok(Self(bytes))
            }
        }

        impl<C> Encode<C> for $name {
            fn encode<W: encode::Write>(&self, e: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
                e.bytes(&self.0)?.ok()
            }
        }

        impl<C> Decode<'_, C> for $name {
            fn decode(d: &mut Decoder<'_>, _: &mut C) -> Result<Self, decode::Error> {
                d.bytes()?.try_into().map(Self).map_err(|_| decode::Error::message("an id is 32 bytes"))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.serialize_str(&to_hex(&self.0))
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}

id!(
    /// Names a mesh: the hash of its recovery key's two public halves.
    MeshId
);
id!(
    /// Names a machine: its Ed25519 public key.
    MachineId
);
id!(
    /// Names an object: the BLAKE3 hash of its ciphertext.
    ObjectId
);
id!(
    /// Names a batch: the hash of all of it but the signature.
    BatchId
);
id!(
    /// Names a capsule: the hash of its header.
    CapsuleId
);
id!(
    /// Names a roster record: the hash of all of it but the signature.
    RecordId
);
id!(
    /// Names a note: the hash of all of it but the signature.
    NoteId
);

/// A generation is named by the record that made it.
pub type GenerationId = RecordId;

impl MeshId {
    /// The id of the mesh whose recovery key has these public halves.
    pub fn of(recovery: MachineId, sealing_key: &SealingKey) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("blindmesh/1 mesh");
        Self(hasher.update(recovery.as_bytes()).update(sealing_key.as_bytes()).finalize().into())
    }
}

impl CapsuleId {
    /// What a batch with no objects has in the place of a capsule.
    pub const NONE: Self = Self([0; 32]);
}

impl ObjectId {
    /// The id of the object with this ciphertext.
    pub fn of(ciphertext: &[u8]) -> Self {
        Self(blake3::hash(ciphertext).into())
    }

    /// What stands, in a retraction, for every part of one of a producer's growing files.
    pub fn of_file(producer: MachineId, file: u64) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("blindmesh/2 file");
        Self(hasher.update(producer.as_bytes()).update(&file.to_le_bytes()).finalize().into())
    }

    /// What a retraction names to accept the loss of a producer's positions that end at `end`. `which` tells apart
    /// the losses that end at one position: it is a life, the start of a batch's id, or 0.
    pub fn of_write_off(producer: MachineId, end: u64, which: u64) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("blindmesh/6 write-off");
        hasher.update(producer.as_bytes()).update(&end.to_le_bytes()).update(&which.to_le_bytes());
        Self(hasher.finalize().into())
    }

    /// What a retraction names to end the warnings about this version, and hide nothing.
    pub fn as_settled(self) -> Self {
        Self(blake3::derive_key("blindmesh/5 settled", self.as_bytes()))
    }

    /// What a retraction names beside a write-off of this producer's losses, if it has had `count` before.
    pub fn of_write_offs(producer: MachineId, count: u64) -> Self {
        let material = [&producer.as_bytes()[..], &count.to_le_bytes()].concat();
        Self(blake3::derive_key("blindmesh/7 write-offs", &material))
    }

    /// What stands for all the merges that a gateway announced without saying where the rows went.
    pub fn of_bare_merges(producer: MachineId) -> Self {
        Self(blake3::derive_key("blindmesh/4 bare merges", producer.as_bytes()))
    }

    /// What stands for the join in the file that ends with this part, so that settling it settles nothing else.
    /// Taken twice, it gives the part again.
    pub fn as_join(self) -> Self {
        Self(self.0.map(|byte| !byte))
    }

    /// What a retraction names to hide this object only where one producer lists it. A thief can list another's ciphertext.
    pub fn as_listed_by(self, producer: MachineId) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("blindmesh/4 listing");
        Self(hasher.update(producer.as_bytes()).update(self.as_bytes()).finalize().into())
    }
}

/// Hex on the stack: listings print millions of ids.
fn to_hex(bytes: &[u8; 32]) -> impl std::ops::Deref<Target = str> + use<> {
    blake3::Hash::from_bytes(*bytes).to_hex()
}
