"""How a grid's cells are split into tiles. It must agree with the model's `Tile`."""

from bisect import bisect_right
from dataclasses import dataclass

from stencil.errors import BadInput


@dataclass(frozen=True)
class Tiling:
    """The numbers of cells and of tiles on each axis."""

    shape: tuple[int, ...]
    tiles: tuple[int, ...]

    def __post_init__(self) -> None:
        if len(self.shape) != len(self.tiles):
            raise BadInput(
                f"give a number of tiles for each axis of {self.shape}, not {self.tiles}"
            )
        if not all(0 < tiles <= cells for cells, tiles in zip(self.shape, self.tiles, strict=True)):
            raise BadInput(f"{self.shape} cells cannot be split into {self.tiles} tiles")

    def span(self, axis: int, tile: int) -> slice:
        """The cells of the nth tile along `axis`."""
        cells, tiles = self.shape[axis], self.tiles[axis]
        return slice(cells * tile // tiles, cells * (tile + 1) // tiles)

    def index(self, partition: int) -> tuple[slice, ...]:
        """The cells of a tile."""
        spans = []
        for axis in reversed(range(len(self.tiles))):
            partition, tile = divmod(partition, self.tiles[axis])
            spans.append(self.span(axis, tile))
        return tuple(reversed(spans))

    def covering(self, axis: int, cells: slice) -> range:
        """The tiles along `axis` that hold some of `cells`."""
        tiles = range(self.tiles[axis])
        first, last = (
            bisect_right(tiles, cell, key=lambda tile: self.span(axis, tile).start) - 1
            for cell in (cells.start, cells.stop - 1)
        )
        return range(first, last + 1)
