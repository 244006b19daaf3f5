//! Numbers and times, as a person would say them.

use std::time::Duration;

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

/// `250k`, for an axis.
pub(crate) fn compact(n: f64) -> String {
    match n {
        1e6.. => format!("{}M", n / 1e6),
        1e3.. => format!("{}k", n / 1e3),
        _ => n.to_string(),
    }
}

/// In the one unit that suits it.
pub(crate) fn span(duration: Duration) -> String {
    match duration.as_secs() {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7_200 => format!("{} min", seconds / 60),
        seconds @ ..172_800 => format!("{} h", seconds / 3_600),
        seconds => format!("{} days", seconds / 86_400),
    }
}

pub(crate) fn ago(duration: Option<Duration>) -> String {
    match duration {
        None => "not heard".to_owned(),
        Some(duration) if duration.as_secs() < 10 => "just now".to_owned(),
        Some(duration) => format!("{} ago", span(duration)),
    }
}
