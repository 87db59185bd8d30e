"""Stands in for Kubernetes on one machine, so that the chart's containers can run exactly as they are rendered.

Each pod gets a network namespace with a new address at every start, a name in "DNS", its volumes and secrets at
their paths, a read-only root and its own user. A container that exits is started again, and probes are made as
they are written. There is no scheduler, so resources, affinity and disruption budgets have no effect.

It must run as root of its own user, mount, network and process namespaces. With `TRIMTAB_IMAGE_ROOT` set to an
unpacked image, pods use that image's files and entry point in place of this machine's.
"""

import base64
import http.client
import itertools
import os
import re
import shutil
import socket
import ssl
import subprocess
import time
from pathlib import Path

from trimtab._program import find_program

TIMEOUT_S = 240
IMAGE_ROOT = os.environ.get("TRIMTAB_IMAGE_ROOT")


def ip(line):
    subprocess.run(["ip", *line.split()], check=True)


class Kubelet:
    def __init__(self, folder, namespace):
        self.folder, self.namespace, self.pods, self.secrets = folder, namespace, {}, {}
        self.config_maps = {}
        self.numbers = itertools.count(2)
        self.hosts_file = folder / "hosts"
        self.hosts_file.touch()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/run"], check=True)
        subprocess.run(["mount", "--bind", self.hosts_file, "/etc/hosts"], check=True)
        for line in ("link add pods type bridge", "addr add 10.244.0.1/24 dev pods", "link set pods up"):
            ip(line)

    def apply(self, manifests):
        """Starts the pods that are new. As in the chart's `lookup`, a secret that exists is kept."""
        for manifest in manifests:
            if manifest["kind"] == "Secret":
                self.secrets.setdefault(manifest["metadata"]["name"], manifest["data"])
            elif manifest["kind"] == "ConfigMap":
                self.config_maps[manifest["metadata"]["name"]] = manifest["data"]
        for stateful_set in (manifest for manifest in manifests if manifest["kind"] == "StatefulSet"):
            for index in range(stateful_set["spec"]["replicas"]):
                name = f"{stateful_set['metadata']['name']}-{index}"
                if name not in self.pods:
                    self.create(name, stateful_set["spec"])

    def create(self, name, spec):
        self.pods[name] = pod = Pod(self, name, spec, next(self.numbers))
        domain = f"{self.namespace}.svc.cluster.local"
        lines = [f"{it.address} {it.name}.{it.spec['serviceName']}.{domain}\n" for it in self.pods.values()]
        # In place and in one write, since pods have this very file mounted.
        with self.hosts_file.open("r+") as file:
            file.write("".join(["127.0.0.1 localhost\n", *lines]).ljust(4000))
        pod.start()

    def delete(self, name, *, with_volume):
        """Cuts a pod off and kills it, as the loss of its node would. Returns what `create` needs."""
        pod = self.pods.pop(name)
        ip(f"link del pod{pod.number}")
        pod.process.kill()
        pod.process.wait()
        if with_volume:
            (self.folder / f"claims/state-{name}").rename(pod.folder / "lost")
        return name, pod.spec

    def until(self, condition):
        deadline = time.monotonic() + TIMEOUT_S
        while not condition():
            assert time.monotonic() < deadline, f"the pods' logs are in {self.folder}"
            for pod in self.pods.values():
                if pod.process.poll() is not None:
                    assert pod.process.returncode != 2, (pod.folder / "log").read_text()
                    pod.start()
            time.sleep(0.2)


