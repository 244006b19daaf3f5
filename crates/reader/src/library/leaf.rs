//! A leaf: one stretch of a producer's log, less the batches that only add rows in the middle of files.
//!
//! What it keeps are the producer's own signed batches, with their objects' keys. So no librarian can make up a name, a
//! size or a time. It can only leave something out, or say that parts follow each other when they do not.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use blindmesh_roster::Roster;
use blindmesh_seal::{Batch, Dot, Life, MachineId, Mark, Marks, ObjectId, ObjectKey, Part, life_of};
use blindmesh_store::Run;
use minicbor::bytes::ByteVec;
use minicbor::{Decode, Encode};

use super::times::{cover, hull};
use super::{Address, Reach, Repack, Summary};
use crate::catalog::Arrival;
use crate::excerpt::{Labelled, NoShortcut, OpenBatch, Tried, run_of};

/// Parts are never folded across a multiple of this offset, so a fold's bytes fit in memory.
const FOLD_BYTES: u64 = 1 << 20;

/// A leaf as it is stored.
#[derive(Encode, Decode)]
#[rustfmt::skip]
pub(crate) struct StoredLeaf {
    /// Each with its objects' keys, joined.
    #[n(0)] pub batches: Vec<(ByteVec, ByteVec)>,
    /// What each of their capsules names.
    #[n(1)] pub lives: BTreeMap<Life, Vec<Dot>>,
    #[n(2)] pub followers: BTreeSet<u64>,
    #[n(3)] pub repacks: BTreeMap<u64, (Address, Mark)>,
    #[cbor(n(4), default)] pub reaches: Vec<Reach>,
}

#[derive(Clone, Default)]
pub(crate) struct Leaf {
    batches: Vec<OpenBatch>,
    /// The positions of the parts that simply go on from the last object here under their name, perhaps through parts that
    /// are left out.
    followers: BTreeSet<u64>,
    /// By the position of the part whose checkpoint each must match. The mark is the one that its hash begins with.
    pub repacks: BTreeMap<u64, (Address, Mark)>,
    /// Those of all its objects, with the ones that are left out.
    pub reaches: Vec<Reach>,
}

/// A part that stands in the catalog for itself and for any before it that a leaf has left out, or that a repack has.
#[derive(Clone)]
pub(crate) struct Folded {
    pub id: ObjectId,
    pub producer: MachineId,
    pub file: u64,
    /// The bytes of the file that they have together, and the marks at both ends of those.
    pub bytes: Range<u64>,
    pub marks: Marks,
    /// All their times are among these.
    pub times_ns: Range<u64>,
    /// It ends with the part's batch, and has all of theirs.
    pub run: Run,
    pub repack: Option<Arc<Repack>>,
}

impl Leaf {
    /// Checks every signature, and that the batches lie in order from one end of `run` to the other.
    pub fn open(stored: StoredLeaf, roster: &Roster, producer: MachineId, run: Run) -> Tried<Self> {
        let StoredLeaf { batches, lives, followers, repacks, reaches } = stored;
        let mut leaf = Self { batches: Vec::new(), followers, repacks, reaches };
        for (bytes, keys) in batches {
            let batch = Batch::verify(roster.mesh(), Vec::from(bytes).into()).ok();
            let batch = batch.filter(|it| it.producer() == producer && it.account().is_none());
            let batch =
                batch.ok_or(NoShortcut::FalseSheet("it has a batch that the station did not sign"))?;
            if leaf.batches.last().is_some_and(|last| batch.first() < last.batch.end()) {
                return Err(NoShortcut::FalseSheet("it has batches out of order"));
            }
            let keys = keys.as_chunks().0.iter().map(|&key| ObjectKey::from_bytes(key)).collect();
            let after = lives.get(&life_of(batch.capsule())).map_or(&[][..], Vec::as_slice);
            leaf.batches.push(OpenBatch::new(roster, batch, keys, after));
        }
        if leaf.run() != Some(run) {
            return Err(NoShortcut::FalseSheet("it does not cover what it claims to"));
        }
        if leaf.pairs().filter(|pair| may_follow(*pair)).count() != leaf.followers.len() {
            return Err(NoShortcut::FalseSheet("it joins parts that do not belong together"));
        }
        Ok(leaf)
    }

    pub fn stored(&self) -> StoredLeaf {
        let with_keys = |it: &OpenBatch| {
            (
                it.batch.bytes().to_vec().into(),
                Vec::from_iter(it.keys.iter().flat_map(|key| *key.as_bytes())).into(),
            )
        };
        StoredLeaf {
            batches: self.batches().map(with_keys).collect(),
            lives: self.batches().map(|it| (life_of(it.batch.capsule()), it.arrival.after.clone())).collect(),
            followers: self.followers.clone(),
            repacks: self.repacks.clone(),
            reaches: self.reaches.clone(),
        }
    }

