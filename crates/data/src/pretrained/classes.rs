//! How transformers splits text with a folder. Most of its classes take only the vocabulary and the merges from
//! `tokenizer.json`, and bring their own normalizer, pre-tokenizer and options of the model.
//!
//! Invariants:
//! - A file that splits text as its class does keeps its bytes.
//! - `classes.json` has every class of transformers that does not take the file as it is, and
//!   `python/tests/tokenizer_classes.py` writes it. A class that cannot be followed is `null` there, and is refused.
//!
//! In that table, an object with an `if` stands for one of its other values, by whether the key that it names is
//! `absent` from `tokenizer_config.json`, `true`, `false` or `null`. Words such as `$unk_token` come from the folder.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::LazyLock;

use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::added_tokens::{entries, vocabulary};

static TABLE: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("classes.json")).expect("it is JSON"));

/// The class that takes the file as it is.
const GENERIC: &str = "TokenizersBackend";
/// The key by which transformers hands a class the file's own map of characters.
const CHARSMAP: &str = "_spm_precompiled_charsmap";
/// The parts of a tokenizer that turn a text into words.
const CUTTING_PARTS: [&str; 2] = ["normalizer", "pre_tokenizer"];
/// The characters with which byte-level tokenizers spell the 256 bytes.
const BYTE_SPELLINGS: [RangeInclusive<char>; 3] = ['!'..='~', '¡'..='¬', '®'..='Ń'];
const MISTRALS_TYPES: [&str; 5] = ["mistral", "mistral3", "voxtral", "ministral", "pixtral"];
const MISTRALS_WORDS: &str = r"[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]*[\p{Ll}\p{Lm}\p{Lo}\p{M}]+|[^\r\n\p{L}\p{N}]?[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]+[\p{Ll}\p{Lm}\p{Lo}\p{M}]*|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n/]*|\s*[\r\n]+|\s+(?!\S)|\s+";

type Vocabulary<'a> = BTreeMap<&'a str, u64>;

/// A class of tokenizer, with the `tokenizer_config.json` that it is given.
pub(super) struct Class<'a> {
    name: &'a str,
    entry: &'static Value,
    config: &'a Value,
}

impl<'a> Class<'a> {
    /// The one that `AutoTokenizer` takes without `trust_remote_code`, unless that takes the `file` as it is. `model` is the
    /// folder's `config.json`.
    pub fn of_folder(config: &'a Value, model: &'a Value, file: &[u8]) -> Option<Self> {
        let is_among =
            |list: &str, key: &str| TABLE[list].as_array().is_some_and(|it| it.contains(&model[key]));
        let of_type = model["model_type"].as_str().and_then(|kind| TABLE["types"][kind].as_str());
        let is_overruled =
            ["model_type", "model_name"].iter().any(|key| is_among("types_with_a_wrong_class", key));
        let is_byte_level = || String::from_utf8_lossy(file).contains("\"ByteLevel\"");
        let named = config["tokenizer_class"].as_str().or(model["tokenizer_class"].as_str());
        let name = match (named.map(|name| name.trim_end_matches("Fast")), of_type) {
            (None, _) => of_type.filter(|_| !is_among("types_without_a_config", "model_type"))?,
            (Some(named), _) if has_own_code(config) => named,
            (Some("LlamaTokenizer"), _) if !is_overruled && is_byte_level() => GENERIC,
            (Some(_), Some(of_type)) if is_overruled || of_type == GENERIC => of_type,
            (Some(named), _) => named,
        };
        Some(Self { name, entry: TABLE["classes"].get(name)?, config })
    }

    /// Whether `AutoTokenizer` takes the file as it is all the same, for the name that it is given.
    pub fn is_overruled_for(&self, repository: &str) -> bool {
        let patterns = TABLE["names_with_a_wrong_class"].as_array().into_iter().flatten();
        let mut patterns = patterns.filter_map(|it| glob::Pattern::new(it.as_str()?).ok());
        !has_own_code(self.config) && patterns.any(|it| it.matches(&repository.to_lowercase()))
    }

