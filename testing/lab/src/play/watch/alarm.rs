//! How long archives and analysts take to report the archives that they cannot hear.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use super::{LastCall, NOTICE_WITHIN, TICK};
use crate::check::Promise;
use crate::harness::{Role, Status, side_by_side};
use crate::play::machine::Condition;
use crate::play::stage::Stage;
use crate::workload::Name;

const ASK_EVERY: Duration = Duration::from_millis(500);

/// A report that one machine owes.
struct Owed {
    by: Name,
    dark: u64,
    since: Instant,
}

#[derive(Default)]
struct Alarms {
    /// How many archives were dark to each live observer at the last tick.
    dark: BTreeMap<Name, u64>,
    owed: Vec<Owed>,
    slowest: Option<Duration>,
    /// The longest that a report was owed, of those that never came.
    unanswered: Duration,
}

impl Stage {
    /// The slowest report of any fault. `None` if there was none, or one that never came was slower.
    pub(in crate::play) fn watch_alarms(&self, last_call: &LastCall) -> Option<Duration> {
        let mut alarms = Alarms::default();
        let mut asked_at = Instant::now();
        loop {
            let closing = last_call.given();
            alarms.update(self.darkness());
            if asked_at.elapsed() >= ASK_EVERY {
                self.collect_alarms(&mut alarms);
                asked_at = Instant::now();
            }
            if (closing && alarms.owed.is_empty()) || self.rest(TICK).is_err() {
                return alarms.slowest.filter(|slowest| *slowest >= alarms.unanswered);
            }
        }
    }

    /// How many archives each live archive and analyst cannot hear, even through another.
    fn darkness(&self) -> BTreeMap<Name, u64> {
        // Newcomers are left out: an observer may never have heard of one.
        let founding = self.of(Role::Archive).take(self.workload.fleet.archives).map(|it| it.condition());
        let archives: Vec<_> = founding.filter(|it| !it.removed).collect();
        let bridged = archives.iter().any(|it| it.is_live() && it.side.is_none());
        let dark_to = |observer: Condition| {
            archives.iter().filter(|it| !(it.is_live() && (bridged || observer.reaches(**it)))).count()
        };
        self.live_core()
            .iter()
            .map(|observer| (observer.name, dark_to(observer.condition()) as u64))
            .collect()
    }

    fn collect_alarms(&self, alarms: &mut Alarms) {
        let answers =
            side_by_side(&alarms.owed, |owed| (self.machine(owed.by).status(), owed.since.elapsed()));
        for (owed, (status, waited)) in std::mem::take(&mut alarms.owed).into_iter().zip(answers) {
            if status.is_some_and(|status| reports(&status, owed.dark)) {
                alarms.slowest = alarms.slowest.max(Some(waited));
                self.findings.count(Promise::Noticed, "reports of dark archives", 1);
            } else if waited > NOTICE_WITHIN {
                alarms.unanswered = alarms.unanswered.max(waited);
                let Owed { by, dark, .. } = owed;
                self.findings.broken(
                    Promise::Noticed,
                    format!("{by} did not report {dark} dark archives in {waited:.0?}"),
                );
            } else {
                alarms.owed.push(owed);
            }
        }
    }
}

impl Alarms {
    fn update(&mut self, dark: BTreeMap<Name, u64>) {
        let lifted = |owed: &mut Owed| dark.get(&owed.by).is_none_or(|now| *now < owed.dark);
        for owed in self.owed.extract_if(.., lifted).filter(|owed| dark.contains_key(&owed.by)) {
            self.unanswered = self.unanswered.max(owed.since.elapsed());
            // Whatever is still dark has yet to be reported.
            self.dark.remove(&owed.by);
        }
        let grown = dark.iter().filter(|(by, now)| **now > self.dark.get(by).copied().unwrap_or(0));
        self.owed.extend(grown.map(|(by, dark)| Owed { by: *by, dark: *dark, since: Instant::now() }));
        self.dark = dark;
    }
}

fn reports(status: &Status, dark: u64) -> bool {
    status.has_alert("holders_dark") && status.holders.live + dark <= status.holders.total
}
