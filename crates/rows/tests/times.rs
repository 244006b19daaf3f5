//! A table's time comes from the evidence of many rows, and never from its first alone.

mod common;

use blindmesh_rows::{DateOrder, Heading, Kind, Line, Options, Parser, TimeColumn};
use common::{read_with, rows};
use jiff::tz::TimeZone;

fn rows_by(time: TimeColumn, text: &str) -> Vec<String> {
    read_with(Options { time, order: Some(DateOrder::MonthFirst), ..Options::default() }, text.as_bytes(), 7)
        .split_off(1)
}

/// Each row's time from its day on, and any remark.
fn times(text: &str) -> String {
    let short = |row: &String| match row.strip_prefix("2026-05-") {
        Some(row) => row.split(' ').filter(|it| !it.contains('=')).collect::<String>(),
        None => row.clone(),
    };
    Vec::from_iter(rows_by(TimeColumn::Sure, text).iter().map(short)).join(" ")
}

#[test]
fn an_odd_first_row_does_not_put_the_others_at_midnight() {
    assert_eq!(times("date,time,a\n2026/5/4,9:5:0,1\n2026/5/4,14:25:10,2\n"), "04T09:05:00 04T14:25:10");
    assert_eq!(times("date,time,a\n2026/5/4,,1\n2026/5/4,14:25,2\n"), "04T00:00:00!NoTimeOfDay 04T14:25:00");
    assert_eq!(times("date,time,a\n2026/5/4,noon,1\n"), "04T00:00:00!NoTimeOfDay");
    let late = times(&format!("date,time,a\n{}2026/5/4,14:25,2\n", "2026/5/4,,1\n".repeat(2500)));
    assert!(late.ends_with("04T00:00:00!NoTimeOfDay 04T14:25:00"));
}

#[test]
fn headings_choose_among_dates_and_a_tie_is_refused() {
    assert_eq!(times("cal_date,timestamp,a\n2025-11-20,2026-05-04 10:00,1\n"), "04T10:00:00");
    assert_eq!(
        times("cal_date,read_time\n2025-11-20,2026-05-04 10:00\n2025-11-20,2026-05-04 11:00\n"),
        "04T10:00:00 04T11:00:00"
    );
    assert_eq!(
        times("cal_date,year,month,day\n2025-11-20,2026,5,4\n2025-11-20,2026,5,5\n"),
        "04T00:00:00 05T00:00:00"
    );
    assert_eq!(times("start_date,end_date,a\n2026-05-04,2026-06-04,1\n"), "04T00:00:00");
    assert_eq!(times("utc_time,site_time\n2026-05-04T10:00,2026-05-04T05:00\n"), "04T10:00:00+00");
    assert_eq!(times("gps_time,rtc_time\n2026-05-04T10:00,2026-05-04T10:02\n"), "04T10:00:00!NearTimes");
    let late = times(&format!(
        "cal_date,timestamp,a\n{}2025-11-20,2026-05-04 10:00,1\n",
        "2025-11-20,,1\n".repeat(60)
    ));
    assert!(
        late.starts_with("undated") && late.ends_with(" 04T10:00:00") && !late.contains("2025-11-20T"),
        "{late}"
    );
    let tie = "lab_date,sample_date,a\n2026-06-01,2026-05-04,1\n2026-06-09,2026-05-05,2\n";
    assert_eq!(times(tie), "TwoTimes TwoTimes");
    assert_eq!(
        rows_by(TimeColumn::Named(Heading::new("sample_date")), tie)[0],
        "2026-05-04T00:00:00 lab_date='2026-06-01' a=1"
    );
    let json = "{\"a\":1}\n{\"cal_date\":\"2025-11-20\",\"ts\":\"2026-05-04 10:00\"}\n";
    assert_eq!(times(json), "04T10:00:00");
}

#[test]
fn names_count_before_neighbours_and_pm_may_stand_apart() {
    assert_eq!(
        rows("Date,Pumped,Time\n2026-05-04,00:12:00,10:00:00\n"),
        ["2026-05-04T10:00:00 Pumped='00:12:00' !OtherHours"]
    );
    assert_eq!(
        rows("Date,Duration,a\n2026-05-04,00:12:00,1\n"),
        ["2026-05-04T00:00:00 Duration='00:12:00' a=1"]
    );
    let plain = "2026-05-04 12:10:00 AM 1\n2026-05-04 01:00:00 PM 2\n";
    let expected = ["2026-05-04T00:10:00 a=1", "2026-05-04T13:00:00 a=2"];
    for header in ["Date Time AM/PM a", "Date Time a", "Time a"] {
        assert_eq!(rows(format!("{header}\n{plain}")), expected, "{header}");
    }
    assert_eq!(times("Time,,a\n05/04/2026 01:00,p. m.,1\n"), "04T13:00:00");
}

