//! Erasing the handouts of guests that are out, or no longer invited. No analyst reads by one, so there is no grace period.

use blindmesh_seal::{Gift, HandoutHeader};
use blindmesh_store::{HandoutSlot, Result, WriteNumber};

use super::{WRITES, is_by_an_analyst, is_for_a_guest};
use crate::cx::Cx;

const STEP_ROWS: usize = 256;

#[derive(Default)]
pub(super) struct Purge {
    is_under_way: bool,
    last: Option<HandoutSlot>,
    /// The last erasure, which has left the files once this is durable.
    erasing: Option<WriteNumber>,
}

impl Purge {
    pub fn begin(&mut self) {
        (self.is_under_way, self.last) = (true, None);
    }

    pub fn has_work(&self) -> bool {
        self.is_under_way
    }

    pub fn is_unfinished(&self, cx: &Cx) -> bool {
        self.is_under_way || self.waits_for_disk(cx)
    }

    /// If the store fails, which is an alert of its own, the same step is taken again.
    pub fn step(&mut self, cx: &mut Cx) {
        if self.is_under_way
            && !self.waits_for_disk(cx)
            && let Ok(last) = self.purge_page(cx)
        {
            (self.is_under_way, self.last) = (last.is_some(), last);
        }
    }

    fn waits_for_disk(&self, cx: &Cx) -> bool {
        self.erasing.is_some_and(|erased| erased > cx.store.durable())
    }

    /// Returns where to go on from.
    fn purge_page(&mut self, cx: &mut Cx) -> Result<Option<HandoutSlot>> {
        let page = cx.store.handout_headers(self.last, STEP_ROWS)?;
        for &header in &page {
            if !is_for_a_guest(cx, header) || is_useless(cx, header)? {
                cx.store.writable(WRITES).erase_handout(HandoutSlot::of(header))?;
                self.erasing = Some(cx.store.written());
                cx.commit_now();
            }
        }
        Ok(page.get(STEP_ROWS - 1).copied().map(HandoutSlot::of))
    }
}

/// Whether its author is out, and no other handout will ever replace it. A thief can make any number for capsules that never were.
fn is_useless(cx: &Cx, header: HandoutHeader) -> Result<bool> {
    Ok(match header.gift {
        _ if is_by_an_analyst(cx.roster, header) => false,
        Gift::Seed(capsule) => {
            cx.store.capsule_summary(&capsule)?.is_none_or(|it| it.producer != header.producer)
        }
        Gift::Manifest(_) => true,
    })
}
