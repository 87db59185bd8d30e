//! A member's folder, and whether it is the one that the member last ran on.
//!
//! etcd's files are opaque here: the data directory is only ever created, copied, moved or deleted as a whole.
//!
//! A *seal* is a file of ours that names the inode and change time of a second file, the stamp. No copy can have
//! those, so a restored backup breaks the seal. A running member keeps making new seals, so that a tool such as rsync,
//! which skips unchanged files, breaks them too. A snapshot of the whole block device does not, but it takes a new
//! boot or a new device to bring one back, so we note those as well.
//!
//! The seals also say when the member last ran. A file in the data directory was put there by someone else if it
//! changed well after that, or after we saw etcd end, or if it changed without being written, as when a copy is given
//! its original's date. Neither shows a very recent backup, for which there is [`super::log_marker`]. What passes all of
//! this is left to [`super::raft_index`].
//!
//! Once the clock is set back, etcd's own files seem to be later than every new seal. A seal therefore lists the change
//! times that were ahead of it when it was made, and a file that still has one of those has not changed since.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use super::{Member, log_marker};

/// Two pairs of seal and stamp, renewed in turn, so that a power cut leaves one of them whole.
const SEALS: [(&str, &str); 2] = [("seal", "stamp"), ("seal-2", "stamp-2")];
/// How long etcd may write after the newest seal. A renewal takes three syncs, which a slow disk stretches to seconds.
const SEAL_DELAY_MAX: Duration = Duration::from_secs(5);
/// A write sets both of a file's times to within a few ticks of the kernel's clock.
const WRITE_TIMES_GAP_MAX: Duration = Duration::from_millis(20);
const BOOT: &str = "boot";
/// Its time is that at which etcd was seen to have ended. It is missing if we were killed too.
const ENDED: &str = "ended";
/// The member has begun an empty store, and has not been seen to vote in it.
const FOUNDING: &str = "founding";
const RAFT_INDEX: &str = "raft-index";
/// `trimtab recover-etcd` creates this file, and the member deletes it once it votes.
pub const RECOVERY_REQUEST: &str = "recover";

/// Whether a disk remembers all that its member acknowledged.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Age {
    /// It does: only the process has been away.
    Current,
    /// It does, unless the machine was started from a snapshot.
    CurrentUnlessSnapshot,
    /// It is empty, a copy, or was given up.
    Unknown,
}

/// A file's or a folder's ctime and mtime, since the Unix epoch. No program can choose the former.
struct Times {
    changed: Duration,
    written: Duration,
}

impl Times {
    fn of(file: &fs::Metadata) -> Self {
        let time = |seconds: i64, nanoseconds: i64| Duration::new(seconds.max(0) as u64, nanoseconds as u32);
        Self {
            changed: time(file.ctime(), file.ctime_nsec()),
            written: time(file.mtime(), file.mtime_nsec()),
        }
    }

    /// How a seal lists it.
    fn line(&self) -> String {
        format!("ahead {}\n", self.changed.as_nanos())
    }

    fn is_backdated(&self, since: Duration, gap_max: Duration) -> bool {
        self.changed > since && self.changed.abs_diff(self.written) > gap_max
    }
}

pub struct Disk {
    dir: PathBuf,
    /// A member that has moved cannot be reached at the address that the others know.
    address: String,
}

impl Disk {
    pub fn open(dir: &Path, member: &Member) -> io::Result<Self> {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
        Ok(Self { dir: dir.to_owned(), address: member.peer_address() })
    }

    /// etcd's `--data-dir`.
    pub fn data(&self) -> PathBuf {
        self.dir.join("data")
    }

    pub fn is_empty(&self) -> bool {
        !fs::read_dir(self.data()).is_ok_and(|mut entries| entries.next().is_some())
    }

    /// Whether nothing is lost if a new store takes this disk's place.
    pub fn holds_nothing(&self) -> bool {
        self.is_empty() || self.dir.join(FOUNDING).exists()
    }

    /// Records that etcd is about to begin an empty store. If it is killed before it has a log, it can never go on.
    pub fn note_founding(&self) -> io::Result<()> {
        File::create(self.dir.join(FOUNDING))?;
        File::open(&self.dir)?.sync_all()
    }

    fn end_founding(&self) -> io::Result<()> {
        unless_missing(
            fs::remove_file(self.dir.join(FOUNDING)).and_then(|()| File::open(&self.dir)?.sync_all()),
        )
    }

