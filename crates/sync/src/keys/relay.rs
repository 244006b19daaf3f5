//! A gateway can take a generation's record from the only archive that has its envelopes to the others.
//!
//! Were that archive and the laptop then lost, the fleet would seal to a key that nobody has. So an archive that does
//! not know two others to have them gives them to the gateway too, and one that lacks them asks its gateways.

use std::collections::BTreeMap;

use blindmesh_roster::{Record, Role};
use blindmesh_seal::{MachineId, Note, Subject};
use bytes::Bytes;
use minicbor::bytes::ByteVec;

use crate::cx::Cx;
use crate::keys::Keys;
use crate::limits::{COPIES, RELAYED_ENVELOPES};
use crate::peers::{Conn, Peer};
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Refusal};

const RELAYED_FILE: &str = "envelopes";

/// The latest envelopes that a gateway was given. It can open none of them.
#[derive(Default)]
pub(crate) struct Relayed {
    envelopes: Vec<ByteVec>,
    /// The connection on which each archive last had them, so that none can spend our budget by asking again.
    given: BTreeMap<MachineId, ConnId>,
}

impl Relayed {
    pub fn load(cx: &mut Cx) -> Self {
        Self { envelopes: cx.load_state(RELAYED_FILE), given: BTreeMap::new() }
    }

    pub fn keep(&mut self, cx: &mut Cx, notes: Vec<Bytes>) -> Handled {
        if notes.len() > RELAYED_ENVELOPES {
            return Err(Refusal::TooMuch);
        }
        for bytes in notes {
            let note = Note::verify(cx.roster.mesh(), bytes).or(Err(Refusal::BadNote))?;
            let bytes = ByteVec::from(note.bytes().to_vec());
            if is_worth_relaying(cx, &note) && !self.envelopes.contains(&bytes) {
                self.envelopes.push(bytes);
                self.given.clear();
            }
        }
        self.envelopes.drain(..self.envelopes.len().saturating_sub(RELAYED_ENVELOPES));
        cx.save_state_if_changed(RELAYED_FILE, &self.envelopes);
        Ok(())
    }

    pub fn give(&mut self, cx: &mut Cx, archive: Peer) {
        if !self.envelopes.is_empty() && self.given.insert(archive.id, archive.conn) != Some(archive.conn) {
            let envelopes = self.envelopes.iter().map(|it| Bytes::copy_from_slice(it)).collect();
            cx.send(archive.conn, &Message::Envelopes(envelopes));
        }
    }
}

/// Its generation's record may still be on its way. But an archive must not push out new envelopes with old ones, or its own.
fn is_worth_relaying(cx: &Cx, note: &Note) -> bool {
    let (roster, author, generation) = (cx.roster, note.author(), note.generation());
    matches!(note.subject(), Subject::Envelope { .. })
        && (roster.is_usable_generation(generation) || !roster.contains(&generation))
        && (roster.machine(author).is_some_and(|it| it.role == Role::Analyst)
            || author == roster.recovery_id())
}

/// Earlier versions hang up on these messages.
fn can_relay(open: &Conn) -> bool {
    open.role == Some(Role::Gateway) && open.can_pull
}

impl Keys {
    /// The envelopes that should follow these records to a gateway. Ahead of them, they would hold up a removal.
    pub fn envelopes_to_relay(&mut self, cx: &mut Cx, conn: ConnId, records: &[Record]) -> Vec<Bytes> {
        let is_shared = |id| cx.roster.is_usable_generation(id) && records.iter().any(|it| it.id() == id);
        if !cx.conns.get(conn).is_some_and(can_relay)
            || !records.iter().any(|record| cx.roster.is_usable_generation(record.id()))
            || self.archives_in_step(cx) >= COPIES - 1
        {
            return Vec::new();
        }
        let envelopes = cx.store.envelopes().unwrap_or_default();
        let shared = envelopes.iter().filter(|envelope| is_shared(envelope.generation()));
        shared.map(|envelope| envelope.bytes().clone()).take(RELAYED_ENVELOPES).collect()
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
