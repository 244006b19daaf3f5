//! What each archive may make a gateway spend, whose every byte is paid for.
//!
//! An archive has little to say but answers, so it earns its bytes by what the gateway sends of its own accord. The rest
//! goes on its *tab*, which outlasts connections and restarts, and ends with the month. One that has overdrawn its tab
//! is *shunned*: it is the last choice. Whatever it owes, each connection gives it room enough to tell of a removal.

use std::collections::BTreeMap;

use blindmesh_roster::Roster;
use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use crate::LinkCosts;
use crate::limits::{COPIES, PENDING_RECORD_BYTES};

/// How far talk may run ahead of what is earned. The receipts for a full window of batches fit.
const TALK_BYTES: u64 = 256 << 10;
/// The most that can be needed before the roster grows.
const RECORD_BYTES: u64 = 2 * PENDING_RECORD_BYTES as u64;
/// What is sent again at an archive's word, if there is no budget to take a share of.
const COPY_BYTES: u64 = 64 << 20;
/// What an archive has left on a new connection, however much it owes. A removal goes ahead of any more records than fit.
pub(crate) const GRACE_BYTES: u64 = 40 << 10;
/// Debts are saved in steps of this, so that honest ones cost the card nothing.
const SAVED_STEP_BYTES: u64 = 8 << 10;
const DOUBLINGS: u32 = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Expense {
    Talk,
    /// Roster records, either way, since the roster last grew.
    Records,
    /// The batches of an earlier disk.
    Frontier,
    /// Objects that are sent again: spare copies, and uploads that it says that it has lost.
    Copies,
}

#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct Tabs {
    #[n(0)]
    by_archive: BTreeMap<MachineId, Tab>,
    /// How often so many archives were shunned that no one of them can have been to blame.
    #[n(1)]
    doublings: u32,
    /// The month's budget, and about how much of it was spent.
    #[n(2)]
    budget: Option<u64>,
    #[n(3)]
    spent: u64,
    /// An honest archive can lack all of that, and a thief chooses how much it is.
    #[cbor(skip)]
    roster_bytes: u64,
    /// The size of the copies that we want archives to take.
    #[cbor(skip)]
    offered_bytes: u64,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Encode, Decode)]
struct Tab {
    /// By [`Expense`].
    #[n(0)]
    owed: [u64; 4],
    #[n(1)]
    is_shunned: bool,
}

impl Tabs {
    /// What has been spent falls only when a month begins, or by a little after a crash.
    pub fn set_costs(&mut self, costs: LinkCosts) {
        if costs.spent < self.spent / 2 {
            *self = Self { roster_bytes: self.roster_bytes, ..Self::default() };
        }
        (self.budget, self.spent) = (costs.budget, costs.spent);
    }

    fn limit(&self, expense: Expense) -> u64 {
        let share =
            |parts: u64, least, most| self.budget.map_or(most, |all| (all / parts).clamp(least, most));
        let limit = match expense {
            Expense::Talk => TALK_BYTES,
            Expense::Records | Expense::Frontier => share(16, TALK_BYTES, RECORD_BYTES),
            Expense::Copies => {
                self.budget.map_or(COPY_BYTES + self.offered_bytes, |all| (all / 8).max(TALK_BYTES))
            }
        };
        let once = if expense == Expense::Records { self.roster_bytes } else { 0 };
        limit.saturating_mul(1 << self.doublings.min(DOUBLINGS)).saturating_add(once)
    }

    /// Lets each archive take so many more bytes of copies, unless there is a budget. One that had only asked for those is heard again.
    pub fn offer_copies(&mut self, bytes: u64) {
        let before = self.limit(Expense::Copies);
        self.offered_bytes = self.offered_bytes.max(bytes);
        let allowed = before.saturating_add(1)..=self.limit(Expense::Copies);
        for tab in self.by_archive.values_mut() {
            tab.is_shunned &= !allowed.contains(&tab.owed[Expense::Copies as usize]);
        }
    }

