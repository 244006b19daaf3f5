//! What a person has yet to be told: the difference between the alerts that stand and those last told.
//!
//! A difference is held back until it has stopped changing. So a storm that silences stations one after
//! another is one message, and an alert that passes in a moment is none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use blindmesh_node::{ArchiveStatus, Fault, Status};
use serde::{Deserialize, Serialize};

/// An alert that never stops changing is told after this many times the usual wait.
const MOST_WAITS: u32 = 24;

/// The stations or archives that have an alert. One of the node's own names nobody.
pub type Names = BTreeSet<String>;

/// Alerts by their codes. Their details are left behind here, since those may name files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing(BTreeMap<String, Names>);

/// Whether an alert that does not stand has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Certainty {
    Whole,
    /// The node has just started, or is out of touch.
    MayLackSome,
}

/// What has begun and ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    pub began: BTreeMap<String, Names>,
    pub ended: BTreeMap<String, Names>,
}

/// The differences that are being held back, by code.
#[derive(Default)]
pub struct Debouncer(BTreeMap<String, Pending>);

struct Pending {
    /// `None` if the alert has ended.
    names: Option<Names>,
    first_changed: Instant,
    last_changed: Instant,
    /// Since when each name has been otherwise than was told.
    untold: BTreeMap<String, Instant>,
}

impl Pending {
    /// Follows the names that are otherwise than was told. If one that has been so for `wait` no longer is, it would
    /// never be told. All that have waited so long are returned then.
    fn take_last_chance(&mut self, untold: Names, wait: Duration, now: Instant) -> Names {
        let ripe = self.untold.iter().filter(|&(_, &since)| now - since >= wait);
        let ripe = Names::from_iter(ripe.map(|(name, _)| name.clone()));
        let due = if ripe.is_subset(&untold) { Names::new() } else { ripe };
        let since =
            |name: &String| self.untold.get(name).copied().filter(|_| !due.contains(name)).unwrap_or(now);
        self.untold = untold.symmetric_difference(&due).map(|name| (name.clone(), since(name))).collect();
        due
    }
}

impl Standing {
    pub fn of(status: &Status, overdue: Vec<String>) -> Self {
        let archives = |has_it: fn(&ArchiveStatus) -> bool| {
            status.archives.iter().filter(|it| has_it(it)).map(|it| it.name.clone()).collect()
        };
        let mut standing = BTreeMap::new();
        for alert in &status.alerts {
            let names = match Fault::ALL.iter().find(|fault| fault.code() == alert.code) {
                // The first could only arrive once it had ended. The second is added below.
                Some(Fault::NotifyFailed | Fault::NoData) => continue,
                Some(Fault::HoldersDark) => archives(|it| !it.live && !it.discounted),
                Some(Fault::AuditFailed) => archives(|it| it.discounted),
                _ => alert.gateways.iter().chain(&alert.archives).cloned().collect(),
            };
            standing.insert(alert.code.clone(), names);
        }
        if !overdue.is_empty() {
            standing.insert(Fault::NoData.code().to_owned(), overdue.into_iter().collect());
        }
        Self(standing)
    }

    /// What has to be said after some old news, so that the last word is this.
    pub fn correct(&self, old: News) -> News {
        let mut news = News::default();
        for (code, names) in old.began {
            news.ended.extend(added(&self.0.get(&code).cloned(), &Some(names)).map(|names| (code, names)));
        }
        for (code, names) in old.ended {
            let again =
                self.0.get(&code).map(|now| now & &names).filter(|it| !it.is_empty() || names.is_empty());
            news.began.extend(again.map(|names| (code, names)));
        }
        news
    }

    /// Keeps what was told and may only seem to have ended. The monitor saves its own verdicts, so those are sure.
    pub fn keep_unsure(&mut self, told: &Self) {
        for (code, names) in told.0.iter().filter(|(code, _)| *code != Fault::NoData.code()) {
            self.0.entry(code.clone()).or_default().extend(names.iter().cloned());
        }
    }
}

