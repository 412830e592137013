"""Linux's counters of a machine's CPU and network, which show any version's phases alike."""

import bisect
import contextlib
import threading
import time
from pathlib import Path
from typing import NamedTuple

from board.background import in_background

PERIOD_S = 0.25
MACHINES_AT_THAT_PERIOD = 250
"""More machines each take fewer samples, so that all stay easy to gather."""


class Sample(NamedTuple):
    """The counters since the machine started. Those of the CPU are in ticks."""

    time_ms: int
    sent_bytes: int
    computing: int
    interrupts: int
    disk: int
    stolen: int
    idle: int


CPU_STATES = Sample._fields[2:]


def sample() -> Sample:
    with open("/proc/stat") as stat:
        user, nice, system, idle, disk, hard, soft, stolen = map(int, stat.readline().split()[1:9])
    links = [it.replace(":", " ").split() for it in Path("/proc/net/dev").read_text().splitlines()]
    # A tunnel's bytes pass two devices, so this takes the busiest one and not their sum.
    sent = max((int(link[9]) for link in links[2:] if link[0] != "lo"), default=0)
    now_ms = time.time_ns() // 10**6
    return Sample(now_ms, sent, user + nice + system, hard + soft, disk, stolen, idle)


def recording(folder: Path, machine: str, among: int) -> contextlib.AbstractContextManager[None]:
    period_s = PERIOD_S * max(1, among / MACHINES_AT_THAT_PERIOD)

    def record(is_over: threading.Event) -> None:
        with (folder / f"{machine}.counters").open("a", buffering=1) as file:
            while not is_over.wait(period_s):
                file.write(" ".join(map(str, sample())) + "\n")

    return in_background(record)


def read(folder: Path) -> dict[str, list[Sample]]:
    """Each machine's samples in order of time, from anywhere under `folder`."""
    found: dict[str, list[Sample]] = {}
    for file in folder.rglob("*.counters"):
        whole_lines = file.read_text().split("\n")[:-1]
        found.setdefault(file.stem, []).extend(Sample(*map(int, it.split())) for it in whole_lines)
    return {machine: sorted(samples) for machine, samples in found.items()}


def between(samples: list[Sample], began_ms: float, ended_ms: float) -> list[Sample]:
    first, last = (
        bisect.bisect(samples, it, key=lambda s: s.time_ms) for it in (began_ms, ended_ms)
    )
    return samples[first:last]
