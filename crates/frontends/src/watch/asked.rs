//! When a look that a `sync` has asked for is over. That may take several rounds, since some files must be seen to hold still.

use std::time::Instant;

use blindmesh_node::{Looked, Looks};

use super::LEAST_SILENCE;
use super::found::SETTLING;
use super::tracker::{Left, Tracker};
use super::trouble::Trouble;

/// The requests that rounds have begun to serve.
#[derive(Default)]
pub struct Asked {
    /// The last request that came before the latest round began.
    taken: u64,
    /// The one for which a sweep is under way.
    sweeping: Option<u64>,
    /// The last for which every file has been seen.
    seen: u64,
    /// Those of them that have no answer yet, each with when that was.
    waiting: Vec<(u64, Instant)>,
    /// Since when each round has given up on a card.
    silent_since: Option<Instant>,
}

impl Asked {
    /// Call it just before a round.
    pub fn take_up(&mut self, looks: &Looks, tracker: &mut Tracker) {
        if std::mem::replace(&mut self.taken, looks.last_asked()) < self.taken {
            tracker.note_asked(Instant::now());
        }
        if self.taken > self.seen && self.sweeping.is_none() {
            self.sweeping = Some(self.taken);
            tracker.begin_sweep();
        }
    }

    pub fn wants_a_round(&self, looks: &Looks) -> bool {
        looks.last_asked() > self.seen || !self.waiting.is_empty()
    }

    /// Answers the requests that need no round after the one which `began` then.
    pub fn answer(&mut self, looks: &Looks, tracker: &Tracker, trouble: &Trouble, began: Instant) {
        if self.taken == self.seen && self.waiting.is_empty() {
            self.silent_since = None;
            return;
        }
        self.silent_since = trouble.has_met_silence.then(|| self.silent_since.unwrap_or(began));
        let is_too_slow = self.silent_since.is_some_and(|since| began - since >= 2 * LEAST_SILENCE);
        let too_slow =
            is_too_slow.then(|| "a watched folder or card answers too slowly to be read".to_owned());
        let hung = tracker.hung_card().or(too_slow);
        if tracker.has_backlog() || trouble.has_met_silence && hung.is_none() {
            // Some files are yet to be seen for the first time, and their wait begins only then.
            self.seen = self.waiting.drain(..).next().map_or(self.seen, |(first, _)| first - 1);
            self.sweeping = None;
            return looks.prolong(self.taken);
        }
        // Files that are left for the next round are newer than any request for which all had been seen.
        let is_all_seen = !tracker.has_more_to_take_up();
        if let Some(swept) = self.sweeping.take_if(|_| is_all_seen || tracker.has_swept()) {
            self.seen = if is_all_seen { self.taken } else { swept };
            self.waiting.push((self.seen, Instant::now()));
        }
        let left = tracker.left();
        let over = self.waiting.iter().take_while(|&&(_, seen_at)| is_over(&left, seen_at, began)).count();
        if let Some((number, _)) = self.waiting.drain(..over).next_back() {
            let Left { unended, changing, .. } = left;
            let saved = Looked::Saved { unended, changing, absent: trouble.gone.clone() };
            looks.end(number, hung.or_else(|| trouble.failure()).map_or(saved, Looked::Failed));
        }
        if self.taken > self.seen || !self.waiting.is_empty() {
            looks.prolong(self.taken);
        }
    }
}

/// Whether further rounds could only save what was written after every file had been seen.
fn is_over(left: &Left, seen_at: Instant, round_began: Instant) -> bool {
    let waited = round_began.saturating_duration_since(seen_at);
    // A file that has not paused by then has changed since, and may never stop.
    let may_settle = left.may_settle && waited < SETTLING;
    // A round takes only so many snapshots, and only one step of a file that was both moved and changed.
    let is_under_way = left.changing > 0 && left.stillest_saved.is_some_and(|still_for| still_for >= waited);
    !may_settle && !is_under_way && left.unpacked_since.is_none_or(|since| since > seen_at)
}
