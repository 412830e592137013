"""Its first state shares what no path leads to, so 2c8e4fa made no later restart point."""

import os
import sys

import numpy as np

import stencil


class Counter:
    __slots__ = ("count",)

    def __init__(self):
        self.count = 0


def add(u):
    u += 1


def closed_over(thing):
    return lambda: thing


table, items, counter = closed_over(np.ones((2, 2))), closed_over([1]), closed_over(Counter())
with stencil.Job(workers=1) as job:
    u = job.grid((4,), (2,)).field("u")
    state = stencil.State(held={0.5: table()[0], 1.5: [items()]}, counters={counter()})
    for step in job.steps(8, state):
        if step == 4 and sys.argv[1:]:
            os._exit(9)
        job.launch(add, stencil.write(u))
        job.wait()
        if step == 7:
            table()[0] = items()[0] = counter().count = 7
    print(state.held[0.5][0], state.held[1.5][0][0], state.counters.pop().count, u.fetch()[0])
