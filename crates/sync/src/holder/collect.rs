//! Making a third copy from the second, for a first archive whose own line has no room.
//!
//! The receipt goes straight to the first archive, and not back along the chain. So it still follows any word
//! that we have been consulted (see `relay`).

use std::collections::BTreeMap;

use blindmesh_seal::{BaseRef, BatchRef, MachineId};
use blindmesh_store::Shelf;

use super::{Asker, Holder};
use crate::cx::Cx;
use crate::limits::{COLLECTIONS, QUEUE_WAIT};
use crate::wire::Message;
use crate::{ConnId, Now};

/// The batches that we have pulled from one archive, to sign for them to another.
pub(super) type Collections = BTreeMap<BatchRef, Collection>;

pub(super) struct Collection {
    asker: ConnId,
    source: ConnId,
    since: Now,
}

impl Holder {
    /// If we cannot collect the batch we say that we lack it, and the asker then sends it itself.
    pub fn on_collect(&mut self, cx: &mut Cx, asker: ConnId, batch: BatchRef, from: MachineId) {
        let source = cx.conns.to_archive(from);
        let is_reliable = |conn| cx.conns.get(conn).is_some_and(|it| !cx.conns.is_unreliable(it, cx.now));
        let has_place = self.collections.len() < COLLECTIONS && !self.collections.contains_key(&batch);
        match source {
            _ if cx.store.contains(Shelf::Held, &batch) => self.attest(cx, batch, Asker::Partner(asker)),
            _ if !cx.has_room() => cx.send(asker, &Message::Decline { batch: batch.id, takes_others: false }),
            Some(source) if has_place && is_reliable(source) => {
                self.collections.insert(batch, Collection { asker, source, since: cx.now });
                cx.send(source, &Message::Pull(batch));
            }
            _ => cx.send(asker, &Message::Lack(batch.id)),
        }
    }

    /// A first copy has been written.
    pub(super) fn end_collection(&mut self, cx: &mut Cx, batch: BatchRef, bases: &[BaseRef]) {
        if let Some(Collection { asker, .. }) = self.collections.remove(&batch) {
            self.sign_for(cx, batch, bases, Asker::Partner(asker));
        }
    }

    /// Gives up on those whose source has gone, or has never sent them.
    pub(super) fn drop_failed_collections(&mut self, cx: &mut Cx) {
        self.collections.retain(|batch, it| {
            let has_failed = cx.conns.get(it.source).is_none() || cx.now > it.since + QUEUE_WAIT;
            if has_failed {
                cx.send(it.asker, &Message::Lack(batch.id));
            }
            !has_failed
        });
    }
}
