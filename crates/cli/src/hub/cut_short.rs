//! Finds the files of the cache that an earlier release took for whole, although their download was cut short.
//!
//! Invariants:
//! - A file that its user has edited is left alone, so another size than the listed one does not suffice.
//! - An earlier release's text may lack its end for either reason. Its user is told, and what it held is never lost.
//! - A hub that cannot be reached fails nothing.

use std::fs;
use std::path::Path;

use serde::de::IgnoredAny;
use trimtab_model::weights::ExportFile;

use super::{Listed, download, settings};

/// Whether the file at `path` lacks its end. Only the hub can tell that of a text, unless it has its `mark`.
pub fn is_cut_short(path: &Path, listed: &Listed, url: &str, mark: &Path) -> bool {
    if !fs::metadata(path).is_ok_and(|it| listed.size.is_none_or(|size| it.len() < size)) {
        return false;
    }
    let kind = path.extension().unwrap_or_default();
    if kind == "safetensors" {
        return fs::File::open(path).is_ok() && !ExportFile::Weights.is_whole_at(path);
    }
    let Ok(ours) = fs::read(path) else { return false };
    if kind == "json" {
        return serde_json::from_slice::<IgnoredAny>(&ours).is_err_and(|error| error.is_eof());
    }
    if mark.exists() || settings::is_offline() {
        return false;
    }
    let Some(theirs) = download::at_once(url) else { return false };
    if let Some([next, ..]) = theirs.strip_prefix(&ours[..]) {
        // Beside the model's folder, which has only the model's files.
        let aside = path.parent().unwrap_or(path).with_extension(path.file_name().unwrap_or_default());
        let name = path.display();
        // A download seldom stops where a line ends, and an edit nearly always does.
        if !ours.ends_with(b"\n") && !b"\r\n".contains(next) || ours.is_empty() {
            let is_kept = fs::write(&aside, ours).is_ok();
            match is_kept {
                true => tracing::warn!(
                    "{name} lacks its end, so it is fetched again; {} keeps it",
                    aside.display()
                ),
                false => tracing::warn!("{name} lacks its end; delete it to have it fetched again"),
            }
            return is_kept;
        }
        tracing::warn!(
            "{name} lacks its last lines; unless you meant that, delete it to have it fetched again"
        );
    }
    set_mark(mark);
    false
}

/// Records that a file was whole, so that whatever it lacks later is its user's doing.
pub fn set_mark(mark: &Path) {
    // The cache may be read-only. The hub is then asked each time.
    let _ = fs::create_dir_all(mark.with_file_name("")).and_then(|()| fs::write(mark, []));
}
