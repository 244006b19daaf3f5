//! The ends of the files that a follower has lately been given. They stay in memory, and are found again after a restart.
//! To forget one can only repeat a row.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use blindmesh_seal::{ObjectId, Warrant};
use bytes::Bytes;
use tokio::sync::OnceCell;

use super::{Arrived, Bookmark, Feed};

const MOST_FILES: usize = 256;
/// After a restart, so many of each run's objects are looked through.
const POSITIONS_BACK: u64 = 256;
const LAST_BYTES: u64 = 1024;

#[derive(Clone, Debug, Default)]
pub(super) struct Recent {
    /// The one that has had no news for longest comes first.
    ends: VecDeque<Arc<End>>,
    /// The parts which say that their files' rows are in others.
    pub markers: VecDeque<Arrived>,
    has_looked_back: bool,
}

/// A file's last part that has bytes.
#[derive(Debug)]
pub(super) struct End {
    pub part: Arrived,
    last_bytes: OnceCell<Bytes>,
}

impl Recent {
    pub fn note(&mut self, object: &Arrived) {
        if let Some(Warrant::Within(..)) = object.part.and_then(|it| it.warrant) {
            self.markers.push_back(object.clone());
            self.markers.drain(..self.markers.len().saturating_sub(MOST_FILES));
        } else if object.size > 0 && self.end_of(object.file).is_none_or(|end| end <= object.end()) {
            self.ends.retain(|it| it.part.file != object.file);
            self.ends.push_back(Arc::new(End { part: object.clone(), last_bytes: OnceCell::new() }));
            self.ends.drain(..self.ends.len().saturating_sub(MOST_FILES));
        }
    }

    pub fn end_of(&self, file: ObjectId) -> Option<u64> {
        self.latest_first().find(|it| it.part.file == file).map(|it| it.part.end())
    }

    pub fn is_merged(&self, file: ObjectId) -> bool {
        self.markers.iter().any(|it| it.file == file)
    }

    pub fn latest_first(&self) -> impl Iterator<Item = &End> {
        self.ends.iter().rev().map(|it| &**it)
    }
}

impl Bookmark {
    /// The last part of each file that has lately been given, or is about to be. The latest comes first.
    pub fn given_lately(&self) -> Vec<Arrived> {
        self.recent.latest_first().map(|it| &it.part).cloned().collect()
    }
}

impl End {
    pub async fn last_bytes(&self, feed: &Feed) -> Option<&Bytes> {
        let range = self.part.size.saturating_sub(LAST_BYTES)..self.part.size;
        let read = || async { feed.read(&self.part, range).await.map(|it| Bytes::copy_from_slice(&it)) };
        self.last_bytes.get_or_try_init(read).await.ok()
    }
}

impl Feed {
    /// Finds what an earlier follower with this bookmark was given last, unless that has been done.
    pub(super) async fn look_back(
        &self,
        bookmark: &mut Bookmark,
        news: &[Arrived],
        followed: &(dyn Fn(&str) -> bool + Sync),
    ) {
        if bookmark.recent.has_looked_back {
            return;
        }
        let due: HashSet<_> =
            news.iter().map(Arrived::id).chain(bookmark.owed.iter().map(|it| it.1)).collect();
        let mut passed = Vec::new();
        for (&producer, runs) in &bookmark.runs {
            passed.extend(
                self.last_on(producer, runs, POSITIONS_BACK + news.len() as u64).await.unwrap_or_default(),
            );
        }
        passed.retain(|it| !due.contains(&it.id()) && (it.size == 0 || followed(&it.name)));
        passed.sort_by_key(|it| (it.saved_ns, it.position()));
        let (mut recent, since) = (Recent { has_looked_back: true, ..Recent::default() }, &bookmark.recent);
        passed
            .iter()
            .chain(since.ends.iter().map(|it| &it.part))
            .chain(&since.markers)
            .for_each(|it| recent.note(it));
        bookmark.recent = Arc::new(recent);
    }
}
