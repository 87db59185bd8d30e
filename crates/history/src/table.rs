//! JSON records as a Parquet table with one row for each.
//!
//! Invariant: [`read`] gives back the very bytes that [`write`] was given, so the job's hash chain holds for either form.
//! `write` rebuilds each record from its columns, and keeps as plain text any that would be spelt otherwise.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, ConvertedType, Encoding, Repetition, Type as Physical, ZstdLevel};
use parquet::column::reader::{ColumnReader, ColumnReaderImpl};
use parquet::data_type::{BoolType, ByteArray, ByteArrayType, DataType, DoubleType, Int64Type};
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::file::reader::{FileReader, RowGroupReader, SerializedFileReader};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{ColumnPath, Type};

use crate::FormatError::{self, Inconsistent};
use crate::columns::{Column, Columns, Splitter, Template, Values, literal_template};

/// The last column of a stored table.
const TEMPLATE_COLUMN: &str = "_template";
const ZSTD_LEVEL: i32 = 3;

/// A table without its footer. Readers of Parquet ignore whatever else is written before that.
pub(crate) type Unfinished = SerializedFileWriter<Vec<u8>>;

/// JSON objects as a Parquet file for other tools. A column's name is its path, such as `seconds.dense`, and a column within
/// an array holds lists: `layers.demand` has the experts of one layer after those of the last.
pub fn export(records: &[impl AsRef<[u8]>]) -> Result<Vec<u8>, FormatError> {
    let mut splitter = Splitter::for_export(records);
    let columns = splitter.split(records)?.columns;
    if splitter.has_overflowed {
        return Err(Inconsistent(
            "the steps have too many different names for one table; choose some with --fields",
        ));
    }
    let mut file = begin(&columns)?;
    add_row_group(&mut file, &columns)?;
    Ok(file.into_inner()?)
}

/// Only one row group is in memory at a time, here and in [`read`].
pub(crate) fn write(records: &[Bytes], rows_per_group: usize) -> Result<Unfinished, FormatError> {
    // The schema comes first, and a column may begin in any row.
    let mut splitter = Splitter::for_records(records);
    records.chunks(rows_per_group).try_for_each(|group| splitter.split(group).map(drop))?;
    let mut file = begin(&with_templates(&mut splitter, &[])?)?;
    for group in records.chunks(rows_per_group) {
        add_row_group(&mut file, &with_templates(&mut splitter, group)?)?;
    }
    Ok(file)
}

fn with_templates(splitter: &mut Splitter, records: &[Bytes]) -> Result<Vec<Column>, FormatError> {
    let Columns { columns, mut templates } = splitter.split(records)?;
    let columns = Vec::from_iter(columns.into_iter().map(Some));
    let parsed = parse_each(&templates, &|_| true)?;
    let differs =
        |&row: &usize| parsed[templates[row].as_str()].fill(&columns, row).as_ref() != Some(&records[row]);
    for row in Vec::from_iter((0..records.len()).filter(differs)) {
        templates[row] =
            literal_template(&records[row]).ok_or(Inconsistent("a record is not one JSON object"))?;
    }
    let (name, ends) = (TEMPLATE_COLUMN.to_owned(), (1..=records.len()).collect());
    let templates = Column { name, is_list: false, values: Values::Texts(templates), ends };
    Ok(columns.into_iter().flatten().chain([templates]).collect())
}

/// Those of `rows` that a table has which [`write`] began. They have the wanted top-level fields, and may have others.
pub(crate) fn read(
    table: Bytes,
    rows: Range<usize>,
    is_wanted: impl Fn(&str) -> bool,
) -> Result<Vec<Bytes>, FormatError> {
    let (file, mut records, mut start) = (SerializedFileReader::new(table)?, Vec::new(), 0_usize);
    for (index, group) in file.metadata().row_groups().iter().enumerate() {
        let end = start.saturating_add(group.num_rows() as usize);
        if start < rows.end && rows.start < end {
            let within = rows.start.saturating_sub(start)..rows.end.min(end) - start;
            records.extend(read_row_group(&*file.get_row_group(index)?, within, &is_wanted)?);
        }
        start = end;
    }
    Ok(records)
}

fn read_row_group(
    group: &dyn RowGroupReader,
    rows: Range<usize>,
    is_wanted: &impl Fn(&str) -> bool,
) -> Result<Vec<Bytes>, FormatError> {
    let last = group.num_columns().checked_sub(1).ok_or(Inconsistent("a table has no columns"))?;
    let Values::Texts(templates) = decode(group, last)?.values else {
        return Err(Inconsistent("a table has no templates"));
    };
    let (parsed, mut columns) = (parse_each(&templates, is_wanted)?, vec![None; last]);
    for index in parsed.values().flat_map(Template::columns) {
        if let Some(column @ None) = columns.get_mut(index) {
            *column = Some(decode(group, index)?);
        }
    }
    let fill = |row: usize| parsed[templates.get(row)?.as_str()].fill(&columns, row);
    rows.map(fill).collect::<Option<_>>().ok_or(Inconsistent("a column lacks values"))
}

