//! A batch as it travels in a file, and checking it there, before a link is spent on it.

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, Capsule, CapsuleId};
use blindmesh_store::{Cut, CutBodies, LargeFile};
use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::Rejection;
use crate::wire::blob;

/// A batch, with all that an archive needs to hold it. Capsules are repeated, so that each stands alone.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Parcel {
    #[cbor(n(0), with = "blob")]
    batch: Bytes,
    /// Its capsule, and its cover if it has one.
    #[cbor(n(1), with = "blob::list")]
    pub capsules: Vec<Bytes>,
    /// Empty if its object is large, and came in pieces.
    #[cbor(n(2), with = "blob")]
    bodies: Bytes,
}

/// A parcel that has been checked.
#[derive(Clone)]
pub struct CheckedParcel {
    pub(crate) batch: Batch,
    /// An account has none.
    pub(crate) capsule: Option<Capsule>,
    pub(crate) cover: Option<Capsule>,
    pub(crate) bodies: CutBodies,
}

impl Parcel {
    pub(crate) fn new(batch: &Batch, cut: &Cut, cover: Option<&Capsule>) -> Self {
        let capsules = std::iter::once(&cut.capsule).chain(cover).map(Capsule::to_bytes).collect();
        let bodies = if let CutBodies::Small(bytes) = &cut.bodies { bytes.clone() } else { Bytes::new() };
        Self { batch: batch.bytes().clone(), capsules, bodies }
    }

    pub(crate) fn of_account(batch: &Batch) -> Self {
        Self { batch: batch.bytes().clone(), capsules: Vec::new(), bodies: Bytes::new() }
    }

    /// Its batch, if the signature is good.
    pub fn batch(&self, roster: &Roster) -> Result<Batch, Rejection> {
        Batch::verify(roster.mesh(), self.batch.clone()).map_err(|error| match error {
            blindmesh_seal::Error::UnknownVersion(version) => Rejection::OtherVersion(version),
            _ => Rejection::BadBatch,
        })
    }

    /// Checks the rest against that batch. `large` is what the pieces before it came to.
    pub fn check(
        self,
        batch: Batch,
        large: Option<LargeFile>,
        roster: &Roster,
    ) -> Result<CheckedParcel, Rejection> {
        if roster.machine(batch.producer()).is_none_or(|producer| !producer.role.writes()) {
            return Err(Rejection::UnknownProducer);
        }
        let capsule = batch.capsules().next().map(|id| self.capsule(id, &batch, roster)).transpose()?;
        let cover = batch.cover().map(|id| self.capsule(id, &batch, roster)).transpose()?;
        let bodies = if batch.is_large() {
            let is_it =
                |file: &LargeFile| batch.items().all(|item| (item.id, item.size) == (file.id(), file.size()));
            large.filter(is_it).map(CutBodies::Large)
        } else {
            batch.check_bodies(self.bodies).ok().map(|bodies| CutBodies::Small(bodies.bytes().clone()))
        };
        Ok(CheckedParcel { batch, capsule, cover, bodies: bodies.ok_or(Rejection::BadBodies)? })
    }

    fn capsule(&self, id: CapsuleId, batch: &Batch, roster: &Roster) -> Result<Capsule, Rejection> {
        // One that does not parse counts as missing.
        let mut capsules =
            self.capsules.iter().filter_map(|bytes| Capsule::parse(roster.mesh(), bytes.clone()).ok());
        let capsule = capsules
            .find(|capsule| {
                capsule.id() == id && capsule.producer() == batch.producer() && capsule.has_reader_seal()
            })
            .ok_or(Rejection::BadCapsule)?;
        if roster.can_judge(&capsule) { Ok(capsule) } else { Err(Rejection::Withheld) }
    }
}
