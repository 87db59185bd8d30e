//! The subsets and splits of a folder from the hub, as the `configs` of its `README.md` name them for `datasets`.
//!
//! Invariant: only files of the default subset are read, since subsets often repeat each other's rows.

use std::io::Read;
use std::path::Path;

use glob::{MatchOptions, Pattern};
use yaml_rust2::{Yaml, YamlLoader};

use super::files::InputFile;
use super::splits::{ALL, Splits, TRAIN, usual_name};
use crate::DataError;

const CARD_FILE: &str = "README.md";
const CARD_BYTES_MAX: u64 = 1 << 24;

/// The `files` that the card of their folder chooses, if it has one, and whether it has chosen the split too.
pub(super) fn choose(files: Vec<InputFile>, splits: Splits) -> Result<(Vec<InputFile>, bool), DataError> {
    let path = splits.place.join(CARD_FILE);
    let Some(card) = files.iter().find(|it| it.path == path) else { return Ok((files, false)) };
    let mut text = Vec::new();
    let read = card.open(&|_| ()).and_then(|it| it.take(CARD_BYTES_MAX).read_to_end(&mut text));
    read.map_err(|error| card.unreadable(error))?;
    let refuse = |problem: String| DataError::bad_input(&path, problem);
    let subsets = subsets(&String::from_utf8_lossy(&text)).map_err(refuse)?;
    let Some(subset) = default_subset(&subsets, splits.asked).map_err(refuse)? else {
        return Ok((files, false));
    };

    let folder = splits.place.join(subset["data_dir"].as_str().unwrap_or_default());
    let named = patterns(&subset["data_files"], splits.asked).map_err(refuse)?;
    let matches = |pattern: &Pattern, file: &Path| {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        file.strip_prefix(&folder).is_ok_and(|it| pattern.matches_path_with(it, options))
    };
    if let Some(pattern) = named.iter().find(|it| !files.iter().any(|file| matches(it, &file.path))) {
        let problem = format!(
            "names {:?}, which no file matches; download that, or move this card away",
            pattern.as_str()
        );
        return Err(refuse(problem));
    }
    let (chosen, others): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| match named.is_empty() {
        true => file.path.starts_with(&folder),
        false => named.iter().any(|it| matches(it, &file.path)),
    });
    let reason = format!("its {CARD_FILE} does not have it in the default subset, or in that split");
    others.iter().filter(|it| it.path != path).for_each(|file| (splits.on_skip)(&file.path, &reason));
    Ok((chosen, !named.is_empty()))
}

fn subsets(card: &str) -> Result<Vec<Yaml>, String> {
    let mut lines = card.trim_start().lines();
    let has_header = lines.next().is_some_and(|it| it.trim_end() == "---");
    let header = Vec::from_iter(lines.take_while(|it| has_header && it.trim_end() != "---")).join("\n");
    if !header.contains("configs") {
        return Ok(Vec::new());
    }
    let documents = YamlLoader::load_from_str(&header)
        .map_err(|error| format!("has a header that is not YAML ({error}); repair it"))?;
    let listed = documents.first().and_then(|it| it["configs"].as_vec());
    // Older cards have only the subsets' names there.
    Ok(listed.into_iter().flatten().filter(|it| it.is_hash()).cloned().collect())
}

fn default_subset<'a>(subsets: &'a [Yaml], asked: Option<&str>) -> Result<Option<&'a Yaml>, String> {
    let is_default = |it: &&Yaml| {
        subsets.len() == 1
            || it["config_name"].as_str() == Some("default")
            || it["default"].as_bool() == Some(true)
    };
    match Vec::from_iter(subsets.iter().filter(is_default))[..] {
        [only] => Ok(Some(only)),
        _ if subsets.is_empty() || asked == Some(ALL) => Ok(None),
        _ => Err(format!(
            "has the subsets {:?}, and not one default; give --source the folder of one, or mark one with `default: true`",
            Vec::from_iter(subsets.iter().filter_map(|it| it["config_name"].as_str()).take(20))
        )),
    }
}

/// Those of the split that is `asked` for. There are none if the card leaves the splits to the files' names.
fn patterns(data_files: &Yaml, asked: Option<&str>) -> Result<Vec<Pattern>, String> {
    let items = |it: &Yaml| {
        it.as_vec()
            .cloned()
            .unwrap_or_else(|| Vec::from_iter((!it.is_badvalue() && !it.is_null()).then(|| it.clone())))
    };
    let split_of = |entry: Yaml| match entry["split"].as_str() {
        Some(split) => (split.to_owned(), items(&entry["path"])),
        None => (TRAIN.to_owned(), vec![entry]),
    };
    let splits = Vec::from_iter(items(data_files).into_iter().map(split_of));
    let names = Vec::from_iter(splits.iter().map(|it| it.0.as_str()));
    let only = names.first().filter(|first| names.iter().all(|it| it == *first));
    let wanted = asked.or(only.copied()).unwrap_or(TRAIN);
    let is_wanted = |name: &str| match names.contains(&wanted) {
        true => name == wanted,
        false => wanted == ALL || usual_name(name) == usual_name(wanted),
    };
    if !names.is_empty() && !names.iter().any(|it| is_wanted(it)) {
        return Err(format!("has no split {wanted:?}; use --split to choose among {names:?}, or {ALL:?}"));
    }
    let pattern = |path: &Yaml| {
        let pattern = path.as_str().and_then(|it| Pattern::new(it.trim_start_matches("./")).ok());
        pattern.ok_or_else(|| {
            "has `data_files` that are no patterns of paths; repair them, or move this card away".to_owned()
        })
    };
    splits.iter().filter(|it| is_wanted(&it.0)).flat_map(|it| &it.1).map(pattern).collect()
}
