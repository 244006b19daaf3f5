//! Reading the parts that a sheet has left out: from a repack if there is one, and otherwise from their own batches.

use std::ops::Range;
use std::sync::Arc;

use blindmesh_pack::delta::MAX_BASES;
use blindmesh_seal::{Base, Delta, MachineId, Mark, Part, saturating_usize};
use blindmesh_store::Run;
use bytes::Bytes;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};

use super::source::{Labelled, NoShortcut, OpenBatch, Source, Tried, batches_at, walk_back};
use super::{Remote, View};
use crate::feed::unfollowed;
use crate::fetch::object::{Located, Opened};
use crate::fetch::pipeline::unpack;
use crate::fetch::rebuild::Plaintext;
use crate::library::Folded;
use crate::resolve::layout::Lookup;
use crate::{Error, Reader, Result};

const PARTS_AT_ONCE: usize = 2048;
const LONGEST_STEP: u64 = 4096;

/// One part of a file, and where it is.
pub(crate) struct Placed {
    pub object: Located,
    pub part: Part,
    pub size: u64,
}

impl Placed {
    pub fn of(open: &OpenBatch, object: Labelled) -> Option<Self> {
        Some(Self { object: open.locate(object), part: object.label.part?, size: object.size })
    }

    pub fn end(&self) -> u64 {
        self.part.offset + self.size
    }
}

/// The parts of a file, in order, from the one that has the offset `from` to the one that ends at the joint `end`. They
/// are looked for backwards from a run's tip, at first among `step` positions. `None` if the run does not have them all.
pub(crate) async fn parts_back(
    source: &dyn Source,
    (producer, mut run): (MachineId, Run),
    (file, from, mut end): (u64, u64, (u64, Mark)),
    mut step: u64,
) -> Tried<Option<Vec<Placed>>> {
    let mut parts = Vec::new();
    while from < end.0 {
        if run.start >= run.end {
            return Ok(None);
        }
        step = step.clamp(1, LONGEST_STEP);
        for open in source.open(walk_back(source, producer, run, run.end.saturating_sub(step)).await?).await?
        {
            for it in Vec::from_iter(open.objects().filter_map(|it| Placed::of(&open, it))).into_iter().rev()
            {
                let Some(marks) = it.part.marks.filter(|_| it.part.file == file && it.size > 0) else {
                    continue;
                };
                if from < end.0 && (it.end(), marks.after) == end {
                    end = (it.part.offset, marks.before);
                    parts.push(it);
                }
            }
            (run.end, run.tip) = open.batch.prev().map_or((0, run.tip), |tip| (open.batch.first(), tip));
        }
        step *= 2;
    }
    parts.reverse();
    Ok(Some(parts))
}

/// The parts that a fold stands for, from the one that has this offset of their file.
pub(crate) async fn parts_of(source: &dyn Source, fold: &Folded, from: u64) -> Tried<Vec<Placed>> {
    let Folded { producer, file, bytes, marks, run, .. } = fold;
    let step = (run.end - run.start).saturating_mul(bytes.end - from) / (bytes.end - bytes.start) + 1;
    let parts = parts_back(source, (*producer, *run), (*file, from, (bytes.end, marks.after)), step).await?;
    let is_as_claimed = |first: &Placed| {
        bytes.start < first.part.offset
            || (first.part.offset, first.part.marks.map(|it| it.before)) == (bytes.start, Some(marks.before))
    };
    let parts = parts.filter(|parts| parts.first().is_none_or(is_as_claimed));
    parts.ok_or(NoShortcut::FalseSheet("it joins parts that do not follow each other"))
}

async fn locate(
    source: &dyn Source,
    producer: MachineId,
    runs: Vec<Run>,
    base: Base,
) -> Tried<Option<Located>> {
    for run in runs.into_iter().filter(|run| run.positions().contains(&base.position)).collect::<Vec<_>>() {
        for batch in batches_at(source, producer, run, base.position..base.position + 1).await? {
            if let Some((index, _)) = (0..).zip(batch.items()).find(|(_, item)| item.id == base.id) {
                return Ok(Some(Located::at(base.id, batch.reference(), index)));
            }
        }
    }
    Ok(None)
}

