//! What became of a gateway's orders. Archives go by it to tell which to hand over and which to drop, and a card that
//! was put back learns from it which have been carried out.
//!
//! It lists every open order, the last few that have ended, and a few failures before those. The rest are summed up by
//! a *floor* for each admin: any order up to that serial which is not listed has ended. So it does not grow with the years.
//!
//! A floor also passes over serials that no order had, and a laptop that is put back from a backup may yet use those.
//! So the widest such stretches are kept as *gaps*, in which nothing has ended.

use std::cmp::Reverse;
use std::ops::Range;

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use super::{Order, OrderId, Stage};

/// How many orders stay listed once they have ended.
const ENDED_LINES: usize = 32;
/// How many earlier ones stay listed besides, because they failed.
const FAILED_LINES: usize = 16;
/// A gateway keeps fewer than this open by itself. Two cards of one gateway may have more between them.
const OPEN_LINES: usize = 96;
const MOST_LINES: usize = 256;
/// As many as can be open at once.
const LAPSED_LINES: usize = 64;
const GAPS_PER_COLUMN: usize = 4;
const MOST_GAPS: usize = 16;
/// How many removed admins keep their floors, in case a restatement brings them back.
const FORMER_ADMINS: usize = 4;

/// A gateway's word on its orders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub struct Docket {
    #[n(0)] ended_count: u64,
    #[n(1)] columns: Vec<Column>,
}

/// One admin's orders.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
struct Column {
    #[n(0)] author: MachineId,
    #[n(1)] floor: u64,
    /// Those that have ended are in the order in which they did.
    #[n(2)] lines: Vec<(u64, Outcome)>,
    #[cbor(n(3), default)] gaps: Vec<Range<u64>>,
}

/// What became of an order. After the first five it is still *open*, and after any other it has *ended* for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub enum Outcome {
    /// A bit for each of its settings, which is set unless another order overrides that one.
    #[n(0)] InForce(#[n(0)] u16),
    /// Its file has yet to arrive whole.
    #[n(1)] Receiving,
    /// The budget has no room for its file.
    #[n(2)] AwaitsBudget,
    /// Another card of this gateway had it, and this one needs it again.
    #[n(3)] Mislaid,
    /// Its author is no longer an admin. That is no end, since a restatement can undo it before some gateways have heard.
    #[n(9)] Lapsed,
    /// Its file is in the inbox, and any command has succeeded.
    #[n(4)] Delivered,
    /// Its file is in the inbox. The command is running, or its end was never seen.
    #[n(5)] CommandBegun,
    /// Its file is in the inbox. The command failed, with this exit code if it had one.
    #[n(6)] CommandFailed(#[n(0)] Option<i32>),
    /// Later orders have made it needless.
    #[n(7)] Replaced,
    /// Its time is up.
    #[n(8)] Expired,
    /// Its author took it back.
    #[n(10)] Cancelled,
    /// Nothing of it was carried out.
    #[n(11)] Refused(#[n(0)] Reason),
}

/// Why a gateway refused an order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode, thiserror::Error)]
#[cbor(index_only)]
#[allow(missing_docs, reason = "each message says it")]
#[rustfmt::skip]
pub enum Reason {
    #[error("the gateway cannot read it, and may need an upgrade")]
    #[n(0)] Unreadable,
    #[error("it has a value that no order may have")]
    #[n(1)] BadValue,
    #[error("the gateway has too many open orders; cancel some. Or this file came after too many later ones; send it again")]
    #[n(2)] TooMany,
    #[error("the gateway's inbox or card has no room for the file")]
    #[n(3)] NoRoom,
    #[error("the gateway's inbox overlaps a watched folder, or its own files")]
    #[n(4)] InboxOverlaps,
    #[error("the file cannot be written to the gateway's inbox")]
    #[n(5)] Unwritable,
}

impl Outcome {
    /// Whether anything more can come of the order.
    pub fn is_open(self) -> bool {
        matches!(self, Self::InForce(_) | Self::Receiving | Self::AwaitsBudget | Self::Mislaid | Self::Lapsed)
    }

    fn is_failure(self) -> bool {
        matches!(self, Self::CommandFailed(_) | Self::Refused(_))
    }
}

impl Docket {
    /// How many orders have ever ended.
    pub fn ended_count(&self) -> u64 {
        self.ended_count
    }

