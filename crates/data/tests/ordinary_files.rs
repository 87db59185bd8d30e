//! Files as people and their tools save them give the tokens of a clean one, or a refusal that names the cause.

use std::fs;
use std::sync::Mutex;

use serde_json::json;
use trimtab_data::prepare::{Progress, Recipe, Vocabulary, prepare};

type Files<'a> = &'a [(&'a str, &'a [u8])];

fn documents() -> impl Iterator<Item = String> {
    (0..60).map(|n| format!("Le café n° {n}, \"NaN\";\t}} ouvre.\nIt sailed \\"))
}

fn each(line: impl Fn(String) -> String) -> String {
    documents().map(line).collect()
}

fn text() -> String {
    each(|it| it + "\n")
}

fn lines() -> String {
    each(|it| format!("{}\n", json!({"id": 1, "text": it})))
}

fn table(delimiter: &str, end: &str) -> String {
    format!("id{delimiter}text{end}")
        + &each(|it| format!("1{delimiter}\"{}\"{end}", it.replace('"', "\"\"")))
}

fn utf16(text: &str, bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(bytes).collect()
}

fn npy(tokens: &[u8]) -> Vec<u8> {
    let header = format!("{{'descr': '|u1', 'fortran_order': False, 'shape': ({},), }}", tokens.len());
    [b"\x93NUMPY\x01\x00\x76\x00", format!("{header:117}\n").as_bytes(), tokens].concat()
}

/// Of one sequence of bytes.
fn megatron_index(tokens: usize) -> Vec<u8> {
    let words = |words: &[u64]| Vec::from_iter(words.iter().flat_map(|it| it.to_le_bytes()));
    [
        &b"MMIDIDX\0\0"[..],
        &words(&[1]),
        &[1],
        &words(&[1, 2]),
        &(tokens as u32).to_le_bytes(),
        &words(&[0, 0, 1]),
    ]
    .concat()
}

/// The tokens of a folder with these files, as text, and the names of those that were skipped; or the refusal.
fn prepared(files: Files, field: Option<&str>) -> Result<(String, Vec<String>), String> {
    prepared_split(files, field, None)
}

fn prepared_split(
    files: Files,
    field: Option<&str>,
    split: Option<&str>,
) -> Result<(String, Vec<String>), String> {
    let (source, out, skipped) =
        (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap(), Mutex::new(Vec::new()));
    for (name, bytes) in files {
        let path = source.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(path, bytes)).unwrap();
    }
    let recipe = Recipe {
        sources: vec![("a".into(), source.path().into())],
        vocabulary: Vocabulary::Size(256),
        field: field.map(str::to_owned),
        split: split.map(str::to_owned),
        separator: None,
        chat_template: None,
    };
    let result = prepare(out.path(), &recipe, &|progress| {
        if let Progress::Skipped(path, _) = progress {
            skipped.lock().unwrap().push(path.file_name().unwrap().display().to_string());
        }
    });
    result.inspect_err(|error| assert!(error.is_bad_input())).map_err(|error| error.to_string())?;
    Ok((fs::read_to_string(out.path().join("a.tokens")).unwrap(), skipped.into_inner().unwrap()))
}