fn parse_each<'a>(
    templates: &'a [String],
    is_wanted: &impl Fn(&str) -> bool,
) -> Result<BTreeMap<&'a str, Template>, FormatError> {
    let mut parsed = BTreeMap::new();
    for text in templates {
        if !parsed.contains_key(text.as_str()) {
            parsed.insert(
                &**text,
                Template::parse(text, is_wanted).ok_or(Inconsistent("a template is garbled"))?,
            );
        }
    }
    Ok(parsed)
}

fn begin(columns: &[Column]) -> Result<Unfinished, FormatError> {
    let mut properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::try_new(ZSTD_LEVEL)?))
        .set_statistics_enabled(EnabledStatistics::None)
        .set_offset_index_disabled(true)
        .set_dictionary_enabled(false);
    let mut fields = Vec::new();
    for Column { name, is_list, values, .. } in columns {
        let (physical, converted, encoding) = match values {
            Values::Integers(_) => (Physical::INT64, ConvertedType::NONE, Encoding::DELTA_BINARY_PACKED),
            Values::Floats(_) => (Physical::DOUBLE, ConvertedType::NONE, Encoding::PLAIN),
            Values::Booleans(_) => (Physical::BOOLEAN, ConvertedType::NONE, Encoding::PLAIN),
            Values::Texts(_) => (Physical::BYTE_ARRAY, ConvertedType::UTF8, Encoding::PLAIN),
        };
        let repetition = if *is_list { Repetition::REPEATED } else { Repetition::OPTIONAL };
        let field = Type::primitive_type_builder(name, physical).with_converted_type(converted);
        fields.push(Arc::new(field.with_repetition(repetition).build()?));
        let path = ColumnPath::new(vec![name.clone()]);
        properties = properties
            .set_column_encoding(path.clone(), encoding)
            .set_column_dictionary_enabled(path, name == TEMPLATE_COLUMN);
    }
    let schema = Type::group_type_builder("record").with_fields(fields).build()?;
    Ok(SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties.build()))?)
}

fn add_row_group(file: &mut Unfinished, columns: &[Column]) -> Result<(), FormatError> {
    let mut group = file.next_row_group()?;
    for column in columns {
        let mut writer = group.next_column()?.expect("the schema has a field for each column");
        let (defined, repeated) = levels(&column.ends);
        let (defined, repeated) = (Some(&defined[..]), column.is_list.then_some(&repeated[..]));
        match &column.values {
            Values::Integers(values) => writer.typed::<Int64Type>().write_batch(values, defined, repeated)?,
            Values::Floats(values) => writer.typed::<DoubleType>().write_batch(values, defined, repeated)?,
            Values::Booleans(values) => writer.typed::<BoolType>().write_batch(values, defined, repeated)?,
            Values::Texts(values) => {
                let values = Vec::from_iter(values.iter().map(|text| ByteArray::from(text.as_str())));
                writer.typed::<ByteArrayType>().write_batch(&values, defined, repeated)?
            }
        };
        writer.close()?;
    }
    group.close()?;
    Ok(())
}

/// Parquet's definition and repetition levels. A row with no value takes one place, which is undefined.
fn levels(ends: &[usize]) -> (Vec<i16>, Vec<i16>) {
    let (mut defined, mut repeated, mut start) = (Vec::new(), Vec::new(), 0);
    for &end in ends {
        defined.resize(defined.len() + (end - start).max(1), i16::from(end > start));
        repeated.push(0);
        repeated.resize(defined.len(), 1);
        start = end;
    }
    (defined, repeated)
}

