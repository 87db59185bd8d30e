"""The Helm chart: rendered by Helm's own library, checked against Kubernetes' schemas, and run by kubelet.py."""

import base64
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import helm_python
import kubernetes_validate
import pytest
import yaml
from fixed_text import fixed_text
from kubelet import Kubelet

import trimtab

ROOT = Path(__file__).parents[2]
CHART = ROOT / "deploy/helm/trimtab"
LEAST = {"image": {"repository": "trimtab"}, "data": {"existingClaim": "corpus"}}
MOST = {
    "image": {"repository": "registry.example.org/trimtab", "tag": "x", "pullSecrets": [{"name": "pull"}]},
    "hosts": {
        "antiAffinity": "required",
        "storageClassName": "local",
        "sandbox": True,
        "extraArgs": ["--heartbeat-timeout=8"],
        "nodeSelector": {"kind": "compute"},
        "tolerations": [{"key": "spot", "operator": "Exists"}],
    },
    "spotHosts": {"replicas": 9, "noticeSeconds": 110, "nodeSelector": {"kind": "spot"}},
    "servers": {"antiAffinity": "preferred", "extraArgs": ["--pool=lab"]},
    "etcd": {"replicas": 5},
    "data": {"s3Roots": ["s3://lab/data"]},
    "s3": {"existingSecret": "keys"},
    "archive": "s3://lab/archive",
    "encrypt": False,
    "existingSecret": "mine",
    "service": {"type": "LoadBalancer", "annotations": {"a": "b"}},
    "serviceAccountName": "trainer",
}
JOB = {
    "steps": 1_000_000,
    "tokens_per_step": 512,
    "model": {"layers": 1, "hidden": 8, "heads": 1, "seq_len": 16, "experts": 8, "expert_width": 4},
    "data": {"path": "prose"},
}


def render(values, folder=CHART):
    with helm_python.Chart.load(folder) as chart:
        chart.validate_schema(values)
        files = chart.render(values, name="lab", namespace="research")
    texts = (text for name, text in files.items() if name.endswith(".yaml"))
    return [manifest for text in texts for manifest in yaml.safe_load_all(text) if manifest]


def with_hosts(replicas):
    return render(LEAST | {"hosts": {"replicas": replicas, "cpus": 1}})


@pytest.mark.parametrize("values", [LEAST, MOST])
@pytest.mark.parametrize("version", ["1.33", "1.36"])
def test_every_manifest_is_valid_and_selects_its_own_pods(values, version):
    manifests = render(values)
    for manifest in manifests:
        kubernetes_validate.validate(manifest, version, strict=True)
    of = {(it["kind"], it["metadata"]["name"]): it["spec"] for it in manifests if "spec" in it}
    for name in ("lab-host", "lab-server", "lab-etcd"):
        labels = of["StatefulSet", name]["template"]["metadata"]["labels"]
        assert of["PodDisruptionBudget", name]["selector"]["matchLabels"] == labels
        assert of["Service", of["StatefulSet", name]["serviceName"]]["selector"] == labels
    assert of["Service", "lab"]["selector"] == of["Service", "lab-server"]["selector"]


@pytest.mark.parametrize(
    ("values", "complaint"),
    [
        ({"data": LEAST["data"]}, "set image.repository"),
        ({"image": LEAST["image"]}, "set data.s3Roots"),
        (LEAST | {"etcd": {"replicas": 2}}, "etcd/replicas"),
        (LEAST | {"hosts": {"replica": 9}}, "replica"),
    ],
)
def test_bad_values_are_named(values, complaint):
    with pytest.raises(helm_python.HelmError, match=complaint):
        render(values)


def test_scaling_the_hosts_restarts_no_pod():
    few, many = (
        [it["spec"]["template"] for it in with_hosts(n) if it["kind"] == "StatefulSet"] for n in (3, 99)
    )
    assert few == many


def test_the_servers_are_told_how_many_hosts_to_expect():
    of = {(it["kind"], it["metadata"]["name"]): it for it in with_hosts(7)}
    (server,) = of["StatefulSet", "lab-server"]["spec"]["template"]["spec"]["containers"]
    (count,) = [it["valueFrom"] for it in server["env"] if it["name"] == "TRIMTAB_EXPECT_HOSTS"]
    assert of["ConfigMap", count["configMapKeyRef"]["name"]]["data"][count["configMapKeyRef"]["key"]] == "7"


def test_spot_hosts_have_their_notice_and_neither_a_volume_nor_a_budget_nor_a_vote():
    of = {(it["kind"], it["metadata"]["name"]): it for it in render(MOST)}
    stable, spot = (of["StatefulSet", name]["spec"] for name in ("lab-host", "lab-spot"))
    pod = spot["template"]["spec"]
    assert {"--spot", "--notice=110", "--heartbeat-timeout=8"} <= set(pod["containers"][0]["args"])
    assert "--spot" not in stable["template"]["spec"]["containers"][0]["args"]
    assert (pod["terminationGracePeriodSeconds"], pod["nodeSelector"]) == (115, {"kind": "spot"})
    assert "volumeClaimTemplates" not in spot and {"name": "state", "emptyDir": {}} in pod["volumes"]
    assert ("PodDisruptionBudget", "lab-spot") not in of
    assert of["ConfigMap", "lab"]["data"]["hosts"] == "4"


