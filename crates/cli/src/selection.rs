//! Which files a command is about: a prefix or a glob, and a period of time.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use blindmesh_node::{Doubt, Doubts, Entry, Glob, KeptUp, ObjectId, Reader, Stat, StationName, Want};
use blindmesh_seal::{Label, ending_start, name_before_aside};
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::output::count;

const WILDCARDS: [char; 5] = ['*', '?', '[', '{', '\\'];
const STATIONS_AT_ONCE: usize = 128;
pub const DAY: Duration = Duration::from_secs(86_400);

#[derive(clap::Args, Clone, Copy, Serialize, Deserialize)]
pub struct Period {
    /// Only files last written since then, by the logger's clock: a day or a time in UTC, such as 2027-01-04 or 2027-01-04T18:30, or an age such as 7d
    #[arg(long, value_name = "WHEN", value_parser = |text: &str| moment_ns(text, Duration::ZERO))]
    since: Option<u64>,
    /// Only files that were begun before then, even if they grew later. A day includes all of that day
    #[arg(long, value_name = "WHEN", value_parser = |text: &str| moment_ns(text, DAY))]
    until: Option<u64>,
    /// Only the files of which something has reached the archives since then, however long ago it was saved
    #[arg(long, value_name = "WHEN", value_parser = |text: &str| moment_ns(text, Duration::ZERO))]
    arrived_since: Option<u64>,
}

/// A pattern and a period, and what the period has left out for no good reason.
pub struct Selection {
    pattern: String,
    /// If the pattern has wildcards.
    glob: Option<Glob>,
    period: Period,
    wrong_clocks: u64,
    /// What has arrived in the period: the ids of objects and of growing files.
    arrived: HashSet<ObjectId>,
    /// The prefixes under which that cannot be told, so that everything counts as arrived, each with the reason.
    undated: BTreeMap<String, String>,
}

impl Period {
    pub const ALL_TIME: Self = Self { since: None, until: None, arrived_since: None };

    fn has(self, time_ns: u64) -> bool {
        self.since.is_none_or(|since| since <= time_ns) && self.until.is_none_or(|until| time_ns < until)
    }

    pub fn is_all_time(self) -> bool {
        self.since.is_none() && self.until.is_none() && self.arrived_since.is_none()
    }
}

impl Selection {
    pub fn new(pattern: &str, period: Period) -> Result<Self> {
        if period.since.zip(period.until).is_some_and(|(since, until)| since >= until) {
            return Err(anyhow!("--since must be before --until"));
        }
        let glob = has_wildcards(pattern).then(|| Glob::new(pattern)).transpose()?;
        Ok(Self { glob, period, ..Self::of_prefix(pattern) })
    }

    /// All that a pattern has.
    #[cfg(feature = "full")]
    pub fn of_all_time(pattern: &str) -> Result<Self> {
        Self::new(pattern, Period { since: None, until: None, arrived_since: None })
    }

    /// All that starts with `prefix`, in which no character is a wildcard.
    pub fn of_prefix(prefix: &str) -> Self {
        Self {
            pattern: prefix.to_owned(),
            glob: None,
            period: Period::ALL_TIME,
            wrong_clocks: 0,
            arrived: HashSet::new(),
            undated: BTreeMap::new(),
        }
    }

    pub fn pattern(&self) -> &str {
        &self.pattern
    }

    pub fn since(&self) -> Option<u64> {
        self.period.since
    }

    /// Whether it is more than a prefix.
    pub fn needs_names(&self) -> bool {
        self.glob.is_some() || !self.period.is_all_time()
    }

