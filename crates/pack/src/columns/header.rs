//! The description of a block's columns, and its bytes.
//!
//! It is all small numbers. Most columns are much like their neighbours, so zstd shrinks a long one.

use super::form::{Form, MAX_DIGITS, MAX_PLACES, Rounding};
use super::series::{Inputs, Ladder, Predictor, Term, VALUE_BOUND};
use super::style::{MAX_WIDTH, Style};
use crate::{BLOCK_BYTES, BadPacking, Result, require, zstd};

pub(super) const MAX_COLUMNS: usize = 1024;
pub(super) const MAX_TERMS: usize = 8;
pub(super) const MAX_SHIFT: u8 = 40;

const SIGNS: [Option<u8>; 3] = [None, Some(b'+'), Some(b'-')];
const SIGN_BITS: u64 = 3;
const HAS_COMMA: u64 = 4;
const IS_SINGLE: u64 = 8;
const HAS_NUDGE: u64 = 16;

/// The text begins with one of the first column's links.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Table {
    pub columns: Vec<Column>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Column {
    /// What can follow one of its numbers. There is at least one.
    pub links: Vec<Link>,
    /// There is at least one.
    pub forms: Vec<Form>,
    /// How many steps make one.
    pub divisor: u64,
    pub ladder: Ladder,
    pub predictor: Predictor,
    /// The usual length of an error.
    pub error_bits: u8,
}

/// Some bytes, and then a number of the column `to`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Link {
    pub text: Vec<u8>,
    pub to: usize,
}

impl Table {
    /// `None` if it is too long to be read back.
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        let mut out = Output::default();
        out.put(self.columns.len() as u64);
        let numbered = || self.columns.iter().zip(0..);
        numbered().for_each(|(column, number)| out.put_appearance(column, number));
        numbered().for_each(|(column, number)| out.put_behaviour(column, number));
        framed(out.0)
    }

    /// Reads a table from the front of `bytes`, and returns the rest too.
    pub fn parse(bytes: &[u8]) -> Result<(Self, &[u8])> {
        let (description, rest) = unframed(bytes)?;
        let mut input = Input(&description);
        let count = input.take(1..=MAX_COLUMNS as u64)? as usize;
        let mut columns = vec![Column::default(); count];
        for (number, column) in columns.iter_mut().enumerate() {
            input.take_appearance(column, number, count)?;
        }
        for (number, column) in columns.iter_mut().enumerate() {
            input.take_behaviour(column, number, count)?;
        }
        require(input.0.is_empty())?;
        Ok((Self { columns }, rest))
    }

    /// One column, whose every value is expected to be zero.
    pub fn of_errors() -> Self {
        let predictor = Predictor {
            terms: vec![Term { input: Inputs::drift_of(0), weight: -1 }],
            ..Predictor::default()
        };
        Self { columns: vec![Column { predictor, error_bits: 8, ..Column::default() }] }
    }
}

/// A description behind its length, and compressed if that helps. `None` if it is too long to be read back.
pub(super) fn framed(plain: Vec<u8>) -> Option<Vec<u8>> {
    require(plain.len() <= BLOCK_BYTES).ok()?;
    let compressed = zstd::compress(&plain, zstd::BEST_LEVEL).filter(|bytes| bytes.len() < plain.len());
    let (mut out, is_compressed) = (Output::default(), compressed.is_some());
    let body = compressed.unwrap_or(plain);
    out.put(2 * body.len() as u64 + u64::from(is_compressed));
    out.0.extend(body);
    Some(out.0)
}

/// The description at the front of `bytes`, and the rest.
pub(super) fn unframed(bytes: &[u8]) -> Result<(Vec<u8>, &[u8])> {
    let mut input = Input(bytes);
    let prefix = input.take(0..=2 * BLOCK_BYTES as u64)?;
    let body = input.take_bytes(prefix / 2)?;
    Ok((if prefix % 2 == 1 { zstd::decompress(body, BLOCK_BYTES)? } else { body.to_vec() }, input.0))
}

#[derive(Default)]
pub(super) struct Output(pub Vec<u8>);

impl Output {
    fn put_appearance(&mut self, column: &Column, number: i64) {
        self.put(column.links.len() as u64);
        for Link { text, to } in &column.links {
            self.put_signed(*to as i64 - number);
            self.put_bytes(text);
        }
        self.put(column.forms.len() as u64);
        column.forms.iter().for_each(|form| self.put_form(form));
        self.put(column.divisor);
        self.put(column.ladder.knee);
        self.put(column.predictor.period);
    }

    fn put_form(&mut self, Form { rounding, slack_bits, nudge, style }: &Form) {
        let sign = SIGNS.iter().position(|sign| *sign == style.sign).unwrap_or_default() as u64;
        let flags =
            [(HAS_COMMA, style.has_comma), (IS_SINGLE, rounding.is_single), (HAS_NUDGE, nudge.is_some())];
        self.put(flags.iter().fold(sign, |bits, &(flag, is_set)| bits | (flag * u64::from(is_set))));
        self.0.extend([
            style.min_whole,
            style.min_places,
            style.width,
            rounding.places,
            rounding.digits,
            *slack_bits,
        ]);
        if let Some(nudge) = nudge {
            self.put_signed((*nudge).into());
        }
    }

