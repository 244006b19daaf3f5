//! Keeping what a pinned delta rests on, which may have another name.

use std::collections::BTreeMap;

use blindmesh_seal::{Base, Batch, MachineId};

use super::Pins;
use crate::Result;
use crate::layout::Lookup;
use crate::ranges::Ciphertext;

/// A pinned delta.
#[derive(Clone)]
pub(super) struct Resting {
    /// The number by which its batch is owed.
    pub number: i64,
    pub name: String,
    pub producer: MachineId,
    pub base: Base,
}

/// An object that some deltas of one name rest on.
pub(super) struct Needed {
    pub name: String,
    pub batch: Batch,
    pub ciphertext: Ciphertext,
    /// Those of the deltas' batches.
    pub numbers: Vec<i64>,
}

impl Pins {
    /// Also gives the numbers of the batches that stay owed, since a base is not listed yet.
    pub(super) async fn bases_of(&self, deltas: Vec<Resting>) -> Result<(Vec<Needed>, Vec<i64>)> {
        if deltas.is_empty() {
            return Ok(Default::default());
        }
        self.indexer.catch_up().await?;
        let found = self.indexer.query(move |snapshot, _| {
            let (mut places, mut unlisted) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
            for delta in &deltas {
                let bases = snapshot.bases(delta.producer, Some(delta.base))?;
                unlisted.extend(bases.missing().map(|base| (delta.number, delta.producer, base.position)));
                for support in bases.iter() {
                    for &place in &support.places {
                        places.entry((delta.name.clone(), support.base.id, place)).or_default().push(delta.number);
                    }
                }
            }
            Ok((places, unlisted))
        });
        let ((places, unlisted), mut needed) = (found.await?, Vec::new());
        let mut owed = Vec::from_iter(unlisted.into_iter().map(|(number, ..)| number));
        for ((name, id, (reference, index)), numbers) in places {
            // One that has rotted here arrives anew.
            let Ok(batch) = self.store.batch(&reference) else {
                owed.extend(numbers);
                continue;
            };
            let size = batch.items().nth(index as usize).filter(|item| item.id == id).map(|item| item.size);
            if let Some(size) = size.filter(|_| !self.store.is_written_off(&reference)) {
                let ciphertext = Ciphertext { id, size, batch: reference, index };
                let numbers = if self.store.is_suspect(&reference) { Vec::new() } else { numbers };
                needed.push(Needed { name, batch, ciphertext, numbers });
            }
        }
        Ok((needed, owed))
    }
}
