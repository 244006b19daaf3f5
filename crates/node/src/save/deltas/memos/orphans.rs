//! An *orphan* is a delta that cannot be read by name, since something that it rests on is lost or retracted.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::ObjectId;
use blindmesh_store::{FsDisk, files};

use super::{Entry, Memo, Memos};
use crate::OutboxMarks;
use crate::threads::blocking;

/// The positions of the deltas that were put, and that a wait has found sound or told of. If it is lost, a `sync` may fail once more.
const ANSWERED_FILE: &str = "answered-deltas";

impl Memos {
    /// See [`blindmesh_store::Outbox::gone`].
    pub fn gone(&self) -> Vec<Range<u64>> {
        self.outboxes.iter().filter_map(|outbox| outbox.gone()).collect()
    }

    /// The keys of the watched files that have an orphan for a part. Each is given once. It may wait for the disk.
    pub fn take_orphaned_files(&self) -> Vec<u64> {
        self.add_those_let_go();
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

    /// The orphans of a retraction that were put, and have not been put again. A watched file needs nobody's help, unless it
    /// has left the folder. Call it as a wait ends. A `sync` is told of each once, and of none that an earlier wait found sound.
    pub async fn orphans_to_tell(self: &Arc<Self>, is_for_sync: bool) -> Vec<ObjectId> {
        let memos = self.clone();
        blocking(move || memos.answer_for_deltas(is_for_sync)).await
    }

    fn answer_for_deltas(&self, is_for_sync: bool) -> Vec<ObjectId> {
        let data = self.answering.lock();
        let (marks, roster, disk) =
            (OutboxMarks::of_all(&self.outboxes), self.roster.get(), FsDisk::new(&*data));
        self.add_those_let_go();
        self.note_the_bereft();
        let is_sent = |memo: &Memo| marks.is_released_through(memo.latest().position + 1);
        let is_ours = |memo: &Memo| memo.chain.len() > 1 && memo.watched_file().is_none() && is_sent(memo);
        let deltas = Vec::from_iter(
            self.entries().lock().iter().map(|it| it.memo.clone()).filter(|memo| is_ours(memo)),
        );
        let saved = files::load(&disk, ANSWERED_FILE).ok().flatten();
        let before: Vec<u64> = saved.and_then(|bytes| minicbor::decode(&bytes).ok()).unwrap_or_default();
        let (mut orphans, mut answered) = (Vec::new(), Vec::new());
        for memo in deltas {
            let was_answered = before.contains(&memo.latest().position);
            let is_orphan = self.is_undermined(&memo, &roster) && self.is_orphan(&memo, &roster);
            orphans.extend((is_orphan && !(is_for_sync && was_answered)).then_some(memo.latest().id));
            answered.extend((was_answered || is_for_sync || !is_orphan).then_some(memo.latest().position));
        }
        if answered.iter().any(|position| !before.contains(position)) && data.is_dir() {
            files::save(&disk, ANSWERED_FILE, &minicbor::to_vec(&answered).expect("a Vec takes any write"))
                .ok();
        }
        if is_for_sync {
            *self.synced.lock() = marks;
            self.retain(|Entry { memo, .. }| !(memo.has_left && is_sent(memo)));
        }
        orphans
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
    pub(super) fn is_orphan(&self, memo: &Memo, roster: &Roster) -> bool {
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
