"""Plot docs/images/latency-against-load.csv to the PNG file beside it. Requires matplotlib."""

import csv
import math
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

DATA_PATH = Path(__file__).parent.parent / "docs/images/latency-against-load.csv"
LABEL_BY_COMMIT = {"83530bf": "baseline", "aad6cd5": "aad6cd5"}
AXIS_LIMIT_MS = 200


def plot_commit(axes: Axes, rows: list[dict[str, str]], column: str, label: str) -> None:
    """Plot each run as a point and the median as a line; infinity is a cross at the axis limit."""
    points = [(int(row["target_reads_per_second"]), float(row[column])) for row in rows]
    rates = sorted({rate for rate, _ in points})
    medians = [median(y for x, y in points if x == rate) for rate in rates]
    color = axes.plot(rates, medians, label=label)[0].get_color()
    for rate, latency_ms in points:
        marker = "x" if math.isinf(latency_ms) else "."
        axes.plot(rate, min(latency_ms, AXIS_LIMIT_MS), marker, color=color, clip_on=False)


def main() -> None:
    """Write one panel for p50 and one for p99."""
    rows = list(csv.DictReader(DATA_PATH.read_text().splitlines()))
    figure, panels = plt.subplots(1, 2, figsize=(10, 4), sharey=True, layout="constrained")
    for axes, quantile in zip(panels, ("p50", "p99"), strict=True):
        for commit, label in LABEL_BY_COMMIT.items():
            commit_rows = [row for row in rows if row["commit"] == commit]
            plot_commit(axes, commit_rows, f"read_{quantile}_ms", label)
        axes.set(title=quantile, xlabel="Offered reads/s", yscale="log", ylim=(1, AXIS_LIMIT_MS))
        axes.yaxis.set_major_formatter("{x:g}")
        axes.grid(alpha=0.3)
    panels[0].set_ylabel("Read latency, ms")
    panels[1].axhline(5, color="gray", linestyle="--", label="target")
    panels[1].legend(loc="upper left")
    figure.suptitle("local with 1 million customers, 50,000 events/s, 32 cores, 8 s runs")
    figure.savefig(DATA_PATH.with_suffix(".png"), dpi=110)


if __name__ == "__main__":
    main()
