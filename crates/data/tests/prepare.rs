//! `prepare`, from files to the tokens on disk.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::{Arc, Mutex};

use parquet::data_type::{ByteArray, ByteArrayType};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::json;
use trimtab_data::prepare::{Progress, Recipe, Vocabulary, prepare};
use trimtab_data::{DataError, Dataset};

fn recipe(source: &Path, vocabulary: Vocabulary) -> Recipe {
    let sources = vec![("a".to_owned(), source.to_owned())];
    Recipe { sources, vocabulary, field: None, split: None, separator: None, chat_template: None }
}

fn run(out: &Path, source: &Path, vocabulary: Vocabulary) -> Result<Dataset, DataError> {
    prepare(out, &recipe(source, vocabulary), &|_| ())
}

/// The result, and the name of each file that was skipped, with the reason.
fn run_reporting(out: &Path, recipe: &Recipe) -> (Result<Dataset, DataError>, Vec<String>) {
    let skipped = Mutex::new(Vec::new());
    let result = prepare(out, recipe, &|progress| {
        if let Progress::Skipped(path, reason) = progress {
            skipped.lock().unwrap().push(format!("{}: {reason}", path.file_name().unwrap().display()));
        }
    });
    (result, skipped.into_inner().unwrap())
}

/// The tokens of source `a`, for a vocabulary that takes two bytes.
fn tokens(data: &Dataset) -> Vec<u32> {
    let bytes = fs::read(data.path().join("a.tokens")).unwrap();
    bytes.chunks(2).map(|pair| u16::from_le_bytes([pair[0], pair[1]]).into()).collect()
}

/// A Megatron index of `u16` sequences with these lengths, each a document.
fn megatron_index(lengths: &[u32]) -> Vec<u8> {
    let count = lengths.len() as u64;
    let mut index = [&b"MMIDIDX\0\0"[..], &1u64.to_le_bytes(), &[8]].concat();
    index.extend([count, count + 1].map(u64::to_le_bytes).concat());
    index.extend(lengths.iter().flat_map(|length| length.to_le_bytes()));
    let offsets = (0..lengths.len()).map(|sequence| 2 * u64::from(lengths[..sequence].iter().sum::<u32>()));
    index.extend(offsets.chain(0..=count).flat_map(u64::to_le_bytes));
    index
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
    assert!(tokens(&one) == [whole.get_ids(), &[one.end_of_text().unwrap()]].concat());
    assert!(whole.len() < text.len() / 2);
    assert_eq!(run(&at("given"), &at("a.txt"), Vocabulary::File(json)).unwrap().digest(), one.digest());
}

#[test]
fn each_document_ends_with_one_end_of_text_token_wherever_pieces_are_cut() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    // No white space and mostly separators, so that most cuts would fall inside one.
    let documents: Vec<String> = (0..40_000).map(|n| format!("語{}", n % 1000)).collect();
    fs::write(
        at("a.jsonl"),
        String::from_iter(documents.iter().map(|text| format!("{}\n", json!({"text": text})))),
    )
    .unwrap();
    let data = run(&at("out"), &at("a.jsonl"), Vocabulary::Size(300)).unwrap();
    let tokenizer = tokenizers_trainer::Tokenizer::from_bytes(data.tokenizer_json().unwrap()).unwrap();
    let end = tokenizer.token_to_id("<|endoftext|>").unwrap();
    assert_eq!((data.vocab(), tokenizer.get_vocab_size(true), data.end_of_text()), (300, 300, Some(end)));
    let tokens = tokens(&data);
    let found = tokens.split_inclusive(|token| *token == end).map(|it| tokenizer.decode(it, true).unwrap());
    assert!(found.eq(documents));
}

#[test]
fn data_without_special_tokens_keeps_the_digest_of_format_1() {
    let folder = tempfile::tempdir().unwrap();
    let source = folder.path().join("a.txt");
    fs::write(&source, "one two three four ".repeat(100)).unwrap();
    for (vocab, digest) in [(256, "01c9019ec1b53a20"), (270, "7dddb21cfe3824ca")] {
        let recipe = Recipe { separator: Some("\n".into()), ..recipe(&source, Vocabulary::Size(vocab)) };
        let data = prepare(&folder.path().join(vocab.to_string()), &recipe, &|_| ()).unwrap();
        assert_eq!((&data.digest().to_hex()[..16], data.end_of_text()), (digest, None));
    }
}

