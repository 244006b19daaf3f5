//! An archive's answers to queries. One that is behind says so, and never that something is missing.

use std::ops::Range;

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, CapsuleId, MAX_POSITION, MachineId, ObjectId};
use blindmesh_store::{Error, Run, Shelf};
use bytes::Bytes;

use crate::cx::Cx;
use crate::follower::Follower;
use crate::keys::{Keys, keyed};
use crate::limits::{COLD_WAIT, COLD_WAITERS, QUERY_CAPSULES, QUERY_RANGE_BYTES, REPLY_BYTES, WANT_BATCHES};
use crate::peers::Peer;
use crate::refusal::Handled;
use crate::wire::{Message, ProducerRuns, Query, Reply};
use crate::{Now, Refusal, lies};

/// A reply with a producer's own batches crosses its radio, so it is kept short.
const PUBLISHED_BYTES: usize = 64 << 10;

/// The queries that wait for the disk: whose, its number, and until when.
#[derive(Default)]
pub(crate) struct Responder {
    cold: Vec<(Peer, u64, Query, Now)>,
}

/// What answers are made of, besides the store.
#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub follower: &'a Follower,
    pub keys: &'a Keys,
}

impl Responder {
    pub fn on_query(&mut self, cx: &mut Cx, view: View, asker: Peer, number: u64, query: Query) -> Handled {
        if !may_ask(asker.role, &query) {
            return Err(Refusal::TooMuch);
        }
        self.answer(cx, view, asker, number, query, cx.now + COLD_WAIT);
        Ok(())
    }

    pub fn on_warmed(&mut self, cx: &mut Cx, view: View) {
        for (asker, number, query, deadline) in std::mem::take(&mut self.cold) {
            self.answer(cx, view, asker, number, query, deadline);
        }
    }

    /// If the bytes are on their way from the disk, it waits for them until the deadline.
    fn answer(&mut self, cx: &mut Cx, view: View, asker: Peer, number: u64, query: Query, deadline: Now) {
        let answer = match query.clone() {
            Query::Capsules(ids) => view.capsules(cx, &ids),
            Query::Range { batch, index, range } => cx.store.prove(&batch, index, range).map(Reply::Range),
            Query::Published { position, id, end } => view.published(cx, asker.id, position, id, end),
            Query::Runs(producers) => Ok(view.runs(cx, producers)),
            Query::Batches { producer, run, positions } => view.batches(cx, producer, &run, positions),
            Query::Due(after) => Ok(view.keys.due_capsules(cx, after)),
            Query::Rewrapped(after) => view.keys.rewraps_to_check(cx, after),
        };
        if matches!(answer, Err(Error::Cold)) && cx.now < deadline && self.cold.len() < COLD_WAITERS {
            return self.cold.push((asker, number, query, deadline));
        }
        let reply = answer.unwrap_or_else(|error| match error {
            Error::Missing | Error::Damaged if view.follower.is_caught_up(cx.store) => Reply::Missing,
            _ => Reply::Behind,
        });
        let reply = lies::about_reply(reply);
        // If that found rot, the claim is withdrawn before anyone asks again.
        cx.commit_soon();
        cx.send(asker.conn, &Message::Reply { number, reply });
    }
}

