//! Splits JSON records into columns of numbers and strings, and puts them together again.
//!
//! No field is known by name. A value's column is its path without array indices, such as `layers.demand`. What is left of a
//! record is its *template*: its text, with a reference in place of each run of values. Most records of a job share one.
//!
//! Invariant: a template has one line for each top-level field, so some fields can be rebuilt without the others' columns.

use std::collections::HashMap;
use std::fmt::{self, Write};
use std::ops::Range;

use bytes::Bytes;
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};

use crate::FormatError;

/// Stands on both sides of a reference, which is `COLUMN*COUNT`. JSON never has this character unescaped.
const MARK: char = '\u{1}';

const JSON_BYTES_PER_COLUMN_MIN: usize = 8;
const COLUMNS_SPARE: usize = 64;
/// Each takes 8 bytes of memory, even if it is empty.
const EXPORTED_CELLS_MAX: usize = 1 << 28;

/// The values of one column, row after row.
#[derive(Clone)]
pub(crate) enum Values {
    Integers(Vec<i64>),
    Floats(Vec<f64>),
    Texts(Vec<String>),
    /// Only an export has these. A stored table keeps them in its templates, where earlier releases can read them.
    Booleans(Vec<bool>),
}

#[derive(Clone)]
pub(crate) struct Column {
    pub name: String,
    /// Whether it lies within an array, so that a row may have several values.
    pub is_list: bool,
    pub values: Values,
    /// For each row, how many values it and the rows before it have.
    pub ends: Vec<usize>,
}

#[derive(Default)]
pub(crate) struct Columns {
    pub columns: Vec<Column>,
    pub templates: Vec<String>,
}

impl Values {
    pub fn len(&self) -> usize {
        match self {
            Self::Integers(values) => values.len(),
            Self::Floats(values) => values.len(),
            Self::Texts(values) => values.len(),
            Self::Booleans(values) => values.len(),
        }
    }

    fn write(&self, range: Range<usize>, json: &mut Vec<u8>) -> Option<()> {
        fn write_all(values: &[impl serde::Serialize], json: &mut Vec<u8>) -> Option<()> {
            values.iter().enumerate().try_for_each(|(index, value)| {
                json.extend((index > 0).then_some(b','));
                serde_json::to_writer(&mut *json, value).ok()
            })
        }
        match self {
            Self::Integers(values) => write_all(values.get(range)?, json),
            Self::Floats(values) => write_all(values.get(range)?, json),
            Self::Texts(values) => write_all(values.get(range)?, json),
            Self::Booleans(values) => write_all(values.get(range)?, json),
        }
    }
}

impl Column {
    pub fn row(&self, row: usize) -> Option<Range<usize>> {
        Some(
            row.checked_sub(1).map_or(Some(0), |before| self.ends.get(before).copied())?
                ..*self.ends.get(row)?,
        )
    }
}

/// The template that gives `record` with no help from any column.
pub(crate) fn literal_template(record: &[u8]) -> Option<String> {
    Some(str::from_utf8(record).ok()?.strip_prefix('{')?.strip_suffix('}')?.to_owned())
}

/// A template, ready to be filled in.
pub(crate) struct Template {
    /// Text, and then so many values of a column.
    pieces: Vec<(String, usize, usize)>,
    ending: String,
}

impl Template {
    /// Leaves out the fields that are not wanted, if the template has them on lines of their own.
    pub fn parse(text: &str, is_wanted: &impl Fn(&str) -> bool) -> Option<Self> {
        let is_kept = |line: &&str| line.len() == text.len() || line.split('"').nth(1).is_none_or(is_wanted);
        let text = format!("{{{}}}", Vec::from_iter(text.split('\n').filter(is_kept)).join(","));
        let (mut parts, mut pieces) = (text.split(MARK), Vec::new());
        loop {
            let literal = parts.next()?.to_owned();
            let Some(reference) = parts.next() else { return Some(Self { pieces, ending: literal }) };
            let (column, count) = reference.split_once('*')?;
            pieces.push((literal, column.parse().ok()?, count.parse().ok()?));
        }
    }

    pub fn columns(&self) -> impl Iterator<Item = usize> {
        self.pieces.iter().map(|&(_, column, _)| column)
    }

