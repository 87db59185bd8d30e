//! All of a conversation's text is trained, with the loss that its record asks for, or the record is refused.

use std::fs;

use serde_json::{Value, json};
use trimtab_data::prepare::{Recipe, Vocabulary, prepare};

/// It passes over other roles and over a content that is no text, encodes any arguments, and keeps only the last reasoning.
const TEMPLATE: &str = "{% for m in messages if m.role in ['system', 'user', 'assistant', 'tool'] %}<{{ m.role }}>\
    {% set text = m.content if m.content is string else '' %}\
    {{ text.split('</think>')[-1] | trim if m.role == 'assistant' and not loop.last else text | trim }}\
    {{ '/nothink' if m.role == 'user' and enable_thinking is false }}\
    {% for c in m.tool_calls or [] %}{{ c.function.name }}{{ c.function.arguments | tojson }}{% endfor %}\
    <end>{% endfor %}{% if add_generation_prompt %}<assistant>{% endif %}";
/// As that of ERNIE 4.5 Thinking, it always ends with the generation prompt.
const ALWAYS_PROMPTS: &str = "<s>system<e>\n{% for m in messages %}<s>{{ m.role }}\n\
    {% if m.role == 'assistant' %}<think>{{ m.thoughts if loop.last and m.thoughts }}</think>{% endif %}\
    {{ '' + m.content }}<e>\n{% endfor %} {{- '<s>assistant\n<think>' }}";

/// The text of a record, with brackets around what has a loss.
fn trained(template: &str, record: &Value) -> Result<String, String> {
    const COPIES: usize = 10;
    let folder = tempfile::tempdir().unwrap();
    let [source, template_file, out] = ["a.jsonl", "a.jinja", "out"].map(|it| folder.path().join(it));
    fs::write(&source, format!("{record}\n").repeat(COPIES))
        .and(fs::write(&template_file, template))
        .unwrap();
    let recipe = Recipe {
        sources: vec![("a".into(), source)],
        vocabulary: Vocabulary::Size(256),
        field: None,
        split: None,
        separator: Some("$".into()),
        chat_template: Some(template_file),
    };
    prepare(&out, &recipe, &|_| ()).map_err(|error| error.to_string())?;
    let stored = fs::read(out.join("a.tokens")).unwrap();
    let tokens = Vec::from_iter(stored[..stored.len() / COPIES].chunks(2));
    let runs = tokens.chunk_by(|a, b| a[1] == b[1]).map(|run| {
        let text = String::from_utf8(run.iter().map(|it| it[0]).collect()).unwrap();
        if run[0][1] == 0 { format!("[{text}]") } else { text }
    });
    Ok(runs.collect())
}

fn said(role: &str, content: impl Into<Value>) -> Value {
    json!({"role": role, "content": content.into()})
}

fn with(mut object: Value, key: &str, value: impl Into<Value>) -> Value {
    object[key] = value.into();
    object
}

fn chat(question: Value, answer: Value) -> Value {
    json!({"messages": [question, answer]})
}

fn plain() -> Value {
    chat(said("user", "Q"), said("assistant", "A"))
}

fn call(arguments: impl Into<Value>) -> Value {
    json!({"role": "assistant", "content": null, "tool_calls": [{"function": {"name": "f", "arguments": arguments.into()}}]})
}

#[track_caller]
fn assert_refused(template: &str, record: &Value, words: &str) {
    let found = trained(template, record);
    assert!(found.as_ref().is_err_and(|it| it.contains(words)), "{record}: {found:?}");
}

#[test]
fn a_generation_prompt_that_is_always_printed_is_cut_off() {
    let last = with(said("assistant", "B"), "reasoning_content", "R");
    let record = json!({"messages": [said("user", "Q"), said("assistant", "A"), said("user", "P"), last]});
    assert_eq!(
        trained(ALWAYS_PROMPTS, &record).unwrap(),
        "<s>system<e>\n<s>user\nQ<e>\n<s>assistant\n<think>[</think>A<e>\n]<s>user\nP<e>\n<s>assistant\n<think>[R</think>B<e>\n$]"
    );
    let in_the_loop = TEMPLATE
        .replace("<end>", "<end>{{ '<assistant>' if loop.last }}")
        .replace("add_generation_prompt", "false");
    assert_refused(&in_the_loop, &plain(), "ends with the generation prompt");
    let closed = "{% for m in messages %}<{{ m.role }}>{% generation %}{{ m.content }}{% endgeneration %}{% endfor %}<all done>";
    assert_eq!(trained(closed, &plain()).unwrap(), "<user>[Q]<assistant>[A]<all done>$");
}

