//! The objects on one disk.

use crate::harness::Id;

/// A set of ids. It keeps eight bytes of each, which tells honest hashes apart and lets thirty
/// archives of two million objects fit in memory.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings(Vec<u64>);

impl Holdings {
    /// Whether the object is there.
    pub fn contains(&self, id: &Id) -> bool {
        self.0.binary_search(&prefix(id)).is_ok()
    }

    /// How many objects are there.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether none is.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl FromIterator<Id> for Holdings {
    fn from_iter<I: IntoIterator<Item = Id>>(ids: I) -> Self {
        let mut prefixes: Vec<_> = ids.into_iter().map(|id| prefix(&id)).collect();
        prefixes.sort_unstable();
        prefixes.dedup();
        Self(prefixes)
    }
}

fn prefix(id: &Id) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| id.0[index]))
}
