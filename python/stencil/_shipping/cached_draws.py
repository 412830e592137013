"""Notices a driver that is run again, and whose caches hold other draws from a global generator.

Any cached function may have drawn, in some package that it calls. But its result may also differ
for no reason that matters, as a time or an unset work array does. So a driver is refused only if
the result differs and the generators do too. A script that never uses those leaves no marks.
"""

import hashlib
import pickle
import random
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import PurePath
from typing import Any, NamedTuple

import numpy as np

from stencil import _native
from stencil._capture import caches, interrupts, introspect, scratch
from stencil._capture.guards import Guards
from stencil._shipping import contents
from stencil._shipping.cached_inputs import ADDRESS_MIN, draws_from_python, is_unsteady
from stencil._shipping.fingerprints import fingerprint
from stencil._shipping.pickler import Pickler, Reach

_CALLS_MAX = 256
"""So many calls of each function are compared. Another seed changes every draw."""
_UNTWISTED = 1 << 31
"""The first word of a Mersenne twister that was filled from an array, until its first round."""


class _Generators(NamedTuple):
    """The states of the global generators that are in use."""

    every: bytes
    python: bytes
    seeded_numpy: bytes
    """Empty if it has no seed. An import, as of JAX, can draw from it then."""

    def of_seeds(self, function: Any) -> bytes:
        """Python's does not show whether it has a seed, so it counts only where it is named."""
        return (self.python if draws_from_python(function) else b"") + self.seeded_numpy


class CachedDraws:
    """The marks of one job."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._before_loop: _Generators | None = None
        self._has_skipped = False
        self._first_seen: defaultdict[bytes, dict[bytes, _Generators]] = defaultdict(dict)
        """By function and call, the generators as they were when a kernel first reached that."""

    def before_loop(self) -> None:
        """Call it before a loop that may skip steps, after which the generators are elsewhere."""
        if self._before_loop is None:
            self._before_loop = _generators()

    def after_skipping(self) -> None:
        """Call it when steps have been skipped."""
        self._has_skipped = True

    def differ(self, kernel: str, functions: list[Any], words: set[str]) -> bool:
        """Whether the driver repeats steps in which one of a kernel's caches held another draw.

        Only those attributes count that a kernel with these `words` can read.
        """
        if not functions or not (now := _generators()).every:
            return False
        for name, function in _numbered(((kernel, _name(it)), it) for it in functions):
            seen, entries = self._first_seen[name], caches.entries(function)[1][:_CALLS_MAX]
            calls = (((name, _Describer(words).of(it[:2])), it[2]) for it in entries)
            for call, result in _numbered(it for it in calls if it[0][1]):
                if len(seen) < _CALLS_MAX:
                    seen.setdefault(call, now)
                digest = call in seen and _ResultDescriber(words).of(result)
                if digest and self._is_another_draw(function, call, digest, seen[call]):
                    return True
        return False

    def _is_another_draw(
        self, function: Any, call: bytes, result: bytes, then: _Generators
    ) -> bool:
        is_other = self._differs(call, "result", result)
        has_moved = self._differs(call, "generators", then.every)
        is_reseeded = self._differs(call, "seeded", then.of_seeds(function))
        has_other_seed = is_reseeded and not self._has_skipped
        if (before := self._before_loop) is not None:
            has_other_seed |= self._differs(call, "before the loop", before.of_seeds(function))
        return is_other and (has_other_seed or (has_moved and not is_unsteady(function)))

    def _differs(self, call: bytes, what: str, value: bytes) -> bool:
        """Whether the steps that the driver repeats had another value, and only one. Notes it."""
        job, key = self._job, _hash((call, what))
        if job.has_piece(mark := key + _hash(value)) or job.has_piece(key + b"varies"):
            return False
        if job.is_catching_up():
            return job.has_piece(key)
        for piece in [key + b"varies"] if job.has_piece(key) else [mark, key]:
            job.ship(piece)
        return False


def _generators() -> _Generators:
    words = random.getstate()[1]
    python = b"" if words[0] == _UNTWISTED else repr(words).encode()
    generator: Any = vars(np.random)["get_bit_generator"]()
    state = generator.state["state"]
    is_twister = type(generator) is np.random.MT19937
    is_unseeded = is_twister and generator.seed_seq is not None
    # With no seed, it begins at the last word of its state.
    is_unused = is_twister and (state["key"][0], state["pos"]) == (_UNTWISTED, 623)
    numpy = b"" if is_unused else pickle.dumps([np.asarray(it).tolist() for it in state.values()])
    return _Generators(python + numpy, python, b"" if is_unseeded else numpy)


def _hash(thing: Any) -> bytes:
    return hashlib.sha256(ascii(thing).encode()).digest()


def _numbered(pairs: Iterable[tuple[Any, Any]]) -> Iterable[tuple[bytes, Any]]:
    """Makes keys of these descriptions, and tells equal ones apart by their order."""
    counts = Counter[bytes]()
    for description, thing in pairs:
        counts[key := _hash(description)] += 1
        yield _hash((key, counts[key])), thing


def _name(function: Any) -> list[Any]:
    return [getattr(function, it, None) for it in ("__module__", "__qualname__")]


class _Describer(Pickler):
    """Makes one digest, which is the same in every run."""

    def __init__(self, words: set[str]) -> None:
        super().__init__(Reach(set(words), sends_caches=False), contents.of_memory, Guards())

    def of(self, thing: Any) -> bytes | None:
        """None if it cannot be pickled. It is then not sent either, and each host makes its own."""
        try:
            self.dump(thing)
        except Exception as error:
            interrupts.pass_on(error)
            return None
        return hashlib.sha256(fingerprint(self.trace, b"").data).digest()

    def persistent_id(self, obj: Any) -> Any:
        # The variables that a class's methods read are no part of its instances.
        return super().persistent_id(obj.__name__ if issubclass(type(obj), type) else obj)


class _ResultDescriber(_Describer):
    """Leaves out scratch, paths, addresses and unused bytes, which may differ in a rerun."""

    def persistent_id(self, obj: Any) -> Any:
        if scratch.is_declared(obj):
            return 0
        if type(obj).__module__ == "scipy.interpolate._fitpack2" and hasattr(obj, "get_coeffs"):
            # Such a spline keeps its work arrays.
            knots = obj.get_knots()
            parts = *(knots if type(knots) is tuple else [knots]), obj.get_coeffs()
            obj = b"".join(map(_items, parts))
        elif issubclass(type(obj), getattr(sys.modules.get("scipy.spatial"), "cKDTree", ())):
            # Its nodes hold pointers, and follow from its points.
            obj = _items(obj.data)
        elif type(obj) in (np.ndarray, np.ma.MaskedArray) and not obj.dtype.hasobject:
            obj = obj if type(introspect.root(obj)) is np.memmap else _items(obj)
        is_path = "/" in obj if type(obj) is str else issubclass(type(obj), PurePath)
        is_address = type(obj) is int and obj >= ADDRESS_MIN
        return 0 if is_path or is_address else super().persistent_id(obj)


def _items(array: Any) -> bytes:
    """A digest of an array's items, without their padding or the rest of its base."""
    array = np.ma.filled(array)
    if array.dtype.names:
        return b"".join(_items(array[name]) for name in array.dtype.names)
    shorter = {"g": float, "G": complex}.get(array.dtype.char)
    return contents.digest(array.astype(shorter) if shorter else array)
