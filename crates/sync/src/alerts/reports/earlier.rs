//! The losses that gateways signed in their reports, before there were logs of losses.
//!
//! Their cards may be long dead. So each signature that an archive has stored, or that a courier's file has, is made a batch.
//! A loss that was not signed is hearsay. An archive tells its followers of it, and it counts while that archive is a member.

use std::collections::BTreeMap;

use blindmesh_seal::{Account, Batch, Dot, MachineId, MeshId, Missed, Signature};
use minicbor::{Decode, Encode};

use crate::wire::Alarm;

/// What still counts of a report in a courier's file, or in an earlier release's file of reports.
#[derive(Clone, Copy, Debug, Default, Encode, Decode)]
pub(crate) struct EarlierReport {
    /// If it had lost anything: the position before which it had nothing left to send.
    #[n(6)]
    done_before: Option<u64>,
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
        Self { alarm: Some(alarm), ..Self::default() }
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

/// The gateways that such a file knows to have lost objects, with no signature, each with the position after those.
pub(super) fn unsigned_losses(mesh: MeshId, file: &[u8]) -> BTreeMap<MachineId, u64> {
    let stored: Vec<Stored> = minicbor::decode(file).unwrap_or_default();
    let mut ends =
        BTreeMap::from_iter(stored.iter().filter_map(|it| Some((it.producer, it.report?.done_before?))));
    earlier_losses(mesh, file).iter().for_each(|signed| _ = ends.remove(&signed.producer()));
    ends
}

/// What stands for one of those. If the last object before `end` has come, the loss shows as a hole by itself.
pub(super) fn unsigned_account(ends: impl IntoIterator<Item = u64>) -> Account {
    let lost =
        ends.into_iter().filter(|end| (1..=blindmesh_seal::LOSS_LOG).contains(end)).map(|end| end - 1..end);
    Account { lost: lost.collect(), ..Account::default() }
}

/// All that such a file says of losses, signed or not.
pub fn earlier_accounts(mesh: MeshId, file: &[u8]) -> Vec<(MachineId, Account)> {
    let signed =
        earlier_losses(mesh, file).into_iter().filter_map(|it| Some((it.producer(), it.account()?.clone())));
    let unsigned =
        unsigned_losses(mesh, file).into_iter().map(|(producer, end)| (producer, unsigned_account([end])));
    signed.chain(unsigned).collect()
}

/// The signature of an object that was only unread is of other bytes, and so makes none.
fn as_batch(mesh: MeshId, producer: MachineId, (position, after, _, signature): SignedLoss) -> Option<Batch> {
    Missed { is_exact: false, position, after }.with_earlier_signature(mesh, producer, signature).ok()
}
