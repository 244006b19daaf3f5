//! Trading roster records on each connection.
//!
//! Each end declares its heads. Whoever knows the other's sends all that lies beyond them. If neither
//! does, they first list the records that they have.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::once;

use blindmesh_roster::{Deed, Record, Roster, Standing};
use blindmesh_seal::{Heads, RecordId};
use bytes::Bytes;

use crate::cx::Cx;
use crate::limits::{ALL_PENDING_RECORD_BYTES, FRAME_BYTES, PENDING_RECORD_BYTES};
use crate::news::News;
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Refusal};

/// Leaves room in a frame for one more record of the largest size.
const RECORDS_FRAME_BYTES: usize = FRAME_BYTES / 4;
const KNOWN_RECORDS: usize = FRAME_BYTES / 64;

#[derive(Default)]
pub(super) struct Exchanges(BTreeMap<ConnId, Exchange>);

struct Exchange {
    their_heads: Heads,
    /// How many records we had when we last made sure that the peer had them all. Heads would not do,
    /// since a flood can keep a new record out of them.
    shared: usize,
    has_listed_records: bool,
    /// Records that await the rest of their group, and the memory that they take.
    pending: Vec<Bytes>,
    pending_bytes: usize,
}

/// Records for a peer, and the heads that we declare with them.
#[derive(Debug)]
pub(crate) struct Share {
    pub conn: ConnId,
    pub records: Vec<Record>,
    pub heads: Heads,
}

impl Exchanges {
    pub fn on_hello(&mut self, cx: &mut Cx, conn: ConnId, their_heads: Heads) {
        let is_known = cx.roster.knows(&their_heads);
        let exchange = Exchange {
            their_heads,
            shared: 0,
            has_listed_records: false,
            pending: Vec::new(),
            pending_bytes: 0,
        };
        self.0.insert(conn, exchange);
        if is_known {
            self.share(cx, conn);
        } else if cx.conns.get(conn).is_some_and(|open| !open.dialled) {
            // The end that was dialled asks first. The dialler is usually just behind, and on a radio.
            list_records(cx, conn);
        }
    }

    /// Returns the roster with these records in it, if any were new. `heads` end a group.
    pub fn on_records(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        records: Vec<Bytes>,
        heads: Option<&Heads>,
    ) -> Result<Option<Roster>, Refusal> {
        let Some((open, exchange)) = cx.conns.get(conn).zip(self.0.get_mut(&conn)) else { return Ok(None) };
        exchange.pending_bytes +=
            records.iter().map(|record| record.len() + size_of::<Bytes>()).sum::<usize>();
        exchange.pending.extend(records);
        if exchange.pending_bytes > PENDING_RECORD_BYTES {
            return Err(Refusal::TooMuch);
        }

        let (mut roster, from_member) = (cx.roster.clone(), cx.roster.member(open.peer).is_some());
        // An outsider's records are judged together, by the author of the last.
        let is_judged = from_member || heads.is_some();
        if is_judged {
            match roster.merge(&exchange.pending, from_member) {
                Ok(_) => {}
                Err(_) if from_member => return Err(Refusal::BadRecord),
                // It stays connected, to hear why it is out.
                Err(_) => cx.count_refusal(open.peer, Refusal::BadRecord),
            }
        }
        // A full roster passes records over, unless a restatement later in their group has seen them.
        if heads.is_some() || is_judged && !roster.is_full() {
            (exchange.pending, exchange.pending_bytes) = (Vec::new(), 0);
        }
        if let Some(heads) = heads {
            exchange.their_heads = heads.clone();
        }
        self.bound_pending(cx);
        Ok((roster.record_count() > cx.roster.record_count()).then_some(roster))
    }

