import os
import shutil
import tempfile
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from last_release import install, released_package

from containers import Image, Sandbox, built
from control_plane import ControlPlane
from nodes import Network, Nodes
from released import RELEASED_VERSION


@pytest.fixture(scope="session")
def scratch():
    """Unlike pytest's own folders, it is not kept: the images are large."""
    assert os.getpid() == 1, "these tests need namespaces of their own: run `make test-deploy`"
    folder = Path(tempfile.mkdtemp(prefix="poolkv-deploy-"))
    yield folder
    shutil.rmtree(folder)


@pytest.fixture(scope="session")
def network(scratch):
    return Network()


@pytest.fixture(scope="session")
def api(scratch, network):
    with ExitStack() as stack:
        yield ControlPlane(Path(tempfile.mkdtemp(dir=scratch)), stack)


@pytest.fixture(scope="session")
def old_package(scratch: Path) -> Path:
    return released_package(scratch)


@pytest.fixture(scope="session")
def nodes(api, network, scratch, old_package):
    """Their registry has each release's image, and in place of vLLM's one with only the wheel."""
    name, poolkv = Image.load(built("*-image.tar"), scratch / "image")
    _, released = Image.load(built("*-image.tar"), scratch / "released-image")
    install(old_package, released)
    engine = Image.with_only_python("bookworm", scratch / "engine")
    Sandbox(engine).run("pip", "install", "--no-index", "--find-links", "build/dist", "poolkv")
    images = {
        name.replace("localhost", "registry.example.com"): poolkv,
        f"registry.example.com/poolkv:{RELEASED_VERSION}": released,
        "registry.example.com/vllm-with-poolkv": engine,
    }
    with closing(Nodes(api, network, images, scratch)) as started:
        yield started
