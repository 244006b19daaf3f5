//! Rule 4: which keys a publisher may still seal to.

use std::collections::BTreeSet;

use blindmesh_seal::{
    Audience, Capsule, GenerationId, Heads, MachineId, Note, Readers, RecordId, SealingKey,
};

use crate::graph::Graph;
use crate::past::{Index, Past};
use crate::view::View;
use crate::{Deed, Record, Role, Roster, Standing, merge};

pub(crate) struct Generations {
    /// The standing removals and restatements that no other one had seen. A past that includes these
    /// includes them all.
    pub barriers: Vec<Index>,
    usable: BTreeSet<GenerationId>,
    /// Those that no machine which is out can have been granted. The usable ones are among them.
    closed: BTreeSet<GenerationId>,
    deepest: Option<GenerationId>,
    /// The keys that have signed a record that is, or had seen, each barrier.
    aware_authors: BTreeSet<MachineId>,
}

impl Generations {
    pub(crate) fn of(view: &View<'_>) -> Self {
        let graph = view.graph;
        let barriers_for = |counts: &dyn Fn(&Record, MachineId) -> bool| {
            let removals = graph.targets().flat_map(|target| {
                view.standing_removals(target).filter(move |&it| counts(graph.record(it), target))
            });
            latest(graph, removals.chain(graph.restatements.iter().copied()).collect())
        };
        let all = || graph.records().filter(|(_, record)| matches!(record.deed(), Deed::Generation { .. }));
        let minted_after = |barriers: &[Index]| {
            let aware = all().filter(|&(index, _)| barriers.iter().all(|&barrier| graph.saw(index, barrier)));
            aware.map(|(_, record)| record.id()).collect()
        };
        let barriers = barriers_for(&|_, _| true);
        let usable = minted_after(&barriers_for(&|it, target| graph.ends_generations(it, target)));
        // An analyst loses its place only by its own removal, an admin's or a restatement, and every admin is an analyst.
        let closed = minted_after(&barriers_for(&|_, target| graph.could_read(target)));
        let deepest = all().max_by_key(|&(index, _)| graph.rank(index)).map(|(_, record)| record.id());
        let is_aware = |index: Index| barriers.iter().all(|&it| it == index || graph.saw(index, it));
        let aware_authors =
            graph.records().filter(|&(index, _)| is_aware(index)).map(|(_, it)| it.author()).collect();
        Self { barriers, usable, closed, deepest, aware_authors }
    }
}

impl Graph {
    /// A retirement ends no generation, unless its target has ever been admitted as a laptop, even in vain.
    pub(crate) fn ends_generations(&self, removal: &Record, target: MachineId) -> bool {
        !removal.is_retirement() || self.grants_to(target).any(|grant| self.profile(grant).role.reads())
    }

    /// Whether a machine was ever admitted as an analyst, even in vain. No other is granted a generation.
    fn could_read(&self, machine: MachineId) -> bool {
        self.grants_to(machine).any(|grant| self.profile(grant).role == Role::Analyst)
    }
}

fn latest(graph: &Graph, records: BTreeSet<Index>) -> Vec<Index> {
    let mut seen = Past::default();
    records.iter().for_each(|&index| seen.extend(graph.past(index)));
    records.into_iter().filter(|&index| !seen.contains(index)).collect()
}

impl Roster {
    /// The usable generation with the lowest id. After concurrent removals there is none.
    pub fn current_generation(&self) -> Option<GenerationId> {
        self.state().generations.usable.first().copied()
    }

    /// Whether the generation's past includes every restatement, and every standing removal that ends one.
    pub fn is_usable_generation(&self, generation: GenerationId) -> bool {
        self.state().generations.usable.contains(&generation)
    }

    /// Whether `heads` are known, and have seen every standing removal and every restatement.
    pub fn is_up_to_date(&self, heads: &Heads) -> bool {
        let barriers = &self.state().generations.barriers;
        let seen = self.graph().closure_of(heads.iter());
        seen.is_ok_and(|seen| barriers.iter().all(|&barrier| seen.contains(barrier)))
    }

