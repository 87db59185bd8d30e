//! Whether a file that is one JSON object is a table, by columns or by rows, as pandas and others write them.

use std::io::Read;

use serde_json::value::RawValue;

use super::files::InputFile;
use super::layouts::{MESSAGES_FIELD, TEXT_FIELD};
use super::records::{Fields, RECORD_BYTES_MAX, with_finite_numbers};
use super::source::is_among;
use crate::DataError;

/// The common ones of ISO 639-1.
const LANGUAGES: &str = "af am ar az be bg bn bs ca cs cy da de el en eo es et eu fa fi fr ga gl gu he hi hr hu hy id is it ja ka kk km \
    kn ko lt lv mk ml mn mr ms my nb ne nl nn no pa pl pt ro ru si sk sl sq sr sv sw ta te th tl tr uk ur uz vi zh";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Shape {
    Document,
    /// Both have it, so the rest of the source decides.
    Either,
    Table,
}

pub(super) fn shape(file: &InputFile) -> Result<Shape, DataError> {
    let mut text = Vec::new();
    let read = file.open(&|_| ()).and_then(|reader| reader.take(RECORD_BYTES_MAX).read_to_end(&mut text));
    if read.map_err(|error| file.unreadable(error))? as u64 == RECORD_BYTES_MAX {
        return Ok(Shape::Table);
    }
    let text = with_finite_numbers(&String::from_utf8_lossy(&text));
    let top = serde_json::from_str::<Fields>(&text).ok().filter(|top| !top.is_empty());
    Ok(top.map_or(Shape::Document, |top| {
        by_columns(&top).max(by_rows(&top)).max(by_listed_rows(&top)).max(of_one_row(&top))
    }))
}

/// As in `{"text": {"0": ..., "1": ...}}` and `{"body": [...], "id": [...]}`.
fn by_columns(top: &Fields) -> Shape {
    let objects = Vec::from_iter(top.values().map(|it| object(it)));
    let are_alike = objects.iter().all(|it| it.len() > 1 && it.keys().eq(objects[0].keys()));
    let lists = Vec::from_iter(top.values().map(|it| list(it)));
    let are_as_long = lists.iter().all(|it| it.len() > 1 && it.len() == lists[0].len())
        && lists.iter().any(|it| it[0].get().starts_with('"'));
    // Files of translations have `messages` too, but those are no conversations.
    let has_its_column = top.iter().zip(&objects).any(|((name, _), cells)| match name.as_str() {
        MESSAGES_FIELD => cells.values().any(|it| list(it).iter().any(|it| !object(it).is_empty())),
        name => name == TEXT_FIELD && !cells.is_empty(),
    });
    // A document with its translations has the same shape, but no table names its rows or columns so.
    let is_translated = names_languages(top) || names_languages(&objects[0]);
    let mut is_text = objects.iter().flat_map(Fields::values).map(|it| it.get().starts_with(['"', '[']));
    // An only column is the text itself.
    let has_texts = if top.len() > 1 { is_text.any(|it| it) } else { is_text.all(|it| it) };
    judge(
        are_alike && (has_its_column || is_numbered(&objects[0]))
            || (are_alike && has_texts || are_as_long) && !is_translated,
        are_alike || are_as_long || has_its_column,
    )
}

/// As in `{"a": {"text": ...}, "b": {"text": ...}}`.
fn by_rows(top: &Fields) -> Shape {
    let are_numbered = is_numbered(top) && top.values().all(|it| it.get().starts_with('{'));
    judge(are_numbered || top.values().all(|it| is_record(it)), false)
}

/// As in `{"columns": [...], "data": [...]}`. A table has little beside its rows.
fn by_listed_rows(top: &Fields) -> Shape {
    let bytes: usize = top.values().map(|it| it.get().len()).sum();
    let has_header = ["columns", "schema"].iter().any(|key| top.contains_key(*key));
    let shapes = top.iter().filter_map(|(key, rows)| {
        let (row, tenths) = (*list(rows).get(1)?, 10 * rows.get().len() / bytes);
        let is_data = key == "data" && row.get().starts_with(['{', '[']);
        Some(judge(
            is_data && has_header || is_record(row) && tenths >= 9,
            (is_data || is_record(row)) && tenths >= 5,
        ))
    });
    shapes.max().unwrap_or(Shape::Document)
}

/// As in `{"body": {"7": ...}}`, `{"7": {"body": ...}}` and `{"columns": ["body"], "data": [[...]]}`.
fn of_one_row(top: &Fields) -> Shape {
    let is_one_number = |it: &Fields| it.len() == 1 && it.keys().all(|key| key.parse::<u64>().is_ok());
    let is_text = |cell: &&RawValue| {
        cell.get().starts_with('"') || list(cell).iter().any(|it| object(it).contains_key("role"))
    };
    let objects = Vec::from_iter(top.values().map(|it| object(it)));
    let has_text = objects.iter().flat_map(Fields::values).any(is_text);
    let by_columns = objects.iter().all(|it| is_one_number(it) && it.keys().eq(objects[0].keys()));
    let by_rows = is_one_number(top) && !objects[0].values().any(|it| it.get().starts_with('{'));
    let listed = |key: &str| top.get(key).map(|it| list(it)).unwrap_or_default();
    let fits_header = |row: &RawValue| match top.get("schema") {
        Some(schema) => object(schema).contains_key("pandas_version"),
        None => list(row).len() == listed("columns").len() && list(row).iter().any(is_text),
    };
    judge(
        has_text && (by_columns || by_rows) || matches!(listed("data")[..], [row] if fits_header(row)),
        false,
    )
}

fn judge(is_table: bool, may_be_table: bool) -> Shape {
    match (is_table, may_be_table) {
        (true, _) => Shape::Table,
        (false, true) => Shape::Either,
        (false, false) => Shape::Document,
    }
}

/// Empty for anything else.
fn object(json: &RawValue) -> Fields<'_> {
    serde_json::from_str(json.get()).unwrap_or_default()
}

/// Empty for anything else.
fn list(json: &RawValue) -> Vec<&RawValue> {
    serde_json::from_str(json.get()).unwrap_or_default()
}

fn is_record(json: &RawValue) -> bool {
    object(json).keys().any(|key| [TEXT_FIELD, MESSAGES_FIELD].contains(&key.as_str()))
}

/// As `en` and `pt-BR` do.
fn names_languages(fields: &Fields) -> bool {
    let is_language = |key: &String| key.split(['-', '_']).next().is_some_and(|it| is_among(it, LANGUAGES));
    fields.len() > 1 && fields.keys().all(is_language)
}

fn is_numbered(fields: &Fields) -> bool {
    fields.len() > 1 && fields.keys().all(|key| key.parse::<u64>().is_ok())
}
