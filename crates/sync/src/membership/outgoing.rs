//! The records that wait for one connection. They are queued as it drains, so there may be any number.

use std::collections::{BTreeSet, VecDeque};
use std::iter::once;

use blindmesh_roster::{Deed, Record};
use blindmesh_seal::Heads;
use bytes::Bytes;

use crate::ConnId;
use crate::cx::Cx;
use crate::limits::{FRAME_BYTES, PENDING_RECORD_BYTES};
use crate::wire::Message;

/// A frame is closed once it has this much, which leaves room for one more record of the largest size.
/// It is also the most that a connection which is cut has carried in vain.
pub(super) const RECORDS_FRAME_BYTES: usize = FRAME_BYTES / 8;

#[derive(Default)]
pub(super) struct Outgoing {
    /// Removals, which overtake the rest.
    ahead: VecDeque<Message>,
    steps: VecDeque<Step>,
    /// The peer is pulling a restatement's past, and nothing follows until it has that.
    is_being_pulled: bool,
    /// Whether groups of several frames wait.
    holds_long_groups: bool,
    /// If the peer is a gateway, the heads in its `Hello`. Its records are shortened against those.
    base: Option<Heads>,
}

enum Step {
    Records(Vec<Record>, Option<Heads>),
    Restatement(Record),
    Envelopes(Vec<Bytes>),
}

impl Outgoing {
    pub fn new(holds_long_groups: bool, base: Option<Heads>) -> Self {
        Self { holds_long_groups, base, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.steps.is_empty() && !self.is_being_pulled
    }

    pub fn drop_records(&mut self) {
        self.steps.clear();
    }

    pub fn add_ahead(&mut self, removals: Vec<Message>) {
        self.ahead.extend(removals);
    }

    /// Adds each restatement with its past as one group, and then the rest. A peer that is full, or takes us to be out,
    /// would have to hold a whole group in memory and lose it with the connection. So it pulls a long one.
    pub fn add(&mut self, cx: &Cx, mut records: Vec<Record>, heads: Heads, envelopes: Vec<Bytes>) {
        let restatements = records.iter().filter(|record| matches!(record.deed(), Deed::Restate { .. }));
        for restatement in Vec::from_iter(restatements.cloned()) {
            let unseen: BTreeSet<_> =
                cx.roster.beyond(once(restatement.id())).iter().map(Record::id).collect();
            let group = Vec::from_iter(records.extract_if(.., |record| !unseen.contains(&record.id())));
            if bytes_of(&group) > RECORDS_FRAME_BYTES {
                self.steps.push_back(Step::Restatement(restatement));
            } else {
                self.add_group(group, heads.clone());
            }
        }
        if !envelopes.is_empty() {
            // A usable generation has seen every removal, so its envelopes hold up none.
            let first = records.iter().position(|record| cx.roster.is_usable_generation(record.id()));
            let before = Vec::from_iter(records.drain(..first.unwrap_or(0)));
            let mut rest = before.iter().peekable();
            while rest.peek().is_some() {
                self.steps.push_back(Step::Records(next_frame(&mut rest), None));
            }
            self.steps.push_back(Step::Envelopes(envelopes));
        }
        // After a restatement a roster has room for more than a peer holds of one group.
        let (mut group, mut held_bytes) = (Vec::new(), 0);
        for record in records {
            let bytes = record.bytes().len() + size_of::<Bytes>();
            if held_bytes + bytes > PENDING_RECORD_BYTES {
                self.add_group(std::mem::take(&mut group), heads.clone());
                held_bytes = 0;
            }
            held_bytes += bytes;
            group.push(record);
        }
        self.add_group(group, heads);
    }

    fn add_group(&mut self, group: Vec<Record>, heads: Heads) {
        let mut rest = group.iter().peekable();
        loop {
            let (frame, is_last) = (next_frame(&mut rest), rest.peek().is_none());
            if is_last {
                return self.steps.push_back(Step::Records(frame, Some(heads)));
            }
            self.steps.push_back(Step::Records(frame, None));
        }
    }

    pub fn hold_long_groups(&mut self, holds: bool) {
        self.holds_long_groups = holds;
    }

    pub fn on_pulled(&mut self) {
        self.is_being_pulled = false;
    }

    /// Keeps a frame or two in the connection's queue.
    pub fn send(&mut self, cx: &mut Cx, conn: ConnId) {
        while cx.out.queued_bytes(conn) < 2 * RECORDS_FRAME_BYTES
            && let Some(message) = self.ahead.pop_front().or_else(|| self.next_step(cx))
        {
            cx.send(conn, &message);
        }
    }

    fn next_step(&mut self, cx: &Cx) -> Option<Message> {
        let is_long = matches!(self.steps.front(), Some(Step::Records(_, None)));
        if self.is_being_pulled || is_long && self.holds_long_groups {
            return None;
        }
        Some(match self.steps.pop_front()? {
            Step::Records(records, heads) => {
                let records = match &self.base {
                    Some(base) => cx.roster.shorten(base, &records),
                    None => records.iter().map(|it| it.bytes().clone()).collect(),
                };
                Message::Records { records, heads }
            }
            Step::Envelopes(envelopes) => Message::Envelopes(envelopes),
            Step::Restatement(record) => {
                self.is_being_pulled = true;
                Message::Restatement(record.bytes().clone())
            }
        })
    }
}

/// As many of the next records as make a frame.
pub(super) fn next_frame<'a>(records: &mut impl Iterator<Item = &'a Record>) -> Vec<Record> {
    let (mut frame, mut bytes) = (Vec::new(), 0);
    while bytes <= RECORDS_FRAME_BYTES
        && let Some(record) = records.next()
    {
        bytes += record.bytes().len();
        frame.push(record.clone());
    }
    frame
}

pub(super) fn bytes_of(records: &[Record]) -> usize {
    records.iter().map(|record| record.bytes().len()).sum()
}
