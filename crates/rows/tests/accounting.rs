//! Every line is a row, a part of a header, or told of, and text stays as it was written.

mod common;

use blindmesh_rows::{RowSet, Shared, shared};
use common::{read, rows};
use proptest::prelude::*;

fn hourly(count: usize, row: impl Fn(String) -> String) -> String {
    (0..count).map(|at| row(format!("2026-05-{:02} {:02}:00", at / 24 + 1, at % 24)) + "\n").collect()
}

#[test]
fn zeros_never_join_two_rows() {
    let first = "2026-05-04T10:00:00 a=1.5";
    for (damaged, told) in [
        ("2026-05-04 11:00,1\0\0\x0027\n", "Zeros"),
        ("2026-05-04 11:00,1\x0027\n", "Zeros"),
        ("2026-05-04 11:00,1\0\0\n", "Zeros"),
        ("\0\0\0\n", "Zeros"),
        ("\0\0\x006-05-04 11:00,2\n", "Zeros"),
        ("\0\0\x002026-05-04 11:00,2\n", "2026-05-04T11:00:00 a=2 !AfterZeros"),
        ("2026-05-04 11:00,1\0\0\0", "unended"),
    ] {
        assert_eq!(rows(format!("time,a\n2026-05-04 10:00,1.5\n{damaged}")), [first, told], "{damaged:?}");
    }
    assert_eq!(rows("a,time\n1.5,2026-05-04 10:00\n\0\0\x007,2026-05-04 11:00\n"), [first, "Zeros"]);
}

#[test]
fn a_row_that_begins_with_a_hash_is_no_comment() {
    assert_eq!(rows("a,time,b\n#N/A,2026-05-04,1\n"), ["2026-05-04T00:00:00 b=1"]);
    assert_eq!(rows("id,time,b\n#7,2026-05-04,1\n"), ["2026-05-04T00:00:00 id='#7' b=1"]);
    let text = "time,a\n#2026-05-03,1\n2026-05-04,2\n# 2026-05-05,3\n# 2026-05-05 new battery\n";
    assert_eq!(read(text), ["header", "Commented", "2026-05-04T00:00:00 a=2", "Commented", "header"]);
    assert_eq!(rows("#2026-05-03,1\n"), ["Commented"]);
    assert_eq!(rows("#0,Saved,2026-05-09\n1,2026-05-04,2\n"), ["2026-05-04T00:00:00 column1=1 column3=2"]);
}

#[test]
fn rows_above_a_second_header_are_rows() {
    let later = "time,site,a\n".to_owned() + &hourly(30, |it| format!("{it},weir,2"));
    for count in [1, 2, 20] {
        for (header, separator) in [("site,time,a\n", ","), ("site;time;a\n", ";")] {
            let earlier = hourly(count, |it| format!("weir,{it},1").replace(',', separator));
            let told = rows(format!("{header}{earlier}{later}"));
            assert_eq!(told.iter().filter(|it| it.ends_with("site='weir' a=1")).count(), count, "{told:?}");
            assert_eq!(told.iter().filter(|it| it.ends_with("site='weir' a=2")).count(), 30, "{told:?}");
            assert_eq!(rows(format!("{earlier}{later}")).len(), count + 30);
        }
    }
    assert_eq!(
        rows(format!("site,ts,a\nweir,1777888800,1\n{later}"))[0],
        "2026-05-04T10:00:00+00 site='weir' a=1"
    );
    assert_eq!(
        rows(format!("site,time\nweir,2026-05-04 10:00\n{later}"))[0],
        "2026-05-04T10:00:00 site='weir'"
    );
}

#[test]
fn a_quoted_cell_may_span_lines_but_never_swallows_a_row() {
    let told =
        rows("time,a,note,by\n2026-05-04,1,\"set up\r\nby the \"\"old\"\"\n\nbridge\",ada\n2026-05-05,2,,\n");
    let first = "2026-05-04T00:00:00 a=1 note='set up\nby the \"old\"\n\nbridge' by='ada'";
    assert_eq!(told, [first, "2026-05-05T00:00:00 a=2"]);
    let told = rows("time,a,note\n2026-05-04,1,\"torn\n2026-05-05,2,5\"\n");
    assert_eq!(told, ["OpenQuote", "2026-05-05T00:00:00 a=2 note='5\"'"]);
    assert_eq!(rows("time,\"water\nlevel\"\n2026-05-04,1\n"), ["2026-05-04T00:00:00 water\nlevel=1"]);
}