@pytest.mark.parametrize("spot_hosts", [{}, {"spotHosts": {"replicas": 2}}])
def test_an_upgrade_that_reuses_the_values_of_the_first_chart_gets_the_later_defaults(tmp_path, spot_hosts):
    first_keys = {
        "hosts": "replicas cpus memory storage storageClassName antiAffinity extraArgs nodeSelector tolerations",
        "servers": "replicas resources antiAffinity extraArgs nodeSelector tolerations",
        "etcd": "replicas resources storage storageClassName antiAffinity nodeSelector tolerations",
    }
    others = "image data s3 archive encrypt existingSecret service serviceAccountName clusterDomain"
    today = yaml.safe_load((CHART / "values.yaml").read_text())
    first = {part: {key: today[part][key] for key in keys.split()} for part, keys in first_keys.items()}
    # Helm then takes the installed chart's values for those of the new one.
    reusing = shutil.copytree(CHART, tmp_path / "trimtab")
    (reusing / "values.yaml").write_text(yaml.safe_dump(first | {key: today[key] for key in others.split()}))
    values = LEAST | {"existingSecret": "mine"} | spot_hosts
    assert render(values, reusing) == render(values)


def test_a_leader_has_time_to_stop_and_a_spot_pod_fits_its_nodes_shutdown_and_disk():
    sets = [it for it in render(LEAST | {"spotHosts": {"replicas": 1}}) if it["kind"] == "StatefulSet"]
    pods = {it["metadata"]["name"]: it["spec"]["template"]["spec"] for it in sets}
    assert pods["lab-server"]["terminationGracePeriodSeconds"] == 25
    (spot,) = pods["lab-spot"]["containers"]
    assert {"--notice=15", "--disk-mib=65536"} <= set(spot["args"])
    assert spot["resources"]["requests"]["ephemeral-storage"] == "64Gi"


def test_the_containers_form_a_pool_that_grows_and_survives_losing_pods(tmp_path):
    if not all(map(shutil.which, ("bwrap", "etcd", "ip", "unshare"))):
        pytest.skip("bubblewrap, etcd, iproute2 and unshare are not all installed")
    apart = ["unshare", "--map-root-user", "--mount-proc", "--net", "--pid", "--fork", "--kill-child"]
    subprocess.run([*apart, sys.executable, __file__, tmp_path], check=True, timeout=1200)


def run_pool(folder):
    trimtab.prepare(folder / "claims/corpus/prose", {"prose": fixed_text()})
    kubelet = Kubelet(folder, "research")
    kubelet.apply(with_hosts(3))
    kubelet.until(lambda: all(pod.passes_probes() for pod in kubelet.pods.values()))
    secret = {key: base64.b64decode(value).decode() for key, value in kubelet.secrets["lab"].items()}
    (folder / "ca.crt").write_text(secret["ca.crt"])
    urls = ",".join(f"https://lab-server-{n}.lab-server.research.svc.cluster.local:7400" for n in range(2))
    pool = trimtab.Pool(url=urls, token=secret["token"], authority=folder / "ca.crt")
    job = pool.submit(JOB, hosts=4)

    def trains_on(*numbers):
        def has_those_hosts():
            return sorted(job._run("status")[0]["hosts"]) == [f"lab-host-{number}" for number in numbers]

        kubelet.until(has_those_hosts)
        step = job.status().saved_step
        kubelet.until(lambda: job.status().saved_step > step + 5 and has_those_hosts())

    trains_on(0, 1, 2)
    kubelet.apply(with_hosts(4))
    trains_on(0, 1, 2, 3)
    lost = kubelet.delete("lab-host-1", with_volume=True)
    trains_on(0, 2, 3)
    kubelet.create(*lost)
    trains_on(0, 1, 2, 3)
    # One of the two leads. Every pod comes back at a new address.
    for name in ("lab-server-0", "lab-server-1", "lab-etcd-0"):
        kubelet.create(*kubelet.delete(name, with_volume=name == "lab-etcd-0"))
        kubelet.until(kubelet.pods[name].passes_probes)
        trains_on(0, 1, 2, 3)
    job.cancel()

    found = list(job.steps().digest)
    oracle = pool.submit(JOB, hosts=2)
    kubelet.until(lambda: oracle.status().saved_step >= len(found))
    oracle.cancel()
    assert found == list(oracle.steps().digest)[: len(found)]
    print(f"{len(found)} steps were the same as those of an undisturbed job")


if __name__ == "__main__":
    run_pool(Path(sys.argv[1]))


def test_the_package_the_chart_and_the_changelog_have_the_version_of_the_program():
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    package = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]
    chart = yaml.safe_load((CHART / "Chart.yaml").read_text())
    assert package["version"] == chart["version"] == chart["appVersion"] == version
    assert f"\n| {version} |" in (ROOT / "CHANGELOG.md").read_text()
