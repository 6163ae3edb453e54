"""vLLM as a library."""

import json
import os
import subprocess
import sys

import pytest

from engines import PATIENT, documented_config
from random_model import write_model
from vllm_servers import ENVIRONMENT

pytestmark = pytest.mark.timeout(1800)


def test_it_can_be_reset_and_put_to_sleep_right_after_a_request(cluster, tmp_path):
    transfer = json.dumps(documented_config("vllm", cluster.owners[0].socket, **PATIENT))
    command = [sys.executable, "-m", "vllm_in_process", "reset_and_sleep", write_model(tmp_path)]
    subprocess.run([*command, transfer], env=os.environ | ENVIRONMENT, check=True)


def test_a_request_goes_on_after_a_ctrl_c_has_cost_it_its_load(cluster, tmp_path):
    transfer = json.dumps(documented_config("vllm", cluster.owners[0].socket, **PATIENT))
    command = [sys.executable, "-m", "vllm_in_process", "interrupt_a_load", write_model(tmp_path)]
    subprocess.run([*command, transfer], env=os.environ | ENVIRONMENT, check=True)
