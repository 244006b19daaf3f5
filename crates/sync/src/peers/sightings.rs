//! When each machine was last heard from, and with what roster.
//!
//! This is for operators: which gateways are silent, and who has not seen a removal. No rule uses it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::{Heads, MachineId};

use crate::refusal::Handled;
use crate::wire::{self, Message};
use crate::{ConnId, Engine, Now};

/// A publisher whose roster has not changed is reported no more often than this.
const REPORT_AGAIN: Duration = Duration::from_secs(300);
const REPORT_EVERY: Duration = Duration::from_secs(2);
const PER_MESSAGE: usize = 1024;
const HEADS: usize = 16;

#[derive(Default)]
pub(crate) struct Sightings {
    seen: BTreeMap<MachineId, Sighting>,
    unreported: BTreeSet<MachineId>,
    next_report: Now,
}

struct Sighting {
    /// When we learned of it, and how old it was then. It may be older than this process.
    learned_at: Now,
    age_then: Duration,
    heads: Heads,
    /// If it was our own, when we last told our followers.
    reported_at: Option<Now>,
}

impl Sighting {
    fn age(&self, now: Now) -> Duration {
        self.age_then + now.saturating_sub(self.learned_at)
    }
}

impl Sightings {
    /// How long ago a machine was last heard from, and its heads then.
    pub fn of(&self, machine: MachineId, now: Now) -> Option<(Duration, &Heads)> {
        self.seen.get(&machine).map(|sighting| (sighting.age(now), &sighting.heads))
    }
}

impl Engine {
    pub(crate) fn sight(&mut self, machine: MachineId, heads: Heads) {
        let Some(member) = self.roster.member(machine).filter(|_| heads.len() <= HEADS) else { return };
        let known = self.sightings.seen.get(&machine).filter(|old| old.heads == heads);
        let mut reported_at =
            known.and_then(|old| old.reported_at).filter(|&at| self.now < at + REPORT_AGAIN);
        if reported_at.is_none() && member.role != Role::Archive {
            self.sightings.unreported.insert(machine);
            reported_at = Some(self.now);
        }
        let sighting = Sighting { learned_at: self.now, age_then: Duration::ZERO, heads, reported_at };
        self.sightings.seen.insert(machine, sighting);
    }

    pub(crate) fn on_sightings(&mut self, sightings: Vec<wire::Sighting>) -> Handled {
        for wire::Sighting { machine, age_s, heads } in sightings {
            let age_then = Duration::from_secs(age_s.into());
            let is_news = self.sightings.of(machine, self.now).is_none_or(|(age, old)| {
                age_then < age || !self.roster.is_up_to_date(old) && self.roster.is_up_to_date(&heads)
            });
            if is_news && heads.len() <= HEADS && self.roster.member(machine).is_some() {
                self.sightings
                    .seen
                    .insert(machine, Sighting { learned_at: self.now, age_then, heads, reported_at: None });
            }
        }
        Ok(())
    }

    pub(crate) fn tick_sightings(&mut self) {
        if self.role == Role::Archive
            && !self.sightings.unreported.is_empty()
            && self.now >= self.sightings.next_report
        {
            self.sightings.next_report = self.now + REPORT_EVERY;
            let machines: Vec<_> = std::mem::take(&mut self.sightings.unreported).into_iter().collect();
            self.send_sightings(&self.census_takers(), &machines);
        }
    }

    /// Tells a new follower of all that we saw ourselves.
    pub(crate) fn share_sightings(&mut self, conn: ConnId) {
        let ours = self.sightings.seen.iter().filter(|(_, sighting)| sighting.reported_at.is_some());
        self.send_sightings(&[conn], &ours.map(|(&machine, _)| machine).collect::<Vec<_>>());
    }

    fn send_sightings(&mut self, conns: &[ConnId], machines: &[MachineId]) {
        for lot in machines.chunks(PER_MESSAGE) {
            let sightings = lot.iter().filter_map(|&machine| {
                let (age, heads) = self.sightings.of(machine, self.now)?;
                Some(wire::Sighting { machine, age_s: age.as_secs() as u32, heads: heads.clone() })
            });
            self.send_all(conns, &Message::Sightings(sightings.collect()));
        }
    }
}
