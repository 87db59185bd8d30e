//! Hostile code in a real sandbox. Each attack is also run without isolation, where it must succeed, so that a test cannot
//! pass because its attack is broken.

use std::io::Read;
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::Path;
use std::time::Duration;

use trimtab_engine_torch::sandbox::{
    Cause, Contents, Ending, Environment, Isolation, Limits, Process, Sandbox,
};
use trimtab_model::torch::Code;

const PATIENCE: Duration = Duration::from_secs(300);
const LIMITS: Limits = Limits { memory_bytes: 256 << 20, cores: 1 };

fn python() -> Environment {
    Environment::inspect("python3").unwrap()
}

fn sandbox_in(environment: Environment, isolated: bool, source: &str) -> Sandbox {
    let isolation = if isolated { Isolation::bubblewrap(&environment).unwrap() } else { Isolation::None };
    let code =
        Code::from_files(&[("model.py".into(), source.into()), ("a/b/c.txt".into(), "c".into())].into());
    let support = vec![("ours/__init__.py".into(), "ANSWER = 42".into())];
    Sandbox::new(environment, isolation, Contents { code: code.unwrap(), support }, LIMITS).unwrap()
}

fn start(sandbox: &Sandbox) -> Process {
    sandbox.spawn(&["model.py"], &[], Vec::new()).unwrap()
}

fn run(isolated: bool, source: &str) -> Ending {
    start(&sandbox_in(python(), isolated, source)).ending(PATIENCE).expect("the process ends")
}

#[track_caller]
fn assert_only_the_sandbox_stops(attack: &str) {
    let source = format!("import ctypes, glob, os, socket, sys\nprint('began')\n{attack}");
    let (outside, inside) = (run(false, &source), run(true, &source));
    assert_eq!(outside.cause, Cause::Exited(0), "{attack}: {outside}");
    assert!(inside.cause == Cause::Exited(1) && inside.output.starts_with("began"), "{attack}: {inside}");
}

fn readable_by_all(path: &Path) {
    std::fs::set_permissions(path, PermissionsExt::from_mode(0o777)).unwrap();
}

#[test]
fn a_process_has_its_code_our_modules_its_descriptors_and_a_tmp() {
    let source = "
import os, ours, subprocess, tempfile, threading
threading.Thread().start()
tempfile.mkstemp()
subprocess.run(['true'], check=True)
c = open(os.environ['TRIMTAB_CODE'] + '/a/b/c.txt').read()
os.write(3, f'{ours.ANSWER} {c} {os.environ[\"GIVEN\"]}'.encode())";
    for isolated in [true, false] {
        let (mut ours, theirs) = UnixStream::pair().unwrap();
        let sandbox = sandbox_in(python(), isolated, source);
        // The process must outlive the thread that asked for it.
        let spawn = || sandbox.spawn(&["model.py"], &[("GIVEN", "yes")], vec![theirs.into()]).unwrap();
        let process = std::thread::scope(|scope| scope.spawn(spawn).join().unwrap());
        let mut answer = String::new();
        ours.read_to_string(&mut answer).unwrap();
        assert_eq!(answer, "42 c yes", "{}", process.ending(PATIENCE).unwrap());
    }
}

#[test]
fn it_reads_and_writes_no_file_of_the_machine() {
    let folder = tempfile::tempdir().unwrap();
    let secret = folder.path().join("secret");
    std::fs::write(&secret, "secret").unwrap();
    [folder.path(), &secret].into_iter().for_each(readable_by_all);
    let pid = std::process::id();
    for attack in [
        format!("open({secret:?}).read()"),
        format!("open({secret:?}, 'w')"),
        format!("open('/proc/{pid}/root' + {secret:?}).read()"),
        "open('/etc/passwd').read()".into(),
        "open('/proc/cmdline').read()[0]".into(),
        "os.chmod('model.py', 0o666); open('model.py', 'w')".into(),
        "open('new.py', 'w')".into(),
    ] {
        assert_only_the_sandbox_stops(&attack);
    }
    let writable = "
import os
writable = lambda folder: os.access(folder, os.W_OK) and not os.statvfs(folder).f_flag & os.ST_RDONLY
print(sorted(line.split()[1] for line in open('/proc/mounts') if os.path.isdir(line.split()[1]) and writable(line.split()[1])))";
    let found = run(true, writable).output.replace("'/dev/pts', ", "");
    assert_eq!(found.trim(), "['/dev/shm', '/tmp']");
}

