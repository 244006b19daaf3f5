//! Turning a tile into symbols, and back. Both ends learn the same weights and odds as they go.
//!
//! Coefficients come from the last to the first. Those already known, and the neighbouring tiles', tell how large the
//! next is likely to be. One in the first row or column is also guessed, so that the tile meets its neighbour smoothly.
//! Guesses and errors are in sixteenths.

use std::hint::select_unpredictable;

use super::huffman::{Padding, Tile, VALUE_BOUND};
use super::scan::{Scan, Slot};
use crate::columns::ans::{Decoder, Encoder};
use crate::columns::odds::{Odds, SYMBOLS};
use crate::{Result, require};

const ESCAPE: u32 = SYMBOLS as u32 - 1;
const MAX_ERROR: i32 = 2047;
const MAX_MISMATCH: i32 = i16::MAX as i32;
/// What each frequency adds to the brightness at a tile's top or left edge.
const AT_EDGE: [i32; 8] = [16, 22, 21, 19, 16, 13, 9, 4];
/// Errors lie in a grid with a margin, so that every coefficient has all its neighbours.
const ROW: usize = 10;
const GRID: usize = 11 * ROW + 2;
const FIRST_WEIGHTS: [i16; 8] = [4096, 4096, 2048, 2048, 1024, 512, 4096, 2048];
const KINDS: usize = 5;
const SIZES: usize = 21;

/// Each coefficient's row and column.
const ZIGZAG: [(usize, usize); 64] = {
    let (mut order, mut at, mut step) = ([(0, 0); 64], 0, 0);
    while at < 64 {
        let (sum, along) = (step / 15, step % 15);
        if along <= sum && along < 8 && sum - along < 8 {
            order[at] = if sum % 2 == 1 { (along, sum - along) } else { (sum - along, along) };
            at += 1;
        }
        step += 1;
    }
    order
};

/// Either end of a stream. An encoder puts what it is given, and a decoder ignores that. Both return what is in the stream.
pub(super) trait Coder {
    fn symbol(&mut self, odds: &Odds, symbol: u32) -> u32;
    fn bits(&mut self, count: u32, bits: u32) -> u32;
}

impl Coder for Encoder {
    #[inline(always)]
    fn symbol(&mut self, odds: &Odds, symbol: u32) -> u32 {
        self.put_by(odds, symbol as usize);
        symbol
    }

    #[inline(always)]
    fn bits(&mut self, count: u32, bits: u32) -> u32 {
        self.put_bits(count, bits.into());
        bits & ((1 << count) - 1)
    }
}

impl Coder for Decoder<'_> {
    #[inline(always)]
    fn symbol(&mut self, odds: &Odds, _: u32) -> u32 {
        self.take_by(odds) as u32
    }

    #[inline(always)]
    fn bits(&mut self, count: u32, _: u32) -> u32 {
        self.take_bits(count) as u32
    }
}

/// What one block has learnt. The first component learns apart from the others.
pub(super) struct Model {
    planes: Box<[Plane; 2]>,
    errors: Vec<Option<Tally>>,
    padding: Option<Tally>,
    /// The latest tiles of the present run, going round.
    past: Vec<Past>,
    tiles: usize,
    reach: usize,
}

struct Plane {
    /// For each coefficient: how much each clue says of its error, in 32,768ths.
    weights: [[i16; 8]; 64],
    /// For each coefficient: how much of a mismatch it makes good, in 4,096ths.
    trust: [i32; 64],
    /// Of a quarter of `last`, and of the remainder.
    lasts: [[Option<Tally>; 24]; 2],
}

/// What later tiles need of one.
#[derive(Clone, Copy)]
struct Past {
    errors: [i16; GRID],
    /// The brightness along these edges, by frequency.
    bottom: [i32; 8],
    right: [i32; 8],
    last: u32,
}

const BLANK: Past = Past { errors: [0; GRID], bottom: [0; 8], right: [0; 8], last: 0 };

impl Model {
    pub fn new() -> Self {
        let plane = || Plane { weights: [FIRST_WEIGHTS; 64], trust: [2048; 64], lasts: [[None; 24]; 2] };
        let (planes, errors) = (Box::new([plane(), plane()]), vec![None; KINDS * SIZES]);
        Self { planes, errors, padding: None, past: Vec::new(), tiles: 0, reach: 0 }
    }

    pub fn begin_run(&mut self, scan: &Scan) {
        self.past.clear();
        let furthest = scan.slots.iter().map(|slot| slot.above.max(slot.left)).max().unwrap_or_default();
        (self.tiles, self.reach) = (0, furthest.next_power_of_two());
    }

