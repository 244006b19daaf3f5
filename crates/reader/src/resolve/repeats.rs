//! Leaving out the conflicts, and the listed versions, that only repeat bytes of another version.
//!
//! A wiped or restored gateway saves rows again that its predecessor had saved. The catalog cannot show that they are
//! the same, since it keeps no hash of any contents. So this looks at labels and, failing that, at the bytes.

use std::collections::HashMap;
use std::ops::Range;

use blindmesh_seal::ObjectId;
use tokio::sync::OnceCell;

use crate::catalog::labels::Digest;
use crate::content::comparing::{Retracted, past_continuations, station_of};
use crate::content::evidence::{Evidence, Question, SIDE_TIMEOUT, Verdicts, remembered};
use crate::resolve::conflict::{Conflict, MAX_CONFLICTS};
use crate::resolve::layout::{Layout, Lookup};
use crate::resolve::naming::{Files, is_old};
use crate::resolve::versions::{Cause, Content};
use crate::resolve::{Choice, Reading, Which, resolve};
use crate::{Answer, Doubt, Doubts, File, Flaw, Reader, Result, Stat, Version, Whereabouts};

/// Up to this much of both versions is fetched, to compare them.
const MAX_COMPARED_BYTES: u64 = 16 << 20;

impl Answer<Reading> {
    pub(crate) async fn without_repeats(self, evidence: &impl Evidence) -> Result<Answer<Layout>> {
        let Reading { layout, compared, beside_retracted } = self.value;
        let mut doubts = layout.confirmed(self.doubts, evidence).await;
        if let Some(compared) = compared {
            doubts.extend(Box::pin(compared.doubt(&layout, evidence)).await?);
        }
        if let Some(last) = beside_retracted {
            let retracted = Retracted::at(station_of(&layout.stat.name), evidence).await?;
            let is_told = |id| doubts.iter().any(|it| matches!(it, Doubt::Conflict(it) if it.version == id));
            let mut more = Box::pin(retracted.doubts_of(&last, &layout, evidence)).await?;
            more.retain(|it| !matches!(it, Doubt::Flaw(_, Flaw::CopyOfRetracted(id, _)) if is_told(*id)));
            doubts.extend(more);
        }
        Ok(Answer { value: layout, doubts })
    }
}

impl Layout {
    /// Its doubts, less the conflicts that only repeat its bytes.
    pub(crate) async fn confirmed(&self, all: Doubts, evidence: &impl Evidence) -> Doubts {
        let (mut doubts, mut conflicts) = (Doubts::default(), 0);
        for doubt in all {
            // A gateway may have named a twin that is left out for this very file.
            if let Doubt::Conflict(Conflict { other_name: other, cause: Cause::SharedRows, .. })
            | Doubt::Flaw(_, Flaw::Twin(other, _)) = &doubt
                && let Ok(found) =
                    Box::pin(past_continuations(Whereabouts::Listed(other.clone()), evidence)).await
                && found.names().contains(&self.stat.name)
            {
                continue;
            }
            if let Doubt::Conflict(conflict) = &doubt {
                let is_told = conflict.cause == Cause::PutBack
                    && doubts
                        .iter()
                        .any(|it| matches!(it, Doubt::Conflict(it) if it.version == conflict.version));
                if is_told
                    || conflicts == MAX_CONFLICTS
                    || self.repeats(conflict, evidence).await == Some(true)
                {
                    continue;
                }
                conflicts += 1;
            }
            doubts.extend([doubt]);
        }
        doubts
    }

    async fn repeats(&self, conflict: &Conflict, evidence: &impl Evidence) -> Option<bool> {
        // Only the parts of a file that grew have digests.
        self.stat.file.filter(|_| conflict.cause != Cause::SharedRows)?;
        if conflict.cause == Cause::SavedAgain {
            return self.has_bytes_of(conflict, evidence).await.map(|has_them| !has_them);
        }
        if conflict.cause == Cause::Branch {
            if let Some((offset, part)) =
                lone_unmarked(&conflict.other_name, conflict.version, evidence).await
            {
                // The first release saved rows again after a crash, and gave them no digest.
                let size = part.stat.size;
                let ours = evidence.bytes_of(self, offset..offset.saturating_add(size)).await?;
                return Some(ours == evidence.bytes_of(&part, 0..size).await?);
            }
            // The order is known, and the only doubt is whether the other has rows that this lacks.
            return self.has_all_of(conflict.version, evidence).await;
        }
        if conflict.cause == Cause::PutBack {
            return self.has_all_of(conflict.version, evidence).await;
        }
        if conflict.cause == Cause::Unordered && self.has_no_claim(conflict, evidence).await == Some(true) {
            return Some(true);
        }
        Some(evidence.digest_of(conflict.version).await? == evidence.digest_of(self.stat.id).await?)
    }

