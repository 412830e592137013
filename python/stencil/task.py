"""What a Python kernel is given and may return, besides arrays and numbers."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

from stencil.errors import BadInput

Array: TypeAlias = NDArray[Any]

Neighbour: TypeAlias = int | tuple[int, ...]
"""On a graph, a partition's id. On a grid, its offset on each axis, such as `(-1, 0)`."""


class Task:
    """Where and when a kernel runs. Launch with `stencil.TASK` to get one."""

    __slots__ = ("_has_shown_sea", "_sea", "_spans", "iteration", "partition")

    def __init__(
        self, partition: int, iteration: int, spans: Sequence[tuple[int, int]], sea: Array | None
    ) -> None:
        self.partition = partition
        """The partition's id."""
        self.iteration = iteration
        """How many iterations have ended."""
        self._spans, self._sea, self._has_shown_sea = spans, sea, False

    @property
    def index(self) -> tuple[slice, ...]:
        """This tile's place in a global array: `whole[task.index]` has the tile's shape."""
        if not self._spans:
            raise BadInput(
                "a task has a tile only if its launch takes a field of a grid; pass one, or on a "
                "mesh pass mesh.numbers(...)"
            )
        return tuple(slice(start, stop) for start, stop in self._spans)

    @property
    def sea(self) -> Array:
        """Whether each cell of the tile is sea, according to the grid's mask."""
        self._has_shown_sea = True
        if self._sea is None:
            return np.broadcast_to(True, [span.stop - span.start for span in self.index])
        return self._sea


@dataclass(frozen=True)
class Terms:
    """The terms of a reduction, and what they are. `terms` and `subtotal` make these."""

    items: Any
    axes: tuple[int, ...]
    """Those that are the grid's, counted from the end. A subtotal has none."""


def terms(array: ArrayLike, axes: int | Sequence[int]) -> Terms:
    """Says which `axes` of a kernel's result are the grid's, as in `terms(u[0], axes=(0, 1))`.

    The array has a term for each of the tile's cells or faces along those, which are in the grid's
    order. Stencil leaves out land, and counts a shared face once. An array that is laid out like
    the cells, or like a field of the launch, needs no such label.
    """
    given, rank = np.atleast_1d(axes), np.ndim(array)
    if (
        given.dtype.kind not in "iu"
        or not given.size
        or (given < -rank).any()
        or given.max() >= rank
    ):
        raise BadInput(f"terms of shape {np.shape(array)} do not have the axes {axes}")
    return Terms(array, tuple(axis % rank - rank for axis in given.tolist()))


def subtotal(array: ArrayLike) -> Terms:
    """Says that every item of a kernel's result counts, even if it has the shape of the tile.

    The kernel must itself leave out land, and the faces that its tile shares with later ones.
    """
    return Terms(array, ())


def generator(key: Sequence[int], counter: Sequence[int]) -> np.random.Generator:
    """The generator that a kernel gets for `stencil.random()`."""
    words = np.array([*key, *counter], np.uint64)
    return np.random.Generator(np.random.Philox(key=words[:2], counter=words[2:]))


class TaskMark:
    def __init__(self, whole_tiles: bool = False) -> None:
        self.whole_tiles = whole_tiles

    def __repr__(self) -> str:
        return "stencil.TASK"


TASK = TaskMark()
"""As an argument of a launch, gives a Python kernel its `Task`."""

WHOLE_TASK = TaskMark(whole_tiles=True)
"""`TASK` for Stencil's own kernels that load or store tiles, and so never run on parts of one."""


class List:
    """A list that a kernel may change: in place through `items`, or by assigning to `items`."""

    __slots__ = ("_stored", "items")

    def __init__(self, items: Array) -> None:
        self.items = self._stored = items
        """The items, as an array with one axis."""

    def _outputs(self) -> list[tuple[int, bytes]]:
        if self.items is self._stored:
            return []
        return [(0, converted(self.items, self._stored.dtype, "a list").tobytes())]


class Outbox:
    """Takes messages for the partitions that read from this one. Each is delivered once."""

    __slots__ = ("_dtype", "_sent", "readers")

    def __init__(self, dtype: np.dtype[Any], readers: list[Neighbour]) -> None:
        self._dtype = dtype
        self._sent: list[tuple[int, bytes]] = []
        self.readers = {reader: number for number, reader in enumerate(readers)}
        """Who can be sent to; iterate over it."""

    def send(self, to: Neighbour, items: ArrayLike) -> None:
        """Sends `items`, flattened. Several messages to one reader arrive joined."""
        if to not in self.readers:
            raise KeyError(f"{to} does not read from this partition; {list(self.readers)} do")
        self._sent.append((self.readers[to], converted(items, self._dtype, "an outbox").tobytes()))

    def _outputs(self) -> list[tuple[int, bytes]]:
        return self._sent


def unmasked(items: ArrayLike, what: str) -> Array:
    """`items` as a plain array. NumPy alone would drop a mask, and show what lies under it."""
    if type(items) is np.ndarray:
        return items
    array = _loaded(items)
    if _is_masked(items if isinstance(items, list | tuple) else array, array.ndim):
        raise BadInput(
            f"{what} cannot hold masked items; say what they become with filled(), "
            "as in variable[:].filled(0)"
        )
    return np.asarray(array)


def _loaded(items: Any) -> Array:
    """The array behind a wrapper, with its mask. Dask's own conversion drops that."""
    array: Array = np.asanyarray(items.compute() if hasattr(items, "__dask_graph__") else items)
    return array


def _is_masked(items: Any, axes: int) -> bool:
    if isinstance(items, list | tuple):
        return axes > 1 and any(_is_masked(row, axes - 1) for row in items)
    return bool(np.ma.is_masked(_loaded(items)))


def converted(items: ArrayLike, dtype: np.dtype[Any], what: str) -> Array:
    """What a kernel gave, as `dtype`. Floats may be rounded, but integers never wrap around."""
    array = unmasked(items, what)
    if array.dtype == dtype:
        return array
    if array.size and not np.can_cast(array.dtype, dtype, "same_kind"):
        raise TypeError(f"{what} of {dtype} cannot take {array.dtype}; convert with astype")
    result = array.astype(dtype)
    if dtype.kind != "f" and (wrapped := array[result != array]).size:
        raise OverflowError(f"{what} of {dtype} cannot take {wrapped[0]}")
    return result
