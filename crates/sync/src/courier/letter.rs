//! The roster, and who sends it.
//!
//! It is signed because a file passes through many hands, and a removed admin's records must count only
//! if a member passes them on, here as on a connection.

use std::ops::Range;

use blindmesh_roster::Roster;
use blindmesh_seal::{Domain, MachineId, MeshId, Signature, Signer};
use bytes::Bytes;
use minicbor::{Decode, Encode};

use super::Rejection;
use crate::wire::blob;

/// What a courier's file begins with.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Letter {
    #[n(0)]
    mesh: MeshId,
    /// Who exported the file.
    #[n(1)]
    pub author: MachineId,
    /// The positions of its objects that were not replicated. It needs no receipts for earlier ones.
    #[n(2)]
    pub waiting: Range<u64>,
    #[cbor(n(3), with = "blob")]
    roster: Bytes,
    #[n(4)]
    signature: Signature,
    /// Seconds since 2020, for a disk that is about to begin an era. It only improves a guess, so it is not signed.
    #[n(5)]
    pub time: Option<u32>,
}

impl Letter {
    pub(crate) fn sign(signer: &Signer, waiting: Range<u64>, roster: &Roster, time: Option<u32>) -> Self {
        let roster = Bytes::from(roster.to_bytes());
        let signature = signer.sign(Domain::Letter, &signed_bytes(&waiting, &roster));
        Self { mesh: signer.mesh(), author: signer.id(), waiting, roster, signature, time }
    }

    /// Merges as much of its roster as an admin who is still a member stands behind.
    pub(crate) fn merge_into(&self, roster: &mut Roster) -> Result<(), Rejection> {
        if self.mesh != roster.mesh() {
            return Err(Rejection::OtherMesh);
        }
        let records: Vec<_> = Roster::split_bytes(&self.roster).map(|it| self.roster.slice_ref(it)).collect();
        // An author that is new to us is admitted by what the first pass takes, and vouches in the second.
        for _ in 0..2 {
            let from_member = roster.member(self.author).is_some() && self.is_signed();
            roster.merge(&records, from_member).or(Err(Rejection::BadRoster))?;
        }
        if roster.has_all_of(&self.roster) { Ok(()) } else { Err(Rejection::BadRoster) }
    }

    /// Whether it is as its author wrote it.
    pub fn is_signed(&self) -> bool {
        let signed = signed_bytes(&self.waiting, &self.roster);
        self.signature.verify(self.mesh, self.author, Domain::Letter, &signed).is_ok()
    }
}

fn signed_bytes(waiting: &Range<u64>, roster: &[u8]) -> Vec<u8> {
    [&waiting.start.to_le_bytes(), &waiting.end.to_le_bytes(), roster].concat()
}
