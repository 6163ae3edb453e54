"""An operator's own certificate authority, with a root and an intermediate, run by `openssl`."""

import subprocess
import time
from pathlib import Path

ROLES = ("master", "owner", "operator", "monitor")
P256 = ("ec", "-pkeyopt", "ec_paramgen_curve:P-256")
RSA = ("rsa:2048",)
YEAR = 365 * 86400

_SETTINGS = """
[ca]
default_ca = it
[it]
database = index
serial = serial
new_certs_dir = .
default_md = sha256
unique_subject = no
policy = any
[any]
commonName = supplied
[signer]
basicConstraints = critical,CA:TRUE
keyUsage = keyCertSign
[node]
extendedKeyUsage = serverAuth,clientAuth
[client]
extendedKeyUsage = clientAuth
"""


class Authority:
    """Times are seconds since 1970. Every certificate has begun an hour ago."""

    def __init__(self, folder: Path, intermediate_ends: int | None = None) -> None:
        self._folder = folder
        folder.mkdir()
        (folder / "index").touch()
        (folder / "serial").write_text("01")
        (folder / "settings").write_text(_SETTINGS)
        self._sign("root", "signer", "root")
        self._sign("intermediate", "signer", "root", intermediate_ends)

    def issue(
        self,
        into: Path,
        role: str,
        ends: int | None = None,
        key: tuple[str, ...] = P256,
        use: str = "node",
    ) -> Path:
        self._sign(role, use, "intermediate", ends, key)
        into.mkdir(parents=True, exist_ok=True)
        (into / "ca.pem").write_text(self._read("root.pem"))
        (into / "cert.pem").write_text(self._read(f"{role}.pem") + self._read("intermediate.pem"))
        (into / "key.pem").write_text(self._read(f"{role}.key"))
        return into

    def issue_all(self, into: Path, ends: int | None = None) -> None:
        for role in ROLES:
            self.issue(into / role, role, ends)

    def _read(self, name: str) -> str:
        return (self._folder / name).read_text()

    def _sign(
        self,
        name: str,
        use: str,
        signer: str,
        ends: int | None = None,
        key: tuple[str, ...] = P256,
    ) -> None:
        now = int(time.time())
        start, end = (
            time.strftime("%Y%m%d%H%M%SZ", time.gmtime(each))
            for each in (now - 3600, ends or now + YEAR)
        )
        issuer = "-selfsign" if signer == name else f"-cert {signer}.pem"
        for line in (
            f"req -new -newkey {' '.join(key)} -nodes -keyout {name}.key -subj /CN={name} -out csr",
            f"ca -batch -notext -config settings -extensions {use} {issuer} -keyfile {signer}.key"
            f" -startdate {start} -enddate {end} -in csr -out {name}.pem",
        ):
            command = ["openssl", *line.split()]
            subprocess.run(command, cwd=self._folder, check=True, capture_output=True)