    /// Prefixes that take in all that it selects, in order and apart. So `*/2027/01/*` reads one month of each producer.
    pub fn prefixes(&self, reader: &Reader) -> Vec<String> {
        if self.glob.is_none() {
            return vec![self.pattern.clone()];
        }
        let Some((first, rest)) = self.pattern.split_once('/').filter(|(first, _)| first.contains(WILDCARDS))
        else {
            return vec![start_of_matches(&self.pattern).to_owned()];
        };
        let Some(folders) = Glob::new(first).ok().filter(|_| !first.contains("**")) else {
            return vec![literal_start(first).to_owned()];
        };
        let matching = reader.folders().into_iter().filter(|folder| folders.is_match(folder.as_str()));
        let mut prefixes: Vec<_> = matching.map(|folder| folder.full_name(start_of_matches(rest))).collect();
        prefixes.sort();
        prefixes
    }

    /// Whether any station could have names that it selects.
    pub fn has_station(&self, reader: &Reader) -> bool {
        let (stations, prefixes) = (reader.folders(), self.prefixes(reader));
        prefixes.iter().any(|prefix| stations.iter().any(|station| station.may_hold(prefix)))
    }

    /// Brings the node up to date with what it selects, and says what an answer may lack. The reader that it gives
    /// knows what is wanted of each of its prefixes, and need know no more.
    pub async fn check(
        &mut self,
        reader: &Reader,
        want: impl Fn(String) -> Want,
    ) -> Result<(Reader, Doubts)> {
        let wants = Vec::from_iter(self.prefixes(reader).into_iter().map(want));
        self.take_in(reader.check_for(self.start(), &wants).await?).await
    }

    /// The same for a listing that rolls names up into folders.
    pub async fn check_folders(&mut self, reader: &Reader) -> Result<(Reader, Doubts)> {
        self.take_in(reader.check_for_folders(self.start()).await?).await
    }

    async fn take_in(&mut self, (reader, doubts): (Reader, Doubts)) -> Result<(Reader, Doubts)> {
        self.find_arrivals(&reader).await?;
        let mut doubts = doubts.under(&self.prefixes(&reader));
        doubts.extend(reader.contests().into_iter().filter(|doubt| self.is_left_short_by(doubt)));
        reader.note_told(&doubts);
        Ok((reader, doubts))
    }

    async fn find_arrivals(&mut self, reader: &Reader) -> Result<()> {
        let Some(since_ns) = self.period.arrived_since else { return Ok(()) };
        self.undated.clear();
        let feed = match reader.feed_waiting_as(self.start(), reader.demand()).await {
            Err(error) if error.is_lack() && reader.demand().takes_what_is_at_hand() => {
                self.undated.insert(String::new(), "no archive has said what has arrived".to_owned());
                return Ok(());
            }
            feed => feed?.0,
        };
        let (feed, arrived) = (&feed, &Mutex::new(&mut self.arrived));
        let of_one = async |station: StationName| {
            let told =
                feed.each_since(&station, since_ns, |it| arrived.lock().extend([it.id(), it.file])).await;
            told.err().map(|error| (station.prefix(), error.to_string()))
        };
        let all =
            Vec::from_iter(stations_among(&self.pattern, feed.stations().cloned()).into_iter().map(of_one));
        let failures: Vec<_> = stream::iter(all).buffer_unordered(STATIONS_AT_ONCE).collect().await;
        self.undated.extend(failures.into_iter().flatten());
        Ok(())
    }

    /// What every name that it selects starts with.
    pub fn start(&self) -> &str {
        start_of_matches(&self.pattern)
    }

    /// Those of these stations that could have names which it selects.
    pub fn stations_among(&self, stations: impl Iterator<Item = StationName>) -> Vec<StationName> {
        stations_among(&self.pattern, stations)
    }

    /// The one name that it spells out for each station, if it has wildcards only in its first step, and no period.
    pub async fn exact_names(&self, reader: &Reader) -> Vec<String> {
        let is_exact = |(first, rest): &(&str, &str)| {
            !first.contains("**")
                && Glob::new(first).is_ok()
                && !has_wildcards(rest)
                && Label::check_name(rest).is_ok()
        };
        let Some((_, rest)) =
            self.pattern.split_once('/').filter(is_exact).filter(|_| self.period.is_all_time())
        else {
            return Vec::new();
        };
        // A station may have joined since this laptop last heard the archives. If they cannot be heard, the read says so.
        reader.hear_roster().await;
        self.stations_among(reader.folders().into_iter())
            .iter()
            .map(|station| station.full_name(rest))
            .collect()
    }

