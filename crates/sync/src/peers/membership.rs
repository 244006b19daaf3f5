//! Exchanging roster records: the one thing that any two machines will do.

use std::collections::BTreeSet;

use blindmesh_roster::{Record, Roster, Standing};
use blindmesh_seal::{Heads, MeshId, RecordId, planted};
use bytes::Bytes;

use crate::cx::cx;
use crate::limits::{ALL_PENDING_RECORD_BYTES, FRAME_BYTES, PENDING_RECORD_BYTES};
use crate::refusal::Handled;
use crate::wire::{self, Message};
use crate::{ConnId, Engine, Event, Now, ROSTER_FILE, Refusal};

/// Leaves room in a frame for one more record of the largest size.
const RECORDS_FRAME_BYTES: usize = FRAME_BYTES / 4;
const KNOWN_RECORDS: usize = FRAME_BYTES / 64;

impl Engine {
    /// Adds records that this machine signed, or was handed by its operator. Returns how many were new.
    pub fn add_records(&mut self, now: Now, records: &[Bytes]) -> Result<usize, blindmesh_roster::Error> {
        self.now = now;
        self.merge(records, true)
    }

    pub(crate) fn load_roster(&mut self) {
        let saved = self.store.load_file(ROSTER_FILE).ok().flatten();
        let saved = saved.and_then(|bytes| Roster::from_bytes(self.roster.mesh(), &bytes).ok());
        if let Some(saved) = &saved {
            let records: Vec<_> =
                saved.beyond(std::iter::empty()).iter().map(|r| r.bytes().clone()).collect();
            if let Err(error) = self.roster.merge(&records, true) {
                tracing::warn!(%error, "part of the saved roster is not valid");
            }
        }
        if saved.is_none_or(|saved| saved.heads() != self.roster.heads()) {
            self.save_roster();
        }
        self.list_dialable_archives();
    }

    /// A node whose disk is full still obeys the roster. Should it restart, it catches up before it acts.
    fn save_roster(&mut self) {
        if let Err(error) = self.store.save_file(ROSTER_FILE, &self.roster.to_bytes()) {
            tracing::error!(%error, "the roster could not be saved");
        }
    }

    pub(crate) fn on_hello(&mut self, conn: ConnId, version: u32, mesh: MeshId, heads: Heads) -> Handled {
        if version != wire::VERSION {
            return Err(Refusal::Version);
        }
        if mesh != self.roster.mesh() {
            return Err(Refusal::OtherMesh);
        }
        self.note_heads(conn, heads);
        self.notes_on_connect(conn);
        if self.conns[conn].is_archive() {
            // Last, so that its answer shows that all the above has arrived.
            self.follower.ping(cx!(self), conn);
        }
        Ok(())
    }

    pub(crate) fn on_records(&mut self, conn: ConnId, records: Vec<Bytes>, heads: Option<Heads>) -> Handled {
        if planted::active("ignore-records") {
            return Ok(());
        }
        let from_member = self.roster.member(self.conns[conn].peer).is_some();
        let (pending, bytes) = &mut self.conns[conn].pending_records;
        *bytes += records.iter().map(|record| record.len() + size_of::<Bytes>()).sum::<usize>();
        pending.extend(records);
        if *bytes > PENDING_RECORD_BYTES {
            return Err(Refusal::TooMuch);
        }
        // An outsider's records are judged together, by the author of the last.
        if !from_member && heads.is_none() {
            self.bound_pending_records();
            return Ok(());
        }
        let (records, _) = std::mem::take(&mut self.conns[conn].pending_records);
        if let Some(heads) = &heads {
            // So that the merge does not send the peer its own records back.
            self.conns[conn].their_heads = Some(heads.clone());
        }
        match self.merge(&records, from_member) {
            Err(_) if from_member => return Err(Refusal::BadRecord),
            // It stays connected, to hear why it is out.
            Err(_) => self.count_refusal(self.conns[conn].peer, Refusal::BadRecord),
            Ok(_) => {}
        }
        if let Some(heads) = heads.filter(|_| self.conns.get(conn).is_some()) {
            self.note_heads(conn, heads);
        }
        Ok(())
    }

    fn bound_pending_records(&mut self) {
        let held = || self.conns.iter().map(|(id, conn)| (conn.pending_records.1, id));
        if held().map(|(bytes, _)| bytes).sum::<usize>() > ALL_PENDING_RECORD_BYTES
            && let Some((_, greediest)) = held().max()
        {
            self.refuse(greediest, Refusal::TooMuch);
        }
    }

