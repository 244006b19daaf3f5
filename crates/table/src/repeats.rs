//! For a follower that prints lines and not readings: which of its new lines the table does not gain by.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use anyhow::Result;
use rangemap::RangeSet;

use crate::input::{Listing, LoggerFile, Mesh};
use crate::once::Once;
use crate::orders::orders_or_any;
use crate::plan::{Plan, Window};
use crate::query::{SECOND, Span};
use crate::record::{DATED, Record};
use crate::session::{Keeps, Purpose, Session, Windows, readable};
use crate::table::Table;
use crate::trouble::{Notes, What};

/// What is known of a follower of one station.
pub trait Followed: Mesh {
    /// Those of these bytes of a file that it has been given.
    fn given(&mut self, file: usize, bytes: Range<u64>) -> Result<RangeSet<u64>>;

    /// What their labels say of two files.
    fn kinship(&mut self, one: usize, other: usize) -> Result<Kinship>;
}

/// Whether two files could be those of two instruments. The least likely comes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kinship {
    /// A name, a marker or a change of cards ties them.
    Tied,
    /// Nothing does, but one is compressed, or only one has grown, as with a backup. Their rows must tell.
    Unlike,
    /// They lie side by side.
    Apart,
}

/// The rows that a file shares with [unlike](Kinship::Unlike) ones.
#[derive(Default)]
struct Shared {
    repeats: Repeats,
    times: Span,
    first_values: Vec<u8>,
    /// Two instruments write equal rows while nothing happens, as on a dry day. Only a copy keeps step with values that change.
    are_varied: bool,
    /// The time of the file's first row that is its own, after one that is shared.
    own_at: Option<i64>,
}

/// What the table says of one file's new lines.
#[derive(Clone, Default)]
pub struct Repeats {
    /// How often each [line](line_key) is to be left out.
    lines: HashMap<u64, u32>,
    /// The files that have given those.
    pub givers: BTreeSet<usize>,
    /// Whether some are left out since they equal retracted ones.
    pub has_retracted: bool,
    /// The files that have given equal rows, which may be other readings all the same. Such rows are not left out.
    pub twins: BTreeSet<usize>,
    /// Whether some have no sure date, and so are never left out.
    pub has_undated: bool,
    /// The latest time of the others, in microseconds by their logger's clock.
    pub latest: Option<i64>,
    /// Whether some of the file could not be read, so that other rows may repeat too.
    pub is_unread: bool,
}

/// Stands for a line, whether it is as a file has it or as the parser tells it.
pub(crate) fn line_key(text: &str) -> u64 {
    let mut hasher = std::hash::DefaultHasher::new();
    text.split(['\0', '\x1a', '\u{feff}'])
        .for_each(|it| std::hash::Hasher::write(&mut hasher, it.as_bytes()));
    std::hash::Hasher::finish(&hasher)
}

impl Repeats {
    /// Whether any line is to be left out.
    pub fn has_any(&self) -> bool {
        !self.lines.is_empty()
    }

    /// Whether the file's next new line is to be left out.
    pub fn takes(&mut self, line: &[u8]) -> bool {
        let left = self.has_any().then(|| self.lines.get_mut(&line_key(&String::from_utf8_lossy(line))));
        left.flatten().filter(|it| **it > 0).map(|it| *it -= 1).is_some()
    }
}

