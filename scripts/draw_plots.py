"""Draws the plots of docs/images from the measurements in journal/*.csv. It needs matplotlib."""

import argparse
import csv
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, StrMethodFormatter

REPOSITORY = Path(__file__).resolve().parents[1]
PROFILE_TITLES = {
    "local": "local: 100,000 synthetic vectors, exact",
    "local-real": "local-real: 1 million MiniLM vectors, recall 0.95",
}
COLORS = ("#0072b2", "#d55e00")

Row = dict[str, str]


def read_rows(name: str) -> list[Row]:
    with (REPOSITORY / "journal" / f"{name}.csv").open(newline="") as file:
        return list(csv.DictReader(file))


def get_column(rows: list[Row], name: str) -> list[float]:
    return [float(row[name]) for row in rows]


def set_logarithmic_ticks(axes: Axes, ticks: list[int]) -> None:
    axes.set_yscale("log")
    axes.set_yticks(ticks)
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
    axes.yaxis.set_minor_formatter(NullFormatter())


def draw_series(axes: Axes, rows: list[Row], column: str, color: str, style: str, label: str) -> None:
    """Draws a point for each run, and a line through the median of each rate. A cell may be empty."""
    rows = [row for row in rows if row[column]]
    rates = [rate / 1000 for rate in get_column(rows, "reads_per_second")]
    values = get_column(rows, column)
    distinct_rates = sorted(set(rates))
    medians = [median(value for rate, value in zip(rates, values, strict=True) if rate == x) for x in distinct_rates]
    axes.plot(distinct_rates, medians, style, color=color, label=label)
    axes.plot(rates, values, ".", color=color)


def draw_latency_against_load(rows: list[Row]) -> Figure:
    figure, (latency, cores) = plt.subplots(1, 2, figsize=(10, 4), layout="constrained")
    for (profile, title), color in zip(PROFILE_TITLES.items(), COLORS, strict=True):
        selected = [row for row in rows if row["profile"] == profile]
        draw_series(latency, selected, "read_p99_ms", color, "-", f"{profile}, p99")
        draw_series(latency, selected, "read_p50_ms", color, "--", f"{profile}, median")
        draw_series(cores, selected, "server_cores", color, "-", title)
    set_logarithmic_ticks(latency, [1, 2, 5, 10, 20, 50])
    latency.set_ylabel("Read latency, ms")
    cores.set_ylabel("Cores of all servers")
    cores.set_ylim(0, 32)
    for axes in (latency, cores):
        axes.set_xlabel("Thousand reads/s, beside 50,000 events/s")
        axes.set_xlim(left=0)
        axes.legend()
    return figure


def draw_recall_against_cost(rows: list[Row]) -> Figure:
    figure, axes = plt.subplots(figsize=(6, 4), layout="constrained")
    costs = get_column(rows, "cpu_us_per_query")
    axes.plot(get_column(rows, "recall"), costs, "o-", color=COLORS[0], label="Mean recall")
    axes.plot(get_column(rows, "recall_p05"), costs, ".--", color=COLORS[1], label="5th percentile of the queries")
    axes.annotate("Exact search", (1, costs[-1]), (-8, -3), textcoords="offset points", horizontalalignment="right")
    set_logarithmic_ticks(axes, [50, 100, 200, 500, 1000, 2000, 5000, 10000])
    axes.set_xlabel("Recall of the top 20, among 1 million MiniLM vectors")
    axes.set_ylabel("CPU time of a lone query, µs")
    axes.legend(loc="upper left")
    return figure


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "docs" / "images")
    parser.add_argument("--format", default="svg")
    arguments = parser.parse_args()
    # The salt and the missing date make the files repeatable.
    plt.rcParams.update({"axes.grid": True, "grid.alpha": 0.3, "svg.fonttype": "none", "svg.hashsalt": "genpin"})
    for name, draw_figure in (
        ("latency-against-load", draw_latency_against_load),
        ("recall-against-cost", draw_recall_against_cost),
    ):
        path = arguments.output_directory / f"{name}.{arguments.format}"
        draw_figure(read_rows(name)).savefig(path, metadata={"Date": None})


if __name__ == "__main__":
    main()
