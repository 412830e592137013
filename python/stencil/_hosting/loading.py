"""The other half of shipping: a kernel's process rebuilds snapshots, and switches between them."""

import functools
import io
import linecache
import os
import pickle
import sys
import time
import weakref
from collections import OrderedDict
from collections.abc import Callable, MutableMapping, Sequence
from contextlib import suppress
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture import settings
from stencil._capture.restoring import PYTHON, Unpickler
from stencil._hosting.effects import Watch
from stencil._hosting.reruns import Budget, Stopped, without_effects
from stencil.errors import BadInput
from stencil.task import Array, List, Outbox

_HASH_BYTES = 32
_SNAPSHOTS_KEPT = 256
_ARRAY_BYTES_KEPT = 256 << 20
"""Beyond this many bytes of arrays, a process keeps only the few snapshots that it used last."""
_SNAPSHOTS_KEPT_MIN = 8
_LEFTOVERS_KEPT = 64
_TASK_OVERHEAD_S = 10e-6
"""About what a task takes besides its kernel."""


class Loaded:
    """One snapshot of a kernel, as objects of this process."""

    def __init__(
        self, image: bytes, kernels: "Kernels", arrays: MutableMapping[Any, Array]
    ) -> None:
        self.image = image
        end = 8 + int.from_bytes(image[:8], "little")
        self.settings_digest = image[8:end]
        self.settings = settings.Settings(*Unpickler(image[8:end], kernels.fetch, {}).load())
        kernels.process.adopt(self.settings, self.settings_digest)
        unpickler = Unpickler(image[end:], kernels.fetch, arrays)
        self.function: Callable[..., Any] = unpickler.load()
        self.assignments = unpickler.load()
        self._source, modules, *reads, held, self.is_suspect = unpickler.load()
        exposed, shared, arguments, tallies = reads
        self.shared = dict.fromkeys((*shared, *dict(held)))
        """The variables, and the labels of the arrays, that other kernels may use too."""
        self.has_run = False
        self.is_quiet = False
        """Whether it has run, and a few guards are enough to tell that a task changed nothing."""
        self.modules = {module.__name__: module for module in modules}
        self.watch = Watch(unpickler.objects(), exposed, arguments, dict(held), tallies)

    def show_source(self) -> None:
        """Lets tracebacks quote the source, whose files are not on this machine."""
        for name, *numbered in self._source:
            lines = dict(numbered)
            text = [lines.get(number + 1, "\n") for number in range(max(lines, default=0))]
            linecache.cache[name] = (0, None, text, name)


class _Declared:
    """A kernel as the job declares it: a base image, and where a launch's words go in it."""

    def __init__(self, manifest: bytes) -> None:
        parts = io.BytesIO(manifest)
        python, self.pieces, self.offsets = pickle.load(parts)
        if python != PYTHON:
            raise BadInput(
                f"the driver runs Python {python}, but {sys.executable} on "
                f"{os.uname().nodename} is {PYTHON}; use one version everywhere"
            )
        self.arrays: MutableMapping[Any, Array] = weakref.WeakValueDictionary()
        self.rerun_budget = Budget()
        # Even a kernel that captures nothing has settings, so their check is never taken as free.
        self.settings_budget = Budget(always_affordable_s=0)
        self._types = [
            (at, bool if is_python else np.dtype(name).type)
            for at, name, is_python in pickle.load(parts)
        ]
        self.is_bare = not (self.offsets or self._types)
        """Whether the kernel takes a task's arguments just as they come."""

    def own(self, arguments: Sequence[Any]) -> Sequence[Any]:
        """The kernel's own arguments, with each number in the type that the driver gave it."""
        own = arguments[: -len(self.offsets)] if self.offsets else arguments
        if self._types:
            own = [*own]
            for at, kind in self._types:
                own[at] = kind(own[at])
        return own