    /// Every order that is listed.
    pub fn lines(&self) -> impl Iterator<Item = (OrderId, Outcome)> + '_ {
        self.columns.iter().flat_map(|&Column { author, ref lines, .. }| {
            lines.iter().map(move |&(serial, outcome)| (OrderId { author, serial }, outcome))
        })
    }

    /// `None` unless it is listed.
    pub fn outcome(&self, id: OrderId) -> Option<Outcome> {
        self.column(id.author)?.lines.iter().find(|line| line.0 == id.serial).map(|line| line.1)
    }

    /// Whether it has ended, be it listed or not.
    pub fn has_ended(&self, id: OrderId) -> bool {
        match self.outcome(id) {
            Some(outcome) => !outcome.is_open(),
            None => self.column(id.author).is_some_and(|column| column.sums_up(id.serial)),
        }
    }

    /// Whether the gateway has yet to be given this.
    pub fn lacks(&self, order: &Order) -> bool {
        match order.stage {
            Stage::Unsealed => false,
            Stage::Sealed(_) => !self.has_had(order.id),
            Stage::Cancelled => !self.has_ended(order.id),
        }
    }

    /// The order that has to come before this one, and has not.
    pub fn missing_before(&self, order: &Order) -> Option<OrderId> {
        Some(OrderId { serial: order.prev?, ..order.id }).filter(|&prev| !self.has_had(prev))
    }

    fn has_had(&self, id: OrderId) -> bool {
        self.has_ended(id) || self.outcome(id).is_some_and(|outcome| outcome != Outcome::Mislaid)
    }

    /// Notes what has become of an order. One that has ended is never open again.
    pub fn note(&mut self, id: OrderId, outcome: Outcome) {
        match (self.has_ended(id), outcome.is_open()) {
            (true, true) => return,
            (false, false) => self.ended_count = self.ended_count.saturating_add(1),
            _ => {}
        }
        let lines = &mut self.column_mut(id.author).lines;
        match lines.iter_mut().find(|line| line.0 == id.serial) {
            Some(line) if outcome.is_open() => line.1 = outcome,
            _ => {
                lines.retain(|line| line.0 != id.serial);
                lines.push((id.serial, outcome));
            }
        }
    }

    /// Whether every order of an admin that has ended there has ended here too.
    pub(super) fn knows_all_ends_in(&self, other: &Self, is_admin: impl Fn(MachineId) -> bool) -> bool {
        let has_lower_floor = |it: &Column| {
            is_admin(it.author)
                && !self.column(it.author).map_or(it.floor == 0, |ours| ours.sums_up_all_of(it))
        };
        let is_unknown_end =
            |(id, _): (OrderId, _)| other.has_ended(id) && !self.has_ended(id) && is_admin(id.author);
        !other.columns.iter().any(has_lower_floor) && !other.lines().chain(self.lines()).any(is_unknown_end)
    }

    /// Takes in what another card of this gateway knew.
    pub fn merge(&mut self, other: &Self) {
        let ended_count = self.ended_count.max(other.ended_count);
        for (id, outcome) in other.lines() {
            if self.has_ended(id) {
                continue;
            }
            if !outcome.is_open() {
                self.note(id, outcome);
            } else if self.outcome(id).is_none()
                && self.lines().filter(|it| it.1.is_open()).count() < OPEN_LINES + LAPSED_LINES
            {
                self.note(id, Outcome::Mislaid);
            }
        }
        for theirs in &other.columns {
            let (author, ours) = (theirs.author, self.column_mut(theirs.author));
            ours.sum_up_all_of(theirs);
            ours.lines.retain(|&(serial, outcome)| {
                !outcome.is_open() || !other.has_ended(OrderId { author, serial })
            });
        }
        self.ended_count = self.ended_count.max(ended_count);
    }

    /// Has the open orders of those who are out lapse. One whose author is back is needed again.
    pub fn follow_roster(&mut self, is_admin: impl Fn(MachineId) -> bool) {
        for Column { author, lines, .. } in &mut self.columns {
            for (_, outcome) in lines.iter_mut().filter(|line| line.1.is_open()) {
                if !is_admin(*author) {
                    *outcome = Outcome::Lapsed;
                } else if *outcome == Outcome::Lapsed {
                    *outcome = Outcome::Mislaid;
                }
            }
        }
    }

    /// Keeps so many lines of a kind. A removed admin's go first, and then the earliest of whoever has most.
    /// So no admin's orders, and no clock, can push out an end that has only just come. Returns those that went, in that order.
    fn trim_lines(
        &mut self,
        most: usize,
        is_of_kind: fn(Outcome) -> bool,
        is_admin: impl Fn(MachineId) -> bool,
    ) -> Vec<(OrderId, Outcome)> {
        let mut trimmed = Vec::new();
        let count = |column: &Column| column.lines.iter().filter(|line| is_of_kind(line.1)).count();
        for _ in most..self.columns.iter().map(count).sum() {
            let columns = self.columns.iter_mut().filter(|it| count(it) > 0);
            let column =
                columns.max_by_key(|it| (!is_admin(it.author), count(it))).expect("some were counted");
            let at = column.lines.iter().position(|line| is_of_kind(line.1)).expect("it has some");
            let (serial, outcome) = column.lines.remove(at);
            column.sum_up(serial);
            trimmed.push((OrderId { author: column.author, serial }, outcome));
        }
        trimmed
    }

    /// Lists again the last failures among ends that were trimmed. They take no later end's place.
    fn keep_failures(&mut self, trimmed: Vec<(OrderId, Outcome)>, is_admin: impl Fn(MachineId) -> bool) {
        let mut failures = Self::default();
        for (id, outcome) in trimmed {
            if outcome.is_failure() && is_admin(id.author) {
                failures.column_mut(id.author).lines.push((id.serial, outcome));
            }
        }
        let room = FAILED_LINES.min(MOST_LINES.saturating_sub(self.lines().count()));
        failures.trim_lines(room, Outcome::is_failure, is_admin);
        for Column { author, lines, .. } in failures.columns {
            self.column_mut(author).lines.splice(..0, lines);
        }
    }

    /// Moves what is too much under the floors.
    pub fn trim(&mut self, is_admin: impl Fn(MachineId) -> bool) {
        let ended = self.trim_lines(ENDED_LINES, |outcome| !outcome.is_open(), &is_admin);
        self.trim_lines(LAPSED_LINES, |outcome| outcome == Outcome::Lapsed, &is_admin);
        self.keep_failures(ended, &is_admin);
        let gaps_each = (MOST_GAPS / self.columns.len().max(1)).min(GAPS_PER_COLUMN);
        self.columns.iter_mut().for_each(|column| column.trim_gaps(gaps_each));
        let is_spent = |column: &Column| column.lines.is_empty() && !is_admin(column.author);
        let excess = self.columns.iter().filter(|it| is_spent(it)).count().saturating_sub(FORMER_ADMINS);
        self.columns.extract_if(.., |it| is_spent(it)).take(excess).for_each(drop);
    }

    pub(super) fn is_within_bounds(&self) -> bool {
        self.lines().count() <= MOST_LINES && self.columns.iter().all(|it| it.gaps.len() <= GAPS_PER_COLUMN)
    }

    fn column(&self, author: MachineId) -> Option<&Column> {
        self.columns.iter().find(|column| column.author == author)
    }

    fn column_mut(&mut self, author: MachineId) -> &mut Column {
        let at = self.columns.iter().position(|column| column.author == author).unwrap_or_else(|| {
            self.columns.push(Column { author, floor: 0, lines: Vec::new(), gaps: Vec::new() });
            self.columns.len() - 1
        });
        &mut self.columns[at]
    }
}

