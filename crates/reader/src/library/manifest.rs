//! Bringing one producer's manifest up to date.

use std::collections::BTreeSet;

use blindmesh_roster::Roster;
use blindmesh_seal::{MachineId, Mark, ObjectId};
use blindmesh_store::Run;
use futures_util::future::{BoxFuture, try_join_all};
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, StreamExt, TryStreamExt, stream};

use super::clocks::NewLeaves;
use super::sheets::{Shelf, encode};
use super::texts::Texts;
use super::times::survey;
use super::{Address, Leaf, Pointer, Root, Summary};
use crate::excerpt::{Labelled, OpenBatch, Outline, Source, Tried, goes_on_from, take_first};

/// Where a librarian's objects go.
pub(crate) trait Press: Sync {
    /// Saves an object, and waits until it is replicated.
    fn publish(&self, bytes: Vec<u8>) -> BoxFuture<'_, Tried<Address>>;

    /// The plaintext of the repack that a part's checkpoint vouches for, if its bytes can be had and do match. It comes with
    /// the mark that its hash begins with. The part's run begins at `run_start`.
    fn repack<'a>(
        &'a self,
        batch: &'a OpenBatch,
        part: Labelled<'a>,
        run_start: u64,
    ) -> BoxFuture<'a, Option<(Vec<u8>, Mark)>>;
}

/// How large a manifest's pieces are. No reader depends on these.
#[derive(Clone, Copy)]
pub(crate) struct Sizes {
    /// A leaf is closed once it stands for this many positions, or has this many bytes.
    pub leaf_positions: u64,
    pub leaf_bytes: usize,
    /// How many pointers a sheet has.
    pub fan_out: usize,
    /// One round covers no more of a producer, so that a long history gets its first directory soon.
    pub round_positions: u64,
}

impl Sizes {
    pub const USUAL: Self =
        Self { leaf_positions: 4096, leaf_bytes: 16 << 10, fan_out: 32, round_positions: 1 << 17 };
}

/// A file in an open leaf is repacked once this many objects have come after its last checkpoint, so it has stopped growing.
const QUIET_POSITIONS: u64 = 256;
/// A leaf keeps its ends, so one that closed with fewer long batches than this would leave hardly any out.
const LEAST_BATCHES: usize = 8;
/// So many closed leaves wait for their receipts together.
const LEAVES_AT_ONCE: usize = 8;
/// The batches of so many leaves are opened, and their rows fetched, ahead of the one that is being filled.
const STEPS_AT_ONCE: usize = 3;

pub(crate) struct Manifest<'a> {
    pub source: &'a dyn Source,
    pub press: &'a dyn Press,
    pub producer: MachineId,
    pub sizes: Sizes,
}

