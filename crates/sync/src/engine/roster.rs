//! What the engine's driver may ask about the roster, and how a change of it reaches the other parts.

use blindmesh_roster::{Error, Role, Roster};
use blindmesh_seal::{Heads, MachineId, RecordId};
use bytes::Bytes;

use super::Side;
use crate::courier::{Letter, Rejection};
use crate::job::Outcome;
use crate::keys::fit_to_relay;
use crate::limits::EARLY_ENVELOPE_BYTES;
use crate::membership::{Embargo, Share};
use crate::wire::Message;
use crate::{Answer, ConnId, Engine, Event, Nonce, Now};

impl Engine {
    /// Adds records that this machine was handed by its operator. Returns how many were new.
    pub fn add_records(&mut self, now: Now, records: &[Bytes]) -> Result<usize, Error> {
        self.begin_activity(now);
        self.change_roster(|roster| roster.merge(records, true))
    }

    /// Adds all that this machine has signed on a copy of its roster.
    pub fn add_roster(&mut self, now: Now, signed: &Roster) -> Result<(), Error> {
        self.begin_activity(now);
        self.change_roster(|roster| roster.absorb(signed))
    }

    /// The roster for a ticket or a courier's file, and for a record that may travel in one.
    ///
    /// A gateway passes a generation's record on without its envelopes, and the whole fleet then seals to it. So a laptop
    /// holds its latest generations back until the archives are known to have those. Gateways seal to each analyst meanwhile.
    pub fn roster_to_hand_out(&mut self) -> Roster {
        self.roster_to_hand_out_with(&[])
    }

    /// The same, with records that archives have signed receipts under, and so hand out themselves.
    pub(super) fn roster_to_hand_out_with(&mut self, heads: &[RecordId]) -> Roster {
        if self.role == Role::Analyst {
            let spread = self.side.with_keys(|it| it.spread_records(cx!(self)));
            self.roster.without_latest_generations(&[heads, &spread].concat())
        } else {
            self.roster.clone()
        }
    }

    /// Adds to a letter the envelopes of its roster's usable generations, and the generations that were held back from it.
    pub(super) fn with_envelopes(&mut self, letter: Letter, roster: &Roster) -> Letter {
        let mut at_hand = self.side.with_keys(|it| it.envelopes_at_hand(cx!(self)));
        at_hand.extend(self.relayed.at_hand(&self.roster));
        let (carried, mut envelopes): (_, Vec<_>) =
            at_hand.into_iter().partition(|envelope| roster.contains(&envelope.generation()));
        let mut held_back = self.roster.beyond(roster.ids());
        // If they cannot be read, the generations stay behind too.
        if !(1..=EARLY_ENVELOPE_BYTES).contains(&envelopes.iter().map(|it| it.bytes().len()).sum()) {
            (held_back, envelopes) = Default::default();
        }
        envelopes.extend(fit_to_relay(roster, carried));
        if envelopes.is_empty() { letter } else { letter.enclosing(&self.signer, &held_back, &envelopes) }
    }

    /// Takes a letter's roster together with its envelopes. A gateway takes no generation that was held back.
    pub(super) fn take_roster_of(&mut self, now: Now, letter: &Letter) -> Result<(), Rejection> {
        let mut roster = self.roster.clone();
        let merged = letter.merge_into(&mut roster);
        let mut with_held_back = roster.clone();
        // The envelopes first, so that they are there to go ahead of the records.
        if let Some(envelopes) = merged.ok().and_then(|()| letter.open_enclosure(&mut with_held_back)) {
            if self.role == Role::Gateway {
                let carried = fit_to_relay(&roster, envelopes).iter().map(|it| it.bytes().clone()).collect();
                self.relayed.keep(cx!(self), letter.author, carried).or(Err(Rejection::BadRoster))?;
            } else if self.add_notes(now, &envelopes).is_ok() {
                roster = with_held_back;
            }
        }
        self.add_roster(now, &roster).or(Err(Rejection::BadRoster))?;
        merged
    }

    /// The heads that a gateway is known to have shown, at a visit or in a letter.
    pub fn heads_shown_by(&self, gateway: MachineId, now: Now) -> Vec<Heads> {
        let sighted = self.sightings.of(gateway, now).map(|(_, heads)| heads);
        sighted.into_iter().chain(self.sightings.awareness.shown_by(gateway)).cloned().collect()
    }

    /// Whether enough archives have answered since the start for the roster to count as fresh.
    pub fn has_quorum(&self) -> bool {
        self.membership.has_quorum()
    }

    /// Whether a gateway's latest sync has witnesses still to hear. That ends with [`Event::WitnessesAsked`].
    pub fn is_asking_witnesses(&self) -> bool {
        self.side.publisher().is_some_and(|it| it.is_asking_witnesses())
    }

    /// Why this node may publish and export nothing now, if that is so.
    pub fn embargo(&self) -> Option<Embargo> {
        self.membership.embargo()
    }

