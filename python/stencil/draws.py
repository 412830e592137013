"""Random numbers for kernels.

They come from a counter-based generator, so they differ from launch to launch and from round to
round of a loop, and are the same in a replay, in the reference run and on any number of machines.
"""

from __future__ import annotations

from dataclasses import dataclass
from numbers import Integral
from typing import Literal, NamedTuple

from stencil.errors import BadInput
from stencil.fields import TiledField


class Form(NamedTuple):
    """How a kernel is given its draws: as a generator, or as an array shaped like a field."""

    like: TiledField | None
    is_normal: bool


@dataclass(frozen=True)
class Draws:
    """An argument of a launch. `random` and `noise` make these."""

    seed: int
    form: Form


def random(seed: int = 0) -> Draws:
    """As an argument of a launch, gives each task a random generator of its own.

    A Python or Numba kernel gets a `numpy.random.Generator`. C and Fortran kernels draw from it
    with `stencil_random`. The draws depend on the tiling; those of `noise` do not.
    """
    return Draws(_checked(seed), Form(None, False))


def noise(
    like: TiledField, seed: int = 0, distribution: Literal["uniform", "normal"] = "uniform"
) -> Draws:
    """As an argument of a launch, gives each task its tile of a new global array of random floats.

    The array has the shape of `like`, and does not depend on the tiling. Its items are uniform in
    [0, 1), or normal with mean 0 and variance 1. Kernels take it like a read-only float64 field.
    """
    if not isinstance(like, TiledField) or like.grid._is_mesh:
        raise BadInput("noise() takes its shape from a field of a grid; otherwise use random()")
    if distribution not in ("uniform", "normal"):
        raise BadInput(f"noise is 'uniform' or 'normal', not {distribution!r}")
    return Draws(_checked(seed), Form(like, distribution == "normal"))


def _checked(seed: object) -> int:
    if not isinstance(seed, Integral) or not 0 <= int(seed) < 2**64:
        raise BadInput(f"a seed is an integer from 0 to 2**64 - 1, not {seed!r}")
    return int(seed)
