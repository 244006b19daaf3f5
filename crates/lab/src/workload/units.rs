//! Quantities as a workload spells them: `"26KiB"`, `"256kbit"`, `"600ms"`, `"2%"`.

use std::time::Duration;

use serde::Deserialize;

const BYTE_UNITS: &[(&str, f64)] = &[
    ("B", 1.0),
    ("kB", 1e3),
    ("MB", 1e6),
    ("GB", 1e9),
    ("KiB", (1u64 << 10) as f64),
    ("MiB", (1u64 << 20) as f64),
    ("GiB", (1u64 << 30) as f64),
];
const RATE_UNITS: &[(&str, f64)] = &[("bit", 1.0), ("kbit", 1e3), ("mbit", 1e6), ("gbit", 1e9)];

/// A size.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Written")]
pub struct Bytes(pub u64);

/// A link's speed.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Rate {
    /// Never zero.
    pub bits_per_s: u64,
}

/// A length of time.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Span(pub Duration);

/// A part of a whole, from 0 to 1: `0.02` or `"2%"`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Written")]
pub struct Share(pub f64);

#[derive(Deserialize)]
#[serde(untagged, expecting = "a number, or a quantity in quotes")]
pub(super) enum Written {
    Number(f64),
    Text(String),
}

impl Written {
    fn value(self, units: &[(&str, f64)]) -> Result<f64, String> {
        match self {
            Self::Number(number) if number >= 0.0 => Ok(number),
            Self::Number(number) => Err(format!("{number} is not a quantity")),
            Self::Text(text) => quantity(&text, units),
        }
    }
}

fn quantity(text: &str, units: &[(&str, f64)]) -> Result<f64, String> {
    let (number, unit) =
        text.split_at(text.find(|c: char| !c.is_ascii_digit() && c != '.').unwrap_or(text.len()));
    let factor = units.iter().find(|(name, _)| name.eq_ignore_ascii_case(unit.trim()));
    match (number.parse::<f64>(), factor) {
        (Ok(number), Some((_, factor))) => Ok(number * factor),
        _ => {
            let names: Vec<_> = units.iter().map(|(name, _)| *name).collect();
            Err(format!("{text:?} is not a number followed by one of: {}", names.join(", ")))
        }
    }
}

impl TryFrom<Written> for Bytes {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        written.value(BYTE_UNITS).map(|bytes| Self(bytes as u64))
    }
}

impl TryFrom<String> for Rate {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match quantity(&text, RATE_UNITS)? as u64 {
            0 => Err("a rate of zero carries nothing; use `disconnect`".into()),
            bits_per_s => Ok(Self { bits_per_s }),
        }
    }
}

impl TryFrom<String> for Span {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        humantime::parse_duration(&text).map(Self).map_err(|error| format!("{text:?} is not a time: {error}"))
    }
}

impl TryFrom<Written> for Share {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        match written.value(&[("%", 0.01)])? {
            share if share <= 1.0 => Ok(Self(share)),
            _ => Err("a share is at most 1, or \"100%\"".into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_binary_where_they_say_so_and_rates_are_decimal() {
        assert_eq!(Bytes::try_from(Written::Text("26KiB".into())), Ok(Bytes(26 * 1024)));
        assert_eq!(Bytes::try_from(Written::Text("1.5 MB".into())), Ok(Bytes(1_500_000)));
        assert_eq!(Rate::try_from("256kbit".to_owned()), Ok(Rate { bits_per_s: 256_000 }));
    }

    #[test]
    fn a_share_is_a_fraction_or_a_percentage() {
        assert_eq!(Share::try_from(Written::Text("50%".into())), Share::try_from(Written::Number(0.5)));
        assert!(Share::try_from(Written::Number(2.0)).is_err());
    }
}
