//! For how long the old ETag of a file that has grown still reads it as it was.
//!
//! A query and a client's stale cache send the same request. But a query comes soon after it has learnt the tag, reads
//! each byte once, and does not pause. Any other request fails its precondition, as it would at Amazon.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rangemap::RangeSet;
use s3s::dto::ETag;

use super::recent::Recent;

/// A tag passes for this long after it was given out, and a query may pause for this long.
const GRACE: Duration = Duration::from_secs(10);
const LONGEST_QUERY: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Leases(Mutex<State>);

#[derive(Default)]
struct State {
    by_tag: Recent<Lease>,
    /// From when to when new bytes have been read by their tags, with no long pause.
    busy: Option<Range<Instant>>,
    /// How many requests for such bytes are being answered. That time is no pause.
    replies: usize,
}

/// It lasts until the last byte of a reply has left.
pub(super) struct Replying {
    leases: Arc<Leases>,
    tag: ETag,
    bytes: Range<u64>,
    /// If it never is, a client that has timed out may ask for the same bytes again.
    pub is_whole: bool,
}

impl Drop for Replying {
    fn drop(&mut self) {
        let State { by_tag, busy, replies } = &mut *self.leases.0.lock();
        if let Some(lease) = by_tag.get_mut(self.tag.value()).filter(|_| !self.is_whole) {
            lease.read.remove(self.bytes.clone());
        }
        *replies -= 1;
        busy.iter_mut().for_each(|it| it.end = Instant::now());
    }
}

struct Lease {
    given: Instant,
    read: RangeSet<u64>,
}

impl Leases {
    /// Notes that a client is told that a file has this tag now.
    pub fn give(&self, tag: &ETag, now: Instant) {
        self.0.lock().by_tag.insert(tag.value(), Lease { given: now, read: RangeSet::new() });
    }

    /// `None` if the request may not have these bytes by an old tag. Otherwise, what its reply must keep, if anything.
    pub fn begin(self: &Arc<Self>, tag: &ETag, bytes: Range<u64>) -> Option<Option<Replying>> {
        let is_new = self.admit(tag, bytes.clone(), Instant::now())?;
        self.0.lock().replies += usize::from(is_new);
        Some(is_new.then(|| Replying { leases: self.clone(), tag: tag.clone(), bytes, is_whole: false }))
    }

    /// Notes a request for some bytes by a tag, if it may have them even by an old one. Says whether any are new.
    fn admit(&self, tag: &ETag, bytes: Range<u64>, now: Instant) -> Option<bool> {
        let State { by_tag, busy, replies } = &mut *self.0.lock();
        let lease = by_tag.get_mut(tag.value())?;
        let (age, is_new) = (now - lease.given, lease.read.gaps(&bytes).next().is_some());
        let busy_since = busy.as_ref().filter(|it| *replies > 0 || now - it.end < GRACE).map(|it| it.start);
        let goes_on = is_new && age < LONGEST_QUERY && busy_since.is_some_and(|it| it < lease.given + GRACE);
        let is_admitted = age < GRACE || goes_on;
        if is_admitted && is_new {
            lease.read.insert(bytes);
            *busy = Some(busy_since.unwrap_or(now)..now);
        }
        is_admitted.then_some(is_new)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_outlives_its_grace_only_for_new_bytes_of_a_query_that_has_not_paused() {
        let (leases, start) = (Leases::default(), Instant::now());
        let tag = |number: u64| ETag::Strong(number.to_string());
        let admit = |number, bytes, second| {
            leases.admit(&tag(number), bytes, start + Duration::from_secs(second)).is_some()
        };
        (0..200).for_each(|number| leases.give(&tag(number), start));
        assert!(admit(0, 0..9, 1) && admit(0, 0..9, 2) && !admit(200, 0..9, 2));
        for number in 1..120 {
            assert!(admit(number, 0..9, 5 * number));
            assert_eq!(admit(0, 0..9, 5 * number), number == 1, "a client that polls");
        }
        assert!(!admit(120, 0..9, 600));
        leases.give(&tag(0), start + Duration::from_secs(700));
        assert!(admit(0, 0..5, 701) && !admit(0, 5..9, 712));
    }
}
