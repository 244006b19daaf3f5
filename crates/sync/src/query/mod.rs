//! Asking archives. `answer` is their side, and `reads` has what a read needs to know whom to ask for what.
//!
//! An analyst cannot dial an archive that has no address. So another archive passes its queries on.
//! The analyst checks batches, capsules and bytes itself, and need not trust that one with them.

mod answer;
mod reads;

use std::collections::BTreeMap;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, MachineId};

pub use self::reads::{Reach, Unlisted};
use crate::cx::cx;
use crate::follower::unheard_archives;
use crate::limits::{PASSED_ON_QUERIES, QUERY_SILENCE, QUERY_TIMEOUT};
use crate::refusal::Handled;
use crate::statement::prefix;
use crate::wire::{Message, Query, Reply};
use crate::{Action, ConnId, Engine, Now, QueryId, Refusal};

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
    Audit(MachineId),
    Salvage,
    /// An analyst whose query we passed on, and its own number for that.
    Analyst(ConnId, u64),
}

impl Queries {
    fn on(&self, conn: ConnId) -> usize {
        self.0.values().filter(|open| open.conn == conn).count()
    }

    fn passed_on_for(&self, conn: ConnId) -> usize {
        self.0.values().filter(|open| matches!(open.asker, Asker::Analyst(asker, _) if asker == conn)).count()
    }
}

impl Engine {
    /// The archives to ask about a batch, or about anything, best first.
    pub fn sources(&mut self, now: Now, batch: Option<&BatchRef>) -> Vec<MachineId> {
        self.now = now;
        let turn = self.random_below(u64::MAX);
        let mut indirect = unheard_archives(cx!(self));
        indirect.retain(|&archive| batch.is_some() && self.go_between(archive).is_some());
        let greeted = self.conns.archives().filter(|(_, conn)| conn.their_heads.is_some());
        let lacks = |archive| batch.is_some_and(|batch| !self.follower.claims().covers(archive, batch));
        let mut ranked: Vec<_> = greeted
            .map(|(id, conn)| {
                let shuffled = prefix(conn.peer.as_bytes()) ^ turn;
                let rank =
                    (self.is_last_choice(conn), self.queries.on(id), conn.rtt.as_millis() / 50, shuffled);
                (lacks(conn.peer), false, rank, conn.peer)
            })
            .collect();
        ranked
            .extend(indirect.into_iter().map(|archive| (lacks(archive), true, Default::default(), archive)));
        ranked.sort_unstable();
        ranked.into_iter().map(|(.., archive)| archive).collect()
    }

    /// Asks an archive, through another if need be. [`Action::Reply`] always follows.
    pub fn ask(&mut self, now: Now, archive: MachineId, query: Query) -> QueryId {
        self.now = now;
        if let Some(conn) = self.conns.to_archive(archive) {
            return self.put_query(conn, Asker::Driver, query);
        }
        let Some(conn) = self.go_between(archive) else {
            let query = QueryId(self.next_number());
            self.out.act(Action::Reply { query, reply: None });
            return query;
        };
        let number = self.open_query(conn, Asker::Driver);
        self.send(conn, &Message::PassOn { number, archive, query });
        QueryId(number)
    }

    /// The best connection over which an analyst can have a query passed on to an archive.
    fn go_between(&mut self, archive: MachineId) -> Option<ConnId> {
        let hearers =
            self.follower.hearers_of(cx!(self), archive).into_iter().filter(|_| self.role == Role::Analyst);
        hearers.min_by_key(|&conn| (self.is_last_choice(&self.conns[conn]), self.queries.on(conn)))
    }

    pub(crate) fn put_query(&mut self, conn: ConnId, asker: Asker, query: Query) -> QueryId {
        let number = self.open_query(conn, asker);
        self.send(conn, &Message::Query { number, query });
        QueryId(number)
    }

    fn open_query(&mut self, conn: ConnId, asker: Asker) -> u64 {
        let number = self.next_number();
        self.queries.0.insert(number, Open { conn, asker, at: self.now });
        number
    }

    pub(crate) fn on_pass_on(
        &mut self,
        conn: ConnId,
        number: u64,
        archive: MachineId,
        query: Query,
    ) -> Handled {
        // The archive would hang up on us for a query that it refuses.
        if !answer::may_ask(Role::Archive, &query) {
            return Err(Refusal::TooMuch);
        }
        match self.conns.to_archive(archive).filter(|_| self.queries.passed_on_for(conn) < PASSED_ON_QUERIES)
        {
            Some(to) => drop(self.put_query(to, Asker::Analyst(conn, number), query)),
            None => self.send(conn, &Message::Reply { number, reply: Reply::Unreached }),
        }
        Ok(())
    }

    pub(crate) fn on_reply(&mut self, conn: ConnId, number: u64, reply: Reply) -> Handled {
        if self.queries.0.get(&number).is_some_and(|open| open.conn == conn) {
            self.end_query(number, Some(reply).filter(|reply| !matches!(reply, Reply::Unreached)));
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
            Some(Asker::Audit(archive)) => self.follower.on_audit_reply(cx!(self), archive, reply),
            Some(Asker::Salvage) => self.follower.on_salvage_reply(cx!(self), reply),
            Some(Asker::Analyst(conn, number)) => {
                self.send(conn, &Message::Reply { number, reply: reply.unwrap_or(Reply::Unreached) });
            }
            None => {}
        }
    }
}
