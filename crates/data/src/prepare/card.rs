//! The subsets and splits of a folder from the hub, as the `configs` of its `README.md` name them for `datasets`.
//!
//! - Only files of one subset are read, since subsets often repeat each other's rows.
//! - A card also holds for a folder below its own, as far as it names files there.
//! - Every error completes a sentence that starts with the card's path.

use std::io::Read;
use std::path::{Path, PathBuf};

use glob::{MatchOptions, Pattern};
use yaml_rust2::{Yaml, YamlLoader};

use super::files::InputFile;
use super::splits::{ALL, Splits, TRAIN, usual_name};
use crate::{DataError, is_s3};

const CARD_FILE: &str = "README.md";
const CARD_BYTES_MAX: u64 = 1 << 24;
/// As for `data/en/train`.
const FOLDERS_ABOVE_MAX: usize = 3;

struct Subset {
    name: String,
    is_default: bool,
    /// From the card's folder, as all paths here are.
    folder: PathBuf,
    /// Each pattern with its split. There are none if the card leaves the splits to the files' names.
    patterns: Vec<(String, Pattern)>,
}

/// What a card makes of a source.
pub(super) struct Chosen {
    pub files: Vec<InputFile>,
    /// The folder below which the files' names tell their splits, unless the card has done that.
    pub names_splits: Option<PathBuf>,
}

pub(super) fn choose(files: Vec<InputFile>, splits: Splits) -> Result<Chosen, DataError> {
    let Splits { place, asked, on_skip } = splits;
    let unchanged = |files| Ok(Chosen { files, names_splits: Some(place.into()) });
    let Some((card, below, mut subsets)) = find(&files, place)? else { return unchanged(files) };
    let refuse = |problem: String| DataError::bad_input(&card, problem);
    let paths =
        Vec::from_iter(files.iter().map(|it| below.join(it.path.strip_prefix(place).unwrap_or(&it.path))));
    if below.iter().next().is_some() {
        for subset in &mut subsets {
            let is_here = Vec::from_iter(
                subset.patterns.iter().map(|it| paths.iter().any(|path| subset.matches(&it.1, path))),
            );
            if is_here.contains(&true) {
                subset.patterns = std::mem::take(&mut subset.patterns)
                    .into_iter()
                    .zip(is_here)
                    .filter(|it| it.1)
                    .map(|it| it.0)
                    .collect();
            }
        }
        subsets.retain(|subset| {
            paths.iter().any(|path| subset.has(&Vec::from_iter(subset.patterns.iter().map(|it| &it.1)), path))
        });
    }
    let of_subset = |subset: &Subset| subset.choose(&paths, asked);
    let subset = match (&Vec::from_iter(subsets.iter().filter(|it| it.is_default))[..], &subsets[..]) {
        (_, []) => return unchanged(files),
        (&[only], _) => only,
        (_, [first, others @ ..]) if others.iter().all(|it| of_subset(it) == of_subset(first)) => first,
        _ if asked == Some(ALL) => return unchanged(files),
        _ => {
            return Err(refuse(format!(
                "has the subsets {:?}, and not one default; give --source the folder of one, or mark one with `default: true`",
                Vec::from_iter(subsets.iter().map(|it| &it.name).take(20))
            )));
        }
    };
    let (chosen, others): (Vec<_>, Vec<_>) =
        files.into_iter().zip(of_subset(subset).map_err(refuse)?).partition(|it| it.1);
    let reason = format!("{CARD_FILE} does not have it in the subset {:?}, or in that split", subset.name);
    others.iter().filter(|it| it.0.path != card).for_each(|it| on_skip(&it.0.path, &reason));
    let folder = place.join(subset.folder.strip_prefix(&below).unwrap_or(Path::new("")));
    Ok(Chosen {
        files: chosen.into_iter().map(|it| it.0).collect(),
        names_splits: subset.patterns.is_empty().then_some(folder),
    })
}

