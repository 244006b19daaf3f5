//! Tables of files that are held in memory.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use blindmesh_table::{
    Bound, Dataset, DateOrder, Follower, Format, Gap, Listing, LoggerFile, Mesh, Notes, Output, Piece, Query,
    Session, Version,
};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use proptest::prelude::*;
use tempfile::TempDir;

struct Memory {
    listing: Listing,
    texts: Vec<Vec<u8>>,
    folder: TempDir,
    fetched_bytes: u64,
    /// The file that cannot be fetched.
    failing: Option<usize>,
}

/// The lines of a table as CSV, and what is said of it.
struct Got {
    lines: Vec<String>,
    said: String,
    is_short: bool,
}

impl Mesh for Memory {
    fn go_on_from(&mut self, asked: &[(usize, Version)]) -> Result<Vec<bool>> {
        let goes_on = |(place, it): &(usize, Version)| {
            blake3::hash(&self.texts[*place][..it.size as usize]).to_string() == it.fingerprint
        };
        Ok(asked.iter().map(goes_on).collect())
    }

    fn read(&mut self, wanted: &[(usize, Vec<Range<u64>>)], take: &mut dyn FnMut(Piece)) -> Result<()> {
        for (place, ranges) in wanted {
            for range in ranges.iter().filter(|_| self.failing != Some(*place)) {
                assert!(
                    self.listing.files[*place]
                        .gaps
                        .iter()
                        .all(|it| it.bytes.end <= range.start || range.end <= it.bytes.start)
                );
                self.fetched_bytes += range.end - range.start;
                self.texts[*place][range.start as usize..range.end as usize]
                    .chunks(777)
                    .for_each(|it| take(Piece::Bytes(it)));
            }
            take(Piece::End(if self.failing == Some(*place) {
                Err("no archive has it".to_owned())
            } else {
                Ok(())
            }));
        }
        Ok(())
    }
}

impl Memory {
    fn of(files: &[(&str, &str)]) -> Self {
        let (listing, texts, folder) = (Listing::default(), Vec::new(), tempfile::tempdir().unwrap());
        let mut memory = Self { listing, texts, folder, fetched_bytes: 0, failing: None };
        files.iter().for_each(|(name, text)| memory.append(name, text));
        memory
    }

    fn append(&mut self, name: &str, text: impl AsRef<[u8]>) {
        let place = self.listing.files.iter().position(|it| it.name == name).unwrap_or_else(|| {
            self.listing.files.push(LoggerFile { name: name.to_owned(), ..LoggerFile::default() });
            self.texts.push(Vec::new());
            self.texts.len() - 1
        });
        self.texts[place].extend(text.as_ref());
        let (fingerprint, size) =
            (blake3::hash(&self.texts[place]).to_string(), self.texts[place].len() as u64);
        self.listing.files[place].version = Version { key: name.to_owned(), fingerprint, size };
    }

    fn place_of(&self, place: usize, text: &str) -> Range<u64> {
        let start = str::from_utf8(&self.texts[place]).unwrap().find(text).unwrap();
        start as u64..(start + text.len()) as u64
    }

    fn retract(&mut self, place: usize, text: &str) {
        self.listing.files[place].cuts = vec![self.place_of(place, text)];
        self.listing.files.push(LoggerFile { is_retracted: true, ..self.listing.files[place].clone() });
        self.texts.push(self.texts[place].clone());
    }

    fn lose(&mut self, place: usize, text: &str) {
        self.listing.files[place].gaps =
            vec![Gap { bytes: self.place_of(place, text), ends_in_a_line: !text.ends_with('\n') }];
    }

    fn ask(
        &mut self,
        query: &Query,
        run: impl FnOnce(&mut Session, &Listing, &mut Self, &mut Output) -> Result<Notes>,
    ) -> Result<Got> {
        let (mut text, listing) = (Vec::new(), self.listing.clone());
        let mut session = Session::new(query, "", self.folder.path()).sorting_in(2000);
        let mut output = Output::new(Format::Csv, &mut text);
        self.fetched_bytes = 0;
        let notes = run(&mut session, &listing, self, &mut output)?;
        session.remember();
        output.finish()?;
        let lines = str::from_utf8(&text)?.lines().map(str::to_owned).collect();
        Ok(Got { lines, said: notes.lines().join("\n"), is_short: notes.is_short })
    }

    fn rows(&mut self, query: &Query) -> Result<Got> {
        self.ask(query, |session, listing, mesh, output| session.rows(listing, mesh, output))
    }

    fn all(&mut self) -> Got {
        self.rows(&Query::default()).unwrap()
    }

