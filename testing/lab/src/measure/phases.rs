//! When the gateways that had a backlog got through each step of sending it.

use std::ops::Range;
use std::time::{Duration, Instant};

use serde::Serialize;

use super::{Activities, Wait, Waits};

/// When half of the gateways had done something, when 90% had, and when the last had.
/// Each gateway's seconds count from its own first `connect`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[allow(missing_docs, reason = "the type says what they are")]
pub struct Finish {
    pub p50: f64,
    pub p90: f64,
    pub last: f64,
}

impl Finish {
    fn of(times_s: impl IntoIterator<Item = f64>) -> Option<Self> {
        let mut times_s = Vec::from_iter(times_s);
        times_s.sort_unstable_by(f64::total_cmp);
        let last = *times_s.last()?;
        let percentile = |percent: usize| times_s[(times_s.len() * percent).div_ceil(100) - 1];
        Some(Self { p50: percentile(50), p90: percentile(90), last })
    }
}

/// The steps of a drain.
#[derive(Debug, Serialize)]
pub struct Phases {
    /// It had a connection to an archive.
    pub connected: Finish,
    /// Its checks of the roster were over, so it could sign a batch.
    pub checked: Finish,
    /// The first object of its backlog was replicated.
    pub first_receipt: Finish,
    /// All its backlog was.
    pub drained: Finish,
    /// When its link alone would have let it be.
    pub floor: Finish,
}

/// The first and the last object of a gateway's backlog to be replicated.
pub struct Backlog<'a> {
    /// The gateway's number.
    pub gateway: usize,
    first: &'a Wait,
    /// The wait that ended last.
    pub last: &'a Wait,
}

impl<'a> Backlog<'a> {
    /// Those that drained.
    pub fn all(waits: &'a Waits) -> Vec<Self> {
        let of_gateway = |(gateway, waits): (usize, &'a [Wait])| {
            let mut backlog = waits.iter().filter(|it| it.live_at.is_none());
            Some(Self { gateway, first: backlog.clone().next()?, last: backlog.next_back()? })
        };
        waits.by_gateway().filter_map(of_gateway).filter(|it| it.last.wait_s.is_finite()).collect()
    }

    /// From the gateway's first `connect` until it had drained, but for `most_s` at most.
    pub fn span(&self, most_s: f64) -> Range<Instant> {
        self.last.start()..self.last.start() + Duration::from_secs_f64(self.last.wait_s.min(most_s))
    }
}

impl Phases {
    /// `None` if no backlog drained.
    pub fn new(backlogs: &[Backlog], activities: &[Activities]) -> Option<Self> {
        let finish = |time_s: &dyn Fn(&Backlog) -> f64| Finish::of(backlogs.iter().map(time_s));
        let past = |earlier: &[&str]| finish(&|it| activities[it.gateway].lead_s(it.last, earlier));
        let unconnected = ["Idle", "Dialling"];
        Some(Self {
            connected: past(&unconnected)?,
            checked: past(
                &[&unconnected[..], &["Silence", "Failover", "RosterCheck", "StartCheck"]].concat(),
            )?,
            first_receipt: finish(&|it| it.first.wait_s)?,
            drained: finish(&|it| it.last.wait_s)?,
            floor: finish(&|it| it.last.floor_s)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_finish_is_by_nearest_rank() {
        let finish = Finish::of((1..=20).rev().map(f64::from));
        assert_eq!(finish, Some(Finish { p50: 10.0, p90: 18.0, last: 20.0 }));
        assert_eq!(Finish::of([]), None);
    }
}
