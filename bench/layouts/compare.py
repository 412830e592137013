"""Times one memory-bound step with levels first, in the middle and last, and with padded views.

    stencil run bench/layouts/compare.py --machines 1 --workers 1 --cores 8 -- [SIDE]

A step is one stencil with an exchange, and three launches that work cell by cell. Every variant
must give the same sum.
"""

import sys
import time
from pathlib import Path

import stencil
from stencil import halo, out, padded, write

LEVELS, STEPS, ROUNDS = 40, 30, 3
SIDE = int(sys.argv[1]) if len(sys.argv) > 1 else 768
VARIANTS = {
    "levels first": ("zyx", lambda field: field),
    "levels first, padded": ("zyx", padded),
    "levels between": ("yzx", lambda field: field),
    "levels last": ("yxz", lambda field: field),
}
kernels = stencil.build(Path(__file__).with_name("kernels.c"))


def milliseconds_a_step(order, view):
    with stencil.Job() as job:
        grid = job.grid((SIDE, SIDE), "auto", periodic=True, dims=("y", "x"))
        t, a, b = (grid.field(name, dims=tuple(order), extra=(LEVELS,)) for name in "tab")
        axes = order.index("y"), order.index("x")
        job.launch(kernels.start, out(t), *axes)
        for step in job.steps(2 * STEPS):
            if step == STEPS:
                job.wait()
                start = time.perf_counter()
            job.launch(kernels.smooth, write(view(a)), halo(t), *axes)
            for to, source in (b, a), (a, b), (t, a):
                job.launch(kernels.relax, write(view(to)), view(source))
        job.wait()
        return (time.perf_counter() - start) / STEPS * 1e3, float(t.sum())


times, sums = {name: [] for name in VARIANTS}, set()
for _ in range(ROUNDS):
    for name, variant in VARIANTS.items():
        elapsed, total = milliseconds_a_step(*variant)
        times[name].append(round(elapsed, 2))
        sums.add(total)
assert len(sums) == 1, sums
for name, each in times.items():
    print(f"{name:22}", *each, "ms a step")
