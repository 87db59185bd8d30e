//! The settings that a cluster's folder remembers from one start to the next.
//!
//! A restart never loses access to saved data. Every host that may have a disk is started again, if only
//! to serve that, and neither the metadata store nor the hosts' disks can be moved.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;
use std::path::{Path, PathBuf};
use std::{env, fs, io};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use trimtab_metastore::EtcdMember;

use super::folder::{Folder, write_private};
use super::home::Home;
use super::legacy;
use super::listing::Listing;
use super::processes::Role;
use super::settings::{Backend, Settings, Store};
use crate::failure::{BadInput, Failure, Outcome};
use crate::process::machine_name;
use crate::process::presence::{self, Presence};

const NAME_PREFIX: &str = "trimtab-";

/// The absolute path of a file that exists. Its symbolic links stay, since a certificate is often renewed by changing one.
fn absolute_with_links(file: &Path) -> io::Result<PathBuf> {
    fs::metadata(file)?;
    // What comes before a `..` is resolved, so that the path does not depend on the current folder staying.
    match file.ancestors().find(|part| part.ends_with("..")) {
        Some(start) => Ok(start.canonicalize()?.join(file.strip_prefix(start).map_err(io::Error::other)?)),
        None => std::path::absolute(file),
    }
}

/// How long a cluster runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Lifetime {
    /// Until `cluster down`, even if its supervisor dies.
    #[default]
    UntilDown,
    /// As long as the `trimtab run` that started it.
    Run,
    /// As long as any client command uses it. It trains nothing.
    Visit,
}

/// A cluster, as it was last started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    /// Tells this cluster's keys from others' in a shared etcd, and its jobs from others' in Slurm.
    pub name: String,
    /// What ends it.
    pub lifetime: Lifetime,
    /// Those of this start.
    pub settings: Settings,
    /// Those of the last `cluster up`, if this start is another command's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pool_settings: Option<Box<Settings>>,
    /// No host from this number on trains or has a disk.
    pub disks: usize,
    /// The hosts below that number that are not started, since they train nothing and have never run or have been released.
    #[serde(skip)]
    pub left_out: BTreeSet<usize>,
    /// The spot hosts that have a folder which they would find again. They are started even if they are to train nothing.
    #[serde(skip)]
    pub spot_disks: BTreeSet<usize>,
    /// Each process's first port, so that addresses outlast a restart.
    pub ports: BTreeMap<String, u16>,
}

