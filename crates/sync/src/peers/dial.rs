//! Dialling. Archives and analysts keep a connection to every archive; a gateway picks one, in
//! `publisher::route`.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;
use blindmesh_wait::Backoff;

use super::crowd::{JUNIOR_ARCHIVES, JUNIORS_THAT_ARE_OUT, is_senior};
use super::{Conn, role_of};
use crate::cx::Cx;
use crate::limits::{DIAL_STAGGER, DIAL_TIMEOUT, HOUSEKEEPING, REDIAL, REDIAL_OUT};
use crate::{Action, DialId, Now};

const REDIALS: Backoff = Backoff::new(Duration::from_millis(50), REDIAL);
/// No dial is made beside one that is younger than this, whoever asks.
const FRESH_DIAL: Duration = Duration::from_millis(500);
/// When a dial takes a step, those that began with it are left alone for this many times as long as it has taken.
const PATIENCE: u32 = 3;
/// Among so many archives, the dials are looked at in every tick.
const FEW: usize = 40;
/// How many of an archive's latest addresses are tried. A thief can sign thousands for its own.
const ADDRESSES_PER_ARCHIVE: usize = 4;

#[derive(Default)]
pub(crate) struct Dialler {
    dials: BTreeMap<DialId, Dial>,
    schedule: BTreeMap<MachineId, Redial>,
    /// Every other machine that was ever an archive with an address, whatever the roster now says of it.
    /// The roster's choice of address is last. It may be an old one, if a thief has admitted that again.
    dialable: BTreeMap<MachineId, Vec<String>>,
    /// An archive of a large mesh looks at no dial before this.
    next_look: Now,
}

/// A dial in progress.
struct Dial {
    peer: MachineId,
    began: Now,
    answered_after: Option<Duration>,
    /// Until then it may only be waiting its turn on a slow line, which a second dial would make slower.
    alone_until: Now,
    /// The peer's other addresses, to be tried if this one fails or is slow.
    untried: Vec<String>,
}

#[derive(Default)]
struct Redial {
    at: Now,
    failures: u32,
    failed_at: Option<Now>,
    /// Whether one of us is out, and it has been connected since we last dialled it.
    is_running_apart: bool,
}

impl Dialler {
    /// A host has answered. Says whom the dial is to, unless it has been called off.
    pub fn on_answered(&mut self, now: Now, dial: DialId) -> Option<MachineId> {
        self.note_step(now, dial);
        let dial = self.dials.get_mut(&dial)?;
        dial.answered_after = Some(now - dial.began);
        Some(dial.peer)
    }

    /// Whom a dial is to, and how long it has been at its present step, which takes one round trip.
    pub fn step_of(&self, now: Now, dial: DialId) -> Option<(MachineId, Duration)> {
        let dial = self.dials.get(&dial)?;
        Some((dial.peer, (now - dial.began).saturating_sub(dial.answered_after.unwrap_or_default())))
    }

    /// The time that one dial has taken shows what the line can do for the others.
    fn note_step(&mut self, now: Now, dial: DialId) {
        let Some(began) = self.dials.get(&dial).map(|dial| dial.began) else { return };
        for other in self.dials.values_mut().filter(|other| other.began < began + DIAL_STAGGER) {
            other.alone_until = other.alone_until.max(now + PATIENCE * (now - began));
        }
    }

    /// Whether some dials are only waiting their turn on a slow line.
    pub fn is_getting_through(&self, now: Now) -> bool {
        self.dials.values().any(|dial| now < dial.alone_until && dial.alone_until > dial.began + FRESH_DIAL)
    }

    /// Whether a dial to this archive has failed outright since `since`.
    pub fn has_failed(&self, archive: MachineId, since: Now) -> bool {
        self.schedule.get(&archive).and_then(|redial| redial.failed_at).is_some_and(|at| at >= since)
    }

    fn back_off(&mut self, archive: MachineId, now: Now) {
        let redial = self.schedule.entry(archive).or_default();
        redial.at = now + REDIALS.after(redial.failures);
        redial.failures = redial.failures.saturating_add(1);
    }

    pub fn dial(&mut self, cx: &mut Cx, peer: MachineId, fast_open: bool) {
        let addresses = self.dialable.get(&peer).cloned().unwrap_or_default();
        self.dial_last_of(cx, peer, addresses, fast_open);
    }

