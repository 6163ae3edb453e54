"""Release 0.4 as its users have it, put together from what `make released` has built."""

import shutil
from pathlib import Path

from containers import Image, Sandbox, built, shell
from control_plane import TOOLS
from harness import BIN
from released import RELEASED_BIN, RELEASED_SOURCE, RELEASED_VERSION


def current_version() -> str:
    return built("*-image.tar").name.split("-")[1]


def current_package() -> Path:
    (package,) = BIN.parent.glob(f"poolkv_{current_version()}_*.deb")
    return package


def released_package(folder: Path) -> Path:
    """Its programs, units and scripts are the release's own."""
    tree, package = folder / "released-package", folder / "released.deb"
    shutil.copytree(RELEASED_BIN, tree / "usr/bin", ignore=shutil.ignore_patterns("record-*"))
    shutil.copytree(RELEASED_SOURCE / "deploy/systemd", tree / "usr/lib/systemd/system")
    shutil.copytree(RELEASED_SOURCE / "deploy/debian", tree / "DEBIAN")
    fields = ("Package", "Architecture", "Depends", "Maintainer", "Description")
    control = shell("dpkg-deb", "--field", current_package(), *fields)
    (tree / "DEBIAN/control").write_text(f"Version: {RELEASED_VERSION}\n{control}")
    shell("dpkg-deb", "--build", "-Znone", tree, package)
    return package


def install(package: Path, image: Image) -> str:
    sandbox = Sandbox(image, mounts=[(package, "/tmp/poolkv.deb", True)])
    sandbox.capabilities = ("CHOWN", "DAC_OVERRIDE", "FOWNER")
    return sandbox.run("dpkg", "--install", "/tmp/poolkv.deb")


def pack_released_chart(folder: Path) -> Path:
    chart = RELEASED_SOURCE / "deploy/helm/poolkv"
    shell(TOOLS / "helm", "package", "--destination", folder, chart)
    return folder
