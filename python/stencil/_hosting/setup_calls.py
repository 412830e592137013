"""Repeats a job's set-up calls in a host, each on the packages that it found in the driver."""

import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any, NamedTuple

from stencil._capture import fortran
from stencil._capture.origin import SHIPPED
from stencil._capture.packages.messages import Names
from stencil._capture.restoring import Unpickler
from stencil._hosting import noting
from stencil._hosting.packages.adopting import Packages
from stencil._hosting.packages.states import State
from stencil._hosting.setting_up import Launched


class Circumstances(NamedTuple):
    """What the driver noted about one call."""

    key: bytes
    changes: bytes
    """A pickle of those that it had made to packages before the call."""
    expected: bytes
    """What the call did to packages."""
    modules: tuple[str, ...]
    """Those of its packages after the call."""
    addresses: frozenset[int]
    """The numbers that the call left in Python's objects, and that mean nothing elsewhere."""


class _Done(NamedTuple):
    key: bytes
    before: State
    after: State


class Calls:
    """The calls for one snapshot, which are made before the rest of it is loaded."""

    def __init__(self) -> None:
        self.keys: list[bytes] = []
        self.located: dict[int, Any] = {}
        """The objects of packages that the functions hold."""
        self.are_shared = True
        """Whether the effects of the calls on packages serve other snapshots too."""
        self._addresses: set[int] = set()
        self._replaced: list[Any] = []
        self._assigned: list[tuple[dict[str, Any], dict[str, Any]]] = []

    def make(
        self, function: Callable[[], object], objects: list[Any], scratch: Any, addresses: Any
    ) -> None:
        """Makes one call, and leaves the `objects` that are loaded as they were at the launch."""
        self._addresses |= addresses
        copies = [it for it in objects if id(it) not in self.located]
        launched = Launched(copies, scratch, self._addresses)
        self._replaced.append(launched)
        function()
        launched.put_back()
        scopes = (vars(it) for it in copies if isinstance(it, ModuleType) and SHIPPED in vars(it))
        self._assigned = [(scope, dict(scope)) for scope in scopes]

    def finish(self, objects: list[Any], scratch: Any) -> None:
        """Loading the kernel has set its global variables again, also those that hold addresses."""
        if self._assigned:
            launched = Launched(objects, scratch, self._addresses, self._replaced[0].descriptors)
            self._replaced.append(launched)
            for scope, variables in self._assigned:
                scope.update(variables)
            launched.put_back()


class SetUps:
    """The calls that this process has made."""

    def __init__(self, packages: Packages, load: Callable[[bytes], Any]) -> None:
        self._packages, self._load = packages, load
        self._done: list[_Done] = []
        self.keys: list[bytes] = []

    def load(self, unpickler: Unpickler, count: int, names: Names) -> Calls:
        """Loads `count` functions, calls those that are due, and leaves packages as they do."""
        packages, calls, state = self._packages, Calls(), State()
        # A task may run after others that were launched later, with set-up calls in between.
        if 0 < count < len(self._done):
            self._done.clear()
        for at in range(count):
            parts, is_own = unpickler.load()
            noted = Circumstances(*parts)
            if at < len(self._done) and self._done[at].key != noted.key:
                self._done[at:] = []
            self._load_one(at, noted, is_own, state, unpickler, calls, names)
            calls.keys.append(noted.key)
            state = self._done[at].after
        self.keys = [it.key for it in self._done]
        packages.switch(State(state))
        return calls

    def _load_one(
        self,
        at: int,
        noted: Circumstances,
        is_own: bool,
        state: State,
        unpickler: Unpickler,
        calls: Calls,
        names: Names,
    ) -> None:
        packages, is_new = self._packages, at == len(self._done)
        packages.switch(State(state if is_new else self._done[at].before))
        if is_new:
            with packages.finding() as finder:
                packages.adopt(self._load(noted.changes), finder, names)
            packages.learn(noted.modules)
        with packages.finding() as finder:
            function, (modules, scratch, found) = unpickler.load(), unpickler.load()
        calls.located |= finder.found
        if not (is_new or is_own):
            return
        before = packages.states.save()
        compare = finder.compare(noted.expected, names, noted.addresses)
        sys.modules.update(own := {it.__name__: it for it in modules})
        try:
            call = noting.setting_up(at)(lambda: fortran.set_up(found, function))
            calls.make(call, unpickler.objects(), scratch, noted.addresses)
        finally:
            for name in own:
                sys.modules.pop(name, None)
        compare()
        after = packages.states.save()
        has_changed = not packages.states.are_equal(before, after)
        calls.are_shared &= not (is_own and has_changed)
        if is_new or has_changed:
            packages.learn(noted.modules)
            self._done[at:] = [_Done(noted.key, before, after)]
