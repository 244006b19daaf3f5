//! Spelling a table out.

#[cfg(feature = "arrow")]
mod arrow;
mod text;

use std::io::Write;

use anyhow::{Result, ensure};
use blindmesh_rows::Value;

#[cfg(feature = "arrow")]
pub(crate) use self::arrow::Parquet;
#[cfg(feature = "arrow")]
use self::arrow::{Stream, batch_of};
use self::text::Text;
use crate::columns::Columns;
use crate::input::LoggerFile;
use crate::query::{Moment, Query};
use crate::record::{Record, split_value, write_values};
use crate::relay::relay;
use crate::table::{Places, Table};
use crate::trouble::Notes;

/// One thread spells rows that come to about so much.
const LOT_BYTES: usize = 2 << 20;

type Sink<'a> = Box<dyn Write + Send + 'a>;

/// How a table is spelled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// With a header. Text that a spreadsheet would run has a `'` before it.
    Csv,
    /// The same, and no character of it can steer a terminal.
    CsvOnScreen,
    /// An object on each line.
    Json,
    /// One file.
    #[cfg(feature = "arrow")]
    Parquet,
    /// Arrow's stream.
    #[cfg(feature = "arrow")]
    Arrow,
}

impl Format {
    /// What stands between a date and its time of day.
    fn joint(self) -> u8 {
        if self == Self::Json { b'T' } else { b' ' }
    }
}

/// Where a table goes. As text, it can gain rows and columns after it has begun.
pub struct Output<'a> {
    format: Format,
    columns: Columns,
    writer: Option<Writer<'a>>,
}

enum Writer<'a> {
    Unbegun(Sink<'a>),
    Text(Box<Text<Sink<'a>>>),
    #[cfg(feature = "arrow")]
    Parquet(Box<Parquet<Sink<'a>>>),
    #[cfg(feature = "arrow")]
    Arrow(Box<Stream<Sink<'a>>>),
}

/// One row of the table.
#[derive(Clone, Copy)]
pub(crate) struct Reading<'a> {
    pub station: &'a str,
    pub time: Option<Moment>,
    pub file: &'a str,
    pub values: &'a [u8],
    /// The column of each of those, if it is shown.
    pub places: &'a [Option<usize>],
}

/// Some of a table's rows, which one thread spells.
struct Lot<'a> {
    records: Vec<u8>,
    table: &'a Table<'a>,
    places: &'a Places,
}

impl Lot<'_> {
    fn readings(&self) -> impl Iterator<Item = Reading<'_>> {
        Record::each_of(&self.records).map(|it| self.table.reading(it, self.places))
    }
}

impl<'a> Reading<'a> {
    /// One for each column. `starts` has as many places, and is only to spare an allocation.
    fn by_column(self, starts: &mut [usize]) -> impl Iterator<Item = Value<'a>> {
        starts.fill(self.values.len());
        let mut rest = self.values;
        for place in self.places {
            place.inspect(|&at| starts[at] = self.values.len() - rest.len());
            rest = split_value(rest).1;
        }
        starts.iter().map(move |&start| split_value(&self.values[start..]).0)
    }
}

impl<'a> Output<'a> {
    /// Nothing is written until a query begins its table.
    pub fn new(format: Format, sink: impl Write + Send + 'a) -> Self {
        Self { format, columns: Columns::default(), writer: Some(Writer::Unbegun(Box::new(sink))) }
    }

    pub(crate) fn columns(&self) -> &Columns {
        &self.columns
    }

    /// Begins the table, or goes on with it under columns that include those so far.
    pub(crate) fn begin(
        &mut self,
        columns: Columns,
        #[cfg_attr(not(feature = "arrow"), expect(unused))] query: &Query,
        notes: &mut Notes,
    ) -> Result<()> {
        if columns != self.columns {
            columns.tell(notes);
        }
        let mut writer = match (self.writer.take().expect("it is put back"), self.format) {
            #[cfg(feature = "arrow")]
            (Writer::Unbegun(sink), Format::Parquet) => {
                Writer::Parquet(Box::new(Parquet::new(sink, &columns, query)?))
            }
            #[cfg(feature = "arrow")]
            (Writer::Unbegun(sink), Format::Arrow) => {
                Writer::Arrow(Box::new(Stream::new(sink, &columns, query)?))
            }
            (Writer::Unbegun(sink), format) => Writer::Text(Box::new(Text::new(sink, format))),
            (begun, _) => begun,
        };
        if let Writer::Text(text) = &mut writer {
            text.set_titles(columns.titles(), notes)?;
            if columns.zones == [true; 2] && self.columns.zones != [true; 2] {
                notes.warn("zone", "Some times have a zone and some have none, so they may be out of order. --zone gives theirs.".to_owned());
            }
        } else {
            ensure!(self.columns == Columns::default(), "only CSV and JSON can gain columns");
        }
        (self.writer, self.columns) = (Some(writer), columns);
        Ok(())
    }

