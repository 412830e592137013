"""Pickles a state, with references in place of all that a new driver has by itself."""

import copyreg
import io
import pickle
import sys
from types import BuiltinFunctionType, MethodType
from typing import Any

import numpy as np

from stencil._capture import restoring
from stencil._capture.descriptions import ATOMS, namespace
from stencil._capture.introspect import CODE, is_plain, root, slots
from stencil._capture.origin import is_users_class
from stencil._capture.table import Table, show
from stencil._driver.core import JobCore
from stencil._shipping import subclasses
from stencil._shipping.reach import Call
from stencil._state import iterators, keys, legacy, saved_code, strangers, trial
from stencil._state.arrays import Arrays
from stencil._state.constants import Constants, has_identity
from stencil._state.declared import Declared
from stencil._state.describing import is_scratch, is_sealed, may_change
from stencil._state.ties import Pathless
from stencil.errors import BadInput
from stencil.fields import Field
from stencil.values import Value, Variable

PROTOCOL = 5
"""Exports hold these pickles, so the protocol must not follow Python's default."""
_CONSTANT = 0
"""The kind of a reference to a constant. A string could itself be one."""


class Pickler(pickle.Pickler):
    """`table` has the script's objects, and `cached` the ids of those that only caches hold.

    `repeated` has the ids of what the state holds more than once.
    """

    def __init__(
        self,
        declared: Declared,
        code: saved_code.ScriptsCode,
        constants: Constants,
        table: Table,
        cached: dict[int, str],
        repeated: set[int],
    ) -> None:
        self.file = io.BytesIO()
        super().__init__(self.file, PROTOCOL)
        self._code, self._table, self._cached = code, table, cached
        self._paths = {id(it): path for path, it in declared.in_place.items()}
        self._parts, self._constants, self._repeated = declared.parts(), constants, repeated
        self._named: dict[int, tuple[Any, ...]] = {}
        """By id, the reference to each constant that it has met."""
        self._naming = False
        """Whether the next object is the value in such a reference."""
        held = (it for it in declared.in_place.items() if isinstance(it[1], np.ndarray | bytearray))
        self._memory = {
            id(root(it) if isinstance(it, np.ndarray) else it): (f"state.{path}", it)
            for path, it in held
        }
        self.arrays = Arrays()
        self.iterators = iterators.Iterators(self._paths)
        self.keyed: list[tuple[Any, list[Any]]] = []
        """The arguments for each call of `keys.rehash`. Pickle it after the state."""
        self._examined: dict[int, Any] = {}
        for it in declared.in_place.values():
            self._examine_keys(it)
        self.scalars: list[Any] = []
        self.pickled: list[Any] = []
        """Each object that it has met, as often as it has."""
        self.handles: dict[tuple[Any, ...], Any] = {}
        """The values and variables of the job, by the start of their references."""
        self._kinds: set[type] = set()
        self.tied: set[int] = set()
        """The rows of the script's objects that it has referred to."""
        self.copied: dict[int, Any] = {}
        """By id, what may change and will come back as a new object."""

    def persistent_id(self, thing: Any) -> tuple[Any, ...] | None:
        """The reference that stands for `thing`, if any does."""
        self.pickled.append(thing)
        if self._naming:
            self._naming = thing is _CONSTANT
        elif id(thing) in self._named:
            return self._named[id(thing)]
        elif path := self._constants.path(thing):
            self._naming = True
            return self._named.setdefault(id(thing), (_CONSTANT, thing, path))
        elif id(thing) in self._repeated and type(thing) in (int, float) and has_identity(thing):
            # Pickle keeps the identity of all else, and so of this reference.
            self._naming = True
            return self._named.setdefault(id(thing), (_CONSTANT, thing))
        if type(thing) in ATOMS or type(thing) is tuple:
            return None
        if id(thing) in self._paths:
            return "declared", self._paths[id(thing)], type(thing).__name__
        if id(thing) in self._parts:
            return "attribute", *self._parts[id(thing)]
        if isinstance(thing, Variable) and (row := self._row(thing)):
            self.tied.add(row)
            return "tie", row
        if isinstance(thing, Variable):
            self.handles["variable", id(thing)] = thing
            return "variable", id(thing), thing._peek()
        if isinstance(thing, Value):
            self.handles["value", len(self.scalars)] = thing
            self.scalars.append(thing._operand())
            return "value", len(self.scalars) - 1
        if isinstance(thing, Field):
            return "field", thing.name
        if isinstance(thing, dict | set | frozenset) and id(thing) not in self._table.numbers:
            self._examine_keys(thing)
        if not (may_change(thing) or type(thing) is MethodType):
            return self._code.reference(thing)
        if row := self._row(thing):
            self.tied.add(row)
            return "tie", row
        if id(thing) not in self._memory and type(thing) is not MethodType:
            self.copied[id(thing)] = thing
        return None

    def reducer_override(self, thing: Any) -> Any:
        """How to save an object that has no reference."""
        if type(thing) is Call:
            return thing.parts
        self._kinds.add(type(thing))
        if isinstance(thing, np.ndarray):
            return self.arrays.reduce(thing, self._in_memory_of)
        if isinstance(thing, np.void) and isinstance(thing.base, np.ndarray):
            return self.arrays.reduce_record(thing)
        if iterators.is_built_in(thing):
            return self.iterators.reduce(thing, PROTOCOL)
        if (is_sealed(thing) and not isinstance(thing, type)) or _is_copied_on_write(thing):
            return pickle.loads, (pickle.dumps(thing, PROTOCOL),)
        return _users_object(thing) if is_users_class(type(thing)) else NotImplemented

    def may_fail_to_load(self) -> bool:
        """Whether loading what it has pickled calls the user's code, or a package's."""
        return bool(self.keyed) or any(map(trial.runs_own_code, self._kinds))

    def is_reachable(self, thing: Any) -> bool:
        """Whether a new driver will have it, from its script or from what has been pickled."""
        known = self._paths, self._parts, self._table.numbers, self._cached, self.copied
        return any(id(thing) in it for it in known)

    def _examine_keys(self, thing: Any) -> None:
        if id(thing) not in self._examined and (entries := keys.entries_at_risk(thing)):
            self.keyed.append((thing, entries))
        self._examined[id(thing)] = thing

    def _row(self, thing: Any) -> int | None:
        row = self._table.numbers.get(id(thing))
        if row and is_scratch(thing):
            raise Pathless(f"`{show(self._table.path(row))}`, which is scratch")
        if not row and id(thing) in self._cached:
            raise Pathless(f"{self._cached[id(thing)]} with the cache of that")
        return row

    def _in_memory_of(self, owner: Any) -> tuple[str, Any] | None:
        if id(owner) in self._memory:
            return self._memory[id(owner)]
        return (show(self._table.path(row)), owner) if (row := self._row(owner)) else None


