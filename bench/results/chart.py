"""The README's chart: a row of panels for each workload, with a bar for each store."""

from collections.abc import Iterator
from html import escape
from itertools import accumulate
from statistics import median

from bench.results.figures import Worst, caveat, number
from bench.results.record import PLAIN, POOLKV, Rounds

# The title, its note, the record's field, and which run is the worst.
PANELS: list[tuple[str, str, str, Worst]] = [
    ("Restoring a prefix", "p99, ms; lower is better", "restore_p99_ms", max),
    ("Hits", "of an ideal LRU's; higher is better", "hits", min),
    ("Saving the rest", "p50, ms; lower is better", "save_p50_ms", max),
    ("Bytes for CPU time", "GB per core-second; higher is better", "gb_per_core_second", min),
]
MARGIN, LABEL_WIDTH, PANEL_WIDTH, BAR_WIDTH = 16, 104, 216, 140
HEAD_HEIGHT, ROW_HEIGHT, BAR_HEIGHT = 56, 20, 14
GROUP_GAP = 10
FILLS = {POOLKV: "#1f6feb", PLAIN: "#a5c8fb"}
THEIRS, INK, FAINT = "#afb8c1", "#1f2328", "#59636e"


def text(x: int, y: int, words: str, style: str = "") -> str:
    return f'<text x="{x}" y="{y}" {style}>{escape(words)}</text>'


def bars(left: int, top: int, runs: dict[str, list[float]], worst: Worst) -> Iterator[str]:
    """A line leads to the worst run. The scale is the medians', so it may be cut off."""
    scale = BAR_WIDTH / (max(median(values) for values in runs.values()) or 1)
    for row, (store, values) in enumerate(runs.items()):
        y, width = top + row * ROW_HEIGHT, round(scale * median(values))
        end = min(round(scale * worst(values)), BAR_WIDTH + MARGIN)
        fill = FILLS.get(store, THEIRS)
        yield f'<rect x="{left}" y="{y}" width="{width}" height="{BAR_HEIGHT}" fill="{fill}"/>'
        yield f'<path d="M{left + width} {y + BAR_HEIGHT // 2}H{left + end}" stroke="{INK}"/>'
        yield text(left + max(width, end) + 5, y + 11, number(median(values)))


def group(rounds: Rounds, workload: str, top: int) -> Iterator[str]:
    yield text(MARGIN, top + 12, workload, 'font-weight="600"')
    stores = rounds.stores(workload)
    for row, store in enumerate(stores, 1):
        yield text(MARGIN, top + row * ROW_HEIGHT + 11, store)
    for column, (_, _, field, worst) in enumerate(PANELS):
        runs = {s: [getattr(run, field) for run in rounds.runs(workload, s)] for s in stores}
        yield from bars(left_of(column), top + ROW_HEIGHT, runs, worst)


def left_of(column: int) -> int:
    return MARGIN + LABEL_WIDTH + column * PANEL_WIDTH


def chart(rounds: Rounds) -> str:
    width = left_of(len(PANELS)) + MARGIN
    heights = (ROW_HEIGHT * (len(rounds.stores(name)) + 1) + GROUP_GAP for name in rounds.workloads)
    *tops, bottom = accumulate(heights, initial=HEAD_HEIGHT)
    height = bottom + 40
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" width="{width}"'
        f' font-family="Helvetica, Arial, sans-serif" font-size="12" fill="{INK}">',
        '<rect width="100%" height="100%" rx="6" fill="white"/>',
    ]
    for column, (title, note, _, _) in enumerate(PANELS):
        parts.append(text(left_of(column), 26, title, 'font-weight="600" font-size="14"'))
        parts.append(text(left_of(column), 43, note, f'fill="{FAINT}"'))
    for workload, top in zip(rounds.workloads, tops, strict=True):
        parts += group(rounds, workload, top)
    caption = (
        f"At {rounds[0].commit}, on one machine. Bars are medians, and lines lead towards the"
        " worst run. poolkv keeps two copies, and memcached one. Dark blue is encrypted."
    )
    parts.append(text(MARGIN, height - 28, caption, f'fill="{FAINT}"'))
    parts.append(text(MARGIN, height - 12, caveat(rounds), 'font-weight="600"'))
    return "\n".join([*parts, "</svg>\n"])