    fn last(&mut self, query: &Query, count: usize) -> Got {
        self.ask(query, |session, listing, mesh, output| session.last(count, listing, mesh, output)).unwrap()
    }

    fn news(&mut self, follower: &mut Follower) -> Vec<String> {
        let got = self.ask(&Query::default(), |session, listing, mesh, output| {
            session.news(follower, listing, mesh, output)
        });
        got.unwrap().lines.split_off(1)
    }

    fn update(&mut self, folder: &Path) -> (u64, Notes) {
        let (query, listing) = (Query::default(), self.listing.clone());
        let mut session = Session::new(&query, "", self.folder.path());
        Dataset::open(folder, "").unwrap().update(&mut session, &listing, self, false).unwrap()
    }
}

fn period(since: &str, until: &str) -> Query {
    Query { since: since.parse().ok(), until: until.parse().ok().map(Bound::to_its_end), ..Query::default() }
}

/// The row of a quarter of an hour, counted from the start of 2027.
fn row(number: i64) -> String {
    let time = jiff::civil::date(2027, 1, 1).at(0, 0, 0, 0) + jiff::SignedDuration::from_mins(15 * number);
    format!("{},{number}\n", time.strftime("%F %T"))
}

fn log(numbers: Range<i64>) -> String {
    format!("time,n\n{}", String::from_iter(numbers.map(row)))
}

/// The names of a dataset's columns, and how many rows each of its files has.
fn dataset(folder: &Path) -> (Vec<String>, BTreeMap<String, i64>) {
    let (mut names, mut rows) = (Vec::new(), BTreeMap::new());
    for path in folder
        .read_dir()
        .unwrap()
        .flatten()
        .flat_map(|it| it.path().read_dir())
        .flatten()
        .map(|it| it.unwrap().path())
    {
        let reader = ParquetRecordBatchReaderBuilder::try_new(std::fs::File::open(&path).unwrap()).unwrap();
        let own = Vec::from_iter(reader.schema().fields().iter().map(|it| it.name().clone()));
        assert!(names.is_empty() || names == own);
        names = own;
        rows.insert(
            path.strip_prefix(folder).unwrap().display().to_string(),
            reader.metadata().file_metadata().num_rows(),
        );
    }
    (names, rows)
}

#[test]
fn columns_go_by_name_and_a_changed_unit_makes_two() {
    let got = Memory::of(&[
        ("b/old", "time,level,file\n,m,\n2027-01-02,1.50,x\n"),
        ("b/new", "time,temp,level\n,C,ft\n2027-01-03,19,5\n"),
        ("a/other", "temp,time\n7,2027-01-04\n"),
    ])
    .all();
    let rows = ["a,2027-01-04,other,,,7,", "b,2027-01-02,old,1.5,x,,", "b,2027-01-03,new,,,19,5"];
    assert_eq!(got.lines[0], "station,time,file,level [m],file_2,temp,level [ft]");
    assert_eq!(got.lines[1..], rows);
    assert_eq!(got.said, "The unit of level changes, so it is two columns: level [m] and level [ft].");
}

#[test]
fn a_dated_row_comes_as_often_as_one_file_has_it_and_once_if_it_is_numbered() {
    let (tip, numbered) = ("2027-01-04 10:00,0.2\n", "2027-01-04 10:00,7,0.2\n");
    let got = Memory::of(&[
        ("tips/a", &format!("time,mm\n{tip}")),
        ("tips/b", &format!("time,mm\n{tip}{tip}")),
        ("tips/headless", &format!("{tip}{tip}")),
        ("numbered/a", &format!("time,RECORD,mm\n{numbered}{numbered}")),
        ("undated/a", "mm\n0\n0\n"),
        ("undated/b", "mm\n0\n"),
        ("unset/a", "time,mm\n2000-01-01 00:01,0\n"),
        ("unset/b", "time,mm\n2000-01-01 00:01,0\n"),
    ])
    .all();
    let count = |station: &str| got.lines.iter().filter(|it| it.starts_with(station)).count();
    assert_eq!(["tips", "numbered", "undated", "unset"].map(count), [2, 1, 3, 2]);
    assert!(
        got.said.contains("undated/a and undated/b may have one row twice")
            && got.said.contains("unset/a and unset/b")
    );
    assert!(!got.is_short && !got.said.contains("differ"), "{}", got.said);
}

#[test]
fn a_table_that_several_threads_spell_has_each_row_once_and_in_order() {
    const ROWS: i64 = 90_000;
    let every = |step| format!("time,n\n{}", String::from_iter((0..ROWS).step_by(step).map(row)));
    let got = Memory::of(&[("gauge/a", &every(2)), ("gauge/b", &every(3)), ("gauge/c", &every(1))]).all();
    let numbers = got.lines[1..].iter().map(|it| it.rsplit(',').next().unwrap().parse::<i64>().unwrap());
    assert!(numbers.eq(0..ROWS));
}