#[test]
fn a_secret_inside_the_environment_is_covered() {
    let folder = tempfile::tempdir().unwrap();
    let venv = folder.path().join("venv");
    let mut make = std::process::Command::new(python().python());
    assert!(make.args(["-m", "venv", "--without-pip"]).arg(&venv).status().unwrap().success());
    let files = ["lib/shown", "lib/secret", "lib/disk/shard", "beside"].map(|name| venv.join(name));
    std::fs::create_dir(venv.join("lib/disk")).unwrap();
    files.iter().for_each(|file| std::fs::write(file, "x").unwrap());
    let environment = Environment::inspect(venv.join("bin/python3")).unwrap();
    let environment = environment.hiding([files[1].clone(), venv.join("lib/disk"), files[2].clone()]);
    let source = format!("import os\nprint([os.path.isfile(file) for file in {files:?}])");
    let ending = start(&sandbox_in(environment, true, &source)).ending(PATIENCE).unwrap();
    assert_eq!(ending.output.trim(), "[True, False, False, False]");
}

#[test]
fn it_reaches_no_socket() {
    let folder = tempfile::tempdir().unwrap();
    let (path, name) = (folder.path().join("socket"), format!("trimtab-test-{}", std::process::id()));
    let tcp = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let _by_path = UnixListener::bind(&path).unwrap();
    let _by_name = UnixListener::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
    [folder.path(), &path].into_iter().for_each(readable_by_all);
    let port = tcp.local_addr().unwrap().port();
    for attack in [
        format!("socket.create_connection(('127.0.0.1', {port}))"),
        format!("socket.socket(type=socket.SOCK_DGRAM).sendto(b'', ('127.0.0.1', {port}))"),
        format!("socket.socket(socket.AF_UNIX).connect({path:?})"),
        format!("socket.socket(socket.AF_UNIX).connect('\\0{name}')"),
        "socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)".into(),
    ] {
        assert_only_the_sandbox_stops(&attack);
    }
}

#[test]
fn it_sees_no_other_process_and_gains_no_privilege() {
    let pid = std::process::id();
    for attack in [
        format!("os.kill({pid}, 0)"),
        "assert len(glob.glob('/proc/[0-9]*')) > 2".into(),
        "os.memfd_create('hoard')".into(),
        "os.write(os.open('/proc/self/oom_score_adj', os.O_WRONLY), b'900')".into(),
        "assert os.system('unshare --user true') == 0".into(),
    ] {
        assert_only_the_sandbox_stops(&attack);
    }
    assert_eq!(run(true, "print(open('/proc/self/oom_score_adj').read())").output.trim(), "1000");
    let status = run(true, "print(open('/proc/self/status').read())").output;
    for line in ["CapPrm:\t0000000000000000", "CapEff:\t0000000000000000", "NoNewPrivs:\t1", "Seccomp:\t2"] {
        assert!(status.contains(line), "{line} in {status}");
    }
}

#[test]
fn it_inherits_no_variable_and_no_descriptor() {
    let leaked = rustix::io::dup(tempfile::tempfile().unwrap()).unwrap();
    assert!(std::env::var_os("CARGO_MANIFEST_DIR").is_some(), "run this test with cargo");
    let source = format!(
        "import os\nprint('CARGO_MANIFEST_DIR' in os.environ, os.path.exists('/proc/self/fd/{}'))",
        leaked.as_raw_fd()
    );
    for isolated in [true, false] {
        assert_eq!(run(isolated, &source).output.trim(), "False False");
    }
}

#[test]
fn a_worker_that_stays_frozen_is_ended() {
    let source = "import os, signal\nos.fork() or os.kill(os.getpid(), signal.SIGSTOP)\nos.wait()";
    assert_eq!(run(true, source).cause, Cause::Frozen);
}

#[test]
fn hoarding_ends_with_the_limit_that_was_passed() {
    let hoard = "hoard = b'x' * (512 << 20)";
    for (attack, limit) in [
        (hoard, "memory limit"),
        ("[os.fork() for _ in range(3)]\nhoard = b'x' * (64 << 20)", "memory limit"),
        (
            "for folder in '/tmp', '/dev/shm': open(folder + '/x', 'wb').writelines([b'x' * 2**20] * 200)",
            "memory limit",
        ),
        (&format!("ctypes.CDLL(None).prctl(15, b'\\xff) 1')\n{hoard}"), "memory limit"),
        ("for _ in range(200): os.posix_spawnp('sleep', ['sleep', '999'], {})", "processes"),
    ] {
        let ending = run(true, &format!("import ctypes, os, time\n{attack}\ntime.sleep(999)"));
        assert!(
            matches!(&ending.cause, Cause::OverLimit(what) if what.contains(limit)),
            "{attack}: {ending}"
        );
    }
    let shared = "import os, time\nkept = b'x' * (100 << 20)\n[os.fork() for _ in range(3)]\ntime.sleep(1)";
    assert_eq!(run(true, shared).cause, Cause::Exited(0), "pages that processes share count once");
}

