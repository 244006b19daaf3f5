//! Keeping dials that lead nowhere from eating a gateway's budget.
//!
//! Behind a firewall that drops everything, a gateway would dial away some 25 MB a day. With no signal it pays nothing, but
//! cannot tell, and would find its budget spent when the link came back. Either way, such dials get a small share of it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// An outage may cost this share of the budget before any dial waits.
const FREE_SHARE: u64 = 100;
/// From then on, they cost this share of it in a month.
const PACED_SHARE: u64 = 20;
const MONTH_S: u64 = 31 * 86_400;
/// What is always dialled before the first pause, and after a `sync`. It is enough to get past a dozen dark archives.
const SPELL_BYTES: u64 = 8_000;
/// About what one costs, in the half minute before it is given up. Only then is it counted.
const DIAL_BYTES: u64 = 700;
/// They are paced as if no budget were smaller, so that a gateway dials about twice an hour at least.
const LEAST_BUDGET_BYTES: u64 = 20_000_000;

#[derive(Debug, Default)]
pub struct VainDials(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    /// The budget, and what is left of it.
    budget: Option<(u64, u64)>,
    /// What they have cost since the last handshake, less what pauses have made up for.
    owed_bytes: u64,
    paused_until: Option<Instant>,
    under_way: u64,
}

/// Leave for one dial, until this is dropped.
pub struct Turn<'a>(&'a VainDials);

impl State {
    /// How much may be owed before a pause.
    fn credit_bytes(&self) -> u64 {
        self.budget.map_or(u64::MAX, |(budget, left)| left.min(budget / FREE_SHARE) + SPELL_BYTES)
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.0.lock().under_way -= 1;
    }
}

impl VainDials {
    /// With `None`, no dial waits.
    pub fn set_budget(&self, whole_and_left: Option<(u64, u64)>) {
        self.0.lock().budget = whole_and_left;
    }

    pub fn count(&self, now: Instant, bytes: u64) {
        let state = &mut *self.0.lock();
        let Some((budget, _)) = state.budget else { return };
        state.owed_bytes += bytes;
        // Each dial is made up for by a pause of its own, so a link that returns is soon found.
        if state.owed_bytes > state.credit_bytes() {
            let beyond_bytes = bytes.min(state.owed_bytes - state.credit_bytes());
            state.owed_bytes = state.credit_bytes();
            let pause_ms =
                beyond_bytes.saturating_mul(PACED_SHARE * MONTH_S * 1000) / budget.max(LEAST_BUDGET_BYTES);
            state.paused_until =
                Some(state.paused_until.map_or(now, |it| it.max(now)) + Duration::from_millis(pause_ms));
        }
    }

    /// `None` during a pause, and while the dials that are under way may bring one about.
    pub fn take_turn(&self, now: Instant) -> Option<Turn<'_>> {
        let state = &mut *self.0.lock();
        let is_paused = state.budget.is_some() && state.paused_until.is_some_and(|until| now < until);
        let has_credit =
            state.under_way == 0 || state.owed_bytes + state.under_way * DIAL_BYTES < state.credit_bytes();
        (has_credit && !is_paused).then(|| {
            state.under_way += 1;
            Turn(self)
        })
    }

    /// Somebody says that the link may be back.
    pub fn end_pause(&self) {
        let state = &mut *self.0.lock();
        (state.owed_bytes, state.paused_until) =
            (state.owed_bytes.min(state.credit_bytes() - SPELL_BYTES), None);
    }

    pub fn on_handshake(&self) {
        let state = &mut *self.0.lock();
        (state.owed_bytes, state.paused_until) = (0, None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a month of dials that nobody answers costs, when the first had to wait, and the longest time between two.
    fn month_of_silence(budget: u64) -> (u64, u64, u64) {
        let (dials, start) = (VainDials::default(), Instant::now());
        let (mut spent, mut first_wait_s, mut last_s, mut longest_s) = (0, u64::MAX, 0, 0);
        for second in (0..MONTH_S).step_by(3) {
            let now = start + Duration::from_secs(second);
            dials.set_budget(Some((budget, budget.saturating_sub(spent))));
            if dials.take_turn(now).is_none() {
                first_wait_s = first_wait_s.min(second);
            } else {
                dials.count(now, DIAL_BYTES);
                spent += DIAL_BYTES;
                (longest_s, last_s) = (longest_s.max(second - last_s), second);
            }
        }
        (spent, first_wait_s, longest_s)
    }

    #[test]
    fn a_month_of_silence_costs_a_small_share_of_any_budget() {
        for budget in [50_000_000, 2_000_000_000] {
            let (spent, ..) = month_of_silence(budget);
            assert!((budget / 25..budget / 16).contains(&spent), "{spent} of {budget}");
        }
    }

    #[test]
    fn a_small_budget_keeps_no_gateway_from_its_link_for_hours() {
        for (budget, minutes) in [(1_000_000, 32), (20_000_000, 32), (100_000_000, 7)] {
            assert!(month_of_silence(budget).2 < minutes * 60, "{budget}");
        }
    }

    #[test]
    fn an_outage_of_hours_delays_no_dial_on_a_usual_budget() {
        assert!(month_of_silence(2_000_000_000).1 > 20 * 3600);
    }
}
