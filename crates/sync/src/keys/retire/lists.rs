//! An archive's lists of the capsules that are part of a rewrap. They can be millions, so the lists are in the store's index.
//!
//! A row that cannot be read counts as absent. The index is then rebuilt, and the lists are made again by a survey.

use std::time::Duration;

use blindmesh_seal::{CapsuleId, NoteId};
use minicbor::{Decode, Encode};

use crate::Now;
use crate::cx::Cx;
use crate::keys::WRITES;

/// The first byte of a row's key, and what follows it there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum List {
    /// Nothing: the [`Totals`].
    Totals,
    /// A capsule that is exposed, with no live rewrap.
    Due,
    /// One that is not exposed, but has nothing better than a reseal to open it, as after rot.
    Bare,
    /// One that is exposed, with a live rewrap: its [`Period`].
    Rewrapped,
    /// The number of the change that brought such a capsule's last rewrap: the same.
    ByNumber,
    /// When such a period began, and its capsule: the same.
    ByAge,
    /// The same, of a rewrap that a later removal has made stale, and that rewrap.
    Outdated,
}

/// The grace period of one capsule.
#[derive(Clone, Copy, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Period {
    #[n(0)] pub capsule: CapsuleId,
    /// The rewrap that started it.
    #[n(1)] pub note: NoteId,
    /// By [`Lists::clock_ms`].
    #[n(2)] pub since_ms: u64,
    /// How many live rewraps it has, and the number of the change that brought the last.
    #[n(3)] pub rewraps: usize,
    #[n(4)] pub number: u64,
}

/// A checkpoint saves these together with the rows, so the two always agree.
#[derive(Clone, Copy, Default, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Totals {
    #[n(0)] pub due: u64,
    #[n(1)] pub bare: u64,
    #[n(2)] pub rewrapped: u64,
    #[n(3)] pub outdated: u64,
    /// Of the latest change.
    #[n(4)] pub number: u64,
    #[n(5)] clock_ms: u64,
}

#[derive(Default)]
pub(super) struct Lists {
    pub totals: Totals,
    /// When the totals were loaded, and the clock then.
    loaded: (Now, u64),
}

fn key(list: List, parts: &[&[u8]]) -> Vec<u8> {
    [&[list as u8][..], &parts.concat()].concat()
}

impl Period {
    fn key(&self, list: List) -> Vec<u8> {
        let (capsule, since) = (&self.capsule.as_bytes()[..], &self.since_ms.to_be_bytes()[..]);
        match list {
            List::ByNumber => key(list, &[&self.number.to_be_bytes()]),
            List::ByAge => key(list, &[since, capsule]),
            List::Outdated => key(list, &[since, capsule, self.note.as_bytes()]),
            _ => key(list, &[capsule]),
        }
    }
}

impl Lists {
    /// Whether the index has been lost since [`Self::load`]. Nothing may be changed or believed until that is called again.
    pub fn are_gone(cx: &Cx) -> bool {
        stored_totals(cx).is_none()
    }

    /// Takes the lists as the index has them.
    pub fn load(&mut self, cx: &mut Cx) {
        let totals = stored_totals(cx).unwrap_or_default();
        // Analysts go on from the last number that they were told.
        let number = totals.number.max(self.totals.number);
        let clock_ms = totals.clock_ms.max(if self.totals.number > 0 { self.clock_ms(cx) } else { 0 });
        *self = Self { totals: Totals { number, ..totals }, loaded: (cx.now, clock_ms) };
        if Self::are_gone(cx) {
            self.save_totals(cx);
        }
    }

    /// It counts the time spent running, since no clock can be trusted, and analysts can check a rewrap only then.
    pub fn clock_ms(&self, cx: &Cx) -> u64 {
        self.loaded.1.saturating_add(millis(cx.now.saturating_sub(self.loaded.0)))
    }

