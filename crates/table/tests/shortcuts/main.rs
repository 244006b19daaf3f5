//! Every shortcut gives what filtering a fresh, whole table gives, or says that it is short. `SEEDS=100..200` tries others.

mod world;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, TimestampMicrosecondType};
use blindmesh_table::{Dataset, Follower, Format, Listing, NeedsEveryFile, Notes, Output, Query, Session};
use jiff::civil::DateTime;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rand::prelude::*;
use serde_json::Value;

use self::world::{Link, STATIONS, World};

const STEPS: usize = 16;

/// A station, a time, and the number of the reading that the level is of.
type Row = (String, DateTime, Option<i64>);

struct Got {
    lines: Vec<Value>,
    notes: Notes,
}

/// A follower, and the numbers of the readings that it has had.
struct Alarm {
    follower: Follower,
    cache: tempfile::TempDir,
    had: BTreeSet<i64>,
    /// Whether it may be given a row under an old header, so long as the true one follows.
    is_hasty: bool,
}

fn ask(
    query: &Query,
    cache: &Path,
    mut link: Link,
    run: impl FnOnce(&mut Session, &Listing, &mut Link, &mut Output) -> Result<Notes>,
) -> (Vec<Value>, Result<Notes>) {
    let (mut text, mut session) = (Vec::new(), Session::new(query, "", cache));
    let mut output = Output::new(Format::Json, &mut text);
    let notes = run(&mut session, &link.listing.clone(), &mut link, &mut output);
    session.remember();
    output.finish().unwrap();
    (text.split_inclusive(|&it| it == b'\n').map(|it| serde_json::from_slice(it).unwrap()).collect(), notes)
}

fn table(query: &Query, last: Option<usize>, cache: &Path, link: Link) -> Result<Got> {
    let (lines, notes) = ask(query, cache, link, |session, listing, link, output| match last {
        Some(count) => session.last(count, listing, link, output),
        None => session.rows(listing, link, output),
    });
    Ok(Got { lines, notes: notes? })
}

fn rows_of(lines: &[Value]) -> Vec<Row> {
    let row = |it: &Value| {
        let number = it["Level"].as_f64().map(|it| it.floor() as i64);
        (it["station"].as_str().unwrap().to_owned(), it["time"].as_str().unwrap().parse().unwrap(), number)
    };
    lines.iter().map(row).collect()
}

fn is_true(world: &World, (station, time, number): &Row) -> bool {
    number.and_then(|it| world.readings.get(usize::try_from(it).ok()?)) == Some(&(station, *time))
}

fn rows_in(folder: &Path) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    for station in STATIONS {
        let months = fs::read_dir(folder.join(station)).into_iter().flatten().map(|it| it.unwrap().path());
        for month in BTreeSet::from_iter(months).into_iter().filter(|it| it.is_file()) {
            for batch in ParquetRecordBatchReaderBuilder::try_new(fs::File::open(month)?)?.build()? {
                let batch = batch?;
                let times = batch["time"].as_primitive::<TimestampMicrosecondType>();
                let levels = batch.column_by_name("Level").map(|it| it.as_primitive::<Float64Type>());
                let mut levels = levels.into_iter().flatten();
                for time in times.values() {
                    let time = jiff::tz::Offset::UTC.to_datetime(jiff::Timestamp::from_microsecond(*time)?);
                    rows.push((
                        station.to_owned(),
                        time,
                        levels.next().flatten().map(|it| it.floor() as i64),
                    ));
                }
            }
        }
    }
    Ok(rows)
}

fn differ(got: &[Row], expected: &[Row]) -> String {
    let at = got.iter().zip(expected).take_while(|it| it.0 == it.1).count();
    format!("{} rows for {}, and {:?} for {:?}", got.len(), expected.len(), got.get(at), expected.get(at))
}

fn of_levels() -> Query {
    Query { columns: vec!["Level".to_owned()], ..Query::default() }
}