    fn bound_pending(&self, cx: &mut Cx) {
        let pending = || self.0.iter().map(|(&conn, exchange)| (exchange.pending_bytes, conn));
        if pending().map(|(bytes, _)| bytes).sum::<usize>() > ALL_PENDING_RECORD_BYTES
            && let Some((_, greediest)) = pending().max()
        {
            cx.refuse(greediest, Refusal::TooMuch);
        }
    }

    pub fn on_known_records(&mut self, cx: &mut Cx, conn: ConnId, ids: Vec<RecordId>) -> Handled {
        let Some((open, exchange)) = cx.conns.get(conn).zip(self.0.get_mut(&conn)) else { return Ok(()) };
        // It takes a few bytes, and its answer can be the whole roster.
        if exchange.has_listed_records {
            return Err(Refusal::Unexpected);
        }
        exchange.has_listed_records = true;
        // If one end is out in the other's eyes, our records may not let the peer place our heads, and
        // it could then never tell what we lack. This goes first, since those records may make it hang up.
        if open.dialled && !cx.roster.knows(&exchange.their_heads) {
            list_records(cx, conn);
        }
        exchange.share_beyond(cx, conn, ids);
        Ok(())
    }

    /// Sends the peer what it lacks, if we can tell what that is.
    pub fn share(&mut self, cx: &mut Cx, conn: ConnId) {
        if let Some(exchange) = self.0.get_mut(&conn)
            && exchange.shared < cx.roster.record_count()
            && cx.roster.knows(&exchange.their_heads)
        {
            exchange.share_beyond(cx, conn, exchange.their_heads.iter().collect());
        }
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }
}

impl Exchange {
    fn share_beyond(&mut self, cx: &mut Cx, conn: ConnId, known: Vec<RecordId>) {
        let Some(open) = cx.conns.get(conn) else { return };
        // An outsider was not sent all that we had.
        let shared = if open.role.is_some() { self.shared } else { 0 };
        let mut records = cx.roster.beyond_first(shared, known.into_iter());
        match cx.roster.standing(open.peer) {
            Standing::Member => {}
            Standing::Stranger => return,
            Standing::Void | Standing::Removed => {
                let allowed: BTreeSet<_> = cx.roster.proof_for(open.peer).iter().map(Record::id).collect();
                records.retain(|record| allowed.contains(&record.id()));
            }
        }
        self.shared = cx.roster.record_count();
        if !records.is_empty() || open.our_heads != *cx.roster.heads() {
            cx.tell(News::Share(Share { conn, records, heads: cx.roster.heads().clone() }));
        }
    }
}

fn list_records(cx: &mut Cx, conn: ConnId) {
    cx.send(conn, &Message::KnownRecords(cx.roster.ids().take(KNOWN_RECORDS).collect()));
}

impl Share {
    /// Queues each restatement with its past as one group, and then the rest. A peer that takes us to be out holds a
    /// whole group in memory, and a restatement makes room for more than it would hold.
    pub fn send(mut self, cx: &mut Cx) {
        let restatements = self.records.iter().filter(|record| matches!(record.deed(), Deed::Restate { .. }));
        for restatement in Vec::from_iter(restatements.map(Record::id)) {
            let unseen: BTreeSet<_> = cx.roster.beyond(once(restatement)).iter().map(Record::id).collect();
            let group = self.records.extract_if(.., |record| !unseen.contains(&record.id())).collect();
            send_group(cx, self.conn, group, self.heads.clone());
        }
        send_group(cx, self.conn, self.records, self.heads);
    }
}

/// Queues as many frames as it takes.
fn send_group(cx: &mut Cx, conn: ConnId, group: Vec<Record>, heads: Heads) {
    let (mut records, mut bytes) = (Vec::new(), 0);
    for record in group {
        if bytes > RECORDS_FRAME_BYTES {
            cx.send(conn, &Message::Records { records: std::mem::take(&mut records), heads: None });
            bytes = 0;
        }
        bytes += record.bytes().len();
        records.push(record.bytes().clone());
    }
    cx.send(conn, &Message::Records { records, heads: Some(heads) });
}
