//! What became of a gateway's orders. Archives go by it to tell which to hand over and which to drop, and a card that
//! was put back learns from it which have been carried out.
//!
//! It lists every open order, and the last few that have ended. Earlier ones are summed up by a *floor* for each
//! admin: any order up to that serial which is not listed has ended. So it does not grow with the years.

use blindmesh_seal::MachineId;
use minicbor::{Decode, Encode};

use super::{Order, OrderId, Stage};

/// How many orders stay listed once they have ended.
const ENDED_LINES: usize = 32;
/// A gateway keeps fewer than this open by itself. Two cards of one gateway may have more between them.
const OPEN_LINES: usize = 96;
const MOST_LINES: usize = 256;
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
    #[n(2)] lines: Vec<(u64, Outcome)>,
}

/// What became of an order. After the first four it is still *open*, and after any other it has *ended* for good.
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
    /// Its author is no longer an admin.
    #[n(9)] Lapsed,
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
    #[error("the gateway has too many open orders; cancel some")]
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
        matches!(self, Self::InForce(_) | Self::Receiving | Self::AwaitsBudget | Self::Mislaid)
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
            None => id.serial <= self.floor(id.author),
        }
    }

    /// The greatest serial of this admin's that the gateway has had, or 0.
    pub fn last_serial(&self, author: MachineId) -> u64 {
        self.column(author).map_or(0, |it| it.lines.iter().map(|line| line.0).fold(it.floor, u64::max))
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
            Some(line) => line.1 = outcome,
            None => lines.push((id.serial, outcome)),
        }
    }

    /// Whether every order of an admin that has ended there has ended here too.
    pub(super) fn knows_all_ends_in(&self, other: &Self, is_admin: impl Fn(MachineId) -> bool) -> bool {
        let has_lower_floor = |it: &Column| is_admin(it.author) && self.floor(it.author) < it.floor;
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
                && self.lines().filter(|it| it.1.is_open()).count() < OPEN_LINES
            {
                self.note(id, Outcome::Mislaid);
            }
        }
        for &Column { author, floor, .. } in &other.columns {
            let ours = self.column_mut(author);
            ours.floor = ours.floor.max(floor);
            ours.lines.retain(|&(serial, outcome)| {
                !outcome.is_open() || !other.has_ended(OrderId { author, serial })
            });
        }
        self.ended_count = self.ended_count.max(ended_count);
    }

    /// Moves the oldest ends under the floors, and a removed admin's before any other.
    pub fn trim(&mut self, is_admin: impl Fn(MachineId) -> bool) {
        let mut ended = Vec::from_iter(self.lines().filter(|it| !it.1.is_open()).map(|it| it.0));
        ended.sort_by_key(|id| (is_admin(id.author), id.serial));
        for id in &ended[..ended.len().saturating_sub(ENDED_LINES)] {
            let column = self.column_mut(id.author);
            column.floor = column.floor.max(id.serial);
            column.lines.retain(|line| line.0 != id.serial);
        }
        let is_spent = |column: &Column| column.lines.is_empty() && !is_admin(column.author);
        let excess = self.columns.iter().filter(|it| is_spent(it)).count().saturating_sub(FORMER_ADMINS);
        self.columns.extract_if(.., |it| is_spent(it)).take(excess).for_each(drop);
    }

    pub(super) fn is_within_bounds(&self) -> bool {
        self.lines().count() <= MOST_LINES
    }

    fn floor(&self, author: MachineId) -> u64 {
        self.column(author).map_or(0, |column| column.floor)
    }

    fn column(&self, author: MachineId) -> Option<&Column> {
        self.columns.iter().find(|column| column.author == author)
    }

    fn column_mut(&mut self, author: MachineId) -> &mut Column {
        let at = self.columns.iter().position(|column| column.author == author).unwrap_or_else(|| {
            self.columns.push(Column { author, floor: 0, lines: Vec::new() });
            self.columns.len() - 1
        });
        &mut self.columns[at]
    }
}
