//! Work that takes time. Elsewhere in the simulator a call of an engine takes none, so no machine could be overloaded.

use std::collections::BTreeMap;
use std::time::Duration;

use blindmesh_sync::{Now, effort};

/// What it takes a very slow archive to look at who claims one producer, and to be called at all.
const LOOK: Duration = Duration::from_micros(500);
const CALL: Duration = Duration::from_micros(500);

/// The machines whose work takes time. Whatever happens to one that is busy waits, as for the engine's lock.
#[derive(Default)]
pub struct Processors(BTreeMap<usize, Processor>);

#[derive(Clone, Copy, Default)]
pub struct Processor {
    busy_until: Now,
    /// All the time that it has taken, and the longest at a stretch.
    pub worked: Duration,
    pub longest: Duration,
}

/// It runs only while an engine works.
pub fn stopwatch() -> Duration {
    LOOK.mul_f64(effort::looks() as f64)
}

impl Processors {
    /// Begins to count, from nothing.
    #[cfg(test)]
    pub fn slow_down(&mut self, machine: usize) {
        self.0.insert(machine, Processor { busy_until: self.busy_until(machine), ..Processor::default() });
    }

    #[cfg(test)]
    pub fn iter(&self) -> impl Iterator<Item = Processor> {
        self.0.values().copied()
    }

    pub fn busy_until(&self, machine: usize) -> Now {
        self.0.get(&machine).map_or(Now::ZERO, |it| it.busy_until)
    }

    /// A machine has been at work since the [`stopwatch`] showed `began`.
    pub fn charge(&mut self, machine: usize, now: Now, began: Duration) {
        if let Some(it) = self.0.get_mut(&machine) {
            let took = CALL + stopwatch().saturating_sub(began);
            *it =
                Processor { busy_until: now + took, worked: it.worked + took, longest: it.longest.max(took) };
        }
    }
}