#[test]
fn a_version_that_ignores_turn_openers_computes_the_same_digest() {
    let folder = tempfile::tempdir().unwrap();
    let (source, out) = (folder.path().join("a.txt"), folder.path().join("out"));
    fs::write(&source, documents().concat()).unwrap();
    let without = run(&out, &source, Vocabulary::Size(300)).unwrap();
    let path = out.join("dataset.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["turn_openers"] = json!([{ "id": 1, "text": "<|user|>" }]);
    fs::write(&path, manifest.to_string()).unwrap();
    let with = Dataset::open(&out).unwrap();
    assert_eq!((with.digest(), with.stop_tokens().unwrap()), (without.digest(), vec![0, 1]));
    assert!(run(&out, &source, Vocabulary::Size(300)).is_err(), "exports would stop elsewhere");
}

#[test]
fn the_order_of_samples_that_megatron_keeps_beside_its_data_is_no_text() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    fs::create_dir_all(at("in/web/cache")).unwrap();
    fs::write(at("in/web.idx"), megatron_index(&[100])).unwrap();
    fs::write(at("in/web.bin"), Vec::from_iter((900..1000u16).flat_map(u16::to_le_bytes))).unwrap();
    let header = format!("{:117}\n", "{'descr': '<u2', 'fortran_order': False, 'shape': (2,), }");
    let array = [b"\x93NUMPY\x01\x00\x76\x00", header.as_bytes(), &[7, 0, 8, 0]].concat();
    for name in
        ["web/cache/0a-GPTDataset-train-shuffle_index", "web_train_indexmap_9ns_8sl_1s_doc_idx", "zebra"]
    {
        fs::write(at(&format!("in/{name}.npy")), &array).unwrap();
    }
    let (data, skipped) = run_reporting(&at("out"), &recipe(&at("in"), Vocabulary::Size(1000)));
    assert_eq!(tokens(&data.unwrap()), Vec::from_iter((900..1000).chain([7, 8])));
    assert_eq!(skipped.len(), 2, "{skipped:?}");
}

#[test]
fn megatron_tokens_are_taken_as_they_are_and_damage_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    fs::create_dir(at("in")).unwrap();
    let (index, bin) =
        (megatron_index(&[30, 0, 70]), Vec::from_iter((900..1000u16).flat_map(u16::to_le_bytes)));
    let write = |index: &[u8], bin: &[u8]| {
        fs::write(at("in/web.idx"), index).and_then(|()| fs::write(at("in/web.bin"), bin)).unwrap();
    };
    write(&index, &bin);
    fs::write(at("in/web.jsonl"), "{\"text\": \"what it was made from\"}\n".repeat(99)).unwrap();
    for named in ["in", "in/web", "in/web.bin", "in/web.idx"] {
        assert!(
            tokens(&run(&at("out"), &at(named), Vocabulary::Size(1000)).unwrap()).into_iter().eq(900..1000)
        );
    }
    let mut shifted = index.clone();
    shifted[34] += 1;
    for (index, bin, vocab, complaint) in [
        (&index[..index.len() - 1], &bin[..], 1000, "web.idx: is truncated"),
        (&index[..20], &bin[..], 1000, "web.idx: is truncated"),
        (&shifted[..], &bin[..], 1000, "web.idx: is damaged"),
        (&index[..], &bin[..198], 1000, "web.bin: has 198 bytes, and its .idx says 200"),
        (&index[..], &bin[..], 999, "web.bin: holds the token 999"),
    ] {
        write(index, bin);
        let error = run(&at("refused"), &at("in"), Vocabulary::Size(vocab)).unwrap_err();
        assert!(error.is_bad_input() && error.to_string().contains(complaint), "{error}");
        assert!(!at("refused").exists());
    }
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
        ("f.npy", "\0\0\0", "f.npy: has no NumPy header"),
        ("g.jsonl", "{\"messages\": [{}]}", "`--chat-template` is needed"),
        ("h.jsonl", "{\"text\": \"x\"}\n{\"messages\": [{}]}", "h.jsonl: line 2 is a conversation among"),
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

