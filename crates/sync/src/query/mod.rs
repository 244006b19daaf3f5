//! Asking archives. `answer` is their side.

mod answer;

use std::collections::BTreeMap;

use blindmesh_seal::{BatchRef, MachineId};

use crate::cx::cx;
use crate::limits::{QUERY_SILENCE, QUERY_TIMEOUT};
use crate::refusal::Handled;
use crate::statement::prefix;
use crate::wire::{Message, Query, Reply};
use crate::{Action, ConnId, Engine, Now, QueryId};

/// Our queries that await a reply.
#[derive(Default)]
pub(crate) struct Queries(BTreeMap<u64, Open>);

struct Open {
    conn: ConnId,
    asker: Asker,
    at: Now,
}

/// Who gets the reply.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Asker {
    Driver,
    Adoption,
    Audit(MachineId),
    Salvage,
}

impl Engine {
    /// The connected archives to ask about a batch, or about anything, best first.
    pub fn sources(&mut self, now: Now, batch: Option<&BatchRef>) -> Vec<MachineId> {
        self.now = now;
        let turn = self.random_below(u64::MAX);
        let greeted = self.conns.archives().filter(|(_, conn)| conn.their_heads.is_some());
        let mut ranked: Vec<_> = greeted
            .map(|(id, conn)| {
                let lacks = batch.is_some_and(|batch| !self.follower.claims().covers(conn.peer, batch));
                let load = self.queries.0.values().filter(|open| open.conn == id).count();
                let shuffled = prefix(conn.peer.as_bytes()) ^ turn;
                ((lacks, self.is_last_choice(conn), load, conn.rtt.as_millis() / 50, shuffled), conn.peer)
            })
            .collect();
        ranked.sort_unstable();
        ranked.into_iter().map(|(_, archive)| archive).collect()
    }

    /// Asks an archive. [`Action::Reply`] always follows.
    pub fn ask(&mut self, now: Now, archive: MachineId, query: Query) -> QueryId {
        self.now = now;
        let Some(conn) = self.conns.to_archive(archive) else {
            let query = QueryId(self.next_number());
            self.out.act(Action::Reply { query, reply: None });
            return query;
        };
        self.put_query(conn, Asker::Driver, query)
    }

    pub(crate) fn put_query(&mut self, conn: ConnId, asker: Asker, query: Query) -> QueryId {
        let number = self.next_number();
        self.queries.0.insert(number, Open { conn, asker, at: self.now });
        self.send(conn, &Message::Query { number, query });
        QueryId(number)
    }

    pub(crate) fn on_reply(&mut self, conn: ConnId, number: u64, reply: Reply) -> Handled {
        if self.queries.0.get(&number).is_some_and(|open| open.conn == conn) {
            self.end_query(number, Some(reply));
        }
        Ok(())
    }

    pub(crate) fn fail_queries_on(&mut self, conn: ConnId) {
        let failed: Vec<_> =
            self.queries.0.iter().filter(|(_, open)| open.conn == conn).map(|(&number, _)| number).collect();
        failed.into_iter().for_each(|number| self.end_query(number, None));
    }

    pub(crate) fn expire_queries(&mut self) {
        let is_late = |open: &Open| {
            let Some(conn) = self.conns.get(open.conn) else { return true };
            let is_silent = self.now > open.at.max(conn.heard_at) + QUERY_SILENCE + 3 * conn.rtt;
            is_silent || self.now > open.at + QUERY_TIMEOUT
        };
        let late: Vec<_> = self
            .queries
            .0
            .iter()
            .filter(|(_, open)| is_late(open))
            .map(|(&n, open)| (n, open.conn))
            .collect();
        for (number, conn) in late {
            cx!(self).shun(conn);
            self.end_query(number, None);
        }
    }

    fn end_query(&mut self, number: u64, reply: Option<Reply>) {
        match self.queries.0.remove(&number).map(|open| open.asker) {
            Some(Asker::Driver) => self.out.act(Action::Reply { query: QueryId(number), reply }),
            Some(Asker::Adoption) => self.on_adoption_reply(reply),
            Some(Asker::Audit(archive)) => self.follower.on_audit_reply(cx!(self), archive, reply),
            Some(Asker::Salvage) => self.follower.on_salvage_reply(cx!(self), reply),
            None => {}
        }
    }
}
