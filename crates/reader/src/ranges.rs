//! Fetching ranges of ciphertext, many to a query, each checked against its object's id.

use std::ops::Range;

use blindmesh_seal::{BatchRef, ObjectId, range};
use blindmesh_sync::limits::{QUERY_RANGE_BYTES, QUERY_RANGES};
use blindmesh_sync::{Query, Reply};
use bytes::Bytes;
use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Reader;
use crate::canvass::Verdict;
use crate::gather::{Asked, Gatherer};

/// An object's bytes, in one of its batches.
#[derive(Clone, Copy)]
pub(crate) struct Ciphertext {
    pub id: ObjectId,
    pub size: u64,
    pub batch: BatchRef,
    pub index: u32,
}

type Wanted = Asked<(Ciphertext, Range<u64>), Bytes>;

pub(crate) type Ranges = Gatherer<(Ciphertext, Range<u64>), Bytes>;

impl Ciphertext {
    fn check(self, range: &Range<u64>, proof: &[u8]) -> Option<Bytes> {
        range::check(self.id, self.size, range.clone(), proof).ok()
    }
}

impl Reader {
    /// Tries this node's store, and then each archive once.
    pub(crate) async fn fetch_from(&self, object: Ciphertext, range: &Range<u64>) -> Option<Bytes> {
        let Ciphertext { batch, index, .. } = object;
        let local = self.0.host.is_held(&batch).then(|| self.0.host.prove(&batch, index, range.clone()).ok());
        match local.flatten().and_then(|proof| object.check(range, &proof)) {
            Some(bytes) => Some(bytes),
            None => self.0.ranges.ask((object, range.clone())).await,
        }
    }

    pub(crate) async fn fetch_ranges(&self) {
        let plan =
            |lot| in_queries(lot).into_iter().map(|wanted| self.clone().fetch_together(wanted)).collect();
        self.0.ranges.serve(plan).await;
    }

    /// Whatever one archive lacks is asked of the next.
    async fn fetch_together(self, wanted: Vec<Wanted>) {
        let (host, Some(((first, _), _))) = (&self.0.host, wanted.first()) else { return };
        let archives = host.sources(Some(&first.batch));
        let bytes = wanted.iter().map(|((_, range), _)| range.end - range.start).sum();
        let wanted = Mutex::new(Vec::from_iter(wanted.into_iter().map(Some)));
        let ask = |archive| {
            let wanted = wanted.lock();
            let open =
                (0..).zip(wanted.iter()).filter_map(|(slot, wanted)| Some((slot, &wanted.as_ref()?.0)));
            let (slots, ranges): (Vec<usize>, _) =
                open.map(|(slot, (it, range))| (slot, (it.batch, it.index, range.clone()))).unzip();
            let asked_at = Instant::now();
            host.ask(archive, Query::Ranges(ranges))
                .map(move |reply| Some((archive, asked_at, slots, reply?)))
        };
        let judge = |(archive, asked_at, slots, reply): (_, Instant, Vec<usize>, _)| {
            let Reply::Ranges(proofs) = reply else { return Verdict::Lacking };
            self.0.window.note_answer(archive, asked_at.elapsed());
            hand_over(&mut wanted.lock(), slots.into_iter().zip(proofs))
        };
        self.0.canvasser.canvass_for_bytes(bytes, archives, ask, judge).await;
    }
}

/// Cuts a lot into what one query can ask for.
fn in_queries(lot: Vec<Wanted>) -> Vec<Vec<Wanted>> {
    let (mut queries, mut bytes) = (Vec::<Vec<_>>::new(), 0);
    for wanted in lot.into_iter().filter(|(_, answer)| !answer.is_closed()) {
        let len = wanted.0.1.end - wanted.0.1.start;
        bytes += len;
        match queries.last_mut().filter(|last| last.len() < QUERY_RANGES && bytes <= QUERY_RANGE_BYTES) {
            Some(last) => last.push(wanted),
            None => {
                queries.push(vec![wanted]);
                bytes = len;
            }
        }
    }
    queries
}

/// Gives each range whose proof is good to whoever wants it. An empty proof is of a range that the archive lacks.
fn hand_over(wanted: &mut [Option<Wanted>], proofs: impl Iterator<Item = (usize, Bytes)>) -> Verdict {
    let mut is_false = false;
    for (slot, proof) in proofs.filter(|(_, proof)| !proof.is_empty()) {
        let Some(((object, range), answer)) = wanted[slot].take() else { continue };
        match object.check(&range, &proof) {
            Some(bytes) => drop(answer.send(bytes)),
            None => (wanted[slot], is_false) = (Some(((object, range), answer)), true),
        }
    }
    match (is_false, wanted.iter().flatten().all(|(_, answer)| answer.is_closed())) {
        (true, _) => Verdict::False,
        (false, true) => Verdict::Enough,
        (false, false) => Verdict::Lacking,
    }
}
