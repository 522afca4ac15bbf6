"""A Kubernetes control plane on loopback, without kubelets."""

import contextlib
import json
import secrets
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

from checker.history import CheckerError
from checker.recording.final_read import retry_until_success

API_PORT = 6443
_START_TIMEOUT_S = 180
_CONTROLLERS = "statefulset,disruption,persistentvolume-binder,serviceaccount,garbagecollector,root-ca-cert-publisher"


def run_program(*command: str | Path, input_text: str | None = None) -> str:
    result = subprocess.run(command, input=input_text, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise CheckerError(f"{command[0]} {command[1]} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


class ControlPlane(contextlib.ExitStack):
    """Its programs run until the context exits."""

    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.certificate = directory / "certificates" / "apiserver.crt"
        self.kubeconfig = directory / "kubeconfig"
        self._token = secrets.token_hex()

    def start_programs(self) -> None:
        key, tokens = self.directory / "accounts.key", self.directory / "tokens.csv"
        run_program("openssl", "genrsa", "-out", key)
        tokens.write_text(f"{self._token},admin,admin,system:masters\n")
        self.start_program("etcd", f"--data-dir={self.directory}/etcd")
        self.start_program(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            "--bind-address=127.0.0.1",
            "--advertise-address=127.0.0.1",
            f"--secure-port={API_PORT}",
            "--endpoint-reconciler-type=none",
            f"--cert-dir={self.certificate.parent}",
            f"--token-auth-file={tokens}",
            "--authorization-mode=RBAC",
            "--disable-admission-plugins=TaintNodesByCondition",
            "--service-cluster-ip-range=10.96.0.0/24",
            "--service-account-issuer=https://kubernetes.default.svc",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
        )
        retry_until_success(self._is_ready, _START_TIMEOUT_S, "the start of kube-apiserver")
        server = {"server": f"https://127.0.0.1:{API_PORT}", "certificate-authority": str(self.certificate)}
        configuration = {
            "clusters": [{"name": "local", "cluster": server}],
            "users": [{"name": "admin", "user": {"token": self._token}}],
            "contexts": [{"name": "local", "context": {"cluster": "local", "user": "admin"}}],
            "current-context": "local",
        }
        self.kubeconfig.write_text(json.dumps(configuration))
        self.kubeconfig.chmod(0o600)
        options = [f"--kubeconfig={self.kubeconfig}", "--leader-elect=false", "--secure-port=0"]
        self.start_program("kube-controller-manager", *options, f"--controllers={_CONTROLLERS}")
        self.start_program("kube-scheduler", *options)

    def start_program(self, name: str, *arguments: str) -> None:
        with (self.directory / f"{name}.log").open("w") as log:
            process = self.enter_context(subprocess.Popen([name, *arguments], stdout=log, stderr=log))
        self.callback(process.kill)

    def call_api(self, method: str, path: str, body: Any = None) -> Any:
        content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
        request = urllib.request.Request(
            f"https://127.0.0.1:{API_PORT}{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self._token}", "Content-Type": content_type},
            method=method,
        )
        context = ssl.create_default_context(cafile=self.certificate)
        with urllib.request.urlopen(request, timeout=30, context=context) as response:
            return json.load(response)

    def _is_ready(self) -> bool:
        with contextlib.suppress(OSError):
            return bool(self.call_api("GET", "/api/v1/namespaces/default"))
        return False
