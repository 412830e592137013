"""Uploads that go by position: pandas's objects, and the pieces of a field that has no grid.

Their labels may mean anything, so they rearrange nothing. But an upload is refused if they show it
to be in another order than its place.
"""

import sys
from collections.abc import Mapping
from typing import Any

import numpy as np

from stencil._io.axes import Assumption, Axes
from stencil._io.coordinates import permutation
from stencil._io.labels import Labels
from stencil.errors import BadInput

_REMEDY = "or go by position with np.asarray"


def check_order(axes: Axes, values: Any, dims: tuple[str, ...], what: str) -> Assumption | None:
    """Fails if a table is flipped or transposed against the coordinates that the grid has.

    Returns its labels, if it has any, for the coordinates that the grid may learn later.
    """
    labels = _labels(values) if _is_table(values) and values.ndim >= axes.count else None
    if not labels or not labels.coords:
        return None
    if why := axes.objection_to_table(table := Assumption(labels, what, dims)):
        raise BadInput(f"{what} does not match: {why}, {_REMEDY}")
    return table


def rows(pieces: Any, partitions: list[int], name: str) -> Any:
    """A piece for each of the `partitions`, from a sequence that has as many."""
    labels = Labels.of(pieces)
    named = labels.coords.get(labels.dims[0], ()) if labels else ()
    ids = np.asarray(pieces.index if _is_table(pieces) else named)
    if ids.dtype.kind in "iu" and permutation(np.array(partitions), ids):
        raise BadInput(
            f"the pieces for `{name}` are labelled with its partitions in another order; "
            f"sort them, {_REMEDY}"
        )
    # A DataFrame would yield the names of its columns.
    return np.asarray(pieces) if _is_table(pieces) else pieces


def check_alike(pieces: Mapping[int, Any], name: str) -> None:
    """Fails if two pieces have the same labels in different orders."""
    seen: dict[Any, tuple[int, list[Any]]] = {}
    for partition, piece in pieces.items():
        if type(piece) is np.ndarray or not (labels := _labels(piece)):
            continue
        orders = {f"`{dim}`": it.tolist() for dim, it in labels.coords.items()}
        for what, order in (orders | {"their axes": [*labels.dims]}).items():
            first, known = seen.setdefault((what, frozenset(order)), (partition, order))
            if known != order:
                raise BadInput(
                    f"pieces {first} and {partition} of `{name}` have {what} in different orders; "
                    f"put them in one, {_REMEDY}"
                )


def _is_table(values: Any) -> bool:
    pandas = sys.modules.get("pandas")
    return pandas is not None and isinstance(values, pandas.DataFrame | pandas.Series)


def _labels(values: Any) -> Labels | None:
    if not _is_table(values):
        return Labels.of(values)
    names = zip(values.axes, ("index", "columns"), strict=False)
    axes = {str(it.name or usual): it for it, usual in names}
    coords = {dim: np.asarray(it) for dim, it in axes.items() if _is_meant(it)}
    return Labels(tuple(axes), coords) if len(axes) == values.ndim else None


def _is_meant(index: Any) -> bool:
    """Whether it is more than the numbers that pandas gives rows, which sorting shuffles."""
    if index.nlevels > 1 or index.hasnans:
        return False
    if index.inferred_type == "integer" and index.name is None:
        return bool(index.min() != 0 or index.max() != len(index) - 1)
    return index.inferred_type in ("integer", "floating", "string", "datetime64")
