"""The README's known issues and the tests that are expected to fail tell of the same bugs."""

import re

from harness import ROOT


def test_the_readme_lists_exactly_the_bugs_that_tests_excuse():
    tests = "".join(path.read_text() for path in (ROOT / "tests").rglob("test_*.py"))
    rows = re.findall(r"^\| (\d+) \|.*`(test_\w+)` \|$", (ROOT / "README.md").read_text(), re.M)
    assert {bug for bug, _ in rows} == set(re.findall(r"known_bug\((\d+)", tests))
    assert [name for _, name in rows if f"def {name}(" not in tests] == []
