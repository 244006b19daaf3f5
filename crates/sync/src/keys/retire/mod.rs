//! An archive's part in the rewrap.
//!
//! A capsule is *exposed* while the archive holds a stale seal or rewrap of it. It first awaits a live
//! rewrap, then waits out the grace period, in which analysts check that rewrap, and then loses all
//! that is stale. That lives on only in its [reseal], for the members. The recovery seal is never touched.
//! Only a laptop's removal or a restatement makes anything stale. A later one calls for another rewrap,
//! but the period of the first [runs on](outdated).

mod grace;
mod lists;
mod outdated;
mod reseal;
mod survey;

use std::collections::BTreeSet;

use blindmesh_roster::Role;
use blindmesh_seal::{CapsuleId, GenerationId, Note};
use blindmesh_store::Error;

use self::grace::Grace;
use self::lists::{List, Lists, Period};
use self::survey::Survey;
use super::{is_live, standing};
use crate::cx::Cx;
use crate::keys::Keys;
use crate::limits::{ERASED_AT_ONCE, QUERY_DUE_CAPSULES, REPLY_BYTES};
use crate::wire::{RewrapReport, Serial};
use crate::{Access, Reply};

#[derive(Default)]
pub(super) struct Retirement {
    lists: Lists,
    /// Tells the numbers of this run's changes from those of another's.
    session: u64,
    survey: Survey,
    grace: Grace,
}

impl Retirement {
    fn latest(&self) -> Serial {
        Serial { session: self.session, number: self.lists.totals.number }
    }
}

/// What the store has for one capsule, sorted by the roster.
struct Openers {
    is_here: bool,
    has_seal: bool,
    has_stale_seal: bool,
    live: Vec<Note>,
    /// Rewraps, and reseals that a machine which is out could open.
    stale: Vec<Note>,
    /// The other reseals.
    closed: Vec<Note>,
}

impl Openers {
    fn is_exposed(&self) -> bool {
        self.has_stale_seal || !self.stale.iter().all(Note::is_blank)
    }
}

impl Keys {
    /// A seal straight to analysts is stale from the start: no later analyst could open it.
    pub(super) fn is_stale(&self, cx: &Cx, sealed_to: Option<GenerationId>) -> bool {
        sealed_to.is_none_or(|generation| !cx.roster.is_closed_to_those_out(generation))
    }

    /// `None` if they cannot be read just now. The capsule is then reviewed when they can.
    fn openers(&mut self, cx: &mut Cx, capsule: CapsuleId) -> Option<Openers> {
        let rewraps = match cx.store.rewraps(&capsule) {
            Err(Error::Cold) => {
                self.unreviewed.insert(capsule);
                return None;
            }
            // Any other failure is an alert of its own, and erases nothing.
            rewraps => rewraps.unwrap_or_default(),
        };
        let (live, rest): (_, Vec<_>) = rewraps.into_iter().partition(|note| is_live(cx.roster, note));
        let is_closed = |note: &Note| note.is_reseal() && cx.roster.is_closed_to_those_out(note.generation());
        let (closed, stale) = rest.into_iter().partition(is_closed);
        // A broken index is rebuilt, and then every capsule is surveyed again.
        let summary = cx.store.capsule_summary(&capsule).ok().flatten();
        let has_stale_seal = summary.is_some_and(|it| it.has_reader_seal && self.is_stale(cx, it.generation));
        let has_seal = summary.is_some_and(|it| it.has_reader_seal);
        Some(Openers { is_here: summary.is_some(), has_seal, has_stale_seal, live, stale, closed })
    }

    fn are_lists_in_doubt(&self, cx: &Cx) -> bool {
        self.is_surveying() || Lists::are_gone(cx)
    }

    /// Puts a capsule on the list where it now belongs, if on any.
    pub(super) fn review(&mut self, cx: &mut Cx, capsule: CapsuleId) {
        if Lists::are_gone(cx) {
            return;
        }
        let Some(openers) = self.openers(cx, capsule) else { return };
        let (is_exposed, Openers { is_here, has_seal, live, stale, .. }) = (openers.is_exposed(), openers);
        let lists = &mut self.retirement.lists;
        let before = lists.period(cx, capsule);
        if let Some(period) = before.filter(|it| stale.iter().any(|note| note.id() == it.note)) {
            lists.set_outdated(cx, period, true);
        }
        if lists.set(cx, List::Due, capsule, is_exposed && is_here && live.is_empty()) {
            lists.next_number();
            self.rounds.note_news();
        }
        if lists.set(cx, List::Bare, capsule, is_here && !has_seal && !is_exposed && live.is_empty()) {
            self.rounds.note_news();
        }
        let (running, rewraps) =
            (before.filter(|it| live.iter().any(|note| note.id() == it.note)), live.len());
        let after = live.first().filter(|_| is_exposed).map(|first| match running {
            Some(running) if running.rewraps == rewraps => running,
            Some(running) => Period { rewraps, number: lists.next_number(), ..running },
            None => {
                let (since_ms, number) = (lists.clock_ms(cx), lists.next_number());
                Period { capsule, note: first.id(), since_ms, rewraps, number }
            }
        });
        lists.set_period(cx, before, after);
    }