impl Reader {
    /// Opens an object, or whatever it stands for in an excerpt. Gives the range of that which has this range of it.
    pub(crate) async fn open_range(
        &self,
        object: &Located,
        range: Range<u64>,
    ) -> Result<(Opened, Range<u64>)> {
        let Some((view, fold)) = self.view().and_then(|view| Some((view, view.excerpt.fold_of(&object.id)?)))
        else {
            return Ok((self.open_object(object).await?, range));
        };
        let in_file = fold.bytes.start + range.start..fold.bytes.start + range.end;
        let bytes = self
            .unfold(view, &fold, in_file)
            .await
            .map_err(|why| self.failure_to_unfold(view, &fold, why))?;
        Ok((
            Opened::of_plaintext(view.remote.roster().mesh(), object.id, fold.producer, bytes),
            0..range.end - range.start,
        ))
    }

    /// Opens one object, whose batch need not be listed here if it is in an excerpt.
    pub(crate) async fn open_object(&self, object: &Located) -> Result<Opened> {
        match self.view() {
            Some(view) => self.open_unlisted(&view.remote, object).await,
            None => self.parts.opener.open(object, self.demand()).await,
        }
    }

    pub(crate) async fn open_unlisted(&self, remote: &Remote, object: &Located) -> Result<Opened> {
        let attempt = || async {
            let mut outcome = Err(Error::Unreachable(object.id));
            for (batch, index) in &object.places {
                if outcome.is_err()
                    && let Ok(batch) = remote.batch(batch).await
                {
                    outcome = self.parts.opener.open_in((&batch, *index), object, self.demand()).await;
                }
            }
            outcome
        };
        self.parts.ranges.with_retries(self.demand(), attempt).await
    }

    /// Some bytes of an object that need not be listed here. If it is a delta, its bases are looked for on its producer's `runs`.
    pub(crate) async fn read_unlisted(
        &self,
        remote: &Remote,
        object: &Located,
        range: Range<u64>,
        runs: impl Fn() -> Tried<Vec<Run>>,
    ) -> Result<Bytes> {
        let (object, mut bases) = (self.open_unlisted(remote, object).await?, Vec::new());
        while let Some(Delta { base, .. }) =
            bases.last().unwrap_or(&object).label.delta.filter(|_| bases.len() < MAX_BASES)
        {
            let located = async { locate(remote, object.producer, runs()?, base).await };
            let located = located.await.map_err(unfollowed)?;
            let located = located.ok_or(Error::NoBase { delta: object.id, base: base.id })?;
            bases.push(self.open_unlisted(remote, &located).await?);
        }
        Plaintext::of(object, bases, |id, portion| unpack(id, portion).boxed()).await?.read_range(range).await
    }

    /// The bytes of some parts, joined.
    pub(crate) async fn read_parts(&self, remote: &Remote, parts: &[Placed]) -> Result<Bytes> {
        let read = async |index: usize| {
            Plaintext::read_all(self.open_unlisted(remote, &parts[index].object).await?).await
        };
        let all: Vec<_> =
            stream::iter(0..parts.len()).map(read).buffered(PARTS_AT_ONCE).try_collect().await?;
        Ok(all.concat().into())
    }

    /// The part that ends at this offset of its file, among those that an object stands for.
    pub(crate) async fn folded_part(&self, object: &Located, end: u64) -> Result<Option<Located>> {
        let fold = self.view().and_then(|view| Some((view, view.excerpt.fold_of(&object.id)?)));
        let Some((view, fold)) = fold.filter(|(_, it)| it.bytes.start < end && end < it.bytes.end) else {
            return Ok(None);
        };
        let parts = parts_of(&*view.remote, &fold, end - 1)
            .await
            .map_err(|why| self.failure_to_unfold(view, &fold, why))?;
        Ok(parts.into_iter().next().filter(|it| it.end() == end).map(|it| it.object))
    }

    /// Adds to the excerpt the parts of a name that a sheet has left out around this offset.
    pub(crate) async fn unfold_around(&self, name: &str, offset: u64) -> Result<()> {
        let Some(view) = self.view() else { return Ok(()) };
        for fold in view.excerpt.folds_of(name).await?.iter().filter(|it| it.bytes.contains(&offset)) {
            let added = view.excerpt.add_parts_of(&*view.remote, fold).await;
            added.map_err(|why| self.failure_to_unfold(view, fold, why))?;
        }
        Ok(())
    }