    pub fn batches(&self) -> impl Iterator<Item = &OpenBatch> {
        self.batches.iter()
    }

    /// All that it stands for. Its first and last batches are always kept.
    pub fn run(&self) -> Option<Run> {
        let (first, last) = self.batches.first().zip(self.batches.last())?;
        Some(Run { end: last.batch.end(), tip: last.batch.id(), ..run_of(&first.batch) })
    }

    pub fn bytes(&self) -> usize {
        self.batches().map(|it| it.batch.bytes().len()).sum()
    }

    pub fn summary(&self) -> Summary {
        Summary {
            row_times: Some(hull(self.reaches.iter().map(|it| it.times))),
            ..Summary::of_batches(self.batches())
        }
    }

    /// Adds the batches that follow its last, and leaves out what has now become the middle of a file.
    pub fn extend(&mut self, batches: impl IntoIterator<Item = OpenBatch>) {
        let from = self.run().map_or(0, |run| run.end);
        self.batches.extend(batches);
        let (mut last_by_name, mut followers) = (HashMap::new(), Vec::new());
        for (open, object) in self.objects() {
            if let Some(before) = last_by_name.insert(&object.label.name, (open, object))
                && from <= object.position
                && may_follow((before, (open, object)))
                && is_next(before.1, object)
            {
                followers.push(object.position);
            }
        }
        self.followers.extend(followers);
        self.thin();
    }

    fn thin(&mut self) {
        let followed: HashSet<_> = self.pairs().map(|((_, before), _)| before.position).collect();
        let witnesses: HashSet<_> = self.checkpoints().iter().map(|(_, it)| it.position).collect();
        let is_inner = |it: Labelled| {
            self.followers.contains(&it.position)
                && followed.contains(&it.position)
                && !witnesses.contains(&it.position)
        };
        // The ends of each life say where its objects lie, and how many they are.
        let is_spare =
            |three: &[OpenBatch]| is_one_life(&three[0], &three[2]) && three[1].objects().all(is_inner);
        let spare: HashSet<_> =
            self.batches.windows(3).filter(|it| is_spare(it)).map(|it| it[1].batch.id()).collect();
        for gone in self.batches.extract_if(.., |it| spare.contains(&it.batch.id())) {
            gone.batch.reference().positions().for_each(|position| _ = self.followers.remove(&position));
        }
        self.repacks.retain(|position, _| witnesses.contains(position));
    }

    /// The parts whose checkpoints no later one here takes in.
    pub fn checkpoints(&self) -> Vec<(&OpenBatch, Labelled<'_>)> {
        let start = |it: Labelled| {
            Some((it.label.part?.file, it.label.checkpoint?.bytes_of(it.label.part?, it.size)?.start))
        };
        BTreeMap::from_iter(self.objects().filter_map(|it| Some((start(it.1)?, it)))).into_values().collect()
    }

    /// Whether this leaf, which a librarian wrote, leaves out no more than the one that was made here of the same batches.
    pub fn says_all_of(&self, honest: &Self) -> bool {
        let facts = |leaf: &Self| {
            let StoredLeaf { batches, lives, followers, .. } = leaf.stored();
            // A batch may have been signed twice.
            let keys = Vec::from_iter(batches.into_iter().map(|(_, keys)| keys));
            (Vec::from_iter(leaf.batches().map(|it| it.batch.id())), keys, lives, followers)
        };
        facts(self) == facts(honest) && cover(&self.reaches, &honest.reaches)
    }

    /// Its batches for a catalog. A part that follows some that are left out is widened to stand for those too, just as
    /// if its gateway had gathered them.
    pub fn into_arrivals(self) -> (Vec<Arrival>, Vec<Folded>) {
        let folded = self.folded();
        let by_id: HashMap<_, _> = folded.iter().map(|it| (it.id, it)).collect();
        let mut arrivals = Vec::from_iter(self.batches.into_iter().map(|it| it.arrival));
        for object in arrivals.iter_mut().flat_map(|arrival| &mut arrival.objects) {
            let part = object.label.as_mut().and_then(|label| label.part.as_mut());
            if let Some((fold, part)) = by_id.get(&object.id).zip(part) {
                (part.offset, object.size) = (fold.bytes.start, fold.bytes.end - fold.bytes.start);
                part.marks = Some(fold.marks);
            }
        }
        (arrivals, folded)
    }

