//! The plain reading stands unless the evidence contradicts it, and whatever departs from it is told.

mod common;

use blindmesh_rows::{Kind, Line, Options, Parser, Time, TimeColumn};
use common::{read_with, rows};
use jiff::tz::TimeZone;

/// Each row's time from its day on, and any remark.
fn times(text: &str) -> String {
    let told = read_with(Options { time: TimeColumn::Sure, ..Options::default() }, text.as_bytes(), 7);
    let short = |row: &String| {
        let mut words = row.trim_start_matches("2026-05-").split(' ');
        format!("{}{}", words.next().unwrap(), words.find(|it| it.starts_with('!')).unwrap_or(""))
    };
    Vec::from_iter(told.iter().filter(|it| *it != "header").map(short)).join(" ")
}

/// A table with a row for each hour, which stands in place of `HH`.
fn hourly(header: &str, row: &str, hours: &[u8]) -> String {
    format!(
        "{header}\n{}",
        String::from_iter(hours.iter().map(|it| row.replace("HH", &format!("{it:02}")) + "\n"))
    )
}

/// Requires that a table is timed by `HH`, in silence, however few its rows are.
fn is_timed_plainly(header: &str, row: &str, zone: &str) {
    for hours in [&[8][..], &[8, 9], &[8, 9, 10, 11]] {
        let expected = Vec::from_iter(hours.iter().map(|it| format!("04T{it:02}:00:00{zone}"))).join(" ");
        assert_eq!(times(&hourly(header, row, hours)), expected, "{header}");
    }
}

#[test]
fn an_end_is_the_time_if_none_stands_before_it() {
    for header in ["end_time,a,install_date", "last_updated,a,installed", "period_end,a,purchase_date"] {
        is_timed_plainly(header, "2026-05-04 HH:00,1,2025-03-01", "");
    }
    is_timed_plainly("site,period_end,purchase_date", "weir,2026-05-04 HH:00,2025-03-01", "");
    is_timed_plainly("period_end,day,a", "2026-05-04 HH:00,Mon,1", "");
    is_timed_plainly("End Time,Time (s),a", "2026-05-04 HH:00,600,1", "");
    assert_eq!(
        times("site,period_end,purchase_date\nweir,2026-05-04,2025-03-01\nweir,2026-05-05,2025-03-01\n"),
        "04T00:00:00 05T00:00:00"
    );
}

#[test]
fn a_short_file_is_dated_as_a_long_one_is() {
    is_timed_plainly("id,sample_time,a,date", "7,2026-05-04 HH:00,1,2026-05-04", "");
    is_timed_plainly("sample_time,a,install_date", "2026-05-04 HH:00,1,2025-03-01", "");
    let sensors =
        |name| times(&hourly(&format!("sample_time,a,{name}"), "2026-05-04 08:00,1,2025-03-HH", &[1, 2]));
    assert_eq!(sensors("install_date"), "04T08:00:00 04T08:00:00");
    assert_eq!(sensors("purchase_date"), "TwoTimes TwoTimes");
    let logged = |hours| times(&hourly("date,a,upload_time", "2026-05-04,1,2026-05-04 HH:00", hours));
    assert_eq!(
        [logged(&[8]), logged(&[8, 9])],
        ["04T00:00:00", "04T00:00:00!NearTimes 04T00:00:00!NearTimes"]
    );
    assert_eq!(times("Date,Time,a\n2026-05-04,0,1\n2026-05-04,30,1\n"), "04T00:00:00!Hhmm 04T00:30:00!Hhmm");
}

#[test]
fn the_time_of_entry_gives_way_to_a_named_day() {
    for header in ["id,created_at,sample_date", "id,entered,date"] {
        let days = |days| times(&hourly(header, "7,2026-06-20 10:HH,2026-05-HH", days));
        assert_eq!([days(&[8]), days(&[8, 9])], ["08T00:00:00", "08T00:00:00 09T00:00:00"], "{header}");
    }
    let unknown = hourly("id,checked,sample_date", "7,2026-06-20 10:HH,2026-05-HH", &[8, 9]);
    assert_eq!(times(&unknown), "TwoTimes TwoTimes");
}

#[test]
fn a_unix_timestamp_counts_before_a_time_that_no_heading_names() {
    for header in ["id,received,timestamp", "id,rtc,timestamp"] {
        let text = format!("{header}\n1,2000-01-01 08:00,1777881600\n2,2000-01-01 09:00,1777885200\n");
        assert_eq!(times(&text), "04T08:00:00+00 04T09:00:00+00", "{header}");
    }
}

#[test]
fn an_end_does_not_give_way_to_a_fixed_date() {
    is_timed_plainly("site,last_service,end_time", "weir,2026-01-01,2026-05-04 HH:00", "");
    assert_eq!(
        times(&hourly("commissioned,end_date", "2026-01-01,2026-05-HH", &[8, 9])),
        "08T00:00:00 09T00:00:00"
    );
}

