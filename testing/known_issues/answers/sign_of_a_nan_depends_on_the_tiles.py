"""A Python kernel reads the sign of a sum of two NaNs. With --control it asks if that is a NaN."""

import numpy as np
from kit import CONTROL, main

import stencil

TEST = np.isnan if CONTROL else np.signbit


def mark(u: np.ndarray) -> None:
    u[:] = TEST(u + -u)


def run(tiles: int) -> np.ndarray:
    with stencil.Job(reference=True) as job:
        u = job.grid((101,), tiles=(tiles,)).field("u", np.nan)
        job.launch(mark, stencil.write(u))
        return u.fetch()


def case() -> str | None:
    count = np.ptp([run(tiles) for tiles in (1, 7, 101)], axis=0).sum()
    return f"{count:.0f} cells depend on the tiles" if count else None


main(case)
