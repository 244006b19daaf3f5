//! An *orphan* is a delta that cannot be read by name, since something that it rests on is lost.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_seal::ObjectId;
use blindmesh_store::{FsDisk, files};

use super::{Entry, Memo, Memos};
use crate::threads::blocking;
use crate::{Confirmed, Lack, OutboxMarks};

/// The positions of the deltas that were put, and that a wait has found confirmed, or are written off. If it is lost, a `sync` may fail needlessly.
const ANSWERED_FILE: &str = "answered-deltas";

/// The command that asks for the orphans.
#[derive(Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is named for its command")]
pub enum Asker {
    Put,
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

    /// The orphans that were put, and have not been put again or written off. A watched file needs nobody's help, unless it has
    /// left the folder. Call it as a wait ends. It gives none that an earlier wait found confirmed.
    pub async fn orphans_to_tell(self: &Arc<Self>, confirmed: Confirmed, asker: Asker) -> Vec<ObjectId> {
        let memos = self.clone();
        blocking(move || memos.answer_for_deltas(&confirmed, asker)).await
    }

    fn answer_for_deltas(&self, confirmed: &Confirmed, asker: Asker) -> Vec<ObjectId> {
        let data = self.answering.lock();
        let (marks, disk) = (OutboxMarks::of_all(&self.outboxes), FsDisk::new(&*data));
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
        for delta in deltas.iter().map(|memo| memo.latest()) {
            let was_answered = before.contains(&delta.position);
            let lack = confirmed.lack_of(delta.position..delta.position + 1);
            let is_orphan = lack == Some(Lack::Orphaned);
            orphans.extend((is_orphan && !was_answered).then_some(delta.id));
            let is_settled = matches!(lack, None | Some(Lack::Lost)) || is_orphan && asker == Asker::WriteOff;
            answered.extend((was_answered || is_settled).then_some(delta.position));
        }
        if answered.iter().any(|position| !before.contains(position)) && data.is_dir() {
            files::save(&disk, ANSWERED_FILE, &minicbor::to_vec(&answered).expect("a Vec takes any write"))
                .ok();
        }
        if asker == Asker::Sync {
            *self.synced.lock() = marks;
        }
        let is_spent = |memo: &Memo| memo.has_left || memo.is_bereft;
        self.retain(|Entry { memo, .. }| !(is_spent(memo) && answered.contains(&memo.latest().position)));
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