class Kernels:
    """The kernels that this process has loaded."""

    def __init__(self, host: _native.Host) -> None:
        self._host = host
        self.process = settings.Process()
        self.active: Loaded | None = None
        """The snapshot whose settings and modules the process has."""
        self._declared: OrderedDict[bytes, _Declared] = OrderedDict()
        self._loaded: OrderedDict[tuple[Any, ...], Loaded] = OrderedDict()
        # What kernels have left in scratch variables that others use too, by variable and kernel.
        self._leftovers: dict[str, dict[str, Any]] = {}

    def fetch(self, hashes: bytes) -> bytes:
        """Joins the pieces of the job's code that have these hashes."""
        starts = range(0, len(hashes), _HASH_BYTES)
        return b"".join(self._host.piece(hashes[at : at + _HASH_BYTES]) for at in starts)

    def call(self, key: bytes, name: str, given: tuple[Any, ...]) -> Any:
        """Calls the kernel whose manifest has the hash `key`, and now and then checks it."""
        declared = self._declared.get(key) or self._declare(key)
        arguments: Sequence[Any]
        if declared.is_bare:
            arguments, identity = given, (key, ())
        else:
            arguments = declared.own(given)
            identity = (key, given[len(arguments) :])
        loaded = self._loaded.get(identity) or self._load(declared, identity)
        if loaded is not self.active:
            self._loaded.move_to_end(identity)
            self._activate(loaded)
        # An import, or an earlier task, may have changed them.
        _native.reset_float_modes()
        started = time.monotonic()
        try:
            result = loaded.function(*arguments)
        except Exception:
            if self._left_for(loaded, name):
                with without_effects():
                    self._try_leftovers(declared, loaded, name, self._outcome(declared, loaded))
            raise
        task_s = time.monotonic() - started + _TASK_OVERHEAD_S
        process = self.process
        is_as_before = (
            loaded.is_quiet
            and not (self._leftovers or process.altered)
            and loaded.watch.holds()
            and process.unchanged.hold()
            and not declared.settings_budget.allows(task_s)
        )
        is_news = not is_as_before and self._notice_changes(declared, loaded, name, task_s)
        if is_news or (loaded.is_suspect and declared.rerun_budget.allows(task_s)):
            result, started = _detached(result, arguments), time.monotonic()
            with without_effects():
                self._rerun(declared, loaded, name)
            declared.rerun_budget.spend(started)
        return result

    def _notice_changes(self, declared: _Declared, used: Loaded, name: str, task_s: float) -> bool:
        """Marks a kernel that has, or may read, state. Returns whether that needs a rerun now."""
        is_news = False
        if used.watch.sees_new_change(task_s):
            used.watch.refuse_state()
            for variable, value in used.watch.leftovers(used.shared).items():
                self._leftovers.setdefault(variable, {})[name] = value
            while len(self._leftovers) > _LEFTOVERS_KEPT:
                del self._leftovers[next(iter(self._leftovers))]
            # Each new snapshot finds its scratch space changed on its first task.
            is_news, used.is_suspect = used.has_run, True
        used.has_run = True
        if not self.process.unchanged.hold() or declared.settings_budget.allows(task_s):
            started = time.monotonic()
            is_news |= self.process.notice_changes()
            declared.settings_budget.spend(started)
        if not used.is_suspect:
            has_assigned = used.assignments and not self.process.assigned.hold()
            has_leftovers = self._leftovers and self._left_for(used, name)
            used.is_suspect = bool(self.process.altered or has_assigned or has_leftovers)
        used.is_quiet = used.watch.is_quick and not used.assignments
        return is_news

    def _left_for(self, loaded: Loaded, name: str) -> list[tuple[str, str, Any]]:
        """The variables of this kernel that another has changed, with its name and their values."""
        return [
            (variable, writer, value)
            for variable in loaded.shared
            for writer, value in self._leftovers.get(variable, {}).items()
            if writer != name
        ]

    def _rerun(self, declared: _Declared, used: Loaded, name: str) -> None:
        """Refuses the kernel unless a fresh copy of it gives the same results as the used one."""
        used.watch.refuse_state()
        outcome = functools.partial(self._outcome, declared)
        first, extent = outcome(used), used.watch.extent()
        is_steady = outcome(used) == first and used.watch.extent() == extent
        if not is_steady or outcome(self._fresh(used)) != first:
            used.watch.refuse_carrying()
        self._try_leftovers(declared, used, name, first)
        if altered := self.process.altered:
            fresh = self._fresh(used)
            with self.process.as_sent():
                is_same = outcome(fresh) == first
            if not is_same:
                raise BadInput(
                    f"its results depend on a change that a kernel made to {altered[0]}, which "
                    "reaches only the process that ran it; make the change in the driver instead"
                )

    def _try_leftovers(self, declared: _Declared, used: Loaded, name: str, wanted: Any) -> None:
        for variable, writer, value in self._left_for(used, name):
            fresh = self._fresh(used)
            fresh.watch.overwrite({variable: value})
            if self._outcome(declared, fresh) != wanted:
                used.watch.refuse_reading(variable, writer)

    def _fresh(self, used: Loaded) -> Loaded:
        self._activate(fresh := Loaded(used.image, self, {}))
        return fresh

    def _outcome(self, declared: _Declared, loaded: Loaded) -> list[Any]:
        """All that the task would produce from its arguments as they are now, which it restores."""
        if loaded is not self.active:
            self._activate(loaded)
        arguments = declared.own(self._host.arguments())
        arrays = [each.items if isinstance(each, List) else each for each in arguments]
        arrays = [
            each.view() for each in arrays if type(each) is np.ndarray and each.flags.writeable
        ]
        before = [each.copy() for each in arrays]
        try:
            _native.reset_float_modes()
            result = None
            with suppress(Stopped):
                result = loaded.function(*arguments)
            results = result if isinstance(result, tuple) else (result,)
            outcome = [np.asarray(each).tobytes() for each in (*results, *arrays)]
            return outcome + [
                each._outputs() for each in arguments if isinstance(each, List | Outbox)
            ]
        except Exception as error:
            return [type(error)]
        finally:
            for array, contents in zip(arrays, before, strict=True):
                array[...] = contents

    def _declare(self, key: bytes) -> _Declared:
        if len(self._declared) >= _SNAPSHOTS_KEPT:
            self._declared.popitem(last=False)
        self._declared[key] = _Declared(self.fetch(key))
        return self._declared[key]

    def _load(self, declared: _Declared, identity: tuple[bytes, Sequence[int]]) -> Loaded:
        words = np.frombuffer(self.fetch(declared.pieces), np.int64).copy()
        words[list(declared.offsets)] = identity[1]
        self._activate(None)
        self._loaded[identity] = loaded = Loaded(words.tobytes(), self, declared.arrays)
        while len(self._loaded) > _SNAPSHOTS_KEPT or self._holds_too_much():
            self._loaded.popitem(last=False)
        return loaded

    def _holds_too_much(self) -> bool:
        held = sum(a.nbytes for each in self._declared.values() for a in each.arrays.values())
        return len(self._loaded) > _SNAPSHOTS_KEPT_MIN and held > _ARRAY_BYTES_KEPT

    def _activate(self, loaded: Loaded | None) -> None:
        for name in self.active.modules if self.active else ():
            sys.modules.pop(name, None)
        self.active = loaded
        if loaded is not None:
            sys.modules.update(loaded.modules)
            self.process.adopt(loaded.settings, loaded.settings_digest)
            self.process.assign(loaded.assignments)


def _detached(result: Any, arguments: Sequence[Any]) -> Any:
    """Copies a task's outputs, which may be views of an argument or of a scratch buffer."""
    for each in arguments:
        if isinstance(each, List) and each.items is not each._stored:
            each.items = _copied(each.items)
    return _copied(result)


def _copied(result: Any) -> Any:
    if isinstance(result, tuple):
        return tuple(map(_copied, result))
    with suppress(AttributeError):
        return result.copy()
    return result