    /// Whether another disk's file is no rival for the name, whichever was saved last: it has moved on, is only the start
    /// of another, or is listed aside and its disk was outlived.
    /// A card that is wiped saves its logger's files again before it has heard of any archive.
    async fn has_no_claim(&self, conflict: &Conflict, evidence: &impl Evidence) -> Option<bool> {
        let (name, ours, theirs) = (conflict.name.clone(), self.stat.id, conflict.version);
        let found = evidence.query(move |snapshot, visibility| {
            let (files, last) = (Files { snapshot, visibility }, |id| {
                resolve(&name, Which::Version(id), snapshot, visibility)
                    .map(|it| it.found().map(Choice::into_last))
            });
            let Some((ours, theirs)) = last(ours)?.zip(last(theirs)?) else { return Ok(None) };
            if is_old(&ours) || theirs.part_end().is_none_or(|end| end == 0) {
                return Ok(None);
            }
            // Its logger may have cut the file back. A clock proves no order, but it is reason enough for doubt.
            let is_shorter = theirs.part_end() < ours.part_end();
            let mut seems_later = theirs.details.time_ns > ours.details.time_ns
                || is_shorter && theirs.details.time_ns == ours.details.time_ns;
            // But no logger then adds the same rows again, bit by bit. So it is the clock that has gone back.
            if let Some(part) = theirs.details.part.filter(|_| seems_later && theirs.details.size > 0) {
                snapshot.parts_before((theirs.producer(), part.file), part.offset, |it| {
                    let is_before = it.details.size > 0 && it.part_end() == Some(part.offset);
                    seems_later &= !(is_before
                        && ours.details.time_ns < it.details.time_ns
                        && it.details.time_ns < theirs.details.time_ns);
                    Ok(!is_before)
                })?;
            }
            // Nor does a clock prove that it was earlier. Where the frontier does not, the watcher vouches for its file.
            let is_outlived = |era| ours.details.is_surely_after(era, theirs.position());
            seems_later |= is_shorter && !theirs.era().is_none_or(is_outlived);
            let (end, place) = files.follow(theirs.clone())?;
            // A third disk that has the file elsewhere may never have had it here, and so may have another under this name.
            let is_a_move = files.is_on_disk_of(&theirs, &end)?
                || files.is_on_disk_of(&end, &ours)?
                || files.is_on_disk_of(&ours, &end)?;
            match place.name(&end) {
                _ if end.key.name != name => Ok(is_a_move.then_some(None)),
                Some(aside) if aside != name && !seems_later => {
                    let choice = resolve(&aside, Which::Latest, snapshot, visibility)?.found();
                    Ok(choice.map(|it| it.compared()).transpose()?.flatten().map(Some))
                }
                _ => Ok(None),
            }
        });
        let Some(theirs) = found.await.ok()?? else { return Some(true) };
        Box::pin(theirs.was_outlived(self.stat.name.clone(), ours, evidence)).await
    }

    /// Whether this file has the bytes of that one part, where its own file had them.
    async fn has_bytes_of(&self, conflict: &Conflict, evidence: &impl Evidence) -> Option<bool> {
        let (name, version) = (conflict.other_name.clone(), conflict.version);
        let compare = async {
            let part = evidence.query(move |snapshot, visibility| {
                Ok(resolve(&name, Which::Version(version), snapshot, visibility)?
                    .found()
                    .and_then(|it| it.lone_part()))
            });
            let (offset, part) = part.await.ok()??;
            let size = part.stat.size;
            let ours = self.place_of(offset..offset.saturating_add(size))?;
            Some(evidence.bytes_of(self, ours).await? == evidence.bytes_of(&part, 0..size).await?)
        };
        remembered(self.question("has the part", version), evidence, compare).await
    }

    /// Whether this file begins with all the bytes of another version of its name.
    pub(crate) async fn has_all_of(&self, version: ObjectId, evidence: &impl Evidence) -> Option<bool> {
        let theirs = evidence.digest_of(version).await?;
        if theirs.end >= self.stat.size {
            return Some(evidence.digest_of(self.stat.id).await? == theirs);
        }
        match self.part_ending_at(theirs.end, evidence).await.ok()? {
            Some(part) => Some(evidence.digest_of(part.id).await? == theirs),
            None => {
                remembered(
                    self.question("begins with", version),
                    evidence,
                    self.begins_with(version, evidence),
                )
                .await
            }
        }
    }