    pub fn age(&self) -> Age {
        let ended = fs::metadata(self.dir.join(ENDED)).ok().map(|it| Times::of(&it).changed);
        let is_foreign = |file: &Times, oldest_seal, newest_seal| {
            // Seals are renewed before each start, so an older mark is that of an earlier run.
            let ended = ended.filter(|&ended| ended > newest_seal);
            file.changed > ended.unwrap_or(newest_seal + SEAL_DELAY_MAX)
                || file.is_backdated(oldest_seal, WRITE_TIMES_GAP_MAX)
        };
        if self.is_empty()
            || !SEALS.into_iter().any(|pair| self.is_intact(pair))
            || self.has_file(is_foreign)
            || log_marker::is_broken(&self.dir, &self.data())
        {
            Age::Unknown
        } else if self.boot().is_ok_and(|boot| self.read(BOOT) == Some(boot)) {
            Age::Current
        } else {
            Age::CurrentUnlessSnapshot
        }
    }

    /// Records that this disk is used in this boot of the machine.
    pub fn note_boot(&self) -> io::Result<()> {
        fs::write(self.dir.join(BOOT), self.boot()?)
    }

    /// Records that etcd has ended, so that any later change to its files is somebody else's.
    pub fn note_end(&self) -> io::Result<()> {
        fs::write(self.dir.join(ENDED), "ended\n")
    }

    /// Records that the data directory has the Raft log up to `index`. It needs no sync: an older note is true as well.
    pub fn note_raft_index(&self, index: u64) -> io::Result<()> {
        // One write of a fixed length, so that a crash leaves the old note or the new one.
        let file =
            File::options().create(true).write(true).truncate(false).open(self.dir.join(RAFT_INDEX))?;
        file.write_all_at(format!("{index:020}\n").as_bytes(), 0)
    }

    /// The last index noted, if any has been since the data directory was made.
    pub fn raft_index(&self) -> Option<u64> {
        self.read(RAFT_INDEX)?.trim_end().parse().ok()
    }

    /// Gives the member a new, sealed data directory: the `restored` one, or else an empty one. The old one is kept
    /// until the member votes again.
    pub fn replace(&self, restored: Option<&Path>) -> io::Result<()> {
        unless_missing(fs::remove_file(self.dir.join(RAFT_INDEX)))?;
        self.unseal()?;
        unless_missing(fs::remove_file(self.dir.join(log_marker::NOTE)))?;
        if !self.is_empty() {
            self.discard_previous();
            fs::rename(self.data(), self.dir.join("previous"))?;
        }
        self.end_founding()?;
        match restored {
            Some(restored) => fs::rename(restored, self.data())?,
            None => fs::DirBuilder::new().recursive(true).mode(0o700).create(self.data())?,
        }
        self.note_boot()?;
        SEALS.into_iter().try_for_each(|pair| self.write_seal(pair))
    }

    /// Renews one seal, unless the folder or a file in it was swapped while we ran.
    pub fn renew_seal(&self, turn: usize) -> io::Result<()> {
        // etcd now and then writes, syncs and renames a file, which parts its two times by the length of a sync.
        let is_swapped = |file: &Times, oldest_seal, _| file.is_backdated(oldest_seal, SEAL_DELAY_MAX);
        if self.is_intact(SEALS[(turn + 1) % 2]) && !self.has_file(is_swapped) {
            // A new note needs room, and a seal must not wait for that.
            let noted = log_marker::renew(&self.dir, &self.data());
            return self.write_seal(SEALS[turn % 2]).and(noted);
        }
        Ok(())
    }

    pub fn unseal(&self) -> io::Result<()> {
        SEALS.into_iter().try_for_each(|(seal, _)| unless_missing(fs::remove_file(self.dir.join(seal))))?;
        File::open(&self.dir)?.sync_all()
    }

    pub fn is_recovery_requested(&self) -> bool {
        self.dir.join(RECOVERY_REQUEST).exists()
    }

    /// Deletes what a voting member no longer needs.
    pub fn clean_up(&self) -> io::Result<()> {
        self.end_founding()?;
        self.discard_previous();
        unless_missing(fs::remove_file(self.dir.join(RECOVERY_REQUEST)))
    }

    fn discard_previous(&self) {
        // If it stays, the next `replace` reports why.
        let _ = fs::remove_dir_all(self.dir.join("previous"));
    }

