#!/usr/bin/env python3
"""Turns the output of small_tasks.py, on stdin, into an SVG plot of the worst runs, on stdout."""

import json
import math
import sys

from svg import curve, text

PANELS = {
    "2x8": "8x5 partitions; Stencil as 2 workers of 8 cores",
    "16x1": "8x6; as 16 workers of 1",
}
COLOURS = ["#d55e00", "#0072b2", "#56b4e9", "#009e73", "#888888"]
PANEL_WIDTH = 430

rows = [json.loads(line) for line in sys.stdin]
colours = dict(zip(dict.fromkeys(row["system"] for row in rows), COLOURS, strict=False))


def x(task_us):
    return round(40 + 85 * math.log10(task_us))


def y(efficiency):
    return round(330 - 290 * efficiency)


def draw_axes(title):
    text(230, 20, title)
    for percent in 0, 25, 50, 75, 90, 100:
        colour = "#888" if percent == 50 else "#ddd"
        print(f'<path d="M60 {y(percent / 100)}H410" stroke="{colour}"/>')
        text(55, y(percent / 100) + 5, f"{percent}%", "end")
    for power, label in enumerate(["10 µs", "100 µs", "1 ms", "10 ms"], 1):
        text(x(10**power), 350, label)


def draw_curve(system, runs):
    lengths = sorted({length for run in runs for length in run}, key=int)
    worst = {int(us): min(run[us] for run in runs if us in run) for us in lengths}
    curve([(x(us), y(efficiency)) for us, efficiency in worst.items()], colours[system])


print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 860 390" font-family="sans-serif">')
print('<rect width="860" height="390" fill="white"/>')
for index, (shape, title) in enumerate(PANELS.items()):
    print(f'<g transform="translate({PANEL_WIDTH * index})" font-size="14">')
    draw_axes(title)
    for system in colours:
        own = [row for row in rows if (row["system"], row["shape"]) == (system, shape)]
        draw_curve(system, [row["efficiency"] for row in own])
    print("</g>")
for index, (system, colour) in enumerate(colours.items()):
    text(150 + 140 * index, 380, f"— {system}", colour=colour)
print("</svg>")
