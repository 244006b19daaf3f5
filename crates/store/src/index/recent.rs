//! What SQLite has lately said. Storing or serving one batch asks it the same few things many times over.
//!
//! A read proves that nothing lies between two rows, so this answers for keys that are absent too.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use super::sqlite::{Page, Pair};

/// About 400 bytes each.
const MAX_ROWS: usize = 4096;

/// The row that follows each key, or `None` after the last.
#[derive(Default)]
pub(super) struct Recent(BTreeMap<Vec<u8>, Option<Pair>>);

impl Recent {
    /// The first row from `from` on, if it is known which that is, or that there is none.
    pub fn first_from(&self, from: &[u8]) -> Option<Option<Pair>> {
        let (_, next) = self.0.range::<[u8], _>((Unbounded, Excluded(from))).next_back()?;
        next.as_ref().is_none_or(|(key, _)| **key >= *from).then(|| next.clone())
    }

    pub fn learn(&mut self, Page { mut before, rows, is_last }: Page) {
        if self.0.len() + rows.len() >= MAX_ROWS {
            self.0.clear();
        }
        for row in rows {
            let key = row.0.clone();
            self.0.insert(before, Some(row));
            before = key;
        }
        if is_last {
            self.0.insert(before, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn row(key: u8) -> Pair {
        (vec![key], Vec::new())
    }

    #[test]
    fn only_the_gaps_that_a_read_has_proved_are_answered_for() {
        let mut recent = Recent::default();
        recent.learn(Page { before: vec![2], rows: vec![row(4), row(6)], is_last: false });
        recent.learn(Page { before: vec![8], rows: Vec::new(), is_last: true });
        let answers = [2, 3, 4, 5, 6, 7, 8, 9].map(|key| recent.first_from(&[key]));
        let [four, six] = [4, 6].map(|key| Some(Some(row(key))));
        assert_eq!(answers, [None, four.clone(), four, six.clone(), six, None, None, Some(None)]);
    }
}
