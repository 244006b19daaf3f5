//! Reading back what we already hold before signing for it, so that rot is not signed for.
//!
//! Small bodies are read as soon as the store has them at hand. A large object is read by a job, one at a time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use blindmesh_seal::range::GROUP_BYTES;
use blindmesh_seal::{BaseRef, BatchId, BatchRef};
use blindmesh_store::{Error, LargeRead, Shelf};

use super::relay::OurCopy;
use super::{Asker, Holder, View};
use crate::Now;
use crate::cx::Cx;
use crate::job::{Effort, Outcome};
use crate::keys::has_sure_keys;
use crate::limits::{COLD_WAIT, REREADS};
use crate::wire::Message;

#[expect(clippy::cast_possible_truncation, reason = "a group has some kilobytes")]
const STEP_BYTES: usize = 16 * GROUP_BYTES as usize;
/// How long a cold store may give nothing more of a base.
const FETCH_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Rereads {
    /// Those who asked for each batch that is being read, or waits to be.
    askers: BTreeMap<BatchRef, BTreeSet<Asker>>,
    /// The bases that deltas wait for in each.
    sought: BTreeMap<BatchRef, BTreeSet<BaseRef>>,
    /// The bases that each names, once it has been looked at.
    named: BTreeMap<BatchRef, Vec<BaseRef>>,
    /// Batches whose bytes are on their way from the disk, and since when.
    cold: BTreeMap<BatchRef, Now>,
    /// Large objects that wait for the one that is being read.
    large: VecDeque<Reread>,
    /// Large bases whose next bytes are on their way from a cold store.
    fetching: Vec<Reread>,
    is_reading: bool,
    /// Where large objects could not be read, and since when. The store must see that for itself, since
    /// the file may have been mended meanwhile.
    doubted: BTreeMap<BatchRef, (u64, Now)>,
}

impl Rereads {
    pub fn has(&self, id: BatchId) -> bool {
        self.askers.keys().any(|batch| batch.id == id)
    }

    fn is_wanted(&self, batch: BatchRef) -> bool {
        self.askers.contains_key(&batch) || self.sought.contains_key(&batch)
    }

    fn is_crowded(&self) -> bool {
        self.askers.len() >= REREADS
    }

    fn start_next(&mut self, cx: &mut Cx) {
        if let Some(next) = self.large.pop_front_if(|_| !self.is_reading) {
            self.is_reading = true;
            cx.run(Effort::Long, || Outcome::Reread(next.run()));
        }
    }

    fn show_doubts(&mut self, cx: &mut Cx) {
        self.doubted.retain(|batch, &mut (offset, since)| {
            cx.commit_soon();
            matches!(cx.store.bodies(batch, offset, STEP_BYTES), Err(Error::Cold))
                && cx.now < since + COLD_WAIT
        });
    }
}

/// A job: reading all of a large object.
pub(crate) struct Reread {
    batch: BatchRef,
    large: LargeRead,
    /// How much has been found intact, and when that last grew.
    intact_bytes: u64,
    moved_at: Option<Now>,
}

pub(crate) struct RereadOutcome {
    reread: Box<Reread>,
    /// Where the first step begins that is rotten, or cannot be read just now, and why.
    failure: Option<(u64, Error)>,
}

impl Reread {
    pub fn run(self) -> RereadOutcome {
        let failure = match self.large.open() {
            Ok(file) => {
                // The kernel's copy shows only what was meant to be written.
                file.forget_cached();
                let mut steps = (self.intact_bytes..file.size()).step_by(STEP_BYTES);
                steps.find_map(|offset| Some((offset, file.read(offset, STEP_BYTES).err()?)))
            }
            Err(error) => Some((0, error)),
        };
        RereadOutcome { reread: Box::new(self), failure }
    }
}

impl Holder {
    /// Signs for a batch once it has been read back, or tells the asker that we will not.
    pub(super) fn attest(&mut self, cx: &mut Cx, batch: BatchRef, asker: Asker) {
        let (is_first, is_crowded) = (!self.rereads.is_wanted(batch), self.rereads.is_crowded());
        let askers = self.rereads.askers.entry(batch).or_default();
        askers.retain(|asker| !matches!(*asker, Asker::Partner(conn) if cx.conns.get(conn).is_none()));
        askers.insert(asker);
        if is_first {
            self.read_back(cx, batch, Some(cx.now).filter(|_| !is_crowded));
        }
    }

