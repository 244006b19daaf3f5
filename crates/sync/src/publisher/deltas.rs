//! Deltas that have their receipts, and are not replicated for all that. Positions are those of the outboxes.
//!
//! The receipts answer for the bases that the batch names. The other bases were unsent when the delta was saved, and it may have
//! gone *ahead* of those, as the newest objects do. If a signer could not read a named base, or an unsent one rots, the delta is
//! an *orphan*, and the watcher saves its file whole.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Role;
use blindmesh_seal::{BaseRef, BatchRef, MAX_NAMED_BASES, MachineId, ObjectId, Priority};
use blindmesh_store::{Outbox, Outboxes, Run, Shelf};
use minicbor::{Decode, Encode};
use rangemap::RangeSet;

use super::Publisher;
use super::flight::Flight;
use super::outbox::ShiftedOutbox;
use crate::cx::Cx;
use crate::statement::{Unread, VerifiedReceipt};
use crate::{Event, Lack};

/// A commit replaces files in the order of their names, so this is durable before the ranges that say that its deltas have landed.
const FILE: &str = "deltas";
const RESERVED_BYTES: usize = 4 << 10;
/// Beyond these, the oldest orphans that a user has been told of are forgotten.
const MOST_ORPHANS: usize = 4096;
/// Beyond these, no event tells of the oldest that are ahead. A `sync` still waits for them.
const MOST_UNTOLD: usize = 4096;

#[derive(Default)]
pub(super) struct Deltas {
    record: Record,
    /// Whether the file may no longer do.
    has_changed: bool,
    has_base_in_doubt: bool,
    untold: VecDeque<Untold>,
    /// All that was released before a start at which the file could not be read. Any of it may be an orphan.
    unknown: Vec<Range<u64>>,
}

#[derive(Default, PartialEq, Encode, Decode)]
#[rustfmt::skip]
struct Record {
    /// Each set of unsent bases, with the deltas that are ahead of it.
    #[n(0)] ahead: BTreeMap<Vec<u64>, BTreeSet<u64>>,
    /// Each with whether a user has been told.
    #[n(1)] orphans: BTreeMap<u64, bool>,
    /// The latest bases that have made orphans. Nothing more is to rest on them.
    #[cbor(n(2), default)] unreadable: Vec<u64>,
}

/// The file in which folders of version 6 and earlier had the record.
#[derive(Default, Encode, Decode)]
struct Unannounced {
    #[cbor(n(6), default)]
    deltas: Record,
}

struct Untold {
    id: ObjectId,
    position: u64,
    batch: BatchRef,
    holders: Vec<MachineId>,
}

impl Deltas {
    pub fn load(cx: &mut Cx, outboxes: &Outboxes) -> Self {
        if cx.role != Role::Gateway {
            return Self::default();
        }
        // Without this room, a full disk would refuse the file, and a kill then forget an orphan.
        blindmesh_store::files::reserve(&**cx.store.disk(), FILE, RESERVED_BYTES).ok();
        let set_aside = blindmesh_store::files::load_earlier(&**cx.store.disk(), FILE);
        let released = |outbox: &Arc<Outbox>| outbox.start()..outbox.cursor().position;
        let unknown =
            Vec::from_iter(outboxes.iter().map(released).filter(|_| cx.store.load_file(FILE).is_err()));
        let mut record = cx.load_state::<Option<Record>>(FILE).unwrap_or_else(|| {
            let earlier = cx.load_state::<Unannounced>("unannounced").deltas;
            if earlier != Record::default() {
                cx.save_state(FILE, &earlier);
            }
            earlier
        });
        for earlier in set_aside.iter().filter_map(|bytes| minicbor::decode::<Record>(bytes).ok()) {
            earlier.orphans.into_keys().for_each(|delta| _ = record.orphans.entry(delta).or_insert(true));
        }
        outboxes.normal().set_unreadable_bases(record.unreadable.clone());
        Self { record, unknown, ..Self::default() }
    }

    /// Tells of those of a flight's objects that are replicated by its receipts, and keeps the rest.
    pub fn on_receipts(&mut self, cx: &mut Cx, outbox: &ShiftedOutbox, flight: &Flight) {
        let (Some(batch), draft) = (flight.batch(), &flight.cut.draft) else { return };
        let holders = Vec::from_iter(flight.receipts().iter().map(VerifiedReceipt::signer));
        let unread = Unread::by_any(flight.receipts());
        let is_unread = |base: &BaseRef| {
            let index = || batch.bases().iter().position(|it| *it == draft.in_log(*base));
            !unread.is_empty() && index().is_none_or(|index| unread.may_have(index))
        };
        let awaits = BTreeMap::from_iter(draft.awaits.iter().map(|(id, awaited)| (*id, awaited)));
        let (first, mut ids) = (outbox.to_outbox(draft.first), Vec::new());
        for (position, id) in (first..).zip(draft.items.iter().map(|item| item.id)) {
            let Some(awaited) = awaits.get(&id) else {
                ids.push(id);
                continue;
            };
            let unreadable = Vec::from_iter(awaited.named().filter(is_unread).map(|it| it.position));
            let unsent = Vec::from_iter(awaited.unsent().filter(|&base| base < first));
            if !unreadable.is_empty() {
                self.add_orphans([position], unreadable);
            } else if unsent.is_empty() {
                ids.push(id);
            } else {
                self.record.ahead.entry(unsent).or_default().insert(position);
                self.untold.push_back(Untold {
                    id,
                    position,
                    batch: batch.reference(),
                    holders: holders.clone(),
                });
                self.has_changed = true;
            }
        }
        self.untold.drain(..self.untold.len().saturating_sub(MOST_UNTOLD));
        if !ids.is_empty() {
            cx.emit(Event::Replicated { batch: batch.reference(), ids, holders });
        }
    }

