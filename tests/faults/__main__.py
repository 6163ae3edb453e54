"""The command line. README.md says how the commands fit together."""

import argparse
import dataclasses
import functools
import signal
import sys
import threading
from pathlib import Path

from faults.check import promises, report
from faults.check.history import History
from faults.record import audit, clock
from faults.record.log import Log
from faults.record.store import RecordedStore
from faults.record.tool import Tool, noting_if_stuck
from faults.record.worker import CPP_WORKLOAD, WORKLOADS, become_cpp_worker, work
from faults.run import run
from faults.scenarios import FAULTS, SCENARIOS, storm
from harness import LINK_FLAGS

BUILD = Path(__file__).resolve().parents[2] / "build"
FAULTS_BY_NAME = {fault.__name__: fault for fault in FAULTS}


def open_log(options, name: str) -> Log:
    return Log(options.record, name, options.clock and clock.RemoteClock(options.clock))


def run_command(options):
    """start a cluster on this machine, do a scenario's faults to it, and check the record"""
    if options.record.exists() and any(options.record.iterdir()):
        sys.exit(f"{options.record} is not empty")
    scenario = SCENARIOS[options.scenario]
    if options.faults:
        chosen = [FAULTS_BY_NAME[name] for name in options.faults]
        scenario = dataclasses.replace(scenario, run=functools.partial(storm, faults=chosen))
    links = options.links or scenario.shape.links
    shape = dataclasses.replace(scenario.shape, spin=options.spin, links=links)
    scenario = dataclasses.replace(scenario, shape=shape)
    run(scenario, options.build / "bin", options.record, options.seed, options.seconds)
    check_command(options)


def check_command(options):
    """hold a record against the promises"""
    history = History.read(options.record)
    violations = promises.violations(history, options.build / "test-bin" / "linearizable")
    print(report.summary(history, violations))
    sys.exit(bool(violations))


def show_command(options):
    """print what happened to one key around a moment"""
    print(report.timeline(History.read(options.record), options.key, options.at, options.seconds))


def work_command(options):
    """load one owner of any cluster, and record every call"""
    seed = f"{options.seed}/{options.name}"
    if options.workload == CPP_WORKLOAD:
        if options.clock:
            sys.exit("the C++ worker knows only its own machine's clock")
        options.record.mkdir(parents=True, exist_ok=True)
        plan = {name: vars(options)[name] for name in ("socket", "threads", "pause", "seconds")}
        become_cpp_worker(options.build, log=str(options.record / options.name), seed=seed, **plan)
    store = RecordedStore(options.socket, open_log(options, options.name), options.timeout)
    work(store, options.workload, options.threads, options.pause, seed, options.seconds)


def watch_command(options):
    """record any cluster's events; on SIGTERM, audit it and delete what the workers wrote"""
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    log = open_log(options, "operator")
    tool = Tool(str(options.build / "bin" / "poolkv"), options.tool_flags.split())
    store = RecordedStore(options.socket, log, timeout=1)
    audit.write_setup(store, options.replicas)
    with noting_if_stuck(log), tool.following_events(log), noting_if_stuck(log):
        stop.wait()
        audit.audit([store], tool, options.replicas)


def note_command(options):
    """record a fault that something else is about to do"""
    open_log(options, "faults").write("fault", name=options.name, nodes=options.nodes)


def clock_command(options):
    """be the reference clock for recorders on other machines"""
    clock.serve(options.port)


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python -m faults")
    commands = top.add_subparsers(required=True)

    def command(function, *shared: str):
        name = function.__name__.removesuffix("_command")
        sub = commands.add_parser(name, help=function.__doc__, description=function.__doc__)
        sub.set_defaults(function=function)
        for flag in shared:
            sub.add_argument(flag, **shared_flags[flag])
        return sub.add_argument

    shared_flags = {
        "record": {"type": Path, "help": "the record's folder"},
        "--build": {"type": Path, "default": BUILD, "help": "holds bin/ and test-bin/"},
        "--clock": {"metavar": "HOST:PORT", "help": "where `clock` runs"},
        "--socket": {"required": True, "help": "an owner's socket"},
        "--seed": {"type": int, "default": 1, "help": "chooses the faults and the calls"},
    }
    add = command(run_command, "record", "--build", "--seed")
    add("--scenario", choices=SCENARIOS, default="storm")
    add("--seconds", type=float, default=60, help="start no new round of faults after this")
    add("--faults", nargs="+", choices=FAULTS_BY_NAME, help="a storm of only these instead")
    # Spinning is off as in a fleet: src/service/daemon.h says why. journal/independent-check.md
    # has runs with it on.
    add("--spin", default="0", help="for every daemon")
    add("--links", choices=LINK_FLAGS, help="between owners, in place of the scenario's own")
    command(check_command, "record", "--build")
    add = command(show_command, "record")
    add("key")
    add("at", type=int)
    add("--seconds", type=float, default=0.2)
    add = command(work_command, "record", "--build", "--socket", "--clock", "--seed")
    add("--name", required=True)
    add("--workload", choices=[*WORKLOADS, CPP_WORKLOAD], default="mixed")
    add("--threads", type=int, default=3)
    add("--pause", type=float, default=0.005, help="a thread's mean rest between calls")
    add("--timeout", type=float, default=1)
    add("--seconds", type=float, default=3600)
    add = command(watch_command, "record", "--build", "--socket", "--clock")
    add("--replicas", type=int, default=2)
    add("--tool-flags", required=True, help="how `poolkv` reaches the masters")
    add = command(note_command, "record", "--clock")
    add("name")
    add("nodes", nargs="*")
    command(clock_command)("port", type=int)
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    arguments.function(arguments)
