"""The driver's half of shipping: a snapshot of a kernel at each launch, sent as its differences.

A snapshot is an *image*, the pickled kernel, with guards that tell when another must be taken.
Large arrays are kept apart from it as content-addressed pieces. An image that differs from an
earlier one in a few 8-byte words is sent as extra parameters of its launch, so a captured number
that changes at every step declares nothing, and the step's template is used again.
"""

import functools
import os
import pickle
import re
import weakref
import zlib
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from types import CodeType
from typing import Any, NamedTuple

import numpy as np

from stencil import _native
from stencil._capture import code_names, platform, scratch
from stencil._capture.guards import Guards
from stencil._capture.restoring import PYTHON, Manifest
from stencil._driver import venue
from stencil._shipping import frozen, surroundings
from stencil._shipping.assignments import assignments
from stencil._shipping.driver_code import driver_code
from stencil._shipping.fingerprints import Fingerprint, fingerprint
from stencil._shipping.floats import Floats
from stencil._shipping.pickler import Pickler, Reach, Ship
from stencil.errors import BadInput, Error

_PIECE_BYTES = 1 << 20
_WORDS_MAX = 600
"""How many words of an image may travel as parameters. Any array that is inline fits."""
_SPARE_BYTES = 16 << 20
"""How much may be shipped between two sweeps for superseded pieces."""
_HELD_BYTES_MAX = 224 << 20
"""A worker that joins a job is sent all its pieces in one message, which holds 256 MiB."""
_MANIFESTS_MAX = 32
"""A job keeps each kernel that it declares. Beyond so many of one function, no more are."""
_ARITHMETIC = {
    *("", "builtins", "stencil", "cloudpickle", "numpy", "numba", "math", "cmath", "time"),
    *("functools", "itertools", "collections", "dataclasses", "enum", "abc", "types", "typing"),
}
"""Packages that call no unusual methods of what they are given, and open files only on request."""
_FILE_WORDS = re.compile(r"open.*|load.*|save.*|.*file|.*txt|fromregex|memmap|dump")
"""The names by which such packages are asked to."""


class Snapshot(NamedTuple):
    """A kernel as it was at one launch."""

    name: str
    manifest: bytes
    """What the job declares as the kernel's code: a pickled `Manifest`."""
    words: list[int]
    """The extra parameters of its launches."""
    code: int
    """A checksum of its functions. Hosts share large arrays only among snapshots that have one."""
    pieces: frozenset[bytes]
    """The hashes of all the pieces that it needs."""
    is_current: Callable[[], bool]
    files: frozenset[str]
    """The names, without their folders, of the files that it may open."""
    image: bytes
    arrays: frozenset[bytes]
    """Those of its pieces that hold arrays."""
    floats: Floats | None
    fingerprint: Fingerprint


@dataclass
class _Family:
    """Images of one length, of one kernel."""

    base: Any
    pieces: list[bytes]
    offsets: Any = field(default_factory=lambda: np.zeros(0, np.intp))


class Setup(NamedTuple):
    """A function that was given to `job.setup`."""

    function: Callable[[], object]
    digest: bytes
    """Of all that it reached at that time."""


