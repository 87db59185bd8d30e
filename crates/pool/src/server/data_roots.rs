//! Finds the folders that a job file names under the data roots.
//!
//! Invariants:
//! - With roots, a job's folder and every file in it lie under one of them once all links are followed.
//! - These checks of names only give better messages. What counts is the check of [`DataRoots::opener`].
//! - A root may be an `s3://` prefix. The pool reads with its own credentials, so the same rule holds there.
//! - A refusal does not tell whether a path outside the roots exists.

use std::fs;
use std::path::{Path, PathBuf};

use trimtab_data::{
    DataRoots, canonical_s3_url, follow_links, is_private, is_s3, name_of, open_without_links,
};
use trimtab_job::{BEFORE_NAME, Job, JobError};

use super::error::ApiError;

/// A data set has two files for each source, and a few more.
const ENTRIES_MAX: usize = 1 << 16;

/// The folder that a job file's `key` names. A relative path is looked up under each folder, and then taken to be under the
/// first `s3://` root.
pub(super) fn resolve(roots: &DataRoots, key: &str, named: &Path) -> Result<PathBuf, ApiError> {
    if roots.is_empty() {
        return Ok(named.to_owned());
    }
    check_unambiguous(roots, key, named)?;
    let (on_s3, local): (Vec<_>, Vec<_>) = roots.iter().partition(|root| is_s3(root));
    let mut candidates =
        local.into_iter().chain(on_s3).map(|root| if is_s3(named) { named.into() } else { root.join(named) });
    let folder = candidates.find_map(|path: PathBuf| inside(roots, &path)).ok_or_else(|| {
        let listed: Vec<_> = roots.iter().map(|root| root.display().to_string()).collect();
        ApiError::invalid(format!(
            "`{key}` ({}) is not a folder under this pool's --data-root ({}), or is the pool's own; put it there",
            named.display(),
            listed.join(", ")
        ))
    })?;
    if !is_s3(&folder) {
        check_entries(roots, key, &folder)?;
    }
    Ok(folder)
}

/// Fails if a name leads to different folders under two roots, or under a root and where its client has found it.
pub(super) fn check_unambiguous(roots: &DataRoots, key: &str, path: &Path) -> Result<(), ApiError> {
    let given = path.to_str().filter(|_| path.is_absolute()).and_then(|it| it.split_once(BEFORE_NAME));
    let name = given.map_or(path, |(_, name)| name.as_ref());
    if name.is_absolute() || is_s3(name) {
        return Ok(());
    }
    let under_roots = roots.iter().filter(|root| !is_s3(root)).map(|root| root.join(name));
    let mut found =
        given.map(|_| path.into()).into_iter().chain(under_roots).filter_map(|it| inside(roots, &it));
    let Some(first) = found.next() else { return Ok(()) };
    found
        .find(|it| *it != first)
        .map_or(Ok(()), |second| Err(JobError::ambiguous(key, name, [&first, &second]).into()))
}

/// Fails unless jobs may read the folder that one has been bound to, whose path has no links.
pub(super) fn check_bound(roots: &DataRoots, key: &str, real: &Path) -> Result<(), ApiError> {
    let moved = || ApiError::invalid(format!("`{key}` was moved while it was read; submit the job again"));
    roots.allow(real).then_some(()).ok_or_else(moved)
}

/// The same for all of a job's folders, since binding opens them again. It may keep those of the job that it goes on
/// from, which is its `parent` or itself.
pub(super) fn check_all_bound(roots: &DataRoots, job: &Job, parent: Option<&Job>) -> Result<(), ApiError> {
    let paths =
        |job: &Job| Vec::from_iter(job.spec.clone().paths_mut().map(|(key, path)| (key, path.clone())));
    let inherited = parent.map(paths).unwrap_or_default();
    paths(job)
        .iter()
        .filter(|it| !inherited.contains(it))
        .try_for_each(|(key, path)| check_bound(roots, key, path))
}

