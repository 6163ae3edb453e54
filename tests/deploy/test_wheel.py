"""The wheels, on machines with no network, no compiler and none of the project's libraries."""

import json
import re
import shlex

import pytest

from containers import Image, Sandbox
from documents import code_blocks
from harness import ROOT


@pytest.mark.parametrize("release, tag", [("bookworm", "cp311-cp311"), ("trixie", "cp312-abi3")])
def test_the_readme_runs_as_it_is_written(scratch, release, tag):
    image = Image.with_only_python(release, scratch / release)
    assert not list(image.root.glob("usr/bin/*cc")) + list(image.root.glob("usr/lib/*/libisal*"))
    script = ["set -eu"]
    for language, text in code_blocks("README.md", "Try it"):
        if language == "python":
            script.append(f"python -c {shlex.quote(text)}")
        elif not text.startswith("vllm"):
            script.append(text)
    output = Sandbox(image).run("bash", "-c", "\n".join(script))

    assert "b'first block'\nb'second block'\n" in output
    assert re.search(r"Wrong answers +0, with every byte verified", output)
    (wheel,) = image.root.glob("venv/lib/*/site-packages/poolkv-*.dist-info/WHEEL")
    assert f"Tag: {tag}-manylinux" in wheel.read_text()
    assert list(image.root.glob("venv/lib/*/site-packages/poolkv/integrations/vllm/connector/*.py"))


def test_vllm_is_configured_everywhere_as_on_the_page_that_its_own_tests_read():
    def settings(document):
        text = (ROOT / document).read_text()
        found, _ = json.JSONDecoder().raw_decode(
            text, re.search(r'{\s*"kv_connector"', text).start()
        )
        del found["kv_connector_extra_config"]["socket"]
        return found

    assert settings("README.md") == settings("docs/using/vllm.md")
    assert settings("deploy/examples/vllm.yaml") == settings("docs/using/vllm.md")