    /// The record in `row`. `None` if the columns lack a value that the template refers to.
    pub fn fill(&self, columns: &[Option<Column>], row: usize) -> Option<Bytes> {
        let (mut json, mut taken) = (Vec::new(), vec![0_usize; columns.len()]);
        for (literal, index, count) in &self.pieces {
            let column = columns.get(*index)?.as_ref()?;
            let start = column.row(row)?.start.checked_add(taken[*index])?;
            json.extend_from_slice(literal.as_bytes());
            column.values.write(start..start.checked_add(*count)?, &mut json)?;
            taken[*index] += count;
        }
        json.extend_from_slice(self.ending.as_bytes());
        Some(json.into_boxed_slice().into())
    }
}

#[derive(Clone, Copy)]
enum Leaf<'a> {
    Integer(i64),
    Float(f64),
    Text(&'a str),
    Boolean(bool),
}

/// Splits JSON objects, one run of them at a time. Each run has the columns of all before it, in the same order.
#[derive(Default)]
pub(crate) struct Splitter {
    split: Columns,
    columns_max: usize,
    splits_booleans: bool,
    /// Whether some value has stayed in its template because there were too many columns.
    pub has_overflowed: bool,
    /// Only ever looked up, so its order does not matter.
    by_name: HashMap<String, usize>,
    template: String,
    path: String,
    open_objects: usize,
    open_arrays: usize,
    /// The column and length of the run of values that the template has yet to refer to.
    run: Option<(usize, usize)>,
    needs_comma: bool,
}

impl Splitter {
    /// Every column takes some memory for every row, and a job's own code may name new metrics in each step. So there
    /// are hardly more columns than the usual one of `records` could fill.
    pub fn for_records(records: &[impl AsRef<[u8]>]) -> Self {
        let bytes: usize = records.iter().map(|record| record.as_ref().len()).sum();
        Self {
            columns_max: COLUMNS_SPARE + bytes / records.len().max(1) / JSON_BYTES_PER_COLUMN_MIN,
            ..Self::default()
        }
    }

    /// An export has no templates, so it needs a column for every value of its largest record, such as one that evaluates.
    pub fn for_export(records: &[impl AsRef<[u8]>]) -> Self {
        let largest = records.iter().map(AsRef::as_ref).max_by_key(|record| record.len());
        let of_largest =
            Self::for_records(largest.as_slice()).columns_max.min(EXPORTED_CELLS_MAX / records.len().max(1));
        Self {
            columns_max: of_largest.max(Self::for_records(records).columns_max),
            splits_booleans: true,
            ..Self::default()
        }
    }

    pub fn split(&mut self, records: &[impl AsRef<[u8]>]) -> Result<Columns, FormatError> {
        for record in records {
            let mut parser = serde_json::Deserializer::from_slice(record.as_ref());
            parser.deserialize_map(&mut *self)?;
            parser.end()?;
            self.split.templates.push(std::mem::take(&mut self.template));
            self.split.columns.iter_mut().for_each(|column| column.ends.push(column.values.len()));
        }
        let emptied = |Column { name, is_list, values, .. }: &Column| {
            let values = match values {
                Values::Integers(_) => Values::Integers(Vec::new()),
                Values::Floats(_) => Values::Floats(Vec::new()),
                Values::Texts(_) => Values::Texts(Vec::new()),
                Values::Booleans(_) => Values::Booleans(Vec::new()),
            };
            Column { name: name.clone(), is_list: *is_list, values, ends: Vec::new() }
        };
        let next =
            Columns { columns: self.split.columns.iter().map(emptied).collect(), templates: Vec::new() };
        Ok(std::mem::replace(&mut self.split, next))
    }

    fn write(&mut self, text: impl fmt::Display) {
        if let Some((column, count)) = self.run.take() {
            let _ = write!(self.template, "{MARK}{column}*{count}{MARK}");
        }
        self.template.extend(std::mem::take(&mut self.needs_comma).then_some(','));
        let _ = write!(self.template, "{text}");
    }

