//! Some stations' logs, what has become of each part of them, and what a laptop is told of that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Result, ensure};
use blindmesh_rows::Surveyor;
use blindmesh_table::{Gap, Listing, LoggerFile, Mesh, Piece, Version};
use jiff::civil::DateTime;
use rand::prelude::*;

pub const STATIONS: [&str; 2] = ["a", "b"];

/// Each reading has a level of its own, which is its number and a half.
pub struct World {
    pub dice: StdRng,
    logs: Vec<Log>,
    loggers: [Logger; 2],
    /// The station and the time of each reading, by its number.
    pub readings: Vec<(&'static str, DateTime)>,
    pub story: Vec<String>,
}

struct Logger {
    /// The place of the log that it writes.
    log: usize,
    columns: &'static [&'static str],
    now: DateTime,
    has_commas: bool,
    has_day_first: bool,
    is_offline: bool,
}

struct Log {
    name: String,
    follows: Option<usize>,
    parts: Vec<(String, Fate)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Shown,
    Waiting,
    Retracted,
    Suspect,
}

/// One listing, and a link that may fail.
#[derive(Clone, Default)]
pub struct Link {
    pub listing: Listing,
    /// All that each file's logger wrote.
    texts: Vec<String>,
    /// The files of which only so many bytes can be fetched.
    failing: BTreeMap<usize, usize>,
    /// It drops at so many more questions.
    questions_left: Option<u32>,
}

const HEADERS: [&[&str]; 3] = [&["Level", "Batt"], &["Temp", "Level"], &["Temp", "Level", "Batt"]];

fn fingerprint(text: &str, size: u64) -> String {
    blake3::hash(&text.as_bytes()[..size as usize]).to_string()
}

impl World {
    pub fn new(seed: u64) -> Self {
        let mut dice = StdRng::seed_from_u64(seed);
        let loggers = [0, 1].map(|log| Logger {
            log,
            columns: HEADERS[0],
            now: jiff::civil::date(2027, 1, dice.random_range(8..28)).at(0, 0, 0, 0),
            has_commas: dice.random_bool(0.3),
            has_day_first: dice.random_bool(0.3),
            is_offline: false,
        });
        let logs = STATIONS.map(|it| Log { name: format!("{it}/level"), follows: None, parts: Vec::new() });
        let mut world = Self { dice, logs: logs.into(), loggers, readings: Vec::new(), story: Vec::new() };
        (0..STATIONS.len()).for_each(|station| world.save(station, true));
        world
    }

    fn save(&mut self, station: usize, has_header: bool) {
        let logger = &mut self.loggers[station];
        let (joint, point) = if logger.has_commas { (";", ",") } else { (",", ".") };
        let mut text =
            if has_header { format!("time{joint}{}\n", logger.columns.join(joint)) } else { String::new() };
        let count = *[1, 1, 3, 30, 30, 1200].choose(&mut self.dice).unwrap();
        logger.now += jiff::SignedDuration::from_hours(*[0, 0, 0, 100].choose(&mut self.dice).unwrap());
        for _ in 0..count {
            logger.now += jiff::SignedDuration::from_mins(20);
            text +=
                &logger.now.strftime(if logger.has_day_first { "%d/%m/%Y %R" } else { "%F %R" }).to_string();
            for &column in logger.columns {
                let level = self.readings.len() as i64;
                text += &format!("{joint}{}{point}5", if column == "Level" { level } else { -1 });
            }
            text.push('\n');
            self.readings.push((STATIONS[station], logger.now));
        }
        let fate = if logger.is_offline { Fate::Waiting } else { Fate::Shown };
        self.story.push(format!(
            "log {}: {count} rows, {fate:?}, from {:?}",
            logger.log,
            text.lines().next().unwrap()
        ));
        self.logs[logger.log].parts.push((text, fate));
    }

