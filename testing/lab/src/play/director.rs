//! Firing each event when it is due.

use std::collections::VecDeque;
use std::thread::{Scope, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;

use super::stage::Stage;
use crate::dataset::Phase;
use crate::workload::{Action, Event, Name, Trigger};

const TICK: Duration = Duration::from_millis(2);

impl Stage {
    /// Plays the events, and returns once the last is done.
    pub(super) fn direct<'s>(&'s self, scope: &'s Scope<'s, '_>, clock: Instant) -> Result<()> {
        let (mut timed, mut by_share) = self.queues();
        let mut admins = Admins::default();
        let mut patience = self.patience();
        while !timed.is_empty() || !by_share.is_empty() {
            let due = |event: &mut &Event| self.is_due(event.at, clock);
            if let Some(event) = timed.pop_front_if(due).or_else(|| by_share.pop_front_if(due)) {
                self.fire(scope, &event.action, &mut admins)?;
                patience = self.patience();
            } else if patience.lasts(self.record.replicated() as u64) || !timed.is_empty() {
                self.rest(TICK)?;
            } else {
                for event in by_share.drain(..) {
                    self.record
                        .could_not_apply(format!("{}: the drain stalled before its share", event.action));
                }
            }
        }
        admins.finish(|_| true)
    }

    /// The events at a time and those at a share, each in their order. Ties keep the file's.
    fn queues(&self) -> (VecDeque<&Event>, VecDeque<&Event>) {
        let mut events: Vec<_> = self.workload.events.iter().collect();
        events.sort_by(|a, b| a.at.partial_cmp(&b.at).unwrap_or(std::cmp::Ordering::Equal));
        events.into_iter().partition(|event| matches!(event.at, Trigger::After(_)))
    }

    fn is_due(&self, at: Trigger, clock: Instant) -> bool {
        match at {
            Trigger::After(time) => clock.elapsed() >= time,
            Trigger::Drained(share) => {
                let backlog = self.dataset.of(Phase::Backlog).len();
                (backlog - self.record.backlog_waiting()) as f64 >= share * backlog as f64
            }
        }
    }

    fn fire<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        action: &'s Action,
        admins: &mut Admins<'s>,
    ) -> Result<()> {
        // Admins work at the same time as each other, and are done before anything else happens.
        admins.finish(|busy| action.admin().is_none_or(|admin| admin == busy))?;
        self.say(action);
        self.record.note(action);
        let apply = move || {
            let at = Instant::now();
            let linked = self.apply(action)?;
            self.note_lines();
            self.nudge(&linked);
            self.record.mark(action, at);
            Ok(())
        };
        match action.admin() {
            Some(admin) => admins.0.push((admin, scope.spawn(apply))),
            None => apply()?,
        }
        Ok(())
    }
}

/// The analysts that are in the middle of a command.
#[derive(Default)]
struct Admins<'s>(Vec<(Name, ScopedJoinHandle<'s, Result<()>>)>);

impl Admins<'_> {
    fn finish(&mut self, which: impl Fn(Name) -> bool) -> Result<()> {
        self.0.extract_if(.., |(admin, _)| which(*admin)).try_for_each(|(_, work)| joined(work))
    }
}

/// A thread's result. Its panic becomes ours.
pub(super) fn joined<T>(thread: ScopedJoinHandle<'_, T>) -> T {
    thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}
