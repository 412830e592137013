"""How a restart point refers to the script's objects, and how a new driver finds its own.

A point holds every path to such an object, as the edges of the table that lead there, and a digest
of what it holds. A new driver follows those edges from its own variables. They must all lead to one
object, which must hold the same.
"""

import hashlib
import sys
from collections.abc import Container, Iterable
from functools import cache
from typing import Any

from stencil._capture.descriptions import ATOMS, ITEM, KEY, VALUE, Step
from stencil._capture.table import Describe, Table, show
from stencil._state.describing import Describer
from stencil.errors import Refused

Edge = tuple[int, Step, int]
"""The row of a holder, a step from it, and the row to which that leads."""
Saved = tuple[list[Edge], dict[int, tuple[str, str, bytes]]]
"""The edges, and by its row each shared object's shortest path, class and digest."""


class Pathless(Exception):
    """The state shares something that a new driver could not find."""

    def __str__(self) -> str:
        return (
            f"the stencil.State shares {self.args[0]}, and a driver that is run again could not "
            "restore that; keep a key or a `copy.deepcopy` in the state instead"
        )


def differs(name: str) -> Refused:
    """The refusal of a driver whose object at this path is not the one that was shared."""
    return Refused(
        f"the saved state shares `{name}` with the script, and that is not as it was. Make it as "
        "it was, or add it to the stencil.State under a new name to have the state share the "
        "new one"
    )


def is_missing(name: str) -> Refused:
    """The refusal of a driver that has nothing, or something else, at this path."""
    return Refused(
        f"the saved state shares an object with the script, and `{name}` no longer leads to that. "
        "Give the script those names, items and shapes again, in the same order. To change them, "
        "first let the job run on with a `copy.deepcopy` in its state"
    )


def edges_to(rows: Iterable[int], table: Table) -> list[Edge]:
    """Those of all paths to some rows, each after one that leads to its holder."""
    holders, found, pending = table.holders(), {*rows}, [*rows]
    leaving: dict[int, list[Edge]] = {}
    for row in pending:
        # The members of a set have no lasting places.
        for holder, step in (it for it in holders[row] if it[1][0] != KEY):
            leaving.setdefault(holder, []).append((holder, step, row))
            pending += {holder} - found
            found.add(holder)
    edges = leaving.pop(0, [])
    for *_, row in edges:
        edges += leaving.pop(row, ())
    if lost := {*rows} - {row for *_, row in edges}:
        raise Pathless(f"`{show(table.path(min(lost)))}`, which lies in a set or a key")
    return edges


def is_position(step: Step) -> bool:
    """Whether a step is an index, or a key that is no string."""
    return step[0] in (ITEM, VALUE) and type(step[1]) is not str


def digest(thing: Any, describe: Describe) -> bytes:
    """That of the data that `thing` reaches, and of how that is shared."""
    text = repr(Table({"": thing}, describe).rows)
    return hashlib.sha256(text.encode(errors="replace")).digest()


def resolve(
    saved: Saved, variables: dict[str, Any], describer: Describer, declared: Container[int]
) -> dict[int, Any]:
    """This driver's object for each row. Those with `declared` ids may hold other data."""

    @cache
    def children(row: int) -> dict[Step, Any]:
        is_atom = type(found[row]) in ATOMS
        return {} if is_atom else dict(describer.outlined(found[row]).children)

    edges, shared = saved
    found: dict[int, Any] = {}
    rows: dict[int, int] = {}
    paths: dict[int, tuple[Step, ...]] = {0: ()}
    while ready := [it for it in edges if it[0] in paths]:
        edges = [it for it in edges if it[0] not in paths]
        for holder, step, row in ready:
            thing = children(holder).get(step) if holder else variables.get(step[1])
            # An edit may drop one name for an object. A key that is missing may be due to chance.
            if thing is None and step[0] not in (ITEM, VALUE):
                continue
            is_split = found.setdefault(row, thing) is not thing
            if thing is None or is_split or rows.setdefault(id(thing), row) != row:
                raise is_missing(show((*paths[holder], step)))
            paths.setdefault(row, (*paths[holder], step))
    for row, (name, kind, then) in shared.items():
        if type(thing := found.get(row)).__name__ != kind:
            raise is_missing(name)
        if digest(thing, describer.portable) != then:
            if id(thing) not in declared:
                raise differs(name)
            print(f"`{name}` has changed, and the state shares the new one", file=sys.stderr)
    return found
