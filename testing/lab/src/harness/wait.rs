//! Waiting for conditions, never for time.

use std::thread;
use std::time::{Duration, Instant};

use super::{Error, Result};

/// Long enough for anything in a small mesh on a busy machine. It ends a hung test; it is no speed limit.
pub const PATIENCE: Duration = Duration::from_secs(120);

const FIRST_PAUSE: Duration = Duration::from_millis(5);
const LONGEST_PAUSE: Duration = Duration::from_millis(200);

/// Asks until the answer is `true`, for at most [`PATIENCE`].
pub fn wait_until(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_within(PATIENCE, what, || Ok(condition()?.then_some(())))
}

/// Asks until there is an answer, less and less often.
pub fn wait_within<T>(limit: Duration, what: &str, mut ask: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let start = Instant::now();
    let mut pause = FIRST_PAUSE;
    loop {
        if let Some(answer) = ask()? {
            return Ok(answer);
        }
        if start.elapsed() > limit {
            return Err(Error::TimedOut(what.to_owned()));
        }
        thread::sleep(pause);
        pause = (pause * 2).min(LONGEST_PAUSE);
    }
}
