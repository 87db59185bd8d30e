//! `prepare`, from files to the tokens on disk.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::json;
use trimtab_data::prepare::{Recipe, Vocabulary, prepare};
use trimtab_data::{DataError, Dataset};

fn run(out: &Path, source: &Path, vocabulary: Vocabulary) -> Result<Dataset, DataError> {
    let sources = vec![("a".to_owned(), source.to_owned())];
    prepare(out, &Recipe { sources, vocabulary, field: "text".into(), separator: "\n".into() }, &|_| ())
}

/// Several pieces' worth, with every kind of place to cut.
fn documents() -> Vec<String> {
    (0..4000)
        .map(|n| format!("Größe {n}:\t{} 日本語の文章。\n\n   it's {}!", "word ".repeat(n % 9), n * n))
        .collect()
}

fn write_parquet(path: &Path, documents: &[String]) {
    let schema = parse_message_type("message m { required binary url (UTF8); required binary text (UTF8); }");
    let mut file =
        SerializedFileWriter::new(File::create(path).unwrap(), Arc::new(schema.unwrap()), Arc::default())
            .unwrap();
    for rows in documents.chunks(1500) {
        let mut group = file.next_row_group().unwrap();
        let texts: Vec<ByteArray> = rows.iter().map(|text| text.as_str().into()).collect();
        for values in [vec!["url".into(); rows.len()], texts] {
            let mut column = group.next_column().unwrap().unwrap();
            column.typed::<ByteArrayType>().write_batch(&values, None, None).unwrap();
            column.close().unwrap();
        }
        group.close().unwrap();
    }
    file.close().unwrap();
}

#[test]
fn every_format_gives_the_same_bytes() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let text = documents().join("\n");
    let jsonl: String =
        documents().iter().map(|text| format!("{}\n\n", json!({"id": 1, "text": text}))).collect();
    fs::write(at("a.txt"), &text).unwrap();
    fs::write(at("a.jsonl"), &jsonl).unwrap();
    fs::write(at("a.jsonl.zst"), zstd::encode_all(jsonl.as_bytes(), 1).unwrap()).unwrap();
    let mut gzip = flate2::write::GzEncoder::new(File::create(at("a.txt.gz")).unwrap(), Default::default());
    gzip.write_all(text.as_bytes()).unwrap();
    gzip.finish().unwrap();
    write_parquet(&at("a.parquet"), &documents());
    fs::copy(at("a.txt.gz"), at("B.TXT.GZ")).unwrap();
    for name in ["a.txt", "a.jsonl", "a.jsonl.zst", "a.txt.gz", "B.TXT.GZ", "a.parquet"] {
        let data = run(&at(&format!("{name}.out")), &at(name), Vocabulary::Size(256)).unwrap();
        data.verify_all().unwrap();
        assert!(fs::read(data.path().join("a.tokens")).unwrap() == format!("{text}\n").as_bytes(), "{name}");
    }
}

#[test]
fn a_trained_bpe_is_the_same_on_any_number_of_cores_and_cutting_changes_no_token() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    let text = documents().join("\n") + "\n";
    fs::write(at("a.txt"), &text).unwrap();
    let [one, three] = [1, 3].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| run(&at(&threads.to_string()), &at("a.txt"), Vocabulary::Size(400))).unwrap()
    });
    assert_eq!((one.digest(), one.vocab()), (three.digest(), 400));

    let json = one.path().join("tokenizer.json");
    let whole =
        tokenizers_trainer::Tokenizer::from_file(&json).unwrap().encode_fast(text.as_str(), false).unwrap();
    let expected: Vec<u8> = whole.get_ids().iter().flat_map(|id| (*id as u16).to_le_bytes()).collect();
    assert!(fs::read(one.path().join("a.tokens")).unwrap() == expected);
    assert!(whole.len() < text.len() / 2);
    assert_eq!(run(&at("given"), &at("a.txt"), Vocabulary::File(json)).unwrap().digest(), one.digest());
}

#[test]
fn the_tokenizer_of_bytes_maps_each_byte_to_itself() {
    let folder = tempfile::tempdir().unwrap();
    let text: String = (1..0x3000).chain([0x1f600]).filter_map(char::from_u32).collect();
    fs::write(folder.path().join("a.txt"), &text).unwrap();
    let data = run(&folder.path().join("out"), &folder.path().join("a.txt"), Vocabulary::Size(256)).unwrap();
    let tokenizer = tokenizers_trainer::Tokenizer::from_bytes(data.tokenizer_json().unwrap()).unwrap();
    let encoding = tokenizer.encode_fast(text.as_str(), false).unwrap();
    assert!(encoding.get_ids().iter().copied().eq(text.bytes().map(u32::from)));
}

#[test]
fn bad_input_names_the_file_and_leaves_nothing_behind() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    for (name, contents, complaint) in [
        ("a.jsonl", "{\"text\": \"fine\"}\n{oops", "a.jsonl: line 2 is not JSON"),
        ("b.jsonl", "{\"body\": \"x\"}", "use --field to choose among [\"body\"]"),
        ("c.parquet", "not really", "c.parquet: cannot be read"),
        ("d.txt", "short", "has 6 tokens"),
        ("e.bin", "\0\0\0", "holds no text"),
    ] {
        fs::write(at(name), contents).unwrap();
        let error = run(&at("new/out"), &at(name), Vocabulary::Size(256)).unwrap_err();
        assert!(error.is_bad_input() && error.to_string().contains(complaint), "{error}");
        assert_eq!(fs::read_dir(at("new")).unwrap().count(), 0);
    }
}

#[test]
fn a_data_set_can_be_prepared_again_but_never_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let (out, source) = (folder.path().join("out"), folder.path().join("a.txt"));
    fs::write(&source, "one ".repeat(100)).unwrap();
    let digest = run(&out, &source, Vocabulary::Size(256)).unwrap().digest();
    assert_eq!(run(&out, &source, Vocabulary::Size(256)).unwrap().digest(), digest);
    fs::write(&source, "two ".repeat(100)).unwrap();
    assert!(run(&out, &source, Vocabulary::Size(256)).unwrap_err().to_string().contains("different"));
    assert_eq!(Dataset::open(&out).unwrap().digest(), digest);
}