    pub(crate) fn on_known_records(&mut self, conn: ConnId, ids: Vec<RecordId>) -> Handled {
        // It takes a few bytes, and its answer can be the whole roster.
        if std::mem::replace(&mut self.conns[conn].has_listed_records, true) {
            return Err(Refusal::Unexpected);
        }
        // If one end is out in the other's eyes, our records may not let the peer place our heads, and
        // it could then never tell what we lack. This goes first, since those records may make it hang up.
        let open = &self.conns[conn];
        if open.dialled && open.their_heads.as_ref().is_some_and(|heads| !self.roster.knows(heads)) {
            self.send_known_records(conn);
        }
        self.send_records_beyond(conn, ids);
        Ok(())
    }

    fn send_known_records(&mut self, conn: ConnId) {
        let ids = self.roster.ids().take(KNOWN_RECORDS).collect();
        self.send(conn, &Message::KnownRecords(ids));
    }

    fn note_heads(&mut self, conn: ConnId, heads: Heads) {
        let open = &mut self.conns[conn];
        let is_first = open.their_heads.replace(heads.clone()).is_none();
        let (peer, dialled) = (open.peer, open.dialled);
        if self.roster.knows(&heads) {
            self.share_roster(conn);
        } else if is_first && !dialled {
            // The end that was dialled asks first. The dialler is usually just behind, and on a radio.
            self.send_known_records(conn);
        }
        self.sightings.sight(cx!(self), peer, heads.clone());
        self.count_towards_quorum(peer, heads);
    }

    /// Sends the peer what it lacks, if we can tell what that is.
    fn share_roster(&mut self, conn: ConnId) {
        let open = &self.conns[conn];
        let Some(theirs) = open.their_heads.as_ref().filter(|heads| self.roster.knows(heads)) else { return };
        if open.shared_heads != *self.roster.heads() {
            self.send_records_beyond(conn, theirs.iter().collect());
        }
    }

    fn send_records_beyond(&mut self, conn: ConnId, known: Vec<RecordId>) {
        if planted::active("hide-records") {
            return;
        }
        let heads = self.roster.heads().clone();
        let open = &self.conns[conn];
        // An outsider was not sent all that lies behind the heads that we shared.
        let shared = open.shared_heads.iter().filter(|_| open.role.is_some());
        let mut records = self.roster.beyond(known.into_iter().chain(shared));
        match self.roster.standing(open.peer) {
            Standing::Member => {}
            Standing::Stranger => return,
            Standing::Void | Standing::Removed => {
                let allowed: BTreeSet<_> = self.roster.proof_for(open.peer).iter().map(Record::id).collect();
                records.retain(|record| allowed.contains(&record.id()));
            }
        }
        self.conns[conn].shared_heads = heads.clone();
        if !records.is_empty() || self.conns[conn].our_heads != heads {
            self.conns[conn].our_heads = heads.clone();
            self.send_envelopes_ahead(conn, &records);
            self.send_records(conn, &records, heads);
        }
    }

    fn send_records(&mut self, conn: ConnId, records: &[Record], heads: Heads) {
        let (mut lot, mut lot_bytes) = (Vec::new(), 0);
        for record in records {
            if lot_bytes > RECORDS_FRAME_BYTES {
                self.send(conn, &Message::Records { records: std::mem::take(&mut lot), heads: None });
                lot_bytes = 0;
            }
            lot_bytes += record.bytes().len();
            lot.push(record.bytes().clone());
        }
        self.send(conn, &Message::Records { records: lot, heads: Some(heads) });
    }

    pub(crate) fn merge(
        &mut self,
        records: &[Bytes],
        from_member: bool,
    ) -> Result<usize, blindmesh_roster::Error> {
        let before = self.roster.heads().clone();
        let merged = self.roster.merge(records, from_member);
        if *self.roster.heads() != before {
            self.on_roster_changed();
        }
        merged
    }

    fn on_roster_changed(&mut self) {
        self.save_roster();
        self.follower.on_roster_changed(cx!(self));
        self.list_dialable_archives();
        self.redial_returned_archives();
        self.publisher.on_roster_changed(cx!(self));
        // If it hangs up on a page that must not leave, nothing below may flush that connection first.
        self.route_news();
        for conn in self.conns.ids() {
            self.spread_roster_on(conn);
        }
        self.recount_quorum();
        self.notes_on_roster_changed();
        self.emit(Event::RosterChanged);
        self.wake_by(self.now);
    }

    fn spread_roster_on(&mut self, conn: ConnId) {
        if self.conns.get(conn).is_none() {
            return;
        }
        self.share_roster(conn);
        let open = &self.conns[conn];
        if self.role_of(open.peer) != open.role {
            // If both are members now, the dialler comes straight back, and starts afresh as one.
            self.close(conn, true);
        } else if open.is_archive() {
            // News must not sit in a connection that died silently.
            self.follower.ping(cx!(self), conn);
        }
    }
}
