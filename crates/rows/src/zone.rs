//! The zone that a header gives its times.

use std::sync::LazyLock;

use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};

use crate::heading::names_a_time;
use crate::time::{zone_at_start, zone_of};

/// The names that a heading may give in pairs, as in `EST/EDT`, with the rule by which such a clock has changed since 2008.
const PAIRS: [([&str; 2], &str); 7] = [
    (["EST", "EDT"], "EST5EDT,M3.2.0,M11.1.0"),
    (["MST", "MDT"], "MST7MDT,M3.2.0,M11.1.0"),
    (["PST", "PDT"], "PST8PDT,M3.2.0,M11.1.0"),
    (["AKST", "AKDT"], "AKST9AKDT,M3.2.0,M11.1.0"),
    (["CET", "CEST"], "CET-1CEST,M3.5.0,M10.5.0/3"),
    (["GMT", "BST"], "GMT0BST,M3.5.0/1,M10.5.0"),
    (["NZST", "NZDT"], "NZST-12NZDT,M9.5.0,M4.1.0/3"),
];
const FIRST_YEAR: i16 = 2008;

static RULES: LazyLock<[TimeZone; PAIRS.len()]> =
    LazyLock::new(|| PAIRS.map(|it| TimeZone::posix(it.1).expect("each rule is well formed")));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Zone {
    Fixed(Offset),
    Changing(Seasons),
}

/// A zone with summer time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seasons(u8);

impl Zone {
    /// The one that a heading names, as in `Date Time, GMT-04:00` or `Time [UTC]`. Two that are no pair are none.
    pub fn in_heading(heading: &str) -> Option<Self> {
        let words = || heading.split(|it: char| !it.is_ascii_alphabetic());
        let is_named = |name: &&str| words().any(|it| it.eq_ignore_ascii_case(name));
        if let Some(at) = PAIRS.iter().position(|it| it.0.iter().all(is_named)) {
            return Some(Self::Changing(Seasons(at as u8)));
        }
        let bytes = heading.as_bytes();
        let starts = (0..bytes.len()).filter(|&at| at == 0 || !bytes[at - 1].is_ascii_alphanumeric());
        let starts =
            starts.filter(|&at| bytes[at].is_ascii_alphabetic() && !bytes[at].eq_ignore_ascii_case(&b'Z'));
        let named =
            starts.filter_map(|at| zone_at_start(&heading[at..]).map(|it| (it.0, &bytes[at..], it.1)));
        let has_digits = |text: &[u8]| text.iter().any(u8::is_ascii_digit);
        let mut named = named.filter(|it| !has_digits(it.2));
        let (first, from, rest) = named.next()?;
        let unknown = || {
            words()
                .filter(|it| (3..=4).contains(&it.len()) && it.ends_with('T') && zone_of(it).is_none())
                .filter(|it| it.bytes().all(|it| it.is_ascii_uppercase()))
        };
        let is_another = |after: &[u8]| {
            let after = &heading[heading.len() - after.len()..];
            zone_at_start(after).is_none() && !names_a_time(after)
        };
        // An offset that is written out says what one unknown name beside it means.
        let has_a_partner = if has_digits(from) {
            unknown().count() > 1
        } else {
            rest.strip_prefix(b"/").is_some_and(is_another)
                || unknown().any(|it| it.len() == 3 && it.ends_with("DT"))
        };
        (!has_a_partner && named.all(|it| it.0 == first)).then_some(Self::Fixed(first))
    }

    /// The one in a row's own cell. The names in a table of the USGS are those of the United States.
    pub fn in_cell(cell: &str, is_of_usgs: bool) -> Option<Self> {
        let offset = match cell {
            "AST" if is_of_usgs => Offset::constant(-4),
            "CDT" if is_of_usgs => Offset::constant(-5),
            "CST" if is_of_usgs => Offset::constant(-6),
            _ => zone_of(cell)?,
        };
        Some(Self::Fixed(offset))
    }
}

impl Seasons {
    /// `None` before its rule began.
    pub fn rules(self, civil: DateTime) -> Option<&'static TimeZone> {
        (civil.year() >= FIRST_YEAR).then(|| &RULES[usize::from(self.0)])
    }
}

/// A clock's offset when it first showed a time, and when it did again if that is in autumn's repeated hour.
pub fn offsets(rules: &TimeZone, civil: DateTime) -> (Offset, Option<Offset>) {
    match rules.to_ambiguous_timestamp(civil).offset() {
        AmbiguousOffset::Unambiguous { offset } | AmbiguousOffset::Gap { before: offset, .. } => {
            (offset, None)
        }
        AmbiguousOffset::Fold { before, after } => (before, Some(after)),
    }
}