fn inside(roots: &DataRoots, path: &Path) -> Option<PathBuf> {
    let real = if is_s3(path) { canonical_s3_url(path) } else { follow_links(path) };
    real.filter(|real| {
        (roots.allow(real) || is_private(real) && roots.contain(real))
            && (is_s3(real) || open_without_links(real).is_ok())
    })
}

fn check_entries(roots: &DataRoots, key: &str, folder: &Path) -> Result<(), ApiError> {
    let refuse = |path: &Path, problem: &dyn std::fmt::Display| {
        ApiError::invalid(format!("`{key}`: {} {problem}", path.display()))
    };
    let unreadable = |error| refuse(folder, &format_args!("cannot be read: {error}"));
    let handle = open_without_links(folder).map_err(unreadable)?;
    if !handle.metadata().map_err(unreadable)?.is_dir() {
        return Err(unreadable(std::io::ErrorKind::NotADirectory.into()));
    }
    for (count, entry) in fs::read_dir(name_of(&handle)).map_err(unreadable)?.enumerate() {
        let path = folder.join(entry.map_err(unreadable)?.file_name());
        if count >= ENTRIES_MAX {
            return Err(refuse(folder, &"has too many files to be a data set or a model"));
        }
        let Some(real) = inside(roots, &path) else {
            // A pool may keep a file of its own beside a data set.
            if !path.is_symlink() {
                continue;
            }
            return Err(refuse(
                &path,
                &"is a link that leads out of this pool's --data-root, or to a file of the pool; copy the file instead",
            ));
        };
        // Opening a pipe would wait for ever.
        if !open_without_links(&real).and_then(|it| it.metadata()).is_ok_and(|it| it.is_file() || it.is_dir())
        {
            return Err(refuse(&path, &"is not a plain file; remove it"));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn nothing_leads_out_of_a_root_on_s3() {
        let roots = DataRoots::new(&["s3://lab/data/".into()]).unwrap();
        for named in ["web", "s3://lab/data/web/"] {
            assert_eq!(
                resolve(&roots, "data.path", named.as_ref()).unwrap().as_os_str(),
                "s3://lab/data/web"
            );
        }
        for named in
            ["../archive", "s3://lab/data/../archive", "s3://lab/database", "s3://other/data", "/tmp"]
        {
            assert!(resolve(&roots, "data.path", named.as_ref()).is_err(), "{named}");
        }
    }

    #[test]
    fn a_name_that_is_exchanged_after_its_check_leads_to_nothing_outside() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        fs::create_dir_all(at("root")).unwrap();
        for folder in ["root/mine", "secret"] {
            trimtab_data::write_synthetic(&at(folder), 256, &[("text", 1000)]).unwrap();
        }
        let roots = DataRoots::new(&[at("root")]).unwrap();
        let checked = resolve(&roots, "data.path", "mine".as_ref()).unwrap();
        let open = || trimtab_data::Dataset::open_with(&checked, roots.opener())?.verify_all();
        for name in ["/dataset.json", "/text.tokens", "/text.sums", "/tokenizer.json", ""] {
            let (inside, outside) = (at(&format!("root/mine{name}")), at(&format!("secret{name}")));
            fs::rename(&inside, at("root/aside")).unwrap();
            symlink(outside, &inside).unwrap();
            assert!(open().is_err(), "{name}");
            fs::remove_file(&inside).unwrap();
            symlink(at("root/aside"), &inside).unwrap();
            open().unwrap();
            fs::remove_file(&inside).unwrap();
            fs::rename(at("root/aside"), &inside).unwrap();
        }
        assert!(check_bound(&roots, "init.path", &at("secret")).is_err());
    }

    #[test]
    fn a_set_that_was_bound_outside_is_refused_unless_a_fork_inherits_it() {
        let roots = DataRoots::new(&["s3://lab/data/".into()]).unwrap();
        let [inside, outside] = ["data", "private"].map(|top| {
            let file =
                format!("steps = 1\ndata.path = 's3://lab/data/web'\neval.sets.x = 's3://lab/{top}/x'");
            let spec = trimtab_job::JobSpec::parse(&file, &[]).unwrap();
            Job { spec, vocab: 256, data_digest: blake3::hash(b""), upload: None }
        });
        assert!(check_all_bound(&roots, &inside, None).is_ok());
        assert!(check_all_bound(&roots, &outside, None).is_err());
        assert!(check_all_bound(&roots, &outside, Some(&inside)).is_err());
        assert!(check_all_bound(&roots, &outside, Some(&outside)).is_ok());
    }

    #[test]
    fn the_refusal_of_a_bound_job_does_not_tell_what_lies_outside() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        ["root", "folder"].map(at).iter().for_each(|folder| fs::create_dir(folder).unwrap());
        fs::write(at("file"), "secret").unwrap();
        trimtab_data::write_synthetic(&at("root/mine"), 256, &[("text", 1000)]).unwrap();
        let opener = DataRoots::new(&[at("root")]).unwrap().opener_for(vec![at("root/mine")]);
        let open = || trimtab_data::Dataset::open_with(&at("root/mine"), opener.clone())?.verify_all();
        for name in ["/dataset.json", "/text.tokens", "/text.sums", "/tokenizer.json", ""] {
            let inside = at(&format!("root/mine{name}"));
            fs::rename(&inside, at("aside")).unwrap();
            let [file, folder, missing] = ["file", "folder", "missing"].map(|outside| {
                symlink(at(outside), &inside).unwrap();
                let refusal = open().map(drop).unwrap_err().to_string();
                fs::remove_file(&inside).unwrap();
                refusal
            });
            assert_eq!([&file, &folder], [&missing; 2]);
            fs::rename(at("aside"), &inside).unwrap();
        }
    }

    #[test]
    fn a_way_through_a_folder_outside_does_not_tell_whether_it_exists() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        ["root/data", "private/there"].map(at).iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
        let roots = DataRoots::new(&[at("root")]).unwrap();
        for name in ["there", "missing"] {
            let way = PathBuf::from(format!("../private/{name}/../../root/data"));
            symlink(&way, at("root").join(name)).unwrap();
            for named in [way, name.into()] {
                assert_eq!(resolve(&roots, "data.path", &named).unwrap(), at("root/data"));
            }
        }
        symlink("loop", at("root/loop")).unwrap();
        assert!(resolve(&roots, "data.path", "loop".as_ref()).is_err());
    }

    #[test]
    fn nothing_leads_out_of_the_roots() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        for folder in ["root/good", "root/leaky", "root-of-another", "secret"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        fs::write(at("secret/key"), "").unwrap();
        symlink(at("secret"), at("root/door")).unwrap();
        symlink(at("secret/key"), at("root/leaky/code.tokens")).unwrap();
        symlink(at("root/good"), at("shortcut")).unwrap();

        let roots = DataRoots::new(&[at("root")]).unwrap();
        for named in ["good".into(), at("root/good"), at("shortcut")] {
            assert_eq!(resolve(&roots, "data.path", &named).unwrap(), at("root/good"));
        }
        for named in [
            "../secret".into(),
            "door".into(),
            "leaky".into(),
            at("secret"),
            at("root-of-another"),
            at("none"),
        ] {
            assert!(resolve(&roots, "data.path", &named).is_err(), "{named:?}");
        }
    }

    #[test]
    fn a_folder_that_becomes_a_link_after_it_was_found_lists_no_name_from_outside() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        ["root", "private/inner/secret"]
            .map(at)
            .iter()
            .for_each(|folder| fs::create_dir_all(folder).unwrap());
        let roots = DataRoots::new(&[at("root")]).unwrap();
        for (target, found) in [("inner", "root/mine"), ("", "root/mine/inner")] {
            let [there, missing] = ["private", "missing"].map(|outside| {
                symlink(at(outside).join(target), at("root/mine")).unwrap();
                let refusal = format!("{:?}", check_entries(&roots, "data.path", &at(found)).unwrap_err());
                fs::remove_file(at("root/mine")).unwrap();
                refusal
            });
            assert_eq!(there, missing);
        }
    }
}
