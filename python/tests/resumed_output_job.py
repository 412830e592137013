"""A job whose outputs are resumed. Its one argument is JSON, with any of the `Options`.

After n steps `temp` holds n, and `salt` holds 100 + n. Each output gets a record every ten days.
"""

import json
import os
import sys
import time
from typing import Any, NamedTuple

import stencil


class Options(NamedTuple):
    paths: list[str]
    """Those with `mean` in their names hold means."""
    steps: int = 60
    stop: int = -1
    """The driver dies when so many steps are committed."""
    at_point: bool = True
    """Whether it does so just at a restart point, or else within the next step."""
    is_declared: bool = True
    is_mute: bool = False
    """Whether its driver shows no record before it ends."""
    writes_first: bool = False
    """Whether it writes and samples the initial fields."""
    is_swapped: bool = False
    every: int = 10
    time: dict[str, str] | None = None
    temp: dict[str, Any] | None = None
    output: dict[str, Any] | None = None


def add(temp: Any, salt: Any) -> None:
    temp += 1
    salt += 1


def main(it: Options) -> None:
    with stencil.Job(workers=1) as job:
        grid = job.grid((2, 3), (2, 1))
        temp, salt = grid.field("temp", attrs=it.temp), grid.field("salt", 100.0)
        fields = (salt, temp) if it.is_swapped else (temp, salt)
        dates = {"units": "days since 2000-01-01", "calendar": "360_day"} | (it.time or {})
        shared = {"attrs": {"time": dates}} | (it.output or {})
        outputs = [job.output(path, *fields, mean="mean" in path, **shared) for path in it.paths]
        means = [output for output, path in zip(outputs, it.paths, strict=True) if "mean" in path]
        for output in outputs:
            if it.is_mute:
                output._closing.set()
            if it.writes_first:
                output.sample() if output in means else output.write(0)
        for day in job.steps(it.steps, stencil.State() if it.is_declared else None):
            if not it.at_point:
                float(temp.max())
            if day == it.stop:
                job.wait()
                wait_for_background_writes(outputs)
                os._exit(9)
            job.launch(add, stencil.write(temp), stencil.write(salt))
            for output in means:
                output.sample()
            for output in outputs if (day + 1) % it.every == 0 else ():
                output.write(day + 1)
            if day + 1 == it.stop:
                stencil.state._Pacer.is_due = lambda *_: True


def wait_for_background_writes(outputs: list[Any]) -> None:
    """Each writer's note has eight bytes for each record. The settled ones are shown too."""
    for output in outputs:
        workspace = output._store._root / output._store.workspace
        size = 8 * output._written
        while output._has_begun and size:
            if sum(it.stat().st_size == size for it in workspace.glob("note-*")) >= 2:
                break
            time.sleep(0.02)
        while output._has_begun and not output._closing.is_set():
            if output._store.manifest.shown >= output._settled:
                break
            time.sleep(0.02)


if __name__ == "__main__":
    main(Options(**json.loads(sys.argv[1])))
