//! A Python installation, and the folders that it needs in order to run.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde::Deserialize;

use trimtab_model::torch::Code;

use crate::sandbox::SandboxError;

/// A virtual environment may be a project's own folder, so only these parts of a prefix are shown to a job.
const PARTS_OF_A_PREFIX: [&str; 6] = ["bin", "include", "lib", "lib64", "libexec", "pyvenv.cfg"];

/// Runs with `-E`, since jobs do not get this process's `PYTHONPATH`, which often names a whole project.
const INSPECT: &str = "
import sys
del sys.path[0]
import json, site
prefixes = [sys.prefix, sys.base_prefix, sys.base_exec_prefix]
found = dict(python=sys.executable, version='%d.%d' % sys.version_info[:2], prefixes=prefixes)
print(json.dumps(dict(found, import_path=sys.path, user_base=site.getuserbase())))
";

/// A Python installation.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Environment {
    python: PathBuf,
    version: String,
    prefixes: Vec<PathBuf>,
    import_path: Vec<PathBuf>,
    /// Where `pip install --user` puts packages.
    pub(crate) user_base: PathBuf,
    #[serde(skip)]
    hidden: Vec<PathBuf>,
}

impl Environment {
    /// Asks `python`, which is a path or a name on `PATH`, where it is installed. That sees through pyenv's shims.
    pub fn inspect(python: impl AsRef<Path>) -> Result<Self, SandboxError> {
        let python = python.as_ref();
        let unusable = |why: String| SandboxError::Python(python.to_owned(), why);
        let output = Command::new(python).args(["-E", "-c", INSPECT]).stdin(Stdio::null()).output();
        let output = output.map_err(|error| unusable(error.to_string()))?;
        // A `sitecustomize` module may print first.
        let stdout = String::from_utf8_lossy(&output.stdout);
        serde_json::from_str(stdout.lines().last().unwrap_or_default())
            .map_err(|_| unusable(String::from_utf8_lossy(&output.stderr).trim().to_owned()))
    }

    /// Keeps these files and folders from jobs, even if they lie inside the installation.
    pub fn hiding(mut self, paths: impl IntoIterator<Item = PathBuf>) -> Self {
        self.hidden.extend(paths.into_iter().filter_map(|path| path.canonicalize().ok()));
        self
    }

    /// The interpreter.
    pub fn python(&self) -> &Path {
        &self.python
    }

    /// The versions of Python, of PyTorch and of the packages that `code` imports, as in `python 3.11, torch 2.9.0`.
    ///
    /// Other packages are left out, so that upgrading them strands no job. So is one whose module has another name.
    pub fn versions_for(&self, code: &Code) -> String {
        let mut imported = imported_modules(code);
        imported.insert("torch".into());
        // A job gets this package from the host's program, whatever is installed.
        imported.remove("trimtab");
        let mut versions = BTreeMap::new();
        let entries = self.import_path.iter().filter_map(|folder| folder.read_dir().ok()).flatten().flatten();
        for entry in entries.map(|entry| entry.file_name().to_string_lossy().to_lowercase()) {
            let package = entry.strip_suffix(".dist-info").and_then(|package| package.split_once('-'));
            if let Some((name, version)) = package.filter(|(name, _)| imported.contains(*name)) {
                versions.entry(name.to_owned()).or_insert(format!(", {name} {version}"));
            }
        }
        format!("python {}{}", self.version, versions.into_values().collect::<String>())
    }

    pub(crate) fn hidden(&self) -> &[PathBuf] {
        &self.hidden
    }

    /// What a job must be able to read. Some of it may not exist.
    pub(crate) fn paths(&self) -> impl Iterator<Item = PathBuf> {
        let parts = self.prefixes.iter().flat_map(|prefix| PARTS_OF_A_PREFIX.map(|part| prefix.join(part)));
        // A virtual environment's interpreter is a chain of links, which may pass through folders of no prefix.
        let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
        let links = std::iter::successors(Some(self.python.clone()), follow).take(16);
        parts.chain(self.import_path.iter().cloned()).chain(links)
    }
}

/// The top-level modules that the code's `import` and `from` lines name, in lower case.
fn imported_modules(code: &Code) -> BTreeSet<String> {
    let mut modules = BTreeSet::new();
    for (_, source) in code.files().iter().filter(|(path, _)| path.ends_with(".py")) {
        for line in String::from_utf8_lossy(source).lines().map(str::trim) {
            let names = match line.split_once(' ') {
                Some(("import", names)) => names,
                Some(("from", rest)) => rest.split(',').next().unwrap_or(rest),
                _ => continue,
            };
            let top_level = names.split(',').filter_map(|name| name.trim().split(['.', ' ', ';']).next());
            modules.extend(top_level.map(str::to_lowercase));
        }
    }
    modules
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_versions_of_what_the_code_imports_count() {
        let folder = tempfile::tempdir().unwrap();
        for package in ["torch-2.9.0+cpu", "Einops-0.8", "numpy-2.1", "transformers-5.1", "pandas-3.0"] {
            std::fs::create_dir(folder.path().join(format!("{package}.dist-info"))).unwrap();
        }
        let source =
            "import os, numpy as np\n  from transformers.models import a, pandas\nimport einops.layers";
        let code = Code::from_files(&[("model.py".into(), source.into())].into()).unwrap();
        let found = Environment::inspect("python3").unwrap();
        let environment =
            Environment { version: "3.11".into(), import_path: vec![folder.path().into()], ..found };
        let expected = "python 3.11, einops 0.8, numpy 2.1, torch 2.9.0+cpu, transformers 5.1";
        assert_eq!(environment.versions_for(&code), expected);
    }
}
