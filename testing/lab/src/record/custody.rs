//! One archive's part of the record: what its disk held each time that the lab stopped it.

use std::time::Instant;

use crate::disks::Holdings;
use crate::harness::Id;

/// A look at an archive's disk while nothing was writing to it.
#[derive(Debug)]
pub struct Look {
    /// What was there.
    pub holdings: Holdings,
    /// Whether the lab went on to wipe, roll back or corrupt the disk.
    pub then_harmed: bool,
    /// When the archive next ran. Until then it could have signed for nothing more.
    pub ran_again: Option<Instant>,
}

/// The looks at one archive, in order.
#[derive(Debug, Default)]
pub struct Custody {
    looks: Vec<Look>,
    last_loss: Option<Instant>,
    out: bool,
}

impl Custody {
    /// Notes a look.
    pub fn looked(&mut self, holdings: Holdings, then_harmed: bool) {
        self.looks.push(Look { holdings, then_harmed, ran_again: None });
        if then_harmed {
            self.last_loss = Some(Instant::now());
        }
    }

    /// Notes that the archive is about to run.
    pub fn runs_again(&mut self, at: Instant) {
        self.looks.iter_mut().for_each(|look| _ = look.ran_again.get_or_insert(at));
    }

    /// Notes that the archive was destroyed or removed.
    pub fn put_out(&mut self) {
        self.out = true;
    }

    /// Whether the lab has harmed this disk, or put it out of reach, since then.
    pub fn lost_since(&self, moment: Instant) -> bool {
        self.out || self.last_loss.is_some_and(|loss| loss >= moment)
    }

    /// Every look.
    pub fn looks(&self) -> &[Look] {
        &self.looks
    }

    /// Whether the looks bear out that the archive had signed for `id` by `said_at`, and kept it.
    pub fn bears_out(&self, id: &Id, said_at: Instant) -> bool {
        let first_after = self.looks.partition_point(|look| look.ran_again.is_some_and(|at| at < said_at));
        let (before, after) = self.looks.split_at(first_after);
        // A receipt can outlive the disk that it was true of, on its way to the gateway.
        if before.iter().any(|look| look.then_harmed && look.holdings.contains(id)) {
            return true;
        }
        let unharmed = after.split_inclusive(|look| look.then_harmed).next().unwrap_or_default();
        unharmed.iter().all(|look| look.holdings.contains(id))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const ID: Id = Id([7; 32]);

    /// One look a second, from the first second on: whether it found the object, and whether harm followed.
    fn custody(start: Instant, looks: &[(bool, bool)]) -> Custody {
        let mut custody = Custody::default();
        for (second, (found, harmed)) in (1..).zip(looks) {
            custody.looked(found.then_some(ID).into_iter().collect(), *harmed);
            custody.runs_again(start + Duration::from_secs(second));
        }
        custody
    }

    #[test]
    fn a_copy_that_sync_restored_after_a_power_cut_does_not_make_the_receipt_true() {
        let start = Instant::now();
        let custody = custody(start, &[(false, false), (true, false)]);
        assert!(!custody.bears_out(&ID, start));
        assert!(custody.bears_out(&ID, start + Duration::from_millis(1500)));
    }

    #[test]
    fn a_wipe_excuses_only_what_was_there_to_wipe() {
        let start = Instant::now();
        for said_at in [start, start + Duration::from_millis(1500)] {
            assert!(custody(start, &[(true, true), (false, false)]).bears_out(&ID, said_at));
            assert!(!custody(start, &[(false, true), (false, false)]).bears_out(&ID, said_at));
        }
    }
}
