//! Where two disks have saved in one era, as images of a card do that are put back before they could hear of each other.
//!
//! A file then has an end for each disk. The first is listed as any file's end is, and the others are *side ends*.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use super::Files;
use crate::Result;
use crate::catalog::{Object, Span};
use crate::resolve::layout::joints_of;
use crate::resolve::versions::{Follow, Rank};

impl Files<'_> {
    /// The trusted parts of a span that no other goes on from. The first is the one that its name would read as.
    pub fn ends_in(&self, span: &Span) -> Result<Vec<Object>> {
        self.visibility.memo.ends.to((span.file, span.name.clone(), span.rank), || self.find_ends_in(span))
    }

    fn find_ends_in(&self, span: &Span) -> Result<Vec<Object>> {
        let mut ends = Vec::new();
        self.each_down_from(span, span.last + 1, |it| {
            ends.push(it);
            false
        })?;
        let Some((greatest, era)) = ends.first().cloned().zip(span.rank.era()) else { return Ok(ends) };
        let history = self.snapshot.history(greatest.producer())?;
        let Some(forked) = history.forks_in(era).filter(|it| it.start <= span.last).last() else {
            return Ok(ends);
        };
        let mut past = history.past_of(greatest.own_dots(), Follow::Own);
        let mut starts = HashSet::<_>::from_iter(joints_of(&greatest).map(|it| it.start));
        let replaced = history.replaced.iter().filter(|it| it.era == era).map(|it| it.ordinals.start).min();
        let floor_of =
            |past: &_| history.outside(past).get(&era).map(|it| it.start).into_iter().chain(replaced).min();
        let mut floor = floor_of(&past);
        self.each_down_from(span, forked.end.min(span.last + 1), |it| {
            let (joints, is_within) = (joints_of(&it), floor.is_some_and(|floor| floor <= it.ordinal()));
            let is_led_to = joints.as_ref().is_some_and(|it| starts.contains(&it.end));
            let Some(dot) = it.dot.filter(|_| it.key != greatest.key) else { return is_within };
            if !history.covers(&past, dot) || history.is_replaced(dot) {
                history.extend(&mut past, dot);
                floor = floor_of(&past);
                ends.extend((!is_led_to).then_some(it));
            }
            starts.extend(joints.map(|it| it.start));
            is_within
        })?;
        // A disk that gathers its rows sends them at the position of the first, so the greatest part may be no end.
        for _ in 1..ends.len() {
            let is_proved_later = |it: &Object| {
                ends[0].dot.is_some_and(|dot| history.covers(&history.past_of(it.dot, Follow::All), dot))
            };
            let Some(later) = ends[1..].iter().position(is_proved_later) else { break };
            ends[..later + 2].rotate_right(1);
        }
        Ok(ends)
    }

    /// Visits the trusted parts of a span that are below an ordinal, the greatest first, for as long as `visit` says.
    fn each_down_from(&self, span: &Span, ordinal: u64, mut visit: impl FnMut(Object) -> bool) -> Result<()> {
        self.snapshot.versions_below(&span.name, span.rank.top_of_span(), ordinal, |it| {
            Ok(span.covers(&it)
                && (it.key_of_file() != Some(span.file) || !self.is_trusted(&it) || visit(it)))
        })
    }

    /// Whether two disks may have saved in this object's era.
    pub fn is_in_a_forked_era(&self, object: &Object) -> Result<bool> {
        let Some(era) = object.era() else { return Ok(false) };
        Ok(self.snapshot.history(object.producer())?.forks_in(era).next().is_some())
    }

    /// If this part is a side end, the ends of its span that come before it.
    pub(super) fn ends_ahead_of(&self, part: &Object) -> Result<Vec<Object>> {
        if !self.is_in_a_forked_era(part)? {
            return Ok(Vec::new());
        }
        let spans = self.spans_beside(part.key_of_file(), part)?;
        let span = spans.iter().find(|span| span.name == part.key.name && span.covers(part));
        let mut ends = span.map_or(Ok(Vec::new()), |span| self.ends_in(span))?;
        ends.truncate(ends.iter().position(|it| it.key == part.key).unwrap_or(0));
        Ok(ends)
    }

    /// The spans of the files that two disks of one era may both have had, by their names. `name` is any of the station's.
    pub(super) fn forked_spans(&self, name: &str) -> Result<Arc<BTreeMap<String, Vec<Span>>>> {
        let station = name.split('/').next().unwrap_or_default();
        self.visibility.memo.forked_spans.to(station.to_owned(), || {
            let mut found = BTreeMap::<_, Vec<_>>::new();
            for (producer, place) in self.snapshot.producers_with_files(station)? {
                for (era, ordinals) in self.snapshot.history(producer)?.forks() {
                    for span in self.snapshot.spans_across(station, Rank::of_era(place, era), ordinals)? {
                        found.entry(span.name.clone()).or_default().push(span);
                    }
                }
            }
            Ok(Arc::new(found))
        })
    }
}