#[test]
fn a_log_of_calibrations_is_dated_by_them() {
    is_timed_plainly("cal_time,due_date,a", "2026-05-04 HH:00,2027-05-HH,1", "");
    is_timed_plainly("deployment_time,download_date,a", "2026-05-04 HH:00,2026-06-20,1", "");
    assert_eq!(
        times(&hourly("cal_time,report_date", "2026-05-04 HH:00,2026-06-HH", &[8, 9])),
        "04T08:00:00 04T09:00:00"
    );
    assert_eq!(times(&hourly("cal_date,report_date", "2026-05-HH,2026-06-HH", &[8, 9])), "TwoTimes TwoTimes");
    let traps = hourly("deployment_date,retrieval_date", "2026-05-HH,2026-06-HH", &[8, 9]);
    assert_eq!(times(&traps), "08T00:00:00 09T00:00:00");
}

#[test]
fn a_time_with_its_own_offset_takes_no_half_from_beside_it() {
    let text = "time,period,a\n2026-05-04T08:00:00Z,PM,1\n2026-05-04T20:00:00Z,AM,2\n";
    assert_eq!(times(text), "04T08:00:00+00 04T20:00:00+00");
}

#[test]
fn an_uptime_is_no_count_since_1970() {
    for header in ["rtc,Time (ms),a", "Timestamp,Time (ms),a"] {
        is_timed_plainly(header, "2026-05-04 HH:00,12HH345678,1", "");
    }
}

#[test]
fn the_hours_beside_the_date_are_taken_or_told_of() {
    for name in
        ["Interval Start Time", "Interval Start", "Interval End Time", "Time (interval end)", "Interval"]
    {
        is_timed_plainly(&format!("Date,{name},a"), "2026-05-04,HH:00,1", "");
    }
    is_timed_plainly("Date,Start,End,Time", "2026-05-04,HH:00,HH:20,00:20", "");
    is_timed_plainly("Date,Duration,Time", "2026-05-04,00:20,HH:00", "");
    assert_eq!(times("Date,In,Time\n2026-05-04,08:00,00:20\n"), "04T00:20:00!OtherHours");
    assert_eq!(
        times(&hourly("Date,Gust,a", "2026-05-04,HH:00,1", &[8, 9])),
        "04T00:00:00!OtherHours 04T00:00:00!OtherHours"
    );
    assert_eq!(times(&hourly("Date,Interval,a", "2026-05-HH,00:15,1", &[4, 5])), "04T00:00:00 05T00:00:00");
}

#[test]
fn one_odd_cell_does_not_spoil_a_column_of_hhmm() {
    let of = |odd| times(&format!("Date,Time,a\n2026-05-04,0900,1\n2026-05-04,{odd},1\n2026-05-04,1100,1\n"));
    assert_eq!(of("NA"), "04T09:00:00 NoTime 04T11:00:00");
    assert_eq!(of("10:00"), "04T09:00:00 04T10:00:00 04T11:00:00");
}

#[test]
fn the_zone_in_the_times_own_heading_stands() {
    is_timed_plainly("datetime_utc,timezone,a", "2026-05-04 HH:00,EST,1", "+00");
    is_timed_plainly("Time (UTC),tz,a", "2026-05-04 HH:00,-5,1", "+00");
    for (heading, zone) in [
        ("Time (UTC+1/CET)", "+01"),
        ("Time (UTC/GMT)", "+00"),
        ("UTC/Time", "+00"),
        ("Time (CDT GMT-05:00)", "-05"),
        ("Time (GMT-3 ADT)", "-03"),
        ("Time (UTC+1/CEST)", ""),
        ("Time (CST/CDT GMT-6)", ""),
    ] {
        is_timed_plainly(&format!("{heading},a"), "2026-05-04 HH:00,1", zone);
    }
}

#[test]
fn unix_times_that_spell_hours_stay_unix_times() {
    let year =
        |numbers: [u64; 4]| times(&format!("time,a\n{}", numbers.map(|it| format!("{it},1\n")).concat()));
    assert!(year([1801010100, 1801010700, 1801011301, 1801011900]).starts_with("2027-01-27"));
    assert!(year([1893010122, 1893010123, 1893010200, 1893010201]).starts_with("1893-01-01T22:00:00 "));
}

#[test]
fn a_site_called_pm_moves_no_time() {
    is_timed_plainly("timestamp,site,a", "2026-05-04THH:00Z,PM,1", "+00");
    let at = |site, hours| times(&hourly("timestamp,site,a", &format!("2026-05-04 HH:00,{site},1"), hours));
    assert_eq!(at("AM", &[12, 13]), "04T12:00:00 04T13:00:00");
    assert_eq!(at("PM", &[8]), "04T08:00:00!OtherHalf");
    assert_eq!(times("time,ap,a\n2026-05-04 11:00,AM,1\n2026-05-04 01:00,PM,1\n"), "04T11:00:00 04T13:00:00");
}