impl Column {
    /// Whether an order of this serial has ended, unless it is listed.
    fn sums_up(&self, serial: u64) -> bool {
        serial <= self.floor && !self.gaps.iter().any(|gap| gap.contains(&serial))
    }

    fn sum_up(&mut self, serial: u64) {
        if serial > self.floor {
            self.gaps.push(self.floor + 1..serial);
            self.floor = serial;
        } else if let Some(gap) = self.gaps.iter_mut().find(|gap| gap.contains(&serial)) {
            let above = serial + 1..std::mem::replace(&mut gap.end, serial);
            self.gaps.push(above);
        }
    }

    /// The gaps, and all that is above the floor.
    fn unused(&self) -> impl Iterator<Item = Range<u64>> {
        self.gaps.iter().cloned().chain(std::iter::once(self.floor.saturating_add(1)..u64::MAX))
    }

    fn sums_up_all_of(&self, other: &Self) -> bool {
        let is_unused_there =
            |gap: &Range<u64>| other.unused().any(|it| it.start <= gap.start && gap.end <= it.end);
        self.floor >= other.floor && self.gaps.iter().all(is_unused_there)
    }

    fn sum_up_all_of(&mut self, other: &Self) {
        let (floor, mut gaps) = (self.floor.max(other.floor), Vec::new());
        for ours in self.unused() {
            let shared = other.unused().map(|theirs| ours.start.max(theirs.start)..ours.end.min(theirs.end));
            gaps.extend(shared.filter(|it| !it.is_empty() && it.start <= floor));
        }
        (self.floor, self.gaps) = (floor, gaps);
    }

    /// A gap that the floor has left further behind than it is wide makes way for recent ones.
    fn trim_gaps(&mut self, most: usize) {
        self.gaps.retain(|gap| !gap.is_empty() && self.floor.saturating_sub(gap.end) <= gap.end - gap.start);
        self.gaps.sort_by_key(|gap| Reverse(gap.end - gap.start));
        self.gaps.truncate(most);
    }
}
