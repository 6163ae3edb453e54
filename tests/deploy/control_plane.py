"""A real Kubernetes control plane: etcd, the API server, the controllers and the scheduler."""

from __future__ import annotations

import json
import os
import secrets
import ssl
import subprocess
import urllib.request
from contextlib import ExitStack, suppress
from pathlib import Path

from containers import shell
from harness import PATIENCE, ROOT, running, wait_until

TOOLS = ROOT / "build" / "tools"
SERVER = "https://127.0.0.1:6443"

# Kubernetes does not check the certificate of a pod that it probes, nor need we the server's.
UNVERIFIED = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
UNVERIFIED.check_hostname = False
UNVERIFIED.verify_mode = ssl.CERT_NONE


class ControlPlane:
    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self._token = secrets.token_hex()
        config, tokens, key = folder / "kubeconfig", folder / "tokens.csv", folder / "key.pem"
        self.environment = os.environ | {
            "KUBECONFIG": str(config),
            "HOME": str(folder),
            "PATH": f"{TOOLS}:{os.environ['PATH']}",
        }
        tokens.write_text(f"{self._token},admin,admin,system:masters\n")
        shell("openssl", "genrsa", "-out", key)
        self.kubectl("config", "set-cluster", "test", f"--server={SERVER}")
        self.kubectl("config", "set-cluster", "test", "--insecure-skip-tls-verify")
        self.kubectl("config", "set-credentials", "admin", f"--token={self._token}")
        self.kubectl("config", "set-context", "test", "--cluster=test", "--user=admin")
        self.kubectl("config", "use-context", "test")

        def start(program: str, *flags: str) -> None:
            log = stack.enter_context((folder / f"{program}.log").open("w"))
            stack.enter_context(running(TOOLS / program, *flags, stdout=log, stderr=log))

        start("etcd", f"--data-dir={folder}/etcd", "--unsafe-no-fsync")
        start(
            "kube-apiserver",
            "--etcd-servers=http://127.0.0.1:2379",
            f"--cert-dir={folder}",
            f"--token-auth-file={tokens}",
            f"--service-account-key-file={key}",
            f"--service-account-signing-key-file={key}",
            f"--service-account-issuer={SERVER}",
            "--service-cluster-ip-range=10.96.0.0/16",
            "--advertise-address=10.244.0.1",
            "--disable-admission-plugins=ServiceAccount,TaintNodesByCondition",
        )
        wait_until(self._is_ready, "the API server is ready", 3 * PATIENCE)
        common = (f"--kubeconfig={config}", "--leader-elect=false", "--secure-port=0")
        # The nodes send no heartbeats.
        controllers = "--controllers=*,-node-lifecycle-controller"
        start("kube-controller-manager", *common, controllers, "--use-service-account-credentials")
        start("kube-scheduler", *common)

    def _is_ready(self) -> bool:
        with suppress(OSError):
            self.call("GET", "/api/v1/namespaces/default")
            return True
        return False

    def call(self, method: str, path: str, body: dict | None = None) -> dict:
        kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
        headers = {"Authorization": f"Bearer {self._token}", "Content-Type": kind}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(SERVER + path, data, headers, method=method)
        with urllib.request.urlopen(request, timeout=PATIENCE, context=UNVERIFIED) as response:
            return json.load(response)

    def items(self, path: str) -> list[dict]:
        return self.call("GET", path)["items"]

    def kubectl(self, *arguments: object, **options) -> str:
        return shell("kubectl", *arguments, env=self.environment, **options)

    def helm(self, *arguments: object) -> str:
        return shell("helm", *arguments, env=self.environment)

    def refusal(self, *command: object) -> str:
        argv = list(map(str, command))
        done = subprocess.run(argv, env=self.environment, capture_output=True, text=True)
        assert done.returncode > 0, f"it should fail, but said: {done.stdout}"
        return done.stderr