#[test]
fn a_correction_is_kept_beside_the_row_with_a_warning() {
    let got =
        Memory::of(&[("s/a", "time,n\n2027-01-04 10:00,1\n"), ("s/b", "time,n\n2027-01-04 10:00,2\n")]).all();
    assert_eq!(got.lines.len(), 3);
    assert!(got.said.starts_with("Rows differ at 2027-01-04 10:00:00, in s/a and s/b."), "{}", got.said);
}

#[test]
fn retracted_rows_are_left_out_wherever_they_recur_and_their_header_still_counts() {
    let mut memory = Memory::of(&[("s/a", &log(0..4)), ("s/copy", &log(1..5)), ("other/a", &log(1..2))]);
    memory.retract(0, &log(0..2));
    let got = memory.all();
    assert_eq!(
        Vec::from_iter(got.lines.iter().filter_map(|it| it.rsplit(',').next())),
        ["n", "1", "2", "3", "4"]
    );
    assert!(
        got.lines[1].starts_with("other")
            && got.said.contains("A row of s/copy was left out")
            && !got.is_short
    );
}

#[test]
fn a_retracted_row_under_a_renamed_column_is_kept_with_a_warning() {
    let mut memory = Memory::of(&[("s/a", &log(0..2)), ("s/edited", &log(1..2).replace(",n", ",number"))]);
    memory.retract(0, &row(1));
    let got = memory.all();
    assert!(
        got.lines.len() == 3 && got.said.contains("s/edited has the time and values of a retracted one"),
        "{}",
        got.said
    );
}

#[test]
fn a_line_that_is_left_out_is_told_of_in_the_periods_that_it_may_belong_to() {
    let text = format!("{}oops,x\n{}", log(0..5000), String::from_iter((5000..9000).map(row)));
    let mut memory = Memory::of(&[("s/a", &text)]);
    for _ in ["with no cache", "with one"] {
        let around = memory.rows(&period("2027-02-22", "2027-02-22")).unwrap();
        assert!(
            around.is_short && around.said.starts_with("Line 5002 of s/a was left out"),
            "{}",
            around.said
        );
        let later = memory.rows(&period("2027-03-01", "2027-03-01")).unwrap();
        assert_eq!((later.lines.len(), later.said.as_str()), (97, ""));
    }
    assert!(memory.fetched_bytes < text.len() as u64 / 3);
    assert!(Memory::of(&[("s/a", "n\n1\n")]).rows(&period("2027-01-01", "")).unwrap().is_short);
}

#[test]
fn a_time_that_is_not_read_and_a_very_long_header_are_told_of() {
    let long = "Site,Creek\n".repeat(30) + &log(0..1);
    let got = Memory::of(&[("s/a", "time,n\n46391.5,1\n"), ("s/b", &long)]).all();
    assert!(
        got.said.contains("the column time of s/a") && got.said.contains("Line 1 of s/b, like 30 more"),
        "{}",
        got.said
    );
}

#[test]
fn what_has_not_arrived_is_told_of_and_makes_no_false_row() {
    let mut memory = Memory::of(&[("s/a", &log(0..40)), ("s/b", &log(50..52))]);
    memory.lose(0, &format!("0\n{}{}", row(21), &row(22)[..3]));
    memory.lose(1, "time,n\n");
    let got = memory.all();
    assert_eq!(got.lines.len(), 1 + 37);
    assert!(
        got.is_short && got.said.contains("s/a lacks rows after") && got.said.contains("s/b was left out"),
        "{}",
        got.said
    );
}

#[test]
fn day_and_month_are_told_apart_by_a_stations_like_files_or_by_the_user() {
    let (vague, plain) = ("time,n\n03/04/2027 10:00,1\n", "time,n\n04/13/2027 10:00,2\n");
    assert_eq!(Memory::of(&[("s/a", vague), ("s/b", plain)]).all().lines[1], "s,2027-03-04 10:00:00,a,1");
    for other in [("t/b", plain), ("s/b", &plain.replace(",n", ",m"))] {
        let mut memory = Memory::of(&[("s/a", vague), other]);
        let got = memory.all();
        assert!(
            got.is_short && got.said.contains("s/a was left out") && got.said.contains("--dates"),
            "{}",
            got.said
        );
        assert!(got.lines.len() == 2 && got.lines[1].contains("2027-04-13"), "{:?}", got.lines);
        let told = memory.rows(&Query { order: Some(DateOrder::DayFirst), ..Query::default() }).unwrap();
        assert!(told.is_short && told.lines[1].starts_with("s,2027-04-03"));
    }
}

