//! Reading a delta: finding which of its bases has each byte, and checking what they make before any of it is given out.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_pack::BLOCK_BYTES;
use blindmesh_pack::delta::{MAX_RECIPE_BYTES, MAX_SPAN_BYTES, Recipe, Stretch, span_bytes};
use blindmesh_seal::{ObjectId, saturating_usize};
use bytes::Bytes;
use futures_util::future::{BoxFuture, try_join_all};
use futures_util::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use crate::fetch::object::Opened;
use crate::fetch::slices::{Joiner, Portion, Slice};
use crate::{Error, Result};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// Of one object. The objects of a chain are all read at once, but few of them are large.
const FETCHES_AT_ONCE: usize = 8;
/// No writer comes near this within one slice, and a thief's maps must not take all memory.
const MAX_SCRAPS: usize = 1 << 18;

/// Unpacks a portion of an object, on whichever thread suits the caller.
pub(crate) type Unpack = fn(ObjectId, Portion) -> BoxFuture<'static, Result<Bytes>>;

/// What an object's plaintext is read from.
pub(crate) enum Plaintext {
    Whole(Box<Opened>),
    Rebuilt(Chain),
}

/// A delta, and then all that it rests on.
pub(crate) struct Chain {
    layers: Vec<Layer>,
    unpack: Unpack,
}

struct Layer {
    object: Opened,
    /// Only the last has none.
    recipe: Option<Recipe>,
    /// The last block of its own bytes, and its number. It came with the recipe. Most deltas have no other.
    last_block: Option<(u64, Vec<u8>)>,
}

/// Some bytes of one layer, and where they go in what is being rebuilt.
struct Scrap {
    to: usize,
    bytes: Range<u64>,
}

impl Plaintext {
    /// `bases` are all that the object rests on, the nearest first.
    pub async fn of(object: Opened, bases: Vec<Opened>, unpack: Unpack) -> Result<Self> {
        if object.label.delta.is_none() {
            return Ok(Self::Whole(Box::new(object)));
        }
        let id = object.id;
        let objects = Vec::from_iter([object].into_iter().chain(bases));
        let named = objects.iter().map(|it| it.label.delta.map(|delta| delta.base.id));
        if !named.eq(objects[1..].iter().map(|it| Some(it.id)).chain([None])) {
            return Err(Error::BadDelta(id));
        }
        let layers = try_join_all(objects.into_iter().map(|it| Layer::open(it, unpack))).await?;
        Ok(Self::Rebuilt(Chain { layers, unpack }))
    }

    pub fn id(&self) -> ObjectId {
        match self {
            Self::Whole(object) => object.id,
            Self::Rebuilt(chain) => chain.top().id,
        }
    }

    /// The slices to read for a range of the plaintext.
    pub async fn plan(&self, range: Range<u64>) -> Result<Vec<Slice>> {
        match self {
            Self::Whole(object) => object.plan(range).await,
            Self::Rebuilt(_) => Ok(Slice::of_plaintext(range, MAX_SPAN_BYTES)),
        }
    }

    /// All of an object that is no delta. It must fit in memory.
    pub async fn read_all(object: Opened) -> Result<Bytes> {
        let size = object.unpacked_len();
        Self::Whole(Box::new(object)).read_range(0..size).await
    }

    /// A range that fits in memory. It takes a round trip for each slice.
    pub async fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let (mut joiner, mut plaintext) = (Joiner::default(), Vec::new());
        for slice in self.plan(range).await? {
            let (bytes, _) = self.read(&slice).await?;
            for portion in joiner.push(slice, bytes) {
                plaintext.push(portion.into_plaintext().map_err(|_| Error::Garbage(self.id()))?);
            }
        }
        Ok(plaintext.concat().into())
    }

    /// A slice's bytes, and about how many had to be fetched for them.
    pub async fn read(&self, slice: &Slice) -> Result<(Bytes, u64)> {
        let range = slice.payload.clone();
        match self {
            Self::Whole(object) => Ok((object.read_payload(range.clone()).await?, range.end - range.start)),
            Self::Rebuilt(chain) => Box::pin(chain.read(range)).await,
        }
    }
}

impl Chain {
    fn top(&self) -> &Opened {
        &self.layers[0].object
    }

    /// Rebuilds and checks each span that the range touches.
    async fn read(&self, range: Range<u64>) -> Result<(Bytes, u64)> {
        let (size, bad) = (self.top().plaintext_len(), || Error::BadDelta(self.top().id));
        let span = span_bytes(size);
        let spans = range.start / span * span..range.end.next_multiple_of(span).min(size);
        if range.end > size {
            return Err(Error::OutOfRange { size });
        }
        let scraps = self.scraps_of(spans.clone()).ok_or_else(bad)?;
        let rebuilt = Mutex::new(vec![0; saturating_usize(spans.end - spans.start)]);
        let fills =
            self.layers.iter().zip(scraps).map(|(layer, scraps)| layer.fill(scraps, &rebuilt, self.unpack));
        let fetched_bytes = try_join_all(Vec::from_iter(fills)).await?.into_iter().sum();
        let rebuilt = rebuilt.into_inner();
        let recipe = self.layers[0].recipe.as_ref().expect("the first layer is a delta");
        recipe.check(spans.start, &rebuilt).map_err(|_| bad())?;
        let wanted = saturating_usize(range.start - spans.start)..saturating_usize(range.end - spans.start);
        Ok((Bytes::from(rebuilt).slice(wanted), fetched_bytes))
    }

