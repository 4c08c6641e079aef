"""Draws docs/images/scaling.png from docs/images/scaling.csv. Needs matplotlib."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

IMAGE_DIRECTORY = Path(__file__).resolve().parent.parent / "docs" / "images"
# The coordinators are the only machines whose number does not grow with the cluster.
COORDINATOR_COUNT = 3

Step = dict[str, float]


def load_peaks() -> list[Step]:
    """Returns, for each cluster size, the step with the most answered reads."""
    peaks_by_size: dict[float, Step] = {}
    with (IMAGE_DIRECTORY / "scaling.csv").open() as file:
        for row in csv.DictReader(file):
            step = {name: float(value) for name, value in row.items()}
            previous = peaks_by_size.get(step["machine_count"], step)
            peaks_by_size[step["machine_count"]] = max(previous, step, key=lambda s: s["reads_per_second"])
    return list(peaks_by_size.values())


def draw_throughput(axes: Axes, steps: list[Step]) -> None:
    sizes = [step["machine_count"] for step in steps]
    rates = [step["reads_per_second"] / 1000 for step in steps]
    axes.plot(sizes, rates, marker="o", label="Measured")
    linear_rates = [rates[0] * (size - COORDINATOR_COUNT) / (sizes[0] - COORDINATOR_COUNT) for size in sizes]
    axes.plot(sizes, linear_rates, linestyle=":", color="C0", label="Linear")
    for size, rate in zip(sizes, rates, strict=True):
        axes.annotate(f"{rate:.0f}k", (size, rate), xytext=(4, -12), textcoords="offset points")
    axes.set(title="Most answered reads, 5 events per 3 reads", ylabel="Thousand reads/s")
    axes.margins(y=0.12)


def draw_leader_load(axes: Axes, steps: list[Step]) -> None:
    sizes = [step["machine_count"] for step in steps]
    for role, color in (("sequencer", "C2"), ("coordinator", "C4")):
        cores = [step[f"{role}_leader_cores"] for step in steps]
        axes.plot(sizes, cores, marker="o", color=color, label=f"{role.capitalize()} leader")
    axes.set(title="CPU at that rate", ylabel="Cores, of 3", ylim=(0, 3))


def main() -> None:
    peaks = load_peaks()
    figure, (left, right) = plt.subplots(1, 2, figsize=(10, 4), layout="constrained")
    draw_throughput(left, peaks)
    draw_leader_load(right, peaks)
    for axes in (left, right):
        axes.set(xlabel="Server machines", xlim=(0, 55))
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
        axes.legend(loc="upper left")
    figure.savefig(IMAGE_DIRECTORY / "scaling.png", dpi=100)


if __name__ == "__main__":
    main()