#[test]
fn a_message_is_no_header_but_new_headings_are() {
    let after = |header: &str, line: &str, row: &str| {
        let first = if header.matches(',').count() == 1 { "1" } else { "1,2" };
        rows(format!("{header}\n2026-05-04,{first}\n{line}\n2026-05-05,{row}\n"))[1..]
            .join(" ")
            .replace("2026-05-05T00:00:00 ", "")
    };
    assert_eq!(after("stamp,a", "Time,synchronised", "3"), "NoTime a=3");
    assert_eq!(after("Time,a,b", "Time,synchronised", "3,4"), "NoTime a=3 b=4");
    assert_eq!(after("Time,a", "Time,c", "3"), "c=3 !NewNames");
    assert_eq!(after("stamp,a", "Time,c,d", "3,4"), "c=3 d=4");
    assert_eq!(after("stamp,a,b", "Time,b,a", "3,4"), "b=3 a=4");
}

#[test]
fn a_later_header_may_have_a_preamble_but_no_row_is_a_part_of_it() {
    let between = |lines: &str| rows(format!("time,a,b\n2026-05-04,1,2\n{lines}time,b,a\n2026-05-05,4,3\n"));
    for (lines, told) in [
        ("Log Data:\nRecord Count,3\n,Corrected\n", vec![]),
        ("battery low\n2026-05-04 1\n", vec!["NoTime", "NoTime"]),
        ("battery low\n,7,\n", vec!["NoTime", "undated a=7"]),
        ("{\"a\":1}\n2026-05-04 11:00,5,6\n", vec!["NoTime", "2026-05-04T11:00:00 a=5 b=6"]),
    ] {
        assert_eq!(between(lines)[1..], [told, vec!["2026-05-05T00:00:00 b=4 a=3"]].concat(), "{lines}");
    }
    assert_eq!(
        rows("Time zone,UTC\nTime,a\n2026-05-04,1\nlast words\n"),
        ["2026-05-04T00:00:00 a=1", "NoTime"]
    );
}

#[test]
fn a_line_of_units_is_neither_headings_nor_a_row() {
    for units in ["UTC,meters,PSU", "UTC,meters,1", "date time,meters,PSU", "16D,8N,8N"] {
        assert_eq!(
            rows(format!("time,a,b\n{units}\n2026-05-04T10:00Z,1,2\n")),
            ["2026-05-04T10:00:00+00 a=1 b=2"],
            "{units}"
        );
    }
    assert_eq!(rows("when,a,b\nUTC,meters,meters\n2026-05-04 10:00,1,\n"), ["2026-05-04T10:00:00+00 a=1"]);
    let toa5 = "TOA5,weir,CR1000,1234,OS32,a,5678,Sun\nTIMESTAMP,RECORD,a\nTS,RN,1\n,,Avg\n2026-05-04 10:00:00,0,0.4\n";
    assert_eq!(rows(toa5), ["2026-05-04T10:00:00 RECORD=0 a=0.4"]);
}

#[test]
fn a_preamble_with_no_headings_gives_none_but_its_channels() {
    let lev = |values: &str| {
        let preamble = "Data file.\n======\n[Channel 1]\n Identification =Level\n Range = 5.0 m\n[Channel 2]\n \
                        Identification =Heat\n Unit =Deg C\n[Data]\n 1\n";
        rows(format!("{preamble}2026/05/04 10:00:00.0   {values}\nEND OF DATA FILE OF DATALOGGER"))
    };
    assert_eq!(lev("1.5  8.3"), ["2026-05-04T10:00:00 Level=1.5 Heat=8.3"]);
    assert_eq!(lev("1.5  8.3  2"), ["2026-05-04T10:00:00 column3=1.5 column4=8.3 column5=2"]);
}

#[test]
fn a_header_with_no_rows_yet_or_with_zeros_is_still_the_header() {
    assert_eq!(rows("Serial_number:\n7\nOffset: 0.0 m\nDate,Time,LEVEL\n"), [""; 0]);
    assert_eq!(rows("Site,Creek,Left\ntime,a,b\0\0\n2026-05-04,1,\n"), ["Zeros", "2026-05-04T00:00:00 a=1"]);
}

