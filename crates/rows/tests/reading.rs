//! What loggers write, and what is made of it.

mod common;

use std::io::Write;

use blindmesh_rows::{DateOrder, Gatherer, Kind, Options, Parser, RowSet, Shared, shared};
use common::{read, read_with, rows};
use proptest::prelude::*;

fn gzip(text: &str) -> Vec<u8> {
    let mut packer = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    packer.write_all(text.as_bytes()).unwrap();
    packer.finish().unwrap()
}

fn toa5(table: &str, names: &str, rows: &str) -> String {
    format!(
        "\"TOA5\",\"weir\",\"CR1000\",\"1234\",\"Std.32\",\"CPU:river.CR1\",\"5678\",\"{table}\"\r\n\
         \"TIMESTAMP\",\"RECORD\",{names}\r\n\"TS\",\"RN\",\"m\"\r\n\"\",\"\",\"Avg\"\r\n{rows}"
    )
}

#[test]
fn every_spelling_of_one_table_gives_the_same_rows() {
    let plain = "time,level,note\n2027-01-04 13:00,1.5,dry\n2027-01-04 13:15,-2,\n";
    let utf16 = Vec::from_iter(format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes));
    let (start, end) = plain.split_at(30);
    let texts = [
        plain.to_owned(),
        plain.replace('\n', "\r\n"),
        plain.replace('\n', "\r"),
        plain.replace('\n', ",\n\n,,\n"),
        plain.replace(',', "\t"),
        plain.replace(',', " | "),
        plain.replace(',', ";").replace('.', ","),
        plain.replace("1.5", "\"1,50\"").replace("-2,", "-2.0e0,NAN"),
        plain.replace("2027-01-04 13", "4 Jan 2027 1").replace(":00", ":00 PM").replace(":15", ":15:00 pm"),
        plain.replace("2027-01-04 13:", "2027010413"),
        plain.replace("time", "date,time").replace("04 ", "04,"),
        format!("\u{feff}{plain}"),
        format!("# {plain}"),
        format!("Upper weir, left bank\nSite,Creek\nElevation,312\nLaunched,2026-12-01 09:00\n\n{plain}"),
        plain.replace("note\n", "note\n,m,\n"),
        format!("{plain}\0\0\0"),
        plain.replace('\n', "\n\0"),
        plain.chars().flat_map(|it| [it, '\0']).collect(),
        "year,month,day,hour,minute,level,note\n2027,1,4,13,0,1.5,dry\n2027,1,4,13,15,-2,\n".to_owned(),
        "{\"time\":\"2027-01-04T13:00:00\",\"level\":1.5,\"note\":\"dry\"}\n{\"level\":-2,\"time\":\"2027-01-04T13:15\"}"
            .to_owned(),
    ];
    let packed = [utf16, gzip(plain), [gzip(start), gzip(end)].concat()];
    for text in texts.into_iter().map(String::into_bytes).chain(packed) {
        let expected = ["2027-01-04T13:00:00 level=1.5 note='dry'", "2027-01-04T13:15:00 level=-2"];
        assert_eq!(rows(&text), expected, "{}", String::from_utf8_lossy(&text));
        assert_eq!(shared(&RowSet::of(&text), &RowSet::of(plain.as_bytes())), Shared::Dated);
    }
}

#[test]
fn the_makers_formats_are_read() {
    assert_eq!(
        rows(toa5("Level", "\"T(1,2)\"", "\"2027-01-04 24:00:00\",7,0.42\r\n\"2027-01-05 00:15:00\",8\r\n")),
        ["2027-01-05T00:00:00 RECORD=7 T(1,2)=0.42", "TooFewValues"]
    );
    assert_eq!(
        rows(format!("sep=,\n{}", toa5("Level", "a", "\"2027-01-04\",7,1\n"))),
        ["2027-01-04T00:00:00 RECORD=7 a=1"]
    );
    let hobo = "\"Plot Title: Creek\"\n\"#\",\"Date Time, GMT-04:00\",\"Temp, °C (LGR S/N: 102, SEN S/N: 102)\",\
                \"Stopped (LGR S/N: 102)\"\n1,2027/01/04 01:00:00 PM,19.282\n2,2027/01/04 01:30:00 PM,,Logged\n";
    assert_eq!(
        rows(hobo),
        ["2027-01-04T13:00:00-04 #=1 Temp, °C=19.282", "2027-01-04T13:30:00-04 #=2 Stopped='Logged'"]
    );
    let rdb = "# USGS\n#\nagency_cd\tsite_no\tdatetime\ttz_cd\tflow\n5s\t15s\t20d\t6s\t14n\n\
               USGS\t02177000\t2012-09-01 00:15\tCDT\t191\n";
    assert_eq!(
        rows(rdb),
        ["2012-09-01T00:15:00-05 agency_cd='USGS' site_no='02177000' tz_cd='CDT' flow=191"]
    );
    assert_eq!(rows("{\"ts\":1799067600,\"air\":{\"t\":3}}\n"), ["2027-01-04T13:00:00+00 air.t=3"]);
    assert_eq!(rows("time level\n2027-01-04 13:00   1.5\n"), ["2027-01-04T13:00:00 level=1.5"]);
    assert_eq!(rows("time,10,20\n2027-01-04,1,2\n"), ["2027-01-04T00:00:00 10=1 20=2"]);
}

