use proptest::prelude::*;
use proptest::sample::select;

use super::form::Decimal;
use super::*;

/// Packs as columns even where zstd would win, so that no fault hides behind the fallback.
fn round_trip(text: &[u8]) -> Option<usize> {
    let packed = pack(text)?;
    let unpacked = unpack(&packed, text.len());
    assert!(unpacked.as_deref() == Ok(text), "{:?}", String::from_utf8_lossy(text));
    Some(packed.len())
}

/// A way to write a reading.
fn writer() -> impl Strategy<Value = fn(i64) -> String> {
    let writers: Vec<fn(i64) -> String> = vec![
        |n| n.to_string(),
        |n| format!("{:04}", n.abs()),
        |n| format!("{:9.2}", n as f64 / 100.0),
        |n| format!("{:+.3}", n as f64 / 7.0),
        |n| format!("{}", n as f64 * 0.1),
        |n| format!("{:?}", n as f64 / 1200.0),
        |n| format!("{:.9}", n as f64 / 60.0),
        |n| format!("{}", f64::from(n as f32 / 100.0)),
        |n| format!("{:e}", n as f64 / 3.0),
        |n| format!("{:.1}", n as f64 / 400.0),
        |n| format!("{:.2}", n as f64 / 90.0).replace("0.", "."),
        |n| format!("{:.2}", n as f64 / 100.0).replace('.', ","),
        |n| format!("\"{:02}.{:02}.2027 {}:{:02}\"", n & 15, n & 7, n & 23, n & 59),
        |n| format!("{}", i128::from(n) * 999_999_999_999_999_989),
        |n| format!("0.{:025}", n.abs()),
        |n| if n % 3 == 0 { "NAN".into() } else { n.to_string() },
        |n| if n % 5 == 0 { String::new() } else { format!("\"x\":{n}") },
    ];
    select(writers)
}

prop_compose! {
    fn table()(
        writers in prop::collection::vec(writer(), 1..8),
        delimiter in select(vec![",", ";", "\t", " ", ""]),
        line_end in select(vec!["\n", "\r\n", "\r", "},{"]),
        steps in prop::collection::vec(prop_oneof![9 => -40..40i64, 1 => -900_000..900_000i64], 8..400),
    ) -> String {
        let (mut text, mut levels) = (String::new(), vec![0; writers.len()]);
        for (at, step) in steps.into_iter().enumerate() {
            let column = at % writers.len();
            levels[column] += step;
            text += &writers[column](levels[column]);
            text += if column + 1 == writers.len() { line_end } else { delimiter };
        }
        text
    }
}

proptest! {
    #[test]
    fn any_table_comes_back_wherever_it_is_cut(text in table(), from in 0..40usize, less in 0..40usize) {
        round_trip(text.as_bytes().get(from..text.len().saturating_sub(less)).unwrap_or_default());
    }

    #[test]
    fn a_jumble_of_digits_and_signs_comes_back(text in "([0-9]{1,3}|0{1,22}|9{17,19}|[-+.,; \n=a]){1,600}") {
        round_trip(text.as_bytes());
    }

    #[test]
    fn damage_never_panics_or_changes_the_length(
        text in table(),
        damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let mut packed = pack(text.as_bytes()).unwrap_or(vec![0]);
        damage.iter().for_each(|(at, byte)| *at.get_mut(&mut packed) = *byte);
        prop_assert!(unpack(&packed, text.len()).map_or(true, |unpacked| unpacked.len() == text.len()));
    }

    #[test]
    fn a_double_written_in_full_reads_back_as_that_double(
        digits in 1..1_000_000_000_000i64,
        places in 0..6u8,
        nudge in -3..=3i8,
    ) {
        let nearest: f64 = format!("{digits}e-{places}").parse().unwrap();
        // Below a power of two, doubles are closer together than a nudge takes them to be.
        prop_assume!(nearest.to_bits() << 12 >> 14 != 0);
        let written = Decimal { digits, places }.as_double(nudge).unwrap();
        let read: f64 = format!("{}e-{}", written.digits, written.places).parse().unwrap();
        prop_assert_eq!(read.to_bits(), nearest.to_bits().wrapping_add_signed(nudge.into()));
    }
}

/// The bytes that 500 rows take, each made of a count of minutes and a level that wanders by up to 7 steps.
fn size_of(row: impl Fn(i64, i64) -> String) -> usize {
    let (mut level, mut noise) = (9_900, 1u64);
    let rows = (0..500).map(|nth| {
        noise = noise.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        level += (noise >> 33) as i64 % 15 - 7;
        row(15 * nth, level)
    });
    round_trip(rows.collect::<String>().as_bytes()).unwrap()
}

/// Each level has four bits that cannot be predicted, which makes 250 bytes. zstd needs 1,000 or more.
#[test]
fn a_reading_costs_about_the_same_however_it_is_written() {
    let rows: [fn(i64, i64) -> String; 12] = [
        |at, level| format!("2027-01-{:02} {:02}:{:02},{level}\n", at / 1440 + 1, at / 60 % 24, at % 60),
        |at, level| format!("\"{}:{:02} {}/1/27\",\"{level}\"\r\n", at / 60 % 24, at % 60, at / 1440 + 1),
        |at, level| format!("{:02}.01.2027;{at};{},{:02}\n", at / 1440 + 1, level / 100, level % 100),
        |at, level| format!("{at:6}{:10.2}\n", level as f64 / 100.0),
        |at, level| format!("USGS\t{at}\t{}\tA\n", level as f64 / 100.0),
        |at, level| format!("{{\"time\":{},\"level\":{level}}},", 1_800_000_000 + 60 * at),
        |at, level| format!("[{at},{level}],"),
        |at, level| format!("{at},{:.8}\n", level as f64 / 1200.0),
        |at, level| format!("{at},{}\n", level as f64 / 1200.0),
        |at, level| format!("{at},{}\n", level as f64 * 0.01),
        |at, level| format!("{at},{}\n", f64::from(level as f32 / 100.0)),
        |at, level| format!("{at},{level}\n{}", if at % 900 == 0 { "Battery low: 11 V\n" } else { "" }),
    ];
    for row in rows {
        assert!(size_of(row) < 470, "{} bytes for rows like {:?}", size_of(row), row(0, 9_901));
    }
}

#[test]
fn a_column_that_follows_another_costs_next_to_nothing() {
    let alone = size_of(|_, level| format!("{level}\n"));
    assert!(size_of(|_, level| format!("{level},{}\n", 3 * level - 1_000)) < alone + 50);
}
