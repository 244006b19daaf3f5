//! A map that forgets what has not been asked for lately.

use std::collections::HashMap;

/// Between one and two times so many keys are remembered.
const MOST_KEYS: usize = 1 << 16;

pub(super) struct Recent<V> {
    newer: HashMap<String, V>,
    /// These all go at once.
    older: HashMap<String, V>,
}

impl<V> Default for Recent<V> {
    fn default() -> Self {
        Self { newer: HashMap::new(), older: HashMap::new() }
    }
}

impl<V> Recent<V> {
    pub fn get_mut(&mut self, key: &str) -> Option<&mut V> {
        self.newer.get_mut(key).or_else(|| self.older.get_mut(key))
    }

    pub fn len(&self) -> usize {
        self.newer.len() + self.older.len()
    }

    /// The older come first.
    pub fn iter(&self) -> impl Iterator<Item = (&String, &V)> {
        self.older.iter().chain(&self.newer)
    }

    pub fn insert(&mut self, key: &str, value: V) -> &mut V {
        if self.newer.len() >= MOST_KEYS {
            self.older = std::mem::take(&mut self.newer);
        }
        self.newer.entry(key.to_owned()).insert_entry(value).into_mut()
    }

    pub fn get_or_insert_with(&mut self, key: &str, if_unknown: impl FnOnce() -> V) -> &mut V {
        let known = self.newer.remove(key).or_else(|| self.older.remove(key));
        self.insert(key, known.unwrap_or_else(if_unknown))
    }
}
