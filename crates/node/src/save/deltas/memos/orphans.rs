//! An *orphan* is a delta that cannot be read by name, since something that it rests on is lost.

use std::sync::Arc;

use blindmesh_seal::ObjectId;
use rangemap::RangeSet;

use super::{Entry, Memos};
use crate::threads::blocking;
use crate::{Confirmed, Lack};

impl Memos {
    /// The positions that the archives have lost, or could not read for a delta.
    pub(super) fn gone(&self) -> RangeSet<u64> {
        let unreadable = self.outboxes.normal().unreadable_bases().into_iter().map(|base| base..base + 1);
        self.outboxes.iter().filter_map(|outbox| outbox.gone()).chain(unreadable).collect()
    }

    /// The keys of the watched files that have an orphan for a part. Each is given once, but not while it `is_missing`,
    /// since a `sync` must tell of it if it has gone for good. It may wait for the disk.
    pub fn take_orphaned_files(&self, is_missing: impl Fn(u64) -> bool) -> Vec<u64> {
        self.add_those_let_go();
        let mut files = Vec::new();
        self.note_the_bereft();
        self.retain(|Entry { memo, .. }| {
            let file = memo.watched_file().filter(|&file| memo.is_bereft && !is_missing(file));
            files.extend(file);
            file.is_none()
        });
        files
    }

    /// The orphans whose files have left the folder, and that are not written off. Call it as a wait ends.
    pub async fn orphans_to_tell(self: &Arc<Self>, confirmed: Confirmed, writes_off: bool) -> Vec<ObjectId> {
        let memos = self.clone();
        blocking(move || memos.answer_for_deltas(&confirmed, writes_off)).await
    }

    fn answer_for_deltas(&self, confirmed: &Confirmed, writes_off: bool) -> Vec<ObjectId> {
        let mut orphans = Vec::new();
        self.add_those_let_go();
        self.note_the_bereft();
        self.retain(|Entry { memo, .. }| {
            let delta = memo.latest();
            if !memo.has_left || !self.is_released(delta.position) {
                return true;
            }
            let lack = confirmed.lack_of(delta.position..delta.position + 1);
            let is_orphan = lack == Some(Lack::Orphaned);
            orphans.extend(is_orphan.then_some(delta.id));
            !(matches!(lack, None | Some(Lack::Unfound | Lack::Lost)) || is_orphan && writes_off)
        });
        orphans
    }

    /// Writes down what is [`gone`](Self::gone), since the next process may save before it meets an archive.
    ///
    /// An object that went whole is only forgotten. So an archive that lies costs little more radio than if there were no deltas.
    pub(super) fn note_the_bereft(&self) {
        let gone = self.gone();
        if !gone.is_empty() {
            self.add_those_let_go();
            self.retain(|Entry { memo, .. }| memo.chain.len() > 1 || !memo.has_any_among(&gone));
            self.make_stubs(|memo| memo.has_any_among(&gone), true);
        }
    }
}
