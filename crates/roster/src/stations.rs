//! Stations: a gateway that replaces another goes on under the same prefix, and comes after it.

use std::collections::{BTreeMap, BTreeSet};

use crate::Standing;
use crate::membership::{Entry, position};
use crate::names::Entitlement;
use crate::past::Index;
use crate::view::View;

/// The stations that have had more than one gateway. Machines are given by their places among the entries.
#[derive(Default)]
pub(crate) struct Stations {
    /// The first gateway of each one that replaced another.
    firsts: BTreeMap<usize, usize>,
    /// By its first gateway, all of a station's in their order: a member last, and the rest as admitted.
    by_first: BTreeMap<usize, Vec<usize>>,
    /// Those that replaced another by a void admission. What they wrote is suspect, but it may be the station's latest.
    void: BTreeSet<usize>,
}

impl Stations {
    pub fn of(view: &View<'_>, entries: &[Entry]) -> Self {
        let replaced = |at: usize| view.graph.profile(&entries[at].grant).replaces.as_deref();
        // Thousands may replace one gateway, which may have thousands of admissions.
        let replaced_at = |at: usize| position(entries, *replaced(at)?);
        let involved = (0..entries.len()).filter_map(|at| Some([at, replaced_at(at)?])).flatten();
        let entitlements: BTreeMap<_, _> = BTreeSet::from_iter(involved)
            .into_iter()
            .map(|at| (at, Entitlement::of(view, &entries[at])))
            .collect();
        let admitted = |at: usize| (entitlements[&at].first_admission, at);
        // A thief must not move the history of a gateway that a restatement has left out, by admitting it again.
        let is_usurped = |at: usize| {
            let was_seen = |record| view.graph.restatements.iter().any(|&it| view.graph.saw(it, record));
            entitlements[&at].is_void() && view.grants_to(entries[at].member.id).any(|it| was_seen(it.record))
        };
        let mut successors: Vec<_> =
            (0..entries.len()).filter(|&at| replaced_at(at).is_some() && !is_usurped(at)).collect();
        successors.sort_by_key(|&at| admitted(at));

        let mut stations = Self::default();
        for at in successors {
            // A thief can make two keys replace each other.
            let before = replaced_at(at).filter(|&it| admitted(it) < admitted(at));
            if let Some(first) = before.map(|before| stations.first(before)) {
                stations.firsts.insert(at, first);
                stations.void.extend(entitlements[&at].is_void().then_some(at));
                stations.by_first.entry(first).or_insert_with(|| vec![first]).push(at);
            }
        }
        for gateways in stations.by_first.values_mut() {
            gateways.sort_by_key(|&at| entries[at].standing == Standing::Member);
        }
        stations
    }

    /// The first gateway of this machine's station, which may be itself.
    pub fn first(&self, at: usize) -> usize {
        self.firsts.get(&at).copied().unwrap_or(at)
    }

    /// The gateways of this machine's station. None, if it has had only one.
    pub fn gateways(&self, at: usize) -> &[usize] {
        self.by_first.get(&self.first(at)).map_or(&[], Vec::as_slice)
    }

    pub fn is_void(&self, at: usize) -> bool {
        self.void.contains(&at)
    }

    pub fn place(&self, at: usize) -> usize {
        self.gateways(at).iter().position(|&other| other == at).unwrap_or(0)
    }

    /// Where the last settlement for any of a station's members names one alone, and has seen them all and every
    /// settlement for another, that one keeps the station. The other members get stations of their own.
    pub fn settle(&mut self, view: &View<'_>, entries: &[Entry], settlements: &BTreeMap<usize, Vec<Index>>) {
        let graph = view.graph;
        for gateways in self.by_first.values_mut() {
            let members = Vec::from_iter(
                gateways.iter().copied().filter(|&at| entries[at].standing == Standing::Member),
            );
            let in_favour = |&at: &usize| settlements.get(&at).into_iter().flatten().map(move |&it| (it, at));
            let mut all = members.iter().flat_map(in_favour);
            let Some((last, winner)) = all.clone().max_by_key(|&(record, _)| graph.rank(record)) else {
                continue;
            };
            let is_known =
                |&at: &usize| view.grants_to(entries[at].member.id).any(|it| graph.saw(last, it.record));
            // The first gateway has no other station to go to.
            let can_leave = |at: &usize| *at == winner || self.firsts.contains_key(at);
            if members.iter().all(|at| is_known(at) && can_leave(at))
                && all.all(|(other, at)| at == winner || graph.saw(last, other))
            {
                gateways.retain(|&at| at == winner || entries[at].standing != Standing::Member);
                members.iter().filter(|&&at| at != winner).for_each(|at| _ = self.firsts.remove(at));
            }
        }
    }

    /// Takes apart each station that has two members, and returns the first gateway of each, and all of them.
    /// Neither member's writes may silently lose to the other's.
    pub fn split_contested(&mut self, entries: &[Entry]) -> Vec<(usize, Vec<usize>)> {
        let is_member = |&&at: &&usize| entries[at].standing == Standing::Member;
        let contested: Vec<_> = self
            .by_first
            .extract_if(.., |_, gateways| gateways.iter().filter(is_member).count() > 1)
            .collect();
        self.firsts.retain(|_, first| self.by_first.contains_key(first));
        contested
    }
}
