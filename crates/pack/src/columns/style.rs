//! Writing out a decimal number: its padding, its sign, its point and its zeros.
//!
//! Reading back spends much of its time here. Lengths vary from one number to the next, so this copies
//! a fixed amount and then cuts it back, which needs no branch.

use super::form::Decimal;

pub(super) const MAX_WIDTH: usize = 63;
/// The most that one number adds to the text, before it is cut back.
pub(super) const ROOM_BYTES: usize = 2 * MAX_WIDTH;

/// Where a number's digits end, in a row of zeros.
const END: usize = 48;
/// No number has more digits on either side of its point.
const SIDE: usize = 24;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Style {
    /// What comes before a number that is not negative: nothing, `+`, or the `-` of `-0.0`.
    pub sign: Option<u8>,
    /// The fewest digits before the point.
    pub min_whole: u8,
    /// The fewest digits after it.
    pub min_places: u8,
    pub has_comma: bool,
    /// Spaces in front make up this width.
    pub width: u8,
}

impl Style {
    /// Writes at least one byte.
    #[inline]
    pub fn write(self, number: Decimal, out: &mut Vec<u8>) {
        let Digits { row, count, zeros } = Digits::of(number.digits.unsigned_abs());
        let (point, places) = (END - usize::from(number.places), usize::from(number.places));
        let fraction = places.saturating_sub(zeros).max(self.min_places.into());
        let whole = count.saturating_sub(places).max(self.min_whole.into()).max((fraction == 0).into());
        let sign = if number.digits < 0 { Some(b'-') } else { self.sign };
        let (sign_len, point_len) = (usize::from(sign.is_some()), usize::from(fraction > 0));

        if self.width > 0 {
            let padding = usize::from(self.width).saturating_sub(sign_len + whole + point_len + fraction);
            append(out, &[b' '; MAX_WIDTH], padding);
        }
        append(out, &[sign.unwrap_or_default()], sign_len);
        append(out, &row[point - whole..][..SIDE], whole);
        append(out, if self.has_comma { b"," } else { b"." }, point_len);
        append(out, &row[point..][..SIDE], fraction);
    }
}

/// Appends the first `len` of `bytes`.
#[inline(always)]
fn append(out: &mut Vec<u8>, bytes: &[u8], len: usize) {
    let end = out.len() + len;
    out.extend_from_slice(bytes);
    out.truncate(end);
}

struct Digits {
    row: [u8; END + SIDE],
    /// Without zeros in front.
    count: usize,
    /// How many zeros it ends with.
    zeros: usize,
}

impl Digits {
    #[inline]
    fn of(mut rest: u64) -> Self {
        let (mut row, mut count, mut zeros) = ([b'0'; END + SIDE], 0, SIDE);
        for done in [0, 8, 16] {
            let eight = eight_digits(rest % 100_000_000);
            row[END - done - 8..][..8].copy_from_slice(&(eight | 0x3030_3030_3030_3030).to_le_bytes());
            if eight > 0 {
                count = done + 8 - eight.trailing_zeros() as usize / 8;
                zeros = zeros.min(done + eight.leading_zeros() as usize / 8);
            }
            rest /= 100_000_000;
            if rest == 0 {
                break;
            }
        }
        Self { row, count, zeros }
    }
}

/// A digit in each byte, with the first in the lowest. It halves all parts of the word at once, three times.
#[inline]
fn eight_digits(value: u64) -> u64 {
    let fours = (value / 10_000) | (value % 10_000) << 32;
    let hundreds = ((fours * 10_486) >> 20) & 0x7f_0000_007f;
    let twos = hundreds | (fours - 100 * hundreds) << 16;
    let tens = ((twos * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | (twos - 10 * tens) << 8
}
