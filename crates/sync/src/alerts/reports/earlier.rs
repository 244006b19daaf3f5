//! The losses that gateways signed in their reports, before there were logs of losses.
//!
//! Their cards may be long dead. So each signature that an archive has stored, or that a courier's file has, is made a batch.

use blindmesh_seal::{Batch, Dot, MachineId, MeshId, Missed, Signature};
use minicbor::{Decode, Encode};

use crate::wire::Alarm;

/// What still counts of a report in a courier's file, or in an earlier release's file of reports.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct EarlierReport {
    #[n(11)]
    lost: Option<SignedLoss>,
    #[n(13)]
    pub alarm: Option<Alarm>,
}

/// Its position, what came before it, whether it was only unread, and its producer's signature.
type SignedLoss = (u64, Dot, bool, Signature);

#[derive(Decode)]
struct Stored {
    #[n(0)]
    producer: MachineId,
    #[n(1)]
    report: Option<EarlierReport>,
    #[n(6)]
    lost: Option<SignedLoss>,
}

impl EarlierReport {
    pub fn of(alarm: Alarm) -> Self {
        Self { lost: None, alarm: Some(alarm) }
    }

    pub fn loss(&self, mesh: MeshId, producer: MachineId) -> Option<Batch> {
        as_batch(mesh, producer, self.lost?)
    }
}

/// The signed losses in the contents of an earlier release's file of reports.
pub fn earlier_losses(mesh: MeshId, file: &[u8]) -> Vec<Batch> {
    let stored: Vec<Stored> = minicbor::decode(file).unwrap_or_default();
    let loss = |it: &Stored| as_batch(mesh, it.producer, it.lost.or_else(|| it.report?.lost)?);
    stored.iter().filter_map(loss).collect()
}

/// The signature of an object that was only unread is of other bytes, and so makes none.
fn as_batch(mesh: MeshId, producer: MachineId, (position, after, _, signature): SignedLoss) -> Option<Batch> {
    Missed { is_exact: false, position, after }.with_earlier_signature(mesh, producer, signature).ok()
}
