"""Takes NumPy's arrays apart for the pickler, so that views of the same memory stay aliases."""

from collections.abc import Collection
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture import fortran, introspect, restoring, scratch
from stencil._capture.guards import Guards, copy_of
from stencil._shipping import buffers, contents, mapped, subclasses
from stencil._shipping.reach import Call, Reach

INLINE_BYTES_MAX = 4096
"""A larger array travels as pieces of its own."""
_WHOLE_BASE_BYTES = 64 << 10
"""A view travels with its base if the base is this small, or at most four times its size."""


class Arrays:
    """The arrays of one pass over a kernel."""

    def __init__(self, reach: Reach, guards: Guards) -> None:
        self._reach, self._guards = reach, guards
        self.subclassed: list[Any] = []
        """The arrays of subclasses that were copied."""
        self._copied: set[int] = set()
        self._views: dict[int, int] = {}
        self._buffers: dict[int, Any] = {}
        """By the id of a buffer that it has met, what stands for all of it if it is shared."""
        self._ties: dict[tuple[Any, str], Call] = {}

    def is_final(self, trace: list[Any], scratch_roots: Collection[Any]) -> bool:
        """Whether none was copied that must share its memory. If not, the next pass knows it."""
        reach = self._reach
        held = introspect.parts(scratch_roots) if self.subclassed or self._buffers else {}
        shared = buffers.shared(trace, held) if self._buffers else {}
        shared = {key: it for key, it in shared.items() if key not in reach.shared_buffers}
        reach.shared_buffers |= shared
        views = {id(it) for it in self.subclassed if subclasses.is_view_of(it, held)}
        reach.over_scratch |= views
        return not (views or shared or self._copied & reach.shared_bases)

    def reduce(self, array: Any) -> tuple[tuple[Any, ...], bytes]:
        """Like `__reduce__`, and a mark of its items that does not depend on where those lie."""
        self._guards.layout(array)
        parts, items = self._parts(array)
        # What scratch happens to hold, such as the leavings of `np.empty`, may differ in a rerun.
        mark = repr((array.dtype, array.shape)).encode() + items * (not scratch.is_declared(array))
        return parts if array.flags.writeable else (restoring.protected, (Call(parts),)), mark

    def _parts(self, array: Any) -> tuple[tuple[Any, ...], bytes]:
        """How to make it, and a digest of its items."""
        base = introspect.root(array)
        if path := mapped.file_of(base, self._guards):
            place = vars(base)["offset"], base.nbytes, restoring.version_of_mapped(path)
            parts = _view(array, Call((restoring.mapped, (path, *place))), base)
            return parts, repr((place, parts[1][1:])).encode() + contents.of_mapped(path)
        if base.base is None and not base.flags.owndata and (held := fortran.holder(base)):
            whole = Call((getattr, (self._tie(*held), "array")))
            return _view(array, whole, held[2]), contents.digest(array)
        if (buffer := introspect.buffer_of(base)) is not None:
            shared = self._reach.shared_buffers.get(id(buffer))
            if id(buffer) not in self._buffers:
                self._buffers[id(buffer)] = shared and _whole_buffer(buffer, shared)
            if shared and array is not shared.whole:
                return _view(array, self._buffers[id(buffer)], shared.whole), contents.digest(array)
        if self._views.setdefault(id(base), id(array)) != id(array):
            self._reach.shared_bases.add(id(base))
        if base is not array and introspect.is_flat(base) and type(base) in (np.ndarray, np.memmap):
            is_cheap = base.nbytes <= max(4 * array.nbytes, _WHOLE_BASE_BYTES)
            if is_cheap or id(base) in self._reach.shared_bases or id(base) in self._reach.located:
                self._guards.memory(base, memory := copy_of(base))
                return _view(array, base, base), contents.digest(array, memory)
            self._copied.add(id(base))
        if introspect.is_flat(array):
            memory, strides = copy_of(array), array.strides
            self._guards.memory(array, memory)
        else:
            copy = np.array(array, order="K")
            memory, strides = _native.Memory(copy.ravel("K").view(np.uint8), None), copy.strides
            self._guards.returns(array, array.tobytes, copy.tobytes())
        data = memory if array.nbytes > INLINE_BYTES_MAX else memory.copy
        parts = restoring.array, (data, array.dtype, array.shape, strides)
        return parts, contents.digest(array, memory)

    def _tie(self, block: Any, name: str, whole: Any) -> Call:
        if (block, name) not in self._ties:
            self._reach.words.add(name)
            self._guards.equals(block, block, name, kept := whole.copy("K"))
            self._ties[block, name] = Call((fortran.Tie, (block, name, kept)))
        return self._ties[block, name]


def _view(array: Any, sent: Any, whole: Any) -> tuple[Any, ...]:
    """Makes `array` as a view of `whole`, for which `sent` stands."""
    offset = introspect.address(array) - introspect.address(whole)
    return restoring.view, (sent, offset, array.dtype, array.shape, array.strides)


def _whole_buffer(buffer: Any, shared: buffers.Shared) -> Any:
    return Call((np.frombuffer, (buffer, "u1"))) if shared.is_reached else shared.whole
