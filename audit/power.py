"""A machine whose power can be cut: what it had not synced is lost, its connections fall silent, and it boots under a new id.

Its disk is ext4 on a loop device, shut down without a flush of data or journal. Two canaries are written before each cut,
one synced and one not, so that the record shows whether the cut was real. Mounts must be shared, or the other machines'
views of this disk would keep it alive.
"""

import fcntl
import os
import shutil
import struct
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from testbed import LocalMachine, shell

EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2


class PoweredMachine(LocalMachine):
    def __init__(self, folder, address, disk_mib):
        self.image, self.boot_id = folder / "images" / address, folder / "images" / f"{address}.boot"
        boot = f'mount --bind {self.boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
        super().__init__(folder, address, disk_mib, ["sh", "-c", boot, "sh"])

    def format(self):
        shell(
            f"rm -f {self.image}; truncate -s {self.disk_mib}M {self.image}; mkfs.ext4 -q -b 4096 -m 0 {self.image}"
        )
        self.mount()

    def mount(self):
        """Without the flushes by which ext4 forgives a missing fsync."""
        shell(f"mount -o loop,noauto_da_alloc,commit=600 {self.image} {self.disk}")

    def boot(self):
        self.boot_id.write_text(f"{uuid.uuid4()}\n")
        super().boot()

    def stop_the_disk(self):
        self.canary = uuid.uuid4().hex
        with open(self.disk / "synced", "w") as file:
            print(self.canary, end="", file=file, flush=True)
            os.fsync(file.fileno())
        (self.disk / "unsynced").write_text(self.canary)
        self.do("freeze")
        folder = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(folder)

    def go_dark(self):
        shell(f"ip link del {self.port}")
        self.do("kill")
        shell(f"ip netns del {self.address}; until umount {self.disk} 2>/dev/null; do sleep 0.05; done")
        self.await_release()
        self.mount()
        kept = {
            name: (path := self.disk / name).exists() and path.read_text() == self.canary
            for name in ("synced", "unsynced")
        }
        self.log.note("power-cut", machine=self.address, **kept)

    def await_release(self):
        """A dying process of another machine may hold the dead file system a moment longer, and a mount would then get that one."""
        while subprocess.check_output(["losetup", "--associated", self.image]):
            time.sleep(0.05)

    def replace_disk(self):
        shell(f"umount {self.disk}")
        self.format()


class AilingMachine(PoweredMachine):
    """It can also have the ailments of ailments.py. `build_slow_disk` must have been called for its folder."""

    def __init__(self, folder, address, disk_mib):
        super().__init__(folder, address, disk_mib)
        self.slow_disk, self.disk_settings = folder / "slow_disk.so", folder / "settings" / address
        self.disk_settings.mkdir(parents=True)

    def spawn(self, command, environment, log):
        if self.roles == ["host"]:
            environment |= {"LD_PRELOAD": str(self.slow_disk), "SLOW_DISK": str(self.disk_settings)}
        return super().spawn(command, environment, log)

    def send(self, number):
        """To its host or its server, and never to its etcd member."""
        self.signal(self.roles[-1], number)


def keep_disks(hosts, folder):
    """Copies the disks of hosts that are off, for rebuild.py."""
    for host in hosts:
        shutil.copytree(host.disk / "host", folder / host.name)


def at_once(action, machines):
    with ThreadPoolExecutor(len(machines)) as workers:
        list(workers.map(action, machines))


def power_off(machines):
    at_once(PoweredMachine.stop_the_disk, machines)
    at_once(PoweredMachine.go_dark, machines)


def power_on(machines):
    at_once(PoweredMachine.boot, machines)
    at_once(lambda machine: machine.do("start"), machines)