    /// Whether `heads` are known, and have seen a usable generation.
    pub fn leads_to_a_usable_generation(&self, heads: &Heads) -> bool {
        let (graph, usable) = (self.graph(), &self.state().generations.usable);
        let seen = graph.closure_of(heads.iter());
        seen.is_ok_and(|seen| usable.iter().filter_map(|it| graph.index(it)).any(|it| seen.contains(it)))
    }

    /// Whether a machine's own records show that it has seen every standing removal and every restatement.
    pub fn has_signed_after_removals(&self, machine: MachineId) -> bool {
        self.state().generations.aware_authors.contains(&machine)
    }

    /// Whether a machine was admitted only after all of those, so that its ticket had them.
    pub fn was_admitted_after_removals(&self, machine: MachineId) -> bool {
        let (graph, barriers) = (self.graph(), &self.state().generations.barriers);
        graph.grants_to(machine).all(|grant| barriers.iter().all(|&it| graph.saw(grant.record(), it)))
    }

    /// The latest removals and restatements that this copy has gained since its [`Self::record_count`]
    /// was `count`. Any others are in their past.
    pub fn removals_after(&self, count: usize) -> impl Iterator<Item = RecordId> {
        let barriers = self.state().generations.barriers.iter();
        barriers.filter(move |&&index| index >= count).map(|&index| self.graph().record(index).id())
    }

    /// Whether no machine that is out can open the capsule.
    pub fn is_usable(&self, capsule: &Capsule) -> bool {
        match capsule.generation() {
            Some(generation) => self.is_usable_generation(generation) && self.knows(capsule.heads()),
            None => self.is_up_to_date(capsule.heads()),
        }
    }

    /// Whether a capsule may be stored and opened. Its heads must be known, or an archive could be hiding a removal that its
    /// producer had seen. But a producer that is out may have records which no member will ever take.
    pub fn can_judge(&self, capsule: &Capsule) -> bool {
        matches!(self.standing(capsule.producer()), Standing::Removed | Standing::Void)
            || self.knows(capsule.heads())
    }

    /// Whether a laptop that is out, or is `leaving`, may have had a capsule's seed.
    pub fn was_open_to_those_out(&self, capsule: &Capsule, leaving: &[MachineId]) -> bool {
        let seen = match capsule.generation() {
            Some(generation) => self.graph().closure_of([generation].into_iter()),
            None => self.graph().closure_of(capsule.heads().iter()),
        };
        let Ok(seen) = seen else { return true };
        let then = View::new(self.graph(), &seen);
        // One that was admitted later was granted every earlier generation.
        self.readers_out(capsule.producer(), leaving)
            .any(|id| matches!(then.standing(id), Standing::Member | Standing::Stranger))
    }

    /// Whether only gateways, archives and guests have been removed since a generation was minted, if any machine has.
    /// What is sealed to it then needs no rewrap.
    pub fn is_closed_to_those_out(&self, generation: GenerationId) -> bool {
        self.state().generations.closed.contains(&generation)
    }

    /// The first such generation that this copy had. It stays the same until another rewrap is needed.
    pub fn first_closed_generation(&self) -> Option<(GenerationId, &SealingKey)> {
        self.generations().find(|&(id, _)| self.is_closed_to_those_out(id))
    }

    /// The current analysts whose admission a generation had seen.
    pub fn analysts_before(&self, generation: GenerationId) -> impl Iterator<Item = MachineId> {
        let graph = self.graph();
        let seen = graph.closure_of([generation].into_iter()).unwrap_or_default();
        let analysts = self.analysts().map(|analyst| analyst.id);
        analysts.filter(move |&id| graph.grants_to(id).any(|grant| seen.contains(grant.record())))
    }

    /// The analysts, and the guests that were ever invited to a producer, that are out or are `leaving`.
    pub fn readers_out(&self, producer: MachineId, leaving: &[MachineId]) -> impl Iterator<Item = MachineId> {
        let station = self.station_of(producer).name;
        let was_invited =
            move |guest| self.invitations_ever_of(guest).iter().any(|it| it.names(station.as_str()));
        let readers = self
            .machines()
            .filter(move |it| it.role == Role::Analyst || it.role == Role::Guest && was_invited(it.id));
        readers.map(|it| it.id).filter(|id| self.member(*id).is_none() || leaving.contains(id))
    }

