//! When each machine was last heard from, and with what roster.
//!
//! This is for operators: which gateways are silent, and who has not seen a removal. No rule of the protocol uses it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Heads, MachineId};

use super::awareness::Awareness;
use crate::cx::Cx;
use crate::wire::{self, Message};
use crate::{ConnId, Now};

/// A publisher whose roster has not changed is reported no more often than this.
const REPORT_AGAIN: Duration = Duration::from_secs(300);
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// The 25 syncs within which a gateway hears of a removal, at the usual one an hour.
const HEARS_WITHIN: Duration = Duration::from_secs(25 * 3600);
pub(super) const PER_MESSAGE: usize = 1024;
pub(super) const HEADS: usize = 16;

#[derive(Default)]
pub(crate) struct Sightings {
    seen: BTreeMap<MachineId, Sighting>,
    unreported: BTreeSet<MachineId>,
    next_report: Now,
    started_at: Now,
    pub awareness: Awareness,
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

    pub fn start(&mut self, cx: &mut Cx) {
        self.started_at = cx.now;
        self.awareness.start(cx);
    }

    /// Those that have not shown that they know of every removal, and should have been seen by now.
    pub fn unaware_gateways(&self, roster: &Roster, now: Now) -> impl Iterator<Item = MachineId> {
        let gateways = roster.members().filter(|it| it.role == Role::Gateway).map(|it| it.id);
        gateways.filter(move |&gateway| {
            let (age, heads) = self.of(gateway, now).unzip();
            age.unwrap_or(now.saturating_sub(self.started_at)) > HEARS_WITHIN
                && heads.is_none_or(|it| roster.knows(it) && !roster.is_up_to_date(it))
                && !self.awareness.is_aware(roster, gateway)
        })
    }

    pub fn sight(&mut self, cx: &Cx, machine: MachineId, heads: Heads) {
        let Some(member) = cx.roster.member(machine) else { return };
        if heads.len() > HEADS {
            return;
        }
        self.awareness.note(cx.roster, machine, &heads, false);
        let known = self.seen.get(&machine).filter(|old| old.heads == heads);
        let mut reported_at = known.and_then(|old| old.reported_at).filter(|&at| cx.now < at + REPORT_AGAIN);
        if reported_at.is_none() && member.role != Role::Archive {
            self.unreported.insert(machine);
            reported_at = Some(cx.now);
        }
        let sighting = Sighting { learned_at: cx.now, age_then: Duration::ZERO, heads, reported_at };
        self.seen.insert(machine, sighting);
    }

    /// A gateway has called on us as its witness. It calls dozens, so only the archive that it visits reports it.
    pub fn glimpse(&mut self, cx: &Cx, machine: MachineId, heads: Heads) {
        self.awareness.note(cx.roster, machine, &heads, false);
        match self.seen.get_mut(&machine).filter(|old| old.heads == heads) {
            Some(old) => (old.learned_at, old.age_then) = (cx.now, Duration::ZERO),
            None if heads.len() > HEADS => {}
            None => {
                let sighting =
                    Sighting { learned_at: cx.now, age_then: Duration::ZERO, heads, reported_at: None };
                self.seen.insert(machine, sighting);
            }
        }
    }

    pub fn on_sightings(&mut self, cx: &Cx, sightings: Vec<wire::Sighting>) {
        for wire::Sighting { machine, age_s, heads } in sightings {
            self.awareness.note(cx.roster, machine, &heads, false);
            let age_then = Duration::from_secs(age_s.into());
            let is_news = self.of(machine, cx.now).is_none_or(|(age, old)| {
                age_then < age || !cx.roster.is_up_to_date(old) && cx.roster.is_up_to_date(&heads)
            });
            if is_news && heads.len() <= HEADS && cx.roster.member(machine).is_some() {
                self.seen
                    .insert(machine, Sighting { learned_at: cx.now, age_then, heads, reported_at: None });
            }
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, followers: &[ConnId]) {
        self.awareness.tick(cx);
        if cx.role == Role::Archive && !self.unreported.is_empty() && cx.now >= self.next_report {
            self.next_report = cx.now + REPORT_EVERY;
            let machines: Vec<_> = std::mem::take(&mut self.unreported).into_iter().collect();
            self.send(cx, followers, &machines);
        }
    }

    /// Tells a new follower of all that we saw ourselves.
    pub fn share(&self, cx: &mut Cx, conn: ConnId) {
        self.awareness.tell(cx, &[conn]);
        let ours = self.seen.iter().filter(|(_, sighting)| sighting.reported_at.is_some());
        self.send(cx, &[conn], &ours.map(|(&machine, _)| machine).collect::<Vec<_>>());
    }

    fn send(&self, cx: &mut Cx, conns: &[ConnId], machines: &[MachineId]) {
        for some in machines.chunks(PER_MESSAGE) {
            let sightings = some.iter().filter_map(|&machine| {
                let (age, heads) = self.of(machine, cx.now)?;
                Some(wire::Sighting {
                    machine,
                    age_s: age.as_secs().try_into().unwrap_or(u32::MAX),
                    heads: heads.clone(),
                })
            });
            cx.send_unhurried(conns, &Message::Sightings(sightings.collect()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ADMIN, ARCHIVES, GATEWAYS, Kit, id};

    #[test]
    fn a_gateway_that_visits_again_with_the_same_roster_is_reported_once() {
        let (mut kit, mut sightings) = (Kit::new(ARCHIVES[0]), Sightings::default());
        let (follower, heads) = (kit.connect(ADMIN), kit.roster.heads().clone());
        for reports in [1, 0] {
            sightings.sight(&kit.cx(), id(GATEWAYS[0]), heads.clone());
            sightings.tick(&mut kit.cx(), &[follower]);
            assert_eq!(kit.sent(follower).len(), reports);
            kit.advance(REPORT_EVERY);
        }
    }

    #[test]
    fn a_gateway_that_has_not_heard_of_a_removal_within_a_day_is_named_until_it_has() {
        let (mut kit, mut sightings) = (Kit::new(ARCHIVES[0]), Sightings::default());
        let gateway = id(GATEWAYS[0]);
        let heads = kit.roster.heads().clone();
        sightings.sight(&kit.cx(), gateway, heads);
        let (before, late) = (kit.roster.clone(), kit.now + 2 * HEARS_WITHIN);
        let target = blindmesh_roster::Trust { machine: id(GATEWAYS[1]), tips: [].into() };
        kit.roster.remove(&crate::kit::signer(ADMIN), vec![target]).unwrap();
        assert_eq!(sightings.unaware_gateways(&before, late).next(), None);
        assert_eq!(sightings.unaware_gateways(&kit.roster, kit.now).next(), None);
        assert_eq!(sightings.unaware_gateways(&kit.roster, late).next(), Some(gateway));
        let heads = kit.roster.heads().clone();
        sightings.sight(&kit.cx(), gateway, heads);
        assert_eq!(sightings.unaware_gateways(&kit.roster, late).next(), None);
    }

    #[test]
    fn an_older_sighting_does_not_replace_a_newer_one() {
        let (mut kit, mut sightings) = (Kit::new(ADMIN), Sightings::default());
        let (machine, heads) = (id(GATEWAYS[0]), kit.roster.heads().clone());
        let told = [5, 60].map(|age_s| wire::Sighting { machine, age_s, heads: heads.clone() });
        sightings.on_sightings(&kit.cx(), told.into());
        assert_eq!(sightings.of(machine, kit.now), Some((Duration::from_secs(5), &heads)));
    }
}
