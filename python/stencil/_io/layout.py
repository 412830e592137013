"""Where a field's axes lie among its grid's. It must agree with the model's `Tiled`."""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np

from stencil.task import Array


@dataclass(frozen=True)
class Layout:
    """How a global array is laid out on a grid."""

    shape: tuple[int, ...]
    kinds: tuple[str, ...]
    """For each axis, `whole` if it is not split. Those of the grid are `cells` or `faces`."""
    periodic: tuple[bool, ...]
    """Whether each of the grid's axes wraps around."""
    halo: int
    has_ghosts: bool
    point: str = "T"
    """Where in its cell an item lies, as a fold sees it: T, U, V or F. On a mesh it is
    `nodes`, `faces` or `edges`."""
    is_vector: bool = False

    @property
    def is_on_mesh(self) -> bool:
        """Whether its rows are a mesh's."""
        return self.point in ("nodes", "faces", "edges")

    @property
    def split(self) -> list[int]:
        """Which of its axes is each axis of the grid."""
        return [axis for axis, kind in enumerate(self.kinds) if kind != "whole"]

    def index(self, cells: tuple[slice, ...]) -> tuple[slice, ...]:
        """The items that belong to some of the grid's cells, with all their faces."""
        index = [slice(0, length) for length in self.shape]
        for axis, span in zip(self.split, cells, strict=True):
            index[axis] = slice(span.start, span.stop + 1) if self.kinds[axis] == "faces" else span
        return tuple(index)

    def land(self, cells: Array) -> Array:
        """Whether each item is land, given that of each cell. A face is if both its cells are."""
        unsplit = [axis for axis, kind in enumerate(self.kinds) if kind == "whole"]
        land = np.expand_dims(cells, unsplit)
        for axis, wraps in zip(self.split, self.periodic, strict=True):
            if self.kinds[axis] == "faces":
                land = shifted(land, axis, -1, wraps, extra=1) & shifted(
                    land, axis, 0, wraps, extra=1
                )
        return np.broadcast_to(land, self.shape)


def shifted(cells: Array, axis: int, by: int, wraps: bool, extra: int = 0) -> Array:
    """At each index of `axis`, and at `extra` more, the cell that is `by` further on."""
    wanted = np.arange(cells.shape[axis] + extra) + by
    return cells.take(wanted, axis, mode="wrap" if wraps else "clip")