    /// For a command that goes on as more of what it selects reaches the archives.
    pub fn keep_up(&self, reader: &Reader) -> KeptUp {
        reader.keep_up_with(literal_start(&self.pattern))
    }

    /// Whether it would take in a contested station, and misses some machine's objects under their longer name.
    fn is_left_short_by(&self, contest: &Doubt) -> bool {
        let Doubt::Contested { name, machines } = contest else { return false };
        let first = self.pattern.split('/').next().unwrap_or_default();
        if !has_wildcards(first) || !name.starts_with(literal_start(first)) {
            return false;
        }
        // A first step that is no pattern by itself, as in `{a/1,b/2}`, could match anything.
        Glob::new(first)
            .ok()
            .is_none_or(|glob| glob.is_match(name) && !machines.iter().all(|it| glob.is_match(it)))
    }

    /// A glob selects the names that it matches, and all in the folders that it matches. A name that itself has
    /// a wildcard in it is still found by its prefix.
    ///
    /// A gateway of an earlier release put a lasting name's key before the first dot. It is selected as if that were before any, so that `PM2.5*.csv` has it.
    pub fn has_name(&self, name: &str) -> bool {
        let has_otherwise = |(first, key): (String, u64)| {
            let mut dots = first.match_indices('.').filter(|&(at, _)| at > ending_start(&first));
            dots.any(|(at, _)| self.matches(&format!("{}~{key:016x}{}", &first[..at], &first[at..])))
        };
        self.matches(name) || self.pattern.contains('*') && name_before_aside(name).is_some_and(has_otherwise)
    }

    fn matches(&self, name: &str) -> bool {
        let ends = name.match_indices('/').flat_map(|(at, _)| [at, at + 1]).chain([name.len()]);
        name.starts_with(&self.pattern)
            || self.glob.as_ref().is_some_and(|glob| ends.into_iter().any(|end| glob.is_match(&name[..end])))
    }

    /// Whether it has what a name reads as. If that is too old, what came before it may show that the clock went back.
    pub async fn has_file(&mut self, reader: &Reader, file: &Stat) -> Result<bool> {
        if file.is_folder_marker() || !self.has_arrived(&file.name, file.file.unwrap_or(file.id)) {
            return Ok(false);
        }
        if self.grew_past_its_end(reader, file).await? || self.was_saved_again_since(reader, file).await? {
            return Ok(self.has_name(&file.name));
        }
        let is_doubtful = match self.period.since {
            _ if file.is_time_doubtful() => true,
            Some(since) if file.time_ns < since => reader.has_clock_gone_back(file, since).await?,
            _ => false,
        };
        Ok(self.has_dated(&file.name, file.time_ns, is_doubtful))
    }

    /// Whether a file was begun before its period ended, and was last written after that.
    pub async fn grew_past_its_end(&self, reader: &Reader, file: &Stat) -> Result<bool> {
        match self.end_before(file) {
            Some(until) if file.file.is_some() => Ok(reader.was_begun_before(file, until).await?),
            _ => Ok(false),
        }
    }

    /// Whether a file that was saved after its period ended has all of one that was begun before.
    async fn was_saved_again_since(&self, reader: &Reader, file: &Stat) -> Result<bool> {
        match self.end_before(file).filter(|_| self.has_name(&file.name)) {
            Some(until) => Ok(reader.goes_on_from_before(file, until).await?),
            None => Ok(false),
        }
    }

    /// The end of its period, if this file was last written after that.
    fn end_before(&self, file: &Stat) -> Option<u64> {
        self.period.until.filter(|&until| until <= file.time_ns && !file.is_time_doubtful())
    }

