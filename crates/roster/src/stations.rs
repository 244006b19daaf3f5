//! Stations: a gateway that replaces another goes on under the same prefix, and comes after it.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::MachineId;

use crate::graph::Graph;
use crate::membership::{Entry, position};
use crate::names::Entitlement;
use crate::past::Index;
use crate::view::View;
use crate::{Deed, Record, Standing};

/// The stations that have had more than one gateway. Machines are given by their places among the entries.
#[derive(Default)]
pub(crate) struct Stations {
    /// The first gateway of each one that replaced another.
    firsts: BTreeMap<usize, usize>,
    /// By its first gateway, all of a station's in their order: a member last, and the rest as admitted.
    by_first: BTreeMap<usize, Vec<usize>>,
    /// Those that replaced another by a void admission. What they wrote is suspect, but it may be the station's latest.
    void: BTreeSet<usize>,
    /// Whom each one replaced, even if it has been parted from that station or the station is contested.
    predecessors: BTreeMap<usize, usize>,
    /// Those that lost a station by a settlement, and are the first of their own.
    parted: BTreeSet<usize>,
}

/// The gateways that these settlements part from their stations, each with the one that does.
///
/// That is the last to part it, if it has seen each that names the gateway. Else opposed settlements would part both rivals.
pub(crate) fn partings<'a>(
    graph: &Graph,
    records: impl Iterator<Item = (Index, &'a Record)>,
) -> BTreeMap<MachineId, Index> {
    let settlements = records.filter_map(|(index, record)| match record.deed() {
        Deed::Settle { machines, parted, .. } => Some((index, machines, parted)),
        _ => None,
    });
    let (mut settlements, mut partings) = (Vec::from_iter(settlements), BTreeMap::new());
    settlements.sort_by_cached_key(|&(index, ..)| graph.rank(index));
    for &(index, _, parted) in &settlements {
        partings.extend(parted.iter().flatten().map(|&gateway| (gateway, index)));
    }
    for (index, named, _) in settlements {
        for gateway in named {
            if partings.get(gateway).is_some_and(|&parting| !graph.saw(parting, index)) {
                partings.remove(gateway);
            }
        }
    }
    partings
}

/// These machines, which are given in the order of their ranks, but each after the one that it replaces: a thief can lower a rank.
fn in_order(ranked: &[usize], replaced_at: impl Fn(usize) -> Option<usize>) -> Vec<usize> {
    let heirs = BTreeSet::from_iter(ranked.iter().enumerate().map(|(rank, &at)| (replaced_at(at), rank)));
    let heirs_of = |at| heirs.range((at, 0)..(at, usize::MAX)).map(|&(_, rank)| rank);
    let (mut left, mut ready) = (BTreeSet::from_iter(0..ranked.len()), BTreeSet::from_iter(heirs_of(None)));
    let mut order = Vec::with_capacity(ranked.len());
    while let Some(rank) = ready.pop_first().or_else(|| left.first().copied()) {
        if left.remove(&rank) {
            order.push(ranked[rank]);
            ready.extend(heirs_of(Some(ranked[rank])));
        }
    }
    order
}

impl Stations {
    pub fn of(view: &View<'_>, entries: &[Entry]) -> Self {
        let replaced = |at: usize| view.graph.profile(&entries[at].grant).replaces.as_deref();
        // Thousands may replace one gateway, which may have thousands of admissions.
        let replaced_at = |at: usize| position(entries, *replaced(at)?);
        let involved = (0..entries.len()).filter_map(|at| Some([at, replaced_at(at)?])).flatten();
        let (mut ranked, mut void) = (Vec::new(), BTreeSet::new());
        for at in BTreeSet::from_iter(involved) {
            let entitlement = Entitlement::of(view, &entries[at]);
            ranked.push((entitlement.first_admission, at));
            void.extend(entitlement.is_void().then_some(at));
        }
        ranked.sort_unstable_by_key(|&(admission, at)| (view.graph.rank(admission), at));
        let ranked = Vec::from_iter(ranked.into_iter().map(|(_, at)| at));
        // A thief must not move the history of a gateway that a restatement has left out, by admitting it again.
        let is_usurped = |at: usize| {
            let was_seen = |record| view.graph.restatements.iter().any(|&it| view.graph.saw(it, record));
            void.contains(&at) && view.grants_to(entries[at].member.id).any(|it| was_seen(it.record()))
        };
        let (mut stations, partings) = (Self::default(), partings(view.graph, view.heeded_settlements()));
        let mut earlier = BTreeSet::new();
        for at in in_order(&ranked, replaced_at) {
            // A thief can make two keys replace each other.
            let before = replaced_at(at).filter(|it| earlier.contains(it) && !is_usurped(at));
            earlier.insert(at);
            let Some(before) = before else { continue };
            stations.predecessors.insert(at, before);
            if partings.contains_key(&entries[at].member.id) {
                stations.parted.insert(at);
                continue;
            }
            let first = stations.first(before);
            stations.firsts.insert(at, first);
            stations.void.extend(void.contains(&at).then_some(at));
            stations.by_first.entry(first).and_modify(|all| all.push(at)).or_insert_with(|| vec![first, at]);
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

    /// Whom a settlement in favour of these machines must name, and whom it must part, so that each member among them has
    /// its station to itself. One that is given a name of the station which it had lost, by `namesakes`, goes back there.
    pub fn settlement_for(
        &self,
        entries: &[Entry],
        winners: &[usize],
        namesakes: impl Fn(usize) -> Vec<usize>,
    ) -> (Vec<usize>, Vec<usize>) {
        let is_member = |at: &usize| entries[*at].standing == Standing::Member;
        let (mut named, mut parted) = (winners.to_vec(), self.parted.clone());
        let members = || winners.iter().copied().filter(is_member);
        let first = |at, parted: &BTreeSet<usize>| self.line(at, parted).last().unwrap_or(at);
        for winner in members() {
            let own = first(winner, &parted);
            let lost = self.predecessors.get(&own).map(|&before| first(before, &parted));
            if lost.is_some_and(|lost| namesakes(winner).into_iter().any(|it| first(it, &parted) == lost)) {
                parted.remove(&own);
                named.push(own);
            }
        }
        // A gateway that is parted takes its successors along, so no winner's predecessor can be.
        let staying = BTreeSet::from_iter(members().flat_map(|winner| self.line(winner, &parted)));
        let is_rival = |at: &usize| !staying.contains(at) && staying.contains(&first(*at, &parted));
        let mut rivals = Vec::from_iter(self.predecessors.keys().copied().filter(is_member).filter(is_rival));
        // A loser must not take a name of the station along. Its claim is the stronger once a restatement has left their owner out.
        named.extend(rivals.iter().flat_map(|&rival| namesakes(rival)).filter(|it| staying.contains(it)));
        rivals.extend(named.iter().copied().filter(|it| parted.contains(it)));
        (named, rivals)
    }

    /// A gateway and its predecessors, back to the first of its station.
    fn line(&self, at: usize, parted: &BTreeSet<usize>) -> impl Iterator<Item = usize> {
        std::iter::successors(Some(at), |at| {
            self.predecessors.get(at).filter(|_| !parted.contains(at)).copied()
        })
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