    /// Whether it pads on the left unless the folder says otherwise.
    pub fn pads_left(&self) -> bool {
        self.entry["pads_left"] == true
    }

    /// The special tokens that it has unless the folder names others.
    pub fn default_tokens(&self) -> impl Iterator<Item = (&'a String, &'a Value)> {
        entries(&self.entry["tokens"])
    }

    /// `file` with this class's rules, or why it cannot have them. `unknown` is the folder's `unk_token`.
    pub fn apply_to(&self, file: Vec<u8>, unknown: Option<&str>) -> Result<Vec<u8>, String> {
        // Whoever loads a damaged file says what is wrong with it.
        let Ok(found @ Value::Object(_)) = serde_json::from_slice(&file) else { return Ok(file) };
        if !found["model"].is_object() {
            return Ok(file);
        }
        let vocab = vocabulary(&found);
        let wanted = self.rules_for(&found, &vocab, unknown);

        // This class numbers the tokens anew if its languages are not among them.
        let is_renumbered = self.name == "MBart50Tokenizer" && !vocab.contains_key("en_XX");
        if kind(&wanted) != kind(&found) || is_renumbered {
            // Only the folder's own code can be meant for such a file.
            return if has_own_code(self.config) { Ok(file) } else { Err(self.refusal()) };
        }
        let options = other_options(&wanted, &found, &vocab);
        let file = match cuts_alike(&wanted, &found) {
            true => file,
            false => replaced(&file, CUTTING_PARTS.map(|part| (part, raw(&wanted[part])))),
        };
        if options.is_empty() {
            return Ok(file);
        }
        let options = options.into_iter().map(|(key, it)| (key.as_str(), raw(it)));
        let model = replaced(parts(&file)["model"].get().as_bytes(), options);
        Ok(replaced(&file, [("model", serde_json::from_slice(&model).expect("it is JSON"))]))
    }

    /// Its normalizer, its pre-tokenizer and the options of its model, for the tokenizer `found`.
    fn rules_for(&self, found: &Value, vocab: &Vocabulary, unknown: Option<&str>) -> Value {
        let charsmap = steps(&found["normalizer"]).iter().find_map(|it| it.get("precompiled_charsmap"));
        let unknown = unknown.and_then(|text| vocab.get_key_value(text));
        let mut words = self.config.as_object().cloned().unwrap_or_default();
        words.extend(charsmap.map(|_| (CHARSMAP.into(), true.into())));
        words.extend(charsmap.map(|it| ("$charsmap".into(), it.clone())));
        // Without such a token, transformers fails on whatever text needs it.
        let own = |key: &str| found["model"][key].clone();
        words.insert("$unk_token".into(), unknown.map_or(own("unk_token"), |(text, _)| json!(text)));
        words.insert("$unk_id".into(), unknown.map_or(own("unk_id"), |(_, id)| json!(id)));
        resolve(self.entry, &words.into())
    }

    fn refusal(&self) -> String {
        format!(
            "is in a folder for which transformers takes {}, and that class does not tokenize with such a file; to use the \
             file as it is, copy the tokenizer's files to a folder without a config.json, and set tokenizer_class to \
             {GENERIC} in its tokenizer_config.json",
            self.name
        )
    }
}

