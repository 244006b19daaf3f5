//! One announcement: what it says, what makes it true, and when it replaces another.

use std::sync::Arc;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{BatchId, BatchRef, Domain, Head, MachineId, MeshId};
use blindmesh_store::{Run, Shelf, Store};

use super::Announced;
use crate::wire::{self, Passes, Pledge};

/// What an announcement takes on the wire, beside its head, its passes and the paths of bundles.
const FRAMING_BYTES: usize = 350;
const PASS_BYTES: usize = 44;

/// A well-formed announcement, whose signatures may be false.
#[derive(Clone, Debug)]
pub(crate) struct Announcement {
    sent: Arc<wire::Announcement>,
    batch: BatchRef,
    prev: Option<BatchId>,
    /// All three hold the run from here.
    start: u64,
}

/// An announcement whose four signatures have been checked, or that comes from our own disk.
#[derive(Clone, Debug)]
pub(crate) struct Verified(Announcement);

impl std::ops::Deref for Verified {
    type Target = Announcement;

    fn deref(&self) -> &Announcement {
        &self.0
    }
}

impl Announcement {
    pub fn parse(mesh: MeshId, sent: wire::Announcement) -> Option<Self> {
        let head = Head::parse_trusted(mesh, sent.head.clone()).ok()?;
        let [a, b, c] = &sent.pledges;
        let start = a.start.max(b.start).max(c.start);
        let are_three = a.signer != b.signer && b.signer != c.signer && a.signer != c.signer;
        (are_three && start <= head.first()).then(|| Self {
            sent: Arc::new(sent),
            batch: head.reference(),
            prev: head.prev(),
            start,
        })
    }

    pub fn verify(self, mesh: MeshId) -> Option<Verified> {
        let is_pledged = self.sent.pledges.iter().all(|it| it.is_for(mesh, self.batch.id, &self.sent.passes));
        (is_pledged && Head::verify(mesh, self.sent.head.clone()).is_ok()).then_some(Verified(self))
    }

    /// For one that we have put together from checked signatures, or stored after checking.
    pub fn trust(self) -> Verified {
        Verified(self)
    }

    pub fn to_wire(&self) -> wire::Announcement {
        (*self.sent).clone()
    }

    pub fn wire_bytes(&self) -> usize {
        let path_bytes: usize = self.sent.pledges.iter().map(|it| it.signature.path_bytes()).sum();
        FRAMING_BYTES + self.sent.head.len() + PASS_BYTES * self.sent.passes.0.len() + path_bytes
    }

    pub fn producer(&self) -> MachineId {
        self.batch.producer
    }

    pub fn tip(&self) -> BatchRef {
        self.batch
    }

    pub fn prev(&self) -> Option<BatchId> {
        self.prev
    }

    pub fn passed(&self) -> impl Iterator<Item = BatchId> {
        self.sent.passes.0.iter().map(|&(_, tip)| tip)
    }

    pub fn is_copy_of(&self, other: &Self) -> bool {
        self.batch.id == other.batch.id && self.sent == other.sent
    }

    pub fn is_pledged_by(&self, archive: MachineId) -> bool {
        self.sent.pledges.iter().any(|it| it.signer == archive)
    }

    pub fn run(&self) -> Run {
        Run { start: self.start, end: self.batch.end(), base: None, tip: self.batch.id }
    }

    pub fn announced(&self) -> Announced {
        Announced { run: self.run(), holders: self.sent.pledges.each_ref().map(|it| it.signer) }
    }

    /// Its three archives, each with as much of the run as it has pledged.
    pub fn pledged_runs(&self) -> Vec<(MachineId, Run)> {
        self.sent.pledges.iter().map(|it| (it.signer, Run { start: it.start, ..self.run() })).collect()
    }

    /// Whether a writer made the batch, and archives pledge it. Any of them may have left since.
    pub fn has_rightful_signers(&self, roster: &Roster) -> bool {
        let role = |machine| roster.machine(machine).map(|it| it.role);
        role(self.producer()).is_some_and(Role::writes)
            && self.sent.pledges.iter().all(|it| role(it.signer) == Some(Role::Archive))
    }

    /// Whether all three who pledge it are still members.
    pub fn is_current(&self, roster: &Roster) -> bool {
        self.sent.pledges.iter().all(|it| roster.member(it.signer).is_some())
    }

    /// Whether its positions include those of a run. The two may still be sides of a fork.
    pub fn spans(&self, run: &Run) -> bool {
        self.start <= run.start && run.end <= self.batch.end()
    }

    /// The same, if it also goes further.
    pub fn outgrows(&self, run: &Run) -> bool {
        self.spans(run) && run.end < self.batch.end()
    }

    /// Whether whoever has our run has this one too: we span it, and hashes link our tip to its tip.
    pub fn covers(&self, run: &Run, roster: &Roster, store: &Store) -> bool {
        if !self.spans(run) {
            return false;
        }
        let is_tip = run.end == self.batch.end() && run.tip == self.batch.id;
        let is_parent = run.end == self.batch.first && Some(run.tip) == self.prev;
        // Archives that are out may all have been stolen since, so their word replaces nothing.
        let is_passed = self.sent.passes.0.contains(&(run.end, run.tip)) && self.is_current(roster);
        is_tip || is_parent || is_passed || is_behind(store, self.producer(), &self.run(), (run.end, run.tip))
    }
}

/// Whether this store's own batches show that the one with this end and id is on the chain behind a run's tip.
pub(super) fn is_behind(store: &Store, producer: MachineId, run: &Run, (end, id): (u64, BatchId)) -> bool {
    let last = end.saturating_sub(1)..end;
    let found = store.chain(Shelf::Listed, producer, run, last, true, 1).unwrap_or_default();
    found.iter().any(|(batch, _)| batch.id == id && batch.end() == end)
}

impl Pledge {
    #[cfg(test)]
    pub(crate) fn sign(signer: &blindmesh_seal::Signer, tip: BatchId, passes: &Passes, start: u64) -> Self {
        let signature = signer.sign(Domain::Pledge, &pledged_bytes(tip, passes, start)).into();
        Self { signer: signer.id(), start, signature }
    }

    pub(crate) fn is_for(&self, mesh: MeshId, tip: BatchId, passes: &Passes) -> bool {
        let pledged = pledged_bytes(tip, passes, self.start);
        self.signature.verify(mesh, self.signer, Domain::Pledge, &pledged).is_ok()
    }
}

pub(super) fn pledged_bytes(tip: BatchId, passes: &Passes, start: u64) -> Vec<u8> {
    let mut bytes = [&tip.as_bytes()[..], &start.to_le_bytes()].concat();
    for (end, id) in &passes.0 {
        bytes.extend(end.to_le_bytes());
        bytes.extend(id.as_bytes());
    }
    bytes
}

/// Groups announcements into frames of about this size, in order.
pub(super) fn in_frames<'a>(
    announcements: impl IntoIterator<Item = &'a Verified>,
    frame_bytes: usize,
) -> Vec<Vec<wire::Announcement>> {
    let (mut frames, mut room) = (Vec::<Vec<_>>::new(), 0);
    for announcement in announcements {
        let bytes = announcement.wire_bytes();
        match frames.last_mut() {
            Some(frame) if bytes <= room => {
                frame.push(announcement.to_wire());
                room -= bytes;
            }
            _ => {
                frames.push(vec![announcement.to_wire()]);
                room = frame_bytes.saturating_sub(bytes);
            }
        }
    }
    frames
}
