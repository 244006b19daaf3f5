//! When an archive calls the roll for its own sake.
//!
//! After a start it may have an old or an empty disk. So it is *unsure* until it has made a certain read, and has stored
//! the result. It needs no bodies for that, and no archive that is dark. It reads again if it learns of a list that its `proof` is not for.
//!
//! A sure archive may still have missed announcements while it was cut off. No promise rests on its having those, but
//! readers should see them. So it compares books with each archive that connects, and now and then with one at random.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use blindmesh_seal::{MachineId, saturating_u32};

use super::knowledge::Mark;
use super::{Book, CallId, Certainty, Knowledge, Roll, View};
use crate::Now;
use crate::cx::Cx;
use crate::follower::Claimant;

/// The pause after a read that was not certain, unless an archive connects.
const RETRY: Duration = Duration::from_secs(1);
/// An archive hears nothing from one that it is not connected to, so then it compares often.
const COMPARE_EVERY: Duration = Duration::from_secs(300);
const COMPARE_IF_APART: Duration = Duration::from_secs(10);
/// A comparison costs more with a larger book. So its pauses grow by as long again for each so many bytes.
const BYTES_PER_PAUSE: u32 = 256 << 10;

fn pause_for(book: &Book) -> Duration {
    (COMPARE_IF_APART * saturating_u32(book.bytes()) / BYTES_PER_PAUSE).min(COMPARE_EVERY)
}

/// A large book that has just caught up differs from every other until its old announcements are dropped, and each would
/// send nearly all of its own again. So comparisons that follow each other have ever longer rests between them.
#[derive(Default)]
struct Rest {
    length: Duration,
    ends_at: Now,
}

impl Rest {
    /// The first is one part in this many of the longest.
    const FIRST: u32 = 16;

    fn begin(&mut self, now: Now, longest: Duration) {
        self.length = (2 * self.length).clamp(longest / Self::FIRST, longest);
        self.ends_at = now + self.length;
    }

    /// For an archive that has been cut off, and has much to learn.
    fn cut_short(&mut self, now: Now, longest: Duration) {
        *self = Self { length: Duration::ZERO, ends_at: self.ends_at.min(now + longest / Self::FIRST) };
    }
}

#[derive(Default)]
pub(super) struct CatchUp {
    stage: Stage,
    /// The archives that did not answer the last read, if that was not certain.
    unheard: Option<BTreeSet<MachineId>>,
    pub best_read: Option<Certainty>,
    /// Whom to compare books with, and from when.
    to_compare: BTreeMap<MachineId, Now>,
    is_comparing: bool,
    compared_at: Now,
    rest: Rest,
}

enum Stage {
    Due(Now),
    Reading(CallId),
    Storing(Mark),
    Done,
}

impl Default for Stage {
    fn default() -> Self {
        Self::Due(Now::ZERO)
    }
}

impl CatchUp {
    /// The archive has drawn a new start number, so a read that began before does not count.
    pub fn begin_again(&mut self) {
        self.stage = Stage::default();
    }

    /// Says whether the read that this archive made has just ceased to count.
    pub fn on_lists_changed(&mut self, knowledge: &mut Knowledge) -> bool {
        let has_lapsed =
            matches!(self.stage, Stage::Storing(_) | Stage::Done) && !knowledge.lists.is_proved();
        if has_lapsed {
            (self.stage, self.best_read, knowledge.has_stored_read) = Default::default();
        }
        self.hurry();
        has_lapsed
    }

    /// If most archives are in our reach, it is the other that has been away. It is left to catch up first, or each of us
    /// would fetch its whole book, which is out of date.
    pub fn on_new_archive(&mut self, cx: &Cx, book: &Book, archive: MachineId) {
        let has_most = 2 * cx.conns.archive_count() > cx.roster.archives().len();
        self.to_compare.entry(archive).or_insert(if has_most { cx.now + pause_for(book) } else { cx.now });
        if !has_most {
            self.rest.cut_short(cx.now, pause_for(book));
        }
        self.hurry();
    }

    /// Something has changed, so a read that was not certain may be so now.
    fn hurry(&mut self) {
        if let Stage::Due(at) = &mut self.stage {
            *at = Now::ZERO;
        }
    }

    /// If a read is due, the id under which it must be begun at once.
    pub fn next_read(&mut self, cx: &mut Cx) -> Option<CallId> {
        let id = matches!(self.stage, Stage::Due(at) if cx.is_due(at)).then(|| CallId(cx.next_number()))?;
        self.stage = Stage::Reading(id);
        Some(id)
    }

    pub fn on_read(&mut self, cx: &mut Cx, knowledge: &mut Knowledge, id: CallId, roll: Roll) {
        if !matches!(self.stage, Stage::Reading(ours) if ours == id) {
            return;
        }
        self.best_read = self.best_read.max(Some(roll.certainty));
        (self.stage, self.unheard) = if knowledge.lists.prove(roll.certainty) {
            (Stage::Storing(knowledge.mark()), None)
        } else {
            (Stage::Due(cx.now + RETRY), Some(roll.dark))
        };
        cx.wake_by(cx.now);
    }

    /// Says whether the archive has only now become sure.
    pub fn finish(&mut self, cx: &mut Cx, view: View, knowledge: &mut Knowledge) -> bool {
        let is_done = matches!(self.stage, Stage::Storing(mark) if knowledge.is_durable(cx, mark) && view.is_roster_stored);
        if is_done {
            (self.stage, knowledge.has_stored_read) = (Stage::Done, true);
        }
        is_done
    }

    pub fn unheard(&self) -> Option<&BTreeSet<MachineId>> {
        self.unheard.as_ref()
    }

    /// The archive to compare books with now, if any.
    pub fn next_comparison(&mut self, cx: &mut Cx, view: View, book: &Book) -> Option<MachineId> {
        if self.is_comparing || cx.now < self.rest.ends_at {
            return None;
        }
        let is_apart = |(archive, it): (MachineId, &Claimant)| {
            it.is_live && archive != cx.me() && cx.conns.to_archive(archive).is_none()
        };
        let since = cx.now.saturating_sub(self.compared_at);
        if since >= COMPARE_EVERY
            || since >= COMPARE_IF_APART + pause_for(book) && view.follower.claims().iter().any(is_apart)
        {
            self.compared_at = cx.now;
            let connected = Vec::from_iter(cx.conns.archives().map(|(_, open)| open.peer));
            self.to_compare.extend(cx.random_choice(&connected).map(|&archive| (archive, cx.now)));
        }
        let mut due = self.to_compare.extract_if(.., |_, at| *at <= cx.now).map(|(archive, _)| archive);
        let archive = due.find(|&it| cx.conns.to_archive(it).is_some())?;
        self.is_comparing = true;
        Some(archive)
    }

    pub fn on_compared(&mut self, cx: &mut Cx, book: &Book) {
        let longest = if self.to_compare.is_empty() { Duration::ZERO } else { pause_for(book) };
        self.rest.begin(cx.now, longest);
        self.is_comparing = false;
        cx.wake_by(cx.now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rests_double_up_to_the_longest_and_are_short_again_after_an_outage() {
        let (mut rest, longest) = (Rest::default(), Duration::from_secs(160));
        for seconds in [10, 20, 40, 80, 160, 160] {
            rest.begin(Now::ZERO, longest);
            assert_eq!(rest.ends_at.as_secs(), seconds);
        }
        rest.cut_short(Now::ZERO, longest);
        assert_eq!(rest.ends_at.as_secs(), 10);
        rest.begin(rest.ends_at, longest);
        assert_eq!(rest.ends_at.as_secs(), 20);
    }
}
