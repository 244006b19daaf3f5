//! Quantities as a workload spells them: `"26KiB"`, `"256kbit"`, `"600ms"`, `"2%"`.

use std::time::Duration;

use parse_size::parse_size;
use serde::Deserialize;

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

impl TryFrom<Written> for Bytes {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        let text = match written {
            Written::Number(number) => number.to_string(),
            Written::Text(text) => text,
        };
        parse_size(&text).map(Self).map_err(|_| format!("{text:?} is not a size, such as \"26KiB\""))
    }
}

impl TryFrom<String> for Rate {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        // Bits take the same prefixes as bytes.
        let count = text.to_lowercase().strip_suffix("bit").map(|count| parse_size(format!("{count}b")));
        match count {
            Some(Ok(0)) => Err("a rate of zero carries nothing; use `disconnect`".into()),
            Some(Ok(bits_per_s)) => Ok(Self { bits_per_s }),
            _ => Err(format!("{text:?} is not a rate, such as \"256kbit\"")),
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
        let percentage = |text: &str| Some(text.strip_suffix('%')?.trim().parse::<f64>().ok()? * 0.01);
        let share = match written {
            Written::Number(number) => Some(number),
            Written::Text(text) => percentage(&text),
        };
        let share = share.filter(|share| (0.0..=1.0).contains(share));
        share.map(Self).ok_or("a share lies between 0 and 1, or \"0%\" and \"100%\"".into())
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
        assert_eq!(Rate::try_from("9600bit".to_owned()), Ok(Rate { bits_per_s: 9_600 }));
        assert!(Rate::try_from("256kB".to_owned()).is_err());
    }

    #[test]
    fn a_share_is_a_fraction_or_a_percentage() {
        assert_eq!(Share::try_from(Written::Text("50%".into())), Share::try_from(Written::Number(0.5)));
        assert!(Share::try_from(Written::Number(2.0)).is_err());
    }
}
