"""Draws docs/images/scaling.png from docs/images/scaling.csv. Needs matplotlib."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.axes import Axes

IMAGE_DIRECTORY = Path(__file__).resolve().parent.parent / "docs" / "images"
LABELS_BY_WORKLOAD = {"proportional": "5 events per 3 reads", "fixed": "50,000 events/s"}
# The coordinators are the only machines whose number does not grow with the cluster.
COORDINATOR_COUNT = 3

Step = dict[str, float]


def load_peaks() -> dict[str, list[Step]]:
    """Returns, for each workload and cluster size, the step with the most answered reads."""
    peaks: dict[str, dict[float, Step]] = {workload: {} for workload in LABELS_BY_WORKLOAD}
    with (IMAGE_DIRECTORY / "scaling.csv").open() as file:
        for row in csv.DictReader(file):
            peaks_by_size = peaks[row.pop("workload")]
            step = {name: float(value) for name, value in row.items()}
            previous = peaks_by_size.get(step["machine_count"], step)
            peaks_by_size[step["machine_count"]] = max(previous, step, key=lambda s: s["reads_per_second"])
    return {workload: list(steps.values()) for workload, steps in peaks.items()}


def draw_throughput(axes: Axes, peaks: dict[str, list[Step]]) -> None:
    for workload, steps in peaks.items():
        sizes = [step["machine_count"] for step in steps]
        rates = [step["reads_per_second"] / 1000 for step in steps]
        (line,) = axes.plot(sizes, rates, marker="o", label=LABELS_BY_WORKLOAD[workload])
        linear_rates = [rates[0] * (size - COORDINATOR_COUNT) / (sizes[0] - COORDINATOR_COUNT) for size in sizes]
        axes.plot(sizes, linear_rates, linestyle=":", color=line.get_color())
        for size, rate in zip(sizes, rates, strict=True):
            offset = (-26, 4) if workload == "fixed" else (4, -12)
            axes.annotate(f"{rate:.0f}k", (size, rate), xytext=offset, textcoords="offset points")
    axes.set(title="Most answered reads (dotted: linear)", ylabel="Thousand reads/s")
    axes.margins(y=0.12)


def draw_leader_load(axes: Axes, steps: list[Step]) -> None:
    sizes = [step["machine_count"] for step in steps]
    for role, color in (("sequencer", "C2"), ("coordinator", "C4")):
        cores = [step[f"{role}_leader_cores"] for step in steps]
        axes.plot(sizes, cores, marker="o", color=color, label=f"{role.capitalize()} leader")
    axes.set(title="CPU at that rate, 5 events per 3 reads", ylabel="Cores, of 4", ylim=(0, 4))


def main() -> None:
    peaks = load_peaks()
    figure, (left, right) = plt.subplots(1, 2, figsize=(10, 4), layout="constrained")
    draw_throughput(left, peaks)
    draw_leader_load(right, peaks["proportional"])
    for axes in (left, right):
        axes.set(xlabel="Server machines of 4 cores", xlim=(0, 100))
        axes.set_ylim(bottom=0)
        axes.grid(alpha=0.3)
        axes.legend(loc="upper left")
    figure.savefig(IMAGE_DIRECTORY / "scaling.png", dpi=100)


if __name__ == "__main__":
    main()