class Pod:
    def __init__(self, kubelet, name, spec, number):
        self.kubelet, self.name, self.spec, self.number = kubelet, name, spec, number
        self.address, self.folder = f"10.244.0.{number}", kubelet.folder / f"pods/{name}-{number}"
        self.pod_spec = spec["template"]["spec"]
        (self.container,) = self.pod_spec["containers"]
        self.folder.mkdir(parents=True)
        ip(f"netns add pod{number}")
        ip(f"link add pod{number} up master pods type veth peer name eth0 netns pod{number}")
        for line in (f"addr add {self.address}/24 dev eth0", "link set eth0 up", "link set lo up"):
            ip(f"-netns pod{number} {line}")

    def start(self):
        fields = {
            "metadata.name": self.name,
            "status.podIP": self.address,
            "spec.nodeName": f"node-{self.name}",
        }

        def look_up(source):
            if reference := source.get("configMapKeyRef"):
                return self.kubelet.config_maps[reference["name"]][reference["key"]]
            return fields[source["fieldRef"]["fieldPath"]]

        env = {it["name"]: it.get("value") or look_up(it["valueFrom"]) for it in self.container["env"]}
        arguments = [re.sub(r"\$\((\w+)\)", lambda found: env[found[1]], it) for it in self.container["args"]]
        user = str(self.pod_spec["securityContext"]["runAsUser"])
        sandbox = ["--unshare-user", "--unshare-pid", "--die-with-parent", "--uid", user, "--gid", user]
        for part in ("usr", "bin", "lib", "lib64", *(["opt"] if IMAGE_ROOT else [])):
            sandbox += ["--ro-bind-try", Path(IMAGE_ROOT or "/", part), f"/{part}"]
        if not IMAGE_ROOT:
            sandbox += ["--ro-bind", shutil.which(find_program()), "/opt/trimtab/bin/trimtab"]
        sandbox += ["--ro-bind", self.kubelet.hosts_file, "/etc/hosts", "--proc", "/proc", "--dev", "/dev"]
        for mount in self.container["volumeMounts"]:
            kind = "--ro-bind" if mount.get("readOnly") else "--bind"
            sandbox += [kind, self.volume(mount["name"]), mount["mountPath"]]
        entry_point = ["--as-pid-1", "tini", "--", "trimtab"] if IMAGE_ROOT else ["trimtab"]
        enter = [shutil.which("ip"), "netns", "exec", f"pod{self.number}", shutil.which("bwrap")]
        command = [*enter, *sandbox, "--remount-ro", "/", *entry_point, *arguments]
        with (self.folder / "log").open("a") as log:
            self.process = subprocess.Popen(
                command, env=env | {"PATH": "/opt/trimtab/bin:/usr/bin"}, stderr=log
            )

    def volume(self, name):
        claimed = {
            it["metadata"]["name"]: f"{name}-{self.name}" for it in self.spec.get("volumeClaimTemplates", [])
        }
        volume = {} if name in claimed else next(it for it in self.pod_spec["volumes"] if it["name"] == name)
        claim = claimed.get(name) or volume.get("persistentVolumeClaim", {}).get("claimName")
        folder = self.kubelet.folder / "claims" / claim if claim else self.folder / name
        folder.mkdir(parents=True, exist_ok=True)
        for item in volume.get("secret", {}).get("items", []):
            value = self.kubelet.secrets[volume["secret"]["secretName"]][item["key"]]
            (folder / item["path"]).write_bytes(base64.b64decode(value))
        return folder

    def passes_probes(self):
        return all(self.passes(probe) for key, probe in self.container.items() if key.endswith("Probe"))

    def passes(self, probe):
        name = (probe.get("httpGet") or probe["tcpSocket"])["port"]
        port = next(it["containerPort"] for it in self.container["ports"] if it["name"] == name)
        try:
            if "tcpSocket" in probe:
                socket.create_connection((self.address, port), timeout=5).close()
                return True
            assert probe["httpGet"]["scheme"] == "HTTPS"
            # A kubelet does not check certificates either.
            request = http.client.HTTPSConnection(
                self.address, port, timeout=5, context=ssl._create_unverified_context()
            )
            request.request("GET", probe["httpGet"]["path"])
            return request.getresponse().status == 200
        except OSError:
            return False
