//! How a few bytes of a record stand for a number. Every kind gives each pattern of bits a number of its own.

/// What a field's bits mean.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// Nothing that can be predicted. They are stored as they are.
    Noise,
    Integer,
    /// A sign and then a magnitude, which puts floats in their order.
    Float,
    /// Campbell's FP2: a sign, two bits that count the decimal places, and 13 of digits.
    Decimal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Field {
    pub kind: Kind,
    /// From 1 to 4.
    pub bytes: usize,
    pub is_big_endian: bool,
}

impl Field {
    pub const CODES: u8 = 32;

    pub fn from_code(code: u8) -> Self {
        let kind = [Kind::Noise, Kind::Integer, Kind::Float, Kind::Decimal][usize::from(code >> 3 & 3)];
        Self { kind, bytes: usize::from(code & 3) + 1, is_big_endian: code & 4 != 0 }
    }

    pub fn code(self) -> u8 {
        (self.kind as u8) << 3 | u8::from(self.is_big_endian) << 2 | (self.bytes as u8 - 1)
    }

    /// The number at the front of these bytes.
    #[inline]
    pub fn read(self, bytes: &[u8]) -> i64 {
        let (bytes, push) = (bytes[..self.bytes].iter(), |bits: i64, &byte: &u8| bits << 8 | i64::from(byte));
        let bits = if self.is_big_endian { bytes.fold(0, push) } else { bytes.rfold(0, push) };
        let unused = 64 - 8 * self.bytes;
        self.reorder(bits) << unused >> unused
    }

    /// Only the number's low bits count.
    #[inline]
    pub fn write(self, number: i64, out: &mut Vec<u8>) {
        let bits = self.reorder(number);
        if self.is_big_endian {
            out.extend_from_slice(&bits.to_be_bytes()[8 - self.bytes..]);
        } else {
            out.extend_from_slice(&bits.to_le_bytes()[..self.bytes]);
        }
    }

    /// Turns its bits into two's complement, or back.
    #[inline]
    fn reorder(self, bits: i64) -> i64 {
        let sign = 1 << (8 * self.bytes - 1);
        let if_negative = if bits & sign == 0 { 0 } else { sign - 1 };
        match self.kind {
            Kind::Noise | Kind::Integer => bits,
            Kind::Float => bits ^ if_negative,
            Kind::Decimal => bits ^ if_negative ^ (sign >> 1) ^ (sign >> 2),
        }
    }
}