impl Layout {
    /// The saved layout, or one that fits whatever disks the folder holds.
    pub fn read(folder: &Folder) -> Outcome<Self> {
        let format = legacy::format(folder)?;
        let mut layout = match fs::read(folder.layout()) {
            Ok(text) => serde_json::from_slice(&text).map_err(|error| {
                let file = folder.layout();
                Failure::bad_input(format!(
                    "{} is damaged ({error}); delete it, and give the same flags",
                    file.display()
                ))
            })?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                let name = Some(Home::read(folder).name).filter(|name| !name.is_empty());
                let settings = Settings { archive: Home::last_archive(folder), ..Settings::default() };
                Self { name: name.map_or_else(Self::fresh_name, Ok)?, settings, ..Self::default() }
            }
            Err(error) => {
                return Err(Failure::bad_input(format!(
                    "cannot read {}: {error}; give another --dir",
                    folder.layout().display()
                )));
            }
        };
        layout.disks = layout.disks.max(disks_in(&folder.hosts()));
        legacy::convert_layout(folder, format, &mut layout);
        layout.leave_out_hosts_without_disks(folder);
        layout.find_spot_disks(folder);
        Ok(layout)
    }

    /// A backend starts a spot host on any machine, so a folder on a machine's own disk does not count there.
    pub(super) fn finds_spot_disks_again(&self) -> bool {
        self.is_local(Role::Spot) || self.settings.host_disks.is_none()
    }

    fn find_spot_disks(&mut self, folder: &Folder) {
        let are_in_reach = self.finds_spot_disks_again();
        self.spot_disks = numbers_in(&self.host_folders(folder), 'p').filter(|_| are_in_reach).collect();
    }

    /// A backend may never place such a host, and the pool would then wait for it at every start.
    fn leave_out_hosts_without_disks(&mut self, folder: &Folder) {
        let (presences, disks) = (folder.presences(), self.host_folders(folder));
        let is_absent = |path: &Path| path.try_exists().is_ok_and(|exists| !exists);
        // If the presence files were lost, the lack of one shows nothing.
        let are_kept = has_its_presence_files(folder);
        let has_no_disk = |index: &usize| {
            let id = Role::Host.id(*index);
            let file = presences.join(&id);
            is_absent(&disks.join(&id)) && (are_kept && is_absent(&file) || presence::is_cleared(&file))
        };
        let wanted = if self.lifetime == Lifetime::Visit { 0 } else { self.settings.stable_hosts() };
        self.left_out = (wanted..self.disks).filter(has_no_disk).collect();
        if self.left_out.len() == self.disks {
            self.left_out.retain(|index| *index >= self.settings.hosts);
        }
    }

    /// Fails if hosts would start on this machine, and so lose track of the others that have their disks.
    fn check_keeps_its_machines(&self, folder: &Folder, was_on: Backend) -> Outcome {
        if self.settings.host_disks.is_none() || self.settings.on != Backend::Local {
            return Ok(());
        }
        for id in self.indices(Role::Host).map(|index| Role::Host.id(index)) {
            let Some(Presence { machine, .. }) = Presence::last(&folder.presences().join(&id)) else {
                continue;
            };
            // A machine may have been renamed.
            let may_be_here = was_on == Backend::Local && self.host_folders(folder).join(&id).exists();
            if machine != machine_name() && !may_be_here {
                return Err(Failure::bad_input(format!(
                    "host {id} has its disk on the machine {machine}; give `trimtab cluster up` the --on that this pool had, \
                     or give another --dir. If that disk is gone for good, delete {}",
                    folder.presences().join(&id).display()
                )));
            }
        }
        Ok(())
    }

    pub(super) fn fresh_name() -> Outcome<String> {
        Ok(format!("{NAME_PREFIX}{:08x}", getrandom::u32()?))
    }

    /// Fails if the layout is lost, and hosts would start with empty disks in another place than they had theirs.
    pub(super) fn check_disks_are_known(&self, folder: &Folder) -> Outcome {
        let (given, listed) = (self.host_folders(folder), listed_host_folders(folder));
        if folder.layout().exists() || disks_in(&given) > 0 {
            return Ok(());
        }
        let was_inside =
            listed.as_ref().is_some_and(|it| it.ends_with("hosts")) || disks_in(&folder.hosts()) > 0;
        let listed_root = listed.as_deref().and_then(Path::parent).filter(|_| !was_inside);
        let remedy = match (self.settings.host_disks.as_deref(), listed_root) {
            (Some(_), _) if was_inside => "leave --host-disks out".into(),
            (root, Some(listed)) if root != Some(listed) => {
                format!(
                    "give `trimtab cluster up` the --host-disks that it had, which was {}",
                    listed.display()
                )
            }
            (None, None) if !was_inside && has_lost_its_presence_files(folder) => {
                "give `trimtab cluster up` the --host-disks that it had".into()
            }
            _ => return Ok(()),
        };
        Err(Failure::bad_input(format!(
            "this cluster's layout is lost, and {} has no host's disk; {remedy}. To start with empty disks there instead, \
             create the folder {}",
            given.display(),
            given.join(Role::Host.id(0)).display()
        )))
    }

    /// Fails if the cluster has run before under a name that is lost, and would not find its saved steps or records.
    pub(super) fn check_name_is_known(&self, folder: &Folder) -> Outcome {
        let traces = [folder.secret(), folder.listing(), folder.join("servers/s0"), folder.join("etcd")];
        let has_run = traces.iter().any(|it| it.exists());
        let is_lost = has_run && !folder.layout().exists() && Home::read(folder).name.is_empty();
        let Some(what) = self.outside_state().filter(|_| is_lost) else { return Ok(()) };
        let disks = self.settings.host_disks.iter().flat_map(fs::read_dir).flatten().flatten();
        let names = BTreeSet::from_iter(disks.filter_map(|entry| entry.file_name().into_string().ok()));
        let names = Vec::from_iter(names.into_iter().filter(|name| name.starts_with(NAME_PREFIX)));
        Err(Failure::bad_input(format!(
            "this cluster's name is lost, and {what} are found by it; write {{\"name\": \"NAME\"}} to {}. The name \
             begins with {NAME_PREFIX}, and is in cluster.json if that remains{}",
            folder.identity().display(),
            if names.is_empty() { String::new() } else { format!("; --host-disks has {}", names.join(", ")) }
        )))
    }

    /// Fails if the cluster has run before, and nothing says any more which machine has a host's disk.
    pub(super) fn check_machines_are_known(&self, folder: &Folder) -> Outcome {
        let is_lost = has_lost_its_presence_files(folder);
        let was_local =
            folder.layout().exists() && Self::read(folder).is_ok_and(|it| it.is_local(Role::Host));
        let may_be_elsewhere = |id: &String| {
            !self.is_local(Role::Host) || !was_local && !self.host_folders(folder).join(id).exists()
        };
        let hosts = self.indices(Role::Host).map(|index| Role::Host.id(index)).filter(may_be_elsewhere);
        let mut files = hosts.map(|id| folder.presences().join(id));
        let is_unknown = |file: &PathBuf| Presence::last(file).is_none() && !presence::is_cleared(file);
        let Some(file) = files.find(is_unknown).filter(|_| is_lost && self.settings.host_disks.is_some())
        else {
            return Ok(());
        };
        Err(Failure::bad_input(format!(
            "it is no longer known which machine has each host's disk. Look for the hosts' folders in {} on your machines, \
             and for each write {{\"machine\": \"ITS HOST NAME\"}} to a file such as {}. An empty file lets that host start \
             anywhere, with an empty disk. Then start the pool with the --on that it had",
            self.host_folders(folder).display(),
            file.display()
        )))
    }

    /// Saves it for the next start.
    pub fn write(&self, folder: &Folder) -> io::Result<()> {
        write_private(&folder.layout(), serde_json::to_vec_pretty(self)?)
    }

    /// The layout that the next start goes on from. A copy must not serve at the address where users expect its original.
    pub fn read_to_start(folder: &Folder) -> Outcome<Self> {
        let mut layout = Self::read(folder)?;
        if Home::read(folder).original(folder, &layout.name).is_some() {
            for settings in layout.pool_settings.as_deref_mut().into_iter().chain([&mut layout.settings]) {
                (settings.port, settings.api_name) = (None, None);
            }
        }
        Ok(layout)
    }

    /// The settings that `cluster up` goes on from.
    pub fn remembered(&self) -> &Settings {
        self.pool_settings.as_deref().unwrap_or(&self.settings)
    }

    fn with_lifetime(&self, lifetime: Lifetime) -> Self {
        let pool_settings = (lifetime != Lifetime::UntilDown).then(|| self.remembered().clone().into());
        Self { lifetime, pool_settings, ..self.clone() }
    }

    /// The layout for the next start, or why these settings will not do. Changes nothing on disk.
    pub fn next(&self, folder: &Folder, mut settings: Settings, lifetime: Lifetime) -> Outcome<Self> {
        let resolve = |flag: &str, path: &mut PathBuf, how: fn(&Path) -> io::Result<PathBuf>| -> Outcome {
            let given = path.clone();
            *path = trimtab_data::within_time(move || how(&given)).map_err(|error| {
                Failure::bad_input(format!("{flag} {}: {error}; give one that exists", path.display()))
            })?;
            Ok(())
        };
        for root in settings.data_roots.iter_mut().filter(|root| !root.starts_with("s3://")) {
            resolve("--data-root", root, Path::canonicalize)?;
        }
        for (flag, file) in settings.tls_files_mut() {
            resolve(flag, file, absolute_with_links)?;
        }
        settings.host_disks = settings.host_disks.map(std::path::absolute).transpose().bad_input()?;
        let before = &self.settings;
        let store = settings.local.store.get_or_insert_with(|| self.store());
        let has_tls =
            matches!(store, Store::Urls(urls) if urls.iter().any(|url| url.starts_with("https://")));
        if has_tls && settings.local.etcd_tls.files().is_none() {
            settings.local.etcd_tls = before.local.etcd_tls.clone();
        }
        settings.host_disks = settings.host_disks.or_else(|| before.host_disks.clone());
        let outside = settings.host_disks.as_ref().map_or(0, |root| disks_in(&root.join(&self.name)));
        let disks = self.disks.max(settings.stable_hosts()).max(outside).max(disks_in(&folder.presences()));
        let mut next = Self { disks, settings, ..self.with_lifetime(lifetime) };
        next.leave_out_hosts_without_disks(folder);
        next.find_spot_disks(folder);
        next.disks = next.indices(Role::Host).max().map_or(0, |last| last + 1);
        next.left_out.retain(|index| *index < next.disks);

        if before.local.store.is_some() && discriminant(&self.store()) != discriminant(&next.store()) {
            return Err(Failure::bad_input(format!(
                "this folder's cluster keeps its records with --store {}; leave --store out, or give another --dir",
                self.store()
            )));
        }
        if before.hosts > 0 && before.host_disks != next.settings.host_disks {
            return Err(Failure::bad_input(
                "this folder's hosts keep their disks elsewhere; leave --host-disks out, or give another --dir",
            ));
        }
        next.check_keeps_its_machines(folder, before.on)?;
        next.check_needs()?;
        if !next.is_local(Role::Host) && next.settings.host_disks.is_none() && !next.settings.shared_disks {
            let can_choose = before.hosts == 0;
            return Err(Failure::bad_input(format!(
                "every copy of a saved step would be in {}, and be lost with that one file system; give {}--shared-disks to \
                 accept that",
                folder.path().display(),
                if can_choose { "--host-disks FOLDER to use each machine's own disk, or " } else { "" }
            )));
        }
        Ok(next)
    }

    /// The layout for a client command that finds the cluster stopped.
    pub fn for_visit(&self) -> Outcome<Self> {
        if self.disks == 0 {
            return Err(Failure::bad_input(
                "this folder has neither a layout nor a host's disk; run `trimtab cluster up` with the flags that it had",
            ));
        }
        let mut visit = self.with_lifetime(Lifetime::Visit);
        visit.settings.local.no_restart = false;
        if visit.settings.host_disks.is_none() {
            // Every disk can be read from here, so there is no need to queue for machines.
            visit.settings.on = Backend::Local;
        }
        visit.check_needs()?;
        Ok(visit)
    }

    /// Whether `next` is this cluster with more hosts, or with nothing changed.
    pub fn grows_into(&self, next: &Self) -> bool {
        let [before, after] = [self, next].map(|layout| {
            let mut settings = Settings { hosts: 0, spot: 0, storage_only: 0, ..layout.settings.clone() };
            // Another path to the same file is no change.
            for (_, file) in settings.tls_files_mut() {
                let given = file.clone();
                if let Ok(target) = trimtab_data::within_time(move || given.canonicalize()) {
                    *file = target;
                }
            }
            settings
        });
        let same_otherwise = before == after;
        same_otherwise
            && self.lifetime == next.lifetime
            && self.settings.spot <= next.settings.spot
            && self.settings.hosts <= next.settings.hosts
            && self.settings.stable_hosts() <= next.settings.stable_hosts()
            // The supervisor cannot stop a single host on another machine.
            && (self.is_local(Role::Host) || self.promoted_in(next).is_empty())
    }

    /// Whether the file that this was read from names each setting that `next` changes. The supervisor has written that
    /// file, so it knows those.
    pub(super) fn has_saved_each_setting_changed_in(&self, next: &Self, folder: &Folder) -> bool {
        let saved = fs::read(folder.layout()).ok().and_then(|text| serde_json::from_slice(&text).ok());
        let saved: Value = saved.unwrap_or_default();
        let [before, after] = [self, next].map(|it| serde_json::to_value(&it.settings).unwrap_or_default());
        let is_known = |(key, value)| before.get(key) == Some(value) || saved["settings"].get(key).is_some();
        after.as_object().is_some_and(|settings| settings.iter().all(is_known))
    }

    /// Where the records are.
    pub fn store(&self) -> Store {
        self.settings.local.store.clone().unwrap_or_default()
    }

    fn check_needs(&self) -> Outcome {
        match self.store() {
            Store::Embedded => {}
            Store::Etcd => {
                require_program("etcd", "--store etcd", "apt-get install etcd-server")?;
                crate::etcd::snapshot::find_tool()?;
            }
            Store::Urls(urls) => {
                for url in urls {
                    EtcdMember::new(&url, self.settings.local.etcd_tls.files().as_ref()).bad_input()?;
                }
            }
        }
        match self.settings.on {
            Backend::Local => Ok(()),
            _ if self.settings.local.pin => Err(Failure::bad_input("--pin is for --on local; leave it out")),
            Backend::Slurm => require_program("srun", "--on slurm", "apt-get install slurm-wlm"),
            Backend::Ray => require_program("ray", "--on ray", "pip install ray"),
        }
    }
}

