"""Decides whether NumPy's global generator counts in a fingerprint.

Every distribution of `scipy.stats` holds it, and it differs from process to process unless it is
seeded. A kernel that draws from it is refused, so its state matters only to one that looks at that.
"""

import itertools
import pickle
from typing import Any

import numpy as np

_ATTRIBUTE = "_random_state"
"""Where a distribution holds it."""
_COPYING_PACKAGES = {"copy", "pickle", "_pickle"}
_COPYING_WORDS = {"get_state", "_bit_generator", "__getstate__", "__reduce__", "clone", "dumps"}


def current() -> Any:
    """The generator behind `np.random.rand`."""
    return vars(np.random.mtrand)["_rand"]


def counted(trace: list[Any], words: set[str], packages: set[str], may_draw: bool) -> list[bytes]:
    """Its state, unless only distributions hold it and the kernel names no way to read or copy it.

    A kernel `may_draw` from a distribution that is declared as scratch.
    """
    generator = current()
    places = [before for before, item in itertools.pairwise([None, *trace]) if item is generator]
    if places and (
        may_draw
        or words & _COPYING_WORDS
        or packages & _COPYING_PACKAGES
        or any(type(it) is not str or it != _ATTRIBUTE for it in places)
        # The generator's own pickle accounts for one of these.
        or sum(item is generator._bit_generator for item in trace) > 1
    ):
        return [pickle.dumps(generator.get_state(legacy=False), 5)]
    return []
