//! Which version the next one rests on, so that a read needs few objects and few bytes are sent twice.
//!
//! A *chain* is a whole object, and deltas that each rest on the one before. A new version mostly rests on the last. But
//! once the last several are of like size, it rests on the one before those, and has what is still wanted of their bytes.

/// No delta rests on more objects than this, in depth.
pub const MAX_BASES: usize = 64;

/// Versions are passed over together once they total this many times the largest. So a byte is sent again only as part
/// of something far larger.
const FAN_IN: u64 = 8;

/// How many of a chain's versions the next is to rest on, given the size of each as it was sent. With 0, it goes whole.
pub fn versions_to_rest_on(sizes: &[u64]) -> usize {
    let (mut total, mut largest) = (0u64, 1);
    let (mut due, mut nearest_to_due) = (None, (0, sizes.len()));
    for (index, &size) in sizes.iter().enumerate().rev() {
        (total, largest) = (total.saturating_add(size), largest.max(size));
        if total / largest >= FAN_IN {
            due = Some(index);
        }
        let percent = total.saturating_mul(100) / largest;
        if percent >= nearest_to_due.0 {
            nearest_to_due = (percent, index);
        }
    }
    match due {
        Some(index) => index,
        None if sizes.len() > MAX_BASES => nearest_to_due.1,
        None => sizes.len(),
    }
}
