//! Giving each row once, as it comes.
//!
//! A follower remembers which bytes of each file it has had, and never forgets any. Bytes count as had only once their
//! rows have been written, so whatever holds a row up only delays it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use rangemap::RangeSet;

use crate::given::Given;
use crate::input::{Listing, LoggerFile, Mesh, Version, earlier_versions, set_of, with_one_key};
use crate::once::Once;
use crate::orders::orders_of;
use crate::plan::Window;
use crate::query::Span;
use crate::record::{DATED, Record};
use crate::scan::{Exceptions, Rows};
use crate::session::{Purpose, Session, Windows, everywhere, readable, write};
use crate::table::Table;
use crate::trouble::{Notes, What};
use crate::write::Output;

/// What has been given to someone who wants each row as it comes.
#[derive(Default)]
pub struct Follower {
    /// Of the rows that are there at its start, it wants only the last so many of each station.
    last: Option<usize>,
    takes_what_is_at_hand: bool,
    has_begun: bool,
    /// The stations of which nothing could be listed at its start, nor since.
    unlisted: BTreeSet<String>,
    /// Those whose last rows could not be read, and that have had no news since.
    due: BTreeSet<String>,
    had: Vec<Had>,
    given: Arc<Given>,
}

/// What it has had of one version.
#[derive(Clone, Default)]
struct Had {
    version: Version,
    bytes: RangeSet<u64>,
    /// The order in which its dates were read.
    order: Option<u8>,
    exceptions: Exceptions,
    /// Stands for what was retracted at its station when the rows that it is owed were last left out.
    owed_to: Option<blake3::Hash>,
}

/// One look at a listing.
struct Pass<'a> {
    listing: &'a Listing,
    /// One for each file.
    had: Vec<Had>,
    /// The files that it has had before, at any length.
    known: Vec<bool>,
    /// The places among the follower's versions of those that no file goes on from.
    unlisted: Vec<usize>,
    /// The files that seem shorter than they were, in a listing that may be old.
    unsure: BTreeSet<usize>,
}

impl Follower {
    /// With `last`, it begins with so many rows of each station, and not with all. If it `takes_what_is_at_hand`, it does
    /// not wait for a gap that may have a new header, and gets the rows after that again if it had.
    pub fn new(last: Option<usize>, takes_what_is_at_hand: bool) -> Self {
        Self { last, takes_what_is_at_hand, ..Self::default() }
    }

    fn look_at<'a>(&self, listing: &'a Listing, mesh: &mut dyn Mesh) -> Result<Pass<'a>> {
        let (files, versions) = (&listing.files, Vec::from_iter(self.had.iter().map(|it| &it.version)));
        let mut related = earlier_versions(files, &versions, |place, _| !files[place].is_retracted, mesh)?;
        let mut is_listed = vec![false; versions.len()];
        related.iter().flatten().for_each(|&at| is_listed[at] = true);
        let may_be_its_start = |&(place, at): &(usize, usize)| {
            !is_listed[at] && !files[place].is_retracted && files[place].version.size < versions[at].size
        };
        let (longer, mut unsure) =
            (Vec::from_iter(with_one_key(files, &versions).filter(may_be_its_start)), BTreeSet::new());
        let asked = Vec::from_iter(longer.iter().map(|&(place, at)| (place, versions[at].clone())));
        for ((place, at), leads_to_it) in longer.into_iter().zip(mesh.go_on_from(&asked)?) {
            if leads_to_it {
                // What the file's own entry says of its rows is newer.
                related[place].insert(0, at);
            } else if listing.unsure.contains(files[place].station()) {
                unsure.insert(place);
            }
        }
        let had_of = |(file, related): (&LoggerFile, &Vec<usize>)| {
            let mut had = related.last().map(|&at| self.had[at].clone()).unwrap_or_default();
            related.iter().for_each(|&at| had.bytes.extend(self.had[at].bytes.iter().cloned()));
            had.bytes.remove(file.version.size..u64::MAX);
            Had { version: file.version.clone(), ..had }
        };
        Ok(Pass {
            listing,
            had: files.iter().zip(&related).map(had_of).collect(),
            known: related.iter().map(|it| !it.is_empty()).collect(),
            unlisted: (0..versions.len()).filter(|&at| !is_listed[at]).collect(),
            unsure,
        })
    }

    fn take_in(&mut self, Pass { listing, had, unlisted, unsure, .. }: Pass) {
        let listed = had
            .into_iter()
            .enumerate()
            .filter(|it| !listing.files[it.0].is_retracted && !unsure.contains(&it.0));
        self.had = listed.map(|it| it.1).chain(unlisted.into_iter().map(|at| self.had[at].clone())).collect();
    }
}

