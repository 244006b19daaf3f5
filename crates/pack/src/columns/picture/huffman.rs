//! A JPEG's own coding of its tiles: Huffman codes, stuffed bytes and restart markers (ITU-T T.81, annexes C and F).

use super::scan::{Place, Scan};
use crate::columns::model::bit_length;
use crate::{BadPacking, Result, require};

pub(super) const MARKER: u8 = 0xff;
const FIRST_RESTART: u8 = 0xd0;
const END_OF_TILE: u8 = 0;
const SIXTEEN_ZEROS: u8 = 0xf0;
/// No coefficient is as large as this, either side of zero.
pub(super) const VALUE_BOUND: i32 = 1 << 11;
/// Codes up to this long are read by one look in a table.
const QUICK_BITS: u32 = 9;

/// The coefficients of eight by eight pixels, in zigzag order.
pub(super) struct Tile {
    /// The first is as it is, and not as a difference. Those after the last mean nothing.
    pub values: [i16; 64],
    /// The last that is written, which is zero only if the JPEG spells out zeros that it need not.
    pub last: usize,
}

impl Default for Tile {
    fn default() -> Self {
        Self { values: [0; 64], last: 0 }
    }
}

/// The bits that fill the byte before a restart marker.
#[derive(Clone, Copy)]
pub(super) struct Padding {
    pub count: u32,
    pub bits: u32,
}

pub(super) struct Code {
    /// As a JPEG has it: how many codes there are of each length, and then their symbols.
    pub bytes: Vec<u8>,
    /// Each symbol's length and bits.
    words: [(u8, u16); 256],
    /// The length and the symbol of the code that begins with these bits, if it is that short.
    quick: [(u8, u8); 1 << QUICK_BITS],
    /// The symbols of the longer codes.
    slow: Vec<u8>,
}

impl Code {
    /// Takes a code from the front of `input`. No symbol may have two words, or a tile could be written in two ways.
    pub fn take(input: &mut &[u8]) -> Result<Self> {
        let counts = *input.first_chunk::<16>().ok_or(BadPacking)?;
        let len = 16 + counts.iter().map(|&count| usize::from(count)).sum::<usize>();
        let bytes = input.split_off(..len).ok_or(BadPacking)?;
        let (words, quick) = ([(0, 0); 256], [(0, 0); 1 << QUICK_BITS]);
        let mut code = Self { bytes: bytes.to_vec(), words, quick, slow: Vec::new() };
        let (mut symbols, mut word) = (bytes[16..].iter(), 0u32);
        for (length, count) in (1..).zip(counts) {
            for &symbol in symbols.by_ref().take(count.into()) {
                require(word >> length == 0 && code.words[usize::from(symbol)].0 == 0)?;
                code.words[usize::from(symbol)] = (length as u8, word as u16);
                match QUICK_BITS.checked_sub(length) {
                    Some(free) => {
                        code.quick[(word << free) as usize..][..1 << free].fill((length as u8, symbol))
                    }
                    None => code.slow.push(symbol),
                }
                word += 1;
            }
            word <<= 1;
        }
        Ok(code)
    }

    /// The length and the symbol of the word that these sixteen bits begin with.
    #[inline]
    fn find(&self, bits: u32) -> Option<(u8, u8)> {
        let quick = self.quick[(bits >> (16 - QUICK_BITS)) as usize % self.quick.len()];
        if quick.0 > 0 {
            return Some(quick);
        }
        let word = |symbol: u8| self.words[usize::from(symbol)];
        let after = self.slow.partition_point(|&it| u32::from(word(it).1) << (16 - word(it).0) <= bits);
        let symbol = self.slow[after.checked_sub(1)?];
        let (length, word) = word(symbol);
        (bits >> (16 - length) == word.into()).then_some((length, symbol))
    }
}

/// Reads tiles, for as long as they are whole and would be written back as they are.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    bytes: &'a [u8],
    next: usize,
    /// Bits that have been fetched and not taken, at the top.
    bits: u64,
    count: u32,
    pub place: Place,
}

impl<'a> Reader<'a> {
    /// Begins after `skip` bits of the byte `at`.
    pub fn new(bytes: &'a [u8], (at, skip): (usize, u32), place: Place) -> Self {
        let mut reader = Self { bytes, next: at, bits: 0, count: 0, place };
        reader.fetch();
        reader.take(skip);
        reader
    }

    /// The byte that has the next bit, and how many of its bits are taken.
    pub fn position(&self) -> (usize, u32) {
        let back = |at: usize, _| at - if self.bytes[..at].ends_with(&[MARKER, 0]) { 2 } else { 1 };
        ((0..self.count.div_ceil(8)).fold(self.next, back), self.count.wrapping_neg() % 8)
    }

