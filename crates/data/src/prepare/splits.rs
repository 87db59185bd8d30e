//! Which of a source's files belong to the split that is asked for, by the names that `datasets` goes by.
//!
//! - A file of no split counts as one for training, so only a name such as `test` keeps a file out.
//! - Source code has such names too. So plain text has splits only if each of its files names one.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;

use crate::DataError;

pub(super) const TRAIN: &str = "train";
/// Asks for every file.
pub(super) const ALL: &str = "all";
const WORDS: [(&str, &[&str]); 3] = [
    (TRAIN, &["train", "training"]),
    ("validation", &["validation", "valid", "dev", "val", "heldout", "holdout"]),
    ("test", &["test", "testing", "devtest", "eval", "evaluation"]),
];
/// As the hub names them.
static SHARD: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("^([A-Za-z0-9_]+)-[0-9]{5}-of-[0-9]{5}").expect("the pattern is constant"));

/// What `--split` says about the files under `place`.
#[derive(Clone, Copy)]
pub(super) struct Splits<'a> {
    pub place: &'a Path,
    pub asked: Option<&'a str>,
    pub on_skip: &'a dyn Fn(&Path, &str),
}

impl Splits<'_> {
    /// Those `items` that belong to the split. With `is_plain`, they are plain text.
    pub fn choose<T>(
        &self,
        items: Vec<T>,
        path_of: impl Fn(&T) -> &Path,
        is_plain: bool,
    ) -> Result<Vec<T>, DataError> {
        let within = |item| {
            path_of(item).iter().skip(self.place.iter().count()).map(|it| it.to_string_lossy().into_owned())
        };
        let paths = Vec::from_iter(items.iter().map(|item| Vec::from_iter(within(item))));
        let is_named_alone = paths.iter().all(Vec::is_empty)
            || matches!(&items[..], [one] if !path_of(one).starts_with(self.place));
        if self.asked == Some(ALL) || is_named_alone {
            return Ok(items);
        }
        let has_shards = paths
            .iter()
            .filter_map(|it| shard_name(it))
            .any(|it| by_word(it).is_some() || Some(it) == self.asked);
        let shards = BTreeSet::from_iter(paths.iter().filter_map(|it| shard_name(it)).filter(|_| has_shards));
        let mut splits = Vec::from_iter(paths.iter().map(|it| split_of(it, &shards)));
        let counts = |item: &T| !super::source::has_side_name(path_of(item));
        if is_plain
            && self.asked.is_none()
            && items.iter().zip(&splits).any(|(item, split)| split.is_none() && counts(item))
        {
            splits.fill(None);
        }
        let counted = items.iter().zip(&splits).filter(|(item, split)| split.is_some() || counts(item));
        let names = BTreeSet::from_iter(counted.map(|(_, split)| split.unwrap_or(TRAIN)));
        let wanted = match (self.asked.map(|it| distinct_name(it, &shards)), names.first()) {
            (Some(asked), _) => asked,
            (None, Some(only)) if names.len() == 1 => only,
            (None, _) => TRAIN,
        };
        if !names.is_empty() && !names.contains(wanted) {
            let problem = format!(
                "has no split {wanted:?}; use --split to choose among {:?}, or {ALL:?}",
                Vec::from_iter(names)
            );
            return Err(DataError::bad_input(self.place, problem));
        }
        let mut chosen = Vec::new();
        for (item, split) in items.into_iter().zip(&splits) {
            match split.unwrap_or(TRAIN) {
                split if split == wanted => chosen.push(item),
                _ => (self.on_skip)(
                    path_of(&item),
                    &format!("it is not in the split {wanted:?}; --split chooses another, or {ALL:?}"),
                ),
            }
        }
        Ok(chosen)
    }
}

/// A shard's name decides, and otherwise the outermost folder or the file that has one of the [`WORDS`].
fn split_of<'a>(path: &'a [String], shards: &BTreeSet<&str>) -> Option<&'a str> {
    let of_shard = shard_name(path).filter(|it| shards.contains(it)).map(|it| distinct_name(it, shards));
    of_shard.or_else(|| path.iter().find_map(|it| by_word(it)))
}

/// Shards named `dev` beside others named `validation` are a split of their own.
fn distinct_name<'a>(name: &'a str, shards: &BTreeSet<&str>) -> &'a str {
    let has_a_namesake = shards.iter().any(|it| *it != name && usual_name(it) == usual_name(name));
    if has_a_namesake && shards.contains(name) { name } else { usual_name(name) }
}

fn shard_name(path: &[String]) -> Option<&str> {
    Some(SHARD.captures(path.last()?)?.get(1)?.as_str())
}

pub(super) fn by_word(name: &str) -> Option<&'static str> {
    let name = name.to_lowercase().replace("held_out", "heldout").replace("held-out", "heldout");
    let words = name.split(|it: char| it.is_ascii_digit() || "-._ =".contains(it));
    let words = words.map(|word| word.strip_suffix("set").or(word.strip_suffix("data")).unwrap_or(word));
    WORDS.into_iter().find(|(_, spellings)| words.clone().any(|it| spellings.contains(&it))).map(|it| it.0)
}

pub(super) fn usual_name(name: &str) -> &str {
    WORDS.into_iter().find(|(_, spellings)| spellings.contains(&name)).map_or(name, |it| it.0)
}
