//! Turning a cell's link, value and form into symbols, and back. Both ends learn the same odds as they go.

use super::ans::{Decoder, Encoder};
use super::header::Table;
use super::odds::{Odds, SYMBOLS};
use super::series::Inputs;
use crate::{BadPacking, Result, require};

/// The symbol after which the whole of a number follows as plain bits.
const ESCAPE: usize = SYMBOLS - 1;
/// An error's *length* is the number of bits in its magnitude. This many bits can say any length.
const LENGTH_BITS: u32 = 6;
/// The symbol of an error that is as long as expected. Symbol 0 is for no error.
const EXPECTED: i32 = 8;
/// How likely errors are before any has been seen, by their symbol.
const PRIOR: [u32; SYMBOLS] = [0, 1, 2, 4, 8, 16, 30, 54, 80, 72, 28, 6, 2, 1, 1, 2];
/// The same for no error, by how often the column has lately had none.
const ZERO_PRIOR: [u32; 6] = [4, 60, 200, 400, 1500, 12000];
const SIZE_CLASSES: usize = 8;

pub(super) struct Model<'a> {
    table: &'a Table,
    inputs: Inputs,
    columns: Vec<Learnt>,
    /// Shared by all columns, since none has enough cells to learn them alone.
    errors: [[Odds; SIZE_CLASSES]; ZERO_PRIOR.len()],
}

struct Learnt {
    links: Choice,
    forms: Choice,
    /// A running mean of the lengths of errors that were not zero, in sixteenths of a bit.
    length: i32,
    /// A running share of errors that were zero, in 4,096ths.
    zeros: i32,
    was_zero: bool,
}

/// What is expected of a column's next value.
struct Forecast {
    rank: i64,
    /// What the ladder drops there, in sixteenths of a bit.
    dropped: i32,
    /// Added to an error's length, this gives its symbol.
    offset: i32,
    odds: (usize, usize),
}

impl<'a> Model<'a> {
    pub fn new(table: &'a Table) -> Self {
        let columns = table.columns.iter().map(|column| Learnt {
            links: Choice::new(column.links.len()),
            forms: Choice::new(column.forms.len()),
            length: i32::from(column.error_bits) * 16,
            zeros: if column.error_bits == 0 { 4096 } else { 0 },
            was_zero: column.error_bits == 0,
        });
        let errors = ZERO_PRIOR.map(|zero| {
            std::array::from_fn(|size| {
                let shortest = EXPECTED as usize - size / 2;
                let weight = |symbol| match symbol {
                    0 => zero,
                    _ if symbol < shortest && size < SIZE_CLASSES - 2 => 0,
                    _ => PRIOR[symbol],
                };
                Odds::new(std::array::from_fn(weight), 24)
            })
        });
        Self { table, inputs: Inputs::new(table.columns.len()), columns: columns.collect(), errors }
    }

    #[inline]
    pub fn put_link(&mut self, encoder: &mut Encoder, column: usize, link: usize) {
        self.columns[column].links.put(encoder, false, link);
    }

    #[inline]
    pub fn take_link(&mut self, decoder: &mut Decoder, column: usize) -> Result<usize> {
        self.columns[column].links.take(decoder, false)
    }

    #[inline]
    pub fn put_form(&mut self, encoder: &mut Encoder, column: usize, form: usize) {
        self.columns[column].forms.put(encoder, self.inputs.get(Inputs::change_of(column)) == 0, form);
    }

    #[inline]
    pub fn take_form(&mut self, decoder: &mut Decoder, column: usize) -> Result<usize> {
        self.columns[column].forms.take(decoder, self.inputs.get(Inputs::change_of(column)) == 0)
    }

    #[inline]
    pub fn put_value(&mut self, encoder: &mut Encoder, column: usize, value: i64) {
        let forecast = self.forecast(column);
        let error = self.table.columns[column].ladder.rank(value).0 - forecast.rank;
        let length = bit_length(error.unsigned_abs());
        let symbol = match length as i32 + forecast.offset {
            _ if length == 0 => 0,
            symbol @ 1..15 => symbol as usize,
            _ => ESCAPE,
        };
        encoder.put_symbol(&mut self.errors[forecast.odds.0][forecast.odds.1], symbol);
        if symbol == ESCAPE {
            encoder.put_bits(LENGTH_BITS, length.into());
        }
        // The magnitude's top bit goes without saying, which leaves room for the sign.
        encoder.put_bits(length, error.unsigned_abs() << 1 | u64::from(error < 0));
        self.learn(column, &forecast, length, value);
    }

