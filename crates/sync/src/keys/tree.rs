//! A set of note ids under a hash tree, so that two peers find what differs at a cost that follows it.
//!
//! The tree branches on the ids' hex digits. Its shape depends only on the set, never on its history.

use std::collections::{BTreeMap, BTreeSet};

use blindmesh_seal::NoteId;

use crate::wire::{Branch, Digest, Subtree};

/// A branch with no more ids than this is a leaf.
const LEAF_IDS: usize = 32;

#[derive(Default)]
pub(super) struct Tree {
    ids: BTreeSet<NoteId>,
    /// Of the branches that have not changed since they were last hashed.
    digests: BTreeMap<Subtree, Digest>,
}

impl Tree {
    pub fn contains(&self, id: &NoteId) -> bool {
        self.ids.contains(id)
    }

    /// Puts an id in the set, or takes it out.
    pub fn set(&mut self, id: NoteId, is_in: bool) {
        let changed = if is_in { self.ids.insert(id) } else { self.ids.remove(&id) };
        if changed {
            for depth in 0..=Subtree::MAX_DEPTH {
                self.digests.remove(&Subtree::above(&id, depth));
            }
        }
    }

    pub fn root(&mut self) -> Digest {
        self.digest(Subtree::ROOT)
    }

    pub fn branch(&mut self, subtree: Subtree) -> Branch {
        let ids: Vec<_> = self.ids.range(subtree.ids()).take(LEAF_IDS + 1).copied().collect();
        if ids.len() <= LEAF_IDS || subtree.children().next().is_none() {
            return Branch::Leaf(ids);
        }
        Branch::Fork(subtree.children().map(|child| self.digest(child)).collect())
    }

    /// Holds a peer's branch against ours. Adds the subtrees to look into, and the ids that we lack.
    pub fn compare(
        &mut self,
        subtree: Subtree,
        theirs: Branch,
        subtrees: &mut Vec<Subtree>,
        lacking: &mut Vec<NoteId>,
    ) {
        match theirs {
            Branch::Leaf(ids) => {
                lacking.extend(ids.into_iter().take(LEAF_IDS + 1).filter(|id| !self.contains(id)))
            }
            Branch::Fork(digests) => {
                let differing =
                    subtree.children().zip(digests).filter(|(child, theirs)| self.digest(*child) != *theirs);
                subtrees.extend(differing.map(|(child, _)| child));
            }
        }
    }

    fn digest(&mut self, subtree: Subtree) -> Digest {
        if let Some(digest) = self.digests.get(&subtree) {
            return *digest;
        }
        let branch = minicbor::to_vec(self.branch(subtree)).expect("a Vec takes any write");
        let digest = Digest::from(blake3::derive_key("blindmesh/1 note tree", &branch));
        // A peer may ask about any subtree, but only those with something under them cost memory.
        if self.ids.range(subtree.ids()).next().is_some() {
            self.digests.insert(subtree, digest);
        }
        digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u32) -> NoteId {
        NoteId::from_bytes(blake3::hash(&number.to_le_bytes()).into())
    }

    fn tree(numbers: impl Iterator<Item = u32>) -> Tree {
        let mut tree = Tree::default();
        numbers.for_each(|number| tree.set(id(number), true));
        tree
    }

    /// What `ours` lacks, and how many branches it took to find out.
    fn pull(ours: &mut Tree, theirs: &mut Tree) -> (BTreeSet<NoteId>, usize) {
        let (mut subtrees, mut lacking, mut branches) = (vec![Subtree::ROOT], Vec::new(), 0);
        while let Some(subtree) = subtrees.pop() {
            ours.compare(subtree, theirs.branch(subtree), &mut subtrees, &mut lacking);
            branches += 1;
        }
        (lacking.into_iter().collect(), branches)
    }

    #[test]
    fn a_pull_finds_exactly_what_is_lacking() {
        for (ours, theirs) in [(0..0, 0..5_000), (0..40, 30..50), (100..5_000, 0..4_000), (0..5_000, 0..3)] {
            let lacking = theirs.clone().filter(|number| !ours.contains(number)).map(id).collect();
            assert_eq!(pull(&mut tree(ours), &mut tree(theirs)).0, lacking);
        }
    }

    #[test]
    fn one_new_note_costs_one_path_through_the_tree() {
        let (lacking, branches) = pull(&mut tree(1..50_000), &mut tree(0..50_000));
        assert_eq!(lacking, [id(0)].into());
        assert!(branches <= 5, "{branches} branches");
    }

    #[test]
    fn the_root_depends_on_the_set_and_not_on_its_history() {
        let mut changed = tree(0..2_000);
        let before = changed.root();
        (40..2_000).for_each(|number| changed.set(id(number), false));
        assert_eq!(changed.root(), tree((0..40).rev()).root());
        assert_ne!(changed.root(), before);
    }
}
