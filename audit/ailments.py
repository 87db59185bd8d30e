"""What makes a machine slow. Each ailment is a context manager."""

import os
import shutil
import signal
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from testbed import shell

STUTTER_STOPPED_SECONDS, STUTTER_PERIOD_SECONDS = 2.5, 2.8
# So short that no timer notices a single stop.
THROTTLE_PERIOD_SECONDS = 0.2


def build_slow_disk(folder):
    """Returns the library to preload."""
    shell(f"cc -O2 -shared -fPIC -o {folder}/slow_disk.so {Path(__file__).with_name('slow_disk.c')}")
    return folder / "slow_disk.so"


@contextmanager
def disk_setting(node, name, value):
    """See slow_disk.c."""
    (node.disk_settings / name).write_text(str(value))
    yield
    (node.disk_settings / name).unlink()


@contextmanager
def narrow_link(node, kbit_per_s):
    ends = [("tc", node.port), (f"tc -n {node.address}", "eth0")]
    for tc, device in ends:
        shell(f"{tc} qdisc add dev {device} root tbf rate {kbit_per_s}kbit burst 4k latency 500ms")
    yield
    for tc, device in ends:
        shell(f"{tc} qdisc del dev {device} root")


@contextmanager
def lossy_link(node, percent):
    node.lose_packets(percent / 100)
    yield
    node.lose_packets(0)


@contextmanager
def stopping(node, stopped_seconds, period_seconds):
    is_over = threading.Event()

    def repeat():
        while not is_over.wait(period_seconds - stopped_seconds):
            node.send(signal.SIGSTOP)
            is_over.wait(stopped_seconds)
            node.send(signal.SIGCONT)

    (thread := threading.Thread(target=repeat, daemon=True)).start()
    yield
    is_over.set()
    thread.join()


@contextmanager
def blocked_log(node):
    """Stops reading the pipe, and fills it so that the very next line would block."""
    node.may_read_log.clear()
    pipe = os.open(f"/proc/{node.process.pid}/fd/2", os.O_WRONLY | os.O_NONBLOCK)
    for _ in range(2):
        with suppress(BlockingIOError):
            while True:
                os.write(pipe, b" " * 4095 + b"\n")
        # The reader takes one more buffer before it stops.
        node.may_read_log.wait(0.2)
    os.close(pipe)
    yield
    node.may_read_log.set()


def begin(node, ailment):
    """`None` for what needs a program or a part of the kernel that many machines lack."""
    match ailment:
        case {"SlowDisk": {"sync_ms": sync_ms}}:
            return disk_setting(node, "sync_ms", sync_ms)
        case "HungReads":
            return disk_setting(node, "reads_hang", 1)
        case {"NarrowLink": {"kbit_per_s": kbit_per_s}}:
            return narrow_link(node, kbit_per_s)
        case {"LossyLink": {"percent": percent}} if shutil.which("iptables"):
            return lossy_link(node, percent)
        case {"SlowProcessor": {"times": times}}:
            return stopping(node, THROTTLE_PERIOD_SECONDS * (1 - 1 / times), THROTTLE_PERIOD_SECONDS)
        case "Stutter":
            return stopping(node, STUTTER_STOPPED_SECONDS, STUTTER_PERIOD_SECONDS)
        case "BlockedLog":
            return blocked_log(node)
    return None