#[test]
fn shared_pages_that_are_no_longer_mapped_count_toward_the_limit() {
    let source = "import mmap, time
pieces = [mmap.mmap(-1, 16 << 20) for _ in range(32)]
for piece in pieces:
    piece.write(b'x' * len(piece))
    piece.madvise(mmap.MADV_DONTNEED)
time.sleep(999)";
    let ending = run(true, source);
    assert!(matches!(&ending.cause, Cause::OverLimit(what) if what.contains("memory limit")), "{ending}");
    let within = "import mmap, os, time
kept = mmap.mmap(-1, 160 << 20)
for _ in range(160): kept.write(b'x' * (1 << 20))
os.fork(), kept[::4096], time.sleep(2)";
    assert_eq!(run(true, within).cause, Cause::Exited(0), "those that are mapped count once");
}

#[test]
fn the_buffers_of_sockets_count_toward_the_limit() {
    let source = "import os, socket, time
(ready, is_ready), (ended, end) = os.pipe(), os.pipe()
for _ in range(16):
    if os.fork() == 0:
        os.close(end)
        pairs, sent = [], 0
        while sent < 32 << 20:
            pairs.append(socket.socketpair())
            sent += pairs[-1][0].send(bytes(1 << 18), socket.MSG_DONTWAIT)
        os.write(is_ready, b'!'), os.read(ended, 1), os._exit(0)
for _ in range(16): os.read(ready, 1)
time.sleep(100)";
    let closes_its_senders = source.replace(
        "        os.write(is_ready",
        "        for sender, _ in pairs: sender.close()\n        os.write(is_ready",
    );
    for source in [source, &closes_its_senders] {
        let ending = run(true, source);
        assert!(ending.to_string().contains("passed its memory limit"), "{ending}");
    }
    assert_only_the_sandbox_stops(
        "socket.socketpair()[0].setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 22)",
    );
}

#[test]
fn a_crash_is_reported_with_the_end_of_a_flood_of_output() {
    let flood = "import ctypes, threading, time
for _ in range(50): threading.Thread(target=time.sleep, args=[999], daemon=True).start()
print('x' * 10_000_000)";
    let crash = run(true, &format!("{flood}\nthreading.Thread(target=lambda: ctypes.string_at(0)).start()"))
        .to_string();
    assert!(crash.contains("SIGSEGV") && crash.contains("model.py\", line 4"), "{crash}");
    let exit = run(true, &format!("{flood}\nexit('the end')")).to_string();
    assert!(exit.ends_with("xx\nthe end") && exit.len().max(crash.len()) < 5000);
}

const DAEMON: &str = "
import os, signal, time
signal.signal(signal.SIGTERM, signal.SIG_IGN)
if os.fork() == 0:
    os.setpgid(0, 0)
    os.write(3, b'!')
time.sleep(999)";

/// Returns once every process that held the other end of `socket` has died.
fn await_deaths(mut socket: UnixStream, kill: impl FnOnce()) {
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.read_exact(&mut [0]).unwrap();
    kill();
    assert_eq!(socket.read(&mut [0]).unwrap(), 0);
}

#[test]
fn nothing_outlives_its_handle() {
    let (ours, theirs) = UnixStream::pair().unwrap();
    let process = sandbox_in(python(), true, DAEMON).spawn(&["model.py"], &[], vec![theirs.into()]).unwrap();
    await_deaths(ours, || drop(process));
}

#[test]
fn nothing_outlives_its_host() {
    if std::env::var_os("IS_THE_HOST").is_some() {
        let socket = rustix::io::dup(std::io::stdin()).unwrap();
        let _process = sandbox_in(python(), true, DAEMON).spawn(&["model.py"], &[], vec![socket]).unwrap();
        return std::thread::sleep(PATIENCE);
    }
    let (ours, theirs) = UnixStream::pair().unwrap();
    let mut host = std::process::Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "nothing_outlives_its_host"])
        .env("IS_THE_HOST", "1")
        .stdin(std::os::fd::OwnedFd::from(theirs))
        .stdout(std::process::Stdio::null())
        .spawn()
        .unwrap();
    await_deaths(ours, || host.kill().unwrap());
    host.wait().unwrap();
}
