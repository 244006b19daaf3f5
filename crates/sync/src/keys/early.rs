//! A generation's envelopes travel ahead of its record.
//!
//! Gateways seal to a generation as soon as they have its record. Were the laptop that minted it lost,
//! or the first archive that it told, with the envelopes unsent, only the recovery phrase could open what they sealed.

use std::collections::BTreeSet;

use blindmesh_roster::{Record, Role};
use blindmesh_seal::{Note, Subject};
use bytes::Bytes;

use crate::ConnId;
use crate::cx::Cx;
use crate::keys::Keys;
use crate::limits::{EARLY_ENVELOPE_BYTES, NOTES_PER_MESSAGE};
use crate::peers::Conn;

impl Keys {
    /// These records are about to be sent.
    pub fn send_envelopes_ahead(&mut self, cx: &mut Cx, conn: ConnId, records: &[Record]) {
        // Peers are sent a record before we hear that our roster has it.
        self.take_early_envelopes(cx);
        if cx.role == Role::Archive
            && cx.conns.get(conn).is_some_and(|open| open.role.is_some_and(Role::reads))
        {
            // An analyst would pull them, but may be gone by then. A guest never would.
            let envelopes = self.unspread_envelopes(cx, records);
            self.push_notes(cx, &[conn], &envelopes);
        } else if cx.conns.get(conn).is_some_and(Conn::is_archive) {
            let ids: BTreeSet<_> = records.iter().map(Record::id).collect();
            let mut envelopes = self.envelopes_at_hand(cx);
            envelopes.retain(|envelope| ids.contains(&envelope.generation()));
            // No more than that is held for us, and a flood of them would overflow the connection. The rest are pulled.
            envelopes.sort_by_key(|envelope| !cx.roster.is_usable_generation(envelope.generation()));
            let mut bytes = 0;
            envelopes.retain(|envelope| {
                bytes += envelope.bytes().len();
                bytes <= EARLY_ENVELOPE_BYTES
            });
            self.push_notes(cx, &[conn], &envelopes);
        }
    }

    /// Keeps, unchecked and in memory, the envelopes that our roster cannot judge yet.
    pub(super) fn keep_early_envelopes(&mut self, cx: &mut Cx, conn: ConnId, notes: Vec<Bytes>) {
        // One that is malformed is refused where they are sifted.
        let notes = notes.into_iter().filter_map(|bytes| Note::parse_trusted(cx.roster.mesh(), bytes).ok());
        let early = notes.filter(|note| {
            matches!(note.subject(), Subject::Envelope { .. }) && !cx.roster.knows(&note.heads())
        });
        let waiting = self.early.entry(conn).or_default();
        waiting.extend(early);
        let mut bytes: usize = waiting.iter().map(|note| note.bytes().len()).sum();
        while bytes > EARLY_ENVELOPE_BYTES
            && let Some(last) = waiting.pop()
        {
            bytes -= last.bytes().len();
        }
    }

    pub(super) fn take_early_envelopes(&mut self, cx: &mut Cx) {
        let waiting = self.early.values_mut();
        let due = waiting.flat_map(|waiting| waiting.extract_if(.., |note| cx.roster.knows(&note.heads())));
        let due: Vec<_> = due.map(|note| note.bytes().clone()).collect();
        for lot in due.chunks(NOTES_PER_MESSAGE) {
            // Whatever is lost with a bad one is pulled later, if its sender is still there.
            _ = self.take_live_notes(cx, lot.to_vec());
        }
    }
}