    pub(crate) fn write(&mut self, reading: Reading) -> Result<()> {
        match &mut self.writer {
            Some(Writer::Text(text)) => text.write(reading),
            #[cfg(feature = "arrow")]
            Some(Writer::Parquet(parquet)) => parquet.write(reading),
            #[cfg(feature = "arrow")]
            Some(Writer::Arrow(stream)) => stream.write(reading),
            Some(Writer::Unbegun(_)) | None => unreachable!("a table is begun before it has rows"),
        }
    }

    /// Writes every row of a table, on several threads.
    pub(crate) fn write_table(&mut self, table: &Table, places: &Places, notes: &mut Notes) -> Result<()> {
        // A row takes room for each of the table's columns, however few it has.
        let column_bytes: usize = self.columns.all.iter().map(|it| it.name.len() + 8).sum();
        let cut = |begin: &mut dyn FnMut(_) -> Result<()>| {
            let (mut records, mut bytes) = (Vec::new(), 0);
            table.each(notes, |record| {
                records.extend_from_slice(record.0);
                bytes += record.0.len() + table.files[record.file()].name.len() + column_bytes;
                if bytes < LOT_BYTES {
                    return Ok(());
                }
                let next = Vec::with_capacity(records.capacity());
                bytes = 0;
                begin(Lot { records: std::mem::replace(&mut records, next), table, places })
            })?;
            if records.is_empty() { Ok(()) } else { begin(Lot { records, table, places }) }
        };
        match &mut self.writer {
            Some(Writer::Text(text)) => {
                let speller = text.speller.clone();
                relay(cut, |lot| Ok(speller.spell_all(lot.readings())), |it| text.put(&it))
            }
            #[cfg(feature = "arrow")]
            Some(Writer::Parquet(parquet)) => {
                let schema = parquet.schema();
                relay(cut, |lot| batch_of(&schema, lot.readings()), |it| parquet.put(&it))
            }
            #[cfg(feature = "arrow")]
            Some(Writer::Arrow(stream)) => {
                let schema = stream.schema();
                relay(cut, |lot| batch_of(&schema, lot.readings()), |it| stream.put(&it))
            }
            Some(Writer::Unbegun(_)) | None => unreachable!("a table is begun before it has rows"),
        }
    }

    /// A time as a value, which then looks like the row's own.
    pub(crate) fn spelling_of(&self, time: Moment) -> String {
        time.words_joined_by(self.format.joint())
    }

    /// Writes a row that has a value for each column.
    pub(crate) fn write_values(
        &mut self,
        file: &LoggerFile,
        time: Option<Moment>,
        values: &[Value],
    ) -> Result<()> {
        let (mut bytes, places) = (Vec::new(), Vec::from_iter((0..values.len()).map(Some)));
        write_values(values.iter().copied(), &mut bytes);
        self.write(Reading {
            station: file.station(),
            time,
            file: file.own_name(),
            values: &bytes,
            places: &places,
        })
    }

    /// Passes on the text that has been written.
    pub fn flush(&mut self) -> Result<()> {
        if let Some(Writer::Text(text)) = &mut self.writer { text.flush() } else { Ok(()) }
    }

    /// Ends the table.
    pub fn finish(mut self) -> Result<()> {
        self.flush()?;
        match self.writer {
            #[cfg(feature = "arrow")]
            Some(Writer::Parquet(parquet)) => Ok(parquet.finish()?.flush()?),
            #[cfg(feature = "arrow")]
            Some(Writer::Arrow(stream)) => Ok(stream.finish()?.flush()?),
            _ => Ok(()),
        }
    }
}

/// The shortest spelling that reads back as the same number.
fn spell_number(number: f64, out: &mut Vec<u8>) {
    let (whole, size) = (number as i64, number.abs());
    // No two decimals of so few digits are the same float, so one that reads back is the shortest.
    let scaled = (size * 1e4 + 0.5) as i64;
    if whole as f64 == number && size < 1e15 {
        out.extend_from_slice(itoa::Buffer::new().format(whole).as_bytes());
    } else if size < 1e9 && scaled as f64 / 1e4 == size {
        out.extend((number < 0.0).then_some(b'-'));
        out.extend_from_slice(itoa::Buffer::new().format(scaled / 10_000).as_bytes());
        let digit = |unit: i64| b'0' + (scaled / unit % 10) as u8;
        out.extend_from_slice(&[b'.', digit(1000), digit(100), digit(10), digit(1)]);
        while out.pop_if(|it| *it == b'0').is_some() {}
    } else {
        out.extend_from_slice(ryu::Buffer::new().format(number).as_bytes());
    }
}

#[cfg(test)]
mod tests {
    proptest::proptest! {
        #[test]
        fn a_short_decimal_is_spelled_as_any_other_float_is(digits: i64, dropped in 10..64, places in 1..8) {
            let (number, mut spelled) = ((digits >> dropped) as f64 / 10f64.powi(places), Vec::new());
            super::spell_number(number, &mut spelled);
            assert_eq!(str::from_utf8(&spelled).unwrap(), ryu::Buffer::new().format(number).trim_end_matches(".0"));
        }
    }
}
