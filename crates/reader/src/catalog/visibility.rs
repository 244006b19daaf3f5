//! Which objects a read by name may see. It depends on the roster, so the catalog does not record it.

use std::cell::Cell;
use std::sync::Arc;

use blindmesh_roster::{Roster, Standing};
use blindmesh_seal::{BatchRef, MachineId, ObjectId, Part};

use crate::catalog::{Bases, Object, is_unsent};
use crate::resolve::naming::Memo;
use crate::{Flaw, Store};

/// The roster's verdicts, for the length of one query.
pub(crate) struct Visibility<'a> {
    /// Asked only about batches of machines that are out.
    judge: Box<dyn Fn(&BatchRef) -> bool + 'a>,
    is_past_a_cutoff: Box<dyn Fn(&BatchRef) -> bool + 'a>,
    pub roster: Arc<Roster>,
    /// Neighbouring objects mostly share a batch.
    last: Cell<Option<(BatchRef, bool)>>,
    /// Any other object is taken never to have arrived.
    is_present: &'a dyn Fn(&Object) -> bool,
    heeds_retractions: bool,
    pub memo: Memo,
}

impl<'a> Visibility<'a> {
    pub fn new(store: &'a dyn Store) -> Self {
        Self::judging(store.roster(), move |batch| store.is_suspect(batch))
            .with_cutoffs(move |batch| store.is_past_a_cutoff(batch))
    }

    /// For a reader that has no engine to say which batches are suspect.
    pub fn judging(roster: Arc<Roster>, is_suspect: impl Fn(&BatchRef) -> bool + 'a) -> Self {
        Self {
            judge: Box::new(is_suspect),
            is_past_a_cutoff: Box::new(|_| false),
            roster,
            last: Cell::new(None),
            is_present: &|_| true,
            heeds_retractions: true,
            memo: Memo::default(),
        }
    }

    pub fn with_cutoffs(self, is_past_a_cutoff: impl Fn(&BatchRef) -> bool + 'a) -> Self {
        Self { is_past_a_cutoff: Box::new(is_past_a_cutoff), ..self }
    }

    /// As if only these objects had arrived.
    pub fn among(self, is_present: &'a dyn Fn(&Object) -> bool) -> Self {
        Self { is_present, memo: Memo::default(), ..self }
    }

    /// As if nothing were retracted.
    pub fn with_retracted(self) -> Self {
        Self { heeds_retractions: false, memo: Memo::default(), ..self }
    }

    /// As if an admin had vouched for everything.
    pub fn vouched(&self) -> Self {
        let Self { is_present, heeds_retractions, .. } = *self;
        Self { is_present, heeds_retractions, ..Self::judging(self.roster.clone(), |_| false) }
    }

    /// Whether it is suspect, and no admin has retracted it.
    pub fn awaits_a_decision(&self, object: &Object) -> bool {
        self.is_suspect(object) && self.counts(object) && !self.is_retracted(object)
    }

    /// Whether a read by name may see this row.
    pub fn shows(&self, object: &Object) -> bool {
        self.counts(object) && !self.is_hidden(object)
    }

    /// Whether this is the one row that stands for its object.
    ///
    /// A restored disk may sign again, in a new era, what it had saved long before. So an object belongs to
    /// the least era in which it was signed; but a thief's batches cannot move it.
    pub fn counts(&self, object: &Object) -> bool {
        let is_out = || self.roster.standing(object.producer()) != Standing::Member;
        (self.is_present)(object)
            && object.twins.iter().all(|twin| {
                (self.are_all_suspect(object.producer(), object.batches.iter()), object.era())
                    < (is_out() && self.is_suspect_batch(&twin.batch), twin.era)
            })
    }

    pub fn is_hidden(&self, object: &Object) -> bool {
        self.is_retracted(object) || self.is_suspect(object)
    }

    pub fn why_hidden(&self, object: &Object) -> Vec<Flaw> {
        let suspect = self.is_suspect(object).then_some(Flaw::Suspect);
        suspect.into_iter().chain(self.is_retracted(object).then_some(Flaw::Retracted)).collect()
    }

    /// What a delta rests on does not count. An admin retracts a version, and not the bytes that others share with it.
    pub fn is_retracted(&self, object: &Object) -> bool {
        self.is_id_retracted(object.key.id, object.producer(), object.details.part)
    }

