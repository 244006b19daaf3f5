//! Notes: the envelopes that grant a generation, and the rewraps that replace a capsule's old seal.
//!
//! Only *live* notes spread by themselves. What the roster has made stale travels only beside a
//! capsule that has nothing else to open it, so whatever has been erased stays erased.
//!
//! - `take` decides what is stored, `pull` finds the envelopes that a peer has and we lack, and `fellows` the rewraps.
//! - `room` bounds the envelopes.
//! - `early`, `relay` and `refused` keep a generation's envelopes with its record.
//! - `inbox` keeps a flood of rewraps from holding up receipts.
//! - `retire` tracks each capsule from "a removed laptop could open this" to "erased".
//! - `handouts` keeps what analysts seal to guests. A guest is sent no rewrap.
//! - `keyless` raises the alert while no laptop has a key that gateways can seal to.

mod early;
mod ending;
mod fellows;
mod handouts;
mod inbox;
mod keyless;
mod pull;
mod refused;
mod relay;
mod report;
mod retire;
mod room;
mod spreading;
mod take;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Role, Roster};
use blindmesh_seal::{CapsuleId, GenerationId, MachineId, Note, NoteId, RecordId, Subject};
use blindmesh_store::WriteNumber;

use self::fellows::Rounds;
use self::handouts::Handouts;
pub(crate) use self::handouts::{Route as HandoutRoute, keyed_for_guest, manifests_for_guest};
use self::inbox::Inbox;
use self::keyless::Keyless;
pub use self::keyless::is_granted_to_an_analyst;
use self::pull::Pull;
use self::refused::Refused;
pub(crate) use self::relay::{Relayed, fit_to_relay};
use self::report::PeerKeys;
use self::retire::Retirement;
pub use self::room::room_for_grants;
use self::spreading::Spreading;
use self::take::check_to_pass_on;
pub(crate) use take::{NoteSource, has_sure_keys, keyed, take_bare_capsule, unkeyed_capsules, unkeyed_runs};

use crate::cx::Cx;
use crate::follower::{Claims, note_damage};
use crate::limits::{NOTE_MESSAGE_BYTES, NOTES_PER_MESSAGE};
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{Message, NoteMessage};
use crate::{ConnId, Refusal};

/// This part's right to write to the store.
pub(crate) struct Writes(());
const WRITES: Writes = Writes(());

#[derive(Default)]
pub(crate) struct Keys {
    envelopes: Spreading,
    /// The stored envelopes, for while the index is being rebuilt.
    last_read: Vec<Note>,
    refused: Refused,
    /// Whether some of the current generation's are missing.
    lacks_envelopes: bool,
    keyless: Keyless,
    /// See [`Self::spread_records`].
    spread: Vec<RecordId>,
    /// What an analyst last heard was left to rewrap and to erase, and the first closed generation then.
    heard: Option<(GenerationId, u64, u64)>,
    /// The first closed generation, when archives that hold all the data between them have had nothing left to rewrap.
    ended: Option<GenerationId>,
    reading: ending::Reading,
    rounds: Rounds,
    /// The last write of a note, until it is durable. Meanwhile, nothing is reported or erased.
    written: Option<WriteNumber>,
    /// Envelopes that came ahead of their generation's record.
    early: BTreeMap<ConnId, Vec<Note>>,
    peers: BTreeMap<ConnId, PeerKeys>,
    pulls: BTreeMap<ConnId, Pull>,
    /// What waits for notes that are on their way from the disk: capsules to review, notes to store
    /// beside them, and peers' requests.
    unreviewed: BTreeSet<CapsuleId>,
    unstored: Vec<Note>,
    unanswered: BTreeMap<ConnId, (u64, Vec<NoteId>)>,
    rewraps_unanswered: BTreeMap<ConnId, Vec<CapsuleId>>,
    inbox: Inbox,
    retirement: Retirement,
    pub handouts: Handouts,
}

impl Keys {
    fn waits_for_disk(&self) -> bool {
        !self.unreviewed.is_empty() || !self.unstored.is_empty()
    }
}

/// Divides notes among messages.
fn lots(notes: &[Note]) -> impl Iterator<Item = Vec<bytes::Bytes>> {
    let mut rest = notes.iter().map(|note| note.bytes().clone());
    std::iter::from_fn(move || {
        let (mut lot, mut bytes) = (Vec::new(), 0);
        while lot.len() < NOTES_PER_MESSAGE
            && bytes < NOTE_MESSAGE_BYTES
            && let Some(note) = rest.next()
        {
            bytes += note.len();
            lot.push(note);
        }
        (!lot.is_empty()).then_some(lot)
    })
}

fn is_envelope(note: &Note) -> bool {
    matches!(note.subject(), Subject::Envelope { .. })
}

fn are_envelopes(roster: &Roster, notes: &[bytes::Bytes]) -> bool {
    notes.iter().all(|it| Note::parse_trusted(roster.mesh(), it.clone()).is_ok_and(|note| is_envelope(&note)))
}