class Shipper:
    """Takes the snapshots of one job, and keeps their pieces with it."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._families: dict[tuple[int, int], _Family] = {}
        self._manifests: defaultdict[int, set[Manifest]] = defaultdict(set)
        self.setups: list[Setup] = []
        self._reached: dict[Any, tuple[set[str], set[CodeType]]] = {}
        self._arrays: weakref.WeakKeyDictionary[_native.Memory, list[bytes]]
        self._arrays = weakref.WeakKeyDictionary()
        # The size of each piece that the job holds, by its hash.
        self._held: dict[bytes, int] = {}
        self._held_bytes = self._swept_bytes = 0
        self._allowance = _SPARE_BYTES
        self._discarded: set[bytes] = set()

    def take(self, name: str, kernel: Callable[..., Any], code: CodeType | None) -> Snapshot:
        """Takes a snapshot of `kernel`, whose own code is `code` if it is a function."""
        # The last snapshot's words save the passes that would find them again.
        words, codes = self._reached.get(code, (Reach().words, None))
        used: set[bytes] = set()
        ship = functools.partial(self._ship_array, name, used)
        try:
            image, pickler = image_of(kernel, reach := Reach(set(words)), ship, self.setups)
            if codes not in (None, pickler.codes):
                # What is sent must not depend on code that only an earlier snapshot reached.
                image, pickler = image_of(kernel, reach := Reach(), ship, self.setups)
        except _Unpicklable as error:
            raise BadInput(f"cannot ship the kernel `{name}`: {error}") from error.__cause__
        if code is not None:
            self._reached[code] = reach.words, pickler.codes
        # The digest of a compiled or set-up function depends on the floats that it reaches.
        floats = None if pickler.compiled or self.setups else pickler.floats
        checksum = zlib.crc32(
            b"".join([name.encode(), *sorted(it.co_code for it in pickler.codes)])
        )
        blank = Snapshot(
            name,
            b"",
            [],
            checksum,
            frozenset(),
            pickler.guards.hold,
            pickler.files,
            image,
            frozenset(used),
            floats,
            pickler.fingerprint,
        )
        return self._send(blank)

    def add_setup(self, function: Callable[[], object]) -> None:
        """Makes every later snapshot carry `function`, which has just been called."""
        ship = functools.partial(self._ship_array, "a set-up function", set())
        try:
            pickler = _pickle(function, Reach(), ship).pickler
        except _Unpicklable as error:
            raise BadInput(f"cannot ship the set-up function: {error}") from error.__cause__
        self.setups.append(Setup(function, pickler.digest(function)[0]))

    def refresh(self, stale: Snapshot) -> Snapshot | None:
        """A current snapshot, if that takes only new values of floats. `stale` is used up."""
        patched = stale.floats and stale.floats.patch(stale.image, stale.fingerprint.data)
        if not patched:
            return None
        current = Fingerprint(stale.fingerprint.code, patched[1])
        return self._send(stale._replace(image=patched[0], fingerprint=current))

    def _send(self, snapshot: Snapshot) -> Snapshot:
        image = snapshot.image
        words = np.frombuffer(image + bytes(-len(image) % 8), np.int64)
        family = self._family(snapshot, words)
        offsets, pieces = tuple(family.offsets.tolist()), [*family.pieces]
        manifest = Manifest(PYTHON, snapshot.code, b"".join(pieces), offsets)
        parameters, declared = words[family.offsets].tolist(), self._manifests[snapshot.code]
        if len(declared) < _MANIFESTS_MAX:
            declared.add(manifest)
        if manifest not in declared:
            # A kernel whose image keeps changing its length, as with a growing list, gets here.
            # Its manifest becomes a piece like any other, which a sweep can discard.
            pieces += self._ship(snapshot.name, pickle.dumps(tuple(manifest), 5))
            parameters = [*np.frombuffer(pieces[-1], np.int64).tolist(), *parameters]
            manifest = manifest._replace(pieces=b"", offsets=(0,) * len(parameters))
        return snapshot._replace(
            manifest=pickle.dumps(tuple(manifest), 5),
            words=parameters,
            pieces=snapshot.arrays.union(pieces),
        )

    def _family(self, snapshot: Snapshot, words: Any) -> _Family:
        family = self._families.get((snapshot.code, len(words)))
        if family is not None:
            differs = family.base != words
            differs[family.offsets] = True
            offsets = np.flatnonzero(differs)
            if len(offsets) <= _WORDS_MAX:
                family.offsets = offsets
                return family
        family = _Family(words, self._ship(snapshot.name, words.tobytes()))
        self._families[snapshot.code, len(words)] = family
        return family

    def _ship_array(self, name: str, used: set[bytes], memory: _native.Memory) -> bytes:
        if memory not in self._arrays:
            self._arrays[memory] = self._ship(name, memory.copy)
        used.update(self._arrays[memory])
        return b"".join(self._arrays[memory])

    def _ship(self, name: str, data: bytes) -> list[bytes]:
        hashes = []
        for start in range(0, len(data), _PIECE_BYTES):
            piece = data[start : start + _PIECE_BYTES]
            if self._held_bytes + len(piece) > _HELD_BYTES_MAX:
                raise BadInput(
                    f"with `{name}`, the job's kernels capture over {_HELD_BYTES_MAX >> 20} MiB, "
                    "which every machine would have to hold; put the data in a field, or in a "
                    "shared file that the kernel opens with np.load(path, mmap_mode='r')"
                )
            hashes.append(key := self._job.ship(piece))
            if key not in self._held:
                self._held[key] = len(piece)
                self._held_bytes += len(piece)
                if key in self._discarded:
                    # It was in use after all.
                    self._allowance = min(self._allowance + len(piece), _HELD_BYTES_MAX // 2)
        return hashes

    def is_due_for_sweep(self) -> bool:
        """Whether enough has been shipped since the last sweep, and the job can take one now."""
        return self._held_bytes > self._swept_bytes + _SPARE_BYTES and not self._job.is_in_loop()

    def sweep(self, snapshots: list[Snapshot]) -> list[bool]:
        """Discards superseded pieces, and says which of `snapshots`, newest first, remain usable.

        Those are each kernel's newest, and as many others as fit in an allowance.
        """
        kept: set[bytes] = set()
        names, room = set(), self._allowance
        for snapshot in snapshots:
            size = sum(self._held[key] for key in snapshot.pieces - kept)
            if snapshot.name not in names or size <= room:
                room -= size if snapshot.name in names else 0
                kept |= snapshot.pieces
                names.add(snapshot.name)
        if gone := sorted(self._held.keys() - kept):
            self._job.discard(gone)
            self._discarded = set(gone)
        self._held = {key: size for key, size in self._held.items() if key in kept}
        self._held_bytes = self._swept_bytes = sum(self._held.values())
        self._families = {k: f for k, f in self._families.items() if kept.issuperset(f.pieces)}
        for memory in [each for each, keys in self._arrays.items() if not kept.issuperset(keys)]:
            del self._arrays[memory]
        return [kept.issuperset(snapshot.pieces) for snapshot in snapshots]


def image_of(
    kernel: Callable[..., Any], reach: Reach, ship: Ship, setups: Sequence[Setup] = ()
) -> tuple[bytes, Pickler]:
    """Pickles the working directory, the settings, and the kernel with what its host must know."""
    roots = kernel, tuple(setup.function for setup in setups)
    pickler, driver, words = _pickle_for_libraries(roots, reach, ship)
    trace = [*pickler.trace]
    if pickler.has_caches:
        # What a cache holds depends on the steps that the driver has skipped.
        trace = _pickle_for_libraries(roots, Reach(sends_caches=False), ship).pickler.trace
    frozen.check(pickler.compiled, driver)
    keys = tuple(_key(setup, pickler) for setup in setups)
    if pickler.packages - _ARITHMETIC or any(map(_FILE_WORDS.fullmatch, words)):
        pickler.files = pickler.file_names()
    pickler.is_complete = True
    source = tuple((file, *sorted(lines.items())) for file, lines in pickler.source.items())
    declared = tuple(pickler.scratch.values()), tuple(sorted(scratch.variables))
    pickler.dump((source, tuple(pickler.modules.values()), *declared, keys))
    scratch.captured.update(pickler.scratch, (name for _, name in declared[1] if name in words))
    pickler.guards.keys(scratch.objects)
    pickler.guards.items(scratch.variables)
    pickler.guards.returns(os, os.getcwd, os.getcwd())
    header = Pickler(Reach(), ship, Guards())
    uses = platform.Uses(pickler.reach.words | pickler.numerics, pickler.packages, pickler.codes)
    read = surroundings.read(words, pickler.packages, pickler.guards)
    header.dump(tuple(read._replace(machine=platform.facts(uses))))
    # A driver may be run again from another folder, so that is no part of the fingerprint.
    pickler.fingerprint = fingerprint(trace, header.out.getvalue())
    parts = venue.working_directory(), header.out.getvalue(), pickler.out.getvalue()
    return pickle.dumps(parts, 5), pickler


class _Pickled(NamedTuple):
    pickler: Pickler
    driver: set[CodeType]
    """The user's code that the driver may run."""
    words: set[str]
    """Those of the kernel, and of the installed functions that it calls."""


