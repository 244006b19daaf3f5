//! Rows that a look saw, and that went before they could be saved. Nothing mends that, so the alert only lasts for a while.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::trouble::Trouble;

const LASTS: Duration = Duration::from_secs(24 * 3600);
const MAX_KEPT: usize = 16;

#[derive(Default)]
pub struct Missed(VecDeque<(String, &'static str, Instant)>);

impl Missed {
    pub const COMMITS: &str = "the database was deleted with rows changed, perhaps in the midst of a commit, so its last commits are not saved";
    pub const ROWS: &str = "it was begun again before its last rows could be packed. They are not saved, unless it was copied first";

    pub fn note(&mut self, name: &str, what: &'static str, now: Instant) {
        self.0.retain(|it| it.0 != name);
        self.0.push_front((name.to_owned(), what, now));
        self.0.truncate(MAX_KEPT);
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|&(.., at)| now - at < LASTS);
    }

    pub fn report(&self, trouble: &mut Trouble) {
        self.0.iter().for_each(|(name, what, _)| trouble.note(name, what));
    }
}