#[test]
fn text_that_is_not_utf8_is_kept_as_it_is_or_named() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    // It is long enough for characters to be cut where it is checked.
    let good = "語".repeat(500_000);
    let bad = [good.as_bytes(), b"K\xf6ln"].concat();
    fs::create_dir(at("books")).unwrap();
    fs::write(at("books/bad.txt"), &bad).unwrap();
    fs::write(at("books/cut.txt"), &good.as_bytes()[..100]).unwrap();
    fs::write(at("books/good.txt"), &good).unwrap();
    let (data, skipped) = run_reporting(&at("bpe"), &recipe(&at("books"), Vocabulary::Size(257)));
    assert_eq!(tokens(&data.unwrap()).len(), good.len() + 1);
    assert!(skipped[0].starts_with("bad.txt: not UTF-8 at byte 1500001"), "{skipped:?}");
    assert!(skipped[1].starts_with("cut.txt: not UTF-8 at byte 99"), "{skipped:?}");

    let data = run(&at("bytes"), &at("books/bad.txt"), Vocabulary::Size(256)).unwrap();
    assert!(fs::read(data.path().join("a.tokens")).unwrap().starts_with(&bad));

    fs::write(at("a.jsonl"), b"{\"text\": \"fine\"}\n{\"text\": \"K\xf6ln\"}").unwrap();
    let error = run(&at("lines"), &at("a.jsonl"), Vocabulary::Size(256)).unwrap_err();
    assert!(error.to_string().contains("a.jsonl: line 2 is not UTF-8 at byte 11"), "{error}");
}

#[test]
fn an_empty_file_is_reported_or_refused_if_its_kind_is_never_empty() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name: &str| folder.path().join(name);
    fs::create_dir(at("corpus")).unwrap();
    fs::write(at("corpus/a.txt"), "words ".repeat(20)).unwrap();
    fs::write(at("corpus/b.jsonl"), "").unwrap();
    let (data, skipped) = run_reporting(&at("out"), &recipe(&at("corpus"), Vocabulary::Size(256)));
    assert!(data.is_ok() && skipped == ["b.jsonl: empty"], "{skipped:?}");
    for name in ["c.jsonl.gz", "c.txt.ZST", "c.parquet"] {
        fs::write(at("corpus").join(name), "").unwrap();
        let error = run(&at("other"), &at("corpus"), Vocabulary::Size(256)).unwrap_err();
        assert!(error.is_bad_input() && error.to_string().contains(&format!("{name}: cannot be read")));
        fs::remove_file(at("corpus").join(name)).unwrap();
    }
}

#[test]
fn adding_a_source_gives_the_data_set_that_preparing_both_gives() {
    let top = tempfile::tempdir().unwrap();
    let path = |name: &str| top.path().join(name);
    fs::write(path("a.txt"), String::from_iter((0..3000).map(|number| format!("{number} is a number. "))))
        .unwrap();
    fs::write(path("b.txt"), "Grüße aus der Stadt. ".repeat(500)).unwrap();
    let sources =
        |names: &[&str]| Vec::from_iter(names.iter().map(|it| (it.to_string(), path(&format!("{it}.txt")))));
    for vocab in [256, 300] {
        let make = |out: &str, names: &[&str], vocabulary| {
            let recipe = Recipe { sources: sources(names), ..recipe(top.path(), vocabulary) };
            prepare(&path(&format!("{out}{vocab}")), &recipe, &|_| ())
        };
        let old = Arc::new(make("old", &["a"], Vocabulary::Size(vocab)).unwrap());
        let added = make("added", &["b"], Vocabulary::Dataset(old.clone())).unwrap();
        let both = make("both", &["a", "b"], Vocabulary::File(old.path().into())).unwrap();
        assert_eq!(added.source_names(), both.source_names());
        for file in ["a.tokens", "b.tokens"] {
            assert!(fs::read(added.path().join(file)).unwrap() == fs::read(both.path().join(file)).unwrap());
        }
        assert_eq!((added.vocab(), added.special_tokens()), (vocab, old.special_tokens()));
        assert!(make("twice", &["a"], Vocabulary::Dataset(old.clone())).unwrap_err().is_bad_input());
        let in_place = make("old", &["b"], Vocabulary::Dataset(old.clone())).unwrap_err();
        assert!(in_place.to_string().contains("name a new folder"), "{in_place}");
        both.check_tokenizer_is_that_of(&old, "data.path").unwrap();
        fs::remove_dir_all(old.path()).unwrap();
        added.verify_all().unwrap();
    }
}
