"""How several runs' figures are written."""

from collections.abc import Callable, Iterable
from statistics import median

from bench.results.record import Rounds

MOST_STOLEN_CORES = 1

Worst = Callable[[list[float]], float]


def number(value: float) -> str:
    """With three digits, or all of those before the point."""
    return f"{value:,.0f}" if value >= 100 else f"{round(value, 4):.3g}"


def spread(values: Iterable[float], worst: Worst = max) -> str:
    """The median, and the worst run if that differs."""
    runs = list(values)
    usual, extreme = number(median(runs)), number(worst(runs))
    return usual if usual == extreme else f"{usual} ({extreme})"


def caveat(rounds: Rounds) -> str:
    """Empty if the machine had its cores."""
    replays = rounds.all_runs()
    disturbed = sum(run.stolen_cores > MOST_STOLEN_CORES for run in replays)
    return bool(disturbed) * (
        f"In {disturbed} of {len(replays)} runs the machine's host took more than a core away,"
        " which slows some stores far more than others."
    )


def table(headings: Iterable[str], rows: Iterable[Iterable[str]]) -> str:
    lines = [[cell.replace("|", "\\|") for cell in row] for row in (headings, *rows)]
    first, *others = (f"| {' | '.join(cells)} |" for cells in lines)
    return "\n".join([first, "|---" * len(lines[0]) + "|", *others])
