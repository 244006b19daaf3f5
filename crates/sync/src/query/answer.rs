//! An archive's answers to queries. One that is behind says so, and never that something is missing.

use std::ops::Range;

use blindmesh_roster::Role;
use blindmesh_seal::{Batch, BatchRef, CapsuleId, MAX_POSITION, MachineId, ObjectId};
use blindmesh_store::{Error, Shelf};
use bytes::Bytes;

use crate::limits::{QUERY_CAPSULES, QUERY_RANGE_BYTES, REPLY_BYTES};
use crate::refusal::Handled;
use crate::wire::{Message, Query, Reply};
use crate::{ConnId, Engine, Refusal, lies};

/// A reply with a producer's own batches crosses its radio, so it is kept short.
const PUBLISHED_BYTES: usize = 64 << 10;

impl Engine {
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
        let reply = lies::about_reply(reply);
        // If that found rot, the claim is withdrawn before anyone asks again.
        self.commit_soon();
        self.send(conn, &Message::Reply { number, reply });
        Ok(())
    }

    fn answer_capsules(&mut self, ids: &[CapsuleId]) -> Result<Reply, Error> {
        let (mut found, mut bytes) = (Vec::new(), 0);
        for &id in ids {
            if let Some(keyed) = crate::notes::keyed(crate::cx::cx!(self), id, true)
                .ok()
                .flatten()
                .filter(|_| bytes < REPLY_BYTES)
            {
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
        let is_elsewhere = self.follower.is_unsettled_at(producer, position);
        // A refill can take days, so this does not wait for all of it.
        let has_heard =
            self.quorum.is_reached() && (self.is_caught_up() || self.follower.claims().live() > 1);
        Ok(if is_elsewhere || !has_heard { Reply::Behind } else { Reply::Missing })
    }

    fn published_at(
        &mut self,
        producer: MachineId,
        position: u64,
        is_it: impl Fn(&Batch) -> bool,
    ) -> Result<Option<Batch>, Error> {
        let candidates = self.store.at(Shelf::Listed, producer, position.min(MAX_POSITION))?;
        // A batch that is in object storage must not pass for one that was never published.
        let batches = candidates.iter().map(|batch| self.store.batch(batch));
        batches
            .filter(|batch| !matches!(batch, Err(Error::Missing | Error::Damaged)))
            .find(|batch| batch.as_ref().map_or(true, &is_it))
            .transpose()
    }
}

fn is_legal(batch: &BatchRef, range: &Range<u64>) -> bool {
    batch.first < MAX_POSITION && range.start < range.end && range.end - range.start <= QUERY_RANGE_BYTES
}
