//! An archive's part in the rewrap.
//!
//! A capsule is *exposed* while the archive holds a stale seal or rewrap of it. It first awaits a live
//! rewrap, then waits out the grace period, in which analysts check that rewrap, and then loses all
//! that is stale. That lives on only in its [reseal], for the members. The recovery seal is never touched.
//! Only a laptop's removal or a restatement makes anything stale. A later one calls for another rewrap,
//! but the period of the first [runs on](outdated).

mod grace;
mod outdated;
mod reseal;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

use blindmesh_roster::Role;
use blindmesh_seal::{CapsuleId, GenerationId, Note, NoteId};
use blindmesh_store::Error;

use self::grace::Grace;
use self::survey::Survey;
use super::{is_live, standing};
use crate::cx::Cx;
use crate::keys::Keys;
use crate::limits::{ERASED_AT_ONCE, QUERY_DUE_CAPSULES, REPLY_BYTES};
use crate::wire::{RewrapReport, Serial};
use crate::{Access, Now, Reply};

#[derive(Default)]
pub(super) struct Retirement {
    /// Exposed, with no live rewrap.
    due: BTreeSet<CapsuleId>,
    /// Not exposed, but with nothing better than a reseal to open it, as after rot.
    bare: BTreeSet<CapsuleId>,
    /// Exposed, with a live rewrap.
    rewrapped: BTreeMap<CapsuleId, Rewrapped>,
    by_number: BTreeMap<u64, CapsuleId>,
    by_deadline: BTreeSet<(Now, CapsuleId)>,
    /// When the period ends of each rewrap that a later removal has made stale.
    outdated: BTreeMap<(CapsuleId, NoteId), Now>,
    /// None of those ends before this.
    outdated_due: Now,
    latest: Serial,
    survey: Survey,
    grace: Grace,
}

#[derive(Clone, Copy)]
struct Rewrapped {
    /// The rewrap that started the grace period.
    note: NoteId,
    erase_at: Now,
    /// How many live rewraps it has, and the number of the change that brought the last.
    rewraps: usize,
    number: u64,
}

impl Retirement {
    #[cfg(test)]
    pub(super) fn due_in_memory(&self) -> usize {
        self.due.len()
    }

    fn next_number(&mut self) -> u64 {
        self.latest.number += 1;
        self.latest.number
    }

    fn take_rewrapped(&mut self, capsule: CapsuleId) -> Option<Rewrapped> {
        let entry = self.rewrapped.remove(&capsule)?;
        self.by_number.remove(&entry.number);
        self.by_deadline.remove(&(entry.erase_at, capsule));
        Some(entry)
    }

