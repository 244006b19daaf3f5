//! Which of two objects is the later, and what came just before or after one under its name.

use std::collections::BTreeSet;

use super::Files;
use super::memo::Row;
use crate::Result;
use crate::catalog::{Key, Object, Span};
use crate::resolve::versions::{Follow, History, Rank};

impl Files<'_> {
    /// Whether its label may be believed. A retraction hides bytes, and takes back nothing that a label says.
    pub fn is_trusted(&self, object: &Object) -> bool {
        object.key.is_named() && self.visibility.counts(object) && !self.visibility.is_suspect(object)
    }

    /// Whether one object is proved to be later than another, or else ranks above it and is not proved to be earlier.
    pub fn is_later(&self, one: &Object, other: &Object) -> Result<bool> {
        Ok(is_later(one, other, &*self.snapshot.history(one.producer())?))
    }

    /// Whether the disk that saved `later` had saved `earlier` itself, so that its gateway knew of it.
    pub fn is_on_disk_of(&self, earlier: &Object, later: &Object) -> Result<bool> {
        Ok(earlier.producer() == later.producer() && self.on_disk_of(later)?(earlier))
    }

    /// The same, for many earlier objects of its machine.
    pub fn on_disk_of(&self, later: &Object) -> Result<impl Fn(&Object) -> bool + use<>> {
        let history = self.snapshot.history(later.producer())?;
        let past = history.past_of(later.own_dots(), Follow::Own);
        // The first release left no proof, and what is unsent is of this very disk.
        Ok(move |earlier: &Object| earlier.dot.is_none_or(|dot| history.covers(&past, dot)))
    }

    /// The last trusted part of a span.
    pub fn last_in(&self, span: &Span) -> Result<Option<Object>> {
        Ok(self.ends_in(span)?.into_iter().next())
    }

    /// The first.
    pub fn first_in(&self, span: &Span) -> Result<Option<Object>> {
        let mut found = None;
        self.each_in(span, |it| {
            found = Some(it).filter(|it| it.key_of_file() == Some(span.file));
            Ok(found.is_none())
        })?;
        Ok(found)
    }

    /// The first trusted object of a name that ranks above this.
    pub fn first_above(&self, name: &str, rank: Rank) -> Result<Option<Object>> {
        self.visibility.memo.firsts_above.to((name.to_owned(), rank), || self.find_first_above(name, rank))
    }

    fn find_first_above(&self, name: &str, rank: Rank) -> Result<Option<Object>> {
        let mut found = None;
        self.snapshot.scan(&Key { rank, ordinal: i64::MAX, ..Key::before(name) }, |it| {
            let is_named = it.key.name == name;
            found = Some(it).filter(|it| is_named && self.is_trusted(it));
            Ok(is_named && found.is_none())
        })?;
        Ok(found)
    }

    /// Visits the trusted objects of a name from the start of a span to its end, for as long as `visit` says.
    pub fn each_in(&self, span: &Span, mut visit: impl FnMut(Object) -> Result<bool>) -> Result<()> {
        let from = Key { rank: span.rank, ordinal: span.first.cast_signed(), ..Key::before(&span.name) };
        self.snapshot.scan(&from, |it| {
            if it.key.name != span.name || !span.covers(&it) {
                return Ok(false);
            }
            if self.is_trusted(&it) { visit(it) } else { Ok(true) }
        })
    }

    /// The last trusted object of a name in each era, the greatest first.
    pub fn last_of_each_era(&self, name: &str) -> Result<Vec<Object>> {
        self.visibility.memo.lasts_of_eras.to(name.to_owned(), || self.find_last_of_each_era(name))
    }

    fn find_last_of_each_era(&self, name: &str) -> Result<Vec<Object>> {
        let (mut below, mut lasts) = (Rank::GREATEST, Vec::new());
        loop {
            let mut found = None;
            self.snapshot.versions_below(name, below, 0, |it| {
                found = Some(it).filter(|it| self.is_trusted(it));
                Ok(found.is_none())
            })?;
            let Some(last) = found else { return Ok(lasts) };
            // All that a gateway's first release saved counts as one era.
            let rank = last.key.rank;
            below = if last.era().is_some() { rank } else { Rank { major: i64::MIN, ..rank } };
            lasts.push(last);
        }
    }

    /// The first trusted object of this one's name that is later than it, among those that are wanted.
    pub fn after(&self, start: &Object, is_wanted: impl Fn(&Object) -> bool) -> Result<Option<Object>> {
        if self.snapshot.is_known_to_be_alone(&start.key) {
            return Ok(None);
        }
        let history = self.snapshot.history(start.producer())?;
        let is_next = |it: &Object| self.is_trusted(it) && is_wanted(it) && is_later(it, start, &history);
        let (name, mut found) = (&start.key.name, None::<Object>);
        self.snapshot.scan(&start.key, |it| {
            let is_named = it.key.name == *name;
            found = Some(it).filter(|it| is_named && is_next(it));
            Ok(is_named && found.is_none())
        })?;
        // A disk may sign the rest of a backlog in a greater era than its newest objects.
        let mut rank = start.key.rank;
        while let Some(first) = self.first_above(name, rank)?.filter(|_| rank.era().is_some()) {
            rank = first.key.rank;
            if is_next(&first) && found.as_ref().is_some_and(|known| is_later(known, &first, &history)) {
                found = Some(first);
            }
        }
        self.snapshot.versions_below(name, start.key.rank, 0, |it| {
            if !self.is_trusted(&it) {
                return Ok(true);
            }
            let goes_on = is_later(&it, start, &history);
            if goes_on && is_wanted(&it) && found.as_ref().is_none_or(|known| is_later(known, &it, &history))
            {
                found = Some(it);
            }
            Ok(goes_on)
        })?;
        Ok(found)
    }

    /// The earliest part of this part's file.
    pub fn start_of(&self, part: &Object) -> Result<Option<Object>> {
        self.visibility.memo.starts.to(Row::of(part), || self.find_start_of(part))
    }

    fn find_start_of(&self, part: &Object) -> Result<Option<Object>> {
        let history = self.snapshot.history(part.producer())?;
        let mut start = None::<Object>;
        self.snapshot.parts_beside(part, 0..=0, |first| {
            if self.is_trusted(&first) && start.as_ref().is_none_or(|it| is_later(it, &first, &history)) {
                start = Some(first);
            }
        })?;
        Ok(start)
    }

    /// The last version of this object's name that is earlier than it, among those that are wanted.
    ///
    /// Ranks alone cannot say, since a disk may sign the rest of a backlog in a greater era than its newest objects.
    pub fn before(&self, start: &Object, is_wanted: impl Fn(&Object) -> bool) -> Result<Option<Object>> {
        let history = self.snapshot.history(start.producer())?;
        let is_other = |it: &Object| self.is_trusted(it) && is_wanted(it);
        let (name, mut found) = (&start.key.name, None);
        self.snapshot.versions_below(name, start.key.rank, start.ordinal(), |other| {
            found = Some(other).filter(|it| is_other(it) && is_later(start, it, &history));
            Ok(found.is_none())
        })?;
        let own_dot = found.as_ref().filter(|it| it.producer() == start.producer()).and_then(|it| it.dot);
        let (mut known, past) =
            (history.past_of(own_dot, Follow::All), history.past_of(start.dot, Follow::All));
        for (era, ordinals) in history.between(&known, &past).into_iter().rev() {
            let rank = Rank { major: era.number.into(), minor: era.tag.into(), ..start.key.rank };
            let end = if rank == start.key.rank { start.ordinal() } else { ordinals.end };
            self.snapshot.versions_below(name, rank, end, |other| {
                let is_within = other.key.rank == rank && ordinals.start <= other.ordinal();
                if let Some(dot) = other.dot.filter(|_| is_within && is_other(&other))
                    && history.covers(&past, dot)
                    && !history.covers(&known, dot)
                {
                    history.extend(&mut known, dot);
                    if found.as_ref().is_none_or(|it| is_later(&other, it, &history)) {
                        found = Some(other);
                    }
                }
                Ok(is_within)
            })?;
        }
        Ok(found)
    }

    /// Whether its logger had added to this part's file before the last save. A file that is written whole may be saved
    /// in two goes as well, since a last line with no ending has to wait.
    pub fn had_grown_before(&self, last: &Object) -> Result<bool> {
        let mut ends = BTreeSet::new();
        self.snapshot.parts_backwards(last, |it| {
            let is_a_save = it.details.size > 0 && it.details.part.is_some_and(|it| !it.more_follows);
            ends.extend(it.part_end().filter(|_| is_a_save && it.part_end() < last.part_end()));
            ends.len() < 2
        })?;
        Ok(ends.len() == 2)
    }

    /// Whether bytes had been added to this part's file by its end. It may itself have none.
    pub fn had_grown(&self, part: &Object) -> Result<bool> {
        let offset = part.details.part.map_or(0, |it| it.offset);
        let mut had_grown = offset > 0 && part.details.size > 0;
        if offset > 1 && !had_grown {
            self.snapshot.parts_beside(part, 1..=offset - 1, |it| had_grown |= it.details.size > 0)?;
        }
        Ok(had_grown)
    }
}

/// `history` must be their machine's, if they have the same.
fn is_later(one: &Object, other: &Object, history: &History) -> bool {
    let ranks_above =
        (one.key.rank, one.ordinal(), one.key.id) > (other.key.rank, other.ordinal(), other.key.id);
    let (greater, lesser) = if ranks_above { (one, other) } else { (other, one) };
    let is_reversed = one.producer() == other.producer()
        && lesser.dot != greater.dot
        && greater.dot.is_some_and(|dot| history.covers(&history.past_of(lesser.dot, Follow::All), dot));
    ranks_above != is_reversed
}