    /// A value that does not suit its column stays in the template.
    fn leaf(&mut self, leaf: Leaf<'_>) {
        // A run is open only between the elements of one array, which share their path.
        let index = self.run.map(|(column, _)| column).or_else(|| self.column_for(leaf));
        let column = index.map(|index| &mut self.split.columns[index]);
        let column =
            column.filter(|it| it.is_list || it.values.len() == it.ends.last().copied().unwrap_or(0));
        match (column.map(|column| &mut column.values), leaf) {
            (Some(Values::Integers(values)), Leaf::Integer(value)) => values.push(value),
            (Some(Values::Floats(values)), Leaf::Float(value)) => values.push(value),
            (Some(Values::Texts(values)), Leaf::Text(value)) => values.push(value.to_owned()),
            (Some(Values::Booleans(values)), Leaf::Boolean(value)) => values.push(value),
            (_, Leaf::Boolean(value)) => return self.write(value),
            (_, Leaf::Integer(value)) => return self.write(value),
            (_, Leaf::Float(value)) => return self.write(serde_json::Value::from(value)),
            (_, Leaf::Text(value)) => return self.write(serde_json::Value::from(value)),
        }
        if let Some((_, count)) = &mut self.run {
            (*count, self.needs_comma) = (*count + 1, false);
        } else {
            self.write("");
            self.run = index.map(|index| (index, 1));
        }
    }

    fn column_for(&mut self, leaf: Leaf<'_>) -> Option<usize> {
        if let Some(&index) = self.by_name.get(&self.path) {
            return Some(index);
        }
        if self.by_name.len() >= self.columns_max {
            self.has_overflowed = true;
            return None;
        }
        let values = match leaf {
            Leaf::Integer(_) => Values::Integers(Vec::new()),
            Leaf::Float(_) => Values::Floats(Vec::new()),
            Leaf::Text(_) => Values::Texts(Vec::new()),
            Leaf::Boolean(_) => Values::Booleans(Vec::new()),
        };
        let Columns { columns, templates } = &mut self.split;
        let (name, ends) = (self.path.clone(), vec![0; templates.len()]);
        self.by_name.insert(name.clone(), columns.len());
        columns.push(Column { name, is_list: self.open_arrays > 0, values, ends });
        Some(columns.len() - 1)
    }
}

impl<'de> DeserializeSeed<'de> for &mut Splitter {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Splitter {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a record")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.write("null");
        Ok(())
    }

    fn visit_bool<E>(self, value: bool) -> Result<(), E> {
        if self.splits_booleans {
            self.leaf(Leaf::Boolean(value))
        } else {
            self.write(value)
        }
        Ok(())
    }

    fn visit_i64<E>(self, value: i64) -> Result<(), E> {
        self.leaf(Leaf::Integer(value));
        Ok(())
    }

    fn visit_u64<E>(self, value: u64) -> Result<(), E> {
        match i64::try_from(value) {
            Ok(value) => self.leaf(Leaf::Integer(value)),
            Err(_) => self.write(value),
        }
        Ok(())
    }

    fn visit_f64<E>(self, value: f64) -> Result<(), E> {
        self.leaf(Leaf::Float(value));
        Ok(())
    }

    fn visit_str<E>(self, value: &str) -> Result<(), E> {
        self.leaf(Leaf::Text(value));
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        self.write('[');
        self.open_arrays += 1;
        while elements.next_element_seed(&mut *self)?.is_some() {
            self.needs_comma = true;
        }
        (self.open_arrays, self.needs_comma) = (self.open_arrays - 1, false);
        self.write(']');
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        let [open, between, close] = if self.open_objects == 0 { ["", "\n", ""] } else { ["{", ",", "}"] };
        let (path_length, mut separator) = (self.path.len(), "");
        self.write(open);
        self.open_objects += 1;
        while let Some(key) = fields.next_key::<String>()? {
            self.path.extend((self.open_objects > 1).then_some('.'));
            self.path.push_str(&key);
            self.write(format_args!("{separator}{}:", serde_json::Value::from(key)));
            fields.next_value_seed(&mut *self)?;
            self.path.truncate(path_length);
            separator = between;
        }
        self.open_objects -= 1;
        self.write(close);
        Ok(())
    }
}
