"""What stands for a kernel when a driver that is run again is compared with its job's record.

A kernel's image holds line numbers and comments, and is encoded by what the driver has shipped
before. A fingerprint leaves those out, and keeps code apart from data, since a driver that skips to
a restart point may have other code but not other data.
"""

import io
import pickle
from types import CodeType
from typing import Any, NamedTuple

BEGIN, END = "<a part that is no data>", "<the end of that part>"
"""The pickler puts these very objects around code, and around digests of code."""

_LEAVES = {type(None), bool, int, float, complex, str, bytes}


class Fingerprint(NamedTuple):
    """Bytes that are equal for kernels that do the same."""

    code: bytes
    data: bytes
    """A pickle, so that floats can be replaced in it as in an image."""


def fingerprint(trace: list[Any], settings: bytes) -> Fingerprint:
    """`trace` has every object that a pickler has visited, in order and with repeats."""
    data: list[Any] = []
    codes, depth = [], 0
    numbers: dict[int, int] = {}
    for item in trace:
        kind = type(item)
        if item is BEGIN or item is END:
            depth += 1 if item is BEGIN else -1
        elif depth:
            continue
        elif kind in _LEAVES:
            data.append(item)
        elif kind is tuple or kind is frozenset:
            data.append((kind.__name__, len(item)))
        else:
            data.append((kind.__name__, numbers.setdefault(id(item), len(numbers))))
            if kind is CodeType:
                codes.append(without_lines(item))
    out = io.BytesIO()
    pickler = pickle.Pickler(out, 3)
    pickler.fast = True  # Which equal strings are one object must leave no mark.
    pickler.dump(data)
    return Fingerprint(repr(codes).encode() + settings, out.getvalue())


def without_lines(item: Any) -> Any:
    """Code, or one of its constants, in a form whose `repr` is the same wherever it is written."""
    if isinstance(item, CodeType):
        return item.co_code, item.co_names, [*map(without_lines, item.co_consts)]
    return sorted(map(repr, item)) if isinstance(item, frozenset) else item
