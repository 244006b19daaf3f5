//! Which lives have had an object at each of a producer's last positions.
//!
//! A count of what is held at once cannot show that one object has taken the place of another. Twins are of one life, and a
//! card that is put back begins a new one. So a position has had at least as many different objects as lives.

use std::ops::Range;

use blindmesh_seal::{Life, Priority};
use rangemap::RangeMap;

use crate::Band;

/// Beyond this many, the stretches at the lowest positions of the longest log leave the memory.
const MAX_STRETCHES: usize = 256;

/// Some positions, and the life that wrote them.
pub(crate) type Stretch = (Range<u64>, Life);

/// Layer 0 has the first life that was seen at each position, layer 1 the second, and so on.
#[derive(Clone, Default)]
pub(crate) struct Lives(Vec<RangeMap<u64, Life>>);

impl Lives {
    /// Returns whether the life is new at any of the positions.
    pub fn add(&mut self, (positions, life): Stretch) -> bool {
        let (mut rest, mut is_new) = (vec![positions], false);
        for number in 0..=u8::MAX {
            rest.retain(|positions| !positions.is_empty());
            if rest.is_empty() {
                break;
            }
            self.0.resize_with(self.0.len().max(usize::from(number) + 1), RangeMap::new);
            let layer = &mut self.0[usize::from(number)];
            for positions in std::mem::take(&mut rest) {
                let of_others = layer.overlapping(&positions).filter(|(_, other)| **other != life);
                rest.extend(
                    of_others.map(|(it, _)| it.start.max(positions.start)..it.end.min(positions.end)),
                );
                for gap in Vec::from_iter(layer.gaps(&positions)) {
                    layer.insert(gap, life);
                    is_new = true;
                }
            }
        }
        is_new
    }

    /// The positions that have had a second life, a third, and so on.
    pub fn rivals(&self) -> impl Iterator<Item = Band> {
        let layers = self.0.iter().zip(0..=u8::MAX).skip(1);
        layers.flat_map(|(lives, layer)| lives.iter().map(move |(it, _)| Band::new(it.clone(), layer)))
    }

    /// All that it has, from layer 0 up.
    pub fn stretches(&self) -> impl Iterator<Item = Stretch> {
        self.0.iter().flat_map(|layer| layer.iter().map(|(positions, life)| (positions.clone(), *life)))
    }

    /// If it has too many stretches, gives up half: the lowest, and of the longest logs.
    pub fn trim(&mut self) -> Vec<Stretch> {
        let mut old = Vec::new();
        let is_due = self.len() > MAX_STRETCHES;
        while is_due && self.len() > MAX_STRETCHES / 2 {
            let all = Vec::from_iter(self.stretches().map(|(it, _)| it));
            let of = |log| all.iter().filter(move |it| Priority::at(it.start) == log);
            let longest = Priority::ALL.into_iter().max_by_key(|&log| of(log).count());
            let Some(lowest) = longest.and_then(|log| of(log).min_by_key(|it| it.end)) else { break };
            // A position goes from every layer at once, or a life could come to be in two.
            for layer in &mut self.0 {
                let within = |(it, life): (&Range<u64>, &Life)| {
                    (it.start.max(lowest.start)..it.end.min(lowest.end), *life)
                };
                old.extend(layer.overlapping(lowest).map(within));
                layer.remove(lowest.clone());
            }
        }
        old
    }

    fn len(&self) -> usize {
        self.0.iter().map(RangeMap::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_life_is_counted_once_at_a_position_and_the_lowest_are_given_up() {
        let mut lives = Lives::default();
        assert_eq!(
            [(0..4, 1), (2..6, 2), (1..3, 1), (2..6, 2)].map(|it| lives.add(it)),
            [true, true, false, false]
        );
        assert_eq!(Vec::from_iter(lives.rivals()), [Band::new(2..4, 1)]);
        (10..1000).for_each(|at| _ = lives.add((at..at + 1, at)));
        let old = lives.trim();
        assert_eq!((lives.stretches().count(), old.len()), (MAX_STRETCHES / 2, 993 - MAX_STRETCHES / 2));
        assert_eq!(old[..3], [(0..4, 1), (2..4, 2), (4..6, 2)]);
        assert!(lives.add((2..4, 2)) && lives.add((999..1000, 3)) && lives.trim().is_empty());
        assert_eq!(Vec::from_iter(lives.rivals()), [Band::new(999..1000, 1)]);
    }
}
