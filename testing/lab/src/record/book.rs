//! One gateway's part of the record: what it saved, and what it said was replicated.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use crate::dataset::Phase;
use crate::harness::{Id, Role};
use crate::workload::Name;

/// An acknowledged `put`.
#[derive(Clone, Copy, Debug)]
pub struct Save {
    /// The object's number in the dataset.
    pub object: usize,
    /// The id that `put` printed.
    pub id: Id,
    /// The part of the run that it belongs to.
    pub phase: Phase,
    /// When the line arrived.
    pub at: Instant,
    /// What has become of it.
    pub fate: Fate,
}

/// What has become of a saved object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// Nothing yet.
    Waiting,
    /// The gateway said that it is replicated.
    Replicated {
        /// When it first did.
        at: Instant,
        /// In which of its claims, unless it said so through `put --wait` or `status`.
        claim: Option<usize>,
    },
    /// The lab destroyed its only copy, or removed its gateway.
    Excused,
}

/// A `replicated` event.
#[derive(Clone, Debug)]
pub struct Claim {
    /// When the line arrived.
    pub at: Instant,
    /// The objects.
    pub ids: Vec<Id>,
    /// The archives that it names.
    pub holders: Vec<String>,
}

impl Claim {
    /// The numbers of the holders that are named as archives are.
    pub fn archives(&self) -> impl Iterator<Item = usize> {
        let names = self.holders.iter().filter_map(|holder| Name::try_from(holder.clone()).ok());
        names.filter(|name| name.role == Role::Archive).map(|name| name.number)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Tally {
    pub waiting: usize,
    pub backlog_waiting: usize,
    pub replicated: usize,
}

/// One gateway's part of the record.
#[derive(Debug, Default)]
pub struct Book {
    saves: Vec<Save>,
    claims: Vec<Claim>,
    /// Indexes into `saves`, in the order in which they were replicated.
    order: Vec<usize>,
    /// Indexes into `saves` of all that is not replicated.
    open: HashMap<Id, usize>,
    /// Claims that overtook their `put`'s answer, which comes down another pipe.
    early: HashMap<Id, usize>,
    /// When the link came up (`true`) and went down.
    link_changes: Vec<(Instant, bool)>,
    last_loss: Option<Instant>,
    /// What the lab damaged. An object is on the disk before its `put` has answered, so this may come first.
    rotted: HashSet<Id>,
    out: bool,
    waiting: usize,
    backlog_waiting: usize,
}

impl Book {
    /// Notes an answer of `put`. History is saved with `--wait`, so its answer says more.
    pub fn saved(&mut self, object: usize, id: Id, phase: Phase, at: Instant) {
        let index = self.saves.len();
        self.saves.push(Save { object, id, phase, at, fate: Fate::Excused });
        let claim = self.early.remove(&id);
        if claim.is_some() || phase == Phase::History {
            return self.decide(index, Fate::Replicated { at, claim });
        }
        self.open.insert(id, index);
        if !self.out && !self.rotted.contains(&id) {
            self.decide(index, Fate::Waiting);
        }
    }

    /// Notes a `replicated` event.
    pub fn claimed(&mut self, claim: Claim) {
        let number = self.claims.len();
        for id in &claim.ids {
            match self.open.remove(id) {
                Some(index) => self.decide(index, Fate::Replicated { at: claim.at, claim: Some(number) }),
                None => drop(self.early.entry(*id).or_insert(number)),
            }
        }
        self.claims.push(claim);
    }

    /// Takes `status`'s word for objects whose event may have died with an earlier process.
    pub fn replicated_unheard(&mut self, saved_before: Instant, at: Instant) {
        for index in self.waiting_where(|save| save.at < saved_before) {
            self.open.remove(&self.saves[index].id);
            self.decide(index, Fate::Replicated { at, claim: None });
        }
    }

    /// Notes that the lab took these objects off the gateway's disk.
    pub fn lose(&mut self, is_lost: impl Fn(&Save) -> bool) {
        self.last_loss = Some(Instant::now());
        self.waiting_where(is_lost).into_iter().for_each(|index| self.decide(index, Fate::Excused));
    }

    /// Notes that the lab damaged these objects on the gateway's disk, while it may have been saving.
    pub fn rot(&mut self, ids: HashSet<Id>) {
        self.lose(|save| ids.contains(&save.id));
        self.rotted.extend(ids);
    }

    /// Notes that the gateway is out of the mesh, so that nothing more is owed for it.
    pub fn put_out(&mut self) {
        self.out = true;
        self.lose(|_| true);
    }

    /// Notes that the link came up or went down.
    pub fn link_changed(&mut self, at: Instant, up: bool) {
        if self.link_changes.last().is_some_and(|(_, was_up)| *was_up) != up {
            self.link_changes.push((at, up));
        }
    }

    /// Every acknowledged save, in order.
    pub fn saves(&self) -> &[Save] {
        &self.saves
    }

    /// Every `replicated` event, in order.
    pub fn claims(&self) -> &[Claim] {
        &self.claims
    }

    /// The saves that are replicated, in the order in which they were.
    pub fn replicated(&self) -> impl Iterator<Item = &Save> {
        self.order.iter().map(|index| &self.saves[*index])
    }

    /// How many saves are still owed.
    pub fn waiting(&self) -> usize {
        self.waiting
    }

    /// How many objects the lab damaged that the gateway has not called replicated.
    pub fn rotted_unsent(&self) -> u64 {
        self.rotted.iter().filter(|id| self.open.contains_key(id)).count() as u64
    }

    /// When the link first came up.
    pub fn first_connect(&self) -> Option<Instant> {
        self.link_changes.first().map(|(at, _)| *at)
    }

    /// How long the link was down between two moments after its first connect.
    pub fn down_between(&self, from: Instant, to: Instant) -> Duration {
        let ends = self.link_changes.iter().skip(1).map(|(at, _)| *at).chain([to]);
        let outages = self.link_changes.iter().zip(ends).filter(|((_, up), _)| !up);
        outages.map(|((start, _), end)| end.min(to).saturating_duration_since(from.max(*start))).sum()
    }

    /// Whether the lab has harmed this gateway's disk, or put it out, since then.
    pub fn lost_since(&self, moment: Instant) -> bool {
        self.out || self.last_loss.is_some_and(|loss| loss >= moment)
    }

    pub(super) fn tally(&self) -> Tally {
        Tally { waiting: self.waiting, backlog_waiting: self.backlog_waiting, replicated: self.order.len() }
    }

    fn waiting_where(&self, condition: impl Fn(&Save) -> bool) -> Vec<usize> {
        let chosen =
            |index: &usize| self.saves[*index].fate == Fate::Waiting && condition(&self.saves[*index]);
        let mut indexes: Vec<_> = self.open.values().copied().filter(chosen).collect();
        indexes.sort_unstable();
        indexes
    }

    fn decide(&mut self, index: usize, fate: Fate) {
        let save = &mut self.saves[index];
        let (was, is) = (usize::from(save.fate == Fate::Waiting), usize::from(fate == Fate::Waiting));
        save.fate = fate;
        self.waiting = self.waiting + is - was;
        if save.phase == Phase::Backlog {
            self.backlog_waiting = self.backlog_waiting + is - was;
        }
        if matches!(fate, Fate::Replicated { .. }) {
            self.order.push(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_that_overtakes_its_save_still_counts() {
        let (mut book, now, id) = (Book::default(), Instant::now(), Id([1; 32]));
        book.claimed(Claim { at: now, ids: vec![id], holders: Vec::new() });
        book.saved(0, id, Phase::Live, now);
        assert_eq!((book.waiting(), book.replicated().count()), (0, 1));
    }

    #[test]
    fn rot_that_overtakes_a_save_excuses_that_object_and_no_other() {
        let (mut book, now) = (Book::default(), Instant::now());
        book.rot([Id([1; 32])].into());
        book.saved(0, Id([1; 32]), Phase::Live, now);
        book.saved(1, Id([2; 32]), Phase::Live, now);
        assert_eq!(
            book.saves().iter().map(|save| save.fate).collect::<Vec<_>>(),
            [Fate::Excused, Fate::Waiting]
        );
    }

    #[test]
    fn only_the_part_of_an_outage_within_a_wait_counts() {
        let (mut book, start) = (Book::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        for (second, up) in [(0, false), (1, true), (3, false), (6, true), (8, false)] {
            book.link_changed(at(second), up);
        }
        assert_eq!(book.first_connect(), Some(at(1)));
        assert_eq!(book.down_between(at(1), at(2)), Duration::ZERO);
        assert_eq!(book.down_between(at(4), at(9)), Duration::from_secs(3));
    }
}
