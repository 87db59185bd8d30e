//! What is a pool's own, and so no job may read even under a data root.
//!
//! Invariants:
//! - A pool's folders are known by what is in them. So those of other processes and other pools count too, by whichever path.
//! - Only entries of root or of the pool's account mark a folder, so no user can hide another's data.
//! - A root or a job's folder that lies inside a disk's folder or an archive is somebody's data, and stays readable.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::s3::is_s3;

/// A folder with one of these is a host's disk, the embedded store, a member of etcd or an archive.
const MARKS: &[&str] = &["_identity", "_store-identity", "member/wal", ".trimtab-archive"];
/// A local cluster's folder has this, and may have users' data beside [`CLUSTER_ENTRIES`].
const CLUSTER_MARK: &str = "control/secret";
const CLUSTER_ENTRIES: &[&str] =
    &["cluster.draft", "cluster.json", "control", "etcd", "hosts", "logs", "servers"];
/// It has the memory and the variables of the pool's processes.
const PROCESSES: &str = "/proc";

/// The places that a server was given, which nothing in them need mark.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct PoolFiles {
    /// Folders and `s3://` prefixes, without links.
    pub folders: Vec<PathBuf>,
    /// Files with a secret, a token or a key. They are looked up each time, since they may be replaced.
    pub secrets: Vec<PathBuf>,
}

impl PoolFiles {
    /// Whether a path without links is the pool's. `given` is a root or a folder of the job, and has that path in it.
    pub(crate) fn include(&self, real: &Path, given: &Path) -> bool {
        let is_the_pools = |folder: &Path| {
            let is_marked = |mark: &&str| is_the_pools_own(&folder.join(mark));
            self.folders.iter().any(|it| it == folder) || !is_s3(folder) && MARKS.iter().any(is_marked)
        };
        real.ancestors().take_while(|it| it.starts_with(given)).any(is_the_pools)
            || !is_s3(real)
                && (real.starts_with(PROCESSES)
                    || real.ancestors().any(|it| is_of_a_cluster(it) || is_an_archived_job(it))
                    || self.is_secret(real))
    }

    fn is_secret(&self, real: &Path) -> bool {
        let inode = |path: &Path| fs::metadata(path).map(|it| (it.dev(), it.ino())).ok();
        !self.secrets.is_empty()
            && inode(real).is_some_and(|it| self.secrets.iter().any(|file| inode(file) == Some(it)))
    }
}

fn is_of_a_cluster(entry: &Path) -> bool {
    CLUSTER_ENTRIES.iter().any(|name| entry.ends_with(name))
        && is_the_pools_own(&entry.with_file_name(CLUSTER_MARK))
}

fn is_an_archived_job(folder: &Path) -> bool {
    is_the_pools_own(&folder.join("indices")) && is_the_pools_own(&folder.with_file_name(".trimtab-archive"))
}

/// Whether there is such an entry, and no user has made it.
pub(crate) fn is_the_pools_own(entry: &Path) -> bool {
    fs::symlink_metadata(entry).is_ok_and(|it| [0, rustix::process::geteuid().as_raw()].contains(&it.uid()))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;
    use crate::DataRoots;

    const OF_THE_POOL: &[&str] = &[
        "pool/cluster.json",
        "pool/control/secret",
        "pool/control/tls/key.pem",
        "pool/logs/s0.log",
        "disks/h0/_identity",
        "disks/h0/j.1.shard",
        "store/_store-identity",
        "e0/member/wal/0.wal",
        "archive/.trimtab-archive/format-2",
        "archive/j/files/j.1.shard",
        "archive/j/indices/1.json",
        "unmarked/j/1.json",
        "token",
    ];

    #[test]
    fn no_root_opens_what_is_the_pools_by_any_name() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        let data = ["data/a", "pool/data/a", "disks/a", "logs/a", "files/a", "indices/a"];
        for file in OF_THE_POOL.iter().chain(&data).chain(&["archive/data/a"]) {
            fs::create_dir_all(at(file).parent().unwrap()).unwrap();
            fs::write(at(file), "").unwrap();
        }
        symlink(at("pool/cluster.json"), at("data/link")).unwrap();
        fs::hard_link(at("token"), at("data/hard")).unwrap();
        let opener = |root: PathBuf| {
            let roots = DataRoots::new(&[root]).unwrap();
            roots.without(&[at("unmarked")], vec![at("token")])
        };
        let roots = ["", "pool", "pool/control", "pool/control/tls", "disks/h0", "archive", "archive/j", "/"];
        for roots in roots.map(|root| opener(at(root))) {
            for opener in [roots.opener(), roots.opener_for(vec![at("data")])] {
                for file in OF_THE_POOL.iter().chain(&["data/link", "data/hard", "/proc/self/environ"]) {
                    assert!(opener.open(&at(file)).is_err(), "{file} with {roots:?}");
                }
                assert_eq!(opener.names_in(&at("disks/h0")).unwrap(), [""; 0]);
            }
        }
        assert!(data.iter().all(|file| opener(at("")).opener().open(&at(file)).is_ok()));
        assert!(opener(at("archive/data")).opener().open(&at("archive/data/a")).is_ok());
        assert!(opener(at("")).opener_for(vec![at("archive/data")]).open(&at("archive/data/a")).is_ok());
    }

    #[test]
    fn nor_an_archive_on_s3() {
        let roots = |root: &str, archive: &str| {
            DataRoots::new(&[root.into()]).unwrap().without(&[archive.into()], Vec::new())
        };
        let around = roots("s3://lab", "s3://lab/archive/");
        assert!(around.allow("s3://lab/archived".as_ref()) && !around.allow("s3://lab/archive/j".as_ref()));
        assert!(roots("s3://lab/data", "s3://lab").allow("s3://lab/data/web".as_ref()));
    }
}