    /// Whether the disk has the whole roster. `None` during a write, which ends with [`Event::Stored`].
    pub fn is_roster_stored(&self) -> Option<bool> {
        self.membership.is_stored(&self.roster)
    }

    pub(super) fn change_roster<T>(&mut self, change: impl FnOnce(&mut Roster) -> T) -> T {
        self.route_news();
        let mut roster = self.roster.clone();
        let outcome = change(&mut roster);
        if roster.record_count() > self.roster.record_count() {
            self.on_roster_grew(roster);
            self.route_news();
        }
        outcome
    }

    /// What must be done before anything more is sent.
    pub(super) fn on_roster_grew(&mut self, roster: Roster) {
        let has_lost_archives = self.roster.archives().any(|archive| roster.member(archive.id).is_none());
        self.roster = roster;
        self.conns.tabs.on_roster_changed(&self.roster);
        self.follower.on_roster_changed(cx!(self));
        self.survey_shares();
        self.dialler.on_roster_changed(cx!(self));
        if has_lost_archives {
            self.roll_calls.on_archives_changed(cx!(self), quorum_view!(self));
        }
        // First, so that if it hangs up on a page that must not leave, nothing flushes that connection.
        self.side.with_publisher(|it| it.on_roster_changed(cx!(self)));
        self.membership.on_roster_grew(cx!(self));
    }

    pub(super) fn on_roster_changed(&mut self) {
        self.list_keepers.is_at_rest = false;
        self.roll_calls.knowledge.lists.on_roster_changed(cx!(self));
        // News must not sit in a connection that died silently.
        self.conns.archive_ids().into_iter().for_each(|conn| self.follower.ping(cx!(self), conn));
        self.side.with_keys(|it| it.on_roster_changed(cx!(self)));
        self.postal.with_office(|it| it.on_roster_changed(cx!(self)));
        cx!(self).emit(Event::RosterChanged);
        self.out.wake_by(self.now);
    }

    pub(super) fn on_greeted(&mut self, conn: ConnId) {
        self.side.with_keys(|it| it.on_greeted(cx!(self), conn));
        self.beckon(conn);
        if let Some(peer) = self.conns.peer(conn) {
            self.postal.with_office(|it| it.on_greeted(cx!(self), peer));
        }
        if self.conns.get(conn).is_some_and(|open| open.is_archive()) {
            // It may have come back with an empty disk.
            self.side.with_holder(|it| it.on_consulted());
            self.speeds.on_greeted(cx!(self), conn);
            // Last, so that its answer shows that all that went before has arrived.
            self.follower.ping(cx!(self), conn);
        }
    }

    pub(super) fn on_declared(&mut self, conn: ConnId, heads: Heads) {
        let Some(open) = self.conns.get_mut(conn) else { return };
        open.their_heads = Some(heads.clone());
        let peer = open.peer;
        let is_witness_call = open.role == Some(Role::Gateway)
            && matches!(&self.side, Side::Archive { holder, .. } if !holder.was_visited_on(conn));
        if is_witness_call && !cx!(self).is_small_mesh() {
            self.sightings.glimpse(cx!(self), peer, heads);
        } else {
            self.sightings.sight(cx!(self), peer, heads);
        }
        self.side.with_publisher(|it| it.on_declared(cx!(self)));
    }

    pub(super) fn on_challenge(&mut self, conn: ConnId, nonce: Nonce, with_list: bool) {
        let list = with_list.then(|| self.follower.announced_digest(cx!(self), conn));
        let answer = Answer::sign(&self.signer, nonce, self.roster.heads(), list);
        cx!(self).send(conn, &Message::Answer(answer));
    }

    /// Hands an answer to whichever part asked.
    pub(super) fn on_answer(&mut self, conn: ConnId, answer: Answer) {
        // Each gateway that starts has dozens of them checked, which is too much to do under the lock.
        let mesh = self.roster.mesh();
        cx!(self).check(conn, move || Outcome::Answer(conn, answer.is_signed(mesh).then_some(answer)));
    }

    pub(super) fn on_signed_answer(&mut self, conn: ConnId, answer: Answer) {
        if self.follower.has_probed(answer.nonce) {
            self.follower.on_answer(cx!(self), conn, answer);
        } else if let Side::Archive { holder, challenges, .. } = &mut self.side {
            match challenges.on_answer(cx!(self), conn, &answer) {
                Some(asker) if answer.list.is_some() => {
                    self.follower.pass_on_heartbeat(cx!(self), asker, answer)
                }
                Some(asker) => holder.on_answer(cx!(self), asker, answer),
                None => {}
            }
        }
    }

    pub(super) fn on_share(&mut self, share: Share) {
        let conn = share.conn;
        let Some(open) = self.conns.get_mut(conn) else { return };
        open.our_heads = share.heads.clone();
        self.side.with_keys(|it| it.send_envelopes_ahead(cx!(self), conn, &share.records));
        let envelopes = self.side.with_keys(|it| it.envelopes_to_relay(cx!(self), conn, &share.records));
        self.membership.send(cx!(self), share, envelopes);
    }
}