/// Whether a note is worth spreading: an envelope for an analyst, or an analyst's rewrap under a
/// generation that no removed machine has.
fn is_live(roster: &Roster, note: &Note) -> bool {
    let is_trusted = |machine| is_trusted(roster, machine);
    match note.subject() {
        Subject::Envelope { recipient } => roster.contains(&note.generation()) && is_trusted(recipient),
        Subject::Rewrap { .. } if note.is_reseal() => false,
        Subject::Rewrap { .. } => {
            roster.is_closed_to_those_out(note.generation()) && is_trusted(note.author())
        }
    }
}

fn is_trusted(roster: &Roster, machine: MachineId) -> bool {
    roster.member(machine).is_some_and(|member| member.role == Role::Analyst)
        || machine == roster.recovery_id()
}

/// Whether a capsule's live rewraps may be relied on. An archive cannot tell one from garbage, and a
/// laptop can be in a thief's hands for longer than any grace period. So it takes two analysts, or an admin.
fn are_trustworthy(roster: &Roster, rewraps: &[Note]) -> bool {
    let has_authority = |author| roster.is_admin(author) || author == roster.recovery_id();
    let authors = BTreeSet::from_iter(rewraps.iter().filter(|note| !note.is_blank()).map(Note::author));
    authors.len() > 1 || authors.into_iter().any(has_authority)
}

/// An author needs one note for a subject and a generation. If it signs more, the lowest id stands for
/// them all, so that it can neither flood the archives nor keep them from agreeing. A blank stands apart, since its
/// author may yet get the seed. So does a bulky envelope, which has another rank when room is short.
type Slot = (Subject, GenerationId, MachineId, bool);

fn slot(note: &Note) -> Slot {
    (note.subject(), note.generation(), note.author(), note.is_blank() || room::is_bulky(note))
}

/// Those of the notes that are live, and stand for their slots.
fn standing<'a>(roster: &Roster, notes: &'a [Note]) -> Vec<&'a Note> {
    let mut sorted = Vec::from_iter(notes);
    sorted.sort_by_cached_key(|note| (slot(note), note.id()));
    sorted.dedup_by_key(|note| slot(note));
    sorted.retain(|note| is_live(roster, note));
    sorted
}

impl Keys {
    pub fn start(&mut self, cx: &mut Cx) {
        self.load_grace(cx);
        self.spread = cx.load_state(report::SPREAD_FILE);
        self.heard = cx.load_state(report::HEARD_FILE);
        self.ended =
            self.heard.filter(|&(_, to_rewrap, _)| to_rewrap == 0).map(|(generation, ..)| generation);
        self.recount(cx);
    }

    /// Works everything out afresh from the store, as after a start or after damage.
    pub fn recount(&mut self, cx: &mut Cx) {
        self.envelopes = Spreading::default();
        self.forget_pulls();
        self.refile_envelopes(cx);
        self.begin_survey(cx);
        self.handouts.recount(cx);
    }

    pub fn on_roster_changed(&mut self, cx: &mut Cx) {
        self.pulls.clear();
        self.take_early_envelopes(cx);
        self.forget_pulls();
        self.refile_envelopes(cx);
        self.ask_for_relayed(cx, cx.conns.iter().map(|(conn, _)| conn));
        self.survey_if_outdated(cx);
        self.handouts.begin_if_outdated(cx);
        self.send_reports(cx);
    }

    pub fn on_closed(&mut self, conn: ConnId) {
        self.early.remove(&conn);
        self.peers.remove(&conn);
        self.pulls.remove(&conn);
        self.unanswered.remove(&conn);
        self.rewraps_unanswered.remove(&conn);
        self.inbox.forget(conn);
    }

    pub fn on_committed(&mut self, cx: &mut Cx) {
        if self.written.is_some_and(|written| written <= cx.store.durable()) {
            self.written = None;
            self.send_reports(cx);
            cx.wake_by(cx.now);
        }
    }

    pub fn on_warmed(&mut self, cx: &mut Cx) {
        for capsule in std::mem::take(&mut self.unreviewed) {
            self.review(cx, capsule);
        }
        let unstored = std::mem::take(&mut self.unstored);
        self.store_live_notes(cx, unstored);
        for (conn, (step, ids)) in std::mem::take(&mut self.unanswered) {
            self.give_notes(cx, conn, step, ids);
        }
        for (conn, capsules) in std::mem::take(&mut self.rewraps_unanswered) {
            self.give_rewraps(cx, conn, capsules);
        }
    }

    pub fn tick(&mut self, cx: &mut Cx, claims: &Claims) {
        self.tick_survey(cx);
        self.tick_inbox(cx);
        self.ask_fellows(cx, claims);
        if self.handouts.tick(cx) {
            self.send_reports(cx);
        }
    }