    pub(super) fn reread_base(&mut self, cx: &mut Cx, batch: BatchRef, base: BaseRef) {
        let is_first = !self.rereads.is_wanted(batch);
        self.rereads.sought.entry(batch).or_default().insert(base);
        if is_first {
            self.read_back(cx, batch, Some(cx.now));
        }
    }

    /// With no time `since` which it has been waiting, it does not wait.
    fn read_back(&mut self, cx: &mut Cx, batch: BatchRef, since: Option<Now>) {
        let has_keys = cx.store.batch(&batch).and_then(|it| {
            self.rereads.named.insert(batch, it.bases().to_vec());
            has_sure_keys(cx, &it)
        });
        let read = has_keys.and_then(|it| if it { cx.store.read_back(&batch) } else { Err(Error::Missing) });
        match (read, since) {
            (Ok(Some(large)), Some(_)) => {
                // A receipt does not wait behind the bases of deltas.
                let Rereads { askers, large: queue, .. } = &mut self.rereads;
                let first_base = queue
                    .iter()
                    .position(|it| askers.contains_key(&batch) && !askers.contains_key(&it.batch));
                let reread = Reread { batch, large, intact_bytes: 0, moved_at: None };
                queue.insert(first_base.unwrap_or(queue.len()), reread);
                self.rereads.start_next(cx);
            }
            (Err(Error::Cold), Some(since)) if cx.now < since + COLD_WAIT => {
                self.rereads.cold.insert(batch, since);
            }
            (read, _) => self.answer_askers(cx, batch, matches!(read, Ok(None))),
        }
    }

    fn answer_askers(&mut self, cx: &mut Cx, batch: BatchRef, is_intact: bool) {
        let is_held = cx.store.contains(Shelf::Held, &batch);
        for base in self.rereads.sought.remove(&batch).unwrap_or_default() {
            self.bases.on_read(cx, batch.producer, base, is_held && is_intact);
        }
        let bases = self.rereads.named.remove(&batch).unwrap_or_default();
        for asker in self.rereads.askers.remove(&batch).unwrap_or_default() {
            let relay =
                self.relays.get_mut(&batch.id).filter(|relay| !relay.is_held() && relay.batch == batch);
            match (asker, relay, is_held && is_intact) {
                (Asker::Partner(_), _, true) => self.sign_for(cx, batch, &bases, asker),
                (Asker::Partner(conn), _, false) => cx.send(conn, &Message::Lack(batch.id)),
                (Asker::OurRelay, Some(_), true) => self.hold_for_relay(cx, batch, &bases),
                (Asker::OurRelay, Some(relay), false) if is_held => relay.our_copy = OurCopy::Unreadable,
                (Asker::OurRelay, ..) => {}
            }
        }
    }

    pub fn on_warmed(&mut self, cx: &mut Cx, view: View) {
        self.rereads.show_doubts(cx);
        self.rereads.large.extend(self.rereads.fetching.drain(..));
        self.rereads.start_next(cx);
        for (batch, since) in std::mem::take(&mut self.rereads.cold) {
            self.read_back(cx, batch, Some(since));
            self.advance(cx, view, batch.id);
        }
    }

    pub fn on_reread(&mut self, cx: &mut Cx, view: View, RereadOutcome { reread, failure }: RereadOutcome) {
        self.rereads.is_reading = false;
        self.rereads.start_next(cx);
        let (batch, failed_at) = (reread.batch, failure.as_ref().map(|it| it.0));
        // Any other archive can sign for a batch, but a base that we call unreadable is sent again over the radio.
        if let Some((offset, Error::Cold)) = failure.filter(|_| self.rereads.sought.contains_key(&batch)) {
            let moved_at = reread.moved_at.filter(|_| offset == reread.intact_bytes).unwrap_or(cx.now);
            if cx.now < moved_at + FETCH_WAIT {
                return self.rereads.fetching.push(Reread {
                    intact_bytes: offset,
                    moved_at: Some(moved_at),
                    ..*reread
                });
            }
        }
        self.rereads.doubted.extend(failed_at.map(|offset| (batch, (offset, cx.now))));
        self.rereads.show_doubts(cx);
        self.answer_askers(cx, batch, failed_at.is_none());
        self.advance(cx, view, batch.id);
    }
}
