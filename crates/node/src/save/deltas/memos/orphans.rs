//! An *orphan* is a delta that cannot be read by name, since something that it rests on is lost.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::ObjectId;

use super::{Entry, Memo, Memos};
use crate::threads::blocking;
use crate::{Confirmed, Lack, OutboxMarks};

/// The command that asks for the orphans.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named for its command")]
pub enum Asker {
    Import,
    Sync,
    WriteOff,
}

impl Memos {
    /// See [`blindmesh_store::Outbox::gone`].
    pub fn gone(&self) -> Vec<Range<u64>> {
        self.outboxes.iter().filter_map(|outbox| outbox.gone()).collect()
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
    pub async fn orphans_to_tell(self: &Arc<Self>, confirmed: Confirmed, asker: Asker) -> Vec<ObjectId> {
        let memos = self.clone();
        blocking(move || memos.answer_for_deltas(&confirmed, asker)).await
    }

    fn answer_for_deltas(&self, confirmed: &Confirmed, asker: Asker) -> Vec<ObjectId> {
        let (marks, mut orphans) = (OutboxMarks::of_all(&self.outboxes), Vec::new());
        self.add_those_let_go();
        self.note_the_bereft();
        self.retain(|Entry { memo, .. }| {
            let delta = memo.latest();
            if !memo.has_left || !marks.is_released_through(delta.position + 1) {
                return true;
            }
            let lack = confirmed.lack_of(delta.position..delta.position + 1);
            let is_orphan = lack == Some(Lack::Orphaned);
            orphans.extend(is_orphan.then_some(delta.id));
            !(matches!(lack, None | Some(Lack::Lost)) || is_orphan && asker == Asker::WriteOff)
        });
        if asker == Asker::Sync {
            *self.synced.lock() = marks;
        }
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
