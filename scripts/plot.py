#!/usr/bin/env python3
"""Draws the plots of journal/runs/one-machine.md. Needs matplotlib.

    scripts/plot.py journal/runs/one-machine/figures.txt

The input is what compare.sh and scaling.sh print. The plots are put beside it.
"""

import sys
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

COLOURS = {"nfs": "#1f6fb2", "s3": "#d9822b"}
GREY = "#777777"

SIDE_BY_SIDE = [
    ("train", "stall_median_s", "Checkpoint stall for 4 GiB, s (less is better)"),
    ("train", "read_p99_during_ms", "Read p99 meanwhile, ms (less is better)"),
    ("creates", "rank_one_creates_per_s", "Durable creates/s in one directory"),
    ("metadata", "ops_per_s", "Metadata operations/s"),
]
SCALING = [
    ("scale-reads", "Sample reads, MB/s", "front-ends"),
    ("scale-checkpoint", "Checkpoint, MB/s", "front-ends"),
    ("scale-creates", "Creates/s, one directory", "front-ends"),
    ("scale-metadata", "Metadata operations/s", "front-ends"),
    ("scale-overwrite", "4 KiB overwrites/s", "enclosures"),
]


def read(path):
    """Returns runs[measure, figure][subject, protocol], a list of values."""
    runs = defaultdict(lambda: defaultdict(list))
    for line in path.read_text().splitlines():
        if not line or line.startswith("#"):
            continue
        measure, protocol, subject, *figures = line.split()
        for name, value in (figure.split("=") for figure in figures):
            if name != "busy":
                runs[measure, name][subject, protocol].append(float(value))
    return runs


def side_by_side(runs):
    """A bar for each subject's median, and a dot for each run."""
    figure, axes = plt.subplots(2, 2, figsize=(9, 4.4), layout="constrained")
    for ax, (measure, name, title) in zip(axes.flat, SIDE_BY_SIDE):
        for (subject, protocol), values in sorted(runs[measure, name].items()):
            label, middle = f"{subject}, {protocol.upper()}", median(values)
            ax.barh(label, middle, color=COLOURS[protocol], alpha=1 if subject == "current" else 0.4)
            ax.plot(values, [label] * len(values), ".", color="black", markersize=4)
            text = f"{middle:,.0f}" if middle >= 100 else f"{middle:.1f}"
            ax.annotate(text, (max(values), label), (6, 0), textcoords="offset points", va="center")
        ax.set_title(title, loc="left")
        ax.margins(x=0.15)
    return figure


def scaling(runs):
    """A line through the medians, a dot for each run, and a dotted line for linear."""
    figure, axes = plt.subplots(2, 3, figsize=(9, 5), layout="constrained")
    for ax, (measure, title, nodes) in zip(axes.flat, SCALING):
        for protocol, colour in COLOURS.items():
            rates = {int(n): values for (n, p), values in runs[measure, "rate"].items() if p == protocol}
            counts = sorted(rates)
            medians = [median(rates[n]) for n in counts]
            ax.plot(counts, medians, color=colour, label=protocol.upper())
            ax.plot(counts, [medians[0] * n / counts[0] for n in counts], ":", color=colour, label="linear")
            for n in counts:
                ax.plot([n] * len(rates[n]), rates[n], ".", color=colour, markersize=4)
        ax.set(xlabel=nodes, xticks=counts, ylim=(0, None))
        ax.set_title(title, loc="left")
    spare = axes.flat[-1]
    spare.axis("off")
    spare.legend(*axes.flat[0].get_legend_handles_labels(), loc="center", frameon=False)
    return figure


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    path = Path(sys.argv[1])
    runs = read(path)
    plt.rcParams.update({
        "font.size": 9, "axes.titlesize": 10, "axes.edgecolor": GREY, "axes.spines.top": False, "axes.spines.right": False,
        "svg.fonttype": "none", "svg.hashsalt": "shoal",  # small files that change only with the figures
    })
    for name, draw in ("side-by-side", side_by_side), ("scaling", scaling):
        draw(runs).savefig(path.with_name(name + ".svg"), metadata={"Date": None})


if __name__ == "__main__":
    main()
