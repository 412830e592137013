"""Tables of all the Python state that a loop or a branch can reach."""

import dataclasses
import io
import logging
import os
import pickle
import random
import sys
from collections.abc import Callable, Mapping
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture import code_names, descriptions, fortran, introspect, scratch
from stencil._capture.descriptions import ATOMS, ATTRIBUTE, CELL, PART, Description
from stencil._capture.guards import Guards, copy_of
from stencil._capture.interrupts import WeakKeys
from stencil._capture.origin import is_listed, is_users
from stencil._capture.table import Path, Table, show
from stencil._lints import positions
from stencil._lints.block_syntax import global_names
from stencil._lints.tables import Tables
from stencil.errors import BadInput
from stencil.values import Vector

GLOBAL = "global"
"""The kind of step from a function to a global variable that it names."""
_OUTER = (GLOBAL, CELL)

_LARGE_BYTES = 1 << 16
_LONG_ITEMS = 64
_LEFT_OUT = Description(None)
_checksums: WeakKeys[_native.Memory, Any] = WeakKeys()
_handles: dict[int, type] = {}
"""By id, the classes for which `is_handle` has been true."""


class Reach:
    """Makes tables that can be compared with each other.

    They follow functions to the global variables that those name. Of an installed module, they
    have the variables whose names occur in any code that the first table has reached.
    """

    def __init__(
        self, words: frozenset[str], identify: Callable[[Any], Any], tables: Tables
    ) -> None:
        """`words` are the block's own. `identify` describes an object of Stencil's."""
        self._words, self._identify, self.tables = {*words}, identify, tables
        self._imports: list[str] | None = None
        self._partial: list[tuple[dict[str, Any], int]] = []
        """The variables of each installed module in the latest table, and how many it shows."""
        self._hidden = 0
        """The id of the last iterator that was found to hide its position."""
        self.copies: list[_native.Memory] = []
        """While these live, the next table need not read the same large arrays again."""

    def table(self, variables: Mapping[str, Any]) -> Table:
        """That of these variables, and of the state that any code can reach."""
        while True:
            self._partial.clear()
            imports = self._named_modules() if self._imports is None else self._imports
            roots = {f"sys.modules[{it!r}]": sys.modules.get(it) for it in imports}
            table = self.tables.make({**variables, **roots, **_surroundings()}, self._describe)
            is_whole = all(len(self._words & it.keys()) == shown for it, shown in self._partial)
            if self._imports is not None or (is_whole and imports == self._named_modules()):
                if self._imports is None and (row := table.numbers.get(self._hidden)):
                    raise BadInput(
                        f"the block reaches `{label(table.path(row))}`, an iterator whose position "
                        "cannot be seen, and the workers would not advance it as Python does; take "
                        "what the block needs from it before the block, or give it to "
                        "stencil.scratch if no result depends on it"
                    )
                self._imports = imports
                return table

    def _named_modules(self) -> list[str]:
        """Those that a function or the block may import for itself."""
        named = (it for it in self._words if it in sys.modules and it != "__main__")
        return sorted(it for it in named if not is_listed(it))

    def _describe(self, thing: Any) -> Description:
        kind = type(thing)
        if kind is FunctionType:
            return self._function(thing)
        if scratch.objects and scratch.is_declared(thing):
            return _LEFT_OUT
        if id(kind) in _handles:
            return Description(self._identify(thing))
        if kind is tuple or kind is dict:
            return descriptions.describe(thing)
        if kind is list and len(thing) > _LONG_ITEMS and ATOMS.issuperset(map(type, thing)):
            return Description(_pickled_by_value(thing))
        if kind is np.ndarray and thing.nbytes > _LARGE_BYTES and thing.base is None:
            return self._large_array(thing)
        if issubclass(kind, ModuleType):
            return self._module(thing)
        if is_handle(kind):
            _handles[id(kind)] = kind
            return Description(self._identify(thing))
        if thing is sys.stdout or thing is sys.stderr:
            return _LEFT_OUT
        if fortran.is_fortran(thing):
            found = fortran.variables(thing).items()
            return Description(None, [((ATTRIBUTE, name), fortran.bits(it)) for name, it in found])
        if introspect.is_compiled(thing):
            return Description(None, [((ATTRIBUTE, "py_func"), introspect.body_of_compiled(thing))])
        if issubclass(kind, logging.Logger):
            return Description((thing.name, thing.level, thing.disabled))
        own, children = descriptions.describe(thing)
        if hasattr(kind, "__next__") and (own := positions.shown(thing, own)) is positions.HIDDEN:
            # It counts as changed in every table.
            self._hidden, own = id(thing), object()
        return Description(own, children)

    def _function(self, function: FunctionType) -> Description:
        space = function.__globals__
        own, children = descriptions.describe(function)
        module, code = space.get("__name__"), function.__code__
        # `dataclasses` writes methods that have the class's module, but use none of its variables.
        if not (is_listed(module) or code.co_qualname.startswith("__create_fn__.")):
            self._words.update(code_names.names(code).words if self._imports is None else ())
            named = (((GLOBAL, it), space[it]) for it in global_names(code) if it in space)
            children = [*children, *named]
        if not scratch.variables:
            return Description(own, children)
        declared = {(it, name) for at, name in scratch.variables if at == module for it in _OUTER}
        return Description(own, [it for it in children if it[0] not in declared])

    def _module(self, module: ModuleType) -> Description:
        space = descriptions.namespace(module)
        name = space.get("__name__")
        if not is_users(module):
            self._partial.append((space, len(shown := self._words & space.keys())))
            space = {it: space[it] for it in shown}
        if is_listed(name):
            kinds = (*ATOMS, ModuleType)
            space = {key: it for key, it in space.items() if type(it) in kinds}
        kept = {key: it for key, it in space.items() if (name, key) not in scratch.variables}
        return Description(name, descriptions.attributes(kept))

    def _large_array(self, array: Any) -> Description:
        if not introspect.is_flat(array):
            return descriptions.describe(array)
        self.copies.append(memory := copy_of(array))
        if memory not in _checksums:
            _checksums[memory] = _native.checksum(memory.copy, 0)
        return Description((array.shape, array.strides, array.dtype, _checksums[memory]))


