//! Archives that were put out with no proof that the others have all that they held.
//!
//! Any three archives that are not heard may hold a write of which no other knows. An admin who puts one of them out signs a
//! note of them all. Once three that one note names have been put out so, by whichever admins, that write may be lost.
//!
//! A gateway that is retired without its word that it is empty needs no note: its removal says so.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::{MachineId, ObjectId, RecordId, Signer};
use minicbor::{Decode, Encode};

use crate::account::Machines;
use crate::past::Index;
use crate::record::NOTHING;
use crate::theft::unless_full;
use crate::view::FEWEST_ARCHIVES;
use crate::{Error, Record, Roster};

/// An admin's note of the archives whose holdings it could not account for.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Unheard {
    /// Those that it puts out.
    #[n(0)]
    pub leaving: Vec<MachineId>,
    /// Those that stay, and may yet come back.
    #[n(1)]
    pub staying: Vec<MachineId>,
    /// Whether the others made a certain read, so that no announced write can go unmissed.
    #[n(2)]
    pub was_certain: bool,
}

/// The time at which three such archives had gone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PossibleLoss {
    /// The note with which the third went.
    note: RecordId,
    /// Whether it can be only of writes that were never announced, and so never confirmed.
    pub is_unannounced: bool,
}

/// What a roster's notes come to.
#[derive(Default)]
pub(crate) struct Notes {
    /// Each with the first note that it rests on.
    losses: Vec<(Index, PossibleLoss)>,
    /// The archives of each note that has led to none so far: those that have gone, and the rest.
    open: Vec<(usize, Machines)>,
    /// The machines that a removal calls unclosed.
    unclosed: Machines,
}

impl PossibleLoss {
    /// What a retraction names to accept it for one producer.
    pub fn write_off_id(&self, producer: MachineId) -> ObjectId {
        let material = [&self.note.as_bytes()[..], producer.as_bytes()].concat();
        ObjectId::from_bytes(blake3::derive_key("blindmesh/8 possible loss", &material))
    }
}

impl Roster {
    /// Signs a note. Do so before putting the archives out, so that nobody has that without the note.
    pub fn note_unheard(&mut self, signer: &Signer, unheard: Unheard) -> Result<(), Error> {
        unless_full(
            self.sign_as(signer, NOTHING, |signer, parents, _| {
                Record::sign_unheard(signer, parents, unheard)
            }),
        )
    }

    /// Whether some write could be on one of the `leaving` archives, and otherwise only on `unheard` ones, or on some that went
    /// unheard before. The first are among the second.
    pub fn may_hide_a_write(&self, leaving: &[MachineId], unheard: &[MachineId]) -> bool {
        let now = (0, Machines::from_iter(unheard.iter().copied()));
        self.notes().open.iter().chain([&now]).any(|(gone, rest)| {
            leaving.iter().any(|it| rest.contains(it))
                && gone + rest.intersection(&now.1).count() >= FEWEST_ARCHIVES
        })
    }

    /// Those that could be of a producer's writes, and that no admin has written off.
    /// One that was removed earlier is not spared: its removal could not name what only dark archives had.
    pub fn possible_losses(&self, producer: MachineId) -> impl Iterator<Item = PossibleLoss> {
        let graph = self.graph();
        let bears = move |&&(first, loss): &&(Index, PossibleLoss)| {
            let last = graph.index(&loss.note).unwrap_or(first);
            let came_later = graph.grants_to(producer).all(|grant| graph.saw(grant.record(), last));
            !came_later && !self.is_retracted(&loss.write_off_id(producer))
        };
        self.notes().losses.iter().filter(bears).map(|it| it.1)
    }

    /// Whether a gateway was retired with no proof that it had sent all that it had saved.
    pub fn was_retired_unheard(&self, gateway: MachineId) -> bool {
        self.machine(gateway).is_some_and(|it| it.role == crate::Role::Gateway)
            && self.member(gateway).is_none()
            && self.notes().unclosed.contains(&gateway)
    }

    /// The archives that a restatement has left out with no knowledge of them, and that no operator has been shown since.
    pub fn archives_left_out_unseen(&self) -> Vec<MachineId> {
        let (graph, view) = (self.graph(), self.view());
        let was_seen = |id| {
            graph
                .grants_to(id)
                .any(|grant| graph.restatements.iter().any(|&it| graph.saw(it, grant.record())))
        };
        let archives = self.machines().filter(|it| it.role == crate::Role::Archive).map(|it| it.id);
        archives
            .filter(|&id| view.was_left_out(id) && !was_seen(id) && graph.removals_of(id).next().is_none())
            .collect()
    }

    fn notes(&self) -> &Notes {
        self.state().unheard.get_or_init(|| {
            let graph = self.graph();
            let mut all =
                Vec::from_iter(graph.records().filter_map(|(index, it)| Some((index, it.unheard()?))));
            let view = std::cell::LazyCell::new(|| self.view().believing_removers());
            let is_believed = |note| {
                view.may_decide(note) || graph.restatements.iter().any(|&later| graph.saw(later, note))
            };
            // A thief who is out must not be able to raise doubts. But a removal outlasts its author, and so must its note.
            let has_put_out = |note, archive| {
                let is_its =
                    |it| graph.saw(it, note) && graph.record(it).author() == graph.record(note).author();
                view.standing_removals(archive).any(is_its)
            };
            all.retain(|&(it, note)| {
                is_believed(it) || note.leaving.iter().any(|&archive| has_put_out(it, archive))
            });
            all.sort_by_cached_key(|it| graph.rank(it.0));
            let mut went = BTreeMap::new();
            for (place, (_, note)) in all.iter().enumerate() {
                for &archive in
                    note.leaving.iter().filter(|&&it| self.machine(it).is_some() && self.member(it).is_none())
                {
                    went.entry(archive).or_insert(place);
                }
            }
            let mut notes = Notes::default();
            for removal in BTreeSet::from_iter(graph.removals()) {
                let unclosed = graph.record(removal).unclosed().into_iter();
                notes
                    .unclosed
                    .extend(unclosed.filter(|&it| view.stands(removal, it) || is_believed(removal)));
            }
            for &(index, note) in &all {
                let mut rest = Machines::from_iter(note.leaving.iter().chain(&note.staying).copied());
                let mut gone =
                    Vec::from_iter(rest.extract_if(.., |it| went.contains_key(it)).map(|it| went[&it]));
                gone.sort_unstable();
                let Some(&last) = gone.get(FEWEST_ARCHIVES - 1) else {
                    notes.open.push((gone.len(), rest));
                    continue;
                };
                let is_unannounced = all[last].1.was_certain && is_believed(all[last].0);
                let loss = PossibleLoss { note: graph.record(all[last].0).id(), is_unannounced };
                if notes.losses.iter().all(|it| it.1 != loss) {
                    notes.losses.push((index, loss));
                }
            }
            notes
        })
    }
}
