"""What the parts of a job need of it, so that none of them imports `Job`, which imports them."""

from collections.abc import Callable
from typing import Any

from stencil._native import Cluster, Job
from stencil.errors import BadInput


class JobCore:
    """The base of `Job`. Its fields, grids and outputs register here, and ask how far it is."""

    name: str
    launch: Callable[..., Any]
    _cluster: Cluster | None
    _native: Job
    _launcher: Any
    _recorder: Any
    """Follows the job in a run of `stencil run --check`, and is None otherwise."""
    _fields: dict[str, Any]
    _grids: list[Any]
    _outputs: list[Any]
    _tiles = 0
    """The number of tiles in the job's largest grid."""

    @property
    def partitions(self) -> list[int]:
        """The ids of the partitions, in order."""
        return self._native.partitions()

    @property
    def iteration(self) -> int:
        """How many iterations the driver has ended. The workers may be far behind."""
        return self._native.iteration()

    @property
    def committed(self) -> int:
        """How many iterations every worker has finished. It never falls."""
        return self._native.committed()

    @property
    def is_catching_up(self) -> bool:
        """Whether an earlier driver of this job got further than this one has yet."""
        return self._native.is_catching_up()

    def wait(self) -> None:
        """Waits until the workers have done everything so far."""
        self._native.wait()

    def _edit(self, gone: Any, remove: Any, add: Any, new: Any) -> None:
        if min((*remove, *add, *(min(edge[1:]) for edge in gone + new)), default=0) < 0:
            raise BadInput("the ids of partitions start at 0")
        if remove or add:
            for output in self._outputs:
                output._before_edit()
        self._native.edit(gone, remove, add, new)
