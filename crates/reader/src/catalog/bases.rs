//! What a delta rests on.
//!
//! Its label names its base, and has a hash of what that one's label says of the next. So the whole chain follows from the
//! first label, and nobody can change it by listing one of those ids again under another.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use blindmesh_pack::delta::MAX_BASES;
use blindmesh_seal::{Base, BatchRef, MachineId};
use rusqlite::{Connection, OptionalExtension, params};

use super::Snapshot;
use crate::fetch::object::Located;
use crate::{Error, Result};

/// Neighbouring versions share nearly all their bases, so a query keeps this many.
const REMEMBERED: usize = 4096;

/// One of the objects that a delta rests on.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Support {
    pub base: Base,
    /// The batches of the delta's producer that hold it. There are none if it has not arrived.
    pub places: Vec<(BatchRef, u32)>,
    /// What it rests on in turn, if its label has been opened.
    next: Option<Base>,
}

/// All that an object rests on, the nearest first. An object that is no delta has none.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Bases(Vec<Arc<Support>>);

#[derive(Default)]
pub(super) struct Remembered(RefCell<HashMap<(MachineId, Base), Arc<Support>>>);

impl Bases {
    pub fn iter(&self) -> impl Iterator<Item = &Support> {
        self.0.iter().map(|it| &**it)
    }

    /// The first that this catalog lacks, without which the delta cannot be read.
    pub fn missing(&self) -> Option<Base> {
        let unended = self.iter().last().filter(|it| it.base.rests_on.is_some());
        self.iter().find(|it| it.places.is_empty()).or(unended).map(|it| it.base)
    }
}

impl Support {
    pub fn located(&self) -> Located {
        Located { id: self.base.id, time_ns: 0, places: self.places.clone() }
    }

    pub fn batches(&self) -> impl Iterator<Item = &BatchRef> {
        self.places.iter().map(|(batch, _)| batch)
    }
}

pub(super) fn note(db: &Connection, base: Option<Base>) -> Result<()> {
    let Some(base) = base else { return Ok(()) };
    let encoded = minicbor::to_vec(base).expect("a Vec takes any write");
    db.prepare_cached("INSERT OR IGNORE INTO bases VALUES (?, ?)")?.execute(params![base.hash(), encoded])?;
    Ok(())
}

impl Snapshot<'_> {
    /// All that a delta of this producer rests on, given what its label says.
    pub fn bases(&self, producer: MachineId, first: Option<Base>) -> Result<Bases> {
        let (mut bases, mut next) = (Vec::new(), first);
        while let Some(base) = next.filter(|_| bases.len() < MAX_BASES) {
            let support = self.support(producer, base)?;
            next = support.next;
            bases.push(support);
        }
        Ok(Bases(bases))
    }

    fn support(&self, producer: MachineId, base: Base) -> Result<Arc<Support>> {
        if let Some(support) = self.supports.0.borrow().get(&(producer, base)) {
            return Ok(support.clone());
        }
        let mut places = self.places(&base.id)?;
        places.retain(|(batch, _)| batch.producer == producer);
        places.sort_by_key(|(batch, index)| batch.first.saturating_add((*index).into()) != base.position);
        let next = base.rests_on.map(|hash| self.base_with(hash)).transpose()?.flatten();
        let (support, mut remembered) =
            (Arc::new(Support { base, places, next }), self.supports.0.borrow_mut());
        if remembered.len() == REMEMBERED {
            remembered.clear();
        }
        remembered.insert((producer, base), support.clone());
        Ok(support)
    }

    fn base_with(&self, hash: [u8; 16]) -> Result<Option<Base>> {
        let mut select = self.db.prepare_cached("SELECT base FROM bases WHERE hash = ?")?;
        let Some(bytes) = select.query_row([hash], |row| row.get::<_, Vec<u8>>(0)).optional()? else {
            return Ok(None);
        };
        let base = minicbor::decode(&bytes).ok().filter(|it: &Base| it.hash() == hash);
        base.map(Some).ok_or(Error::CatalogDamaged)
    }
}