    /// Has one thing happen at one station.
    pub fn step(&mut self) {
        let station = self.dice.random_range(0..STATIONS.len());
        let (place, choice) = (self.loggers[station].log, self.dice.random_range(0..14));
        let is_all_shown = |it: &Log| it.parts.iter().all(|it| it.1 == Fate::Shown);
        match choice {
            0..3 => self.save(station, false),
            3 | 4 => {
                // An outage, after which the newest rows overtake the backlog.
                self.loggers[station].is_offline = true;
                if choice == 3 {
                    self.loggers[station].columns = HEADERS.choose(&mut self.dice).unwrap();
                }
                self.save(station, choice == 3);
                self.loggers[station].is_offline = false;
                self.save(station, false);
            }
            5 => {
                self.loggers[station].columns = HEADERS.choose(&mut self.dice).unwrap();
                self.save(station, true);
            }
            6 | 7 => {
                // A log that hides its own last header cannot name the columns of the next.
                let has_header = choice == 6 || !is_all_shown(&self.logs[place]);
                self.loggers[station].log = self.logs.len();
                self.logs.push(Log {
                    name: self.logs[place].name.clone(),
                    follows: Some(place),
                    parts: Vec::new(),
                });
                self.save(station, has_header);
            }
            8 if self.logs[place].parts[0].0.starts_with("time") => {
                let parts =
                    vec![(String::from_iter(self.logs[place].parts.iter().map(|it| &*it.0)), Fate::Shown)];
                self.story.push(format!("log {} is a copy of {place}", self.logs.len()));
                self.logs.push(Log {
                    name: format!("{}/level-{}", STATIONS[station], self.logs.len()),
                    follows: None,
                    parts,
                });
            }
            9 | 10 => {
                let (fate, parts) =
                    ([Fate::Retracted, Fate::Suspect][choice - 9], &mut self.logs[place].parts);
                let at = if choice == 9 { self.dice.random_range(0..parts.len()) } else { parts.len() - 1 };
                if parts[at].1 == Fate::Shown {
                    parts[at].1 = fate;
                    self.story.push(format!("part {at} of log {place} is {fate:?}"));
                }
            }
            _ => {
                let fate = *[Fate::Waiting, Fate::Waiting, Fate::Retracted, Fate::Suspect]
                    .choose(&mut self.dice)
                    .unwrap();
                self.show(|it| it == fate);
                self.story.push(format!("all that was {fate:?} is shown"));
            }
        }
    }

    fn show(&mut self, is_due: impl Fn(Fate) -> bool) {
        let parts = self.logs.iter_mut().flat_map(|it| &mut it.parts);
        parts.filter(|it| is_due(it.1)).for_each(|it| it.1 = Fate::Shown);
    }

    /// Everything arrives, and each logger shows the order of its dates.
    pub fn heal(&mut self) {
        self.show(|_| true);
        for (station, logger) in self.loggers.iter_mut().enumerate() {
            logger.now = logger.now.last_of_month() + jiff::SignedDuration::from_hours(24 * 20);
            self.story.push(format!("station {station} heals"));
        }
        (0..STATIONS.len()).for_each(|station| self.save(station, false));
    }

