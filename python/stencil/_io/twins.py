"""A job's grids of one shape, whose labels a script may or may not take to be shared."""

from functools import partial

from stencil._io.axes import Axes


class Twins:
    """The axes of those grids."""

    def __init__(self) -> None:
        self._all: list[Axes] = []

    def undeclared(self, count: int) -> Axes:
        """Those of a new grid that is given no labels."""
        axes = Axes(count)
        axes.twins = partial(self._others, axes)
        return axes

    def add(self, axes: Axes, is_declared: bool) -> None:
        """Declared coordinates are plainly one grid's own, so only its names count."""
        self._all.append(Axes(axes.count, axes.dims) if is_declared else axes)

    def _others(self, axes: Axes) -> list[Axes]:
        return [it for it in self._all if it is not axes and it.dims]
