"""Qualifies the build of an engine that this Python has, by comparing tokens.

Give the arguments of your server, with poolkv's. Three such servers run one after another: one
without the pool, one that saves, and one that must hit and answer as the first did. If it does,
poolkv accepts this build from then on. It exits with 1 if not.
"""

from __future__ import annotations

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from poolkv.integrations._versions import RECORDS_VARIABLE, record_of, version_of
from poolkv.integrations.qualify.comparison import NotQualified, Reference, new_prompts
from poolkv.integrations.qualify.servers import SERVERS

_PROMPTS = 4
# Just beyond a multiple of the usual pages and chunks, so that the pool's hit ends where the
# engine's own does.
_DEFAULT_TOKENS = 1032
_FEWEST_TOKENS = 256


def compare(given: argparse.Namespace, trial_records: Path) -> str:
    """Gives a summary. The prompts are new and random, so no other server will hit their blocks."""
    kind = SERVERS[given.engine]
    prompts = new_prompts(_PROMPTS, given.tokens)
    environment = os.environ | {RECORDS_VARIABLE: str(trial_records)}

    _say("Starting a server without the pool.")
    with kind(kind.without_pool(given.arguments), environment, given.port) as server:
        reference = Reference(server.answer, prompts)
    _say("Starting a server that saves.")
    with kind(given.arguments, environment, given.port) as server:
        reference.check_first_answers([*map(server.answer_and_save, prompts)])
    _say("Starting a server that must hit.")
    with kind(given.arguments, environment, given.port) as server:
        answers = [*map(server.answer, prompts)]
        reference.check_hits(answers)
        server.check_loads(len(prompts))
    cached = sum(each.cached_tokens for each in answers)
    return (
        f"{given.engine} {version_of(given.engine)} hit {cached} tokens of {len(prompts)} prompts, "
        f"and answered as without the pool, to within {reference.tolerance:.2g}."
    )


def qualify(given: argparse.Namespace) -> None:
    record = record_of(given.engine)
    record.parent.mkdir(parents=True, exist_ok=True)
    # Beside the record, so that a folder which cannot be written is found before any server starts.
    with tempfile.TemporaryDirectory(prefix="trial-", dir=record.parent) as folder:
        on_trial = Path(folder, record.name)
        on_trial.touch()
        summary = compare(given, Path(folder))
        on_trial.write_text(f"{summary}\n")
        on_trial.chmod(0o644)
        on_trial.replace(record)
    _say(f"Qualified: {summary}\nEach host that runs this build needs {record}")


def _say(text: str) -> None:
    print(text, flush=True)


def main() -> None:
    parser = argparse.ArgumentParser("python -m poolkv.integrations.qualify", None, __doc__)
    parser.add_argument(
        "--tokens", type=int, default=_DEFAULT_TOKENS, help="of each prompt (default: %(default)s)"
    )
    parser.add_argument("--port", type=int, help="of the servers, on 127.0.0.1 (default: any)")
    parser.add_argument("engine", choices=SERVERS)
    parser.add_argument(
        "arguments", nargs=argparse.REMAINDER, help="of `vllm serve`, or of `sglang.launch_server`"
    )
    given = parser.parse_args()
    kind = SERVERS[given.engine]
    if given.tokens < _FEWEST_TOKENS:
        parser.error(f"--tokens must be at least {_FEWEST_TOKENS}")
    if not kind.uses_pool(given.arguments):
        parser.error(f"the server's arguments must name poolkv's {kind.backend} in {kind.flag}")
    for each in (signal.SIGHUP, signal.SIGTERM):  # So that the server under way is ended too.
        signal.signal(each, signal.default_int_handler)
    try:
        qualify(given)
    except (NotQualified, ImportError, OSError) as error:
        sys.exit(f"Not qualified: {error}")
    except KeyboardInterrupt:
        sys.exit("Not qualified: interrupted")


if __name__ == "__main__":
    main()