/// Whether the tokenizer `ours` has the rules of a folder with the same vocabulary, whose `tokenizer.json`,
/// `tokenizer_config.json` and `config.json` are `theirs`, `config` and `model`.
///
/// The rules of the file itself count, and so do those of its class, with or without `config.json`. A model may have been
/// trained with any of them, since versions of transformers differ in which they take.
pub fn has_rules_of(ours: &Value, theirs: &Value, config: &Value, model: &Value) -> bool {
    let vocab = vocabulary(theirs);
    let has_options_of = |wanted: &Value| other_options(wanted, ours, &vocab).is_empty();
    let mended = mended_pre_tokenizer(theirs, model).filter(|_| config["fix_mistral_regex"] == true);
    let mended = mended.map(|it| json!({ "normalizer": theirs["normalizer"], "pre_tokenizer": it }));
    let is_of_file = [theirs].into_iter().chain(&mended).any(|it| cuts_alike(it, ours))
        && has_options_of(theirs)
        && other_options(ours, theirs, &vocab).is_empty();
    let unknown_piece = || ours["model"]["vocab"][ours["model"]["unk_id"].as_u64()? as usize][0].as_str();
    let unknown = ours["model"]["unk_token"].as_str().or_else(unknown_piece);
    let rules = json!([theirs["normalizer"], theirs["pre_tokenizer"], theirs["decoder"]]).to_string();
    let classes = [model, &Value::Null].map(|model| Class::of_folder(config, model, rules.as_bytes()));
    let mut of_classes = classes.iter().flatten().map(|class| class.rules_for(theirs, &vocab, unknown));
    is_of_file
        || of_classes.any(|wanted| {
            kind(&wanted) == kind(theirs) && cuts_alike(&wanted, ours) && has_options_of(&wanted)
        })
}

/// Whether two tokenizers give their models the same words.
fn cuts_alike(one: &Value, other: &Value) -> bool {
    CUTTING_PARTS.iter().all(|part| essence(&one[part]) == essence(&other[part]))
}

/// The options of the model in `wanted` that `found` lacks, and that can change a token.
fn other_options<'v>(wanted: &'v Value, found: &Value, vocab: &Vocabulary) -> Vec<(&'v String, &'v Value)> {
    let has_every_byte = is_byte_level(wanted)
        && wanted["model"]["end_of_word_suffix"].as_str().is_none_or(str::is_empty)
        && BYTE_SPELLINGS.into_iter().flatten().all(|it| vocab.contains_key(&*it.to_string()));
    let spells_every_byte = wanted["model"]["byte_fallback"] == true
        && (0..=u8::MAX).all(|byte| vocab.contains_key(&*format!("<0x{byte:02X}>")));
    let matters = |key: &str| match key {
        "type" | "vocab" | "merges" => false,
        "byte_fallback" => !has_every_byte,
        "unk_token" | "unk_id" | "fuse_unk" => !has_every_byte && !spells_every_byte,
        _ => true,
    };
    let is_off = |it: &Value| it.is_null() || *it == false || *it == "";
    let differs = |&(key, it): &(&String, &Value)| {
        let own = &found["model"][key];
        matters(key) && own != it && !(is_off(own) && is_off(it))
    };
    entries(&wanted["model"]).filter(differs).collect()
}

/// What `fix_mistral_regex` makes of `file`. `None` where transformers ignores that key.
pub(super) fn with_mistrals_mended_pattern(file: &[u8], model: &Value) -> Option<Vec<u8>> {
    let found: Value = serde_json::from_slice(file).ok()?;
    Some(replaced(file, [("pre_tokenizer", raw(&mended_pre_tokenizer(&found, model)?))]))
}

fn mended_pre_tokenizer(found: &Value, model: &Value) -> Option<Value> {
    let (vocab, added) = (vocabulary(found), found["added_tokens"].as_array().into_iter().flatten());
    let last = vocab.into_values().chain(added.filter_map(|token| token["id"].as_u64())).max()?;
    let version =
        model["transformers_version"].as_str().and_then(|it| it.split('.').next()?.parse::<u32>().ok());
    let is_mistrals = model["model_type"].as_str().is_none_or(|it| MISTRALS_TYPES.contains(&it));
    if last < 100_000 || version.is_some_and(|it| it >= 5) || !is_mistrals {
        return None;
    }
    let words = json!({ "type": "Split", "pattern": { "Regex": MISTRALS_WORDS }, "behavior": "Isolated", "invert": false });
    let own = &found["pre_tokenizer"];
    let rest = match own["type"].as_str()? {
        "Sequence" => steps(own).get(1..)?.to_vec(),
        "Metaspace" => {
            vec![
                json!({ "type": "ByteLevel", "add_prefix_space": false, "trim_offsets": true, "use_regex": false }),
            ]
        }
        _ => vec![own.clone()],
    };
    let wanted = json!({ "type": "Sequence", "pretokenizers": ([vec![words], rest].concat()) });
    (wanted != *own).then_some(wanted)
}

