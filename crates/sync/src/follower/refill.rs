//! Whether an archive holds the bodies of what is announced.
//!
//! It counts in roll calls without them. But a gateway that keeps others' objects must not go by its list meanwhile, and its
//! operator should know. Only announced runs are waited for, so one archive's claims can hold nothing up.

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_store::Run;

use super::{Follower, Snapshot};
use crate::cx::Cx;
use crate::wire::Message;

/// How far an archive has come since it may last have lost something.
#[derive(Default)]
pub(super) enum Refill {
    /// It does not know yet what is announced.
    #[default]
    Unsure,
    /// It does, and lacks some of these runs.
    Fetching(Vec<(MachineId, Run)>),
    Done,
}

impl Follower {
    /// This archive has become sure, and these runs are announced.
    pub fn on_sure(&mut self, cx: &mut Cx, announced: Vec<(MachineId, Run)>) {
        self.refill = Refill::Fetching(announced);
        self.tick_refill(cx);
    }

    /// This archive may have been put back from a snapshot, or its disk has rotted.
    pub fn on_unsure(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive {
            self.refill = Refill::Unsure;
            self.tell_of_loss(cx);
            self.ping_all(cx);
        }
    }

    /// Receipts that we have signed may no longer be true, which matters to the relays that are still gathering them.
    pub(super) fn tell_of_loss(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive {
            cx.send_all(&cx.conns.archive_ids(), &Message::Refilling);
        }
    }

    pub fn is_sure(&self) -> bool {
        !matches!(self.refill, Refill::Unsure)
    }

    /// Whether this is an archive that may lack something that it signed for.
    pub(super) fn may_lack_own(&self, cx: &Cx) -> bool {
        cx.role == Role::Archive && !matches!(self.refill, Refill::Done)
    }

    /// Whether a live archive has something announced that we have lacked since we became sure. If we hear none, the link that
    /// has failed is ours, and any may have it.
    pub fn is_refilling(&self, cx: &Cx) -> bool {
        let Refill::Fetching(owed) = &self.refill else { return false };
        let is_cut_off = self.claims.live() <= 1 && cx.roster.archives().len() > 1;
        owed.iter().rev().any(|(producer, run)| {
            self.lacks(cx, *producer, run) && (is_cut_off || self.can_fetch(cx, *producer, run))
        })
    }

    /// Whether the archives in reach may have something replicated that we lack, so that a gateway must not go by our list alone.
    pub(super) fn is_behind(&self, cx: &Cx) -> bool {
        !self.is_caught_up(&cx.store) || self.is_refilling(cx)
    }

    pub(super) fn tick_refill(&mut self, cx: &mut Cx) {
        self.refill = match std::mem::take(&mut self.refill) {
            Refill::Fetching(mut owed) => {
                while owed.pop_if(|(producer, run)| !self.must_wait_for(cx, *producer, run)).is_some() {}
                if owed.is_empty() { Refill::Done } else { Refill::Fetching(owed) }
            }
            other => other,
        };
        self.claims.is_ours_missing = self.may_lack_own(cx);
    }

    /// Whether we lack some of an announced run, and it may yet come: a live archive has it, or a dark one may.
    pub fn must_wait_for(&self, cx: &Cx, producer: MachineId, run: &Run) -> bool {
        if !self.lacks(cx, producer, run) {
            return false;
        }
        let snapshot = Snapshot::of(cx, &self.claims, &self.lost);
        let gaps = self.share.ours(cx, producer).gaps(&[*run]);
        let is_given_up =
            !gaps.is_empty() && gaps.iter().all(|gap| snapshot.is_given_up(producer, &gap.clone().into()));
        self.can_fetch(cx, producer, run) || !is_given_up && self.claims.iter().any(|(_, it)| !it.is_live)
    }

    /// Positions alone do not show that one side of a fork is gone. That nobody can give it to us does.
    pub fn is_held_nowhere(&self, cx: &Cx, producer: MachineId, run: &Run) -> bool {
        !self.claims.has_live_copies(producer, &run.positions())
            || self.lacks(cx, producer, run) && !self.can_fetch(cx, producer, run)
    }

    fn lacks(&self, cx: &Cx, producer: MachineId, run: &Run) -> bool {
        !self.has_all_we_would_take(cx, producer, &[*run])
    }

    fn can_fetch(&self, cx: &Cx, producer: MachineId, run: &Run) -> bool {
        let gaps = self.share.ours(cx, producer).gaps(&[*run]);
        let sources = self
            .claims
            .claimers_of(producer)
            .filter(|&(id, it)| id != cx.me() && it.is_live && it.is_believed());
        let mut claimed = sources.flat_map(|(_, it)| it.list.runs(producer));
        claimed.any(|it| gaps.overlaps(&it.positions()))
            || gaps.is_empty() && self.is_unsettled_at(producer, run.end - 1)
    }
}
