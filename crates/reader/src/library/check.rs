//! Checking a manifest against the batches that it stands for. That is the only way to find what a librarian has left out.

use blindmesh_seal::MachineId;

use super::clocks::NewLeaves;
use super::manifest::unplaced_among;
use super::texts::Texts;
use super::times::survey;
use super::{Leaf, Pointer, Root};
use crate::excerpt::{NoShortcut, Source, Tried, take_first};

const STEP_POSITIONS: u64 = 4096;

pub(crate) struct Check<'a> {
    pub source: &'a dyn Source,
    pub producer: MachineId,
    pub root: &'a Root,
}

impl Check<'_> {
    /// Checks the leaf that has a position which `dice` chooses, and each sheet above it.
    pub async fn one_leaf(&self, dice: u64) -> Tried<()> {
        let Some(mut skipped) = dice.checked_rem(self.root.positions()) else { return Ok(()) };
        let mut pointers = Vec::from_iter(self.root.pointers().cloned());
        while let Some(pointer) = pointers.pop() {
            match skipped.checked_sub(pointer.run.end - pointer.run.start) {
                Some(rest) => skipped = rest,
                None if pointer.height > 0 => pointers = pointer.children(self.source).await?,
                None => return self.leaf(&pointer, None).await.map(drop),
            }
        }
        Ok(())
    }

    /// Checks all that is not the same in `checked`, which is an earlier root that has passed.
    pub async fn all_beyond(&self, checked: Option<&Root>) -> Tried<()> {
        let checked = checked.filter(|it| {
            it.searched == self.root.searched
                && it.parser == self.root.parser
                && it.found.is_subset(&self.root.found)
        });
        let checked = checked.filter(|it| match (&it.crossed, &self.root.crossed) {
            (Some(then), Some(now)) => then.is_subset(now),
            (_, now) => now.is_none(),
        });
        let mut new = NewLeaves::default();
        let mut passed = Vec::from_iter(checked.into_iter().flat_map(Root::pointers).cloned());
        let mut pointers = Vec::from_iter(self.root.pointers().cloned());
        while let Some(pointer) = pointers.pop() {
            // A tree that has grown has other sheets down its last side, above the same leaves.
            let is_above =
                |it: &Pointer| it.height > pointer.height && it.run.positions().contains(&pointer.run.start);
            while let Some(index) = passed.iter().position(is_above) {
                let children = passed.swap_remove(index).children(self.source).await?;
                passed.extend(children);
            }
            if passed.contains(&pointer) {
                continue;
            }
            if pointer.height > 0 {
                pointers.extend(pointer.children(self.source).await?);
                continue;
            }
            let is_its_start = |it: &&Pointer| {
                (it.height, it.run.start, it.run.base) == (0, pointer.run.start, pointer.run.base)
                    && it.run.end < pointer.run.end
            };
            new.add(&match self.leaf(&pointer, passed.iter().find(is_its_start)).await {
                // That was the start of the other side of a fork.
                Err(NoShortcut::Unproved(_)) => self.leaf(&pointer, None).await?,
                outcome => outcome?,
            });
        }
        let Some(noted) = &self.root.crossed else { return Ok(()) };
        if new.crossings(self.source, self.producer, self.root).await?.is_subset(noted) {
            Ok(())
        } else {
            Err(NoShortcut::FalseSheet("it does not say where the station's clock went back"))
        }
    }

    /// Makes the leaf again from its batches, or from those that follow a shorter one which has passed.
    async fn leaf(&self, pointer: &Pointer, shorter: Option<&Pointer>) -> Tried<Leaf> {
        let Self { source, producer, root } = *self;
        let (theirs, mut honest, mut rest) =
            (pointer.leaf(source, producer).await?, Leaf::default(), pointer.run);
        if let Some(shorter) = shorter {
            honest = shorter.leaf(source, producer).await?;
            honest.reaches.retain(|_| root.knows_row_times());
            (rest.start, rest.base) = (shorter.run.end, Some(shorter.run.tip));
        }
        while rest.start < rest.end {
            let batches = source.open(take_first(source, producer, &mut rest, STEP_POSITIONS).await?).await?;
            if !unplaced_among(source.roster(), &batches).iter().all(|it| root.found.contains(it)) {
                return Err(NoShortcut::FalseSheet("it does not say where a retracted object is"));
            }
            if root.knows_row_times() {
                survey(source, &Texts::of(source, &batches).await, &batches, &mut honest.reaches).await;
            }
            honest.extend(batches);
        }
        if theirs.says_all_of(&honest) {
            Ok(honest)
        } else {
            Err(NoShortcut::FalseSheet("it does not match the station's batches"))
        }
    }
}
