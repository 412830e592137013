"""Takes CPU time from stand-in machines, by stopping all their processes for moments."""

import heapq
import random
import signal
import threading
import time
from collections.abc import Callable, Sequence

from board import processes

STALL_S = 0.020
"""The mean length of a stall. It is fitted: see journal/sick-machines-on-one-host.md."""
REVIEW_S = 0.5
"""How often a machine's processes are listed, and the longest that it runs on an old share."""


def next_run(stolen: float, dice: random.Random) -> tuple[float, float]:
    """How long a machine runs, and then stalls, if it is to lose this share of its time."""
    run_s = dice.expovariate(stolen / (1 - stolen) / STALL_S) if stolen else REVIEW_S
    return (REVIEW_S, 0) if run_s >= REVIEW_S else (run_s, dice.expovariate(1 / STALL_S))


def steal(
    parents: Sequence[int], stolen: Callable[[int], float], seed: int, is_over: threading.Event
) -> None:
    """Stalls the descendants of each of `parents`, for the share that `stolen` gives its index."""
    dice = random.Random(seed)
    pids: list[list[int]] = [[] for _ in parents]
    listed_at = [0.0] * len(parents)
    # Each entry is when to act, on which machine, and the stall to begin, or 0 to let it run.
    agenda = [(time.monotonic(), machine, 0.0) for machine in range(len(parents))]
    while not is_over.wait(max(0, agenda[0][0] - time.monotonic())):
        _, machine, stall_s = heapq.heappop(agenda)
        processes.send(pids[machine], signal.SIGSTOP if stall_s else signal.SIGCONT)
        now = time.monotonic()
        wait_s, next_stall_s = (stall_s, 0.0) if stall_s else next_run(stolen(machine), dice)
        heapq.heappush(agenda, (now + wait_s, machine, next_stall_s))
        if not stall_s and now > listed_at[machine] + REVIEW_S:
            pids[machine], listed_at[machine] = processes.descendants(parents[machine]), now
    for each in pids:
        processes.send(each, signal.SIGCONT)