impl Session<'_> {
    /// Writes the rows that the table has gained since the follower was last given any. After an error, it may be asked again.
    pub fn news(
        &mut self,
        follower: &mut Follower,
        listing: &Listing,
        mesh: &mut dyn Mesh,
        output: &mut Output,
    ) -> Result<Notes> {
        let mut notes = Notes::default();
        self.take_up(&listing.files, mesh)?;
        if let Some(count) = follower.last {
            self.begin(follower, count, listing, mesh, (output, &mut notes))?;
        }
        let mut pass = follower.look_at(listing, mesh)?;
        let mut table = self.read_news(&mut pass, !follower.takes_what_is_at_hand, mesh)?;
        table.given = Some(follower.given.clone());
        if !follower.has_begun {
            table.check_columns()?;
        }
        table.tell(|_| Span::ALWAYS, &mut notes);
        pass.tell_of_repeats(&table, &mut notes);
        write(&table, output, &mut notes)?;
        let given = pass.note_written(&table)?;
        table.given = None;
        Arc::make_mut(&mut follower.given).extend(given);
        let has_rows = |&at: &usize| {
            !table.omitted.contains(&at) && table.scans[at].sources.iter().any(|it| it.rows > 0)
        };
        (0..listing.files.len())
            .filter(has_rows)
            .for_each(|at| _ = follower.due.remove(listing.files[at].station()));
        follower.take_in(pass);
        follower.has_begun = true;
        Ok(notes)
    }

    /// Writes the last rows of the stations that have not had them. What such a station had when it was first listed is no news.
    fn begin(
        &mut self,
        follower: &mut Follower,
        count: usize,
        listing: &Listing,
        mesh: &mut dyn Mesh,
        (output, notes): (&mut Output, &mut Notes),
    ) -> Result<()> {
        let (files, mut windows) = (&listing.files, everywhere(&listing.files, Span::ALWAYS));
        let is_first = |station: &str| !follower.has_begun || follower.unlisted.contains(station);
        let mut unlisted =
            if follower.has_begun { &follower.unlisted & &listing.unsure } else { listing.unsure.clone() };
        unlisted.retain(|it| !windows.contains_key(it.as_str()));
        windows.retain(|station, _| is_first(station) || follower.due.contains(*station));
        if !windows.is_empty() {
            let mut pass = follower.look_at(listing, mesh)?;
            // Whatever has come since is left to the news.
            let since = |(file, had): (&LoggerFile, &Had)| {
                set_of(had.bytes.gaps(&(0..file.version.size)).filter(|_| !is_first(file.station())))
            };
            let (old, waits) =
                (Vec::from_iter(files.iter().zip(&pass.had).map(since)), !follower.takes_what_is_at_hand);
            let purpose = Purpose { old: &old, waits, ..Purpose::default() };
            let mut last = self.find_last(count, listing, mesh, windows, purpose)?;
            if !follower.has_begun {
                last.table.check_columns()?;
            }
            let failed = (0..files.len()).filter(|&at| last.table.has_failed(at) && !files[at].is_retracted);
            let due = BTreeSet::from_iter(failed.map(|at| files[at].station().to_owned()));
            last.records.retain(|station, _| !due.contains(*station));
            for (place, file) in files.iter().enumerate().filter(|it| is_first(it.1.station())) {
                let (had, scan) = (&mut pass.had[place], &last.table.scans[place]);
                let unseen =
                    file.gaps.first().filter(|_| last.table.has_failed(place)).map(|it| it.bytes.start);
                // A part that is retracted now, and brought back later, was there at the start too.
                had.bytes = readable(&LoggerFile { cuts: Vec::new(), ..file.clone() });
                had.bytes.remove(
                    scan.awaited.map(|it| it.0).or(unseen).filter(|_| waits).unwrap_or(file.version.size)
                        ..u64::MAX,
                );
                had.order = last.table.orders[place].map(|it| it.number);
            }
            let given = Arc::make_mut(&mut follower.given);
            last.table.each(&mut Notes::default(), |it| {
                if it.is(DATED) && !due.contains(files[it.file()].station()) {
                    given.add(&last.table, it);
                }
                Ok(())
            })?;
            last.write(output, notes)?;
            follower.take_in(pass);
            follower.due = due;
        }
        (follower.unlisted, follower.has_begun) = (unlisted, true);
        Ok(())
    }

    fn read_news<'f>(&mut self, pass: &mut Pass<'f>, waits: bool, mesh: &mut dyn Mesh) -> Result<Table<'f>>
    where
        Self: 'f,
    {
        let (listing, files) = (pass.listing, &pass.listing.files);
        loop {
            let old = |(place, had): (usize, &Had)| {
                if pass.unsure.contains(&place) {
                    set_of(Some(0..had.version.size))
                } else {
                    had.bytes.clone()
                }
            };
            let old = Vec::from_iter(pass.had.iter().enumerate().map(old));
            let exceptions = Vec::from_iter(pass.had.iter().map(|it| it.exceptions.clone()));
            let purpose = Purpose { old: &old, exceptions: &exceptions, waits, ..Purpose::default() };
            let mut windows = self.times_of_news(listing, mesh, purpose)?;
            // Rows that were given under dates which have turned out wrong come again, under their true ones.
            let mut is_redated = false;
            for (had, order) in pass.had.iter_mut().zip(orders_of(files, &self.indexes)) {
                if had.order.zip(order).is_some_and(|(then, now)| then != now.number) {
                    (*had, is_redated) = (Had { version: had.version.clone(), ..Had::default() }, true);
                }
            }
            if is_redated {
                continue;
            }
            pass.add_times_owed(&mut windows);
            let mut table = self.read(listing, mesh, &windows, purpose)?;
            // Such a file's rows come when it can be read. A header that it lacks may be in a backlog.
            let is_held_up = |&at: &usize| {
                let is_unnamed =
                    table.scans[at].sources.iter().any(|it| it.is_bare && !it.is_wanted && it.rows > 0);
                table.has_failed(at)
                    || table.troubles(at).any(|it| it.what == What::Unordered)
                    || is_unnamed
                        && self.indexes[at].has_header == Some(false)
                        && listing.backlogged.contains(files[at].station())
            };
            let held_up = BTreeSet::from_iter(
                (0..files.len()).filter(|&at| !files[at].is_retracted).filter(is_held_up),
            );
            // Their old rows may be unread, and a new row that equals one of those must not pass for news.
            let unread =
                Vec::from_iter(held_up.iter().filter(|&&at| table.has_failed(at) && !old[at].is_empty()));
            let may_repeat = |&at: &usize| {
                let times = table.scans[at].new_times.unwrap_or_default();
                unread.iter().any(|&&it| {
                    files[it].station() == files[at].station() && self.indexes[it].times.meets(times)
                })
            };
            let waiting = Vec::from_iter((0..files.len()).filter(may_repeat));
            table.omitted = held_up.iter().copied().chain(waiting).collect();
            return Ok(table);
        }
    }
}

