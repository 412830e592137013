"""Keeps `is` true between a restored state and its script's immutable objects.

A script may test `state.scheme is EULER`, and a NaN is in a list only if it is the same object.
Such an object is saved by value, with its path. A new driver takes its own, unless that differs.
"""

import math
import pickle
from collections.abc import Mapping
from typing import Any

import numpy as np

from stencil._capture.descriptions import ATOMS, Description
from stencil._capture.guards import are_equal
from stencil._capture.introspect import CODE
from stencil._capture.table import Describe, Table, child_at
from stencil._state.describing import is_ours, is_sealed, may_change

_OF_LIBRARIES = {f"{m.__name__}.{it}": getattr(m, it) for m in (math, np) for it in ("nan", "inf")}


class Constants:
    """Those that the script's `variables` reach as its loop begins."""

    def __init__(self, variables: Mapping[str, Any], describe: Describe) -> None:
        def describe_any(it: Any) -> Description:
            return Description(None) if type(it) in ATOMS else describe(it)

        self._table = Table({**variables, **_OF_LIBRARIES}, describe_any, has_identity)
        self.reached = self._table.numbers.keys()
        """The ids of all that the variables reached, constant or not."""
        # A reference from here would look like another holder of a part of the state.
        self._table.things = [it if _is_constant(it) else None for it in self._table.things]

    def path(self, thing: Any) -> bytes | None:
        """That of `thing` if it is one of them, as a pickle of what `own` takes."""
        row = self._table.numbers.get(id(thing))
        is_known = row and self._table.things[row] is thing
        return pickle.dumps(self._table.path(row or 0), 5) if is_known else None

    def own(self, saved: Any, path: Any) -> Any:
        """The one that is equal to `saved`, or else `saved`. An edit may have renamed it."""
        row, things = child_at(self._table.rows, path), self._table.things
        others = () if isinstance(saved, int | float) else things
        found = [things[row]] if isinstance(row, int) else others
        return next((it for it in found if type(it) is type(saved) and are_equal(it, saved)), saved)


def has_identity(atom: Any) -> bool:
    """Whether an equal one can be another object."""
    return atom is not None and not (isinstance(atom, int) and -5 <= atom <= 256)


def _is_constant(thing: Any) -> bool:
    if type(thing) in ATOMS:
        return True
    is_code = callable(thing) or isinstance(thing, CODE)
    return not (is_code or may_change(thing) or is_ours(thing) or is_sealed(thing))