    fn dial_last_of(&mut self, cx: &mut Cx, peer: MachineId, mut untried: Vec<String>, fast_open: bool) {
        let Some(address) = untried.pop() else { return };
        if !untried.is_empty() {
            cx.wake_by(cx.now + DIAL_STAGGER);
        }
        let dial = DialId(cx.next_number());
        let alone_until = cx.now + FRESH_DIAL;
        self.dials.insert(dial, Dial { peer, began: cx.now, answered_after: None, alone_until, untried });
        cx.act(Action::Dial { dial, peer, address, fast_open });
    }

    /// Says whom the dial was to, unless it had been called off, or there is another address to try.
    pub fn on_failed(&mut self, cx: &mut Cx, dial: DialId) -> Option<MachineId> {
        let Dial { peer, untried, .. } = self.dials.remove(&dial)?;
        if !untried.is_empty() {
            self.dial_last_of(cx, peer, untried, false);
            return None;
        }
        if cx.role != Role::Gateway && role_of(cx, peer).is_some() {
            self.back_off(peer, cx.now);
            self.schedule.entry(peer).or_default().failed_at = Some(cx.now);
        }
        cx.wake_by(cx.now);
        Some(peer)
    }

    /// Calls off the dials that this one makes needless, and says what round trip it showed.
    pub fn on_succeeded(&mut self, cx: &mut Cx, dial: DialId, peer: MachineId) -> Duration {
        self.note_step(cx.now, dial);
        let dial = self.dials.remove(&dial);
        self.cancel(cx, |to, _| to == peer);
        let Some(Dial { began, answered_after, .. }) = dial else { return Duration::ZERO };
        // TCP takes one round trip. TLS takes another, unless Fast Open worked.
        answered_after.unwrap_or_default().max((cx.now - began) / 2)
    }

    pub fn cancel(&mut self, cx: &mut Cx, is_needless: impl Fn(MachineId, Now) -> bool) {
        let cancelled = self.dials.extract_if(.., |_, dial| is_needless(dial.peer, dial.began));
        cancelled.for_each(|(dial, _)| cx.act(Action::CancelDial(dial)));
    }

    pub fn can_dial(&self, archive: MachineId) -> bool {
        self.dialable.contains_key(&archive)
    }

    pub fn on_closed(&mut self, cx: &Cx, ended: &Conn) {
        if cx.role == Role::Gateway || !self.can_dial(ended.peer) {
            return;
        }
        if cx.now > ended.opened_at + REDIAL {
            self.schedule.remove(&ended.peer);
        }
        if role_of(cx, ended.peer).is_some() {
            self.back_off(ended.peer, cx.now);
        } else {
            let redial = self.schedule.entry(ended.peer).or_default();
            (redial.at, redial.is_running_apart) = (cx.now + REDIAL_OUT, true);
        }
    }

    pub fn redial_now(&mut self, cx: &mut Cx) {
        self.schedule.clear();
        self.next_look = cx.now;
        cx.wake_by(cx.now);
    }

    /// Also for a start. An archive that was out, or that we were out for, need no longer wait its seldom turn.
    pub fn on_roster_changed(&mut self, cx: &Cx) {
        self.dialable.clear();
        self.next_look = cx.now;
        for address in cx.roster.addresses().iter().filter(|address| address.archive != cx.me()) {
            self.dialable.entry(address.archive).or_default().push(address.host_and_port.clone());
        }
        for (&archive, addresses) in &mut self.dialable {
            let chosen = cx.roster.machine(archive).and_then(|machine| machine.address.as_ref());
            addresses.sort_by_key(|address| Some(address) == chosen);
            addresses.drain(..addresses.len().saturating_sub(ADDRESSES_PER_ARCHIVE));
        }
        let soon = cx.now + REDIAL.max(DIAL_STAGGER);
        self.schedule.retain(|&archive, redial| redial.at <= soon || role_of(cx, archive).is_none());
        // No roll call reaches an archive that is out, so a gateway's start hears its news only if that is passed on at once.
        self.schedule.values_mut().filter(|it| it.is_running_apart).for_each(|it| it.at = it.at.min(cx.now));
    }