impl<'a> Pass<'a> {
    /// For each station that has any, what stands for all that is retracted there.
    fn retractions(&self) -> BTreeMap<&'a str, blake3::Hash> {
        let mut all = BTreeMap::<_, blake3::Hasher>::new();
        for file in self.listing.files.iter().filter(|it| it.is_retracted) {
            let words = format!("{} {:?} {:?}\n", file.version.key, file.cuts, file.spares);
            all.entry(file.station()).or_default().update(words.as_bytes());
        }
        all.into_iter().map(|(station, it)| (station, it.finalize())).collect()
    }

    /// Rows that equalled retracted ones are looked at again whenever what is retracted changes.
    fn add_times_owed(&self, windows: &mut Windows<'a>) {
        let retractions = self.retractions();
        for (file, Had { exceptions: Exceptions { owed, .. }, owed_to, .. }) in
            self.listing.files.iter().zip(&self.had)
        {
            if let Some((first, last)) = owed.keys().next().zip(owed.keys().next_back())
                && *owed_to != retractions.get(file.station()).copied()
            {
                let window =
                    windows.entry(file.station()).or_insert(Window { times: Span::NEVER, follows: true });
                window.times.widen(Span(first.0, last.0));
            }
        }
    }

    fn tell_of_repeats(&self, table: &Table, notes: &mut Notes) {
        let files = || self.listing.files.iter().zip(&self.known);
        for ((file, _), scan) in files().zip(&table.scans).filter(|it| !it.0.1 && !it.0.0.is_retracted) {
            if scan.new_times.is_some_and(|it| it.has(i64::MAX))
                && files().any(|(other, &is_known)| is_known && other.station() == file.station())
            {
                let words = format!(
                    "{} is a new file whose rows have no dates, so some may have been given before.",
                    file.name
                );
                notes.warn("repeats", words);
            }
        }
    }

    /// Notes what the follower has had, now that this table has been written. Returns the last of its rows.
    fn note_written(&mut self, table: &Table) -> Result<Given> {
        let (files, retractions) = (table.files, self.retractions());
        let (mut owed, mut early) = (BTreeMap::<_, Rows>::new(), BTreeMap::<_, Rows>::new());
        let count = |rows: &mut BTreeMap<usize, Rows>, it: Record| {
            *rows.entry(it.file()).or_default().entry((it.key().at, it.id())).or_default() += 1;
        };
        let is_early =
            |it: Record| table.scans[it.file()].awaited.is_some_and(|gap| gap.1 <= it.key().line.into());
        let mut leave_out = |it: Record, givers: &[usize]| {
            if givers.is_empty() && !is_early(it) && retractions.contains_key(files[it.file()].station()) {
                count(&mut owed, it);
            }
            Ok(())
        };
        let mut given = Given::default();
        table.each_by(Once::new(table).telling(&mut leave_out), &mut Notes::default(), |it| {
            if is_early(it) {
                count(&mut early, it);
            }
            if it.is(DATED) {
                given.add(table, it);
            }
            Ok(())
        })?;
        for (place, (file, had)) in files.iter().zip(&mut self.had).enumerate() {
            let Some(still_owed) = &table.scans[place].still_owed else { continue };
            if table.omitted.contains(&place) || self.unsure.contains(&place) {
                continue;
            }
            let (mut bytes, awaited) = (readable(file), table.scans[place].awaited);
            bytes.remove(awaited.map_or(file.version.size, |it| it.0)..u64::MAX);
            had.bytes.extend(bytes);
            had.order = table.orders[place].map(|it| it.number).or(had.order);
            let exceptions = &mut had.exceptions;
            exceptions.owed =
                still_owed.iter().filter(|it| *it.1 > 0).map(|(&row, &count)| (row, count)).collect();
            owed.remove(&place)
                .into_iter()
                .flatten()
                .for_each(|(row, count)| *exceptions.owed.entry(row).or_default() += count);
            exceptions.early.retain(|_, _| awaited.is_some());
            early
                .remove(&place)
                .into_iter()
                .flatten()
                .for_each(|(row, count)| *exceptions.early.entry(row).or_default() += count);
            had.owed_to = retractions.get(file.station()).copied();
        }
        Ok(given)
    }
}
