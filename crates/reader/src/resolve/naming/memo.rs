//! What one query has worked out so far. Each file's neighbours lead to the places of dozens of others, and those of
//! the next file to the same ones.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::hash::Hash;
use std::sync::Arc;

use blindmesh_seal::{BatchId, Displaces};

use super::{Neighbour, Place};
use crate::Result;
use crate::catalog::{Key, Object, Span};
use crate::resolve::versions::Rank;

/// It holds for one catalog at one moment, as one [`Visibility`](crate::catalog::visibility::Visibility) shows that.
#[derive(Default)]
pub(crate) struct Memo {
    pub(super) places: Answers<Row, Place, 1024>,
    pub(super) successors: Answers<Row, Option<(Object, Displaces)>, 1024>,
    pub(super) starts: Answers<Row, Option<Object>, 1024>,
    pub(super) neighbours: Answers<(Row, bool), Vec<Neighbour>, 128>,
    pub(super) ends: Answers<(u64, String, Rank), Vec<Object>, 1024>,
    pub(super) forked_spans: Answers<String, Arc<BTreeMap<String, Vec<Span>>>, 8>,
    pub(super) namesakes: Answers<Row, Option<Object>, 1024>,
    pub(super) asides: Answers<String, Option<Object>, 1024>,
    pub(super) possible_asides: Answers<String, Vec<String>, 32>,
    pub(super) lasts_of_eras: Answers<String, Vec<Object>, 128>,
    pub(super) firsts_above: Answers<(String, Rank), Option<Object>, 1024>,
}

/// One row of the catalog.
#[derive(PartialEq, Eq, Hash)]
pub(super) struct Row(Key, BatchId);

/// All are forgotten once there are `MOST`.
pub(super) struct Answers<Q, A, const MOST: usize>(RefCell<HashMap<Q, A>>);

impl Row {
    pub fn of(object: &Object) -> Self {
        Self(object.key.clone(), object.batches[0].id)
    }
}

impl<Q, A, const MOST: usize> Default for Answers<Q, A, MOST> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<Q: Eq + Hash, A: Clone, const MOST: usize> Answers<Q, A, MOST> {
    pub fn to(&self, question: Q, find: impl FnOnce() -> Result<A>) -> Result<A> {
        if let Some(answer) = self.0.borrow().get(&question) {
            return Ok(answer.clone());
        }
        let answer = find()?;
        let mut known = self.0.borrow_mut();
        if known.len() >= MOST {
            known.clear();
        }
        known.insert(question, answer.clone());
        Ok(answer)
    }
}
