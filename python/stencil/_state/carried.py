"""Finds what a loop carries from step to step without having declared it.

A driver may skip to a restart point only if it would get there with the same variables. Those in
the `State` are restored. Every other variable has the value that it had when the loop began, so it
must either still have that value at the point, or be assigned again before it is read. A restart
point is made only where a table of the live variables is as it was.

Scratch is left out. But scratch that a kernel captures is compared, unless it is an array: a solver
that is declared for its buffers may hold the model's clock too.
"""

import os
import sys
from collections.abc import Iterator
from itertools import takewhile
from types import FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np

from stencil._capture import code_names, scratch, settings
from stencil._capture.descriptions import ATOMS, PART, Description, attributes, namespace
from stencil._capture.introspect import CACHED_FUNCTION, CODE
from stencil._capture.origin import is_listed
from stencil._capture.table import Row, Table, differences, show
from stencil._driver.core import JobCore
from stencil._shipping.packages.survey import changed_builtins
from stencil._state.describing import (
    Describer,
    is_ours,
    is_scratch,
    is_users_code,
    scripts_attributes,
)
from stencil._state.variables import Variables
from stencil.fields import Field
from stencil.values import Value

_NAMED_MAX = 6


class Surroundings:
    """The script's variables around its resumable loop, and all that they reach."""

    def __init__(self, caller: FrameType, state: Any) -> None:
        self.variables, self.describer, self._state = Variables(caller), Describer(), state
        self._code_of_state: dict[str, Any] = {}
        self._unsteady: dict[str, Any] = {}
        """The cached functions whose results depend on when they were first called."""
        self._results: dict[int, Table] = {}
        """By id, each result that a cache has gained in the loop, as it was first seen."""
        self._has_waited = False

    def explore(self) -> None:
        """Finds the variables that the script's functions read. Call it as the loop begins."""

        def describe(thing: Any) -> Description:
            read = {} if is_scratch(thing) else self._read_by(thing)
            children = self.describer.outlined(thing).children
            return Description(None, [*children, *(((PART, k), it) for k, it in read.items())])

        # These are saved only by name, so what they hold is compared.
        code = filter(is_users_code, self.inside().things)
        self._code_of_state = {f"{it.__name__} ({at})": it for at, it in enumerate(code)}
        table = Table(self.roots(), describe)
        changing = [it for it in table.things if isinstance(it, Field | Value) or it is self._state]
        changing += (it for it in vars(self._state).values() if not callable(it))
        rows = {table.numbers.get(id(it)) for it in changing if type(it) is not tuple}
        for function in _cached_functions(table):
            if rows & table.reached_from([table.numbers[id(function.__wrapped__)]]):
                self._unsteady[show(table.path(table.numbers[id(function)]))] = function

    def roots(self) -> dict[str, Any]:
        """By label, the live variables, and the classes and functions that the state holds."""
        return self.variables.live() | self._code_of_state

    def inside(self, declared: dict[str, Any] | None = None) -> Table:
        """The data that the state holds, or that some objects which it has `declared` hold."""

        def describe(thing: Any) -> Description:
            return Description(None) if isinstance(thing, CODE) else describer.outlined(thing)

        describer = Describer()
        more = {f"state.{path}": it for path, it in (declared or {}).items()}
        return Table({"state": self._state} | more, describe)

    def table(self) -> Table:
        """All that the script can reach now, without going through what is declared."""
        return Table(self.roots(), self.describer.compared)

    def remember(self, job: JobCore) -> None:
        """Notes how everything is as the first step begins."""
        self._job, table = job, self.table()
        ours = (it for it in table.things if is_ours(it) and namespace(it))
        self._ours = {show(table.path(table.numbers[id(it)])): it for it in ours}
        unnamed = {"job": job} | job._fields
        self._ours |= {name: it for name, it in unnamed.items() if id(it) not in table.numbers}
        self._before, self._process_before = table.rows, self._process()
        self._scratch_before = {key: self._rows(it) for key, it in self._scratch(table)}

    def obstacle(self, table: Table) -> str | None:
        """Why a driver could not skip to where the script is as in `table`, and the remedy."""
        paths = differences(self._before, table.rows)
        changed = [f"`{show((*takewhile(lambda step: step[0] != PART, it),))}`" for it in paths]
        for key, roots in self._scratch(table):
            if key in scratch.captured and self._rows(roots) != self._scratch_before.get(key):
                changed += (f"`{it}`" for it in roots)
        changed += (it[0][1] for it in differences(self._process_before, self._process()))
        for first in self._results.values():
            if differences(first.rows, self._of_result(first.things[0], table).rows):
                changed += first.things[0]
        if not changed:
            return None
        return (
            f"the loop changes {', '.join([*dict.fromkeys(changed)][:_NAMED_MAX])}; keep what "
            "changes in its stencil.State, or give it to stencil.scratch if no result depends on it"
        )

    def note_cached(self, table: Table) -> bool:
        """Notes the results that caches have gained, and returns whether a point may be made.

        The loop may be changing a new one, so that is compared once before any driver relies on it.
        """
        known, self._results = self._results, {}
        for function in _cached_functions(table):
            name = f"a result of `{show(table.path(table.numbers[id(function)]))}`"
            for it in self.describer.later_results(function):
                if type(it) not in ATOMS:
                    self._results[id(it)] = known.get(id(it)) or self._of_result({name: it}, table)
        self._has_waited = bool(self._results.keys() - known.keys()) and not self._has_waited
        return not self._has_waited

    def cached(self) -> dict[int, str]:
        """By id, what those results hold, with a phrase for each. A new driver has none of it."""
        results = self._results.values()
        return {key: name for it in results for name in it.things[0] for key in it.numbers}

    def _of_result(self, roots: dict[str, Any], table: Table) -> Table:
        def describe(thing: Any) -> Description:
            is_named = id(thing) in table.numbers or isinstance(thing, CODE)
            return Description(None) if is_named else self.describer.compared(thing)

        return Table(roots, describe)

    def _read_by(self, thing: Any) -> dict[str, Any]:
        """Counts the variables of modules that some code may read as live, and returns them."""
        if not isinstance(thing, CODE):
            return {}
        if not is_users_code(thing):
            space, names, more = _plain_variables(thing)
        elif isinstance(thing, FunctionType):
            space, said = thing.__globals__, code_names.names(thing.__code__)
            imported = (it for module, _, parts in said.imports for it in (module, *parts))
            names, more = [*said.globals], self.variables.add_imports(imported)
        else:
            return {}
        return {it: space.get(it) for it in names if self.variables.add_global(space, it)} | more

    def _scratch(self, table: Table) -> Iterator[tuple[int | str, dict[str, Any]]]:
        """Each by its id or its name, as the root of a table."""
        for label, thing in self.variables.live(of_scratch=True).items():
            yield label.rpartition(".")[2], {label: thing}
        for key in scratch.objects.keys() & table.numbers.keys():
            if not isinstance(thing := table.things[table.numbers[key]], np.ndarray):
                yield key, {show(table.path(table.numbers[key])): thing}

    def _rows(self, roots: dict[str, Any]) -> list[Row]:
        return Table(roots, self.describer.with_scratch).rows

    def _process(self) -> list[Row]:
        roots: dict[str, Any] = {f"a setting of {k}": it for k, it in settings.chosen().items()}
        roots["what `builtins` holds"] = changed_builtins()
        roots["the working directory"] = os.getcwd()
        roots["the environment"] = sorted(os.environ.items())
        roots["the set of the job's fields"] = len(self._job._fields)
        roots["a library's set-up"] = self._job._launcher.setup_count
        for path, owner in self._ours.items():
            roots |= {f"`{path}.{name}`": it for name, it in scripts_attributes(owner).items()}
        for name, function in self._unsteady.items():
            roots[f"what `{name}` has cached"] = function.cache_info().misses
        return Table(roots, self.describer.compared).rows


def _cached_functions(table: Table) -> list[Any]:
    return [it for it in table.things if type(it) is CACHED_FUNCTION and not is_scratch(it)]


def _plain_variables(code: Any) -> tuple[dict[str, Any], list[str], dict[str, Any]]:
    """For installed code that is not listed: the variables of its module, the names of those that
    hold plain data, and its submodules."""
    module = code if isinstance(code, ModuleType) else sys.modules.get(str(code.__module__))
    space = namespace(module)
    if is_listed(name := space.get("__name__", "builtins")):
        return {}, [], {}
    held = {step[1]: it for step, it in attributes(space)}
    parts = {key: it for key, it in held.items() if it is sys.modules.get(f"{name}.{key}")}
    return space, [key for key, it in held.items() if _is_plain(it)], parts


def _is_plain(thing: Any, depth: int = 4) -> bool:
    if type(thing) in (list, tuple, set, dict):
        items = thing.values() if type(thing) is dict else thing
        return depth > 0 and all(_is_plain(it, depth - 1) for it in items)
    return type(thing) in ATOMS or isinstance(thing, np.ndarray | np.generic)