def _pickle_for_libraries(roots: Any, reach: Reach, ship: Ship) -> _Pickled:
    """Like `_pickle`, but with the members of the user's classes that only a library could use.

    A member that the driver's code names, and the kernel's does not, stays with the driver. It
    would bring along the histories and timers that a model's object has for the driver's sake.
    """
    done = _pickle(roots, reach, ship)
    while done.pickler.packages - _ARITHMETIC:
        named = set().union(*(code_names.names(code).read for code in done.driver))
        withheld, words = done.pickler.withheld_members, done.pickler.reach.words
        more = {
            it for it in withheld.keys() - named - words if done.pickler.can_pickle(withheld[it])
        }
        if not more:
            break
        try:
            done = _pickle(roots, Reach(words | more, sends_caches=reach.sends_caches), ship)
        except _Unpicklable:
            break
    return done


def _pickle(roots: Any, reach: Reach, ship: Ship) -> _Pickled:
    """Pickles `roots` and the variables of installed packages, until `reach` stops growing."""
    while True:
        pickler = Pickler(reach, ship)
        try:
            pickler.dump(roots)
            if not pickler.is_final():
                continue
            driver, words = driver_code(pickler.globals), set(reach.words)
            pickler.dump(assignments(pickler.packages, words, driver, pickler.guards))
        except Error:
            raise
        except Exception as error:
            raise _Unpicklable(_explain(error, pickler)) from error
        if pickler.is_final():
            return _Pickled(pickler, driver, words | reach.words)


class _Unpicklable(Exception):
    pass


def _explain(error: Exception, pickler: Pickler) -> str:
    # Stencil's own objects say what to do instead.
    if str(error).startswith("it ") or not (name := pickler.unpicklable_variable()):
        return str(error)
    return (
        f"it captures `{name}`, which cannot be pickled ({error}); make that in a function under "
        "@functools.cache, and call the function in the kernel, so that each process makes its own"
    )


def _key(setup: Setup, pickler: Pickler) -> bytes | None:
    """What a host knows a set-up function by; or None, if it must run for each copy of a class."""
    digest, has_classes = pickler.digest(setup.function)
    if digest != setup.digest:
        raise BadInput(
            f"something that `{getattr(setup.function, '__name__', 'a function')}` reads has "
            "changed since it was given to job.setup, so workers could not repeat that call; "
            "bind its inputs with functools.partial"
        )
    return None if has_classes else digest
