"""A run that ends early must still be judged on all of its events."""

import subprocess
import sys
from pathlib import Path

from faults.check.history import History
from faults.check.promises import violations

CUT_SHORT_AMID_EVICTIONS = """
import dataclasses, sys
from pathlib import Path
from faults.record.tool import Stuck, wait_for
from faults.run import run
from faults.scenarios import SCENARIOS

def give_up(rig, seconds):
    wait_for("evictions", lambda: len(rig.cluster.tool.told["eviction"]) < 100 and "too few")
    raise Stuck("on purpose")

scenario = dataclasses.replace(SCENARIOS["small-pools"], run=give_up)
run(scenario, Path(sys.argv[1]), Path(sys.argv[2]), seed=1, seconds=0)
"""


def test_a_run_that_is_cut_short_has_the_eviction_for_each_not_found(build, tmp_path):
    command = [sys.executable, "-c", CUT_SHORT_AMID_EVICTIONS, build / "bin", tmp_path]
    subprocess.run(command, cwd=Path(__file__).parents[1], check=True)
    assert violations(History.read(tmp_path), build / "test-bin" / "linearizable") == {
        "recovery": ["on purpose"],
        "completeness": ["the run did not get through its audit"],
    }
