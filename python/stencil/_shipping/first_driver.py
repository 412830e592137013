"""What a job keeps of its first driver's process, and how a later driver is held to that.

The notes are pieces of the job's code. No export has them, so a resumed job has a new first driver.
"""

import functools
import hashlib
import json
import os
import re
import sys
from collections.abc import Callable, Iterable, Set
from typing import NoReturn

from stencil import _native
from stencil._capture import platform
from stencil._capture.platform import BLAS, DISPATCH, PROCESSOR, Facts
from stencil._capture.settings import ARGUMENTS, Environment, is_secret
from stencil._capture.software import package_of
from stencil._driver import venue
from stencil.errors import Refused

_FACTS = _native.NOTE + b"these facts:"
_PLACE = "the place in "
_FOLDER_AT_IMPORT = os.getcwd()
_ARGUMENTS_AT_IMPORT = ascii((*map(os.path.basename, sys.argv[:1]), *sys.argv[1:])).encode()
_OF_THE_PROCESS = re.compile(rb"STENCIL_.*|PYTEST_.*|LD_PRELOAD|.*_NUM_THREADS")
_IN_A_PACKAGE = re.compile(rb"/[^:\x94]*/(?:site|dist)-packages/[^:\x94]+")
_TOKEN = re.compile(rb"(?![a-z]{12})[A-Za-z0-9]{12}|://.*@|^/|^$")
"""The value of a credential: random characters, an address with a login, a path, or nothing."""
_KEY_BYTES = 16
_NAMES_SHOWN = 8
_ANOTHER = "To go on with another, export the job, cancel it, and resume from the export"


class FirstDriver:
    """The notes of one job. If it has none yet, they are made from this process."""

    def __init__(self, job: _native.Job) -> None:
        self._job = job
        self._facts: Facts = {}

    def require(self, facts: Facts) -> None:
        """Refuses this driver unless the job's earlier ones had a machine with these facts."""
        noted = self._noted(facts)
        for fact in (it for it in facts if facts[it] != noted[it]):
            values = f" ({facts[fact] or 'none'}, where that had {noted[fact] or 'none'})"
            self._refuse(
                f"its machine differs from that of the job's first driver in {fact}"
                f"{values if fact in (DISPATCH, BLAS, PROCESSOR) else ''}; run it on a like "
                f"machine, with the same `--cpu LEVEL` if any. {_ANOTHER}"
            )

    def environment(
        self,
        is_named: Callable[[bytes], bool],
        wanted: Iterable[bytes],
        spelled: Set[bytes] = frozenset(),
    ) -> Environment:
        """What a kernel sees: the job's variables, and the changes that the script has made.

        The driver is refused if the kernel names a variable of which it has inherited another
        value. A host refuses any other task that reads one. Of the variables that are each
        machine's own, the kernel gets this driver's only if they are `wanted`, or if the script has
        changed them for its programs.
        """
        assigned = (it for it in _assigned() if not _OF_THE_PROCESS.fullmatch(it))
        changes = self.changes([*wanted, *assigned])
        differing = self._differing - _changed()
        for name in filter(is_named, sorted(differing)):
            first = self._variables[1].get(name)
            was = "none" if first is None else "another" if is_secret(first) else repr(first)[1:]
            self._refuse(
                f"a kernel names the environment variable `{os.fsdecode(name)}`, and the job's "
                f"first driver had {was}; run it with the same value. {_ANOTHER}"
            )
        _mention(differing)
        digest = {"its arguments": hashlib.sha256(_ARGUMENTS_AT_IMPORT).hexdigest()}
        if not digest.items() <= self._noted(digest).items():
            differing |= {ARGUMENTS}
        values = {**self._variables[1], **changes}
        secrets = frozenset(name for name, it in values.items() if is_secret(it))
        tokens = {it for it in secrets - _changed() if _TOKEN.search(_inherited().get(it, b""))}
        needed = secrets & spelled, secrets - tokens
        return Environment(values, differing, (*sys.argv,), self._other_folder(), *needed)

    def require_contents(self, file: str, digest: str) -> None:
        """Refuses this driver if a mapped file has been edited, and has kept its size and time."""
        if self._noted({file: digest})[file] != digest:
            self._refuse(f"the mapped file {file} has other contents; put those back. {_ANOTHER}")

    def time_zone(self) -> bytes:
        """That of the first driver's machine, as a value of `TZ`."""
        fact = "its time zone"
        return os.fsencode(self._noted({fact: os.fsdecode(platform.time_zone())})[fact])

    def require_folder(self) -> None:
        """Refuses this driver if relative paths may lead elsewhere than for the job's first."""
        if first := self._other_folder():
            self._refuse(
                f"a library opens files, and the job's first driver began in another folder, "
                f"{first}; run it from there. {_ANOTHER}"
            )

    def _other_folder(self) -> str:
        """Where the first driver began, unless this one began there or is where that has been."""
        first = self._noted({"its folder": _first_folder()})["its folder"]
        here = f"a launch in {venue.working_directory()}"
        if first == _first_folder():
            self._noted({here: ""})
        return "" if here in self._facts else first

    def changes(self, wanted: Iterable[bytes]) -> dict[bytes, bytes | None]:
        """The variables of which a kernel gets other values than the job's."""
        # Each worker sets `STENCIL_WORKER` for itself.
        own = {*filter(_native.is_machines_own, wanted)} - {b"STENCIL_WORKER", b"_"}
        values = {it: self._conceal(it, os.environb.get(it)) for it in sorted(_changed() | own)}
        first, values = self._variables[1], dict(sorted((values | self._first_places()).items()))
        return {name: it for name, it in values.items() if name in own or it != first.get(name)}

    def _first_places(self) -> dict[bytes, bytes]:
        """`places` as the first driver had them. An upgrade moves those, and changes no result."""
        self._noted({_PLACE + os.fsdecode(name): os.fsdecode(it) for name, it in places().items()})
        noted = {it[len(_PLACE) :]: at for it, at in self._facts.items() if it.startswith(_PLACE)}
        # A package leaves an inherited value alone.
        inherited = self._differing - _changed()
        return {
            name: os.fsencode(at)
            for name, at in zip(map(os.fsencode, noted), noted.values(), strict=True)
            if _inside(places().get(name, b"")) == _inside(os.fsencode(at))
            or (name in inherited and package_of(at) in sys.modules)
        }

    def _conceal(self, name: bytes, value: bytes | None) -> bytes | None:
        """The form in which a value travels. That of a secret is a digest."""
        return None if value is None else _conceal(name, value, self._variables[0])

    def note_if_submitted(self) -> None:
        """A node starts each later run of a submitted script with the variables of its first."""
        if _is_submitted():
            _ = self._variables

    @functools.cached_property
    def _variables(self) -> tuple[bytes, dict[bytes, bytes]]:
        """The key of the digests, and the variables that the first driver inherited."""
        while not (noted := _native.noted_variables(self._job.notes())):
            key = os.urandom(_KEY_BYTES)
            self._job.ship(_native.note_variables(_inherited(), key, _is_submitted()))
        return noted

    @functools.cached_property
    def _differing(self) -> frozenset[bytes]:
        shared = (it for it in _inherited().items() if not _native.is_machines_own(it[0]))
        ours = {(name, self._conceal(name, value)) for name, value in shared}
        return frozenset(name for name, _ in ours ^ self._variables[1].items())

    def _noted(self, facts: Facts) -> Facts:
        """All the job's facts, after noting those of `facts` that it lacks."""
        if facts.keys() - self._facts.keys():
            for note in (it for it in self._job.notes() if it.startswith(_FACTS)):
                self._facts |= json.loads(note.removeprefix(_FACTS))
            if new := {fact: it for fact, it in facts.items() if fact not in self._facts}:
                self._job.ship(_FACTS + json.dumps(new).encode())
                self._facts |= new
        return self._facts

    def _refuse(self, how: str) -> NoReturn:
        # A driver that has left cannot fail the job with the exception.
        self._job.leave(None)
        raise Refused(_native.report_divergence(how))