fn check_a_query(world: &mut World, plain: &Got, cache: &Path, flaky: &Link) -> Result<()> {
    let mut query = if world.dice.random() { of_levels() } else { Query::default() };
    let last = *[None, None, Some(1), Some(40)].choose(&mut world.dice).unwrap();
    let mut ends = [(); 2].map(|()| world.readings.choose(&mut world.dice).unwrap().1);
    ends.sort();
    let [since, until] = ends.map(|it| Some(it).filter(|_| world.dice.random()));
    [query.since, query.until] = [since, until].map(|it| it.map(|it| it.to_string().parse().unwrap()));
    let has_a_librarian = flaky.is_sound() && world.dice.random();
    let link = if has_a_librarian { world.link(query.written_period()) } else { flaky.clone() };
    let asked =
        format!("{since:?} to {until:?}, {last:?}, {:?}, librarian: {has_a_librarian}", query.columns);
    let got = match table(&query, last, cache, link) {
        Err(error) if error.is::<NeedsEveryFile>() => table(&query, last, cache, flaky.clone()),
        got => got,
    };
    let got = match got {
        Err(error) if !flaky.is_sound() || error.to_string().contains("no column") && !is_named(plain) => {
            return Ok(());
        }
        got => got.context(asked.clone())?,
    };
    let (rows, mut expected) = (rows_of(&got.lines), rows_of(&plain.lines));
    if got.notes.is_short || !flaky.listing.unsure.is_empty() {
        let is_due = plain.notes.is_short || !flaky.is_sound() || !is_named(plain);
        ensure!(is_due, "{asked} is refused for nothing: {:?}", got.notes.lines());
        return Ok(());
    }
    expected.retain(|it| since.is_none_or(|since| since <= it.1) && until.is_none_or(|until| it.1 < until));
    let of_stations = expected.chunk_by(|one, other| one.0 == other.0);
    let expected = Vec::from_iter(
        of_stations.flat_map(|it| &it[it.len().saturating_sub(last.unwrap_or(usize::MAX))..]).cloned(),
    );
    ensure!(rows == expected, "{asked} gives {}: {:?}", differ(&rows, &expected), got.notes.lines());
    let untrue = rows.iter().find(|it| it.2.is_some() && !is_true(world, it));
    ensure!(untrue.is_none(), "{asked} gives {untrue:?}: {:?}", got.notes.lines());
    Ok(())
}

fn is_named(plain: &Got) -> bool {
    plain.lines.iter().all(|it| it["Level"].is_number())
}

impl Alarm {
    fn new(last: Option<usize>, is_hasty: bool) -> Self {
        Self {
            follower: Follower::new(last, is_hasty),
            cache: tempfile::tempdir().unwrap(),
            had: BTreeSet::new(),
            is_hasty,
        }
    }

    fn look(&mut self, world: &World, link: &Link) -> Result<()> {
        let (lines, notes) =
            ask(&of_levels(), self.cache.path(), link.clone(), |session, listing, link, output| {
                session.news(&mut self.follower, listing, link, output)
            });
        if link.is_sound() {
            notes?;
        }
        for row in rows_of(&lines) {
            let is_true = is_true(world, &row);
            ensure!(is_true || self.is_hasty, "a follower is given {row:?}");
            ensure!(!is_true || self.had.insert(row.2.unwrap()), "a follower is given {row:?} again");
        }
        Ok(())
    }
}

fn check_the_folder(
    folder: &Path,
    cache: &Path,
    plain: &Got,
    mut link: Link,
    is_killed: Option<&Row>,
) -> Result<()> {
    let (query, before, is_sound) = (Query::default(), rows_in(folder)?, link.is_sound());
    // A month that cannot be written ends the run there, as a kill would.
    let obstacle = is_killed.map(|it| folder.join(&it.0).join(it.1.strftime("%Y-%m.parquet").to_string()));
    let obstacle = obstacle.filter(|it| folder.exists() && fs::create_dir_all(it).is_ok());
    let mut session = Session::new(&query, "", cache);
    let outcome = Dataset::open(folder, "")?.update(&mut session, &link.listing.clone(), &mut link, true);
    session.remember();
    obstacle.iter().try_for_each(fs::remove_dir)?;
    let (after, expected) = (rows_in(folder)?, rows_of(&plain.lines));
    if is_sound && obstacle.is_none() {
        let notes = outcome?.1;
        ensure!(after == expected, "the folder has {}", differ(&after, &expected));
        ensure!(notes.is_short == plain.notes.is_short, "{:?} for {:?}", notes.lines(), plain.notes.lines());
    } else if obstacle.is_none() {
        let (after, expected) = (BTreeSet::from_iter(after), BTreeSet::from_iter(expected));
        let lost = before.iter().find(|it| expected.contains(it) && !after.contains(it));
        ensure!(lost.is_none(), "the folder has lost {lost:?}");
    }
    Ok(())
}

