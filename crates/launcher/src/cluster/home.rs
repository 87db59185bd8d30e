//! Which cluster a folder holds, and whether the folder is where that cluster last ran.
//!
//! A folder that is elsewhere may be a copy, whose original still runs. It therefore gets ports and credentials of its
//! own before it starts, and nothing that it does reaches the original.
//!
//! Invariants:
//! - The name outlasts `layout.json`, because the hosts' disks and the keys in a shared etcd are found by it.
//! - The id of a secret is recorded before that secret is replaced, so the processes' folders stay this cluster's.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::{Identity, Owner, pool_id};
use trimtab_net::Secret;

use super::certificates;
use super::folder::{Folder, write_private};
use super::layout::Layout;
use super::listing::Listing;
use super::processes::Role;
use super::settings::Store;
use crate::failure::{Failure, Outcome};

/// The content of `control/identity.json`.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Home {
    /// See [`Layout::name`].
    pub name: String,
    /// Where the folder was at its last start.
    path: Option<PathBuf>,
    /// The ids of every secret that the cluster has had.
    pub pools: BTreeSet<String>,
    /// The id by which archives know the cluster. A move keeps it, and a copy gets its own.
    pub archive_id: Option<String>,
    /// The archive that it had at its last start.
    archive: Option<String>,
}

impl Home {
    /// For a folder of an earlier version, this is what its other files tell, and the name is empty.
    pub fn read(folder: &Folder) -> Self {
        let saved = fs::read(folder.identity()).ok().and_then(|text| serde_json::from_slice(&text).ok());
        saved.unwrap_or_else(|| {
            let processes = Listing::read(folder).map(|listing| listing.processes).unwrap_or_default();
            let server = processes.iter().find(|process| process.role == Role::Server);
            let path = server.and_then(|server| server.dir.ancestors().nth(2)).map(Path::to_owned);
            Self { path, pools: pools_named_in(folder, &folder.hosts()), ..Self::default() }
        })
    }

    /// The archive of a cluster whose layout is lost. Without it, `delete` would free jobs that are not archived.
    pub(super) fn last_archive(folder: &Folder) -> Option<String> {
        Self::read(folder).archive.or_else(|| {
            let server = Listing::read(folder)?.processes.into_iter().find(|it| it.role == Role::Server)?;
            server.argv.into_iter().skip_while(|word| word != "--archive").nth(1)
        })
    }

    /// The folder that this one is a copy of, if that still holds the cluster called `name`.
    pub fn original(&self, folder: &Folder, name: &str) -> Option<&Path> {
        let path = self.path.as_deref().filter(|path| !folder.is_at(path))?;
        let original = Folder::at(path).ok()?;
        let is_named =
            Self::read(&original).name == name || Layout::read(&original).is_ok_and(|it| it.name == name);
        is_named.then_some(path)
    }

    /// Fails if the folder is a copy whose saved steps or records are its original's.
    pub fn check_is_apart(&self, folder: &Folder, layout: &Layout) -> Outcome {
        let sharing = self.original(folder, &layout.name).and_then(|original| {
            let (ours, theirs) = (disks_of(folder.path()), disks_of(original));
            let linked =
                ours.intersection(&theirs).next().map(|disk| format!("{}, through a link", disk.display()));
            Some(original).zip(layout.outside_state().map(str::to_owned).or(linked))
        });
        match sharing {
            None => self.check_has_no_moved_original(folder, layout),
            Some((original, what)) => Err(Failure::bad_input(format!(
                "{} is a copy of {}, and the two would share {what}; use the original, or delete it and {} if the copy \
                 is to take its place",
                folder.path().display(),
                original.display(),
                folder.inode().display()
            ))),
        }
    }

    /// An original that is no longer in its place may have been moved, and only its user can tell.
    fn check_has_no_moved_original(&self, folder: &Folder, layout: &Layout) -> Outcome {
        let Some(path) = self.path.as_deref().filter(|path| !folder.is_at(path)) else { return Ok(()) };
        if is_copy(folder) != Some(true) || self.original(folder, &layout.name).is_some() {
            return Ok(());
        }
        let inside = folder.path().canonicalize()?;
        let linked = disks_of(&inside).into_iter().find(|disk| !disk.starts_with(&inside));
        let linked = linked.map(|disk| format!("{}, through a link", disk.display()));
        layout.outside_state().map(str::to_owned).or(linked).map_or(Ok(()), |what| {
            Err(Failure::bad_input(format!(
                "{} is a copy of the cluster that was in {}. If that was only moved, the two would share {what}; use the \
                 original, or delete {} if the original no longer exists",
                folder.path().display(),
                path.display(),
                folder.inode().display()
            )))
        })
    }

    /// Fails if the folder is a copy that was made of hard links, as by `cp -al`. Its locks and its store are its original's.
    pub fn check_has_own_files(&self, folder: &Folder) -> Outcome {
        let (Some(path), Ok(door)) = (&self.path, fs::metadata(folder.door())) else { return Ok(()) };
        let is_elsewhere = !folder.is_at(path);
        let is_ours = |it: fs::Metadata| (it.dev(), it.ino()) == (door.dev(), door.ino());
        let shares_with_old_place =
            is_elsewhere && Folder::at(path).is_ok_and(|it| fs::metadata(it.door()).is_ok_and(is_ours));
        // The original may have been moved anywhere, and the copy may have taken its place.
        if shares_with_old_place || (door.nlink() > 1 && is_copy(folder).unwrap_or(is_elsewhere)) {
            return Err(Failure::bad_input(format!(
                "{} shares its files with another folder through hard links, and may be a copy of the cluster that ran in \
                 {}; use the original, or copy it with `cp -a`",
                folder.path().display(),
                path.display()
            )));
        }
        Ok(())
    }

