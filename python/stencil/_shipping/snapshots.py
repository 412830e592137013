"""The driver's half of shipping: a snapshot of a kernel at each launch, sent as its differences.

A snapshot is an *image*, the pickled kernel, with guards that tell when another must be taken.
Large arrays are kept apart from it as content-addressed pieces. An image that differs from an
earlier one in a few 8-byte words is sent as extra parameters of its launch, so a captured number
that changes at every step declares nothing, and the step's template is used again.
"""

import functools
import itertools
import pickle
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from types import CodeType
from typing import Any, NamedTuple

import numpy as np

from stencil import _native
from stencil._capture import platform, settings
from stencil._capture.guards import Guards
from stencil._capture.restoring import ARRAY_LABEL, PYTHON
from stencil._shipping import frozen
from stencil._shipping.driver_code import Driver
from stencil._shipping.fingerprints import Fingerprint, fingerprint
from stencil._shipping.floats import Floats
from stencil._shipping.pickler import Pickler, Reach, Ship
from stencil.errors import BadInput

_PIECE_BYTES = 1 << 20
_WORDS_MAX = 600
"""How many words of an image may travel as parameters. Any array that is inline fits."""
_SPARE_BYTES = 16 << 20
"""How much may be shipped between two sweeps for superseded pieces."""
_HELD_BYTES_MAX = 224 << 20
"""A worker that joins a job is sent all its pieces in one message, which holds 256 MiB."""


class Snapshot(NamedTuple):
    """A kernel as it was at one launch."""

    name: str
    manifest: bytes
    """The Python version, the pieces of a base image, and the offsets of the words that differ."""
    words: list[int]
    """What this image has at those offsets."""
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


class Labels:
    """Gives each array a label of its own, by which processes see that two kernels share it."""

    def __init__(self) -> None:
        self._known: dict[int, tuple[weakref.ref[Any], str]] = {}
        self._count = itertools.count()

    def of(self, array: Any) -> str:
        """The label of `array`. All have one length, so a new one moves nothing in an image."""
        known, key = self._known, id(array)
        if key not in known:
            label = f"{ARRAY_LABEL}{next(self._count):012}"
            known[key] = weakref.ref(array, lambda _: known.pop(key)), label
        return known[key][1]


class Shipper:
    """Takes the snapshots of one job, and keeps their pieces with it."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._families: dict[tuple[str, int], _Family] = {}
        self._labels = Labels()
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
            image, pickler = image_of(kernel, reach := Reach(set(words)), ship, self._labels)
            if codes not in (None, pickler.codes):
                # What is sent must not depend on code that only an earlier snapshot reached.
                image, pickler = image_of(kernel, reach := Reach(), ship, self._labels)
        except BadInput:
            raise
        except (pickle.PickleError, TypeError, ValueError, AttributeError, RecursionError) as error:
            raise BadInput(f"cannot ship the kernel `{name}`: {error}") from error
        if code is not None:
            self._reached[code] = reach.words, pickler.codes
        # The digest of a compiled function depends on the floats that it reaches.
        floats = None if pickler.compiled else pickler.floats
        blank = Snapshot(
            name,
            b"",
            [],
            frozenset(),
            pickler.guards.hold,
            pickler.files,
            image,
            frozenset(used),
            floats,
            pickler.fingerprint,
        )
        return self._send(blank)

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
        family = self._family(snapshot.name, words)
        manifest = (PYTHON, b"".join(family.pieces), tuple(family.offsets.tolist()))
        return snapshot._replace(
            manifest=pickle.dumps(manifest, 5),
            words=words[family.offsets].tolist(),
            pieces=snapshot.arrays.union(family.pieces),
        )

    def _family(self, name: str, words: Any) -> _Family:
        family = self._families.get((name, len(words)))
        if family is not None:
            differs = family.base != words
            differs[family.offsets] = True
            offsets = np.flatnonzero(differs)
            if len(offsets) <= _WORDS_MAX:
                family.offsets = offsets
                return family
        family = self._families[name, len(words)] = _Family(
            words, self._ship(name, words.tobytes())
        )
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
    kernel: Callable[..., Any],
    reach: Reach,
    ship: Callable[[_native.Memory], bytes],
    labels: Labels,
) -> tuple[bytes, Pickler]:
    """Pickles the settings, and then the kernel with what its process must know about it."""
    pickler, driver, words = _pickle_whole(kernel, reach, ship, sends_caches=True)
    # What a cache holds depends on the steps that the driver has skipped.
    bare = (
        _pickle_whole(kernel, Reach(), ship, sends_caches=False)[0]
        if pickler.has_caches
        else pickler
    )
    trace = [*bare.trace]
    frozen.check(pickler.compiled, driver.code)
    reads, files = driver.reads(pickler), pickler.file_names()
    pickler.is_complete = True
    source = tuple((file, *sorted(lines.items())) for file, lines in pickler.source.items())
    has_hidden_state = pickler.has_hidden_state
    has_hidden_state |= bool(pickler.compiled) and "random" in reach.words
    arrays = tuple((labels.of(array), array) for array in pickler.arrays)
    pickler.dump((source, tuple(pickler.modules.values()), *reads, arrays, has_hidden_state))
    first = Pickler(Reach(), ship, Guards())
    uses = platform.Uses(reach.words | pickler.numerics, pickler.packages, pickler.codes)
    read = settings.read(words | reach.words, pickler.packages, pickler.guards)
    first.dump(tuple(read._replace(machine=platform.facts(uses))))
    header = first.out.getvalue()
    pickler.fingerprint = fingerprint(trace, header)
    pickler.files = files if settings.may_use_files(read) else frozenset()
    return len(header).to_bytes(8, "little") + header + pickler.out.getvalue(), pickler


def _pickle_whole(
    kernel: Callable[..., Any], reach: Reach, ship: Ship, *, sends_caches: bool
) -> tuple[Pickler, Driver, set[str]]:
    """Pickles the kernel and the driver's assignments to libraries, until a pass misses nothing."""
    while True:
        pickler = Pickler(reach, ship)
        pickler.sends_caches = sends_caches
        pickler.dump(kernel)
        if not pickler.is_final():
            continue
        driver = Driver(pickler.globals)
        words = set(reach.words)
        pickler.dump(settings.assignments(pickler.packages, words, driver.code, pickler.guards))
        if pickler.is_final():
            return pickler, driver, words
