//! A mutation that libFuzzer lacks: putting an extreme in the place of a number.
//!
//! A CBOR number changes its length with its value, so changing bytes in place seldom makes a large one.

use super::pick;

/// Numbers at which something may overflow.
pub const EXTREMES: [u64; 8] =
    [0, 1 << 16, u32::MAX as u64, 1 << 44, 1 << 62, 1 << 63, u64::MAX - 20, u64::MAX];
const CBOR_U64: u8 = 0x1b;

/// Changes a number, in CBOR or of eight bytes, unless `seed` points to none.
pub fn exaggerate(input: &[u8], seed: u32) -> Option<Vec<u8>> {
    let [form, which, low, high] = seed.to_le_bytes();
    let extreme = pick(&EXTREMES, which).wrapping_sub((form >> 7).into());
    let at = usize::from(u16::from_le_bytes([low, high])).checked_rem(input.len())?;
    match form & 64 {
        0 => Some([&input[..at], &extreme.to_le_bytes(), input.get(at + 8..)?].concat()),
        _ => (at..input.len()).find_map(|at| with_cbor_number(input, at, extreme)),
    }
}

/// Replaces the CBOR number that starts at `at`, if one can.
pub fn with_cbor_number(input: &[u8], at: usize, number: u64) -> Option<Vec<u8>> {
    let head = input.get(at).filter(|&&head| head <= CBOR_U64)?;
    let end = at + 1 + head.checked_sub(0x18).map_or(0, |log| 1 << log);
    Some([&input[..at], &[CBOR_U64], &number.to_be_bytes(), input.get(end..)?].concat())
}