    pub fn has_suspect_base(&self, producer: MachineId, bases: &Bases) -> bool {
        bases.iter().any(|it| !it.places.is_empty() && self.are_all_suspect(producer, it.batches()))
    }

    /// Whether the object is, or the growing file that it is a part of.
    pub fn is_id_retracted(&self, id: ObjectId, producer: MachineId, part: Option<Part>) -> bool {
        self.heeds_retractions
            && self.roster.retracted().next().is_some()
            && ids_of(id, producer, part).any(|id| self.roster.is_retracted(&id))
    }

    /// Whether an admin has looked at this version, and wants no more warnings that name it.
    pub fn is_settled(&self, id: ObjectId) -> bool {
        self.roster.retracted().next().is_some() && self.roster.is_retracted(&id.as_settled())
    }

    /// Whether any record has retracted this one object, whether or not that still holds.
    pub fn was_ever_retracted(&self, object: &Object) -> bool {
        ids_of(object.key.id, object.producer(), None).any(|id| self.roster.was_ever_retracted(&id))
    }

    /// The doubt about an object, or its file, of which only a former admin has said otherwise.
    pub fn lapse(&self, object: &Object) -> Option<Flaw> {
        self.lapse_of_id(object.key.id, object.producer(), object.details.part)
    }

    pub fn lapse_of_id(&self, id: ObjectId, producer: MachineId, part: Option<Part>) -> Option<Flaw> {
        if !self.heeds_retractions || self.roster.undecided().is_empty() {
            return None;
        }
        let is_hidden = self.is_id_retracted(id, producer, part);
        // A lapsed retraction of what is hidden anyway, under its other id, changes no read.
        let bears = |id: &ObjectId| self.roster.is_undecided(id) && self.roster.is_retracted(id) == is_hidden;
        let undecided = ids_of(id, producer, part).find(bears)?;
        Some(if is_hidden { Flaw::LapsedRestoration(undecided) } else { Flaw::LapsedRetraction(undecided) })
    }

    /// The doubt about an object that is trusted, although an admin had chosen not to trust it.
    pub fn overridden_cutoff(&self, object: &Object) -> Option<Flaw> {
        let is_left_out =
            |batch| !is_unsent(batch) && ((self.is_past_a_cutoff)(batch) || self.is_suspect_batch(batch));
        let is_doubted = self.roster.overridden_cutoffs(object.producer()).next().is_some()
            && object.batches.iter().any(|batch| (self.is_past_a_cutoff)(batch))
            && object.batches.iter().all(is_left_out)
            && !self.is_suspect(object);
        is_doubted.then_some(Flaw::PastCutoff)
    }

    /// Whether any object of the same producer could be hidden, or have been.
    pub fn may_hide_beside(&self, object: &Object) -> bool {
        self.roster.standing(object.producer()) != Standing::Member
            || self.roster.retracted().next().is_some()
            || !self.roster.undecided().is_empty()
    }

    pub fn is_suspect(&self, object: &Object) -> bool {
        self.are_all_suspect(object.producer(), object.batches.iter())
            || self.has_suspect_base(object.producer(), &object.bases)
    }

    /// One trusted batch clears an object, whatever its twins are.
    pub fn are_all_suspect<'b>(
        &self,
        producer: MachineId,
        mut batches: impl Iterator<Item = &'b BatchRef>,
    ) -> bool {
        self.roster.standing(producer) != Standing::Member
            && batches.all(|batch| !is_unsent(batch) && self.is_suspect_batch(batch))
    }

    pub fn is_suspect_batch(&self, batch: &BatchRef) -> bool {
        let suspect = match self.last.get() {
            Some((last, suspect)) if last == *batch => suspect,
            _ => (self.judge)(batch),
        };
        self.last.set(Some((*batch, suspect)));
        suspect
    }
}

/// Every id by which a record can name an object, its file's first.
fn ids_of(id: ObjectId, producer: MachineId, part: Option<Part>) -> impl Iterator<Item = ObjectId> {
    let file = part.map(|part| ObjectId::of_file(producer, part.file));
    file.into_iter().chain([id, id.as_listed_by(producer)])
}
