//! A gateway can take a generation's record from the only archive that has its envelopes to the others.
//!
//! Were that archive and the laptop then lost, the fleet would seal to a key that nobody has. So an archive that does
//! not know two others to have them gives them to the gateway too, and one that lacks them asks its gateways.
//! A courier's file carries them too, to a gateway and from one.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_roster::{Record, Role, Roster};
use blindmesh_seal::{MachineId, Note, Subject};
use bytes::Bytes;
use minicbor::bytes::ByteVec;

use crate::cx::Cx;
use crate::keys::Keys;
use crate::limits::{COPIES, NOTE_MESSAGE_BYTES, RELAYED_ENVELOPES};
use crate::peers::{Conn, Peer};
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Refusal};

const RELAYED_FILE: &str = "envelopes";

/// The latest envelopes that a gateway was given. It can open none of them.
#[derive(Default)]
pub(crate) struct Relayed {
    /// By the archive that sent them, or the author of the courier's file, oldest first. One that floods us then pushes out only its own.
    envelopes: BTreeMap<MachineId, Vec<ByteVec>>,
    /// The connection on which each archive last had them, so that none can spend our budget by asking again.
    given: BTreeMap<MachineId, ConnId>,
}

impl Relayed {
    pub fn load(cx: &mut Cx) -> Self {
        Self { envelopes: cx.load_state(RELAYED_FILE), given: BTreeMap::new() }
    }

    pub fn keep(&mut self, cx: &mut Cx, archive: MachineId, notes: Vec<Bytes>) -> Handled {
        if notes.len() > RELAYED_ENVELOPES {
            return Err(Refusal::TooMuch);
        }
        let verify = |bytes| Note::verify(cx.roster.mesh(), bytes).or(Err(Refusal::BadNote));
        let notes: Vec<_> = notes.into_iter().map(verify).collect::<Result<_, _>>()?;
        let theirs = self.envelopes.entry(archive).or_default();
        for note in notes.iter().filter(|note| is_worth_relaying(cx, note)) {
            let bytes = ByteVec::from(note.bytes().to_vec());
            if !theirs.contains(&bytes) {
                theirs.push(bytes);
                self.given.clear();
            }
        }
        self.make_room(cx);
        cx.save_state_if_changed(RELAYED_FILE, &self.envelopes);
        Ok(())
    }

    /// Drops those of generations that are past, and then the oldest of whichever archive has sent the most.
    fn make_room(&mut self, cx: &Cx) {
        let is_wanted = |bytes: &ByteVec| {
            let note = Note::parse_trusted(cx.roster.mesh(), Bytes::copy_from_slice(bytes));
            note.is_ok_and(|note| is_worth_relaying(cx, &note))
        };
        self.envelopes.values_mut().for_each(|theirs| theirs.retain(is_wanted));
        while self.distinct().len() > RELAYED_ENVELOPES
            && let Some(most) = self.envelopes.values_mut().max_by_key(|theirs| theirs.len())
        {
            most.remove(0);
        }
        self.envelopes.retain(|_, theirs| !theirs.is_empty());
    }

    fn distinct(&self) -> BTreeSet<&[u8]> {
        self.envelopes.values().flatten().map(|bytes| &bytes[..]).collect()
    }

    pub fn at_hand(&self, roster: &Roster) -> Vec<Note> {
        let parse = |bytes| Note::parse_trusted(roster.mesh(), Bytes::copy_from_slice(bytes)).ok();
        self.distinct().into_iter().filter_map(parse).collect()
    }

    pub fn give(&mut self, cx: &mut Cx, archive: Peer) {
        let envelopes = Vec::from_iter(self.distinct().into_iter().map(Bytes::copy_from_slice));
        if !envelopes.is_empty() && self.given.insert(archive.id, archive.conn) != Some(archive.conn) {
            cx.send(archive.conn, &Message::Envelopes(envelopes));
        }
    }
}

