"""Which nodes, faces and edges touch each other, by their global numbers."""

from __future__ import annotations

from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from stencil._io.labels import attrs_of
from stencil.errors import BadInput
from stencil.task import Array

On: TypeAlias = Literal["nodes", "faces", "edges"]
LOCATIONS: tuple[On, ...] = ("faces", "nodes", "edges")
NONE = -1
"""Stands in a table where a row has no more neighbours."""

_CORNERS_MAX = 32
_OPEN_SIDES_MAX = 6
"""A node on a coast has two sides with one face, and one where coasts touch has four or six."""


class Connectivity:
    """A checked mesh. Each of its tables is derived when it is first wanted."""

    def __init__(
        self,
        cells: ArrayLike,
        edges: ArrayLike | None,
        start_index: int | None,
        fill_value: int | None,
        node_count: int | None,
    ) -> None:
        start = _attribute(cells, "start_index") if start_index is None else start_index
        self._start, self._fill = int(start or 0), fill_value
        corners = _corners(_numbers(cells, "`cells`", self._start, fill_value))
        if start is None and not (corners[:, :3] == 0).any():
            raise BadInput(
                "`cells` may count its nodes from 1, as MPAS and Fortran do; give start_index=1, "
                "or start_index=0 if it does not"
            )
        self.counts: dict[On, int] = {"faces": len(corners)}
        self.counts["nodes"] = _count_nodes(corners) if node_count is None else node_count
        self._check_range(corners, "`cells`", "nodes")
        self._tables: dict[tuple[On, On], Array] = {("faces", "nodes"): corners}
        self._find_edges(edges)
        self._check_surface()

    def table(self, of: On, to: On) -> Array:
        """A row for each of `of`, with the numbers of the `to` that it touches."""
        if (of, to) not in self._tables:
            self._tables[of, to] = self._derive(of, to)
        return self._tables[of, to]

    def adopt(self, given: ArrayLike, of: On, to: On) -> Array:
        """A user's table in the same form. It counts as `cells` does, unless it says otherwise."""
        what, start = f"the table of the {to} of {of}", _attribute(given, "start_index")
        table = _numbers(given, what, self._start if start is None else int(start), self._fill)
        if len(table) != self.counts[of]:
            raise BadInput(f"{what} needs {self.counts[of]} rows, and has shape {table.shape}")
        self._check_range(table, what, to)
        return table

    def _check_range(self, table: Array, what: str, to: On) -> None:
        if table.max() >= self.counts[to]:
            raise BadInput(
                f"{what} holds {int(table.max()) + self._start}, but the mesh has "
                f"{self.counts[to]} {to}, counted from {self._start}; if that is padding, mask it "
                "or give it as fill_value"
            )

    def _find_edges(self, given: ArrayLike | None) -> None:
        corners, nodes = self.table("faces", "nodes"), self.counts["nodes"]
        following, is_side = np.roll(corners, -1, axis=1), corners != NONE
        following = np.where(following == NONE, corners[:, :1], following)
        keys, numbers = np.unique_inverse(_key(corners[is_side], following[is_side], nodes))
        order = np.argsort(keys)
        self.counts["edges"] = len(keys)
        if given is None:
            ends, listed = np.stack(np.divmod(keys[order], nodes), axis=1), np.arange(len(keys))
        else:
            ends = self.adopt(given, "edges", "nodes")
            listed = np.argsort(theirs := _key(ends[:, 0], ends[:, -1], nodes))
            if ends.shape[1] != 2 or not np.array_equal(theirs[listed], keys[order]):
                raise BadInput("`edges` must list the two nodes of each side of a face, once")
        renumbered, sides = np.empty_like(listed), np.full_like(corners, NONE)
        renumbered[order] = listed
        sides[is_side] = renumbered[numbers]
        self._tables |= {("faces", "edges"): sides, ("edges", "nodes"): ends.astype(np.int32)}

    def _check_surface(self) -> None:
        """Padding that was taken for a node makes faces meet as they cannot on a surface."""
        sides, ends = self.table("faces", "edges"), self.table("edges", "nodes")
        faces = np.bincount(sides[sides != NONE])
        open_sides = np.bincount(ends[faces == 1].ravel(), minlength=1)
        if faces.max() > 2:
            first, second = ends[faces.argmax()] + self._start
            found = f"{faces.max()} faces share the side from node {first} to node {second}"
        elif open_sides.max() > _OPEN_SIDES_MAX:
            node = open_sides.argmax() + self._start
            found = f"{open_sides.max() // 2} separate faces meet at node {node}"
        else:
            return
        raise BadInput(
            f"{found}; `cells` must list the corners of each face of a surface, in order around "
            "it. Mask any padding, or give it as fill_value"
        )

    def _derive(self, of: On, to: On) -> Array:
        if of != to:
            return _inverse(self.table(to, of), self.counts[of], 2 if of == "edges" else 1)
        if of == "edges":
            raise BadInput("models differ on which edges are neighbours; give that table")
        edges, own = self.table(of, "edges"), np.arange(self.counts[of], dtype=np.int32)
        others = self.table("edges", of).sum(axis=1, dtype=np.int32)[edges] - own[:, None]
        return np.where(edges == NONE, NONE, others)


