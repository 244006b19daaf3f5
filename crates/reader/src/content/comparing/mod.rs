//! What only the bytes of files can show.
//!
//! - `continued` leaves a file out of a listing if the one that took its place begins with all of it. Its gateway would have
//!   gone on with it, had it known of it.
//! - `shared` says whether a file that is read repeats the rows of its [neighbours](crate::resolve::naming::Neighbour), and
//!   `retracted` whether it has retracted ones. Both ask `blocks`, which asks [`blindmesh_rows::shared`] and keeps the verdict.
//! - `begun` finds that a file which was saved again is older than its first part.
//! - `outlived` tells from a log's bytes which of two cards saw the logger's folder last.
//! - `snapshots` ends the warning of a database that an earlier release folded, if no snapshot lacks a row of the one before.

mod begun;
mod blocks;
mod continued;
mod outlived;
mod retracted;
mod shared;
mod snapshots;

pub(crate) use self::blocks::RowCache;
pub(crate) use self::continued::{Candidates, past_continuations};
pub(crate) use self::retracted::{Memo, Retracted};
pub(crate) use self::snapshots::Allowance;
use crate::catalog::Object;
use crate::content::evidence::{Evidence, Question, remembered};
use crate::resolve::layout::{Layout, Parts};
use crate::resolve::naming::{Files, Neighbour, is_old};
use crate::{Doubts, Fingerprint, Reader, Result};

/// A file as a name reads, which may have to be compared with later ones.
#[derive(Clone)]
pub(crate) struct Compared {
    /// Where it is listed.
    pub name: String,
    /// Its last trusted part.
    end: Object,
    side: Side,
    is_aside: bool,
}

/// One of two files that are compared. It is laid out only if no verdict is known.
#[derive(Clone)]
struct Side {
    end: Object,
    size: u64,
    fingerprint: Fingerprint,
}

/// The start of a full name, up to and with its first slash.
pub(crate) fn station_of(name: &str) -> &str {
    &name[..name.find('/').map_or(0, |slash| slash + 1)]
}

impl Compared {
    /// `end` is the file's last trusted part, and `shown` what it reads as, under the name that it is listed by.
    pub fn new(end: &Object, shown: &Parts) -> Result<Self> {
        let name = shown.last.key.name.clone();
        Ok(Self { is_aside: name != end.key.name, name, end: end.clone(), side: Side::of(shown)? })
    }

    /// The files that it is compared with when it is read.
    pub fn neighbours(&self, files: Files) -> Result<Vec<Neighbour>> {
        files.neighbours(&self.end, self.is_aside)
    }

    /// The id that its warning gives. To settle an old part's own id would take its file out of the listing.
    fn warning_id(&self) -> blindmesh_seal::ObjectId {
        if is_old(&self.end) { self.side.end.key.id.as_join() } else { self.side.end.key.id }
    }
}

impl Reader {
    /// The doubts that a read of each of these names would have, for a mirror that has their bytes already.
    pub async fn doubts_of_reads(&self, mut names: Vec<String>) -> Vec<Doubts> {
        let (reader, mut all) = (self.clone().demanding(crate::Demand::AtHand), Vec::new());
        while !names.is_empty() {
            let opened = reader.open_some(names.clone(), &Doubts::default()).await;
            names.drain(..opened.len());
            // A name that cannot be opened now has moved, and the next pass finds it.
            all.extend(opened.into_iter().map(|it| it.map(|it| it.doubts).unwrap_or_default()));
        }
        all
    }
}

impl Side {
    fn of(parts: &Parts) -> Result<Self> {
        let stat = parts.stat()?;
        Ok(Self { end: parts.last.clone(), size: stat.size, fingerprint: stat.fingerprint })
    }

    fn ending_with(end: &Object, files: Files) -> Result<Self> {
        Self::of(&Parts::new(end.clone(), files.snapshot, files.visibility))
    }

    async fn layout(&self, evidence: &impl Evidence) -> Option<Layout> {
        let end = self.end.clone();
        let query = evidence.query(move |snapshot, visibility| {
            Parts::new(end.clone(), snapshot, visibility).layout().cloned()
        });
        query.await.ok()
    }

    /// The verdict on a later file's first bytes. It goes on growing, which changes none. So it is known by its key, its
    /// era, and how much is cut out of it.
    ///
    /// But either file may get the parts that it lacks. A verdict that is given beside a gap holds only until one comes.
    async fn remembered(
        &self,
        kind: &str,
        later: &Self,
        evidence: &impl Evidence,
        compare: impl Future<Output = Option<bool>>,
    ) -> Option<bool> {
        let (file, rank) = (later.end.file_id().unwrap_or(later.end.key.id), later.end.key.rank);
        let cut = later.end.part_end().unwrap_or_default().saturating_sub(later.size).cast_signed();
        let numbers =
            [rank.tier, rank.major, rank.minor, cut, blindmesh_rows::VERSION.into()].map(i64::to_le_bytes);
        let beside = |[ours, theirs]: [Vec<u8>; 2]| {
            Question::new(kind, &[&self.fingerprint, file.as_bytes(), numbers.as_flattened(), &ours, &theirs])
        };
        let mut question = beside(Default::default());
        if evidence.verdicts().is_some_and(|it| it.answer(&question).is_none()) {
            question = beside([self.state_of_gaps(evidence).await?, later.state_of_gaps(evidence).await?]);
        }
        remembered(question, evidence, compare).await
    }

    /// Where its gaps are, and how many parts have come that begin before their end. It is empty if there are none.
    async fn state_of_gaps(&self, evidence: &impl Evidence) -> Option<Vec<u8>> {
        let end = self.end.clone();
        let state = evidence.query(move |snapshot, visibility| {
            let parts = Parts::new(end.clone(), snapshot, visibility);
            let mut numbers = Vec::from_iter(parts.layout()?.gaps().flat_map(|gap| [gap.start, gap.end]));
            if let Some(&last) = numbers.last() {
                let mut count = 0;
                snapshot.parts_beside(&end, 0..=last, |it| count += u64::from(visibility.shows(&it)))?;
                numbers.push(count);
            }
            Ok(numbers.into_iter().flat_map(u64::to_le_bytes).collect())
        });
        state.await.ok()
    }
}
