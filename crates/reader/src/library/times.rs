//! The times of the rows in a leaf's objects, so that a query of one week can pass over ten years.

use std::collections::HashMap;
use std::ops::Range;

use blindmesh_rows::{Surveyor, is_no_text};
use blindmesh_seal::ObjectId;
use futures_util::{FutureExt, StreamExt, stream};
use minicbor::{Decode, Encode};

use super::texts::Texts;
use crate::excerpt::{Labelled, OpenBatch, Source};

const CHUNK_BYTES: u64 = 256 << 10;
/// So much of one file is fetched ahead, in at most so many chunks.
const AHEAD_BYTES: u64 = 1 << 20;
const CHUNKS_AT_ONCE: u64 = 1024;
const FILES_AT_ONCE: usize = 8;

/// The first and the last of some times, in microseconds as a logger's clock showed them.
pub type Times = (i64, i64);
pub(crate) const ALWAYS: Times = (i64::MIN, i64::MAX);
pub(crate) const NEVER: Times = (i64::MAX, i64::MIN);

/// Some bytes of one file.
#[derive(Clone, PartialEq, Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct Reach {
    /// The id of a growing file, or of a whole object.
    #[n(0)] pub file: ObjectId,
    #[n(1)] pub bytes: Range<u64>,
    #[n(2)] pub lines: u64,
    /// They have no row outside these. Unless that is all time, they are whole lines that a query may pass over.
    #[n(3)] pub times: Times,
}

/// Objects that follow each other in one file.
struct Strand<'a> {
    file: ObjectId,
    bytes: Range<u64>,
    objects: Vec<(&'a OpenBatch, Labelled<'a>)>,
}

pub(crate) fn hull(all: impl IntoIterator<Item = Times>) -> Times {
    all.into_iter().fold(NEVER, |one, other| (one.0.min(other.0), one.1.max(other.1)))
}

pub(crate) fn meet(one: Times, other: Times) -> bool {
    one.0.max(other.0) <= one.1.min(other.1)
}

/// Adds to a leaf's reaches those of its next batches.
pub(super) async fn survey(
    source: &dyn Source,
    texts: &Texts,
    batches: &[OpenBatch],
    reaches: &mut Vec<Reach>,
) {
    let (mut strands, mut last) = (Vec::<Strand>::new(), HashMap::<_, usize>::new());
    for (open, object) in batches.iter().flat_map(|open| open.objects().map(move |it| (open, it))) {
        let (file, bytes) = place_of(open, object);
        // A file's first save stands apart, since every query needs its header.
        let goes_on = |it: &Strand| {
            let is_cut_short =
                it.objects.last().and_then(|it| it.1.label.part).is_some_and(|it| it.more_follows);
            it.bytes.end == bytes.start && (it.bytes.start > 0 || is_cut_short)
        };
        match last.get(&file).copied().filter(|&at| goes_on(&strands[at])) {
            _ if bytes.is_empty() => {}
            Some(at) => {
                strands[at].bytes.end = bytes.end;
                strands[at].objects.push((open, object));
            }
            None => {
                last.insert(file, strands.len());
                strands.push(Strand { file, bytes, objects: vec![(open, object)] });
            }
        }
    }
    let found = stream::iter(Vec::from_iter(strands.iter().map(|it| it.survey(source, texts).boxed())));
    for (strand, found) in strands.iter().zip(found.buffered(FILES_AT_ONCE).collect::<Vec<_>>().await) {
        let (lines, times) = found.unwrap_or((0, ALWAYS));
        let mut reach = Reach { file: strand.file, bytes: strand.bytes.clone(), lines, times };
        match reaches.iter_mut().rfind(|it| it.file == reach.file) {
            // What is missing between the two could be of any time.
            Some(before) if before.bytes.end != reach.bytes.start => reach.times = ALWAYS,
            Some(before) if before.bytes.start > 0 => {
                (before.bytes.end, before.lines) = (reach.bytes.end, before.lines + lines);
                before.times = hull([before.times, times]);
                continue;
            }
            _ => {}
        }
        reaches.push(reach);
    }
}

fn place_of(open: &OpenBatch, object: Labelled) -> (ObjectId, Range<u64>) {
    match object.label.part {
        Some(part) => (
            ObjectId::of_file(open.batch.producer(), part.file),
            part.offset..part.offset.saturating_add(object.size),
        ),
        None => (object.id, 0..object.size),
    }
}

/// Whether what a librarian says takes in all that was found here of the same batches.
pub(super) fn cover(said: &[Reach], found: &[Reach]) -> bool {
    found.iter().all(|found| {
        let touches = |it: &&Reach| {
            it.file == found.file && it.bytes.start < found.bytes.end && found.bytes.start < it.bytes.end
        };
        let times = hull(said.iter().filter(touches).map(|it| it.times));
        // This laptop may have failed to read what the librarian could.
        said.iter().any(|it| touches(&it)) && (found.times == ALWAYS || hull([times, found.times]) == times)
    })
}

impl Strand<'_> {
    async fn survey(&self, source: &dyn Source, texts: &Texts) -> Option<(u64, Times)> {
        let first = self.objects.first()?.1.label;
        if is_no_text(&first.name) {
            return Some((0, NEVER));
        } else if self.bytes.start > 0 && first.part?.marks?.begins_in_mid_row() {
            return None;
        }
        let mut surveyor = Surveyor::at(self.bytes.start);
        if let Some(all) = self.objects.iter().map(|it| texts.get(it.1.position)).collect::<Option<Vec<_>>>()
        {
            return all.into_iter().all(|it| surveyor.feed(it)).then(|| surveyor.finish())?;
        }
        let chunks = Vec::from_iter(self.objects.iter().flat_map(|&(open, object)| {
            let starts = (0..object.size.div_ceil(CHUNK_BYTES)).map(|it| it * CHUNK_BYTES);
            starts.map(move |start| source.read(open, object, start..object.size.min(start + CHUNK_BYTES)))
        }));
        let at_once = AHEAD_BYTES * chunks.len() as u64 / (self.bytes.end - self.bytes.start);
        let at_once = blindmesh_seal::saturating_usize(at_once.clamp(1, CHUNKS_AT_ONCE));
        let mut chunks = stream::iter(chunks).buffered(at_once);
        while let Some(chunk) = chunks.next().await {
            surveyor.feed(&chunk?).then_some(())?;
        }
        surveyor.finish()
    }
}