    /// Not before the roster is known to be fresh: an old one may take a thief's rewrap for a live one.
    pub(super) fn erase_retired(&mut self, cx: &mut Cx) {
        if !cx.has_quorum || !self.are_durable() || self.are_lists_in_doubt(cx) {
            return;
        }
        self.erase_under_outdated(cx);
        for Period { capsule, .. } in self.retirement.lists.ended(cx, List::ByAge, ERASED_AT_ONCE) {
            let Some(openers) = self.openers(cx, capsule) else { continue };
            if openers.is_exposed() && !openers.live.is_empty() && !self.erase(cx, capsule, openers) {
                return;
            }
            self.review(cx, capsule);
        }
    }

    /// False if the disk refuses.
    fn erase(&mut self, cx: &mut Cx, capsule: CapsuleId, openers: Openers) -> bool {
        match reseal::retire(cx, capsule, openers) {
            Ok(()) | Err(Error::Cold) => {}
            Err(error) => {
                tracing::warn!(%error, "keys that a removed laptop could use were not erased from this disk; that will be tried again");
                return false;
            }
        }
        self.retirement.grace.erasing = Some(cx.store.written());
        cx.commit_now();
        true
    }

    pub(super) fn rewrap_report(&mut self, cx: &mut Cx) -> Option<RewrapReport> {
        if cx.role != Role::Archive || self.are_lists_in_doubt(cx) {
            return None;
        }
        let Access { to_rewrap, to_erase } = self.own_access(cx);
        Some(RewrapReport {
            to_rewrap,
            to_erase,
            latest: self.retirement.latest(),
            unhanded: self.handouts.owed.report(cx),
        })
    }

    /// Neither count falls to zero before all of its work is known and on the disk.
    pub(super) fn own_access(&mut self, cx: &mut Cx) -> Access {
        self.finish_survey_if_alone(cx);
        let (totals, grace) = (self.retirement.lists.totals, &self.retirement.grace);
        let is_unsure = self.has_stale_generation(cx) && self.are_lists_in_doubt(cx);
        let is_erasing = grace.erasing.is_some_and(|erased| erased > cx.store.durable())
            || self.handouts.may_have_to_erase(cx);
        Access {
            to_rewrap: totals.due.max(is_unsure.into()),
            to_erase: totals.rewrapped.max(is_erasing.into()),
        }
    }

    pub(super) fn lacks_rewraps(&self) -> bool {
        self.retirement.lists.totals.due + self.retirement.lists.totals.bare > 0
    }

    /// The first few capsules after this one that need a live rewrap and have none.
    pub(super) fn capsules_without_rewraps(
        cx: &Cx,
        after: Option<CapsuleId>,
        count: usize,
    ) -> Vec<CapsuleId> {
        let next = [List::Due, List::Bare].map(|list| Lists::page(cx, list, after, count));
        BTreeSet::from_iter(next.into_iter().flatten()).into_iter().take(count).collect()
    }

    /// Answers [`Query::Due`](crate::Query::Due).
    pub fn due_capsules(&self, cx: &Cx, after: Option<CapsuleId>) -> Reply {
        if self.inbox.is_promising(cx.now) {
            // Their rewraps may be here already, and a second of each would only lengthen the queue.
            return Reply::Due(Vec::new());
        }
        let page = Lists::page(cx, List::Due, after, QUERY_DUE_CAPSULES);
        // A short page says that there is no more, and an index that is being made again cannot say that.
        if Lists::are_gone(cx) { Reply::Behind } else { Reply::Due(page) }
    }

    /// Answers [`Query::Rewrapped`](crate::Query::Rewrapped).
    pub fn rewraps_to_check(&self, cx: &mut Cx, after: Serial) -> Result<Reply, Error> {
        if self.are_lists_in_doubt(cx) {
            // The asker would go on from beyond rewraps that we have yet to find live again.
            return Ok(Reply::Behind);
        }
        let latest = self.retirement.latest();
        let after = if after.session == latest.session { after.number } else { 0 };
        let (mut notes, mut bytes, mut through) = (Vec::new(), 0, latest);
        let changed = Lists::changed_after(cx, after, QUERY_DUE_CAPSULES + 1)?;
        for (count, &Period { number, ref capsule, .. }) in changed.iter().enumerate() {
            if count == QUERY_DUE_CAPSULES || bytes > REPLY_BYTES / 2 {
                through.number = number - 1;
                break;
            }
            let rewraps = match cx.store.rewraps(capsule) {
                Err(Error::Cold) if count == 0 => return Err(Error::Cold),
                Err(Error::Cold) => {
                    through.number = number - 1;
                    break;
                }
                // One that has rotted needs no check.
                rewraps => rewraps.unwrap_or_default(),
            };
            for note in standing(cx.roster, &rewraps) {
                bytes += note.bytes().len();
                notes.push(note.bytes().clone());
            }
        }
        Ok(Reply::Rewrapped { notes, through })
    }
}
