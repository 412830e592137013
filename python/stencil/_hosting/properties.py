"""Gives each of the driver's objects its own cached properties, although equal ones share a copy.

Loading a snapshot afresh would do that too, but would cost the kernel all its other caches.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np

from stencil._capture.introspect import root
from stencil._hosting import open_files

_Filled = list[tuple[dict[str, Any], str, Any]]
_KEPT = 4
"""How many earlier sets of values are kept, for equal objects that take turns."""


class CachedProperties:
    """Some properties, each as an object and a name, that the driver had not filled."""

    def __init__(self, places: Sequence[tuple[Any, str]]) -> None:
        self._places = [(vars(owner), name) for owner, name in places]
        self._token = b""
        self._earlier: dict[bytes, _Filled] = {}

    def take(self) -> _Filled:
        """Empties them, and returns what they held."""
        return [(it, name, it.pop(name)) for it, name in self._places if name in it]

    def switch(self, token: bytes) -> None:
        """Leaves them as tasks have filled them for the driver's objects that have this token.

        An object also gets another token in a rerun, or if another of its group is replaced.
        """
        if self._token and self._token != token:
            filled = self.take()
            put_back(self._earlier.pop(token, []))
            # To open a file again would empty it, and almost any value may stand for one.
            may_be_the_same = self._token[:3] != token[:3] or len(self._places) > 1
            if may_be_the_same and open_files.has_any():
                put_back([it for it in filled if not _is_numeric(it[2])])
            put_back([it for it in filled if open_files.holds_one(it[2])])
            self._earlier = dict([*self._earlier.items(), (self._token, filled)][-_KEPT:])
        self._token = token


def _is_numeric(value: Any) -> bool:
    is_array = type(value) is np.ndarray and not value.dtype.hasobject
    return isinstance(value, float) or (is_array and root(value).flags.owndata)


def put_back(filled: _Filled) -> None:
    """Undoes `CachedProperties.take`."""
    for variables, name, value in filled:
        variables[name] = value
