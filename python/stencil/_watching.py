"""Notices when something that a kernel reads from outside has been assigned since it was shipped.

Pickling at every launch would tell, but costs far more than the launch. So this follows the names
in the kernel's code, through the user's helpers and objects, and remembers what each was bound to.
"""

import dis
import sys
from argparse import Namespace
from collections.abc import Callable, Mapping
from functools import partial
from types import CellType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from stencil._shipping import folder_of, is_jitted

_UNSET = object()


def watch(kernel: Any) -> Callable[[], bool]:
    """A quick test that no outer variable, attribute or key that `kernel` names was assigned."""
    search = _Search(kernel)
    bindings, cells = [*search.bindings.values()], search.cells

    def is_unchanged() -> bool:
        for scope, name, value in bindings:
            if scope.get(name, _UNSET) is not value:
                return False
        return not cells or all(_contents(cell) is value for cell, value in cells)

    return is_unchanged


class _Search:
    def __init__(self, kernel: Any) -> None:
        self.bindings: dict[tuple[int, str], tuple[Mapping[str, Any], str, Any]] = {}
        self.cells: list[tuple[CellType, Any]] = []
        self._pending = [kernel]
        self._words = {"__call__"}
        # Each is the scopes in which one object's attributes or keys are looked up.
        self._objects: list[list[Mapping[str, Any]]] = []
        seen = set()
        while self._pending:
            thing = self._pending.pop()
            if id(thing) not in seen:
                seen.add(id(thing))
                self._visit(thing, thing is kernel)
            if not self._pending:
                self._bind_words()

    def _visit(self, thing: Any, is_kernel: bool) -> None:
        if isinstance(thing, FunctionType):
            if is_kernel or _is_users(thing.__module__):
                self._read(thing.__code__, thing.__globals__)
            cells = [(cell, _contents(cell)) for cell in thing.__closure__ or ()]
            self.cells += cells
            self._pending += [value for _, value in cells] + [*(thing.__defaults__ or ())]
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
        elif scopes := _scopes(thing):
            self._objects.append(scopes)
            # A class may be called. But an object is made, and its constructor names all it has.
            if isinstance(thing, type):
                for scope in scopes:
                    self._bind(scope, "__init__")

    def _read(self, code: CodeType, scope: dict[str, Any]) -> None:
        for step in dis.get_instructions(code):
            if step.opname == "LOAD_GLOBAL" and step.argval in scope:
                self._bind(scope, step.argval)
        self._words.update(code.co_names)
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
    return scopes


def _is_users(module: str) -> bool:
    return module == "__main__" or folder_of(sys.modules.get(module)) is not None


def _contents(cell: CellType) -> Any:
    try:
        return cell.cell_contents
    except ValueError:
        return _UNSET
