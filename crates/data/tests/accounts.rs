//! Every record is stored or counted, and every value is rendered, heeded, named or refused.

use std::fs;
use std::sync::Mutex;

use serde_json::{Value, json};
use trimtab_data::prepare::{Account, Progress, Recipe, Vocabulary, prepare};
use trimtab_data::{DataError, Dataset};

const COPIES: usize = 20;
const PLAIN: &str = "{% for m in messages %}<{{ m.role }}>{{ m.content }}\
    {% for c in m.tool_calls or [] %}{{ c.function.name }}{{ c.function.arguments | tojson }}{% endfor %}\
    <end>{% endfor %}{{ '<assistant>' if add_generation_prompt }}";
/// As Gemma 4's does, it prints results within the answer that called for them, and its prompt has an empty thought.
const GEMMA: &str = "{{ '<thinks>' if enable_thinking }}{% for m in messages if m.role != 'tool' %}<{{ m.role }}>\
    {{ '<open>' ~ m.reasoning_content ~ '<close>' if m.reasoning_content }}\
    {% for c in m.tool_calls or [] %}{{ c.function.name }}{{ c.function.arguments | tojson }}<called>{% endfor %}\
    {% set results = m.tool_responses or messages | selectattr('role', 'eq', 'tool') | map(attribute='content') | list %}\
    {% for it in results if m.tool_calls %}<result>{{ it | tojson }}</result>{% endfor %}\
    {{ m.content ~ '<end>' if m.content }}{% endfor %}\
    {% if add_generation_prompt and messages[-1].role == 'user' %}<assistant>{{ '<open><close>' if not enable_thinking }}{% endif %}";

struct Prepared {
    /// That of one copy of the records, with brackets around what has a loss.
    text: String,
    account: Account,
    data: Dataset,
    _folder: tempfile::TempDir,
}

fn of_file(
    name: &str,
    text: &str,
    template: &str,
    change: impl Fn(&mut Recipe),
) -> Result<Prepared, DataError> {
    let folder = tempfile::tempdir().unwrap();
    let [source, template_file, out] = [name, "a.jinja", "out"].map(|it| folder.path().join(it));
    fs::write(&source, text).and(fs::write(&template_file, template)).unwrap();
    let mut recipe = Recipe {
        sources: vec![("a".into(), source)],
        vocabulary: Vocabulary::Size(256),
        field: None,
        split: None,
        separator: Some("$".into()),
        chat_template: (!template.is_empty()).then_some(template_file),
    };
    change(&mut recipe);
    let account = Mutex::default();
    let data = prepare(&out, &recipe, &|progress| {
        if let Progress::Accounted(_, found) = progress {
            *account.lock().unwrap() = found.clone();
        }
    })?;
    let stored = fs::read(out.join("a.tokens")).unwrap();
    let tokens = stored.len() / (data.train_tokens(0) + data.heldout_tokens(0)) as usize;
    let tokens = Vec::from_iter(stored[..stored.len() / COPIES].chunks(tokens));
    let runs = tokens.chunk_by(|a, b| a.get(1) == b.get(1)).map(|run| {
        let text = String::from_utf8_lossy(&Vec::from_iter(run.iter().map(|it| it[0]))).into_owned();
        if data.has_loss_mask() && run[0][1] == 0 { format!("[{text}]") } else { text }
    });
    Ok(Prepared { text: runs.collect(), account: account.into_inner().unwrap(), data, _folder: folder })
}

fn lines(records: &[Value]) -> String {
    String::from_iter(records.iter().map(|it| format!("{it}\n"))).repeat(COPIES)
}

fn prepared(template: &str, records: &[Value]) -> Prepared {
    of_file("a.jsonl", &lines(records), template, |_| ()).unwrap()
}

#[track_caller]
fn assert_refused(template: &str, records: &[Value], words: &str) {
    let found =
        of_file("a.jsonl", &lines(records), template, |_| ()).map(|it| it.text).map_err(|it| it.to_string());
    assert!(found.as_ref().is_err_and(|it| it.contains(words)), "{records:?}: {found:?}");
}

fn said(role: &str, content: &str) -> Value {
    json!({"role": role, "content": content})
}

fn with(mut object: Value, key: &str, value: impl Into<Value>) -> Value {
    object[key] = value.into();
    object
}

fn answered(answer: Value) -> Value {
    json!({"messages": [said("user", "Q"), answer]})
}

fn plain() -> Value {
    answered(said("assistant", "A"))
}

