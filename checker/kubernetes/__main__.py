"""Installs the chart, rolls an update and a scale-down out under load, and evaluates the dashboard's queries."""

import argparse
import collections
import json
import shutil
import signal
import sys
import tempfile
import time
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from checker.history import CheckerError
from checker.kubernetes.control_plane import ControlPlane, run_program
from checker.kubernetes.pod_runner import NAMESPACE_PATH, PodRunner
from checker.local.client_load import run_client_load
from checker.recording.final_read import retry_until_success

_DEPLOY = Path(__file__).resolve().parents[2] / "deploy"
_ROLES = ("coordinator", "storage", "ingest", "trainer", "replica")
_ZONE_LABEL = "topology.kubernetes.io/zone"
# The first zone is the largest, so that only the chart's constraint spreads the pods evenly.
_NODE_ZONES = "aaaaabbcc"
_TIMEOUT_S = 600
# The pods share one machine.
_CONFIG = """cluster { shards = 3, partitions = 3 }
node { warm_up_requests = false, max_warm_up = 0s }
controller { failure_timeout = 3s, replica_timeout = 6s }
storage.election_timeout = 4s
"""
_RESOURCES = {"resources": {"limits": {"memory": "3Gi"}}, "javaOptions": "-XX:ActiveProcessorCount=2"}


