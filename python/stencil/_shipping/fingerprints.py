"""What stands for a kernel when a driver that is run again is compared with its job's record.

A kernel's image holds line numbers, and shows which equal numbers, strings and tuples are one
object. A fingerprint leaves those out, and keeps code apart from data, since a driver that skips to
a restart point may have other code but not other data.
"""

import io
import itertools
import pickle
from collections import defaultdict
from types import CodeType
from typing import Any, NamedTuple

from stencil._shipping.reach import Named, Uncompared

END = "<the end of a part>"
"""In a trace, this very object follows the contents of each `Named` and `Uncompared`."""

_LEAVES = {type(None), bool, int, float, complex, str, bytes}


class Fingerprint(NamedTuple):
    """Bytes that are equal for kernels that do the same."""

    code: bytes
    data: bytes
    """A pickle, so that floats can be replaced in it as in an image."""


def fingerprint(trace: list[Any], settings: bytes) -> Fingerprint:
    """`trace` has every object that a pickler has visited, in order and with repeats."""
    data, codes, _ = _read(trace)
    return Fingerprint(repr([*map(without_lines, codes)]).encode() + settings, _pickled(data))


def by_path(trace: list[Any]) -> dict[str, bytes]:
    """The data in the fingerprint, by the variable or attribute that holds them."""
    data, _, runs = _read(trace)
    parts = defaultdict[str, list[Any]](list)
    for (path, start), (_, end) in itertools.pairwise(runs):
        # An object's number depends on the variables before it, so only its type is shown.
        parts[path] += (it[0] if type(it) is tuple and it else it for it in data[start:end])
    return {path: _pickled(part) for path, part in parts.items() if path and part}


def without_lines(item: Any) -> Any:
    """Code, or one of its constants, in a form whose `repr` is the same wherever it is written."""
    if isinstance(item, CodeType):
        # The instructions are only compared, as bytes, with those of the same version of Python.
        return item.co_code, item.co_names, [*map(without_lines, item.co_consts)]
    return sorted(map(repr, item)) if isinstance(item, frozenset) else item


def _read(trace: list[Any]) -> tuple[list[Any], list[CodeType], list[tuple[str, int]]]:
    """Its data, its code, and each path with the place at which a run of its data begins."""
    data: list[Any] = []
    codes, runs, paths, depth = [], [], [""], 0
    numbers: dict[int, int] = {}
    for item in trace:
        kind = type(item)
        if depth:
            depth += (kind is Named or kind is Uncompared) - (item is END)
        elif kind is Uncompared:
            data.append(item.instead)
            depth = 1
        elif kind is Named:
            paths.append((paths[-1] or "self") + item.name if item.name[0] == "." else item.name)
            runs.append((paths[-1], len(data)))
        elif item is END:
            paths.pop()
            runs.append((paths[-1], len(data)))
        elif kind in _LEAVES:
            data.append(item)
        elif kind is tuple or kind is frozenset:
            data.append((kind.__name__, len(item)))
        else:
            data.append((kind.__name__, numbers.setdefault(id(item), len(numbers))))
            if kind is CodeType:
                codes.append(item)
    return data, codes, runs


def _pickled(data: list[Any]) -> bytes:
    pickler = pickle.Pickler(out := io.BytesIO(), 3)
    pickler.fast = True  # Which equal strings are one object must leave no mark.
    pickler.dump(data)
    return out.getvalue()
