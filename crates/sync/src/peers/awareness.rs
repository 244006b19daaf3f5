//! Which gateways have shown that they know of every removal, and of the generation after it. Unlike a sighting, that
//! outlasts a restart, and a courier can bring it. It only ends an alert, or lets a laptop be retired, so hearsay will do.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{Heads, MachineId};

use super::sightings::{HEADS, PER_MESSAGE};
use crate::cx::Cx;
use crate::wire::{Message, Sighting};
use crate::{ConnId, Now};

const FILE: &str = "gateway-rosters";
/// After a removal, every gateway is news once.
const SAVE_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Awareness {
    /// Each one's heads, and whether a courier brought them.
    shown: BTreeMap<MachineId, (Heads, bool)>,
    is_unsaved: bool,
    next_save: Now,
}

impl Awareness {
    pub fn start(&mut self, cx: &mut Cx) {
        self.shown = cx.load_state(FILE);
    }

    pub fn is_aware(&self, roster: &Roster, gateway: MachineId) -> bool {
        roster.was_admitted_after_removals(gateway)
            || self.shown.get(&gateway).is_some_and(|(heads, _)| roster.is_up_to_date(heads))
    }

    pub fn shown_by(&self, gateway: MachineId) -> Option<&Heads> {
        self.shown.get(&gateway).map(|(heads, _)| heads)
    }

    /// Whether these heads are the first to show that it has the generation which followed a removal.
    fn show_a_new_generation(&self, roster: &Roster, gateway: MachineId, heads: &Heads) -> bool {
        let has_one = |heads| roster.leads_to_a_usable_generation(heads);
        roster.generations().nth(1).is_some()
            && !self.shown_by(gateway).is_some_and(has_one)
            && has_one(heads)
    }

    /// Says whether it is news.
    pub fn note(&mut self, roster: &Roster, gateway: MachineId, heads: &Heads, is_carried: bool) -> bool {
        let is_news = roster.member(gateway).is_some_and(|it| it.role == Role::Gateway)
            && heads.len() <= HEADS
            && (!self.is_aware(roster, gateway) || self.show_a_new_generation(roster, gateway, heads))
            && roster.is_up_to_date(heads);
        if is_news {
            self.shown.insert(gateway, (heads.clone(), is_carried));
            self.is_unsaved = true;
        }
        is_news
    }

    /// Takes the heads of gateways' letters. Those may never visit, so every archive in reach is told of any news.
    pub fn on_carried(&mut self, cx: &mut Cx, letters: Vec<Sighting>) {
        if cx.role == Role::Gateway || cx.roster.is_guest(cx.me()) {
            return;
        }
        if letters.iter().filter(|it| self.note(cx.roster, it.machine, &it.heads, true)).count() > 0 {
            self.save(cx);
            self.tell(cx, &cx.conns.archive_ids());
        }
    }

    /// Passes on what couriers have brought.
    pub fn tell(&self, cx: &mut Cx, conns: &[ConnId]) {
        let carried = self
            .shown
            .iter()
            .filter(|(_, (heads, is_carried))| *is_carried && cx.roster.is_up_to_date(heads));
        let letters =
            carried.map(|(&machine, (heads, _))| Sighting { machine, age_s: 0, heads: heads.clone() });
        for some in Vec::from_iter(letters).chunks(PER_MESSAGE) {
            cx.send_all(conns, &Message::CarriedHeads(some.to_vec()));
        }
    }

    pub fn tick(&mut self, cx: &mut Cx) {
        if cx.now >= self.next_save {
            self.save(cx);
        }
    }

    pub fn save(&mut self, cx: &mut Cx) {
        if std::mem::take(&mut self.is_unsaved) {
            self.next_save = cx.now + SAVE_EVERY;
            self.shown.retain(|&gateway, _| cx.roster.member(gateway).is_some());
            cx.save_state(FILE, &self.shown);
        }
    }
}
