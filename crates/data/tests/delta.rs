//! A Delta table gives the rows that its log leaves in it, whatever other files its folder still has.
//! Tables whose logs are not read are refused.

use std::fs::{self, File};
use std::sync::Arc;

use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::{Value, json};
use tempfile::TempDir;
use trimtab_data::prepare::{Recipe, Vocabulary, prepare};

const LETTERS_OF_A_FILE: usize = 50;

/// A source with a table in its folder `t`. Each file of that holds one letter.
struct Source(TempDir);

impl Source {
    fn new() -> Self {
        let source = Self(tempfile::tempdir().unwrap());
        for (name, letter) in [("a.parquet", "a"), ("b.parquet", "b"), ("day=1 May/c.parquet", "c")] {
            source.parquet(name, "required binary text (UTF8);", &[&letter.repeat(LETTERS_OF_A_FILE)]);
        }
        source
    }

    fn create(&self, name: &str) -> File {
        let path = self.0.path().join("t").join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| File::create(path)).unwrap()
    }

    fn parquet(&self, name: &str, column: &str, values: &[&str]) {
        let schema = Arc::new(parse_message_type(&format!("message m {{ {column} }}")).unwrap());
        let mut writer = SerializedFileWriter::new(self.create(name), schema, Arc::default()).unwrap();
        let mut group = writer.next_row_group().unwrap();
        let mut column = group.next_column().unwrap().unwrap();
        let values = Vec::from_iter(values.iter().copied().map(ByteArray::from));
        column.typed::<ByteArrayType>().write_batch(&values, None, None).unwrap();
        column.close().unwrap();
        group.close().unwrap();
        writer.close().unwrap();
    }

    fn log(&self, version: u64, suffix: &str, actions: &[Value]) {
        let lines = String::from_iter(actions.iter().map(|it| format!("{it}\n")));
        std::io::copy(&mut lines.as_bytes(), &mut self.create(&format!("_delta_log/{version:020}.{suffix}")))
            .unwrap();
    }

    fn checkpoint(&self, name: &str, paths: &[&str]) {
        self.parquet(
            &format!("_delta_log/{name}"),
            "required group add { required binary path (UTF8); }",
            paths,
        );
    }

    fn letters(&self) -> Result<String, String> {
        self.letters_of("")
    }

    fn letters_of(&self, place: &str) -> Result<String, String> {
        let (sources, out) = (vec![("a".into(), self.0.path().join(place))], tempfile::tempdir().unwrap());
        let vocabulary = Vocabulary::Size(256);
        let recipe =
            Recipe { sources, vocabulary, field: None, split: None, separator: None, chat_template: None };
        prepare(out.path(), &recipe, &|_| ()).map_err(|error| error.to_string())?;
        Ok(fs::read_to_string(out.path().join("a.tokens")).unwrap().lines().map(|it| &it[..1]).collect())
    }
}

fn add(path: &str) -> Value {
    json!({"add": {"path": path}})
}

fn remove(path: &str) -> Value {
    json!({"remove": {"path": path}})
}

#[test]
fn files_that_were_removed_or_never_committed_are_left_out() {
    let source = Source::new();
    source.log(0, "json", &[json!({"commitInfo": {}}), add("a.parquet"), add("b.parquet")]);
    assert_eq!(source.letters().unwrap(), "ab");
    source.log(1, "json", &[add("day=1%20May/c.parquet"), remove("a.parquet")]);
    assert_eq!(source.letters().unwrap(), "bc");
    source.log(2, "json", &[add("a.parquet"), remove("b.parquet")]);
    assert_eq!(source.letters().unwrap(), "ac");
}

#[test]
fn a_log_that_was_cleaned_up_begins_at_its_last_whole_checkpoint() {
    let source = Source::new();
    source.log(11, "json", &[add("day=1%20May/c.parquet")]);
    assert!(source.letters().unwrap_err().contains("lacks the commit 10"));
    source.checkpoint(&format!("{:020}.checkpoint.parquet", 10), &["b.parquet"]);
    source.checkpoint(&format!("{:020}.checkpoint.0000000001.0000000002.parquet", 11), &["b.parquet"]);
    assert_eq!(source.letters().unwrap(), "bc");
    source.checkpoint("_sidecars/s.parquet", &["a.parquet"]);
    source.log(20, "checkpoint.80a083e8.json", &[json!({"sidecar": {"path": "s.parquet"}})]);
    assert_eq!(source.letters().unwrap(), "a");
}

#[test]
fn a_file_that_still_has_deleted_rows_is_refused() {
    let source = Source::new();
    source.log(0, "json", &[add("a.parquet")]);
    let marked = json!({"add": {"path": "a.parquet", "deletionVector": {"cardinality": 1}}});
    source.log(1, "json", &[marked, remove("a.parquet")]);
    assert!(source.letters().unwrap_err().contains("a.parquet: has rows that"));
    source.log(2, "json", &[add("b.parquet"), remove("a.parquet")]);
    assert_eq!(source.letters().unwrap(), "b");
}