#[test]
fn preambles_give_instruments_units_and_headings() {
    let solinst = |serial: u32| {
        format!("Serial_number:\n{serial}\nLEVEL\nUNIT: ft\nDate,Time,ms,LEVEL\n2027/01/04,10:00:00,0,1.5\n")
    };
    assert_eq!(rows(solinst(1)), ["2027-01-04T10:00:00 ms=0 LEVEL=1.5"]);
    assert_eq!(
        shared(&RowSet::of(solinst(1).as_bytes()), &RowSet::of(solinst(2).as_bytes())),
        Shared::Nothing
    );
    let (mut parser, mut unit) = (Parser::new(Options::default()), String::new());
    parser.feed(solinst(1).as_bytes(), &mut |_| {}).unwrap();
    parser.flush(&mut |line| {
        unit.extend(if let Kind::Row(row) = line.kind { Some(&*row.layout.columns[1].unit) } else { None })
    });
    assert_eq!(unit, "ft");
    for text in [
        "#YY  MM DD hh mm level\n#yr  mo dy hr mn m\n2027 01 04 10 30 1.5\n".to_owned(),
        "\"Plot Title: 9\",\"Date\",\"Time\",\"level\"\n2027-01-04,10:30:00 AM,1.5\n".to_owned(),
        "# a site\n".repeat(2500) + "time\tlevel\n2027-01-04 10:30\t1.5\n",
    ] {
        assert_eq!(rows(text), ["2027-01-04T10:30:00 level=1.5"]);
    }
}

#[test]
fn a_new_header_in_the_middle_names_the_rows_under_it() {
    let first = toa5("Level", "\"Level\"", "\"2027-01-04 10:00:00\",0,0.42\r\n");
    let second = toa5("Level", "\"WaterT\",\"Level\"", "\"2027-01-04 10:15:00\",0,19,0.44\r\n");
    assert_eq!(
        rows(first + &second),
        ["2027-01-04T10:00:00 RECORD=0 Level=0.42", "2027-01-04T10:15:00 RECORD=0 WaterT=19 Level=0.44"]
    );
    assert_eq!(
        rows("Weir\ntime,a\n2027-01-04,1\nWeir\ntime,b,a\n2027-01-05,2,3\n"),
        ["2027-01-04T00:00:00 a=1", "2027-01-05T00:00:00 b=2 a=3"]
    );
}

#[test]
fn a_line_that_is_no_row_is_told_and_spoils_no_other() {
    let text = "time,a\n2027-01-04,1\ntime out,watchdog\n2027-01-05,\"2\n2027-01-06,32027-01-07,4\n2027-01-08,5\n2027-01-09,6";
    let (first, last) = ("2027-01-04T00:00:00 a=1", "2027-01-08T00:00:00 a=5");
    assert_eq!(read(text), ["header", first, "NoTime", "OpenQuote", "TooManyValues", last, "unended"]);
    let long = format!("time,a\n2027-01-04,1\n{}\n2027-01-08,5\n", "x".repeat(2 << 20));
    assert_eq!(read_with(Options::default(), long.as_bytes(), 5000), ["header", first, "TooLong", last]);
    assert_eq!(rows("time,a\n2165/165/165,9\ntime,a\n2027-01-04,1\n").len(), 2);
    assert_eq!(rows("```\n{\"a\":NaN,\"b\":\"\\\"NaN\"}\n"), ["NotJson", "undated b='\"NaN'"]);
    assert_eq!(rows("1,2\n3,4\ntime,a\n2027-01-04,1\n").len(), 3);
}

#[test]
fn no_day_is_taken_for_a_month() {
    let text = b"time,a\n03/04/2027 10:00,1\n13/04/2027 10:00,2\n";
    assert_eq!(rows(text), ["unordered a=1", "unordered a=2"]);
    let in_order = |order| read_with(Options { order: Some(order), ..Options::default() }, text, 9);
    assert_eq!(in_order(DateOrder::DayFirst)[1..], ["2027-04-03T10:00:00 a=1", "2027-04-13T10:00:00 a=2"]);
    assert_eq!(in_order(DateOrder::MonthFirst)[1..], ["2027-03-04T10:00:00 a=1", "NoSuchDate"]);
}

#[test]
fn a_number_with_two_kinds_of_mark_is_a_number() {
    let text = "a;b;c;d;e\n1,200.5;-1.200,5;12 001\u{a0}200,5;10.100.200.250;1 200,5\n";
    assert_eq!(rows(text), ["undated a=1200.5 b=-1200.5 c='12 001\u{a0}200,5' d='10.100.200.250' e=1200.5"]);
}