fn decode(group: &dyn RowGroupReader, index: usize) -> Result<Column, FormatError> {
    fn read_all<T: DataType>(
        mut reader: ColumnReaderImpl<T>,
    ) -> Result<(Vec<T::T>, Vec<usize>), FormatError> {
        const ROWS_AT_ONCE: usize = 256;
        let (mut values, mut ends, mut count) = (Vec::new(), Vec::new(), 0);
        loop {
            let (mut defined, mut repeated) = (Vec::new(), Vec::new());
            if reader.read_records(ROWS_AT_ONCE, Some(&mut defined), Some(&mut repeated), &mut values)?.2 == 0
            {
                return Ok((values, ends));
            }
            for (place, &level) in defined.iter().enumerate() {
                count += usize::from(level > 0);
                if repeated.get(place + 1).is_none_or(|&next| next == 0) {
                    ends.push(count);
                }
            }
        }
    }
    let (values, ends) = match group.get_column_reader(index)? {
        ColumnReader::Int64ColumnReader(reader) => {
            read_all(reader).map(|(it, ends)| (Values::Integers(it), ends))?
        }
        ColumnReader::DoubleColumnReader(reader) => {
            read_all(reader).map(|(it, ends)| (Values::Floats(it), ends))?
        }
        ColumnReader::ByteArrayColumnReader(reader) => {
            let (texts, ends) = read_all(reader)?;
            let texts = texts.iter().map(|text| text.as_utf8().map(str::to_owned));
            (Values::Texts(texts.collect::<Result<_, _>>()?), ends)
        }
        _ => return Err(Inconsistent("a column has an unknown type")),
    };
    let field = group.metadata().column(index).column_descr();
    Ok(Column { name: field.name().to_owned(), is_list: field.max_rep_level() > 0, values, ends })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::Value;

    use super::*;

    fn round_trip(records: &[Bytes], is_wanted: impl Fn(&str) -> bool) -> Vec<Bytes> {
        read(write(records, 2).unwrap().into_inner().unwrap().into(), 0..usize::MAX, is_wanted).unwrap()
    }

    /// Few keys, so that paths collide and change their types from row to row.
    fn object(values: impl Strategy<Value = Value>) -> impl Strategy<Value = Value> {
        let keys = prop::sample::select(vec!["a", "b", "a.b", "", "\u{1}\"\n", "_template"]);
        prop::collection::vec((keys, values), 0..4).prop_map(Value::from_iter)
    }

    fn value() -> impl Strategy<Value = Value> {
        let leaf = prop_oneof![
            Just(Value::Null),
            any::<bool>().prop_map(Value::from),
            any::<i64>().prop_map(Value::from),
            any::<u64>().prop_map(Value::from),
            any::<f64>().prop_map(Value::from),
            any::<String>().prop_map(Value::from),
        ];
        leaf.prop_recursive(3, 24, 5, |inner| {
            prop_oneof![prop::collection::vec(inner.clone(), 0..6).prop_map(Value::from), object(inner)]
        })
    }

    proptest! {
        #[test]
        fn any_objects_come_back_byte_for_byte(objects in prop::collection::vec(object(value()), 1..6)) {
            let records = Vec::from_iter(objects.iter().map(|object| Bytes::from(object.to_string())));
            prop_assert_eq!(&round_trip(&records, |_| true), &records);
            for (record, whole) in round_trip(&records, |field| field == "b").iter().zip(&objects) {
                prop_assert_eq!(&serde_json::from_slice::<Value>(record).unwrap()["b"], &whole["b"]);
            }
        }
    }

    #[test]
    fn a_new_name_in_every_record_does_not_make_as_many_columns() {
        let records =
            Vec::from_iter((0..300).map(|step| Bytes::from(format!(r#"{{"metrics":{{"m{step}":0.5}}}}"#))));
        assert!(Splitter::for_records(&records).split(&records).unwrap().columns.len() < 100);
        assert_eq!(round_trip(&records, |_| true), records);
        assert!(export(&records).is_err());
    }

    #[test]
    fn an_export_has_columns_for_booleans_and_for_all_sources_of_a_rare_evaluation() {
        let sources = Value::from_iter((0..300).map(|source| (format!("s{source}"), 1.5)));
        let mut records = vec![r#"{"update_skipped":false,"heldout":{}}"#.to_owned(); 99];
        records.push(format!(r#"{{"update_skipped":true,"heldout":{sources}}}"#));
        let table = SerializedFileReader::new(Bytes::from(export(&records).unwrap())).unwrap();
        let rows = Vec::from_iter(table.get_row_iter(None).unwrap().map(|row| row.unwrap().to_string()));
        assert!(rows[0].starts_with("{update_skipped: false, heldout.s0: null"));
        assert!(rows[99].starts_with("{update_skipped: true") && rows[99].contains("heldout.s299: 1.5"));
    }

    #[test]
    fn values_go_into_columns_and_odd_spellings_survive() {
        let records = [r#"{"z":1.5,"l":[{"d":[1,2]},{"d":[3]}]}"#, r#"{"z":1.50, "l":[]}"#].map(Bytes::from);
        let Columns { columns, templates } = Splitter::for_records(&records).split(&records).unwrap();
        assert_eq!(
            Vec::from_iter(columns.iter().map(|it| (&*it.name, &it.ends[..]))),
            [("z", &[1, 2][..]), ("l.d", &[3, 3])]
        );
        assert_eq!(
            templates[0].replace('\u{1}', "|"),
            "\"z\":|0*1|\n\"l\":[{\"d\":[|1*2|]},{\"d\":[|1*1|]}]"
        );
        assert_eq!(round_trip(&records, |_| true), records);
        assert_eq!(round_trip(&records[..1], |field| field == "z"), [r#"{"z":1.5}"#]);
    }
}
