//! Which objects a read by name may see. It depends on the roster, so the catalog does not record it.

use std::cell::Cell;
use std::sync::Arc;

use blindmesh_roster::{Roster, Standing};
use blindmesh_seal::{BatchRef, ObjectId};

use crate::catalog::{Object, Snapshot};
use crate::{Host, Result};

/// What a name stands for.
pub(crate) enum Latest {
    Visible(Box<Object>),
    /// It has versions, but all are suspect or retracted.
    Hidden,
    None,
}

/// The roster's verdicts, for the length of one query.
pub(crate) struct Visibility<'a> {
    /// Asked only about batches of machines that are out.
    judge: Box<dyn Fn(&BatchRef) -> bool + 'a>,
    pub roster: Arc<Roster>,
    /// Neighbouring objects mostly share a batch.
    last: Cell<Option<(BatchRef, bool)>>,
}

impl<'a> Visibility<'a> {
    pub fn new(host: &'a dyn Host) -> Self {
        Self::judging(host.roster(), move |batch| host.is_suspect(batch))
    }

    /// For a reader that has no engine to say which batches are suspect.
    pub fn judging(roster: Arc<Roster>, is_suspect: impl Fn(&BatchRef) -> bool + 'a) -> Self {
        Self { judge: Box::new(is_suspect), roster, last: Cell::new(None) }
    }

    /// The latest version of a name that is not hidden; or, of an appended file, the last such part.
    pub fn latest(&self, snapshot: &Snapshot, name: &str) -> Result<Latest> {
        let mut latest = Latest::None;
        snapshot.versions(name, |object| {
            let is_named = object.key.is_named();
            if is_named && self.counts(&object) {
                latest =
                    if self.is_hidden(&object) { Latest::Hidden } else { Latest::Visible(object.into()) };
            }
            Ok(is_named && !matches!(latest, Latest::Visible(_)))
        })?;
        Ok(latest)
    }

    /// Whether a suspect version comes after the latest that is shown. An admin that removes a machine while
    /// it is behind makes honest objects suspect, and the name would otherwise fall back without a word.
    pub fn has_later_suspect(&self, snapshot: &Snapshot, shown: &Object) -> Result<bool> {
        let mut is_found = false;
        if self.roster.standing(shown.producer()) != Standing::Member {
            snapshot.versions(&shown.key.name, |object| {
                is_found = self.counts(&object) && self.is_suspect(&object) && !self.is_retracted(&object);
                Ok(!is_found && object.key.id != shown.key.id)
            })?;
        }
        Ok(is_found)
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
        object.twins.iter().all(|twin| {
            (self.is_suspect(object), object.era())
                < (is_out() && self.is_suspect_batch(&twin.batch), twin.era)
        })
    }

    pub fn is_hidden(&self, object: &Object) -> bool {
        self.is_retracted(object) || self.is_suspect(object)
    }

    /// Whether the object is, or the growing file that it is a part of.
    pub fn is_retracted(&self, object: &Object) -> bool {
        let part = object.details.part.filter(|_| self.roster.retracted().next().is_some());
        let file = part.map(|part| ObjectId::of_file(object.producer(), part.file));
        [object.key.id].iter().chain(&file).any(|id| self.roster.is_retracted(id))
    }

    /// Whether any object of the same producer could be hidden.
    pub fn may_hide_beside(&self, object: &Object) -> bool {
        self.roster.standing(object.producer()) != Standing::Member
            || self.roster.retracted().next().is_some()
    }

    /// One trusted batch clears an object, whatever its twins are.
    pub fn is_suspect(&self, object: &Object) -> bool {
        self.roster.standing(object.producer()) != Standing::Member
            && !object.is_unsent()
            && object.batches.iter().all(|batch| self.is_suspect_batch(batch))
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