    /// Whom to seal to now: the current generation or, failing that, each analyst.
    pub fn audience(&self) -> Audience {
        let current = self.current_generation().and_then(|id| Some((id, self.generation_key(id)?)));
        let readers = match current {
            Some((id, key)) => Readers::Generation(id, key.clone()),
            None => Readers::Direct(
                self.analysts()
                    .filter_map(|analyst| Some((analyst.id, analyst.sealing_key.clone()?)))
                    .collect(),
            ),
        };
        Audience { heads: self.heads().clone(), recovery: self.recovery_key().clone(), readers }
    }

    /// Whom `producer` should seal to as it saves. Rule 4 is applied again before anything leaves.
    ///
    /// A producer that is out, or sees no analyst, may be looking at a thief's work, in which the
    /// honest analysts are out too. Once a restatement has brought all back, they must be able to open
    /// what it saved meanwhile, so it keeps to the last generation that it knows.
    pub fn audience_for_saving(&self, producer: MachineId) -> Audience {
        let mut audience = self.audience();
        if let Some(generation) = self.generation_in_outage(producer) {
            let key = self.generation_key(generation).cloned();
            audience.readers = key.map_or(audience.readers, |key| Readers::Generation(generation, key));
        }
        audience
    }

    /// Whether a capsule is sealed as [`Self::audience_for_saving`] would have it now.
    pub fn suits_saving(&self, capsule: &Capsule) -> bool {
        match self.generation_in_outage(capsule.producer()) {
            None => capsule.generation() == self.current_generation() && self.is_usable(capsule),
            last => capsule.generation() == last,
        }
    }

    fn generation_in_outage(&self, producer: MachineId) -> Option<GenerationId> {
        let is_outage = self.member(producer).is_none() || self.analysts().len() == 0;
        if is_outage { self.state().generations.deepest } else { None }
    }

    /// The same roster, less the generations that only other generations have seen. The mesh's first always stays: every
    /// analyst is granted it in its ticket. So do those that have `spread` already.
    pub fn without_latest_generations(&self, spread: &[GenerationId]) -> Self {
        let (graph, first) = (self.graph(), self.generations().next().map(|(id, _)| id));
        let stays = |it: &Record| {
            !matches!(it.deed(), Deed::Generation { .. })
                || Some(it.id()) == first
                || spread.contains(&it.id())
        };
        let kept = graph.closure(graph.records().filter(|(_, it)| stays(it)).map(|(index, _)| index));
        if kept.len() == self.record_count() {
            return self.clone();
        }
        let records = graph.records().filter(|&(index, _)| kept.contains(index));
        let records: Vec<_> = records.map(|(_, record)| record.clone()).collect();
        // Only a flood can make a part of a roster one that would be refused, and nothing is published under that.
        merge::with(self.mesh(), Graph::default(), &records)
            .and_then(|graph| Self::of(self.mesh(), graph))
            .unwrap_or_else(|_| self.clone())
    }

    /// Every generation, usable or not, with its public half.
    pub fn generations(&self) -> impl Iterator<Item = (GenerationId, &SealingKey)> {
        self.records().filter_map(|record| match record.deed() {
            Deed::Generation { key } => Some((record.id(), key)),
            _ => None,
        })
    }

    /// A generation's public half, against which a granted secret is checked.
    pub fn generation_key(&self, generation: GenerationId) -> Option<&SealingKey> {
        match self.record(&generation)?.deed() {
            Deed::Generation { key } => Some(key),
            _ => None,
        }
    }

    /// Whether the note's author was an analyst at the note's own heads, or is the recovery key.
    /// False while those heads are unknown.
    pub fn may_sign(&self, note: &Note) -> bool {
        let (graph, author) = (self.graph(), note.author());
        graph.closure_of(note.heads().iter()).is_ok_and(|seen| {
            let view = View::new(graph, &seen);
            let is_analyst =
                view.valid_grants_to(author).any(|grant| graph.profile(grant).role == Role::Analyst);
            graph.is_recovery_key(author) || is_analyst && view.is_member(author)
        })
    }

    /// Whether a generation's minter knew of this analyst, and so granted it the secret.
    pub fn was_minted_for(&self, generation: GenerationId, analyst: MachineId) -> bool {
        let graph = self.graph();
        graph.index(&generation).is_some_and(|it| View::new(graph, graph.past(it)).is_member(analyst))
    }
}
