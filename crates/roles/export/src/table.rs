//! Writes rows to a Parquet file.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use parquet::basic::Compression;
use parquet::column::writer::ColumnWriter;
use parquet::data_type::{ByteArray, FixedLenByteArray};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

const ROWS_PER_GROUP: usize = 100_000;

#[derive(Clone, Copy)]
pub enum Type {
    Integer,
    Time,
    /// With six decimal places.
    Decimal,
    /// With twelve.
    Price,
    Text,
}

#[derive(Clone)]
pub enum Cell {
    Null,
    /// Also a time, in Unix milliseconds.
    Integer(i64),
    /// In units of its column's last decimal place.
    Decimal(i128),
    Text(String),
}

pub struct Table {
    writer: SerializedFileWriter<File>,
    /// Rows that have yet to be written.
    columns: Vec<Vec<Cell>>,
    rows: u64,
}

impl Table {
    pub fn create(path: &Path, columns: &[(&str, Type)]) -> Result<Self> {
        let field = |&(name, kind): &(&str, Type)| match kind {
            Type::Integer => format!("optional int64 {name};"),
            Type::Time => format!("optional int64 {name} (TIMESTAMP(MILLIS,true));"),
            Type::Decimal => format!("optional fixed_len_byte_array(16) {name} (DECIMAL(38,6));"),
            Type::Price => format!("optional fixed_len_byte_array(16) {name} (DECIMAL(38,12));"),
            Type::Text => format!("optional binary {name} (STRING);"),
        };
        let schema = parse_message_type(&format!(
            "message rows {{ {} }}",
            columns.iter().map(field).collect::<String>()
        ))?;
        let properties =
            WriterProperties::builder().set_compression(Compression::ZSTD(Default::default())).build();
        let writer = SerializedFileWriter::new(File::create(path)?, Arc::new(schema), Arc::new(properties))?;
        Ok(Self { writer, columns: vec![Vec::new(); columns.len()], rows: 0 })
    }

    /// It has a cell for each column, of that column's type or null.
    pub fn push<const N: usize>(&mut self, row: [Cell; N]) -> Result<()> {
        assert_eq!(N, self.columns.len());
        self.columns.iter_mut().zip(row).for_each(|(column, cell)| column.push(cell));
        self.rows += 1;
        if self.columns[0].len() >= ROWS_PER_GROUP { self.write_group() } else { Ok(()) }
    }

    fn write_group(&mut self) -> Result<()> {
        let mut group = self.writer.next_row_group()?;
        for cells in &mut self.columns {
            let mut column = group.next_column()?.expect("the schema has this column");
            let present: Vec<i16> = cells.iter().map(|cell| i16::from(!matches!(cell, Cell::Null))).collect();
            let (mut integers, mut decimals, mut texts) = (Vec::new(), Vec::new(), Vec::new());
            for cell in cells.drain(..) {
                match cell {
                    Cell::Null => {}
                    Cell::Integer(value) => integers.push(value),
                    Cell::Decimal(value) => {
                        decimals.push(FixedLenByteArray::from(value.to_be_bytes().to_vec()))
                    }
                    Cell::Text(value) => texts.push(ByteArray::from(value.into_bytes())),
                }
            }
            match column.untyped() {
                ColumnWriter::Int64ColumnWriter(it) => it.write_batch(&integers, Some(&present), None),
                ColumnWriter::FixedLenByteArrayColumnWriter(it) => {
                    it.write_batch(&decimals, Some(&present), None)
                }
                ColumnWriter::ByteArrayColumnWriter(it) => it.write_batch(&texts, Some(&present), None),
                _ => unreachable!("no column has another type"),
            }?;
            column.close()?;
        }
        Ok(group.close().map(drop)?)
    }

    /// Returns the number of rows.
    pub fn finish(mut self) -> Result<u64> {
        if !self.columns[0].is_empty() {
            self.write_group()?;
        }
        self.writer.close()?;
        Ok(self.rows)
    }
}
