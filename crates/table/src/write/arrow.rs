//! Parquet, and Arrow's stream. A column is of floats unless it has any text.

use std::io::Write;
use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow_array::builder::{Float64Builder, StringBuilder, TimestampMicrosecondBuilder};
use arrow_array::{ArrayRef, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{DataType, Field, FieldRef, Schema, SchemaRef, TimeUnit};
use blindmesh_rows::Value;
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::WriterProperties;

use super::{Reading, spell_number};
use crate::columns::{Columns, OWN_COLUMNS};
use crate::query::Query;

const BATCH_BYTES: usize = 4 << 20;
/// Parquet holds a group of rows in memory until it is whole.
const GROUP_BYTES: usize = 48 << 20;
/// Even an empty dictionary takes about 70 kB, which counts against a group. So a wider table has none for its loggers' columns.
const MOST_DICTIONARIES: usize = 256;

pub struct Parquet<W: Write + Send> {
    batch: Batch,
    writer: ArrowWriter<W>,
}

pub struct Stream<W: Write> {
    batch: Batch,
    writer: StreamWriter<W>,
}

/// The rows that have not been handed on.
struct Batch {
    schema: SchemaRef,
    stations: StringBuilder,
    times: TimestampMicrosecondBuilder,
    files: StringBuilder,
    values: Vec<Values>,
    bytes: usize,
    starts: Vec<usize>,
    spelled: Vec<u8>,
}

enum Values {
    Numbers(Float64Builder),
    Texts(StringBuilder),
}

impl<W: Write + Send> Parquet<W> {
    pub fn new(sink: W, columns: &Columns, query: &Query) -> Result<Self> {
        let batch = Batch::new(schema_of(columns, query)?);
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(columns.all.len() <= MOST_DICTIONARIES)
            .set_column_dictionary_enabled("station".into(), true)
            .set_column_dictionary_enabled("file".into(), true)
            .set_column_dictionary_enabled("time".into(), false)
            .set_column_encoding("time".into(), Encoding::DELTA_BINARY_PACKED);
        Ok(Self {
            writer: ArrowWriter::try_new(sink, batch.schema.clone(), Some(properties.build()))?,
            batch,
        })
    }

    pub fn write(&mut self, reading: Reading) -> Result<()> {
        if !self.batch.add(reading) {
            return Ok(());
        }
        let rows = self.batch.take()?;
        self.put(&rows)
    }

    pub fn schema(&self) -> SchemaRef {
        self.batch.schema.clone()
    }

    /// Takes a batch of its schema, in place of single rows.
    pub fn put(&mut self, rows: &RecordBatch) -> Result<()> {
        self.writer.write(rows)?;
        if self.writer.memory_size() > GROUP_BYTES { Ok(self.writer.flush()?) } else { Ok(()) }
    }

    pub fn finish(mut self) -> Result<W> {
        self.writer.write(&self.batch.take()?)?;
        Ok(self.writer.into_inner()?)
    }
}

impl<W: Write> Stream<W> {
    pub fn new(sink: W, columns: &Columns, query: &Query) -> Result<Self> {
        let batch = Batch::new(schema_of(columns, query)?);
        Ok(Self { writer: StreamWriter::try_new(sink, &batch.schema)?, batch })
    }

    pub fn write(&mut self, reading: Reading) -> Result<()> {
        if self.batch.add(reading) { Ok(self.writer.write(&self.batch.take()?)?) } else { Ok(()) }
    }

    pub fn schema(&self) -> SchemaRef {
        self.batch.schema.clone()
    }

    /// Takes a batch of its schema, in place of single rows.
    pub fn put(&mut self, rows: &RecordBatch) -> Result<()> {
        Ok(self.writer.write(rows)?)
    }

    pub fn finish(mut self) -> Result<W> {
        self.writer.write(&self.batch.take()?)?;
        Ok(self.writer.into_inner()?)
    }
}

pub fn batch_of<'a>(schema: &SchemaRef, readings: impl Iterator<Item = Reading<'a>>) -> Result<RecordBatch> {
    let mut batch = Batch::new(schema.clone());
    readings.for_each(|it| _ = batch.add(it));
    batch.take()
}

fn schema_of(columns: &Columns, query: &Query) -> Result<SchemaRef> {
    ensure!(
        columns.zones != [true; 2],
        "some of these times have a zone and some have none, and one column cannot hold both: give theirs with --zone"
    );
    let zone =
        query.zone.as_ref().map(|it| it.name.as_str()).or(columns.zones[1].then_some("UTC")).map(Arc::from);
    let own_types = [DataType::Utf8, DataType::Timestamp(TimeUnit::Microsecond, zone), DataType::Utf8];
    let own = OWN_COLUMNS.into_iter().zip(own_types).map(|(name, kind)| Field::new(name, kind, true));
    let loggers = columns.all.iter().zip(columns.titles()).map(|(column, title)| {
        let unit = Some(("unit".to_owned(), column.unit.clone())).filter(|it| !it.1.is_empty());
        let kind = if column.has_text { DataType::Utf8 } else { DataType::Float64 };
        Field::new(title, kind, true).with_metadata(std::collections::HashMap::from_iter(unit))
    });
    Ok(Arc::new(Schema::new(Vec::from_iter(own.chain(loggers)))))
}

impl Batch {
    fn new(schema: SchemaRef) -> Self {
        let (own, loggers) = schema.fields().split_at(OWN_COLUMNS.len());
        let builder = |field: &FieldRef| match field.data_type() {
            DataType::Utf8 => Values::Texts(StringBuilder::with_capacity(0, 0)),
            _ => Values::Numbers(Float64Builder::with_capacity(0)),
        };
        Self {
            stations: StringBuilder::new(),
            times: TimestampMicrosecondBuilder::new().with_data_type(own[1].data_type().clone()),
            files: StringBuilder::new(),
            values: loggers.iter().map(builder).collect(),
            bytes: 0,
            starts: vec![0; loggers.len()],
            spelled: Vec::new(),
            schema,
        }
    }

    /// Says whether it is full.
    fn add(&mut self, reading: Reading) -> bool {
        self.stations.append_value(reading.station);
        self.times.append_option(reading.time.map(|it| it.at));
        self.files.append_value(reading.file);
        for (value, values) in reading.by_column(&mut self.starts).zip(&mut self.values) {
            match (values, value) {
                (Values::Numbers(numbers), Value::Number(number)) => numbers.append_value(number),
                (Values::Numbers(numbers), _) => numbers.append_null(),
                (Values::Texts(texts), Value::Empty) => texts.append_null(),
                (Values::Texts(texts), Value::Text(text)) => texts.append_value(text),
                (Values::Texts(texts), Value::Number(number)) => {
                    self.spelled.clear();
                    spell_number(number, &mut self.spelled);
                    texts.append_value(String::from_utf8_lossy(&self.spelled));
                }
            }
        }
        self.bytes +=
            reading.station.len() + reading.file.len() + reading.values.len() + 8 * (2 + self.values.len());
        self.bytes >= BATCH_BYTES
    }

    fn take(&mut self) -> Result<RecordBatch> {
        let own: [ArrayRef; 3] =
            [Arc::new(self.stations.finish()), Arc::new(self.times.finish()), Arc::new(self.files.finish())];
        let loggers = self.values.iter_mut().map(|values| match values {
            Values::Numbers(numbers) => Arc::new(numbers.finish()) as ArrayRef,
            Values::Texts(texts) => Arc::new(texts.finish()),
        });
        self.bytes = 0;
        Ok(RecordBatch::try_new(self.schema.clone(), own.into_iter().chain(loggers).collect())?)
    }
}