#[test]
fn times_keep_their_files_zone_unless_one_is_given() {
    let mut memory = Memory::of(&[
        ("a/f", "\"Time, GMT-04:00\",n\n2027-07-01 23:00,1\n"),
        ("b/f", "time,n\n2027-07-01 23:00,2\n"),
    ]);
    let day = period("2027-07-01", "2027-07-01");
    assert_eq!(
        memory.rows(&day).unwrap().lines[1..],
        ["a,2027-07-01 23:00:00-04:00,f,1", "b,2027-07-01 23:00:00,f,2"]
    );
    let in_denver = memory.rows(&Query { zone: "America/Denver".parse().ok(), ..day }).unwrap();
    assert_eq!(in_denver.lines[1..], ["a,2027-07-01 21:00:00-06:00,f,1", "b,2027-07-01 23:00:00-06:00,f,2"]);
}

#[test]
fn copied_rows_of_the_repeated_hour_come_once() {
    let (whole, again) =
        (["00:30,0", "01:00,1", "01:30,2", "01:00,3", "01:30,4", "02:00,5"], ["01:00,1", "01:30,2"]);
    let read = |header: &str, files: &[&[&str]]| {
        let mut memory = Memory::of(&[]);
        for (at, rows) in files.iter().enumerate() {
            let rows = String::from_iter(rows.iter().map(|it| format!("2026-11-01 {it}\n")));
            memory.append(&format!("weir/log{at}"), format!("{header}\n{rows}"));
        }
        let got = memory.rows(&Query { zone: "America/New_York".parse().ok(), ..Query::default() }).unwrap();
        Vec::from_iter(got.lines.iter().map(|it| it.replace("log1", "log0")))
    };
    for header in ["time,record", "time,a", "Time (EST/EDT),a"] {
        assert_eq!(read(header, &[&whole]).len(), 7);
        assert_eq!(read(header, &[&whole, &whole[3..]]), read(header, &[&whole]), "{header}");
        assert_eq!(read(header, &[&whole[3..4], &whole]), read(header, &[&whole]), "{header}");
    }
    assert_eq!(read("time,record", &[&[&whole[..3], &again].concat()]), read("time,record", &[&whole[..3]]));
    // In dry weather both passes have equal rows, though the log is rotated between them.
    assert_eq!(read("time,a", &[&["00:30,0", "01:00,0"], &["01:30,0", "01:00,0", "01:30,0"]]).len(), 6);
}

#[test]
fn a_period_that_a_missing_zone_may_have_emptied_is_told_of() {
    let mut memory = Memory::of(&[("s/a", &log(0..4))]);
    for _ in ["with no cache", "with one"] {
        let got = memory.rows(&period("2027-01-01T05:00Z", "")).unwrap();
        assert!(got.lines.len() == 1 && got.said.contains("--zone"), "{}", got.said);
    }
    assert_eq!(memory.rows(&period("2027-01-03T05:00Z", "")).unwrap().said, "");
}

#[test]
fn a_gap_that_a_retracted_file_leaves_is_said_to_be_retracted() {
    let mut memory = Memory::of(&[("s/a", &log(0..10)), ("s/b", &log(10..20)), ("s/c", &log(20..30))]);
    memory.retract(1, &log(10..20));
    memory.listing.files.remove(1);
    memory.texts.remove(1);
    let got = memory.ask(&period("", "2027-01-01T07:30"), |session, listing, mesh, output| {
        session.gaps(listing, mesh, output)
    });
    assert_eq!(got.unwrap().lines[1..], ["s,2027-01-01 02:15:00,a,2027-01-01 05:00:00,10,retracted"]);
}

