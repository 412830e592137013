"""Turns a state into the data of a restart point, and back."""

import gc
import pickle
import random
import sys
from typing import Any

import numpy as np

from stencil._capture.table import Table, show
from stencil._driver.core import JobCore
from stencil._libraries import levels
from stencil._lints import frames
from stencil._shipping import kept_hashes
from stencil._state import (
    edits,
    iterators,
    keys,
    legacy,
    order,
    references,
    saved_code,
    signatures,
    strangers,
    ties,
    trial,
)
from stencil._state.carried import Surroundings
from stencil._state.constants import Constants
from stencil._state.declared import Declared
from stencil._state.describing import Describer, is_ours, is_scratch, may_change
from stencil._state.pickling import PROTOCOL, Pickler, Unpickler
from stencil.errors import BadInput, Refused
from stencil.values import Value, Variable, Withdrawn

Point = tuple[bytes, list[Any]]
"""Its data, and the scalars to which that refers."""

_MARK = b"stencil state 2\n"
"""A point without this has a single pickle, which holds the state with the other entries."""
_SIMPLE = (type(None), int, float, complex, str, np.number, np.bool_)


class Unsaved(Exception):
    """The state would come back otherwise, so no point is made."""


class HeldElsewhere(Unsaved):
    """Something that no table shows refers to a part of the state."""

    def __str__(self) -> str:
        return (
            f"a library or compiled code also holds {self.args[0]}, and would not have the "
            "restored one; give it a `copy.deepcopy`, or keep one in the stencil.State"
        )


class Inexact(Unsaved):
    """An object's own way of pickling would change it."""

    def __str__(self) -> str:
        return f"{self.args[0]} would not come back as it is; let its class pickle that too"


