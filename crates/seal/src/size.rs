//! Sizes on disk have 64 bits, and sizes in memory may have only 32.

/// A length or an offset, for use in memory.
///
/// `as usize` would make 4 GiB and one byte into one byte, and so give a wrong answer in silence. Here
/// what does not fit stays larger than any buffer, so comparisons and bounds checks mean the same on
/// every machine.
pub fn saturating_usize(size: u64) -> usize {
    usize::try_from(size).unwrap_or(usize::MAX)
}

/// A count or a length in memory, for a field or a call that takes 32 bits. What does not fit stays large.
pub fn saturating_u32(count: usize) -> u32 {
    u32::try_from(count).unwrap_or(u32::MAX)
}
