import os
from pathlib import Path

import pytest


@pytest.fixture(scope="session")
def build() -> Path:
    return Path(os.environ.get("POOLKV_BUILD", Path(__file__).resolve().parents[2] / "build"))