#[test]
fn records_in_any_format_give_their_field_whether_it_is_named_or_not() {
    let array = json!(Vec::from_iter(documents().map(|it| json!({"meta": {"text": 1}, "text": it}))));
    let odd_values = r#""a": NaN, "b": [-Infinity, 1e999], "c": "\ud800""#;
    // One frame of one raw block, with the header that `zstd --long=31` gives to piped input.
    let block = (lines().len() as u32) << 3 | 1;
    let long = [b"\x28\xb5\x2f\xfd\0\xa8", &block.to_le_bytes()[..3], lines().as_bytes()].concat();
    for (name, bytes) in [
        ("corpus.json", lines().into_bytes()),
        ("corpus.jsonl-00000-of-00001", lines().into_bytes()),
        ("array.json", array.to_string().into()),
        ("INDENTED.JSON", format!("\u{feff}{array:#}\r\n").replace("\"text\": 1", "\"text\": NaN").into()),
        ("a.csv", table(",", "\r\n").into()),
        ("excel.csv", format!("\u{feff}{};\r\n", table(";", "\r\n")).into()),
        ("array.jsonl", array.to_string().into()),
        (
            "sep.csv",
            format!("sep=;\n{}", table(";", "\n").replace("text", " Text").replace("\n1;", "\n\0;")).into(),
        ),
        ("old-mac.csv", table(",", "\r").into()),
        ("a.tsv", utf16(&table("\t", "\n"), u16::to_le_bytes)),
        ("powershell.jsonl", utf16(&lines(), u16::to_le_bytes)),
        (
            "odd.jsonl",
            each(|it| format!("{{{odd_values}, \"text\": {}}}\n{{\"text\": NaN}}\n", json!(it))).into(),
        ),
        ("long.jsonl.zst", long.clone()),
    ] {
        for field in [None, Some("text")] {
            assert_eq!(prepared(&[(name, &bytes)], field), Ok((text(), vec![])), "{name}");
        }
    }
    assert_eq!(prepared(&[("RC_2020-01.zst", &long)], Some("text")), Ok((text(), vec![])));
}

#[test]
fn text_and_tokens_are_read_whatever_their_byte_order_mark_or_the_case_of_their_suffix() {
    let (text, index) = (text(), megatron_index(text().len()));
    let cases: [Files; 5] = [
        &[("a.txt", &format!("\u{feff}{text}").into_bytes())],
        &[("a.txt", &utf16(&text, u16::to_le_bytes))],
        &[("a.txt", &utf16(&text, u16::to_be_bytes))],
        &[("TOKENS.NPY", &npy(text.as_bytes()))],
        &[("WEB.BIN", text.as_bytes()), ("WEB.IDX", &index)],
    ];
    for files in cases {
        assert_eq!(prepared(files, None), Ok((text.clone(), vec![])));
    }
}

