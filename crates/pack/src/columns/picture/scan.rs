//! What a run of tiles needs of its picture, and the bytes that say so.

use super::huffman::{Code, Tile, VALUE_BOUND};
use crate::columns::header::{Input, Output};
use crate::{Result, require};

pub(super) const MAX_COMPONENTS: usize = 4;
pub(super) const MAX_SLOTS: usize = 10;
/// No tile's neighbour is further back than this, which bounds a reader's memory.
pub(super) const MAX_DISTANCE: usize = 8191;
const MAX_INTERVAL: u64 = 1 << 20;

/// How the tiles of one scan are coded, and which are neighbours.
pub(super) struct Scan {
    pub components: Vec<Component>,
    /// Tiles go round these.
    pub slots: Vec<Slot>,
    /// How many tiles lie between restarts. Zero means that there are none.
    pub interval: u32,
}

pub(super) struct Component {
    /// What each coefficient was divided by, in zigzag order. It only helps to predict them.
    pub steps: [u8; 64],
    pub dc: Code,
    pub ac: Code,
}

#[derive(Clone, Copy)]
pub(super) struct Slot {
    pub component: usize,
    /// How many tiles back those above it and on its left are.
    pub above: usize,
    pub left: usize,
}

/// Where a scan has got to.
#[derive(Clone, Copy, Default)]
pub(super) struct Place {
    pub slot: usize,
    /// Each component's latest first coefficient.
    pub firsts: [i16; MAX_COMPONENTS],
    /// The tiles since the last restart.
    since: u32,
    /// The next restart's number.
    number: u8,
}

impl Place {
    /// Restarts if that is due, and gives the marker's number.
    #[inline]
    pub fn restart(&mut self, scan: &Scan) -> Option<u8> {
        (scan.interval > 0 && self.since == scan.interval).then(|| {
            let number = self.number;
            *self = Self { slot: self.slot, number: (number + 1) % 8, ..Self::default() };
            number
        })
    }

    #[inline]
    pub fn pass(&mut self, scan: &Scan, tile: &Tile) {
        self.firsts[scan.slots[self.slot].component] = tile.values[0];
        self.slot = if self.slot + 1 == scan.slots.len() { 0 } else { self.slot + 1 };
        self.since += u32::from(scan.interval > 0);
    }
}

impl Scan {
    pub fn put(&self, place: &Place, out: &mut Output) {
        out.put(self.components.len() as u64);
        for (Component { steps, dc, ac }, first) in self.components.iter().zip(place.firsts) {
            out.0.extend([steps, &dc.bytes[..], &ac.bytes].concat());
            out.put_signed(first.into());
        }
        out.put(self.slots.len() as u64);
        self.slots.iter().flat_map(|it| [it.component, it.above, it.left]).for_each(|it| out.put(it as u64));
        [place.slot as u32, self.interval, place.since, place.number.into()]
            .into_iter()
            .for_each(|it| out.put(it.into()));
    }

    pub fn take(input: &mut Input) -> Result<(Self, Place)> {
        let (mut scan, mut place) =
            (Self { components: Vec::new(), slots: Vec::new(), interval: 0 }, Place::default());
        for number in 0..input.take(1..=MAX_COMPONENTS as u64)? as usize {
            let mut steps = [0; 64];
            steps.copy_from_slice(input.take_bytes(64)?);
            require(!steps.contains(&0))?;
            scan.components.push(Component {
                steps,
                dc: Code::take(&mut input.0)?,
                ac: Code::take(&mut input.0)?,
            });
            place.firsts[number] = input.take_signed(VALUE_BOUND as u64)? as i16;
        }
        for _ in 0..input.take(1..=MAX_SLOTS as u64)? {
            let component = input.take(0..=scan.components.len() as u64 - 1)? as usize;
            let mut distance = || input.take(1..=MAX_DISTANCE as u64).map(|it| it as usize);
            scan.slots.push(Slot { component, above: distance()?, left: distance()? });
        }
        place.slot = input.take(0..=scan.slots.len() as u64 - 1)? as usize;
        scan.interval = input.take(0..=MAX_INTERVAL)? as u32;
        place.since = input.take(0..=scan.interval.into())? as u32;
        place.number = input.take_small(7)?;
        Ok((scan, place))
    }
}
