//! The fixed list of what an order can set, and the bounds of each value. A laptop checks those as the order is typed,
//! and the gateway again, since a thief has no need of the command line.
//!
//! Nothing here names a path, an address or a command, deletes anything, or slows the roster.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::Duration;

use blindmesh_seal::Priority;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Pattern;

/// As in `config.toml`. A setting's *key* is its place here.
pub const SETTING_NAMES: [&str; 9] = [
    "monthly-budget",
    "sync-interval",
    "watch-interval",
    "watch-gather-for",
    "priority-high",
    "priority-normal",
    "priority-low",
    "hold-back",
    "watch-logs",
];
pub(super) const BUDGET: u8 = 0;
pub(super) const SYNC_INTERVAL: u8 = 1;
pub(super) const WATCH_INTERVAL: u8 = 2;
pub(super) const GATHER_FOR: u8 = 3;
/// The keys of the four priorities begin here, the most urgent first.
pub(super) const PATTERNS: u8 = 4;
pub(super) const WATCH_LOGS: u8 = 8;
/// Only `diagnose` sets this one, so it has no place among the names.
pub(super) const DIAGNOSIS: u8 = u8::MAX;
const HOUR_MS: u64 = 3_600_000;

/// One `KEY=VALUE`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[rustfmt::skip]
pub struct Setting {
    #[n(0)] pub(super) key: u8,
    #[n(1)] pub(super) value: Value,
}

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[rustfmt::skip]
pub(super) enum Value {
    /// Whatever the gateway's own settings say.
    #[n(0)] Own,
    /// `None` is no limit.
    #[n(1)] Bytes(#[n(0)] Option<u64>),
    #[n(2)] Millis(#[n(0)] u64),
    #[n(3)] Patterns(#[n(0)] Vec<String>),
    /// What a diagnosis is to be sealed to.
    #[n(4)] Key(#[cbor(n(0), with = "minicbor::bytes")] [u8; 32]),
}

impl Setting {
    /// Reads some `KEY=VALUE`s. A key for patterns may be given once for each. The error is for the one who typed them.
    pub fn parse_all<'a>(texts: impl IntoIterator<Item = &'a str>) -> Result<Vec<Self>, String> {
        let mut all = Vec::<Self>::new();
        for text in texts {
            let new = Self::parse(text).map_err(|problem| format!("{text}: {problem}"))?;
            let name = new.name();
            match (all.iter_mut().find(|it| it.key == new.key), new) {
                (None, new) => all.push(new),
                (
                    Some(Self { value: Value::Patterns(list), .. }),
                    Self { value: Value::Patterns(more), .. },
                ) if !list.is_empty() && !more.is_empty() => list.extend(more),
                _ => return Err(format!("{name} is given twice")),
            }
        }
        Ok(all)
    }

    fn parse(text: &str) -> Result<Self, String> {
        let (name, text) = text.split_once('=').ok_or("expected KEY=VALUE")?;
        let key = (0..).zip(SETTING_NAMES).find(|&(_, known)| known == name.replace('_', "-")).map(|it| it.0);
        let key = key.ok_or_else(|| format!("an order can set only {}", SETTING_NAMES.join(", ")))?;
        let value = match (key, text) {
            (_, "default") => Value::Own,
            (BUDGET, "none") => Value::Bytes(None),
            (BUDGET, _) => Value::Bytes(Some(
                parse_size::parse_size(text).or(Err("expected a size such as 500MB, or none"))?,
            )),
            (PATTERNS.., "none") => Value::Patterns(Vec::new()),
            (PATTERNS.., _)
                if text.parse().is_ok_and(|it: Pattern| it.is_a_list())
                    || text.starts_with("[\"")
                    || text.starts_with("['")
                    || text == "[]" =>
            {
                return Err(format!("give {name}=PATTERN once for each pattern, or {name}=none"));
            }
            (PATTERNS.., _) => Value::Patterns(vec![text.to_owned()]),
            _ => {
                let time = crate::parse_duration(text).map_err(|problem| problem.to_string())?;
                Value::Millis(time.as_millis().try_into().unwrap_or(u64::MAX))
            }
        };
        let setting = Self { key, value };
        setting.check().map(|()| setting)
    }

    /// Whether an order may have it.
    pub(super) fn check(&self) -> Result<(), String> {
        match (self.key, &self.value) {
            (DIAGNOSIS, Value::Key(_)) => Ok(()),
            (key, _) if usize::from(key) >= SETTING_NAMES.len() => Err("no such setting".into()),
            (_, Value::Own) | (BUDGET, Value::Bytes(_)) => Ok(()),
            // A gateway is sure to hear of a removal within so many syncs, so they are never rarer than by default.
            (SYNC_INTERVAL, &Value::Millis(ms)) => check_time(ms, 1_000..=HOUR_MS),
            (WATCH_INTERVAL, &Value::Millis(ms)) => check_time(ms, 100..=HOUR_MS),
            (GATHER_FOR, &Value::Millis(ms)) => check_time(ms, 0..=24 * HOUR_MS),
            (PATTERNS.., Value::Patterns(list)) => list.iter().try_for_each(|it| check_pattern(it)),
            _ => Err("that is not its kind of value".into()),
        }
    }

    pub(super) fn name(&self) -> &'static str {
        SETTING_NAMES.get(usize::from(self.key)).unwrap_or(if self.key == DIAGNOSIS {
            &"diagnosis"
        } else {
            &"unknown"
        })
    }
}

pub(super) fn key_of(priority: Priority) -> u8 {
    (PATTERNS..).zip(Priority::ALL).find(|it| it.1 == priority).expect("it is one of all").0
}

fn check_time(ms: u64, allowed: RangeInclusive<u64>) -> Result<(), String> {
    let [least, most] = [*allowed.start(), *allowed.end()].map(Value::Millis);
    if allowed.contains(&ms) { Ok(()) } else { Err(format!("an order can set it from {least} to {most}")) }
}

/// A thief may give the order, and every save waits for the matching.
fn check_pattern(text: &str) -> Result<(), String> {
    const MOST_STARS: usize = 4;
    if text.replace("**", "*").matches('*').count() > MOST_STARS || text.contains(char::is_control) {
        return Err(format!(
            "a pattern in an order can have at most {MOST_STARS} stars, and no control character"
        ));
    }
    text.parse::<Pattern>().map(drop)
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}={}", self.name(), self.value)
    }
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Own => f.write_str("default"),
            Self::Key(_) => f.write_str("wanted"),
            Self::Bytes(None) => f.write_str("none"),
            Self::Bytes(Some(bytes)) => {
                let units = [
                    (1 << 30, "GiB"),
                    (1_000_000_000, "GB"),
                    (1 << 20, "MiB"),
                    (1_000_000, "MB"),
                    (1_000, "kB"),
                ];
                let exact = units.into_iter().find(|&(unit, _)| bytes > 0 && bytes.is_multiple_of(unit));
                let (unit, name) = exact.unwrap_or((1, "B"));
                write!(f, "{}{name}", bytes / unit)
            }
            Self::Millis(ms) => f.write_str(
                &humantime::format_duration(Duration::from_millis(ms)).to_string().replace(' ', ""),
            ),
            Self::Patterns(ref list) if list.is_empty() => f.write_str("none"),
            Self::Patterns(ref list) => f.write_str(&list.join(",")),
        }
    }
}
