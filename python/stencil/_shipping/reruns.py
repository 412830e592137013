"""Compares a driver that is run again with its predecessors, in what fingerprints cannot show.

Fingerprints leave caches out, since what those hold depends on the steps that a driver has skipped.
But if two drivers both hold the result of one call, it must be the same. And the record has only a
digest of each block, which cannot say what differs. So the job keeps small *marks* of cached calls
and of captured variables. A new driver spares them only because none has over 64 bytes.
"""

import hashlib
from collections.abc import Iterable, Iterator
from typing import Any

from stencil import _native
from stencil._capture import caches, interrupts, scratch
from stencil._capture.guards import Guards
from stencil._shipping import fingerprints
from stencil._shipping.pickler import Pickler
from stencil._shipping.reach import Reach

_RESULTS_MAX = 100_000
"""A job keeps its marks, of some 200 bytes for each result, and sends them to each new worker."""
_PATHS_MAX = 2000
_NAMED_MAX = 8
_NO_ROOM = b"no room for the marks of more cached results"


class CachedResults:
    """The marks of the cached calls of one job."""

    def __init__(self, job: _native.Job) -> None:
        self._job, self._room = job, _RESULTS_MAX

    def unmarked(self, kernel: str, functions: Iterable[Any], words: set[str]) -> bytes:
        """Marks the results in these caches, and returns what the fingerprint must gain.

        That is each result that has no mark and may have been another for an earlier driver.
        """
        job, digest = self._job, b""
        for name, call, result in _entries(kernel, functions, words):
            if job.has_piece(call + result):
                continue
            if job.has_piece(_NO_ROOM) or (job.is_catching_up() and job.has_piece(call)):
                digest = _hash(digest, call, result)
                job.note_difference(
                    f"The cached function `{name}` holds another result. Give it the earlier "
                    "inputs and seed, or export the job and resume it. If what differs does not "
                    f"matter, as a time may not, write stencil.scratch({name})"
                )
            elif not job.is_catching_up():
                self._room -= 1
                for mark in call + result, call, *([] if self._room else [_NO_ROOM]):
                    job.ship(mark)
        return digest


class Variables:
    """The marks of what the kernels of one job captured at their first launches."""

    def __init__(self, job: _native.Job) -> None:
        self._job, self._room = job, _PATHS_MAX
        self._met: set[bytes] = set()
        self._differing: dict[bytes, str] = {}
        self._changed: dict[bytes, str] = {}
        """What differs only at a later launch, as it may have for the earlier drivers too."""

    def compare(self, kernel: str, pickler: Pickler, trace: list[Any]) -> None:
        """Marks the variables in `trace`, or tells the job which differ, for a refusal to name."""
        job, key = self._job, _hash(kernel, sorted({str(name) for name, _ in pickler.variables}))
        is_known, found = job.has_piece(key), self._changed if key in self._met else self._differing
        self._met.add(key)
        if is_known != job.is_catching_up() or not (is_known or self._room):
            return
        marks = {path: _hash(key, path, it) for path, it in fingerprints.by_path(trace).items()}
        if not is_known:
            self._room = max(self._room - len(marks) - 1, 0)
            for mark in (*marks.values(), key) if self._room else ():
                job.ship(mark)
        elif paths := [f"`{path}`" for path, mark in marks.items() if not job.has_piece(mark)]:
            found[key] = f"{', '.join(paths[:_NAMED_MAX])} in the kernel `{kernel}`"
            verb = "differs from the first launch" if self._differing else "varies, and may differ,"
            named = "; ".join((self._differing or self._changed).values())
            job.note_difference(
                f"What {verb} is {named}. "
                "Give it the earlier value, or export the job and resume it. If it is an array "
                "whose items do not matter, as from np.empty, declare it with stencil.scratch. If "
                "its bytes differ in each run, as a KDTree's do, make it in a function under "
                "@functools.cache that only kernels call. Those two help from a job's start"
            )


def _entries(
    kernel: str, functions: Iterable[Any], words: set[str]
) -> Iterator[tuple[str, bytes, bytes]]:
    """Digests of each call and its result. What cannot be pickled is not sent, and is left out."""
    for at, function in enumerate(functions):
        name = getattr(function, "__name__", "")
        for *call, result in () if scratch.is_declared(function) else caches.entries(function)[1]:
            try:
                given, made = _Describer(words).of(call), _Describer(words).of(result)
            except Exception as error:
                interrupts.pass_on(error)
                continue
            yield name, _hash(kernel, at, name, given), _hash(made)


def _hash(*parts: Any) -> bytes:
    return hashlib.sha256(ascii(parts).encode()).digest()


class _Describer(Pickler):
    """Describes one object as a fingerprint would, for a kernel that has these words."""

    def __init__(self, words: set[str]) -> None:
        super().__init__(Reach(set(words), sends_caches=False), lambda _: b"", Guards())

    def of(self, thing: Any) -> bytes:
        self.dump(thing)
        return fingerprints.fingerprint(self.trace, b"").data

    def persistent_id(self, obj: Any) -> Any:
        # The variables that a class's methods read are no part of its instances.
        if issubclass(type(obj), type) or scratch.is_declared(obj):
            return 0
        return super().persistent_id(obj)
