//! Trading roster records on each connection.
//!
//! Each end declares its heads. Whoever knows the other's sends all that lies beyond them. If neither
//! does, they first list the records that they have.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::empty;
use std::time::Duration;

use blindmesh_roster::{Record, Role, Roster, Standing};
use blindmesh_seal::{Heads, MachineId, RecordId};
use bytes::Bytes;

use super::awaited::{AwaitedRemovals, ahead_of};
use super::outgoing::{Outgoing, bytes_of};
use crate::cx::Cx;
use crate::limits::{ALL_PENDING_RECORD_BYTES, FRAME_BYTES, PENDING_RECORD_BYTES};
use crate::news::News;
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Refusal};

/// Records that are smaller than this in all cross any radio within one call, and need nothing sent ahead.
const QUICK_BYTES: usize = 32 << 10;
const PASSING_ON_A_FLOOD: Duration = Duration::from_secs(60);
const KNOWN_RECORDS: usize = FRAME_BYTES / 64;

#[derive(Default)]
pub(super) struct Exchanges(BTreeMap<ConnId, Exchange>);

struct Exchange {
    their_heads: Heads,
    /// Those in our `Hello`.
    our_first_heads: Heads,
    /// How many records we had when we last made sure that the peer had them all. Heads would not do,
    /// since a flood can keep a new record out of them.
    shared: usize,
    /// The records that we have taken from a group that has not ended. Its heads do not show yet that it has them.
    taken: Vec<RecordId>,
    has_listed_records: bool,
    /// Records that await the rest of their group, and the memory that they take.
    pending: Vec<Bytes>,
    pending_bytes: usize,
    outgoing: Outgoing,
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
        let Some(open) = cx.conns.get(conn) else { return };
        let base = (open.role == Some(Role::Gateway)).then(|| their_heads.clone());
        let exchange = Exchange {
            their_heads,
            our_first_heads: open.our_heads.clone(),
            shared: 0,
            taken: Vec::new(),
            has_listed_records: false,
            pending: Vec::new(),
            pending_bytes: 0,
            outgoing: Outgoing::new(cx.role == Role::Gateway, base),
        };
        let exchange = self.0.entry(conn).insert_entry(exchange).into_mut();
        if cx.roster.knows(&exchange.their_heads) {
            return self.share(cx, conn);
        }
        // Finding out what it lacks may itself take long.
        exchange.send_ahead(cx, conn, &cx.roster.beyond(exchange.their_heads.iter()));
        if !open.dialled {
            // The end that was dialled asks first. The dialler is usually just behind, and on a radio.
            list_records(cx, conn);
        }
    }

    /// Makes whole the records that were shortened for us. Any that cannot be are refused later, as all junk is.
    pub fn lengthen(&self, roster: &Roster, conn: ConnId, records: &mut [Bytes]) {
        self.0.get(&conn).inspect(|exchange| _ = roster.lengthen(&exchange.our_first_heads, records));
    }

    /// Returns the roster with these records in it, if any were new. `heads` end a group.
    pub fn on_records(
        &mut self,
        cx: &mut Cx,
        conn: ConnId,
        records: Vec<Bytes>,
        heads: Option<&Heads>,
        awaited: &AwaitedRemovals,
    ) -> Result<Option<Roster>, Refusal> {
        let Some((open, exchange)) = cx.conns.get(conn).zip(self.0.get_mut(&conn)) else { return Ok(None) };
        exchange.pending_bytes +=
            records.iter().map(|record| record.len() + size_of::<Bytes>()).sum::<usize>();
        exchange.pending.extend(records);
        let (mut roster, from_member) = (cx.roster.clone(), cx.roster.member(open.peer).is_some());
        let is_too_much = exchange.pending_bytes > PENDING_RECORD_BYTES;
        if is_too_much && !from_member {
            return Err(Refusal::TooMuch);
        }
        // An outsider's records are judged together, by the author of the last.
        let is_judged = from_member || heads.is_some();
        if is_judged {
            match roster.merge_awaiting(&exchange.pending, from_member, &awaited.ids()) {
                Ok(_) => {}
                Err(_) if from_member => return Err(Refusal::BadRecord),
                // It stays connected, to hear why it is out.
                Err(_) => {
                    cx.count_refusal(open.peer, Refusal::BadRecord);
                    exchange.tell_of_lapsed_sponsor(cx, conn, open.peer);
                }
            }
        }
        // A full roster passes records over, unless a restatement later in their group has seen them.
        if heads.is_some() || is_too_much || is_judged && !roster.is_full() {
            (exchange.pending, exchange.pending_bytes) = (Vec::new(), 0);
        }
        if let Some(heads) = heads {
            exchange.their_heads = heads.clone();
            exchange.taken.clear();
        } else {
            exchange
                .taken
                .extend(roster.beyond_first(cx.roster.record_count(), empty()).iter().map(Record::id));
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

    pub fn send(&mut self, cx: &mut Cx, Share { conn, records, heads }: Share, envelopes: Vec<Bytes>) {
        if let Some(exchange) = self.0.get_mut(&conn) {
            exchange.outgoing.add(cx, records, heads, envelopes);
            exchange.outgoing.send(cx, conn);
        }
    }

    pub fn on_sent(&mut self, cx: &mut Cx, conn: ConnId) {
        self.0.get_mut(&conn).into_iter().for_each(|exchange| exchange.outgoing.send(cx, conn));
    }

    /// A gateway that needs records must be able to ask for them. So it passes on no junk while it awaits a removal,
    /// nor ever to a witness. If it is full, it does so only to its own archive, and only if that is soon done.
    pub fn hold_long_groups(&mut self, cx: &mut Cx, is_awaiting: bool) {
        let is_gateway = cx.role == Role::Gateway;
        let (is_awaiting, is_full) = (is_gateway && is_awaiting, is_gateway && cx.roster.is_full());
        for (&conn, exchange) in &mut self.0 {
            let Some(open) = cx.conns.get(conn) else { continue };
            let is_early = open.is_archive() && cx.now < open.opened_at + PASSING_ON_A_FLOOD;
            exchange.outgoing.hold_long_groups(is_awaiting || open.is_witness || is_full && !is_early);
            exchange.outgoing.send(cx, conn);
        }
    }

    /// The peer has the restatement that it was pulling.
    pub fn on_pulled(&mut self, cx: &mut Cx, conn: ConnId) {
        self.0.get_mut(&conn).into_iter().for_each(|exchange| exchange.outgoing.on_pulled());
        self.on_sent(cx, conn);
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }
}

impl Exchange {
    fn share_beyond(&mut self, cx: &mut Cx, conn: ConnId, known: Vec<RecordId>) {
        let Some(open) = cx.conns.get(conn) else { return };
        // An outsider was not sent all that we had, so it starts afresh.
        if open.role.is_none() {
            self.outgoing.drop_records();
        }
        let shared = if open.role.is_some() { self.shared } else { 0 };
        let mut records = cx.roster.beyond_first(shared, known.into_iter().chain(self.taken.iter().copied()));
        match cx.roster.standing(open.peer) {
            Standing::Member => {}
            Standing::Stranger => return,
            Standing::Void | Standing::Removed => {
                let allowed: BTreeSet<_> = cx.roster.proof_for(open.peer).iter().map(Record::id).collect();
                records.retain(|record| allowed.contains(&record.id()));
            }
        }
        self.shared = cx.roster.record_count();
        if !self.outgoing.is_empty() || bytes_of(&records) >= QUICK_BYTES {
            self.send_ahead(cx, conn, &records);
        }
        if !records.is_empty() || open.our_heads != *cx.roster.heads() {
            cx.tell(News::Share(Share { conn, records, heads: cx.roster.heads().clone() }));
        }
    }

    fn send_ahead(&mut self, cx: &mut Cx, conn: ConnId, lacking: &[Record]) {
        let Some(open) = cx.conns.get(conn) else { return };
        self.outgoing.add_ahead(ahead_of(cx.roster, lacking, open, &self.their_heads));
        self.outgoing.send(cx, conn);
    }

    /// A stranger may have been admitted in good faith, by a laptop that was removed before it had told anybody.
    /// It is then shown what that laptop would be, and so learns that its admission is void.
    fn tell_of_lapsed_sponsor(&mut self, cx: &mut Cx, conn: ConnId, peer: MachineId) {
        if cx.roster.standing(peer) == Standing::Stranger
            && self.shared == 0
            && let Some((sponsor, name)) = cx.roster.lapsed_sponsor(&self.pending, peer)
        {
            self.shared = cx.roster.record_count();
            let (records, heads) = (cx.roster.proof_for(sponsor), cx.roster.heads().clone());
            cx.tell(News::Share(Share { conn, records, heads }));
            cx.tell(News::Caller(peer, name));
        }
    }
}

fn list_records(cx: &mut Cx, conn: ConnId) {
    cx.send(conn, &Message::KnownRecords(cx.roster.ids().take(KNOWN_RECORDS).collect()));
}
