"""How the CPU, link and disk of each stand-in machine differ and change."""

import random
from dataclasses import dataclass, replace
from pathlib import Path

PERIOD_S = 2
DISK_BYTES_PER_S, SLOW_DISK_BYTES_PER_S = 1600e6, 300e6
"""Reads and writes together."""


@dataclass(frozen=True)
class Health:
    """One machine, in real seconds and bytes. Its recording repeats for ever."""

    best_link: float
    stolen_shares: tuple[float, ...]
    disk: float = DISK_BYTES_PER_S

    def stolen(self, seconds: float) -> float:
        return self.stolen_shares[int(seconds / PERIOD_S) % len(self.stolen_shares)]

    def link(self, seconds: float) -> float:
        """Bytes a second each way. A real machine that lost half its CPU sent at a quarter."""
        return self.best_link * (1 - self.stolen(seconds)) ** 2


def recorded() -> list[Health]:
    lines = Path(__file__).with_name("machines.txt").read_text().splitlines()
    rows = ([*map(int, line.split())] for line in lines if not line.startswith("#"))
    return [Health(link * 1e6, tuple(it / 100 for it in stolen)) for link, *stolen in rows]


def choose(count: int, seed: int, slow_disks: int) -> list[Health]:
    """Machines at even steps from the sickest that was recorded to the healthiest.

    The seed decides their order, and where the recording starts. The slow disks go to the
    healthiest, so that nothing else can explain their lateness.
    """
    dice = random.Random(f"machines {seed}")
    ranked = sorted(recorded(), key=lambda it: -sum(it.stolen_shares))
    start = dice.randrange(len(ranked[0].stolen_shares))
    chosen = []
    for nth in range(count):
        it = ranked[nth * len(ranked) // count]
        it = replace(it, stolen_shares=it.stolen_shares[start:] + it.stolen_shares[:start])
        chosen.append(replace(it, disk=SLOW_DISK_BYTES_PER_S) if nth >= count - slow_disks else it)
    dice.shuffle(chosen)
    return chosen