impl Manifest<'_> {
    /// The root that also covers these runs, and whether the round ended before it had covered them all.
    pub async fn extend(&self, root: Option<Root>, runs: &[Run]) -> Tried<(Root, bool)> {
        let roster = self.source.roster();
        let afresh = || Root {
            searched: roster.unplaced_retractions().clone(),
            crossed: Some(BTreeSet::new()),
            parser: Some(blindmesh_rows::VERSION),
            ..Root::default()
        };
        let can_go_on =
            |root: &Root| root.knows_retractions(roster) && root.crossed.is_some() && root.knows_row_times();
        let (mut root, mut new) = (root.filter(can_go_on).unwrap_or_else(afresh), NewLeaves::default());
        let outline = Outline::knowing(self.source, self.producer, root.runs(), root.twins.clone());
        let Outline { mut stretches, twins, .. } = outline.with(runs).await?;
        stretches.sort_by_key(|it| it.run);
        let (mut left, mut is_cut_short) = (self.sizes.round_positions, false);
        for mut run in stretches.into_iter().map(|it| it.run) {
            let before =
                root.shelves.iter().position(|it| it.run().is_some_and(|it| goes_on_from(&run, &it)));
            let shelf = before.map_or_else(Shelf::default, |index| root.shelves.swap_remove(index));
            let shelf = self.fill(shelf, &mut run, &mut left, &mut root, &mut new).await?;
            root.shelves.extend(shelf.run().map(|_| shelf));
            is_cut_short |= run.start < run.end;
        }
        // A twin's objects may be among those that are yet to be covered.
        if !is_cut_short {
            root.twins = twins;
        }
        root.shelves = self.join(root.shelves).await?;
        let crossed = new.crossings(self.source, self.producer, &root).await?;
        root.crossed.get_or_insert_default().extend(crossed);
        Ok((root, is_cut_short))
    }

    /// Moves batches from the start of a run to the end of a shelf, for as many positions as are `left`.
    async fn fill(
        &self,
        mut shelf: Shelf,
        run: &mut Run,
        left: &mut u64,
        root: &mut Root,
        new: &mut NewLeaves,
    ) -> Tried<Shelf> {
        if *left == 0 {
            return Ok(shelf);
        }
        let run_start = shelf.run().map_or(run.start, |it| it.start);
        let (mut leaf, mut added, mut texts) = (Leaf::default(), Vec::new(), Texts::default());
        if let Some(open) = shelf.open.take() {
            leaf = open.leaf(self.source, self.producer).await?;
        }
        let close_leaves = |(batches, its_texts): (Vec<OpenBatch>, Texts)| {
            root.found.extend(unplaced_among(self.source.roster(), &batches));
            texts.push(its_texts);
            let mut full = Vec::new();
            for batch in batches {
                added.push(batch.clone());
                leaf.extend([batch]);
                let positions = leaf.run().map_or(0, |run| run.end - run.start);
                let is_bulky =
                    leaf.bytes() >= self.sizes.leaf_bytes && leaf.batches().count() >= LEAST_BATCHES;
                if positions >= self.sizes.leaf_positions || is_bulky {
                    new.add(&leaf);
                    let (leaf, added) = (std::mem::take(&mut leaf), std::mem::take(&mut added));
                    full.push(Ok(self.publish_leaf(leaf, (added, texts.clone()), run_start, 0).boxed()));
                }
            }
            stream::iter(full)
        };
        let full = self.steps(run, left).map_ok(close_leaves).try_flatten();
        let closed = full.try_buffered(LEAVES_AT_ONCE).try_collect::<Vec<_>>().boxed().await?;
        new.add(&leaf);
        let open = match leaf.run() {
            Some(_) => Some(self.publish_leaf(leaf, (added, texts), run_start, QUIET_POSITIONS).await?),
            None => None,
        };
        Ok(Shelf { closed: self.append(shelf.closed, closed).await?, open })
    }

    /// Takes batches off the start of a run, a leaf's worth at a time, for as many positions as are `left`.
    fn steps<'a>(
        &'a self,
        run: &'a mut Run,
        left: &'a mut u64,
    ) -> BoxStream<'a, Tried<(Vec<OpenBatch>, Texts)>> {
        let take = move |(run, left): (&'a mut Run, &'a mut u64)| async move {
            let (from, most) = (run.start, self.sizes.leaf_positions.min(*left));
            if run.start >= run.end || most == 0 {
                return Tried::Ok(None);
            }
            let batches = take_first(self.source, self.producer, run, most).await?;
            *left = left.saturating_sub(run.start - from);
            Ok(Some((batches, (run, left))))
        };
        let open = move |batches| async move {
            let batches = self.source.open(batches).await?;
            let texts = Texts::of(self.source, &batches).await;
            Ok((batches, texts))
        };
        stream::try_unfold((run, left), take).map_ok(open).try_buffered(STEPS_AT_ONCE).boxed()
    }

    /// It first repacks what each checkpoint vouches for that is followed by `quiet` positions. `added` are the leaf's new batches.
    async fn publish_leaf(
        &self,
        mut leaf: Leaf,
        (added, texts): (Vec<OpenBatch>, Texts),
        run_start: u64,
        quiet: u64,
    ) -> Tried<Pointer> {
        let run = leaf.run().expect("a leaf that is published has a batch");
        survey(self.source, &texts, &added, &mut leaf.reaches).await;
        drop(added);
        let mut repacks = Vec::new();
        for (batch, part) in leaf.checkpoints() {
            if part.position + quiet < run.end
                && !leaf.repacks.contains_key(&part.position)
                && let Some((bytes, mark)) = match texts.repack(part) {
                    None => self.press.repack(batch, part, run_start).await,
                    at_hand => at_hand,
                }
            {
                let position = part.position;
                repacks.push(async move {
                    self.press.publish(bytes).await.map(|address| (position, (address, mark)))
                });
            }
        }
        leaf.repacks.extend(try_join_all(repacks).await?);
        let address = self.press.publish(encode(&leaf.stored())).await?;
        Ok(Pointer { address, height: 0, run, summary: leaf.summary().shortened() })
    }

    /// Joins the shelves between which a backlog has now arrived.
    async fn join(&self, mut shelves: Vec<Shelf>) -> Tried<Vec<Shelf>> {
        shelves.sort_by_key(Shelf::run);
        let mut joined = Vec::<Shelf>::new();
        for later in shelves {
            let is_before =
                |it: &&mut Shelf| later.run().zip(it.run()).is_some_and(|(a, b)| goes_on_from(&a, &b));
            let Some(earlier) = joined.iter_mut().find(is_before) else {
                joined.push(later);
                continue;
            };
            let (mut leaves, mut unopened) =
                (Vec::from_iter(earlier.open.take()), Vec::from_iter(later.closed));
            while let Some(pointer) = unopened.pop() {
                match pointer.height {
                    0 => leaves.push(pointer),
                    _ => unopened.extend(pointer.children(self.source).await?.into_iter().rev()),
                }
            }
            *earlier = Shelf { closed: self.append(earlier.closed.take(), leaves).await?, open: later.open };
        }
        Ok(joined)
    }

    /// Adds leaves at the end of a tree. Only the sheets down its last side are written again.
    async fn append(&self, tree: Option<Pointer>, leaves: Vec<Pointer>) -> Tried<Option<Pointer>> {
        if leaves.is_empty() {
            return Ok(tree);
        }
        let (mut levels, mut level) = (Vec::new(), Vec::from_iter(tree));
        while let Some(last) = level.pop_if(|it| it.height > 0) {
            levels.push(std::mem::replace(&mut level, last.children(self.source).await?));
        }
        level.extend(leaves);
        while level.len() > 1 || !levels.is_empty() {
            let parents = Vec::from_iter(level.chunks(self.sizes.fan_out).map(|it| self.publish_inner(it)));
            let parents = try_join_all(parents).await?;
            level = levels.pop().unwrap_or_default();
            level.extend(parents);
        }
        Ok(level.pop())
    }

    async fn publish_inner(&self, children: &[Pointer]) -> Tried<Pointer> {
        let (first, last) = (&children[0], &children[children.len() - 1]);
        Ok(Pointer {
            address: self.press.publish(encode(&children)).await?,
            height: first.height + 1,
            run: Run { end: last.run.end, tip: last.run.tip, ..first.run },
            summary: Summary::of_all(&Vec::from_iter(children.iter().map(|it| it.summary.clone())))
                .shortened(),
        })
    }
}

/// The positions of those objects that a record has retracted without saying where they are.
pub(super) fn unplaced_among(roster: &Roster, batches: &[OpenBatch]) -> Vec<u64> {
    let mut found = Vec::new();
    for open in batches.iter().filter(|_| !roster.unplaced_retractions().is_empty()) {
        let producer = open.batch.producer();
        let is_named = |it: &Labelled| {
            let file = it.label.part.map(|part| ObjectId::of_file(producer, part.file));
            file.into_iter().chain([it.id, it.id.as_listed_by(producer)]).any(|id| roster.is_unplaced(&id))
        };
        found.extend(open.objects().filter(is_named).map(|it| it.position));
    }
    found
}
