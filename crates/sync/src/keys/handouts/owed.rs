//! Which capsules here still need a handout.
//!
//! A guest may be owed ten years of them, so no list is kept. Each gateway's capsules are gone through in the order of their
//! ids, and memory holds only how far that has got without meeting one that is owed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{CapsuleId, MachineId};
use blindmesh_store::{HandoutSlot, Result};

use super::is_by_an_analyst;
use crate::Reply;
use crate::cx::Cx;
use crate::limits::QUERY_UNHANDED;
use crate::wire::{CapsulePlace, Unhanded};

/// How many slots one scan looks at. It holds the engine for about a millisecond.
const SCAN_SLOTS: usize = QUERY_UNHANDED / 2;
const SCANS_PER_STEP: usize = 2;
const SCANS_PER_QUERY: usize = 16;
/// What it costs to begin a scan, in slots.
const SCAN_OVERHEAD: usize = 4;

#[derive(Default)]
pub(crate) struct Owed {
    /// The gateways of which anything may be owed. Nothing is, up to and including the capsule given.
    settled: BTreeMap<MachineId, Option<CapsuleId>>,
    /// Those of them of which nothing is known to be.
    unchecked: BTreeSet<MachineId>,
    /// How often something has been found to be owed.
    findings: u64,
}

struct Scan {
    unhanded: Vec<Unhanded>,
    /// The last capsule that it looked at, unless the gateway has no more.
    last: Option<CapsuleId>,
    slots: usize,
}

impl Owed {
    pub(super) fn doubt_all(&mut self, roster: &Roster) {
        let has_guests = roster.invitations().next().is_some();
        let gateways = roster.machines().filter(|machine| has_guests && machine.role == Role::Gateway);
        self.unchecked = gateways.map(|gateway| gateway.id).collect();
        self.settled = self.unchecked.iter().map(|&gateway| (gateway, None)).collect();
    }

    pub(in crate::keys) fn on_new_capsule(&mut self, cx: &mut Cx, producer: MachineId) {
        if !cx.roster.guests_of(producer, cx.config.now_s()).is_empty() {
            self.settled.insert(producer, None);
            self.check_again(cx, producer);
        }
    }

    pub(super) fn check_again(&mut self, cx: &mut Cx, producer: MachineId) {
        if self.settled.contains_key(&producer) {
            self.unchecked.insert(producer);
            cx.wake_by(cx.now);
        }
    }

    pub(super) fn has_work(&self) -> bool {
        !self.unchecked.is_empty()
    }

    pub(in crate::keys) fn is_nothing(&self) -> bool {
        !self.has_work() && self.settled.is_empty()
    }

    /// A number that changes when more is owed. `None` if nothing is, or no handout could be stored.
    pub(in crate::keys) fn report(&self, cx: &Cx) -> Option<u64> {
        let can_store = !cx.store.is_full() && !cx.store.is_failed();
        (can_store && !self.settled.is_empty()).then_some(self.findings)
    }

    pub(super) fn step(&mut self, cx: &Cx) {
        let mut slots = 0;
        // If the index cannot be read, the same step is taken again.
        while slots < SCANS_PER_STEP * SCAN_SLOTS
            && let Some(&producer) = self.unchecked.first()
            && let Ok(scan) = self.scan(cx, producer, None)
        {
            slots += scan.slots;
            self.findings += u64::from(!scan.unhanded.is_empty());
            if !scan.unhanded.is_empty() || scan.last.is_none() {
                self.unchecked.remove(&producer);
            }
        }
    }

    /// Answers [`Query::Unhanded`](crate::Query::Unhanded).
    pub fn page(&mut self, cx: &Cx, mut after: Option<CapsulePlace>) -> Result<Reply> {
        let (mut unhanded, mut slots) = (Vec::new(), 0);
        while slots < SCANS_PER_QUERY * SCAN_SLOTS && unhanded.len() + SCAN_SLOTS <= QUERY_UNHANDED {
            let from = match after {
                None => Unbounded,
                Some(place) if place == place.end_of_producer() => Excluded(place.producer),
                Some(place) => Included(place.producer),
            };
            let next = self.settled.range((from, Unbounded)).next().filter(|_| self.report(cx).is_some());
            let Some((&producer, _)) = next else { return Ok(Reply::Unhanded { unhanded, through: None }) };
            let scan =
                self.scan(cx, producer, after.filter(|it| it.producer == producer).map(|it| it.capsule))?;
            after = Some(CapsulePlace { producer, capsule: scan.last.unwrap_or(CapsulePlace::LAST) });
            unhanded.extend(scan.unhanded);
            slots += scan.slots;
        }
        Ok(Reply::Unhanded { unhanded, through: after })
    }

    fn scan(&mut self, cx: &Cx, producer: MachineId, after: Option<CapsuleId>) -> Result<Scan> {
        let (settled, mut guests) =
            (self.settled[&producer], cx.roster.guests_of(producer, cx.config.now_s()));
        // Only a thief admits more.
        guests.truncate(SCAN_SLOTS);
        let most = SCAN_SLOTS / guests.len().max(1);
        let capsules = if guests.is_empty() {
            Vec::new()
        } else {
            cx.store.capsules_of(producer, after.max(settled), most)?
        };
        let (mut unhanded, follows_the_settled) = (Vec::new(), after <= settled);
        for &capsule in &capsules {
            for &(guest, _) in &guests {
                let header = cx.store.handout_header(HandoutSlot::of_seed(guest, producer, capsule))?;
                if !header.is_some_and(|header| is_by_an_analyst(cx.roster, header)) {
                    unhanded.push(Unhanded { capsule, guest });
                }
            }
            if follows_the_settled && unhanded.is_empty() {
                self.settled.insert(producer, Some(capsule));
            }
        }
        let last = capsules.get(most - 1).copied();
        if follows_the_settled && unhanded.is_empty() && last.is_none() {
            self.settled.remove(&producer);
            self.unchecked.remove(&producer);
        }
        Ok(Scan { unhanded, last, slots: SCAN_OVERHEAD + capsules.len() * guests.len() })
    }
}
