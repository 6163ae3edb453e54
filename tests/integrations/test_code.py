"""The digest that names an engine's code."""

import subprocess
import sys

import pytest

_PRINT_DIGEST = """
import engine
from importlib.metadata import entry_points
from poolkv.integrations._code import digest_code
for plugin in entry_points(group="engine.plugins"):
    plugin.load()
print(sorted(digest_code("engine", "engine.plugins").items()))
"""
_ENGINE = {
    "engine/__init__.py": "",
    "engine/ops/rotate.py": "base = 1",
    "engine/ops/attend.py": "import stray\nimport web\ndef f():\n    from flash.api import f",
    "engine/_C.so": "kernels",
    "flash/api.py": "import torch",
    "flash/_C.so": "kernels",
    "flash-1.dist-info/RECORD": "flash/api.py,,\nflash/_C.so,,",
    "flash-1.dist-info/METADATA": "Name: flash",
    "web.py": "version = 1",
}
_HARMLESS = {
    "stray.py": "import torch",
    "engine/ops/rotate.pyc": "1",
    "web.py": "version = 2",
    "flash/built/here.so": "1",
}
_PLUGIN = {
    "patch.py": "def register(): pass",
    "patch-1.dist-info/METADATA": "Name: patch",
    "patch-1.dist-info/entry_points.txt": "[engine.plugins]\npatch = patch:register",
}


def digest_of(folder, files):
    for name, text in files.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    return subprocess.check_output([sys.executable, "-c", _PRINT_DIGEST], cwd=folder)


@pytest.mark.parametrize(
    "change",
    [
        {"engine/ops/rotate.py": "base = 2"},
        {"engine/_C.so": "others"},
        {"flash/_C.so": "others"},
        {"flash/api.py": "import torch as t"},
        _PLUGIN,
    ],
)
def test_a_patch_or_a_plugin_changes_it_and_the_place_of_the_install_does_not(tmp_path, change):
    plain = digest_of(tmp_path / "here", _ENGINE)
    assert digest_of(tmp_path / "there", _ENGINE | _HARMLESS) == plain
    assert digest_of(tmp_path / "patched", _ENGINE | change) != plain


def test_code_that_is_replaced_after_its_import_passes_for_no_other(tmp_path):
    replaces_itself = {"engine/__init__.py": "import time; time.sleep(0.1); open(__file__, 'w')"}
    assert digest_of(tmp_path / "old", _ENGINE | replaces_itself) != digest_of(tmp_path, _ENGINE)


def test_a_loaded_library_that_no_distribution_lists_is_covered(tmp_path):
    files = _ENGINE | {"engine/__init__.py": "import edited"}
    first, second = ({"edited.py": f"def f():\n    import torch\nscale = {n}"} for n in (1, 2))
    assert digest_of(tmp_path / "a", files | first) != digest_of(tmp_path / "b", files | second)


_FINDER = """
import importlib.util, os, sys
class Finder:
    def find_spec(name, path=None, target=None):
        if name == "edited":
            return importlib.util.spec_from_file_location(
                name, "src/edited/__init__.py", submodule_search_locations={folders}
            )
sys.meta_path.insert(0, Finder)
"""
_WAYS_TO_A_LIBRARY = {
    "a .pth file": {
        "engine/__init__.py": "import site; site.addsitedir('site')",
        "site/kernels.pth": "../src",
    },
    "the launcher's own path": {"engine/__init__.py": "import sys; sys.path.insert(0, 'src')"},
    "its path, beside an old finder without find_spec": {
        "engine/__init__.py": "import sys, types; sys.path.insert(0, 'src')\n"
        "sys.meta_path.append(types.SimpleNamespace(find_module=lambda *_: None))"
    },
    "a finder, as Meson's": {"engine/__init__.py": _FINDER.format(folders=["nowhere"])},
    "a finder beside built files, as scikit-build's": {
        "engine/__init__.py": _FINDER.format(folders=["site/edited", "src/edited"]),
        "site/edited/_C.so": "kernels",
        "site/kernels-1.dist-info/RECORD": "edited/_C.so,,",
        "edited-1.dist-info/METADATA": "Name: edited",
    },
}
_LAZY_IMPORT = "def register():\n    import edited"


def check_that_it_is_covered(folder, files, library):
    first, second = ({library: f"import torch\nscale = {n}"} for n in (1, 2))
    plain = digest_of(folder / "here", files | first)
    assert digest_of(folder / "there", files | first) == plain
    assert digest_of(folder / "edited", files | second) != plain


@pytest.mark.parametrize("way", _WAYS_TO_A_LIBRARY)
def test_an_editable_library_is_covered_before_it_is_imported(tmp_path, way):
    files = _ENGINE | {"engine/lazy.py": _LAZY_IMPORT} | _WAYS_TO_A_LIBRARY[way]
    check_that_it_is_covered(tmp_path, files, "src/edited/__init__.py")
    assert digest_of(tmp_path / "a", files | _HARMLESS) == digest_of(tmp_path / "b", files)


@pytest.mark.parametrize(
    "reason",
    [
        {"engine/__init__.py": "import os, sys; sys.path.append(os.getcwd())"},  # As a .pth does.
        _PLUGIN | {"patch.py": _LAZY_IMPORT},
    ],
)
def test_so_is_one_beside_the_launcher_if_it_is_installed_or_a_plugins(tmp_path, reason):
    files = _ENGINE | {"engine/lazy.py": _LAZY_IMPORT} | reason
    check_that_it_is_covered(tmp_path, files, "edited.py")