/// The nearest card that has subsets, and the path from its folder to `place`.
fn find(files: &[InputFile], place: &Path) -> Result<Option<(PathBuf, PathBuf, Vec<Subset>)>, DataError> {
    let read = |card: &InputFile| {
        let mut text = Vec::new();
        let read = card.open(&|_| ()).and_then(|it| it.take(CARD_BYTES_MAX).read_to_end(&mut text));
        read.map_err(|error| card.unreadable(error))?;
        subsets(&String::from_utf8_lossy(&text)).map_err(|problem| DataError::bad_input(&card.path, problem))
    };
    let own = place.join(CARD_FILE);
    if let Some(subsets) =
        files.iter().find(|it| it.path == own).map(read).transpose()?.filter(|it| !it.is_empty())
    {
        return Ok(Some((own, PathBuf::new(), subsets)));
    }
    let Some(folder) = place.canonicalize().ok().filter(|it| !is_s3(place) && it.is_dir()) else {
        return Ok(None);
    };
    // The user has not named these, and need not have access to them.
    Ok(folder.ancestors().skip(1).take(FOLDERS_ABOVE_MAX).find_map(|above| {
        let card = InputFile::local(Some(above.join(CARD_FILE)).filter(|it| it.is_file())?).ok()?;
        let subsets = read(&card).ok().filter(|it| !it.is_empty())?;
        Some((card.path, folder.strip_prefix(above).ok()?.into(), subsets))
    }))
}

fn subsets(card: &str) -> Result<Vec<Subset>, String> {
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
    listed.into_iter().flatten().filter(|it| it.is_hash()).map(Subset::new).collect()
}

impl Subset {
    fn new(config: &Yaml) -> Result<Self, String> {
        let items = |it: &Yaml| match it {
            Yaml::Array(items) => items.clone(),
            Yaml::BadValue | Yaml::Null => Vec::new(),
            _ => vec![it.clone()],
        };
        let mut patterns = Vec::new();
        for entry in items(&config["data_files"]) {
            let (split, paths) =
                entry["split"].as_str().map_or((TRAIN, &entry), |split| (split, &entry["path"]));
            for path in items(paths) {
                let pattern = path.as_str().and_then(|it| Pattern::new(it.trim_start_matches("./")).ok());
                let problem =
                    "has `data_files` that are no patterns of paths; repair them, or move this card away";
                patterns.push((split.to_owned(), pattern.ok_or(problem)?));
            }
        }
        let name = config["config_name"].as_str().unwrap_or_default().to_owned();
        let folder = Path::new(config["data_dir"].as_str().unwrap_or_default())
            .iter()
            .filter(|it| *it != ".")
            .collect();
        Ok(Self {
            is_default: name == "default" || config["default"].as_bool() == Some(true),
            name,
            folder,
            patterns,
        })
    }

    fn matches(&self, pattern: &Pattern, path: &Path) -> bool {
        let options = MatchOptions { require_literal_separator: true, ..MatchOptions::new() };
        path.strip_prefix(&self.folder).is_ok_and(|it| pattern.matches_path_with(it, options))
    }

    fn has(&self, patterns: &[&Pattern], path: &Path) -> bool {
        path.starts_with(&self.folder)
            && (patterns.is_empty() || patterns.iter().any(|it| self.matches(it, path)))
    }

    /// For each of the `paths`, whether it is in the split that is `asked` for.
    fn choose(&self, paths: &[PathBuf], asked: Option<&str>) -> Result<Vec<bool>, String> {
        let mut names = Vec::from_iter(self.patterns.iter().map(|it| it.0.as_str()));
        names.dedup();
        let wanted = asked.or(names.first().copied().filter(|_| names.len() == 1)).unwrap_or(TRAIN);
        let is_wanted = |name: &str| match names.contains(&wanted) {
            true => name == wanted,
            false => wanted == ALL || usual_name(name) == usual_name(wanted),
        };
        let patterns = Vec::from_iter(self.patterns.iter().filter(|it| is_wanted(&it.0)).map(|it| &it.1));
        if patterns.is_empty() && !names.is_empty() {
            return Err(format!(
                "has no split {wanted:?}; use --split to choose among {names:?}, or {ALL:?}"
            ));
        }
        match patterns.iter().find(|it| !paths.iter().any(|path| self.matches(it, path))) {
            Some(it) => Err(format!(
                "names {:?}, which no file matches; download that, or move this card away",
                it.as_str()
            )),
            None => Ok(paths.iter().map(|path| self.has(&patterns, path)).collect()),
        }
    }
}
