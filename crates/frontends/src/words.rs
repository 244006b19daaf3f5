//! Numbers and times, as a person would say them.

use std::cmp::Ordering;
use std::time::{Duration, UNIX_EPOCH};

/// `1,234,567`.
pub fn number(n: u64) -> String {
    let digits = n.to_string();
    let groups: Vec<_> = digits.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy).collect();
    groups.join(",")
}

/// `1 object`, `2,000 objects`.
pub fn count(n: u64, noun: &str) -> String {
    format!("{} {noun}{}", number(n), if n == 1 { "" } else { "s" })
}

/// `12.3 MB`: decimal, as a radio is billed.
pub(crate) fn size(bytes: u64) -> String {
    match bytes as f64 {
        n @ 1e12.. => format!("{:.1} TB", n / 1e12),
        n @ 1e9.. => format!("{:.1} GB", n / 1e9),
        n @ 1e6.. => format!("{:.1} MB", n / 1e6),
        n => format!("{:.0} kB", n / 1e3),
    }
}

/// `250k`, for an axis.
pub(crate) fn compact(n: f64) -> String {
    match n {
        1e12.. => format!("{}T", n / 1e12),
        1e9.. => format!("{}G", n / 1e9),
        1e6.. => format!("{}M", n / 1e6),
        1e3.. => format!("{}k", n / 1e3),
        _ => n.to_string(),
    }
}

/// In the one unit that suits it.
pub fn span_s(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s"),
        120..7_200 => format!("{} min", seconds / 60),
        7_200..172_800 => format!("{} h", seconds / 3_600),
        _ => format!("{} days", seconds / 86_400),
    }
}

/// `3 h ago`, or `not heard`.
pub fn ago_s(seconds: Option<u64>) -> String {
    match seconds {
        None => "not heard".to_owned(),
        Some(..10) => "just now".to_owned(),
        Some(seconds) => format!("{} ago", span_s(seconds)),
    }
}

/// `2027-01-04`, in UTC.
pub fn date(unix_s: u64) -> String {
    const END_OF_9999: u64 = 253_402_300_799;
    let time = UNIX_EPOCH + Duration::from_secs(unix_s.min(END_OF_9999));
    humantime::format_rfc3339_seconds(time).to_string().chars().take_while(|&c| c != 'T').collect()
}

/// `weir, ford and 7 more`.
pub fn some_of(names: &[String], at_most: usize) -> String {
    match names.split_at_checked(at_most) {
        Some((first, rest)) if !rest.is_empty() => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

/// By name, with gauge-9 before gauge-10.
pub fn in_order(a: &str, b: &str) -> Ordering {
    let stem = |name| str::trim_end_matches(name, char::is_numeric);
    (stem(a), a.len(), a).cmp(&(stem(b), b.len(), b))
}