fn has_own_code(config: &Value) -> bool {
    config["auto_map"].is_array() || !config["auto_map"]["AutoTokenizer"].is_null()
}

/// A part of the table, for a folder with these keys and words.
fn resolve(part: &Value, words: &Value) -> Value {
    match part {
        Value::Object(keys) => match part["if"].as_str() {
            Some(key) => {
                let choice = match words.get(key) {
                    None => "absent",
                    Some(Value::Null) => "null",
                    Some(it) if *it == false || *it == 0 => "false",
                    Some(_) => "true",
                };
                resolve(part.get(choice).unwrap_or(&part["absent"]), words)
            }
            None => keys.iter().map(|(key, it)| (key.clone(), resolve(it, words))).collect(),
        },
        Value::Array(items) => items.iter().map(|it| resolve(it, words)).collect(),
        Value::String(word) if word.starts_with('$') => words[word].clone(),
        _ => part.clone(),
    }
}

/// With the rules of another kind of tokenizer, a vocabulary gives nonsense. Older files do not name their model.
fn kind(tokenizer: &Value) -> Option<(&str, bool)> {
    let model = tokenizer.get("model")?;
    let name = model["type"].as_str().unwrap_or(match model {
        _ if model["merges"].is_array() => "BPE",
        _ if model["vocab"].is_array() => "Unigram",
        _ => "WordPiece",
    });
    Some((name, is_byte_level(tokenizer)))
}

fn is_byte_level(tokenizer: &Value) -> bool {
    ["normalizer", "pre_tokenizer", "decoder"]
        .iter()
        .any(|part| tokenizer[part].to_string().contains("\"ByteLevel\""))
}

/// Of a normalizer or a pre-tokenizer.
fn steps(part: &Value) -> &[Value] {
    let list = ["normalizers", "pretokenizers"].into_iter().find_map(|key| part[key].as_array());
    list.map_or(std::slice::from_ref(part), Vec::as_slice)
}

/// Equal for two spellings of the same rules.
fn essence(part: &Value) -> Value {
    match part["type"].as_str() {
        Some("ByteLevel") => json!([part["add_prefix_space"] == true, part["use_regex"] != false]),
        Some("Metaspace") => {
            let older = if part["add_prefix_space"] == false { "never" } else { "always" };
            json!([
                part["replacement"],
                part["prepend_scheme"].as_str().unwrap_or(older),
                part["split"] != false
            ])
        }
        // Gemma's class splits at spaces, of which its normalizer leaves none.
        Some("Split") if part["pattern"]["String"] == " " => Value::Null,
        Some("Sequence") if steps(part) != std::slice::from_ref(part) => match steps(part) {
            [] => Value::Null,
            [only] => essence(only),
            several => several.iter().map(essence).collect(),
        },
        _ => part.clone(),
    }
}

fn parts(object: &[u8]) -> BTreeMap<String, &RawValue> {
    serde_json::from_slice(object).expect("it is an object")
}

fn raw(value: &Value) -> Box<RawValue> {
    to_raw_value(value).expect("it is JSON")
}

/// The other values keep their text, and so their order and their digits.
fn replaced<'k>(object: &[u8], values: impl IntoIterator<Item = (&'k str, Box<RawValue>)>) -> Vec<u8> {
    let (values, mut all) = (Vec::from_iter(values), parts(object));
    all.extend(values.iter().map(|(key, it)| ((*key).to_owned(), &**it)));
    serde_json::to_vec(&all).expect("it is JSON")
}
