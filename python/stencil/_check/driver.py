"""One run of the check: the script itself, with jobs that put their outputs in a trace."""

from __future__ import annotations

import json
import os
import signal
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from numbers import Number
from pathlib import Path
from typing import Any

import numpy as np

from stencil import _native
from stencil._check import trace, without_first
from stencil._check.captured import Captured
from stencil._driver import run, venue
from stencil._driver.core import JobCore
from stencil._hosting import host
from stencil._io.tiling import Tiling
from stencil.errors import BadInput
from stencil.fields import Adapted, TiledField
from stencil.launches import Kernel, Launcher, _kind, name_of
from stencil.library import NativeKernel
from stencil.meshes import Location

Pieces = list[tuple[int, bytes]]


@dataclass(frozen=True)
class Plan:
    """What a run is to do."""

    run: str
    """`serial`, `isolated`, `repeated`, `shuffled`, `lasting`, `retiled` or `restarted`."""
    token: str
    """The same in all runs of one check. It lets each take over the output of the last."""
    outputs_max: int | None = None
    """A job that has more launches and uploads than this differs already, and may never end."""
    tiles: dict[str, list[int]] | None = None
    """Other tile counts, by job."""
    restart: tuple[str, int, str] | None = None
    """A job, an iteration and a file. The first process saves the job there, and ends. The second
    finds the file, and resumes."""


class Recorder:
    """Makes the native half of one job, which calls the `on_` methods as it runs statements."""

    def __init__(self, plan: Plan, job: JobCore) -> None:
        self._plan, self._job, self._outputs = plan, job, 0
        self._tiles: dict[tuple[int, ...], Tiling] = {}
        self._changed: set[str] = set()
        self.identity = f"{plan.token}-{job.name}"
        """What the job's outputs know it by."""
        name, self._restart_at, path = plan.restart or (None, 0, "")
        self._saved = Path(path) if name == job.name else None
        saved = self._saved.read_bytes() if self._saved and self._saved.exists() else None
        self.native = _native.Job.checked(job.name, plan.run, self, saved)
        is_in_driver = plan.run in ("serial", "repeated", "shuffled")
        self.launcher = (SerialLauncher if is_in_driver else Launcher)(self.native)

    def on_grid(self, tiling: Tiling, halo: int, has_mask: bool) -> Tiling:
        """Returns the tiling to use in place of the one that the script asks for."""
        self._add("grid", **vars(tiling), halo=halo, has_mask=has_mask)
        if not (tiles := (self._plan.tiles or {}).get(self._job.name)):
            return tiling
        # An automatic grid takes its counts from the job's first, which has been changed already.
        first = next(iter(self._tiles.values()), tiling)
        self._tiles[tiling.shape] = replace(tiling, tiles=first.tiles)
        return replace(tiling, tiles=tuple(tiles))

    def on_outputs(
        self,
        kernel: str,
        iteration: int,
        fields: list[tuple[str, Pieces]],
        reduced: tuple[Sequence[Any], Sequence[float]] = ((), ()),
    ) -> None:
        """Takes what a launch or an upload wrote, and a launch's terms by partition and totals."""
        digests = {
            name: {at: _native.checksum(data, 0) for at, data in self._as_serial(name, pieces)}
            for name, pieces in fields
        }
        terms, totals = dict(reduced[0]), reduced[1]
        self._add(
            "outputs",
            kernel=kernel,
            iteration=iteration,
            fields=digests,
            terms=terms,
            totals=totals,
        )
        self._outputs += 1
        if self._plan.outputs_max is not None and self._outputs > self._plan.outputs_max:
            os._exit(0)

    def on_changes(self, kernel: str, iteration: int, variables: list[str]) -> None:
        """Takes the variables of native libraries that differ from what they were at first."""
        for variable in sorted(set(variables) - self._changed):
            trace.add("changed", variable=variable, kernel=kernel, iteration=iteration)
        self._changed.update(variables)

    def on_restart_point(self, iteration: int) -> bool:
        """Returns whether the run is to stop here."""
        self._add("point", iteration=iteration)
        return bool(self._saved and not self._saved.exists() and iteration >= self._restart_at)

    def stop(self, saved: bytes) -> None:
        """Ends the process as a crash would, leaving `saved` for the next."""
        assert self._saved
        self._saved.write_bytes(saved)
        self._add("stopped")
        os._exit(0)

    def serve(self, mailbox: str, arena: str) -> None:
        """Runs one task of the serial run."""
        assert isinstance(self.launcher, SerialLauncher)
        self.launcher.serve(mailbox, arena)

    def _add(self, event: str, **details: Any) -> None:
        trace.add(event, job=self._job.name, **details)

    def _as_serial(self, name: str, pieces: Pieces) -> Pieces:
        """The pieces of a field, as they would be on the serial run's tiles."""
        field = self._job._fields[name]
        if not self._tiles:
            return pieces
        if not isinstance(field, TiledField):
            return []
        whole, grid = np.zeros(field.shape, field.dtype), field.grid
        serial = grid._asked_numbering if isinstance(grid, Location) else self._tiles[grid.shape]
        for partition, data in pieces:
            place = field.index(partition)
            whole[place] = np.frombuffer(data, field.dtype).reshape(whole[place].shape)
        tiles = (field._layout.index(serial.index(at)) for at in range(np.prod(serial.tiles)))
        return [(at, whole[index].tobytes()) for at, index in enumerate(tiles)]


