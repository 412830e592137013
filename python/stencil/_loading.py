"""The other half of shipping: a kernel's process rebuilds snapshots, and switches between them."""

import functools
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

from stencil import _native, _settings
from stencil._effects import Budget, Watch
from stencil._restoring import PYTHON, Unpickler
from stencil.errors import BadInput
from stencil.task import Array, List, Outbox

_HASH_BYTES = 32
_SNAPSHOTS_KEPT = 256
_ARRAY_BYTES_KEPT = 256 << 20
"""Beyond this many bytes of arrays, a process keeps only the few snapshots that it used last."""
_SNAPSHOTS_KEPT_MIN = 8


class Loaded:
    """One snapshot of a kernel, as objects of this process."""

    def __init__(
        self, image: bytes, kernels: "Kernels", arrays: MutableMapping[Any, Array]
    ) -> None:
        self.image = image
        end = 8 + int.from_bytes(image[:8], "little")
        self.settings_digest = image[8:end]
        self.settings = _settings.Settings(*Unpickler(image[8:end], kernels.fetch, {}).load())
        kernels.process.adopt(self.settings, self.settings_digest)
        unpickler = Unpickler(image[end:], kernels.fetch, arrays)
        self.function: Callable[..., Any] = unpickler.load()
        self.assignments = unpickler.load()
        self._source, modules, exposed, arguments, self.is_suspect = unpickler.load()
        self.modules = {module.__name__: module for module in modules}
        self.watch = Watch(unpickler.objects(), exposed, arguments)

    def show_source(self) -> None:
        """Lets tracebacks quote the source, whose files are not on this machine."""
        for name, *numbered in self._source:
            lines = dict(numbered)
            text = [lines.get(number + 1, "\n") for number in range(max(lines, default=0))]
            linecache.cache[name] = (0, None, text, name)


class _Declared:
    """A kernel as the job declares it: a base image, and where a launch's words go in it."""

    def __init__(self, manifest: bytes) -> None:
        python, self.pieces, self.offsets = pickle.loads(manifest)
        if python != PYTHON:
            raise BadInput(
                f"the driver runs Python {python}, but {sys.executable} on "
                f"{os.uname().nodename} is {PYTHON}; use one version everywhere"
            )
        self.arrays: MutableMapping[Any, Array] = weakref.WeakValueDictionary()
        self.rerun_budget = Budget()


class Kernels:
    """The kernels that this process has loaded."""

    def __init__(self, host: _native.Host) -> None:
        self._host = host
        self.process = _settings.Process()
        self.active: Loaded | None = None
        """The snapshot whose settings and modules the process has."""
        self._declared: OrderedDict[bytes, _Declared] = OrderedDict()
        self._loaded: OrderedDict[tuple[Any, ...], Loaded] = OrderedDict()

    def fetch(self, hashes: bytes) -> bytes:
        """Joins the pieces of the job's code that have these hashes."""
        starts = range(0, len(hashes), _HASH_BYTES)
        return b"".join(self._host.piece(hashes[at : at + _HASH_BYTES]) for at in starts)

    def call(self, key: bytes, arguments: tuple[Any, ...], mute: Callable[[], Any]) -> Any:
        """Calls the kernel whose manifest has the hash `key`. Reruns happen inside `mute()`."""
        declared = self._declared.get(key) or self._declare(key)
        count = len(arguments) - len(declared.offsets)
        identity = (key, arguments[count:])
        loaded = self._loaded.get(identity) or self._load(declared, identity)
        if loaded is not self.active:
            self._loaded.move_to_end(identity)
            self._activate(loaded)
        # An import, or an earlier task, may have changed them.
        _native.reset_float_modes()
        result = loaded.function(*arguments[:count])
        if loaded.watch.sees_new_change():
            loaded.watch.refuse_state()
            loaded.is_suspect = True
        elif loaded.assignments and not self.process.assigned.hold():
            loaded.is_suspect = True
        if not (loaded.is_suspect and declared.rerun_budget.allows()):
            return result
        # The result may be a view of an argument, or of a scratch buffer.
        result, started = _copied(result), time.monotonic()
        for each in arguments[:count]:
            if isinstance(each, List) and each.items is not each._stored:
                each.items = _copied(each.items)
        with mute():
            self._rerun(loaded, count)
        declared.rerun_budget.spend(started)
        return result

    def _rerun(self, used: Loaded, count: int) -> None:
        """Refuses the kernel unless a fresh copy of it gives the same results as the used one."""
        used.watch.refuse_state()
        outcome = functools.partial(self._outcome, count=count)
        first, extent = outcome(used), used.watch.extent()
        is_steady = outcome(used) == first and used.watch.extent() == extent
        if not is_steady or outcome(Loaded(used.image, self, {})) != first:
            used.watch.refuse_carrying()

    def _outcome(self, loaded: Loaded, count: int) -> list[Any]:
        """All that the task would produce from its arguments as they are now, which it restores."""
        if loaded is not self.active:
            self._activate(loaded)
        arguments = self._host.arguments()[:count]
        arrays = [each.items if isinstance(each, List) else each for each in arguments]
        arrays = [
            each.view() for each in arrays if type(each) is np.ndarray and each.flags.writeable
        ]
        before = [each.copy() for each in arrays]
        try:
            _native.reset_float_modes()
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


def _copied(result: Any) -> Any:
    if isinstance(result, tuple):
        return tuple(map(_copied, result))
    with suppress(AttributeError):
        return result.copy()
    return result