    /// For each layer, those of its own bytes that a range has. `None` if a map copies what its base does not have.
    fn scraps_of(&self, range: Range<u64>) -> Option<Vec<Vec<Scrap>>> {
        let (mut wanted, mut scraps, mut count) = (vec![Scrap { to: 0, bytes: range }], Vec::new(), 0);
        for layer in &self.layers {
            let (mut own, mut of_base) = (Vec::new(), Vec::new());
            for scrap in wanted {
                if scrap.bytes.end > layer.object.plaintext_len()
                    || count + own.len() + of_base.len() > MAX_SCRAPS
                {
                    return None;
                }
                let Some(recipe) = &layer.recipe else {
                    own.push(scrap);
                    continue;
                };
                recipe.map.each_stretch(scrap.bytes.clone(), |at, stretch| {
                    let to = scrap.to + saturating_usize(at - scrap.bytes.start);
                    match stretch {
                        Stretch::Own(bytes) => own.push(Scrap { to, bytes }),
                        Stretch::Base(bytes) => of_base.push(Scrap { to, bytes }),
                    }
                });
            }
            (wanted, count) = (of_base, count + own.len());
            scraps.push(own);
        }
        Some(scraps)
    }
}

impl Layer {
    async fn open(object: Opened, unpack: Unpack) -> Result<Self> {
        let Some(delta) = object.label.delta else {
            return Ok(Self { object, recipe: None, last_block: None });
        };
        let (id, end, number) = (object.id, object.unpacked_len(), delta.own_len / BLOCK);
        if end.checked_sub(delta.own_len).is_none_or(|recipe_len| recipe_len > MAX_RECIPE_BYTES) {
            return Err(Error::BadDelta(id));
        }
        let mut bytes = Vec::new();
        let rest = std::iter::once(number * BLOCK..end).collect();
        each_unpacked(&object, rest, unpack, |_, more| bytes.extend_from_slice(more)).await?;
        let (own, recipe) = bytes.split_at(saturating_usize(delta.own_len % BLOCK));
        let recipe = Recipe::parse(recipe, delta.size, delta.own_len).map_err(|_| Error::BadDelta(id))?;
        Ok(Self { object, recipe: Some(recipe), last_block: Some((number, own.to_vec())) })
    }

    /// Puts its scraps in their places, and says how many bytes it fetched. Each block is let go at once, since a file
    /// whose pages were shuffled needs a little of thousands.
    async fn fill(&self, scraps: Vec<Scrap>, rebuilt: &Mutex<Vec<u8>>, unpack: Unpack) -> Result<u64> {
        let mut by_block = BTreeMap::<u64, Vec<&Scrap>>::new();
        for scrap in &scraps {
            for number in blocks_of(&scrap.bytes) {
                by_block.entry(number).or_default().push(scrap);
            }
        }
        let place = |start: u64, bytes: &[u8]| {
            let mut rebuilt = rebuilt.lock();
            for (_, scraps) in by_block.range(blocks_of(&(start..start + bytes.len() as u64))) {
                scraps.iter().for_each(|scrap| scrap.take_from(start, bytes, &mut rebuilt));
            }
        };
        let mut numbers = Vec::from_iter(by_block.keys().copied());
        if let Some((last, bytes)) = &self.last_block {
            place(last * BLOCK, bytes);
            numbers.retain(|number| number != last);
        }
        let end = self.object.unpacked_len();
        let range_of = |run: &[u64]| run[0] * BLOCK..end.min((run[0] + run.len() as u64) * BLOCK);
        let ranges = numbers.chunk_by(|a, b| a + 1 == *b).map(range_of).collect();
        each_unpacked(&self.object, ranges, unpack, place).await
    }
}

impl Scrap {
    /// Copies as much of it as is among these bytes, which begin at `start`.
    fn take_from(&self, start: u64, bytes: &[u8], rebuilt: &mut [u8]) {
        let shared = self.bytes.start.max(start)..self.bytes.end.min(start + bytes.len() as u64);
        if !shared.is_empty() {
            let bytes = &bytes[saturating_usize(shared.start - start)..saturating_usize(shared.end - start)];
            let to = self.to + saturating_usize(shared.start - self.bytes.start);
            rebuilt[to..][..bytes.len()].copy_from_slice(bytes);
        }
    }
}

fn blocks_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / BLOCK..bytes.end.div_ceil(BLOCK)
}

/// Visits some ranges of what an object unpacks to, a piece at a time, each with its offset. Says how many bytes it fetched.
async fn each_unpacked(
    object: &Opened,
    ranges: Vec<Range<u64>>,
    unpack: Unpack,
    mut visit: impl FnMut(u64, &[u8]),
) -> Result<u64> {
    let mut slices = Vec::new();
    for range in ranges {
        let starts = [Some(range.start)].into_iter().chain(std::iter::repeat(None));
        slices.extend(starts.zip(object.plan(range).await?));
    }
    let fetch = |(start, slice): (Option<u64>, Slice)| async move {
        object.read_payload(slice.payload.clone()).await.map(|bytes| (start, slice, bytes))
    };
    let mut fetched = stream::iter(slices).map(fetch).buffered(FETCHES_AT_ONCE);
    let (mut joiner, mut at, mut fetched_bytes) = (Joiner::default(), 0, 0);
    while let Some((start, slice, bytes)) = fetched.try_next().await? {
        (at, fetched_bytes) = (start.unwrap_or(at), fetched_bytes + bytes.len() as u64);
        let portions = joiner.push(slice, bytes).into_iter().map(|portion| unpack(object.id, portion));
        for piece in try_join_all(portions).await? {
            visit(at, &piece);
            at += piece.len() as u64;
        }
    }
    Ok(fetched_bytes)
}