def _is_copied_on_write(thing: Any) -> bool:
    """Whether it is the data of an object of pandas that shares its memory only until a write."""
    if type(thing).__module__ != "pandas.core.internals.managers":
        return False
    pandas = sys.modules["pandas"]
    is_on = not pandas.__version__.startswith("2.") or pandas.options.mode.copy_on_write is True
    return is_on and any(it.refs.has_reference() for it in thing.blocks)


def _users_object(thing: Any) -> Any:
    """Pickle would call a constructor again, or copy the dictionary of the attributes."""
    kind: Any = type(thing)
    if reducer := subclasses.reducer(kind):
        return reducer(thing)
    fill = (("__dict__", namespace(thing)),), None, None, restoring.fill_instance
    if kind.__reduce__ is BaseException.__reduce__:
        return restoring.derived, (kind, kind, *thing.args), *fill
    is_bare = kind.__dictoffset__ and not (slots(kind) or hasattr(kind, "__setstate__"))
    return (copyreg.__newobj__, (kind,), *fill) if is_bare and is_plain(kind) else NotImplemented  # type: ignore[attr-defined]


class Unpickler(pickle.Unpickler):
    """`tied` has this driver's objects by their rows, or reads the ties of an earlier version."""

    def __init__(
        self,
        data: bytes,
        scalars: list[Any],
        job: JobCore,
        declared: Declared,
        code: saved_code.ScriptsCode,
        constants: Constants,
        tied: dict[int, Any] | legacy.Reader,
    ) -> None:
        super().__init__(io.BytesIO(data))
        self._scalars, self._job, self._declared = scalars, job, declared
        self._code, self._constants, self._tied = code, constants, tied
        self.handles: dict[tuple[Any, ...], Any] = {}
        """As `Pickler.handles`. A trial is given those, since it cannot talk to the job."""
        self.has_code = False
        """Whether the pickle holds compiled code."""
        self.gate: strangers.Gate | None = None
        """What the names in a stranger's pickle must pass."""

    def find_class(self, module: str, name: str) -> Any:
        """The class or function that a pickle names."""
        self.has_code |= module in saved_code.MODULES
        find = self.gate.find if self.gate else super().find_class
        if module == "stencil.state" and isinstance(self._tied, legacy.Reader):
            return self._tied.function(name) or find(module, name)
        return find(module, name)

    def persistent_load(self, reference: Any) -> Any:
        """This driver's object for a reference."""
        kind, key, *more = reference
        native = self._job._native
        if kind == _CONSTANT:
            loads = self.gate.loads if self.gate else pickle.loads
            return self._constants.own(key, loads(more[0])) if more else key
        if kind in ("value", "variable") and (kind, key) in self.handles:
            return self.handles[kind, key]
        match kind:
            case "attribute":
                if self.gate and id(getattr(key, more[0])) not in self._declared.parts():
                    raise strangers.refusal(f"takes `{more[0]}` from a `{type(key).__name__}`")
                return getattr(key, more[0])
            case "value" | "power":
                # Exports from before workers had booleans mark them here.
                is_marked, scalar = kind == "value" and any(more), self._scalars[key]
                return Value._from_saved(native, bool(scalar) if is_marked else scalar)
            case "variable":
                return self.handles.setdefault((kind, key), Variable(native, more[0]))
            case "code":
                return self._code.resolve(key, *more)
            case "field" if key in self._job._fields:
                return self._job._fields[key]
            case "declared" if type(self._declared.restorable.get(key)).__name__ == more[0]:
                return self._declared.restorable[key]
            case "field" | "declared":
                what = f"the field `{key}`" if kind == "field" else f"`{key}`, a {more[0]}"
                raise BadInput(f"the saved state holds {what}; declare that before the loop")
        tied = self._tied[key] if isinstance(self._tied, dict) else self._tied.resolve(*reference)
        if self.gate and isinstance(tied, (*CODE, BuiltinFunctionType)):
            raise strangers.refusal(f"refers to {tied!r}")
        return tied