impl Session<'_> {
    /// One for each of a station's files. Where the `fresh` bytes of several have one row, it is the first's to give.
    pub fn repeats(
        &mut self,
        files: &[LoggerFile],
        fresh: &[RangeSet<u64>],
        followed: &mut dyn Followed,
    ) -> Result<Vec<Repeats>> {
        let Some(station) = files.first().map(LoggerFile::station) else { return Ok(Vec::new()) };
        self.take_up(files, followed)?;
        let not_fresh = |(file, fresh): (&LoggerFile, &RangeSet<u64>)| {
            fresh.gaps(&(0..file.version.size)).collect::<RangeSet<u64>>()
        };
        let old = Vec::from_iter(files.iter().zip(fresh).map(not_fresh));
        let mut window = Window { times: Span::NEVER, follows: true };
        let listing = Listing { files: files.to_vec(), ..Listing::default() };
        let purpose = Purpose { old: &old, ..Purpose::default() };
        let first = self.read(&listing, followed, &Windows::from([(station, window)]), purpose)?;
        first.scans.iter().filter_map(|it| it.new_times).for_each(|it| window.times.widen(it));
        // The table is made without the bytes that are still to come.
        let mut shown = listing.clone();
        for (place, file) in shown.files.iter_mut().enumerate().filter(|it| !it.1.is_retracted) {
            for bytes in Plan::new(file, &self.indexes[place], window, &old[place]).ranges() {
                let had = &followed.given(place, bytes.clone())? | &fresh[place];
                file.cuts.extend(had.gaps(&bytes));
            }
        }
        let mut table = self.read(
            &shown,
            followed,
            &Windows::from([(station, window)]),
            Purpose { keeps: Keeps::Lines, ..purpose },
        )?;
        // To know a row again, any order of its date will do.
        table.orders = orders_or_any(files, &self.indexes);
        // A follower prints nothing of a compressed file that is damaged or unfinished.
        let is_broken = |&at: &usize| table.troubles(at).any(|it| matches!(it.what, What::Unreadable(_)));
        table.omitted = (0..files.len()).filter(is_broken).collect();
        let mut all = self.judge(&table, followed)?;
        for (place, repeats) in all.iter_mut().enumerate() {
            let is_uncompared = readable(&files[place]).is_empty() || table.omitted.contains(&place);
            repeats.is_unread = first.has_failed(place)
                || table.has_failed(place)
                || !fresh[place].is_empty() && is_uncompared;
        }
        Ok(all)
    }

    fn judge(&self, table: &Table, followed: &mut dyn Followed) -> Result<Vec<Repeats>> {
        let mut all = vec![Repeats::default(); table.files.len()];
        let (mut gained, shared) = (all.clone(), RefCell::new(BTreeMap::<usize, Shared>::new()));
        let mut leave_out = |record: Record, givers: &[usize]| {
            let (file, layout) = (record.file(), &table.source_of(record).layout);
            // A day is no sure date for the rows of a file that has no other day, as if each were a bucket's tip.
            let mut times = Span::NEVER;
            let is_a_day = record.time().is_some_and(|it| it.is_a_day);
            self.indexes[file].stretches.iter().take_while(|_| is_a_day).for_each(|it| times.widen(it.times));
            let may_be_a_twin = !givers.is_empty() && !layout.is_numbered && layout.instrument.is_empty();
            let mut kinship = if may_be_a_twin { Kinship::Apart } else { Kinship::Tied };
            for &giver in givers.iter().filter(|&&it| may_be_a_twin && it != file && times.0 != times.1) {
                kinship = kinship.min(followed.kinship(file, giver)?);
            }
            let (mut shared, lines) = (shared.borrow_mut(), &table.scans[file].lines);
            let repeats = if kinship == Kinship::Unlike {
                let first = || Shared { first_values: record.values().to_vec(), ..Shared::default() };
                let shared = shared.entry(file).or_insert_with(first);
                shared.times.widen(Span::of(record.key().at));
                shared.are_varied |= shared.first_values != record.values();
                &mut shared.repeats
            } else {
                &mut all[file]
            };
            let line = lines.binary_search_by_key(&u64::from(record.key().line), |it| it.0);
            if let (false, Ok(at)) = (kinship == Kinship::Apart, line) {
                *repeats.lines.entry(lines[at].1).or_default() += 1;
                repeats.givers.extend(givers.first());
                repeats.has_retracted |= givers.is_empty();
            } else {
                repeats.twins.extend(givers.first());
            }
            Ok(())
        };
        table.each_by(Once::new(table).telling(&mut leave_out), &mut Notes::default(), |record| {
            let its = &mut gained[record.file()];
            let time = record.time().filter(|_| record.is(DATED));
            if let Some(shared) = shared.borrow_mut().get_mut(&record.file()) {
                shared.own_at = shared.own_at.or(time.map(|it| it.at));
            }
            its.has_undated |= time.is_none();
            its.latest = its.latest.max(time.map(|it| it.at + i64::from(it.offset_s.unwrap_or(0)) * SECOND));
            Ok(())
        })?;
        for (file, Shared { repeats, times, are_varied, own_at, .. }) in shared.into_inner() {
            let its = &mut all[file];
            its.twins.extend(repeats.twins);
            if are_varied && own_at.is_none_or(|it| !times.has(it)) {
                repeats
                    .lines
                    .into_iter()
                    .for_each(|(line, count)| *its.lines.entry(line).or_default() += count);
                its.givers.extend(repeats.givers);
            } else {
                its.twins.extend(repeats.givers);
            }
        }
        let join = |(it, Repeats { has_undated, latest, .. })| Repeats { has_undated, latest, ..it };
        Ok(all.into_iter().zip(gained).map(join).collect())
    }
}