#[test]
fn a_missing_file_of_the_last_version_is_refused() {
    let source = Source::new();
    source.log(0, "json", &[add("lost.parquet")]);
    assert!(source.letters().unwrap_err().contains("lost.parquet: is in the last version"));
    source.log(1, "json", &[add("a.parquet")]);
    assert!(source.letters().unwrap_err().contains("lost.parquet: is in the last version"));
    source.log(2, "json", &[remove("lost.parquet")]);
    assert_eq!(source.letters().unwrap(), "a");
}

/// Its partition has the letter `d` in place of `c`, and another partition is missing.
fn with_overwritten_partition() -> Source {
    let source = Source::new();
    source.parquet(
        "day=1 May/h=2/d.parquet",
        "required binary text (UTF8);",
        &[&"d".repeat(LETTERS_OF_A_FILE)],
    );
    source.log(0, "json", &[add("day=1%20May/c.parquet"), add("day=2/lost.parquet")]);
    source.log(1, "json", &[remove("day=1%20May/c.parquet"), add("day=1%20May/h=2/d.parquet")]);
    source
}

#[test]
fn a_partition_that_is_named_alone_follows_its_tables_log() {
    let source = with_overwritten_partition();
    fs::create_dir(source.0.path().join("links")).unwrap();
    std::os::unix::fs::symlink("../t/day=1 May", source.0.path().join("links/may")).unwrap();
    let places = ["t/day=1 May", "t/day=1 May/h=2/", "links", "links/may"];
    for place in places {
        assert_eq!(source.letters_of(place).unwrap(), "d", "{place}");
    }
    assert_eq!(source.letters_of("t/day=1 May/c.parquet").unwrap(), "c");
    source.log(2, "json", &[add("day=1%20May/h=2/e.parquet")]);
    for place in places {
        assert!(source.letters_of(place).unwrap_err().contains("e.parquet: is in the last version"));
    }
    fs::remove_dir_all(source.0.path().join("t/_delta_log")).unwrap();
    assert_eq!(source.letters_of("t/day=1 May").unwrap(), "cd");
}

#[test]
fn an_iceberg_table_is_refused_whole_or_in_part() {
    let source = Source::new();
    source.parquet("data/day=1/d.parquet", "required binary text (UTF8);", &[&"d".repeat(LETTERS_OF_A_FILE)]);
    source.create("metadata/metadata.json");
    let places = ["", "t", "t/data", "t/data/day=1"];
    for place in places {
        source.letters_of(place).unwrap();
    }
    source.create("metadata/v1.metadata.json");
    for place in places {
        assert!(source.letters_of(place).unwrap_err().contains("an Iceberg table"), "{place}");
    }
}

#[test]
fn a_table_whose_columns_were_renamed_is_refused() {
    let source = Source::new();
    let named = |name: &str| {
        let column = json!({"name": name, "metadata": {"delta.columnMapping.physicalName": "text"}});
        json!({"metaData": {"schemaString": json!({"type": "struct", "fields": [column]}).to_string()}})
    };
    source.log(0, "json", &[named("text"), add("a.parquet")]);
    assert_eq!(source.letters().unwrap(), "a");
    source.log(1, "json", &[named("draft")]);
    assert!(source.letters().unwrap_err().contains("other names"));
}

#[test]
fn a_partition_whose_log_cannot_be_listed_is_refused() {
    let source = Source::new();
    source.log(0, "json", &[add("day=1%20May/c.parquet")]);
    std::os::unix::fs::symlink("loop", source.0.path().join("t/_delta_log/loop")).unwrap();
    assert!(source.letters_of("t/day=1 May").unwrap_err().contains("cannot be listed"));
}

#[test]
fn a_hudi_table_is_refused_whole_or_in_part() {
    for (mark, place) in [
        (".hoodie/hoodie.properties", ""),
        ("day=1 May/.hoodie_partition_metadata", "t/day=1 May"),
        ("day=1 May/.hoodie_partition_metadata.parquet", "t/day=1 May"),
    ] {
        let source = Source::new();
        source.create(mark);
        assert!(source.letters_of(place).unwrap_err().contains("a Hudi table"), "{mark}");
    }
}

#[test]
fn a_delta_table_may_keep_the_logs_of_other_kinds_too() {
    let source = Source::new();
    source.log(0, "json", &[add("a.parquet")]);
    source.create(".hoodie/hoodie.properties");
    source.create("metadata/v1.metadata.json");
    assert_eq!(source.letters().unwrap(), "a");
}
