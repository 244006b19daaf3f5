//! The one parser of the lengths of time that people type, in flags, settings and orders.

use std::time::Duration;

/// No timer needs more, and a far longer one would overflow a clock.
const LONGEST: Duration = Duration::from_secs(100 * 365 * 86_400);

/// Why a text is no length of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum BadDuration {
    #[error("expected a time such as 0s, 90s, 1h or 7d")]
    Malformed,
    #[error("a capital M could mean minutes or months: write 5m or 5months")]
    Ambiguous,
}

/// Reads a time such as `90s` or `1h 30m`.
pub fn parse_duration(text: &str) -> Result<Duration, BadDuration> {
    let time = humantime::parse_duration(text).or(Err(BadDuration::Malformed))?;
    let is_ambiguous = text.split(|it: char| !it.is_alphabetic()).any(|unit| unit == "M");
    if is_ambiguous { Err(BadDuration::Ambiguous) } else { Ok(time.min(LONGEST)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bare_capital_m_is_refused_wherever_it_stands() {
        for text in ["1M", "15 M", "1h30M", "1M 30s"] {
            assert_eq!(parse_duration(text), Err(BadDuration::Ambiguous), "{text}");
        }
        assert_eq!(parse_duration("1h30m"), Ok(Duration::from_secs(5400)));
        assert!(parse_duration("1month").is_ok_and(|it| it > Duration::from_secs(30 * 86_400)));
    }
}
