"""The driver's half of shipping: a snapshot of a kernel at each launch, sent as its differences.

A snapshot is an *image*, the pickled kernel, with guards that tell when another must be taken.
Large arrays are kept apart from it as content-addressed pieces. An image that differs from an
earlier one in a few 8-byte words is sent as extra parameters of its launch, so a captured number
that changes at every step declares nothing, and the step's template is used again.
"""

import functools
import pickle
import warnings
import weakref
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from types import CodeType
from typing import Any, NamedTuple

import numpy as np

from stencil import _native, _platform, _settings
from stencil._driver_code import Driver
from stencil._guards import Guards
from stencil._restoring import PYTHON
from stencil._shipping import Pickler, Reach
from stencil.errors import BadInput

_PIECE_BYTES = 1 << 20
_WORDS_MAX = 600
"""How many words of an image may travel as parameters. Any array that is inline fits."""
_CALLERS_LEVEL = 6
_BYTES_BEFORE_WARNING = 256 << 20


class Snapshot(NamedTuple):
    """A kernel as it was at one launch."""

    manifest: bytes
    """The Python version, the pieces of a base image, and the offsets of the words that differ."""
    words: list[int]
    """What this image has at those offsets."""
    is_current: Callable[[], bool]
    array_bytes: int


@dataclass
class _Family:
    """Images of one length, of one kernel."""

    base: Any
    pieces: bytes
    offsets: Any = field(default_factory=lambda: np.zeros(0, np.intp))


class Shipper:
    """Takes the snapshots of one job, and keeps their pieces with it."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._families: dict[tuple[str, int], _Family] = {}
        self._words: dict[Any, set[str]] = {}
        self._pieces: weakref.WeakKeyDictionary[_native.Memory, bytes] = weakref.WeakKeyDictionary()
        self._compiled: weakref.WeakKeyDictionary[Any, bytes] = weakref.WeakKeyDictionary()
        self._shipped: set[bytes] = set()
        self._shipped_bytes: Counter[str] = Counter()

    def take(self, name: str, kernel: Callable[..., Any], code: CodeType | None) -> Snapshot:
        """Takes a snapshot of `kernel`, whose own code is `code` if it is a function."""
        # The last snapshot's words save the passes that would find them again.
        reach = Reach(set(self._words[code])) if code in self._words else Reach()
        try:
            image, pickler = image_of(kernel, reach, functools.partial(self._ship_array, name))
        except BadInput:
            raise
        except (pickle.PickleError, TypeError, ValueError, AttributeError, RecursionError) as error:
            raise BadInput(f"cannot ship the kernel `{name}`: {error}") from error
        if code is not None:
            self._words[code] = reach.words
        self._warn_of_recompiling(pickler.compiled)
        words = np.frombuffer(image + bytes(-len(image) % 8), np.int64)
        family = self._family(name, words)
        manifest = (PYTHON, family.pieces, tuple(family.offsets.tolist()))
        changed = words[family.offsets].tolist()
        return Snapshot(
            pickle.dumps(manifest, 5), changed, pickler.guards.hold, pickler.array_bytes
        )

    def _family(self, name: str, words: Any) -> _Family:
        family = self._families.get((name, len(words)))
        if family is not None:
            offsets = np.union1d(family.offsets, np.flatnonzero(family.base != words))
            if len(offsets) <= _WORDS_MAX:
                family.offsets = offsets
                return family
        family = self._families[name, len(words)] = _Family(
            words, self._ship(name, words.tobytes())
        )
        return family

    def _ship_array(self, name: str, memory: _native.Memory) -> bytes:
        if memory not in self._pieces:
            self._pieces[memory] = self._ship(name, memory.copy)
        return self._pieces[memory]

    def _ship(self, name: str, data: bytes) -> bytes:
        before, hashes = self._shipped_bytes[name], []
        for start in range(0, len(data), _PIECE_BYTES):
            piece = data[start : start + _PIECE_BYTES]
            hashes.append(self._job.ship(piece))
            self._shipped_bytes[name] += 0 if hashes[-1] in self._shipped else len(piece)
            self._shipped.add(hashes[-1])
        if before <= _BYTES_BEFORE_WARNING < self._shipped_bytes[name]:
            warnings.warn(
                f"the kernel `{name}` has captured over {_BYTES_BEFORE_WARNING >> 20} MiB, "
                "counting every version, which is slow; put large data that changes in a field",
                stacklevel=1,
            )
        return b"".join(hashes)

    def _warn_of_recompiling(self, compiled: list[tuple[Any, bytes]]) -> None:
        for function, digest in compiled:
            if self._compiled.setdefault(function, digest) != digest:
                warnings.warn(
                    f"something that the compiled function `{function.__name__}` reads from "
                    "outside has changed, so it is compiled again with the new value. That is "
                    "slow, and outside Stencil it would keep the old value; pass it as an argument",
                    stacklevel=_CALLERS_LEVEL,
                )


def image_of(
    kernel: Callable[..., Any], reach: Reach, ship: Callable[[_native.Memory], bytes]
) -> tuple[bytes, Pickler]:
    """Pickles the settings, and then the kernel with what its process must know about it."""
    while True:
        pickler = Pickler(reach, ship)
        pickler.dump(kernel)
        if not pickler.is_final():
            continue
        driver = Driver(pickler.globals)
        words = set(reach.words)
        pickler.dump(_settings.assignments(pickler.packages, words, driver.code, pickler.guards))
        if pickler.is_final():
            break
    exposed, arguments = driver.reads(pickler)
    source = tuple((file, *sorted(lines.items())) for file, lines in pickler.source.items())
    has_hidden_state = pickler.has_hidden_state
    has_hidden_state |= bool(pickler.compiled) and "random" in reach.words
    pickler.dump((source, tuple(pickler.modules.values()), exposed, arguments, has_hidden_state))
    first = Pickler(Reach(), ship, Guards())
    uses = _platform.Uses(reach.words | pickler.numerics, pickler.packages, pickler.codes)
    read = _settings.read(words | reach.words, pickler.packages, pickler.guards)
    first.dump(tuple(read._replace(machine=_platform.facts(uses))))
    settings = first.out.getvalue()
    return len(settings).to_bytes(8, "little") + settings + pickler.out.getvalue(), pickler