#[test]
fn a_title_within_a_header_is_passed_over_and_an_array_is_named() {
    let plain = toa5("Hourly", "\"Lvl\"", "\"2027-01-04 13:00:00\",7,1.5\r\n");
    assert_eq!(rows(plain.replacen('\n', "\nThe weir,,\r\n,,\r\n", 1)), rows(&plain));
    assert_eq!(rows("[\n  {\"a\": 1}\n]\n"), ["it is one JSON array, and not an object on each line"]);
}

#[test]
fn a_mark_that_may_part_thousands_is_not_taken_for_a_fraction() {
    assert_eq!(rows("a,b\n\"1,234\",2.5\n"), ["undated a='1,234' b=2.5"]);
    assert_eq!(rows("a;b\n1,234;2,5\n1.234;2\n"), ["undated a=1.234 b=2.5", "undated a='1.234' b=2"]);
}

#[test]
fn what_is_not_text_is_named() {
    assert_eq!(read(b"\xff\xd8\xff\xe0 1,2\n"), ["it is a JPEG picture"]);
    assert_eq!(read(Vec::from_iter((0..=255).cycle().take(4000))), ["it is not text"]);
    let packed = gzip("time,a\n2027-01-04,1\n");
    assert_eq!(rows(&packed[..packed.len() - 2])[1], "its gzip stream is damaged, or ends early");
}

#[test]
fn only_equal_readings_are_shared() {
    let verdict = |one: &str, other: &str| shared(&RowSet::of(one.as_bytes()), &RowSet::of(other.as_bytes()));
    let row = "\"2027-01-04 10:00:00\",0,0.42\r\n";
    assert_eq!(verdict(&toa5("A", "a", row), &toa5("A", "a", row)), Shared::Dated);
    assert_eq!(verdict(&toa5("A", "a", row), row), Shared::Dated);
    assert_eq!(verdict(&toa5("A", "a", row), &toa5("B", "a", row)), Shared::Nothing);
    assert_eq!(verdict(&toa5("A", "a", row), &toa5("A", "b", row)), Shared::Nothing);
    assert_eq!(verdict(&toa5("A", "a", ""), &toa5("A", "a", "")), Shared::Nothing);
    assert_eq!(verdict("t,a,b\n2027-01-04,1,2\n", "t,a,b\n2027-01-04,2,1\n"), Shared::Nothing);
    for undated in ["hour,rain\n10:00,0\n", "time,rain\n2000-01-01 00:10,0\n", "7\n"] {
        assert_eq!(verdict(undated, undated), Shared::Undated, "{undated}");
    }
}

#[test]
fn a_files_start_names_the_columns_of_a_later_part() {
    let mut part = Gatherer::default();
    part.feed(b"time,a\n2027-01-04,1\n");
    part.forget_rows();
    part.skip(true);
    part.feed(b"27-01-05,2\n2027-01-06,3\n");
    let part = part.finish();
    assert_eq!(shared(&part, &RowSet::of(b"a,time\n3,2027-01-06\n")), Shared::Dated);
    assert_eq!(shared(&part, &RowSet::of(b"time,a\n2027-01-04,1\n2027-01-05,2\n")), Shared::Nothing);
}

proptest! {
    #[test]
    fn every_line_of_any_text_is_told_however_it_is_cut(
        words in prop::collection::vec(prop::sample::select(vec![
            "\n", "\n", "\n", ",", ",", ";", "\t", " ", "\"", "#", "{", "}", "{\"t\":1}", "TOA5", "time", "a", "1", "2,5",
            "2027-01-04", "10:00", "3/4/27", "1799067600", "é", "\u{a0}", "year,month,day", "-", "Z", "\u{feff}",
        ]), 0..80),
        piece_bytes in 1..20usize,
    ) {
        let text = format!("x{}\n", words.concat());
        prop_assert_eq!(read_with(Options::default(), text.as_bytes(), piece_bytes), read(&text));
        let (mut parser, mut lines) = (Parser::new(Options::default()), Vec::new());
        parser.feed(text.as_bytes(), &mut |line| lines.push(line.text.to_owned())).unwrap();
        parser.finish(&mut |line| lines.push(line.text.to_owned())).unwrap();
        // A cell that spans lines is told whole at its last, after an empty line for each of the others.
        let mut parted = Vec::new();
        for line in &lines {
            let earlier = parted.split_off(parted.len() - line.matches('\n').count());
            prop_assert!(earlier.iter().all(|it: &&str| it.is_empty()));
            parted.extend(line.split('\n'));
        }
        prop_assert_eq!(parted, Vec::from_iter(text.lines()));
    }

    #[test]
    fn a_number_is_read_as_rust_reads_it(text in "-?[1-9][0-9]{0,9}\\.[0-9]{4,12}(e-?[0-9])?") {
        prop_assert_eq!(rows(format!("a,b\n1,{text}\n")), [format!("undated a=1 b={}", text.parse::<f64>().unwrap())]);
    }
}
