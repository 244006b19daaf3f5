//! How many different objects a producer has at each position.
//!
//! A card that is put back saves other objects at positions that are taken, so positions alone cannot show that one side of a
//! fork is gone. Runs cannot either, since twins have runs of their own. Layer 0 has each position with an object, layer 1
//! each that has a second and different one, and so on.

use std::collections::BTreeSet;
use std::ops::Range;

use blindmesh_seal::{Life, MAX_POSITION, ObjectId};
use minicbor::{Decode, Decoder, Encode, Encoder, decode, encode};
use rangemap::RangeSet;

use crate::Run;

/// Some positions of one layer. Earlier builds read it as a range, and one of layer 0 is written as they write that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Band {
    #[n(0)]
    start: u64,
    #[n(1)]
    end: u64,
    #[n(2)]
    layer: Option<u8>,
}

impl Band {
    /// These positions of this layer.
    pub fn new(Range { start, end }: Range<u64>, layer: u8) -> Self {
        Self { start, end, layer: (layer > 0).then_some(layer) }
    }

    /// The positions that it covers.
    pub fn positions(&self) -> Range<u64> {
        self.start..self.end
    }

    /// How many other objects each of its positions has below it.
    pub fn layer(&self) -> u8 {
        self.layer.unwrap_or(0)
    }

    /// Whether it has any position, and none that no log can have.
    pub fn is_possible(&self) -> bool {
        self.start < self.end && self.end <= MAX_POSITION
    }

    /// Whether it has all of another.
    pub fn contains(&self, other: &Self) -> bool {
        self.layer() == other.layer() && self.start <= other.start && other.end <= self.end
    }
}

impl From<Range<u64>> for Band {
    fn from(positions: Range<u64>) -> Self {
        Self::new(positions, 0)
    }
}

/// The positions of each layer, of one producer.
#[derive(Clone, Debug, Default)]
pub struct Layers(Vec<RangeSet<u64>>);

impl Layers {
    /// The positions of these runs, all in layer 0.
    pub fn flat(runs: &[Run]) -> Self {
        Self(vec![runs.iter().map(Run::positions).collect()])
    }

    /// The most that these runs can have, which is if none has a twin in another.
    pub fn at_most(runs: &[Run]) -> Self {
        let mut edges = Vec::from_iter(runs.iter().flat_map(|run| [(run.start, true), (run.end, false)]));
        edges.sort_unstable();
        let (mut layers, mut starts) = (Self::default(), Vec::new());
        for (position, is_start) in edges {
            if is_start {
                starts.push(position);
            } else if let Some((start, layer)) = starts.pop().zip(u8::try_from(starts.len()).ok()) {
                layers.extend([Band::new(start..position, layer)]);
            }
        }
        layers
    }

    /// The positions of these runs, and as much of `rivals` as they can have.
    pub fn of(runs: &[Run], rivals: Option<&Self>) -> Self {
        let mut layers = Self::flat(runs);
        if let Some(rivals) = rivals.filter(|rivals| !rivals.is_empty()) {
            layers.extend(rivals.without(&rivals.without(&Self::at_most(runs))).bands());
        }
        layers
    }

    /// Makes the layers above 0 what these objects show them to be, within `positions`.
    ///
    /// Each goes with its life, so that a thief who signs one object under two capsules makes no more lives than objects.
    pub fn count_rivals(&mut self, positions: Range<u64>, objects: &BTreeSet<(u64, (Life, ObjectId))>) {
        if !positions.is_empty() {
            self.0.iter_mut().skip(1).for_each(|layer| layer.remove(positions.clone()));
        }
        let taken = Vec::from_iter(objects.iter().map(|&(at, _)| at).filter(|at| positions.contains(at)));
        for same in taken.chunk_by(u64::eq) {
            self.extend(
                same.iter().zip(0..=u8::MAX).skip(1).map(|(&at, layer)| Band::new(at..at + 1, layer)),
            );
        }
    }

    /// Whether it has no position.
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(RangeSet::is_empty)
    }

    /// All that it has, from layer 0 up.
    pub fn bands(&self) -> impl Iterator<Item = Band> {
        let layers = self.0.iter().zip(0..=u8::MAX);
        layers.flat_map(|(positions, layer)| positions.iter().map(move |it| Band::new(it.clone(), layer)))
    }

    /// The parts of a band that it does not have.
    pub fn gaps(&self, band: Band) -> Vec<Band> {
        match self.0.get(usize::from(band.layer())) {
            _ if band.positions().is_empty() => Vec::new(),
            Some(layer) => layer.gaps(&band.positions()).map(|gap| Band::new(gap, band.layer())).collect(),
            None => vec![band],
        }
    }

    /// Whether it has all of a band.
    pub fn has(&self, band: Band) -> bool {
        self.gaps(band).is_empty()
    }

    /// What it has and `others` lack.
    pub fn without(&self, others: &Self) -> Self {
        let mut rest = Self::default();
        rest.extend(self.bands().flat_map(|band| others.gaps(band)));
        rest
    }
}

impl Extend<Band> for Layers {
    fn extend<T: IntoIterator<Item = Band>>(&mut self, bands: T) {
        for band in bands.into_iter().filter(|band| !band.positions().is_empty()) {
            let layer = usize::from(band.layer());
            self.0.resize_with(self.0.len().max(layer + 1), RangeSet::new);
            self.0[layer].insert(band.positions());
        }
    }
}

impl<C> Encode<C> for Layers {
    fn encode<W: encode::Write>(
        &self,
        e: &mut Encoder<W>,
        cx: &mut C,
    ) -> Result<(), encode::Error<W::Error>> {
        Vec::from_iter(self.bands()).encode(e, cx)
    }
}

impl<'b, C> Decode<'b, C> for Layers {
    fn decode(d: &mut Decoder<'b>, cx: &mut C) -> Result<Self, decode::Error> {
        let (bands, mut layers) = (Vec::<Band>::decode(d, cx)?, Self::default());
        if !bands.iter().all(Band::is_possible) {
            return Err(decode::Error::message("a band is empty, or past the last position"));
        }
        layers.extend(bands);
        Ok(layers)
    }
}

#[cfg(test)]
mod tests {
    use blindmesh_seal::BatchId;

    use super::*;

    #[test]
    fn earlier_builds_take_a_band_for_a_range() {
        let bytes = |layer| minicbor::to_vec(Band::new(3..9, layer)).unwrap();
        assert_eq!(bytes(0), minicbor::to_vec(3..9u64).unwrap());
        assert_eq!(minicbor::decode::<Range<u64>>(&bytes(2)).unwrap(), 3..9);
    }

    #[test]
    fn runs_reach_a_layer_only_where_enough_of_them_overlap() {
        let run = |at: Range<u64>| Run {
            start: at.start,
            end: at.end,
            base: None,
            tip: BatchId::from_bytes([0; 32]),
        };
        let layers = Layers::at_most(&[0..5, 5..9, 5..7, 6..12, 20..21].map(run));
        let expected =
            [(0..12, 0), (20..21, 0), (5..9, 1), (6..7, 2)].map(|(at, layer)| Band::new(at, layer));
        assert_eq!(Vec::from_iter(layers.bands()), expected);
    }
}