#[test]
fn other_spellings_of_a_message_give_the_same_text() {
    let parts = |a: &str, b: &str| json!([{"type": "text", "text": a}, {"type": "text", "content": b}]);
    let prints_anything = "{% for m in messages %}<{{ m.role }}>{{ m.content }}<end>{% endfor %}{{ '<assistant>' if add_generation_prompt }}";
    for template in [TEMPLATE, prints_anything] {
        for record in [
            chat(said("human", "Q1"), said("assistant", "42")),
            chat(said(" User", "Q1"), said("assistant", 42)),
            chat(said("user", parts("Q", "1")), said("assistant", parts("4", "2"))),
            chat(json!({"role": "user", "value": "Q1"}), json!({"role": "assistant", "refusal": "42"})),
        ] {
            assert_eq!(trained(template, &record).unwrap(), "<user>Q1<end><assistant>[42<end>$]", "{record}");
        }
    }
}

#[test]
fn arguments_are_encoded_once_in_the_form_that_the_template_has_for_them() {
    let legacy = json!({"role": "assistant", "function_call": {"name": "f", "arguments": "{\"a\": 1}"}});
    let needs_text = TEMPLATE.replace("c.function.arguments | tojson", "'' + c.function.arguments");
    let own_form = TEMPLATE.replace(
        "c.function.arguments | tojson",
        "c.function.arguments if c.function.arguments is string else c.function.arguments.items() | first | join('=')",
    );
    for answer in [call(json!({"a": 1})), call(r#"{"a": 1}"#), legacy] {
        let record = chat(said("user", "Q"), answer);
        for (template, form) in [(TEMPLATE, r#"{"a": 1}"#), (&needs_text, r#"{"a": 1}"#), (&own_form, "a=1")]
        {
            assert_eq!(
                trained(template, &record).unwrap(),
                format!("<user>Q<end><assistant>[f{form}<end>$]")
            );
        }
    }
}

#[test]
fn a_text_that_the_template_leaves_out_is_refused_with_its_line_and_role() {
    let (question, answer) = (said("user", "Q"), said("assistant", "A"));
    let three = |first: Value| json!({"messages": [first, question, answer]});
    let image = json!([{"type": "image_url", "image_url": {"url": "a.png"}}]);
    for (record, words) in [
        // The same words stand elsewhere in the text.
        (
            three(said("context", "user")),
            r#"line 1 has a message with the role "context" (number 1) whose content"#,
        ),
        (three(said("system", Value::Null)), r#"role "system" (number 1) that has no "content""#),
        (chat(json!({"role": "user", "body": "Q"}), answer.clone()), r#"has no "content""#),
        (chat(question.clone(), said("assistant", Value::Null)), r#"(number 2) that has no "content""#),
        (chat(said("user", image), answer.clone()), r#"of the type "image_url""#),
        (chat(question.clone(), call("{'a': 1")), "encoded twice"),
    ] {
        assert_refused(TEMPLATE, &record, words);
    }
    let thought = chat(question.clone(), said("assistant", "<think>R</think>A"));
    assert_refused(&TEMPLATE.replace(" and not loop.last", ""), &thought, "whose reasoning");
    let apart = chat(question.clone(), with(answer.clone(), "reasoning", "R"));
    assert_refused(&TEMPLATE.replace("</think>", "</other>"), &apart, "whose reasoning");
    assert_eq!(
        trained(TEMPLATE, &apart).unwrap(),
        "<user>Q<end><assistant>[<think>\nR\n</think>\n\nA<end>$]"
    );
    assert_refused(
        &TEMPLATE.replace("text | trim", "text[:9]"),
        &chat(said("user", "Q".repeat(20)), answer),
        "content",
    );
    assert_refused(
        &TEMPLATE.replace("m.tool_calls", "none"),
        &chat(question, call(json!({}))),
        "whose tool call",
    );
}

#[test]
fn a_template_may_trim_escape_and_drop_earlier_reasoning() {
    let turns =
        [("user", " \"Q\"\n<b> é "), ("assistant", "<think>R</think> A"), ("user", ""), ("assistant", "B")];
    let record = json!({"messages": turns.map(|(role, content)| said(role, content))});
    assert_eq!(
        trained(
            &TEMPLATE
                .replace("text | trim", "text | trim | tojson(ensure_ascii=true)")
                .replace(" and not loop.last", ""),
            &record
        )
        .unwrap(),
        r#"<user>"\"Q\"\n<b> \u00e9"<end><assistant>[A<end>]<user>""<end><assistant>[B<end>$]"#
    );
}

#[test]
fn an_answer_that_its_record_excludes_has_no_loss() {
    let blocks = "{% for m in messages %}<{{ m.role }}>{% if m.role == 'assistant' %}{% generation %}{{ m.content }}\
        SPLIT<end>{% endgeneration %}{% else %}{{ m.content }}<end>{% endif %}{% endfor %}{{ '<assistant>' if add_generation_prompt }}";
    let record = |key: &str, value: Value| json!({"messages": [said("user", "Q"), with(said("assistant", "A"), key, value), said("user", "P"), said("assistant", "B")]});
    for template in [
        TEMPLATE,
        &blocks.replace("SPLIT", ""),
        &blocks.replace("SPLIT", "{% endgeneration %}{% generation %}"),
    ] {
        for (key, no, yes) in [
            ("weight", json!(0), json!(1.0)),
            ("loss", json!(false), json!(true)),
            ("train", json!(false), Value::Null),
            ("masked", json!(true), json!(false)),
        ] {
            for (value, first) in [(no, "A<end>"), (yes, "[A<end>]")] {
                let wanted = format!("<user>Q<end><assistant>{first}<user>P<end><assistant>[B<end>$]");
                assert_eq!(trained(template, &record(key, value)).unwrap(), wanted, "{key}");
            }
        }
    }
    assert_refused(TEMPLATE, &record("weight", json!(0.5)), r#""weight" is not 0, 1"#);
    assert_refused(TEMPLATE, &record("train_detail", json!([{"train": false}])), "train_detail");
    assert_refused(
        TEMPLATE,
        &chat(with(said("user", "Q"), "train", true), said("assistant", "A")),
        "asks for a loss",
    );
}

#[test]
fn the_keys_beside_a_conversation_are_heeded_or_refused() {
    for (key, value, start) in [
        ("system", json!("S"), "<system>S<end><user>Q"),
        ("system", json!(""), "<user>Q"),
        ("chat_template_kwargs", json!({"enable_thinking": false}), "<user>Q/nothink"),
        ("chat_template_kwargs", json!(r#"{"enable_thinking": false}"#), "<user>Q/nothink"),
        ("enable_thinking", json!(false), "<user>Q/nothink"),
        ("history", json!([["P", "B"]]), "<user>P<end><assistant>[B<end>]<user>Q"),
        ("images", json!([]), "<user>Q"),
        ("label", json!(2), "<user>Q"),
    ] {
        assert_eq!(
            trained(TEMPLATE, &with(plain(), key, value)).unwrap(),
            format!("{start}<end><assistant>[A<end>$]")
        );
    }
    let functions = with(plain(), "functions", json!([{"name": "f"}]));
    assert!(
        trained(&format!("{{{{ tools[0].function.name }}}}{TEMPLATE}"), &functions)
            .unwrap()
            .starts_with("f<user>")
    );
    for (key, value) in [
        ("images", json!(["a.png"])),
        ("label", json!(false)),
        ("kto_tag", json!(false)),
        ("loss_scale", json!("last_round")),
        ("history", json!("P")),
        ("chat_template_kwargs", json!({"add_generation_prompt": true})),
    ] {
        assert_refused(TEMPLATE, &with(plain(), key, value), key);
    }
    let both = json!({"system": "S", "messages": [said("system", "T"), said("assistant", "A")]});
    assert_refused(TEMPLATE, &both, "another system message");
}

#[test]
fn alpaca_sharegpt_and_completions_are_conversations() {
    let wanted = "<system>S<end><user>Q\nI<end><assistant>[A<end>$]";
    let from = |name: &str, value: &str| json!({"from": name, "value": value});
    for record in [
        json!({"system": "S", "instruction": "Q", "input": "I", "output": "A"}),
        json!({"system": "S", "instruction": "Q\nI", "input": "", "output": "A"}),
        json!({"system": "S", "query": "Q\nI", "response": "A"}),
        json!({"system": "S", "prompt": "Q\nI", "completion": "A"}),
        json!({"prompt": [said("system", "S"), said("user", "Q\nI")], "completion": [said("assistant", "A")]}),
        json!({"conversations": [from("system", "S"), from("human", "Q\nI"), from("gpt", "A")]}),
    ] {
        assert_eq!(trained(TEMPLATE, &record).unwrap(), wanted, "{record}");
    }
    let prompt = [said("user", "Q"), said("assistant", "A"), said("user", "P")];
    assert_eq!(
        trained(TEMPLATE, &json!({"prompt": prompt, "completion": [said("assistant", "B")]})).unwrap(),
        "<user>Q<end><assistant>A<end><user>P<end><assistant>[B<end>$]"
    );
    let turns = [
        from("human", "Q"),
        from("function_call", r#"{"name": "f", "arguments": {"a": 1}}"#),
        from("observation", "O"),
        from("gpt", "A"),
    ];
    let record = json!({"conversations": turns, "tools": r#"[{"name": "f"}]"#});
    assert_eq!(
        trained(&format!("{{{{ tools[0].function.name }}}}{TEMPLATE}"), &record).unwrap(),
        r#"f<user>Q<end><assistant>[f{"a": 1}<end>]<tool>O<end><assistant>[A<end>$]"#
    );
    assert_refused(TEMPLATE, &json!({"prompt": null, "completion": "A"}), r#"but no "prompt""#);
    assert_refused(TEMPLATE, &json!({"prompt": "Q", "completion": null}), "has no answer");
    for record in [json!({"conversations": "[{'from': 'human'}]"}), json!({"input_ids": "[1, 2]"})] {
        assert_refused(TEMPLATE, &record, "has a list as text");
    }
}

#[test]
fn no_text_beside_a_question_is_left_out_in_silence() {
    for (record, key) in [
        (json!({"instruction": "Q", "context": "C", "output": "A"}), "context"),
        (json!({"query": "Q", "input": "I", "response": "A"}), "input"),
        (json!({"instruction": "I", "prompt": "Q", "completion": "A"}), "instruction"),
    ] {
        assert_refused(TEMPLATE, &record, &format!("has text under {key:?}"));
    }
    let built =
        json!({"instruction": "Q ", "input": "I", "context": "", "prompt": "Q: I", "completion": "A"});
    assert_eq!(trained(TEMPLATE, &built).unwrap(), "<user>Q: I<end><assistant>[A<end>$]");

    let open = json!({"messages": [said("user", "Q"), said("assistant", "A"), said("user", "P")]});
    for key in ["response", "completion", "output"] {
        assert_refused(TEMPLATE, &with(open.clone(), key, "B"), "has its last answer under");
        assert_eq!(trained(TEMPLATE, &with(plain(), key, "A")), trained(TEMPLATE, &plain()));
    }
}

#[test]
fn rarer_keys_and_roles_give_the_text_of_the_usual_ones() {
    let usual = json!({"messages": [said("system", "S"), said("user", "Q"), said("assistant", "A")]});
    let turns = [("system", "S"), ("human", "Q"), ("bing", "A")];
    for record in [
        json!({"system_prompt": "S", "instruction": "Q", "output": "A"}),
        with(plain(), "system_prompt", "S"),
        with(usual.clone(), "system_prompt", "the name of a prompt"),
        json!({"conversations": turns.map(|(from, value)| json!({"from": from, "value": value}))}),
        with(chat(said("user", "Q"), with(said("assistant", ""), "refusal", "A")), "system", "S"),
    ] {
        assert_eq!(trained(TEMPLATE, &record).unwrap(), trained(TEMPLATE, &usual).unwrap(), "{record}");
    }
    let cites = format!("{{% for it in documents or [] %}}{{{{ it.text }}}}{{% endfor %}}{TEMPLATE}");
    assert!(
        trained(&cites, &with(plain(), "documents", json!([{"text": "D"}]))).unwrap().starts_with("D<user>")
    );
}

#[test]
fn an_example_that_a_number_marks_as_bad_is_refused() {
    for (record, key, bad, good) in [
        (json!({"prompt": "Q", "completion": "A"}), "label", json!(0), json!(1)),
        (plain(), "kto_tag", json!("0"), json!("1")),
        (plain(), "weight", json!(0.0), json!(1.0)),
        (plain(), "label", json!([0]), json!([1])),
    ] {
        assert_refused(TEMPLATE, &with(record.clone(), key, bad), key);
        assert_eq!(trained(TEMPLATE, &with(record, key, good)), trained(TEMPLATE, &plain()));
    }
}

#[test]
fn token_ids_keep_their_loss_mask_and_lose_their_padding() {
    let row = json!({"input_ids": b"QQAAA__", "attention_mask": [1, 1, 1, 1, 1, 0, 0]});
    for (key, mask) in [
        ("labels", json!([-100, -100, 65, 65, 65, -100, -100])),
        ("completion_mask", json!([0, 0, 1, 1, 1, 0, 0])),
        ("label", json!([-100, -100, 65, 65, 65, -100, -100])),
        ("assistant_mask", json!([0, 0, 1, 1, 1, 0, 0])),
        ("label_mask", json!([0, 0, 1, 1, 1, 0, 0])),
        ("answer_start_idx", json!(2)),
    ] {
        assert_eq!(trained("", &with(row.clone(), key, mask)).unwrap(), "QQ[AAA]");
    }
    assert_refused("", &with(row.clone(), "labels", json!(b"QAAA___")), r#"has 65 in "labels""#);
    assert_refused("", &with(row.clone(), "answer_start_idx", 8), "no index of its tokens");
    assert_refused("", &with(row, "loss_mask", json!([1])), "one integer for each token");
    assert_refused("", &json!({"input_ids": [256]}), "line 1 holds the token 256");
}

#[test]
fn a_mask_under_an_unknown_key_is_refused_unless_a_known_one_says_the_same() {
    let row = json!({"input_ids": b"QQAA", "special_tokens_mask": [1, 0, 0, 0]});
    for (key, mask) in [
        ("shift_labels", json!([-100, 65, 65, -100])),
        ("target_ids", json!([-100, -100, 65, 65])),
        ("response_mask", json!([false, false, true, true])),
        ("action_mask", json!([0, 1, 1])),
        ("loss_weights", json!([0.0, 0.0, 1.0, 1.0])),
        ("prompt_length", json!(2)),
    ] {
        let row = with(row.clone(), key, mask);
        assert_refused("", &row, key);
        assert_eq!(trained("", &with(row, "loss_mask", json!([0, 0, 1, 1]))).unwrap(), "QQ[AA]");
    }
}

#[test]
fn a_list_of_messages_as_text_is_no_question_or_answer() {
    let [question, answer] = [said("user", "Q"), said("assistant", "A")].map(|it| json!([it]).to_string());
    for (prompt, completion) in
        [(&*question, "A"), ("Q", &answer), ("[{'content': 'Q', 'role': 'user'}]", "A")]
    {
        assert_refused(TEMPLATE, &json!({"prompt": prompt, "completion": completion}), "decode it");
    }
    assert!(trained(TEMPLATE, &json!({"prompt": "Write a dialogue.", "completion": question})).is_ok());
}

#[test]
fn an_answer_that_a_rarer_key_excludes_or_holds_is_heeded_or_refused() {
    let turns =
        |bad: Value| json!({"messages": [said("user", "P"), bad, said("user", "Q"), said("assistant", "A")]});
    let marked = |key, value: Value| turns(with(said("assistant", "B"), key, value));
    for (key, value) in [("loss_weight", json!(0.0)), ("do_train", json!(false))] {
        assert_eq!(trained(TEMPLATE, &marked(key, value)), trained(TEMPLATE, &marked("weight", json!(0))));
    }
    assert_refused(TEMPLATE, &marked("label", json!(false)), "label");
    let record = turns(said("assistant", "B"));
    for (key, bad, good) in [
        ("loss_mask", json!([0, 0, 0, 1]), json!([0, 1, 0, 1])),
        ("weights", json!([0.0, 1.0]), json!([1.0, 1.0])),
        ("mask", json!("Assistant"), json!("User")),
    ] {
        assert_refused(TEMPLATE, &with(record.clone(), key, bad), key);
        assert_eq!(trained(TEMPLATE, &with(record.clone(), key, good)), trained(TEMPLATE, &record));
    }
    let open = json!({"messages": [said("user", "P"), said("assistant", "B"), said("user", "Q")]});
    for key in ["answer", "ideal", "ground_truth"] {
        assert_refused(TEMPLATE, &with(open.clone(), key, "A"), "last answer");
    }
}

#[test]
fn a_conversation_beside_its_tokens_is_refused() {
    for record in [plain(), json!({"instruction": "Q", "output": "A"})] {
        let record = with(record, "input_ids", json!(b"QA"));
        assert_refused(TEMPLATE, &record, "--field input_ids");
        assert_refused(TEMPLATE, &with(record, "labels", json!([-100, 65])), "--field input_ids");
    }
}
