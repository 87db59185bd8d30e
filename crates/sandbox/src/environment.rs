//! A Python installation, and the folders that it needs in order to run.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde::Deserialize;

use crate::SandboxError;

/// A virtual environment may be a project's own folder, so only these parts of a prefix are shown to a job.
const PARTS_OF_A_PREFIX: [&str; 6] = ["bin", "include", "lib", "lib64", "libexec", "pyvenv.cfg"];

/// Runs with `-E`, since jobs do not get this process's `PYTHONPATH`, which often names a whole project.
const INSPECT: &str = "
import sys
del sys.path[0]
import json, site
prefixes = [sys.prefix, sys.base_prefix, sys.base_exec_prefix]
print(json.dumps(dict(python=sys.executable, prefixes=prefixes, import_path=sys.path, user_base=site.getuserbase())))
";

/// A Python installation.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Environment {
    python: PathBuf,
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