    fn add_orphans(&mut self, deltas: impl IntoIterator<Item = u64>, bases: Vec<u64>) {
        let Record { orphans, unreadable, .. } = &mut self.record;
        deltas.into_iter().for_each(|delta| _ = orphans.entry(delta).or_default());
        unreadable.retain(|it| !bases.contains(it));
        unreadable.extend(bases);
        unreadable.drain(..unreadable.len().saturating_sub(MAX_NAMED_BASES));
        self.has_changed = true;
    }

    /// Decides about those whose bases a log's `front` has passed, and writes the file if that is due. All before a front is
    /// replicated, set aside or lost.
    pub fn settle(&mut self, cx: &mut Cx, outboxes: &Outboxes, front: impl Fn(Priority) -> Option<u64>) {
        // The file may outlast an outbox.
        let is_passed = |&base: &u64| {
            let unsent = front(Priority::at(base)).zip(outboxes.at(base)).map(|(front, it)| front..it.end());
            unsent.is_none_or(|unsent| !unsent.contains(&base))
        };
        let is_in_doubt = |&base: &u64| outboxes.at(base).is_some_and(|it| it.is_in_doubt(base..base + 1));
        let has_rotted =
            |&base: &u64| outboxes.at(base).is_none_or(|it| it.rotted_positions().contains(&base));
        self.has_base_in_doubt = false;
        let decided = Vec::from_iter(self.record.ahead.extract_if(.., |bases, _| {
            let are_passed = bases.iter().rev().all(is_passed);
            let is_doubted = are_passed && bases.iter().any(is_in_doubt);
            self.has_base_in_doubt |= is_doubted;
            are_passed && !is_doubted
        }));
        let mut replicated = BTreeMap::new();
        for (mut bases, deltas) in decided {
            bases.retain(has_rotted);
            replicated.extend(deltas.iter().map(|&delta| (delta, bases.is_empty())));
            self.has_changed = true;
            if !bases.is_empty() {
                self.add_orphans(deltas, bases);
            }
        }
        if !std::mem::take(&mut self.has_changed) {
            return;
        }
        self.untold.retain(|it| {
            if replicated.get(&it.position) == Some(&true) {
                cx.emit(Event::Replicated { batch: it.batch, ids: vec![it.id], holders: it.holders.clone() });
            }
            !replicated.contains_key(&it.position)
        });
        outboxes.normal().set_unreadable_bases(self.record.unreadable.clone());
        cx.save_state_if_changed(FILE, &self.record);
    }

    pub fn has_base_in_doubt(&self) -> bool {
        self.has_base_in_doubt
    }

    fn ahead(&self) -> impl Iterator<Item = u64> {
        self.record.ahead.values().flatten().copied()
    }

    /// How many of a log's are ahead of a base.
    pub fn ahead_in(&self, log: Priority) -> u64 {
        self.ahead().filter(|&delta| Priority::at(delta) == log).count() as u64
    }

    pub fn lacks(&self) -> impl Iterator<Item = (Range<u64>, Lack)> {
        let orphans = self.record.orphans.keys().map(|&delta| (delta, Lack::Orphaned));
        let known = self.ahead().map(|delta| (delta, Lack::Unsent)).chain(orphans);
        let unknown = self.unknown.iter().map(|positions| (positions.clone(), Lack::Missing));
        known.map(|(delta, lack)| (delta..delta + 1, lack)).chain(unknown)
    }

    /// Counts those that no user has been told of yet.
    pub fn take_orphans(&mut self, cx: &mut Cx) -> u64 {
        let orphans = &mut self.record.orphans;
        let surplus = orphans.len().saturating_sub(MOST_ORPHANS);
        orphans.extract_if(.., |_, is_told| *is_told).take(surplus).for_each(drop);
        let count = orphans.values_mut().filter(|is_told| !**is_told).map(|it| *it = true).count() as u64;
        if count > 0 {
            cx.save_state(FILE, &self.record);
        }
        count
    }
}

impl Publisher {
    /// Has the store keep what unsent deltas rest on, so that it can be sent again, and tells the maker of deltas what it has.
    pub(super) fn keep_bases(&mut self, cx: &mut Cx) {
        let mut needed = RangeSet::new();
        for outbox in self.flights.logs().map(|log| self.flights.outbox(log)) {
            let is_its_own = |run: &&Run| !run.is_of_losses() && Priority::at(run.start) == outbox.priority();
            let held = cx.store.runs(Shelf::Held, cx.me()).iter().filter(is_its_own);
            let copies = held.map(|run| outbox.to_outbox(run.start)..outbox.to_outbox(run.end));
            outbox.unshifted().set_copies(copies.collect());
            needed.extend(outbox.unshifted().needed_bases());
        }
        let in_log = |position: u64| position.saturating_add_signed(self.shift(Priority::at(position)));
        let needed = needed.into_iter().map(|it| in_log(it.start)..in_log(it.end - 1) + 1).collect();
        self.flights.keep_bases(cx, needed);
    }
}
