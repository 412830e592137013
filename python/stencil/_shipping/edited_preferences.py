"""Notices a driver that is run again after an edit that gives a kernel other preferences.

Fingerprints leave those out, since an unchanged script may take them from its terminal or login.
So the job keeps marks, as in `cached_inputs.py`: of each of the user's source files, and of the
preferences with which each kernel is launched. A driver is refused only if both differ.
"""

import functools
import hashlib
import re
import sys
from contextlib import suppress
from pathlib import Path
from types import ModuleType
from typing import Any

from stencil import _native
from stencil._capture import interrupts, preferences
from stencil._capture.guards import Guards
from stencil._capture.origin import is_users
from stencil._shipping.fingerprints import fingerprint
from stencil._shipping.pickler import Pickler, Reach

_VALUES_MAX = 256
"""So many sets of preferences are compared for each kernel. A formatter may change at each step."""
_STRING_OR_GAP = re.compile(rb"""("{3}|'{3}|"|')(\\.|[^\\])*?\1|([ \t]*(#[^\n]*)?\r?\n)+""", re.S)


class EditedPreferences:
    """The marks of one job."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._is_edited = self._has_skipped = False
        self._modules: set[str] = set()
        self._had_marks: dict[bytes, bool] = {}
        self._verdicts: dict[bytes, dict[bytes, bool]] = {}

    def after_skipping(self) -> None:
        """Call it when steps have been skipped. Code and settings may then differ."""
        self._has_skipped = True

    def differ(self, name: str, code: int, sent: tuple[Any, ...]) -> bool:
        """Whether an edited script repeats steps in which this kernel had other preferences."""
        job, kernel = self._job, _hash("preferences of", name, code)
        verdicts = self._verdicts.setdefault(kernel, {})
        if self._has_skipped or len(verdicts) >= _VALUES_MAX:
            return False
        if (values := _digest(sent)) not in verdicts:
            self._note_sources()
            had_marks = self._had_marks.setdefault(kernel, job.has_piece(kernel))
            mark = _hash(kernel, job.iteration(), values)
            is_other = had_marks and job.is_catching_up() and not job.has_piece(mark)
            # An export's record lets a difference pass, and later drivers must then repeat it.
            verdicts[values] = (is_other and self._is_edited) or job.has_piece(mark + b"other")
            job.ship(mark + b"other" * verdicts[values])
            job.ship(kernel)
        return verdicts[values]

    def _note_sources(self) -> None:
        """Compares each new module with the last version that a driver of the job has had."""
        for name in sorted(sys.modules.keys() - self._modules):
            self._modules.add(name)
            module = sys.modules.get(name)
            # Any look at a module of another class may load it, as under a `LazyLoader`.
            is_own = type(module) is ModuleType and is_users(module)
            if not (is_own and (source := _source(vars(module).get("__file__")))):
                continue
            count = 0
            while self._job.has_piece(_hash("version of", name, count)):
                count += 1
            if not self._job.has_piece(_hash("version of", name, count - 1) + source):
                self._is_edited |= count > 0
                self._job.ship((key := _hash("version of", name, count)) + source)
                self._job.ship(key)


def _hash(*things: Any) -> bytes:
    return hashlib.sha256(ascii(things).encode()).digest()


@functools.cache
def _source(path: str | None) -> bytes:
    """A digest of a file without its comments and blank lines, or nothing."""
    with suppress(OSError):
        if path and Path(path).is_file():
            text = b"\n" + Path(path).read_bytes() + b"\n"
            bare = _STRING_OR_GAP.sub(lambda it: it[0] if it[1] else b"\n", text)
            return hashlib.sha256(bare).digest()
    return b""


def _digest(sent: tuple[Any, ...]) -> bytes:
    found = [
        (group, key, _function(preferences.read(group).get(key)) if type(it) is bytes else it)
        for group, values in (sent[0] if sent else ())
        for key, it in values
    ]
    return _hash(*found)


def _function(function: Any) -> Any:
    """Unlike its pickle, this does not show its folder or its lines."""
    pickler = Pickler(Reach(sends_caches=False), lambda _: b"", Guards())
    try:
        pickler.dump(function)
    except Exception as error:
        interrupts.pass_on(error)
        return None
    return tuple(fingerprint(pickler.trace, b""))
