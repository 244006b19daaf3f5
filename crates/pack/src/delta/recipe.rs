//! What follows a delta's own bytes: its map, and a check of each *span* of the file that the map rebuilds.

use super::{Map, Stretch};
use crate::{BLOCK_BYTES, BadPacking, Result, require};

/// No span is longer. It is what a reader rebuilds to give one byte.
pub const MAX_SPAN_BYTES: u64 = 4 << 20;
/// No recipe is longer.
pub const MAX_RECIPE_BYTES: u64 = 2 << 20;
/// A file has no more spans than this, unless they are of the greatest length.
const SPANS: u64 = 32;

/// How a file is rebuilt, and known to be right.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recipe {
    /// What it copies.
    pub map: Map,
    size: u64,
    checks: Vec<u32>,
}

/// Works out a file's checks as it passes. It takes 32 kB for each gigabyte.
#[derive(Default)]
pub struct Checker {
    size: u64,
    /// Of each block, since the spans' length is not known until the end.
    checks: Vec<u32>,
}

/// The length of each span but the last, in a file of this size.
pub fn span_bytes(size: u64) -> u64 {
    size.div_ceil(SPANS).clamp(BLOCK_BYTES as u64, MAX_SPAN_BYTES).next_power_of_two()
}

/// Rebuilds a file that fits in memory, from its base's plaintext and what its own payload unpacks to.
pub fn rebuild(base: &[u8], unpacked: &[u8], size: u64, own_len: u64) -> Result<Vec<u8>> {
    let index = |at: u64| usize::try_from(at).unwrap_or(usize::MAX);
    let (own, recipe) = unpacked.split_at_checked(index(own_len)).ok_or(BadPacking)?;
    let (recipe, mut file) = (Recipe::parse(recipe, size, own_len)?, Vec::new());
    recipe.map.each_stretch(0..size, |_, stretch| {
        let (source, range) = match stretch {
            Stretch::Own(range) => (own, range),
            Stretch::Base(range) => (base, range),
        };
        file.extend_from_slice(source.get(index(range.start)..index(range.end)).unwrap_or_default());
    });
    require(file.len() as u64 == size)?;
    recipe.check(0, &file).map(|()| file)
}

impl Recipe {
    /// Reads that of a file of `size` bytes, of which `own_len` are its own.
    pub fn parse(mut bytes: &[u8], size: u64, own_len: u64) -> Result<Self> {
        let map = Map::decode(&mut bytes)?;
        require(map.end() <= size && size - map.copied_bytes() == own_len)?;
        require(bytes.len() as u64 == size.div_ceil(span_bytes(size)) * 4)?;
        let checks = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect();
        Ok(Self { map, size, checks })
    }

    /// Appends it to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        self.map.encode(out);
        out.extend(self.checks.iter().flat_map(|check| check.to_le_bytes()));
    }

    /// Checks whole spans of the rebuilt file, of which the first begins at `start`.
    pub fn check(&self, start: u64, spans: &[u8]) -> Result<()> {
        let span_bytes = span_bytes(self.size);
        assert!(start.is_multiple_of(span_bytes) && start + spans.len() as u64 <= self.size);
        #[expect(clippy::cast_possible_truncation, reason = "a span and the checks are in memory")]
        let (first, span_bytes) = ((start / span_bytes) as usize, span_bytes as usize);
        let mut pairs = spans.chunks(span_bytes).zip(&self.checks[first..]);
        require(pairs.all(|(span, &check)| crc32fast::hash(span) == check))
    }
}

impl Checker {
    /// Takes the next bytes.
    pub fn update(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            #[expect(clippy::cast_possible_truncation, reason = "it is less than a block")]
            let filled = (self.size % BLOCK_BYTES as u64) as usize;
            let so_far = if filled == 0 { None } else { self.checks.pop() };
            let mut hasher = crc32fast::Hasher::new_with_initial(so_far.unwrap_or(0));
            let (now, later) = bytes.split_at(bytes.len().min(BLOCK_BYTES - filled));
            hasher.update(now);
            self.checks.push(hasher.finalize());
            (self.size, bytes) = (self.size + now.len() as u64, later);
        }
    }

    /// The recipe of the file that has passed.
    pub fn finish(self, map: Map) -> Recipe {
        let (size, block_bytes) = (self.size, BLOCK_BYTES as u64);
        let (mut checks, mut span, mut start) = (Vec::new(), crc32fast::Hasher::new(), 0);
        for check in self.checks {
            let end = size.min(start + block_bytes);
            span.combine(&crc32fast::Hasher::new_with_initial_len(check, end - start));
            if end == size || end.is_multiple_of(span_bytes(size)) {
                checks.push(std::mem::take(&mut span).finalize());
            }
            start = end;
        }
        Recipe { map, size, checks }
    }
}
