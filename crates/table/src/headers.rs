//! The names of the columns of a log that goes on with no header, as after `copytruncate`.
//!
//! They are those of the last file that had its name and a header, if its rows have the same shape.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;

use crate::gather::gather;
use crate::input::{Listing, Mesh, NeedsEveryFile};
use crate::plan::{Plan, Window};
use crate::query::Span;
use crate::scan::{Exceptions, Job};
use crate::session::{Keeps, Session};
use crate::table::Table;
use crate::trouble::{Trouble, What};

/// Where a file with no header may find one.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Giver {
    Nowhere,
    /// In the file at this place.
    At(usize),
    /// In one that is not listed.
    Unlisted,
}

impl Session<'_> {
    /// One for each file, as far as they have been read.
    pub(crate) fn givers(&self, listing: &Listing) -> Vec<Giver> {
        let (files, mut givers) = (&listing.files, vec![Giver::Nowhere; listing.files.len()]);
        let mut bare = (0..files.len())
            .filter(|&at| self.indexes[at].has_bare_rows && files[at].follows.is_some())
            .peekable();
        if bare.peek().is_none() {
            return givers;
        }
        let shown = files.iter().enumerate().filter(|it| !it.1.is_retracted);
        let places = HashMap::<_, _>::from_iter(shown.map(|(at, it)| (&it.version.key, at)));
        for place in bare {
            let mut at = place;
            // Two files that swap their names follow each other.
            for _ in 0..files.len() {
                let Some(key) = &files[at].follows else { break };
                let Some(&before) = places.get(key) else {
                    givers[place] = Giver::Unlisted;
                    break;
                };
                // A file of which nothing could be read may have one.
                if self.indexes[before].has_header.unwrap_or(files[before].version.size > 0) {
                    givers[place] = Giver::At(before);
                    break;
                } else if before < place && self.indexes[before].has_header.is_some() {
                    givers[place] = givers[before];
                    break;
                }
                at = before;
            }
        }
        givers
    }

    /// Gives the new rows that have no header the layout of the file before them, if they fit under it.
    pub(crate) fn name_bare_rows(
        &mut self,
        table: &mut Table,
        listing: &Listing,
        mesh: &mut dyn Mesh,
    ) -> Result<()> {
        let (files, mut needs) = (table.files, Vec::new());
        let has_bare_rows = |at: usize| table.scans[at].sources.iter().any(|it| it.is_bare && it.rows > 0);
        for (place, giver) in self.givers(listing).into_iter().enumerate().filter(|it| has_bare_rows(it.0)) {
            match giver {
                Giver::At(giver) => needs.push((place, giver)),
                Giver::Unlisted if listing.is_of_a_period => return Err(NeedsEveryFile.into()),
                Giver::Unlisted | Giver::Nowhere => {}
            }
        }
        let is_awaited = |at: usize| !files[at].gaps.is_empty() && listing.awaits(files[at].station());
        self.read_headers(
            listing,
            needs.iter().map(|it| it.1).filter(|&it| !is_awaited(it)).collect(),
            mesh,
        )?;
        for (place, giver) in needs {
            let scan = &mut table.scans[place];
            let Some(layout) = self.layouts.get(&files[giver].version).filter(|_| !is_awaited(giver)) else {
                let mut span = Span::NEVER;
                scan.sources.iter().for_each(|it| span.widen(it.times));
                let what = What::Unnamed(files[giver].name.clone());
                scan.troubles.push(Trouble { span, ..Trouble::new(what, 0, "") });
                continue;
            };
            let Some(layout) = layout else { continue };
            for source in scan.sources.iter_mut().filter(|it| it.layout.fits_under(layout)) {
                (source.layout, source.is_wanted) = (layout.clone(), self.query.wants(layout));
                table.named_by.insert(place, giver);
            }
        }
        Ok(())
    }

    /// Learns the last layout of each of these files that can be fetched.
    fn read_headers(
        &mut self,
        listing: &Listing,
        places: BTreeSet<usize>,
        mesh: &mut dyn Mesh,
    ) -> Result<()> {
        let unknown = places.into_iter().filter(|&at| !self.layouts.contains_key(&listing.files[at].version));
        let jobs = unknown.map(|at| Job {
            query: self.query,
            file: &listing.files[at],
            place: (at, 0),
            plan: Plan::of_headers(&listing.files[at], &self.indexes[at]),
            window: Window { times: Span::NEVER, follows: false },
            index: self.indexes[at].clone(),
            keeps: Keeps::Rows,
            may_fill: false,
            waits_from: None,
            exceptions: Exceptions::default(),
        });
        for (at, (scan, _)) in gather(jobs.collect(), mesh, &self.sorter())? {
            if !scan.troubles.iter().any(|it| matches!(it.what, What::Unfetched(_))) {
                self.layouts.insert(listing.files[at].version.clone(), scan.layout);
            }
        }
        Ok(())
    }
}
