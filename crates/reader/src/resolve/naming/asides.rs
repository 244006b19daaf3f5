//! The files that are aside, which no label names: finding one by its name, and all of them in order.

use std::collections::BTreeSet;

use blindmesh_seal::{aside_name, earlier_name, name_before_aside};

use super::place::{branch_tag, id_tag, tag_of};
use super::{Files, Place};
use crate::Result;
use crate::catalog::{Object, Span};
use crate::content::comparing::station_of;

const NAMES_PER_PAGE: usize = 4096;

impl Files<'_> {
    /// The next few thousand names with this prefix that may stand for something.
    pub fn names(self, prefix: &str, after: Option<&str>) -> Result<Vec<String>> {
        let mut from = after.map(|it| format!("{it}\0")).unwrap_or_default().max(prefix.to_owned());
        let (mut names, mut found) = (Names::new(self, prefix), Vec::new());
        while found.len() < NAMES_PER_PAGE
            && let Some(name) = names.first(&from)?
        {
            from = format!("{name}\0");
            found.push(name);
        }
        Ok(found)
    }

    /// The last part of the file that is aside under this name, if one is.
    pub fn aside(&self, aside: &str) -> Result<Option<Object>> {
        if !aside.contains('~') {
            return Ok(None);
        }
        self.visibility.memo.asides.to(aside.to_owned(), || self.find_aside(aside))
    }

    fn find_aside(&self, aside: &str) -> Result<Option<Object>> {
        let Some((name, tag)) = name_before_aside(aside) else { return Ok(None) };
        let mut spans = self.snapshot.spans_of(tag)?;
        if spans.is_empty() {
            for last in self.last_of_each_era(&name)? {
                spans.extend(self.snapshot.spans_of(branch_tag(tag, last.key.rank.era()))?);
            }
        }
        let mut ends = self.trusted_puts(&name)?;
        ends.retain(|put| tag_of(put) == tag);
        for span in spans.iter().filter(|span| span.name == name) {
            ends.extend(self.last_in(span)?);
        }
        if ends.is_empty() {
            ends = self.side_ends(&name)?;
        }
        for end in ends {
            if matches!(self.place_of(&end)?, Place::Aside(it) if it == aside) {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    fn side_ends(&self, name: &str) -> Result<Vec<Object>> {
        let mut ends = Vec::new();
        for span in self.forked_spans(name)?.get(name).into_iter().flatten() {
            ends.extend(self.ends_in(span)?.into_iter().skip(1));
        }
        Ok(ends)
    }

    /// The aside names that the files of a name may have. Each that it does have is among them.
    ///
    /// It does not go through the name's versions. A file is aside only if it is the last of an era or a lineage, if it
    /// or the next one said that it overwrote nothing, or if just one of the two was put, or if it is at a fork.
    pub(super) fn possible_asides(&self, name: &str) -> Result<Vec<String>> {
        self.visibility.memo.possible_asides.to(name.to_owned(), || self.find_possible_asides(name))
    }

    fn find_possible_asides(&self, name: &str) -> Result<Vec<String>> {
        let (mut ends, mut files) = (self.last_of_each_era(name)?, BTreeSet::new());
        // A rotation that keeps fifty files takes each through fifty names. What precedes a trusted object is trusted too.
        for last in &ends {
            files.extend(self.snapshot.keepers_that_stayed(name, last.key.rank, last.ordinal())?);
            let history = self.snapshot.history(last.producer())?;
            for forked in last.era().into_iter().flat_map(|era| history.forks_in(era)) {
                self.snapshot.versions_below(name, last.key.rank, forked.start, |it| {
                    let is_trusted = self.is_trusted(&it);
                    files.extend(it.key_of_file().filter(|_| is_trusted));
                    Ok(!is_trusted)
                })?;
            }
        }
        let keepers =
            if self.snapshot.has_overwriters(name)? { self.snapshot.keepers(name)? } else { Vec::new() };
        for file in keepers {
            let spans = self.snapshot.spans_of(file)?;
            for span in spans.iter().filter(|span| span.name == name) {
                ends.extend(self.displaced_in(span, &spans)?);
            }
        }
        for file in self.snapshot.lasts_of_lineages(name)? {
            for span in self.snapshot.spans_of(file)?.iter().filter(|span| span.name == name) {
                ends.extend(self.last_in(span)?);
            }
        }
        let mut names =
            Vec::from_iter(self.side_ends(name)?.iter().map(|it| aside_name(name, id_tag(it.key.id))));
        for span in self.forked_spans(name)?.get(name).into_iter().flatten() {
            names.push(aside_name(name, branch_tag(span.file, span.rank.era())));
            files.insert(span.file);
        }
        for put in self.trusted_puts(name)? {
            if let Place::Aside(aside) = self.place_of(&put)? {
                names.push(aside);
            }
            ends.extend(self.before(&put, |_| true)?);
        }
        for end in ends {
            // A retracted version has given the name back to the one before.
            if self.visibility.is_retracted(&end) {
                files.extend(
                    self.before(&end, |it| self.visibility.shows(it))?.and_then(|it| it.key_of_file()),
                );
            }
            files.extend(end.key_of_file());
        }
        for file in files {
            let spans = self.snapshot.spans_of(file)?;
            names.push(aside_name(name, file));
            let has_two_eras = spans.iter().any(|span| span.rank != spans[0].rank);
            for span in spans.iter().filter(|span| has_two_eras && span.name == name) {
                names.push(aside_name(name, branch_tag(file, span.rank.era())));
            }
        }
        Ok(names)
    }

    fn trusted_puts(&self, name: &str) -> Result<Vec<Object>> {
        Ok(self.snapshot.puts_among_parts(name)?.into_iter().filter(|it| self.is_trusted(it)).collect())
    }

    /// The last object of whatever a span's file took the name from. `all` are that file's spans.
    pub(super) fn displaced_in(&self, span: &Span, all: &[Span]) -> Result<Vec<Object>> {
        let overlaps =
            |other: &Span| other.rank == span.rank && other.first < span.last && span.first < other.last;
        let has_come_back = all.iter().any(|other| other.name != span.name && overlaps(other));
        let (mut displaced, mut is_its_turn) = (Vec::new(), false);
        self.each_in(span, |it| {
            let was_its_turn = std::mem::replace(&mut is_its_turn, it.key_of_file() == Some(span.file));
            if is_its_turn && !was_its_turn {
                displaced.extend(self.before(&it, |other| other.file_id() != it.file_id())?);
            }
            Ok(has_come_back || !is_its_turn)
        })?;
        Ok(displaced)
    }
}

/// Goes through the names in labels and the possible aside names together, in order.
pub(crate) struct Names<'a> {
    files: Files<'a>,
    /// Only names that start with this are wanted.
    prefix: &'a str,
    /// The aside names of the families that have been gone through.
    asides: BTreeSet<String>,
    gone_through: BTreeSet<String>,
    /// The next family that has not been, once that has been looked up.
    next_family: Option<Option<String>>,
    /// Whether each name that may have folded files has its [`earlier_name`] among them too.
    pub with_earlier: bool,
}

impl<'a> Names<'a> {
    pub fn new(files: Files<'a>, prefix: &'a str) -> Self {
        let (asides, gone_through) = Default::default();
        Self { files, prefix, asides, gone_through, next_family: None, with_earlier: false }
    }

    /// The first name that is not below `from`, which must never go back. It may stand for nothing.
    pub fn first(&mut self, from: &str) -> Result<Option<String>> {
        let snapshot = self.files.snapshot;
        for (at, _) in from.match_indices('~') {
            self.go_through(&from[..=at])?;
        }
        let labelled = snapshot.first_name(from)?;
        for name in [from].into_iter().chain(labelled.as_deref().filter(|it| it.starts_with(self.prefix))) {
            self.go_through_forks(station_of(name))?;
        }
        while self.asides.first().is_some_and(|name| name.as_str() < from) {
            self.asides.pop_first();
        }
        let mut family = match self.next_family.take() {
            Some(known) if known.as_deref().is_none_or(|known| known >= from) => known,
            _ => snapshot.first_family(from)?,
        };
        loop {
            let first = labelled.iter().chain(self.asides.first()).min();
            let is_ahead =
                |start: &String| start.starts_with(self.prefix) && first.is_none_or(|it| start <= it);
            let Some(start) = family.clone().filter(is_ahead) else {
                let first = first.filter(|name| name.starts_with(self.prefix)).cloned();
                self.next_family = Some(family);
                return Ok(first);
            };
            self.go_through(&start)?;
            family = snapshot.first_family(&format!("{start}\0"))?;
        }
    }

    /// A file that two disks have gone on with may be the only one that its name has had, and so be in no family.
    fn go_through_forks(&mut self, station: &str) -> Result<()> {
        if !station.is_empty() && self.gone_through.insert(station.to_owned()) {
            let start = self.prefix.split('~').next().unwrap_or_default();
            for name in self.files.forked_spans(station)?.keys().filter(|it| it.starts_with(start)) {
                let asides = [self.files.possible_asides(name)?, self.files.possible_suspect_asides(name)?];
                self.asides.extend(asides.into_iter().flatten().filter(|it| it.starts_with(self.prefix)));
            }
        }
        Ok(())
    }

    fn go_through(&mut self, start: &str) -> Result<()> {
        if self.gone_through.insert(start.to_owned()) {
            for name in self.files.snapshot.family(start)? {
                self.asides.extend(self.files.possible_asides(&name)?);
                self.asides.extend(self.files.possible_suspect_asides(&name)?);
                self.asides.extend(self.with_earlier.then(|| earlier_name(&name)));
            }
        }
        Ok(())
    }
}