def _attribute(array: Any, name: str) -> Any:
    """That of an xarray object or of a netCDF4 variable, or None."""
    return attrs_of(array).get(name, getattr(array, name, None))


def _numbers(given: Any, what: str, start: int, fill: int | None) -> Array:
    """`given`, counted from 0. What is masked, NaN, a fill value or below `start` is `NONE`."""
    array = np.ma.asarray(given[...] if hasattr(given, "ncattrs") else _rectangular(given))
    if array.ndim != 2 or not array.size or array.dtype.kind not in "iuf":
        raise BadInput(f"{what} must be rows of integers, not {array.dtype} of shape {array.shape}")
    items = np.asarray(array.data)
    is_given = ~np.ma.getmaskarray(array) & (items >= start)
    for each in (fill, _attribute(given, "_FillValue")):
        is_given &= True if each is None else items != each
    numbers = items[is_given]
    if (wrong := numbers[(numbers >= 2**31 - 1) | (numbers != np.floor(numbers))]).size:
        raise BadInput(f"{what} cannot hold {wrong[0]}; if that is padding, give it as fill_value")
    table = np.full(items.shape, NONE, np.int32)
    table[is_given] = numbers.astype(np.int32) - start
    return table


def _rectangular(given: Any) -> Any:
    """Pads lists of several lengths."""
    if not (isinstance(given, list | tuple) and all(np.ndim(row) == 1 for row in given)):
        return given
    width = max(map(len, given), default=0)
    return [[*row, *[NONE] * (width - len(row))] for row in given]


def _corners(table: Array) -> Array:
    """Checks the faces in `table`, and drops padding that repeats a face's first or last corner."""
    if table.shape[1] > _CORNERS_MAX:
        raise BadInput(
            f"`cells` needs a row of up to {_CORNERS_MAX} corners for each face, and has shape "
            f"{table.shape}; transpose it if its faces lie along its second axis"
        )
    is_padding = (table == NONE) | (table == table[:, :1]) | (table == np.roll(table, 1, axis=1))
    table[np.logical_and.accumulate(is_padding[:, ::-1], axis=1)[:, ::-1]] = NONE
    is_corner, ordered = table != NONE, np.sort(table, axis=1)
    is_wrong = (is_corner.sum(axis=1) < 3) | (is_corner[:, 1:] > is_corner[:, :-1]).any(axis=1)
    is_wrong |= ((ordered[:, 1:] == ordered[:, :-1]) & (ordered[:, 1:] != NONE)).any(axis=1)
    if is_wrong.any():
        raise BadInput(
            f"row {is_wrong.argmax()} of `cells` must have three or more different nodes, and then "
            "only padding; check start_index and fill_value, and that each row is a face"
        )
    return table


def _count_nodes(corners: Array) -> int:
    highest = int(corners.max())
    if highest >= corners.size or not np.bincount(corners[corners != NONE]).all():
        raise BadInput(
            f"`cells` leaves some of its {highest + 1} nodes unused; check start_index and "
            "fill_value, or give the nodes' `coords`, which show how many there are"
        )
    return highest + 1


def _key(first: Array, second: Array, nodes: int) -> Array:
    """A number for the edge between each two nodes."""
    key: Array = np.minimum(first, second).astype(np.int64) * nodes + np.maximum(first, second)
    return key


def _inverse(table: Array, count: int, width_min: int) -> Array:
    """For each of `count` numbers, the rows of `table` that hold it, in ascending order."""
    rows, columns = np.nonzero(table != NONE)
    pairs = np.sort(table[rows, columns].astype(np.int64) << 32 | rows)
    lengths = np.bincount(numbers := pairs >> 32, minlength=count)
    inverse = np.full((count, max(lengths.max(), width_min)), NONE, np.int32)
    places = np.arange(len(pairs)) - (np.cumsum(lengths) - lengths)[numbers]
    inverse[numbers, places] = pairs & 0xFFFFFFFF
    return inverse
