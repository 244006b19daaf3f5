//! Blocks that no packer would write, but that a decoder mostly has to accept.

use super::form::{Form, MAX_DIGITS, MAX_PLACES, Rounding};
use super::header::{Column, Link, MAX_SHIFT, MAX_TERMS, Table};
use super::series::{Ladder, Predictor, Term};
use super::style::{MAX_WIDTH, Style};

/// A valid table that the first of `bytes` choose, with the rest as its stream.
pub(crate) fn wild(bytes: &[u8]) -> Vec<u8> {
    let mut dice = Dice(bytes);
    let count = 1 + dice.below(3);
    let table = Table { columns: (0..count).map(|_| dice.column(count)).collect() };
    [&table.to_bytes().unwrap_or_default(), dice.0.as_chunks::<4>().0.as_flattened()].concat()
}

struct Dice<'a>(&'a [u8]);

impl Dice<'_> {
    fn column(&mut self, columns: usize) -> Column {
        let link =
            |dice: &mut Self| Link { text: b",\r\n"[..dice.below(4)].to_vec(), to: dice.below(columns) };
        let term = |dice: &mut Self| Term { input: dice.below(2 * columns), weight: dice.signed() };
        let shift = MAX_SHIFT - self.mostly_low(MAX_SHIFT.into()) as u8;
        let terms = (0..self.mostly_low(MAX_TERMS)).map(|_| term(self)).collect();
        Column {
            links: (0..=self.mostly_low(18)).map(|_| link(self)).collect(),
            forms: (0..=self.mostly_low(3)).map(|_| self.form()).collect(),
            divisor: self.number().max(1),
            ladder: Ladder { knee: self.number() },
            predictor: Predictor {
                start: self.signed(),
                period: self.number(),
                shift,
                bias: self.signed(),
                terms,
            },
            error_bits: self.mostly_low(63) as u8,
        }
    }

    fn form(&mut self) -> Form {
        let (places, digits) =
            (self.below(1 + usize::from(MAX_PLACES)) as u8, self.below(1 + usize::from(MAX_DIGITS)) as u8);
        Form {
            rounding: Rounding { is_single: self.below(8) == 1, places, digits },
            slack_bits: self.mostly_low(63) as u8,
            nudge: (self.below(8) == 1).then(|| self.below(255) as i16 - 127).map(|nudge| nudge as i8),
            style: Style {
                sign: [None, Some(b'+'), Some(b'-')][self.below(3)],
                min_whole: self.mostly_low(MAX_PLACES.into()) as u8,
                min_places: self.mostly_low(MAX_PLACES.into()) as u8,
                has_comma: self.below(2) == 1,
                width: self.mostly_low(MAX_WIDTH) as u8,
            },
        }
    }

    fn signed(&mut self) -> i64 {
        self.number() as i64 * [1, -1][self.below(2)]
    }

    /// Of any length up to 60 bits.
    fn number(&mut self) -> u64 {
        (self.below(256) as u64) << self.mostly_low(60) >> 8
    }

    fn mostly_low(&mut self, max: usize) -> usize {
        (self.below(256).pow(3) * (max + 1)) >> 24
    }

    fn below(&mut self, bound: usize) -> usize {
        self.0.split_off_first().map_or(0, |&byte| usize::from(byte) % bound)
    }
}