fn calling(content: &str) -> Value {
    let call = json!({"id": "functions.f:0", "function": {"name": "f", "arguments": {}}});
    with(said("assistant", content), "tool_calls", json!([call]))
}

#[test]
fn values_choose_a_records_layout_and_the_others_are_counted() {
    let nulls = json!({"text": null, "messages": null, "prompt": null, "completion": null, "id": 7});
    let pair = with(with(nulls.clone(), "prompt", "P"), "completion", "B");
    let found = prepared(PLAIN, &[with(nulls.clone(), "messages", plain()["messages"].take()), pair, nulls]);
    assert_eq!(found.text, "<user>Q<end><assistant>[A<end>$]<user>P<end><assistant>[B<end>$]");
    let Account { read, left_out, ignored, .. } = found.account;
    assert_eq!(
        json!([read, left_out, ignored]),
        json!([{"completion": 20, "messages": 20}, {"have nothing under \"text\"": 20}, ["\"id\""]])
    );
}

#[test]
fn a_field_chooses_between_two_layouts() {
    let alpaca = [json!({"instruction": "Q", "output": "AA", "text": "Q: AA"})];
    assert_refused(PLAIN, &alpaca, "--field text or --field output");
    for (field, template, text) in [
        ("text", PLAIN, "Q: AA$"),
        ("output", PLAIN, "<user>Q<end><assistant>[AA<end>$]"),
        ("output", "", "AA$"),
    ] {
        let found = of_file("a.jsonl", &lines(&alpaca), template, |it| it.field = Some(field.into()));
        assert_eq!(found.unwrap().text, text);
    }
}

#[test]
fn a_part_of_a_conversation_under_any_type_is_rendered_or_refused() {
    let pair = json!({"query": "Q", "response": "A"});
    for (key, value) in [
        ("context", json!(["C"])),
        ("context", json!({"page": "C"})),
        ("input", json!(7)),
        ("reasoning", json!("R")),
    ] {
        assert_refused(PLAIN, &[with(pair.clone(), key, value)], &format!("has text under {key:?}"));
    }
    assert_refused(
        PLAIN,
        &[with(plain(), "documents", json!([{"text": "It is a long passage."}]))],
        "documents",
    );
    assert_refused(PLAIN, &[with(pair, "response", said("assistant", "A"))], "has an object");
    let cut = json!({"prompt": [said("user", "Q"), calling("")], "completion": [said("tool", "T"), said("assistant", "A")]});
    assert_eq!(
        prepared(PLAIN, &[cut]).text,
        "<user>Q<end><assistant>f{}<end><tool>T<end><assistant>[A<end>$]"
    );
}

#[test]
fn metadata_is_named_and_what_could_change_the_training_is_refused() {
    let with_key = |key, value: Value| [answered(with(said("assistant", "A"), key, value))];
    for (key, value) in [
        ("mask", json!(1)),
        ("isTarget", json!(false)),
        ("skip_loss", json!(true)),
        ("analysis", json!("It asks for a letter.")),
        ("reasoning_content", json!([{"text": "R"}])),
        ("tool_responses", json!([{"response": 7}])),
    ] {
        assert_refused(PLAIN, &with_key(key, value), &format!("whose {key:?}"));
    }
    for (key, value) in [("do_train", json!(false)), ("exclude", json!(true)), ("sample_weight", json!(0.5))]
    {
        assert_refused(PLAIN, &[with(plain(), key, value)], key);
    }
    assert_refused(
        &format!("{{{{ effort }}}}{PLAIN}"),
        &[with(plain(), "effort", "low")],
        "chat_template_kwargs",
    );

    let noted = |it: Value| with(with(it, "toxic", false), "time", "2024-01-01 10:00");
    let messages = [noted(said("context", "C")), noted(said("assistant", "A"))];
    let record = json!({"messages": messages, "source": "A page of the web", "verified": false, "tools": [{"name": "f"}]});
    let template = format!("{{{{ tools if messages[0].role == 'system' }}}}{PLAIN}");
    let ignored = Vec::from_iter(prepared(&template, &[record]).account.ignored).join(" ");
    for key in ["toxic", "time", "context", "source", "verified", "tools"] {
        assert!(ignored.contains(&format!("{key:?}")), "{key}: {ignored}");
    }
}

