//! Asking archives, and answering.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_roster::Role;
use blindmesh_seal::{BatchRef, CapsuleId, MachineId, ObjectId, planted};
use blindmesh_store::{Error, Shelf};
use bytes::Bytes;

use crate::limits::{QUERY_CAPSULES, QUERY_RANGE_BYTES, QUERY_SILENCE, QUERY_TIMEOUT, REPLY_BYTES};
use crate::refusal::Handled;
use crate::wire::{Message, Query, Reply};
use crate::{Action, ConnId, Engine, Now, QueryId, Refusal};

/// A reply with a producer's own batches crosses its radio, so it is kept short.
const PUBLISHED_BYTES: usize = 64 << 10;

/// Our queries that await a reply.
#[derive(Default)]
pub(crate) struct Queries(BTreeMap<u64, Open>);

struct Open {
    conn: ConnId,
    asker: Asker,
    at: Now,
}

/// Who gets the reply.
#[derive(Clone, Copy)]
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
                let lacks = batch.is_some_and(|batch| !self.claims.covers(conn.peer, batch));
                let is_doubtful = now < conn.shunned_until || !self.claims.counts(conn.peer);
                let load = self.queries.0.values().filter(|open| open.conn == id).count();
                let shuffled = crate::statement::prefix(conn.peer.as_bytes()) ^ turn;
                ((lacks, is_doubtful, load, conn.rtt.as_millis() / 50, shuffled), conn.peer)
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
            self.actions.push_back(Action::Reply { query, reply: None });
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
            let conn = &self.conns[open.conn];
            self.now
                > (open.at.max(conn.heard_at) + QUERY_SILENCE + 3 * conn.rtt).min(open.at + QUERY_TIMEOUT)
        };
        let late: Vec<_> = self
            .queries
            .0
            .iter()
            .filter(|(_, open)| is_late(open))
            .map(|(&n, open)| (n, open.conn))
            .collect();
        for (number, conn) in late {
            self.conns[conn].shunned_until = self.now + crate::limits::SHUN;
            self.end_query(number, None);
        }
    }

    fn end_query(&mut self, number: u64, reply: Option<Reply>) {
        match self.queries.0.remove(&number).map(|open| open.asker) {
            Some(Asker::Driver) => self.actions.push_back(Action::Reply { query: QueryId(number), reply }),
            Some(Asker::Adoption) => self.on_adoption_reply(reply),
            Some(Asker::Audit(archive)) => self.on_audit_reply(archive, reply),
            Some(Asker::Salvage) => self.on_salvage_reply(reply),
            None => {}
        }
    }

    pub(crate) fn on_query(&mut self, conn: ConnId, asker: Role, number: u64, query: Query) -> Handled {
        let answer = match query {
            Query::Capsules(ids) if ids.len() <= QUERY_CAPSULES && asker != Role::Gateway => {
                self.answer_capsules(&ids)
            }
            Query::Range { batch, index, range } if is_legal(&batch, &range) => {
                self.store.prove(&batch, index, range).map(Reply::Range)
            }
            Query::Published { position, id, end } => {
                self.answer_published(self.conns[conn].peer, position, id, end)
            }
            Query::Due(after) if asker == Role::Analyst => Ok(self.due_capsules(after)),
            Query::Rewrapped(after) if asker == Role::Analyst => Ok(self.rewraps_to_check(after)),
            _ => return Err(Refusal::TooMuch),
        };
        let reply = answer.unwrap_or_else(|error| match error {
            Error::Missing | Error::Damaged if self.is_caught_up() => Reply::Missing,
            _ => Reply::Behind,
        });
        let reply = if planted::active("garbage-replies") { garble(reply) } else { reply };
        // If that found rot, the claim is withdrawn before anyone asks again.
        self.commit_soon();
        self.send(conn, &Message::Reply { number, reply });
        Ok(())
    }

    fn answer_capsules(&mut self, ids: &[CapsuleId]) -> Result<Reply, Error> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        for &id in ids {
            if let Some(keyed) = self.keyed(id, true).ok().flatten().filter(|_| bytes < REPLY_BYTES) {
                bytes += keyed.capsule.len() + keyed.rewraps.iter().map(Bytes::len).sum::<usize>();
                found.push(keyed);
            }
        }
        if found.is_empty() { Err(Error::Missing) } else { Ok(Reply::Capsules(found)) }
    }

    fn answer_published(
        &mut self,
        producer: MachineId,
        position: u64,
        id: ObjectId,
        end: u64,
    ) -> Result<Reply, Error> {
        let mut chain = Vec::new();
        let mut next = self.published_at(producer, position, |batch| {
            batch.items().nth((position - batch.first()) as usize).is_some_and(|item| item.id == id)
        })?;
        while let Some(batch) = next.take() {
            chain.push(batch.bytes().clone());
            if batch.end() < end && chain.iter().map(Bytes::len).sum::<usize>() < PUBLISHED_BYTES {
                next = self.published_at(producer, batch.end(), |child| child.prev() == Some(batch.id()))?;
            }
        }
        if !chain.is_empty() {
            return Ok(Reply::Batches(chain));
        }
        let is_elsewhere = self.fetcher.is_unsettled_at(&self.claims, producer, position);
        // A refill can take days, so this does not wait for all of it.
        let has_heard = self.quorum.is_reached() && (self.is_caught_up() || self.claims.live() > 1);
        Ok(if is_elsewhere || !has_heard { Reply::Behind } else { Reply::Missing })
    }

    fn published_at(
        &mut self,
        producer: MachineId,
        position: u64,
        is_it: impl Fn(&blindmesh_seal::Batch) -> bool,
    ) -> Result<Option<blindmesh_seal::Batch>, Error> {
        let candidates =
            self.store.at(Shelf::Listed, producer, position.min(blindmesh_seal::MAX_POSITION))?;
        // A batch that is in object storage must not pass for one that was never published.
        let batches = candidates.iter().map(|batch| self.store.batch(batch));
        batches
            .filter(|batch| !matches!(batch, Err(Error::Missing | Error::Damaged)))
            .find(|batch| batch.as_ref().map_or(true, &is_it))
            .transpose()
    }
}

fn is_legal(batch: &BatchRef, range: &Range<u64>) -> bool {
    batch.first < blindmesh_seal::MAX_POSITION
        && range.start < range.end
        && range.end - range.start <= QUERY_RANGE_BYTES
}

/// What a lying archive would answer.
fn garble(reply: Reply) -> Reply {
    let flip = |bytes: &Bytes| bytes.iter().map(|byte| byte ^ 1).collect();
    match reply {
        Reply::Range(proof) => Reply::Range(flip(&proof)),
        Reply::Capsules(mut found) => {
            found.iter_mut().for_each(|keyed| keyed.capsule = flip(&keyed.capsule));
            Reply::Capsules(found)
        }
        other => other,
    }
}
