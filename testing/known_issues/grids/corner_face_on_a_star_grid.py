"""On a grid with no diagonal neighbours, a sum misses the corner between removed tiles."""

import sys

import stencil

with stencil.Job(reference=True) as job:
    corners = job.grid((4, 4), (2, 2), star=True).field("corners", 1.0, staggered=(0, 1))
    job.edit(remove=[2, 3])
    total, held = float(corners.sum()), corners.fetch(land=0).sum()
print("HELD" if total == held else f"BROKEN: the sum is {total}, but the field holds {held}")
sys.exit(bool(total != held))