    fn folded(&self) -> Vec<Folded> {
        // Going backwards, each part hands its repack on to the one that it follows.
        let (mut repacks, mut folded) = (HashMap::<u64, Arc<Repack>>::new(), Vec::new());
        for ((_, before), (open, object)) in Vec::from_iter(self.pairs()).into_iter().rev() {
            let Some((earlier, part)) = before.label.part.zip(object.label.part) else { continue };
            let own = self.repacks.get(&object.position).and_then(|address| Repack::new(address, object));
            let bytes = earlier.offset + before.size..part.offset + object.size;
            let handed_on = repacks.remove(&object.position);
            let repack = own.map(Arc::new).or(handed_on).filter(|it| it.bytes.start <= bytes.start);
            repacks.extend(repack.clone().map(|it| (before.position, it)));
            if let Some((first, last)) =
                earlier.marks.zip(part.marks).filter(|_| repack.is_some() || !is_next(before, object))
            {
                folded.push(Folded {
                    id: object.id,
                    producer: open.batch.producer(),
                    file: part.file,
                    bytes,
                    marks: Marks { before: first.after, ..last },
                    times_ns: written_ns(before)..written_ns(object).saturating_add(1),
                    run: Run { start: before.position + 1, base: None, ..run_of(&open.batch) },
                    repack,
                });
            }
        }
        // What is left was handed to parts that follow none. Read from their repacks, they cost no capsule.
        let first_of_a_repack = |(open, object): (&OpenBatch, Labelled)| {
            let (repack, part) = (repacks.remove(&object.position)?, object.label.part?);
            let bytes = part.offset..part.offset + object.size;
            (repack.bytes.start <= bytes.start).then_some(Folded {
                id: object.id,
                producer: open.batch.producer(),
                file: part.file,
                bytes,
                marks: part.marks?,
                times_ns: written_ns(object)..written_ns(object).saturating_add(1),
                run: Run { start: object.position, base: None, ..run_of(&open.batch) },
                repack: Some(repack),
            })
        };
        folded.extend(self.objects().filter_map(first_of_a_repack));
        folded
    }

    fn objects(&self) -> impl Iterator<Item = (&OpenBatch, Labelled<'_>)> {
        self.batches().flat_map(|open| open.objects().map(move |object| (open, object)))
    }

    /// Each follower, after the object that it follows.
    fn pairs(&self) -> impl Iterator<Item = Pair<'_>> {
        let mut last_by_name = HashMap::new();
        self.objects().filter_map(move |it| {
            let before = last_by_name.insert(&it.1.label.name, it)?;
            self.followers.contains(&it.1.position).then_some((before, it))
        })
    }
}

/// Two objects of one name, each with its batch.
type Pair<'a> = ((&'a OpenBatch, Labelled<'a>), (&'a OpenBatch, Labelled<'a>));

fn written_ns(object: Labelled) -> u64 {
    object.label.written_ns.unwrap_or(object.label.time_ns)
}

fn is_one_life(one: &OpenBatch, other: &OpenBatch) -> bool {
    (one.batch.capsule(), one.batch.era()) == (other.batch.capsule(), other.batch.era())
}

/// Whether two parts differ only in which rows they have, so that no rule of reading could tell those between them apart.
fn may_follow(((first_batch, first), (last_batch, last)): Pair) -> bool {
    let Some((earlier, later)) = plain_part(first).zip(plain_part(last)) else { return false };
    is_one_life(first_batch, last_batch)
        && earlier == Part { offset: earlier.offset, marks: earlier.marks, ..later }
        && (earlier.offset + first.size < later.offset || is_next(first, last))
        && earlier.offset / FOLD_BYTES == (later.offset + last.size) / FOLD_BYTES
        && written_ns(first) <= written_ns(last)
}

/// Its place in its file, if it only adds rows to that.
fn plain_part(object: Labelled) -> Option<Part> {
    let is_plain = |part: &Part| {
        part.marks.is_some_and(|marks| !marks.follows_unmarked) && !part.more_follows && !part.is_joined()
    };
    object.label.part.filter(|part| {
        is_plain(part)
            && object.size > 0
            && object.label.unknown_field.is_none()
            && object.label.delta.is_none()
    })
}

fn is_next(first: Labelled, last: Labelled) -> bool {
    let end = first.label.part.and_then(|part| Some((part.offset + first.size, part.marks?.after)));
    end.is_some() && end == last.label.part.and_then(|part| Some((part.offset, part.marks?.before)))
}