class Codec:
    """Saves and restores the state of one loop. Make it as that begins."""

    def __init__(self, job: JobCore, state: Any, around: Surroundings) -> None:
        self._job, self._state, self._around = job, state, around
        around.explore()
        self._declared, describer = Declared(state), around.describer
        describer.declared = {id(state): "state"} | self._declared.paths()
        self._first = inside = around.inside()
        self._first_lengths = order.lengths(inside.things)
        self._labels = order.labels(around.variables.others())
        suspects = [it for it in inside.things[2:] if may_change(it)]
        shared = set(map(id, self._held_elsewhere(suspects)))
        self._constants = Constants(around.roots(), describer.outlined)
        shared |= self._constants.reached
        self._shared = {
            show(inside.path(inside.numbers[id(it)])): it for it in suspects if id(it) in shared
        }
        """By path, what the first state shares with anything else."""
        self._declared.choose(shared)
        describer.declared |= self._declared.paths()
        named = [(f"state.{name}", it) for name, it in vars(state).items()]
        named += sorted(around.variables.live().items())
        loop = "the code around the loop", around.variables.caller.f_code
        self._inputs, self._code = edits.describe([loop, *named]), saved_code.ScriptsCode(named)
        self._inputs |= edits.of_uploads(job._uploads or {})
        job._uploads = None
        self._loose, self._generators = around.variables.loose(), _global_generators()
        self._digests: dict[int, bytes] = {}
        self._first_names: set[strangers.Name] = set()
        self.is_lenient = False
        """Whether the job began under a version that withheld a point where this one refuses."""

    def encode(self, step: int, table: Table, more: dict[str, Any]) -> Point:
        """The script's objects are as in `table`. The entries of `more` are saved too.

        Raises `Pathless` or `Unsaved` if the state would come back otherwise.
        """
        point, copied = self._encode(step, table, more)
        if held := self._held_elsewhere(copied):
            # What this table leaves out is a library's own bookkeeping.
            inside = self._around.inside(self._declared.in_place)
            if rows := [inside.numbers[id(it)] for it in held if id(it) in inside.numbers]:
                raise HeldElsewhere(f"`{show(inside.path(min(rows)))}`")
        return point

    def without_state(self, more: dict[str, Any]) -> Point:
        """A first point from which a new driver goes on with its own first state."""
        saved: dict[str, Any] = {"step": 0, "generators": None}
        saved |= {"declared": [], "ties": ([], {}), "names": {}, "labels": {}}
        return _packed(saved | more, pickle.dumps({"variables": {}, "contents": {}}, PROTOCOL)), []

    def restore(self, data: bytes, scalars: list[Any]) -> dict[str, Any]:
        """Puts the saved variables back, and returns all that the point holds."""
        around, table = self._around, self._around.table()
        variables = dict(around.variables.others()) | around.roots()
        tied: dict[int, Any] | legacy.Reader
        saved: dict[str, Any] = {}
        gate = (
            strangers.Gate(self._first_names)
            if strangers.is_strangers(data, self._job._native)
            else None
        )
        loads = gate.loads if gate else pickle.loads
        if data.startswith(_MARK):
            saved, data = loads(data[len(_MARK) :])
            if saved.get("keeps a hash") and sys.flags.hash_randomization:
                raise Refused(f"the saved state holds hashes of strings; {kept_hashes.REMEDY}")
            order.check_names(saved["names"], table)
            order.check_names(saved["labels"], self._labels)
            # Paths may lead through what only this script declares.
            describer, ends = Describer(), {*saved["declared"]}
            describer.declared = {
                k: at for k, at in around.describer.declared.items() if at in ends
            }
            tied = ties.resolve(saved["ties"], variables, describer, self._first.numbers)
        else:
            things = {id(it): it for it in table.things + self._first.things}.values()
            tied = legacy.Reader(variables, [*things], self._declared, self._first.numbers)
        unpickler = Unpickler(
            data, scalars, self._job, self._declared, self._code, self._constants, tied
        )
        unpickler.gate = gate
        saved |= unpickler.load()
        if gate:
            gate.check_files(saved)
        self.is_lenient = isinstance(tied, legacy.Reader) or saved.get("is lenient", False)
        paths, declared = saved.get("paths", {}), around.describer.declared
        order.check_paths(paths, table, declared)
        aliases = order.aliases(order.paths_to(table, declared))
        order.check_aliases(saved.get("other names") or order.aliases(paths), aliases)
        for name in vars(self._state).keys() - saved["variables"].keys() if saved["step"] else ():
            print(f"`state.{name}` was not saved, and keeps its first value", file=sys.stderr)
        for change in edits.changes(saved.get("inputs", {}), self._inputs, saved["step"]):
            print(change, file=sys.stderr)
        self._settle(saved)
        vars(self._state).update(saved["variables"])
        self._check_new_names(saved.get("shared", self._shared))
        self._restore_loose(saved.get("loose", {}))
        named = [(f"state.{name}", it) for name, it in vars(self._state).items()]
        if unpickler.has_code and (saved_code.MARK in saved or not self._code.renew(named)):
            if gate:
                raise strangers.refusal("holds a compiled library")
            print(saved_code.NOTICE, file=sys.stderr)
        if isinstance(tied, legacy.Reader) and levels.is_notice_due:
            print(levels.NOTICE, file=sys.stderr)
        if saved["generators"] is not None:
            python, numpy = loads(saved["generators"])
            random.setstate(python)
            np.random.set_state(numpy)
        return saved

    def restore_last_step(self, saved: dict[str, Any]) -> None:
        """For a loop with no step left, sets the variables that its last step would have."""
        variables, left = self._around.variables, saved.get("left", {})
        why = "`{}` was assigned in steps that were all skipped; keep it in the stencil.State"
        unknown = {
            it: Withdrawn(self._job._native, why.format(it)) for it in variables.left_by_steps
        }
        variables.assign({name: left.get(name, it) for name, it in unknown.items()})

    def _left_by_steps(self) -> dict[str, Any]:
        variables = self._around.variables
        found = (
            (it, frames.variable(variables.caller, it)) for it in sorted(variables.left_by_steps)
        )
        # A string may be a secret.
        return {
            k: it
            for k, it in found
            if type(it) is Value or (_is_simple(it) and not isinstance(it, str))
        }

    def forget_first(self) -> None:
        """Lets go of the first state, which only `restore` needs, and the loop may replace."""
        del self._first, self._declared.first, self._declared.restorable

    def _settle(self, saved: dict[str, Any], but_for: tuple[type, ...] = ()) -> None:
        self._declared.restore(saved, but_for)
        for container, entries in saved.get("keyed", ()):
            keys.rehash(container, entries)
        iterators.reposition(saved.get("positions", ()))

    def _check_loading(self, pickler: Pickler, table: Table) -> bool:
        """Refuses a point that a new driver could not load. Says whether it keeps a hash."""

        def load() -> None:
            trial.check_exact(
                pickler.pickled, {*map(id, self._declared.in_place.values()), *table.numbers}
            )
            self._declared.rewind()
            tied = {row: table.things[row] for row in pickler.tied}
            data, around = pickler.file.getvalue(), (self._declared, self._code, self._constants)
            unpickler = Unpickler(data, [], self._job, *around, tied)
            unpickler.handles = pickler.handles
            # These are the job's.
            self._settle(unpickler.load(), but_for=(Variable,))

        if (found := kept_hashes.find(pickler.pickled)) and sys.flags.hash_randomization:
            raise BadInput(
                f"the state holds {found}, and strings have other hashes in the next driver; "
                f"{kept_hashes.REMEDY}"
            )
        if pickler.may_fail_to_load() and (failure := trial.failure_of(load)):
            if failure.startswith(mark := f"{trial.Changed.__name__}: "):
                raise Inexact(failure.removeprefix(mark))
            raise BadInput(
                f"the state could be saved, but not loaded again ({failure}); keep plain data in "
                "it. If an object that is hashed by an attribute is a key or a member of a set, "
                "keep the attribute there in place of the object"
            )
        return bool(found)

    def _encode(self, step: int, table: Table, more: dict[str, Any]) -> tuple[Point, list[Any]]:
        """Also returns what will come back as a copy."""
        describer, generators = self._around.describer, _global_generators()
        saved: dict[str, Any] = {
            "step": step,
            "inputs": self._inputs,
            saved_code.MARK: True,
            "is lenient": self.is_lenient,
            "declared": [*describer.declared.values()],
            "shared": [*self._shared],
            "paths": order.paths_to(table, describer.declared),
            "loose": self._save_loose(),
            "generators": None if generators == self._generators else generators,
        }
        cached, repeated = self._around.cached(), references.repeated(self._state)
        pickler = Pickler(self._declared, self._code, self._constants, table, cached, repeated)
        last: dict[str, Any] = {"left": self._left_by_steps() if step else {}}
        last |= {"keyed": pickler.keyed, "positions": pickler.iterators.positions}
        try:
            pickler.dump({"variables": {**vars(self._state)}} | self._declared.save() | last)
        except (pickle.PicklingError, TypeError, AttributeError) as error:
            raise BadInput(f"the state cannot be saved: {error}; keep plain data in it") from error
        if not step:
            self._first_names = strangers.names_of(pickler.pickled)
        pickler.arrays.check_lenders(pickler.copied.values())
        pickler.iterators.check(pickler.is_reachable)
        saved["keeps a hash"] = self._check_loading(pickler, table)
        edges = ties.edges_to(pickler.tied, table) if pickler.tied else []
        # An item at a position may have changed places with another, so all of it is compared.
        rows = pickler.tied | {row for _, step, row in edges if ties.is_position(step)}
        for row in rows - self._digests.keys():
            self._digests[row] = ties.digest(table.things[row], describer.portable)
        shared = {
            row: (show(table.path(row)), table.rows[row].kind, self._digests[row]) for row in rows
        }
        passed = (table.things[row] for *_, row in edges)
        held = *passed, *pickler.copied.values(), *self._declared.in_place.values()
        sizes = self._first_lengths | order.lengths(held)
        saved |= {"names": order.names(table, sizes), "labels": order.names(self._labels, sizes)}
        saved["ties"] = edges, shared
        point = _packed(saved | more, pickler.file.getvalue()), pickler.scalars
        copied = pickler.copied | pickler.arrays.owners
        return point, [*copied.values(), *pickler.iterators.detached]

    def _held_elsewhere(self, suspects: list[Any]) -> list[Any]:
        """Temporaries, scratch and what Stencil keeps of kernels may hold them."""

        def is_harmless(it: Any) -> bool:
            return id(it) in self._around.describer.declared or is_ours(it) or is_scratch(it)

        def find(*owners: Any) -> list[Any]:
            others = self._around.variables.others() if len(owners) > 1 else []
            return references.held_elsewhere(suspects, [*owners], others, is_harmless)

        # Each of these searches costs more than the one before, and clears more suspects.
        if not (find(self._state) and find(self, self._job)):
            return []
        gc.collect()
        return find(self, self._job)

    def _check_new_names(self, known: Any) -> None:
        """Refuses a new name for a part of the state that was saved as a copy."""
        if new := self._shared.keys() - {*known}:
            now = self._around.inside().numbers
            if lost := [path for path in new if id(self._shared[path]) not in now]:
                raise Refused(
                    f"the script now shares `{min(lost)}` before its loop, and did not when the "
                    "state was saved, so it would miss the saved contents. Reach it through the "
                    "state, or give the state a `copy.deepcopy`"
                )

    def _save_loose(self) -> dict[str, tuple[Any, ...]]:
        """A notebook's variables that have been assigned, with the values that are simple."""
        space, first = self._loose
        changed = {name: space.get(name) for name in first if space.get(name) is not first[name]}
        return {name: (it,) if _is_simple(it) else () for name, it in changed.items()}

    def _restore_loose(self, saved: dict[str, tuple[Any, ...]]) -> None:
        space, first = self._loose
        for name in saved.keys() & first.keys():
            why = f"`{name}` was assigned in steps that were skipped; keep it in the stencil.State"
            space[name] = next(iter(saved[name]), Withdrawn(self._job._native, why))


def _packed(entries: dict[str, Any], state: bytes) -> bytes:
    return signatures.signed(_MARK + pickle.dumps((entries, state), PROTOCOL))


def _is_simple(thing: Any) -> bool:
    return type(thing).__module__ in ("builtins", "numpy") and isinstance(thing, _SIMPLE)


def _global_generators() -> bytes:
    return pickle.dumps((random.getstate(), np.random.get_state(legacy=False)), PROTOCOL)