def label(path: Path) -> str:
    """Spells a path. It begins at the last variable on the way."""
    start = max((at for at, (kind, _) in enumerate(path) if kind in _OUTER), default=0)
    end = next((at for at in range(start, len(path)) if path[at][0] == PART), len(path))
    return show(((ATTRIBUTE, path[start][1]), *path[start + 1 : end]))


def is_handle(kind: type) -> bool:
    """Whether it is one of Stencil's classes whose objects stand for a part of a job."""
    if not str(kind.__module__).startswith("stencil."):
        return False
    compares_by_value = dataclasses.is_dataclass(kind) and "__eq__" in vars(kind)
    holds_data = issubclass(kind, tuple | SimpleNamespace | Vector)
    return kind.__name__ == "NativeKernel" or not (holds_data or compares_by_value)


def _pickled_by_value(atoms: list[Any]) -> bytes:
    pickler = pickle.Pickler(file := io.BytesIO())
    pickler.fast = True
    pickler.dump(atoms)
    return file.getvalue()


class _Surroundings:
    """The state that any code can reach. Libraries draw from the global generators too."""

    _guards: Guards | None = None

    def __call__(self) -> dict[str, Any]:
        if self._guards is None or not self._guards.hold():
            self._guards, guards = None, self._guard()
            self._digests = {
                "random": hash(random.getstate()),
                "np.random": pickle.dumps(np.random.get_state(legacy=False)),
                "os.environ": hash(frozenset(vars(os.environ)["_data"].items())),
            }
            self._guards = guards
        return {**self._digests, "os.getcwd()": os.readlink("/proc/self/cwd")}

    @staticmethod
    def _guard() -> Guards | None:
        """Gives none for a generator that may keep its state outside its own struct."""
        legacy, guards = vars(np.random.mtrand)["_rand"], Guards()
        if type(legacy._bit_generator) is not np.random.MT19937:
            return None
        for generator in legacy, legacy._bit_generator, vars(random)["_inst"]:
            guards.inline_state(generator)
        guards.attributes(vars(random)["_inst"], "gauss_next")
        guards.attributes(os, "environ")
        guards.items(vars(os.environ)["_data"])
        return guards


_surroundings = _Surroundings()
