//! How likely each of sixteen symbols is, learnt from those that have come so far.

pub(super) const SYMBOLS: usize = 16;
pub(super) const TOTAL_BITS: u32 = 15;

const TOTAL: u32 = 1 << TOTAL_BITS;
/// What is left to share out, once each symbol has the one slot that keeps it possible.
const SPARE: i16 = (TOTAL - SYMBOLS as u32) as i16;
/// A new symbol counts for at least one in this many.
const MAX_SEEN: u16 = 160;

/// For each symbol, the starts that would make it as good as certain.
const CERTAIN: [[i16; SYMBOLS]; SYMBOLS] = {
    let (mut table, mut at) = ([[0; SYMBOLS]; SYMBOLS], 0);
    while at < SYMBOLS * SYMBOLS {
        let (symbol, other) = (at / SYMBOLS, at % SYMBOLS);
        table[symbol][other] = other as i16 + if other > symbol { SPARE } else { 0 };
        at += 1;
    }
    table
};

/// The loops are over all sixteen, with no branch, so that each compiles to a few vector instructions.
#[derive(Clone, Copy)]
pub(super) struct Odds {
    /// Each symbol's first slot.
    starts: [i16; SYMBOLS],
    seen: u16,
}

impl Odds {
    /// Odds in proportion to `weights`, held as firmly as if `seen` symbols had shown them.
    pub fn new(weights: [u32; SYMBOLS], seen: u16) -> Self {
        let (sum, mut below) = (weights.iter().sum::<u32>(), 0);
        let starts = std::array::from_fn(|symbol| {
            let start = (below * SPARE as u32 / sum) as i16 + symbol as i16;
            below += weights[symbol];
            start
        });
        Self { starts, seen }
    }

    /// A symbol's first slot, and how many it has.
    #[inline(always)]
    pub fn share(&self, symbol: usize) -> (u32, u32) {
        let start = self.starts[symbol % SYMBOLS] as u32;
        // After the last symbol comes the first, whose start is zero.
        (start, (self.starts[(symbol + 1) % SYMBOLS] as u32).wrapping_sub(start) % TOTAL)
    }

    #[inline(always)]
    pub fn symbol_at(&self, slot: u32) -> usize {
        self.starts.iter().map(|&start| u16::from(start <= slot as i16)).sum::<u16>() as usize - 1
    }

    #[inline(always)]
    pub fn learn(&mut self, symbol: usize) {
        self.seen = MAX_SEEN.min(self.seen + 1);
        let rate = (u16::MAX / self.seen) as i16;
        for (start, certain) in self.starts.iter_mut().zip(CERTAIN[symbol % SYMBOLS]) {
            *start += ((i32::from(certain - *start) * i32::from(rate)) >> 16) as i16;
        }
    }
}
