//! What has become of each write since it was announced, or was proved lost. Positions are those of the logs.

use std::ops::Range;

use blindmesh_seal::{LOSS_LOG, Priority};
use minicbor::{Decode, Encode};
use rangemap::{RangeMap, RangeSet};

use crate::losses::ProvedLoss;

/// Each hole in a log begins another announced stretch. Beyond so many, the oldest are no longer asked about.
const ANNOUNCED_PER_LOG: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
#[rustfmt::skip]
pub(crate) enum Fate {
    #[n(0)] Announced,
    /// The archives know of this loss, and tell of it themselves.
    #[n(1)] Lost,
    /// Only this machine knows that it ever existed.
    #[n(2)] Traceless,
    /// It is lost, and the operator has been told.
    #[n(3)] WrittenOff,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Fates(RangeMap<u64, Fate>);

impl Fates {
    /// The positions whose fate this picks.
    pub fn positions(&self, is_picked: impl Fn(Fate) -> bool) -> RangeSet<u64> {
        self.0.iter().filter(|&(_, &fate)| is_picked(fate)).map(|(positions, _)| positions.clone()).collect()
    }

    pub fn lost(&self) -> RangeSet<u64> {
        self.positions(|fate| fate != Fate::Announced)
    }

    /// An announcement does not bring back what is lost.
    pub(super) fn on_announced(&mut self, positions: Range<u64>) {
        self.change(positions, |fate| fate.or(Some(Fate::Announced)));
        let announced = Vec::from_iter(self.positions(|fate| fate == Fate::Announced));
        for log in announced.chunk_by(|one, next| Priority::at(one.start) == Priority::at(next.start)) {
            log.iter().rev().skip(ANNOUNCED_PER_LOG).for_each(|old| self.0.remove(old.clone()));
        }
    }

    pub(super) fn on_lost(&mut self, proof: &ProvedLoss) {
        for (positions, is_announced) in proof.stretches() {
            let lost = if is_announced { Fate::Lost } else { Fate::Traceless };
            self.change(positions, |fate| fate.filter(|&it| it == Fate::WrittenOff).or(Some(lost)));
        }
    }

    pub(super) fn on_found(&mut self, positions: Range<u64>) {
        self.change(positions, |fate| fate.and(Some(Fate::Announced)));
    }

    pub(super) fn write_off(&mut self, positions: Range<u64>) {
        self.change(positions, |_| Some(Fate::WrittenOff));
    }

    fn change(&mut self, positions: Range<u64>, change: impl Fn(Option<Fate>) -> Option<Fate>) {
        let positions = positions.start..positions.end.min(LOSS_LOG);
        if positions.is_empty() {
            return;
        }
        let known = self
            .0
            .overlapping(&positions)
            .map(|(it, &fate)| (it.start.max(positions.start)..it.end.min(positions.end), Some(fate)));
        for (part, fate) in Vec::from_iter(known.chain(self.0.gaps(&positions).map(|gap| (gap, None)))) {
            self.0.extend(change(fate).map(|fate| (part, fate)));
        }
    }
}

impl<C> Encode<C> for Fates {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut minicbor::Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        Vec::from_iter(self.0.iter()).encode(encoder, context)
    }
}

impl<'b, C> Decode<'b, C> for Fates {
    fn decode(decoder: &mut minicbor::Decoder<'b>, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        let stretches = Vec::<(Range<u64>, Fate)>::decode(decoder, context)?;
        Ok(Self(stretches.into_iter().filter(|(positions, _)| !positions.is_empty()).collect()))
    }
}