    /// Whether a part of a name that a sheet has left out has a time in this range.
    pub(crate) async fn has_folded_dated(&self, name: &str, times_ns: &Range<u64>) -> Result<bool> {
        let Some(view) = self.view() else { return Ok(false) };
        let mut folds = view.excerpt.folds_of(name).await?;
        folds.retain(|it| it.times_ns.start < times_ns.end && times_ns.start < it.times_ns.end);
        for fold in folds {
            // Its times are in order, and it is mostly the last that are asked about.
            let mut from = fold.bytes.end - 1;
            loop {
                let parts = parts_of(&*view.remote, &fold, from)
                    .await
                    .map_err(|why| self.failure_to_unfold(view, &fold, why))?;
                if parts.iter().any(|it| it.object.id != fold.id && times_ns.contains(&it.object.time_ns)) {
                    return Ok(true);
                }
                let may_follow_one =
                    |it: &&Placed| fold.bytes.start < it.part.offset && times_ns.start <= it.object.time_ns;
                let Some(first) = parts.first().filter(may_follow_one) else { break };
                from = first
                    .part
                    .offset
                    .saturating_sub(fold.bytes.end - first.part.offset)
                    .max(fold.bytes.start);
            }
        }
        Ok(false)
    }

    /// The time of a part or, if it stands for several that a manifest leaves out, of the first of those.
    pub(crate) async fn first_time_of(&self, part: &crate::catalog::Object) -> Result<u64> {
        let Some(view) = self.view() else { return Ok(part.details.time_ns) };
        let fold = view.excerpt.folds_of(&part.key.name).await?.into_iter().find(|it| it.id == part.key.id);
        Ok(fold.map_or(part.details.time_ns, |it| it.times_ns.start))
    }

    async fn unfold(&self, view: &Arc<View>, fold: &Folded, wanted: Range<u64>) -> Tried<Bytes> {
        let cut = |bytes: Bytes, start: u64| {
            bytes.slice(saturating_usize(wanted.start - start)..saturating_usize(wanted.end - start))
        };
        if let Some(repack) = &fold.repack {
            match repack.read(&*view.remote).await {
                Ok(bytes) => return Ok(cut(bytes, repack.bytes.start)),
                Err(why) => self.parts.librarians.note(view.librarian, &why),
            }
        }
        let mut parts = parts_of(&*view.remote, fold, wanted.start).await?;
        parts.retain(|it| it.part.offset < wanted.end);
        let start = parts.first().map_or(wanted.start, |first| first.part.offset);
        Ok(cut(self.read_parts(&view.remote, &parts).await?, start))
    }

    fn failure_to_unfold(&self, view: &View, fold: &Folded, why: NoShortcut) -> Error {
        self.parts.librarians.note(view.librarian, &why);
        match why {
            NoShortcut::Failed(error) => error,
            NoShortcut::Sealed => Error::NoKey(fold.id),
            NoShortcut::FalseSheet(_) => Error::FalseManifest,
            _ => Error::Unreachable(fold.id),
        }
    }
}

impl super::Excerpt {
    async fn folds_of(self: &Arc<Self>, name: &str) -> Result<Vec<Folded>> {
        let (this, name) = (self.clone(), name.to_owned());
        self.query(move |snapshot, _| {
            let mut folds = Vec::new();
            for name in super::needs::labelled_names(&name) {
                snapshot.versions(&name, |it| {
                    folds.extend(this.fold_of(&it.key.id));
                    Ok(true)
                })?;
            }
            Ok(folds)
        })
        .await
    }

    /// Adds the batches of the parts that a fold stands for. The fold stays, as another way to the same bytes.
    pub(super) async fn add_parts_of(self: &Arc<Self>, source: &dyn Source, fold: &Folded) -> Tried<()> {
        let batches = source.open(walk_back(source, fold.producer, fold.run, fold.run.start).await?).await?;
        Ok(self.add(batches.into_iter().rev().map(|it| it.arrival).collect(), &[]).await?)
    }
}