    /// Makes the stopped folder its cluster's home, with a secret and a token.
    pub fn settle(mut self, folder: &Folder, layout: &mut Layout) -> Outcome {
        let is_elsewhere = !self.path.as_deref().is_some_and(|path| folder.is_at(path));
        let is_copy = self.original(folder, &layout.name).is_some();
        let outside = layout.settings.host_disks.as_ref().map(|root| root.join(&layout.name));
        let disks = outside.unwrap_or_else(|| folder.hosts());
        self.pools.extend(secret(folder).as_ref().map(pool_id));
        self.archive_id = self.archive_id.or(secret(folder).as_ref().map(pool_id)).filter(|_| !is_copy);
        if self.pools.is_empty() {
            // The name was written by hand, after `control/` was lost.
            self.pools = pools_named_in(folder, &disks);
        }
        if is_elsewhere {
            // A member at another address cannot vote, so a folder that was only moved keeps etcd's ports.
            let members = Vec::from_iter((0..layout.count(Role::Etcd)).map(|index| Role::Etcd.id(index)));
            layout.ports.retain(|id, _| !is_copy && members.contains(id));
            self.name.clone_from(&layout.name);
            self.write(folder)?;
            for file in [folder.secret(), folder.token()].into_iter().chain(certificates::keys(folder)) {
                if file.exists() {
                    fs::remove_file(file)?;
                }
            }
        }
        if is_copy {
            layout.name = Layout::fresh_name()?;
        }
        if !folder.secret().exists() {
            write_private(&folder.secret(), Secret::generate().expose())?;
        }
        if !folder.token().exists() {
            write_private(&folder.token(), format!("tt_admin_{}", Secret::generate().expose()))?;
        }
        self.pools.extend(secret(folder).as_ref().map(pool_id));
        self.archive_id = self.archive_id.or(secret(folder).as_ref().map(pool_id));
        self.archive.clone_from(&layout.settings.archive);
        if let Some(inode) = inode_of_control(folder)
            && fs::read_to_string(folder.inode()).ok().as_ref() != Some(&inode)
        {
            write_private(&folder.inode(), inode)?;
        }
        // The layout is first, since a folder that is at home keeps the ports that it finds there.
        layout.write(folder)?;
        Self { name: layout.name.clone(), path: Some(folder.path().canonicalize()?), ..self }.write(folder)
    }

    fn write(&self, folder: &Folder) -> Outcome {
        Ok(write_private(&folder.identity(), serde_json::to_vec_pretty(self)?)?)
    }
}

impl Layout {
    /// What the cluster keeps outside its folder, under its name.
    pub(super) fn outside_state(&self) -> Option<&'static str> {
        let has_shared_etcd = matches!(self.store(), Store::Urls(_));
        let disks = self.settings.host_disks.as_ref().map(|_| "the disks under --host-disks");
        disks.or(has_shared_etcd.then_some("the records in etcd"))
    }
}

/// Where the processes of the cluster in `folder` keep their data, once links are followed.
fn disks_of(folder: &Path) -> BTreeSet<PathBuf> {
    let roles = ["hosts", "servers", "etcd"].into_iter().flat_map(|role| fs::read_dir(folder.join(role)));
    let disks = roles.flatten().flatten().flat_map(|disk| [disk.path(), disk.path().join("data")]);
    disks.filter_map(|disk| disk.canonicalize().ok()).filter(|disk| disk.is_dir()).collect()
}

/// Whether `folder` is another one than its cluster last ran in, wherever it is now. Earlier versions did not record that.
fn is_copy(folder: &Folder) -> Option<bool> {
    fs::read_to_string(folder.inode()).ok().map(|it| Some(it) != inode_of_control(folder))
}

fn inode_of_control(folder: &Folder) -> Option<String> {
    Some(fs::metadata(folder.inode().parent()?).ok()?.ino().to_string())
}

pub(super) fn secret(folder: &Folder) -> Option<Secret> {
    fs::read_to_string(folder.secret()).ok()?.parse().ok()
}

/// The pool of the store and the hosts' `disks` of a folder that has lost `control/`, unless they are of several.
fn pools_named_in(folder: &Folder, disks: &Path) -> BTreeSet<String> {
    let of_host = |disk: fs::DirEntry| {
        Identity::pool_of(&disk.path(), &Owner::Host(disk.file_name().to_str()?.parse().ok()?))
    };
    let hosts = fs::read_dir(disks).into_iter().flatten().flatten().filter_map(of_host);
    let store = Identity::pool_of(&folder.join("servers").join(Role::Server.id(0)), &Owner::Store);
    Some(BTreeSet::from_iter(hosts.chain(store))).filter(|pools| pools.len() == 1).unwrap_or_default()
}