impl View<'_> {
    fn capsules(self, cx: &mut Cx, ids: &[CapsuleId]) -> Result<Reply, Error> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        // All are asked for before any error is given, so that those that are cold are fetched together.
        let read: Vec<_> = ids.iter().map(|&id| keyed(cx, id, true)).collect();
        for keyed in read {
            let keyed = keyed
                .or_else(|it| if matches!(it, Error::Cold | Error::Index) { Err(it) } else { Ok(None) })?;
            if let Some(keyed) = keyed.filter(|_| bytes < REPLY_BYTES) {
                bytes += keyed.capsule.len() + keyed.rewraps.iter().map(Bytes::len).sum::<usize>();
                found.push(keyed);
            }
        }
        if found.is_empty() { Err(Error::Missing) } else { Ok(Reply::Capsules(found)) }
    }

    fn runs(self, cx: &mut Cx, producers: Vec<MachineId>) -> Reply {
        let (mut runs, mut bytes) = (Vec::new(), 0);
        for producer in producers {
            if bytes >= REPLY_BYTES {
                break;
            }
            let held = self.follower.claims().runs(cx.me(), producer).to_vec();
            bytes += size_of::<ProducerRuns>() + size_of_val(&held[..]);
            runs.push(ProducerRuns { producer, runs: held });
        }
        Reply::Runs { runs: lies::about_list(runs, None), is_caught_up: self.follower.is_caught_up(cx.store) }
    }

    fn batches(
        self,
        cx: &mut Cx,
        producer: MachineId,
        run: &Run,
        positions: Range<u64>,
    ) -> Result<Reply, Error> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        for (batch, _) in cx.store.chain(Shelf::Listed, producer, run, positions, true, WANT_BATCHES)? {
            let batch = match cx.store.batch(&batch) {
                // The asker goes on from where a reply ends.
                Err(Error::Cold) if !batches.is_empty() => break,
                read => read?.bytes().clone(),
            };
            bytes += batch.len();
            if bytes > REPLY_BYTES && !batches.is_empty() {
                break;
            }
            batches.push(batch);
        }
        Ok(Reply::Batches(batches))
    }

    fn published(
        self,
        cx: &mut Cx,
        producer: MachineId,
        position: u64,
        id: ObjectId,
        end: u64,
    ) -> Result<Reply, Error> {
        let mut chain = Vec::new();
        let mut next = self.published_at(cx, producer, position, |batch| {
            batch.items().nth((position - batch.first()) as usize).is_some_and(|item| item.id == id)
        })?;
        while let Some(batch) = next.take() {
            chain.push(batch.bytes().clone());
            if batch.end() < end && chain.iter().map(Bytes::len).sum::<usize>() < PUBLISHED_BYTES {
                next =
                    self.published_at(cx, producer, batch.end(), |child| child.prev() == Some(batch.id()))?;
            }
        }
        if !chain.is_empty() {
            return Ok(Reply::Batches(chain));
        }
        let is_elsewhere = self.follower.is_unsettled_at(producer, position);
        // A refill can take days, so this does not wait for all of it.
        let has_heard = cx.has_quorum
            && !cx.store.is_indexing()
            && (self.follower.is_caught_up(cx.store) || self.follower.claims().live() > 1);
        Ok(if is_elsewhere || !has_heard { Reply::Behind } else { Reply::Missing })
    }

    fn published_at(
        self,
        cx: &mut Cx,
        producer: MachineId,
        position: u64,
        is_it: impl Fn(&Batch) -> bool,
    ) -> Result<Option<Batch>, Error> {
        let candidates = cx.store.at(Shelf::Listed, producer, position.min(MAX_POSITION))?;
        // A batch that is in object storage must not pass for one that was never published.
        let batches = candidates.iter().map(|batch| cx.store.batch(batch));
        batches
            .filter(|batch| !matches!(batch, Err(Error::Missing | Error::Damaged)))
            .find(|batch| batch.as_ref().map_or(true, &is_it))
            .transpose()
    }
}

/// Whether a query is within its bounds, and is one that this role may put.
pub(super) fn may_ask(asker: Role, query: &Query) -> bool {
    let is_legal = |range: &Range<u64>, most| range.start < range.end && range.end - range.start <= most;
    match query {
        Query::Range { batch, range, .. } => batch.first < MAX_POSITION && is_legal(range, QUERY_RANGE_BYTES),
        Query::Published { .. } => true,
        _ if asker == Role::Gateway => false,
        Query::Capsules(ids) => ids.len() <= QUERY_CAPSULES,
        Query::Runs(_) => true,
        Query::Batches { run, positions, .. } => run.end <= MAX_POSITION && is_legal(positions, MAX_POSITION),
        Query::Due(_) | Query::Rewrapped(_) => asker == Role::Analyst,
    }
}
