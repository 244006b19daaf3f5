//! Finding out what an earlier process on this disk, or on a copy of it, has published already.
//!
//! After a crash, a restore or a clone, the outbox may hold objects that archives have. An object keeps
//! the position that it was saved at, so we ask for the batch at ours. If that has our objects, we ask
//! for its receipts, and send nothing again.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use blindmesh_seal::{Batch, saturating_usize};
use blindmesh_store::Cut;

use super::flight::{Flight, Signed};
use crate::cx::Cx;
use crate::wire::{Message, Query, Reply};
use crate::{ConnId, Now};

const RETRY: Duration = Duration::from_millis(500);
/// An archive that stays behind is no reason not to publish. At worst, twins are made.
const RETRIES: u32 = 20;

#[derive(Default)]
pub(super) struct Adoption {
    /// What was in the outbox when this process started.
    inherited: Range<u64>,
    search: Search,
    retries: u32,
}

#[derive(Default)]
enum Search {
    /// The next cut is to be asked about.
    Open,
    Asking {
        number: u64,
        position: u64,
    },
    /// The archive is behind, and is asked again at this time.
    BackingOff(Now),
    /// The reply about this position, less the batches that have been adopted.
    Found {
        position: u64,
        batches: VecDeque<Batch>,
    },
    #[default]
    Over,
}

impl Adoption {
    pub fn of(inherited: Range<u64>) -> Self {
        Self { inherited, search: Search::Open, retries: 0 }
    }

    /// For a range that begins beyond all that was found.
    pub fn concluded(&self) -> Self {
        Self { inherited: self.inherited.clone(), ..Self::default() }
    }

    /// For a range whose flights at these positions have been dropped. Archives may have some of them.
    pub fn reopened(&self, dropped: Range<u64>) -> Self {
        Self::of(dropped.start..dropped.end.max(self.inherited.end))
    }

    /// Whether nothing from this position on will be adopted.
    pub fn is_over_at(&self, position: u64) -> bool {
        matches!(self.search, Search::Over) || !self.inherited.contains(&position)
    }

    /// How large the next cut should be, where it would otherwise be `usual`. `None` if it has to wait.
    pub fn cut_bytes(&self, usual: usize) -> Option<usize> {
        match &self.search {
            Search::Asking { .. } | Search::BackingOff(_) => None,
            Search::Found { batches, .. } if !batches.is_empty() => Some(usize::MAX),
            _ => Some(usual),
        }
    }

    /// Makes a flight of a cut, or of its start. `None` if the archive at `conn` has to be asked first.
    pub fn consider(&mut self, cx: &mut Cx, conn: Option<ConnId>, mut cut: Cut) -> Option<Flight> {
        let first = cut.draft.first;
        let is_inherited = self.inherited.contains(&first);
        match &mut self.search {
            _ if !is_inherited => self.search = Search::Over,
            Search::Over => {}
            Search::Found { position, batches } => {
                if let Some(batch) = batches.pop_front()
                    && trim_to(&mut cut, &batch)
                {
                    return Some(Flight::signed(cut, Signed { batch, cover: None, is_adopted: true }));
                }
                // A reply that does not even have what we asked for ends the search, or a liar could loop it.
                self.search = if *position == first { Search::Over } else { Search::Open };
                return None;
            }
            Search::Open | Search::Asking { .. } | Search::BackingOff(_) => {
                let (number, id) = (cx.next_number(), cut.draft.items[0].id);
                let query = Query::Published { position: first, id, end: self.inherited.end };
                cx.send(conn?, &Message::Query { number, query });
                self.search = Search::Asking { number, position: first };
                return None;
            }
        }
        Some(Flight::new(cut, !is_inherited))
    }

    pub fn query(&self) -> Option<u64> {
        if let Search::Asking { number, .. } = self.search { Some(number) } else { None }
    }

    /// The connection on which we asked is gone.
    pub fn forget_query(&mut self) {
        if self.query().is_some() {
            self.search = Search::Open;
        }
    }

    pub fn on_reply(&mut self, cx: &Cx, reply: Reply) {
        let Search::Asking { position, .. } = self.search else { return };
        self.search = match reply {
            Reply::Batches(batches) => {
                // A bad signature ends the chain. What it would have shown is sent again.
                let batches =
                    batches.into_iter().map_while(|bytes| Batch::verify(cx.roster.mesh(), bytes).ok());
                let ours = batches.filter(|batch| batch.producer() == cx.me() && batch.end() > position);
                Search::Found { position, batches: ours.collect() }
            }
            Reply::Behind if self.retries < RETRIES => {
                self.retries += 1;
                Search::BackingOff(cx.now + RETRY)
            }
            _ => Search::Over,
        };
    }

    /// Says whether the wait to ask again has ended.
    pub fn tick(&mut self, cx: &mut Cx) -> bool {
        let is_wait_over = matches!(self.search, Search::BackingOff(until) if cx.is_due(until));
        if is_wait_over {
            self.search = Search::Open;
        }
        is_wait_over
    }
}

/// Cuts `cut` down to its first objects that `batch` has at the same positions. False if there are none.
pub(super) fn trim_to(cut: &mut Cut, batch: &Batch) -> bool {
    let Some(skipped) = cut.draft.first.checked_sub(batch.first()) else { return false };
    let pairs = cut.draft.items.iter().zip(batch.items().skip(saturating_usize(skipped)));
    let shared = pairs.take_while(|(ours, theirs)| ours.id == theirs.id).count();
    cut.truncate(shared);
    shared > 0
}
