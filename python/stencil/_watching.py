"""Notices when something that a kernel reads from outside has changed since it was shipped.

Pickling at every launch would tell, but costs far more than the launch. So this follows the names
in the kernel's code, through the user's helpers and objects, and remembers what each was bound to.
Containers and arrays are compared too: small ones at every launch, and large ones ever more seldom.
"""

import dis
import operator
import sys
from argparse import Namespace
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import partial
from types import (
    CellType,
    CodeType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy as np

from stencil._shipping import folder_of, is_jitted
from stencil.errors import BadInput

_UNSET = object()
_SMALL_BYTES, _SMALL_ITEMS = 16 << 10, 64


def watch(kernel: Any) -> Callable[[], bool]:
    """A quick test that no outer variable, attribute or key that `kernel` names has changed."""
    search = _Search(kernel)
    bindings, tests = [*search.bindings.values()], search.tests
    if search.slow_tests:
        tests.append(_seldom(search.slow_tests))

    def is_unchanged() -> bool:
        for scope, name, value in bindings:
            if scope.get(name, _UNSET) is not value:
                return False
        return not tests or all(map(operator.call, tests))

    return is_unchanged


def _seldom(tests: list[Callable[[], bool]]) -> Callable[[], bool]:
    """Tests at the 1st, 2nd, 4th, 8th... call. A change may be found late, so it is an error."""
    calls = 0

    def refuse_changes() -> bool:
        nonlocal calls
        if calls & (calls + 1) == 0 and not all(test() for test in tests):
            raise BadInput(
                "a large array or container that this kernel names was changed in place, and the "
                "workers have the old one; put it in a field, or assign a new one"
            )
        calls += 1
        return True

    return refuse_changes


class _Search:
    def __init__(self, kernel: Any) -> None:
        self.bindings: dict[tuple[int, str], tuple[Mapping[str, Any], str, Any]] = {}
        self.tests: list[Callable[[], bool]] = []
        self.slow_tests: list[Callable[[], bool]] = []
        self._pending = [kernel]
        self._words = {"__call__", "__getitem__"}
        # Each is the scopes in which one object's attributes or keys are looked up.
        self._objects: list[list[Mapping[str, Any]]] = []
        self._dicts: list[dict[Any, Any]] = []
        seen = set()
        while self._pending:
            thing = self._pending.pop()
            if id(thing) not in seen:
                seen.add(id(thing))
                self._visit(thing, thing is kernel)
            if not self._pending:
                self._bind_words()
            if not self._pending:
                self._compare_unnamed_dicts()

    def _visit(self, thing: Any, is_kernel: bool) -> None:
        if isinstance(thing, FunctionType):
            if is_kernel or _is_users(thing.__module__):
                self._read(thing.__code__, thing.__globals__)
            for cell in thing.__closure__ or ():
                self.tests.append(partial(_holds, cell, _contents(cell)))
                self._pending.append(_contents(cell))
            self._pending += [*(thing.__defaults__ or ()), *(thing.__kwdefaults__ or {}).values()]
        elif is_jitted(thing):
            self._visit(thing.py_func, is_kernel)
        elif isinstance(thing, partial):
            self._pending += [thing.func, *thing.args, *thing.keywords.values()]
        elif isinstance(thing, MethodType):
            self._pending += [thing.__func__, thing.__self__]
        elif isinstance(thing, staticmethod | classmethod):
            self._pending.append(thing.__func__)
        elif isinstance(thing, property):
            self._pending.append(thing.fget)
        else:
            self._visit_data(thing)

    def _visit_data(self, thing: Any) -> None:
        if scopes := _scopes(thing):
            self._objects.append(scopes)
        if isinstance(thing, type):
            # A kernel may call a class, but an object's `__init__` ran in the driver.
            for scope in scopes:
                self._bind(scope, "__init__")
        elif isinstance(thing, dict):
            self._dicts.append(thing)
        elif isinstance(thing, list | set):
            self._compare_items(thing)
        elif isinstance(thing, tuple) and len(thing) <= _SMALL_ITEMS:
            self._pending += thing
        elif isinstance(thing, np.ndarray):
            self._compare_bytes(thing)

    def _compare_unnamed_dicts(self) -> None:
        """A dict is watched whole if the code spells none of its keys, as with `**options`."""
        while self._dicts:
            mapping = self._dicts.pop()
            # A large one is most likely a cache, which may grow and change no answer.
            if len(mapping) <= _SMALL_ITEMS and self._words.isdisjoint(mapping):
                self._compare_items(mapping.keys())
                self._compare_items(mapping.values())

    def _compare_items(self, items: Any) -> None:
        before, is_small = tuple(items), len(items) <= _SMALL_ITEMS
        tests = self.tests if is_small else self.slow_tests
        tests.append(lambda: len(items) == len(before) and all(map(operator.is_, items, before)))
        if is_small:
            self._pending += before

    def _compare_bytes(self, array: Any) -> None:
        if array.nbytes <= _SMALL_BYTES:
            before = array.tobytes()
            self.tests.append(lambda: array.tobytes() == before)
        else:
            digest = hash(array.tobytes())
            self.slow_tests.append(lambda: hash(array.tobytes()) == digest)

    def _read(self, code: CodeType, scope: dict[str, Any]) -> None:
        for step in dis.get_instructions(code):
            if step.opname == "LOAD_GLOBAL" and step.argval in scope:
                self._bind(scope, step.argval)
            elif step.opcode in dis.hasname and step.opname != "STORE_ATTR":
                self._words.add(step.argval)
        for constant in code.co_consts:
            if isinstance(constant, CodeType):
                self._read(constant, scope)
            elif isinstance(constant, str):
                self._words.add(constant)

    def _bind_words(self) -> None:
        """Code does not say which object an attribute is of, so this tries each word on each."""
        for scopes in self._objects:
            for word in self._words:
                if any(word in scope for scope in scopes):
                    for scope in scopes:
                        self._bind(scope, word)

    def _bind(self, scope: Mapping[str, Any], name: str) -> None:
        if (id(scope), name) not in self.bindings:
            value = scope.get(name, _UNSET)
            self.bindings[id(scope), name] = (scope, name, value)
            self._pending.append(value)


def _scopes(thing: Any) -> list[Mapping[str, Any]]:
    if isinstance(thing, dict):
        return [thing]
    if isinstance(thing, ModuleType):
        return [vars(thing)] if folder_of(thing) else []
    if isinstance(thing, SimpleNamespace | Namespace):
        return [vars(thing)]
    kind = thing if isinstance(thing, type) else type(thing)
    scopes: list[Mapping[str, Any]] = [vars(c) for c in kind.__mro__ if _is_users(c.__module__)]
    if scopes and kind is not thing and kind.__dictoffset__:
        scopes.append(vars(thing))
    if kind is not thing and any("__slots__" in scope for scope in scopes):
        scopes.append(_Slots(thing, scopes))
    return scopes


class _Slots(Mapping[str, Any]):
    """What `vars` would give for an object that has `__slots__`."""

    def __init__(self, thing: Any, classes: Iterable[Mapping[str, Any]]) -> None:
        members = (each for scope in classes for each in scope.items())
        self._thing = thing
        self._names = {name for name, member in members if type(member) is MemberDescriptorType}

    def __getitem__(self, name: str) -> Any:
        if name not in self._names:
            raise KeyError(name)
        return getattr(self._thing, name, _UNSET)

    def __iter__(self) -> Iterator[str]:
        return iter(self._names)

    def __len__(self) -> int:
        return len(self._names)


def _is_users(module: str) -> bool:
    return module == "__main__" or folder_of(sys.modules.get(module)) is not None


def _holds(cell: CellType, value: Any) -> bool:
    return _contents(cell) is value


def _contents(cell: CellType) -> Any:
    try:
        return cell.cell_contents
    except ValueError:
        return _UNSET
