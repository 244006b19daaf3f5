//! Pulling the past of a restatement, a frame at a time.
//!
//! What has come is kept, whatever becomes of the connection, and a gateway keeps it on its disk. So a restatement
//! arrives behind any amount of junk, over any radio, from a machine that we take to be out, and into a full roster.

use std::collections::BTreeMap;

use blindmesh_roster::{Arrivals, Role, Roster};
use blindmesh_seal::RecordId;
use bytes::Bytes;

use super::outgoing::next_frame;
use crate::cx::Cx;
use crate::news::News;
use crate::refusal::Handled;
use crate::wire::Message;
use crate::{ConnId, Refusal};

const FILE: &str = "restated-past";
/// The most records that one request names. Their past comes unnamed.
const WANTED: usize = 512;

#[derive(Default)]
pub(super) struct Pulls {
    arrivals: Arrivals,
    by_conn: BTreeMap<ConnId, Pull>,
}

struct Pull {
    restatement: RecordId,
    is_asking: bool,
}

impl Pulls {
    pub fn load(cx: &mut Cx) -> Self {
        let file = cx.store.load_file(FILE).ok().flatten().unwrap_or_default();
        let mut pulls = Self { arrivals: Arrivals::from_bytes(cx.roster, &file), by_conn: BTreeMap::new() };
        pulls.on_roster_grew(cx);
        pulls
    }

    pub fn on_restatement(&mut self, cx: &mut Cx, conn: ConnId, record: &[u8]) -> Handled {
        let restatement = self.arrivals.begin(cx.roster, record).or(Err(Refusal::BadRecord))?;
        self.by_conn.insert(conn, Pull { restatement, is_asking: false });
        self.advance(cx);
        Ok(())
    }

    pub fn is_asking(&self, conn: ConnId) -> bool {
        self.by_conn.get(&conn).is_some_and(|pull| pull.is_asking)
    }

    pub fn on_past(&mut self, cx: &mut Cx, conn: ConnId, records: &[Bytes]) -> Handled {
        let pull = self.by_conn.get_mut(&conn).filter(|pull| pull.is_asking).ok_or(Refusal::Unexpected)?;
        pull.is_asking = false;
        if records.is_empty() {
            return Err(Refusal::Withholding);
        }
        if self.arrivals.add(cx.roster, pull.restatement, records).or(Err(Refusal::BadRecord))? {
            self.save(cx);
        }
        self.advance(cx);
        Ok(())
    }

    pub fn on_roster_grew(&mut self, cx: &mut Cx) {
        if self.arrivals.forget_known(cx.roster) {
            self.save(cx);
        }
        self.advance(cx);
    }

    pub fn forget(&mut self, conn: ConnId) {
        self.by_conn.remove(&conn);
    }

    /// Asks for more on each connection that has answered, and takes a restatement that is complete.
    pub fn advance(&mut self, cx: &mut Cx) {
        let idle = self.by_conn.iter().filter(|(_, pull)| !pull.is_asking);
        for (conn, restatement) in Vec::from_iter(idle.map(|(&conn, pull)| (conn, pull.restatement))) {
            let wanted = self.arrivals.wanted(cx.roster, restatement);
            if cx.roster.contains(&restatement) {
                self.by_conn.remove(&conn);
                cx.send(conn, &Message::WantPast(Vec::new()));
            } else if wanted.is_empty() {
                return self.take(cx, conn, self.arrivals.complete(cx.roster, restatement).ok());
            } else if !self.has_better_conn(cx, conn) {
                self.by_conn.insert(conn, Pull { restatement, is_asking: true });
                cx.send(conn, &Message::WantPast(wanted.into_iter().take(WANTED).collect()));
            }
        }
    }

    fn take(&mut self, cx: &mut Cx, conn: ConnId, grown: Option<Roster>) {
        match grown {
            Some(roster) => cx.tell(News::RosterGrew(roster)),
            None => cx.refuse(conn, Refusal::BadRecord),
        }
    }

    /// Two connections to one archive would carry each record twice. A call on a witness is preferred, and then the oldest.
    fn has_better_conn(&self, cx: &Cx, conn: ConnId) -> bool {
        cx.conns.get(conn).is_some_and(|open| {
            let mut pulling = cx.conns.of_peer(open.peer).filter(|(id, _)| self.by_conn.contains_key(id));
            pulling.any(|(id, other)| (!other.is_witness, id) < (!open.is_witness, conn))
        })
    }

    /// A gateway may run only for a short sync. The others have time to begin again.
    fn save(&self, cx: &mut Cx) {
        if cx.role == Role::Gateway {
            cx.store.save_file_soon(FILE, self.arrivals.to_bytes());
            cx.commit_now();
        }
    }
}

/// Answers a `WantPast`. Whoever was ever admitted may have what a restatement had seen.
pub(super) fn send_past(cx: &mut Cx, conn: ConnId, wanted: &[RecordId]) -> Handled {
    let Some(open) = cx.conns.get(conn) else { return Ok(()) };
    if wanted.len() > WANTED || cx.roster.machine(open.peer).is_none() {
        return Err(Refusal::Unexpected);
    }
    let frame =
        next_frame(&mut cx.roster.restated_past(wanted, &open.their_heads.clone().unwrap_or_default()));
    cx.send(conn, &Message::Past(frame.iter().map(|record| record.bytes().clone()).collect()));
    Ok(())
}
