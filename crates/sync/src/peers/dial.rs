//! Dialling. Archives and analysts keep a connection to every archive; a gateway picks one, in
//! `publisher::route`.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::Role;
use blindmesh_seal::MachineId;

use super::Conn;
use crate::cx::cx;
use crate::limits::{DIAL_STAGGER, DIAL_TIMEOUT, REDIAL, REDIAL_OUT};
use crate::{Action, DialId, Engine, Now};

const FIRST_REDIAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Dialler {
    /// Whom each dial in progress is to, and when it began.
    dials: BTreeMap<DialId, (MachineId, Now)>,
    schedule: BTreeMap<MachineId, Redial>,
    /// Every other archive that has an address.
    dialable: Vec<MachineId>,
}

#[derive(Default)]
struct Redial {
    at: Now,
    failures: u32,
    failed_at: Option<Now>,
}

impl Dialler {
    /// Whether a dial to this archive has failed outright since `since`.
    pub fn has_failed(&self, archive: MachineId, since: Now) -> bool {
        self.schedule.get(&archive).and_then(|redial| redial.failed_at).is_some_and(|at| at >= since)
    }

    fn back_off(&mut self, archive: MachineId, now: Now) {
        let redial = self.schedule.entry(archive).or_default();
        redial.at = now + REDIAL.min(FIRST_REDIAL * (1 << redial.failures.min(8)));
        redial.failures = redial.failures.saturating_add(1);
    }
}

impl Engine {
    /// A dial has reached the peer's host, and the handshake comes next. A driver that cannot tell need not.
    pub fn dial_answered(&mut self, now: Now, dial: DialId) {
        self.now = now;
        if let Some(&(peer, _)) = self.dialler.dials.get(&dial) {
            self.publisher.on_dial_answered(cx!(self), peer);
        }
    }

    /// A dial came to nothing.
    pub fn dial_failed(&mut self, now: Now, dial: DialId) {
        self.now = now;
        let Some((peer, _)) = self.dialler.dials.remove(&dial) else { return };
        if self.role == Role::Gateway {
            self.publisher.on_dial_failed(cx!(self), peer);
        } else if self.role_of(peer).is_some() {
            self.dialler.back_off(peer, now);
            self.dialler.schedule.entry(peer).or_default().failed_at = Some(now);
        }
        self.wake_by(now);
    }

    pub(crate) fn dial(&mut self, peer: MachineId) {
        let Some(address) = self.roster.machine(peer).and_then(|machine| machine.address.clone()) else {
            return;
        };
        let dial = DialId(self.next_number());
        self.dialler.dials.insert(dial, (peer, self.now));
        self.out.act(Action::Dial { dial, peer, address });
    }

    /// Calls off the dials that this one makes needless, and says how long it took.
    pub(super) fn dial_succeeded(&mut self, dial: DialId, peer: MachineId) -> Duration {
        let began = self.dialler.dials.remove(&dial).map_or(self.now, |(_, began)| began);
        self.cancel_dials(|to, _| to == peer);
        self.now - began
    }

    pub(crate) fn cancel_dials(&mut self, needless: impl Fn(MachineId, Now) -> bool) {
        let cancelled = self.dialler.dials.extract_if(.., |_, &mut (peer, began)| needless(peer, began));
        cancelled.for_each(|(dial, _)| self.out.act(Action::CancelDial(dial)));
    }

    pub(super) fn redial_later(&mut self, ended: &Conn) {
        if !self.dialler.dialable.contains(&ended.peer) {
            return;
        }
        if self.role == Role::Gateway {
            if ended.role.is_none() {
                self.publisher.on_outside_visit(cx!(self), ended.peer);
            }
            return;
        }
        if self.now > ended.opened_at + REDIAL {
            self.dialler.schedule.remove(&ended.peer);
        }
        if self.role_of(ended.peer).is_some() {
            self.dialler.back_off(ended.peer, self.now);
        } else {
            self.dialler.schedule.entry(ended.peer).or_default().at = self.now + REDIAL_OUT;
        }
    }

    pub(crate) fn redial_now(&mut self) {
        self.dialler.schedule.clear();
    }

    /// An archive that was out, or that we were out for, need no longer wait its seldom turn.
    pub(crate) fn redial_returned_archives(&mut self) {
        let soon = self.now + REDIAL.max(DIAL_STAGGER);
        for archive in self.dialable_archives() {
            let is_put_off = self.dialler.schedule.get(&archive).is_some_and(|redial| redial.at > soon);
            if is_put_off && self.role_of(archive).is_some() {
                self.dialler.schedule.remove(&archive);
            }
        }
    }

    pub(crate) fn tick_dialler(&mut self) {
        let now = self.now;
        self.cancel_dials(|_, began| now > began + DIAL_TIMEOUT);
        if self.role == Role::Gateway {
            return;
        }
        for archive in self.unconnected_archives() {
            let at = self.dialler.schedule.entry(archive).or_default().at;
            if self.is_due(at) {
                // A dial into a partition hangs, so the next one does not wait for it to fail.
                let wait = if self.role_of(archive).is_some() { DIAL_STAGGER } else { REDIAL_OUT };
                self.dialler.schedule.entry(archive).or_default().at = now + wait;
                self.dial(archive);
            }
        }
    }

    /// Those that are out are included, so that no split of the mesh is permanent.
    fn unconnected_archives(&self) -> Vec<MachineId> {
        self.dialler.dialable.iter().copied().filter(|&id| self.conns.of_peer(id).next().is_none()).collect()
    }

    pub(crate) fn dialable_archives(&self) -> Vec<MachineId> {
        self.dialler.dialable.clone()
    }

    pub(crate) fn list_dialable_archives(&mut self) {
        let archives = self
            .roster
            .machines()
            .filter(|machine| machine.role == Role::Archive && machine.address.is_some());
        self.dialler.dialable =
            archives.map(|archive| archive.id).filter(|&id| id != self.signer.id()).collect();
    }
}
