//! Where an object stands among the other logs of its disk. That is settled as it is saved, and is kept with it.

use blindmesh_seal::{CapsuleId, Dot, PerPriority, Priority, Waiting};

use super::Outbox;

/// What a batch that begins with an object says of it.
#[derive(Clone)]
pub struct Stamp {
    pub ordinal: u64,
    /// In the other logs.
    pub waiting: Vec<Waiting>,
}

/// Gives out the stamps of a group, in order.
pub struct Stamper {
    ordinal: u64,
    waiting: PerPriority<Option<Waiting>>,
}

impl Stamper {
    /// For an object that goes in this log.
    pub fn next(&mut self, log: Priority) -> Stamp {
        let others = self.waiting.values().flatten().filter(|it| Priority::at(it.positions.start) != log);
        self.ordinal += 1;
        Stamp { ordinal: self.ordinal - 1, waiting: others.cloned().collect() }
    }

    /// That object is about to be saved in this outbox, and so waits beside the rest of its group.
    pub fn expect(&mut self, outbox: &Outbox, capsule: CapsuleId, link: u32) {
        let waiting = &mut self.waiting[outbox.priority];
        let before = waiting.take().map_or_else(|| outbox.end()..outbox.end(), |it| it.positions);
        *waiting =
            Some(Waiting { positions: before.start..before.end + 1, last: Dot::own(capsule, link + 1) });
    }
}

/// Ask the normal outbox.
impl Outbox {
    pub(super) fn stamper(&self, ordinal: u64) -> Stamper {
        let (others, mut waiting) = (self.others.lock().clone(), PerPriority::default());
        for outbox in others.iter().map(|it| &**it).chain([self]) {
            waiting[outbox.priority] = outbox.waiting();
        }
        Stamper { ordinal, waiting }
    }

    /// Those of so many normal objects, from this ordinal on.
    pub(super) fn stamps(&self, ordinal: u64, count: usize) -> Vec<Stamp> {
        let mut stamper = self.stamper(ordinal);
        (0..count).map(|_| stamper.next(Priority::Normal)).collect()
    }

    fn waiting(&self) -> Option<Waiting> {
        let positions = self.cursor().position..self.end();
        // If its life is not known, no batch will seem to have it. That can only cost a warning.
        let last = self.trail.lock().last_own(self.priority).unwrap_or(Dot::own(CapsuleId::NONE, 0));
        (!positions.is_empty()).then_some(Waiting { positions, last })
    }
}