    fn write_seal(&self, (seal, stamp): (&str, &str)) -> io::Result<()> {
        // In place, since a full disk may not give a block back, while etcd goes on writing to those that it has reserved.
        let write = |name: &str, text: String| {
            let mut file =
                File::options().create(true).write(true).truncate(false).open(self.dir.join(name))?;
            file.write_all(text.as_bytes())?;
            file.set_len(text.len() as u64)?;
            file.sync_all()
        };
        // They are read first, so that none is later than the stamp unless the clock has gone back.
        let files = times_under(&self.data());
        write(stamp, self.data_identity()?)?;
        let now = Times::of(&fs::metadata(self.dir.join(stamp))?).changed;
        let ahead: String = files.iter().filter(|file| file.changed > now).map(Times::line).collect();
        write(seal, self.stamp_identity(stamp)? + &ahead)?;
        File::open(&self.dir)?.sync_all()
    }

    fn is_intact(&self, (seal, stamp): (&str, &str)) -> bool {
        let check = || {
            // Version 0.1 left its stamp empty, and put a third line in its seal.
            let named_data = self.read(stamp)?;
            let is_our_data = named_data.is_empty() || named_data == self.data_identity().ok()?;
            Some(is_our_data && self.read(seal)?.starts_with(&self.stamp_identity(stamp).ok()?))
        };
        check() == Some(true)
    }

    /// Whether anything in the data directory passes `test`, which also gets the times of the oldest and the newest seal.
    fn has_file(&self, test: impl Fn(&Times, Duration, Duration) -> bool) -> bool {
        let intact = Vec::from_iter(SEALS.into_iter().filter(|&pair| self.is_intact(pair)));
        let ahead: String = intact.iter().filter_map(|(seal, _)| self.read(seal)).collect();
        let stamps = intact.iter().filter_map(|(_, stamp)| fs::metadata(self.dir.join(stamp)).ok());
        // Version 0.1 never renewed its empty stamp, so that one does not say when the member last ran.
        let sealed: Vec<_> = stamps.filter(|it| it.len() > 0).map(|it| Times::of(&it).changed).collect();
        let Some((&oldest, &newest)) = sealed.iter().min().zip(sealed.iter().max()) else { return false };
        times_under(&self.data())
            .iter()
            .any(|file| !ahead.contains(&file.line()) && test(file, oldest, newest))
    }

    fn read(&self, name: &str) -> Option<String> {
        fs::read_to_string(self.dir.join(name)).ok()
    }

    fn boot(&self) -> io::Result<String> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        Ok(format!("{} {boot_id}", fs::metadata(&self.dir)?.dev()))
    }

    fn stamp_identity(&self, stamp: &str) -> io::Result<String> {
        let stamp = fs::metadata(self.dir.join(stamp))?;
        Ok(format!("{}\n{} {}.{}\n", self.address, stamp.ino(), stamp.ctime(), stamp.ctime_nsec()))
    }

    fn data_identity(&self) -> io::Result<String> {
        let data = fs::metadata(self.data())?;
        let born = data.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Ok(format!("{} {}\n", data.ino(), born.unwrap_or_default().as_nanos()))
    }
}

/// Those of `path` and of everything below it. A running etcd may delete files meanwhile.
fn times_under(path: &Path) -> Vec<Times> {
    let Ok(file) = fs::symlink_metadata(path) else { return Vec::new() };
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.flat_map(|entry| times_under(&entry.path())).chain([Times::of(&file)]).collect()
}

