"""Tests share a machine, so none may end a process of another's."""

import time

from harness import Node, running


def test_a_node_that_has_ended_is_not_taken_for_the_next_process_with_its_number(tmp_path):
    entry = {"name": "o1", "argv": [], "address": "", "http": ""}
    with running("sleep", "600") as first:
        node = Node(entry | {"pid": first.pid}, tmp_path)
    time.sleep(0.05)  # Births are told in hundredths of a second.
    with running("sleep", "600") as stranger:
        node.pid = stranger.pid
        assert node.died_by_itself()
        node.kill()
        assert stranger.poll() is None
