//! Which objects a read by name may see. It depends on the roster, so the catalog does not record it.

use std::cell::Cell;
use std::sync::Arc;

use blindmesh_roster::{Roster, Standing};
use blindmesh_seal::BatchRef;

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
        Self::judging(host.roster(), move |batch| host.with_engine(|engine, _| engine.is_suspect(batch)))
    }

    /// For a reader that has no engine to say which batches are suspect.
    pub fn judging(roster: Arc<Roster>, is_suspect: impl Fn(&BatchRef) -> bool + 'a) -> Self {
        Self { judge: Box::new(is_suspect), roster, last: Cell::new(None) }
    }

    /// The latest version of a name that is not hidden; or, of an appended file, the last such part.
    pub fn latest(&self, snapshot: &Snapshot, name: &str) -> Result<Latest> {
        let mut latest = Latest::None;
        snapshot.versions(name, |object| {
            if object.key.is_named() {
                latest =
                    if self.is_hidden(&object) { Latest::Hidden } else { Latest::Visible(object.into()) };
            }
            Ok(matches!(latest, Latest::Hidden))
        })?;
        Ok(latest)
    }

    pub fn is_hidden(&self, object: &Object) -> bool {
        self.roster.is_retracted(&object.key.id) || self.is_suspect(object)
    }

    /// Whether any object of the same producer could be hidden.
    pub fn may_hide_beside(&self, object: &Object) -> bool {
        self.roster.standing(object.producer()) != Standing::Member
            || self.roster.retracted().next().is_some()
    }

    /// One trusted batch clears an object, whatever its twins are.
    pub fn is_suspect(&self, object: &Object) -> bool {
        self.roster.standing(object.producer()) != Standing::Member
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