#[test]
fn published_metadata_passes_and_a_mask_or_an_image_within_it_does_not() {
    let turns = |user: (&str, Value), answer: (&str, Value)| {
        let (user, answer) =
            (with(said("user", "Q"), user.0, user.1), with(said("assistant", "A"), answer.0, answer.1));
        json!({"messages": [said("user", "P"), said("assistant", "B"), user, answer]})
    };
    let none = || ("id", Value::Null);
    for record in [
        turns(("header", json!({"user-agent": "Some browser on some system"})), ("redacted", json!(true))),
        turns(("country", json!("Isle of the Wights")), ("labels", json!([{"name": "spam", "value": 0}]))),
        with(with(with(plain(), "skip_prompt_formatting", true), "label_id", 0), "target", 0),
    ] {
        prepared(PLAIN, &[record]);
    }
    for (record, key) in [
        (turns(("images", json!(["a.png"])), none()), "images"),
        (turns(none(), ("metadata", json!({"loss_mask": false}))), "metadata"),
        (turns(none(), ("good", json!(false))), "good"),
        (with(plain(), "image_path", "a.png"), "image_path"),
    ] {
        assert_refused(PLAIN, &[record], key);
    }
}

#[test]
fn an_id_never_takes_the_place_of_an_empty_text() {
    let rows = ["Words", ""].map(|text| json!({"text": text, "conversation": "t3", "messages": 2}));
    assert_eq!(prepared("", &rows).text, "Words$");
    let table = format!("instruction,output\n{}", "Q,\n".repeat(COPIES));
    assert_eq!(of_file("a.csv", &table, PLAIN, |_| ()).unwrap().text, "<user>Q<end><assistant>[<end>$]");
}

#[test]
fn a_mask_of_any_shape_beside_tokens_is_refused() {
    let row = json!({"input_ids": b"QRABCD"});
    for (key, value) in [
        ("meta", json!({"chosen": [0, 0, 1, 1, 1, 1]})),
        ("targets", json!([null, null, 65, 66, 67, 68])),
        ("roles", json!(["user", "user", "bot", "bot", "bot", "bot"])),
        ("is_assistant", json!([[0, 0, 1, 1, 1, 1]])),
        ("sample_spans", json!([[0, 3], [3, 6]])),
        ("skip", json!(true)),
        ("weight", json!(0.25)),
        ("pixel_values", json!([[0.5]])),
    ] {
        assert_refused("", &[with(row.clone(), key, value)], key);
    }
    let padded = with(row.clone(), "attention_mask", json!([1, 1, 1, 1, 0, 0]));
    assert_refused("", &[with(padded, "seq_lens", json!([2, 2]))], "seq_lens");
    let spelled = json!(["Q", "R", "A", "B", "C", "D"]);
    for (key, value) in
        [("skip", json!(false)), ("start_index", json!(2)), ("source_ids", json!([0])), ("tokens", spelled)]
    {
        assert_eq!(prepared("", &[with(row.clone(), key, value)]).text, "QRABCD");
    }
}

#[test]
fn padding_that_only_positions_mark_is_left_out() {
    let row = json!({"input_ids": b"ABCD__", "labels": [-100, 66, -100, 68, -100, -100], "position_ids": [0, 1, 0, 1, 0, 0]});
    assert_eq!(prepared("", &[row]).text, "ABCD");
}

#[test]
fn a_card_holds_for_the_folder_of_a_subset() {
    let folder = tempfile::tempdir().unwrap();
    let read = |configs: &str, source: &str| {
        let card = format!("---\nconfigs:\n{configs}\n---\n");
        fs::write(folder.path().join("README.md"), card).unwrap();
        of_file("unused", "", "", |it| it.sources[0].1 = folder.path().join(source)).unwrap().text
    };
    for name in ["training_data/train", "training_data/test", "en/main", "en/hard"] {
        let path = folder.path().join(name).with_extension("jsonl");
        fs::create_dir_all(path.parent().unwrap())
            .and_then(|()| fs::write(path, lines(&[json!({"text": name})])))
            .unwrap();
    }
    let by_folder = "- config_name: de\n  data_dir: ./training_data/\n";
    let by_files = "- config_name: en\n  data_files: [{split: train, path: en/main.jsonl}, {split: test, path: en/hard.jsonl}]\n";
    assert_eq!(read(by_folder, ""), "training_data/train$");
    assert_eq!(read(&format!("{by_folder}{by_files}"), "training_data"), "training_data/train$");
    assert_eq!(read(&format!("{by_folder}{by_files}"), "en"), "en/main$");
}

