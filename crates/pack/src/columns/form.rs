//! Writing a value as a logger wrote it.
//!
//! A value is a count of a column's steps, so it stands for the fraction `value / divisor`. That may
//! have been through a binary float, been rounded, and been through a float again, before it was
//! padded. All of it is done here in integers, so that every machine writes the same digits.

use super::model::bit_length;
use super::style::Style;
use crate::{BadPacking, Result, require};

pub(super) const MAX_PLACES: u8 = 20;
pub(super) const MAX_DIGITS: u8 = 18;

const MAX_DOUBLE_PLACES: u8 = 22;
const SINGLE_BITS: u32 = 24;
const DOUBLE_BITS: u32 = 53;

pub(super) const TENS: [u128; 23] = {
    let (mut tens, mut at) = ([1; 23], 1);
    while at < tens.len() {
        tens[at] = tens[at - 1] * 10;
        at += 1;
    }
    tens
};

/// One way in which a column's numbers are written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Form {
    pub rounding: Rounding,
    /// The size of a correction to the rounded digits, for a number that is between two steps.
    pub slack_bits: u8,
    /// If set, the number is then written in full as a double, this many doubles from the nearest.
    /// That is where the likes of 0.30000000000000004 come from.
    pub nudge: Option<i8>,
    pub style: Style,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Rounding {
    /// Whether the number is first made a float of 32 bits.
    pub is_single: bool,
    /// The most digits after the point.
    pub places: u8,
    /// The most digits in all, unless more are needed before the point.
    pub digits: u8,
}

/// `digits / 10^places`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Decimal {
    pub digits: i64,
    pub places: u8,
}

impl Form {
    #[inline]
    pub fn write(&self, value: i64, divisor: u64, correction: i64, out: &mut Vec<u8>) -> Result<()> {
        let mut number = self.rounding.apply(value, divisor).ok_or(BadPacking)?;
        number.digits = number.digits.saturating_add(correction);
        require(number.digits.unsigned_abs() < TENS[usize::from(MAX_DIGITS)] as u64)?;
        if let Some(nudge) = self.nudge {
            number = number.as_double(nudge).ok_or(BadPacking)?;
        }
        self.style.write(number, out);
        Ok(())
    }
}

impl Rounding {
    /// `None` if the number is out of range.
    #[inline(always)]
    pub fn apply(self, value: i64, divisor: u64) -> Option<Decimal> {
        let (above, below) = (value.unsigned_abs(), u128::from(divisor));
        let limit = TENS[usize::from(self.digits)];
        if below == TENS[usize::from(self.places)] && u128::from(above) < limit && !self.is_single {
            return Some(Decimal { digits: value, places: self.places });
        }
        let (above, below) =
            if self.is_single && above > 0 { to_float(above, below, SINGLE_BITS)? } else { (above, below) };
        let (digits, places) = to_digits(above, below, self.places, limit);
        Some(Decimal { digits: i64::try_from(digits).ok()? * value.signum(), places })
    }
}

impl Decimal {
    /// Moves to the nearest double, then `nudge` doubles away from zero, and writes that with 15, 16 or 17
    /// digits: the fewest that tell it from its neighbours.
    pub fn as_double(self, nudge: i8) -> Option<Self> {
        let (mantissa, below) = self.nearest_double()?;
        let above = mantissa.checked_add_signed(nudge.into())?;
        let with = |digits: usize| to_digits(above, below, MAX_DOUBLE_PLACES, TENS[digits]);
        let is_enough = |&(digits, places): &(u128, u8)| {
            let scale = TENS[usize::from(places)];
            2 * (digits * below).abs_diff(u128::from(above) * scale) < scale
        };
        let (digits, places) = (15..17).map(with).find(is_enough).unwrap_or_else(|| with(17));
        Some(Self { digits: digits as i64 * self.digits.signum(), places })
    }

    /// Its mantissa, and the power of two that this is divided by.
    pub fn nearest_double(self) -> Option<(u64, u128)> {
        let above = Some(self.digits.unsigned_abs()).filter(|&above| above > 0)?;
        to_float(above, TENS[usize::from(self.places)], DOUBLE_BITS)
    }

    /// The same number, without zeros at its end.
    pub fn trimmed(mut self) -> Self {
        while self.places > 0 && self.digits % 10 == 0 {
            self = Self { digits: self.digits / 10, places: self.places - 1 };
        }
        self
    }
}

/// Rounds a fraction to a mantissa of `bits` bits over a power of two, from 1 to 2^72.
fn to_float(above: u64, below: u128, bits: u32) -> Option<(u64, u128)> {
    let most = (bits + u128::BITS - below.leading_zeros()).checked_sub(bit_length(above))?;
    let shift = most.checked_sub((u128::from(above) << most >= below << bits).into())?;
    (shift <= 72).then(|| (divide(u128::from(above) << shift, below) as u64, 1 << shift))
}

/// Rounds a fraction to as many places as keep it below `limit`, from `places` down to none.
fn to_digits(above: u64, below: u128, mut places: u8, limit: u128) -> (u128, u8) {
    let (scaled, bound) =
        (|places: u8| u128::from(above) * TENS[usize::from(places)], limit.saturating_mul(below));
    // Each place is more than three bits, so these many certainly have to go.
    places = places.saturating_sub(
        (bound.leading_zeros().saturating_sub(scaled(places).leading_zeros()) * 3 / 10) as u8,
    );
    while places > 0 && scaled(places) >= bound {
        places -= 1;
    }
    (divide(scaled(places), below), places)
}

/// Divides, rounding halves up.
fn divide(above: u128, below: u128) -> u128 {
    if below.is_power_of_two() {
        (above + below / 2) >> below.trailing_zeros()
    } else {
        (above + below / 2) / below
    }
}
