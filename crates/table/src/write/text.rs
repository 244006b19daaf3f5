//! CSV, and JSON lines.

use std::io::{BufWriter, Write};

use anyhow::Result;
use blindmesh_rows::Value;

use super::{Format, Reading, spell_number};
use crate::columns::OWN_COLUMNS;
use crate::trouble::Notes;

const BUFFER_BYTES: usize = 128 << 10;

pub struct Text<W: Write> {
    out: BufWriter<W>,
    titles: Option<Vec<String>>,
    pub speller: Speller,
    line: Vec<u8>,
}

#[derive(Clone)]
pub struct Speller {
    format: Format,
    /// Each title as a key of JSON, after a comma.
    keys: Vec<String>,
    quoting: csv_core::Writer,
    starts: Vec<usize>,
    /// The last station and the last file, each with its spelling.
    spelled: [(String, Vec<u8>); 2],
}

impl<W: Write> Text<W> {
    pub fn new(sink: W, format: Format) -> Self {
        let (titles, keys, starts, line, spelled) = Default::default();
        let out = BufWriter::with_capacity(BUFFER_BYTES, sink);
        let speller = Speller { format, keys, quoting: csv_core::Writer::new(), starts, spelled };
        Self { out, titles, speller, line }
    }

    pub fn set_titles(&mut self, titles: Vec<String>, notes: &mut Notes) -> Result<()> {
        if self.titles.as_ref() == Some(&titles) {
            return Ok(());
        }
        let Speller { format, keys, quoting, starts, .. } = &mut self.speller;
        if *format != Format::Json {
            if self.titles.is_some() {
                notes.warn(
                    "header",
                    "The columns have changed, so a new header comes before the next rows.".to_owned(),
                );
            }
            let mut header = OWN_COLUMNS.join(",").into_bytes();
            for title in &titles {
                header.push(b',');
                spell_text(title, *format, quoting, &mut header);
            }
            header.push(b'\n');
            self.out.write_all(&header)?;
        }
        *keys = titles.iter().map(|it| format!(",{}:", serde_json::Value::from(it.as_str()))).collect();
        (*starts, self.titles) = (vec![0; titles.len()], Some(titles));
        Ok(())
    }

    pub fn write(&mut self, reading: Reading) -> Result<()> {
        self.line.clear();
        self.speller.spell(reading, &mut self.line);
        Ok(self.out.write_all(&self.line)?)
    }

    /// Takes lines that its speller has made.
    pub fn put(&mut self, lines: &[u8]) -> Result<()> {
        Ok(self.out.write_all(lines)?)
    }

    pub fn flush(&mut self) -> Result<()> {
        Ok(self.out.flush()?)
    }
}

impl Speller {
    pub fn spell_all<'a>(&self, readings: impl Iterator<Item = Reading<'a>>) -> Vec<u8> {
        let (mut speller, mut lines) = (self.clone(), Vec::with_capacity(super::LOT_BYTES));
        readings.for_each(|it| speller.spell(it, &mut lines));
        lines
    }

    fn spell(&mut self, reading: Reading, line: &mut Vec<u8>) {
        let Self { format, keys, quoting, starts, spelled } = self;
        for ((last, spelling), name) in spelled.iter_mut().zip([reading.station, reading.file]) {
            if last != name || spelling.is_empty() {
                name.clone_into(last);
                spelling.clear();
                spell_text(name, *format, quoting, spelling);
            }
        }
        let is_json = *format == Format::Json;
        let either =
            |json: &'static str, csv: &'static str| if is_json { json.as_bytes() } else { csv.as_bytes() };
        line.extend_from_slice(either("{\"station\":", ""));
        line.extend_from_slice(&spelled[0].1);
        line.extend_from_slice(either(
            if reading.time.is_some() { ",\"time\":\"" } else { ",\"time\":null" },
            ",",
        ));
        reading.time.inspect(|it| it.spell(format.joint(), line));
        line.extend_from_slice(either(
            if reading.time.is_some() { "\",\"file\":" } else { ",\"file\":" },
            ",",
        ));
        line.extend_from_slice(&spelled[1].1);
        for (value, key) in reading.by_column(starts).zip(keys) {
            line.extend_from_slice(if is_json { key.as_bytes() } else { b"," });
            match value {
                Value::Empty => line.extend_from_slice(either("null", "")),
                Value::Number(number) if number.is_finite() => spell_number(number, line),
                Value::Number(number) if number > 0.0 => line.extend_from_slice(either("\"inf\"", "inf")),
                Value::Number(_) => line.extend_from_slice(either("\"-inf\"", "-inf")),
                Value::Text(text) => spell_text(text, *format, quoting, line),
            }
        }
        line.extend_from_slice(either("}\n", "\n"));
    }
}

fn spell_text(text: &str, format: Format, quoting: &csv_core::Writer, out: &mut Vec<u8>) {
    if format == Format::Json {
        return serde_json::to_writer(out, text).expect("a Vec takes any write");
    }
    let start = out.len();
    // Where commas mark fractions, a spreadsheet splits cells at semicolons, so one may begin after those too.
    let mut may_begin_a_cell = true;
    for letter in text.chars() {
        if may_begin_a_cell && matches!(letter, '=' | '+' | '-' | '@' | '＝' | '＋' | '－' | '＠') {
            out.push(b'\'');
        }
        may_begin_a_cell =
            matches!(letter, ';' | '\t' | '\r' | '\n') || may_begin_a_cell && matches!(letter, ' ' | '"');
        let letter = if format == Format::CsvOnScreen && letter.is_control() { '\u{fffd}' } else { letter };
        out.extend_from_slice(letter.encode_utf8(&mut [0; 4]).as_bytes());
    }
    if quoting.should_quote(&out[start..]) {
        let plain = out.split_off(start);
        out.resize(start + 1 + 2 * plain.len(), b'"');
        let (_, _, written) = csv_core::quote(&plain, &mut out[start + 1..], b'"', b'\\', true);
        out.truncate(start + 1 + written);
        out.push(b'"');
    }
}
