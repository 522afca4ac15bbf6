"""Stands in for the kubelets and the DNS: runs each pod with runc on a loopback address of its own, and probes it."""

import base64
import contextlib
import http.client
import itertools
import json
import os
import shutil
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from checker.history import CheckerError
from checker.kubernetes.control_plane import API_PORT, ControlPlane, run_program

NAMESPACE_PATH = "/api/v1/namespaces/default"
_DNS_DELAY_S = 5


@dataclass
class Container:
    pod_name: str
    host: str
    address: str
    probe_port: int
    start_s: float
    process: subprocess.Popen[bytes]
    is_ready: bool = False
    is_stopping: bool = False

    def has_dns_record(self) -> bool:
        return time.monotonic() - self.start_s > _DNS_DELAY_S


class PodRunner:
    def __init__(self, plane: ControlPlane, image: str) -> None:
        self._plane = plane
        self._bundle = plane.directory / "image"
        self._addresses = (f"127.0.1.{index}" for index in itertools.count(1))
        self.hosts_file = plane.directory / "hosts"
        self.containers_by_uid: dict[str, Container] = {}
        run_program("umoci", "unpack", "--image", image, self._bundle)
        self.hosts_file.touch()
        plane.callback(self._kill_containers)

    def update_pods(self) -> None:
        """Starts, probes and stops the containers once."""
        for pod in self._plane.call_api("GET", f"{NAMESPACE_PATH}/pods")["items"]:
            container = self.containers_by_uid.get(pod["metadata"]["uid"])
            if "deletionTimestamp" in pod["metadata"]:
                self._stop_pod(pod)
            elif container is None and "nodeName" in pod["spec"]:
                self.containers_by_uid[pod["metadata"]["uid"]] = self._start_container(pod)
            elif container is not None:
                self._probe_container(pod, container)
        records = [
            f"{container.address} {container.pod_name} {container.host if container.has_dns_record() else ''}\n"
            for container in self.containers_by_uid.values()
        ]
        # The file is bind-mounted, so it is overwritten in place, and is never empty in between.
        with self.hosts_file.open("r+") as file:
            file.write("".join([f"127.0.0.1 localhost {os.uname().nodename}\n", *records]).ljust(8192))

    def _start_container(self, pod: Any) -> Container:
        name, uid, spec = pod["metadata"]["name"], pod["metadata"]["uid"], pod["spec"]
        (definition,) = spec["containers"]
        fields = {"metadata.name": name, "spec.nodeName": spec["nodeName"]}
        environment = {"KUBERNETES_SERVICE_HOST": "127.0.0.1", "KUBERNETES_SERVICE_PORT": str(API_PORT)} | {
            entry["name"]: fields[entry["valueFrom"]["fieldRef"]["fieldPath"]]
            if "valueFrom" in entry
            else entry.get("value", "")
            for entry in definition["env"]
        }
        directory = self._plane.directory / "pods" / uid
        sources = {volume["name"]: self._create_volume(pod, volume, directory) for volume in spec["volumes"]}
        mounts = [
            (sources[mount["name"]], mount["mountPath"], mount.get("readOnly")) for mount in definition["volumeMounts"]
        ]
        runtime = json.loads((self._bundle / "config.json").read_text())
        runtime["root"] = {"path": str(self._bundle / "rootfs"), "readonly": True}
        runtime["hostname"] = name
        runtime["process"] |= {
            "terminal": False,
            "args": [word.replace("$(POD_NAME)", name) for word in definition["command"] + definition["args"]],
            "env": runtime["process"]["env"] + [f"{key}={value}" for key, value in environment.items()],
            "user": {"uid": spec["securityContext"]["runAsUser"], "gid": spec["securityContext"]["fsGroup"]},
            "capabilities": {},
            "rlimits": [],
        }
        runtime["mounts"] += [
            {"source": str(source), "destination": target, "options": ["bind", "ro" if is_read_only else "rw"]}
            for source, target, is_read_only in [*mounts, (self.hosts_file, "/etc/hosts", True)]
        ]
        runtime["linux"]["namespaces"] = [{"type": kind} for kind in ("pid", "ipc", "uts", "mount")]
        memory_gib = int(definition["resources"]["limits"]["memory"].removesuffix("Gi"))
        runtime["linux"]["resources"]["memory"] = {"limit": memory_gib << 30}
        (directory / "config.json").write_text(json.dumps(runtime))
        with (self._plane.directory / f"{name}.log").open("a") as log:
            command = [*self._get_runc_command(), "run", "--bundle", str(directory), uid]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        host = f"{spec['hostname']}.{spec['subdomain']}.default.svc"
        port = definition["ports"][0]["containerPort"]
        return Container(name, host, next(self._addresses), port, time.monotonic(), process)

    def _create_volume(self, pod: Any, volume: Any, pod_directory: Path) -> Path:
        directory, files, mode = pod_directory / str(volume["name"]), {}, 0o644
        if "persistentVolumeClaim" in volume:
            directory = self._plane.directory / "volumes" / volume["persistentVolumeClaim"]["claimName"]
        elif "configMap" in volume:
            files = self._plane.call_api("GET", f"{NAMESPACE_PATH}/configmaps/{volume['configMap']['name']}")["data"]
        elif "secret" in volume:
            secret = self._plane.call_api("GET", f"{NAMESPACE_PATH}/secrets/{volume['secret']['secretName']}")
            files = {key: base64.b64decode(value).decode() for key, value in secret["data"].items()}
            mode = volume["secret"]["defaultMode"]
        elif "projected" in volume:
            path = f"{NAMESPACE_PATH}/serviceaccounts/{pod['spec']['serviceAccountName']}/token"
            token = self._plane.call_api("POST", path, {"spec": {}})["status"]["token"]
            files = {"token": token, "ca.crt": self._plane.certificate.read_text()}
        directory.mkdir(parents=True, exist_ok=True)
        group_id = pod["spec"]["securityContext"]["fsGroup"]
        os.chown(directory, 0, group_id)
        directory.chmod(0o2770)
        for name, content in files.items():
            (directory / name).write_text(content)
            (directory / name).chmod(mode)
        return directory

    def _probe_container(self, pod: Any, container: Container) -> None:
        if container.process.poll() is not None:
            raise CheckerError(f"{container.pod_name} exited by itself with {container.process.returncode}")
        path = pod["spec"]["containers"][0]["readinessProbe"]["httpGet"]["path"]
        is_ready = False
        with contextlib.suppress(OSError, http.client.HTTPException):
            urllib.request.urlopen(f"http://{container.address}:{container.probe_port}{path}", timeout=3).close()
            is_ready = True
        if is_ready != container.is_ready:
            container.is_ready = is_ready
            change_time = f"{datetime.now(UTC):%Y-%m-%dT%H:%M:%SZ}"
            condition = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": change_time}
            status = {"phase": "Running", "conditions": [condition]}
            self._plane.call_api("PATCH", f"{NAMESPACE_PATH}/pods/{container.pod_name}/status", {"status": status})

    def _stop_pod(self, pod: Any) -> None:
        uid = pod["metadata"]["uid"]
        container = self.containers_by_uid.get(uid)
        if container is None or container.process.poll() is not None:
            self.containers_by_uid.pop(uid, None)
            shutil.rmtree(self._plane.directory / "pods" / uid, ignore_errors=True)
            self._plane.call_api("DELETE", f"{NAMESPACE_PATH}/pods/{pod['metadata']['name']}?gracePeriodSeconds=0")
        elif not container.is_stopping:
            container.is_stopping = True
            run_program(*self._get_runc_command(), "kill", uid, "TERM")

    def _kill_containers(self) -> None:
        for uid, container in self.containers_by_uid.items():
            subprocess.run([*self._get_runc_command(), "kill", uid, "KILL"], check=False)
            container.process.wait()

    def _get_runc_command(self) -> list[str]:
        return ["runc", f"--root={self._plane.directory}/runc"]