    fn question(&self, kind: &str, version: ObjectId) -> Question {
        Question::new(kind, &[&self.stat.fingerprint, version.as_bytes()])
    }

    /// Compares the bytes, from where the two stop having the same parts to the other's end.
    async fn begins_with(&self, version: ObjectId, evidence: &impl Evidence) -> Option<bool> {
        let theirs = layout_of(&self.stat.name, version, evidence).await?;
        let shared =
            self.pieces.iter().zip(&theirs.pieces).take_while(|(a, b)| a == b && a.content != Content::Gap);
        let start = shared.last().map_or(0, |(piece, _)| piece.end());
        let range = start..theirs.stat.size;
        if range.end > self.stat.size || range.end.saturating_sub(range.start) > MAX_COMPARED_BYTES {
            return None;
        }
        theirs.pieces_within(&range).ok()?;
        let ours = layout_of(&self.stat.name, self.stat.id, evidence).await?;
        Some(evidence.bytes_of(&ours, range.clone()).await? == evidence.bytes_of(&theirs, range).await?)
    }
}

impl Reader {
    /// Leaves out each version that a later one of the same file only continues. A gateway that crashed before it had
    /// noted a part saves those rows again, and that makes no new version. One that cannot be compared now stays.
    pub(crate) async fn without_continued(
        &self,
        versions: Vec<Version>,
        given: &[Version],
        doubts: &Doubts,
    ) -> Vec<Version> {
        let kind = |it: &Version| (it.stat.file, it.suspect, it.retracted);
        let is_warned_of = |id| doubts.iter().any(|it| matches!(it, Doubt::Conflict(it) if it.version == id));
        // For each growing file, the versions that are kept. Each is laid out when it is first compared.
        let mut later = HashMap::<_, Vec<(ObjectId, OnceCell<Option<Layout>>)>>::new();
        for version in given.iter().filter(|it| it.stat.file.is_some()) {
            later.entry(kind(version)).or_default().push((version.stat.id, OnceCell::new()));
        }
        let mut kept = Vec::new();
        'versions: for version in versions {
            let Stat { id, name, file, .. } = &version.stat;
            if file.is_some() {
                let later = later.entry(kind(&version)).or_default();
                for (other, layout) in later.iter().filter(|_| !version.latest && !is_warned_of(*id)) {
                    if let Some(layout) = layout.get_or_init(|| layout_of(name, *other, self)).await
                        && layout.gaps().count() == 0
                        && layout.has_all_of(*id, self).await == Some(true)
                    {
                        continue 'versions;
                    }
                }
                later.push((*id, OnceCell::new()));
            }
            kept.push(version);
        }
        kept
    }
}

/// Where a part of the first format begins, and its own bytes. `None` for any other object.
async fn lone_unmarked(name: &str, part: ObjectId, catalog: &impl Lookup) -> Option<(u64, Layout)> {
    let name = name.to_owned();
    let found = catalog.query(move |snapshot, visibility| {
        Ok(resolve(&name, Which::Version(part), snapshot, visibility)?
            .found()
            .and_then(|it| it.lone_unmarked()))
    });
    found.await.ok()?
}

/// How a version is laid out, for comparing it and not for showing it.
async fn layout_of(name: &str, version: ObjectId, catalog: &impl Lookup) -> Option<Layout> {
    let name = name.to_owned();
    let layout = catalog.query(move |snapshot, visibility| {
        resolve(&name, Which::Version(version), snapshot, visibility)?
            .try_map(|choice| choice.read(&Doubts::default()))
    });
    Some(layout.await.ok()?.found()?.despite_doubts().layout)
}

impl Evidence for Reader {
    async fn unless_slow<R>(&self, work: impl Future<Output = Option<R>>) -> Option<R> {
        tokio::time::timeout(SIDE_TIMEOUT, work).await.ok()?
    }

    fn verdicts(&self) -> Option<&Verdicts> {
        Some(&self.parts.verdicts)
    }

    async fn digest_of(&self, part: ObjectId) -> Option<Digest> {
        let part = self.open_label(part).await?;
        Digest::of(&part.label, part.plaintext_len())
    }

    async fn bytes_of(&self, file: &Layout, range: Range<u64>) -> Option<Vec<u8>> {
        let (mut contents, mut all) = (File::new(self, file.clone()).read(range).ok()?, Vec::new());
        while let Some(bytes) = contents.next().await.ok()? {
            all.extend_from_slice(&bytes);
        }
        Some(all)
    }
}