    /// Reads a tile, and the restart before it if one is due. After a failure the reader is spoilt.
    pub fn read(&mut self, scan: &Scan, tile: &mut Tile) -> Option<Option<Padding>> {
        let padding = match self.place.restart(scan) {
            Some(number) => Some(self.restart(number)?),
            None => None,
        };
        let number = scan.slots[self.place.slot].component;
        let component = &scan.components[number];
        let size = self.symbol(&component.dc)?;
        let first = i32::from(self.place.firsts[number]) + self.value(size)?;
        if first.abs() >= VALUE_BOUND {
            return None;
        }
        *tile = Tile::default();
        tile.values[0] = first as i16;
        while tile.last < 63 {
            let symbol = self.symbol(&component.ac)?;
            if symbol == END_OF_TILE {
                break;
            }
            tile.last += usize::from(symbol >> 4) + 1;
            let value = self.value(symbol % 16).filter(|&value| value != 0 || symbol == SIXTEEN_ZEROS)?;
            *tile.values.get_mut(tile.last)? = value as i16;
        }
        self.place.pass(scan, tile);
        Some(padding)
    }

    fn restart(&mut self, number: u8) -> Option<Padding> {
        self.fetch();
        let padding = Padding { count: self.count % 8, bits: self.take(self.count % 8)? };
        (self.count == 0 && self.bytes[self.next..].starts_with(&[MARKER, FIRST_RESTART + number])).then(
            || {
                self.next += 2;
                padding
            },
        )
    }

    #[inline]
    fn symbol(&mut self, code: &Code) -> Option<u8> {
        if self.count < 32 {
            self.fetch();
        }
        let (length, symbol) = code.find((self.bits >> 48) as u32)?;
        self.take(length.into()).map(|_| symbol)
    }

    #[inline]
    fn value(&mut self, size: u8) -> Option<i32> {
        if size > VALUE_BOUND.ilog2() as u8 {
            return None;
        }
        let bits = self.take(size.into())? as i32;
        Some(if (2 * bits) >> size == 0 { bits + 1 - (1 << size) } else { bits })
    }

    #[inline]
    fn take(&mut self, count: u32) -> Option<u32> {
        self.count = self.count.checked_sub(count)?;
        let taken = (self.bits >> 1 >> (63 - count)) as u32;
        self.bits <<= count;
        Some(taken)
    }

    /// Stops at a marker, and at the end.
    #[inline]
    fn fetch(&mut self) {
        while self.count <= 56 {
            let (byte, len) = match self.bytes[self.next..] {
                [MARKER, 0, ..] => (MARKER, 2),
                [] | [MARKER, ..] => return,
                [byte, ..] => (byte, 1),
            };
            self.bits |= u64::from(byte) << (56 - self.count);
            (self.next, self.count) = (self.next + len, self.count + 8);
        }
    }
}

/// Writes tiles. The bits of a byte that is not full are never written.
pub(super) struct Writer<'a> {
    pub out: &'a mut Vec<u8>,
    /// The lowest `count` are waiting.
    bits: u64,
    count: u32,
}

impl<'a> Writer<'a> {
    /// `lead` is a 1, and then the bits that the first byte begins with.
    pub fn new(out: &'a mut Vec<u8>, lead: u8) -> Self {
        Self { out, bits: lead.into(), count: lead.ilog2() }
    }

    /// How many bits would fill the present byte.
    pub fn padding_count(&self) -> u32 {
        self.count.wrapping_neg() % 8
    }

    pub fn restart(&mut self, padding: Padding, number: u8) {
        self.put(padding.count, padding.bits);
        self.out.extend([MARKER, FIRST_RESTART + number]);
    }

    pub fn write(&mut self, scan: &Scan, place: &Place, tile: &Tile) -> Result<()> {
        let number = scan.slots[place.slot].component;
        let component = &scan.components[number];
        self.value(&component.dc, 0, i32::from(tile.values[0]) - i32::from(place.firsts[number]))?;
        let mut zeros = 0;
        for &value in &tile.values[1..=tile.last] {
            if value == 0 && zeros < 15 {
                zeros += 1;
            } else {
                self.value(&component.ac, std::mem::take(&mut zeros), value.into())?;
            }
        }
        require(zeros == 0)?;
        if tile.last < 63 { self.value(&component.ac, 0, 0) } else { Ok(()) }
    }

    #[inline]
    fn value(&mut self, code: &Code, zeros: usize, value: i32) -> Result<()> {
        let size = bit_length(value.unsigned_abs().into());
        let (length, word) = code.words[(16 * zeros + size as usize) % 256];
        require(length > 0)?;
        let bits = (value - i32::from(value < 0)) as u32 & ((1 << size) - 1);
        self.put(u32::from(length) + size, u32::from(word) << size | bits);
        Ok(())
    }

    #[inline]
    fn put(&mut self, count: u32, bits: u32) {
        (self.bits, self.count) = (self.bits << count | u64::from(bits), self.count + count);
        while self.count >= 8 {
            self.count -= 8;
            let byte = (self.bits >> self.count) as u8;
            self.out.push(byte);
            if byte == MARKER {
                self.out.push(0);
            }
        }
    }
}