fn unless_missing(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;

    use super::*;

    /// A disk on which etcd has written a log.
    fn used_disk() -> (Disk, PathBuf, tempfile::TempDir) {
        let folder = tempfile::tempdir().unwrap();
        let disk = Disk::open(folder.path(), &"e0=127.0.0.1:2379".parse().unwrap()).unwrap();
        disk.replace(None).unwrap();
        let log = disk.data().join("log");
        fs::write(&log, "entries").unwrap();
        (0..2).for_each(|turn| disk.renew_seal(turn).unwrap());
        assert_eq!(disk.age(), Age::Current);
        sleep(2 * WRITE_TIMES_GAP_MAX);
        (disk, log, folder)
    }

    #[test]
    fn a_file_that_is_put_back_under_a_running_member_is_never_sealed() {
        let (disk, log, _folder) = used_disk();
        File::open(log).unwrap().set_modified(UNIX_EPOCH).unwrap();
        for turn in 0..4 {
            sleep(WRITE_TIMES_GAP_MAX);
            disk.renew_seal(turn).unwrap();
            assert_eq!(disk.age(), Age::Unknown);
        }
    }

    #[test]
    fn a_log_that_is_put_back_is_noticed_however_soon_and_one_that_etcd_has_changed_is_not() {
        let tools: [&[&str]; 3] = [&["cp", "-R"], &["rsync", "-r"], &["rsync", "-r", "--checksum"]];
        for tool in tools {
            let (disk, _, folder) = used_disk();
            let (log, backup) = (disk.data().join("member/wal"), folder.path().join("backup"));
            let renew = || (0..2).for_each(|turn| disk.renew_seal(turn).unwrap());
            fs::create_dir_all(&log).unwrap();
            fs::write(log.join("0.wal"), "entries").unwrap();
            renew();
            fs::write(log.join("1.wal"), "entries").unwrap();
            fs::remove_file(log.join("0.wal")).unwrap();
            renew();
            let copy = |tool: &[&str], from: &Path, to: &Path| {
                let mut command = std::process::Command::new(tool[0]);
                assert!(command.args(&tool[1..]).arg(from.join(".")).arg(to).status().unwrap().success());
            };
            copy(tools[0], &log, &backup);
            fs::write(log.join("1.wal"), "more entries").unwrap();
            assert_eq!(disk.age(), Age::Current);
            sleep(WRITE_TIMES_GAP_MAX);
            copy(tool, &backup, &log);
            assert_eq!(disk.age(), Age::Unknown, "{tool:?}");
            renew();
            assert_eq!(disk.age(), Age::Unknown, "{tool:?}");
            disk.replace(None).unwrap();
            fs::write(disk.data().join("log"), "entries").unwrap();
            assert_eq!(disk.age(), Age::Current);
        }
    }

    /// N865. etcd goes on writing to the log that it has reserved. The test runs itself again, on a small file system.
    #[test]
    fn seals_are_renewed_on_a_disk_that_stays_full() {
        const INSIDE: &str = "TRIMTAB_TEST_ON_A_SMALL_DISK";
        if std::env::var_os(INSIDE).is_none() {
            let mount = tempfile::tempdir().unwrap();
            let script = r#"mount -t tmpfs -o size=1m none "$TMPDIR" && exec "$0" on_a_disk_that_stays_full"#;
            let mut unshare = std::process::Command::new("unshare");
            unshare.args(["--map-root-user", "--mount", "sh", "-c", script]);
            unshare.arg(std::env::current_exe().unwrap()).env(INSIDE, "1").env("TMPDIR", mount.path());
            let output = unshare.output().unwrap();
            return assert!(output.status.success(), "{output:?}");
        }
        let (disk, log, folder) = used_disk();
        let wal = disk.data().join("member/wal");
        fs::create_dir_all(&wal).unwrap();
        fs::write(wal.join("0.wal"), "entries").unwrap();
        disk.renew_seal(0).unwrap();
        let mut filler = File::create(folder.path().join("filler")).unwrap();
        while filler.write_all(&[0; 4096]).is_ok() {}
        // Another program takes every block that is freed, until this process ends.
        std::thread::spawn(move || {
            loop {
                let _ = filler.write_all(&[0; 4096]);
            }
        });
        let renew = |turns| (0..turns).for_each(|turn| drop(disk.renew_seal(turn)));
        renew(10_000);
        assert!(SEALS.into_iter().all(|pair| disk.is_intact(pair)), "a seal has lost its block");
        // There is no room to note this file.
        File::create(wal.join("1.wal")).unwrap();
        sleep(SEAL_DELAY_MAX + WRITE_TIMES_GAP_MAX);
        File::options().write(true).open(log).unwrap().write_all(b"entries").unwrap();
        renew(2);
        assert_eq!(disk.age(), Age::Current);
    }

    #[test]
    fn a_late_write_casts_doubt_only_until_the_next_seal_and_never_on_version_0_1() {
        let [(idle, ..), (stalled, log, _), (old, old_log, _)] = &[(); 3].map(|()| used_disk());
        old.unseal().unwrap();
        fs::write(old.dir.join("stamp"), "").unwrap();
        fs::write(old.dir.join("seal"), old.stamp_identity("stamp").unwrap() + "a third line\n").unwrap();
        sleep(SEAL_DELAY_MAX);
        [log, old_log].into_iter().for_each(|log| fs::write(log, "more entries").unwrap());
        assert_eq!([idle, stalled, old].map(Disk::age), [Age::Current, Age::Unknown, Age::Current]);
        for disk in [stalled, old] {
            disk.renew_seal(1).unwrap();
            assert_eq!(disk.age(), Age::Current);
        }
    }
}
