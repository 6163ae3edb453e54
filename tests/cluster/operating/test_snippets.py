"""The manual's snippets, as they are printed."""

import os
import re
import subprocess

from harness import BIN, PATIENCE, ROOT


def snippet(page: str, words: str) -> str:
    text = (ROOT / "docs/using" / page).read_text()
    blocks: list[str] = re.findall(r"^```\w*\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    return next(block for block in blocks if words in block)


def test_the_cpp_snippet_compiles():
    head, body = snippet("cpp.md", "#include").split("\n\n", 1)
    given = "poolkv::Keys names, std::span<const std::span<const std::byte>> blocks"
    source = f"{head}\nvoid compute_from(size_t);\nvoid serve({given}) {{\n{body}}}\n"
    command = ["g++", "-std=c++20", "-fsyntax-only", f"-I{ROOT}/include", "-xc++", "-"]
    assert subprocess.run(command, input=source, text=True).returncode == 0


def test_the_python_snippet_takes_a_miss(store, key):
    names = {"store": store, "key": key}
    exec(snippet("python.md", "store.get(key)").split("\n\n")[0], names)
    assert names["view"] is None


def test_the_commands_for_namespaces_say_which_fleet(cluster):
    masters = ",".join(master.address for master in cluster.masters)
    script = re.sub(r"kv1:\S+", masters, snippet("namespaces.md", "poolkv namespace list"))
    script = script.replace("fleet/operator", f"{cluster.dir}/credentials/operator")
    environment = {"PATH": f"{BIN}:{os.environ['PATH']}"}
    said = subprocess.check_output(["sh", "-euc", script], env=environment, timeout=2 * PATIENCE)
    assert b"NAME" in said