    pub fn put_behaviour(&mut self, Column { predictor, error_bits, .. }: &Column, number: i64) {
        self.0.extend([*error_bits, predictor.shift]);
        self.put_signed(predictor.start);
        self.put_signed(predictor.bias);
        self.put(predictor.terms.len() as u64);
        for term in &predictor.terms {
            self.put_signed(term.input as i64 - 2 * number);
            self.put_signed(term.weight);
        }
    }

    /// Puts them behind their length.
    pub fn put_bytes(&mut self, bytes: &[u8]) {
        self.put(bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    pub fn put_signed(&mut self, value: i64) {
        self.put((value << 1 ^ value >> 63) as u64);
    }

    pub fn put(&mut self, mut value: u64) {
        while value >= 0x80 {
            self.0.push(value as u8 | 0x80);
            value >>= 7;
        }
        self.0.push(value as u8);
    }
}

pub(super) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    fn take_appearance(&mut self, column: &mut Column, number: usize, count: usize) -> Result<()> {
        for _ in 0..self.take(1..=u64::MAX)? {
            let to = self.take_relative(number, count)?;
            column.links.push(Link { text: self.take_counted_bytes()?.to_vec(), to });
        }
        for _ in 0..self.take(1..=u64::MAX)? {
            column.forms.push(self.take_form()?);
        }
        column.divisor = self.take(1..=VALUE_BOUND - 1)?;
        column.ladder.knee = self.take(0..=VALUE_BOUND - 1)?;
        column.predictor.period = self.take(0..=VALUE_BOUND - 1)?;
        Ok(())
    }

    fn take_form(&mut self) -> Result<Form> {
        let flags = self.take(0..=2 * HAS_NUDGE - 1)?;
        let style = Style {
            sign: *SIGNS.get((flags & SIGN_BITS) as usize).ok_or(BadPacking)?,
            has_comma: flags & HAS_COMMA != 0,
            min_whole: self.take_small(MAX_PLACES)?,
            min_places: self.take_small(MAX_PLACES)?,
            width: self.take_small(MAX_WIDTH as u8)?,
        };
        let (places, digits) = (self.take_small(MAX_PLACES)?, self.take_small(MAX_DIGITS)?);
        let rounding = Rounding { is_single: flags & IS_SINGLE != 0, places, digits };
        let slack_bits = self.take_small(63)?;
        let nudge = (flags & HAS_NUDGE != 0).then(|| self.take_signed(128)).transpose()?;
        Ok(Form { rounding, slack_bits, nudge: nudge.map(|nudge| nudge as i8), style })
    }

    pub fn take_behaviour(&mut self, column: &mut Column, number: usize, count: usize) -> Result<()> {
        let predictor = &mut column.predictor;
        column.error_bits = self.take_small(63)?;
        predictor.shift = self.take_small(MAX_SHIFT)?;
        predictor.start = self.take_signed(VALUE_BOUND)?;
        predictor.bias = self.take_signed(VALUE_BOUND)?;
        for _ in 0..self.take_small(MAX_TERMS as u8)? {
            let input = self.take_relative(2 * number, 2 * count)?;
            predictor.terms.push(Term { input, weight: self.take_signed(VALUE_BOUND)? });
        }
        Ok(())
    }

    /// A number below `count`, given by its distance from `origin`.
    fn take_relative(&mut self, origin: usize, count: usize) -> Result<usize> {
        let number = usize::try_from(origin as i64 + self.take_signed(VALUE_BOUND)?);
        number.ok().filter(|&number| number < count).ok_or(BadPacking)
    }

    pub fn take_small(&mut self, max: u8) -> Result<u8> {
        self.take(0..=max.into()).map(|value| value as u8)
    }

    /// A number that is nearer to zero than `bound`.
    pub fn take_signed(&mut self, bound: u64) -> Result<i64> {
        self.take(0..=2 * bound - 2).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
    }

    /// Unsigned LEB128, in its shortest form and at most nine bytes.
    pub fn take(&mut self, allowed: std::ops::RangeInclusive<u64>) -> Result<u64> {
        let mut value = 0;
        for shift in (0..63).step_by(7) {
            let byte = *self.0.split_off_first().ok_or(BadPacking)?;
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return require((byte > 0 || shift == 0) && allowed.contains(&value)).map(|()| value);
            }
        }
        Err(BadPacking)
    }

    pub fn take_counted_bytes(&mut self) -> Result<&'a [u8]> {
        let len = self.take(0..=u64::MAX)?;
        self.take_bytes(len)
    }

    pub fn take_bytes(&mut self, len: u64) -> Result<&'a [u8]> {
        usize::try_from(len).ok().and_then(|len| self.0.split_off(..len)).ok_or(BadPacking)
    }
}
