"""Draws the chart from the reports in journal/first-comparison."""

import argparse
import re
from dataclasses import dataclass
from html import escape
from pathlib import Path

DOCS = Path(__file__).resolve().parents[2] / "journal/first-comparison"
STORES = {
    "poolkv-copies": "poolkv, copying",
    "valkey": "Valkey",
    "redis": "Redis",
    "mooncake": "Mooncake",
}
MILLISECONDS = {"µs": 1e-3, "ms": 1, "s": 1e3}

PANEL_WIDTH, LABEL_WIDTH, BAR_WIDTH, ROW_HEIGHT, MARGIN = 300, 128, 124, 24, 16
OURS, THEIRS, INK, FAINT = "#1f6feb", "#afb8c1", "#1f2328", "#59636e"


@dataclass
class Panel:
    title: str
    note: str
    bars: dict[str, float]
    lower_is_better: bool = True

    def draw(self, left: int) -> list[str]:
        parts = [text(left, 28, self.title, 'font-weight="600" font-size="14"')]
        parts.append(text(left, 46, self.note, f'fill="{FAINT}"'))
        names = sorted(self.bars, key=self.bars.get, reverse=not self.lower_is_better)
        for row, name in enumerate(names):
            x, y, value = left + LABEL_WIDTH, 62 + row * ROW_HEIGHT, self.bars[name]
            width = round(BAR_WIDTH * value / max(self.bars.values()))
            fill = OURS if name.startswith("poolkv") else THEIRS
            figure = f"{value:.0f}" if value >= 10 else f"{value:.{1 if value >= 2 else 2}f}"
            parts.append(text(left, y + 13, name))
            parts.append(f'<rect x="{x}" y="{y}" width="{width}" height="17" fill="{fill}"/>')
            parts.append(text(x + width + 6, y + 13, figure))
        return parts


def text(x: int, y: int, words: str, style: str = "") -> str:
    return f'<text x="{x}" y="{y}" {style}>{escape(words)}</text>'


def table(lines: list[str], separator: str) -> dict[str, dict[str, str]]:
    """By each row's first cell, and then by each column's heading."""
    headings, *rows = (re.split(separator, line.strip(" |")) for line in lines)
    return {row[0]: dict(zip(headings, row, strict=True)) for row in rows}


def vllm_panel(report: str) -> Panel:
    rows = table([line for line in report.splitlines() if line.startswith("| ")], r" \| ")
    bars = {name: float(row["First token, median ms"].split()[0]) for name, row in rows.items()}
    bars["no shared cache"] = bars.pop("vLLM's own alone")
    return Panel("vLLM: time to first token", "median, ms; lower is better", bars)


def store_panels(report: str) -> list[Panel]:
    medians = report.split("Medians:\n")[1].split("\n\n")[0]
    waits, thrift = {}, {}
    for store, row in table(medians.splitlines(), " {2,}").items():
        name, (number, unit) = STORES.get(store, store), row["p99"].split()
        waits[name] = float(number) * MILLISECONDS[unit]
        thrift[name] = float(row["GB/core-s"])
    return [
        Panel("Restoring a prefix", "p99, ms; lower is better", waits),
        Panel("Bytes served for CPU time", "GB per core-second; higher is better", thrift, False),
    ]


def chart(panels: list[Panel], caption: str) -> str:
    width = PANEL_WIDTH * len(panels) + MARGIN
    height = 94 + ROW_HEIGHT * max(len(panel.bars) for panel in panels)
    parts = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" width="{width}"'
        f' font-family="Helvetica, Arial, sans-serif" font-size="12" fill="{INK}">',
        '<rect width="100%" height="100%" rx="6" fill="white"/>',
    ]
    for index, panel in enumerate(panels):
        parts += panel.draw(MARGIN + index * PANEL_WIDTH)
    parts.append(text(MARGIN, height - 12, caption, f'fill="{FAINT}"'))
    return "\n".join([*parts, "</svg>\n"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commit", help="at which both reports were made")
    commit = parser.parse_args().commit
    panels = [vllm_panel((DOCS / "bench-vllm.md").read_text())]
    panels += store_panels((DOCS / "compare.txt").read_text())
    caption = (
        f"make bench-vllm and make compare at {commit}: medians of three runs, on one machine."
    )
    (DOCS / "comparison.svg").write_text(chart(panels, caption))


if __name__ == "__main__":
    main()
