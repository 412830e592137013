"""One run of the check: the script itself, with jobs that put their outputs in a trace."""

from __future__ import annotations

import json
import os
import signal
import sys
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from numbers import Number
from pathlib import Path
from types import FunctionType, MethodType
from typing import Any

import numpy as np

from stencil import _native, state
from stencil._capture import code_names, introspect, scratch
from stencil._capture.guards import are_equal
from stencil._capture.origin import is_users_file
from stencil._check import trace, without_first
from stencil._driver import run, venue
from stencil._driver.core import JobCore
from stencil._hosting import host
from stencil._io.tiling import Tiling
from stencil._shipping import files
from stencil.errors import BadInput
from stencil.fields import Adapted, TiledField
from stencil.launches import Kernel, Launcher, _kind, _users_function, name_of
from stencil.library import NativeKernel
from stencil.values import Value

Pieces = list[tuple[int, bytes]]
Variables = Sequence[tuple[Any, str, Any]]
"""Each as its module's dictionary or its cell, its name, and a value."""
Objects = Sequence[tuple[Any, Any]]
"""Each with contents that it can be filled with."""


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
        whole, serial = np.zeros(field.shape, field.dtype), self._tiles[field.grid.shape]
        for partition, data in pieces:
            tile = whole[field.index(partition)]
            tile[...] = np.frombuffer(data, field.dtype).reshape(tile.shape)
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
    kernel: Any
    arguments: tuple[Any, ...]
    known: Any = None
    """What the launcher knew of the kernel, if it was shipped."""
    is_in_driver: bool = True
    variables: Variables = ()
    objects: Objects = ()

    @contextmanager
    def as_at_launch(self) -> Iterator[None]:
        variables, objects = _assign(self.variables), _fill(self.objects)
        try:
            yield
        finally:
            _assign(variables)
            _fill(objects)


class SerialLauncher(Launcher):
    """Calls each Python kernel as it is launched, on the driver's own objects.

    The launches of a loop or a branch run when the driver leaves its block, which may have changed
    what they capture. Variables, containers, arrays and plain objects are put back for each task.
    In case something else has changed, such launches are shipped as well, and then run in another
    process.
    """

    active = None

    def __init__(self, job: _native.Job) -> None:
        super().__init__(job)
        self._host: _native.Host | None = None
        self._latest: Any = None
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
        number = len(self._calls)
        self._calls.append(call := _Call(kernel, arguments))
        if self._job.is_in_loop():
            # Earlier tasks may have left in scratch what cannot be shipped. Whether the script
            # itself has done so shows in the isolated run.
            with suppress(BadInput):
                shipped = Adapted(without_first, kernel)
                values = super().launch(shipped, (number, *arguments), *options)
                call.known, call.variables = self._latest, _variables(kernel)
                call.objects = _objects([kernel, *(it[2] for it in call.variables)])
                return values
        arguments = tuple(0 if _is_number(each) else each for each in arguments)
        return super().launch(_InDriver(name_of(kernel), b""), (number, *arguments), *options)

    def _snapshot(self, kernel: Kernel) -> Any:
        self._latest = super()._snapshot(kernel)
        return self._latest

    def on_end_of_scope(self) -> None:
        if self._job.is_in_loop():
            return
        for call in self._calls:
            if call.known:
                # Whatever else has changed shows in the fingerprint.
                call.variables = [
                    it for it in call.variables if it[2] is not introspect.read(*it[:2])
                ]
                call.objects = [it for it in call.objects if _can_be_put_back(*it)]
                with call.as_at_launch(), suppress(BadInput):
                    call.is_in_driver = False
                    now = self._snapshot(call.known.kernel).snapshot.image
                    then = call.known.snapshot.image
                    call.is_in_driver = now.fingerprint == then.fingerprint
        files.forget_writers(self._job)
        try:
            self._job.wait()
        finally:
            self._calls.clear()

    def serve(self, mailbox: str, arena: str) -> None:
        """Answers the request in `mailbox` as a host would, but with the two methods below."""
        self._host = self._host or _native.Host(mailbox, host.map_arena(arena))
        task = self._host.next()
        if (call := self._calls[task[2][0]]).is_in_driver:
            with call.as_at_launch():
                host.answer(self._host, task, self, host.Labelled())  # type: ignore[arg-type]
        else:
            self._host.outdated()

    def load(self, _: bytes, given: Sequence[Any]) -> tuple[Any, list[Any]]:
        call = self._calls[given[0]]
        # A number that no parameter can hold is part of a shipped kernel, and is not given.
        rest = iter(given[1:])
        kinds: list[Any] = [*map(type, call.arguments)]
        is_given = [not call.known or _kind(it) is not Number for it in kinds]
        pairs = zip(call.arguments, (next(rest) if it else None for it in is_given), strict=True)
        return call.kernel, [own if _is_number(own) else it for own, it in pairs]

    def run(self, kernel: Callable[..., Any], arguments: list[Any]) -> Any:
        return kernel(*arguments)


