//! The entropy coder: range asymmetric numeral systems, with a state of 64 bits and words of 32.
//!
//! It is a stack, so the encoder keeps what it is given, and pushes it all at the end, last first.

use super::odds::{Odds, TOTAL_BITS};
use crate::{Result, require};

const WORD_BITS: u32 = 32;
/// Plain bits go through the state this many at a time, lowest first.
const PIECE_BITS: u32 = 24;

pub(super) struct Encoder {
    shares: Vec<Share>,
}

/// The numbers `start..start + len`, of those that have `bits` bits.
struct Share {
    start: u32,
    len: u16,
    bits: u8,
}

impl Encoder {
    pub fn with_capacity(shares: usize) -> Self {
        Self { shares: Vec::with_capacity(shares) }
    }

    #[inline(always)]
    pub fn put_symbol(&mut self, odds: &mut Odds, symbol: usize) {
        self.put_by(odds, symbol);
        odds.learn(symbol);
    }

    /// The same, by odds that do not learn.
    #[inline(always)]
    pub fn put_by(&mut self, odds: &Odds, symbol: usize) {
        let (start, len) = odds.share(symbol);
        self.shares.push(Share { start, len: len as u16, bits: TOTAL_BITS as u8 });
    }

    /// Puts the lowest `count` bits of `value`.
    #[inline]
    pub fn put_bits(&mut self, count: u32, value: u64) {
        for shift in (0..count).step_by(PIECE_BITS as usize) {
            let bits = PIECE_BITS.min(count - shift);
            self.shares.push(Share {
                start: low_bits(value >> shift, bits) as u32,
                len: 1,
                bits: bits as u8,
            });
        }
    }

    /// Puts `value` in two's complement.
    pub fn put_signed(&mut self, count: u8, value: i64) {
        self.put_bits(count.into(), value as u64);
    }

    pub fn finish(self) -> Vec<u8> {
        let (mut words, mut state) = (Vec::new(), 0u64);
        for Share { start, len, bits } in self.shares.into_iter().rev() {
            let len = u64::from(len);
            if state >> (64 - bits) >= len {
                words.push(state as u32);
                state >>= WORD_BITS;
            }
            state = ((state / len) << bits) + state % len + u64::from(start);
        }
        while state > 0 {
            words.push(state as u32);
            state >>= WORD_BITS;
        }
        words.into_iter().rev().flat_map(u32::to_le_bytes).collect()
    }
}

pub(super) struct Decoder<'a> {
    state: u64,
    words: &'a [[u8; 4]],
}

impl<'a> Decoder<'a> {
    pub fn new(stream: &'a [u8]) -> Result<Self> {
        let (words, rest) = stream.as_chunks();
        require(rest.is_empty())?;
        let mut decoder = Self { state: 0, words };
        decoder.refill();
        decoder.refill();
        Ok(decoder)
    }

    #[inline(always)]
    pub fn take_symbol(&mut self, odds: &mut Odds) -> usize {
        let symbol = self.take_by(odds);
        odds.learn(symbol);
        symbol
    }

    /// The same, by odds that do not learn.
    #[inline(always)]
    pub fn take_by(&mut self, odds: &Odds) -> usize {
        let slot = low_bits(self.state, TOTAL_BITS) as u32;
        let symbol = odds.symbol_at(slot);
        let (start, len) = odds.share(symbol);
        self.state = u64::from(len) * (self.state >> TOTAL_BITS) + u64::from(slot - start);
        self.refill();
        symbol
    }

    #[inline]
    pub fn take_bits(&mut self, count: u32) -> u64 {
        let (mut value, mut shift) = (0, 0);
        while count - shift > PIECE_BITS {
            value |= self.take_piece(PIECE_BITS) << shift;
            shift += PIECE_BITS;
        }
        value | self.take_piece(count - shift) << shift
    }

    #[inline]
    pub fn take_signed(&mut self, count: u8) -> i64 {
        if count == 0 { 0 } else { (self.take_bits(count.into()) as i64) << (64 - count) >> (64 - count) }
    }

    #[inline]
    fn take_piece(&mut self, bits: u32) -> u64 {
        let piece = low_bits(self.state, bits);
        self.state >>= bits;
        self.refill();
        piece
    }

    #[inline]
    fn refill(&mut self) {
        if let Some(word) = self.words.first() {
            // Without a branch, which no processor could predict.
            let is_low = self.state >> WORD_BITS == 0;
            let refilled = self.state << WORD_BITS | u64::from(u32::from_le_bytes(*word));
            self.state = std::hint::select_unpredictable(is_low, refilled, self.state);
            self.words = &self.words[usize::from(is_low)..];
        }
    }
}

fn low_bits(value: u64, count: u32) -> u64 {
    value & ((1 << count) - 1)
}