/// Whether an analyst for whom the current generation was minted has no envelope of it from a member. A hostile archive
/// must not end our asking with a removed laptop's forgeries, nor with the one envelope whose laptop is lost.
pub(super) fn are_any_lacking(roster: &Roster, envelopes: &[Note]) -> bool {
    let Some(current) = roster.current_generation() else { return false };
    let real = envelopes.iter().filter(|note| note.generation() == current && is_by_a_member(roster, note));
    let granted = BTreeSet::from_iter(real.map(Note::subject));
    roster.analysts_before(current).any(|recipient| !granted.contains(&Subject::Envelope { recipient }))
}

/// Those of the envelopes that a gateway should carry: members' grants of usable generations, as many as fit a frame.
pub(crate) fn fit_to_relay(roster: &Roster, mut envelopes: Vec<Note>) -> Vec<Note> {
    envelopes.retain(|it| {
        roster.is_usable_generation(it.generation())
            && is_by_a_member(roster, it)
            && it.bytes().len() <= NOTE_MESSAGE_BYTES / RELAYED_ENVELOPES
    });
    envelopes.truncate(RELAYED_ENVELOPES);
    envelopes
}

pub(super) fn is_by_a_member(roster: &Roster, note: &Note) -> bool {
    roster.member(note.author()).is_some() || note.author() == roster.recovery_id()
}

/// Its generation's record may still be on its way. But an archive must not push out new envelopes with old ones, or its own.
fn is_worth_relaying(cx: &Cx, note: &Note) -> bool {
    let (roster, author, generation) = (cx.roster, note.author(), note.generation());
    matches!(note.subject(), Subject::Envelope { .. })
        && (roster.is_usable_generation(generation) || !roster.contains(&generation))
        && (roster.machine(author).is_some_and(|it| it.role == Role::Analyst)
            || author == roster.recovery_id())
}

fn can_relay(open: &Conn) -> bool {
    open.role == Some(Role::Gateway)
}

impl Keys {
    /// The envelopes that should go with these records to a gateway.
    pub fn envelopes_to_relay(&mut self, cx: &mut Cx, conn: ConnId, records: &[Record]) -> Vec<Bytes> {
        if !cx.conns.get(conn).is_some_and(can_relay) {
            return Vec::new();
        }
        self.unspread_envelopes(cx, records).iter().map(|envelope| envelope.bytes().clone()).collect()
    }

    /// The envelopes of the usable generations among these records, unless two other archives are known to have them.
    pub(super) fn unspread_envelopes(&mut self, cx: &mut Cx, records: &[Record]) -> Vec<Note> {
        let usable = records.iter().map(Record::id).filter(|&id| cx.roster.is_usable_generation(id));
        let usable = BTreeSet::from_iter(usable);
        if usable.is_empty() || self.archives_in_step(cx) >= COPIES - 1 {
            return Vec::new();
        }
        let mut envelopes = self.envelopes_at_hand(cx);
        envelopes.retain(|envelope| usable.contains(&envelope.generation()));
        fit_to_relay(cx.roster, envelopes)
    }

    /// Asks those of these connections that are gateways', if we lack the envelopes of the current generation.
    pub(super) fn ask_for_relayed(&self, cx: &mut Cx, conns: impl Iterator<Item = ConnId>) {
        if self.lacks_envelopes {
            let gateways = Vec::from_iter(conns.filter(|&conn| cx.conns.get(conn).is_some_and(can_relay)));
            cx.send_all(&gateways, &Message::WantEnvelopes);
        }
    }

    pub fn on_relayed(&mut self, cx: &mut Cx, notes: Vec<Bytes>) -> Handled {
        if self.lacks_envelopes {
            let is_envelope = |bytes: &Bytes| {
                let note = Note::parse_trusted(cx.roster.mesh(), bytes.clone());
                note.is_ok_and(|note| matches!(note.subject(), Subject::Envelope { .. }))
            };
            let envelopes = notes.into_iter().filter(is_envelope).collect();
            self.take_live_notes(cx, envelopes)?;
            cx.commit_now();
        }
        Ok(())
    }
}
