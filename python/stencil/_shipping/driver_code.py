"""What the user's code outside a kernel can read, and so would miss the kernel's changes to."""

from collections.abc import Iterator
from functools import lru_cache
from itertools import islice
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import code_names
from stencil._capture.guards import root
from stencil._capture.origin import is_users, is_users_class, users_frames
from stencil._shipping.pickler import Pickler

_DEPTH = 3
_ITEMS = 32
"""How deep, and through how many items of a container, to search the driver's variables."""


class Reads(NamedTuple):
    """The variables and objects of a kernel that other code uses."""

    exposed: tuple[str, ...]
    """The variables that it may read, and so would miss a change to."""
    shared: tuple[str, ...]
    """Those that other kernels use. Unless they are exposed, they may be scratch space for all."""
    objects: tuple[tuple[str, Any], ...]
    """Objects, each with the name of the driver's variable that leads to it."""
    tallies: tuple[str, ...]
    """The variables that the kernel adds to, and that no code reads for any other purpose."""


class Driver:
    """The user's code that is running, or lies in a module that is running or is captured."""

    def __init__(self, captured_scopes: list[dict[str, Any]]) -> None:
        self._frames = list(users_frames())
        scopes = {
            id(each): each for each in (*(f.f_globals for f in self._frames), *captured_scopes)
        }
        for scope in [*scopes.values()]:
            modules = (each for each in scope.values() if type(each) is ModuleType)
            scopes |= {id(vars(each)): vars(each) for each in modules if is_users(each)}
        self.code = {frame.f_code for frame in self._frames}
        for scope in scopes.values():
            self.code.update(_functions(scope))

    def reads(self, kernel: Pickler) -> Reads:
        """What other code may yet read of `kernel`'s."""
        loads, of_kernels = self._loads(kernel.codes)
        as_attributes = {("attribute", name) for kind, name in kernel.bound if kind == "global"}
        names = {name for _, name in loads & (kernel.bound | as_attributes)}
        given = [a for each in kernel.partials for a in (*each.args, *each.keywords.values())]
        objects: dict[int, tuple[str, Any]] = {}
        for frame in self._frames if kernel.mutable else ():
            ahead, anywhere = (
                code_names.loads(frame.f_code, frame.f_lasti),
                code_names.loads(frame.f_code),
            )
            variables = frame.f_locals
            for kind, name in sorted(each for each in ahead if each[0] != "attribute"):
                value = (frame.f_globals if kind == "global" else variables).get(name)
                # Its only use may be to make the partials that are launched.
                bindings = max(1, code_names.given_to_partials(frame.f_code)[name])
                if anywhere[kind, name] > bindings or not any(value is each for each in given):
                    for part in _parts(value, loads, _DEPTH):
                        if id(part) in kernel.mutable:
                            objects.setdefault(id(part), (name, kernel.mutable[id(part)]))
        shared = {name for _, name in of_kernels & (kernel.bound | as_attributes)}
        tallies = tuple(sorted(code_names.tallies(kernel.codes) - names - shared))
        return Reads(tuple(sorted(names)), tuple(sorted(shared)), tuple(objects.values()), tallies)

    def _loads(self, kernel: set[CodeType]) -> tuple[set[tuple[str, str]], set[tuple[str, str]]]:
        """What other code reads. What other kernels seem to use as scratch space is set apart."""
        running = {frame.f_code: frame.f_lasti for frame in self._frames}
        found: set[tuple[str, str]] = set()
        of_kernels: set[tuple[str, str]] = set()
        launched = _only_launched(frozenset(self.code)) - running.keys()
        for top in self.code:
            # A closure's variables are seen only in the function that makes it.
            is_around_kernel = not kernel.isdisjoint(code_names.nested(top))
            for code in (code for code in code_names.nested(top) if code not in kernel):
                ahead = code_names.loads(code, running.get(code, -1))
                seen = {each for each in ahead if is_around_kernel or each[0] != "cell"}
                if code in launched:
                    of_kernels |= seen
                    seen = {each for each in seen if each[1] not in code_names.may_write(code)}
                found |= seen
                # A function that is running may be called again.
                if code in running and code.co_name != "<module>":
                    found.update(each for each in code_names.loads(code) if each[0] != "cell")
        return found, of_kernels


@lru_cache(maxsize=64)
def _only_launched(tops: frozenset[CodeType]) -> frozenset[CodeType]:
    """The functions that are named only as kernels of launches, or by such kernels."""
    codes = {code for top in tops for code in code_names.nested(top)}
    by_name: dict[str, set[CodeType]] = {}
    for code in codes:
        unnamed = (each for each in code_names.nested(code) if each.co_name.startswith("<"))
        by_name.setdefault(code.co_name, set()).update((code, *unnamed))

    def closure(found: set[CodeType]) -> set[CodeType]:
        pending = [*found]
        while pending:
            for name in code_names.uses(pending.pop()).other:
                pending += by_name.get(name, found) - found
                found |= by_name.get(name, found)
        return found

    named = (by_name.get(name, ()) for code in codes for name in code_names.uses(code).launched)
    kernels = closure(set().union(*named))
    return frozenset(kernels - closure(codes - kernels))


def _functions(scope: dict[str, Any]) -> Iterator[CodeType]:
    members = [*scope.values()]
    for kind in members[:]:
        if issubclass(type(kind), type) and kind.__module__ == scope.get("__name__"):
            members += vars(kind).values()
    return (f.__code__ for f in members if type(f) is FunctionType and f.__globals__ is scope)


def _parts(value: Any, loads: set[tuple[str, str]], depth: int) -> Iterator[Any]:
    """`value`, what it contains, and those of its attributes that the driver reads."""
    kind = type(value)
    yield root(value) if issubclass(kind, np.ndarray) else value
    inner: Any = ()
    if issubclass(kind, dict | list | tuple):
        inner = islice(value.values() if issubclass(kind, dict) else value, _ITEMS)
    elif kind.__dictoffset__ and (is_users_class(kind) or kind.__name__.endswith("Namespace")):
        inner = [each for name, each in vars(value).items() if ("attribute", name) in loads]
    for each in inner if depth else ():
        yield from _parts(each, loads, depth - 1)