    /// Archives that are out are dialled too, so that no split of the mesh is permanent.
    pub fn tick(&mut self, cx: &mut Cx) {
        let now = cx.now;
        if now < self.next_look {
            return;
        }
        // A look takes time for each archive, and nearly every message brings a tick. Housekeeping brings one in any case.
        if cx.role == Role::Archive && self.dialable.len() > FEW {
            self.next_look = now + HOUSEKEEPING / 2;
        }
        self.cancel(cx, |_, began| now > began + DIAL_TIMEOUT);
        let mut slow = Vec::new();
        for dial in self.dials.values_mut().filter(|dial| !dial.untried.is_empty()) {
            if cx.is_due(dial.began + DIAL_STAGGER) {
                slow.push((dial.peer, std::mem::take(&mut dial.untried)));
            }
        }
        slow.into_iter().for_each(|(peer, untried)| self.dial_last_of(cx, peer, untried, false));
        let unconnected = |id: &MachineId| cx.role != Role::Gateway && cx.conns.of_peer(*id).next().is_none();
        // The latest dial to an archive comes last, and counts. On a laptop's full line the first may be the furthest on.
        let mut alone_until = BTreeMap::new();
        for dial in self.dials.values() {
            let until = alone_until.entry(dial.peer).or_default();
            *until = if cx.role == Role::Analyst { dial.alone_until.max(*until) } else { dial.alone_until };
        }
        let mut due = Vec::new();
        for archive in self.dialable.keys().copied().filter(unconnected).collect::<Vec<_>>() {
            let at = self.schedule.entry(archive).or_default().at;
            let is_due = cx.is_due(at.max(alone_until.get(&archive).copied().unwrap_or(at)));
            due.extend(is_due.then_some((at, archive)));
        }
        due.sort_unstable();
        for archive in self.those_with_room(cx, due.into_iter().map(|(_, archive)| archive).collect()) {
            // A dial into a partition hangs, so the next one does not wait for it to fail.
            let wait = if role_of(cx, archive).is_some() { DIAL_STAGGER } else { REDIAL_OUT };
            let redial = self.schedule.entry(archive).or_default();
            (redial.at, redial.is_running_apart) = (now + wait, false);
            self.dial(cx, archive, false);
        }
    }

