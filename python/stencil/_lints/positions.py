"""How far an iterator in compiled code has come, if anything shows that."""

import ctypes
import io
from typing import Any

from stencil._capture import descriptions

HIDDEN = object()

_IN_OWN_MEMORY = {
    *("numpy.flatiter", "builtins.memory_iterator", "_struct.unpack_iterator", "_csv.reader"),
    *("_io.TextIOWrapper", "itertools._tee", "itertools._grouper"),
    *(f"itertools.{it}" for it in ("count", "cycle", "repeat", "islice", "chain", "accumulate")),
    *(f"itertools.{it}" for it in ("compress", "dropwhile", "takewhile", "filterfalse", "groupby")),
    *(f"itertools.{it}" for it in ("starmap", "zip_longest", "pairwise", "batched")),
}
"""Those that keep their position in the object itself, or in Python objects that it refers to."""
_CALLING = type(iter(int, 1))


def shown(iterator: Any, own: Any) -> Any:
    """What shows its position, or else `HIDDEN`. That may be `own`, from its description."""
    kind = type(iterator)
    if kind is _CALLING:
        # It stands wherever the owner of the method that it calls does.
        owner = getattr(iterator.__reduce__()[1][0], "__self__", None)
        return HIDDEN if owner is not None and _is_opaque(owner) else own
    # A text file cannot tell its position while it is iterated over.
    if not (_is_opaque(iterator) or (kind is io.TextIOWrapper and own is None)):
        return own
    base = next(filter(descriptions.is_listed_class, kind.__mro__))
    if f"{base.__module__}.{base.__name__}" not in _IN_OWN_MEMORY:
        return HIDDEN
    return ctypes.string_at(id(iterator), base.__basicsize__)[object.__basicsize__ :]


def _is_opaque(thing: Any) -> bool:
    """Whether it has compiled state of which a table shows only the text."""
    return (
        descriptions.is_compiled_data(type(thing)) and type(descriptions.describe(thing).own) is str
    )
