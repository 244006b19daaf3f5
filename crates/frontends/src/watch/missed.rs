//! Rows that a look saw, and that went before they could be saved. Nothing mends that, so the alert only lasts for a while.
//! Meanwhile no command says that all is saved.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::trouble::Trouble;

const LASTS: Duration = Duration::from_secs(24 * 3600);
const MAX_KEPT: usize = 16;

#[derive(Default)]
pub struct Missed(VecDeque<(String, &'static str, Instant)>);

impl Missed {
    pub const COMMITS: &str = "the database was deleted with rows changed, perhaps in the midst of a commit, so its last commits are not saved";
    pub const ROOM: &str =
        "it was deleted before it could be saved, and its logger needed the room, so it is lost";
    pub const ROWS: &str = "it was begun again, or went, before its last rows could be packed. They are not saved, unless it was copied first";
    pub const STATE: &str =
        "it was overwritten before it could be packed, so one of its versions is not saved";

    pub fn note(&mut self, name: &str, what: &'static str, now: Instant) {
        self.0.retain(|it| it.0 != name);
        self.0.push_front((name.to_owned(), what, now));
        self.0.truncate(MAX_KEPT);
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|&(.., at)| now - at < LASTS);
    }

    /// Whether a log lacks anything. Of another file, the next version stands for the one that was skipped.
    pub fn has_readings(&self) -> bool {
        self.0.iter().any(|it| it.1 != Self::STATE)
    }

    pub fn report(&self, trouble: &mut Trouble) {
        self.0.iter().for_each(|(name, what, _)| trouble.note(name, what));
    }
}