    /// All the seniors among these archives, and the first juniors. If a thief's keep every place, now and then one more.
    fn those_with_room(&self, cx: &Cx, archives: Vec<MachineId>) -> Vec<MachineId> {
        if archives.is_empty() {
            return archives;
        }
        let open =
            Vec::from_iter(cx.conns.iter().map(|(_, it)| it).filter(|it| it.dialled || it.is_archive()));
        let is_settled = open.iter().all(|it| is_senior(cx, it.peer) || cx.now > it.opened_at + REDIAL_OUT);
        let mut taken = [0, 0];
        let mut has_room = |archive| {
            let is_member = role_of(cx, archive).is_some();
            let (count, most) = (
                &mut taken[usize::from(is_member)],
                if is_member { JUNIOR_ARCHIVES } else { JUNIORS_THAT_ARE_OUT },
            );
            is_senior(cx, archive)
                || std::mem::replace(count, *count + 1) < most + usize::from(is_settled && !open.is_empty())
        };
        self.dials
            .values()
            .map(|it| it.peer)
            .chain(open.iter().map(|it| it.peer))
            .for_each(|peer| _ = has_room(peer));
        archives.into_iter().filter(|&archive| has_room(archive)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kit::{ARCHIVES, GATEWAYS, Kit, id};

    fn dials(kit: &mut Kit, dialler: &mut Dialler) -> Vec<(DialId, MachineId)> {
        dialler.tick(&mut kit.cx());
        let dial =
            |action| if let Action::Dial { dial, peer, .. } = action { Some((dial, peer)) } else { None };
        kit.take_actions(|_| true).into_iter().filter_map(dial).collect()
    }

    fn started(me: &str) -> (Kit, Dialler) {
        let (mut kit, mut dialler) = (Kit::new(me), Dialler::default());
        dialler.on_roster_changed(&kit.cx());
        (kit, dialler)
    }

    #[test]
    fn an_archive_dials_those_that_it_lacks_and_waits_longer_after_each_failure() {
        let (mut kit, mut dialler) = started(ARCHIVES[0]);
        ARCHIVES[2..].iter().for_each(|archive| _ = kit.connect(archive));
        for wait in [REDIALS.after(0), 2 * REDIALS.after(0)] {
            let [(dial, peer)] = dials(&mut kit, &mut dialler)[..] else { panic!("one is lacking") };
            assert_eq!((peer, dialler.on_failed(&mut kit.cx(), dial)), (id(ARCHIVES[1]), Some(peer)));
            kit.advance(wait / 2);
            assert!(dials(&mut kit, &mut dialler).is_empty());
            kit.advance(wait / 2);
        }
    }

    #[test]
    fn no_dial_is_made_twice_while_those_that_share_its_line_are_getting_through() {
        let (mut kit, mut dialler) = started(ARCHIVES[0]);
        let [(first, peer), (second, _), ..] = dials(&mut kit, &mut dialler)[..] else { panic!("too few") };
        for dial in [first, second] {
            kit.advance(DIAL_STAGGER * 3 / 4);
            dialler.on_answered(kit.now, dial);
            assert!(dials(&mut kit, &mut dialler).is_empty());
        }
        kit.advance(2 * DIAL_STAGGER);
        assert!(dials(&mut kit, &mut dialler).is_empty());
        dialler.on_succeeded(&mut kit.cx(), first, peer);
        kit.connect(kit.roster.name_of(peer).to_string().as_str());
        kit.advance(2 * DIAL_STAGGER);
        assert!(dials(&mut kit, &mut dialler).is_empty());
        kit.advance(DIAL_TIMEOUT);
        assert_eq!(dials(&mut kit, &mut dialler).len(), ARCHIVES.len() - 2);
    }

    #[test]
    fn a_laptop_stops_dialling_again_once_its_first_dials_are_answered_however_late() {
        let (mut kit, mut dialler) = started(crate::kit::ADMIN);
        let first = dials(&mut kit, &mut dialler)[0].0;
        kit.advance(2 * DIAL_STAGGER);
        assert_eq!(dials(&mut kit, &mut dialler).len(), ARCHIVES.len());
        dialler.on_answered(kit.now, first);
        kit.advance(2 * DIAL_STAGGER);
        assert!(dials(&mut kit, &mut dialler).is_empty());
    }

    #[test]
    fn a_gateway_dials_only_when_told_to() {
        let (mut kit, mut dialler) = started(GATEWAYS[0]);
        assert!(dials(&mut kit, &mut dialler).is_empty());
    }

    #[test]
    fn archives_that_answer_keep_their_places_among_the_dials() {
        let (mut kit, mut dialler) = (Kit::new(ARCHIVES[0]), Dialler::default());
        let names = Vec::from_iter((0..2 * JUNIOR_ARCHIVES).map(|number| format!("more-{number}")));
        let requests = Vec::from_iter(names.iter().map(|name| crate::kit::request(name, Role::Archive)));
        kit.admit_beyond_limits(crate::kit::ADMIN, requests);
        dialler.on_roster_changed(&kit.cx());
        for (dial, peer) in dials(&mut kit, &mut dialler) {
            dialler.on_succeeded(&mut kit.cx(), dial, peer);
            kit.connect(kit.roster.name_of(peer).to_string().as_str());
        }
        assert!(dials(&mut kit, &mut dialler).is_empty());
        kit.advance(2 * REDIAL_OUT);
        assert_eq!(dials(&mut kit, &mut dialler).len(), 1);
    }

    #[test]
    fn a_thousand_archives_that_never_answer_take_few_files_and_each_has_its_turn() {
        let (mut kit, mut dialler) = (Kit::new(ARCHIVES[0]), Dialler::default());
        let requests = (0..1_000).map(|number| crate::kit::request(&format!("more-{number}"), Role::Archive));
        kit.admit_beyond_limits(crate::kit::ADMIN, requests);
        dialler.on_roster_changed(&kit.cx());
        let mut dialled = std::collections::BTreeSet::new();
        for _ in 0..20 {
            let round = Vec::from_iter(dials(&mut kit, &mut dialler).into_iter().map(|(_, peer)| peer));
            assert!(dialler.dials.len() <= 64 + 300 && round.contains(&id(ARCHIVES[1])));
            dialled.extend(round);
            kit.advance(2 * DIAL_TIMEOUT);
        }
        assert_eq!(dialled.len(), kit.roster.archives().len() - 1);
    }
}
