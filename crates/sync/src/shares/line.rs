//! Who takes the next copy. The same rule picks a producer's keepers, and those who repair a stretch.

use std::collections::BTreeMap;

use super::Archive;
use crate::limits::COPIES;

/// Archives in the order in which they take copies.
///
/// A site gets at most a third of the places, rounded up. Three places are kept for different sites, and three for seasoned
/// archives. One that would break a limit waits until no other is left.
pub(crate) struct Line<'a> {
    copies: usize,
    /// The best first.
    waiting: Vec<&'a Archive>,
    places_by_site: BTreeMap<&'a str, usize>,
    unseasoned_places: usize,
}

impl<'a> Line<'a> {
    pub fn new(copies: usize, waiting: Vec<&'a Archive>) -> Self {
        Self { copies, waiting, places_by_site: BTreeMap::new(), unseasoned_places: 0 }
    }

    /// Counts a place as taken.
    pub fn seat(&mut self, archive: &'a Archive) {
        self.waiting.retain(|other| other.id != archive.id);
        self.unseasoned_places += usize::from(!archive.is_seasoned);
        if let Some(site) = &archive.site {
            *self.places_by_site.entry(site).or_default() += 1;
        }
    }

    /// By how much an archive would break each limit, the weightier first.
    fn excess(&self, archive: &Archive) -> (bool, usize, bool) {
        let at_its_site = archive.site.as_deref().and_then(|site| self.places_by_site.get(site));
        let second_places = self.places_by_site.values().sum::<usize>() - self.places_by_site.len();
        (
            !archive.is_seasoned && self.unseasoned_places + COPIES >= self.copies,
            at_its_site.map_or(0, |places| (places + 1).saturating_sub(self.copies.div_ceil(3))),
            at_its_site.is_some() && second_places + COPIES >= self.copies,
        )
    }

    /// Seats the first fast archive, unless another would keep to the limits better.
    pub(super) fn next_fast(&mut self) -> Option<&'a Archive> {
        self.next_by(|archive| !archive.offer.is_fast)
    }

    fn next_by(&mut self, goes_last: impl Fn(&Archive) -> bool) -> Option<&'a Archive> {
        let key = |archive: &&Archive| (self.excess(archive), goes_last(archive));
        let waiting = || self.waiting.iter().copied();
        let next =
            waiting().find(|it| key(it) == Default::default()).or_else(|| waiting().min_by_key(key))?;
        self.seat(next);
        Some(next)
    }
}

impl<'a> Iterator for Line<'a> {
    type Item = &'a Archive;

    fn next(&mut self) -> Option<&'a Archive> {
        self.next_by(|_| false)
    }
}
