"""The runs, and each machine's part in them. Every machine derives them from its arguments."""

import itertools
import random
from collections.abc import Sequence
from dataclasses import dataclass

from board.rows import ROWS, Row
from board.version import Json, Version

PORTS_A_MACHINE, PORTS_A_RUN = 3, 2000
EARLY_SHARE = 0.05
"""A job that ends after a number of saves loses its machine soon after the first."""
LEADER_LIVES_MS = 5000
"""It loses its leader this long after it has gone on."""
PORT_BLOCKS = 4
"""Runs take turns at so many blocks of ports, so that none meets a process of the one before."""


@dataclass(frozen=True)
class Run:
    """One job, on a cluster of its own."""

    number: int
    row_name: str
    steps: int
    seed: int
    version: Version

    @property
    def row(self) -> Row:
        return ROWS[self.row_name]

    @property
    def job(self) -> str:
        return f"{self.row_name}-{self.seed}-{self.number}"


def runs(
    rows: Sequence[tuple[str, int]], seeds: Sequence[int], versions: Sequence[Version]
) -> list[Run]:
    found: list[Run] = []
    for turn, seed in enumerate(seeds):
        # Each version goes first in its turn, so that a drift of the machines favours none.
        first = turn % len(versions)
        in_turn = [*versions[first:], *versions[:first]]
        for (name, steps), version in itertools.product(rows, in_turn):
            if not name.endswith("-auto") or version.has_automatic_tiles():
                found.append(Run(len(found), name, steps, seed, version))
    return found


@dataclass(frozen=True)
class Layout:
    """The hosts, of which the first few run controllers and the rest run one worker each."""

    hosts: Sequence[str]
    controllers: int
    first_port: int

    @property
    def workers(self) -> int:
        return len(self.hosts) - self.controllers

    def name(self, index: int) -> str:
        return f"c{index}" if index < self.controllers else f"m{index - self.controllers}"

    def meeting_port(self, run: Run) -> int:
        """Where the other machines wait on the first one."""
        return self.first_port + run.number % PORT_BLOCKS * PORTS_A_RUN

    def port(self, run: Run, index: int) -> int:
        """A machine's first port, which its controller or its node takes."""
        return self.meeting_port(run) + 1 + PORTS_A_MACHINE * index

    def address(self, run: Run, index: int) -> str:
        return f"{self.hosts[index]}:{self.port(run, index)}"

    def cut(self, run: Run) -> "Cut | None":
        """It depends on the seed alone, so every version meets the same one."""
        if not run.row.loses_a_machine:
            return None
        dice = random.Random(f"cut {run.seed}")
        share = dice.random()
        machine = self.name(self.controllers + dice.randrange(self.workers))
        return Cut(machine, EARLY_SHARE if run.row.until_saves else share)


@dataclass(frozen=True)
class Cut:
    """The loss of one machine, when this share of a cycle has passed since the first save."""

    machine: str
    share: float

    def time_ms(self, events: Sequence[Json]) -> float | None:
        """When it is due, once the events tell. A cycle is as long as the job's first one was."""
        started = next((it["time_ms"] for it in events if it["event"] == "started"), None)
        saved = next((it["time_ms"] for it in events if it["event"] == "checkpoint_saved"), None)
        if started is None or saved is None:
            return None
        return float(saved + self.share * (saved - started))


def leaders_end_ms(events: Sequence[Json]) -> float | None:
    """When the leader is due to be lost, once the events tell."""
    after_a_save = itertools.dropwhile(lambda it: it["event"] != "checkpoint_saved", events)
    resumed = (it["time_ms"] for it in after_a_save if it["event"] == "resumed")
    return next((float(it + LEADER_LIVES_MS) for it in resumed), None)
