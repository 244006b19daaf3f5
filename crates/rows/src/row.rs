//! One row, and what makes two rows the same.

use std::sync::Arc;

use jiff::tz::{Offset, TimeZone};
use twox_hash::XxHash3_128;

use crate::cells::Cells;
use crate::layout::{Column, Layout};
use crate::remark::Remark;
use crate::time::{DateOrder, Time};
use crate::value::Value;
use crate::zone;

const DAY_MICROS: i64 = 86_400_000_000;

/// A hash of what makes a row the row that it is. It is fast, and would not withstand someone who chose the rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowId(pub u128);

/// One reading. It borrows the parser's buffers.
#[derive(Clone, Copy)]
pub struct Row<'a> {
    /// Rows under one header share one `Arc`.
    pub layout: &'a Arc<Layout>,
    /// When the logger says it was.
    pub time: Time,
    pub(crate) cells: &'a Cells,
    pub(crate) follows_zeros: bool,
}

impl<'a> Row<'a> {
    /// Whether an equal row elsewhere is the same reading. An undated row may rightly come again.
    pub fn is_dated(&self) -> bool {
        self.time.is_dated()
    }

    /// The same row with its date's numbers read in this order, if there is such a day.
    pub fn in_order(self, order: DateOrder) -> Option<Self> {
        let Time::Unordered(time) = self.time else { return Some(self) };
        Some(Self { time: Time::Known(time.read(order)?), ..self })
    }

