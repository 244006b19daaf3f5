//! One outbox's log of losses. Only this disk can know whether a hole in its log is on its way, held up, or lost.
//!
//! Whenever its outbox has something new to say of that, it signs an account, which is sent as any batch is.

use std::ops::Range;

use blindmesh_seal::{Account, Batch, BatchId, LOSS_LOG, MAX_STRETCHES, Missed, PerPriority, Priority};
use bytes::Bytes;
use minicbor::bytes::ByteVec;
use rangemap::RangeSet;

use super::lineage::Lineage;
use crate::cx::Cx;

/// If this is lost, or cannot be written, the next start signs the same batches again, or a fork that says no less.
const FILES: PerPriority<&str> =
    PerPriority::new(["accounts-high", "accounts", "accounts-low", "accounts-hold"]);
/// Each account repeats the last losses, so one that no courier has brought receipts for can go.
const MOST_UNREPLICATED: usize = 64;

pub(super) struct LossLog {
    log: Priority,
    /// The last batch, and those before it that are not replicated. Each says whether it is.
    batches: Vec<(Batch, bool)>,
    has_signed_since_start: bool,
    /// What the archives have lost of its log, with all word of it.
    traceless: Vec<Range<u64>>,
}

impl LossLog {
    pub fn new(log: Priority) -> Self {
        Self { log, batches: Vec::new(), has_signed_since_start: false, traceless: Vec::new() }
    }

    pub fn load(cx: &mut Cx, log: Priority) -> Self {
        let saved: Vec<(ByteVec, bool)> = cx.load_state(FILES[log]);
        let mut batches = Vec::new();
        for (bytes, is_replicated) in saved {
            let batch = Batch::verify(cx.roster.mesh(), Bytes::copy_from_slice(&bytes)).ok();
            let own = batch.filter(|batch| batch.producer() == cx.me() && batch.account().is_some());
            batches.extend(own.map(|batch| (batch, is_replicated)));
        }
        Self { batches, ..Self::new(log) }
    }

    pub fn note_traceless(&mut self, of_all_logs: &RangeSet<u64>) {
        self.traceless =
            of_all_logs.iter().filter(|it| Priority::at(it.start) == self.log).cloned().collect();
    }

    /// What the outbox has to say now.
    pub fn account(&self, lineage: &Lineage) -> Account {
        let outbox = lineage.outbox(self.log).unshifted();
        let told = self.last(lineage).and_then(Batch::account).cloned().unwrap_or_default();
        let missed = |it: Missed| {
            Some(Missed { position: lineage.in_log(self.log, it.position..it.position + 1)?.start, ..it })
        };
        let last_unread =
            outbox.last_unread().map(|(position, after)| Missed { position, after, is_exact: false });
        let last_lost = outbox.last_loss().filter(|_| outbox.rotted() > 0).and_then(missed);
        let unread = if outbox.unread() > 0 { outbox.kept() } else { None };
        // After a shift, a gap's place in the log may be another boot's.
        let unused = if lineage.outbox(self.log).shift() == 0 { outbox.unused() } else { Vec::new() };
        let in_log = |positions| lineage.in_log(self.log, positions);
        let (follows, had) = match lineage.follows() {
            (follows, had) if self.log.is_normal() && follows > told.follows => (follows, had.to_vec()),
            _ => (told.follows, told.had),
        };
        Account {
            lost: last_stretches(
                outbox
                    .rotted_positions()
                    .into_iter()
                    .filter_map(in_log)
                    .chain(told.lost)
                    .chain(self.traceless.iter().cloned()),
            ),
            last_lost: last_lost.or(told.last_lost),
            last_unread: unread.as_ref().and(last_unread).and_then(missed),
            unread: Vec::from_iter(unread.and_then(in_log)),
            unused: last_stretches(unused.into_iter().filter(|gap| gap.end <= LOSS_LOG)),
            follows,
            had,
        }
    }

    /// The account that is to be signed, if any. A loss is told at once, but a card may find thousands as it reads its
    /// backlog, and most read errors pass. So all else waits until it `has_read_all`.
    pub fn due(&self, lineage: &Lineage, has_read_all: bool) -> Option<Account> {
        let (account, none) = (self.account(lineage), Account::default());
        let told = self.last(lineage).and_then(Batch::account).unwrap_or(&none);
        let is_first_loss = !self.has_signed_since_start && account.lost != told.lost;
        (account != *told && (has_read_all || is_first_loss || account.follows != told.follows))
            .then_some(account)
    }

    pub fn sign(&mut self, cx: &mut Cx, lineage: &Lineage, account: &Account) {
        let batch = account.sign(cx.signer, lineage.outbox(self.log).unshifted().start(), self.last(lineage));
        lineage.hear_losses(cx, account);
        self.batches.push((batch, false));
        self.has_signed_since_start = true;
        self.save(cx);
    }

    /// Oldest first.
    pub fn unreplicated(&self) -> impl Iterator<Item = &Batch> {
        self.batches.iter().filter(|(_, is_replicated)| !is_replicated).map(|(batch, _)| batch)
    }

    pub fn last_if_replicated(&self) -> Option<&Batch> {
        self.batches.last().filter(|(_, is_replicated)| *is_replicated).map(|(batch, _)| batch)
    }

    pub fn on_replicated(&mut self, cx: &mut Cx, id: BatchId) {
        if let Some((_, is_replicated)) = self.batches.iter_mut().find(|(batch, _)| batch.id() == id) {
            *is_replicated = true;
            self.save(cx);
        }
    }

    /// The last batch, unless that is of an outbox that has since been replaced.
    fn last(&self, lineage: &Lineage) -> Option<&Batch> {
        let start = Account::log_start(lineage.outbox(self.log).unshifted().start());
        self.batches.last().map(|(batch, _)| batch).filter(|batch| batch.outbox_start() == Some(start))
    }

    fn save(&mut self, cx: &mut Cx) {
        let last = self.batches.pop();
        self.batches.retain(|(_, is_replicated)| !is_replicated);
        self.batches.drain(..self.batches.len().saturating_sub(MOST_UNREPLICATED));
        self.batches.extend(last);
        let saved = self
            .batches
            .iter()
            .map(|(batch, is_replicated)| (ByteVec::from(batch.bytes().to_vec()), *is_replicated));
        cx.save_state(FILES[self.log], &Vec::from_iter(saved));
    }
}

fn last_stretches(positions: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut all = Vec::from_iter(positions.collect::<RangeSet<_>>());
    all.split_off(all.len().saturating_sub(MAX_STRETCHES))
}