#[test]
fn a_field_that_cannot_be_read_is_refused() {
    for (name, contents, field, complaint) in [
        ("a.txt", text(), Some("text"), "`--field` is for JSON"),
        ("a.json", lines(), Some("body"), r#"line 1 has no text or messages under "body""#),
        ("part-00000", lines(), Some("body"), r#"choose among ["id", "text"]"#),
        ("a.json", lines().replace("text", "body"), None, r#"choose among ["body", "id"]"#),
        ("a.csv", table(",", "\n"), Some("body"), r#"choose among ["id", "text"]"#),
        ("a.json", r#"[{"text": "a"}, {"text": "b"}"#.into(), None, "never closed"),
        ("a.json", r#"[{"text": "a"}, {"text": "#.into(), None, "record 2 is not JSON"),
        ("a.csv", table(",", "\n") + "1,a, b\n", None, "row 62 has 3 cells"),
        ("a.csv", table(",", "\n") + "1,\"a\n2,b\n", None, "row 62 has a quote that is never closed"),
        ("a.tsv", "text\n\"Hi\" she said\n".into(), None, "row 2 has text after a closing quote"),
        ("a.csv", "text,text\na,b\n".into(), None, "names several columns"),
        ("a.jsonl", r#"{"messages": [{"role": "user", "content": NaN}]}"#.into(), None, "NaN or Infinity"),
    ] {
        let refusal = prepared(&[(name, contents.as_bytes())], field).unwrap_err();
        assert!(refusal.contains(complaint), "{refusal}");
    }
}

#[test]
fn side_files_are_reported_and_left_out() {
    let (text, lines, index) = (text(), lines(), megatron_index(text().len()));
    let cases: [(Files, Files); 3] = [
        (
            &[("train.jsonl", lines.as_bytes())],
            &[
                ("LICENSE", &[b'x'; 30_000]),
                ("README.md", b"# A corpus"),
                ("_SUCCESS", b"{\"committer\": \"magic\"}"),
                ("counts.csv", b"file,rows\ntrain,60\n"),
                ("dataset_info.json", b"{\"splits\": {}}"),
                ("load.py", b"import datasets"),
            ],
        ),
        (
            &[("web.bin", text.as_bytes()), ("web.idx", &index)],
            &[("web.json", &lines.repeat(5).into_bytes())],
        ),
        (
            &[("ids.npy", &npy(text.as_bytes()))],
            &[("ids_lengths.npy", &npy(&[7, 8])), ("tokenizer.json", &[b' '; 30_000])],
        ),
    ];
    for (corpus, beside) in cases {
        let names = beside.iter().map(|(name, _)| (*name).to_owned()).collect();
        assert_eq!(prepared(&[corpus, beside].concat(), None), Ok((text.clone(), names)));
    }
}

#[test]
fn side_files_never_stand_in_for_a_corpus_that_cannot_be_read() {
    let (text, index) = (text(), megatron_index(100));
    let notes = &text.as_bytes()[..300];
    let other_columns = lines().replace("text", "body");
    let cases: [(Files, &str); 6] = [
        (&[("0.ds", &[0; 999]), ("0.ds.index", &[0; 8]), ("0.ds.metadata", notes)], "0.ds;"),
        (&[("data.arrow", &[0; 999]), ("state.json", b"{\"_split\": null}")], "data.arrow;"),
        (&[("shard.unknown", &[0; 99_000]), ("notes.txt", notes)], "shard.unknown;"),
        (&[("shard.unknown", &[0; 999]), ("README.md", text.as_bytes())], "shard.unknown;"),
        (
            &[("web.bin", &[0; 100]), ("web.idx", &index), ("train.out", text.as_bytes())],
            "is a Megatron data set",
        ),
        (&[("0.json", &lines().into_bytes()), ("1.json", other_columns.as_bytes())], "1.json: line 1"),
    ];
    for (files, complaint) in cases {
        let refusal = prepared(files, None).unwrap_err();
        assert!(refusal.contains(complaint), "{refusal}");
    }
}

#[test]
fn among_source_code_every_text_file_is_a_document() {
    let text = text();
    let files: Files = &[
        ("README.md", b"# A program\n"),
        ("fixture.csv", b"id,text\n1,a\n"),
        ("main.py", text.as_bytes()),
        ("package.json", b"{\"name\": \"a\"}\n"),
    ];
    let whole = String::from_iter(files.iter().map(|(_, bytes)| str::from_utf8(bytes).unwrap()));
    let with_image = [files, &[("logo.png", &[0; 99_000])]].concat();
    assert_eq!(prepared(&with_image, None), Ok((whole, vec!["logo.png".into()])));
}

#[test]
fn spaces_before_a_quote_and_commas_in_a_header_change_no_document() {
    let spaced = table(", ", "\n");
    let semicolons = table(";", "\n").replacen("id", "Weight, kg", 1);
    let tabs = table("\t", "\n").replacen("id", "Weight; kg, net", 1);
    for table in [spaced, semicolons, tabs] {
        assert_eq!(prepared(&[("a.csv", table.as_bytes())], None), Ok((text(), vec![])), "{table:.40}");
    }
}

#[test]
fn quotes_after_spaces_never_merge_rows() {
    let rows = " \" It begins\n".to_owned() + &"and goes on\n".repeat(20) + " and ends here \"\n";
    let table = |delimiter| {
        format!("id{delimiter}text\n")
            + &String::from_iter(rows.lines().map(|it| format!("1{delimiter}{it}\n")))
    };
    assert_eq!(prepared(&[("a.tsv", table('\t').as_bytes())], None).unwrap().0.trim_end(), rows.trim_end());
    let refusal = prepared(&[("a.csv", table(',').as_bytes())], None).unwrap_err();
    assert!(refusal.contains("spaces before a quote"), "{refusal}");
}

#[test]
fn a_table_whose_writer_finished_no_part_is_refused() {
    let lines = lines();
    let files: Files = &[("_temporary/0/part-1.jsonl", lines.as_bytes())];
    prepared(files, None).unwrap_err();
}

#[test]
fn the_working_folders_of_spark_and_delta_are_no_part_of_a_table() {
    let (lines, code) = (lines(), text());
    let files: Files = &[
        ("_day=1/part-0.jsonl", lines.as_bytes()),
        ("_delta_log/0.json", br#"{"add": {}}"#),
        ("_temporary/0/part-1.jsonl", lines.as_bytes()),
        ("_temporary/0/part-2.parquet", b""),
        ("_temporary/0/part-3.json.gz", b"\x1f\x8b"),
    ];
    let (found, skipped) = prepared(files, None).unwrap();
    assert_eq!(found, text());
    assert_eq!(skipped, ["0.json", "part-1.jsonl", "part-2.parquet", "part-3.json.gz"]);
    let parts: Files = &[("_temporary/0/part-0.txt", code.as_bytes()), ("part-0.txt", code.as_bytes())];
    assert_eq!(prepared(parts, None).unwrap().0, text());
    let code: Files = &[("_internal/a.py", code.as_bytes()), ("b.json", b"{}\n")];
    assert_eq!(prepared(code, None).unwrap().0, text() + "{}\n");
}

#[test]
fn a_table_in_the_form_of_one_object_is_refused() {
    let by_column =
        json!({"text": serde_json::Map::from_iter(documents().map(|it| (it.clone(), it.into())))})
            .to_string();
    let refusal = prepared(&[("a.json", by_column.as_bytes())], None).unwrap_err();
    assert!(refusal.contains("has no text"), "{refusal}");
}

#[test]
fn a_table_of_pandas_beside_a_script_is_refused() {
    let table = json!({"text": {"0": text()}}).to_string();
    let beside = |code: String| prepared(&[("a.json", table.as_bytes()), ("b.py", code.as_bytes())], None);
    assert!(beside("pass\n".into()).unwrap_err().contains("has no text"));
    assert!(beside("pass\n".repeat(100)).unwrap_err().contains("has no text"));
    beside("pass\n".repeat(table.len())).unwrap();
}

#[test]
fn an_object_is_a_table_by_its_shape_whatever_lies_beside_it() {
    let text = text();
    let tables = [
        json!({"text": {"a": text, "b": text}}),
        json!({"body": {"0": text, "1": text}, "id": {"0": 4, "1": 5}}),
        json!({"body": {"a": text, "b": text}, "score": {"a": "NAN", "b": 5}}),
        json!({"body": {"a": text, "b": text}}),
        json!({"0": {"body": text}, "1": {"body": text}}),
        json!({"a": {"text": text}, "b": {"text": text}}),
        json!({"columns": ["body"], "data": [[text], [text]]}),
        json!({"body": [text, text], "id": [4, 5]}),
        json!({"version": 2, "data": [{"body": text}, {"body": text}]}),
        json!({"version": 2, "rows": [{"text": text}, {"text": text}]}),
    ];
    let beside_others = |object: &serde_json::Value| {
        let object = object.to_string().replace("\"NAN\"", "NaN").into_bytes();
        prepared(&[("a.json", &object), ("b.json", &object), ("c.js", b"run()"), ("d.png", &[0; 99])], None)
    };
    for table in &tables {
        assert!(beside_others(table).unwrap_err().contains("has no text"));
    }
    beside_others(&json!({"name": "a", "packages": {"b": {"integrity": text.repeat(40)}}})).unwrap();
}

#[test]
fn many_small_objects_are_documents_unless_only_a_table_has_their_shape() {
    let text = text();
    let copies = |object: &serde_json::Value, count: usize| {
        let (object, names) = (object.to_string(), Vec::from_iter((0..count).map(|it| format!("{it}.json"))));
        let files = Vec::from_iter(names.iter().map(|name| (name.as_str(), object.as_bytes())));
        prepared(&files, None).map(|(tokens, _)| assert!(tokens == format!("{object}\n").repeat(count)))
    };
    for document in [
        json!({"title": text, "data": [{"x": 1}, {"x": 2}]}),
        json!({"title": text, "comments": [{"text": "Yes"}, {"text": "No"}]}),
        json!({"locale": "fr", "messages": {"open": text, "close": "Fermer"}}),
    ] {
        copies(&document, 2).and(copies(&document, 40)).unwrap();
    }
    for either in [
        json!({"title": "Sales", "data": [{"note": text}, {"note": text}]}),
        json!({"en": {"title": "A", "body": text}, "fr": {"title": "B", "body": text}}),
        json!({"id": 1, "text": {"en": text, "fr": text}}),
    ] {
        copies(&either, 3).unwrap_err();
        copies(&either, 40).unwrap();
    }
    for shard in [
        json!({"body": {"0": text, "1": text}, "id": {"0": 4, "1": 5}}),
        json!({"text": {"a": text, "b": text}}),
        json!({"a": {"text": text}, "b": {"text": text}}),
        json!({"columns": ["body"], "data": [[text], [text]]}),
        json!({"schema": {}, "data": [{"body": text}, {"body": text}]}),
        json!({"version": 2, "rows": [{"text": text}, {"text": text}]}),
    ] {
        assert!(copies(&shard, 40).unwrap_err().contains("has no text"));
    }
}

#[test]
fn a_small_shard_whose_first_row_is_malformed_is_refused() {
    let large = lines().repeat(10);
    let refusal =
        prepared(&[("a.jsonl", large.as_bytes()), ("b.csv", b"id,text\n1,one, two\n2,three\n")], None)
            .unwrap_err();
    assert!(refusal.contains("b.csv: row 2"), "{refusal}");
}

#[test]
fn a_pointer_of_git_lfs_is_refused_whatever_it_stands_for() {
    let pointer = format!("version https://git-lfs.github.com/spec/v1\noid sha256:{:064}\nsize 5\n", 7);
    for name in ["b.txt", "b.jsonl", "b.jsonl.gz", "b.parquet", "b.npy"] {
        let refusal =
            prepared(&[("a.txt", text().as_bytes()), (name, pointer.as_bytes())], None).unwrap_err();
        assert!(refusal.contains(name) && refusal.contains("git lfs pull"), "{refusal}");
    }
}

#[test]
fn an_index_of_lines_does_not_make_a_stray_array_the_corpus() {
    let (lines, labels) = (lines(), npy(&[7; 100]));
    let clean = prepared(&[("docs.jsonl", lines.as_bytes())], None).unwrap();
    let files: Files =
        &[("docs.jsonl", lines.as_bytes()), ("docs.jsonl.idx", &[0; 480]), ("labels.npy", &labels)];
    assert_eq!(prepared(files, None).unwrap().0, clean.0);
}

#[test]
fn a_sample_of_conversations_does_not_take_the_place_of_a_corpus_of_text() {
    let (text, sample) = (text(), json!({"messages": [{"role": "user", "content": "Hello"}]}).to_string());
    let refusal =
        prepared(&[("book.txt", text.as_bytes()), ("sample.jsonl", sample.as_bytes())], None).unwrap_err();
    assert!(
        refusal.contains("sample.jsonl") && refusal.contains("most of its source is plain text"),
        "{refusal}"
    );
}

fn five_files_of(object: &serde_json::Value) -> Result<(String, Vec<String>), String> {
    let object = object.to_string();
    prepared(&["a.json", "b.json", "c.json", "d.json", "e.json"].map(|it| (it, object.as_bytes())), None)
}

#[test]
fn many_tables_of_one_row_are_refused() {
    let text = text();
    for table in [
        json!({"text": {"7": text}, "id": {"7": 1}}),
        json!({"body": {"0": text}}),
        json!({"messages": {"0": [{"role": "user", "content": text}]}}),
        json!({"7": {"body": text, "id": 1}}),
        json!({"columns": ["text"], "index": [0], "data": [[text]]}),
        json!({"schema": {"pandas_version": "1.4.0"}, "data": [{"text": text}]}),
    ] {
        assert!(five_files_of(&table).is_err_and(|it| it.contains("has no text")), "{table}");
    }
    for document in [
        json!({"title": text, "sales": {"2020": "few"}}),
        json!({"570": {"name": text, "prices": {"EUR": 1}}}),
        json!({"schema": "v1", "data": [{"body": text}]}),
    ] {
        five_files_of(&document).unwrap();
    }
}

#[test]
fn many_small_tables_with_named_rows_and_no_text_column_are_refused() {
    for table in [
        json!({"title": {"a": "A", "b": "B"}, "body": {"a": text(), "b": text()}}),
        json!({"a": {"title": "A", "body": text()}, "b": {"title": "B", "body": text()}}),
        json!({"body": [text(), text()], "id": [4, 5]}),
    ] {
        assert!(
            five_files_of(&table).is_err_and(|it| it.contains("to_json")),
            "the tables were read as text"
        );
    }
    five_files_of(&json!({"title": {"en": "A", "pt-BR": "B"}, "body": {"en": text(), "pt-BR": text()}}))
        .unwrap();
}

#[test]
fn only_the_split_that_is_asked_for_is_read() {
    for layout in [
        "data/SPLIT-00000-of-00001.jsonl",
        "c4-SPLIT.00000.jsonl",
        "SPLIT/0.jsonl",
        "split=SPLIT/0.jsonl",
        "SPLITSet.jsonl",
        "wiki.SPLIT.raw",
        "SPLIT.npy",
    ] {
        let names = ["train", "val", "test"].map(|split| layout.replace("SPLIT", split));
        let [train, validation, test] = ["a", "b", "c"].map(|it| it.repeat(50) + "\n");
        let contents = [&train, &validation, &test].map(|text| match layout.rsplit('.').next() {
            Some("jsonl") => json!({"text": text}).to_string().into_bytes(),
            Some("npy") => npy(text.as_bytes()),
            _ => text.clone().into_bytes(),
        });
        let files =
            Vec::from_iter(names.iter().zip(&contents).map(|(name, bytes)| (name.as_str(), &bytes[..])));
        let read =
            |files, split| prepared_split(files, None, split).map(|(text, skipped)| (text, skipped.len()));
        assert_eq!(read(&files, None), Ok((train.clone(), 2)), "{layout}");
        assert_eq!(read(&files, Some("validation")), Ok((validation.clone(), 2)));
        assert_eq!(read(&files, Some("all")), Ok((format!("{test}{train}{validation}"), 0)));
        assert_eq!(read(&files[2..], None), Ok((test, 0)));
        for (files, split) in [(&files[1..], None), (&files[..], Some("other"))] {
            assert!(read(files, split).unwrap_err().contains("use --split to choose among"));
        }
    }
    let lines = lines();
    let both =
        ["train_gen-00000-of-00001.jsonl", "train_sft-00000-of-00001.jsonl"].map(|it| (it, lines.as_bytes()));
    assert!(prepared(&both, None).unwrap_err().contains(r#"["train_gen", "train_sft"]"#));
    assert_eq!(prepared_split(&both, None, Some("train_sft")).unwrap().0, text());
    let unnamed = ["contest.jsonl", "test.jsonl"].map(|it| (it, lines.as_bytes()));
    assert_eq!(prepared(&unnamed, None), Ok((text(), vec!["test.jsonl".into()])));
    let code = ["main.py", "test/a.py", "train.py"].map(|it| (it, &b"print('twenty bytes')\n"[..]));
    assert_eq!(prepared(&code, None).unwrap().1, [""; 0]);
}

#[test]
fn a_card_names_the_subsets_and_the_splits() {
    let row = |it: &str| json!({"text": it.repeat(50)}).to_string();
    let (a, b, c) = (row("a"), row("b"), row("c"));
    let read = |configs: &str, split| {
        let card = format!("---\r\nlicense: mit\r\nconfigs:\r\n{configs}\r\n---\r\n# A corpus");
        let files = [
            ("README.md", &card),
            ("all/train.jsonl", &a),
            ("all/rest.jsonl", &b),
            ("one/eval_set.jsonl", &c),
        ];
        let found = prepared_split(&files.map(|(name, text)| (name, text.as_bytes())), None, split);
        found.map(|(text, _)| String::from_iter(text.lines().map(|it| &it[..1])))
    };
    let all = "- config_name: all\n  data_files:\n  - split: train\n    path: all/train*\n  - split: test\n    path: [all/rest.jsonl]\n";
    let one = "- config_name: one\n  data_files: one/*.jsonl\n";
    for (configs, split, wanted) in [
        (format!("{all}  default: true\n{one}"), None, "a"),
        (format!("{all}  default: true\n{one}"), Some("test"), "b"),
        (format!("{all}  default: true\n{one}"), Some("all"), "ba"),
        (format!("{all}{one}  default: true"), None, "c"),
        (format!("{one}- config_name: default\n  data_dir: all"), None, "ba"),
        ("- all\n- one".into(), None, "ba"),
    ] {
        assert_eq!(read(&configs, split).unwrap(), wanted, "{configs}");
    }
    for (configs, split, complaint) in [
        (format!("{all}{one}"), None, r#"the subsets ["all", "one"]"#),
        (all.into(), Some("validation"), "has no split"),
        (one.replace("one/", "two/"), None, "no file matches"),
    ] {
        assert!(read(&configs, split).unwrap_err().contains(complaint), "{configs}");
    }
}

#[test]
fn shards_with_two_names_of_one_split_stay_apart() {
    let [a, b] = ["a", "b"].map(|it| json!({"text": it.repeat(50)}).to_string());
    let files =
        [("dev-00000-of-00001.jsonl", a.as_bytes()), ("validation-00000-of-00001.jsonl", b.as_bytes())];
    for (split, letter) in [("dev", "a"), ("validation", "b")] {
        assert_eq!(prepared_split(&files, None, Some(split)).unwrap().0, letter.repeat(50) + "\n");
    }
}

#[test]
fn the_other_columns_of_token_arrays_are_no_tokens() {
    let (tokens, other) = (npy(text().as_bytes()), npy(&[1; 99]));
    for (corpus, beside) in [
        ("tokens_000.npy", "attention_mask_000.npy"),
        ("0.npy", "position_ids.npy"),
        ("0.npy", "token_type_ids.npy"),
        ("shards/0.npy", "loss_mask/0.npy"),
        ("input_ids.npy", "domain.npy"),
    ] {
        assert_eq!(prepared(&[(corpus, &tokens), (beside, &other)], None).unwrap().0, text(), "{beside}");
    }
}

#[test]
fn token_arrays_are_refused_beside_a_mask_that_excludes_some() {
    let tokens = npy(text().as_bytes());
    let of_type = |kind: &[u8; 2], values: &[u8]| {
        let mut array = npy(values);
        let at = array.windows(2).position(|it| it == b"u1").unwrap();
        array[at..at + 2].copy_from_slice(kind);
        array
    };
    let beside = |name, array: &[u8]| prepared(&[("input_ids.npy", &tokens), (name, array)], None);
    for (name, kind, excluded) in [
        ("attention_mask.npy", b"u1", 0),
        ("labels_mask_part_0000.npy", b"b1", 0),
        ("labels/0.npy", b"i1", (-100i8).cast_unsigned()),
    ] {
        assert!(
            beside(name, &of_type(kind, &[1, 1, excluded])).unwrap_err().contains("excludes tokens"),
            "{name}"
        );
        assert_eq!(beside(name, &of_type(kind, &[1, 1, 1])).unwrap().0, text());
    }
    for name in ["labels.npy", "special_tokens_mask.npy", "position_ids.npy"] {
        assert_eq!(beside(name, &npy(&[0, 1, 0])).unwrap().0, text());
    }
}

#[test]
fn a_table_beside_its_copy_in_another_format_is_refused() {
    let (first, second) = ("a".repeat(50), "b".repeat(50));
    let lines = json!({"text": first}).to_string();
    let beside = |name, text: &str| {
        prepared(&[("train.jsonl", lines.as_bytes()), (name, format!("text\n{text}\n").as_bytes())], None)
    };
    assert!(beside("train.csv", &first).unwrap_err().contains("in another format"));
    assert_eq!(beside("train.csv", &second).unwrap().0, format!("{second}\n{first}\n"));
    assert!(beside("more.csv", &first).is_ok());
}

#[test]
fn records_under_any_name_are_never_read_as_raw_json() {
    let (lines, others) = (lines(), lines().replace("text", "body"));
    for name in ["part-00000", "part-00000.txt"] {
        assert_eq!(prepared(&[(name, lines.as_bytes())], None), Ok((text(), vec![])));
    }
    assert!(prepared(&[("part-00000", others.as_bytes())], None).unwrap_err().contains("use --field"));
    let beside = |name| prepared(&[("a.jsonl", lines.as_bytes()), (name, lines.as_bytes())], None);
    for name in ["a.jsonl.bak", "a.jsonl~"] {
        assert_eq!(beside(name), Ok((text(), vec![name.into()])));
    }
    for (name, complaint) in [
        ("b.jsonl.part", "not finished"),
        ("datasets--a--b/blobs/07", "snapshots"),
        ("a.jsonl.gz", "decompressed copy"),
    ] {
        assert!(beside(name).unwrap_err().contains(complaint), "{name}");
    }
}

#[test]
fn a_text_beside_its_masked_tokens_needs_a_field() {
    let lines = each(|it| format!("{}\n", json!({"text": it, "input_ids": [65, 66], "labels": [-100, 66]})));
    let table = format!("text,input_ids,labels\n{}", "Some words,[65],[-100]\n".repeat(200));
    for (name, text) in [("a.jsonl", &lines), ("a.txt", &lines), ("a.csv", &table)] {
        let files = [(name, text.as_bytes())];
        let refusal = prepared(&files, None).unwrap_err();
        assert!(refusal.contains("--field input_ids"), "{name}: {refusal}");
        assert!(prepared(&files, Some("text")).is_ok(), "{name}");
    }
}

#[test]
fn a_second_download_is_refused_and_another_file_of_such_a_name_is_read() {
    let (lines, others) = (lines(), lines().replace("sailed", "rolled"));
    for name in
        ["a (1).jsonl", "a(2).jsonl", "a - Copy.jsonl", "a copy 2.jsonl", "Copy of a.jsonl", "a.jsonl.1"]
    {
        let refusal = prepared(&[("a.jsonl", lines.as_bytes()), (name, lines.as_bytes())], None).unwrap_err();
        assert!(refusal.contains("is a copy"), "{name}: {refusal}");
    }
    let both = prepared(&[("a.jsonl", lines.as_bytes()), ("a (1).jsonl", others.as_bytes())], None);
    assert!(both.unwrap().0.contains("rolled"));
}

#[test]
fn rarer_names_of_held_out_files_are_not_trained_on() {
    let (lines, others) = (lines(), lines().replace("sailed", "rolled"));
    for name in ["held_out.jsonl", "held-out.jsonl", "devtest.jsonl", "testdata.jsonl"] {
        let files = [("train.jsonl", lines.as_bytes()), (name, others.as_bytes())];
        assert_eq!(prepared(&files, None).unwrap().1, [name]);
    }
}
