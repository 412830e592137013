#!/usr/bin/env python3
"""Turns the output of patch_cost.py, on stdin, into an SVG plot of the worst runs, on stdout."""

import json
import math
import sys

from svg import curve, text

# The variants, with scattered moves or one controller, are left out.
rows = [row for row in map(json.loads, sys.stdin) if row["controllers"] == 3 and not row["scatter"]]


def x(moved):
    return round(80 + 130 * math.log10(moved))


def y(us):
    return round(380 - 58 * (math.log10(us) - 1))


print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 780 430" font-family="sans-serif">')
print('<rect width="780" height="430" fill="white"/>')
for power, label in enumerate(["10 µs", "100 µs", "1 ms", "10 ms", "100 ms", "1 s", "10 s"], 1):
    print(f'<path d="M70 {y(10**power)}H545" stroke="#ddd"/>')
    text(65, y(10**power) + 5, label, "end")
counts = sorted({row["moved"] for row in rows})
for moved in counts:
    text(x(moved), 400, f"{moved:,}")
text(305, 422, "partitions moved")
text(305, 18, "CPU on all controllers and workers")
sizes = sorted({row["partitions"] for row in rows})
for index, (size, colour) in enumerate(zip(sizes, ["#0072b2", "#d55e00"], strict=False)):
    own = [row for row in rows if row["partitions"] == size]
    worst = [max(row["patch_us"] for row in own if row["moved"] == moved) for moved in counts]
    curve([(x(moved), y(us)) for moved, us in zip(counts, worst, strict=True)], colour)
    text(550, y(worst[-1]) + 28 - 16 * index, f"patch, {size:,} partitions", "start", colour)
    rebuild = y(max(row["rebuild_us"] for row in own))
    print(f'<path d="M70 {rebuild}H545" stroke="{colour}" stroke-dasharray="6"/>')
    text(550, rebuild + 5, f"rebuild, {size:,} partitions", "start", colour)
print("</svg>")