    /// Whether it has a listed file, by a first look.
    pub fn may_have(&self, entry: &Entry) -> bool {
        let is_within =
            |it: Stat| !self.is_too_old(it.time_ns) && self.has_arrived(&it.name, it.file.unwrap_or(it.id));
        self.has_name(&entry.name) && entry.answer.clone().despite_doubts().is_some_and(is_within)
    }

    /// The files of a name that have at some point been new enough. If one is now too old, its clock has gone back.
    pub async fn once_recent(&self, reader: &Reader, name: &str) -> Result<BTreeSet<Option<ObjectId>>> {
        let Some(since) = self.period.since else { return Ok(BTreeSet::new()) };
        Ok(reader.files_dated_since(name, since).await?)
    }

    /// Whether an object, or any part of a growing file, has arrived in its period.
    pub fn has_arrived(&self, name: &str, id: ObjectId) -> bool {
        self.period.arrived_since.is_none()
            || self.arrived.contains(&id)
            || self.undated.keys().any(|prefix| name.starts_with(prefix))
    }

    /// Whether a time is before its period.
    pub fn is_too_old(&self, time_ns: u64) -> bool {
        self.period.since.is_some_and(|since| time_ns < since)
    }

    /// As [`Self::has_file`], for one who knows more of the clock that gave the time.
    pub fn has_dated(&mut self, name: &str, time_ns: u64, is_doubtful: bool) -> bool {
        let is_within = self.period.has(time_ns);
        let has_name = self.has_name(name);
        self.wrong_clocks += u64::from(has_name && !is_within && is_doubtful);
        has_name && is_within
    }

    /// A warning about the files that were left out by a time that cannot be right, or taken for want of one, since it was last taken.
    pub fn take_warning(&mut self) -> String {
        let taken = |(prefix, why)| {
            format!("Every file that matches {prefix}** counts as having just arrived: {why}.")
        };
        let mut lines = Vec::from_iter(self.undated.iter().map(taken));
        if let files @ 1.. = std::mem::take(&mut self.wrong_clocks) {
            lines.push(format!(
                "Left out {} saved under a wrong clock, which could be of any date. Leave out --since and --until to see all.",
                count(files, "file")
            ));
        }
        lines.join("\n")
    }
}

pub fn has_wildcards(pattern: &str) -> bool {
    pattern.contains(WILDCARDS)
}

fn stations_among(pattern: &str, stations: impl Iterator<Item = StationName>) -> Vec<StationName> {
    let first_step = pattern
        .split_once('/')
        .filter(|(first, _)| !first.contains("**"))
        .and_then(|(first, _)| Glob::new(first).ok());
    stations
        .filter(|it| {
            it.may_hold(literal_start(pattern))
                && first_step.as_ref().is_none_or(|glob| glob.is_match(it.as_str()))
        })
        .collect()
}

/// If a star follows in a pattern's last step, that ends before the step's first dot, where a lasting name has its key.
fn start_of_matches(pattern: &str) -> &str {
    let (start, rest) = pattern.split_at(literal_start(pattern).len());
    if rest.contains('*') && !rest.contains('/') { &start[..ending_start(start)] } else { start }
}

fn literal_start(pattern: &str) -> &str {
    pattern.split(WILDCARDS).next().unwrap_or_default()
}

/// `into_day` is how far into it a bare day stands for.
fn moment(text: &str, into_day: Duration) -> Option<Duration> {
    let on = |rest: &str| {
        let time = OffsetDateTime::parse(&format!("{}{rest}", text.replacen(' ', "T", 1)), &Rfc3339).ok()?;
        Some(Duration::new(time.unix_timestamp().try_into().ok()?, time.nanosecond()))
    };
    let day = || Some(on("T00:00:00Z")? + into_day);
    day().or_else(|| ["", "Z", ":00Z"].into_iter().find_map(on))
}

