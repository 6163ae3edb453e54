"""The examples, built and run as their comments say."""

import subprocess
import sys

from harness import ROOT


def check_output(*command):
    return subprocess.check_output([str(part) for part in command], text=True)


def test_the_python_example(cluster):
    sockets = [owner.socket for owner in cluster.owners[:2]]
    output = check_output(sys.executable, ROOT / "examples" / "quickstart.py", *sockets)
    assert "restored 4 of 5 blocks, intact" in output


def test_the_cpp_example_finds_the_installed_package(cluster, tmp_path):
    prefix, build = tmp_path / "prefix", tmp_path / "build"
    check_output("cmake", "--install", ROOT / "build", "--prefix", prefix, "--component", "client")
    source = ROOT / "examples" / "cpp"
    check_output("cmake", "-G", "Ninja", "-S", source, "-B", build, f"-DCMAKE_PREFIX_PATH={prefix}")
    check_output("cmake", "--build", build)

    for reader in cluster.owners[1:]:
        output = check_output(build / "quickstart", cluster.owners[0].socket, reader.socket)
        assert "restored 4 of 5 blocks, intact" in output
