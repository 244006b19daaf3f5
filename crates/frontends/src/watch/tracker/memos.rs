//! Keeping the node's memos in step with the folder. A memo is what lets a file's next version be saved as a delta.

use std::collections::HashSet;

use blindmesh_node::Memos;
use blindmesh_seal::Mark;

use super::Tracker;
use crate::watch::cursors::resting::key_of;
use crate::watch::cursors::{Cursor, NameHash, Origin};
use crate::watch::matching::random;

impl Tracker {
    /// Forgets the memos of the files that have gone. Any file that rests on what is lost is saved again.
    pub(in crate::watch) fn tend(&mut self, memos: &Memos) {
        let cursors = &mut self.cursors;
        let present = cursors.iter().filter(|(_, cursor)| !cursor.is_gone);
        let names: HashSet<_> = present.filter_map(|(_, cursor)| cursor.name).collect();
        memos.forget_files(|number, name| {
            let name = NameHash::from(name);
            let is_here = match cursors.resting.get(key_of(name)) {
                Some(rest) => rest.gone.is_none(),
                None => {
                    names.contains(&name) || cursors.get(number).map_or(cursors.has(number), |it| !it.is_gone)
                }
            };
            !is_here
        });
        for number in memos.take_orphaned_files(|number| self.matcher.is_missing(number)) {
            cursors.resting.key_of(number).and_then(|key| cursors.wake(key));
            cursors.update(number, |cursor| cursor.save_again(random(&mut *self.entropy)));
        }
    }
}

impl Cursor {
    /// Unlike after a loss, readers have its parts, and know what it displaced. A new `mark` keeps them from taking those parts.
    pub(super) fn save_again(&mut self, mark: Mark) {
        self.mark = mark;
        self.set_unsent(Vec::from_iter(self.unsent()));
        (self.origin, self.is_announced, self.held) = (Origin::Lost, false, None);
    }
}