    /// Cameras pad with ones, as they should, or with zeros, or with anything.
    pub fn padding(&mut self, coder: &mut impl Coder, Padding { count, bits }: Padding) -> Padding {
        let usual = [(1 << count) - 1, 0];
        let kind = usual.iter().position(|&it| it == bits).unwrap_or(usual.len()) as u32;
        let kind = Tally::code(&mut self.padding, coder, kind, || Tally::even(3));
        Padding { count, bits: usual.get(kind as usize).copied().unwrap_or_else(|| coder.bits(count, bits)) }
    }

    /// Puts a tile, or takes one in its place.
    pub fn tile(&mut self, coder: &mut impl Coder, scan: &Scan, slot: Slot, tile: &mut Tile) -> Result<()> {
        let back = |distance| self.tiles.checked_sub(distance).map(|at| &self.past[at & (self.reach - 1)]);
        let (above, left, before) = (back(slot.above), back(slot.left), back(1).unwrap_or(&BLANK));
        let beside = left.unwrap_or(&BLANK);
        let (over, mut near) = (above.unwrap_or(beside), beside.errors);
        near.iter_mut().zip(&over.errors).for_each(|(sum, error)| *sum += error);
        let (plane, steps) =
            (&mut self.planes[slot.component.min(1)], &scan.components[slot.component].steps);

        tile.last = plane.last(coder, over.last + beside.last, tile.last as u32)? as usize % 64;
        let (mut own, mut lately) = (Past { last: tile.last as u32, ..BLANK }, 0);
        let (mut top, mut side) = ([0; 8], [0; 8]);
        for number in (0..=tile.last).rev() {
            let (row, column, step) = (ZIGZAG[number].0 % 8, ZIGZAG[number].1 % 8, i32::from(steps[number]));
            let upwards =
                above.filter(|_| row == 0).map(|it| in_steps(it.bottom[column] - top[column], step));
            let leftwards = left.filter(|_| column == 0).map(|it| in_steps(it.right[row] - side[row], step));
            let (base, mismatch) = match (upwards, leftwards) {
                (Some(upwards), Some(leftwards)) => (leftwards, upwards - leftwards),
                (Some(only), _) | (_, Some(only)) if number == 0 => (only, 0),
                (Some(only), _) | (_, Some(only)) => (0, only),
                (None, None) => (0, 0),
            };
            let guess = base + ((plane.trust[number] * mismatch) >> 12);

            let (at, known) = (ROW * (row + 1) + column, &own.errors);
            let clues = Clues([
                known[at + 1] + known[at + ROW],
                known[at + 2] + known[at + ROW + 1] + known[at + 2 * ROW],
                2 * lately,
                near[at],
                (near[at - ROW] + near[at - 1] + near[at + 1] + near[at + ROW]) >> 1,
                before.errors[at],
                16,
                mismatch.abs().min(MAX_ERROR) as i16,
            ]);
            let (size, is_last) = (clues.weigh(&plane.weights[number]), number == tile.last && number > 0);
            let value = value(coder, &mut self.errors, (guess, size, is_last), tile.values[number].into())?;
            tile.values[number] = value as i16;

            let (miss, expected) = (16 * value - guess, size / 16);
            let (error, scale) = (miss.abs().min(MAX_ERROR) as i16, (expected + 8).ilog2());
            if !is_last {
                clues.teach(&mut plane.weights[number], error - expected as i16, scale);
            }
            if upwards.or(leftwards).is_some() {
                let within = |value: i32, times: i32| value.max(-(times << scale)).min(times << scale);
                let pull = (((32 * within(miss, 2)) >> scale) * within(mismatch, 4)) >> scale;
                plane.trust[number] = (plane.trust[number] + pull).clamp(0, 4096);
            }
            (own.errors[at], lately) = (error, lately + ((error - lately) >> 2));
            let (down, across) = (AT_EDGE[row] * step * value, AT_EDGE[column] * step * value);
            (top[column], side[row]) = (top[column] + down, side[row] + across);
            own.bottom[column] += if row % 2 == 0 { down } else { -down };
            own.right[row] += if column % 2 == 0 { across } else { -across };
        }
        match self.past.get_mut(self.tiles & (self.reach - 1)) {
            Some(oldest) => *oldest = own,
            None => self.past.push(own),
        }
        self.tiles += 1;
        Ok(())
    }
}

fn in_steps(brightness: i32, step: i32) -> i32 {
    brightness.div_euclid(step).clamp(-MAX_MISMATCH, MAX_MISMATCH)
}

/// What may tell how large an error will be. They sum to less than 2¹⁵. Each loop compiles to a few vector instructions.
struct Clues([i16; 8]);

