//! What the archives have said of each write since they signed for it. Positions are those of the logs.

use std::collections::BTreeMap;
use std::ops::Range;

use blindmesh_seal::LOSS_LOG;
use minicbor::{Decode, Encode};
use rangemap::{RangeMap, RangeSet};

use crate::losses::{set_of, without};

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

/// Only three archives' signatures, or a write-off, change these.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Fates(RangeMap<u64, Fate>);

/// What the record has beside the fates. An earlier release passes over it.
#[derive(Clone, Default, PartialEq, Eq, Encode, Decode)]
#[rustfmt::skip]
pub(super) struct Findings {
    /// No batch has these, or a release that kept no more than its latest proofs has forgotten them.
    #[cbor(n(0), with = "positions")] pub skipped: RangeSet<u64>,
    /// The last archive that answered had none in reach that holds these. That proves nothing, but is reason enough to keep any copy.
    #[cbor(n(1), with = "positions")] pub missing: RangeSet<u64>,
    /// These would be lost, but that some archives are unheard.
    #[n(2)] pub unfound: Fates,
    /// The starts of those archives' ids.
    #[n(3)] pub unheard: Vec<u32>,
    /// The start of the id of the batch that ends at each of some lost or unfound positions. Another card may have used those too.
    #[n(4)] pub tips: BTreeMap<u64, u32>,
    /// How often something has been found again. A proof from before the last time is out of date.
    #[n(5)] pub epoch: u64,
    /// The archives are to sign afresh that they have these. Until they do, our copies are kept.
    #[cbor(n(6), with = "positions")] pub to_check: RangeSet<u64>,
    /// Lost or unfound positions at which the archives have another card's batches. These are back only when their stretch's tip is.
    #[cbor(n(7), with = "positions")] pub supplanted: RangeSet<u64>,
    /// The lost or unfound positions of which each archive has stored our copies, with no keys. It goes by the start of its id.
    #[cbor(n(8), default)] pub sealed: BTreeMap<u32, Vec<Range<u64>>>,
}

impl Fates {
    /// The positions whose fate this picks.
    pub fn positions(&self, is_picked: impl Fn(Fate) -> bool) -> RangeSet<u64> {
        self.0.iter().filter(|&(_, &fate)| is_picked(fate)).map(|(positions, _)| positions.clone()).collect()
    }

    pub fn all(&self) -> RangeSet<u64> {
        self.positions(|_| true)
    }

    pub fn announced(&self) -> RangeSet<u64> {
        self.positions(|fate| fate == Fate::Announced)
    }

    pub fn lost(&self) -> RangeSet<u64> {
        self.positions(|fate| fate != Fate::Announced)
    }

    /// An announcement does not bring back what is lost.
    pub(super) fn on_announced(&mut self, positions: Range<u64>) {
        let gaps = set_of(self.0.gaps(&(positions.start..positions.end.max(positions.start))));
        self.set(&gaps, Fate::Announced);
    }

    pub(super) fn on_lost(&mut self, positions: Range<u64>, is_announced: bool) {
        let news = without(set_of(Some(positions)), &self.positions(|fate| fate == Fate::WrittenOff));
        self.set(&news, if is_announced { Fate::Lost } else { Fate::Traceless });
    }

    /// Gives the positions before the last of these the fate of that, unless it is to have been announced.
    pub(super) fn extend_back(&mut self, positions: Range<u64>) {
        if let Some(&fate) = self.0.get(&(positions.end - 1)).filter(|&&it| it != Fate::Announced) {
            self.set(&without(set_of(Some(positions)), &self.lost()), fate);
        }
    }

    pub(super) fn write_off(&mut self, positions: &RangeSet<u64>) {
        self.set(positions, Fate::WrittenOff);
    }

    pub(super) fn forget(&mut self, positions: &RangeSet<u64>) {
        positions.iter().for_each(|it| self.0.remove(it.clone()));
    }

    fn set(&mut self, positions: &RangeSet<u64>, fate: Fate) {
        let of_objects =
            positions.iter().map(|it| it.start..it.end.min(LOSS_LOG)).filter(|it| !it.is_empty());
        self.0.extend(of_objects.map(|it| (it, fate)));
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

mod positions {
    use minicbor::{Decoder, Encoder};

    use super::{Decode, Encode, Range, RangeSet, set_of};

    pub fn encode<C, W: minicbor::encode::Write>(
        positions: &RangeSet<u64>,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        Vec::from_iter(positions.iter()).encode(encoder, context)
    }

    pub fn decode<C>(
        decoder: &mut Decoder,
        context: &mut C,
    ) -> Result<RangeSet<u64>, minicbor::decode::Error> {
        Vec::<Range<u64>>::decode(decoder, context).map(set_of)
    }
}