#[test]
fn the_whole_source_shows_what_a_label_or_a_split_means() {
    let of = |key, values: [Value; 2]| values.map(|it| with(plain(), key, it));
    assert_refused(PLAIN, &of("label", [json!(0), json!(1)]), "only 0 and 1");
    prepared(PLAIN, &of("label", [json!(0), json!(2)]));
    let mixed = of("split", [json!("train"), json!("test")]);
    assert_refused(PLAIN, &mixed, "--split all");
    of_file("a.jsonl", &lines(&mixed), PLAIN, |it| it.split = Some("all".into())).unwrap();
    prepared(PLAIN, &of("split", [json!("test"), json!("test")]));
}

#[test]
fn a_cell_of_a_table_is_a_flag_or_an_image_as_in_json() {
    let table = |column: &str, cell: &str| {
        let text = format!("prompt,completion,{column}\n{}", format!("Q,A,{cell}\n").repeat(COPIES));
        of_file("a.csv", &text, GEMMA, |_| ()).map(|it| it.text).map_err(|it| it.to_string())
    };
    for (cell, thinks) in [("False", false), ("0.0", false), ("", false), ("TRUE", true)] {
        assert_eq!(table("enable_thinking", cell).unwrap().starts_with("<thinks>"), thinks, "{cell}");
    }
    assert!(table("enable_thinking", "off").unwrap_err().contains("neither true nor false"));
    assert!(table("image", "a.png").unwrap_err().contains("only text is trained"));
}

#[test]
fn a_tools_result_has_no_loss_within_an_answer() {
    let own = answered(with(calling("A"), "tool_responses", json!(["T"])));
    let usual = json!({"messages": [said("user", "Q"), calling("A"), said("tool", "T")]});
    for record in [own, usual] {
        assert_eq!(
            prepared(GEMMA, &[record]).text,
            r#"<user>Q<end><assistant>[f{}<called>]<result>"T"</result>[A<end>$]"#
        );
    }
    let numbers = [answered(with(calling("A"), "tool_responses", json!([7])))];
    assert_eq!(
        prepared(GEMMA, &numbers).text,
        "<user>Q<end><assistant>[f{}<called>]<result>7</result>[A<end>$]"
    );
    assert_refused(
        &PLAIN.replace("<end>", "{{ m.tool_responses or '' }}<end>"),
        &[answered(with(said("assistant", "A"), "tool_responses", json!([7])))],
        "loss mask",
    );
}

#[test]
fn a_result_without_words_has_no_loss_either() {
    for results in [&["T", ""][..], &["<ok/>"]] {
        let turns =
            [said("user", "Q"), calling("A")].into_iter().chain(results.iter().map(|it| said("tool", it)));
        let printed = String::from_iter(results.iter().map(|it| format!("<result>{it:?}</result>")));
        assert_eq!(
            prepared(GEMMA, &[json!({"messages": Vec::from_iter(turns)})]).text,
            format!("<user>Q<end><assistant>[f{{}}<called>]{printed}[A<end>$]")
        );
    }
}

#[test]
fn an_answer_begins_at_its_turn_where_the_generation_prompt_is_no_prefix() {
    let thought = with(said("assistant", "A"), "reasoning_content", "R");
    for (answer, text) in
        [(thought, "[<open>R<close>A<end>$]"), (said("assistant", "<other>A"), "[<other>A<end>$]")]
    {
        assert_eq!(prepared(GEMMA, &[answered(answer)]).text, format!("<user>Q<end><assistant>{text}"));
    }
}

#[test]
fn a_call_keeps_its_loss_when_a_later_question_drops_its_reasoning() {
    let template = PLAIN.replace(
        "{{ m.content }}",
        "{{ '<think>' ~ m.reasoning_content ~ '</think>' if m.role == 'assistant' and not \
         messages[loop.index:] | selectattr('role', 'eq', 'user') | list }}{{ m.content }}",
    );
    let call = with(calling(""), "reasoning_content", "R");
    let turns = [
        said("user", "Q"),
        call,
        said("tool", "T"),
        said("assistant", "A"),
        said("user", "P"),
        said("assistant", "B"),
    ];
    let found = prepared(&template, &[json!({ "messages": turns })]);
    assert_eq!(
        found.text,
        "<user>Q<end><assistant>[f{}<end>]<tool>T<end><assistant>[A<end>]<user>P<end><assistant>[<think></think>B<end>$]"
    );
    assert!(found.account.ignored.iter().any(|it| it.contains("reasoning")));
}