class _InDriver(NativeKernel):
    """Stands for a Python kernel that is not shipped. Its code is empty."""

    def _declare(
        self, job: _native.Job, launch: _native.Launch, *_: Any, **__: Any
    ) -> Callable[[], bool]:
        job.declare(launch, self.name, self.code)
        return lambda: True


@dataclass
class _Call:
    kernel: Callable[..., Any]
    arguments: tuple[Any, ...]
    captured: Captured
    fingerprint: Any = None
    """That of the kernel's snapshot, if it was shipped."""


class SerialLauncher(Launcher):
    """Calls each Python kernel as it is launched, on the driver's own objects.

    The launches of a loop or a branch run when the driver leaves its block, which may have changed
    what they capture. That is put back for each task. Such launches are shipped as well, so that
    their fingerprints can show whether all of it has been.
    """

    active = None

    def __init__(self, job: _native.Job) -> None:
        super().__init__(job)
        self._host: _native.Host | None = None
        self._calls: list[_Call] = []
        """The launches that have not run to their end. Each has its index as its first argument."""

    def launch(self, kernel: Kernel, arguments: tuple[Any, ...], *options: Any) -> Any:
        if isinstance(kernel, NativeKernel):
            values = super().launch(kernel, arguments, *options)
        else:
            values = self._launch_python(kernel, arguments, *options)
        self.on_end_of_scope()
        return values

    def _launch_python(self, kernel: Any, arguments: tuple[Any, ...], *options: Any) -> Any:
        is_deferred = self._job.is_in_loop()
        # A number that no parameter can hold would become part of the kernel.
        sent = len(self._calls), *(0 if _kind(it.__class__) is Number else it for it in arguments)
        self._calls.append(call := _Call(kernel, arguments, Captured(*[kernel] * is_deferred)))
        if is_deferred:
            # Earlier tasks may have left in scratch what cannot be shipped. Whether the script
            # itself has done so shows in the isolated run.
            with suppress(BadInput):
                call.fingerprint = self._fingerprint(kernel)
        if call.fingerprint:
            return super().launch(Adapted(without_first, kernel), sent, *options)
        return super().launch(_InDriver(name_of(kernel), b""), sent, *options)

    def _fingerprint(self, kernel: Callable[..., Any]) -> Any:
        snapshot = self._snapshot(Adapted(without_first, kernel)).snapshot
        return snapshot and snapshot.image.fingerprint

    def on_end_of_scope(self) -> None:
        if self._job.is_in_loop():
            return
        try:
            for call in self._calls:
                call.captured.drop_unchanged()
                with call.captured.in_place():
                    if call.fingerprint and call.fingerprint != self._fingerprint(call.kernel):
                        raise BadInput(
                            f"the check cannot run `{name_of(call.kernel)}` as plain Python would, "
                            "because its loop or branch goes on to change a class, a module, a "
                            "setting or an object in compiled code, which that kernel captures; "
                            "pass what changes as an argument"
                        )
            self._job.wait()
        finally:
            self._calls.clear()

    def bookmark(self, scope: int) -> Any:
        return super().bookmark(scope), len(self._calls)

    def rewind(self, bookmark: Any) -> None:
        super().rewind(bookmark[0])
        del self._calls[bookmark[1] :]

    def serve(self, mailbox: str, arena: str) -> None:
        """Answers the request in `mailbox` as a host would, but with the two methods below."""
        self._host = self._host or _native.Host(mailbox, host.map_arena(arena))
        task = self._host.next()
        with self._calls[task[2][0]].captured.in_place():
            host.answer(self._host, task, self, host.Labelled())  # type: ignore[arg-type]

    def load(self, _: bytes, given: Sequence[Any]) -> tuple[Any, list[Any]]:
        call = self._calls[given[0]]
        pairs = zip(call.arguments, given[1:], strict=False)
        return call.kernel, [own if isinstance(own, Number | np.bool_) else it for own, it in pairs]

    def run(self, kernel: Callable[..., Any], arguments: list[Any]) -> Any:
        return kernel(*arguments)


if __name__ == "__main__":
    # Ctrl-C must end the run at once, since a kernel that got the exception would count as failed.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    planned = Plan(**json.loads(sys.argv.pop(1)))
    venue.recorder = lambda job: Recorder(planned, job)
    sys.exit(run.main())
