"""A real S3 server for tests: Ceph's gateway, with one monitor and one storage daemon that keeps objects in memory."""

import signal
import socket
import subprocess
import time
import uuid

import boto3

TIMEOUT_S = 180
KEYS = {"AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test-secret"}
CONFIG = """
[global]
fsid = {fsid}
mon_host = v2:127.0.0.1:{monitor_port}
public_addr = 127.0.0.1
ms_bind_msgr1 = false
ms_mon_client_mode = crc
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
run_dir = {folder}
admin_socket =
log_file = {folder}/$name.log
mon_cluster_log_file = {folder}/cluster.log
mon_data = {folder}/mon
mon_data_avail_crit = 0
paxos_propose_interval = 0.01
paxos_min_wait = 0.001
osd_data = {folder}/osd
osd_objectstore = memstore
osd_crush_chooseleaf_type = 0
osd_pool_default_size = 1
osd_pool_default_pg_num = 1
osd_pool_default_pg_autoscale_mode = off
rgw_rados_pool_pg_num_min = 1
rgw_data = {folder}
rgw_thread_pool_size = 16
rgw_frontends = beast endpoint=127.0.0.1:{port}
"""


class S3Server:
    """Has one bucket, named `bucket`. `env` lets a process use it."""

    def __init__(self, folder):
        self.folder, self.port, self.daemons = folder, reserved_port(), {}
        endpoint = f"http://127.0.0.1:{self.port}"
        self.env = {"AWS_ENDPOINT_URL": endpoint, **KEYS}
        keys = {name.lower(): value for name, value in KEYS.items()}
        self.client = boto3.client("s3", endpoint_url=endpoint, region_name="us-east-1", **keys)

    def start(self):
        fsid, monitor_port, folder = uuid.uuid4(), reserved_port(), self.folder
        config = CONFIG.format(fsid=fsid, monitor_port=monitor_port, folder=folder, port=self.port)
        (folder / "ceph.conf").write_text(config)
        (folder / "osd").mkdir()
        monitor = ["--addv", "a", f"[v2:127.0.0.1:{monitor_port}]"]
        self._run("monmaptool", "--create", f"--fsid={fsid}", *monitor, folder / "monmap")
        self._run("ceph-mon", "--mkfs", "--id=a", f"--monmap={folder}/monmap")
        self._spawn("ceph-mon", "--id=a")
        self._run("ceph", "osd", "create")
        self._run("ceph-osd", "--mkfs", "--id=0")
        self._spawn("ceph-osd", "--id=0")
        access, secret = KEYS.values()
        user = ["--uid=test", "--display-name=test", f"--access-key={access}", f"--secret-key={secret}"]
        self._run("radosgw-admin", "user", "create", *user)
        self.start_gateway()
        self.client.create_bucket(Bucket="bucket")

    def start_gateway(self):
        self._spawn("radosgw")
        deadline = time.monotonic() + TIMEOUT_S
        while not is_listening(self.port):
            assert time.monotonic() < deadline, f"the gateway did not start; see {self.folder}"
            time.sleep(0.1)

    def kill_gateway(self):
        self.daemons["radosgw"].kill()
        self.daemons["radosgw"].wait()

    def pause_gateway(self, paused):
        self.daemons["radosgw"].send_signal(signal.SIGSTOP if paused else signal.SIGCONT)

    def stop(self):
        for daemon in self.daemons.values():
            daemon.kill()
            daemon.wait()

    def _run(self, program, *arguments):
        command = [program, f"--conf={self.folder}/ceph.conf", *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=TIMEOUT_S)

    def _spawn(self, program, *arguments):
        command = [program, f"--conf={self.folder}/ceph.conf", "-f", *arguments]
        self.daemons[program] = subprocess.Popen(command, stderr=subprocess.DEVNULL)


def reserved_port():
    """A port on which a server may listen. It stays bound, so that the kernel gives it to nobody else."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind(("127.0.0.1", 0))
    port = holder.getsockname()[1]
    holder.detach()
    return port


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0
