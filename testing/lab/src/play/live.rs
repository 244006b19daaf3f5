//! The live load. It is open-loop: an operation starts when it is due, and is timed from then.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::Scope;
use std::time::Instant;

use anyhow::Result;
use rand::seq::IndexedRandom;

use super::machine::{Life, Machine};
use super::stage::Stage;
use crate::dataset::{Draw, LiveWrite, Phase, arrivals, zipf};
use crate::harness::{Node, Role};
use crate::record::{Answer, Read, Wanted};
use crate::workload::Name;

/// Each operation is a process. Beyond this many the lab would measure itself.
const MOST_IN_FLIGHT: usize = 2_000;
/// One read by name in so many asks for the newest confirmed write, which a stale reader would miss first.
const NEWEST_EVERY: usize = 10;

/// The operations that have started and not ended.
#[derive(Default)]
pub(super) struct InFlight {
    writes: AtomicUsize,
    reads: AtomicUsize,
}

impl InFlight {
    pub fn writes(&self) -> u64 {
        self.writes.load(Ordering::SeqCst) as u64
    }

    pub fn reads(&self) -> u64 {
        self.reads.load(Ordering::SeqCst) as u64
    }
}

impl Stage {
    /// Starts each write when it is due, and returns once the last has started.
    pub(super) fn write_live<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        clock: Instant,
        in_flight: &'s InFlight,
    ) -> Result<()> {
        for write in &self.dataset.live {
            self.rest(write.at.saturating_sub(clock.elapsed()))?;
            self.launch(scope, &in_flight.writes, move || self.write(write, clock + write.at));
        }
        Ok(())
    }

    /// The same for reads, which ask for objects that are replicated: the oldest are the most popular.
    pub(super) fn read_live<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        clock: Instant,
        in_flight: &'s InFlight,
    ) -> Result<()> {
        let Some(live) = &self.workload.live else { return Ok(()) };
        let mut rng = self.dataset.rng(Draw::Reads, 0);
        for (at, turn) in arrivals(&mut rng, live.reads_per_s, live.lasts.0).into_iter().zip(1..) {
            self.rest(at.saturating_sub(clock.elapsed()))?;
            let mut analysts = self.members(Role::Analyst);
            analysts.retain(|analyst| analyst.condition().life == Life::Up);
            let mut wanted = self.record.readable.pick(|count| zipf(&mut rng, count, live.read_skew));
            if live.by_name && turn % NEWEST_EVERY == 0 {
                wanted = self.record.readable.newest_confirmed();
            }
            if let Some((&analyst, wanted)) = analysts.choose(&mut rng).zip(wanted) {
                // The objects of a removed gateway may be suspect, and so hidden from reads by name.
                let is_by_name =
                    live.by_name && !self.machine(Name::gateway(wanted.gateway)).condition().removed;
                self.launch(scope, &in_flight.reads, move || {
                    self.read(analyst, wanted, is_by_name, clock + at)
                });
            }
        }
        self.rest(live.lasts.0.saturating_sub(clock.elapsed()))
    }

    fn launch<'s>(
        &'s self,
        scope: &'s Scope<'s, '_>,
        in_flight: &'s AtomicUsize,
        operation: impl FnOnce() + Send + 's,
    ) {
        if in_flight.load(Ordering::SeqCst) >= MOST_IN_FLIGHT {
            return self
                .record
                .could_not_apply(format!("live load beyond {MOST_IN_FLIGHT} operations in flight"));
        }
        in_flight.fetch_add(1, Ordering::SeqCst);
        scope.spawn(move || {
            operation();
            in_flight.fetch_sub(1, Ordering::SeqCst);
        });
    }

    /// A gateway that is down has no logger running either, so its writes are not made.
    fn write(&self, &LiveWrite { gateway, object, .. }: &LiveWrite, due: Instant) {
        self.machine(Name::gateway(gateway)).visit(|node| {
            match node.put(&self.dataset.name(object), &self.dataset.bytes(object)) {
                Ok(saved) => {
                    let at = Instant::now();
                    self.record.update(gateway, |book| book.saved(object, saved.id, Phase::Live, at));
                    self.record.save_times.lock().push(at - due);
                }
                Err(_) => _ = self.record.refused_saves.lock().insert(object),
            }
        });
    }

    fn read(&self, analyst: &Machine, wanted: Wanted, is_by_name: bool, due: Instant) {
        let Wanted { gateway, save } = wanted;
        let which =
            if is_by_name { self.dataset.full_name(gateway, save.object) } else { save.id.to_string() };
        let read = |node: &Node| {
            let (began, got) = (Instant::now(), node.get_with_warnings(&which));
            let has_warning = got.as_ref().is_ok_and(|(_, warnings)| !warnings.is_empty());
            let answer = Answer::to(got.map(|(bytes, _)| bytes), &self.dataset.bytes(save.object));
            Read { wanted, is_by_name, began, took: due.elapsed(), answer, has_warning }
        };
        if let Some(read) = analyst.visit(read) {
            self.record.reads.lock().push(read);
        }
    }
}
