//! The backstop: noticing that work waits, and gets no further while a link is up, whatever the cause.

use std::time::Duration;

/// How long a link may be up with no progress.
pub(crate) const STALLED_AFTER: Duration = Duration::from_secs(600);
/// A transfer may be set back this often, as at another archive, and still count as progress.
const FRESH_STARTS: u8 = 3;
/// More than a slow link has on its way at any moment.
const LOST_IN_A_CUT_BYTES: u64 = 256 << 10;

/// How far some unfinished work has come.
#[derive(Clone, Copy)]
pub(crate) struct Progress {
    /// Changes whenever a part of it is finished.
    pub parts: u64,
    /// How far the transfer of the next part has come. The same bytes again are no progress.
    pub bytes: u64,
    /// How long others may need, for a step of theirs that cannot be seen from here.
    pub unseen: Duration,
}

#[derive(Default)]
pub(crate) struct Stall {
    furthest: Option<Progress>,
    fresh_starts: u8,
    stood_for: Duration,
    unseen: Duration,
}

impl Stall {
    /// `work` is `None` if nothing waits. `linked_for` is how long a link has been up since the last call.
    pub fn note(&mut self, work: Option<Progress>, linked_for: Duration) {
        let Some((now, furthest)) = work.zip(self.furthest).filter(|(now, then)| now.parts == then.parts)
        else {
            return *self = Self { furthest: work, ..Self::default() };
        };
        if now.bytes > furthest.bytes {
            (self.furthest, self.stood_for) = (work, Duration::ZERO);
            return;
        }
        (self.stood_for, self.unseen) = (self.stood_for + linked_for, now.unseen);
        // Every cut sets it back a little, and what is soon made good must not use one up.
        let allowed_bytes = if self.stood_for < STALLED_AFTER / 2 { LOST_IN_A_CUT_BYTES } else { 0 };
        let is_set_back = furthest.bytes - now.bytes > allowed_bytes;
        if is_set_back && self.fresh_starts < FRESH_STARTS {
            (self.furthest, self.fresh_starts) = (work, self.fresh_starts + 1);
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.stood_for >= STALLED_AFTER + self.unseen
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first minute, of 200, in which it is stalled.
    fn first_stall(progress_at: impl Fn(u64) -> (u64, u64)) -> Option<u64> {
        let mut stall = Stall::default();
        (0..200).find(|&minute| {
            let (parts, bytes) = progress_at(minute);
            stall.note(Some(Progress { parts, bytes, unseen: Duration::ZERO }), Duration::from_secs(60));
            stall.is_stalled()
        })
    }

    #[test]
    fn slow_work_is_not_stalled_even_if_it_has_to_begin_again() {
        assert_eq!(first_stall(|minute| (minute / 10, 0)), None);
        assert_eq!(first_stall(|minute| (0, minute)), None);
        assert_eq!(first_stall(|minute| (0, minute % 70)), None);
        // Another archive had two thirds of it.
        assert_eq!(first_stall(|minute| (0, if minute < 90 { minute } else { minute - 30 })), None);
    }

    #[test]
    fn work_that_stands_or_only_repeats_itself_is_stalled() {
        assert_eq!(first_stall(|_| (0, 0)), Some(10));
        assert_eq!(first_stall(|minute| (0, minute % 3 * 1_000_000)), Some(21));
        assert!(first_stall(|minute| (0, minute % 3 * 1_000)).is_some_and(|minute| minute <= 35));
    }
}
