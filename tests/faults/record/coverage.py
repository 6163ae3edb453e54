"""Which public calls the clients have, and which of them a worker has made."""

import functools
import inspect
import re
import subprocess
from pathlib import Path

import poolkv
from faults.record.log import Log


def python_calls() -> dict[str, tuple[object, str]]:
    """Each call's full name, with what has it and its name there."""
    calls = {}
    for name in poolkv.__all__:
        thing = getattr(poolkv, name)
        if not inspect.isclass(thing):
            if callable(thing):
                calls[name] = poolkv, name
        elif not issubclass(thing, BaseException):
            for member in dir(thing):
                if not member.startswith("_") and callable(getattr(thing, member)):
                    calls[f"{name}.{member}"] = thing, member
    return calls


@functools.cache
def note_python_calls(log: Log):
    """From now on, the first use of each call in this process is written down."""

    def noting(name: str, call):
        note = functools.cache(lambda: log.write("drove", call=name))

        def wrapper(*arguments, **options):
            note()
            return call(*arguments, **options)

        return wrapper

    calls = python_calls()
    originals = {name: getattr(*place) for name, place in calls.items()}
    for name, place in calls.items():
        setattr(*place, noting(name, originals[name]))
    log.write("offered", calls=sorted(calls))


def cpp_calls(program: Path, which: str) -> set[str]:
    """The client's functions that a library defines, or that a program leaves undefined."""
    command = ["nm", "--dynamic", "--demangle", f"--{which}-only", program]
    symbols = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    functions = re.findall(r"(?m) [TU] poolkv::([\w:]+)(?:\[abi:\w+\])?\(", symbols)
    return {name for name in functions if not re.fullmatch(r"(\w+)::\1", name)}


def inline_cpp_calls(header: Path) -> set[str]:
    """The public methods that a header defines, and that no list of symbols shows."""
    public = "".join(re.findall(r"(?s) public:(.*?)(?:\n private:|\n};)", header.read_text()))
    return set(re.findall(r"(?m)^  \S.* ([a-z_]+)\(.*\)[ a-z]* \{", public))
