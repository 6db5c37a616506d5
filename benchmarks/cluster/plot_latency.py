#!/usr/bin/env python3
"""Draws latency over time as an SVG on standard output, with a logarithmic latency axis.

The input is a CSV file with one row for each second. The column `second` is the time axis, each
column whose name ends in `_ms` is a line, and a nonempty `step` is a vertical marker. An empty
latency means that no request finished in that second. Other columns are ignored.
"""

import argparse
import csv
import dataclasses
import html
import itertools
import math
from collections.abc import Iterator
from pathlib import Path

WIDTH, HEIGHT = 960, 440
LEFT, RIGHT, TOP, BOTTOM = 76, 940, 70, 370  # The edges of the plot area, in pixels.
COLORS = ("#d55e00", "#0072b2", "#56b4e9", "#009e73", "#cc79a7", "#e69f00")
GRID_COLOR, MARKER_COLOR = "#dddddd", "#555555"
MAX_TIME_TICK_COUNT = 15
LEGEND_ENTRY_WIDTH = 145

Row = dict[str, str]


@dataclasses.dataclass(frozen=True)
class Axes:
    end_seconds: float
    min_exponent: int
    max_exponent: int

    def compute_x(self, seconds: float) -> float:
        return round(LEFT + (RIGHT - LEFT) * seconds / self.end_seconds, 1)

    def compute_y(self, latency_ms: float) -> float:
        decade_height = (BOTTOM - TOP) / (self.max_exponent - self.min_exponent)
        return round(BOTTOM - decade_height * (math.log10(latency_ms) - self.min_exponent), 1)


def draw_line(x1: float, y1: float, x2: float, y2: float, color: str) -> str:
    return f'<line x1="{x1}" y1="{y1}" x2="{x2}" y2="{y2}" stroke="{color}"/>'


def draw_text(x: float, y: float, text: object, anchor: str = "middle") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}">{html.escape(str(text))}</text>'


def draw_grid(axes: Axes) -> Iterator[str]:
    for exponent in range(axes.min_exponent, axes.max_exponent + 1):
        for factor in (1, 2, 5) if exponent < axes.max_exponent else (1,):
            latency_ms = factor * 10.0**exponent
            y = axes.compute_y(latency_ms)
            yield draw_line(LEFT, y, RIGHT, y, GRID_COLOR)
            yield draw_text(LEFT - 6, y + 4, f"{latency_ms:g} ms", "end")
    intervals = (factor * 10**exponent for exponent in itertools.count() for factor in (1, 2, 5))
    interval = next(value for value in intervals if axes.end_seconds <= value * MAX_TIME_TICK_COUNT)
    for seconds in range(0, int(axes.end_seconds) + 1, interval):
        yield draw_text(axes.compute_x(seconds), BOTTOM + 18, f"{seconds} s")


def draw_steps(axes: Axes, rows: list[Row]) -> Iterator[str]:
    """Alternate the labels between two heights, so that neighbours do not overlap."""
    for index, row in enumerate(row for row in rows if row.get("step")):
        x, y = axes.compute_x(float(row["second"])), TOP - 6 - 16 * (index % 2)
        yield draw_line(x, y + 3, x, BOTTOM, MARKER_COLOR)
        yield draw_text(x, y, row["step"])


def draw_series(axes: Axes, rows: list[Row], column: str, index: int) -> Iterator[str]:
    color = COLORS[index % len(COLORS)]
    for has_latency, group in itertools.groupby(rows, lambda row: bool(row[column])):
        if has_latency:
            points = " ".join(
                f"{axes.compute_x(float(row['second']))},{axes.compute_y(float(row[column]))}"
                for row in group
            )
            yield f'<polyline points="{points}" fill="none" stroke="{color}"/>'
    x, y = LEFT + LEGEND_ENTRY_WIDTH * index, HEIGHT - 22
    yield f'<rect x="{x}" y="{y - 6}" width="20" height="3" fill="{color}"/>'
    yield draw_text(x + 26, y, column.removesuffix("_ms").replace("_", " "), "start")


def draw_plot(rows: list[Row], title: str) -> Iterator[str]:
    columns = [name for name in rows[0] if name.endswith("_ms")] if rows else []
    latencies = [float(row[column]) for row in rows for column in columns if row[column]]
    if not latencies or min(latencies) <= 0 or "second" not in rows[0]:
        raise ValueError("expected a column `second`, and positive values in `*_ms` columns")
    axes = Axes(
        end_seconds=max(1, *(float(row["second"]) for row in rows)),
        min_exponent=math.floor(math.log10(min(latencies))),
        max_exponent=math.floor(math.log10(max(latencies))) + 1,
    )
    yield (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" '
        f'viewBox="0 0 {WIDTH} {HEIGHT}" font-family="sans-serif" font-size="12">'
    )
    yield '<rect width="100%" height="100%" fill="white"/>'
    yield draw_text(WIDTH / 2, 20, title)
    yield from draw_grid(axes)
    yield from draw_steps(axes, rows)
    for index, column in enumerate(columns):
        yield from draw_series(axes, rows, column, index)
    yield "</svg>"


def print_plot() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("csv_file", type=Path)
    parser.add_argument("--title", default="")
    arguments = parser.parse_args()
    try:
        with arguments.csv_file.open(newline="") as file:
            rows = list(csv.DictReader(file, restval=""))
        print("\n".join(draw_plot(rows, arguments.title)))
    except (OSError, ValueError) as error:
        parser.error(f"{arguments.csv_file}: {error}")


if __name__ == "__main__":
    print_plot()