    #[inline]
    pub fn take_value(&mut self, decoder: &mut Decoder, column: usize) -> Result<i64> {
        let forecast = self.forecast(column);
        let length = match decoder.take_symbol(&mut self.errors[forecast.odds.0][forecast.odds.1]) {
            0 => 0,
            ESCAPE => decoder.take_bits(LENGTH_BITS) as u32,
            symbol => (symbol as i32 - forecast.offset).clamp(0, 63) as u32,
        };
        let bits = decoder.take_bits(length);
        let magnitude = ((bits | 1 << length) >> 1) as i64;
        let rank = forecast.rank.checked_add(if bits & 1 == 0 { magnitude } else { -magnitude });
        let value = rank.and_then(|rank| self.table.columns[column].ladder.value(rank)).ok_or(BadPacking)?;
        self.learn(column, &forecast, length, value);
        Ok(value)
    }

    #[inline(always)]
    fn forecast(&self, column: usize) -> Forecast {
        let (described, learnt) = (&self.table.columns[column], &self.columns[column]);
        let (rank, digits) =
            described.ladder.rank(described.predictor.predict(column, |input| self.inputs.get(input)));
        let dropped = 53 * digits as i32;
        let half_bits = ((learnt.length - dropped) >> 3).max(2);
        let size = (half_bits - 2).min(SIZE_CLASSES as i32 - 2 + half_bits % 2);
        let zeros = usize::from(learnt.zeros >= 512)
            + usize::from(learnt.zeros >= 2048)
            + usize::from(learnt.zeros >= 3584)
            + usize::from(learnt.zeros >= 4032)
            + usize::from(learnt.was_zero);
        Forecast { rank, dropped, offset: EXPECTED - half_bits / 2, odds: (zeros, size as usize) }
    }

    #[inline]
    fn learn(&mut self, column: usize, forecast: &Forecast, length: u32, value: i64) {
        let learnt = &mut self.columns[column];
        learnt.was_zero = length == 0;
        learnt.zeros += (4096 * i32::from(learnt.was_zero) - learnt.zeros) >> 3;
        if length > 0 {
            learnt.length += (16 * length as i32 + forecast.dropped - learnt.length + 2) >> 2;
        }
        self.inputs.record(column, value - self.table.columns[column].predictor.start);
    }
}

/// Which of a column's links, or of its forms. They are listed with the commonest first.
struct Choice {
    options: usize,
    last: usize,
    /// By the last choice, and a hint. A choice of one has none, and costs nothing.
    odds: Vec<Odds>,
}

impl Choice {
    const REMEMBERED: usize = 3;

    fn new(options: usize) -> Self {
        let prior =
            || Odds::new(std::array::from_fn(|at| if at < options { 256 / (at as u32 + 1) } else { 0 }), 2);
        Self {
            options,
            last: 0,
            odds: if options > 1 { vec![prior(); 2 * Self::REMEMBERED] } else { Vec::new() },
        }
    }

    #[inline(always)]
    fn put(&mut self, encoder: &mut Encoder, hint: bool, choice: usize) {
        if let Some(odds) = self.odds(hint) {
            encoder.put_symbol(odds, choice.min(ESCAPE));
        }
        if choice >= ESCAPE {
            encoder.put_bits(self.escape_bits(), (choice - ESCAPE) as u64);
        }
        self.last = choice;
    }

    #[inline(always)]
    fn take(&mut self, decoder: &mut Decoder, hint: bool) -> Result<usize> {
        let Some(odds) = self.odds(hint) else { return Ok(0) };
        self.last = decoder.take_symbol(odds);
        if self.last == ESCAPE {
            self.last += decoder.take_bits(self.escape_bits()) as usize;
        }
        require(self.last < self.options)?;
        Ok(self.last)
    }

    #[inline]
    fn odds(&mut self, hint: bool) -> Option<&mut Odds> {
        self.odds.get_mut(2 * self.last.min(Self::REMEMBERED - 1) + usize::from(hint))
    }

    fn escape_bits(&self) -> u32 {
        bit_length(self.options.saturating_sub(SYMBOLS) as u64)
    }
}

pub(super) fn bit_length(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

/// About how many bits these errors would take.
pub(super) fn bits_of_errors(errors: impl Iterator<Item = u64>) -> f64 {
    let mut counts = [0u32; 65];
    errors.for_each(|error| counts[bit_length(error) as usize] += 1);
    let all = f64::from(counts.iter().sum::<u32>());
    let seen = (0u32..).zip(counts).filter(|&(_, count)| count > 0);
    seen.map(|(length, count)| f64::from(count) * (f64::from(length) + (all / f64::from(count)).log2())).sum()
}