#[test]
fn a_template_that_looks_at_the_end_of_a_text_gets_its_mask() {
    let template = PLAIN.replace("<end>", "{{ '!' if not m.content.endswith('!') }}<end>");
    let record = json!({"messages": [said("user", "Q!"), said("assistant", "A"), said("user", "P"), said("assistant", "B!")]});
    assert_eq!(
        prepared(&template, &[record]).text,
        "<user>Q!<end><assistant>[A!<end>]<user>P!<end><assistant>[B!<end>$]"
    );
}

#[test]
fn kimis_template_gets_no_second_thought_and_may_name_a_call_by_its_id() {
    let thinks =
        PLAIN.replace("{{ m.content }}", "{{ '<think></think>' if m.role == 'assistant' }}{{ m.content }}");
    assert_refused(
        &thinks,
        &[answered(with(said("assistant", "A"), "reasoning_content", "R"))],
        "whose reasoning",
    );
    let by_id = PLAIN.replace("c.function.name", "c.id");
    assert_eq!(
        prepared(&by_id, &[answered(calling(""))]).text,
        "<user>Q<end><assistant>[functions.f:0{}<end>$]"
    );
    let mut unnamed = calling("");
    unnamed["tool_calls"][0]["id"] = "call_1".into();
    assert_refused(&by_id, &[answered(unnamed)], "whose tool call");
}

#[test]
fn packed_samples_are_set_apart_or_refused() {
    let row = json!({"input_ids": b"QAAQQA", "loss_mask": [0.0, 1.0, 1.0, 0.0, 0.0, 1.0], "token_type_ids": [0, 0, 0, 0, 0, 0]});
    for (key, bounds) in [("seq_lengths", json!([3, 3])), ("position_ids", json!([0, 1, 2, 0, 1, 2]))] {
        let found = prepared("", &[with(row.clone(), key, bounds)]);
        assert_eq!((&*found.text, found.data.conversations(0)), ("Q[AA]QQ[A]", Some(2 * COPIES as u64)));
    }
    for (key, value) in [
        ("seq_start_id", json!([0, 3])),
        ("seq_start_id", json!([0])),
        ("cu_seqlens", json!([0, 3, 6])),
        ("sizes", json!([3, 3])),
        ("segments", json!([1, 1, 1, 2, 2, 2])),
        ("keep", json!([0, 0, 1, 0, 0, 1])),
        ("labels", json!("[-100, 66, 65, -100, -100, 65]")),
    ] {
        assert_refused("", &[with(row.clone(), key, value)], key);
    }
    prepared("", &[with(with(row, "scores", json!([3, 1])), "length", 6)]);
}

#[test]
fn rows_that_no_token_ends_and_masks_that_never_teach_it_are_told() {
    let folder = tempfile::tempdir().unwrap();
    let of_text = of_file("a.txt", &"a ".repeat(99), "", |it| {
        (it.vocabulary, it.separator) = (Vocabulary::Size(257), None)
    });
    let (tokenizer, end) =
        (folder.path().join("tokenizer.json"), of_text.as_ref().unwrap().data.end_of_text());
    fs::write(&tokenizer, of_text.unwrap().data.tokenizer_json().unwrap()).unwrap();
    let of = |row: Value| {
        let change =
            |it: &mut Recipe| (it.vocabulary, it.separator) = (Vocabulary::File(tokenizer.clone()), None);
        let found = of_file("a.jsonl", &lines(&[row]), "", change).unwrap();
        (found.data.has_unmarked_ends(0), found.account.warnings.len())
    };
    assert_eq!(of(json!({"input_ids": [65, 66, 67]})), (true, 1));
    assert_eq!(of(json!({"input_ids": [65, 66, end]})), (false, 0));
    assert_eq!(of(json!({"input_ids": [65, end, 66]})), (false, 0));
    assert_eq!(of(json!({"input_ids": [65, 66, end], "loss_mask": [1, 1, 0]})), (false, 1));
}

#[test]
fn what_the_last_release_prepared_is_in_doubt() {
    let found = prepared(PLAIN, &[plain()]);
    let path = found.data.path().join("dataset.json");
    let mut manifest: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    manifest["sources"][0]["preparer"] = 1.into();
    fs::write(path, manifest.to_string()).unwrap();
    let earlier = Dataset::open(found.data.path()).unwrap();
    assert_eq!((earlier.digest(), found.data.doubt()), (found.data.digest(), None));
    assert!(earlier.doubt().unwrap().contains("a loss on the wrong tokens"));
}