fn play(world: &mut World) -> Result<()> {
    let scratch = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let (cache, folder, at_first) = (scratch.path(), scratch.path().join("table"), world.readings.len());
    let mut alarms = [Alarm::new(None, false), Alarm::new(None, true), Alarm::new(Some(1), false)];
    alarms.iter_mut().try_for_each(|it| it.look(world, &world.link(None)))?;
    let at_its_start = alarms[2].had.clone();
    for step in 0..=STEPS {
        if step < STEPS {
            world.step()
        } else {
            world.heal()
        }
        let (sound, fresh) = (world.link(None), || tempfile::tempdir_in(cache).unwrap());
        let plain = table(&Query::default(), None, fresh().path(), sound.clone())?;
        let flaky = if step < STEPS { world.flaky_link() } else { sound.clone() };
        (0..3).try_for_each(|_| check_a_query(world, &plain, cache, &flaky))?;
        let gaps = |cache: &Path| {
            let until = Query { until: "2028-01-01".parse().ok(), ..Query::default() };
            let (lines, notes) = ask(&until, cache, sound.clone(), |session, listing, link, output| {
                session.gaps(listing, link, output)
            });
            // The last gap of each station ends at this moment.
            let causes =
                lines.iter().map(|it| (it["station"].clone(), it["time"].clone(), it["cause"].clone()));
            (Vec::from_iter(causes.filter(|it| it.2 != "unheard")), notes.unwrap().is_short)
        };
        ensure!(gaps(cache) == gaps(fresh().path()), "the cache changes the gaps");
        for (at, alarm) in alarms.iter_mut().enumerate() {
            alarm.look(world, &flaky).with_context(|| format!("follower {at}"))?;
        }
        let rows = rows_of(&plain.lines);
        let is_killed = rows.last().filter(|_| step < STEPS && world.dice.random_bool(0.3));
        check_the_folder(&folder, cache, &plain, flaky, is_killed)?;
        if step == STEPS {
            ensure!(
                rows.iter().all(|it| is_true(world, it)),
                "the healed table is false: {:?}",
                plain.notes.lines()
            );
            ensure!(
                plain.notes.is_short || rows.len() == world.readings.len(),
                "the healed table lacks rows"
            );
            let all = BTreeSet::from_iter(rows.iter().filter_map(|it| it.2));
            let later = BTreeSet::from_iter(all.range(at_first as i64..).chain(&at_its_start).copied());
            for (at, (alarm, due)) in alarms.iter().zip([&all, &all, &later]).enumerate() {
                let missed = due.difference(&alarm.had).next();
                ensure!(missed.is_none(), "follower {at} has missed reading {missed:?}");
            }
            let old = alarms[2].had.range(..at_first as i64).find(|it| !at_its_start.contains(it));
            ensure!(old.is_none(), "the alarm has had reading {old:?}, which is from before its start");
        }
    }
    Ok(())
}

#[test]
fn every_shortcut_gives_what_the_plain_table_does_or_says_that_it_is_short() {
    let seeds = std::env::var("SEEDS").unwrap_or("0..40".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    let mut failures = BTreeMap::new();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let mut world = World::new(seed);
        if let Err(error) = play(&mut world) {
            println!("Seed {seed}: {error:#}\n  {}", world.story.join("\n  "));
            failures.insert(seed, error);
        }
    }
    assert!(failures.is_empty(), "these seeds fail: {:?}", failures.keys());
}