    /// With a `period`, as a librarian's index has it.
    pub fn link(&self, period: Option<(i64, i64)>) -> Link {
        let (mut link, mut retracted) = (Link::default(), Vec::new());
        link.listing.is_of_a_period = period.is_some();
        for (place, log) in self.logs.iter().enumerate() {
            let (text, mut end) = (String::from_iter(log.parts.iter().map(|it| &*it.0)), 0);
            let parts = Vec::from_iter(log.parts.iter().map(|(text, fate)| {
                end += text.len() as u64;
                (end - text.len() as u64..end, *fate)
            }));
            let file_up_to = |last: Fate| {
                let size = parts.iter().rfind(|it| it.1 == last)?.0.end;
                let those = |fates: &[Fate]| {
                    Vec::from_iter(
                        parts
                            .iter()
                            .filter(|it| it.0.end <= size && fates.contains(&it.1))
                            .map(|it| it.0.clone()),
                    )
                };
                let gaps = rangemap::RangeSet::from_iter(those(&[Fate::Waiting, Fate::Suspect]));
                Some(LoggerFile {
                    name: log.name.clone(),
                    version: Version { key: place.to_string(), fingerprint: fingerprint(&text, size), size },
                    gaps: gaps.into_iter().map(|bytes| Gap { bytes, ends_in_a_line: false }).collect(),
                    cuts: those(&[Fate::Retracted]),
                    is_retracted: last == Fate::Retracted,
                    follows: log.follows.map(|it| it.to_string()),
                    ..LoggerFile::default()
                })
            };
            retracted.extend(file_up_to(Fate::Retracted).map(|it| (it, text.clone())));
            let Some(mut file) = file_up_to(Fate::Shown) else { continue };
            if let Some(period) = period.filter(|_| file.cuts.is_empty()) {
                let outside = parts.iter().filter(|it| it.1 == Fate::Shown).filter_map(|(bytes, _)| {
                    let mut surveyor = Surveyor::at(bytes.start);
                    surveyor.feed(&text.as_bytes()[bytes.start as usize..bytes.end as usize]);
                    let (lines, (first, last)) = surveyor.finish()?;
                    (last < period.0 || period.1 < first).then(|| (bytes.clone(), lines))
                });
                file.outside = outside.collect();
                if file.outside.len() == parts.len() {
                    continue;
                }
                file.outside.retain(|it| it.0.start > 0);
            }
            link.listing.files.push(file);
            link.texts.push(text);
        }
        for (file, text) in retracted {
            link.listing.files.push(file);
            link.texts.push(text);
        }
        link
    }

    /// The same, but it may lack a station, fail to fetch some files, or drop.
    pub fn flaky_link(&mut self) -> Link {
        let mut link = self.link(None);
        match self.dice.random_range(0..8) {
            0 => {
                let station = *STATIONS.choose(&mut self.dice).unwrap();
                let all = link.listing.files.into_iter().zip(link.texts);
                (link.listing.files, link.texts) = all.filter(|it| !it.0.name.starts_with(station)).unzip();
                link.listing.unsure = BTreeSet::from([station.to_owned()]);
            }
            1 | 2 => {
                let (dice, files) = (&mut self.dice, 0..link.texts.len());
                link.failing = files
                    .filter_map(|at| Some((at, *[0, 100, 40_000].get(dice.random_range(0..6))?)))
                    .collect();
            }
            3 => link.questions_left = Some(self.dice.random_range(0..6)),
            _ => return link,
        }
        self.story.push(format!(
            "the link: {:?} {:?} {:?}",
            link.listing.unsure, link.failing, link.questions_left
        ));
        link
    }
}

impl Link {
    pub fn is_sound(&self) -> bool {
        self.listing.unsure.is_empty() && self.failing.is_empty() && self.questions_left.is_none()
    }

    fn ask(&mut self) -> Result<()> {
        ensure!(self.questions_left != Some(0), "the link has dropped");
        self.questions_left = self.questions_left.map(|it| it - 1);
        Ok(())
    }
}

impl Mesh for Link {
    fn go_on_from(&mut self, asked: &[(usize, Version)]) -> Result<Vec<bool>> {
        self.ask()?;
        Ok(asked.iter().map(|(at, it)| fingerprint(&self.texts[*at], it.size) == it.fingerprint).collect())
    }

    fn read(&mut self, wanted: &[(usize, Vec<Range<u64>>)], take: &mut dyn FnMut(Piece)) -> Result<()> {
        self.ask()?;
        for (place, ranges) in wanted {
            let gaps = &self.listing.files[*place].gaps;
            assert!(
                ranges
                    .iter()
                    .all(|it| gaps.iter().all(|gap| gap.bytes.end <= it.start || it.end <= gap.bytes.start))
            );
            let bytes = String::from_iter(
                ranges.iter().map(|it| &self.texts[*place][it.start as usize..it.end as usize]),
            );
            let given = bytes.len().min(self.failing.get(place).copied().unwrap_or(usize::MAX));
            bytes.as_bytes()[..given].chunks(7777).for_each(|it| take(Piece::Bytes(it)));
            take(Piece::End(if given < bytes.len() { Err("no archive has it".to_owned()) } else { Ok(()) }));
        }
        Ok(())
    }
}
