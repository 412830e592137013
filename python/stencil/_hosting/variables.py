"""Gives a host the job's environment variables, and notices a task that reads a doubtful one.

A variable is in doubt if the present driver has another value than the job's first, or if it is a
secret, of which only a digest travels (`journal/job-environment.md`).
"""

import functools
import os
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from stencil import _native
from stencil._capture.platform import ZONE, UnlikeMachine, time_zone
from stencil._capture.settings import ARGUMENTS, Environment, is_secret
from stencil._hosting.admission import is_called_by_kernel
from stencil.errors import BadInput

_STARTS_A_PROGRAM = {"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork"}
_DOUBTED = b"STENCIL_DOUBTED"
"""Tells the preloaded library which reads to report (`crates/paths/library/variables.c`)."""
_PIPE_BYTES = 1 << 16


class Variables:
    """The environment and the arguments of this process."""

    def __init__(self) -> None:
        self.present: dict[bytes, bytes] = vars(os.environ)["_data"]
        self._inherited = dict(self.present)
        self._own = {name: it for name, it in self.present.items() if _native.is_machines_own(name)}
        """Those of the machine, and those that listed libraries have set for themselves."""
        self._sent, self._wanted = Environment({}, frozenset(), ()), dict(self.present)
        self._zone = time_zone()
        self._read: set[bytes] = set()
        self._unlike: dict[bytes, str] = {}
        """The secrets of which this machine has other values than the job, with words for that."""
        self._reads, self._reports = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._listed: dict[int, object] = {}
        self._is_listening = False
        os.environ.__class__ = os.environb.__class__ = self._watching_class()
        vars(sys)["__getattr__"] = self._attribute_of_sys

    def _watching_class(self) -> type[Any]:
        variables = self

        # A package may hold `os.environ`, and its table has the name of each class.
        class _Environ(os._Environ):  # type: ignore[type-arg]
            def __iter__(self) -> Iterator[Any]:
                variables._note_all()
                variables._listed = {id(it): it for it in super().__iter__()}
                return iter(variables._listed.values())

            def __getitem__(self, name: Any) -> Any:
                if id(name) not in variables._listed:
                    variables._note_read(self.encodekey(name))
                return super().__getitem__(name)

            def __setitem__(self, name: Any, value: Any) -> None:
                super().__setitem__(name, value)
                if not is_called_by_kernel():
                    variables._own[self.encodekey(name)] = self.encodevalue(value)

        return _Environ

    def _attribute_of_sys(self, name: str) -> list[str]:
        """`sys` lacks its `argv` while that is in doubt, so that a read comes here."""
        if name != "argv":
            raise AttributeError(f"module 'sys' has no attribute {name!r}")
        self._note_read(ARGUMENTS)
        return [*self._sent.arguments]

    def _is_in_doubt(self, name: bytes) -> bool:
        return name in self._unlike or name in self._sent.differing

    def _note_read(self, name: bytes) -> None:
        if self._is_in_doubt(name) and is_called_by_kernel():
            self._read.add(name)

    def _note_all(self) -> None:
        """Not every read by a program, or from a copy, can be seen."""
        for name in self._sent.required:
            self._note_read(name)

    def _on_event(self, event: str, _: object) -> None:
        if event in _STARTS_A_PROGRAM:
            self._note_all()

    def adopt(self, sent: Environment) -> bool:
        """Takes the variables that a kernel was sent. Says whether they are new."""
        if sent is self._sent or sent == self._sent:
            return False
        if sent.required and not self._is_listening:
            self._is_listening = True
            sys.addaudithook(self._on_event)
        wanted = self._own | {
            name: self._inherited.get(name) if is_secret(value) else value
            for name, value in sent.values.items()
        }
        if (zone := wanted.pop(ZONE, self._zone)) != self._zone and wanted.get(b"TZ") is None:
            wanted[b"TZ"] = zone
        secrets = (it for it in sent.values.items() if is_secret(it[1]))
        found = ((name, _compare(name, it, self._inherited.get(name))) for name, it in secrets)
        self._unlike = {name: it for name, it in found if it}
        if self._unlike:
            pipe = b"/proc/%d/fd/%d" % (os.getpid(), self._reports)
            wanted[_DOUBTED] = b"=".join([pipe, *self._unlike, b""])
        self._sent, self._wanted = sent, {name: it for name, it in wanted.items() if it is not None}
        self.restore()
        return True

    def restore(self) -> list[str]:
        """Undoes all changes but those of listed libraries, and describes them."""
        changed = []
        for name in sorted({name for name, _ in self.present.items() ^ self._wanted.items()}):
            value = self.present.get(name)
            if value is None or value != self._own.get(name):
                changed.append(f"the environment variable `{os.fsdecode(name)}`")
            elif name not in self._sent.values:
                self._wanted[name] = value
            if name in self._wanted:
                os._Environ.__setitem__(os.environb, name, self._wanted[name])
            else:
                del os.environb[name]
            if name == b"TZ":
                time.tzset()
        if vars(sys).pop("argv", [*self._sent.arguments]) != [*self._sent.arguments]:
            changed.append("`sys.argv`")
        if ARGUMENTS not in self._sent.differing:
            sys.argv = [*self._sent.arguments]
        return changed

    def forget_reads(self) -> None:
        """What a package reads as a kernel is loaded shows in its variables, which are compared."""
        self._read.clear()
        self._reported()

    def _reported(self) -> list[bytes]:
        """The names that compiled code and programs have read since the last call."""
        with suppress(BlockingIOError):
            return os.read(self._reads, _PIPE_BYTES).split(b"=")
        return []

    def check(self) -> None:
        """Refuses a task that has read a variable whose value may not be its driver's."""
        if self._sent.spelled:
            self._read.update(filter(self._is_in_doubt, self._sent.spelled))
        if self._unlike:
            self._read.update(self._unlike.keys() & self._reported())
        if not self._read:
            return
        name = min(self._read)
        self._read.clear()
        if name in self._sent.differing:
            raise BadInput(
                f"it reads `{os.fsdecode(name)}`, of which this driver has another value than the "
                "job's first; run `stencil retry`, and then the script with the first value. To go "
                "on with another, export the job and resume it"
            )
        raise UnlikeMachine(self._unlike[name])


_compare = functools.lru_cache(1024)(_native.compare_secret)
