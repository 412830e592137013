#!/usr/bin/env python3
"""Draws the plots in the documents from the files in bench/results. It needs matplotlib.

plot.py PLOT RESULTS IMAGE
"""

import argparse
import json
import lzma
from pathlib import Path

import matplotlib.pyplot as plt


def patch_cost(rows):
    """The worst runs of patch_cost.py, without its variants."""
    rows = [row for row in rows if row["controllers"] == 3 and not row["scatter"]]
    _, axes = plt.subplots()
    for size in sorted({row["partitions"] for row in rows}):
        own = [row for row in rows if row["partitions"] == size]
        counts = sorted({row["moved"] for row in own})
        worst_ms = [max(row["patch_us"] for row in own if row["moved"] == n) / 1e3 for n in counts]
        [line] = axes.loglog(counts, worst_ms, marker="o", label=f"patch, {size:,} partitions")
        rebuild_ms = max(row["rebuild_us"] for row in own) / 1e3
        label = f"rebuild, {size:,} partitions"
        axes.axhline(rebuild_ms, color=line.get_color(), linestyle="--", label=label)
    axes.set(xlabel="partitions moved", ylabel="CPU on all controllers and workers (ms)")
    axes.legend(loc="lower right")


def small_tasks(rows):
    """The worst runs of small_tasks.py."""
    titles = {
        "2x8": "8x5 partitions; Stencil as 2 workers of 8 cores",
        "16x1": "8x6 partitions; Stencil as 16 workers of 1 core",
    }
    _, panels = plt.subplots(ncols=len(titles), sharey=True, figsize=(10, 4))
    for axes, (shape, title) in zip(panels, titles.items(), strict=True):
        for system in dict.fromkeys(row["system"] for row in rows):
            runs = [r["efficiency"] for r in rows if (r["system"], r["shape"]) == (system, shape)]
            lengths = sorted({length for run in runs for length in run}, key=int)
            worst = [min(run[length] for run in runs if length in run) for length in lengths]
            axes.semilogx([*map(int, lengths)], worst, marker=".", label=system)
        axes.set(title=title, xlabel="task length (µs)", ylim=(0, 1))
    panels[0].set_ylabel("efficiency")
    panels[0].legend()


def timeline(events):
    """The time of a step through one run, from `stencil events --json`."""
    window_ms = 3000
    marks = {"resumed": "machine lost", "leader_changed": "leader killed"}
    _, axes = plt.subplots(figsize=(10, 4))
    points, saves, since = [], [], events[0]
    for event in events:
        minute = (event["time_ms"] - events[0]["time_ms"]) / 60_000
        elapsed_ms = event["time_ms"] - since["time_ms"]
        if event["event"] == "committed" and elapsed_ms >= window_ms:
            points.append((minute, elapsed_ms / (event["iteration"] - since["iteration"])))
            since = event
        elif event["event"] == "checkpoint_saved":
            saves.append(minute)
        elif event["event"] in marks:
            axes.axvline(minute, color="black", linestyle=":")
            axes.text(minute, 6, f" {marks[event['event']]}")
    axes.plot(*zip(*points, strict=True), label="a step")
    axes.axhline(20, color="grey", linestyle="--", label="a perfect step")
    axes.vlines(saves, 0, 3, color="green", label="checkpoints")
    axes.set(xlabel="minutes", ylabel="milliseconds", ylim=(0, 80))
    axes.legend()


def main():
    plots = {plot.__name__.replace("_", "-"): plot for plot in (patch_cost, small_tasks, timeline)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("results", type=Path, help="JSON lines, perhaps compressed with xz")
    parser.add_argument("image", type=Path)
    args = parser.parse_args()
    # With these settings, the same results give the same file.
    plt.rcParams |= {"svg.fonttype": "none", "svg.hashsalt": "stencil"}
    plt.rcParams |= {"axes.grid": True, "grid.alpha": 0.3, "figure.constrained_layout.use": True}
    with (lzma.open if args.results.suffix == ".xz" else open)(args.results) as lines:
        plots[args.plot]([json.loads(line) for line in lines])
    plt.savefig(args.image, metadata={"Date": None})


if __name__ == "__main__":
    main()
