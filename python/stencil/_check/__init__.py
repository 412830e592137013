"""`stencil run --check`, which runs a script in several ways and compares every launch's outputs.

`__main__` starts the runs and `verdict` compares their traces. Each run is a process that `driver`
begins, in a copy of the working directory that `folder` makes. The isolated run's Python kernels
run in `host`. `docs/checking.md` says what each run is for.
"""

from collections.abc import Callable
from typing import Any


def without_first(kernel: Callable[..., Any], _: int, *arguments: Any) -> Any:
    """Calls a kernel of the serial run without the number of its launch."""
    return kernel(*arguments)
