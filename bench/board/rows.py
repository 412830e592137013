"""The jobs that the scoreboard can run."""

import argparse
import math
from collections.abc import Callable
from dataclasses import dataclass

PARTITIONS_EACH = 20
CAP_S = 60
"""The most work that a failure may undo in the main job."""
SAVES_MIN = 3
"""A run of the main job with fewer saves is too short to count."""

Workload = Callable[[int, int, float], list[object]]
"""The words that decide the digest, from the number of workers, the seed and the scale."""


def grid(tiles: float, aspect: float) -> list[object]:
    """About so many tiles, with `aspect` times as many columns as rows."""
    columns = round(math.sqrt(tiles * aspect))
    return ["--grid", f"{columns}x{round(tiles / columns)}"]


def ocean(state_mib: float, *more: object, each: float = PARTITIONS_EACH) -> Workload:
    """Each worker gets `each` partitions, since 30% of the tiles are land."""
    return lambda workers, seed, scale: [
        *["ocean", *grid(workers * each / 0.7, 1.5625), "--seed", seed],
        *["--state-mib", state_mib * scale, *more],
    ]


def land(tiles_each: int, tile_cells: int, *more: object) -> Workload:
    return lambda workers, seed, scale: [
        *["tracers", *grid(workers * tiles_each, 1.25), "--seed", seed],
        *["--tile-cells", round(tile_cells * math.sqrt(scale)), *more],
    ]


def global_ocean(workers: int, seed: int, scale: float) -> list[object]:
    """The example's model has no seed, and one size for any number of workers."""
    return ["global_ocean", "--degrees", 0.25 if scale >= 1 else 1]


def ring(workers: int, seed: int, scale: float) -> list[object]:
    return ["ring", *grid(workers * 430, 1), "--task-us", 65]


@dataclass(frozen=True)
class Row:
    workload: Workload
    steps: int
    figure: str
    """The key in the job's report that the table shows."""
    options: tuple[object, ...] = ()
    warmup_share: float = 0.1
    baseline: str | None = None
    """The row of the first version that ratios are taken against, if it is not this one."""
    cap_s: float | None = None
    """The most work that a failure may undo. A row that has this also gets a table of phases."""
    loses_a_machine: bool = False
    until_saves: int | None = None
    """If set, the job ends after so many saves, and the leader is lost between them too."""


EVERY_20_S = ("--checkpoint-every", 20)
ROWS = {
    # At the ideal of 20 ms a step, these steps last for just over three caps.
    "main": Row(ocean(119), 9500, "goodput", (), 0.02, cap_s=CAP_S, loses_a_machine=True),
    # About 20 of each worker's 24 tiles hold some sea, and each takes 119.6 MiB with its margins.
    "main-c": Row(land(24, 196), 2400, "step_ms", (), 0, cap_s=CAP_S, loses_a_machine=True),
    # On 1,000 machines this is 3 TB. The short cap only saves the time of so many machines.
    "largest": Row(
        ocean(119, each=24.1), 100_000, "goodput", ("--kernel", "wait"), 0, None, 20, True, 2
    ),
    # The cap is far shorter than a save, so the job pauses for nearly all of each.
    "saves": Row(ocean(119), 120, "save_s", (), 0, cap_s=4),
    "ocean": Row(ocean(16), 1200, "goodput", EVERY_20_S),
    "ocean-auto": Row(ocean(16, "--tiles", "auto"), 1200, "goodput", EVERY_20_S, baseline="ocean"),
    "ocean-full": Row(ocean(119), 6500, "goodput"),
    # On 16 workers this is 1920 x 1536 cells.
    "land": Row(land(20, 96), 1000, "step_ms", warmup_share=0.2),
    "land-auto": Row(land(20, 96, "--tiles", "auto"), 1000, "step_ms", (), 0.2, "land"),
    # About 20 of each worker's 24 tiles hold some sea, and each of those takes 124 MiB.
    "land-full": Row(land(24, 200), 600, "step_ms", warmup_share=2 / 3),
    "global": Row(global_ocean, 600, "years_a_day", EVERY_20_S),
    "rate": Row(ring, 1000, "tasks_per_s"),
}


def row_and_steps(text: str) -> tuple[str, int]:
    name, _, steps = text.partition(":")
    if name not in ROWS:
        raise argparse.ArgumentTypeError(f"choose from {', '.join(ROWS)}")
    return name, int(steps or ROWS[name].steps)
