"""The known issues and the tests that are expected to fail tell of the same bugs."""

import re

from harness import ROOT


def test_the_known_issues_list_exactly_the_bugs_that_tests_excuse():
    tests = "".join(path.read_text() for path in (ROOT / "tests").rglob("test_*.py"))
    page = (ROOT / "docs/operating/known-issues.md").read_text()
    rows = re.findall(r"^\| (K?\d+) \|.*`(test_\w+)` \|$", page, re.M)
    assert {bug for bug, _ in rows} == set(re.findall(r'known_bug\("?(K?\d+)', tests))
    assert [name for _, name in rows if f"def {name}(" not in tests] == []


def test_the_readme_names_only_open_bugs():
    listed = (ROOT / "docs/operating/known-issues.md").read_text()
    section = (ROOT / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    assert [
        bug for bug in re.findall(r"\((K?\d+)\)", section) if f"\n| {bug} |" not in listed
    ] == []


def test_the_promises_name_the_same_open_bugs():
    bug = r"\bK?\d+\b"
    listed = re.findall(
        rf"^\| ({bug}) \|", (ROOT / "docs/operating/known-issues.md").read_text(), re.M
    )
    rows = (ROOT / "tests/promises.md").read_text()
    in_promises = re.findall(rf"\| ((?:{bug}(?:, )?)+) \|$", rows, re.M)
    assert set(re.findall(bug, " ".join(in_promises))) == set(listed)