    /// Notes' signatures have been checked.
    pub fn on_verified(
        &mut self,
        cx: &mut Cx,
        claims: &Claims,
        source: NoteSource,
        notes: Result<Vec<Note>, Refusal>,
    ) -> Handled {
        match source {
            NoteSource::Analyst => return self.take_pushed_notes(cx, claims, notes?),
            NoteSource::PassOn(archive) => self.pass_on_notes(cx, archive, &notes?),
            NoteSource::Inbox(conn) => self.end_inbox_step(cx, conn, notes),
        }
        Ok(())
    }

    pub fn keep_house(&mut self, cx: &mut Cx, claims: &Claims) {
        self.survey_if_lists_are_gone(cx);
        // A survey reads the keys, and damage begins it anew. So all that one finds is told together, at its end.
        if !self.is_surveying() {
            let records = cx.store.writable(WRITES).take_rotten_keys();
            note_damage(cx, records);
            if records > 0 {
                self.handouts.recount(cx);
            }
        }
        self.forget_lost_keys_if_whole(cx);
        self.store_refused(cx);
        self.keyless.tick(cx);
        self.erase_retired(cx);
        self.handouts.begin_if_outdated(cx);
        self.save_grace_if_due(cx);
        self.note_if_ended(cx, claims);
        self.save_heard(cx);
        self.send_reports(cx);
        self.send_diallers(cx);
        self.tick_pulls(cx);
    }

    /// What was lost to damage may have been made anew, or be needed no longer.
    fn forget_lost_keys_if_whole(&mut self, cx: &mut Cx) {
        if cx.role == Role::Archive
            && cx.has_quorum
            && !self.is_surveying()
            && self.handouts.owed.is_nothing()
            && self.own_access(cx).to_rewrap == 0
        {
            cx.store.writable(WRITES).forget_lost_keys();
        }
    }

    pub fn on_message(&mut self, cx: &mut Cx, peer: Peer, message: NoteMessage) -> Handled {
        let conn = peer.conn;
        match message {
            NoteMessage::Diallers(_) if cx.role != Role::Analyst => return Err(Refusal::Unexpected),
            NoteMessage::WantRewraps(_) if !peer.is_archive() || cx.role != Role::Archive => {
                return Err(Refusal::Unexpected);
            }
            NoteMessage::Want { ids, .. } if ids.len() > NOTES_PER_MESSAGE => return Err(Refusal::TooMuch),
            NoteMessage::WantRewraps(capsules) if capsules.len() > NOTES_PER_MESSAGE => {
                return Err(Refusal::TooMuch);
            }
            NoteMessage::Push(notes) if cx.roster.is_guest(peer.id) && !are_envelopes(cx.roster, &notes) => {
                return Err(Refusal::Unexpected);
            }

            NoteMessage::WantRewraps(capsules) => self.give_rewraps(cx, conn, capsules),
            NoteMessage::Report(report) => self.on_report(cx, conn, report),
            NoteMessage::Diallers(reports) => {
                self.peers.entry(conn).or_default().diallers = reports;
                self.note_access(cx);
            }
            NoteMessage::PassOn { archive, notes } => check_to_pass_on(cx, peer, archive, notes)?,
            NoteMessage::Handouts { archive, handouts } => {
                handouts::on_handouts(cx, peer, archive, handouts)?
            }
            NoteMessage::Push(notes) => self.on_pushed_notes(cx, peer, notes)?,
            NoteMessage::Compare { step, digests, after } => {
                let ids = self.envelopes.unlike(&digests, after);
                cx.send(conn, &Message::Notes(NoteMessage::Unlike { step, ids }))
            }
            NoteMessage::Unlike { step, ids } => self.on_unlike(cx, conn, step, ids),
            NoteMessage::Want { step, ids } => self.give_notes(cx, conn, step, ids),
            NoteMessage::Give { step, notes } => self.on_given_notes(cx, conn, step, notes)?,
        }
        Ok(())
    }

    fn refile_envelopes(&mut self, cx: &mut Cx) {
        // If they cannot be read, the set stays as it was until they next change.
        let envelopes = cx.store.envelopes().unwrap_or_default();
        let spreading = room::those_that_fit(cx.roster, standing(cx.roster, &envelopes));
        envelopes.iter().for_each(|note| self.envelopes.set(note.id(), spreading.contains(&note.id())));
        let surplus = room::surplus(cx.me(), &envelopes, &spreading);
        // A disk that refuses this takes no more of them either.
        if !surplus.is_empty() && cx.store.writable(WRITES).erase(&[], &surplus).is_ok() {
            cx.commit_soon();
        }
        self.lacks_envelopes = relay::are_any_lacking(cx.roster, &envelopes);
        if !envelopes.is_empty() {
            self.last_read = envelopes;
        }
        self.keyless.review(cx.roster, &self.last_read);
    }

    fn are_durable(&self) -> bool {
        self.written.is_none()
    }
}