#[test]
fn blanks_part_cells_that_have_decimal_commas_and_cannot_show_a_missing_one() {
    let told = rows("Date & Time a b\n2026-05-04 10:00 1,5 2,5\n2026-05-04 11:00 2,6\n");
    assert_eq!(told, ["2026-05-04T10:00:00 a=1.5 b=2.5", "2026-05-04T11:00:00 a=2.6 !Shifted"]);
}

#[test]
fn arrays_of_several_lengths_all_come() {
    let told = rows("101,2026,4,2300,1.5\n124,2026,4,2400,1.4,1.9,3\n101,2026,5,100,1.6\n");
    assert!(told.len() == 3 && told.iter().all(|it| it.starts_with("undated column1=1")), "{told:?}");
}

#[test]
fn codes_keep_their_spelling_and_their_identity() {
    let told = rows("{\"a\":\"24E124\",\"b\":\"0010\",\"c\":\"1.10\",\"d\":1.10,\"e\":\"NaN\"}\n");
    assert_eq!(told, ["undated a='24E124' b='0010' c='1.10' d=1.1"]);
    let all_quoted = rows("{\"ts\":1777888800,\"a\":\"1.50\",\"b\":\"0010\",\"c\":\"24E124\"}\n");
    assert_eq!(all_quoted, ["2026-05-04T10:00:00+00 a=1.5 b='0010' c='24E124'"]);
    let told = rows("a,b,c\n0010,1e3,0010\n00A0,24E124,0020\n00E1,2E-1,ERR\n");
    assert_eq!(
        told,
        [
            "undated a='0010' b=1000 c=10",
            "undated a='00A0' b='24E124' c=20",
            "undated a='00E1' b=0.2 c='ERR'"
        ]
    );
    let [one, other] =
        ["", "2026-05-05,00A0\n"].map(|it| RowSet::of(format!("time,a\n2026-05-04,0010\n{it}").as_bytes()));
    assert_eq!(shared(&one, &other), Shared::Dated);
}

#[test]
fn equal_headings_go_by_their_own_order() {
    assert_eq!(rows("T,T,T\n1,2,3\n"), ["undated T=1 T_2of3=2 T_3of3=3"]);
    assert_eq!(rows("a,T,T,T\n0,1,2,3\n"), ["undated a=0 T=1 T_2of3=2 T_3of3=3"]);
}

#[test]
fn serial_numbers_part_instruments_however_they_are_labelled() {
    for label in
        ["SerialNumber:", "SerialNo=", "Serial Num.", "Serial port: A\nLoggerSN", "S/N", "serial-nr,"]
    {
        let [one, other] =
            [1, 2].map(|it| RowSet::of(format!("{label} 110{it}\n\ntime,a,b\n2026-05-04,0,0\n").as_bytes()));
        assert_eq!((shared(&one, &one), shared(&one, &other)), (Shared::Dated, Shared::Nothing), "{label}");
    }
}

proptest! {
    /// Whatever stands around them, dated rows are given or refused, and never passed over.
    #[test]
    fn no_dated_row_passes_for_a_header(
        lines in prop::collection::vec(prop::sample::select(vec![
            "ROW", "ROW", "ROW", "WOR", "WOR", "time,site,a", "site,time,a", "UTC,,m", "The weir", "Height,312",
            "Time,synchronised", "a,\"b", "c\",d", "", "# note", "7",
        ]), 0..59),
    ) {
        let spell = |(at, line): (usize, &&str)| {
            line.replace("ROW", &format!("2026-05-04 10:{at:02},weir,1")).replace("WOR", &format!("weir,2026-05-04 10:{at:02},1")) + "\n"
        };
        let text = String::from_iter(lines.iter().chain(&["ROW"]).enumerate().map(spell));
        let mut parser = blindmesh_rows::Parser::new(Default::default());
        let mut sink = |line: blindmesh_rows::Line| {
            let is_passed_over = matches!(line.kind, blindmesh_rows::Kind::Header | blindmesh_rows::Kind::Blank);
            assert!(!(is_passed_over && line.text.contains("2026")), "line {} of:\n{text}", line.number);
        };
        parser.feed(text.as_bytes(), &mut sink).unwrap();
        parser.finish(&mut sink).unwrap();
    }
}