class ChartCheck:
    def __init__(self, plane: ControlPlane, image: str, executable: Path) -> None:
        self._plane = plane
        self._runner = PodRunner(plane, image)
        self._executable = executable
        self._token_file = plane.directory / "api-token"

    def check_chart(self) -> None:
        self._create_prerequisites()
        self._apply_chart("--set=createCluster=true")
        self._wait_until(lambda: self._fetch_health().get("reasons") == [], "a verdict without reasons")
        self._check_zones()
        seed_urls = [f"http://{container.host}:7401" for container in self._list_containers("ingest")]
        java_options = [f"-Djdk.net.hosts.file={self._runner.hosts_file}"]
        with run_client_load(self._executable, self._token_file, seed_urls, java_options):
            previous_uids = set(self._runner.containers_by_uid)
            self._apply_chart("--set=image.tag=next")
            if previous_uids & self._runner.containers_by_uid.keys():
                raise CheckerError("the update has not replaced every pod")
            self._check_disruption_budget()
            self._apply_chart("--set=image.tag=next", "--set=roles.replica.count=2")
            self._wait_until(self._has_scaled_down, "a healthy verdict without the third replica")
            self._check_dashboard()

    def _create_prerequisites(self) -> None:
        labels = {"pod-security.kubernetes.io/enforce": "restricted"}
        self._plane.call_api("PATCH", NAMESPACE_PATH, {"metadata": {"labels": labels}})
        storage_class = {
            "metadata": {"name": "local", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}},
            "provisioner": "kubernetes.io/no-provisioner",
            "volumeBindingMode": "WaitForFirstConsumer",
        }
        self._plane.call_api("POST", "/apis/storage.k8s.io/v1/storageclasses", storage_class)
        for index, zone in enumerate(_NODE_ZONES):
            node = {
                "metadata": {
                    "name": f"node-{index}",
                    "labels": {"kubernetes.io/hostname": f"node-{index}", _ZONE_LABEL: zone},
                },
                "status": {"capacity": {"cpu": "64", "memory": "256Gi", "pods": "100"}},
            }
            self._plane.call_api("POST", "/api/v1/nodes", node)
            in_zone = {"matchExpressions": [{"key": _ZONE_LABEL, "operator": "In", "values": [zone]}]}
            for volume_index in range(4):
                volume = {
                    "storageClassName": "local",
                    "capacity": {"storage": "1Ti"},
                    "accessModes": ["ReadWriteOnce"],
                    "local": {"path": "/unused"},
                    "nodeAffinity": {"required": {"nodeSelectorTerms": [in_zone]}},
                }
                body = {"metadata": {"name": f"volume-{index}-{volume_index}"}, "spec": volume}
                self._plane.call_api("POST", "/api/v1/persistentvolumes", body)
        run_program(self._executable, "init", "--dir", self._plane.directory)
        files = {name: (self._plane.directory / name).read_text() for name in ("cluster-secret", "api-token")}
        self._plane.call_api("POST", f"{NAMESPACE_PATH}/secrets", {"metadata": {"name": "feed"}, "stringData": files})

    def _apply_chart(self, *options: str) -> None:
        roles = dict.fromkeys(_ROLES, _RESOURCES) | {"trainer": _RESOURCES | {"disk": "10Gi"}}
        values = {"image": {"repository": "tuvalu"}, "secretName": "feed", "config": _CONFIG, "roles": roles}
        command = [
            "helm",
            "upgrade",
            "--install",
            "feed",
            str(_DEPLOY / "helm"),
            f"--kubeconfig={self._plane.kubeconfig}",
        ]
        run_program(*command, "--values=-", *options, input_text=json.dumps(values))
        self._wait_until(self._is_rolled_out, f"the rollout of {' '.join(options)}")

    def _is_rolled_out(self) -> bool:
        return all(
            item["status"].get("observedGeneration") == item["metadata"]["generation"]
            and all(
                item["status"].get(key) == item["spec"]["replicas"]
                for key in ("replicas", "updatedReplicas", "readyReplicas")
            )
            for item in self._plane.call_api("GET", "/apis/apps/v1/namespaces/default/statefulsets")["items"]
        )

    def _check_zones(self) -> None:
        counts = collections.Counter((node["role"], node["zone"]) for node in self._fetch_health()["nodes"])
        if counts != {(role, zone): 2 if role == "storage" else 1 for role in _ROLES for zone in _NODE_ZONES}:
            raise CheckerError(f"expected an even spread over the zones, got {counts}")

    def _check_disruption_budget(self) -> None:
        self._wait_until(lambda: self._evict_pod("feed-coordinator-0"), "the eviction of one coordinator")
        if self._evict_pod("feed-coordinator-1"):
            raise CheckerError("the disruption budget has permitted the eviction of a second coordinator")
        self._wait_until(lambda: len(self._list_containers("coordinator")) == 2, "the evicted coordinator's exit")

    def _evict_pod(self, name: str) -> bool:
        eviction = {"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": name}}
        try:
            self._plane.call_api("POST", f"{NAMESPACE_PATH}/pods/{name}/eviction", eviction)
        except urllib.error.HTTPError as error:
            if error.code != 429:
                raise
            return False
        return True

    def _has_scaled_down(self) -> bool:
        health = self._fetch_health()
        return health.get("verdict") == "healthy" and [node["role"] for node in health["nodes"]].count("replica") == 2

    def _check_dashboard(self) -> None:
        targets = [f"{container.address}:{container.probe_port}" for container in self._list_containers()]
        job = {"job_name": "tuvalu", "scrape_interval": "3s", "static_configs": [{"targets": targets}]}
        configuration = self._plane.directory / "prometheus.yml"
        configuration.write_text(json.dumps({"scrape_configs": [job]}))
        self._plane.start_program(
            "prometheus",
            f"--config.file={configuration}",
            f"--storage.tsdb.path={self._plane.directory}/metrics",
            "--web.listen-address=127.0.0.1:9090",
        )
        self._wait_until(lambda: _has_series(f"count(rate(tuvalu_node_ready[15s])) == {len(targets)}"), "the scrapes")
        for panel in json.loads((_DEPLOY / "grafana-dashboard.json").read_text())["panels"]:
            for target in panel.get("targets", []):
                query = target["expr"].replace("$job", "tuvalu").replace("$__rate_interval", "15s")
                if not _has_series(query):
                    raise CheckerError(f"the panel {panel['title']!r} has no data for: {query}")

    def _fetch_health(self) -> Any:
        url = f"http://{self._list_containers('ingest')[0].address}:7401/v1/health"
        return _fetch_json(url, {"Authorization": f"Bearer {self._token_file.read_text().strip()}"})

    def _list_containers(self, role: str = "") -> list[Any]:
        return [container for container in self._runner.containers_by_uid.values() if role in container.pod_name]

    def _wait_until(self, condition: Callable[[], bool], description: str) -> None:
        def update_and_check() -> bool:
            self._runner.update_pods()
            return condition()

        start_s = time.monotonic()
        retry_until_success(update_and_check, _TIMEOUT_S, description)
        print(f"After {time.monotonic() - start_s:.0f} s: {description}", flush=True)


def _has_series(query: str) -> bool:
    response = _fetch_json(f"http://127.0.0.1:9090/api/v1/query?{urllib.parse.urlencode({'query': query})}", {})
    return bool(response.get("data", {}).get("result"))


def _fetch_json(url: str, headers: dict[str, str]) -> Any:
    """Returns an empty object after an error."""
    try:
        with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=10) as response:
            return json.load(response)
    except OSError:
        return {}


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test-kubernetes")
    parser.add_argument("image", help="the reference that scripts/build-image prints")
    parser.add_argument("executable", type=Path, help="the bin/tuvalu of a distribution")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="tuvalu-kubernetes-"))
    try:
        with ControlPlane(directory) as plane:
            plane.start_programs()
            ChartCheck(plane, arguments.image, arguments.executable).check_chart()
    except CheckerError as error:
        print(f"FAILED: {error}\nThe logs are in {directory}", file=sys.stderr)
        return 1
    shutil.rmtree(directory)
    print("PASSED")
    return 0


if __name__ == "__main__":
    sys.exit(main())
