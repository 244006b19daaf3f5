//! What a test does on a machine that will not let it mount a disk, or make a network.

use std::fmt::Display;

/// Says that a test is skipped, and why. The test then returns.
///
/// # Panics
///
/// If `CI` is `true`, because there a test that passes must have run.
pub fn skip_test(why: impl Display) {
    let is_ci = std::env::var("CI").is_ok_and(|value| value == "true");
    assert!(!is_ci, "this test cannot run here, and CI=true forbids skipping it: {why}");
    eprintln!("skipped: {why}");
}