#[test]
fn a_column_of_numbers_is_read_in_one_way_throughout() {
    let of = |cells: &[&str]| {
        times(&format!(
            "date,time,a\n{}",
            String::from_iter(cells.iter().map(|it| format!("2026-05-0{it},1\n")))
        ))
    };
    assert_eq!(of(&["4,1500", "4,11500"]), "04T00:15:00 04T01:15:00");
    assert_eq!(of(&["4,2345", "5,0", "5,15"]), "04T23:45:00 05T00:00:00 05T00:15:00");
    assert_eq!(of(&["4,0930"]), "04T09:30:00");
    assert_eq!(of(&["4,1500"]), "04T15:00:00!Hhmm");
    let minutes = Vec::from_iter((0..61).map(|it| format!("4,{}", it / 60 * 10_000 + it % 60 * 100)));
    assert!(of(&Vec::from_iter(minutes.iter().map(String::as_str))).starts_with("04T00:00:00 04T00:01:00 "));
    let hours = rows("DATUM;a\n1997070122;1\n1997070123;1\n1997070200;1\n1997070201;1\n");
    assert_eq!(hours[2], "1997-07-02T00:00:00 a=1");
    assert_eq!(rows("DATUM;a\n1997070100;1\n"), ["1997-07-01T00:00:00 a=1 !Yyyymmddhh"]);
    assert_eq!(rows("ts,a\n1777010100,1\n"), ["2026-04-24T05:55:00+00 a=1"]);
    assert_eq!(
        rows("ts,a\n1997070100,1\n1997071000,1\n1997071900,1\n1997072800,1\n1997073700,1\n")[0][..4],
        *"2033"
    );
}

#[test]
fn a_count_since_1970_may_begin_again() {
    let told = rows("ts,a\n900,0\n1777888800,1\n946684800,2\n");
    assert_eq!(
        told,
        [
            "1970-01-01T00:15:00+00 a=0 !ShortCount",
            "2026-05-04T10:00:00+00 a=1",
            "2000-01-01T00:00:00+00 a=2 !ShortCount"
        ]
    );
    assert_eq!(rows("ts,a\n1777888800000,1\n1000000000,2\n")[1], "1970-01-12T13:46:40+00 a=2 !ShortCount");
}

#[test]
fn each_row_gets_its_own_zone() {
    let seasons =
        rows_by(TimeColumn::Sure, "Date-Time (EST/EDT),a\n02/20/2026 12:00,1\n07/20/2026 12:00,2\n");
    assert_eq!(seasons, ["2026-02-20T12:00:00-05 a=1", "2026-07-20T12:00:00-04 a=2"]);
    for heading in ["Time (CST/CDT)", "Time (GMT/IST)", "Time (EST or PST)"] {
        assert_eq!(times(&format!("{heading},a\n2026-05-04 12:00,1\n")), "04T12:00:00", "{heading}");
    }
    assert_eq!(times("lev_dt\tlev_tm\tlev_tz_cd\ta\n2026-05-04\t09:20\tCDT\t1\n"), "04T09:20:00-05");
    assert_eq!(times("DateTime_EST,a\n2026-05-04,1\n2026-05-04 00:15,2\n"), "04T00:00:00-05 04T00:15:00-05");
    assert_eq!(times("Date_EST,a\n2026-05-04,1\n"), "04T00:00:00");
}

#[test]
fn the_repeated_hour_follows_the_order_of_the_rows() {
    let offsets = |times: &[&str]| {
        let zone = TimeZone::posix("EST5EDT,M3.2.0,M11.1.0").unwrap();
        let (mut hours, mut previous, mut parser) = (Vec::new(), i64::MIN, Parser::new(Options::default()));
        let mut sink = |line: Line| {
            let Kind::Row(row @ blindmesh_rows::Row { time: blindmesh_rows::Time::Known(stamp), .. }) =
                line.kind
            else {
                return;
            };
            let seconds = row.offset(Some(&zone), &[previous]).0.unwrap().seconds();
            previous = stamp.civil_micros() - i64::from(seconds) * 1_000_000;
            hours.push(-seconds / 3600);
        };
        times
            .iter()
            .for_each(|it| parser.feed(format!("2026-11-01 {it},0\n").as_bytes(), &mut sink).unwrap());
        parser.finish(&mut sink).unwrap();
        hours
    };
    assert_eq!(offsets(&["00:30", "01:00", "01:30", "01:00", "01:30", "02:00"]), [4, 4, 4, 5, 5, 5]);
    assert_eq!(offsets(&["00:00", "01:00", "01:00", "02:00"]), [4, 4, 5, 5]);
    assert_eq!(
        offsets(&["00:30", "00:30", "01:00", "01:00", "01:30", "01:30", "01:00", "01:00"]),
        [4, 4, 4, 4, 4, 4, 5, 5]
    );
}

#[test]
fn the_decimal_mark_waits_for_proof_and_a_hurried_verdict_is_not_kept() {
    let text = format!("time\ta\n{}2026-05-04\t2,310\n2026-05-05\t0,998\n", "2026-05-03\tNAN\n".repeat(40));
    assert_eq!(rows(text)[40..], ["2026-05-04T00:00:00 a=2.31", "2026-05-05T00:00:00 a=0.998"]);
    for (count, may) in [(1, false), (30, true)] {
        let mut parser = Parser::new(Options::default());
        parser.feed(format!("time,a\n{}", "2026-05-04,1.5\n".repeat(count)).as_bytes(), &mut |_| {}).unwrap();
        parser.flush(&mut |_| {});
        assert_eq!(parser.may_be_skipped_to(), may);
    }
}
