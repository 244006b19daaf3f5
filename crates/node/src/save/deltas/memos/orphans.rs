//! An *orphan* is a delta that cannot be read by name, since something that it rests on is lost or retracted.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::ObjectId;

use super::{Entry, Memo, Memos};
use crate::OutboxMarks;
use crate::threads::blocking;

impl Memos {
    /// See [`blindmesh_store::Outbox::gone`].
    pub fn gone(&self) -> Vec<Range<u64>> {
        self.outboxes.iter().filter_map(|outbox| outbox.gone()).collect()
    }

    /// The keys of the watched files that have an orphan for a part. Each is given once. It may wait for the disk.
    pub fn take_orphaned_files(&self) -> Vec<u64> {
        let (roster, mut files) = (self.roster.get(), Vec::new());
        let before = std::mem::replace(&mut *self.judged_by.lock(), Arc::downgrade(&roster));
        if before.ptr_eq(&Arc::downgrade(&roster)) && self.gone().is_empty() {
            return files;
        }
        self.note_the_bereft();
        self.retain(|Entry { memo, .. }| {
            let file = memo.watched_file().filter(|_| self.is_orphan(memo, &roster));
            files.extend(file);
            file.is_none()
        });
        files
    }

    /// Gives the marks of the last time that this was called.
    pub fn note_synced(&self) -> OutboxMarks {
        std::mem::replace(&mut self.synced.lock(), OutboxMarks::of_all(&self.outboxes))
    }

    /// The orphans of a retraction that were put, and have not been put again. A watched file needs nobody's help, unless it has left the folder.
    /// A `sync` is told once of each of those.
    ///
    /// It leaves out those that were replicated by these marks.
    pub async fn orphans_put_since(self: &Arc<Self>, marks: OutboxMarks, is_for_sync: bool) -> Vec<ObjectId> {
        let (memos, roster) = (self.clone(), self.roster.get());
        if self.gone().is_empty() && roster.retracted().next().is_none() && self.entries.get().is_none() {
            return Vec::new();
        }
        blocking(move || {
            memos.note_the_bereft();
            let entries = memos.entries().lock();
            let is_news = |memo: &Memo| {
                memo.has_left && is_for_sync
                    || memo.latest().file.is_none() && !marks.is_released_through(memo.latest().position + 1)
            };
            let orphans = entries.iter().filter(|it| {
                is_news(&it.memo)
                    && memos.is_undermined(&it.memo, &roster)
                    && memos.is_orphan(&it.memo, &roster)
            });
            let orphans = orphans.map(|it| it.memo.latest().id).collect();
            drop(entries);
            memos.retain(|Entry { memo, .. }| {
                !(is_for_sync && memo.has_left && memos.is_released(memo.latest().position))
            });
            orphans
        })
        .await
    }

    /// Leaves out of these the deltas that rest on what is retracted, as far as the memos go back.
    pub async fn without_undermined(self: &Arc<Self>, mut ids: Vec<ObjectId>) -> Vec<ObjectId> {
        let (memos, roster) = (self.clone(), self.roster.get());
        if roster.retracted().next().is_none() {
            return ids;
        }
        blocking(move || {
            memos.add_those_let_go();
            for Entry { memo, .. } in memos.entries().lock().iter() {
                for (at, delta) in memo.chain.iter().map(|it| it.base.id).enumerate() {
                    let bases = || memo.chain[..at].iter().rev().map(|it| &it.base);
                    ids.retain(|&id| id != delta || roster.retracted_base(id, memos.me, bases()).is_none());
                }
            }
            ids
        })
        .await
    }

    /// One that is retracted itself is meant to be hidden.
    fn is_orphan(&self, memo: &Memo, roster: &Roster) -> bool {
        (memo.is_bereft || self.is_undermined(memo, roster))
            && !roster.is_base_retracted(self.me, memo.latest())
    }

    pub(super) fn is_undermined(&self, memo: &Memo, roster: &Roster) -> bool {
        let bases = memo.chain.iter().rev().skip(1).map(|it| &it.base);
        roster.retracted_base(memo.latest().id, self.me, bases).is_some()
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