#[test]
fn both_times_of_a_gap_are_spelled_alike_in_json() {
    let (mut memory, mut text) = (Memory::of(&[("s/a", &log(0..10)), ("s/b", &log(20..30))]), Vec::new());
    let ask = |session: &mut Session, listing: &Listing, mesh: &mut Memory, _: &mut Output| {
        let mut json = Output::new(Format::Json, &mut text);
        let notes = session.gaps(listing, mesh, &mut json)?;
        json.finish().map(|()| notes)
    };
    memory.ask(&period("", "2027-01-01T07:30"), ask).unwrap();
    let text = String::from_utf8(text).unwrap();
    assert!(
        text.contains(r#""time":"2027-01-01T02:15:00","file":"a","until":"2027-01-01T05:00:00""#),
        "{text}"
    );
}

#[test]
fn no_text_runs_as_a_formula() {
    let got =
        Memory::of(&[("s/=f", "time,@a,b,c,d\n2027-01-04,\"=HYPERLINK(\"\"x\"\",1)\",-2,-2+3,x;=1\n")]).all();
    assert_eq!(
        got.lines,
        ["station,time,file,'@a,b,c,d", "s,2027-01-04,'=f,\"'=HYPERLINK(\"\"x\"\",1)\",-2,'-2+3,x;'=1"]
    );
}

#[test]
fn the_last_rows_cost_little_once_the_times_are_known() {
    let mut memory = Memory::of(&[("s/a", &log(0..20_000)), ("s/status", "time,volts\n2028-01-01,12\n")]);
    let query = Query { columns: vec!["n".to_owned()], ..Query::default() };
    assert!(memory.last(&query, 1).lines[1].ends_with(",19999"));
    assert_eq!(
        memory.last(&Query::default(), 1).lines,
        ["station,time,file,volts", "s,2028-01-01,status,12"]
    );
    memory.append("s/a", row(20_000));
    assert!(memory.last(&query, 1).lines[1].ends_with(",20000") && memory.fetched_bytes < 100_000);
}

#[test]
fn gaps_are_told_from_a_change_of_interval_and_each_has_its_cause() {
    let rows = (0..20).chain(25..60).chain((60..140).step_by(4));
    let mut memory = Memory::of(&[("s/a", &format!("time,n\n{}", String::from_iter(rows.map(row))))]);
    memory.lose(0, &(row(40) + &row(41)));
    let query = period("2027-01-01", "2027-01-02T10:30");
    let mut gaps = |has_losses: bool| {
        memory.listing.with_losses.extend(has_losses.then(|| "s".to_owned()));
        memory
            .ask(&query, |session, listing, mesh, output| session.gaps(listing, mesh, output))
            .unwrap()
            .lines
    };
    let expected = |cause| {
        [
            "station,time,file,until,missing_rows,cause".to_owned(),
            "s,2027-01-01 04:45:00,a,2027-01-01 06:15:00,5,never_recorded".to_owned(),
            format!("s,2027-01-01 09:45:00,a,2027-01-01 10:30:00,2,{cause}"),
        ]
    };
    assert_eq!((gaps(false), gaps(true)), (expected("waiting").into(), expected("lost").into()));
}

#[test]
fn a_follower_gets_rows_that_were_held_up_and_no_copy() {
    let (mut memory, mut follower) = (Memory::of(&[("s/a", &log(0..6))]), Follower::default());
    memory.lose(0, &format!("{}{}", row(2), &row(3)[..5]));
    assert_eq!(memory.news(&mut follower).len(), 2);
    memory.listing.files[0].gaps.clear();
    memory.failing = Some(0);
    assert_eq!(memory.news(&mut follower).len(), 0);
    memory.failing = None;
    assert_eq!(memory.news(&mut follower), memory.all().lines[3..]);
    let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    packer.write_all(log(0..7).as_bytes()).unwrap();
    memory.append("s/a.gz", packer.finish().unwrap());
    assert_eq!(memory.news(&mut follower), ["s,2027-01-01 01:30:00,a.gz,6"]);
}

#[test]
fn a_follower_gets_an_object_of_json_once_though_its_line_ends_later() {
    let object = |minute: u32| format!("{{\"time\":\"2027-01-01 00:0{minute}\",\"level\":{minute}}}");
    let (mut memory, mut follower) = (Memory::of(&[("s/a", &object(1))]), Follower::default());
    assert_eq!(memory.news(&mut follower), ["s,2027-01-01 00:01:00,a,1"]);
    memory.append("s/a", format!("\n{}\n", object(2)));
    assert_eq!(memory.news(&mut follower), ["s,2027-01-01 00:02:00,a,2"]);
}

#[test]
fn lines_that_a_librarian_has_placed_elsewhere_are_not_fetched_and_still_counted() {
    let rows = |numbers: Range<usize>| String::from_iter(numbers.map(|it| row(it as _)));
    let text = format!("{}torn\n{}", log(0..5000), rows(5000..9000));
    let query =
        Query { since: "2027-02-22".parse().ok(), until: "2027-02-23".parse().ok(), ..Query::default() };
    let (whole, mut memory) =
        (Memory::of(&[("s/a", &text)]).rows(&query).unwrap(), Memory::of(&[("s/a", &text)]));
    let outside = [1..4900, 5200..9000].map(|it| (memory.place_of(0, &rows(it.clone())), it.len() as u64));
    memory.listing.files[0].outside = outside.into();
    for _ in 0..2 {
        let got = memory.rows(&query).unwrap();
        assert!(got.said.contains("Line 5002") && memory.fetched_bytes < 10_000, "{}", got.said);
        assert_eq!((got.lines.len(), &got.lines, &got.said), (97, &whole.lines, &whole.said));
    }
    memory.listing.files[0].outside.clear();
    assert_eq!(memory.all().lines.len(), 9001);
}

#[test]
fn a_dataset_is_written_again_only_where_it_has_changed() {
    let (mut memory, folder) =
        (Memory::of(&[("s/a", &log(0..3000)), ("t/a", &log(0..1))]), tempfile::tempdir().unwrap());
    let folder = folder.path();
    let rows = || Vec::from_iter(dataset(folder).1.into_values());
    assert_eq!((memory.update(folder).0, memory.update(folder).0, rows()), (3, 0, vec![2976, 24, 1]));
    let state = std::fs::read(folder.join("_blindmesh.json")).unwrap();
    memory.append("s/a", row(3000));
    assert_eq!((memory.update(folder).0, rows()), (1, vec![2976, 25, 1]));
    // As if it had been killed before it wrote down what it had done.
    std::fs::write(folder.join("_blindmesh.json"), state).unwrap();
    memory.append("s/a", row(3001));
    memory.failing = Some(0);
    assert!(memory.update(folder).1.is_short && rows() == [2976, 25, 1]);
    memory.failing = None;
    assert!(!memory.update(folder).1.is_short && rows() == [2976, 26, 1]);
    memory.append("t/b", "time,more\n2027-01-09,1\n");
    assert_eq!((memory.update(folder).0, dataset(folder).0.len()), (3, 5));
    memory.retract(0, &String::from_iter((2976..3002).map(row)));
    memory.update(folder);
    assert_eq!(Vec::from_iter(dataset(folder).1.into_keys()), ["s/2027-01.parquet", "t/2027-01.parquet"]);
    std::fs::remove_file(folder.join("t/2027-01.parquet")).unwrap();
    assert_eq!((memory.update(folder).0, rows()), (1, vec![2976, 2]));
    assert!(Dataset::open(folder, "another").is_err() && Dataset::open(&folder.join("s"), "").is_err());
}

fn of_column(name: &str) -> Query {
    Query { columns: vec![name.to_owned()], ..Query::default() }
}

#[test]
fn rows_after_a_gap_are_in_doubt_until_a_header_comes_or_the_gap_is_lost() {
    let mut memory = Memory::of(&[("s/a", &log(0..40))]);
    memory.lose(0, &row(20));
    assert!(memory.last(&Query::default(), 1).is_short);
    memory.listing.with_losses.insert("s".to_owned());
    let got = memory.last(&Query::default(), 1);
    assert!(!got.is_short && got.said.contains("before a gap"), "{}", got.said);
    assert_eq!(memory.news(&mut Follower::default()).len(), 39);
    memory.listing.with_losses.clear();
    memory.append("s/a", log(40..42));
    assert_eq!(memory.last(&Query::default(), 1).said, "");

    let object = |minute: u32| format!("{{\"time\":\"2027-01-01 00:0{minute}\",\"level\":{minute}}}\n");
    let mut memory = Memory::of(&[("s/a", &String::from_iter((0..4).map(object)))]);
    memory.lose(0, &object(1));
    assert_eq!(memory.news(&mut Follower::default()).len(), 3);
}

#[test]
fn the_last_row_is_in_doubt_while_a_clock_is_reset() {
    let mut memory = Memory::of(&[("s/a", &(log(0..4) + "2000-01-01 00:15:00,4\n"))]);
    assert!(memory.last(&Query::default(), 1).is_short && !memory.all().is_short);
    memory.append("s/a", row(5));
    assert_eq!(memory.last(&Query::default(), 1).said, "");
    assert!(!Memory::of(&[("s/a", "time,n\n1999-05-01 10:00,1\n")]).last(&Query::default(), 1).is_short);
}

#[test]
fn a_log_with_no_header_takes_that_of_the_log_before_it_and_of_no_other() {
    let mut memory = Memory::of(&[("s/a.1", &log(0..4)), ("s/a", &row(4)), ("s/copy", &row(3))]);
    let got = memory.rows(&of_column("n")).unwrap();
    assert!(
        got.is_short && got.said.starts_with("Rows of s/a were left out") && !got.said.contains("copy"),
        "{}",
        got.said
    );
    memory.listing.files[1].follows = Some("s/a.1".to_owned());
    let got = memory.last(&of_column("n"), 1);
    assert!(!got.is_short && got.said.contains("the log before it, s/a.1"), "{}", got.said);
    assert_eq!(got.lines, ["station,time,file,n", "s,2027-01-01 01:00:00,a,4"]);
}

#[test]
fn an_order_of_dates_is_not_borrowed_from_a_retracted_file_or_against_a_files_own_rows() {
    let (march, july) = ("time,n\n13/03/2027 10:00,1\n", "time,n\n07/01/2027 10:00,2\n07/02/2027 10:00,3\n");
    let got = Memory::of(&[("s/a", march), ("s/b", july)]).all();
    assert!(got.is_short && got.lines.len() == 2, "{}", got.said);
    let mut memory = Memory::of(&[("s/a", march), ("s/b", "time,n\n01/07/2027 10:00,2\n")]);
    assert!(memory.all().said.contains("They were read day first"));
    memory.retract(0, march);
    let got = memory.all();
    assert!(got.is_short && got.lines.len() == 1 && !got.said.contains("13/03"), "{}", got.said);
}

#[test]
fn a_retracted_file_takes_no_row_from_one_that_it_spares() {
    let mut memory = Memory::of(&[("s/south", &log(0..4)), ("s/north", &log(0..4)), ("s/copy", &log(3..5))]);
    memory.retract(0, &log(0..4));
    assert_eq!(memory.all().lines.len(), 2);
    memory.listing.files[3].spares.insert("s/north".to_owned());
    assert_eq!(memory.all().lines.len(), 6);
}

#[test]
fn a_gap_is_listed_beside_a_lone_row_and_beside_a_longer_gap() {
    let gaps = |numbers: &[i64], query: Query| {
        let mut memory =
            Memory::of(&[("s/a", &(log(0..20) + &String::from_iter(numbers.iter().map(|&it| row(it)))))]);
        let got = memory.ask(&query, |session, listing, mesh, output| session.gaps(listing, mesh, output));
        got.unwrap().lines.split_off(1)
    };
    assert_eq!(
        gaps(&[96], period("2027-01-02", "2027-01-03")),
        ["s,2027-01-02 00:00:00,a,2027-01-04 00:00:00,,unheard"]
    );
    assert!(gaps(&[96, 500], period("2027-01-02", "2027-01-03"))[0].ends_with("never_recorded"));
    assert_eq!(gaps(&[96, 400], period("", "2027-01-05T04:10")).len(), 2);
}

#[test]
fn a_dataset_that_an_earlier_release_left_short_is_written_again() {
    let (mut memory, folder) = (Memory::of(&[("s/a", &log(0..3000))]), tempfile::tempdir().unwrap());
    let (folder, files) = (folder.path(), &memory.listing.files);
    let query =
        "2 None Options { order: None, encoding: Encoding { UTF-8 }, takes_unended: false } None None []";
    let state = serde_json::json!({"pattern": "", "query": query, "files": files, "months": {"s": []}, "short": ["s"]});
    std::fs::write(folder.join("_blindmesh.json"), state.to_string()).unwrap();
    std::fs::write(folder.join("_blindmesh.lock"), "").unwrap();
    assert!(Dataset::open(folder, "another").is_err());
    assert!(!memory.update(folder).1.is_short);
    assert_eq!(Vec::from_iter(dataset(folder).1.into_values()), [2976, 24]);
}

#[test]
fn a_file_that_a_dataset_never_had_holds_up_no_other_and_nor_does_a_station_with_zones() {
    let (mut memory, folder) = (Memory::of(&[("s/a", &log(0..30))]), tempfile::tempdir().unwrap());
    let rows = || Vec::from_iter(dataset(folder.path()).1.into_values());
    memory.update(folder.path());
    memory.append("s/a", row(30));
    memory.append("s/rotten", log(40..41));
    memory.append("t/a", "time,n\n2027-01-01T00:00Z,1\n");
    memory.failing = Some(1);
    assert!(memory.update(folder.path()).1.is_short && rows() == [31]);
    memory.failing = None;
    assert!(memory.update(folder.path()).1.is_short && rows() == [32]);
}

#[test]
fn a_dataset_takes_times_with_a_zone_once_all_those_with_none_are_retracted() {
    for runs_between in [false, true] {
        let (mut memory, folder) = (Memory::of(&[("s/a", &log(0..30))]), tempfile::tempdir().unwrap());
        memory.update(folder.path());
        memory.retract(0, &String::from_iter((0..30).map(row)));
        if runs_between {
            memory.update(folder.path());
        }
        memory.append("s/b", "time,n\n2027-01-01T00:00+01:00,100\n");
        assert!(!memory.update(folder.path()).1.is_short);
        assert_eq!(Vec::from_iter(dataset(folder.path()).1.into_values()), [1]);
    }
}

#[test]
fn an_unsure_listing_holds_a_station_only_if_it_lacks_a_file_and_says_so() {
    let mut memory = Memory::of(&[("s/a", &log(0..30)), ("s/b", &log(30..40))]);
    let folder = tempfile::tempdir().unwrap();
    let rows = || Vec::from_iter(dataset(folder.path()).1.into_values());
    memory.update(folder.path());
    memory.listing.unsure.insert("s".to_owned());
    memory.retract(0, &row(3));
    assert!(!memory.update(folder.path()).1.is_short && rows() == [39]);
    memory.append("s/c", "time,more\n2027-01-09,1\n");
    assert!(!memory.update(folder.path()).1.is_short && rows() == [40]);
    _ = (memory.listing.files.remove(1), memory.texts.remove(1));
    let notes = memory.update(folder.path()).1;
    assert!(notes.is_short && notes.lines().concat().contains("s was left as it was") && rows() == [40]);
}

#[test]
fn a_copy_with_no_header_does_not_take_borrowed_names_from_a_row() {
    let mut memory = Memory::of(&[("s/a-1", &log(0..4)), ("s/a-2", &row(4)), ("s/a", &row(4))]);
    memory.listing.files[2].follows = Some("s/a-1".to_owned());
    let got = memory.rows(&of_column("n")).unwrap();
    assert!(!got.is_short && got.lines.len() == 6, "{}", got.said);
    assert_eq!(got.lines[5], "s,2027-01-01 01:00:00,a,4");
}

/// What a logger adds to one of its files: some rows, perhaps after a new header or a bad line, and where the saving is cut.
fn additions() -> impl Strategy<Value = Vec<(usize, Range<i64>, u8, usize)>> {
    let rows = (0..6000i64, prop_oneof![0..4i64, 0..40i64, 0..2500i64])
        .prop_map(|(first, count)| first..first + count);
    prop::collection::vec((0..3usize, rows, 0..8u8, 0..30usize), 1..9)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn neither_the_cache_nor_following_changes_the_table(additions in additions(), day in 1..28, count in 1..200usize) {
        let (mut memory, mut follower, mut followed) = (Memory::of(&[]), Follower::default(), Vec::new());
        let (mut unsaved, mut is_swapped) = (["time,n\n"; 3].map(str::to_owned), [false; 3]);
        let mut written = [(); 3].map(|()| BTreeMap::<_, usize>::new());
        let query = period(&format!("2027-02-{day:02}"), &format!("2027-02-{:02}", day + 1));
        let last_steps = (0..3).map(|file| (file, 0..0, 7, 0));
        for (file, numbers, oddity, held_back) in additions.into_iter().chain(last_steps) {
            is_swapped[file] ^= oddity == 0;
            unsaved[file] += match oddity {
                0 => ["time,n\n", "n,time\n"][usize::from(is_swapped[file])],
                1 if !written[file].is_empty() => "restart\n",
                _ => "",
            };
            for number in numbers {
                *written[file].entry(number).or_default() += 1;
                unsaved[file] += &if is_swapped[file] { format!("{number},{}\n", &row(number)[..19]) } else { row(number) };
            }
            let rest = unsaved[file].split_off(unsaved[file].len().saturating_sub(held_back));
            memory.append(&format!("s/{file}"), std::mem::replace(&mut unsaved[file], rest));
            followed.extend(memory.news(&mut follower));
            let mut afresh = Memory { listing: memory.listing.clone(), texts: memory.texts.clone(), ..Memory::of(&[]) };
            let (cached, uncached) = (memory.rows(&query).unwrap(), afresh.rows(&query).unwrap());
            prop_assert_eq!((cached.lines, cached.said), (uncached.lines, uncached.said));
            let all = afresh.all().lines;
            prop_assert_eq!(&memory.last(&Query::default(), count).lines[1..], &all[all.len().saturating_sub(count).max(1)..]);
        }
        let most = |number: i64| written.iter().filter_map(|it| it.get(&number)).max().copied().unwrap_or(0);
        let expected = Vec::from_iter((0..9000).flat_map(|it| vec![it; most(it)]));
        let numbers = |lines: &[String]| Vec::from_iter(lines.iter().map(|it| it.rsplit(',').next().unwrap().parse::<i64>().unwrap()));
        prop_assert_eq!(&numbers(&memory.all().lines[1..]), &expected);
        let mut followed = numbers(&followed);
        followed.sort_unstable();
        prop_assert_eq!(followed, expected);
    }
}