#[test]
fn a_dated_preamble_is_no_reading_and_no_gap() {
    let row = "2026-05-04 HH:00,1,12";
    assert_eq!(
        times(&hourly("Site,Date,Operator,Interval\nWeir,2026-05-09,Ann,600\n\ntime,a,b", row, &[8, 9])),
        "04T08:00:00!DatedPreamble 04T09:00:00!DatedPreamble"
    );
    for line in ["Start,2026-05-04 08:00:00,600", "Max,1.5,2026-05-04 13:00", "Serial,1234567890,2"] {
        is_timed_plainly(&format!("{line}\ntime,a,b"), row, "");
        is_timed_plainly(&format!("{line}\ntime,site,b"), "2026-05-04 HH:00,weir,12", "");
    }
    is_timed_plainly("Exported,2026-05-09,10:00,v2,7\ntime,a,b,c,d", "2026-05-04 HH:00,1,2,3,4", "");
    for first in ["7", "weir"] {
        is_timed_plainly("# offset,2026-01-01,0.25\nid,time,a", &format!("{first},2026-05-04 HH:00,1"), "");
    }
}

#[test]
fn the_end_of_a_torn_line_is_no_reading_of_1970() {
    let told = |line| times(&format!("time,a,b\n1777888800,1,2\n{line}\n1777889400,1,2\n"));
    assert_eq!(told("5.3,21.5"), "04T10:00:00+00 TooFewValues 04T10:10:00+00");
    assert_eq!(told("17778,1,2"), "04T10:00:00+00 1970-01-01T04:56:18+00!ShortCount 04T10:10:00+00");
}

#[test]
fn two_new_names_are_headings() {
    for (old, new) in [("time,a", "timestamp,temp"), ("timestamp,a", "time,temp")] {
        let told = rows(format!("{old}\n2026-05-04,1\n{new}\n2026-05-05,2\n"));
        assert_eq!(told, ["2026-05-04T00:00:00 a=1", "2026-05-05T00:00:00 temp=2 !NewNames"]);
    }
    assert_eq!(
        rows("stamp,a\n2026-05-04,1\ntime,synchronised\n2026-05-05,2\n")[1..],
        ["NoTime", "2026-05-05T00:00:00 a=2"]
    );
}

#[test]
fn records_may_be_padded_with_zeros_and_a_lost_sector_still_shows() {
    let hours = Vec::from_iter((0..24).chain(0..24));
    let plain = hourly("a,time,b", "1.5,2026-05-04 HH:00,27", &hours);
    for ending in ["\0\0\0\n", "\n\0\0\0", "\0\0\r\n"] {
        let padded = plain.replace('\n', ending);
        assert_eq!(rows(&padded), rows(&plain), "{ending:?}");
        let lost = format!("{padded}1.5,2026-05-05 00:00,2{}\n", "\0".repeat(512));
        assert_eq!(rows(lost).last().unwrap(), "Zeros");
    }
}

#[test]
fn short_powers_are_numbers_and_named_codes_keep_their_zeros() {
    assert_eq!(rows("a,b,c\n1E3,25e3,1\n"), ["undated a=1000 b=25000 c=1"]);
    assert_eq!(rows("a,b\n24E1,1\n00A0,1\n")[0], "undated a='24E1' b=1");
    assert_eq!(
        rows("sensor,site_id,wind,hour,node\n0010,007,045,08,007.5\n"),
        ["undated sensor='0010' site_id='007' wind=45 hour=8 node=7.5"]
    );
}

#[test]
fn the_repeated_hour_may_be_written_backwards() {
    let zone = TimeZone::posix("EST5EDT,M3.2.0,M11.1.0").unwrap();
    let (mut hours, mut previous, mut parser) = (Vec::new(), i64::MAX, Parser::new(Options::default()));
    let mut sink = |line: Line| {
        let Kind::Row(row) = line.kind else { return };
        let Time::Known(stamp) = row.time else { return };
        let seconds = row.offset(Some(&zone), &[previous]).0.unwrap().seconds();
        previous = stamp.civil_micros() - i64::from(seconds) * 1_000_000;
        hours.push(-seconds / 3600);
    };
    let text =
        ["02:00", "01:30", "01:00", "01:30", "01:00", "00:30"].map(|it| format!("2026-11-01 {it},0\n"));
    parser.feed(text.concat().as_bytes(), &mut sink).unwrap();
    parser.finish(&mut sink).unwrap();
    assert_eq!(hours, [5, 5, 5, 4, 4, 4]);
}