    /// What had to be assumed to read it, or is odd about it.
    #[inline]
    pub fn remark(&self) -> Option<&'a Remark> {
        let timing = &self.layout.timing;
        let hours = timing.hours.as_ref().filter(|_| self.time.has_no_time_of_day());
        (self.follows_zeros.then_some(&Remark::AfterZeros))
            .or((self.layout.is_spaced && self.is_short()).then_some(&Remark::Shifted))
            .or(timing
                .clock
                .as_ref()
                .is_some_and(|it| it.is_short_count(self.time))
                .then_some(&Remark::ShortCount))
            .or(hours.map(|it| &it.remark))
            .or(timing.assumed.as_ref())
            .or(self.layout.header.has_new_names.then_some(&Remark::NewNames))
            .or(self.layout.header.has_a_dated_preamble.then_some(&Remark::DatedPreamble))
    }

    /// Its clock's offset, by `zone` if its file gives none, and whether that clock shows its time twice.
    ///
    /// The second time round is known by the row before it, which is not earlier, or which is later still if the
    /// newest row comes first. `previous` has the instants that that
    /// row can be of, in microseconds since 1970.
    pub fn offset(&self, zone: Option<&TimeZone>, previous: &[i64]) -> (Option<Offset>, bool) {
        let Time::Known(stamp) = self.time else { return (None, false) };
        let own_rules = stamp.seasons.and_then(|it| it.rules(stamp.civil));
        let Some(rules) = own_rules.or(zone.filter(|_| stamp.offset.is_none())) else {
            return (stamp.offset, false);
        };
        let (first, again) = zone::offsets(rules, stamp.civil);
        let Some(again) = again.filter(|_| !stamp.is_a_day) else { return (Some(first), false) };
        let at = |offset: Offset| stamp.civil_micros() - i64::from(offset.seconds()) * 1_000_000;
        let shared = i64::from(self.layout.timing.has_shared_times);
        let before = if self.layout.timing.runs_backwards {
            at(again) + 1 - shared..=at(again) + DAY_MICROS
        } else {
            at(first) + shared..=at(again)
        };
        (Some(if previous.iter().any(|it| before.contains(it)) { again } else { first }), true)
    }

    /// Whether nothing can be missing from the start of its line.
    pub(crate) fn begins_with_its_date(&self, text: &str) -> bool {
        let has_a_whole_first_number =
            || text.trim_start_matches('"').bytes().take(2).all(|it| it.is_ascii_digit());
        let is_first = self.layout.timing.clock.as_ref().is_some_and(|it| it.first_column() == 0);
        text.starts_with('{') || is_first && self.is_dated() && has_a_whole_first_number()
    }

    /// Whether its line ended before the header's last column.
    pub fn is_short(&self) -> bool {
        self.cells.len() < self.layout.width
    }

    /// One for each of the layout's columns.
    pub fn values(&self) -> impl Iterator<Item = Value<'a>> + use<'a> {
        let row = *self;
        self.layout.columns.iter().map(move |column| row.value(column))
    }

    /// The value in one of the layout's columns.
    pub fn value(&self, column: &Column) -> Value<'a> {
        self.as_written(column, self.plain_value(column))
    }

    /// What a cell is wherever it stands, which is what rows are compared by.
    #[inline]
    fn plain_value(&self, column: &Column) -> Value<'a> {
        Value::of(self.text(column), self.layout.decimal)
    }

    /// Keeps as text what only looks like a number: a code that would lose its spelling, or a string of JSON beside bare numbers.
    fn as_written(&self, column: &Column, plain: Value<'a>) -> Value<'a> {
        let is_text = || {
            let text = self.text(column);
            let is_a_string = self.cells.is_a_string(column.cell);
            let is_like_a_code = || {
                matches!(
                    text.as_bytes(),
                    [b'0', b'0'..=b'9', ..] | [_, b'e' | b'E', ..] | [_, _, b'e' | b'E', _]
                ) && text.bytes().all(|it| it.is_ascii_hexdigit())
            };
            is_a_string && self.layout.has_bare_numbers
                || (is_a_string || column.has_codes) && is_like_a_code()
        };
        match plain {
            Value::Number(number) if is_text() && number.is_finite() => Value::Text(self.text(column)),
            _ => plain,
        }
    }

    /// That cell as the logger wrote it, without quotes and padding.
    pub fn text(&self, column: &Column) -> &'a str {
        self.cells.get(column.cell)
    }

    /// Its instrument, its time and its values by name. Numbers are compared as numbers, and empty values are ignored.
    pub fn id(&self) -> RowId {
        self.id_while(|_| {})
    }

    /// The same, and `visit` gets each of its [values](Self::values), so that none is read twice.
    #[inline]
    pub fn id_while(&self, mut visit: impl FnMut(Value<'a>)) -> RowId {
        let has_strings = self.cells.has_strings();
        let values = self.layout.columns.iter().map(|column| {
            let plain = self.plain_value(column);
            visit(if has_strings || column.has_codes { self.as_written(column, plain) } else { plain });
            hash(column.seed, plain)
        });
        RowId(values.fold(self.hash_of_time(self.layout.seed, true), u128::wrapping_add))
    }

    /// What is left of its identity if its file loses the header: its clock's reading, and its values in order.
    pub fn bare_id(&self) -> RowId {
        let values =
            self.layout.columns.iter().map(|column| hash(column.cell as u64, self.plain_value(column)));
        RowId(values.fold(self.hash_of_time(0, false), u128::wrapping_add))
    }

    fn hash_of_time(&self, seed: u64, heeds_zone: bool) -> u128 {
        let nanos = |offset: Option<Offset>| {
            offset.filter(|_| heeds_zone).map_or(0, |it| i64::from(it.seconds()) * 1_000_000_000)
        };
        let (kind, date, nanos) = match self.time {
            Time::None => (0, 0, 0),
            Time::Known(it) => {
                (1, it.civil_micros() - nanos(it.offset) / 1000, i64::from(it.civil.nanosecond()))
            }
            Time::Unordered(it) => {
                let [first, second, third] = it.numbers.map(i64::from);
                (
                    2,
                    first << 32 | second << 16 | (third % 100),
                    it.of_day.map_or(0, |it| it.nanos - nanos(it.offset)),
                )
            }
        };
        let mut bytes = [kind; 17];
        bytes[..8].copy_from_slice(&date.to_le_bytes());
        bytes[8..16].copy_from_slice(&nanos.to_le_bytes());
        XxHash3_128::oneshot_with_seed(seed, &bytes)
    }
}

pub fn seed(name: &str) -> u64 {
    XxHash3_128::oneshot(name.as_bytes()) as u64
}

fn hash(seed: u64, value: Value) -> u128 {
    let of_value = match value {
        Value::Empty => return 0,
        Value::Number(number) => u128::from(number.to_bits()),
        Value::Text(text) => XxHash3_128::oneshot(text.as_bytes()),
    };
    // The seed goes in as data, since XXH3 only adds its own seed to a short input.
    let mut bytes = [0; 24];
    bytes[..8].copy_from_slice(&seed.to_le_bytes());
    bytes[8..].copy_from_slice(&of_value.to_le_bytes());
    XxHash3_128::oneshot(&bytes)
}