/// `None` if it is no length of time, and so may be a date.
fn span(text: &str) -> Result<Option<Duration>> {
    match blindmesh_node::parse_duration(text) {
        Err(blindmesh_node::BadDuration::Malformed) => Ok(None),
        span => Ok(Some(span?)),
    }
}

/// A moment or an age, in nanoseconds since 1970.
pub fn moment_ns(text: &str, into_day: Duration) -> Result<u64> {
    let moment = match span(text)? {
        Some(age) => SystemTime::UNIX_EPOCH.elapsed()?.checked_sub(age),
        None => moment(text, into_day),
    };
    let nanos = moment.and_then(|moment| moment.as_nanos().try_into().ok());
    nanos.context("expected a day such as 2027-01-04, a time such as 2027-01-04T18:30, or an age such as 7d")
}

/// The same in seconds, where a span such as 90d counts on from now.
pub fn moment_ahead_s(text: &str, into_day: Duration, latest_s: u64) -> Result<u64> {
    let moment = match span(text)? {
        Some(span) => SystemTime::UNIX_EPOCH.elapsed()?.checked_add(span),
        None => moment(text, into_day),
    };
    moment
        .map(|it| it.as_secs())
        .filter(|&it| it <= latest_s)
        .context("expected a date such as 2027-06-30, a time such as 2027-06-30T18:00, or a span such as 90d")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn selects(pattern: &str, name: &str) -> bool {
        Selection::new(pattern, Period { since: None, until: None, arrived_since: None })
            .unwrap()
            .has_name(name)
    }

    #[test]
    fn a_glob_selects_names_and_whole_folders_and_a_star_stays_in_one() {
        for pattern in [
            "gauge-7/20",
            "*/2027/01/*.csv",
            "gauge-?/2027",
            "gauge-*/",
            "**/04.csv",
            "gauge-{3,7}/2027/0[1-3]",
        ] {
            assert!(selects(pattern, "gauge-7/2027/01/04.csv"), "{pattern}");
        }
        for pattern in ["*/*.csv", "gauge-?/20", "*/2027/02/*", "gauge-8"] {
            assert!(!selects(pattern, "gauge-7/2027/01/04.csv"), "{pattern}");
        }
        assert!(selects("gauge/a[1]", "gauge/a[1].csv"));
    }

    #[test]
    fn a_wildcard_takes_whole_letters_two_stars_cross_folders_and_a_choice_can_be_empty() {
        for (pattern, name) in [
            ("g/n?vel.csv", "g/nível.csv"),
            ("g/n[ií]vel.csv", "g/nível.csv"),
            ("g/n[!a-z]vel.csv", "g/nível.csv"),
            ("g/**.dat", "g/2027/01.dat"),
            ("g/**/top.dat", "g/top.dat"),
            ("g/rain{,-2}.txt", "g/rain.txt"),
            ("g/[]-]\\*", "g/-*"),
        ] {
            assert!(selects(pattern, name), "{pattern}");
        }
        assert!(!selects("g/n??vel.csv", "g/nível.csv") && !selects("g[!a]top", "g/top"));
    }

    #[test]
    fn a_moment_is_a_day_a_time_or_an_age() {
        let seconds = |text| moment_ns(text, DAY).ok().map(|ns| ns / 1_000_000_000);
        let times = ["1970-01-02", "1970-01-01T01:00", "1970-01-01 01:00:05", "1970-01-01T02:00:00+01:00"];
        assert_eq!(times.map(seconds), [172_800, 3_600, 3_605, 3_600].map(Some));
        assert_eq!(seconds("0s").zip(seconds("7d")).map(|(now, then)| (now - then + 60) / 86_400), Some(7));
        assert_eq!(
            ["", "yesterday", "2027-02-30", "2027-1-4", "1969-12-30", "9999-01-01"].map(seconds),
            [None; 6]
        );
    }
}