def _variables(kernel: Any) -> Variables:
    """The outer variables that are set, of a kernel and of the user's functions that it names."""
    found, pending, seen = [], [_users_function(kernel)], set()
    while pending:
        function: Any = pending.pop()
        function = function.__func__ if type(function) is MethodType else function
        is_users = type(function) is FunctionType and is_users_file(function.__code__.co_filename)
        if is_users and function not in seen:
            seen.add(function)
            names = code_names.names(function.__code__).globals_read
            owners = dict.fromkeys(names, function.__globals__) | introspect.cells(function)
            for name, owner in owners.items():
                if (value := introspect.read(owner, name)) is not introspect.ABSENT:
                    found.append((owner, name, value))
                    pending.append(value)
    return found


def _assign(variables: Variables) -> Variables:
    """Sets those that are still set, and returns them all as they were."""
    before = [(owner, name, introspect.read(owner, name)) for owner, name, _ in variables]
    for (owner, name, value), (*_, was) in zip(variables, before, strict=True):
        if introspect.ABSENT is was or introspect.ABSENT is value:
            continue
        if type(owner) is dict:
            owner[name] = value
        else:
            owner.cell_contents = value
    return before


def _objects(values: list[Any]) -> Objects:
    """All that these hold, other than scratch, and that can be restored in place."""
    values += (it.__self__ for it in [*values] if type(it) is MethodType)
    avoided = [it() if type(it) is weakref.ref else it for it in [*scratch.objects.values()]]
    found = (it for _, it in state._objects((("", it) for it in values), avoided))
    return [
        (it, _copy(it))
        for it in found
        if not isinstance(it, Value) and state._contents(it) is not NotImplemented
    ]


def _copy(holder: Any) -> Any:
    return holder.copy() if type(holder) is np.ndarray else state._contents(holder)


def _can_be_put_back(holder: Any, contents: Any) -> bool:
    """Whether it needs to be, too."""
    fits = type(holder) is not np.ndarray or holder.shape == contents.shape
    return fits and not are_equal(contents, state._contents(holder))


def _fill(objects: Objects) -> Objects:
    """Returns them as they were."""
    before = [(holder, _copy(holder)) for holder, _ in objects]
    for holder, contents in objects:
        if state._is_plain_object(holder):
            contents = contents, [*vars(holder).keys() - contents.keys()]
        state._refill("", holder, contents)
    return before


def _is_number(argument: Any) -> bool:
    return isinstance(argument, Number | np.bool_)


if __name__ == "__main__":
    # Ctrl-C must end the run at once, since a kernel that got the exception would count as failed.
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    planned = Plan(**json.loads(sys.argv.pop(1)))
    venue.recorder = lambda job: Recorder(planned, job)
    sys.exit(run.main())