_conceal = functools.lru_cache(1024)(_native.conceal_variable)


@functools.cache
def _inherited() -> dict[bytes, bytes]:
    with open("/proc/self/environ", "rb") as file:
        pairs = (each.partition(b"=") for each in file.read().split(b"\0"))
        return {name: value for name, sign, value in pairs if name and sign}


def places() -> dict[bytes, bytes]:
    """The variables that have been pointed into an installed package, as by importing netCDF4."""
    values = ((name, os.environb.get(name, b"")) for name in _changed())
    return {name: it for name, it in values if _IN_A_PACKAGE.fullmatch(it)}


def _inside(place: bytes) -> bytes:
    return place.rpartition(b"-packages/")[2]


def _first_folder() -> str:
    given = map(os.environ.get, ("STENCIL_SUBMITTED_FROM", "STENCIL_SCRIPT_HOME"))
    return next(filter(None, given), _FOLDER_AT_IMPORT)


def _is_submitted() -> bool:
    return b"STENCIL_SUBMISSION" in _inherited()


def _assigned() -> set[bytes]:
    return {name for name, _ in vars(os.environ)["_data"].items() ^ _inherited().items()}


def _changed() -> set[bytes]:
    return {name for name in _assigned() if not _native.is_machines_own(name)}


@functools.cache
def _mention(differing: frozenset[bytes]) -> None:
    if names := sorted(map(os.fsdecode, differing)):
        more = " and others" if len(names) > _NAMES_SHOWN else ""
        shown = ", ".join(names[:_NAMES_SHOWN]) + more
        print(f"note: kernels keep the values that the job began with of {shown}", file=sys.stderr)