    pub fn save_totals(&mut self, cx: &mut Cx) {
        self.totals.clock_ms = self.clock_ms(cx);
        cx.store.writable(WRITES).set_agenda_row(&key(List::Totals, &[]), Some(&self.totals));
    }

    pub fn next_number(&mut self) -> u64 {
        self.totals.number += 1;
        self.totals.number
    }

    /// Puts a capsule on the list of those that are due or of those that are bare, or takes it off. Says whether it is new there.
    pub fn set(&mut self, cx: &mut Cx, list: List, capsule: CapsuleId, is_on: bool) -> bool {
        let key = key(list, &[capsule.as_bytes()]);
        let count = if list == List::Due { &mut self.totals.due } else { &mut self.totals.bare };
        let was_on = *count > 0 && matches!(cx.store.agenda_row::<CapsuleId>(&key), Ok(Some(_)));
        if was_on != is_on {
            *count = *count + u64::from(is_on) - u64::from(was_on);
            cx.store.writable(WRITES).set_agenda_row(&key, is_on.then_some(&capsule));
            self.save_totals(cx);
        }
        is_on && !was_on
    }

    /// The next few on one of those two lists.
    pub fn page(cx: &Cx, list: List, after: Option<CapsuleId>, count: usize) -> Vec<CapsuleId> {
        let from = after.map_or(key(list, &[]), |it| key(list, &[it.as_bytes(), &[0]]));
        cx.store.agenda_from(&from).map_while(Result::ok).take(count).collect()
    }

    pub fn period(&self, cx: &Cx, capsule: CapsuleId) -> Option<Period> {
        let key = (self.totals.rewrapped > 0).then(|| key(List::Rewrapped, &[capsule.as_bytes()]))?;
        cx.store.agenda_row(&key).ok()?
    }

    /// Replaces what [`Self::period`] has just given.
    pub fn set_period(&mut self, cx: &mut Cx, before: Option<Period>, after: Option<Period>) {
        if before == after {
            return;
        }
        for list in [List::Rewrapped, List::ByNumber, List::ByAge] {
            let store = cx.store.writable(WRITES);
            before.inspect(|it| store.set_agenda_row::<Period>(&it.key(list), None));
            after.inspect(|it| store.set_agenda_row(&it.key(list), Some(it)));
        }
        self.totals.rewrapped =
            self.totals.rewrapped + u64::from(after.is_some()) - u64::from(before.is_some());
        self.save_totals(cx);
    }

    /// Puts a period among the outdated, or takes one that is there off.
    pub fn set_outdated(&mut self, cx: &mut Cx, period: Period, is_on: bool) {
        cx.store.writable(WRITES).set_agenda_row(&period.key(List::Outdated), is_on.then_some(&period));
        self.totals.outdated = self.totals.outdated.saturating_add_signed(if is_on { 1 } else { -1 });
        self.save_totals(cx);
    }

    /// The periods that have changed since this number, in the order of that.
    pub fn changed_after(cx: &Cx, number: u64, count: usize) -> blindmesh_store::Result<Vec<Period>> {
        cx.store.agenda_from(&key(List::ByNumber, &[&number.to_be_bytes(), &[0]])).take(count).collect()
    }

    /// The first few periods that have ended, of those by age or of the outdated.
    pub fn ended(&self, cx: &Cx, list: List, count: usize) -> Vec<Period> {
        let total = if list == List::ByAge { self.totals.rewrapped } else { self.totals.outdated };
        let Some(latest_ms) =
            self.clock_ms(cx).checked_sub(millis(cx.config.retire_after)).filter(|_| total > 0)
        else {
            return Vec::new();
        };
        let periods = cx.store.agenda_from::<Period>(&key(list, &[])).map_while(Result::ok);
        periods.take_while(|it| it.since_ms <= latest_ms).take(count).collect()
    }
}

fn stored_totals(cx: &Cx) -> Option<Totals> {
    cx.store.agenda_row(&key(List::Totals, &[])).ok()?
}

fn millis(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}
