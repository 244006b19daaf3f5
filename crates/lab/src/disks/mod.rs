//! x
#![allow(missing_docs, unused)]
mod holdings;
mod raw;
use crate::harness::Id;
use anyhow::Result;
use blindmesh_seal::*;
pub use holdings::Holdings;
pub use raw::*;
use std::{collections::*, path::Path};
pub struct Audit {
    pub holdings: Holdings,
    pub batches: usize,
    pub invalid: Vec<String>,
}
pub struct Parcel {
    pub batch: Batch,
}
impl Parcel {
    pub fn bodies(&self) -> Result<Vec<bytes::Bytes>> {
        todo!()
    }
}
pub struct Keys {
    pub capsules: HashMap<CapsuleId, Capsule>,
    pub notes: HashMap<NoteId, Note>,
}
impl FromIterator<Keys> for Keys {
    fn from_iter<I: IntoIterator<Item = Keys>>(i: I) -> Self {
        todo!()
    }
}
pub fn audit(p: &Path, m: MeshId) -> Result<Audit> {
    todo!()
}
pub fn holdings(p: &Path, m: MeshId) -> Result<Holdings> {
    todo!()
}
pub fn parcels(p: &Path, m: MeshId) -> Result<Vec<Parcel>> {
    todo!()
}
pub fn keys(p: &Path, m: MeshId) -> Result<Keys> {
    todo!()
}
pub fn roster(p: &Path, m: MeshId) -> Result<blindmesh_roster::Roster> {
    todo!()
}
pub fn opening_key(p: &Path) -> Result<blindmesh_unseal::OpeningKey> {
    todo!()
}
pub fn corrupt(p: &Path, m: MeshId, s: f64, r: &mut impl rand::Rng) -> Result<HashSet<Id>> {
    todo!()
}
