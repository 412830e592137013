#!/usr/bin/env python3
"""Plots the runs on separate machines as SVG, from JSON lines on stdin.

scaling    goodput by the number of workers, from results/machines-56.jsonl
timeline   the time of a step through one run, from `stencil events --json`
"""

import json
import math
import sys

from svg import text

WIDTH, HEIGHT, LEFT, TOP, RIGHT, BOTTOM = 860, 320, 60, 30, 840, 270
FIGURES = {"ring": ("#0072b2", 0.93), "ocean": ("#d55e00", 0.88)}
MARKS = {"resumed": "machine lost", "leader_changed": "leader killed"}
STEP_MS_MAX = 80
WINDOW_MS = 3000


def line(points, colour, dashes="none"):
    points = " ".join(f"{x:.0f},{y:.0f}" for x, y in points)
    print(
        f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-dasharray="{dashes}"/>'
    )


def at(across, up):
    """The place of a point, given as shares of the axes."""
    return LEFT + across * (RIGHT - LEFT), BOTTOM - up * (BOTTOM - TOP)


def axes(title, x_title, x_labels, y_labels):
    text(WIDTH / 2, 18, title)
    text(WIDTH / 2, HEIGHT - 8, x_title)
    for share, label in x_labels:
        text(at(share, 0)[0], BOTTOM + 18, label)
    for share, label in y_labels:
        line([at(0, share), at(1, share)], "#ddd")
        text(LEFT - 6, at(0, share)[1] + 5, label, "end")


def scaling(rows):
    def across(workers):
        return math.log2(workers / 6) / 3.5

    sizes = [(across(workers), workers) for workers in sorted({row["workers"] for row in rows})]
    axes("Goodput of every run", "workers of 8 cores", sizes, [(n / 5, n / 5) for n in range(6)])
    for figure, (colour, target) in FIGURES.items():
        line([at(0, target), at(1, target)], colour, "6")
        text(RIGHT, at(1, target)[1] + (-4 if figure == "ring" else 14), figure, "end", colour)
        for row in rows:
            if row["figure"] == figure and not row["options"]:
                x, y = at(across(row["workers"]), row["goodput"])
                print(f'<circle cx="{x:.0f}" cy="{y:.0f}" r="4" fill="{colour}" opacity="0.7"/>')


def timeline(events):
    start, length = events[0]["time_ms"], events[-1]["time_ms"] - events[0]["time_ms"]
    minutes = [(n * 60_000 / length, n) for n in range(0, length // 60_000 + 1, 2)]
    levels = [(ms / STEP_MS_MAX, ms) for ms in range(0, STEP_MS_MAX + 1, 20)]
    axes(
        "Milliseconds a step; 20 would be perfect. Ticks are checkpoints",
        "minutes",
        minutes,
        levels,
    )
    points, since = [], events[0]
    for event in events:
        across, elapsed_ms = (
            (event["time_ms"] - start) / length,
            event["time_ms"] - since["time_ms"],
        )
        if event["event"] == "committed" and elapsed_ms >= WINDOW_MS:
            step_ms = elapsed_ms / (event["iteration"] - since["iteration"])
            points.append(at(across, min(1, step_ms / STEP_MS_MAX)))
            since = event
        elif event["event"] == "checkpoint_saved":
            line([at(across, 0), at(across, 0.05)], "#009e73")
        elif event["event"] in MARKS:
            line([at(across, 0), at(across, 1)], "black", "3")
            text(at(across, 0)[0] + 4, at(0, 0.1)[1], MARKS[event["event"]], "start")
    line(points, FIGURES["ocean"][0])


PLOTS = {"scaling": scaling, "timeline": timeline}
if len(sys.argv) != 2 or sys.argv[1] not in PLOTS:
    raise SystemExit(__doc__)
print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}"', end=" ")
print('font-family="sans-serif" font-size="14"><rect width="100%" height="100%" fill="white"/>')
PLOTS[sys.argv[1]]([json.loads(row) for row in sys.stdin])
print("</svg>")