/// Whether the presence files of an earlier start are there. One of these two processes is the first of every start.
fn has_its_presence_files(folder: &Folder) -> bool {
    [Role::Etcd, Role::Server].iter().any(|role| folder.presences().join(role.id(0)).exists())
}

/// Whether the cluster has run before, and the presence files of that start are gone.
fn has_lost_its_presence_files(folder: &Folder) -> bool {
    let home = Home::read(folder);
    let was_named_by_hand = !home.name.is_empty() && home.pools.is_empty();
    let has_run = was_named_by_hand || ["servers/s0", "etcd/e0"].iter().any(|it| folder.join(it).exists());
    (has_run || listed_host_folders(folder).is_some()) && !has_its_presence_files(folder)
}

/// The folder in which each host had its own, according to `cluster.json`.
fn listed_host_folders(folder: &Folder) -> Option<PathBuf> {
    let host = Listing::read(folder)?.processes.into_iter().find(|it| it.role == Role::Host)?;
    host.dir.parent().map(Path::to_owned)
}

/// One more than the highest number among the hosts' folders, or their presence files.
fn disks_in(hosts: &Path) -> usize {
    numbers_in(hosts, 'h').max().map_or(0, |highest| highest + 1)
}

/// The numbers that follow `letter` in the names of a folder's entries.
fn numbers_in(hosts: &Path, letter: char) -> impl Iterator<Item = usize> + use<> {
    let number =
        move |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(letter)?.parse::<u16>().ok();
    fs::read_dir(hosts).into_iter().flatten().flatten().filter_map(number).map(usize::from)
}

/// Where a program is on PATH.
pub fn find_program(name: &str) -> Option<PathBuf> {
    env::split_paths(&env::var_os("PATH")?).map(|folder| folder.join(name)).find(|file| file.is_file())
}

fn require_program(name: &str, flag: &str, remedy: &str) -> Outcome {
    let missing = || Failure::bad_input(format!("{flag} needs `{name}` on PATH; install it with `{remedy}`"));
    find_program(name).map(drop).ok_or_else(missing)
}