impl Clues {
    /// The error to expect, in 256ths.
    #[inline(always)]
    fn weigh(&self, weights: &[i16; 8]) -> u32 {
        (0..8).map(|at| i32::from(weights[at]) * i32::from(self.0[at])).sum::<i32>() as u32 >> 11
    }

    #[inline(always)]
    fn teach(&self, weights: &mut [i16; 8], surprise: i16, scale: u32) {
        let shift = scale + (self.0.iter().sum::<i16>() as u32 + 64).ilog2() - 9;
        for (weight, clue) in weights.iter_mut().zip(self.0) {
            let change =
                ((i32::from(surprise) * i32::from(clue)) >> shift).clamp(i16::MIN.into(), i16::MAX.into());
            *weight = weight.saturating_add(change as i16).max(0);
        }
    }
}

impl Plane {
    /// `near` is the sum of two neighbours'.
    #[inline]
    fn last(&mut self, coder: &mut impl Coder, near: u32, last: u32) -> Result<u32> {
        let around =
            || std::array::from_fn(|symbol| 128 / (2 + (symbol as u32).abs_diff(near / 8).pow(2)) + 1);
        let fours = Tally::code(&mut self.lasts[0][near.min(8 + near / 8) as usize], coder, last / 4, around);
        let place = if fours == 0 { near.min(8) } else { 8 + fours };
        let rest = Tally::code(&mut self.lasts[1][place as usize], coder, last % 4, || Tally::even(4));
        require(rest < 4).map(|()| 4 * fours + rest)
    }
}

/// Codes how far a value is from its guess. `size` is the error that is expected, in 256ths.
#[inline(always)]
fn value(
    coder: &mut impl Coder,
    tallies: &mut [Option<Tally>],
    (guess, size, is_last): (i32, u32, bool),
    value: i32,
) -> Result<i32> {
    let nearest = (guess + 8) >> 4;
    let lean = guess - 16 * nearest;
    let sign = lean >> 31 | 1;
    let error = sign * (value - nearest);
    let folded = (2 * error.abs() - i32::from(error > 0)) as u32;

    let shift = (size | 256).ilog2() - 8;
    let kind = if is_last { 3 + usize::from(nearest == 0) } else { 1 + usize::from(lean.abs() >= 4) };
    let kind = select_unpredictable(shift > 0, 0, kind);
    let scaled = (size >> shift) + 16;
    let class = 4 * (scaled.ilog2() - 4) + (scaled >> (scaled.ilog2() - 2)) % 4;
    let falling = || {
        let mut weight = 256;
        std::array::from_fn(|symbol| {
            weight = if symbol % 2 == 1 { weight * scaled / (scaled + 360) } else { weight };
            weight + 1
        })
    };
    let tally = &mut tallies[kind * SIZES + class as usize];
    let mut high = Tally::code(tally, coder, (folded >> shift).min(ESCAPE), falling);
    if high == ESCAPE {
        let beyond = (folded >> shift).saturating_sub(ESCAPE) + 1;
        let length = coder.bits(4, beyond.ilog2());
        high += (1 << length) + coder.bits(length, beyond) - 1;
    }
    let folded = (high << shift | coder.bits(shift, folded)) as i32;
    let value = nearest + sign * select_unpredictable(folded & 1 == 1, (folded + 1) >> 1, -(folded >> 1));
    require(value.abs() < VALUE_BOUND).map(|()| value)
}

/// Odds that are made afresh from counts now and then, which is quicker and finer than learning from each symbol.
#[derive(Clone, Copy)]
struct Tally {
    odds: Odds,
    weights: [u32; SYMBOLS],
    /// How many more symbols these odds serve.
    left: u32,
}

impl Tally {
    const STEP: u32 = 32;

    fn even(symbols: usize) -> [u32; SYMBOLS] {
        std::array::from_fn(|symbol| if symbol < symbols { Self::STEP } else { 0 })
    }

    #[cold]
    fn new(weights: [u32; SYMBOLS]) -> Self {
        let sum: u32 = weights.iter().sum();
        let mut kept = weights;
        kept.iter_mut().for_each(|weight| *weight >>= u32::from(sum >= 1 << 16));
        Self { odds: Odds::new(weights, 0), weights: kept, left: sum / (16 * Self::STEP) + 1 }
    }

    #[inline(always)]
    fn code(
        tally: &mut Option<Self>,
        coder: &mut impl Coder,
        symbol: u32,
        first: impl FnOnce() -> [u32; SYMBOLS],
    ) -> u32 {
        let tally = tally.get_or_insert_with(|| Self::new(first()));
        let symbol = coder.symbol(&tally.odds, symbol);
        tally.weights[symbol as usize % SYMBOLS] += Self::STEP;
        tally.left -= 1;
        if tally.left == 0 {
            *tally = Self::new(tally.weights);
        }
        symbol
    }
}