    fn put_rewrapped(&mut self, capsule: CapsuleId, entry: Rewrapped) {
        self.by_number.insert(entry.number, capsule);
        self.by_deadline.insert((entry.erase_at, capsule));
        self.rewrapped.insert(capsule, entry);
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

    /// Puts a capsule on the list where it now belongs, if on any.
    pub(super) fn review(&mut self, cx: &mut Cx, capsule: CapsuleId) {
        let Some(openers) = self.openers(cx, capsule) else { return };
        let (is_exposed, Openers { is_here, has_seal, live, stale, .. }) = (openers.is_exposed(), openers);
        let lists = &mut self.retirement;
        let before = lists.take_rewrapped(capsule);
        lists.keep_periods(cx, capsule, before, &stale);
        if !(is_exposed && is_here && live.is_empty()) {
            lists.due.remove(&capsule);
        } else if !lists.due.contains(&capsule) {
            lists.due.insert(capsule);
            lists.next_number();
            self.rounds.note_news();
        }
        let is_bare = is_here && !has_seal && !is_exposed && live.is_empty();
        if !is_bare {
            lists.bare.remove(&capsule);
        } else if lists.bare.insert(capsule) {
            self.rounds.note_news();
        }
        if !is_exposed || live.is_empty() {
            return;
        }
        let rewraps = live.len();
        let before = before.filter(|it| live.iter().any(|note| note.id() == it.note));
        let entry = match before {
            Some(before) if before.rewraps == rewraps => before,
            Some(before) => Rewrapped { rewraps, number: lists.next_number(), ..before },
            None => {
                let left = cx.config.retire_after.saturating_sub(lists.grace.served(&live));
                Rewrapped {
                    note: live[0].id(),
                    erase_at: cx.now + left,
                    rewraps,
                    number: lists.next_number(),
                }
            }
        };
        lists.put_rewrapped(capsule, entry);
    }

    /// Not before the roster is known to be fresh: an old one may take a thief's rewrap for a live one.
    pub(super) fn erase_retired(&mut self, cx: &mut Cx) {
        if !cx.has_quorum || !self.are_durable() || self.is_surveying() {
            return;
        }
        self.erase_under_outdated(cx);
        let deadlines = self.retirement.by_deadline.iter().take_while(|(at, _)| *at <= cx.now);
        let expired: Vec<_> = deadlines.map(|(_, capsule)| *capsule).take(ERASED_AT_ONCE).collect();
        for capsule in expired {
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
        if cx.role != Role::Archive || self.is_surveying() {
            return None;
        }
        let Access { to_rewrap, to_erase } = self.own_access(cx);
        Some(RewrapReport {
            to_rewrap,
            to_erase,
            latest: self.retirement.latest,
            unhanded: self.handouts.owed.report(cx),
        })
    }

    /// Neither count falls to zero before all of its work is known and on the disk.
    pub(super) fn own_access(&mut self, cx: &mut Cx) -> Access {
        self.finish_survey_if_alone(cx);
        let lists = &self.retirement;
        let is_unsure = self.is_surveying() && self.has_stale_generation(cx);
        let is_erasing = lists.grace.erasing.is_some_and(|erased| erased > cx.store.durable())
            || self.handouts.may_have_to_erase(cx);
        Access {
            to_rewrap: lists.due.len().max(is_unsure.into()) as u64,
            to_erase: lists.rewrapped.len().max(is_erasing.into()) as u64,
        }
    }

    pub(super) fn lacks_rewraps(&self) -> bool {
        !self.retirement.due.is_empty() || !self.retirement.bare.is_empty()
    }

    /// The first few capsules after this one that need a live rewrap and have none.
    pub(super) fn capsules_without_rewraps(&self, after: Option<CapsuleId>, count: usize) -> Vec<CapsuleId> {
        let lists = [&self.retirement.due, &self.retirement.bare];
        let next = lists.map(|it| it.range((after.map_or(Unbounded, Excluded), Unbounded)).take(count));
        BTreeSet::from_iter(next.into_iter().flatten().copied()).into_iter().take(count).collect()
    }

    /// Answers [`Query::Due`](crate::Query::Due).
    pub fn due_capsules(&self, cx: &Cx, after: Option<CapsuleId>) -> Reply {
        if self.inbox.is_promising(cx.now) {
            // Their rewraps may be here already, and a second of each would only lengthen the queue.
            return Reply::Due(Vec::new());
        }
        let due = self.retirement.due.range((after.map_or(Unbounded, Excluded), Unbounded));
        Reply::Due(due.take(QUERY_DUE_CAPSULES).copied().collect())
    }

    /// Answers [`Query::Rewrapped`](crate::Query::Rewrapped).
    pub fn rewraps_to_check(&self, cx: &mut Cx, after: Serial) -> Result<Reply, Error> {
        if self.is_surveying() {
            // The asker would go on from beyond rewraps that we have yet to find live again.
            return Ok(Reply::Behind);
        }
        let Retirement { by_number, latest, .. } = &self.retirement;
        let after = if after.session == latest.session { after.number } else { 0 };
        let (mut notes, mut bytes, mut through) = (Vec::new(), 0, *latest);
        for (count, (&number, capsule)) in by_number.range((Excluded(after), Unbounded)).enumerate() {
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
