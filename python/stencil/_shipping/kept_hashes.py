"""Objects that keep their own hash in an attribute.

A string has another hash in a host, unless `stencil run` or `submit` has started the driver. A copy
with the driver's hash would then not be found under an equal key that a kernel makes.
"""

import sys
from contextlib import suppress
from types import FunctionType
from typing import Any

from stencil._capture import introspect, restoring
from stencil._capture.descriptions import Description, describe
from stencil._capture.table import Table
from stencil.errors import BadInput

_Members = tuple[tuple[str, Any], ...]
_HASH_MIN = 1 << 32
"""A smaller number that an object gives as its hash is an index or the like."""


def cleared(thing: Any, state: _Members) -> _Members | None:
    """`state` without a kept hash, if the object can compute that again; or else None."""
    kind = type(thing)
    if type(kind.__hash__) is not FunctionType:
        return None
    large = ((name, it) for name, it in state if type(it) is int and abs(it) > _HASH_MIN)
    if not (name := next((name for name, it in large if it == _hash(thing)), None)):
        return None
    others = tuple(it for it in introspect.attributes(thing).items() if it[0] != name)
    for blank in ((name, None),), ():
        restoring.fill_instance(trial := restoring.instance(kind), others + blank)
        if _hash(trial) == hash(thing):
            return tuple(it for it in state if it[0] != name) + blank
    if sys.flags.hash_randomization and _holds_text(dict(others)):
        raise BadInput(
            f"a kernel captures a `{kind.__name__}` that keeps its hash in `{name}`, and strings "
            "have other hashes in workers; start the script with `stencil run`, or with "
            "PYTHONHASHSEED=0"
        )
    return None


def _hash(thing: Any) -> int | None:
    with suppress(TypeError, AttributeError, KeyError):
        return hash(thing)
    return None


def _holds_text(attributes: dict[str, Any]) -> bool:
    def describe_data(part: Any) -> Description:
        return Description(None) if isinstance(part, introspect.CODE) else describe(part)

    rows = Table(attributes, describe_data).rows
    keys = (key for row in rows if type(row.own) is list for key in row.own)
    values = (it for row in rows for it in row.children.values())
    return any(type(it) is str for it in (*keys, *values))