    pub fn on_opened(&mut self, archive: MachineId) {
        for expense in [Expense::Talk, Expense::Records, Expense::Frontier] {
            let most = self.limit(expense) - GRACE_BYTES;
            if let Some(tab) = self.by_archive.get_mut(&archive) {
                tab.owed[expense as usize] = most.min(tab.owed[expense as usize]);
            }
        }
    }

    pub fn add(&mut self, archive: MachineId, expense: Expense, bytes: u64) {
        let owed = &mut self.by_archive.entry(archive).or_default().owed[expense as usize];
        *owed = owed.saturating_add(bytes);
    }

    /// The gateway has sent something that is to be answered with at most this much.
    pub fn earn(&mut self, archive: MachineId, mut bytes: u64) {
        let Some(tab) = self.by_archive.get_mut(&archive) else { return };
        for owed in &mut tab.owed[..Expense::Copies as usize] {
            let paid = bytes.min(*owed);
            (*owed, bytes) = (*owed - paid, bytes - paid);
        }
    }

    pub fn weigh(&mut self, roster: &Roster) {
        self.roster_bytes = roster.records().map(|record| record.bytes().len() as u64).sum();
    }

    pub fn on_roster_changed(&mut self, roster: &Roster) {
        self.weigh(roster);
        self.by_archive.values_mut().for_each(|tab| tab.owed[Expense::Records as usize] = 0);
    }

    pub fn forgive_records(&mut self, archive: MachineId) {
        self.by_archive.get_mut(&archive).into_iter().for_each(|tab| tab.owed[Expense::Records as usize] = 0);
    }

    fn owed(&self, archive: MachineId, expense: Expense) -> u64 {
        self.by_archive.get(&archive).map_or(0, |tab| tab.owed[expense as usize])
    }

    pub fn left(&self, archive: MachineId, expense: Expense) -> u64 {
        self.limit(expense).saturating_sub(self.owed(archive, expense))
    }

    /// What three archives in turn ask for is really lost, so the third has no limit.
    pub fn is_overdrawn(&self, archive: MachineId, expense: Expense) -> bool {
        let is_over = |archive| self.owed(archive, expense) > self.limit(expense);
        let others = || self.by_archive.keys().filter(|&&other| other != archive && is_over(other)).count();
        is_over(archive) && (expense != Expense::Copies || self.is_shunned(archive) || others() < COPIES - 1)
    }

    /// Whether it has had as much for records as any roster can need.
    pub fn is_past_any_roster(&self, archive: MachineId) -> bool {
        self.owed(archive, Expense::Records) > RECORD_BYTES
    }

    /// One or two may lie. But archives that all have a long past to show must be heard, and so must the only ones.
    pub fn shun(&mut self, roster: &Roster, archive: MachineId) {
        self.by_archive.entry(archive).or_default().is_shunned = true;
        let dialable = || roster.archives().filter(|it| it.address.is_some());
        if dialable().filter(|it| self.is_shunned(it.id)).count() >= COPIES.min(dialable().count().max(1)) {
            self.by_archive.retain(|&id, _| roster.member(id).is_none());
            self.doublings = DOUBLINGS.min(self.doublings + 1);
        }
    }

    pub fn is_shunned(&self, archive: MachineId) -> bool {
        self.by_archive.get(&archive).is_some_and(|tab| tab.is_shunned)
    }

    /// What is worth keeping across a restart. It changes only as a debt does.
    pub fn to_save(&self) -> Self {
        let round = |tab: &Tab| Tab { owed: tab.owed.map(|bytes| bytes - bytes % SAVED_STEP_BYTES), ..*tab };
        let rounded = self.by_archive.iter().map(|(&archive, tab)| (archive, round(tab)));
        let by_archive = BTreeMap::from_iter(rounded.filter(|(_, tab)| *tab != Tab::default()));
        if by_archive.is_empty() && self.doublings == 0 {
            return Self::default();
        }
        let spent = self.spent.checked_ilog2().map_or(0, |power| 1 << power);
        Self { by_archive, spent, roster_bytes: 0, offered_bytes: 0, ..*self }
    }
}
