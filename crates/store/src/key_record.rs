//! What a key log holds. Each thing that may have to be erased is a record of its own.

use blindmesh_seal::{Capsule, CapsuleId, Handout, MeshId, Note};
use bytes::Bytes;

use crate::log::Record;

pub(crate) const KEYS: &str = "keys";

pub(crate) const CAPSULE: u8 = 1;
const READER_SEAL: u8 = 2;
const NOTE: u8 = 3;
/// Zeros, where a reader seal, a note or a handout was.
pub(crate) const ERASED: u8 = 4;
const HANDOUT: u8 = 5;

pub(crate) enum KeyRecord {
    /// Without its reader seal.
    Capsule(Capsule),
    ReaderSeal(CapsuleId, Bytes),
    Note(Note),
    Handout(Handout),
}

impl KeyRecord {
    pub fn parse(mesh: MeshId, record: &Record) -> Option<Self> {
        let payload = record.payload.clone();
        match record.kind {
            CAPSULE => Capsule::parse(mesh, payload).ok().map(Self::Capsule),
            READER_SEAL => {
                Some(Self::ReaderSeal(CapsuleId::from_bytes(*payload.first_chunk()?), payload.slice(32..)))
            }
            NOTE => Note::parse_trusted(mesh, payload).ok().map(Self::Note),
            HANDOUT => Handout::parse_trusted(payload).ok().map(Self::Handout),
            _ => None,
        }
    }

    /// Its kind and payload.
    pub fn encode(&self) -> (u8, Bytes) {
        match self {
            Self::Capsule(capsule) => (CAPSULE, capsule.to_bytes()),
            Self::ReaderSeal(id, seal) => (READER_SEAL, [&id.as_bytes()[..], seal].concat().into()),
            Self::Note(note) => (NOTE, note.bytes().clone()),
            Self::Handout(handout) => (HANDOUT, handout.bytes().clone()),
        }
    }
}
