//! Finding an earlier file's blocks in a new one, at any offset, as the new one passes.

use std::ops::Range;

use super::hash::{Roller, strong_hash};
use super::sketch::{strong_of, weak_of};
use super::{Map, Sketch, Stretch};

/// A block that has no place within this many slots of the table is found only where it is expected.
const PROBES: usize = 8;
const FREE: u32 = u32::MAX;
/// Bytes that only repeat, as zeros do, pack better than they copy, unless a copy takes this many blocks of them.
const LEAST_RUN: usize = 16;

/// Splits a file into copies, and its own bytes.
pub struct Matcher {
    sketch: Sketch,
    /// The number of a block for each content, by its weak hash.
    table: Vec<u32>,
    /// What the sketched file shares with the base.
    to_base: Map,
    map: Map,
    /// The bytes that are not decided yet, and where they begin in the file.
    pending: Vec<u8>,
    offset: u64,
    /// Where the last block that was found ends in the file, and the number of the one that followed it.
    resumes: (u64, usize),
}

impl Matcher {
    /// `to_base` is what the sketched file shares with the base, which may be an earlier version.
    pub fn new(sketch: Sketch, to_base: Map) -> Self {
        let (table, map) = (table_of(&sketch), Map::default());
        Self { sketch, table, to_base, map, pending: Vec::new(), offset: 0, resumes: (0, 0) }
    }

    /// Has it begin this far into the file. All before that is the file's own.
    #[must_use]
    pub fn starting_at(self, offset: u64) -> Self {
        Self { offset, ..self }
    }

    /// Takes the next bytes, and appends to `own` those that are known not to be copies.
    pub fn update(&mut self, bytes: &[u8], own: &mut Vec<u8>) {
        let (mut pending, block_bytes) = (std::mem::take(&mut self.pending), self.sketch.block_bytes);
        pending.extend_from_slice(bytes);
        let mut rest = &pending[..];
        while let Some(last_start) = rest.len().checked_sub(block_bytes) {
            let found = self.find(rest);
            let passed;
            (passed, rest) = rest.split_at(found.map_or(last_start + 1, |(start, _)| start));
            own.extend_from_slice(passed);
            self.offset += passed.len() as u64;
            if let Some((_, number)) = found {
                let block;
                (block, rest) = rest.split_at(block_bytes);
                self.copy(number, block, own);
            }
        }
        let decided = pending.len() - rest.len();
        pending.drain(..decided);
        self.pending = pending;
    }

    /// The memory that it takes.
    pub fn footprint_bytes(&self) -> usize {
        let maps = self.to_base.footprint_bytes() + self.map.footprint_bytes();
        size_of_val(self.sketch.blocks()) + size_of_val(&self.table[..]) + maps + self.pending.capacity()
    }

    /// Appends the last own bytes.
    pub fn finish(mut self, own: &mut Vec<u8>) -> Map {
        own.append(&mut self.pending);
        self.map
    }

    /// Where the first known block begins in these bytes, and its number.
    fn find(&self, bytes: &[u8]) -> Option<(usize, usize)> {
        let (blocks, block_bytes) = (self.sketch.blocks(), self.sketch.block_bytes);
        // Of equal blocks, the one that was in this place makes the longest copy.
        let passed = usize::try_from(self.offset - self.resumes.0).unwrap_or(0);
        let mut expected =
            (passed.wrapping_neg() % block_bytes, self.resumes.1 + passed.div_ceil(block_bytes));
        // Otherwise a weak hash that zeros share with some block would have each of their offsets hashed again.
        let mut refuted = None;
        for (start, weak) in Roller::new(bytes, block_bytes).enumerate() {
            let is_like = |number: &usize| blocks.get(*number).is_some_and(|it| weak_of(it) == weak);
            let block = || &bytes[start..start + block_bytes];
            let is_it = |number: usize| strong_of(&blocks[number]) == strong_hash(block(), self.sketch.seed);
            if start == expected.0 {
                if is_like(&expected.1) && is_it(expected.1) {
                    return Some(expected);
                }
                expected = (start + block_bytes, expected.1 + 1);
            }
            if refuted == Some(weak) {
                continue;
            }
            let numbers = self.table[slots(weak, self.table.len())].iter().take_while(|&&it| it != FREE);
            for number in numbers.map(|&number| number as usize).filter(is_like) {
                let run =
                    || blocks[number..].iter().take(LEAST_RUN).filter(|it| **it == blocks[number]).count();
                if (!only_repeats(block()) || run() == LEAST_RUN) && is_it(number) {
                    return Some((start, number));
                }
                refuted = Some(weak);
            }
        }
        None
    }

    fn copy(&mut self, number: usize, block: &[u8], own: &mut Vec<u8>) {
        let (len, mut rest) = (block.len() as u64, block);
        let start = number as u64 * len;
        self.to_base.each_stretch(start..start + len, |at, stretch| {
            let (Stretch::Own(range) | Stretch::Base(range)) = &stretch;
            #[expect(clippy::cast_possible_truncation, reason = "it is within a block")]
            let bytes = rest.split_off(..(range.end - range.start) as usize).unwrap_or_default();
            let is_copied = match stretch {
                Stretch::Base(source) => self.map.push(self.offset + (at - start), source),
                Stretch::Own(_) => false,
            };
            if !is_copied {
                own.extend_from_slice(bytes);
            }
        });
        self.offset += len;
        self.resumes = (self.offset, number + 1);
    }
}

fn only_repeats(block: &[u8]) -> bool {
    block[1..] == block[..block.len() - 1]
}

fn slots(weak: u32, table_len: usize) -> Range<usize> {
    let first = ((u64::from(weak.wrapping_mul(0x85eb_ca6b)) * (table_len - PROBES) as u64) >> 32) as usize;
    first..first + PROBES
}

/// Equal blocks are known by the first of a long run of them, if there is one.
fn table_of(sketch: &Sketch) -> Vec<u32> {
    let blocks = sketch.blocks();
    let (mut table, mut next) = (vec![FREE; blocks.len() * 3 + PROBES], 0);
    for run in blocks.chunk_by(|a, b| a == b) {
        let slots = slots(weak_of(&run[0]), table.len());
        let slot = table[slots].iter_mut().find(|it| **it == FREE || blocks[**it as usize] == run[0]);
        if let Some(slot) = slot.filter(|it| **it == FREE || !blocks[**it as usize..].starts_with(run)) {
            *slot = u32::try_from(next).expect("a sketch has few blocks");
        }
        next += run.len();
    }
    table
}