impl Debouncer {
    /// Returns the differences that have not changed for `wait`, and counts them as `told`.
    pub fn take(&mut self, standing: &Standing, told: &mut Standing, wait: Duration, now: Instant) -> News {
        let mut codes: BTreeSet<_> = standing.0.keys().chain(told.0.keys()).cloned().collect();
        codes.retain(|code| standing.0.get(code) != told.0.get(code));
        // One that is back as it was told may not stay so, and its time goes on counting until it has.
        codes.extend(self.0.keys().cloned());

        let mut news = News::default();
        for code in codes {
            let names = standing.0.get(&code).cloned();
            let first = Pending {
                names: names.clone(),
                first_changed: now,
                last_changed: now,
                untold: BTreeMap::new(),
            };
            let held = self.0.entry(code.clone()).or_insert(first);
            if held.names != names {
                (held.names, held.last_changed) = (names.clone(), now);
            }
            let told_names = told.0.get(&code).cloned().unwrap_or_default();
            let due = held.take_last_chance(&names.clone().unwrap_or_default() ^ &told_names, wait, now);
            if !due.is_empty() {
                let entry = |names: Names| (!names.is_empty()).then(|| (code.clone(), names));
                news.began.extend(entry(&due - &told_names));
                news.ended.extend(entry(&due & &told_names));
                told.0.remove(&code);
                told.0.extend(entry(&told_names ^ &due));
                continue;
            }
            // An alert that keeps coming back has not ended.
            let is_overdue = now - held.first_changed >= wait.saturating_mul(MOST_WAITS)
                && names.is_some()
                && names.as_ref() != told.0.get(&code);
            if now - held.last_changed < wait && !is_overdue {
                continue;
            }
            self.0.remove(&code);
            let before = told.0.remove(&code);
            news.began.extend(added(&before, &names).map(|names| (code.clone(), names)));
            news.ended.extend(added(&names, &before).map(|names| (code.clone(), names)));
            told.0.extend(names.map(|names| (code, names)));
        }
        news
    }
}

/// What `after` has that `before` lacks, if anything.
fn added(before: &Option<Names>, after: &Option<Names>) -> Option<Names> {
    match (before, after) {
        (Some(before), Some(after)) => Some(after - before).filter(|names| !names.is_empty()),
        (None, after) => after.clone(),
        (Some(_), None) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second of each message, and how many stations began and ended in it.
    fn messages(overdue_at: impl Fn(u64) -> std::ops::Range<u64>) -> Vec<(u64, usize, usize)> {
        let (mut debouncer, mut told, start) = (Debouncer::default(), Standing::default(), Instant::now());
        let at = |second| {
            let names: Names = overdue_at(second).map(|n| format!("gauge-{n}")).collect();
            let standing =
                Standing((!names.is_empty()).then(|| ("no_data".into(), names)).into_iter().collect());
            let now = start + Duration::from_secs(second);
            let news = debouncer.take(&standing, &mut told, Duration::from_secs(300), now);
            (second, news.began.values().flatten().count(), news.ended.values().flatten().count())
        };
        (0..20_000).step_by(10).map(at).filter(|(_, began, ended)| began + ended > 0).collect()
    }

    #[test]
    fn a_storm_that_silences_300_stations_over_an_hour_is_one_message_and_its_end_another() {
        let storm = |second: u64| second.saturating_sub(10_000) / 12..(second / 12).min(300);
        assert_eq!(messages(storm), [(3_900, 300, 0), (13_900, 0, 300)]);
    }

    #[test]
    fn an_alert_that_passes_in_a_moment_is_not_told() {
        assert_eq!(messages(|second| 0..u64::from(second % 600 < 200)), []);
    }

    #[test]
    fn an_alert_that_keeps_coming_back_is_told_once_and_so_is_its_end() {
        let flapping = |second| 0..u64::from(second < 18_000 && second % 400 < 200);
        assert_eq!(messages(flapping), [(7_200, 1, 0), (18_100, 0, 1)]);
    }

    #[test]
    fn a_station_that_flaps_does_not_keep_another_untold_for_ever() {
        assert_eq!(messages(|second| 0..1 + second / 100 % 2)[0], (7_200, 1, 0));
    }

    #[test]
    fn an_alert_that_has_stood_is_told_though_it_ends_while_another_stations_flaps() {
        let both = |second| u64::from(second >= 1_500)..1 + u64::from(second < 3_000) * (second / 100 % 2);
        assert_eq!(messages(both), [(1_500, 1, 0), (3_300, 0, 1)]);
    }
}
